//! Holds a record against the promises. Everything here is a pure function of the record.

mod figure;
mod isolation;
mod lists;
mod reaction;
mod recovery;
mod standoff;
#[cfg(test)]
mod tests;
mod timestamps;
mod verdicts;

pub use figure::Figure;
pub use reaction::BASELINE;
pub use recovery::Recovery;
pub use verdicts::{Standing, Verdict};

use crate::record::{Did, Record, Span};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Saved,
    Whole,
    InOrder,
    Forward,
    Partitions,
    OldDisks,
    NoStall,
    Flat,
    Restorable,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    /// The operation that showed it, if one did.
    pub during: Option<Span>,
    pub what: String,
}

pub struct Findings {
    /// One for each promise, in order.
    pub verdicts: Vec<Verdict>,
    /// One for each fault, in order.
    pub recoveries: Vec<Recovery>,
    /// Why the drill could not be carried to its end.
    pub failures: Vec<String>,
}

pub fn check(record: &Record) -> Findings {
    let mut violations = Vec::new();
    violations.extend(lists::check(record));
    violations.extend(isolation::check(record));
    violations.extend(timestamps::check(record));
    violations.extend(standoff::check(record));
    violations.extend(wrong_answers(record));

    let unrecovered = record.faults.iter().filter_map(|fault| {
        let failure = fault.failure.as_ref()?;
        Some(format!(
            "the cluster did not get over \"{fault}\": {failure}"
        ))
    });
    let mut failures: Vec<_> = unrecovered.collect();
    if record.closing.is_none() {
        failures.push("the database could not be read in the end".into());
    }
    let recoveries = record.faults.iter().map(|it| Recovery::measure(record, it));
    Findings {
        verdicts: verdicts::reach(record, &violations),
        recoveries: recoveries.collect(),
        failures,
    }
}

impl Findings {
    pub fn broken(&self) -> Vec<&'static str> {
        let broken = self
            .verdicts
            .iter()
            .filter(|it| it.standing == Standing::Broken);
        broken.map(|verdict| verdict.promise.name()).collect()
    }

    pub fn missed_targets(&self) -> usize {
        self.recoveries.iter().map(Recovery::missed_targets).sum()
    }
}

/// The answers that are wrong on their face.
fn wrong_answers(record: &Record) -> Vec<Violation> {
    let mut found = Vec::new();
    for wrong in &record.wrong {
        found.push(Promise::Whole.broken(wrong.at.until(wrong.at), wrong.what.clone()));
    }
    for probe in &record.probes {
        if let Did::Read { total: Some(total) } = probe.did
            && total != 0
        {
            let what = format!("a read saw a debit without its credit: the total was {total}");
            found.push(Promise::Whole.broken(probe.span, what));
        }
    }
    for what in record
        .closing
        .iter()
        .flat_map(|it| &it.wrong_in_ledger.examples)
    {
        found.push(Promise::Saved.broken(None, what.clone()));
    }
    for restored in &record.restores {
        let differences = restored
            .expected
            .iter()
            .filter(|it| !restored.found.contains(it));
        let differences = differences.map(|it| format!("the restored table {} differs", it.table));
        let all = differences.chain(restored.wrong_in_ledger.examples.iter().cloned());
        found.extend(all.map(|what| Promise::Restorable.broken(None, what)));
    }
    found
}

impl Promise {
    fn broken(self, during: impl Into<Option<Span>>, what: String) -> Violation {
        Violation {
            promise: self,
            during: during.into(),
            what,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Saved => "Saved",
            Self::Whole => "Whole",
            Self::InOrder => "In order",
            Self::Forward => "Forward",
            Self::Partitions => "Partitions",
            Self::OldDisks => "Old disks",
            Self::NoStall => "No stall",
            Self::Flat => "Flat",
            Self::Restorable => "Backed up",
        }
    }

    pub fn words(self) -> &'static str {
        match self {
            Self::Saved => "An acknowledged transaction survives the loss of any one node.",
            Self::Whole => "A read sees all of exactly the transactions before its snapshot.",
            Self::InOrder => "If A is acknowledged before B starts, B sees A.",
            Self::Forward => "No timestamp goes backwards or repeats.",
            Self::Partitions => "A partition may delay or refuse, never commit inconsistently.",
            Self::OldDisks => "An old or empty disk catches up before it votes or answers.",
            Self::NoStall => "A reader neither skips a prepared row nor waits on its coordinator.",
            Self::Flat => "A read costs the same after many versions as after one.",
            Self::Restorable => "A backup restores exactly what had committed at a moment.",
        }
    }
}
