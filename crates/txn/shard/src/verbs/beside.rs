//! When an open addition may go beside changes that its snapshot does not show.
//!
//! It must land on the row that its statement means. Above READ COMMITTED its transaction will also
//! go on reading the snapshot's row plus its own additions, and that must be a row which could exist.

use base::Key;
use base::effort::{self, SLICE};
use protocol::{Edit, Effect, Found, InDoubtRow, WriteBasis};
use types::{Bounds, Reservation};

use super::write::Writer;
use crate::locks::Adding;

impl Writer<'_> {
    /// Whether the newest version is of the row that the statement means. On a snapshot's write basis,
    /// only reservable columns may have changed since, and none if a stale row has the statement retried.
    pub(super) fn is_meant(&self, key: &Key, adding: Adding<'_>) -> bool {
        if self.write_basis == WriteBasis::Blind {
            return true;
        }
        if self.leader.check_horizon(self.caller.snapshot).is_err() {
            return false;
        }
        let latest = self.leader.latest(key);
        if latest
            .as_ref()
            .is_some_and(|it| !self.is_after_snapshot(it))
        {
            return true;
        }
        if self.write_basis == WriteBasis::Newest {
            self.has_met_newer.set(true);
            return latest.is_some_and(|it| it.row.is_some());
        }
        if self.will_retry() {
            return false;
        }
        let Some((seen, newest)) = self.row_in_snapshot(key).zip(latest.and_then(|it| it.row))
        else {
            return false;
        };
        !self.has_moved(key)
            && !self.is_replaced(key)
            && matches!(adding.mutation.may_pass(&seen, &newest), Ok(true))
    }

    /// Whether a row that is not [meant](Self::is_meant) is a conflict at once, rather than waited for.
    pub(super) fn is_outdated(&self, key: &Key) -> bool {
        self.write_basis == WriteBasis::Snapshot
            && !self.will_retry()
            && self.leader.check_horizon(self.caller.snapshot).is_ok()
            && self.row_in_snapshot(key).is_some()
    }

    /// Whether the addition also succeeds on the row as its transaction reads that, however the
    /// additions that are in doubt turn out.
    pub(super) fn fits_snapshot(&self, key: &Key, adding: Adding<'_>) -> bool {
        if self.write_basis != WriteBasis::Snapshot {
            return true;
        }
        let (leader, caller) = (self.leader, self.caller);
        let (row, edits) = match leader.find(caller, &leader.visibility(caller), key) {
            Ok(Found::Certain(Some(row))) => (row, Vec::new()),
            Ok(Found::InDoubt(InDoubtRow {
                before: Some(row),
                edits,
                ..
            })) => (row, edits),
            _ => return false,
        };
        let fits = || {
            let mut bounds = Bounds::default();
            let allow_for = |edit: &Edit| matches!(&edit.effect, Effect::Add(it) if bounds.reserve(it).is_some());
            let is_bounded = edits.iter().all(allow_for);
            let verdict = bounds.judge(&row, adding.mutation, adding.parameters);
            is_bounded && matches!(verdict, Reservation::Granted(_))
        };
        effort::within(SLICE, fits).unwrap_or(false)
    }
}
