//! The failed run of a transaction, which keeps its locks so that its retry cannot lose the same race.
//!
//! It never waits, and no deadlock detector knows whose it is. Its session may go another way, and wait
//! for someone who waits for it. So no type here can keep its locks without a timer that ends them.

use std::rc::Rc;
use std::time::Duration;

use base::SharedCell;
use tokio::sync::oneshot;

use crate::transaction::parts::Inheritance;
use crate::{Coordinator, Transaction, TxnError};

/// How long a retry has to ask for its snapshot, and then again to take over the locks.
const LIFE: Duration = Duration::from_millis(250);

/// A failed run whose retry has yet to begin. Dropping it releases its locks.
pub struct Predecessor(Rc<SharedCell<Transaction>>);

impl From<Transaction> for Predecessor {
    fn from(failed: Transaction) -> Self {
        let (host, kept) = (failed.shared.host.clone(), Rc::new(SharedCell::new(failed)));
        let (expiry, unclaimed) = (host.sleep(LIFE), Rc::downgrade(&kept));
        host.spawn(async move {
            expiry.await;
            if let Some(failed) = unclaimed.upgrade()
                && !base::planted!("keep-a-first-runs-locks")
            {
                base::rare!("txn: a retry is too late for its first run's locks");
                failed.borrow_mut().release();
            }
        });
        Self(kept)
    }
}

impl Coordinator {
    /// Starts the retry of a transaction that has lost a race. That one keeps any locks that it has
    /// while the new snapshot is taken, which is not waited for long.
    pub async fn begin_again(&self, failed: Predecessor) -> Result<Transaction, TxnError> {
        let failed = Rc::into_inner(failed.0).expect("its timer keeps no hold on it");
        let mut retry = self.begin_beside_locks().await?;
        let (line, dropped) = oneshot::channel();
        retry.seniority = failed.borrow().seniority;
        retry.predecessor = Some(Inheritance {
            from: failed.borrow().id,
            _line: line.into(),
        });
        let host = self.0.host.clone();
        self.0.host.spawn(async move {
            let _either_way = host.timeout(LIFE, dropped).await;
            drop(failed);
        });
        Ok(retry)
    }
}
