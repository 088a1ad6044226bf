//! Runs the database's own [commit machine](commit_machine) against modelled shards and an oracle.
//!
//! One transaction holds locks at two shards, which were one when it wrote there. It may also rely on
//! a proxy's lock at a third, or try again under a second ticket. A message that has been sent may arrive at any later step, any number of
//! times, or never. The coordinator may give up or let go at any step, and a shard may take it for
//! dead at any step. The oracle may refuse one copy of a request and grant another, as two primaries
//! can, and it forgets a ticket as soon as no shard has that prepared.
//!
//! Or the shards have marked its rows, and the oracle may decline to carry them.
//!
//! [`crate::commit`] has what this takes on trust: that prepares and records last, and what readers see.
//! Most faults here are bugs that are [planted](base::planted) in the machine itself.

use base::{GroupId, ShardId, Slot, SlotRange, Timestamp, TxnId};
use commit_machine::{
    Action, Commit, Ending, Event, Finish, Mark, Outcome, Premises, Prepared, Promise, Terms,
};
use oracle::{Carried, CatalogEpoch, Decision, Position, Stamp, Tenure, Ticket, Verdict};

use crate::search::Model;

/// Attempts to commit are numbered, and each has its number as its ticket.
const WRITER: usize = 0;
const PROXY: usize = 1;
/// The writer again, under a second ticket.
const RETRY: usize = 2;
const ATTEMPTS: usize = 3;
/// The shard at which the proxy locks the parent. Each shard has its number as its one slot.
const PARENT: usize = 2;
const SHARDS: usize = 3;
const COMMITTED_AT: Timestamp = Timestamp(100);

#[derive(Clone, Copy)]
pub struct Scenario {
    pub has_proxy: bool,
    /// Whether the writer keeps its locks and takes a new ticket, once its first cannot commit.
    pub retries: bool,
    /// A fault: a shard that has prepared under one ticket promises under any.
    pub promises_for_any_ticket: bool,
    /// Whether the writer's rows are marked at first.
    pub is_carried: bool,
    /// How many requests to commit the oracle may refuse.
    pub refusals: u8,
}

#[derive(Clone, Default, Hash)]
pub struct State {
    attempts: [Attempt; ATTEMPTS],
    shards: [Stage; SHARDS],
    /// Every `Finish` that has been sent.
    finishes: Vec<Finish>,
    refusals: u8,
    broken: Option<&'static str>,
}

#[derive(Clone, Default, Hash)]
struct Attempt {
    /// The machine and what it waits for, until the coordinator lets go of it.
    machine: Option<(Commit, Awaited)>,
    has_begun: bool,
    /// How many answers the machine has had from each shard.
    promises: [u8; SHARDS],
    /// Every request to commit that has been sent.
    decisions: Vec<Decision>,
    has_asked_to_abort: bool,
    is_declined: bool,
    /// The oracle's first record, which is kept here even once the oracle has forgotten it.
    record: Option<Outcome>,
    is_forgotten: bool,
    told: Option<Ending>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Awaited {
    Promises,
    Validation,
    /// It is a proxy that is lending its lock.
    Borrowers,
    Verdict,
    Abort,
    Nothing,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Writing,
    /// Under the writer's first ticket.
    Marked,
    /// Under this attempt's ticket.
    Prepared(usize),
    Ended(Outcome),
}

/// Each names an attempt, and then any shard.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Begin(usize),
    Prepare(usize, usize),
    Promise(usize, usize),
    Validate(usize),
    GiveUp(usize),
    LetGo(usize),
    Record(usize),
    Answer(usize),
    Refuse(usize),
    Silence(usize),
    Forget(usize),
    Sweep { shard: usize },
    Finish { shard: usize },
}

fn ticket(attempt: usize) -> Ticket {
    Ticket(Timestamp(attempt as u64))
}

fn txn(attempt: usize) -> TxnId {
    TxnId(ticket(if attempt == RETRY { WRITER } else { attempt }).0)
}

