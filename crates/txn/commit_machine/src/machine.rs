//! One attempt to commit, from its ticket to its outcome.
//!
//! ```text
//!            every promise              validated              a record, or silence
//! Preparing --------------> Validating -----------> Deciding ----------------------> Ended
//!     |                       |    ^                   |                               ^
//!     |                       |    '---- a refusal ----'                               |
//!     |                       '-- gives up --> Aborting, if it has asked to commit ----|
//!     '-- gives up --------------------------------------------------------------------'
//! ```
//!
//! If the oracle declines to carry its rows, it goes from `Deciding` back to `Preparing`.
//! A proxy goes from `Preparing` to `Lending`, and from there only to `Aborting`.

use base::{SlotRange, Timestamp, TxnId};
use oracle::{CatalogEpoch, Decision, Position, Reads, Stamp, Ticket, Verdict};

use crate::slots::SlotSet;
use crate::{Finish, Outcome, Promise};

/// How often a commit is asked for, if the oracle finds its premises out of date each time.
const MAX_REQUESTS: u8 = 16;

/// What a transaction says of itself as it begins to commit. [`Decision`] explains each field.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    pub planned: Option<CatalogEpoch>,
    pub changes_catalog: bool,
    pub gap: u32,
}

/// What must still be true at the commit timestamp, which the oracle checks as it stamps.
#[derive(Clone, Debug, Default)]
pub struct Premises {
    /// An epoch of the catalog that the writes have been found to suit, in place of the planned one.
    pub epoch: Option<CatalogEpoch>,
    /// If the transaction is serializable, how the shards are watching what it read.
    pub reads: Option<Reads>,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The shard that holds these slots has answered. An answer may be repeated, unless it was the last.
    Promised(SlotRange, Promise),
    /// The answer to [`Action::Validate`], if the transaction may go on.
    Validated(Premises),
    /// A shard has refused, a validation has failed, time has run out, or a proxy is no longer needed.
    GaveUp,
    /// The oracle has answered, and its log holds any record that it spoke of by this position.
    Answered(Verdict, Position),
    /// No oracle has answered in time. The request may or may not have taken effect.
    Unanswered,
}

/// What the coordinator must do next.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Wait for more promises.
    Wait,
    /// Have every shard log the writes, and [await their promises](Commit::await_promises) again.
    Prepare,
    /// Check the transaction's [`Premises`], and report [`Event::Validated`] or [`Event::GaveUp`].
    Validate(Doubt),
    /// Send the oracle [`Commit::decision`].
    AskToCommit,
    /// Ask the oracle to abort the ticket.
    AskToAbort,
    /// Give the proxy's [`Commit::loan`] to those who need it, and report [`Event::GaveUp`] after the last.
    Lend,
    /// Send the shards [`Commit::finish`], and tell the client this.
    Finish(Ending),
}

/// Why a transaction's premises must be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Every shard has promised, and the oracle has yet to be shown those promises.
    Unasked,
    /// The oracle has refused, since the catalog has changed. The stamp is a snapshot in its new epoch.
    OtherEpoch(Stamp),
    /// The oracle has refused, since the watches on what was read have run out.
    PastDeadline,
}

/// What the client is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ending {
    Committed(Timestamp),
    /// It gave up, or a shard took it for abandoned and had it aborted.
    Aborted,
    /// It was aborted because its premises kept failing, or a rival changed what it had read.
    Invalidated,
    /// It may or may not have committed.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Preparing,
    Validating,
    /// Other transactions may rely on this proxy's locks.
    Lending,
    /// A request to commit is unanswered.
    Deciding,
    /// A request to abort is unanswered.
    Aborting,
    /// With the position of the oracle's record, if there is one.
    Ended(Ending, Option<Position>),
}

/// One attempt to commit a transaction, under one ticket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Commit {
    txn: TxnId,
    phase: Phase,
    /// All that the oracle is to be told, as far as it has been gathered.
    decision: Decision,
    /// The written slots for which no shard has yet promised.
    unpromised: SlotSet,
    /// How often the oracle has been asked to commit.
    requests: u8,
    /// Whether it only holds locks for other transactions, and never commits.
    is_proxy: bool,
}

/// Locks that a proxy has prepared for other transactions, which [rely on](Commit::rely_on) them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Loan(Decision);

