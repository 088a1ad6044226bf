//! Notices a log file that has gone from before the newest.
//!
//! The engine opens whichever files follow the last gap in their numbers, and takes the rest for
//! purged. So before it deletes or reuses a file, that file's number is synced to a file of ours.
//! Every later file must then be there. The gauge watches the other end.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::seal::{self, Series};

const FILE: &str = "PURGED";

pub struct Inventory {
    file: File,
    /// For each series, the number of the last file that the engine has given up.
    purged: [u64; 2],
}

impl Inventory {
    /// Fails, and changes nothing, if a file is missing. Otherwise it deletes those that were given up.
    /// The caller syncs the folder.
    pub fn check(folder: &Path) -> io::Result<Self> {
        let path = folder.join(FILE);
        let recorded = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => decode(&read?),
        };
        let mut purged = [0; 2];
        for series in Series::ALL {
            let files = seal::files(folder, series)?;
            let Some(before_gap) = before_last_gap(files.iter().map(|(number, _)| *number)) else {
                continue;
            };
            purged[series as usize] = match recorded.map(|it| it[series as usize]) {
                Some(recorded) if recorded < before_gap => {
                    let name = series.file_name(before_gap);
                    return Err(io::Error::other(format!("the file {name} is missing")));
                }
                recorded => recorded.unwrap_or(before_gap),
            };
        }
        for series in Series::ALL {
            // A power cut can bring one back without its contents, which the engine would refuse.
            for (number, path) in seal::files(folder, series)?.into_iter().rev().skip(1) {
                if recorded.is_some_and(|it| number <= it[series as usize]) {
                    fs::remove_file(path)?;
                }
            }
        }
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        let inventory = Self { file, purged };
        inventory.save()?;
        Ok(inventory)
    }

    /// Files are purged oldest first, so this gives up all the earlier ones of its series too.
    pub fn give_up(&mut self, path: &Path) -> io::Result<()> {
        match seal::identify(path) {
            Some((series, number)) if number > self.purged[series as usize] => {
                self.purged[series as usize] = number;
                self.save()
            }
            _ => Ok(()),
        }
    }

    /// Writes in place, within one sector, so that it is never torn and works on a full disk.
    fn save(&self) -> io::Result<()> {
        self.file.write_all_at(&encode(self.purged), 0)?;
        self.file.sync_data()
    }
}

/// The number just below the last unbroken run of `numbers`, which ascend.
fn before_last_gap(numbers: impl DoubleEndedIterator<Item = u64>) -> Option<u64> {
    let mut numbers = numbers.rev().peekable();
    let mut first = numbers.next()?;
    while let Some(earlier) = numbers.next_if(|it| it + 1 == first) {
        first = earlier;
    }
    Some(first.saturating_sub(1))
}

fn encode(purged: [u64; 2]) -> Vec<u8> {
    let mut bytes = purged.map(u64::to_le_bytes).concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8]) -> Option<[u64; 2]> {
    let purged = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    (bytes == encode(purged)).then_some(purged)
}
