//! The carried commit: a leader only *marks* rows in memory, the oracle's record carries them, and the
//! shard logs them later.
//!
//! There are two rows, in two shards or in one that splits. Up to three transactions replace them or add
//! to them, and each shard may give either kind of promise. A request to commit may arrive late or twice.
//! Leaders hand over, or crash with any part of their queue logged. A deposed one goes on marking and
//! reading, and the oracle may lose whatever it has only appended.
//!
//! Readers have no steps. Instead every state is checked: each leader that may answer at a snapshot must
//! give the right value, and so must a shard's log alone, up to its resolved timestamp. A state in which
//! nothing more can happen must have no lock left, and no row at the oracle.
//!
//! [`recovery`] models lost disks. The commit machine's own handling of a declined request is run by
//! [`crate::coordinator`].

mod checks;
mod coordinator;
mod leader;
mod oracle;
pub mod recovery;
mod scenarios;
mod state;
mod succession;
#[cfg(test)]
mod tests;

pub use self::scenarios::{faulty, large};
use self::state::{Place, ROWS, State, TXNS, Ticket};
use crate::search::Model;

/// What a transaction does to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Replace(usize),
    Add(usize),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// The writes of each transaction, in order.
    pub scripts: &'static [&'static [Write]],
    /// Whether one shard has both rows at first, and may split.
    pub splits: bool,
    pub crashes: u8,
    /// Whether a leader that has been replaced goes on running.
    pub has_deposed_leaders: bool,
    pub handovers: u8,
    /// How often the oracle may lose its tail. If never, what it appends is committed at once.
    pub oracle_failures: u8,
    /// Whether a shard may decline to mark, so that it must log a prepare.
    pub mixes_promises: bool,
    /// Whether the oracle may decline any rows, and counts as full while it holds some.
    pub has_budget: bool,
    /// Whether shards take running transactions for abandoned or slow, and those take second tickets.
    pub sweeps: bool,
    /// Whether shards log a cutoff of tickets, after which the oracle forgets its records.
    pub forgets: bool,
    /// Whether shards begin without the right to mark, and may give it up once.
    pub switches: bool,
    pub fault: Option<Fault>,
}

/// Each breaks one rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    FallBackUnderANewTicket,
    AbortAloneOnceDeclined,
    ReplacePromisesByShard,
    MarkALateCopy,
    CarryPastATakeover,
    FenceOnlyTheSameShard,
    LoseMarksInAHandover,
    AnswerAnUncommittedTakeover,
    AnswerASupersededTakeover,
    ReadWhileBehind,
    LockWhileBehind,
    ResolveWhileBehind,
    MarkWithinAnEarlierLease,
    ReplayAheadOfAPrepare,
    ReplayNewestFirst,
    FoldWhileBehind,
    ReplayWhatIsLogged,
    ForgetAMarkThatFellBack,
    NameACommitAheadOfItsRows,
    ChildForgetsWhatIsLogged,
    ReadPastAMark,
    ResolvePastAMark,
    ResolveAheadOfTheQueue,
    EvictAMarkUnasked,
    LiftAMarkUnasked,
    CutOffPastAMark,
    FoldPastAMark,
    LogRowsApartFromTheirRecord,
    ReportAnUncommittedResolve,
    DropRowsForHalfASplit,
    RefuseTakeoversWhenFull,
    CarryOffTheRecord,
    ChildForgetsThatItMayCarry,
}

/// Transactions, rows and shards are named by number.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Write {
        txn: usize,
        at: Place,
        marks: bool,
    },
    LateWrite {
        txn: usize,
        shard: usize,
    },
    Prepare {
        txn: usize,
        shard: usize,
    },
    Acknowledge {
        txn: usize,
        shard: usize,
    },
    TakeSecondTicket(usize),
    GiveUp(usize),
    Decide(usize),
    DecideLateCopy(usize),
    Decline(usize),
    Abort(Ticket),
    OracleCommits,
    OracleFails,
    Forget,
    Finish {
        txn: usize,
        at: Place,
    },
    Evict {
        txn: usize,
        shard: usize,
    },
    Lift {
        txn: usize,
        shard: usize,
    },
    Fold {
        row: usize,
        shard: usize,
    },
    Resolve(usize),
    CutOff(usize),
    LogCommits(usize),
    Report(usize),
    StartCarrying(usize),
    StopCarrying(usize),
    TakeOver(Place),
    CatchUp(Place),
    LeaseEnds,
    /// The first so many entries of the leader's queue survive it.
    Crash {
        shard: usize,
        logged: usize,
    },
    HandOver(usize),
    Split,
    /// Nothing else is possible, though some work is undone.
    Stall,
}

impl Scenario {
    fn has(&self, fault: Fault) -> bool {
        self.fault == Some(fault)
    }

