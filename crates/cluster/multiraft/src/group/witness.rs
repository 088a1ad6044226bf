//! Lets a client learn that an entry is committed one hop before its leader does.
//!
//! An entry of the leader's own term is committed once a majority has synced it in that term. The
//! leader tells the client of its own sync, with a [`LeadershipClaim`](super::LeadershipClaim). A
//! follower tells the client what it tells the leader, as a [`Witness`]. The client counts the two
//! itself.

use base::{NodeId, codec};
use serde::{Deserialize, Serialize};

use super::Group;
use crate::configuration::Configuration;
use crate::message::Position;

/// A follower's word that it had synced its log up to an entry, while it knew of no later term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub(super) node: NodeId,
    pub(super) position: Position,
}

impl Group {
    /// The entries after `before` have just been synced.
    pub(super) fn report_synced(&mut self, before: u64) {
        let synced = self.raft.raft_log.persisted;
        if let Some(leader_state) = &self.leader_state {
            return leader_state.leadership.set_synced(synced);
        }
        // A replica that has restarted may have forgotten a later term.
        if !self.machine.is_witness() || !self.recovery.is_over() {
            return;
        }
        let (node, term) = (self.context.node, self.term());
        let indexes = before.max(self.log().base().index) + 1..synced + 1;
        if indexes.is_empty() {
            return;
        }
        for entry in self
            .log()
            .read(indexes, self.context.settings.max_unapplied_bytes)
        {
            if entry.term != term || Configuration::is_in(&entry.data) {
                continue;
            }
            let position = Position::new(term.0, entry.index);
            let mut commands = &entry.data[..];
            while let Ok(command) = codec::take(&mut commands) {
                self.machine.witness(command, Witness { node, position });
            }
        }
    }
}
