//! Tells a torn tail from damage.
//!
//! At opening, the engine cuts a file at its first bad batch. That is right if the batch was never
//! synced, and sound batches may even follow it, since a power cut saves pages in any order. But a
//! bad batch that had been synced is damage, and what follows it has been acknowledged.
//!
//! So every batch carries a *seal*, which says how far the files had been synced when it was written.
//! The newest are searched for before the engine opens, and it may cut nothing that one covers. A
//! seal stays true for ever, so an old one in a reused file does no harm. Each begins with the log's
//! secret, so that no row can pass for one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use base::codec;

const SECRET_FILE: &str = "SEAL";
const APPEND_SUFFIX: &str = "raftlog";
const REWRITE_SUFFIX: &str = "rewrite";

/// The engine writes two series of files: new batches to one, and what purges copy to the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Series {
    Append,
    Rewrite,
}

impl Series {
    pub const ALL: [Self; 2] = [Self::Append, Self::Rewrite];

    pub fn file_name(self, number: u64) -> String {
        let suffix = [APPEND_SUFFIX, REWRITE_SUFFIX][self as usize];
        format!("{number:016}.{suffix}")
    }
}

/// A file's number in its series, and an offset in it.
pub type Place = (u64, u64);

/// For each series, a place before which everything is synced.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Synced([Place; 2]);

impl Synced {
    pub fn raise(&mut self, series: Series, place: Place) {
        let known = &mut self.0[series as usize];
        *known = place.max(*known);
    }

    pub fn goes_beyond(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(own, other)| *own > other)
    }

    pub fn covers(&self, series: Series, place: Place) -> bool {
        place < self.0[series as usize]
    }
}

/// The series and the number of one of the engine's files.
pub fn identify(path: &Path) -> Option<(Series, u64)> {
    let series = match path.extension()?.to_str()? {
        APPEND_SUFFIX => Series::Append,
        REWRITE_SUFFIX => Series::Rewrite,
        _ => return None,
    };
    Some((series, path.file_stem()?.to_str()?.parse().ok()?))
}

/// The files of one series, with their numbers, oldest first.
pub fn files(folder: &Path, series: Series) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if let Some((_, number)) = identify(&path).filter(|(it, _)| *it == series) {
            files.push((number, path));
        }
    }
    files.sort();
    Ok(files)
}

pub struct Sealer {
    secret: [u8; 16],
}

impl Sealer {
    /// Draws a secret if the log in `folder` has none. The caller syncs the folder.
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(SECRET_FILE);
        let kept = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        if let Some(secret) = kept.try_into().ok().filter(|it| *it != [0; 16]) {
            return Ok(Self { secret });
        }
        let mut secret = [0; 16];
        File::open("/dev/urandom")?.read_exact(&mut secret)?;
        fs::write(path, secret)?;
        Ok(Self { secret })
    }

    pub fn seal(&self, Synced(places): Synced) -> Vec<u8> {
        let mut seal = self.secret.to_vec();
        codec::encode_into(&places, &mut seal);
        seal.extend(crc32fast::hash(&seal).to_le_bytes());
        seal
    }

    /// All that the seals in the two newest files say, since the newest may have none yet.
    pub fn search(&self, folder: &Path) -> io::Result<Synced> {
        let mut synced = Synced::default();
        for (_, path) in files(folder, Series::Append)?.iter().rev().take(2) {
            let bytes = fs::read(path)?;
            let starts = memchr::memmem::find_iter(&bytes, &self.secret);
            for Synced([append, rewrite]) in starts.filter_map(|at| self.unseal(&bytes[at..])) {
                synced.raise(Series::Append, append);
                synced.raise(Series::Rewrite, rewrite);
            }
        }
        Ok(synced)
    }

    /// Returns nothing if the seal is itself torn.
    pub fn unseal(&self, bytes: &[u8]) -> Option<Synced> {
        let synced = Synced(codec::decode(bytes.get(self.secret.len()..)?).ok()?);
        bytes.starts_with(&self.seal(synced)).then_some(synced)
    }
}
