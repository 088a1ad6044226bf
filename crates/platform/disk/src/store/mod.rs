//! The store: recent writes in runs of our own, over RocksDB's files.
//!
//! Inserting a key into RocksDB's write buffer misses the processor's cache a dozen times, which is
//! more than all the rest of a write costs. So no row goes through that buffer. A serving thread appends to
//! a small [run](run::Run) for each space of each group. Another thread sorts and merges those,
//! touching memory only in order, and a third writes them back in bulk, as table files for RocksDB to
//! read. RocksDB compacts those too, apart from the [`segments`] of old versions.
//!
//! A flush takes all groups' runs between two batches, all or none. So a crash leaves the store as it
//! was after some whole batch. A flush first waits for the log, so that no power cut leaves rows here
//! whose commands are not there.

mod backlog;
mod bulk;
mod compaction_filters;
mod compaction_room;
mod cursor;
pub mod damage;
mod database;
mod draft;
mod flush_count;
mod frozen;
mod intake;
mod key;
mod layout;
mod loan;
pub mod medium;
mod merge;
mod options;
mod patrol;
mod pressure;
mod run;
mod scrubber;
mod segments;
mod sifter;
mod stack;
mod wide_files;

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use base::{GroupId, HashMap, LocalFuture, Timestamp};
use bytes::Bytes;
use rocksdb::ReadOptions;
use storage::{
    Account, Batch, CompactionFilter, DiskError, ReadJob, SharedStore, Space, Store, Stretch, View,
    Visitor,
};

use self::backlog::{Backlog, Layers, Recent, SharedRecent};
use self::compaction_room::Limits;
use self::database::Database;
use self::frozen::Frozen;
use self::intake::Intake;
use self::key::Prefix;
use self::medium::StoreFolder;
use self::options::Tuning;
use self::patrol::Patrol;
use self::run::{Size, Update};
use self::stack::Stack;
use crate::failure::failure;
use crate::log::Barrier;
use crate::worker::{Work, Worker};

/// One thread's handle.
pub struct RocksStore {
    shared: Arc<Shared>,
    /// Those that this thread has used, to be found without a lock that all threads take.
    groups: RefCell<HashMap<GroupId, SharedRecent>>,
}

struct Shared {
    database: Arc<Database>,
    backlog: Arc<Backlog>,
    folder: StoreFolder,
    merger: Worker<(SharedRecent, Space)>,
    flusher: Worker<()>,
    _patrols: [Patrol; 4],
    /// Kept, so that each read need not allocate its own.
    read_options: ReadOptions,
}

impl RocksStore {
    pub fn open(path: &Path, memory_bytes: usize, log: Barrier) -> Result<Self, DiskError> {
        let (tuning, failed) = (Tuning::new(memory_bytes).fit_to_machine(path), |error| {
            failure(path, error)
        });
        let (database, flush_bytes) =
            (Arc::new(Database::open(path, &tuning)?), tuning.flush_bytes);
        let (usual, is_tight) = (Limits::usual(tuning.first_level_bytes()), tuning.is_tight);
        let intake = Intake::open(path, database.clone(), tuning.clone())?;
        let backlog = Arc::new(Backlog::new(flush_bytes, intake.manifest.groups.clone()));
        let folder = StoreFolder {
            database: database.clone(),
            backlog: backlog.clone(),
            account: Account::default(),
        };
        let free_bytes =
            storage::Medium::space_once_flushed(&folder).map_or(u64::MAX, |it| it.free_bytes);
        let limits = match is_tight {
            true => compaction_room::start_compacting(&database, usual, free_bytes)?,
            false => usual,
        };
        let (sifted, scrubbed, reaper) =
            (database.clone(), database.clone(), intake.reaper.clone());
        let sifter = Patrol::start("sifter", move |pause| {
            sifter::go_round(&sifted, &reaper, pause)
        });
        let scrubber = Patrol::start("scrubber", move |pause| {
            scrubber::go_round(&scrubbed, pause)
        });
        let sized = folder.clone();
        let sizer = Patrol::start("compaction-room", move |pause| {
            compaction_room::go_round(&sized, [usual, limits], pause)
        });
        let lent_to = backlog.clone();
        let lender = Patrol::start("loan", move |pause| {
            loan::go_round(&lent_to, &tuning, pause)
        });
        Ok(Self::new(Arc::new(Shared {
            _patrols: [
                sifter.map_err(failed)?,
                scrubber.map_err(failed)?,
                sizer.map_err(failed)?,
                lender.map_err(failed)?,
            ],
            merger: Worker::start("merge", Merger(backlog.clone())).map_err(failed)?,
            flusher: Worker::start("flush", Flusher(backlog.clone(), intake, log))
                .map_err(failed)?,
            database,
            backlog,
            folder,
            read_options: ReadOptions::default(),
        })))
    }

    fn new(shared: Arc<Shared>) -> Self {
        let groups = RefCell::default();
        Self { shared, groups }
    }

    fn recent(&self, group: GroupId) -> SharedRecent {
        let new = || self.shared.backlog.group(group);
        self.groups
            .borrow_mut()
            .entry(group)
            .or_insert_with(new)
            .clone()
    }

    fn seal(&self, recent: &SharedRecent, stack: &mut Stack) {
        stack.seal();
        if stack.ask_for_merge() {
            drop(
                self.shared
                    .merger
                    .submit((recent.clone(), stack.filling().space)),
            );
        }
    }

