//! Hands runs to RocksDB as finished table files, all or none.
//!
//! RocksDB takes in one family's files at a time, so the step that makes them durable together is our
//! own: they are written in the folder `draft`, which is then renamed `ready`. At opening, a draft
//! is dropped and whatever is ready is taken in. Taking a file twice does no harm, since nothing
//! newer is written until the folder has gone.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use storage::DiskError;

use super::backlog::Layers;
use super::database::Database;
use super::draft::{Draft, Outcome};
use super::flush_count;
use super::key::Family;
use super::options::Tuning;
use super::segments::{Manifest, Reaper};
use crate::failure::failure;
use crate::folder::sync;

const DRAFT: &str = "draft";
const READY: &str = "ready";

pub struct Intake {
    folder: PathBuf,
    database: Arc<Database>,
    tuning: Tuning,
    pub manifest: Manifest,
    pub reaper: Arc<Reaper>,
}

impl Intake {
    /// Finishes or drops whatever a crash interrupted.
    pub fn open(folder: &Path, database: Arc<Database>, tuning: Tuning) -> Result<Self, DiskError> {
        flush_count::check(&database)?;
        recover(folder, &database).map_err(|error| failure(folder, error))?;
        let manifest = Manifest::read(&database)?;
        Ok(Self {
            folder: folder.to_owned(),
            reaper: Reaper::open(database.clone(), &manifest)?.into(),
            database,
            tuning,
            manifest,
        })
    }

    /// Blocks until the runs are durable, and RocksDB shows them. Each group's segments are then those
    /// that include its runs.
    pub fn file(&mut self, groups: &mut [Layers]) -> Result<(), DiskError> {
        if groups.iter().flat_map(|it| &it.runs).all(Vec::is_empty) {
            return Ok(());
        }
        self.database.wait_for_compaction()?;
        self.write(groups)
            .map_err(|error| self.database.failure(error))?;
        self.reaper.note_stored(&self.manifest);
        Ok(())
    }

    fn write(&mut self, groups: &mut [Layers]) -> Outcome {
        let mut draft = Draft {
            folder: &self.folder.join(DRAFT),
            database: &self.database,
            tuning: &self.tuning,
            manifest: &mut self.manifest,
        };
        fs::create_dir(draft.folder)?;
        let spans = draft.write(groups)?;
        sync(draft.folder)?;
        super::wide_files::keep_in_level_zero(&self.database, &spans)?;
        fs::rename(draft.folder, self.folder.join(READY))?;
        take_in_ready(&self.folder, &self.database)
    }
}

fn recover(folder: &Path, database: &Database) -> Outcome {
    if folder.join(DRAFT).try_exists()? {
        fs::remove_dir_all(folder.join(DRAFT))?;
    }
    if folder.join(READY).try_exists()? {
        take_in_ready(folder, database)?;
    }
    Ok(())
}

fn take_in_ready(folder: &Path, database: &Database) -> Outcome {
    sync(folder)?;
    let paths = fs::read_dir(folder.join(READY))?.map(|entry| Ok(entry?.path()));
    let paths = paths.collect::<Outcome<Vec<_>>>()?;
    for family in Family::all() {
        let is_its = |path: &&PathBuf| path.file_stem() == Some(family.name().as_ref());
        let (bulk, rest): (Vec<_>, _) = paths
            .iter()
            .filter(is_its)
            .partition(|it| super::bulk::is_bulk(it));
        for files in [bulk, rest].into_iter().filter(|it| !it.is_empty()) {
            database.ingest(family, files)?;
        }
    }
    flush_count::note(database, flush_count::stored(database)?)?;
    Ok(fs::remove_dir_all(folder.join(READY))?)
}
