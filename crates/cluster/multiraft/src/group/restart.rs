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
//!
//! An old disk is also wrong about who the others are. So each report names the latest
//! configuration in its log, and "all the others" are the *witnesses* of the one in the best log.
//! Had a later one been committed, one of them would have a better log. Numbers cannot decide, since
//! two leaders may log rivals under one number. Those who left earlier are not waited for. One that
//! left, discarded its replica and came back has forgotten with no fault, so it says which replica set it
//! knows to be reached, and no older configuration will do.
//!
//! A demoted member is no witness, unless the register shows that it may have been
//! [reinstated](super::reinstate) beyond the end of the best log. If it has not, and is one of three, it
//! needs only one voter's answer itself: nothing is decided without that one, which says that it has no vote.
//!
//! In a group of five, the one that knows may forget too: B acknowledges an entry, forgets, and asks D.
//! Then D acknowledges, and the leader commits, forgets, and answers B. So there an answer counts only if
//! it was asked for after every peer's present boot had answered, and so had dropped all that B once said.
//!
//! An operator's word that a disk is not old excuses the witnesses that are silent, and no more.
//! Those that answer still set the floor. And the word cannot speak for what was discarded: a replica
//! that is being sent the log anew may find itself a voter of a configuration that is long past.
//! Nor can it speak for what was wiped. So a replica that began empty saves its floor, and after a
//! restart the word counts only if its own log, or that of a voter which answers, has got so far.
//! One that finds the end of its log destroyed has no such floor until all the others have answered.
//!
//! If most disks are wiped or old, the best log that is reported may be far behind. Only someone
//! outside the group can know better. Given such word, a replica goes on waiting though all have
//! answered, and two whose logs both lack a commit cannot be vouched for. One that is vouched for alone
//! takes that commit as its floor, and its term. If the others go on all the same, not having been told,
//! there is nothing left to wait for, and it joins them. That word may come too soon, so a replica that
//! hears from another which has yet to recover waits for the answer to an [inquiry](crate::inquiry).

use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use base::{BootId, NodeId, Term};
use raft::INVALID_ID;

use super::Group;
use crate::configuration::Configuration;
use crate::message::{Answer, Body, Nonce, Position, Report, Ticket};
use crate::register::Errand;
use crate::{Founding, GroupSpec, Member, VouchError, Wait};

/// How long a replica goes without a leader before it asks again.
const LEADERLESS_TICKS: u32 = 10;
/// The same for one that lacks an answer, which a later configuration may no longer need.
const UNANSWERED_TICKS: u32 = 2;
/// A peer that has answered once is silent again when a question has waited this long.
const SILENT_TICKS: u32 = 10;
/// Far more heartbeats than a leader sends once it has no majority.
const MAX_HEARTBEATS_IGNORED: u32 = 100;

pub struct Recovery {
    /// The version of a replica set that the group is known to have reached, unless it may be new.
    reached: Option<u64>,
    /// See [`GroupSpec::committed`].
    committed: Option<Position>,
    /// How many heartbeats have come from leaders while no log that answered had that entry.
    heartbeats_ignored: u32,
    /// The reading of the register, begun once a member is seen to be demoted.
    reading: Option<Arc<Errand>>,
    /// A configuration that a voter has reported to this boot, in which this replica has no vote.
    excuse: Option<Rc<Configuration>>,
    disk: Trust,
    doubt: Doubt,
    stage: Stage,
    stuck_ticks: u32,
}

/// What is known of the disk with which a replica was opened.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    Empty,
    MaybeOld,
    VouchedFor,
}

/// Whether a peer that answered may have forgotten the same entries as this replica.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    None,
    AwaitingInquiry,
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It asks, and has also yet to hear from outside its group. See [`GroupSpec::awaits_word`].
    AwaitingWord,
    Asking,
    Behind {
        floor: Position,
    },
    Recovered,
}