    fn frozen(&self, group: GroupId, spaces: &[Space]) -> Frozen {
        let recent = self.recent(group);
        let Recent { stacks, segments } = &mut *recent.lock();
        let mut layers = Layers {
            group,
            runs: Default::default(),
            segments: segments.clone(),
        };
        for &space in spaces {
            stacks[space as usize].note_scan();
            self.seal(&recent, &mut stacks[space as usize]);
            layers.runs[space as usize] = stacks[space as usize].seal().to_vec();
        }
        Frozen::new(layers, self.shared.database.clone())
    }
}

impl View for RocksStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if space == Space::History {
            return self.frozen(group, &[space]).get(group, space, key);
        }
        if let Some(value) = self.recent(group).lock().stacks[space as usize].find(key) {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        (self.shared.database).get(&self.shared.read_options, Prefix::Space(group, space), key)
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.frozen(stretch.group, &[stretch.space])
            .walk(stretch, visitor)
    }

    fn first_replaced_after(
        &self,
        group: GroupId,
        row: &[u8],
        after: Timestamp,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        (self.frozen(group, &[Space::History])).first_replaced_after(group, row, after)
    }
}

impl Store for RocksStore {
    fn share(&self) -> SharedStore {
        let shared = self.shared.clone();
        Box::new(move || Rc::new(Self::new(shared)))
    }

    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        let backlog = &self.shared.backlog;
        let (no_flush, mut changes) = (backlog.hold_off_flushes(), batch.changes().peekable());
        // It is counted before any merge can take it off again.
        let sizes = batch
            .changes()
            .filter_map(|(.., it)| Update::of(it).map(Update::size));
        let mut must_flush = (backlog.pressure).note_write(sizes.fold(Size::default(), Size::plus));
        while let Some(&(group, ..)) = changes.peek() {
            let recent = self.recent(group);
            let stacks = &mut recent.lock().stacks;
            while let Some((_, space, change)) = changes.next_if(|it| it.0 == group) {
                stacks[space as usize].apply(change);
            }
            for stack in stacks.iter_mut().filter(|it| it.is_full()) {
                self.seal(&recent, stack);
            }
            must_flush |= stacks.iter().any(Stack::is_crowded) && backlog.pressure.want_flush();
        }
        if must_flush {
            // If it fails, so does the next write.
            drop(self.flush());
        }
        drop(no_flush);
        backlog.pressure.wait_for_room()
    }

    fn read_in_memory(
        &self,
        group: GroupId,
        key: &[u8],
        found: &mut dyn FnMut(Option<&[u8]>),
    ) -> Result<bool, DiskError> {
        if let Some(value) = self.recent(group).lock().stacks[Space::Latest as usize].find(key) {
            found(value);
            return Ok(true);
        }
        let key = Prefix::Space(group, Space::Latest).join(key);
        let cached = self.shared.database.get_cached(&key)?;
        Ok(cached.map(|value| found(value.as_deref())).is_some())
    }

    fn read_elsewhere(&self, keys: Vec<(GroupId, Vec<u8>)>) -> ReadJob {
        let recents = Vec::from_iter(keys.iter().map(|(group, _)| self.recent(*group)));
        let database = self.shared.database.clone();
        Box::new(move || {
            // The runs come first, since one leaves only once RocksDB shows it.
            let (mut values, mut places, mut filed) = (Vec::new(), Vec::new(), Vec::new());
            for (place, ((group, key), recent)) in keys.iter().zip(recents).enumerate() {
                let recent = recent.lock();
                let value = recent.stacks[Space::Latest as usize].find(key);
                values.push(value.flatten().map(Bytes::copy_from_slice));
                if value.is_none() {
                    places.push(place);
                    filed.push(Prefix::Space(*group, Space::Latest).join(key));
                }
            }
            for (place, value) in places.into_iter().zip(database.get_all(&filed)?) {
                values[place] = value;
            }
            Ok(values)
        })
    }

    fn has_room(&self) -> bool {
        self.shared.backlog.pressure.has_room()
    }

    fn has_room_to_spare(&self) -> bool {
        self.shared.backlog.pressure.has_room_to_spare()
    }

    fn sift(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>) {
        (self.shared.database.compaction_filters).set(group, compaction_filter);
    }

    fn compaction_filter(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        self.shared.database.compaction_filters.of(group)
    }

    fn freeze(&self, group: GroupId) -> Box<dyn View + Send + Sync> {
        Box::new(self.frozen(group, &Space::ALL))
    }

    fn medium(&self) -> Rc<dyn storage::Medium> {
        Rc::new(self.shared.folder.clone())
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.shared.flusher.submit(())
    }
}

struct Merger(Arc<Backlog>);

impl Work for Merger {
    type Request = (SharedRecent, Space);

    fn perform(
        &mut self,
        requests: &mut dyn Iterator<Item = Self::Request>,
    ) -> Result<(), DiskError> {
        requests
            .take(1)
            .for_each(|(recent, space)| self.0.merge(&recent, space));
        Ok(())
    }
}

struct Flusher(Arc<Backlog>, Intake, Barrier);

impl Work for Flusher {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        // One flush answers everyone who asked before it began.
        requests.for_each(drop);
        let Self(backlog, intake, sync_log) = self;
        backlog.flush(|groups| sync_log().and_then(|()| intake.file(groups)))
    }
}
