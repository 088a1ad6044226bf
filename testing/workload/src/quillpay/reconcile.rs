//! The rules of `verify`. Fed the whole ledger and then every account, they find each posting that
//! is not as its record says, and each entry and balance that is not as the ledger says.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use indicatif::HumanCount;
use serde::Serialize;

use super::bank::{Bank, OPENING_BALANCE};
use super::traffic::split_id;
use super::transfer::Shown;
use super::{Outcome, Posting, Record, Style, WrongAnswers};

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
    /// Rows of `entries`.
    pub entries: u64,
    /// Balances that transfers were shown, and that a record kept.
    pub returned_balances: u64,
    pub wrong_answers: WrongAnswers,
}

/// The rows of one posting that the database has shown.
#[derive(Clone, Copy, Default)]
struct Seen {
    posting: bool,
    debit_entry: bool,
    credit_entry: bool,
    notices: u8,
}

/// All that the ledger has taken from an account, as a negative sum, and all that it has added.
#[derive(Clone, Copy, Default)]
struct Turnover {
    debits: i64,
    credits: i64,
}

impl Turnover {
    fn add(&mut self, amount: i64) {
        self.debits = self.debits.saturating_add(amount.min(0));
        self.credits = self.credits.saturating_add(amount.max(0));
    }

    /// Whether the balance lies between those that the account's other postings could have left,
    /// in any order. If it has had no others, only one balance does.
    fn allows(self, shown: Shown) -> bool {
        let lowest = self.debits.saturating_add(shown.change.max(0));
        let highest = self.credits.saturating_add(shown.change.min(0));
        (lowest..=highest).contains(&shown.balance.saturating_sub(OPENING_BALANCE))
    }
}

pub struct Reconciler<'a> {
    /// By account, from 1: what the ledger has added to it.
    changes: Vec<i64>,
    seen_accounts: Vec<bool>,
    /// By run: its record, and which of its postings the ledger has shown.
    runs: BTreeMap<i64, (&'a Record, Vec<Seen>)>,
    /// Of each account for which a record has a returned balance.
    turnovers: HashMap<i64, Turnover>,
    sum_of_entries: i64,
    sum_of_notices: i64,
    found: Reconciliation,
}

impl<'a> Reconciler<'a> {
    /// Records of other banks are left out.
    pub fn new(bank: Bank, records: &'a [Record]) -> Self {
        let ours = records.iter().filter(|record| record.traffic.bank == bank);
        let unseen = |record: &Record| vec![Seen::default(); record.outcomes.len()];
        let shown = ours.clone().flat_map(|record| &record.shown);
        Self {
            changes: vec![0; bank.accounts as usize],
            seen_accounts: vec![false; bank.accounts as usize],
            turnovers: shown.map(|it| (it.account, Turnover::default())).collect(),
            sum_of_entries: 0,
            sum_of_notices: 0,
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

    /// Takes a row of the outbox.
    pub fn notice(&mut self, transfer: i64, amount: i64) {
        self.sum_of_notices = self.sum_of_notices.saturating_add(amount);
        let (run, sequence) = split_id(transfer);
        match self
            .runs
            .get_mut(&run)
            .map(|(_, seen)| seen.get_mut(sequence))
        {
            Some(Some(seen)) => seen.notices = seen.notices.saturating_add(1),
            Some(None) => self.wrong(format_args!(
                "transfer {transfer} has a notice, but was never sent"
            )),
            None => {}
        }
    }

    /// Takes the shared total, once all of the outbox is in.
    pub fn turnover(&mut self, total: i64) {
        let expected = self.sum_of_notices;
        if total != expected {
            self.wrong(format_args!(
                "the turnover is {total}, but by the outbox it is {expected}"
            ));
        }
    }

    /// Takes a row of `entries`, once all the postings are in.
    pub fn entry(&mut self, transfer: i64, account: i64, amount: i64) {
        self.found.entries += 1;
        self.sum_of_entries = self.sum_of_entries.saturating_add(amount);
        if let Err(why) = self.compare_entry_with_record(transfer, (account, amount)) {
            self.wrong(format_args!(
                "transfer {transfer} has an entry of {amount} for account {account}, but {why}"
            ));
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
                let has_both = seen.debit_entry && seen.credit_entry;
                if seen.posting && !has_both && entries_of(record, sequence).is_some() {
                    let posting = record.traffic.posting(sequence);
                    wrong.add(format_args!("{posting:?} lacks an entry"));
                }
                let is_noticed = seen.posting
                    && record.traffic.mix.style(sequence as usize) == Style::Wallet
                    && entries_of(record, sequence).is_some();
                if seen.notices != u8::from(is_noticed) {
                    let posting = record.traffic.posting(sequence);
                    wrong.add(format_args!("{posting:?} has {} notices", seen.notices));
                }
                if outcome == Outcome::Acknowledged && !seen.posting {
                    let lost = record.traffic.posting(sequence);
                    wrong.add(format_args!("{lost:?} was acknowledged, but is missing"));
                }
            }
            self.found.returned_balances += record.shown.len() as u64;
            for shown in &record.shown {
                if !self.turnovers[&shown.account].allows(*shown) {
                    wrong.add(format_args!("no order of the ledger gives {shown:?}"));
                }
            }
        }
        if self.sum_of_entries != 0 {
            wrong.add(format_args!(
                "the entries add up to {}",
                self.sum_of_entries
            ));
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
        if std::mem::replace(&mut seen[sequence].posting, true) {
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

    fn compare_entry_with_record(
        &mut self,
        id: i64,
        entry: (i64, i64),
    ) -> Result<(), &'static str> {
        let (run, sequence) = split_id(id);
        let Some((record, seen)) = self.runs.get_mut(&run) else {
            return Ok(());
        };
        let seen = seen.get_mut(sequence).filter(|seen| seen.posting);
        let seen = seen.ok_or("is not in the ledger")?;
        let was_seen = match entries_of(record, sequence as u64) {
            Some([debit, _]) if entry == debit => &mut seen.debit_entry,
            Some([_, credit]) if entry == credit => &mut seen.credit_entry,
            _ => return Err("no such entry was sent"),
        };
        match std::mem::replace(was_seen, true) {
            true => Err("not only once"),
            false => Ok(()),
        }
    }

    fn credit(&mut self, account: i64, amount: i64) {
        if let Some(turnover) = self.turnovers.get_mut(&account) {
            turnover.add(amount);
        }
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

/// The account and amount of the debit and of the credit, if the posting was sent with entries.
fn entries_of(record: &Record, sequence: u64) -> Option<[(i64, i64); 2]> {
    let has_entries = matches!(
        record.traffic.mix.style(sequence as usize),
        Style::Ledger | Style::Wallet | Style::LedgerCached
    );
    match has_entries.then(|| record.traffic.posting(sequence))? {
        Posting::Transfer {
            payer,
            payee,
            amount,
            ..
        } => Some([(payer, -amount), (payee, amount)]),
        Posting::Cash { .. } => None,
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
        if self.entries > 0 {
            let entries = HumanCount(self.entries);
            writeln!(f, "entries        {entries} checked against the ledger")?;
        }
        if self.returned_balances > 0 {
            let balances = HumanCount(self.returned_balances);
            writeln!(
                f,
                "returned       {balances} balances checked against the ledger"
            )?;
        }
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
