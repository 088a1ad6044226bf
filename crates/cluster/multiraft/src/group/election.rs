//! When a replica stands for election.
//!
//! The election timeout grows with rank, so that members seldom stand at once and the preferred one
//! tends to win. Every candidacy begins with a pre-vote, which a member loyal to a living leader
//! ignores, so standing too soon does no harm. With [evidence](super::suspicion) that the leader is gone,
//! nobody waits for the timeout.

use std::cmp::Reverse;
use std::mem;

use base::{NodeId, Term};
use raft::{CAMPAIGN_PRE_ELECTION, CAMPAIGN_TRANSFER, INVALID_ID, StateRole};

use super::Group;
use super::reinstate::Reinstatement;
use crate::message::Position;

/// For this long after hearing from its leader, a follower ignores candidates.
pub const LOYAL_TICKS: usize = 8;
/// The least silence after which a follower stands.
pub const ELECTION_TICKS: usize = 9;
/// Each candidacy that comes to nothing makes the next more patient, up to this many times, so
/// that even very slow disks can finish an election.
const MAX_BACKOFFS: usize = 4;
/// A replica that is stopping, or has no usable store, stands last: all it can do is pass on its
/// log and hand over.
const RELUCTANT_TICKS: usize = 30;
/// A replica on a sick node stands as if this many others ranked before it.
const SICK_RANK: usize = 3;

#[derive(Default)]
pub struct Ambition {
    /// A term in which there is reason to think that nobody leads.
    vacant_term: Option<Term>,
    /// Elections that this replica has started since it last knew a leader.
    candidacies: usize,
    /// It stood as soon as it gave up its leader, when the others may still have been loyal.
    has_stood_early: bool,
    leaderless_ticks: u32,
}

impl Ambition {
    pub fn leaderless_ticks(&self) -> u32 {
        self.leaderless_ticks
    }
}

impl Group {
    pub(super) fn tick_election(&mut self) {
        if self.leader().is_some() {
            self.ambition = Ambition::default();
            self.forget_reinstatement();
        } else if self.syncs.is_pending() {
            // An election is not failing while it waits for this replica's own disk.
            return;
        }
        self.raft.election_elapsed += 1;
        self.ambition.leaderless_ticks = self.ambition.leaderless_ticks.saturating_add(1);
        self.tick_suspicion();
        self.drop_unusable_word();
        if self.reinstatement.is_registered() {
            base::rare!("replica: a candidate counts a demoted member");
            self.reinstate(Reinstatement::Allowed);
            self.hurry();
            self.stand(CAMPAIGN_PRE_ELECTION);
        }
        let elapsed = self.raft.election_elapsed;
        if elapsed >= LOYAL_TICKS {
            self.raft.leader_id = INVALID_ID;
        }
        let timeout = self.timeout();
        let is_time =
            elapsed > timeout || elapsed == timeout && self.context.host.random().is_multiple_of(2);
        if is_time && self.recovery.is_over() && self.has_place() {
            if self.raft.state == StateRole::Candidate {
                base::rare!("replica: an election came to nothing");
                self.ambition.candidacies += 1;
            }
            self.hurry();
            self.stand(CAMPAIGN_PRE_ELECTION);
        }
    }

    /// Stands soon, and again soon, unless a leader or a later term is heard of.
    pub(super) fn hurry(&mut self) {
        self.ambition.vacant_term = Some(self.term());
        self.raft.election_elapsed = 0;
    }

    /// Stands without waiting for its turn, if it is fit to lead. Nobody can win until a majority has
    /// given up the leader, so each stands as it does, whatever its rank.
    pub(super) fn stand_early(&mut self) {
        let is_willing = !self.context.is_leaving.get() && !self.context.commons.is_sick();
        if is_willing && self.is_able_to_lead() {
            self.ambition.has_stood_early = true;
            self.stand(CAMPAIGN_PRE_ELECTION);
        }
    }

    /// A candidate shows that it is loyal no more. If this replica stood too early and would lead better,
    /// it stands again and gives no answer. It does so only once, since it may be unable to win.
    pub(super) fn outbid(&mut self, candidate: NodeId, term: Term, last: Position) -> bool {
        let theirs = (last, Reverse(self.configuration.rank(candidate)));
        let is_outbid = self.raft.state == StateRole::PreCandidate
            && term.0 == self.raft.term + 1
            && theirs < (self.last_position(), Reverse(self.rank()))
            && mem::take(&mut self.ambition.has_stood_early);
        if is_outbid {
            self.stand(CAMPAIGN_PRE_ELECTION);
        }
        is_outbid
    }

    pub(super) fn is_term_vacant(&self) -> bool {
        self.ambition.vacant_term == Some(self.term())
    }

    fn has_place(&self) -> bool {
        self.is_voter()
            || self.configuration.is_demoted(self.context.node)
                && !base::planted!("elect-only-a-voter")
    }

    fn is_able_to_lead(&self) -> bool {
        self.recovery.is_over() && self.is_voter() && self.contents.applied().is_some()
    }

    pub(super) fn take_resignation(&mut self, term: Term) {
        if term == self.term() && self.raft.state == StateRole::Follower {
            let is_distant = (self.leader()).is_some_and(|it| self.context.commons.is_distant(it));
            self.raft.leader_id = INVALID_ID;
            self.hurry();
            // An election across regions takes long enough without each waiting for its turn.
            if is_distant {
                self.stand_early();
            }
        }
    }

    pub(super) fn take_over(&mut self, term: Term) {
        if self.is_able_to_lead() && term == self.term() && self.raft.state == StateRole::Follower {
            self.stand(CAMPAIGN_TRANSFER);
        }
    }

    /// Two members that grant each other's pre-votes would split the vote, so one withdraws.
    pub(super) fn defer_to(&mut self, peer: NodeId) {
        if self.raft.state == StateRole::PreCandidate && self.configuration.rank(peer) < self.rank()
        {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
    }

    fn rank(&self) -> usize {
        self.configuration.rank(self.context.node)
    }

    fn timeout(&self) -> usize {
        let rank = match self.context.commons.is_sick() {
            true => self.rank() + SICK_RANK,
            false => self.rank(),
        };
        if self.contents.applied().is_none() || self.context.is_leaving.get() {
            RELUCTANT_TICKS
        } else if self.is_term_vacant() {
            1 + 2 * rank
        } else {
            let backoffs = self.ambition.candidacies.min(MAX_BACKOFFS);
            ELECTION_TICKS * (1 + backoffs) + rank * 3 / 2
        }
    }

    fn stand(&mut self, campaign: &'static [u8]) {
        self.canvass_the_demoted();
        if self.is_voter() || self.reinstatement.is_allowed() {
            self.raft.campaign(campaign);
        } else {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        self.follow_raft();
    }
}
