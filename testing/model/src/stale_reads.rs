//! The default isolation level, for clients that take turns under a lock outside the database.
//!
//! A transaction reads one snapshot. A statement that arrives after the latest timestamp was requested
//! takes another, its *fence*. What it reads must be the same there, or the snapshot must move there.
//! If neither can be, the transaction is *stale*: it goes on reading, but may not write, lock or commit
//! a write. Behind a lock of the database's own, such a read fails at once.
//!
//! The data is a balance that covers one withdrawal, and a profile that anyone may edit. A withdrawal
//! is an insert, so two never conflict. Clients may send statements without waiting for answers.

use crate::search::Model;

/// One at the start, one for each withdrawal, and one for an edit of the profile.
const MAX_VERSIONS: usize = 4;
const MAX_ACTIONS: usize = 8;
const PROFILE: usize = 0;
const BALANCE: usize = 1;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A statement takes a fence only if its client had been answered before it sent it.
    FenceOnlyAfterAnAnswer,
    /// A stale read behind a database lock only marks the transaction.
    AllFencesAreWeak,
    /// A stale read fails at once, even with no database lock before it.
    AllFencesAreStrong,
    /// A stale read is answered as of its fence.
    AnswerAStaleReadAtTheFence,
    /// Catching the error of a write, as under a savepoint, clears the mark.
    ForgetStalenessOnRollback,
    CommitUnchecked,
    AdvisoryLockUnchecked,
}

/// One step of a client's program.
#[derive(Clone, Copy, PartialEq)]
pub enum Action {
    Read(usize),
    /// Waits for the lock outside the database, which it keeps until its transaction has ended.
    TakeTurn,
    /// The same lock, but taken by a statement.
    AdvisoryLock,
    /// Awaits every answer, and rolls back unless the balance that it has read covers a withdrawal.
    Decide,
    Withdraw,
    /// The same under a savepoint, to which it rolls back after an error.
    TryToWithdraw,
    Commit,
}

use Action::*;

pub const READ_THEN_WRITE: &[Action] = &[
    Read(PROFILE),
    TakeTurn,
    Read(BALANCE),
    Decide,
    TryToWithdraw,
    Commit,
];
/// Its last read decides only whether it commits.
pub const WRITE_THEN_READ: &[Action] = &[
    Withdraw,
    Read(PROFILE),
    TakeTurn,
    Read(BALANCE),
    Decide,
    Commit,
];
pub const UNDER_AN_ADVISORY_LOCK: &[Action] = &[
    Read(PROFILE),
    AdvisoryLock,
    Read(BALANCE),
    Decide,
    Withdraw,
    Commit,
];
pub const READ_THEN_LOCK: &[Action] = &[Read(PROFILE), Read(BALANCE), AdvisoryLock, Commit];
pub const AUDIT: &[Action] = &[Read(PROFILE), Read(BALANCE), Read(PROFILE), Commit];

pub struct StaleReads {
    pub programs: [&'static [Action]; 2],
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    EditProfile,
    /// The client takes the next action of its program.
    Act(usize),
    /// The coordinator requests the timestamp that the next statement needs.
    Stamp(usize),
    Run(usize),
    /// The same for a read, if the shard finds that its newest row is that of the snapshot.
    RunAtNewest(usize),
}

#[derive(Clone, Copy, Default, Hash)]
struct Client {
    /// How many actions it has taken, and how many of those the coordinator is done with.
    sent: usize,
    done: usize,
    /// For each action, the latest version when it was taken, and whether any answer had come by then.
    sent_at: [(usize, bool); MAX_ACTIONS],
    /// How many actions had been taken when the latest timestamp was requested.
    covered: usize,
    snapshot: Option<usize>,
    fence: usize,
    /// Whether a lock has been taken since the latest timestamp was requested.
    has_new_lock: bool,
    /// The first timestamp after its latest lock.
    lock_fence: Option<usize>,
    /// The latest version when that lock was taken.
    locked_at: usize,
    answers: [Option<i8>; 2],
    is_stale: bool,
    /// Whether it has been told something that was already untrue when it asked. Only the judge looks.
    was_misled: bool,
    has_withdrawn: bool,
    has_ended: bool,
}

#[derive(Clone, Copy, Hash)]
pub struct State {
    versions: [[i8; 2]; MAX_VERSIONS],
    latest: usize,
    clients: [Client; 2],
    lock_holder: Option<usize>,
    broken: Option<&'static str>,
}

impl State {
    fn commit(&mut self, row: usize, change: i8) {
        self.versions[self.latest + 1] = self.versions[self.latest];
        self.latest += 1;
        self.versions[self.latest][row] += change;
    }

