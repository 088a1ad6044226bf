//! For each promise: what broke it, or else how hard it was tried.

use std::time::Duration;

use indicatif::HumanCount;

use super::{Promise, Violation, timestamps};
use crate::record::{Did, Ending, Fault, Harm, Record, Transaction, Victim, Wear};

/// With fewer versions, a read that waded through them all might not show it.
const MIN_VERSIONS: u64 = 2000;
const MAX_WORN_TO_FRESH: f64 = 2.0;
/// A read that outlasts so long an absence of a coordinator was waiting for it, on any machine.
const MIN_STALL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Kept,
    Broken,
    /// Nothing broke it, but nothing in this run could have.
    Untested,
}

#[derive(Clone, Debug)]
pub struct Verdict {
    pub promise: Promise,
    pub standing: Standing,
    pub evidence: String,
    pub violations: Vec<Violation>,
}

struct Court<'a> {
    record: &'a Record,
    violations: &'a [Violation],
}

pub fn reach(record: &Record, violations: &[Violation]) -> Vec<Verdict> {
    let court = Court { record, violations };
    vec![
        court.saved(),
        court.whole(),
        court.in_order(),
        court.forward(),
        court.partitions(),
        court.old_disks(),
        court.no_stall(),
        court.flat(),
        court.restorable(),
    ]
}

