//! The carried rows that shards have yet to report as logged.
//!
//! Rows are kept as they were logged, a command at a time. So a commit costs an oracle no allocation
//! and no key of its own, and a command is decoded again only for a leader that takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::ControlFlow;

use base::codec::Malformed;
use base::{Generation, GroupId, SlotRange, Timestamp, codec};
use storage::{Batch, DiskError, Space, View};

use super::slot_map::SlotMap;
use super::{CarriedCommit, MAX_PART_OVERHEAD_BYTES, Tenure, Tenures};
use crate::format::{CARRIED_PREFIX, CarriedRecords, LOGGED_KEY, TENURES_KEY};

/// What a command takes in memory, beyond its bytes.
const COMMAND_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub struct HeldRows {
    tenures: Tenures,
    /// For each slot, a timestamp up to which its shard has logged every commit.
    logged: SlotMap<Timestamp>,
    /// Each is filed under its last carried commit. Commits are logged in the order of their timestamps.
    commands: BTreeMap<Timestamp, HeldCommand>,
    bytes: u64,
    unsaved: Unsaved,
}

struct HeldCommand {
    /// An encoded [`CarriedRecords`].
    bytes: Box<[u8]>,
    /// The slots that have rows here. Some may have been logged, but not the last.
    awaited: Vec<SlotRange>,
}

#[derive(Default)]
struct Unsaved {
    has_tenures: bool,
    has_logged: bool,
    added: BTreeSet<Timestamp>,
    dropped: Vec<Timestamp>,
}

impl HeldRows {
    pub fn load(store: &dyn View) -> Result<Self, DiskError> {
        let get = |key| store.get(GroupId::ORACLE, Space::State, key);
        let mut held = Self::default();
        if let Some(bytes) = get(TENURES_KEY)? {
            held.tenures = codec::decode(&bytes)?;
        }
        if let Some(bytes) = get(LOGGED_KEY)? {
            held.logged = codec::decode(&bytes)?;
        }
        let mut loaded = Ok(());
        let mut add = |_: &[u8], bytes: &[u8]| match codec::decode(bytes) {
            Ok(records) => {
                held.add(&records, bytes);
                ControlFlow::Continue(())
            }
            Err(malformed) => {
                loaded = Err(malformed);
                ControlFlow::Break(())
            }
        };
        let (start, end) = ([CARRIED_PREFIX], [CARRIED_PREFIX + 1]);
        store.scan(GroupId::ORACLE, Space::State, &start, Some(&end), &mut add)?;
        loaded?;
        held.unsaved = Unsaved::default();
        Ok(held)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn tenures(&self) -> &Tenures {
        &self.tenures
    }

    pub fn take_over(&mut self, generation: Generation, tenure: Tenure) {
        self.tenures.take_over(generation, tenure);
        self.unsaved.has_tenures = true;
    }

    /// `encoded` is `records` as they were logged.
    pub fn add(&mut self, records: &CarriedRecords, encoded: &[u8]) {
        let Some(last) = records.last_commit() else {
            return;
        };
        let mut awaited = Vec::from_iter(records.slots());
        awaited.sort_unstable_by_key(|it| (it.first, it.last));
        awaited.dedup();
        awaited.shrink_to_fit();
        let bytes = encoded.into();
        let command = HeldCommand { bytes, awaited };
        self.bytes += command.size();
        let earlier = self.commands.insert(last, command);
        assert!(earlier.is_none(), "no two commits share a timestamp");
        self.unsaved.added.insert(last);
    }

    /// Whether [`note_logged`](Self::note_logged) would bring any rows nearer to being dropped.
    pub fn awaits(&self, slots: SlotRange, resolved: Timestamp) -> bool {
        let known = self.logged_through(slots);
        known < resolved
            && (self.commands.range((Excluded(known), Included(resolved))))
                .any(|(_, it)| it.has_rows_of(slots))
    }

    /// Drops each command whose rows have now been logged by all of their shards.
    pub fn note_logged(&mut self, slots: SlotRange, resolved: Timestamp) {
        let known = self.logged_through(slots);
        if known >= resolved {
            return;
        }
        self.logged.update(slots, |it| it.max(resolved));
        self.unsaved.has_logged = true;
        let logged = &self.logged;
        let is_logged = |last: &Timestamp, command: &mut HeldCommand| {
            let is_past = |it: &mut SlotRange| match base::planted!("drop-rows-for-half-a-split") {
                true => logged.over(*it).any(|through| through >= *last),
                false => logged.over(*it).all(|through| through >= *last),
            };
            while command.awaited.pop_if(is_past).is_some() {}
            command.awaited.is_empty()
        };
        let newly_logged = (Excluded(known), Included(resolved));
        for (last, command) in self.commands.extract_if(newly_logged, is_logged) {
            self.bytes -= command.size();
            if !self.unsaved.added.remove(&last) {
                self.unsaved.dropped.push(last);
            }
        }
    }

    /// The first commits above `after` that have rows in `slots`, and whether others may follow. The
    /// page ends with the commit that takes it past `page_bytes`.
    pub fn page(
        &self,
        slots: SlotRange,
        after: Timestamp,
        page_bytes: usize,
    ) -> Result<(Vec<CarriedCommit>, bool), Malformed> {
        let (mut page, mut bytes) = (Vec::<CarriedCommit>::new(), 0);
        let later = self.commands.range((Excluded(after), Unbounded));
        for (_, command) in later {
            let records: CarriedRecords = codec::decode(&command.bytes)?;
            for commit in records.commits(|at, promised| at > after && promised.overlaps(slots)) {
                if bytes >= page_bytes && page.last().is_some_and(|it| it.at < commit.at) {
                    return Ok((page, true));
                }
                bytes += commit.rows.len() + MAX_PART_OVERHEAD_BYTES;
                page.push(commit);
            }
        }
        Ok((page, false))
    }

    pub fn save(&mut self, batch: &mut Batch) {
        let unsaved = mem::take(&mut self.unsaved);
        let mut put = |key: &[&[u8]], value: &[u8]| {
            batch.put(GroupId::ORACLE, Space::State, key, &[value]);
        };
        if unsaved.has_tenures && !base::planted!("save-no-takeover") {
            put(&[TENURES_KEY], &codec::encode(&self.tenures));
        }
        if unsaved.has_logged {
            put(&[LOGGED_KEY], &codec::encode(&self.logged));
        }
        for last in unsaved.added {
            if !base::planted!("save-no-carried-rows") {
                let bytes = &self.commands[&last].bytes;
                put(&[&[CARRIED_PREFIX], &last.0.to_be_bytes()], bytes);
            }
        }
        for last in unsaved.dropped {
            let key = [&[CARRIED_PREFIX][..], &last.0.to_be_bytes()];
            batch.delete(GroupId::ORACLE, Space::State, &key);
        }
    }

    fn logged_through(&self, slots: SlotRange) -> Timestamp {
        self.logged.over(slots).min().unwrap_or_default()
    }
}

impl HeldCommand {
    fn size(&self) -> u64 {
        (self.bytes.len() + COMMAND_OVERHEAD_BYTES) as u64
    }

    fn has_rows_of(&self, slots: SlotRange) -> bool {
        self.awaited.iter().any(|it| it.overlaps(slots))
    }
}
