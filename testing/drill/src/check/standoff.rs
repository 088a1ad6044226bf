//! While the only sure holder of a group's writes is cut off, the group must wait, and say why.

use super::{Promise, Violation, timestamps};
use crate::record::{Did, Record, Standoff};

pub fn check(record: &Record) -> Vec<Violation> {
    let mut found = Vec::new();
    for standoff in record.faults.iter().flat_map(|fault| &fault.standoff) {
        let Standoff { span, holder, .. } = standoff;
        let group = match standoff.shard {
            Some(shard) => format!("shard {shard}"),
            None => "the oracle".into(),
        };
        let served = served_during(record, standoff);
        if served > 0 {
            let what = format!("{group} served {served} requests while {holder} was cut off");
            found.push(Promise::OldDisks.broken(*span, what));
        }
        let said = standoff.explanation.as_deref().unwrap_or("nothing");
        if !said.contains(holder) {
            let what = format!("{group} waited for {holder}, but the status said: {said}");
            found.push(Promise::OldDisks.broken(*span, what));
        }
    }
    found
}

fn served_during(record: &Record, standoff: &Standoff) -> usize {
    let spans: Vec<_> = match standoff.shard {
        Some(shard) => {
            let commits = record
                .probes
                .iter()
                .filter(|it| it.did == Did::Commit { shard });
            commits.map(|probe| probe.span).collect()
        }
        None => timestamps::all(record).iter().map(|it| it.span).collect(),
    };
    spans.iter().filter(|it| standoff.span.covers(**it)).count()
}
