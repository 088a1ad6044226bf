//! The restart rule.
//!
//! An old disk looks perfectly sound. If A and B saved an entry, B forgets it and A is cut off,
//! then B and C elect a leader without it. So after every start a replica asks all the others how
//! far they have got, and takes no part until they have all answered. Whatever it once voted for
//! or acknowledged, one of them knows too, so it
//!
//! - takes the highest term reported as one in which it has voted;
//! - takes the best log reported as its *floor*: until its own log is as good, it votes for nobody
//!   below the floor, does not stand, and confirms no leader.
//!
//! A reported log may end in entries that never commit and later vanish. A replica that stays
//! behind with no leader therefore asks again: any answer given after this boot is as safe as the
//! first. Reports never include the reporter's own floor, which would keep such entries alive.

use base::{BootId, Term};
use raft::INVALID_ID;

use super::Group;
use crate::message::{Answer, Body, Nonce, Position, Report, Ticket};
use crate::{Founding, VouchError, Wait};

/// How long a replica stays behind with no leader before it asks again.
const ASK_AGAIN_TICKS: u32 = 10;

pub struct Recovery {
    founding: Founding,
    began_empty: bool,
    stage: Stage,
    leaderless_ticks: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asking,
    Behind { floor: Position },
    Recovered,
}

impl Recovery {
    pub fn new(founding: Founding, last_index: u64) -> Self {
        Self {
            founding,
            began_empty: last_index == 0,
            stage: Stage::Asking,
            leaderless_ticks: 0,
        }
    }

    pub fn is_asking(&self) -> bool {
        self.stage == Stage::Asking
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Recovered
    }

    pub fn may_vote_for(&self, last: Position) -> bool {
        match self.stage {
            Stage::Asking => false,
            Stage::Behind { floor } => last >= floor || base::planted!("vote-by-own-old-log"),
            Stage::Recovered => true,
        }
    }
}

impl Group {
    pub(super) fn begin_recovery(&mut self) {
        if base::planted!("vote-at-once-after-restart") {
            self.finish_recovery();
        }
        self.send_questions();
        self.weigh_reports();
    }

    pub(super) fn tick_recovery(&mut self) {
        let is_stuck = !self.recovery.is_over() && self.leader().is_none();
        let ticks = &mut self.recovery.leaderless_ticks;
        *ticks = if is_stuck { *ticks + 1 } else { 0 };
        if *ticks >= ASK_AGAIN_TICKS {
            base::rare!("replica: a restarted replica asked again");
            *ticks = 0;
            for peer in &mut self.peers {
                peer.raise_question(&self.context.host);
            }
        }
        self.send_questions();
    }

    /// Even a replica that is asking answers, or a whole group could never restart.
    pub(super) fn answer(&mut self, peer: usize, boot: BootId, nonce: Nonce) {
        if self.meet(peer, boot) {
            self.send_question(peer);
        }
        let answer = Answer {
            boot: self.context.boot,
            nonce,
            ticket: self.peers[peer].issued,
            report: Report {
                term: self.term(),
                last: self.last_position(),
            },
        };
        self.send_after_sync(peer, Body::Answer(answer));
    }

    pub(super) fn take_answer(&mut self, peer: usize, answer: &Answer) {
        if self.peers[peer].question != Some(answer.nonce) {
            return;
        }
        self.meet(peer, answer.boot);
        let peer = &mut self.peers[peer];
        peer.question = None;
        peer.held = Some(answer.ticket);
        peer.report = Some(answer.report);
        self.weigh_reports();
    }

    pub(super) fn renew_ticket(&mut self, peer: usize, void: Ticket) {
        if self.peers[peer].held == Some(void) {
            self.peers[peer].lose_ticket(&self.context.host);
            self.send_question(peer);
        }
    }

    /// Whether to heed a message that shows `ticket`.
    pub(super) fn admits(&self, peer: usize, ticket: Ticket) -> bool {
        if ticket != self.peers[peer].issued {
            base::rare!("replica: dropped a message from or for an earlier boot");
            self.send(peer, Body::Void(ticket));
            return false;
        }
        !self.recovery.is_asking()
    }

    /// Only a log and a term that are synced count, so that recovery is never undone by a crash.
    pub(super) fn check_caught_up(&mut self) {
        if let Stage::Behind { floor } = self.recovery.stage
            && self.log().position(self.raft.raft_log.persisted) >= Some(floor)
            && self.syncs.term == self.raft.term
        {
            self.finish_recovery();
        }
    }

    pub fn vouch(&mut self) -> Result<(), VouchError> {
        if self.contents.applied().is_none() {
            return Err(VouchError::Incomplete);
        }
        if self.recovery.is_over() {
            return Ok(());
        }
        if self.recovery.began_empty {
            return Err(VouchError::Empty);
        }
        tracing::warn!(group = %self.id, "an operator vouched for this replica's disk");
        self.adopt_reported_term();
        self.finish_recovery();
        Ok(())
    }

    pub(super) fn wait_for_answers(&self) -> Option<Wait> {
        self.recovery.is_asking().then(|| {
            let silent = self.peers.iter().filter(|peer| peer.report.is_none());
            let nodes: Vec<_> = silent.map(|peer| peer.node).collect();
            if nodes.is_empty() {
                Wait::DataLost
            } else {
                Wait::Answers(nodes)
            }
        })
    }

    pub(super) fn wait_for_log(&self) -> Option<Wait> {
        (!self.recovery.is_over()).then_some(Wait::CatchingUp)
    }

    /// A peer's new boot may have forgotten anything that the last one acknowledged.
    fn meet(&mut self, peer: usize, boot: BootId) -> bool {
        let is_new = self.peers[peer].meet(&self.context.host, boot);
        if is_new && !base::planted!("remember-what-an-earlier-boot-held") {
            self.forget_follower(peer);
        }
        is_new
    }

    fn send_questions(&self) {
        (0..self.peers.len()).for_each(|peer| self.send_question(peer));
    }

    fn send_question(&self, peer: usize) {
        if let Some(nonce) = self.peers[peer].question {
            self.send(peer, Body::Question(self.context.boot, nonce));
        }
    }

    fn weigh_reports(&mut self) {
        if self.recovery.is_over() || self.peers.iter().any(|peer| peer.report.is_none()) {
            return;
        }
        let best = self.reports().map(|report| report.last).max();
        let floor = best.unwrap_or(Position::ORIGIN);
        let are_all_empty = floor.max(self.last_position()) == Position::ORIGIN;
        if are_all_empty && self.recovery.founding == Founding::Over {
            return;
        }
        self.adopt_reported_term();
        tracing::debug!(group = %self.id, ?floor, term = self.raft.term, "all have answered");
        self.recovery.stage = Stage::Behind { floor };
    }

    /// Only once: this boot remembers the votes that it casts afterwards.
    fn adopt_reported_term(&mut self) {
        if self.recovery.is_asking() {
            let reported = self.reports().map(|report| report.term);
            let highest = reported.fold(self.term(), Term::max);
            self.raft.become_follower(highest.0, INVALID_ID);
            self.raft.vote = self.raft.id;
        }
    }

    fn reports(&self) -> impl Iterator<Item = Report> {
        self.peers.iter().filter_map(|peer| peer.report)
    }

    fn finish_recovery(&mut self) {
        tracing::debug!(group = %self.id, "recovered");
        self.recovery.stage = Stage::Recovered;
        self.hurry();
    }
}
