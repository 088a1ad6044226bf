//! Rows on disk that many may read, each from its own place.

use std::sync::Arc;

use base::Host;
use base::host::Pool;
use types::SqlError;

use super::run::Block;
use super::{Resources, Run, RunFile};
use crate::execute::Row;

/// A block takes this part of a run's memory, so that many readers can each have one.
const BLOCKS_IN_A_RUN: usize = 16;

#[derive(Default)]
pub struct StoredRows {
    file: Option<Arc<RunFile>>,
    /// Each with the number of rows before it.
    blocks: Vec<(usize, Block)>,
}

impl StoredRows {
    pub fn count(&self) -> usize {
        self.blocks
            .last()
            .map_or(0, |(before, it)| before + it.entries)
    }

    pub async fn append(&mut self, resources: &Resources, rows: Vec<Row>) -> Result<(), SqlError> {
        let file = self
            .file
            .take()
            .map_or_else(|| RunFile::create(resources), Ok)?;
        let (file, block_bytes) = (
            self.file.insert(file).clone(),
            resources.run_bytes / BLOCKS_IN_A_RUN,
        );
        let write = move || {
            Run::write(
                file,
                rows.into_iter().map(|it| Ok((it, Vec::new()))),
                block_bytes,
            )
        };
        for block in resources
            .host
            .compute_in(Pool::Costly, u64::MAX, write)
            .await??
            .into_blocks()
        {
            self.blocks.push((self.count(), block));
        }
        Ok(())
    }

    /// The row at `place`, and the rest of its block.
    pub async fn from(&self, host: &Host, place: usize) -> Result<Vec<Row>, SqlError> {
        let (before, block) = self.blocks[self.blocks.partition_point(|it| it.0 <= place) - 1];
        let file = self.file.clone().expect("a block has been written");
        let entries = host
            .compute_in(Pool::Moderate, u64::MAX, move || file.read(&block))
            .await??;
        Ok(entries
            .into_iter()
            .skip(place - before)
            .map(|it| it.0)
            .collect())
    }
}
