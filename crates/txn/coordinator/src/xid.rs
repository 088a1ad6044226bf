//! Transaction ids as SQL shows them, and which of them are open at a snapshot: `pg_current_xact_id` and
//! `pg_current_snapshot`. An outbox is polled by these, so that a late commit is never passed over.
//!
//! Nothing else keeps a list of the running transactions. So one that asks for its id *registers* it: a
//! side transaction inserts a row, and the transaction's own commit deletes that. The open ids at a
//! snapshot are then the rows that the snapshot shows, by the same rules as for any other rows.
//!
//! ```text
//! timestamps --->  registration commits ... the id ... it is given out ... the transaction commits
//! ```
//!
//! An id is a timestamp, chosen a little ahead of the present. Three rules make every snapshot exact:
//!
//! 1. **An id is given out only if its registration committed at or before it.** So a snapshot shows the
//!    registration of every id that is not above it.
//! 2. **An id is given out only once timestamps have passed it.** So ids rise, and a snapshot shows no commit
//!    of an id that is above it.
//! 3. **A transaction commits only by deleting its row.** So anybody may delete a row that seems
//!    abandoned. At worst that fails a transaction, and its id has then truly ended.
//!
//! A writer that never asks for its id has none, but still [holds `xmin` back](crate::open_writers).

use std::cell::Cell;
use std::ops::Bound::Included;
use std::time::Duration;

use base::{ClusterVersion, TableId, Timestamp};
use futures_lite::future::{or, zip};
use protocol::{Change, IfHeld, Written};
use tokio::sync::oneshot;
use types::{Selected, Value, XidSnapshot, key};

use crate::xid_record::{PREFIX, Record, Xid, integer};
use crate::{Coordinator, Interruption, Reader, Scan, Transaction, TxnError};

/// The least by which an id is ahead of its registration's start. It doubles each time that is too little.
const MIN_LEAD: Duration = Duration::from_micros(500);
const MAX_REGISTRATIONS: u32 = 10;
/// A transaction that has lived this long takes a lock to show that it still lives, and checks that this often.
const KEEP_EVERY: Duration = Duration::from_secs(1);
/// An older id is removed, unless that lock is held.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);

impl Transaction {
    /// Its id, which it is given at the first call. That lasts through any rollback to a savepoint.
    /// Until the cluster `registers` ids, it is only a number that rises.
    pub async fn xid(&self, registers: bool) -> Result<Timestamp, TxnError> {
        if let Some(xid) = self.assigned_xid() {
            return Ok(xid);
        }
        let xid = match registers {
            true => Coordinator(self.shared.clone()).register().await?,
            false => Xid {
                value: self.serial(),
                record: None,
                keeper: Cell::default(),
            },
        };
        Ok(self.xid.get_or_init(|| Box::new(xid)).value)
    }

    pub fn assigned_xid(&self) -> Option<Timestamp> {
        Some(self.xid.get()?.value)
    }

    /// Which transactions have ended as of `reader`'s snapshot, which is then fixed. As in PostgreSQL, its
    /// own id counts for the least that is open, but is not listed.
    pub async fn xid_snapshot(
        &self,
        reader: &Reader,
        recorder: &stats::Recorder,
    ) -> Result<XidSnapshot, TxnError> {
        reader.move_to_lock_fence().await?;
        let (snapshot, coordinator) = (reader.export_snapshot(), Coordinator(self.shared.clone()));
        let open = (coordinator.open_at(snapshot, reader.clone().detached())).await?;
        let (ids, xmax) = (open.iter().map(|it| it.xid), Timestamp(snapshot.0 + 1));
        let mut xmin = ids.clone().min().unwrap_or(xmax);
        if self.shared.router.cluster_version() >= ClusterVersion::V9 {
            let view = (snapshot, reader.clone().detached());
            xmin = self.xmin_at(view, xmin, recorder).await?;
        }
        let number = |xid: Timestamp| xid.0.cast_signed();
        let others = ids.filter(|xid| Some(*xid) != self.assigned_xid());
        Ok(XidSnapshot {
            // Zero is no id.
            xmin: number(xmin).clamp(1, number(xmax)),
            xmax: number(xmax),
            open: others.map(number).collect(),
        })
    }