impl Loan {
    /// The loan for the member at `place` of a wave. Those of `members` that commit will do so in that order.
    pub fn for_member(&self, members: &[Ticket], place: usize) -> Self {
        let (mut loan, named) = (self.0.clone(), crate::Neighbours::of(place, members.len()));
        (loan.watchers).extend(named.watchers.into_iter().map(|it| members[it]));
        loan.proxies.extend(named.next_head.map(|it| members[it]));
        Self(loan)
    }
}

impl Commit {
    /// The next call is [`await_promises`](Self::await_promises).
    pub fn new(txn: TxnId, ticket: Ticket, terms: Terms) -> Self {
        let Terms {
            planned,
            changes_catalog,
            gap,
        } = terms;
        Self {
            txn,
            phase: Phase::Preparing,
            decision: Decision {
                planned,
                changes_catalog,
                gap,
                ..Decision::new(ticket)
            },
            unpromised: SlotSet::default(),
            requests: 0,
            is_proxy: false,
        }
    }

    /// The same for a proxy, whose name is its ticket.
    pub fn of_proxy(txn: TxnId) -> Self {
        Self {
            is_proxy: true,
            ..Self::new(txn, Ticket(txn.start()), Terms::default())
        }
    }

    pub fn txn(&self) -> TxnId {
        self.txn
    }

    pub fn ticket(&self) -> Ticket {
        self.decision.ticket
    }

    /// Notes that the shards of these slots are being asked to prepare. If they are all asked again,
    /// as after a split, each must answer again.
    pub fn await_promises(&mut self, written: impl IntoIterator<Item = SlotRange>) -> Action {
        assert_eq!(self.phase, Phase::Preparing, "{:?}", self.txn);
        self.unpromised = written.into_iter().collect();
        self.decision.carried.clear();
        self.count_promises()
    }

    /// Takes a proxy's promise in place of one of its own. The oracle will abort it if the proxy has ended.
    pub fn rely_on(&mut self, Loan(loan): &Loan) {
        assert!(self.may_abort_alone(), "{:?} relies too late", self.txn);
        let decision = &mut self.decision;
        if !decision.proxies.contains(&loan.ticket) {
            decision.proxies.push(loan.ticket);
            decision.proxies.extend_from_slice(&loan.proxies);
            decision.above = decision.above.max(loan.above);
            decision.positions.extend_from_slice(&loan.positions);
            decision.watchers.extend(&loan.watchers);
        }
    }

    /// Moves it on. Panics on an event that does not answer its last action.
    pub fn step(&mut self, event: Event) -> Action {
        use Phase::{Aborting, Deciding, Lending, Preparing, Validating};
        match (self.phase, event) {
            (Preparing, Event::Promised(slots, promise)) => {
                self.accept(promise);
                self.unpromised.remove(slots);
                self.count_promises()
            }
            (Validating, Event::Validated(Premises { epoch, reads })) => {
                self.decision.planned = epoch.or(self.decision.planned);
                self.decision.reads = reads;
                self.requests += 1;
                self.enter(Deciding, Action::AskToCommit)
            }
            (Preparing | Validating | Lending, Event::GaveUp) => match self.may_abort_alone() {
                true => self.end(Ending::Aborted, None),
                false => self.enter(Aborting, Action::AskToAbort),
            },
            (Deciding | Aborting, Event::Answered(Verdict::Decided(outcome), position)) => {
                self.end(self.ending_of(outcome), Some(position))
            }
            (Deciding, Event::Answered(..)) if self.requests == MAX_REQUESTS => {
                self.enter(Aborting, Action::AskToAbort)
            }
            (Deciding, Event::Answered(Verdict::OtherEpoch(stamp), _)) => {
                self.enter(Validating, Action::Validate(Doubt::OtherEpoch(stamp)))
            }
            (Deciding, Event::Answered(Verdict::PastDeadline, _)) => {
                self.enter(Validating, Action::Validate(Doubt::PastDeadline))
            }
            (Deciding, Event::Answered(Verdict::Declined, _)) => {
                base::rare!("txn: the oracle declines to carry a commit's rows");
                self.enter(Preparing, Action::Prepare)
            }
            (Deciding | Aborting, Event::Unanswered) => self.end(Ending::Unknown, None),
            (phase, event) => panic!("{:?}: {event:?} while {phase:?}", self.txn),
        }
    }

