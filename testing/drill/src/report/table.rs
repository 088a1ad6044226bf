//! The table of recoveries, in a form that both the text and the page lay out.

use std::time::Duration;

use indicatif::HumanCount;

use crate::check::{Figure, Recovery};
use crate::record::{Fault, Record};

/// With more shards than this, only the longest gap is shown.
const MAX_SHARDS_LISTED: usize = 12;

pub struct Column {
    pub title: &'static str,
    pub is_number: bool,
}

pub const COLUMNS: [Column; 9] = [
    number("#"),
    words("fault"),
    number("at"),
    number("longest read"),
    number("writer blocked"),
    number("longest gap"),
    words("gap by shard, ms"),
    number("elections"),
    words("reaction and errors"),
];

const fn number(title: &'static str) -> Column {
    let is_number = true;
    Column { title, is_number }
}

const fn words(title: &'static str) -> Column {
    let is_number = false;
    Column { title, is_number }
}

pub type Row = [Figure<String>; COLUMNS.len()];

pub fn rows(record: &Record, recoveries: &[Recovery]) -> Vec<Row> {
    let faults = (1..).zip(&record.faults).zip(recoveries);
    let rows = faults.map(|((number, fault), recovery)| row(record, number, fault, recovery));
    rows.collect()
}

fn row(record: &Record, number: usize, fault: &Fault, recovery: &Recovery) -> Row {
    let plain = |text| cell(text, false);
    // With every coordinator struck, there was nobody to time.
    let time = |it: Figure<Duration>| match it.value {
        Duration::ZERO => plain("-".into()),
        time => cell(format!("{} ms", time.as_millis()), it.misses_target),
    };
    let gaps = recovery
        .gaps
        .iter()
        .filter(|_| recovery.gaps.len() <= MAX_SHARDS_LISTED);
    let gaps: Vec<_> = gaps
        .map(|(_, gap)| format!("{:>4}", gap.as_millis()))
        .collect();
    let elections = recovery.elections.value.map(|count| count.to_string());
    let errors = recovery.errors.iter().map(|(code, count)| {
        cell(
            format!("{code} × {}", HumanCount(count.value)),
            count.misses_target,
        )
        .value
    });
    let reaction = recovery.reaction.iter();
    let remarks = reaction.map(|it| cell(it.value.clone(), it.misses_target).value);
    [
        plain(number.to_string()),
        plain(fault.to_string()),
        plain(format!("{:.0} s", super::seconds(record, fault.began))),
        time(recovery.longest_read),
        time(recovery.longest_blocked),
        time(recovery.longest_gap),
        plain(gaps.join(" ")),
        cell(
            elections.unwrap_or_default(),
            recovery.elections.misses_target,
        ),
        Figure {
            value: remarks.chain(errors).collect::<Vec<_>>().join("; "),
            misses_target: recovery.errors.values().any(|it| it.misses_target)
                || recovery.reaction.iter().any(|it| it.misses_target),
        },
    ]
}

fn cell(text: String, misses_target: bool) -> Figure<String> {
    Figure {
        value: if misses_target {
            format!("! {text}")
        } else {
            text
        },
        misses_target,
    }
}
