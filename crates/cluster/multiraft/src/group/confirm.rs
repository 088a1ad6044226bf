//! Confirming that a leader has no successor, without the log or the disk.
//!
//! Requests made in one turn share a numbered round. A follower echoes the number if it knows of no
//! later term. An echo speaks for all earlier rounds too, so a lost one is made good by the next.
//!
//! A client can save the leader that round trip, by asking a follower itself at the same time. It then
//! holds the follower's [`LeadershipConfirmation`] against the leader's [`LeadershipClaim`].

use std::collections::VecDeque;

use base::{NodeId, Term};
use serde::{Deserialize, Serialize};

use super::{Group, Witness};
use crate::leadership::Outcome;
use crate::message::{Message, Position};

/// With this many rounds unanswered, further requests gather in the next.
const MAX_ROUNDS_IN_FLIGHT: usize = 256;

#[derive(Default)]
pub struct Rounds {
    latest: u64,
    /// The outcomes of the rounds up to the latest that no majority has echoed yet.
    open: VecDeque<Outcome>,
}

impl Rounds {
    pub fn into_outcomes(self) -> impl Iterator<Item = Outcome> {
        self.open.into_iter()
    }
}

/// A replica's word that it leads, which holds only once a follower has seconded it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeadershipClaim {
    term: Term,
    /// The voters that each make a majority with it.
    seconders: Vec<NodeId>,
}

/// A replica's word that it knows of no term later than this.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeadershipConfirmation {
    node: NodeId,
    term: Term,
}

impl LeadershipClaim {
    /// If so, the leader had no successor when the earlier of the two was asked for.
    pub fn is_seconded_by(&self, confirmation: LeadershipConfirmation) -> bool {
        self.seconders.contains(&confirmation.node) && confirmation.term <= self.term
    }

    /// If so, and the leader had synced `entry` before it made this claim, the entry is committed.
    pub fn commits(&self, entry: Position, witness: Witness) -> bool {
        self.seconders.contains(&witness.node)
            && entry.term == self.term
            && witness.position.covers(entry)
    }
}

impl Group {
    pub fn claim(&self) -> Option<LeadershipClaim> {
        let (term, own) = (
            self.leader_state.as_ref()?.leadership.term(),
            self.context.node,
        );
        let others = self.configuration.voters.iter().map(|it| it.node);
        let suffices =
            |other: &NodeId| (self.configuration).is_quorum(|it| it == own || it == *other);
        let seconders = others.filter(suffices).collect();
        Some(LeadershipClaim { term, seconders })
    }

    /// A replica that has restarted may have forgotten a term, until it has asked the others.
    pub fn confirmation(&self) -> Option<LeadershipConfirmation> {
        let (node, term) = (self.context.node, self.term());
        let may_confirm = self.recovery.is_over() || base::planted!("confirm-from-an-old-disk");
        may_confirm.then_some(LeadershipConfirmation { node, term })
    }

    pub(super) fn start_confirmation(&mut self) {
        if let Some(leader_state) = &mut self.leader_state
            && leader_state.rounds.open.len() < MAX_ROUNDS_IN_FLIGHT
            && let Some(outcome) = leader_state.leadership.take_round()
        {
            leader_state.rounds.latest += 1;
            leader_state.rounds.open.push_back(outcome);
            self.repeat_confirmation();
            // A group of one needs no echo.
            self.settle_confirmations();
        }
    }

    pub(super) fn repeat_confirmation(&mut self) {
        if let Some(leader_state) = &self.leader_state
            && !leader_state.rounds.open.is_empty()
        {
            let round = leader_state.rounds.latest;
            self.tell_voters(&Message::Confirm { round });
        }
    }

    pub(super) fn answer_confirmation(&mut self, peer: NodeId, term: Term, round: u64) {
        if self.recovery.is_over() && term >= self.term() {
            self.tell(peer, term, Message::Confirmed { round });
        }
    }

    pub(super) fn settle_confirmations(&mut self) {
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        let rounds = &mut leader_state.rounds;
        while let Some(outcome) = rounds.open.front() {
            let round = rounds.latest + 1 - rounds.open.len() as u64;
            let follower = |node| leader_state.followers.get(&node);
            let has_echoed = |node| follower(node).is_none_or(|it| it.confirmed_round >= round);
            if !self.configuration.is_quorum(has_echoed) {
                return;
            }
            outcome.settle(Ok(()));
            rounds.open.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_seconder_that_has_the_entry_in_its_term_commits_it() {
        let (term, seconders) = (Term(2), vec![NodeId(1)]);
        let claim = LeadershipClaim { term, seconders };
        let commits = |entry_term, node, term, index| {
            let (node, position) = (NodeId(node), Position::new(term, index));
            claim.commits(Position::new(entry_term, 7), Witness { node, position })
        };
        assert!(commits(2, 1, 2, 7) && commits(2, 1, 2, 8));
        assert!(
            !commits(2, 3, 2, 7),
            "a learner, or a voter that makes no quorum"
        );
        assert!(!commits(2, 1, 2, 6), "an earlier entry");
        assert!(!commits(2, 1, 3, 8), "a successor's log");
        assert!(!commits(1, 1, 1, 7), "a claim from a later term");
    }
}
