//! Hands runs to RocksDB as finished table files, one for each space, all or none.
//!
//! RocksDB takes in one space's file at a time, so the step that makes them durable together is our
//! own: they are written in the folder `draft`, which is then renamed `ready`. At opening, a draft
//! is dropped and whatever is ready is taken in. Taking a file twice does no harm, since nothing
//! newer is written until the folder has gone.

use std::error::Error;
use std::fs::{self, File};
use std::io;
use std::iter::Peekable;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rocksdb::{Options, SstFileWriter};
use storage::{DiskError, Space};

use super::database::{Database, family_name};
use super::key::{Prefix, Span, filed};
use super::merge::{self, Merge};
use super::options::Tuning;
use super::run::Run;
use crate::failure::failure;
use crate::folder::sync;

type Outcome = Result<(), Box<dyn Error>>;

pub struct Intake {
    database: Arc<Database>,
    options: [Options; Space::ALL.len()],
    folder: PathBuf,
    draft: PathBuf,
    ready: PathBuf,
}

impl Intake {
    /// Finishes or drops whatever a crash interrupted.
    pub fn open(
        folder: &Path,
        database: Arc<Database>,
        tuning: &Tuning,
    ) -> Result<Self, DiskError> {
        let intake = Self {
            database,
            options: Space::ALL.map(|space| tuning.fresh_file(space)),
            folder: folder.to_owned(),
            draft: folder.join("draft"),
            ready: folder.join("ready"),
        };
        intake.recover().map_err(|error| failure(folder, error))?;
        Ok(intake)
    }

    fn recover(&self) -> Outcome {
        if self.draft.try_exists()? {
            fs::remove_dir_all(&self.draft)?;
        }
        if self.ready.try_exists()? {
            self.take_in_ready()?;
        }
        Ok(())
    }

    /// Blocks until `runs` are durable, and RocksDB shows them.
    pub fn file(&self, runs: &[Arc<Run>]) -> Result<(), DiskError> {
        if runs.is_empty() {
            return Ok(());
        }
        self.database.wait_for_compaction()?;
        let filed = self.write_draft(runs).and_then(|()| {
            fs::rename(&self.draft, &self.ready)?;
            self.take_in_ready()
        });
        filed.map_err(|error| failure(&self.folder, error))
    }

    fn write_draft(&self, runs: &[Arc<Run>]) -> Outcome {
        fs::create_dir(&self.draft)?;
        let (cleared, mut updates) = (merge::cleared(runs), Merge::new(runs, None).peekable());
        for space in Space::ALL {
            self.write_file(space, &cleared, &mut updates)?;
        }
        Ok(sync(&self.draft)?)
    }

    /// Takes the updates in `space` from the front of `updates`.
    fn write_file(
        &self,
        space: Space,
        cleared: &[Prefix],
        updates: &mut Peekable<Merge>,
    ) -> Outcome {
        let is_within = |key| Prefix::of(key).space() == space;
        let mut cleared = cleared.iter().filter(|it| it.space() == space).peekable();
        if cleared.peek().is_none() && !updates.peek().is_some_and(|it| is_within(it.key)) {
            return Ok(());
        }
        let path = self.draft.join(family_name(space));
        let mut file = SstFileWriter::create(&self.options[space as usize]);
        file.open(&path)?;
        // These delete nothing that is in the same file.
        for span in cleared.map(|prefix| Span::new(*prefix, &[], None)) {
            file.delete_range(filed(&span.start), filed(&span.end))?;
        }
        while let Some(update) = updates.next_if(|it| is_within(it.key)) {
            match update.value {
                Some(value) => file.put(filed(update.key), value)?,
                None => file.delete(filed(update.key))?,
            }
        }
        file.finish()?;
        // The writer has synced the file and dropped it from the kernel's cache. It holds the rows
        // most in use, and the node's thread must not wait for the disk to read them.
        io::copy(&mut File::open(path)?, &mut io::sink())?;
        Ok(())
    }

    fn take_in_ready(&self) -> Outcome {
        sync(&self.folder)?;
        for space in Space::ALL {
            let path = self.ready.join(family_name(space));
            if path.try_exists()? {
                self.database.ingest(space, &path)?;
            }
        }
        Ok(fs::remove_dir_all(&self.ready)?)
    }
}