fn shards_of(attempt: usize) -> std::ops::Range<usize> {
    match attempt {
        PROXY => PARENT..SHARDS,
        _ => 0..PARENT,
    }
}

fn slots(shards: std::ops::Range<usize>) -> SlotRange {
    SlotRange {
        first: Slot(shards.start as u32),
        last: Slot(shards.end as u32 - 1),
    }
}

fn prepared(shard: usize) -> Prepared {
    Prepared {
        latest_seen: Timestamp(10 + shard as u64),
        logged: (GroupId::from(ShardId(shard as _)), Position::new(1, 1)),
        watchers: Vec::new(),
    }
}

fn mark(shard: usize) -> Mark {
    let Prepared {
        latest_seen,
        logged: (group, position),
        watchers,
    } = prepared(shard);
    let tenure = Tenure {
        shard: group,
        position,
        slots: slots(shard..shard + 1),
    };
    let rows = vec![shard as u8].into();
    Mark {
        is_awaited: false,
        latest_seen,
        carried: Carried { tenure, rows },
        watchers,
    }
}

impl Stage {
    /// The attempt under whose ticket its rows are in doubt.
    fn in_doubt(self) -> Option<usize> {
        match self {
            Self::Marked => Some(WRITER),
            Self::Prepared(attempt) => Some(attempt),
            Self::Writing | Self::Ended(_) => None,
        }
    }
}

impl State {
    fn begin(&mut self, attempt: usize) {
        let mut commit = match attempt {
            PROXY => Commit::of_proxy(txn(attempt)),
            _ => Commit::new(txn(attempt), ticket(attempt), Terms::default()),
        };
        if let Some((proxy, Awaited::Borrowers)) = &self.attempts[PROXY].machine {
            commit.rely_on(&proxy.loan());
        }
        let action = commit.await_promises([slots(shards_of(attempt))]);
        self.attempts[attempt].has_begun = true;
        self.perform(attempt, commit, action);
    }

    fn feed(&mut self, attempt: usize, event: Event) {
        let machine = self.attempts[attempt].machine.take();
        let (mut commit, _) = machine.expect("only a machine awaits anything");
        let action = commit.step(event);
        self.perform(attempt, commit, action);
    }

    /// The model's counterpart of the coordinator's driver.
    fn perform(&mut self, attempt: usize, mut commit: Commit, action: Action) {
        let me = &mut self.attempts[attempt];
        let awaited = match action {
            Action::Wait => Awaited::Promises,
            Action::Prepare => {
                (me.is_declined, me.promises) = (true, Default::default());
                let _wait = commit.await_promises([slots(shards_of(attempt))]);
                Awaited::Promises
            }
            Action::Validate(_) => Awaited::Validation,
            Action::Lend => Awaited::Borrowers,
            Action::AskToCommit => {
                if !me.decisions.contains(commit.decision()) {
                    me.decisions.push(commit.decision().clone());
                }
                Awaited::Verdict
            }
            Action::AskToAbort => {
                me.has_asked_to_abort = true;
                Awaited::Abort
            }
            Action::Finish(ending) => {
                me.told = Some(ending);
                Awaited::Nothing
            }
        };
        me.machine = Some((commit, awaited));
    }

    fn is_open(&self, attempt: usize) -> bool {
        self.attempts[attempt].record.is_none() && !self.attempts[attempt].is_forgotten
    }

