//! Notices when the end of the log has gone, with all the seals that told of it.
//!
//! The latest seal is also kept in a file of its own. That is written after each sync of the log, but
//! is itself synced only now and then, and by another thread. So it never says too much, and after a
//! power cut it may say a little too little.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use storage::DiskError;

use super::seal::{self, Sealer, Series, Synced};
use crate::worker::{Work, Worker};

const FILE: &str = "SYNCED";
const SYNC_EVERY: Duration = Duration::from_millis(250);

pub struct Gauge {
    file: File,
    syncer: Worker<()>,
    synced_at: Instant,
}

impl Gauge {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.write(true).create(true).open(folder.join(FILE))?;
        Ok(Self {
            syncer: Worker::start("gauge", Syncer(file.try_clone()?))?,
            file,
            synced_at: Instant::now(),
        })
    }

    pub fn set(&mut self, seal: &[u8]) -> io::Result<()> {
        self.file.write_all_at(seal, 0)?;
        if self.synced_at.elapsed() >= SYNC_EVERY {
            self.synced_at = Instant::now();
            drop(self.syncer.submit(()));
        }
        Ok(())
    }
}

/// Whether the files, as the engine has left them at opening, end before what had been synced.
pub fn is_cut_short(folder: &Path, sealer: &Sealer) -> io::Result<bool> {
    let seal = match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let mut ends = Synced::default();
    for series in Series::ALL {
        if let Some((number, path)) = seal::files(folder, series)?.pop() {
            ends.raise(series, (number, path.metadata()?.len()));
        }
    }
    Ok(sealer.unseal(&seal).is_some_and(|it| it.goes_beyond(ends)))
}

struct Syncer(File);

impl Work for Syncer {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        requests.for_each(drop);
        let _only_leaves_it_stale = self.0.sync_data();
        Ok(())
    }
}
