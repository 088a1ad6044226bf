//! Keeps what a change is about to overwrite: in the [undo log](crate::locks::undo_log) for a rollback, and in
//! the [history](crate::locks::own_history) for a cursor.

use base::Key;
use protocol::{Change, Mode, ReadViews, Savepoint};
use types::Increment;

use super::write::Writer;
use crate::locks::undo_log::UndoRecord;
use crate::mvcc::uncommitted::OwnVersion;

impl Writer<'_> {
    pub(super) fn note_before(&self, key: &Key, change: &Change) {
        if let Some(under) = self.noted_under {
            self.note_in_undo_log(key, under);
        }
        // A lock turns open additions into a write, which may be of a newer version.
        if let Some(views) = &self.views
            && views.tables.contains(&key.table())
            && (!matches!(change, Change::Lock(_)) || self.participant.holdings.adds_to(key))
        {
            self.note_in_history(key, views);
        }
    }

    fn note_in_undo_log(&self, key: &Key, under: Savepoint) {
        let (leader, txn) = (self.leader, self.participant.txn);
        let (version, locks) = (self.own_version(key), leader.locks.borrow());
        let mut held = locks.held(txn, key);
        held.row_lock = held
            .row_lock
            .max(locks.row_lock_in_range(txn, key, &**leader));
        if let OwnVersion::Written(_) = version {
            held.write = held.write.max(Some(Mode::NoKeyUpdate));
        }
        self.participant.undo_log_mut().note(UndoRecord {
            under,
            key: key.clone(),
            held,
            version,
        });
    }

    /// An entry that serves the newest cursor serves all that have none of their own.
    fn note_in_history(&self, key: &Key, views: &ReadViews) {
        let (leader, participant) = (self.leader, self.participant);
        let writes = match base::planted!("serve-only-the-oldest-cursor") {
            true => views.oldest,
            false => views.newest,
        };
        let view = participant
            .state()
            .history
            .view_after(participant.txn, writes);
        let filed =
            view.and_then(|it| leader.node.host.or_halt(it.version(leader.versions(), key)));
        if filed.is_none() {
            base::rare!("shard: a row's version is kept for a cursor");
            let (write, version) = (participant.writes(), self.own_version(key));
            participant.history_mut().file(key.clone(), write, version);
        }
    }

    fn own_version(&self, key: &Key) -> OwnVersion {
        let (txn, locks) = (self.participant.txn, self.leader.locks.borrow());
        let unspilled = locks.write(txn, key).map(|write| write.row.clone());
        if let Some(row) = unspilled.or_else(|| Some(self.leader.spilled_by(txn, key)?.row)) {
            return OwnVersion::Written(row);
        }
        let additions = self.participant.holdings.additions();
        let here = additions.iter().filter(|it| it.key == *key);
        let increments = here.clone().map(|it| locks.increment(it).clone());
        match increments.reduce(Increment::then) {
            Some(sum) => OwnVersion::Added(here.count(), sum.into()),
            None => OwnVersion::Unwritten,
        }
    }
}