impl Court<'_> {
    fn saved(&self) -> Verdict {
        let losses = self.faults(|fault| {
            let is_lost = fault.harm.is_kill() || fault.harm.is_to_disk();
            is_lost && fault.victim != Victim::Coordinator
        });
        let Some(closing) = &self.record.closing else {
            return self.verdict(Promise::Saved, &[0], "there was no last read".into());
        };
        let transactions = self.record.transactions.iter();
        let committed = transactions.filter(|it| it.ending == Ending::Committed);
        let appends = committed.flat_map(|it| it.appends()).count();
        let evidence = format!(
            "{} and {} acknowledged, and looked for after {}",
            several(closing.postings as usize, "posting"),
            several(appends, "append"),
            several(losses.len(), "node failure"),
        );
        self.verdict(Promise::Saved, &[appends, losses.len()], evidence)
    }

    fn whole(&self) -> Verdict {
        let audits: u64 = self.record.ticks.iter().map(|tick| tick.audits).sum();
        let probes = self.record.probes.iter();
        let sums = probes.filter(|it| matches!(it.did, Did::Read { total: Some(_) }));
        let (sums, reads) = (sums.count(), self.list_reads());
        let evidence = format!(
            "{}, {} of busy rows, {} held against commit timestamps, {} searched for anomalies",
            several(audits as usize, "audit"),
            several(sums, "sum"),
            several(reads, "list read"),
            several(self.record.transactions.len(), "transaction"),
        );
        self.verdict(Promise::Whole, &[sums, reads], evidence)
    }

    fn in_order(&self) -> Verdict {
        let reads = self.list_reads();
        let evidence = format!(
            "{} through {} held against every append acknowledged before",
            several(reads, "list read"),
            several(self.record.opening.coordinators.len(), "coordinator"),
        );
        self.verdict(Promise::InOrder, &[reads], evidence)
    }

    fn forward(&self) -> Verdict {
        let timestamps = timestamps::all(self.record).len();
        let failovers = self.faults(|fault| {
            matches!(fault.victim, Victim::Primary | Victim::Region | Victim::All)
                && fault.harm != Harm::Overload
                && fault.harm != Harm::CutLink
        });
        let evidence = format!(
            "{} compared, across {} of the primary",
            several(timestamps, "timestamp"),
            several(failovers.len(), "failure"),
        );
        self.verdict(Promise::Forward, &[timestamps, failovers.len()], evidence)
    }

    fn partitions(&self) -> Verdict {
        let partitions = self.faults(|fault| fault.harm.is_partition());
        let endings = self.endings_during(&partitions);
        let ended = |ending| HumanCount(endings.iter().filter(|it| **it == ending).count() as u64);
        let evidence = format!(
            "{}, in which {} list transactions committed, {} were refused and {} left in doubt",
            several(partitions.len(), "partition"),
            ended(Ending::Committed),
            ended(Ending::Refused),
            ended(Ending::Unknown),
        );
        self.verdict(Promise::Partitions, &[endings.len()], evidence)
            .with(self.violations_during(&partitions, Promise::Partitions))
    }

    fn old_disks(&self) -> Verdict {
        let disks = self.faults(|fault| fault.harm.is_to_disk());
        let standoffs = disks.iter().filter(|it| it.standoff.is_some()).count();
        let transactions = self.endings_during(&disks).len();
        let evidence = format!(
            "{} emptied, damaged or put back, under {}; {} had to wait and say why",
            several(disks.len(), "disk"),
            several(transactions, "list transaction"),
            several(standoffs, "group"),
        );
        self.verdict(Promise::OldDisks, &[transactions], evidence)
            .with(self.violations_during(&disks, Promise::OldDisks))
    }

    fn no_stall(&self) -> Verdict {
        let losses = self.faults(|fault| {
            fault.victim == Victim::Coordinator && !fault.harm.is_planned() && !fault.harm.is_grey()
        });
        let (mut reads, mut longest, mut stalls) = (0, Duration::ZERO, Vec::new());
        for fault in &losses {
            let absence = fault.began.until(fault.ended);
            let probes = self.record.probes_during(absence);
            let others = probes.filter(|it| !self.record.strikes(fault, it.coordinator));
            for read in others.filter(|it| matches!(it.did, Did::Read { .. })) {
                reads += 1;
                longest = longest.max(read.span.length());
                let could_wait = read.span.began.until(absence.ended).length();
                if read.span.ended >= absence.ended && could_wait >= MIN_STALL {
                    let what =
                        format!("a read waited {could_wait:.1?} for a coordinator to return");
                    stalls.push(Promise::NoStall.broken(read.span, what));
                }
            }
        }
        let evidence = format!(
            "{} of rows that {} had been writing; the longest took {} ms",
            several(reads, "read"),
            several(losses.len(), "lost coordinator"),
            longest.as_millis(),
        );
        self.verdict(Promise::NoStall, &[reads], evidence)
            .with(stalls)
            .with(self.violations_during(&losses, Promise::NoStall))
    }

    fn flat(&self) -> Verdict {
        let closing = self.record.closing.as_ref();
        let Wear {
            versions,
            worn_ms,
            fresh_ms,
        } = closing.map(|closing| closing.wear).unwrap_or_default();
        let evidence = format!(
            "a row with {} reads in {worn_ms:.2} ms, and a fresh one in {fresh_ms:.2} ms",
            several(versions as usize, "version"),
        );
        let is_worn = versions >= MIN_VERSIONS;
        let is_slow = is_worn && worn_ms > fresh_ms * MAX_WORN_TO_FRESH;
        let slow = is_slow.then(|| Promise::Flat.broken(None, evidence.clone()));
        self.verdict(Promise::Flat, &[is_worn.into()], evidence)
            .with(slow)
    }

    fn restorable(&self) -> Verdict {
        let tables = Vec::from_iter(self.record.restores.iter().flat_map(|it| &it.expected));
        let (rows, faults) = (
            tables.iter().map(|it| it.rows as usize).sum(),
            self.record.faults.len(),
        );
        let evidence = format!(
            "{} of {} restored into a second cluster, after {}",
            several(rows, "row"),
            several(tables.len(), "table"),
            several(faults, "fault"),
        );
        self.verdict(Promise::Restorable, &[rows, faults], evidence)
    }

    /// The promise was tested only if each of the counts that it `needs` is above zero.
    fn verdict(&self, promise: Promise, needs: &[usize], evidence: String) -> Verdict {
        let verdict = Verdict {
            promise,
            standing: if needs.contains(&0) {
                Standing::Untested
            } else {
                Standing::Kept
            },
            evidence,
            violations: Vec::new(),
        };
        verdict.with(
            self.violations
                .iter()
                .filter(|it| it.promise == promise)
                .cloned(),
        )
    }

    fn faults(&self, is_chosen: impl Fn(&Fault) -> bool) -> Vec<&Fault> {
        self.record
            .faults
            .iter()
            .filter(|it| is_chosen(it))
            .collect()
    }

    fn list_reads(&self) -> usize {
        self.record
            .transactions
            .iter()
            .flat_map(Transaction::reads)
            .count()
    }

    fn endings_during(&self, faults: &[&Fault]) -> Vec<Ending> {
        let all = self.record.transactions.iter();
        let during = all.filter(|it| faults.iter().any(|fault| fault.span().overlaps(it.span)));
        during.map(|transaction| transaction.ending).collect()
    }

    /// A promise about a kind of fault is broken by whatever else breaks during such a fault.
    fn violations_during(&self, faults: &[&Fault], promise: Promise) -> Vec<Violation> {
        let is_during = |span| faults.iter().any(|fault| fault.span().overlaps(span));
        let others = self.violations.iter().filter(|it| it.promise != promise);
        let during = others.filter(|it| it.during.is_some_and(is_during));
        during.cloned().collect()
    }
}

impl Verdict {
    fn with(mut self, violations: impl IntoIterator<Item = Violation>) -> Self {
        self.violations.extend(violations);
        if !self.violations.is_empty() {
            self.standing = Standing::Broken;
        }
        self
    }
}

fn several(count: usize, noun: &str) -> String {
    let plural = if count == 1 { "" } else { "s" };
    format!("{} {noun}{plural}", HumanCount(count as u64))
}
