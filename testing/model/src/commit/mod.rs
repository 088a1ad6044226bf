//! Shards prepare, and the oracle stamps and logs the decision.
//!
//! Two writers and up to two readers work on up to three shards of one row each. A request that has been
//! sent may be delivered at any later step, any number of times, to a current or a deposed leader, and
//! its reply may be lost. A coordinator may stop for ever at any step. Sweepers may drop any unprepared
//! lock, and ask for any abort. A Raft group is a committed prefix and a tail, which a change of leader
//! loses. Timestamps are renumbered, since only their order matters.
//!
//! Two things here go beyond the database: prepares that come before a transaction's last write,
//! and standbys that answer readers.
//! Liveness is checked only in that the oracle alone can always settle a reader's doubt.

mod checks;
mod client;
mod oracle;
mod requests;
mod scenarios;
mod shard;
mod state;

pub use self::scenarios::{faulty, large, small};
use self::state::*;

/// A transaction is a list of rounds. The requests of a round go out together.
pub type Program = &'static [&'static [Request]];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Snapshot,
    /// A timestamp that is no snapshot, and only proves leases and the epoch.
    Proof,
    /// No request: the round's results go to the client when it ends.
    Show,
    Read(usize),
    /// Reads the newest version, with no snapshot.
    Peek(usize),
    /// Locks the row and adds to its newest version.
    Add(usize),
    /// Locks the row and adds to what the snapshot shows.
    Set(usize),
    Prepare(usize),
    /// `Add` and `Prepare` in one message.
    Fused(usize),
    /// Takes a timestamp, to which the locks of all later `Fused` requests are backdated.
    Backdate,
    /// Relies on the lock that the other writer, its proxy, has prepared on row 0.
    UseProxy,
    Watch(usize),
    Draw,
    Commit,
}

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    AckAnUnloggedPrepare,
    AckWithinAnEarlierLease,
    AckAPrepareWithoutItsLock,
    AdmitAFusedWriteTwice,
    IgnoreAWriteConflict,
    ReadPastTheLease,
    DecideBesideThePrepares,
    StampApartFromTheRecord,
    LastDecisionWins,
    TellTheClientOnAppend,
    FinishOnAppend,
    RollBackAfterAsking,
    SweepWithoutTheOracle,
    SkipAPreparedRow,
    SealPastTheTail,
    AnswerFromTheTail,
    LaggingCopyAnswers,
    DeposedPrimaryAnswers,
    TrustAnUnsecondedPrimary,
    ForgetTheCeiling,
    ForgetBeforeTheFinishIsLogged,
    ForgottenMeansAborted,
    CommitAForgottenTicket,
    DeposedLeaderTrustsForgotten,
    IgnoreTheEpoch,
    IgnoreRivals,
    IgnoreAForgottenRival,
    IgnoreWatchers,
    IgnoreTheDeadline,
    SweepAWatch,
    ShortenALeaseBelowAWatch,
    SkipTheLeaseProof,
    PeekPastAPreparedRow,
    TakeTheProofForASnapshot,
    OutliveTheProxy,
    BackdateOverACommit,
    BackdateOverARelease,
    ForgetAnEarlierLeadersReleases,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum At {
    Current,
    Deposed,
    Standby,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Send {
        client: usize,
    },
    Answer {
        client: usize,
        request: Request,
        at: At,
    },
    Deliver {
        client: usize,
        request: Request,
        at: At,
    },
    EndRound {
        client: usize,
    },
    GiveUp {
        client: usize,
    },
    Ask {
        client: usize,
        at: At,
    },
    Finish {
        writer: usize,
        shard: usize,
        at: At,
        aborted: bool,
    },
    DropLock {
        shard: usize,
    },
    DateReleases {
        shard: usize,
    },
    DropWatches {
        shard: usize,
    },
    ShardCommits {
        shard: usize,
    },
    Depose {
        shard: usize,
    },
    HandOver {
        shard: usize,
    },
    OraclePassesLease {
        shard: usize,
    },
    SweeperAsksForAbort {
        writer: usize,
    },
    OracleCommits,
    OracleFailsOver,
    Forget {
        writer: usize,
    },
    AlterSchema,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    pub programs: [Program; CLIENTS],
    pub shards: usize,
    /// The set of shards that may each change leader once, by election or by handover.
    pub fragile: u8,
    pub oracle_fails: bool,
    pub forgets: bool,
    pub alters: bool,
    pub fault: Fault,
}

