//! Receiving a snapshot, safely against a crash at any point.
//!
//! The first batch clears the store and marks it half installed; the last marks it whole. The store
//! forgets only its newest batches, so a crash leaves the old contents, the mark, or the new
//! contents. The log is untouched until the new contents are flushed, so the replica goes on voting
//! by all that it ever acknowledged.
//!
//! Each page brings the sender's digest of the shipment so far. A copy that does not match is never
//! marked whole, and is sent again. Each is stored in one batch with its [`Bookmark`], so after a
//! crash the sender can go on from whatever is left.

use std::sync::Arc;

use base::{GroupId, codec};
use raft::{INVALID_ID, StateRole, eraftpb};
use storage::{Batch, CompactionFilter, DiskError, Floor, Space, Store};

use super::apply::{Contents, Mark};
use super::{Group, Writes};
use crate::message::{Bookmark, Chunk, Label, MAX_COUNT, Nonce, Page, Position, Receipt};
use crate::permits::Permit;

const BOOKMARK_KEY: &[u8] = b"bookmark";
/// A sender that is silent for this long makes way for others.
const PERMIT_TICKS: u32 = 20;

pub struct Installer {
    /// The shipment of which the store has a part, and where that ends.
    part: Option<(Nonce, Bookmark)>,
    permit: Option<Permit>,
    silent_ticks: u32,
    /// Whether the last page was turned away for lack of room on the disk.
    lacks_room: bool,
}

impl Installer {
    pub fn recover(store: &dyn Store, group: GroupId) -> Result<Self, DiskError> {
        let part = store.get(group, Space::Local, BOOKMARK_KEY)?;
        if part.is_some() {
            keep_all(store, group);
        }
        Ok(Self {
            part: part.map(|it| codec::decode(&it)).transpose()?,
            permit: None,
            silent_ticks: 0,
            lacks_room: false,
        })
    }

    pub fn tick(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.permit.take_if(|_| self.silent_ticks > PERMIT_TICKS);
    }

    fn bookmark_in(&self, shipment: Nonce) -> Option<&Bookmark> {
        let (nonce, bookmark) = self.part.as_ref()?;
        (*nonce == shipment).then_some(bookmark)
    }
}

/// Empties a replica's store, and marks it as needing a snapshot.
pub fn clear_contents(group: GroupId, batch: &mut Batch) {
    if !base::planted!("leave-half-a-snapshot-unmarked") {
        Mark::HalfInstalled.write(group, batch);
    }
    batch.delete(group, Space::Local, &[BOOKMARK_KEY]);
    for space in Space::REPLICATED {
        batch.clear_space(group, space);
    }
}

/// After a forced recovery, the old compaction filter may be of a history that went further than
/// the snapshot's.
fn keep_all(store: &dyn Store, group: GroupId) {
    if !base::planted!("sift-a-snapshot-as-before") {
        store.sift(group, Arc::new(KeepAll));
    }
}

/// The compaction filter of a store that is being installed.
struct KeepAll;

impl CompactionFilter for KeepAll {
    fn drops(&self, _: Space, _: &[u8], _: &[u8]) -> bool {
        false
    }
}

impl Group {
    pub fn receive_chunk(&mut self, chunk: &Chunk, writes: &mut Writes) -> Receipt {
        if !self.is_from_leader(&chunk.label) || !chunk.configuration.is_sound() {
            return Receipt::Refused;
        }
        let label = chunk.label;
        match self.contents {
            Contents::Received(_) => return Receipt::AskAgain,
            Contents::Whole { applied, .. } if self.can_follow_log(applied, label.log_base) => {
                return Receipt::Done;
            }
            _ if label.position.index < self.log().base().index => {
                return Receipt::TooOld(self.log().base());
            }
            Contents::Whole { .. } | Contents::Useless => {}
        }
        if !self.hold_permit(&label) {
            return Receipt::Busy;
        }
        // Other groups' commands must not have to wait for the flushes of a copy.
        if !self.context.disk.store.has_room_to_spare() {
            return Receipt::AskAgain;
        }
        let bookmark = self.installer.bookmark_in(label.nonce).cloned();
        let (is_first, bookmark) = (bookmark.is_none(), bookmark.unwrap_or_else(Bookmark::start));
        let Some(page) = &chunk.page else {
            return Receipt::SendFrom(bookmark);
        };
        if page.after != bookmark.digest && !base::planted!("skip-lost-pages") {
            return Receipt::AskAgain;
        }
        // The first page is always taken, since it frees the room of the copy that it replaces.
        if !is_first && self.must_wait_for_room() {
            return Receipt::AskAgain;
        }
        if is_first {
            keep_all(&*self.context.disk.store, self.id);
            clear_contents(self.id, &mut writes.store);
            self.contents = Contents::Useless;
        }
        self.store_page(chunk, page, writes)
    }

