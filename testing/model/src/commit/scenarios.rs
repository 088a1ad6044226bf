//! The transactions, the scenarios and the planted faults.

use super::Request::*;
use super::{Fault, Program, Scenario};

const NOBODY: Program = &[];
const WHOLE: Program = &[&[Fused(0), Fused(1)], &[Commit]];
const WHOLE_1_2: Program = &[&[Fused(1), Fused(2)], &[Commit]];
const ONE_ROW: Program = &[&[Fused(0)], &[Commit]];
const READ_COMMITTED: Program = &[
    &[Add(0), Proof, Show],
    &[Add(1), Proof, Show],
    &[Prepare(0), Prepare(1)],
    &[Commit],
];
const REPEATABLE_READ: Program = &[
    &[Snapshot],
    &[Set(0)],
    &[Set(1)],
    &[Prepare(0), Prepare(1)],
    &[Commit],
];
const PREPARES_EARLY: Program = &[
    &[Add(0)],
    &[Prepare(0)],
    &[Add(0)],
    &[Prepare(0), Fused(1)],
    &[Commit],
];
const SKEW_0: Program = &[
    &[Snapshot],
    &[Read(0)],
    &[Set(1)],
    &[Prepare(1), Watch(0)],
    &[Commit],
];
const SKEW_1: Program = &[
    &[Snapshot],
    &[Read(1)],
    &[Set(0)],
    &[Prepare(0), Watch(1)],
    &[Commit],
];
const LEDGER: Program = &[
    &[Add(0)],
    &[Draw, Proof],
    &[Prepare(0), Fused(1)],
    &[Commit],
];
const BACKDATED: Program = &[&[Backdate], &[Draw, Proof], &[Fused(0)], &[Commit]];
/// Is shown a number while it holds row 0, and then rolls back.
const BARRIER: Program = &[&[Add(0)], &[Draw, Proof], &[Proof, Show]];
/// Prepares, and is ended only by an abort in the oracle's log.
const PROXY: Program = &[&[Fused(0)]];
const CHILD: Program = &[
    &[Backdate],
    &[Draw, Proof],
    &[UseProxy, Fused(1)],
    &[Commit],
];
const SERIAL_INSERT: Program = &[
    &[Draw, Proof],
    &[Add(1), Proof, Show],
    &[Prepare(1)],
    &[Commit],
];
const AUDIT: Program = &[&[Snapshot], &[Read(0), Read(1)]];
const AUDIT_3: Program = &[&[Snapshot], &[Read(0), Read(1), Read(2)]];
const READ_ROW: Program = &[&[Snapshot], &[Read(0)]];
const POINT_READ: Program = &[&[Peek(0), Proof, Show]];

// Programs that break a rule.
const BRINGS_ITS_STAMP: Program = &[&[Fused(0)], &[Snapshot], &[Commit]];
const DRAWS_FIRST: Program = &[&[Draw, Proof], &[Fused(0)], &[Commit]];
const BACKDATES_BESIDE_THE_DRAW: Program = &[&[Backdate, Draw, Proof], &[Fused(0)], &[Commit]];
const PROVES_BESIDE_THE_DRAW: Program = &[&[Draw, Proof, Show], &[Fused(1)], &[Commit]];
const PREPARES_ONLY_EARLY: Program = &[&[Add(0)], &[Prepare(0)], &[Add(0)], &[Commit]];

/// Two shards, a leader change, an oracle failover, and the forgetting of decisions.
fn stormy(programs: [Program; 4]) -> Scenario {
    Scenario {
        fragile: 0b01,
        oracle_fails: true,
        forgets: true,
        ..calm(programs)
    }
}

/// Still with crashed coordinators, sweepers, and late, lost and repeated messages.
fn calm(programs: [Program; 4]) -> Scenario {
    Scenario {
        programs,
        shards: 2,
        fragile: 0,
        oracle_fails: false,
        forgets: false,
        alters: false,
        fault: Fault::None,
    }
}

fn named<const N: usize>(scenarios: [(&str, Scenario); N]) -> Vec<(String, Scenario)> {
    scenarios
        .map(|(name, scenario)| (name.to_owned(), scenario))
        .into()
}

