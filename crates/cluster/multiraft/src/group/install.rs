//! Receiving a snapshot, safely against a crash at any point.
//!
//! The first batch clears the store and marks it half installed; the last marks it whole. The store
//! forgets only its newest batches, so a crash leaves the old contents, the mark, or the new
//! contents. The log is untouched until the new contents are flushed, so the replica goes on voting
//! by all that it ever acknowledged.
//!
//! Each chunk brings the sender's digest of the shipment so far. A copy that does not match is never
//! marked whole, and the leader sends another.

use std::sync::Arc;

use base::{GroupId, codec};
use raft::{INVALID_ID, StateRole, eraftpb};
use storage::{Batch, CompactionFilter, Space};

use super::apply::{Contents, Mark};
use super::{Group, Writes};
use crate::message::{Chunk, Digest, Label, MAX_COUNT, Position, Receipt};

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
        let offer = chunk.label;
        let before = match self.contents {
            Contents::Received(_) => return Receipt::AskAgain,
            Contents::Whole { applied, .. } if self.can_follow_log(applied, offer.log_base) => {
                return Receipt::Done;
            }
            Contents::Receiving { label, next, .. } if label == offer && chunk.sequence < next => {
                return Receipt::SendNext;
            }
            _ if !self.store_has_room() => return Receipt::AskAgain,
            Contents::Receiving {
                label,
                next,
                digest,
            } if label == offer && chunk.sequence == next => digest,
            _ if offer.position.index < self.log().base().index => {
                return Receipt::TooOld(self.log().base());
            }
            _ if chunk.sequence == 0 => {
                self.begin_install(&mut writes.store);
                Digest::default()
            }
            _ => return Receipt::Refused,
        };
        self.store_chunk(chunk, before, writes)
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

    /// After a forced recovery, the old compaction filter may be of a history that went further than
    /// the snapshot's.
    fn begin_install(&self, batch: &mut Batch) {
        if !base::planted!("sift-a-snapshot-as-before") {
            self.context.disk.store.sift(self.id, Arc::new(KeepAll));
        }
        if !base::planted!("leave-half-a-snapshot-unmarked") {
            Mark::HalfInstalled.write(self.id, batch);
        }
        for space in Space::REPLICATED {
            batch.clear_space(self.id, space);
        }
    }

    fn store_chunk(&mut self, chunk: &Chunk, before: Digest, writes: &mut Writes) -> Receipt {
        let label = chunk.label;
        let count = put_records(self.id, &chunk.records, &mut writes.store);
        let digest = count.map(|count| before.then(count, &chunk.records));
        let is_right = |it: &Digest| *it == chunk.digest || base::planted!("join-two-shipments");
        let Some(digest) = digest.filter(is_right) else {
            tracing::warn!(
                group = %self.id, of = self.id.name(),
                "a snapshot differs from what was sent, and is dropped"
            );
            self.contents = Contents::Useless;
            return Receipt::Refused;
        };
        if !chunk.is_last {
            let next = chunk.sequence + 1;
            self.contents = Contents::Receiving {
                label,
                next,
                digest,
            };
            return Receipt::SendNext;
        }
        Mark::Applied(label.position, chunk.configuration.clone())
            .write(self.id, &mut writes.store);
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