    /// A shard does without one copy for a while, but a full disk would halt all of this node's.
    fn must_wait_for_room(&mut self) -> bool {
        let store = &self.context.disk.store;
        let lacks_room = self.id.shard().is_some() && store.medium().is_below(Floor::Last);
        if !std::mem::replace(&mut self.installer.lacks_room, lacks_room) && lacks_room {
            tracing::warn!(of = self.id.name(), "a snapshot waits for room on the disk");
            // The old copy's files go only once its clearing is flushed. If that fails, so does the next write.
            drop(store.flush());
        }
        lacks_room
    }

    /// Whether this voter had better not lead yet, because its node is taking in other groups' snapshots.
    pub(super) fn is_beside_a_refill(&self) -> bool {
        self.is_voter() && self.context.commons.receiving.are_any_taken()
    }

    fn hold_permit(&mut self, label: &Label) -> bool {
        let (installer, permits) = (&mut self.installer, &self.context.commons.receiving);
        installer.silent_ticks = 0;
        if installer.permit.is_none() {
            installer.permit = match installer.bookmark_in(label.nonce) {
                Some(_) => Some(permits.take_again(label.from)),
                None => permits.try_take(label.from),
            };
        }
        installer.permit.is_some()
    }

    /// The snapshot is durable: fits the log to it and puts it to use.
    pub(super) fn finish_install(&mut self, position: Position) {
        base::rare!("replica: a snapshot was installed");
        tracing::info!(
            group = %self.id, of = self.id.name(),
            position.index,
            "installed a snapshot"
        );
        if self.log().contains(position) {
            self.raft.raft_log.commit_to(position.index);
        } else {
            self.restart_log_at(position);
        }
        (self.contents, self.shown_at_start) = (Contents::saved_at(position), 0);
        self.raft.raft_log.applied = position.index;
        let loaded = self.machine.load(&*self.context.disk.store);
        self.context.host.or_halt(loaded);
        self.end_forced_recovery();
    }

    fn is_from_leader(&self, label: &Label) -> bool {
        self.peers.contains_key(&label.from)
            && self.admits(label.from, label.ticket)
            && label.term == self.term()
            && self.raft.state == StateRole::Follower
            && label.log_base.index <= label.position.index
            && label.position.index < MAX_COUNT
            && label.position.term <= label.term
    }

    /// Whether the entries after `base` are all that this replica lacks.
    fn can_follow_log(&self, applied: Position, base: Position) -> bool {
        applied.index >= base.index || self.raft.raft_log.match_term(base.index, base.term.0)
    }

    fn store_page(&mut self, chunk: &Chunk, page: &Page, writes: &mut Writes) -> Receipt {
        let (label, batch) = (chunk.label, &mut writes.store);
        let count = put_records(self.id, &page.records, batch);
        let is_right = count.map(|it| page.after.then(it, &page.records)) == Some(page.end.digest);
        let now = self.context.host.now();
        let turn = (self.context.commons.throttle).book(now, page.records.len());
        if is_right && page.end.next.is_some() {
            let part = self.installer.part.insert((label.nonce, page.end.clone()));
            batch.put(
                self.id,
                Space::Local,
                &[BOOKMARK_KEY],
                &[&codec::encode(part)],
            );
            return Receipt::Taken(turn - now);
        }
        batch.delete(self.id, Space::Local, &[BOOKMARK_KEY]);
        (self.installer.part, self.installer.permit) = (None, None);
        if !is_right {
            tracing::warn!(
                group = %self.id, of = self.id.name(),
                "a snapshot differs from what was sent, and is dropped"
            );
            return Receipt::Refused;
        }
        Mark::Applied(label.position, chunk.configuration.clone()).write(self.id, batch);
        self.contents = Contents::Received(label.position);
        writes.snapshot_awaits_flush = true;
        Receipt::AskAgain
    }

    /// The log ends before `position` or disagrees with it, so all of it that is committed is in
    /// the snapshot.
    fn restart_log_at(&mut self, position: Position) {
        if self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.follow_raft();
        }
        let mark = Mark::read(&*self.context.disk.store, self.id);
        let Some(Mark::Applied(_, configuration)) = self.context.host.or_halt(mark) else {
            unreachable!("the last chunk came with a mark");
        };
        let mut snapshot = eraftpb::Snapshot::default();
        snapshot.mut_metadata().index = position.index;
        snapshot.mut_metadata().term = position.term.0;
        let raft_log = &mut self.raft.raft_log;
        raft_log.restore(snapshot);
        raft_log.stable_snap(position.index);
        raft_log.store.restart_at(position, configuration);
        raft_log.persisted = position.index;
        self.syncs.discount_from(position.index + 1);
        self.follow_configuration();
    }
}

/// Returns how many there are, or nothing if they are malformed.
fn put_records(group: GroupId, mut records: &[u8], batch: &mut Batch) -> Option<u64> {
    let mut count = 0;
    while !records.is_empty() {
        let (space, key, value): (Space, &[u8], &[u8]) = codec::take(&mut records).ok()?;
        if !Space::REPLICATED.contains(&space) {
            return None;
        }
        batch.put(group, space, &[key], &[value]);
        count += 1;
    }
    Some(count)
}