    fn end(&mut self, number: usize) {
        self.clients[number].has_ended = true;
        self.lock_holder.take_if(|holder| *holder == number);
    }

    fn holds_at(&self, answers: [Option<i8>; 2], version: usize) -> bool {
        let mut pairs = answers.into_iter().zip(self.versions[version]);
        pairs.all(|(answer, value)| answer.is_none_or(|it| it == value))
    }

    fn answer(&mut self, number: usize, row: usize, version: usize) {
        let (value, client) = (self.versions[version][row], self.clients[number]);
        let held_since = |since| (since..=self.latest).any(|it| self.versions[it][row] == value);
        let (is_fresh, follows_lock) = (
            held_since(client.sent_at[client.done].0),
            held_since(client.locked_at),
        );
        let mut answers = client.answers;
        let has_changed = answers[row].replace(value).is_some_and(|it| it != value);
        if has_changed || !(0..=self.latest).any(|it| self.holds_at(answers, it)) {
            self.broken = Some("a transaction's reads are of no one snapshot");
        } else if !follows_lock {
            self.broken = Some("a read is older than a lock");
        }
        self.clients[number].answers = answers;
        self.clients[number].was_misled |= !is_fresh;
    }
}

impl StaleReads {
    fn drops(&self, rule: Fault) -> bool {
        self.fault == Some(rule)
    }

    fn needs_stamp(&self, client: &Client, action: Action) -> bool {
        let is_late = client.done >= client.covered
            && (client.sent_at[client.done].1 || !self.drops(Fault::FenceOnlyAfterAnAnswer));
        match action {
            Read(_) => {
                client.snapshot.is_none() || client.has_new_lock || is_late && !client.is_stale
            }
            TakeTurn | Decide => false,
            _ => client.snapshot.is_none(),
        }
    }

    fn act(&self, mut it: State, number: usize) -> Option<State> {
        let client = it.clients[number];
        match *self.programs[number].get(client.sent)? {
            TakeTurn if it.lock_holder.is_some() => return None,
            TakeTurn => it.lock_holder = Some(number),
            Decide if client.done < client.sent => return None,
            Decide if client.answers[BALANCE] < Some(1) => it.end(number),
            _ => {}
        }
        let client = &mut it.clients[number];
        client.sent_at[client.sent] = (it.latest, client.done > 0);
        client.sent += 1;
        Some(it)
    }

    fn read(&self, it: &mut State, number: usize, row: usize) {
        let client = it.clients[number];
        let (snapshot, fence) = (client.snapshot.expect("it has begun"), client.fence);
        let differs_at = |version: usize| {
            version > snapshot && it.versions[version][row] != it.versions[snapshot][row]
        };
        let is_older_than_lock = client.lock_fence.is_some_and(differs_at);
        if !differs_at(fence) {
            return it.answer(number, row, snapshot);
        }
        if it.holds_at(client.answers, fence) {
            it.clients[number].snapshot = Some(fence);
            return it.answer(number, row, fence);
        }
        if is_older_than_lock && !self.drops(Fault::AllFencesAreWeak)
            || self.drops(Fault::AllFencesAreStrong)
        {
            return self.fail(it, number);
        }
        it.clients[number].is_stale = true;
        match self.drops(Fault::AnswerAStaleReadAtTheFence) {
            true => it.answer(number, row, fence),
            false => it.answer(number, row, snapshot),
        }
    }

    fn fail(&self, it: &mut State, number: usize) {
        if self.programs[number] == AUDIT {
            it.broken = Some("an audit fails");
        }
        it.end(number);
    }

    fn lock(&self, it: &mut State, number: usize) {
        let client = &mut it.clients[number];
        (client.has_new_lock, client.locked_at) = (true, it.latest);
        if client.was_misled {
            it.broken = Some("a transaction locks after a stale read");
        }
    }