/// Seconds in all.
#[rustfmt::skip]
pub fn small() -> Vec<(String, Scenario)> {
    named([
        ("a-transfer-and-an-audit", stormy([WHOLE, NOBODY, AUDIT, NOBODY])),
        ("two-transfers", stormy([WHOLE, WHOLE, NOBODY, NOBODY])),
        ("two-writers-and-a-reader", stormy([ONE_ROW, ONE_ROW, READ_ROW, NOBODY])),
        ("a-watch-and-a-writer", Scenario { oracle_fails: false, ..stormy([SKEW_0, ONE_ROW, NOBODY, NOBODY]) }),
        ("backdated-locks", Scenario { alters: true, ..calm([BACKDATED, BACKDATED, NOBODY, NOBODY]) }),
        ("a-backdated-lock-and-a-rollback", Scenario { fragile: 0b01, ..calm([BACKDATED, BARRIER, NOBODY, NOBODY]) }),
        ("a-child-and-its-proxy", stormy([CHILD, PROXY, NOBODY, NOBODY])),
        ("a-new-schema", Scenario { alters: true, ..calm([LEDGER, ONE_ROW, NOBODY, NOBODY]) }),
    ])
}

/// From 7 to 180 million states each.
#[rustfmt::skip]
pub fn large() -> Vec<(String, Scenario)> {
    let both_leaders = |programs| Scenario { fragile: 0b11, ..stormy(programs) };
    let sequences = |fragile, programs| Scenario { fragile, alters: true, ..stormy(programs) };
    named([
        ("point-read", stormy([WHOLE, WHOLE, POINT_READ, NOBODY])),
        ("whole", stormy([WHOLE, WHOLE, AUDIT, NOBODY])),
        ("repeatable-read", stormy([REPEATABLE_READ, READ_COMMITTED, NOBODY, NOBODY])),
        ("write-skew", stormy([SKEW_0, SKEW_1, NOBODY, NOBODY])),
        ("watch-and-early-prepare", stormy([SKEW_0, PREPARES_EARLY, NOBODY, NOBODY])),
        ("ledger-rows-leader", sequences(0b01, [LEDGER, LEDGER, NOBODY, NOBODY])),
        ("ledger-sequences-leader", sequences(0b10, [LEDGER, LEDGER, NOBODY, NOBODY])),
        ("backdated-rows-leader", sequences(0b01, [BACKDATED, LEDGER, NOBODY, NOBODY])),
        ("backdated-sequences-leader", sequences(0b10, [BACKDATED, BACKDATED, NOBODY, NOBODY])),
        ("backdated-and-serializable", stormy([BACKDATED, SKEW_0, READ_ROW, NOBODY])),
        ("serial-insert", sequences(0b10, [SERIAL_INSERT, LEDGER, NOBODY, NOBODY])),
        ("three-shards", Scenario { shards: 3, fragile: 0b010, ..stormy([WHOLE, WHOLE_1_2, AUDIT_3, NOBODY]) }),
        ("prepares-early", stormy([PREPARES_EARLY, WHOLE, AUDIT, NOBODY])),
        ("serializable", stormy([SKEW_0, WHOLE, AUDIT, NOBODY])),
        ("read-committed", stormy([READ_COMMITTED, WHOLE, AUDIT, NOBODY])),
        ("two-readers", stormy([WHOLE, ONE_ROW, AUDIT, POINT_READ])),
        ("both-leaders", both_leaders([WHOLE, WHOLE, AUDIT, NOBODY])),
        ("mixed-with-a-new-schema", sequences(0b01, [SKEW_0, LEDGER, NOBODY, NOBODY])),
        ("mixed-with-an-audit", stormy([SKEW_0, LEDGER, AUDIT, NOBODY])),
    ])
}

