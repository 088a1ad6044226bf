//! The rows that a statement has locked, for its other parts to read or lock again without a trip.
//!
//! `DELETE FROM jobs WHERE id IN (SELECT ... FOR UPDATE SKIP LOCKED)` comes to each row three times.
//! A statement that reads is given a lock only if the row is as its snapshot shows it. So the first
//! answer stands for the others, until the statement writes.

use std::cell::RefCell;

use base::{HashMap, Key};
use bytes::Bytes;
use coordinator::{Mode, Written};

use super::Context;

/// Rows that are locked after so many bytes of them are not kept.
const MAX_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct LockedRows(RefCell<State>);

#[derive(Default)]
struct State {
    rows: HashMap<Key, (Mode, Bytes)>,
    bytes: usize,
    has_written: bool,
}

impl LockedRows {
    /// The row at each of `keys`, if all are held in at least this mode.
    pub fn get(&self, keys: &[Key], mode: Mode) -> Option<Vec<Bytes>> {
        let rows = &self.0.borrow().rows;
        let row = |key| Some(rows.get(key).filter(|(held, _)| *held >= mode)?.1.clone());
        (!rows.is_empty()).then(|| keys.iter().map(row).collect())?
    }

    pub fn note_write(&self) {
        let state = &mut *self.0.borrow_mut();
        state.rows.clear();
        state.has_written = true;
    }
}

impl Context<'_> {
    pub(super) fn note_locked_rows(&self, keys: &[Key], mode: Mode, answers: &[Written]) {
        let (plan_context, kept) = (&self.run.plan_context, &self.run.kept);
        let state = &mut *kept.locked_rows.0.borrow_mut();
        let has_one_part =
            plan_context.subqueries.is_empty() && plan_context.common_tables.is_empty();
        // A routine may write, and so may a cursor's transaction between two fetches.
        let may_go_stale = plan_context.reentry.happens || kept.watch.is_some();
        if has_one_part || may_go_stale || state.has_written || mode == Mode::KeyShare {
            return;
        }
        for (key, answer) in keys.iter().zip(answers) {
            if let Written::Locked(Some(row)) = answer {
                state.bytes += size_of::<(Key, Mode, Bytes)>() + key.as_bytes().len() + row.len();
                if state.bytes <= MAX_BYTES {
                    // A copy, so that it does not keep the whole frame in which it came.
                    (state.rows).insert(key.clone(), (mode, Bytes::copy_from_slice(row)));
                }
            }
        }
    }
}
