//! The oracle: its records, the rows that they carry, and who has taken over each slot.

use super::state::{
    Carrying, Effect, Place, Promise, ROWS, Request, Slots, State, TXNS, Tenure, Ticket, Time,
};
use super::{Fault, Scenario};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Record {
    Committed(Time),
    Aborted,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Command {
    Commit(Request, Time),
    TakeOver(Tenure),
}

/// One row of a commit, with the slots of the leader that promised it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Held {
    pub ticket: Ticket,
    pub at: Time,
    slots: Slots,
    pub effect: Effect,
}

/// What the oracle has, once it has applied some of its log.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Applied {
    /// For each transaction's two tickets. They stay here for the checks, even once they are forgotten.
    records: [[Option<Record>; 2]; TXNS],
    pub held: [[Option<Held>; ROWS]; TXNS],
    /// The latest leader to have taken over each slot.
    pub leaders: [(u8, u8); ROWS],
}

impl Applied {
    pub fn record(&self, ticket: Ticket) -> Option<Record> {
        self.records[ticket.txn()][usize::from(ticket.is_second)]
    }

    pub fn commits_of(&self, txn: usize) -> impl Iterator<Item = Time> {
        self.records[txn]
            .into_iter()
            .filter_map(|record| match record? {
                Record::Committed(at) => Some(at),
                Record::Aborted => None,
            })
    }

    pub fn holds(&self, slots: Slots) -> bool {
        (self.held.iter()).any(|rows| slots.rows().any(|row| rows[row].is_some()))
    }

    pub fn is_current(&self, tenure: Tenure) -> bool {
        tenure
            .slots
            .rows()
            .all(|row| self.leaders[row] == tenure.leader)
    }

    fn put(&mut self, ticket: Ticket, record: Record) {
        self.records[ticket.txn()][usize::from(ticket.is_second)] = Some(record);
    }

