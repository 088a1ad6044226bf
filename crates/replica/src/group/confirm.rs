//! Confirming that a leader has no successor, without the log or the disk.
//!
//! Requests made in one turn share a numbered round. A follower echoes the number if it knows of no
//! later term. An echo speaks for all earlier rounds too, so a lost one is made good by the next.

use std::collections::VecDeque;

use base::{NodeId, Term};

use super::Group;
use crate::leadership::Outcome;
use crate::message::Message;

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

impl Group {
    pub(super) fn start_confirmation(&mut self) {
        if let Some(office) = &mut self.office
            && office.rounds.open.len() < MAX_ROUNDS_IN_FLIGHT
            && let Some(outcome) = office.leadership.take_round()
        {
            office.rounds.latest += 1;
            office.rounds.open.push_back(outcome);
            self.repeat_confirmation();
            // A group of one needs no echo.
            self.settle_confirmations();
        }
    }

    pub(super) fn repeat_confirmation(&mut self) {
        if let Some(office) = &self.office
            && !office.rounds.open.is_empty()
        {
            let round = office.rounds.latest;
            self.tell_voters(&Message::Confirm { round });
        }
    }

    pub(super) fn answer_confirmation(&mut self, peer: NodeId, term: Term, round: u64) {
        if self.recovery.is_over() && term >= self.term() {
            self.tell(peer, term, Message::Confirmed { round });
        }
    }

    pub(super) fn settle_confirmations(&mut self) {
        let Some(office) = &mut self.office else {
            return;
        };
        let rounds = &mut office.rounds;
        while let Some(outcome) = rounds.open.front() {
            let round = rounds.latest + 1 - rounds.open.len() as u64;
            let follower = |node| office.followers.get(&node);
            let has_echoed = |node| follower(node).is_none_or(|it| it.confirmed_round >= round);
            if !self.configuration.is_quorum(has_echoed) {
                return;
            }
            outcome.settle(Ok(()));
            rounds.open.pop_front();
        }
    }
}
