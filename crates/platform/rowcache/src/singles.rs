//! Single rows of one group, for tables whose extents do not all fit in memory.
//!
//! Busy rows are scattered among idle ones, so no extent is worth keeping for their sake. Each row that is
//! read from the store is kept here *on probation*, long enough for the request that asked for it. One
//! that is [read again](crate::ghosts) after that stays until a CLOCK hand finds it unused. This is close
//! to S3-FIFO (Yang et al., SOSP 2023).
//!
//! A row is read on another thread while writes go on, so what arrives may be out of date. The reader
//! therefore takes a numbered *lease* on the key first, as in memcache (Nishtala et al., NSDI 2013).
//! Any write to the key ends the lease, and a row whose lease has ended is not kept.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use base::{HashMap, TableId};
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use storage::CompactionFilter;

use crate::budget::{Budget, Charge};
use crate::{Bound, TABLE_BYTES, table_of};

/// The rows are spread over this many hash tables, so that none takes long to grow.
const PARTS: usize = 64;
/// What a row takes besides its bytes: its bucket, spare buckets, and the allocator's rounding.
const OVERHEAD_BYTES: usize = 48;
/// The hand passes a row at most this many times after its last use.
const MAX_USES: u8 = 3;
/// What a row is taken to need before any of its table's has been read.
const GUESSED_ROW_BYTES: usize = 4 << 10;
/// A round of garbage collection moves the hand past one row in so many,
const ROUNDS_FOR_A_REVOLUTION: usize = 256;
/// but past no more than this many.
const MAX_STEPS_IN_A_ROUND: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Lease(u64);

pub struct Singles {
    tables: HashMap<TableId, Table>,
    /// Empty while there are no rows.
    parts: Vec<HashTable<Single>>,
    rows: usize,
    charge: Charge,
    /// The hash and the size of each row that was put on probation, oldest first, and the sum of those sizes.
    probation: VecDeque<(u64, usize)>,
    probation_bytes: usize,
    /// The part and the bucket that the hand will look at next.
    hand: (usize, usize),
    leases: HashMap<Bound, Lease>,
    leases_given: u64,
    epochs_given: u32,
}

struct Table {
    /// Stands for the table in its rows. Forgetting it makes them all unreachable at once.
    epoch: u32,
    /// The size of the largest row that was read lately.
    row_bytes: usize,
}

struct Single {
    /// The key without its table, and then the value.
    bytes: Box<[u8]>,
    epoch: u32,
    key_bytes: u16,
    uses: u8,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The store has no such key. It is on probation.
    Absent,
    OnProbation,
    Admitted,
}

/// A key as the parts know it: its table's epoch, and the rest.
type Name<'a> = (u32, &'a [u8]);

fn hash(name: Name<'_>) -> u64 {
    FxBuildHasher.hash_one(name)
}

/// It goes by bits that a part's own table does not use.
fn part_of(hash: u64) -> usize {
    (hash >> 40) as usize % PARTS
}

impl Single {
    fn name(&self) -> Name<'_> {
        (self.epoch, &self.bytes[..self.key_bytes.into()])
    }

    fn value(&self) -> Option<&[u8]> {
        (self.standing != Standing::Absent).then(|| &self.bytes[self.key_bytes.into()..])
    }

    fn size_bytes(&self) -> usize {
        self.bytes.len() + OVERHEAD_BYTES
    }
}

impl Singles {
    pub fn new(budget: &Budget) -> Self {
        Self {
            tables: HashMap::default(),
            parts: Vec::new(),
            rows: 0,
            charge: budget.singles.charge(0),
            probation: VecDeque::new(),
            probation_bytes: 0,
            hand: (0, 0),
            leases: HashMap::default(),
            leases_given: 0,
            epochs_given: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0 && self.leases.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// About how much the row at `key` would take here.
    pub fn likely_bytes(&self, key: &[u8]) -> usize {
        let table = table_of(key).and_then(|it| self.tables.get(&it));
        table.map_or(GUESSED_ROW_BYTES, |it| it.row_bytes)
    }

    fn name<'a>(&self, key: &'a [u8]) -> Option<Name<'a>> {
        let table = self.tables.get(&table_of(key)?)?;
        Some((table.epoch, &key[TABLE_BYTES..]))
    }

    /// `None` if only the store can tell. It does not count as a use.
    pub fn peek(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let name = self.name(key)?;
        let part = self.parts.get(part_of(hash(name)))?;
        Some(part.find(hash(name), |it| it.name() == name)?.value())
    }

    pub fn get(&mut self, key: &[u8]) -> Option<Option<&[u8]>> {
        let single = self.find(key)?;
        single.uses = MAX_USES.min(single.uses + 1);
        Some(single.value())
    }

    fn find(&mut self, key: &[u8]) -> Option<&mut Single> {
        let name = self.name(key)?;
        let part = self.parts.get_mut(part_of(hash(name)))?;
        part.find_mut(hash(name), |it| it.name() == name)
    }

    /// To be called before the store is read. Readers whose reads overlap share one lease.
    pub fn lease(&mut self, key: &[u8]) -> Lease {
        self.leases_given += 1;
        *(self.leases.entry(key.into())).or_insert(Lease(self.leases_given))
    }