    fn apply(&mut self, command: Command) {
        match command {
            Command::Commit(Request { ticket, promises }, at) => {
                self.put(ticket, Record::Committed(at));
                self.held[ticket.txn()] = promises.map(|promise| match promise? {
                    Promise::Carried(Tenure { slots, .. }, effect) => Some(Held {
                        ticket,
                        at,
                        slots,
                        effect,
                    }),
                    Promise::Logged => None,
                });
            }
            Command::TakeOver(Tenure { leader, slots }) => {
                slots
                    .rows()
                    .for_each(|row| self.leaders[row] = self.leaders[row].max(leader));
            }
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Oracle {
    pub committed: Applied,
    /// What the primary has only appended.
    tail: [Option<Command>; 2],
    /// The last timestamp that was given to a commit.
    pub now: Time,
    /// Whether every ticket is below the watermark.
    pub has_forgotten: bool,
}

impl Oracle {
    /// What stands once the tail commits.
    pub fn appended(&self) -> Applied {
        let mut appended = self.committed;
        self.tail
            .into_iter()
            .flatten()
            .for_each(|it| appended.apply(it));
        appended
    }

    pub fn commit_one(&mut self) -> Option<()> {
        self.committed.apply(self.tail[0].take()?);
        self.tail.rotate_left(1);
        Some(())
    }
}

impl State {
    /// The oracle goes by what replicas have committed, and they see no marks.
    pub fn forget(&mut self) -> Option<()> {
        let mut logs = self.shard_numbers().map(|it| self.shards[it].log);
        let is_settled = logs.all(|it| it.is_cut_off && it.prepared == [None; TXNS]);
        (is_settled && self.oracle.tail[0].is_none()).then(|| self.oracle.has_forgotten = true)
    }
}

impl Scenario {
    /// The oracle takes up a request to commit, and has room for its rows.
    pub(super) fn decide(&self, state: &mut State, txn: usize, request: Request) -> Option<()> {
        let (appended, oracle) = (state.oracle.appended(), &mut state.oracle);
        let is_open = appended.record(request.ticket).is_none() && !oracle.has_forgotten;
        (is_open && self.would_carry(&appended, request)).then_some(())?;
        state.txns[txn].has_asked = true;
        oracle.now += 1;
        let commit = Command::Commit(request, oracle.now);
        Self::append(state, commit)
    }

    pub(super) fn would_carry(&self, oracle: &Applied, request: Request) -> bool {
        let is_valid = |promise| match promise {
            Promise::Carried(..) if self.has(Fault::CarryPastATakeover) => true,
            Promise::Carried(Tenure { leader, .. }, _)
                if self.has(Fault::FenceOnlyTheSameShard) =>
            {
                (oracle.leaders.iter()).all(|it| it.0 != leader.0 || *it <= leader)
            }
            Promise::Carried(tenure, _) => oracle.is_current(tenure),
            Promise::Logged => true,
        };
        request.promises.into_iter().flatten().all(is_valid)
    }

    /// Nobody acts on an abort until it is committed, so it needs no place in the tail.
    pub(super) fn abort(&self, state: &mut State, ticket: Ticket) -> Option<()> {
        let txn = state.txns[ticket.txn()];
        let asks = |shard: usize| {
            let leader = state.shards[shard].leader;
            let in_doubt = leader.holders[ticket.txn()].and_then(|it| it.ticket_in_doubt());
            in_doubt == Some(ticket)
                && (self.sweeps || txn.has_given_up || leader.carrying == Carrying::Behind)
        };
        let is_open =
            state.oracle.appended().record(ticket).is_none() && !state.oracle.has_forgotten;
        (is_open && state.shard_numbers().any(asks))
            .then(|| state.oracle.committed.put(ticket, Record::Aborted))
    }

    pub(super) fn take_over(&self, state: &mut State, at: Place) -> Option<()> {
        let leader = state.leader(at);
        let is_due = match (leader.carrying, at) {
            (Carrying::Behind, _) => true,
            (Carrying::Starting, Place::LeaderOf(shard)) => state.shards[shard].queue.len() == 0,
            _ => false,
        };
        let is_refused =
            self.has(Fault::RefuseTakeoversWhenFull) && state.oracle.committed.holds(Slots::ALL);
        let (tenure, latest) = (leader.tenure, state.oracle.appended().leaders);
        let is_news = tenure.slots.rows().any(|row| latest[row] < tenure.leader);
        (is_due && is_news && !is_refused).then_some(())?;
        Self::append(state, Command::TakeOver(tenure))
    }

    /// The rows that the oracle answers a takeover with, if it answers now.
    pub(super) fn answer_takeover(&self, oracle: &Oracle, tenure: Tenure) -> Option<Applied> {
        let is_superseded = tenure
            .slots
            .rows()
            .any(|it| oracle.committed.leaders[it] > tenure.leader);
        let is_answered = oracle.committed.is_current(tenure)
            || self.has(Fault::AnswerAnUncommittedTakeover) && oracle.appended().is_current(tenure)
            || self.has(Fault::AnswerASupersededTakeover) && is_superseded;
        is_answered.then_some(oracle.committed)
    }

    /// A leader says how far its log has resolved. If the oracle lost that, it would only keep rows longer.
    pub(super) fn report(&self, state: &mut State, shard: usize) -> Option<()> {
        let (log, leader) = (state.shards[shard].log, state.shards[shard].leader);
        (leader.carrying == Carrying::On).then_some(())?;
        let resolved = match self.has(Fault::ReportAnUncommittedResolve) {
            true => leader.view.resolved,
            false => log.resolved,
        };
        let slots = leader.tenure.slots;
        for rows in &mut state.oracle.committed.held {
            for (row, held) in rows.iter_mut().enumerate() {
                held.take_if(|it| {
                    let is_shared =
                        self.has(Fault::DropRowsForHalfASplit) && it.slots.overlaps(slots);
                    it.at <= resolved && (slots.0[row] || is_shared)
                });
            }
        }
        Some(())
    }

    pub(super) fn lose_tail(&self, state: &mut State) -> Option<()> {
        state.left.oracle_failures = state.left.oracle_failures.checked_sub(1)?;
        if let Command::Commit(request, at) = std::mem::take(&mut state.oracle.tail)[0]?
            && self.has(Fault::LogRowsApartFromTheirRecord)
        {
            state
                .oracle
                .committed
                .put(request.ticket, Record::Committed(at));
        }
        Some(())
    }

    fn append(state: &mut State, command: Command) -> Option<()> {
        *state.oracle.tail.iter_mut().find(|it| it.is_none())? = Some(command);
        match state.left.oracle_failures {
            0 => state.oracle.commit_one(),
            _ => Some(()),
        }
    }
}