    /// Readies it to commit, by rule 3. If it has changed nothing, a side transaction deletes its
    /// row, so that it still cannot fail as a writer can.
    pub(crate) async fn retire_xid(&mut self) -> Result<(), TxnError> {
        let Some(record) = self.xid.get().and_then(|it| it.record) else {
            return Ok(());
        };
        let coordinator = Coordinator(self.shared.clone());
        if !self.has_changed_rows {
            if coordinator.remove(record).await.is_ok() {
                self.xid.get().inspect(|it| it.note_removed());
            }
            return Ok(());
        }
        // Its change log goes beside its own rows, and not to the one shard of the ids.
        let slot = self.log.slot;
        let written = self.write(record.removal()).await?;
        self.log.slot = slot;
        match written[..] {
            [Written::Mutated] => Ok(()),
            _ if base::planted!("commit-after-the-id-was-given-up") => Ok(()),
            _ => Err(TxnError::Interrupted(Interruption::LocksLost)),
        }
    }
}

/// The lead that would have suited a registration which began at `tag`, and `took` so long in all.
///
/// It must cover the time until the `commit` is stamped, so that is allowed twice over. The oracle's sync comes
/// afterwards, and hides some or all of the wait for the id.
fn suitable_lead(tag: Timestamp, commit: Option<Timestamp>, took: Duration) -> Duration {
    let until_stamped = commit.map_or(took, |it| Duration::from_nanos(it.0.saturating_sub(tag.0)));
    2 * until_stamped
}

impl Coordinator {
    /// Returns once the oracle has issued a timestamp above `xid`.
    async fn await_passing(&self, xid: Timestamp) -> Result<(), TxnError> {
        let shared = &self.0;
        while !base::planted!("give-out-an-id-before-its-time") {
            let now = shared.while_holding_locks(shared.oracle.now()).await?;
            let Some(nanoseconds) = xid.0.checked_sub(now.timestamp.0) else {
                break;
            };
            shared.host.sleep(Duration::from_nanos(nanoseconds)).await;
        }
        Ok(())
    }

    async fn register(&self) -> Result<Xid, TxnError> {
        let (host, usual_lead) = (&self.0.host, &self.0.xids.usual_lead);
        let mut lead = MIN_LEAD.max(usual_lead.get());
        for _ in 0..MAX_REGISTRATIONS {
            let mut txn = self.begin_beside_locks().await?;
            let (began, tag) = (host.now(), txn.snapshot());
            let (record, (keeper, ended)) = (
                Record {
                    xid: tag + lead,
                    tag,
                },
                oneshot::channel(),
            );
            host.spawn(self.clone().keep(record, ended));
            let insertion = async {
                txn.write(vec![(record.key(), Change::Insert(record.row()))])
                    .await?;
                txn.commit().await
            };
            let timed = async { (insertion.await, host.now() - began) };
            let ((outcome, took), passed) = zip(timed, self.await_passing(record.xid)).await;
            // One slow registration must not make the next transactions wait for their ids.
            let commit = outcome.as_ref().ok().copied().flatten();
            let suitable = suitable_lead(tag, commit, took).min(8 * lead);
            usual_lead.update(|usual| match usual.is_zero() {
                true => suitable,
                false => (7 * usual + suitable) / 8,
            });
            match outcome {
                Ok(Some(commit))
                    if commit <= record.xid || base::planted!("give-out-an-id-that-has-passed") =>
                {
                    passed?;
                    return Ok(Xid {
                        value: record.xid,
                        record: Some(record),
                        keeper: Some(keeper).into(),
                    });
                }
                Ok(_)
                | Err(TxnError::Duplicate(_) | TxnError::Conflict(_) | TxnError::OutcomeUnknown) => {
                    lead = suitable.max(2 * lead);
                }
                Err(error) => return Err(error),
            }
        }
        Err(TxnError::Interrupted(Interruption::ShardUnavailable))
    }

