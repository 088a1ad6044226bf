//! Writing the log, and holding back the messages that must not overtake a write.

use std::collections::VecDeque;
use std::mem;

use base::{BootId, NodeId};
use storage::Durability;

use super::{Group, Writes};
use crate::log;
use crate::message::Body;

/// How many messages may wait for one write. Any more are lost.
const MAX_HELD_MESSAGES: usize = 1024;
/// A disk is stuck rather than slow if for this long its store has no room, or it syncs nothing
/// when the others' have.
const STUCK_TICKS: u32 = 30;

#[derive(Default)]
pub struct Syncs {
    /// The latest term that is known to be synced.
    pub term: u64,
    /// Messages that wait for whatever this turn will write, each with its peer.
    fresh: Vec<(NodeId, Body)>,
    /// This group's writes that are under way, oldest first.
    pending: VecDeque<Write>,
    /// Ticks since the last sync in which the others had committed more than is synced here.
    overtaken_ticks: u32,
}

struct Write {
    term: u64,
    /// Once this write is synced, the disk holds the present log up to here.
    last_index: u64,
    held: Vec<(NodeId, Body)>,
}

impl Syncs {
    pub fn is_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The entries from `index` on are being replaced, so earlier writes do not save them.
    pub fn discount_from(&mut self, index: u64) {
        for write in &mut self.pending {
            write.last_index = write.last_index.min(index - 1);
        }
    }
}

impl Group {
    /// Sends `body` once the term and the log, as they are now, are synced.
    pub(super) fn send_after_sync(&mut self, peer: NodeId, body: Body) {
        self.syncs.fresh.push((peer, body));
    }

    /// Takes in new requests, and adds all that has changed to the turn's log write.
    pub fn write_log(&mut self, writes: &mut Writes) {
        self.start_confirmation();
        self.hasten_promotion();
        self.log_proposals();
        self.take_entries_from_raft();
        let term = self.term();
        let log = self.raft.mut_store();
        log.raise_term(term);
        if log.take_changes(&mut writes.log) == Durability::Synced {
            writes.awaiting_sync.push((self.id, self.boot));
            self.syncs.pending.push_back(Write {
                term: term.0,
                last_index: log.last(),
                held: Vec::new(),
            });
        }
        let fresh = mem::take(&mut self.syncs.fresh);
        match self.syncs.pending.back_mut() {
            Some(write) => {
                write.held.extend(fresh);
                write.held.truncate(MAX_HELD_MESSAGES);
            }
            None => self.release(fresh),
        }
    }

    /// The oldest of this group's pending writes is synced, unless it was a discarded replica's.
    pub fn log_synced(&mut self, boot: BootId) {
        if boot != self.boot {
            return;
        }
        let write = self.syncs.pending.pop_front().expect("a write was pending");
        self.syncs.term = write.term;
        self.syncs.overtaken_ticks = 0;
        let before = self.raft.raft_log.persisted;
        if let Some(last) = self.log().position(write.last_index) {
            self.raft.on_persist_entries(last.index, last.term.0);
        }
        self.report_synced(before);
        self.trim_cache();
        self.release(write.held);
        self.follow_raft();
    }

    pub(super) fn send_what_was_read_back(&mut self) {
        if self.log().has_read_back() && self.leader_state.is_some() {
            self.raft.bcast_append();
            self.follow_raft();
        }
    }

    pub(super) fn trim_cache(&mut self) {
        let (synced, applied) = (self.raft.raft_log.persisted, self.raft.raft_log.applied);
        self.raft.mut_store().trim_cache(synced, applied);
    }

    pub(super) fn tick_syncs(&mut self) {
        if self.raft.raft_log.committed > self.raft.raft_log.persisted {
            self.syncs.overtaken_ticks = self.syncs.overtaken_ticks.saturating_add(1);
        }
    }

    pub(super) fn is_disk_stuck(&self) -> bool {
        let congested_ticks = self.context.congested_ticks.get().unwrap_or(0);
        self.syncs.overtaken_ticks.max(congested_ticks) >= STUCK_TICKS
    }

    /// A configuration holds from the moment that it is in the log, so this is never put off.
    pub(super) fn take_entries_from_raft(&mut self) {
        let raft_log = &mut self.raft.raft_log;
        let unstable = raft_log.unstable_entries().iter();
        let entries: Vec<_> = unstable.map(log::from_raft).collect();
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            self.syncs.discount_from(first.index);
            raft_log.stable_entries(last.index, last.term.0);
            raft_log.store.append(entries);
            self.follow_configuration();
        }
    }

    fn release(&self, messages: Vec<(NodeId, Body)>) {
        for (peer, body) in messages {
            self.send(peer, body);
        }
    }
}
