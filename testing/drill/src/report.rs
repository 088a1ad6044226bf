//! A drill's findings for people: as text, and as one HTML file that needs nothing else.

mod page;
mod table;
mod text;
mod timeline;

pub use page::page;
pub use text::text;

use crate::check::{Findings, Standing, Violation};
use crate::record::{Moment, Record};

/// How many of a promise's violations are spelled out.
const MAX_EXAMPLES: usize = 5;

fn headline(findings: &Findings) -> String {
    let broken = findings.broken();
    let verdicts = findings.verdicts.iter();
    let kept = verdicts.filter(|it| it.standing == Standing::Kept).count();
    match findings.verdicts.len() - kept {
        _ if !broken.is_empty() => format!("Promises broken: {}", broken.join(", ")),
        _ if !findings.failures.is_empty() => "The cluster did not recover".into(),
        0 => "Every promise was kept".into(),
        untested => format!("{kept} promises were kept, and {untested} not tested"),
    }
}

fn standing(standing: Standing) -> &'static str {
    match standing {
        Standing::Kept => "kept",
        Standing::Broken => "BROKEN",
        Standing::Untested => "not tested",
    }
}

fn targets(findings: &Findings) -> String {
    let missed = match findings.missed_targets() {
        0 => "All were met.".into(),
        missed => format!("Missed: {missed}, marked with !."),
    };
    format!(
        "Targets: commits on every shard within 2 s, or 1.5 s when a region is lost; with a coordinator lost, reads within 100 ms \
         and blocked writers within 2 s; no errors but 40001 and 40003, and under a planned \
         change none but conflicts; no elections under overload; with a link cut, reads and \
         writers through every coordinator within 2 s; leads off a node that is cut from the \
         oracles within 2 s; leads off a slow node, and p99 at most doubled, within 5 s. {missed}"
    )
}

fn examples<'a>(record: &'a Record, all: &'a [Violation]) -> impl Iterator<Item = String> {
    let shown = all.iter().take(MAX_EXAMPLES).map(|it| match it.during {
        Some(span) => format!("at {:.1} s, {}", seconds(record, span.ended), it.what),
        None => it.what.clone(),
    });
    let more = all.len().saturating_sub(MAX_EXAMPLES);
    shown.chain((more > 0).then(|| format!("and {more} more")))
}

/// What came of particular faults, in words.
fn remarks(record: &Record) -> impl Iterator<Item = String> {
    (1..).zip(&record.faults).filter_map(|(number, fault)| {
        let said = fault
            .standoff
            .as_ref()
            .and_then(|it| it.explanation.as_ref());
        let said = said.map(|said| format!("it waited, and the status said: {said}"));
        Some(format!(
            "Fault {number}: {}",
            fault.remark.clone().or(said)?
        ))
    })
}

/// Since the recording began.
fn seconds(record: &Record, moment: Moment) -> f64 {
    record.span().began.until(moment).length().as_secs_f64()
}
