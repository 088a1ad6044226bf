//! A drill's record: a folder with files of JSON lines.
//!
//! `clients.jsonl` holds an [`Entry`] for everything that clients were told. `faults.jsonl` holds
//! each [`Fault`], and is written by whoever caused them. `backup.jsonl` says what was [`Restored`], if anything was.

mod fault;
mod lines;
mod time;

use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use workload::quillpay::WrongAnswers;

pub use fault::{Fault, Harm, Reaction, Standoff, Victim};
pub use lines::Lines;
pub use time::{Clock, Moment, Span};

pub const CLIENTS_FILE: &str = "clients.jsonl";
pub const FAULTS_FILE: &str = "faults.jsonl";
pub const BACKUP_FILE: &str = "backup.jsonl";

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Opening(Opening),
    Transaction(Transaction),
    Stamp(Stamp),
    Probe(Probe),
    Tick(Tick),
    Wrong(Wrong),
    Closing(Closing),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opening {
    /// Other entries name a coordinator by its place here.
    pub coordinators: Vec<String>,
    pub shards: Vec<u32>,
    /// The load, in words.
    pub load: String,
}

/// A transaction that reads lists and appends to them. No element is appended twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub span: Span,
    pub coordinator: usize,
    /// Reads are kept only if it committed.
    pub steps: Vec<Step>,
    pub ending: Ending,
    pub snapshot: Option<u64>,
    pub commit: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Append { list: i64, element: i64 },
    Read { list: i64, elements: Vec<i64> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Committed,
    Refused,
    Unknown,
}

/// An answer of `ledgerline.now()`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub span: Span,
    pub timestamp: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub span: Span,
    pub coordinator: usize,
    pub did: Did,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Did {
    /// One attempt, which committed on this shard.
    Commit { shard: u32 },
    /// Summed the pairs of rows that every coordinator keeps moving money between, retries
    /// included. The total must be zero. It is absent if the recording ended first.
    Read { total: Option<i64> },
    /// Updated the pair that another coordinator keeps busy, retries included.
    Contend,
}

/// What the Quillpay load did in a fraction of a second, and the errors that any client saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub span: Span,
    pub commits: u64,
    pub audits: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub errors: Vec<Errors>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errors {
    pub coordinator: usize,
    /// A SQLSTATE, [`BROKEN`] or [`SILENT`].
    pub code: String,
    pub count: u64,
}

pub const BROKEN: &str = "broken connection";
pub const SILENT: &str = "no answer";
/// A 40001 that is no conflict: something in the cluster ended the transaction.
pub const INTERRUPTED: &str = "40001 (outage)";

/// An answer that no history could explain, such as a row that has vanished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wrong {
    pub at: Moment,
    pub what: String,
}

/// What the database held once the load had stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Closing {
    pub span: Span,
    /// Every list, in order of key from zero.
    pub lists: Vec<Vec<i64>>,
    /// Acknowledged postings that the ledger holds unaltered.
    pub postings: u64,
    pub wrong_in_ledger: WrongAnswers,
    pub wear: Wear,
}

/// What the database held at one moment under load, and what a backup gave back for that moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restored {
    pub expected: Vec<TableSum>,
    pub found: Vec<TableSum>,
    pub wrong_in_ledger: WrongAnswers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSum {
    pub table: String,
    pub rows: i64,
    pub hash: i64,
}

/// The median cost of reading a row with many versions, and a row of its shard with one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Wear {
    pub versions: u64,
    pub worn_ms: f64,
    pub fresh_ms: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub opening: Opening,
    pub transactions: Vec<Transaction>,
    pub stamps: Vec<Stamp>,
    pub probes: Vec<Probe>,
    pub ticks: Vec<Tick>,
    pub wrong: Vec<Wrong>,
    /// Absent if the cluster could not be read at the end.
    pub closing: Option<Closing>,
    pub faults: Vec<Fault>,
    pub restores: Vec<Restored>,
}

impl Record {
    pub fn read(folder: &Path) -> anyhow::Result<Self> {
        let mut record = Self::default();
        for entry in lines::read(&folder.join(CLIENTS_FILE))? {
            match entry {
                Entry::Opening(opening) => record.opening = opening,
                Entry::Transaction(transaction) => record.transactions.push(transaction),
                Entry::Stamp(stamp) => record.stamps.push(stamp),
                Entry::Probe(probe) => record.probes.push(probe),
                Entry::Tick(tick) => record.ticks.push(tick),
                Entry::Wrong(wrong) => record.wrong.push(wrong),
                Entry::Closing(closing) => record.closing = Some(closing),
            }
        }
        record.ticks.first().context("nothing was recorded")?;
        let faults = folder.join(FAULTS_FILE);
        if faults.exists() {
            record.faults = lines::read(&faults)?;
            record.faults.sort_by_key(|fault| fault.began);
        }
        if folder.join(BACKUP_FILE).exists() {
            record.restores = lines::read(&folder.join(BACKUP_FILE))?;
        }
        Ok(record)
    }

    /// When the load ran.
    pub fn span(&self) -> Span {
        match (self.ticks.first(), self.ticks.last()) {
            (Some(first), Some(last)) => first.span.began.until(last.span.ended),
            _ => Span::default(),
        }
    }

    /// Whether `fault` struck this coordinator itself, or shut it in with the node that it struck.
    pub fn strikes(&self, fault: &Fault, coordinator: usize) -> bool {
        let address = self.opening.coordinators.get(coordinator);
        address.is_some_and(|address| fault.coordinators.contains(address))
    }

    /// The probes that were under way at some time in `span`.
    pub fn probes_during(&self, span: Span) -> impl Iterator<Item = &Probe> {
        self.probes.iter().filter(move |it| it.span.overlaps(span))
    }

    /// The intervals between one commit on `shard` and the next, from the start to the end.
    pub fn gaps(&self, shard: u32) -> Vec<Span> {
        let whole = self.span();
        let commits = self
            .probes
            .iter()
            .filter(|it| it.did == Did::Commit { shard });
        let mut moments: Vec<_> = commits.map(|probe| probe.span.ended).collect();
        moments.extend([whole.began, whole.ended]);
        moments.sort();
        moments.windows(2).map(|it| it[0].until(it[1])).collect()
    }
}

impl Closing {
    /// The last read of all the lists.
    pub fn as_transaction(&self) -> Transaction {
        let lists = (0..).zip(self.lists.iter().cloned());
        let reads = lists.map(|(list, elements)| Step::Read { list, elements });
        Transaction {
            span: self.span,
            coordinator: 0,
            steps: reads.collect(),
            ending: Ending::Committed,
            snapshot: None,
            commit: None,
        }
    }
}

impl Transaction {
    /// Each list that it read, with what it saw.
    pub fn reads(&self) -> impl Iterator<Item = (i64, &[i64])> {
        self.steps.iter().filter_map(|step| match step {
            Step::Read { list, elements } => Some((*list, &elements[..])),
            Step::Append { .. } => None,
        })
    }

    /// Each list that it appends to, with the element.
    pub fn appends(&self) -> impl Iterator<Item = (i64, i64)> {
        self.steps.iter().filter_map(|step| match *step {
            Step::Append { list, element } => Some((list, element)),
            Step::Read { .. } => None,
        })
    }
}