    /// The oracle takes up a request to commit a ticket that has no record.
    fn decide(&mut self, attempt: usize, decision: &Decision) {
        let has_proxy = decision.proxies.contains(&ticket(PROXY));
        if has_proxy && !self.is_open(PROXY) {
            self.attempts[attempt].record = Some(Outcome::Aborted);
            return;
        }
        self.attempts[attempt].record = Some(Outcome::Committed(COMMITTED_AT));
        let is_reported = |shard: usize| {
            let (prepared, carried) = (prepared(shard), mark(shard).carried);
            let copies = decision.carried.iter().filter(|it| **it == carried).count();
            let is_logged = decision.positions.contains(&prepared.logged);
            (copies == 1 || copies == 0 && is_logged) && decision.above >= prepared.latest_seen
        };
        let mut relied_on = shards_of(attempt).chain(has_proxy.then_some(PARENT));
        if !relied_on.all(is_reported) {
            self.broken = Some("a commit's record lacks what one of its shards promised");
        }
        if has_proxy && self.shards[PARENT] != Stage::Prepared(PROXY) {
            self.broken = Some("a child commits while its parent is not locked");
        }
    }

    /// What the oracle says of a ticket, once it has anything to say.
    fn verdict(&self, attempt: usize) -> Option<Verdict> {
        let me = &self.attempts[attempt];
        Some(Verdict::Decided(match me.record {
            _ if me.is_forgotten => oracle::Outcome::Forgotten,
            Some(Outcome::Committed(at)) => oracle::Outcome::Committed(at),
            Some(Outcome::Aborted) => oracle::Outcome::Aborted,
            None => return None,
        }))
    }

    fn committed(&self) -> Option<usize> {
        (0..ATTEMPTS).find(|&it| matches!(self.attempts[it].record, Some(Outcome::Committed(_))))
    }
}