    fn run(&self, mut it: State, number: usize, action: Action) -> Option<State> {
        let is_stale = it.clients[number].is_stale;
        match action {
            TakeTurn | Decide => {}
            Read(row) => self.read(&mut it, number, row),
            AdvisoryLock if is_stale && !self.drops(Fault::AdvisoryLockUnchecked) => {
                self.fail(&mut it, number)
            }
            AdvisoryLock if it.lock_holder.is_some() => return None,
            AdvisoryLock => {
                it.lock_holder = Some(number);
                self.lock(&mut it, number);
            }
            Withdraw if is_stale => self.fail(&mut it, number),
            TryToWithdraw if is_stale && self.drops(Fault::ForgetStalenessOnRollback) => {
                it.clients[number].is_stale = false;
                // It tries again.
                return Some(it);
            }
            TryToWithdraw if is_stale => {}
            Withdraw | TryToWithdraw => {
                it.clients[number].has_withdrawn = true;
                self.lock(&mut it, number);
            }
            Commit if !it.clients[number].has_withdrawn => it.end(number),
            Commit if is_stale && !self.drops(Fault::CommitUnchecked) => self.fail(&mut it, number),
            Commit => {
                it.commit(BALANCE, -1);
                it.end(number);
            }
        }
        it.clients[number].done += 1;
        Some(it)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let (Step::Act(number)
        | Step::Stamp(number)
        | Step::Run(number)
        | Step::RunAtNewest(number)) = step
        else {
            let is_unedited = it.versions[it.latest][PROFILE] == 0;
            is_unedited.then(|| it.commit(PROFILE, 1))?;
            return Some(it);
        };
        let client = Some(it.clients[number]).filter(|it| !it.has_ended)?;
        if let Step::Act(_) = step {
            return self.act(it, number);
        }
        let action = *self.programs[number][..client.sent].get(client.done)?;
        match (step, action, self.needs_stamp(&client, action)) {
            (Step::Stamp(_), _, true) => {
                let client = &mut it.clients[number];
                client.snapshot.get_or_insert(it.latest);
                (client.fence, client.covered) = (it.latest, client.sent);
                if std::mem::take(&mut client.has_new_lock) {
                    client.lock_fence = Some(it.latest);
                }
                Some(it)
            }
            (Step::Run(_), _, false) => self.run(it, number, action),
            (Step::RunAtNewest(_), Read(row), _) => {
                let snapshot = client.snapshot?;
                (it.versions[snapshot][row] == it.versions[it.latest][row]).then_some(())?;
                it.answer(number, row, snapshot);
                it.clients[number].done += 1;
                Some(it)
            }
            _ => None,
        }
    }
}

impl Model for StaleReads {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State {
            versions: [[0, 1]; MAX_VERSIONS],
            latest: 0,
            clients: Default::default(),
            lock_holder: None,
            broken: None,
        }
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let kinds = [Step::Act, Step::Stamp, Step::Run, Step::RunAtNewest];
        let of_clients = kinds.into_iter().flat_map(|kind| [kind(0), kind(1)]);
        for step in of_clients.chain([Step::EditProfile]) {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let is_overdrawn = it.versions[it.latest][BALANCE] < 0;
        (it.broken).or(is_overdrawn.then_some("the account is overdrawn"))
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn no_program_acts_on_a_stale_read_and_no_audit_fails() {
        for program in [
            READ_THEN_WRITE,
            WRITE_THEN_READ,
            UNDER_AN_ADVISORY_LOCK,
            READ_THEN_LOCK,
            AUDIT,
        ] {
            let (programs, fault) = ([READ_THEN_WRITE, program], None);
            let report = shortest(&StaleReads { programs, fault });
            println!("{} states", report.states);
            assert_eq!(report.violation, None, "{:?}", report.trace);
        }
    }

    #[test]
    fn each_rule_against_stale_reads_is_needed() {
        let misled = "a transaction locks after a stale read";
        for (fault, program, expected) in [
            (FenceOnlyAfterAnAnswer, READ_THEN_WRITE, misled),
            (
                AllFencesAreWeak,
                UNDER_AN_ADVISORY_LOCK,
                "a read is older than a lock",
            ),
            (AllFencesAreStrong, AUDIT, "an audit fails"),
            (
                AnswerAStaleReadAtTheFence,
                AUDIT,
                "a transaction's reads are of no one snapshot",
            ),
            (ForgetStalenessOnRollback, READ_THEN_WRITE, misled),
            (CommitUnchecked, WRITE_THEN_READ, "the account is overdrawn"),
            (AdvisoryLockUnchecked, READ_THEN_LOCK, misled),
        ] {
            let (programs, fault) = ([READ_THEN_WRITE, program], Some(fault));
            let report = shortest(&StaleReads { programs, fault });
            assert_eq!(report.violation, Some(expected), "{fault:?}");
        }
    }
}
