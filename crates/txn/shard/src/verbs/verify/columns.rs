//! Passes over a row whose changes, committed or prepared, are all to columns that were not read.

use base::Key;
use protocol::{Caller, Effect, Found, InDoubtRow};
use types::ColumnSet;

use crate::leader::Leader;

/// Whether `columns` of the row are the same for both readers, however its prepared writers end.
pub fn is_alike(leader: &Leader, columns: ColumnSet, readers: [Caller; 2], key: &Key) -> bool {
    if columns == ColumnSet::ALL {
        return false;
    }
    let settled_row = |reader| match leader.find(reader, &leader.visibility(reader), key).ok()? {
        Found::Certain(row) => Some(row),
        Found::InDoubt(doubt) => spares(&doubt, columns).then_some(doubt.before),
    };
    match readers.map(settled_row) {
        [Some(earlier), Some(later)] => columns.are_alike(earlier.as_deref(), later.as_deref()),
        _ => false,
    }
}

fn spares(InDoubtRow { before, edits, .. }: &InDoubtRow, columns: ColumnSet) -> bool {
    let before = before.as_deref();
    edits.iter().all(|edit| match &edit.effect {
        Effect::Replace(after) => columns.are_alike(before, after.as_deref()),
        Effect::Add(increment) => (before.and_then(|row| increment.add_to(row).ok()))
            .is_some_and(|after| columns.are_alike(before, Some(&after))),
    })
}