/// Works out the successors of one state.
struct Stepper<'a, F> {
    scenario: Scenario,
    state: &'a State,
    next: &'a mut F,
}

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    fn step(&mut self, step: Step, change: impl FnOnce(&mut State)) {
        let mut state = self.state.clone();
        change(&mut state);
        (self.next)(step, state);
    }

    fn feed(&mut self, step: Step, attempt: usize, event: Event) {
        self.step(step, |it| it.feed(attempt, event));
    }

    fn may_begin(&self, attempt: usize) -> bool {
        let is_lending = matches!(
            self.state.attempts[PROXY].machine,
            Some((_, Awaited::Borrowers))
        );
        match attempt {
            PROXY => self.scenario.has_proxy,
            RETRY => {
                let first = &self.state.attempts[WRITER];
                self.scenario.retries
                    && (first.record == Some(Outcome::Aborted)
                        || first.told == Some(Ending::Aborted))
            }
            _ => is_lending == self.scenario.has_proxy,
        }
    }

    fn coordinator(&mut self, attempt: usize) {
        let me = &self.state.attempts[attempt];
        if !me.has_begun && self.may_begin(attempt) {
            self.step(Step::Begin(attempt), |it| it.begin(attempt));
        }
        let Some((commit, awaited)) = &me.machine else {
            return;
        };
        self.step(Step::LetGo(attempt), |it| {
            it.finishes.extend(commit.finish());
            let me = &mut it.attempts[attempt];
            (me.machine, me.promises) = Default::default();
        });
        match awaited {
            Awaited::Promises => shards_of(attempt).for_each(|it| self.promise(attempt, it)),
            Awaited::Validation => {
                let premises = Premises {
                    epoch: Some(CatalogEpoch(self.state.refusals.min(1).into())),
                    reads: None,
                };
                self.feed(Step::Validate(attempt), attempt, Event::Validated(premises));
            }
            Awaited::Verdict | Awaited::Abort => return self.answer(attempt, *awaited),
            Awaited::Borrowers => {}
            Awaited::Nothing => return,
        }
        self.feed(Step::GiveUp(attempt), attempt, Event::GaveUp);
    }

    /// The first shard may answer twice, which must not pass for the second's answer.
    fn promise(&mut self, attempt: usize, shard: usize) {
        let most = if shard == 0 { 2 } else { 1 };
        let is_fit = |prepared| prepared == attempt || self.scenario.promises_for_any_ticket;
        let me = &self.state.attempts[attempt];
        let promise = match self.state.shards[shard] {
            Stage::Prepared(it) if is_fit(it) => Promise::Logged(prepared(shard)),
            Stage::Marked if attempt == WRITER && !me.is_declined => Promise::Carried(mark(shard)),
            _ => return,
        };
        if me.promises[shard] < most {
            self.step(Step::Promise(attempt, shard), |it| {
                it.attempts[attempt].promises[shard] += 1;
                it.feed(attempt, Event::Promised(slots(shard..shard + 1), promise));
            });
        }
    }

    fn answer(&mut self, attempt: usize, awaited: Awaited) {
        let answered = |verdict| Event::Answered(verdict, Position::new(1, 1));
        self.feed(Step::Silence(attempt), attempt, Event::Unanswered);
        if let Some(verdict) = self.state.verdict(attempt) {
            self.feed(Step::Answer(attempt), attempt, answered(verdict));
        }
        if awaited == Awaited::Verdict && self.state.refusals < self.scenario.refusals {
            let stamp = Stamp::new(COMMITTED_AT, CatalogEpoch(1));
            let declined = self.scenario.is_carried.then_some(Verdict::Declined);
            for refusal in [Verdict::OtherEpoch(stamp), Verdict::PastDeadline]
                .into_iter()
                .chain(declined)
            {
                self.step(Step::Refuse(attempt), |it| {
                    it.refusals += 1;
                    it.feed(attempt, answered(refusal));
                });
            }
        }
    }

    fn oracle(&mut self, attempt: usize) {
        let (state, me) = (self.state, &self.state.attempts[attempt]);
        if state.is_open(attempt) {
            for decision in &me.decisions {
                self.step(Step::Record(attempt), |it| it.decide(attempt, decision));
            }
            if me.has_asked_to_abort {
                self.step(Step::Record(attempt), |it| {
                    it.attempts[attempt].record = Some(Outcome::Aborted)
                });
            }
        }
        if me.has_begun && state.shards.iter().all(|it| it.in_doubt() != Some(attempt)) {
            self.step(Step::Forget(attempt), |it| {
                it.attempts[attempt].is_forgotten = true
            });
        }
    }

    fn shard(&mut self, shard: usize) {
        let (state, stage) = (self.state, self.state.shards[shard]);
        let owner = if shard == PARENT { PROXY } else { WRITER };
        if matches!(stage, Stage::Ended(_)) || !state.attempts[owner].has_begun {
            return;
        }
        for (attempt, it) in state.attempts.iter().enumerate() {
            let is_sent = it.has_begun && shards_of(attempt).contains(&shard);
            if is_sent && !it.is_forgotten && matches!(stage, Stage::Writing | Stage::Marked) {
                self.step(Step::Prepare(attempt, shard), |it| {
                    it.shards[shard] = Stage::Prepared(attempt)
                });
            }
        }
        // It drops locks that are not prepared. For others it asks for an abort, which may lose.
        self.step(Step::Sweep { shard }, |it| {
            it.shards[shard] = Stage::Ended(match stage.in_doubt() {
                Some(attempt) => *it.attempts[attempt].record.get_or_insert(Outcome::Aborted),
                None => Outcome::Aborted,
            })
        });
        let is_heeded = |finish: &&Finish| {
            stage
                .in_doubt()
                .is_none_or(|it| finish.concerns(ticket(it)))
        };
        for finish in (state.finishes.iter().filter(|it| it.txn == txn(owner))).filter(is_heeded) {
            self.step(Step::Finish { shard }, |it| {
                it.shards[shard] = Stage::Ended(finish.outcome)
            });
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        let mut state = State::default();
        if self.is_carried {
            state.shards[shards_of(WRITER)].fill(Stage::Marked);
        }
        state
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let mut stepper = Stepper {
            scenario: *self,
            state,
            next,
        };
        for attempt in 0..ATTEMPTS {
            stepper.coordinator(attempt);
            stepper.oracle(attempt);
        }
        (0..SHARDS).for_each(|shard| stepper.shard(shard));
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let committed = state.committed();
        for stage in &state.shards[shards_of(WRITER)] {
            let is_applied = matches!(stage, Stage::Ended(Outcome::Committed(_)));
            match committed {
                None if is_applied => return Some("a shard has committed without a record"),
                Some(attempt) if !is_applied && stage.in_doubt() != Some(attempt) => {
                    return Some("a shard lacks the writes of a commit");
                }
                _ => {}
            }
        }
        let is_misled = |attempt: usize| match state.attempts[attempt].told {
            Some(Ending::Committed(at)) => committed != Some(attempt) || at != COMMITTED_AT,
            Some(Ending::Aborted | Ending::Invalidated) => committed == Some(attempt),
            Some(Ending::Unknown) | None => false,
        };
        let is_anyone_misled = (0..ATTEMPTS).any(is_misled);
        (state.broken).or(is_anyone_misled.then_some("a client is told the wrong outcome"))
    }
}