    /// Shows that an id's transaction lives until that has `ended`, and then sees to it that its row goes.
    async fn keep(self, record: Record, ended: oneshot::Receiver<()>) {
        let host = &self.0.host;
        let hold = async || -> Result<(), TxnError> {
            let mut txn = self.begin().await?;
            txn.write(record.sign_of_life(IfHeld::Wait)).await?;
            loop {
                host.sleep(KEEP_EVERY).await;
                txn.confirm_locks().await?;
            }
        };
        let live = async {
            host.sleep(KEEP_EVERY).await;
            loop {
                let _lost_with_a_leader = hold().await;
                host.sleep(KEEP_EVERY / 10).await;
            }
        };
        if or(ended, live).await.is_err() {
            let _or_a_reader_will = self.remove(record).await;
        }
    }

    async fn remove(&self, record: Record) -> Result<(), TxnError> {
        let mut txn = self.begin_beside_locks().await?;
        txn.write(record.removal()).await?;
        txn.commit().await.map(drop)
    }

    async fn open_at(&self, snapshot: Timestamp, reader: Reader) -> Result<Vec<Record>, TxnError> {
        let xids = &self.0.xids;
        // The deleted rows of ended transactions are kept for minutes, so the scan starts past them.
        let floor = match &*xids.latest.borrow() {
            (latest, open) if *latest == snapshot => return Ok(open.clone()),
            (latest, open) if *latest < snapshot => open.first().map_or(*latest, |it| it.xid),
            _ => Timestamp::ZERO,
        };
        let (mut pages, mut open) = (reader.scan(records_between(floor, snapshot)), Vec::new());
        while let Some(Selected::Rows(rows)) = pages.next().await? {
            open.extend(rows.iter().filter_map(|row| Record::of(row)));
        }
        open.sort_by_key(|it| it.xid);
        if xids.latest.borrow().0 < snapshot {
            xids.latest.replace((snapshot, open.clone()));
        }
        let old = Vec::from_iter(
            open.iter()
                .copied()
                .filter(|it| it.xid + ABANDONED_AFTER < snapshot),
        );
        if !old.is_empty() && !xids.is_reaping.replace(true) {
            self.0.host.spawn(self.clone().reap(old));
        }
        Ok(open)
    }

    /// Removes the rows of those of these transactions that show no sign of life, as after a coordinator's death.
    async fn reap(self, old: Vec<Record>) {
        let reap = async {
            let mut txn = self.begin().await?;
            let locks = old.iter().flat_map(|it| it.sign_of_life(IfHeld::Skip));
            let answers = txn.write(locks.collect()).await?;
            let dead = old
                .iter()
                .zip(answers)
                .filter(|(_, answer)| *answer != Written::Skipped);
            let removals = Vec::from_iter(dead.flat_map(|(record, _)| record.removal()));
            if !removals.is_empty() {
                txn.write(removals).await?;
            }
            txn.commit().await
        };
        let _a_later_reader_tries_again = reap.await;
        self.0.host.sleep(KEEP_EVERY).await;
        self.0.xids.is_reaping.set(false);
    }
}

fn records_between(least: Timestamp, most: Timestamp) -> Scan {
    let (prefix, [least, most]) = (Value::from(PREFIX), [least, most].map(integer));
    let slot = Some(key::slot(&prefix));
    let span = key::span(
        TableId::TRANSACTION_IDS,
        &[prefix],
        Included(&least),
        Included(&most),
    );
    Scan {
        slot,
        ..Scan::of_columns(span, 0..2)
    }
}