impl Recovery {
    pub fn new(spec: &GroupSpec, last_index: u64) -> Self {
        Self {
            reached: (spec.founding == Founding::Over).then_some(spec.replica_set.version),
            committed: (spec.committed).map(|(term, index)| Position { term, index }),
            heartbeats_ignored: 0,
            reading: None,
            excuse: None,
            disk: match last_index {
                0 => Trust::Empty,
                _ => Trust::MaybeOld,
            },
            doubt: Doubt::None,
            stage: match spec.awaits_word {
                true => Stage::AwaitingWord,
                false => Stage::Asking,
            },
            stuck_ticks: 0,
        }
    }

    /// Later answers may move the floor, and a forced recovery ends any stage.
    fn enter(&mut self, next: Stage) {
        let last = mem::replace(&mut self.stage, next);
        let is_allowed = matches!(
            (last, next),
            (Stage::AwaitingWord, Stage::Asking)
                | (Stage::Asking | Stage::Behind { .. }, Stage::Behind { .. })
                | (_, Stage::Recovered)
        );
        assert!(is_allowed, "a replica went from {last:?} to {next:?}");
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::AwaitingWord | Stage::Asking)
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Recovered
    }

    /// A group that is only being founded has nothing to forget.
    fn may_have_forgotten(&self) -> bool {
        !self.is_over() && self.reached.is_some()
    }

    /// Whether a word would tell it anything new.
    pub fn is_unproven(&self) -> bool {
        !self.is_over() && self.disk != Trust::VouchedFor
    }

    /// The latest term in which the group is known to have committed.
    pub fn known_term(&self) -> Term {
        self.committed.map_or(Term(0), |it| it.term)
    }

    pub fn may_vote_for(&self, last: Position) -> bool {
        match self.stage {
            Stage::AwaitingWord | Stage::Asking => false,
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
        let is_stuck = self.recovery.is_asking() || self.leader().is_none();
        let timeout = if self.recovery.is_asking() {
            UNANSWERED_TICKS
        } else {
            LEADERLESS_TICKS
        };
        let ticks = &mut self.recovery.stuck_ticks;
        *ticks = if is_stuck { *ticks + 1 } else { 0 };
        if *ticks >= timeout {
            base::rare!("replica: a restarted replica asked again");
            *ticks = 0;
            for peer in self.peers.values_mut() {
                peer.raise_question(&self.context.host);
            }
        }
        for peer in self.peers.values_mut().filter(|it| it.question.is_some()) {
            peer.unanswered_ticks = peer.unanswered_ticks.saturating_add(1);
        }
        self.send_questions();
        let awaits_register = self.recovery.is_asking() && self.recovery.reading.is_some();
        let awaits_inquiry = self.recovery.doubt == Doubt::AwaitingInquiry;
        if self.recovery.disk == Trust::VouchedFor || awaits_register || awaits_inquiry {
            self.weigh_reports();
        }
    }

    pub fn tell_committed(&mut self, entry: Option<(Term, u64)>) {
        if self.recovery.stage != Stage::AwaitingWord {
            return;
        }
        self.recovery.enter(Stage::Asking);
        self.note_committed(entry.map(|(term, index)| Position { term, index }));
        self.weigh_reports();
    }

    fn note_committed(&mut self, entry: Option<Position>) {
        self.recovery.committed = self.recovery.committed.max(entry);
        // The entry may be later than the answers so far.
        let best = best_log(self.reports().map(|(_, it)| it)).max(self.last_position());
        if Some(best) < self.recovery.committed {
            for peer in self.peers.values_mut() {
                peer.report = None;
                peer.raise_question(&self.context.host);
            }
            self.send_questions();
        }
    }

    /// Even a replica that is asking answers, or a whole group could never restart.
    pub(super) fn answer(&mut self, peer: NodeId, boot: BootId, nonce: Nonce) {
        if self.meet(peer, boot) {
            self.send_question(peer);
        }
        let answer = Answer {
            boot: self.boot,
            nonce,
            ticket: self.peers[&peer].issued,
            report: self.own_report(),
        };
        let body = match !self.recovery.is_over() && self.context.commons.inquiry().is_allowed() {
            true => Body::UnsureAnswer(answer),
            false => Body::Answer(answer),
        };
        self.send_after_sync(peer, body);
    }

    pub(super) fn take_unsure_answer(&mut self, peer: NodeId, answer: Answer) {
        if self.recovery.may_have_forgotten()
            && self.recovery.doubt == Doubt::None
            && !base::planted!("go-by-a-peer-that-has-restarted-too")
        {
            self.recovery.doubt = Doubt::AwaitingInquiry;
            self.context.commons.inquiry().open();
        }
        self.take_answer(peer, answer);
    }

    fn settle_doubt(&mut self) {
        if self.recovery.doubt == Doubt::AwaitingInquiry
            && let Some(committed) = self.context.commons.inquiry().committed()
        {
            let entry = committed.get(&self.id).copied();
            self.recovery.doubt = Doubt::Settled;
            self.note_committed(entry);
        }
    }

    pub(super) fn take_answer(&mut self, peer: NodeId, answer: Answer) {
        if self.peers[&peer].question != Some(answer.nonce) || !answer.report.is_sound() {
            return;
        }
        self.meet(peer, answer.boot);
        self.note_answer(peer);
        if answer.report.configuration.excuses(self.context.node, peer) {
            self.recovery.excuse = Some(answer.report.configuration.clone());
        }
        let peer = self.peer_mut(peer);
        (peer.question, peer.unanswered_ticks) = (None, 0);
        peer.held = Some(answer.ticket);
        (peer.report, peer.is_report_early) = (Some(answer.report), false);
        if peer.reporter.replace(answer.boot) != Some(answer.boot) && self.must_ask_twice() {
            for peer in self.peers.values_mut() {
                (peer.question, peer.is_report_early) = (None, true);
                peer.raise_question(&self.context.host);
            }
            self.send_questions();
        }
        self.weigh_reports();
    }

    /// A group of more than three must survive two old disks.
    fn must_ask_twice(&self) -> bool {
        !self.recovery.is_over()
            && self
                .aim
                .members
                .len()
                .max(self.configuration.goal.members.len())
                > 3
            && !base::planted!("ask-five-copies-once")
    }

    pub(super) fn renew_ticket(&mut self, peer: NodeId, void: Ticket) {
        if self.peers[&peer].held == Some(void) {
            let host = self.context.host.clone();
            self.peer_mut(peer).lose_ticket(&host);
            self.send_question(peer);
        }
    }

    /// Whether to heed a message that shows `ticket`.
    pub(super) fn admits(&self, peer: NodeId, ticket: Ticket) -> bool {
        if ticket != self.peers[&peer].issued {
            base::rare!("replica: dropped a message from or for an earlier boot");
            self.send(peer, Body::Void(ticket));
            return false;
        }
        true
    }

    /// A leader that lasts has a majority, so what that lacks is lost for good.
    pub(super) fn note_heartbeat(&mut self) {
        if !self.misses_commits() {
            return;
        }
        self.recovery.heartbeats_ignored += 1;
        if self.recovery.heartbeats_ignored >= MAX_HEARTBEATS_IGNORED {
            tracing::warn!(
                group = %self.id, of = self.id.name(),
                "the other replicas have gone on without some commits"
            );
            self.recovery.committed = None;
            self.weigh_reports();
        }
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
        if let Some(doubt) = self.doubt_beyond_vouching() {
            return Err(doubt);
        }
        self.reinstate_on_a_word();
        if !self.recovery.is_unproven() {
            return Ok(());
        }
        tracing::warn!(
            group = %self.id, of = self.id.name(),
            "an operator vouched for this replica's disk"
        );
        self.recovery.disk = Trust::VouchedFor;
        self.weigh_reports();
        if base::planted!("vouch-for-a-half-caught-up-replica") {
            self.adopt_reported_term();
            self.finish_recovery();
        }
        Ok(())
    }

    /// Why this replica could not help to elect a leader that serves, even if its disk is not old.
    ///
    /// One with no usable store still has its log, and votes by that. But the leader must be another,
    /// whose log is as good and who can send it a snapshot.
    pub(super) fn doubt_beyond_vouching(&self) -> Option<VouchError> {
        let lacks_store = self.contents.applied().is_none() && self.forced_recovery.is_none();
        if lacks_store && self.floor_on_a_word() < Some(self.last_position()) {
            Some(VouchError::Incomplete)
        } else if self.recovery.is_over() {
            None
        } else if self.recovery.disk == Trust::Empty {
            Some(VouchError::Empty)
        } else if base::planted!("vouch-for-a-half-caught-up-replica") {
            None
        } else {
            self.floor_on_a_word()
                .is_none()
                .then_some(VouchError::Outdated)
        }
    }

    pub(super) fn wait_for_answers(&self) -> Option<Wait> {
        if self.is_every_copy_behind() {
            return Some(Wait::CommitsLost);
        }
        self.recovery.is_asking().then(|| {
            let mut nodes: Vec<_> = self.silent_witnesses().iter().map(|it| it.node).collect();
            if nodes.is_empty() {
                let silent = self.peers.iter().filter(|(_, peer)| peer.report.is_none());
                nodes.extend(silent.map(|(node, _)| node));
            }
            match (nodes.is_empty(), self.recovery.stage == Stage::AwaitingWord) {
                (true, false) if self.recovery.doubt == Doubt::AwaitingInquiry => Wait::CatchingUp,
                (true, false) => Wait::DataLost,
                (true, true) => Wait::Witness,
                (false, _) => Wait::Answers(nodes),
            }
        })
    }

    pub(super) fn wait_for_log(&self) -> Option<Wait> {
        (!self.recovery.is_over()).then_some(Wait::CatchingUp)
    }

    /// A peer's new boot may have forgotten anything that the last one acknowledged.
    fn meet(&mut self, peer: NodeId, boot: BootId) -> bool {
        let host = self.context.host.clone();
        let is_new = self.peer_mut(peer).meet(&host, boot);
        if is_new && !base::planted!("remember-what-an-earlier-boot-held") {
            self.forget_follower(peer);
        }
        is_new
    }

    fn send_questions(&self) {
        self.peers.keys().for_each(|&peer| self.send_question(peer));
    }

    fn send_question(&self, peer: NodeId) {
        if let Some(nonce) = self.peers[&peer].question {
            let address = self.own_member().map(|member| member.address.clone());
            self.send(peer, Body::Question(self.boot, nonce, address));
        }
    }

    fn own_report(&self) -> Report {
        Report {
            term: self.term(),
            last: self.last_position(),
            configuration: self.configuration.clone(),
            reached: self.recovery.reached,
        }
    }

    /// The configuration of each log that is the best. Only those that stand in can differ.
    fn latest_configurations(&self) -> Vec<Rc<Configuration>> {
        let merit = |it: &Report| match base::planted!("go-by-the-highest-configuration") {
            true => Position::new(0, it.configuration.number),
            false => it.last,
        };
        let own = self.own_report();
        let reports = || self.reports().map(|(_, it)| it).chain([&own]);
        let best = reports().map(merit).max();
        let latest = reports().filter(|it| Some(merit(it)) == best);
        latest.map(|it| it.configuration.clone()).collect()
    }

    /// Whether the best log has members that could have been reinstated.
    fn needs_register(&self) -> bool {
        self.latest_configurations()
            .iter()
            .any(|it| it.reinstated().is_some())
    }

    /// Whether a candidate may have counted the demoted, with an outcome that the best log does not show.
    fn may_be_reinstated(&self) -> bool {
        self.needs_register()
            && !self
                .latest_configurations()
                .iter()
                .all(|it| self.is_past_the_register(it))
    }

    /// Whether the register has been read, and has no candidacy that `configuration` leaves open.
    fn is_past_the_register(&self, configuration: &Configuration) -> bool {
        let found = self.recovery.reading.as_ref().and_then(|it| it.found());
        found.is_some_and(|greatest| {
            greatest.is_none_or(|it| it.is_settled_by(configuration.number))
        }) || base::planted!("restart-without-the-register")
    }

    /// The best log that could lead. That of a member which was reinstated may not say so itself.
    ///
    /// But a leader logs a reinstatement as its second entry. So a log that still shows its owner as demoted
    /// can have helped to commit no more than the first entry of its last term, which any log of that term has.
    fn floor_on_answers(&self) -> Position {
        let may_be_reinstated =
            self.may_be_reinstated() && !base::planted!("take-no-floor-from-the-demoted");
        let demoted = self
            .reports()
            .filter(|(node, it)| may_be_reinstated && it.configuration.is_demoted(*node));
        let mut of_demoted = best_log(demoted.map(|(_, it)| it));
        if !base::planted!("await-the-whole-log-of-the-demoted") {
            of_demoted.index = 0;
        }
        best_log(self.voters_reports().map(|(_, it)| it)).max(of_demoted)
    }

    fn silent_witnesses(&self) -> Vec<Member> {
        let latest = match base::planted!("ask-only-the-members-on-disk") {
            true => vec![self.configuration.clone()],
            false => self.latest_configurations(),
        };
        let has_answered = |node| {
            (self.peers.get(&node)).is_some_and(|it| it.report.is_some() && !it.is_report_early)
        };
        let may_be_reinstated = self.may_be_reinstated();
        if (self.recovery.excuse.as_ref()).is_some_and(|it| self.is_past_the_register(it)) {
            return Vec::new();
        }
        let demoted = latest
            .iter()
            .flat_map(|it| it.demoted())
            .filter(|_| may_be_reinstated);
        let witnesses = latest.iter().flat_map(|it| it.witnesses()).chain(demoted);
        let silent = witnesses.filter(|it| it.node != self.context.node && !has_answered(it.node));
        let mut silent: Vec<_> = silent.cloned().collect();
        silent.sort_by_key(|member| member.node);
        silent.dedup();
        silent
    }

    /// Whether one of `configurations` shows the group to have got as far as anyone has been told.
    fn is_history_in<'a>(
        &self,
        configurations: impl Iterator<Item = &'a Rc<Configuration>>,
    ) -> bool {
        let is_heeded = !base::planted!("trust-a-rejoined-replica");
        let theirs = self
            .reports()
            .filter(|_| is_heeded)
            .map(|(_, it)| it.reached);
        let told = theirs.fold(self.recovery.reached, Option::max);
        let logged = configurations.filter(|it| it.number > 0);
        logged.map(|it| it.reached).max() >= told
    }

    /// Whether all have answered, and some log is not empty, but none that could lead has an entry that
    /// was committed.
    fn is_every_copy_behind(&self) -> bool {
        let own = self.last_position();
        let logs = || self.reports().map(|(_, it)| it.last).chain([own]);
        self.recovery.may_have_forgotten()
            && logs().any(|it| it > Position::ORIGIN)
            && (own == Position::ORIGIN || !base::planted!("go-on-from-old-disks"))
            && Some(best_log(self.electable_reports()).max(own)) < self.recovery.committed
            && self.silent_witnesses().is_empty()
            && !base::planted!("refill-from-a-copy-that-is-behind")
    }

    /// Whether another voter answers, and no log that does, nor this one, has an entry that was committed.
    /// Of two disks that are not old, one has every commit. One alone may just be behind, unless it is
    /// the only voter.
    pub(super) fn misses_commits(&self) -> bool {
        if self.recovery.is_over() {
            return false;
        }
        let best = self.answering_voters().map(|it| it.last).max();
        let best = best.or(self.is_every_copy_behind().then_some(Position::ORIGIN));
        best.is_some_and(|it| Some(it.max(self.last_position())) < self.recovery.committed)
    }

    /// Whether it knows of a committed entry that is in no log which answers, even if that is only its own.
    /// A voter that is away may still have the entry, so this only informs the operator.
    pub(super) fn lacks_commits_for_now(&self) -> bool {
        let logs = self.answering_voters().map(|it| it.last);
        let best = logs.fold(self.last_position(), Ord::max);
        !self.recovery.is_over() && Some(best) < self.recovery.committed
    }

    fn weigh_reports(&mut self) {
        if self.recovery.is_over() {
            return;
        }
        self.settle_doubt();
        if self.recovery.reading.is_none() && self.needs_register() {
            self.recovery.reading = Some(self.context.commons.errands().add(self.id, None));
        }
        let silent = self.silent_witnesses();
        for witness in &silent {
            if !self.peers.contains_key(&witness.node) {
                base::rare!("replica: a restarted replica learnt of a member from an answer");
                self.add_peer(witness);
                self.send_question(witness.node);
            }
        }
        if self.recovery.stage == Stage::AwaitingWord {
            return;
        }
        let electable = || self.electable_reports().map(|it| &it.configuration);
        let is_answered = silent.is_empty()
            && self.recovery.doubt != Doubt::AwaitingInquiry
            && self.is_history_in(self.latest_configurations().iter())
            && self.is_history_in(electable().chain([&self.configuration]))
            && !self.is_every_copy_behind();
        let on_a_word = (self.recovery.disk == Trust::VouchedFor).then(|| self.floor_on_a_word());
        // This disk may be old, or just behind. Either way no leader may lack what was committed.
        let known = (self.recovery.committed).filter(|_| !base::planted!("vouch-the-note-away"));
        let on_a_word = (on_a_word.flatten()).map(|floor| known.map_or(floor, |it| it.max(floor)));
        let on_answers = is_answered.then(|| self.floor_on_answers());
        if let Some(floor) = on_a_word.or(on_answers) {
            self.adopt_reported_term();
            tracing::debug!(group = %self.id, ?floor, term = self.raft.term, "has a floor");
            self.recovery.enter(Stage::Behind { floor });
            if self.recovery.disk == Trust::Empty || self.last_position() < self.log().owed() {
                self.raft.mut_store().owe(floor);
            }
        }
    }

    /// The best log of the voters that still answer. There is no floor unless one of their logs, or
    /// this replica's own, goes past every point at which it can have been discarded or wiped.
    fn floor_on_a_word(&self) -> Option<Position> {
        let theirs = self.answering_voters().map(|it| &it.configuration);
        let floor = best_log(self.answering_voters());
        let is_made_up = floor.max(self.last_position()) >= self.log().owed()
            || base::planted!("vouch-for-a-half-refilled-disk");
        let is_belied = self.misses_commits() && !base::planted!("vouch-against-the-oracles");
        let has_history = self.is_history_in(theirs.chain([&self.configuration]));
        (is_made_up && !is_belied && has_history).then_some(floor)
    }

    fn answering_voters(&self) -> impl Iterator<Item = &Report> {
        let answers = |node| self.peers[&node].unanswered_ticks < SILENT_TICKS;
        (self.voters_reports()).filter_map(move |(node, it)| answers(node).then_some(it))
    }

    /// A learner's log could be the best and yet never lead, and none of it is committed alone.
    fn voters_reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        (self.reports()).filter(|(node, it)| it.configuration.is_voter(*node))
    }

    /// Only these set the floor, so only these can show that it is safe to go on.
    fn electable_reports(&self) -> impl Iterator<Item = &Report> {
        let counts = |(node, it): &(NodeId, &Report)| {
            it.configuration.is_voter(*node) || base::planted!("trust-a-learners-log")
        };
        self.reports().filter(counts).map(|(_, it)| it)
    }

    /// Only once: this boot remembers the votes that it casts afterwards.
    fn adopt_reported_term(&mut self) {
        if self.recovery.is_asking() {
            let reported = self.reports().map(|(_, report)| report.term);
            // A deposed leader needs no vote, so only a later term keeps it from going on.
            let known = (!base::planted!("follow-a-leader-below-the-note"))
                .then(|| self.recovery.known_term());
            let highest = reported.chain(known).fold(self.term(), Term::max);
            self.raft.become_follower(highest.0, INVALID_ID);
            self.raft.vote = self.raft.id;
        }
    }

    fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let peers = self.peers.iter();
        peers.filter_map(|(&node, peer)| Some((node, peer.report.as_ref()?)))
    }

    pub(super) fn finish_recovery(&mut self) {
        tracing::debug!(group = %self.id, "recovered");
        self.recovery.enter(Stage::Recovered);
        self.recovery.reading = None;
        self.hurry();
    }
}

fn best_log<'a>(reports: impl Iterator<Item = &'a Report>) -> Position {
    reports.fold(Position::ORIGIN, |best, it| best.max(it.last))
}