#[rustfmt::skip]
pub fn faulty() -> Vec<(String, Scenario)> {
    use Fault::*;
    let ledgers = Scenario { alters: true, ..calm([LEDGER, LEDGER, NOBODY, NOBODY]) };
    let groups: [(Scenario, &[Fault]); 8] = [
        (stormy([WHOLE, NOBODY, READ_ROW, NOBODY]), &[
            AckAnUnloggedPrepare, AckWithinAnEarlierLease, AdmitAFusedWriteTwice, ReadPastTheLease,
            DecideBesideThePrepares, LastDecisionWins, TellTheClientOnAppend, FinishOnAppend,
            RollBackAfterAsking, SweepWithoutTheOracle, SkipAPreparedRow, SealPastTheTail,
            AnswerFromTheTail, LaggingCopyAnswers, DeposedPrimaryAnswers, TrustAnUnsecondedPrimary,
            ForgetTheCeiling, ForgetBeforeTheFinishIsLogged, ForgottenMeansAborted,
            CommitAForgottenTicket, DeposedLeaderTrustsForgotten,
        ]),
        (calm([REPEATABLE_READ, ONE_ROW, NOBODY, NOBODY]), &[IgnoreAWriteConflict, AckAPrepareWithoutItsLock]),
        (Scenario { oracle_fails: false, ..stormy([SKEW_0, ONE_ROW, NOBODY, NOBODY]) }, &[
            IgnoreRivals, IgnoreAForgottenRival, IgnoreWatchers, IgnoreTheDeadline, SweepAWatch,
            ShortenALeaseBelowAWatch,
        ]),
        (stormy([ONE_ROW, NOBODY, POINT_READ, NOBODY]), &[PeekPastAPreparedRow]),
        (stormy([READ_COMMITTED, ONE_ROW, NOBODY, NOBODY]), &[SkipTheLeaseProof]),
        (calm([READ_COMMITTED, ONE_ROW, NOBODY, NOBODY]), &[TakeTheProofForASnapshot]),
        (calm([BRINGS_ITS_STAMP, NOBODY, READ_ROW, NOBODY]), &[StampApartFromTheRecord]),
        (ledgers, &[IgnoreTheEpoch]),
    ];
    let mut all = Vec::new();
    for (scenario, faults) in groups {
        for &fault in faults {
            all.push((format!("{fault:?}"), Scenario { fault, ..scenario }));
        }
    }
    let barrier = calm([BACKDATED, BARRIER, NOBODY, NOBODY]);
    let twice = |program| [program, program, NOBODY, NOBODY];
    all.extend(named([
        ("DrawPastTheLease", Scenario { fragile: 0b10, fault: SkipTheLeaseProof, ..calm(twice(LEDGER)) }),
        ("BackdateOverACommit", Scenario { fault: BackdateOverACommit, ..calm(twice(BACKDATED)) }),
        ("BackdateOverARelease", Scenario { fault: BackdateOverARelease, ..barrier }),
        ("ForgetAnEarlierLeadersReleases", Scenario { fault: ForgetAnEarlierLeadersReleases, fragile: 0b01, ..barrier }),
        ("BackdateBesideTheDraw", calm(twice(BACKDATES_BESIDE_THE_DRAW))),
        ("OutliveTheProxy", Scenario { fault: OutliveTheProxy, ..calm([CHILD, PROXY, NOBODY, NOBODY]) }),
        ("TrustAnUnpreparedProxy", calm([CHILD, &[&[Add(0)]], NOBODY, NOBODY])),
        ("DrawBeforeTheLock", calm(twice(DRAWS_FIRST))),
        ("ProveTheEpochBesideTheDraw", Scenario { programs: twice(PROVES_BESIDE_THE_DRAW), ..ledgers }),
        ("CommitOnAnEarlierPrepare", calm([PREPARES_ONLY_EARLY, NOBODY, NOBODY, NOBODY])),
    ]));
    all
}

#[cfg(test)]
mod tests {
    use super::super::Step;
    use super::super::state::{CEILING, State, is_commit};
    use super::*;
    use crate::search::{Model, exhaust};

    /// Calls it a violation when both writers have committed, at the second primary.
    struct BothCommit(Scenario);

    impl Model for BothCommit {
        type State = State;
        type Step = Step;

        fn initial(&self) -> State {
            self.0.initial()
        }

        fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
            if state
                .truth
                .iter()
                .all(|&it| it == 0 || is_commit(it) && it > CEILING)
            {
                self.0.steps(state, next);
            }
        }

        fn violation(&self, state: &State) -> Option<&'static str> {
            let has_deposed = state.shards.iter().any(|it| it.has_deposed);
            (has_deposed && state.truth.iter().all(|&it| is_commit(it) && it > CEILING))
                .then_some("reached")
        }
    }

    #[test]
    fn no_scenario_holds_merely_because_nothing_commits() {
        for (name, scenario) in large() {
            assert!(
                exhaust(&BothCommit(scenario), 23, 1).violation.is_some(),
                "{name}"
            );
        }
    }
}
