//! Lets an UPDATE move rows to keys that others have yet to leave, though routines run between its rows.
//!
//! Such a write sends each row's new keys before the next routine runs, since that must find the
//! indexes whole. PostgreSQL does too, but its rows come in the order of its heap and ours in that of
//! their keys. So here `SET place = place - 1` may come to a key that is still held.
//!
//! That begins a [`Shift`]: the write's new keys wait for its end, as those of any other UPDATE do.
//! Until then its table is in a state that no statement may see. One that could tell fails the write
//! with the duplicate, and no handler within that write catches the error.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::mem;
use std::rc::{Rc, Weak};

use base::{Key, TableId};
use catalog::{Extent, Privileges, Source, Table, Use};
use coordinator::{Change, TxnError, Written};
use planner::{Batch, Link, Plan};
use types::SqlError;

use super::arrivals::Arrivals;
use crate::Failure;
use crate::execute::{Context, Run};

pub struct Shift {
    duplicate: SqlError,
    /// The tables and indexes that lack keys.
    lacking: RefCell<BTreeSet<TableId>>,
    /// All that its statement writes. The change log may be told of those rows only once it has ended.
    targets: Vec<TableId>,
    has_failed: Cell<bool>,
}

/// The new keys of one [`Shift`].
pub(super) struct Shifted {
    table: Rc<Table>,
    shift: Rc<Shift>,
    arrivals: Arrivals,
    /// Those that do not yet fill a batch.
    last: Batch,
}

impl Shift {
    pub fn has_failed(&self) -> bool {
        self.has_failed.get()
    }

    pub fn fail(&self) -> SqlError {
        self.has_failed.set(true);
        self.duplicate.clone()
    }

    /// Whether `plan` could miss a row, or find two with the same unique values.
    pub fn shows_in(&self, plan: &Plan) -> bool {
        let (plan_context, lacking) = (&plan.plan_context, self.lacking.borrow());
        let catalog = &plan_context.catalog;
        let locked = plan_context.locked.iter().map(|it| &it.id);
        if (plan_context.read.iter().chain(locked)).any(|it| lacking.contains(it)) {
            return true;
        }
        plan.permit.needs().uses.iter().any(|need| {
            let Use::Object(oid, Privileges::SELECT, extent) = need.what else {
                return false;
            };
            catalog.table(oid).is_some_and(|named| {
                let is_read = |name: &str| match extent {
                    Extent::Whole => true,
                    Extent::AnyColumn => false,
                    Extent::Column(number) => {
                        (named.columns.iter()).any(|it| it.number == number && it.name == name)
                    }
                };
                let tables = catalog.with_descendants(named);
                (tables.flat_map(|it| shifted_columns(it, &lacking))).any(is_read)
            })
        })
    }
}

/// The names of the columns that decide the keys of those unique indexes which are `lacking`.
fn shifted_columns<'t>(table: &'t Table, lacking: &BTreeSet<TableId>) -> Vec<&'t str> {
    let mut names = Vec::new();
    let indexes = (table.indexes.iter()).filter(|it| it.is_unique() && lacking.contains(&it.id));
    for expr in indexes.flat_map(|it| it.expressions()) {
        expr.each_column(&mut |at| {
            names.push(&*table.columns[at].name);
            if let Source::Generated(value) = &table.columns[at].source {
                value.each_column(&mut |at| names.push(&*table.columns[at].name));
            }
        });
    }
    names
}

impl Run {
    /// The shifts that began after its reader was made, and so do not show in that.
    pub(in crate::execute) fn unseen_shifts(&self) -> Vec<Weak<Shift>> {
        let own = &self.after_statement.borrow().shifted;
        let own = own.iter().map(|it| Rc::downgrade(&it.shift));
        own.chain(self.callers_shifts.iter().cloned()).collect()
    }
}