#[cfg(test)]
mod tests {
    use base::probe;

    use super::*;
    use crate::search::shortest;

    const PLAIN: Scenario = Scenario {
        has_proxy: false,
        retries: false,
        promises_for_any_ticket: false,
        is_carried: false,
        refusals: 2,
    };
    const CHILD: Scenario = Scenario {
        has_proxy: true,
        ..PLAIN
    };
    /// More refusals than the machine will bear.
    const REFUSED: Scenario = Scenario {
        refusals: u8::MAX,
        ..PLAIN
    };
    const RETRIED: Scenario = Scenario {
        retries: true,
        refusals: 1,
        ..PLAIN
    };
    const CARRIED: Scenario = Scenario {
        is_carried: true,
        ..PLAIN
    };
    const SCENARIOS: [Scenario; 5] = [PLAIN, CHILD, REFUSED, RETRIED, CARRIED];

    #[test]
    fn the_commit_machine_commits_at_every_shard_or_none_and_misleads_no_client() {
        for scenario in SCENARIOS {
            let report = shortest(&scenario);
            println!("{} states", report.states);
            assert_eq!(report.violation, None, "{:#?}", report.trace);
        }
    }

    #[test]
    fn each_bug_that_is_planted_in_the_commit_machine_breaks_a_promise() {
        for (bug, scenario) in [
            ("roll-back-unknown-outcome", PLAIN),
            ("abort-alone-once-refused", PLAIN),
            ("abort-alone-once-declined", CARRIED),
            ("decide-without-positions", PLAIN),
            ("decide-after-one-promise", PLAIN),
            ("take-forgotten-for-aborted", PLAIN),
            ("abort-a-proxy-alone", CHILD),
            ("finish-another-ticket", RETRIED),
        ] {
            probe::plant(Some(bug));
            let report = shortest(&scenario);
            println!("{bug}: {:?} after {:?}", report.violation, report.trace);
            assert!(report.violation.is_some(), "{bug} went unnoticed");
        }
    }

    #[test]
    fn a_promise_under_another_ticket_tears_a_commit() {
        let scenario = Scenario {
            promises_for_any_ticket: true,
            ..RETRIED
        };
        assert!(shortest(&scenario).violation.is_some());
    }

    /// Calls it a violation when the last of a scenario's attempts is told of its commit.
    struct Commits(Scenario);

    impl Model for Commits {
        type State = State;
        type Step = Step;

        fn initial(&self) -> State {
            self.0.initial()
        }

        fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
            self.0.steps(state, next);
        }

        fn violation(&self, state: &State) -> Option<&'static str> {
            let last = if self.0.retries { RETRY } else { WRITER };
            let is_told = matches!(state.attempts[last].told, Some(Ending::Committed(_)));
            (is_told && state.refusals > 0).then_some("reached")
        }
    }

    #[test]
    fn no_scenario_of_the_commit_machine_holds_merely_because_nothing_commits() {
        for scenario in SCENARIOS {
            assert!(shortest(&Commits(scenario)).violation.is_some());
        }
    }
}
