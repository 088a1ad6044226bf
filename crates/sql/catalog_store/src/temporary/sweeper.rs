//! Ends the leases of dead coordinators, and gives tombstones to temporary storage that nobody has.
//!
//! Data nodes look for tombstones only in a new epoch, so the whole cluster writes these in one
//! transaction a minute. A thread looks only while there may be work, so that an idle cluster stays idle:
//! when it starts, after a new epoch or a use of its own, and for as long as it then finds anything.

use std::time::Duration;

use base::TableId;
use failure::Failure;

use super::lease::{self, NOBODY};
use crate::{Catalogs, stored};

const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// About as many as garbage collection disposes of between two sweeps.
const MAX_TOMBSTONES: usize = 12_000;

impl Catalogs {
    /// Has the next two sweeps look, since the first may come before the commit that is at hand.
    pub(super) fn wake_sweeper(&self) {
        self.sweeps_due.set(2);
    }

    /// Gives up temporary storage that no transaction has listed.
    pub(crate) async fn discard_apart(&self, id: TableId) -> Result<(), Failure> {
        self.wake_sweeper();
        let mut txn = self.coordinator.begin().await?;
        txn.write(vec![lease::listing(NOBODY, id, true)]).await?;
        Ok(txn.commit().await.map(drop)?)
    }

    pub(crate) async fn sweep_temporary_storage(self) {
        let (mut known, mut expired) = (None, Vec::new());
        loop {
            self.host.sleep(SWEEP_EVERY).await;
            let (epoch, due) = (self.coordinator.likely_catalog(), self.sweeps_due.get());
            self.sweeps_due.set(due.saturating_sub(1));
            let may_exist = self.placement.map().cluster_version() >= base::ClusterVersion::V8;
            if may_exist && (due > 0 || known != Some(epoch)) {
                let is_done = matches!(self.sweep(&mut expired).await, Ok(false));
                known = is_done.then_some(epoch);
            }
        }
    }

    /// Returns whether it has found anything. A lease must have `expired` by the sweep before too, so
    /// that after an outage its holder can renew it first.
    async fn sweep(&self, expired: &mut Vec<(i64, i64)>) -> Result<bool, Failure> {
        let now = self.coordinator.begin().await?;
        let is_past = |it: &(i64, i64)| it.1.cast_unsigned() < now.snapshot().0;
        let (pause, leases): (Vec<_>, Vec<_>) = lease::all(&now)
            .await?
            .into_iter()
            .partition(|it| it.0 == NOBODY);
        let earlier = std::mem::replace(expired, leases.iter().copied().filter(is_past).collect());
        for &(holder, expiry) in expired
            .iter()
            .filter(|it| earlier.binary_search(it).is_ok())
        {
            lease::reclaim(&self.coordinator, holder, Some(expiry)).await?;
        }
        Ok(!pause.iter().all(is_past) || self.write_tombstones().await? || !leases.is_empty())
    }

    /// Returns whether any were due. The expiry of [`NOBODY`]'s lease says when the next may be written.
    async fn write_tombstones(&self) -> Result<bool, Failure> {
        let mut txn = self.coordinator.begin().await?;
        let (due, now) = (lease::listed(&txn, NOBODY).await?, txn.snapshot());
        if due.is_empty() || lease::lock(&mut txn, NOBODY).await? > Some(now.0.cast_signed()) {
            return Ok(!due.is_empty());
        }
        // A little less than the period, so that a thread which sweeps alone never skips a turn.
        let mut changes = vec![lease::extension(NOBODY, now + SWEEP_EVERY * 9 / 10)];
        for id in due.into_iter().take(MAX_TOMBSTONES) {
            changes.extend([
                lease::listing(NOBODY, id, false),
                stored::table_tombstone(id, txn.catalog_epoch(), Some(txn.id().start())),
            ]);
        }
        txn.changes_catalog();
        lease::write_all(&mut txn, changes).await?;
        Ok(txn.commit().await.map(|_| true)?)
    }
}