    /// What to send for [`Action::AskToCommit`].
    pub fn decision(&self) -> &Decision {
        &self.decision
    }

    /// What to give out for [`Action::Lend`].
    pub fn loan(&self) -> Loan {
        assert_eq!(self.phase, Phase::Lending, "{:?}", self.txn);
        Loan(self.decision.clone())
    }

    /// What its shards may be told if the coordinator lets go of it now, which it may at any time.
    /// If that is nothing, or is lost, they ask the oracle a second later.
    pub fn finish(&self) -> Option<Finish> {
        let (outcome, recorded) = match self.phase {
            Phase::Ended(Ending::Committed(at), recorded) => (Outcome::Committed(at), recorded),
            Phase::Ended(Ending::Aborted | Ending::Invalidated, at) => (Outcome::Aborted, at),
            _ if self.may_abort_alone() || base::planted!("roll-back-unknown-outcome") => {
                (Outcome::Aborted, None)
            }
            _ => return None,
        };
        Some(Finish {
            txn: self.txn,
            ticket: Some(self.ticket()),
            outcome,
            recorded,
        })
    }

    /// Whether nothing can come of it yet, so that it needs no record to abort.
    pub fn may_abort_alone(&self) -> bool {
        match self.phase {
            Phase::Preparing => self.requests == 0 || base::planted!("abort-alone-once-declined"),
            Phase::Validating => self.requests == 0 || base::planted!("abort-alone-once-refused"),
            Phase::Lending => base::planted!("abort-a-proxy-alone"),
            Phase::Deciding | Phase::Aborting | Phase::Ended(..) => false,
        }
    }

    fn accept(&mut self, promise: Promise) {
        let decision = &mut self.decision;
        let (latest_seen, watchers) = match promise {
            Promise::Logged(prepared) => {
                if !base::planted!("decide-without-positions") {
                    decision.positions.push(prepared.logged);
                }
                (prepared.latest_seen, prepared.watchers)
            }
            Promise::Carried(mark) => {
                assert!(!self.is_proxy, "{:?}: a proxy's lock is logged", self.txn);
                let shard = mark.carried.tenure.shard;
                decision.carried.retain(|it| it.tenure.shard != shard);
                decision.carried.push(mark.carried);
                (mark.latest_seen, mark.watchers)
            }
        };
        decision.above = decision.above.max(latest_seen);
        decision.watchers.extend(watchers);
    }

    fn count_promises(&mut self) -> Action {
        let is_hasty =
            !self.decision.positions.is_empty() && base::planted!("decide-after-one-promise");
        match (self.unpromised.is_empty() || is_hasty, self.is_proxy) {
            (false, _) => Action::Wait,
            (true, false) => self.enter(Phase::Validating, Action::Validate(Doubt::Unasked)),
            (true, true) => self.enter(Phase::Lending, Action::Lend),
        }
    }

    fn ending_of(&self, recorded: oracle::Outcome) -> Ending {
        match recorded {
            oracle::Outcome::Committed(at) => Ending::Committed(at),
            // Nobody has asked to commit it, so even a forgotten ticket has not committed.
            _ if self.is_proxy || base::planted!("take-forgotten-for-aborted") => Ending::Aborted,
            oracle::Outcome::Forgotten => Ending::Unknown,
            oracle::Outcome::Aborted if self.requests < MAX_REQUESTS => Ending::Aborted,
            oracle::Outcome::Aborted | oracle::Outcome::Invalidated => Ending::Invalidated,
        }
    }

    fn end(&mut self, ending: Ending, recorded: Option<Position>) -> Action {
        match ending {
            _ if self.requests == 0 => {}
            Ending::Committed(_) => {}
            Ending::Aborted | Ending::Invalidated => {
                base::rare!("txn: a commit loses to an abort");
            }
            Ending::Unknown => {
                base::rare!("txn: the outcome is unknown");
            }
        }
        self.enter(Phase::Ended(ending, recorded), Action::Finish(ending))
    }

    fn enter(&mut self, phase: Phase, action: Action) -> Action {
        self.phase = phase;
        action
    }
}