    /// Every step that might be possible, but for those that nothing should have to wait for.
    fn ordinary_steps(&self, state: &State, visit: &mut impl FnMut(Step)) {
        let txns = 0..self.scripts.len().min(TXNS);
        for txn in txns.clone() {
            let aborts = [false, true].map(|is_second| Step::Abort(Ticket::new(txn, is_second)));
            let decisions = [Step::Decide, Step::DecideLateCopy, Step::Decline];
            let own = [Step::TakeSecondTicket, Step::GiveUp];
            (decisions.iter().chain(&own)).for_each(|step| visit(step(txn)));
            aborts.into_iter().for_each(&mut *visit);
        }
        [Step::OracleCommits, Step::Forget, Step::LeaseEnds]
            .into_iter()
            .for_each(&mut *visit);
        for at in state.places() {
            visit(Step::TakeOver(at));
            visit(Step::CatchUp(at));
            for txn in txns.clone() {
                visit(Step::Finish { txn, at });
                visit(Step::Write {
                    txn,
                    at,
                    marks: true,
                });
                visit(Step::Write {
                    txn,
                    at,
                    marks: false,
                });
            }
        }
        for shard in state.shard_numbers() {
            for txn in txns.clone() {
                visit(Step::LateWrite { txn, shard });
                visit(Step::Prepare { txn, shard });
                visit(Step::Acknowledge { txn, shard });
                visit(Step::Evict { txn, shard });
                visit(Step::Lift { txn, shard });
            }
            (0..ROWS).for_each(|row| visit(Step::Fold { row, shard }));
            let chores = [Step::Resolve, Step::CutOff, Step::LogCommits, Step::Report];
            let switches = [Step::StartCarrying, Step::StopCarrying];
            (chores.iter().chain(&switches)).for_each(|step| visit(step(shard)));
        }
    }

    fn disturbances(state: &State, visit: &mut impl FnMut(Step)) {
        visit(Step::OracleFails);
        visit(Step::Split);
        for shard in state.shard_numbers() {
            visit(Step::HandOver(shard));
            (0..=state.shards[shard].queue.len())
                .for_each(|logged| visit(Step::Crash { shard, logged }));
        }
    }

    /// `None` if the step is not possible. It may then have changed `state` all the same.
    fn take(&self, step: Step, state: &mut State) -> Option<()> {
        match step {
            Step::Write { txn, at, marks } => self.write(state, txn, at, marks),
            Step::LateWrite { txn, shard } => self.write_again(state, txn, shard),
            Step::Prepare { txn, shard } => self.prepare(state, txn, shard),
            Step::Acknowledge { txn, shard } => self.acknowledge(state, txn, shard),
            Step::TakeSecondTicket(txn) => self.take_second_ticket(state, txn),
            Step::GiveUp(txn) => self.give_up(state, txn),
            Step::Decide(txn) => self.decide(state, txn, self.request(state, txn)?),
            Step::DecideLateCopy(txn) => self.decide(state, txn, state.txns[txn].late_copy?),
            Step::Decline(txn) => self.decline(state, txn),
            Step::Abort(ticket) => self.abort(state, ticket),
            Step::OracleCommits => state.oracle.commit_one(),
            Step::OracleFails => self.lose_tail(state),
            Step::Forget => state.forget(),
            Step::Finish { txn, at } => self.finish_if_ended(state, txn, at),
            Step::Evict { txn, shard } => self.evict(state, txn, shard),
            Step::Lift { txn, shard } => self.lift(state, txn, shard),
            Step::Fold { row, shard } => self.fold(state, row, shard),
            Step::Resolve(shard) => self.resolve(state, shard),
            Step::CutOff(shard) => self.cut_off(state, shard),
            Step::LogCommits(shard) => state.shards[shard].commit_to_an_awaited_entry(),
            Step::Report(shard) => self.report(state, shard),
            Step::StartCarrying(shard) => self.start_carrying(state, shard),
            Step::StopCarrying(shard) => state.stop_carrying(shard),
            Step::TakeOver(at) => self.take_over(state, at),
            Step::CatchUp(at) => self.catch_up(state, at),
            Step::LeaseEnds => state.end_lease(),
            Step::Crash { shard, logged } => self.crash(state, shard, logged),
            Step::HandOver(shard) => self.hand_over(state, shard),
            Step::Split => self.split(state),
            Step::Stall => None,
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::new(self)
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let mut attempt = |step| {
            let mut after = *state;
            let is_taken = self.take(step, &mut after).is_some() && after != *state;
            is_taken.then(|| next(step, after)).is_some()
        };
        let mut can_go_on = false;
        self.ordinary_steps(state, &mut |step| can_go_on |= attempt(step));
        Self::disturbances(state, &mut |step| _ = attempt(step));
        if !can_go_on && !state.is_at_rest() {
            next(
                Step::Stall,
                State {
                    is_stuck: true,
                    ..*state
                },
            );
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        self.check(state).err()
    }
}
