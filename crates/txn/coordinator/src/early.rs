//! Lets a statement visit its shards *beside* its trip to the oracle, and not after it.
//!
//! ```text
//! coordinator --> oracle -->  the proof: a timestamp
//!             --> shard  -->  the newest row, and the leader's lease
//! ```
//!
//! No successor commits anything until the oracle has passed a leader's lease. So if the proof is within
//! the lease, the answer lacks no commit that was acknowledged before the statement began. The answer
//! was then true at *some* moment of the statement, which need not be the proof's. That is enough for a
//! lone read of one row, and for rows that are locked at READ COMMITTED. It is no snapshot.
//!
//! Whatever fails the check is done again in the plain way, with the proof as its snapshot.

use std::rc::Rc;

use base::{Key, Timestamp, TxnId};
use oracle::{CatalogEpoch, Stamp, Unavailable};
use protocol::{Caller, ReadNewest, ToShard, WriteBasis};

use crate::freshness::newest_unless_down;
use crate::snapshot::Snapshot;
use crate::snapshot::early_row::{EarlyRow, Unproven};
use crate::{Coordinator, Isolation, OwnWrites, Transaction, TxnError};

fn proves(proof: &Snapshot, epoch: CatalogEpoch, lease: Timestamp) -> bool {
    (proof.timestamp <= lease || base::planted!("prove-past-the-lease"))
        && (proof.catalog == epoch || base::planted!("prove-in-another-epoch"))
}

impl Coordinator {
    /// The newest row at `key`, unless it is in doubt or has only just changed. The transaction that
    /// is to [use](Transaction::use_early_row) it must ask for its snapshot after the statement began.
    ///
    /// If that is `within` a running transaction, its own writes are shown.
    pub fn read_early(
        &self,
        key: Key,
        within: Option<&Transaction>,
    ) -> Option<impl Future<Output = Result<Option<EarlyRow>, TxnError>> + use<>> {
        let (since, router) = (self.0.oracle.spare()?, self.0.router.clone());
        let route = router.route(key.slot());
        let writer = within.filter(|it| it.own_writes_to(key.table()) == OwnWrites::Seen);
        let caller = Caller {
            txn: writer.map_or(TxnId(since.timestamp), Transaction::id),
            snapshot: since.timestamp,
            progress: writer.and_then(|it| it.progress.get(route.slots)),
        };
        let verb = ReadNewest { caller, key };
        Some(async move {
            let request = ToShard { route, verb };
            let newest = newest_unless_down(router.call(&request).await)?;
            Ok(newest.map(|it| EarlyRow {
                key: request.verb.key,
                row: it.row,
                since,
                lease: it.lease,
            }))
        })
    }

    /// Starts a transaction under a recent timestamp, if one is at hand. Its first statement must
    /// [run early](Transaction::run_early), since that is no snapshot.
    pub fn begin_early(&self) -> Option<Transaction> {
        let mut txn = Transaction::new(&self.0, self.0.oracle.spare()?, WriteBasis::Snapshot);
        txn.began = None;
        Some(txn)
    }
}

impl Transaction {
    /// Answers a read of that key from `early`, if its snapshot proves it. The caller must see to it
    /// that nothing else is read at this snapshot. The trip counts as its own, even if that brought no row.
    pub fn use_early_row(&mut self, early: Option<EarlyRow>) {
        drop(self.meter.leave_for([]));
        if let Some(early) = early
            && proves(&self.snapshot, early.since.catalog, early.lease)
            && self.shared.check_generation(early.since.generation).is_ok()
        {
            self.snapshot.early_row = Some(Rc::new(early));
        }
    }

    /// At READ COMMITTED, asks for the next statement's snapshot, and lets it run meanwhile.
    pub fn run_early(
        &mut self,
    ) -> (
        Rc<Unproven>,
        impl Future<Output = Result<Stamp, Unavailable>> + use<>,
    ) {
        assert_eq!(self.isolation, Isolation::ReadCommitted);
        // Leaders renew their leases by the snapshots that they are shown.
        if let Some(recent) = self.shared.oracle.spare()
            && recent.catalog == self.snapshot.catalog
            && self.snapshot.check_generation(&self.shared).is_ok()
        {
            self.snapshot.timestamp = self.snapshot.timestamp.max(recent.timestamp);
        }
        let unproven = Rc::new(Unproven {
            epoch: self.snapshot.catalog,
            least_lease: Timestamp(u64::MAX).into(),
        });
        self.snapshot.unproven = Rc::downgrade(&unproven);
        (unproven, self.shared.oracle.now())
    }

    /// Takes `proof` as its snapshot, and says whether the answers since [`run_early`](Self::run_early) stand.
    pub async fn prove(
        &mut self,
        unproven: Rc<Unproven>,
        proof: impl Future<Output = Result<Stamp, Unavailable>>,
    ) -> Result<bool, TxnError> {
        self.snapshot = self.snapshot_from(proof).await?;
        if self.began.is_none() {
            // Its name is older than its first statement, so that says nothing of its age.
            self.began = Some(self.snapshot.timestamp);
            self.seniority = TxnId(self.snapshot.timestamp);
        }
        let lease = unproven.least_lease.get();
        Ok(proves(&self.snapshot, unproven.epoch, lease))
    }
}