    /// Ends `lease`. Says whether it had lasted until now, so that what was read under it is up to date.
    pub fn redeem(&mut self, key: &[u8], lease: Lease) -> bool {
        self.leases.get(key) == Some(&lease) && self.leases.remove(key).is_some()
    }

    /// Adds what the store has for `key` now, unless that is too wide.
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>, is_admitted: bool, budget: &Budget) {
        let Some(table) = table_of(key) else { return };
        let bytes = key.len() + value.map_or(0, <[_]>::len);
        let table = self.tables.entry(table).or_insert_with(|| {
            self.epochs_given += 1;
            let (epoch, row_bytes) = (self.epochs_given, 0);
            Table { epoch, row_bytes }
        });
        table.row_bytes = (bytes + OVERHEAD_BYTES).max(table.row_bytes / 16 * 15);
        let name @ (epoch, rest) = (table.epoch, &key[TABLE_BYTES..]);
        if bytes > budget.settings.max_row_bytes || self.peek(key).is_some() {
            return;
        }
        let single = Single {
            bytes: [rest, value.unwrap_or_default()].concat().into(),
            epoch,
            key_bytes: u16::try_from(rest.len()).expect("no row is wider than the limit"),
            uses: 1,
            standing: match value {
                None => Standing::Absent,
                Some(_) if is_admitted => Standing::Admitted,
                Some(_) => Standing::OnProbation,
            },
        };
        if single.standing != Standing::Admitted {
            self.end_probations_beyond(budget.probation_bytes());
            self.probation.push_back((hash(name), single.size_bytes()));
            self.probation_bytes += single.size_bytes();
        }
        self.rows += 1;
        self.charge.set(self.size_bytes() + single.size_bytes());
        self.parts.resize_with(PARTS, HashTable::new);
        self.parts[part_of(hash(name))].insert_unique(hash(name), single, |it| hash(it.name()));
    }

    fn end_probations_beyond(&mut self, max_bytes: usize) {
        while self.probation_bytes > max_bytes
            && let Some((oldest, bytes)) = self.probation.pop_front()
        {
            self.probation_bytes -= bytes;
            self.remove(oldest, |it| {
                it.standing != Standing::Admitted && hash(it.name()) == oldest
            });
        }
    }

    fn remove(&mut self, hash: u64, is_it: impl Fn(&Single) -> bool) {
        let part = self.parts.get_mut(part_of(hash));
        if let Some(Ok(entry)) = part.map(|it| it.find_entry(hash, is_it)) {
            let (single, _) = entry.remove();
            self.note_removed(&single);
        }
    }

    fn note_removed(&mut self, single: &Single) {
        self.rows -= 1;
        self.charge.set(self.size_bytes() - single.size_bytes());
    }

    /// Follows a write. With no value, the key has been deleted.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, budget: &Budget) {
        if !self.leases.is_empty() && !base::planted!("fetch-misses-a-later-write") {
            self.leases.remove(key);
        }
        let held_bytes = self.size_bytes();
        let Some(single) = self.find(key) else { return };
        let Some(value) = value.filter(|it| key.len() + it.len() <= budget.settings.max_row_bytes)
        else {
            let name = (single.epoch, &key[TABLE_BYTES..]);
            return self.remove(hash(name), |it| it.name() == name);
        };
        if single.standing == Standing::Absent {
            single.standing = Standing::OnProbation;
        }
        let (name, old) = single.bytes.split_at_mut(single.key_bytes.into());
        if old.len() == value.len() {
            return old.copy_from_slice(value);
        }
        let held_bytes = held_bytes + value.len() - old.len();
        single.bytes = [name, value].concat().into();
        self.charge.set(held_bytes);
    }

    /// Follows the deletion of all of the group's rows, as when a snapshot replaces them.
    pub fn clear(&mut self) {
        self.tables.clear();
        if !base::planted!("fetch-misses-a-clearing") {
            self.leases.clear();
        }
    }

    /// Forgets the rows of dropped tables, and some that are no longer read, as after a change of leader.
    pub fn sift(&mut self, garbage: &dyn CompactionFilter) {
        self.tables.retain(|table, _| !garbage.purges(*table));
        (self.leases).retain(|key, _| !table_of(key).is_some_and(|it| garbage.purges(it)));
        self.turn_hand(MAX_STEPS_IN_A_ROUND.min(self.rows.div_ceil(ROUNDS_FOR_A_REVOLUTION)));
    }

    /// Moves the hand past so many rows, and evicts those that have not been used since it last came.
    pub fn turn_hand(&mut self, mut rows: usize) {
        while rows > 0 && self.rows > 0 {
            let (place, bucket) = self.hand;
            let part = &mut self.parts[place];
            if bucket >= part.num_buckets() {
                if part.len() < part.capacity() / 4 {
                    part.shrink_to_fit(|it| hash(it.name()));
                }
                self.hand = ((place + 1) % PARTS, 0);
                continue;
            }
            self.hand.1 += 1;
            let Ok(mut entry) = part.get_bucket_entry(bucket) else {
                continue;
            };
            rows -= 1;
            match entry.get().uses.checked_sub(1) {
                Some(uses) => entry.get_mut().uses = uses,
                None => {
                    let (single, _) = entry.remove();
                    self.note_removed(&single);
                }
            }
        }
        if self.rows == 0 {
            (self.parts, self.probation, self.probation_bytes) = Default::default();
        }
    }
}
