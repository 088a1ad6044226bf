//! What one run was told about each of its postings: a byte for each, in sequence, and a sample of
//! the balances that were returned.

use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::traffic::Traffic;
use super::transfer::Shown;

/// Changes whenever the encoding does, or the way that [`Traffic`] draws postings.
const HEADER: &[u8] = b"quillpay record 2\n";
const EXTENSION: &str = "record";

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It succeeded. A posting must be in the ledger.
    Acknowledged,
    /// The payer lacked the funds. It must not be in the ledger.
    Declined,
    /// The run ended before it could get through. It must not be in the ledger.
    Abandoned,
    /// The run ended while it was in doubt. It may be in the ledger.
    Unknown,
    /// The database gave an answer that cannot be right.
    Wrong,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub(super) traffic: Traffic,
    pub(super) outcomes: Vec<Outcome>,
    pub(super) shown: Vec<Shown>,
}

impl Record {
    pub(super) fn new(traffic: Traffic) -> Self {
        Self {
            traffic,
            outcomes: Vec::new(),
            shown: Vec::new(),
        }
    }

    pub(super) fn set(&mut self, sequence: usize, outcome: Outcome) {
        if sequence >= self.outcomes.len() {
            self.outcomes.resize(sequence + 1, Outcome::Abandoned);
        }
        self.outcomes[sequence] = outcome;
    }

    /// Writes the record into `folder`, under a name that no other run has.
    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        let Traffic { bank, run, .. } = self.traffic;
        let path = folder.join(format!("{:016x}-{run}.{EXTENSION}", bank.id));
        let bytes = postcard::to_extend(self, HEADER.to_vec())?;
        fs::write(&path, bytes).with_context(|| format!("writing {}", path.display()))
    }

    /// Reads every record in `folder`, and in the folders below it.
    pub fn read_all(folder: &Path) -> anyhow::Result<Vec<Self>> {
        let reading = |path: &Path| format!("reading {}", path.display());
        let mut records = Vec::new();
        for entry in fs::read_dir(folder).with_context(|| reading(folder))? {
            let entry = entry?;
            let path = entry.path();
            if entry.file_type()?.is_dir() {
                records.extend(Self::read_all(&path)?);
            } else if path.extension() == Some(EXTENSION.as_ref()) {
                records.push(Self::read(&path).with_context(|| reading(&path))?);
            }
        }
        Ok(records)
    }

    fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(path)?;
        let body = bytes.strip_prefix(HEADER);
        let body = body.context("this is not a record that this version wrote")?;
        postcard::from_bytes(body).context("the record is damaged")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quillpay::bank::Bank;
    use crate::quillpay::{Mix, Skew};

    #[test]
    fn a_record_survives_the_disk_and_a_truncated_one_is_refused() {
        let mut record = Record::new(Traffic {
            bank: Bank { id: 7, accounts: 9 },
            run: 1,
            skew: Skew::Zipf { exponent: 0.99 },
            mix: Mix::WHOLE,
        });
        record.set(2, Outcome::Acknowledged);
        record.set(0, Outcome::Declined);
        let folder = tempfile::tempdir().unwrap();
        record.save(folder.path()).unwrap();
        assert_eq!(Record::read_all(folder.path()).unwrap(), [record]);

        let path = folder.path().join("0000000000000007-1.record");
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        assert!(Record::read_all(folder.path()).is_err());
    }
}