impl State {
    fn primary_at(&mut self, at: At) -> &mut Primary {
        if at == At::Current {
            &mut self.primary
        } else {
            &mut self.deposed
        }
    }

    fn leader_at(&mut self, shard: usize, at: At) -> &mut Leader {
        let shard = &mut self.shards[shard];
        if at == At::Current {
            &mut shard.leader
        } else {
            &mut shard.deposed
        }
    }

    fn make_final(&mut self, writer: usize, outcome: Ts) {
        match self.truth[writer] {
            0 => self.truth[writer] = outcome,
            earlier if earlier != outcome => self.broken = Broken::TwoOutcomes,
            _ => {}
        }
    }

    fn least_lease(&self, shards: u8) -> Ts {
        let named = (0..SHARDS).filter(|&s| shards & bit(s) != 0);
        named.map(|s| self.shards[s].lease).fold(OPEN, Ord::min)
    }
}

fn places(has_deposed: bool) -> impl Iterator<Item = At> {
    [At::Current, At::Deposed]
        .into_iter()
        .take(1 + usize::from(has_deposed))
}

/// How often `rounds` write to `shard`.
pub fn writes(rounds: &[&[Request]], shard: usize) -> u8 {
    use Request::{Add, Fused, Set};
    let requests = rounds.iter().copied().flatten();
    requests
        .filter(|it| matches!(it, Add(s) | Set(s) | Fused(s) if *s == shard))
        .count() as u8
}

/// Works out the successors of one state.
pub struct Stepper<'a, F> {
    pub scenario: &'a Scenario,
    pub state: &'a State,
    pub next: &'a mut F,
}

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    pub fn all(&mut self) {
        (0..CLIENTS).for_each(|client| self.client(client));
        (0..self.scenario.shards).for_each(|shard| self.shard(shard));
        self.oracle();
    }

    fn step(&mut self, step: Step, change: impl FnOnce(&mut State)) {
        let mut state = *self.state;
        change(&mut state);
        // These reductions rely on each commit being stamped above all that came before.
        if !matches!(
            self.scenario.fault,
            Fault::ForgetTheCeiling | Fault::StampApartFromTheRecord
        ) {
            self.scenario.retire_reads(&mut state);
            self.scenario.retire_writers(&mut state);
            state.renumber();
        }
        (self.next)(step, state);
    }

    fn planted(&self, fault: Fault) -> bool {
        self.scenario.fault == fault
    }

    fn sent(&self, client: usize) -> Program {
        let me = &self.state.clients[client];
        &self.scenario.programs[client][..usize::from(me.round) + usize::from(me.has_sent)]
    }
}

fn send(state: &mut State, client: usize, program: Program) {
    let snapshots = state.clients.iter().map(|it| it.snapshot);
    let earlier = state
        .truth
        .into_iter()
        .chain(snapshots)
        .chain([state.altered_at]);
    let latest = earlier.filter(|it| is_commit(*it)).fold(0, Ord::max);
    let me = &mut state.clients[client];
    me.has_sent = true;
    if me.round == 0 {
        me.epoch = state.primary.epoch;
    }
    if program[usize::from(me.round)]
        .iter()
        .any(|it| matches!(it, Request::Snapshot | Request::Proof))
    {
        (me.must_follow, me.is_seconded) = (latest, !state.has_failed_over);
    }
}

fn find(client: &mut Client, row: &Row, first_leader: u8) {
    (client.found, client.found_at) = (row.as_of(OPEN), row.last_commit());
    client.to_prove |= first_leader;
}

fn show_number(state: &mut State, client: usize) {
    let (number, lock) = (state.clients[client].number, state.shards[0].leader.lock);
    if lock.holder == bit(client) && lock.is_named && state.truth[client] == 0 {
        state.barrier[client] = if is_commit(state.truth[1 - client]) {
            0
        } else {
            number
        };
    }
    if number != 0 {
        state.numbers_shown |= bit(client);
        if state.numbers_shown == 0b11 && state.clients[1 - client].number == number {
            state.broken = Broken::RepeatedNumber;
        }
    }
}
