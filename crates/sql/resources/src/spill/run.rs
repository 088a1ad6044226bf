//! Runs of entries in scratch files, and the quota on those.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base::scratch::ScratchFile;
use base::{Host, codec, effort};
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::{SqlError, SqlState};
use xxhash_rust::xxh3::xxh3_64;

use super::{Entry, held_bytes};
use crate::Memory;

/// Larger runs would be fewer, but would keep the sorting threads waiting for longer.
const MAX_RUN_BYTES: usize = 16 << 20;
const MIN_RUN_BYTES: usize = 1 << 10;

/// How much all of a coordinator's scratch files may take. Its copies share one count.
#[derive(Clone, Debug)]
pub struct Quota {
    pub max_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl Quota {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            used_bytes: Arc::default(),
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }
}

/// What spilling needs of its coordinator.
#[derive(Clone)]
pub struct Resources {
    pub(super) host: Host,
    pub(crate) memory: Memory,
    quota: Quota,
    /// How much is sorted at once. A sorter holds a few times this.
    pub run_bytes: usize,
    /// The most that one statement may hold in memory, and so the most that one group may take.
    pub max_held_bytes: usize,
}

impl Resources {
    pub fn new(host: &Host, memory: &Memory, quota: &Quota, max_held_bytes: usize) -> Self {
        Self {
            host: host.clone(),
            memory: memory.clone(),
            quota: quota.clone(),
            run_bytes: (max_held_bytes / 32).clamp(MIN_RUN_BYTES, MAX_RUN_BYTES),
            max_held_bytes,
        }
    }
}

/// One file, to which several runs may be written at once.
pub struct RunFile {
    file: Arc<dyn ScratchFile>,
    bytes: AtomicU64,
    quota: Quota,
}

impl RunFile {
    pub fn create(resources: &Resources) -> Result<Arc<Self>, SqlError> {
        Ok(Arc::new(Self {
            file: resources.host.scratch_file().map_err(unusable)?,
            bytes: AtomicU64::new(0),
            quota: resources.quota.clone(),
        }))
    }

    pub(super) fn append<T: Serialize>(&self, entries: &[T]) -> Result<Block, SqlError> {
        let bytes = codec::encode(entries);
        effort::progress(codec::EFFORT_FOR_A_BYTE * bytes.len());
        let (length, max_bytes) = (bytes.len() as u64, self.quota.max_bytes);
        let offset = self.bytes.fetch_add(length, Relaxed);
        if self.quota.used_bytes.fetch_add(length, Relaxed) + length > max_bytes {
            let message = format!("temporary files would take more than {max_bytes} bytes");
            return Err(
                SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message).with_hint(
                    "Narrow the statement, or give the coordinator a larger --temp-limit.",
                ),
            );
        }
        self.file.write_at(offset, &bytes).map_err(unusable)?;
        Ok(Block {
            offset,
            length: bytes.len(),
            checksum: xxh3_64(&bytes),
        })
    }

    pub(super) fn read<T: DeserializeOwned>(&self, block: &Block) -> Result<Vec<T>, SqlError> {
        let mut bytes = vec![0; block.length];
        (self.file.read_at(block.offset, &mut bytes)).map_err(unusable)?;
        effort::progress(codec::EFFORT_FOR_A_BYTE * bytes.len());
        let whole = Some(bytes).filter(|it| xxh3_64(it) == block.checksum);
        (whole.and_then(|it| codec::decode(&it).ok()))
            .ok_or_else(|| unusable(io::ErrorKind::InvalidData.into()))
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        (self.quota.used_bytes).fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

fn unusable(error: io::Error) -> SqlError {
    let state = match error.kind() {
        io::ErrorKind::StorageFull => SqlState::DISK_FULL,
        _ => SqlState::IO_ERROR,
    };
    SqlError::new(state, format!("could not use a temporary file: {error}"))
        .with_hint("A coordinator keeps them in its --dir, or else in TMPDIR.")
}

#[derive(Clone)]
pub(super) struct Block {
    offset: u64,
    length: usize,
    checksum: u64,
}

/// Entries on disk, which are read once, in the order in which they were written.
pub struct Run {
    file: Arc<RunFile>,
    blocks: VecDeque<Block>,
    loaded: std::vec::IntoIter<Entry>,
    /// The memory that its largest block takes once it is read.
    pub block_bytes: usize,
}

impl Run {
    pub fn write(
        file: Arc<RunFile>,
        entries: impl Iterator<Item = Result<Entry, SqlError>>,
        usual_block_bytes: usize,
    ) -> Result<Self, SqlError> {
        let (mut blocks, mut block_bytes) = (VecDeque::new(), 0);
        let (mut entries, mut open, mut bytes) = (entries.peekable(), Vec::new(), 0);
        while let Some(entry) = entries.next().transpose()? {
            bytes += held_bytes(&entry);
            open.push(entry);
            if bytes >= usual_block_bytes || entries.peek().is_none() {
                blocks.push_back(file.append(&open)?);
                block_bytes = block_bytes.max(std::mem::take(&mut bytes));
                open.clear();
            }
        }
        Ok(Self {
            file,
            blocks,
            loaded: Vec::new().into_iter(),
            block_bytes,
        })
    }

    pub fn read(&mut self) -> Result<Option<Entry>, SqlError> {
        if self.loaded.len() == 0
            && let Some(block) = self.blocks.pop_front()
        {
            self.loaded = self.file.read(&block)?.into_iter();
        }
        Ok(self.loaded.next())
    }
}
