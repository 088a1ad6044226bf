//! Which transactions and which failures are tried together.

use super::Fault::*;
use super::Write::{Add, Replace};
use super::checks::*;
use super::{Fault, Scenario, Write};

pub const TRANSFER: &[Write] = &[Replace(1), Replace(0)];
pub const UPPER: &[Write] = &[Replace(1)];
pub const ADDITION: &[Write] = &[Add(1)];
pub const ADDED_TRANSFER: &[Write] = &[Add(1), Replace(0)];

fn of(scripts: &'static [&'static [Write]]) -> Scenario {
    Scenario {
        scripts,
        crashes: 1,
        ..Scenario::default()
    }
}

pub fn deposed() -> Scenario {
    Scenario {
        crashes: 2,
        has_deposed_leaders: true,
        ..of(&[UPPER, UPPER])
    }
}

pub fn fallback() -> Scenario {
    Scenario {
        has_budget: true,
        mixes_promises: true,
        ..of(&[TRANSFER, UPPER])
    }
}

pub fn additions() -> Scenario {
    of(&[ADDITION, ADDITION, UPPER])
}

pub fn split() -> Scenario {
    Scenario {
        splits: true,
        ..of(&[TRANSFER, UPPER])
    }
}

pub fn handover() -> Scenario {
    Scenario {
        handovers: 1,
        crashes: 0,
        mixes_promises: true,
        ..of(&[TRANSFER, UPPER])
    }
}

pub fn lost_tail() -> Scenario {
    Scenario {
        oracle_failures: 1,
        has_deposed_leaders: true,
        ..of(&[UPPER, UPPER])
    }
}

pub fn sweeps() -> Scenario {
    Scenario {
        sweeps: true,
        forgets: true,
        has_budget: true,
        ..of(&[TRANSFER])
    }
}

pub fn switches() -> Scenario {
    Scenario {
        switches: true,
        splits: true,
        has_deposed_leaders: true,
        ..of(&[TRANSFER])
    }
}

/// The sound scenarios that are too large for the tests.
pub fn large() -> Vec<(String, Scenario)> {
    let vary = |name: &str, mut scenario: Scenario, change: fn(&mut Scenario)| {
        change(&mut scenario);
        (format!("carried: {name}"), scenario)
    };
    let two = Scenario {
        scripts: &[TRANSFER, ADDED_TRANSFER],
        ..fallback()
    };
    vec![
        vary("fallback", fallback(), |_| {}),
        vary("additions", additions(), |_| {}),
        vary("lost tail", lost_tail(), |_| {}),
        vary("switches", switches(), |_| {}),
        vary("two transfers", two, |_| {}),
        vary("fallback, deposed", fallback(), |it| {
            it.has_deposed_leaders = true
        }),
        vary("split, deposed", split(), |it| {
            it.has_deposed_leaders = true
        }),
        vary("split, fallback", fallback(), |it| it.splits = true),
        vary("handover, crash", handover(), |it| it.crashes = 1),
        vary("additions, mixed", additions(), |it| {
            it.mixes_promises = true
        }),
        vary("lost tail, fallback", fallback(), |it| {
            it.oracle_failures = 1
        }),
        vary("sweeps, two", sweeps(), |it| it.scripts = &[UPPER, UPPER]),
        vary("switches, two", switches(), |it| {
            it.scripts = &[UPPER, UPPER]
        }),
    ]
}

/// Each fault, a scenario in which it shows, and the first promise that it breaks there.
pub fn faults() -> Vec<(Fault, Scenario, &'static str)> {
    vec![
        (FallBackUnderANewTicket, fallback(), WRONG_READ),
        (AbortAloneOnceDeclined, fallback(), ABORT_COMMITS),
        (ReplacePromisesByShard, split(), WRONG_READ),
        (MarkALateCopy, split(), WRONG_READ),
        (CarryPastATakeover, deposed(), WRONG_READ),
        (FenceOnlyTheSameShard, split(), WRONG_READ),
        (LoseMarksInAHandover, handover(), WRONG_READ),
        (AnswerAnUncommittedTakeover, lost_tail(), WRONG_READ),
        (AnswerASupersededTakeover, deposed(), WRONG_DEPOSED_READ),
        (ReadWhileBehind, deposed(), WRONG_READ),
        (LockWhileBehind, fallback(), WRONG_READ),
        (ResolveWhileBehind, deposed(), WRONG_LOG),
        (MarkWithinAnEarlierLease, deposed(), WRONG_DEPOSED_READ),
        (ReplayAheadOfAPrepare, fallback(), WRONG_READ),
        (ReplayNewestFirst, deposed(), WRONG_READ),
        (FoldWhileBehind, additions(), WRONG_READ),
        (ReplayWhatIsLogged, fallback(), WRONG_READ),
        (ForgetAMarkThatFellBack, fallback(), WRONG_READ),
        (NameACommitAheadOfItsRows, deposed(), WRONG_READ),
        (NameACommitAheadOfItsRows, additions(), WRONG_READ),
        (ChildForgetsWhatIsLogged, split(), WRONG_READ),
        (ReadPastAMark, deposed(), WRONG_READ),
        (ResolvePastAMark, deposed(), WRONG_LOG),
        (ResolveAheadOfTheQueue, deposed(), WRONG_LOG),
        (EvictAMarkUnasked, sweeps(), WRONG_READ),
        (LiftAMarkUnasked, sweeps(), WRONG_READ),
        (CutOffPastAMark, sweeps(), FORGOTTEN),
        (FoldPastAMark, additions(), WRONG_READ),
        (LogRowsApartFromTheirRecord, lost_tail(), WRONG_READ),
        (ReportAnUncommittedResolve, deposed(), WRONG_READ),
        (DropRowsForHalfASplit, split(), WRONG_READ),
        (RefuseTakeoversWhenFull, fallback(), STUCK),
        (CarryOffTheRecord, switches(), WRONG_READ),
        (ChildForgetsThatItMayCarry, split(), WRONG_READ),
    ]
}

pub fn faulty() -> Vec<(String, Scenario)> {
    let plant = |(fault, scenario, _)| {
        (
            format!("carried: {fault:?}"),
            Scenario {
                fault: Some(fault),
                ..scenario
            },
        )
    };
    faults().into_iter().map(plant).collect()
}
