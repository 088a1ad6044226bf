//! Where in a log a [series of rewrites](Record::Rewrites) is given, and what was written after it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::Oid;
use types::{SqlError, row};

use crate::freed::FreedValues;
use crate::{Early, Record};

/// Records are known here by their numbers in the log.
#[derive(Clone)]
pub struct Series {
    pub table: Oid,
    /// How many accounts of it have yet to be replayed.
    pub accounts: usize,
    /// Whether it is [given early](Early) or never, and not where the log has it.
    pub is_early: bool,
    pub writes: LaterWrites,
    last_account: u64,
    last_update: u64,
    /// The last update that took a value out of each column. To fill a null frees none.
    last_changes: BTreeMap<usize, u64>,
    /// The last write that is no update, or else the first account.
    last_other: u64,
}

/// What a transaction's writes did to a table after the last account of some rewrites of it.
#[derive(Clone, Default)]
pub struct LaterWrites {
    /// The columns in which any update made a difference.
    pub updated: BTreeSet<usize>,
    pub has_inserts: bool,
    pub has_deletes: bool,
    /// Whether the log lacks the rows of any.
    pub has_others: bool,
    /// What they give up, and what that account and later ones do.
    pub freed: Rc<FreedValues>,
}

impl Series {
    pub fn new(table: Oid, number: u64) -> Self {
        Self {
            table,
            accounts: 0,
            is_early: false,
            writes: LaterWrites::default(),
            last_account: number,
            last_update: 0,
            last_changes: BTreeMap::new(),
            last_other: number,
        }
    }

    pub fn add_account(&mut self, number: u64) {
        self.accounts += 1;
        (self.last_account, self.writes) = (number, LaterWrites::default());
    }

    /// For each record after its first account's header.
    pub fn add(&mut self, number: u64, record: &Record) -> Result<(), SqlError> {
        if let Record::Row {
            table,
            old: Some(old),
            new,
            ..
        } = record
            && *table == self.table
        {
            Rc::make_mut(&mut self.writes.freed).add(old, new.as_deref())?;
        }
        match record.changed_tables().contains(&self.table) {
            true => self.add_write(number, record),
            false => Ok(()),
        }
    }

    fn add_write(&mut self, number: u64, record: &Record) -> Result<(), SqlError> {
        match record {
            Record::Row {
                old: Some(old),
                new: Some(new),
                ..
            } => return self.add_update(number, old, new),
            Record::Row { old: None, .. } => self.writes.has_inserts = true,
            Record::Row { new: None, .. } => self.writes.has_deletes = true,
            _ => self.writes.has_others = true,
        }
        self.last_other = number;
        Ok(())
    }

    fn add_update(&mut self, number: u64, old: &[u8], new: &[u8]) -> Result<(), SqlError> {
        let (old, new) = (row::decode(old)?, row::decode(new)?);
        for at in 0..old.len().max(new.len()) {
            if !(old.get(at).zip(new.get(at))).is_some_and(|(old, new)| old.is_identical(new)) {
                self.writes.updated.insert(at);
                if old.get(at).is_some_and(|it| !it.is_null()) {
                    self.last_changes.insert(at, number);
                }
            }
        }
        self.last_update = number;
        Ok(())
    }

    /// The record before which to give an `early` account of this series, if that can help.
    pub fn place_for(&self, early: &Early) -> Option<u64> {
        let changes = early
            .ordered_by
            .iter()
            .filter_map(|at| self.last_changes.get(at));
        let barrier = changes.copied().fold(self.last_other, u64::max);
        match early.precedes_original {
            true => (barrier <= self.last_account).then_some(self.last_account),
            false => (barrier < self.last_update).then_some(barrier + 1),
        }
    }
}
