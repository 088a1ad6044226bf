//! Making a group anew from the one copy that is left of it, on an operator's order.
//!
//! The replica takes its whole log as committed, and then *leaps*: it gives its store a position, a
//! term and a configuration far beyond any that the group can have reached, with itself as the only
//! voter. To every other replica that looks like a leader whose log was cut long ago. So whatever
//! another holds, even entries that were committed and are lost here, it can only be replaced whole
//! by a snapshot, and never mixed with the new history.
//!
//! The leap is one batch of the store, and takes effect as a snapshot does, once that is flushed.

use std::rc::Rc;

use base::{NodeId, Term};
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::apply::{Contents, Mark};
use super::{Group, Writes};
use crate::Member;
use crate::message::{MAX_COUNT, Position};

/// Far more elections, changes of members and entries than any replica can have missed.
pub const TERMS_LEAPT: u64 = 1_000_000;
const CONFIGURATIONS_LEAPT: u64 = 1_000_000;
const ENTRIES_LEAPT: u64 = 1_000_000_000_000;

/// What a replica that knows no leader could offer as its group's last copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remnant {
    /// The term and index of its last entry. Of two remnants, the greater has lost less.
    pub last: (Term, u64),
    /// The sets of voters of which an election needs a majority, once an operator has vouched: one, or
    /// during a swap two.
    pub electorates: Vec<Vec<NodeId>>,
}

/// An order to go on from this replica alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// At least the highest term that any replica reported. It keeps a repeated order from acting twice.
    pub seen_term: Term,
    /// The version of a replica set that the group is known to have reached.
    pub reached: u64,
    /// The members that are gone for good. Should one still run, it is not caught up or made a voter.
    pub lost: Vec<NodeId>,
    /// Applied after the log, to make up for what it may lack.
    pub commands: Vec<Vec<u8>>,
}

impl Group {
    pub(super) fn remnant(&self) -> Option<Remnant> {
        let last = self.last_position();
        (self.could_go_on_alone() && self.configuration.number > 0).then(|| Remnant {
            last: (last.term, last.index),
            electorates: self
                .reinstated()
                .as_ref()
                .unwrap_or(&self.configuration)
                .electorates(),
        })
    }

    /// Even an empty replica could, though it has no remnant to offer.
    fn could_go_on_alone(&self) -> bool {
        let has_store = self.contents.applied().is_some() || self.forced_recovery.is_some();
        has_store && self.leader().is_none()
    }

    /// Returns whether the order is taken, now or earlier. From now on no peer is heeded until the leap.
    pub fn forced_recovery(&mut self, order: ForcedRecovery) -> bool {
        // The copy may predate an earlier leap, and must not seem to lack commits after this one.
        let latest = match base::planted!("leap-short-of-the-note") {
            true => order.seen_term,
            false => order.seen_term.max(self.recovery.known_term()),
        };
        let term = latest.0.saturating_add(TERMS_LEAPT);
        if self.raft.term >= term {
            return true;
        }
        // The oracles' groups may lead, and yet have to pass a history that only the data nodes know.
        let renews =
            self.id.shard().is_none() && self.leader_state.is_some() && order.lost.is_empty();
        if !(self.could_go_on_alone() || renews) || self.own_member().is_none() || term >= MAX_COUNT
        {
            return false;
        }
        tracing::warn!(
            group = %self.id, of = self.id.name(),
            "an operator has made this replica the only copy"
        );
        self.raft.become_follower(term, INVALID_ID);
        self.follow_raft();
        let last = self.log().last();
        self.raft.raft_log.commit_to(last);
        self.forced_recovery = Some(order);
        true
    }

    pub fn log_order(&self, order: ForcedRecovery) -> bool {
        let Some(leader_state) = self.leader_state.as_ref().filter(|it| it.is_serving) else {
            return false;
        };
        for command in order.commands {
            drop(leader_state.leadership.propose(command));
        }
        true
    }

    /// Leaps once the whole log is applied.
    pub(super) fn leap_if_due(&mut self, writes: &mut Writes) {
        let last = self.log().last();
        let is_applied = self.contents.applied().is_some_and(|it| it.index == last);
        let Some(order) = self.forced_recovery.as_ref().filter(|_| is_applied) else {
            return;
        };
        base::rare!("replica: a last copy starts its group anew");
        for command in &order.commands {
            self.machine.apply(command, &mut writes.store);
        }
        // Earlier recoveries that only the note of the group's commits shows, and so the order does not.
        let leaps = (self.raft.term / TERMS_LEAPT).saturating_sub(order.seen_term.0 / TERMS_LEAPT);
        if leaps > 1 {
            self.machine.note_missed_forced_recoveries(leaps - 1);
        }
        self.machine.save(&mut writes.store);
        let survivor = self.own_member().expect("the order was taken").clone();
        let mut configuration = self.configuration.with_only(survivor, order.reached);
        let is_lost = |it: &Member| order.lost.contains(&it.node);
        configuration.goal.members.retain(|it| !is_lost(it));
        self.aim.members.retain(|it| !is_lost(it));
        configuration.number += CONFIGURATIONS_LEAPT;
        let leap = match base::planted!("recover-without-a-leap") {
            true => 1,
            false => ENTRIES_LEAPT,
        };
        let position = Position::new(self.raft.term, last + leap);
        Mark::Applied(position, Rc::new(configuration)).write(self.id, &mut writes.store);
        self.contents = Contents::Received(position);
        writes.snapshot_awaits_flush = true;
    }

    /// The store that was flushed may be that of a leap.
    pub(super) fn end_forced_recovery(&mut self) {
        if self.forced_recovery.take().is_some() {
            self.raft.mut_store().owe(Position::ORIGIN);
            self.finish_recovery();
        }
    }
}
