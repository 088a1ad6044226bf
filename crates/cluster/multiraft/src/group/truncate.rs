//! Cutting the log: only what the store has flushed, and of that, only what no member needs or
//! what lies before the bounded tail that is kept for laggards.

use super::Group;
use super::apply::Contents;
use crate::message::Position;

#[derive(Default)]
pub struct Retention {
    /// What the store held when the flush under way began.
    flushing: Option<Position>,
    /// A crash cannot take the store back before this index.
    flushed: u64,
    /// The leader's last word on how much of the log every member has.
    pub held_by_all: u64,
}

impl Group {
    pub fn flush_began(&mut self) {
        self.retention.flushing = match self.contents {
            Contents::Whole { saved, .. } | Contents::Received(saved) => Some(saved),
            Contents::Useless => None,
        };
    }

    pub fn flush_ended(&mut self) {
        let Some(flushed) = self.retention.flushing.take() else {
            return;
        };
        self.retention.flushed = flushed.index;
        if matches!(self.contents, Contents::Received(position) if position == flushed) {
            self.finish_install(flushed);
        }
    }

    pub(super) fn cut_log(&mut self) {
        let Some(applied) = self.contents.applied() else {
            return;
        };
        let saved = if base::planted!("cut-log-past-flush") {
            applied.index
        } else {
            self.retention.flushed
        };
        let index = saved.min(self.unneeded()).min(self.raft.raft_log.persisted);
        if index > self.log().base().index {
            base::rare!("replica: the log was cut");
            self.raft.mut_store().cut_through(index);
        }
    }

    /// On a leader, how much of the log every follower has.
    pub(super) fn held_by_all(&self) -> u64 {
        let followers = self
            .leader_state
            .iter()
            .flat_map(|leader_state| leader_state.followers.keys());
        let matched = followers.map(|&peer| self.progress(peer).matched);
        matched.min().unwrap_or(0)
    }

    /// The index up to which the log is kept for nobody.
    fn unneeded(&self) -> u64 {
        let tail_bytes = self.context.settings.log_tail_bytes;
        let Some(leader_state) = &self.leader_state else {
            let held_by_all = self.retention.held_by_all;
            return self.log().start_of_tail(tail_bytes).max(held_by_all);
        };
        let followers = leader_state.followers.iter();
        let unneeded = followers.map(|(&peer, follower)| match &follower.shipment {
            Some(shipment) => shipment.position.index,
            None => {
                let tail = self.log().start_of_tail(tail_bytes + follower.grace_bytes);
                tail.max(self.progress(peer).matched)
            }
        });
        unneeded.min().unwrap_or(u64::MAX)
    }
}
