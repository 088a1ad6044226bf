//! Lets a snapshot move into a later epoch in the middle of a statement.
//!
//! Another epoch may have other tables, or other rows in them, and the statement's plan is made. But
//! most epochs only put up a gate or change some other table, and a transfer should not fail for those.

use std::rc::{Rc, Weak};

use base::TxnId;
use oracle::{CatalogEpoch, Stamp};

use crate::coordinator::{Plans, Shared};
use crate::transaction::parts::PlanInUse;
use crate::{Coordinator, Transaction};

impl Transaction {
    /// Until this is dropped, its snapshot moves only where its plans [suit](Plans::suit).
    pub fn use_plan(&self) -> PlanInUse {
        self.plans_in_use.clone()
    }

    pub fn has_plans_in_use(&self) -> bool {
        self.plans_in_use.is_shared()
    }
}

impl Coordinator {
    /// Without this, no snapshot leaves its epoch in the middle of a statement.
    pub fn consult(&self, plans: Weak<dyn Plans>) {
        self.0.plans.replace(Some(plans));
    }
}

impl Shared {
    /// Whether the running statement of `txn`, whose snapshot is in `epoch`, may read as of `stamp`.
    pub(crate) async fn may_read_at(
        self: &Rc<Self>,
        txn: TxnId,
        epoch: CatalogEpoch,
        stamp: Stamp,
    ) -> bool {
        if stamp.catalog == epoch {
            return true;
        }
        let Some(plans) = self.plans.borrow().as_ref().and_then(Weak::upgrade) else {
            return false;
        };
        plans.suit(txn, epoch, stamp).await
    }
}
