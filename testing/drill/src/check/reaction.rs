//! How the cluster reacted to a grey failure, against the targets.

use std::time::Duration;

use super::figure::Figure;
use crate::record::{Fault, Harm, Reaction, Record, Span};

const MAX_CUT_OFF_LEAD: Duration = Duration::from_secs(2);
/// By this long after a node slows down, its leads have left, and p99 is at most doubled.
const MAX_SLOWED: Duration = Duration::from_secs(5);
const MAX_P99_RATIO: f64 = 2.0;
/// The usual p99 is taken from this long before the fault.
pub const BASELINE: Duration = Duration::from_secs(3);

/// Each finding in words. There are none for any other kind of fault.
pub fn judge(record: &Record, fault: &Fault) -> Vec<Figure<String>> {
    let mut findings = Vec::new();
    if let Some(reaction) = &fault.reaction {
        findings.extend(leads(fault, reaction));
        if !reaction.is_named {
            findings.push(finding("the status did not name it".into(), true));
        }
    }
    if fault.harm.is_slowness() {
        findings.push(latency(record, fault));
    }
    findings
}

fn leads(fault: &Fault, reaction: &Reaction) -> Vec<Figure<String>> {
    let target = match fault.harm {
        Harm::CutOracles => MAX_CUT_OFF_LEAD,
        harm if harm.is_slowness() => MAX_SLOWED,
        _ => return Vec::new(),
    };
    let Some(left) = reaction.leads_left else {
        return vec![finding("its leads stayed".into(), true)];
    };
    let took = fault.began.until(left).length();
    let words = format!("leads left in {} ms", took.as_millis());
    let mut findings = vec![finding(words, took > target)];
    if let count @ 1.. = reaction.later_elections {
        findings.push(finding(format!("{count} moved again"), true));
    }
    findings
}

fn latency(record: &Record, fault: &Fault) -> Figure<String> {
    let before = (fault.began - BASELINE).until(fault.began);
    let after = (fault.began + MAX_SLOWED).until(fault.ended);
    match (p99_ms(record, before), p99_ms(record, after)) {
        (Some(usual), Some(p99)) => {
            let words = format!("p99 {p99:.1} ms, from {usual:.1}");
            finding(words, p99 > MAX_P99_RATIO * usual)
        }
        _ => finding("no p99 to compare".into(), true),
    }
}

/// The load's p99 in the median tick of `span`. A tick with no commit counts as the worst.
fn p99_ms(record: &Record, span: Span) -> Option<f64> {
    let ticks = record.ticks.iter().filter(|tick| span.covers(tick.span));
    let p99s = ticks.map(|tick| match tick.commits {
        0 => f64::INFINITY,
        _ => tick.p99_ms,
    });
    let mut p99s: Vec<_> = p99s.collect();
    p99s.sort_by(f64::total_cmp);
    p99s.get(p99s.len() / 2).copied()
}

fn finding(value: String, misses_target: bool) -> Figure<String> {
    Figure {
        value,
        misses_target,
    }
}