impl Context<'_> {
    pub(super) fn is_shifting(&self, table: &Table) -> bool {
        (self.run.after_statement.borrow().shifted.iter()).any(|it| it.table.id == table.id)
    }

    fn take_shifted(&self, table: &Table) -> Option<Shifted> {
        let all = &mut self.run.after_statement.borrow_mut().shifted;
        Some(all.remove(all.iter().position(|it| it.table.id == table.id)?))
    }

    /// Sends the `arrivals` of rows that have left their old keys, unless they must wait.
    pub(super) async fn arrive(&self, table: &Rc<Table>, arrivals: Batch) -> Result<(), Failure> {
        // Nothing else of the statement runs meanwhile, since it goes row by row.
        let mut shifted = match self.take_shifted(table) {
            Some(shifted) => shifted,
            None => match self.first_held(&arrivals).await? {
                Some(key) => self.begin_shift(table, key),
                None => return self.send(table, arrivals).await.map(drop),
            },
        };
        let stores = arrivals.changes().map(|(key, _)| key.table());
        shifted.shift.lacking.borrow_mut().extend(stores);
        if arrivals.is_full(self.batch_rows()) {
            shifted.arrivals.push(self, arrivals).await?;
        } else {
            shifted.last.append(arrivals);
        }
        if shifted.last.is_full(self.batch_rows()) {
            (shifted.arrivals.push(self, mem::take(&mut shifted.last))).await?;
        }
        self.run.after_statement.borrow_mut().shifted.push(shifted);
        Ok(())
    }

    /// For the end of a write to `table`.
    pub(super) async fn end_shift(&self, table: &Rc<Table>) -> Result<(), Failure> {
        let Some(mut shifted) = self.take_shifted(table) else {
            return Ok(());
        };
        drop(shifted.shift);
        self.send(table, shifted.last).await?;
        while let Some(batch) = shifted.arrivals.pop(self).await? {
            self.send(table, batch).await?;
        }
        Ok(())
    }

    /// A key at which `arrivals` would now meet a duplicate. They are judged when they are sent, so
    /// this read is no part of the read set.
    async fn first_held(&self, arrivals: &Batch) -> Result<Option<Key>, Failure> {
        let inserts = (arrivals.changes()).filter(|it| matches!(it.1, Change::Insert(_)));
        let keys = Vec::from_iter(inserts.map(|(key, _)| key.clone()));
        let reader = self.txn().await.live()?.reader().untracked();
        let rows = reader.get(&keys).await?;
        for (key, _) in keys.into_iter().zip(rows).filter(|it| it.1.is_some()) {
            // Another transaction may have freed it since the snapshot, or be about to.
            let lock = vec![(key.clone(), Change::KEY_SHARE)];
            if self.make(lock).await? != [Written::Unmatched] {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    fn begin_shift(&self, table: &Rc<Table>, held: Key) -> Shifted {
        let session_state = self.session_state;
        let mut duplicate = self.failure_in(table, TxnError::Duplicate(held)).error;
        let role = (self.run.calling_role.get()).unwrap_or(session_state.variables.actor().current);
        session_state.hide_from(role, &mut duplicate);
        let shift = Rc::new(Shift {
            duplicate,
            lacking: RefCell::default(),
            targets: self.run.plan_context.targets.clone(),
            has_failed: Cell::default(),
        });
        session_state.watches.borrow_mut().note_shift(&shift);
        Shifted {
            table: table.clone(),
            shift,
            arrivals: Arrivals::default(),
            last: Batch::default(),
        }
    }

    /// Fails if a statement around this one is shifting keys, so that this may not write `table`, or
    /// look for the parents of `links`.
    pub(super) fn refuse_amid_shifts(
        &self,
        table: &Rc<Table>,
        links: &[Link],
    ) -> Result<(), SqlError> {
        for shift in self.session_state.watches.borrow().shifts() {
            let own = &self.run.after_statement.borrow().shifted;
            let lacks = |it: &Link| shift.lacking.borrow().contains(&it.parent_key.table());
            let mut tables = self.run.catalog.with_descendants(table);
            if !own.iter().any(|it| Rc::ptr_eq(&it.shift, &shift))
                && (tables.any(|it| shift.targets.contains(&it.id)) || links.iter().any(lacks))
            {
                return Err(shift.fail());
            }
        }
        Ok(())
    }
}
