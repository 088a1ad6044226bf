//! The log's one writer. Whatever queued up during the last fsync shares the next.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use base::GroupId;
use raft_engine::LogBatch;
use storage::{DiskError, Durability, LogChange};

use super::Shared;
use super::gauge::{self, Gauge};
use super::layout::{self, Encoder};
use super::purger::Purger;
use super::seal::Sealer;
use crate::worker::Work;

/// A batch takes no further writes past this size. Reading any entry reads its whole batch.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub struct Write {
    pub changes: Vec<(GroupId, LogChange)>,
    pub durability: Durability,
}

pub struct Writer {
    shared: Arc<Shared>,
    encoder: Encoder,
    sealer: Sealer,
    gauge: Gauge,
    batch: LogBatch,
    purger: Purger,
    bytes_until_purge: u64,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, sealer: Sealer) -> Result<Self, DiskError> {
        let mut batch = LogBatch::default();
        let is_cut_short = gauge::is_cut_short(&shared.path, &sealer);
        if is_cut_short.map_err(|error| shared.failure(error))? {
            let noted = layout::note_cut_short(&shared.engine, &mut batch);
            noted.map_err(|error| shared.failure(error))?;
        }
        let mut writer = Self {
            encoder: Encoder::new(&shared.engine, &mut batch),
            gauge: Gauge::open(&shared.path).map_err(|error| shared.failure(error))?,
            purger: Purger::start(shared.clone()).map_err(|error| shared.failure(error))?,
            shared,
            sealer,
            batch,
            bytes_until_purge: 0,
        };
        writer.commit(Durability::Synced)?;
        Ok(writer)
    }

    fn commit(&mut self, durability: Durability) -> Result<(), DiskError> {
        let sync = durability == Durability::Synced || self.purger.is_busy();
        let seal = self.sealer.seal(self.shared.files.synced());
        let sealed = layout::add_seal(&mut self.batch, seal);
        let written = sealed.and_then(|()| self.shared.engine.write(&mut self.batch, sync));
        let written = self.checked(written)?;
        self.bytes_until_purge = self.bytes_until_purge.saturating_sub(written as u64);
        if sync {
            let noted = self
                .gauge
                .set(&self.sealer.seal(self.shared.files.synced()));
            noted.map_err(|error| self.shared.failure(error))?;
        }
        Ok(())
    }

    /// The engine's result, unless a sync or a purge failed behind its back.
    fn checked<T>(&self, result: raft_engine::Result<T>) -> Result<T, DiskError> {
        let synced = self.shared.files.check();
        synced.map_err(|error| self.shared.failure(error))?;
        result.map_err(|error| self.shared.failure(error))
    }
}

impl Work for Writer {
    type Request = Write;

    fn perform(&mut self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), DiskError> {
        let mut durability = Durability::Buffered;
        let (shared, mut no_purge) = (self.shared.clone(), None);
        for write in writes {
            durability = durability.max(write.durability);
            for (group, change) in write.changes {
                if self.encoder.rewinds(group, &change) {
                    no_purge.get_or_insert_with(|| shared.exclude_purge());
                }
                let added = self.encoder.add(&mut self.batch, group, change);
                added.map_err(|error| self.shared.failure(error))?;
            }
            if self.batch.approximate_size() >= MAX_BATCH_BYTES {
                break;
            }
        }
        self.commit(durability)
    }

    /// Frees old files, once for each file's worth of writes, and whenever it is asked to.
    fn tidy(&mut self) -> Result<(), DiskError> {
        if self.purger.is_busy() {
            return Ok(());
        }
        let is_wanted = self.shared.is_purge_wanted.swap(false, SeqCst);
        if self.bytes_until_purge > 0 && !is_wanted {
            return Ok(());
        }
        self.commit(Durability::Synced)?;
        self.bytes_until_purge = self.shared.sizes.file_bytes;
        self.purger.begin();
        Ok(())
    }
}
