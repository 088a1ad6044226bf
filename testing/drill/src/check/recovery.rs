//! How soon service came back after each fault, against the targets.
//!
//! The targets are for one machine at half of its peak load. They are no part of any promise.

use std::collections::BTreeMap;
use std::time::Duration;

use super::figure::Figure;
use super::reaction;
use crate::record::{BROKEN, Did, Fault, Harm, INTERRUPTED, Record, SILENT, Victim};

const MAX_READ: Duration = Duration::from_millis(100);
const MAX_BLOCKED: Duration = Duration::from_secs(2);
const MAX_GAP: Duration = Duration::from_secs(2);
const MAX_GAP_FOR_A_REGION: Duration = Duration::from_millis(1500);
const CONFLICT: &str = "40001";
const OUTCOME_UNKNOWN: &str = "40003";
const STOPPING: &str = "57P01";
/// A coordinator that nobody hears from holds no snapshot, and the drill keeps little history.
const TOO_OLD: &str = "72000";
/// "Insufficient resources": how an overload is refused.
const REFUSAL_CLASS: &str = "53";

/// Everything is measured from the harm until the cluster was over it, the victim's return included.
#[derive(Clone, Debug)]
pub struct Recovery {
    /// Through a coordinator that was not struck.
    pub longest_read: Figure<Duration>,
    /// Of a writer that wanted rows that another coordinator was writing.
    pub longest_blocked: Figure<Duration>,
    /// The longest time without a commit, by shard.
    pub gaps: Vec<(u32, Duration)>,
    pub longest_gap: Figure<Duration>,
    pub elections: Figure<Option<u64>>,
    /// How often clients saw each error.
    pub errors: BTreeMap<String, Figure<u64>>,
    /// How a grey failure was met, in words.
    pub reaction: Vec<Figure<String>>,
}

impl Recovery {
    pub fn measure(record: &Record, fault: &Fault) -> Self {
        let span = fault.span();
        let longest = |is_chosen: fn(Did) -> bool| {
            let probes = record.probes_during(span).filter(|it| is_chosen(it.did));
            let others = probes.filter(|it| !record.strikes(fault, it.coordinator));
            others.map(|it| it.span.length()).max().unwrap_or_default()
        };
        let longest_gap = |shard| {
            let gaps = record
                .gaps(shard)
                .into_iter()
                .filter(|it| it.overlaps(span));
            gaps.map(|gap| gap.length()).max().unwrap_or_default()
        };
        let shards = record.opening.shards.iter();
        let gaps: Vec<_> = shards.map(|&shard| (shard, longest_gap(shard))).collect();
        let worst_gap = gaps.iter().map(|(_, gap)| *gap).max().unwrap_or_default();

        // A shard's gap could hide a coordinator that is cut from it, since others still commit there.
        let (max_read, max_blocked) = match fault.victim {
            _ if fault.harm.is_partial_partition() => (Some(MAX_GAP), Some(MAX_BLOCKED)),
            Victim::Coordinator => (Some(MAX_READ), Some(MAX_BLOCKED)),
            _ => (None, None),
        };
        let max_gap = match fault.victim {
            Victim::Region => MAX_GAP_FOR_A_REGION,
            _ => MAX_GAP,
        };
        Self {
            longest_read: within(longest(|did| matches!(did, Did::Read { .. })), max_read),
            longest_blocked: within(longest(|did| did == Did::Contend), max_blocked),
            longest_gap: within(worst_gap, (!must_stall(fault)).then_some(max_gap)),
            gaps,
            elections: Figure {
                value: fault.elections,
                misses_target: fault.harm == Harm::Overload && fault.elections > Some(0),
            },
            errors: errors(record, fault),
            reaction: reaction::judge(record, fault),
        }
    }

    pub fn missed_targets(&self) -> usize {
        let times = [self.longest_read, self.longest_blocked, self.longest_gap];
        let misses = times.iter().map(|time| time.misses_target);
        let misses = misses.chain([self.elections.misses_target]);
        let misses = misses.chain(self.errors.values().map(|it| it.misses_target));
        let misses = misses.chain(self.reaction.iter().map(|it| it.misses_target));
        misses.filter(|missed| *missed).count()
    }
}

/// Whether the fault leaves some group without a majority that it can trust.
fn must_stall(fault: &Fault) -> bool {
    matches!(
        fault.harm,
        Harm::Standoff | Harm::Zone | Harm::Blackout | Harm::LastCopy
    ) || (fault.harm, fault.victim) == (Harm::Kill, Victim::All)
}

fn within(value: Duration, target: Option<Duration>) -> Figure<Duration> {
    Figure {
        value,
        misses_target: target.is_some_and(|target| value > target),
    }
}

fn errors(record: &Record, fault: &Fault) -> BTreeMap<String, Figure<u64>> {
    let mut seen = BTreeMap::<_, Figure<u64>>::new();
    let ticks = record
        .ticks
        .iter()
        .filter(|it| it.span.overlaps(fault.span()));
    for errors in ticks.flat_map(|tick| &tick.errors) {
        let code = errors.code.as_str();
        let is_allowed = match code {
            BROKEN | SILENT => must_stall(fault) || record.strikes(fault, errors.coordinator),
            _ if code.starts_with(REFUSAL_CLASS) => fault.harm == Harm::Overload,
            STOPPING | TOO_OLD => record.strikes(fault, errors.coordinator),
            INTERRUPTED | OUTCOME_UNKNOWN => !fault.harm.is_planned(),
            _ => code == CONFLICT,
        };
        let figure = seen.entry(errors.code.clone()).or_default();
        figure.value += errors.count;
        figure.misses_target |= !is_allowed;
    }
    seen
}
