//! The rules of `verify`. Fed the whole ledger and then every account, they find each posting that
//! is not as its record says, and each balance that is not as the ledger says.

use std::collections::BTreeMap;
use std::fmt;

use indicatif::HumanCount;
use serde::Serialize;

use super::bank::{Bank, OPENING_BALANCE};
use super::traffic::split_id;
use super::{Outcome, Posting, Record, WrongAnswers};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Reconciliation {
    pub right: bool,
    pub accounts: u64,
    /// Rows of the ledger, other than void ones.
    pub postings: u64,
    pub records: usize,
    /// Postings that a record has as acknowledged, found unaltered.
    pub acknowledged: u64,
    /// Postings of runs whose record was not given. They were checked only against the accounts.
    pub unrecorded: u64,
    pub wrong_answers: WrongAnswers,
}

pub struct Reconciler<'a> {
    /// By account, from 1: what the ledger has added to it.
    changes: Vec<i64>,
    seen_accounts: Vec<bool>,
    /// By run: its record, and which of its postings the ledger has shown.
    runs: BTreeMap<i64, (&'a Record, Vec<bool>)>,
    found: Reconciliation,
}

impl<'a> Reconciler<'a> {
    /// Records of other banks are left out.
    pub fn new(bank: Bank, records: &'a [Record]) -> Self {
        let ours = records.iter().filter(|record| record.traffic.bank == bank);
        let unseen = |record: &Record| vec![false; record.outcomes.len()];
        Self {
            changes: vec![0; bank.accounts as usize],
            seen_accounts: vec![false; bank.accounts as usize],
            runs: ours.map(|it| (it.traffic.run, (it, unseen(it)))).collect(),
            found: Reconciliation::default(),
        }
    }

    pub fn posting(&mut self, posting: Posting) {
        let amount = posting.amount();
        if amount == 0 {
            return;
        }
        self.found.postings += 1;
        match posting {
            Posting::Transfer { payer, payee, .. } => {
                self.credit(payer, amount.saturating_neg());
                self.credit(payee, amount);
            }
            Posting::Cash { account, .. } => self.credit(account, amount),
        }
        if let Err(why) = self.compare_with_record(posting) {
            self.wrong(format_args!("{posting:?} is in the ledger, but {why}"));
        }
    }

    /// Takes an account, once all the postings are in.
    pub fn account(&mut self, id: i64, balance: i64) {
        self.found.accounts += 1;
        let Some(index) = self.index_of(id) else {
            return;
        };
        let expected = OPENING_BALANCE.saturating_add(self.changes[index]);
        if std::mem::replace(&mut self.seen_accounts[index], true) {
            self.wrong(format_args!("account {id} appears twice"));
        } else if balance != expected {
            self.wrong(format_args!(
                "account {id} holds {balance}, but by the ledger it holds {expected}"
            ));
        } else if balance < 0 {
            self.wrong(format_args!("account {id} is overdrawn, at {balance}"));
        }
    }

    pub fn finish(mut self) -> Reconciliation {
        let wrong = &mut self.found.wrong_answers;
        for (record, seen) in self.runs.values() {
            for (sequence, (&outcome, seen)) in (0..).zip(record.outcomes.iter().zip(seen)) {
                if outcome == Outcome::Acknowledged && !seen {
                    let lost = record.traffic.posting(sequence);
                    wrong.add(format_args!("{lost:?} was acknowledged, but is missing"));
                }
            }
        }
        for (id, _) in (1u64..).zip(self.seen_accounts).filter(|(_, seen)| !seen) {
            wrong.add(format_args!("account {id} is missing"));
        }
        self.found.right = wrong.count == 0;
        self.found.records = self.runs.len();
        self.found
    }

    fn compare_with_record(&mut self, posting: Posting) -> Result<(), String> {
        let (run, sequence) = split_id(posting.id());
        let Some((record, seen)) = self.runs.get_mut(&run) else {
            self.found.unrecorded += 1;
            return Ok(());
        };
        let outcome = record.outcomes.get(sequence).ok_or("it was never sent")?;
        if std::mem::replace(&mut seen[sequence], true) {
            return Err("not only once".into());
        }
        let sent = record.traffic.posting(sequence as u64);
        if posting != sent {
            return Err(format!("what was sent is {sent:?}"));
        }
        match outcome {
            Outcome::Acknowledged => self.found.acknowledged += 1,
            Outcome::Unknown | Outcome::Wrong => {}
            Outcome::Declined => return Err("it was declined".into()),
            Outcome::Abandoned => return Err("no attempt at it committed".into()),
        }
        Ok(())
    }

    fn credit(&mut self, account: i64, amount: i64) {
        if let Some(index) = self.index_of(account) {
            self.changes[index] = self.changes[index].saturating_add(amount);
        }
    }

    fn index_of(&mut self, account: i64) -> Option<usize> {
        if (1..=self.changes.len() as i64).contains(&account) {
            return Some(account as usize - 1);
        }
        self.wrong(format_args!("account {account} was never opened"));
        None
    }

    fn wrong(&mut self, description: fmt::Arguments<'_>) {
        self.found.wrong_answers.add(description);
    }
}

impl fmt::Display for Reconciliation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [accounts, postings, acknowledged, unrecorded] = [
            self.accounts,
            self.postings,
            self.acknowledged,
            self.unrecorded,
        ]
        .map(HumanCount);
        writeln!(f, "accounts       {accounts} checked against the ledger")?;
        writeln!(f, "ledger         {postings} postings")?;
        writeln!(f, "acknowledged   {acknowledged} found unaltered")?;
        if self.unrecorded > 0 {
            writeln!(
                f,
                "unrecorded     {unrecorded}: their runs' records were not given"
            )?;
        }
        write!(f, "wrong answers  {}", self.wrong_answers)
    }
}

#[cfg(test)]
mod tests;
