//! What all of a coordinator's transactions share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{HashMap, Host, ShardId, Timestamp, TxnId};
use shard::Router;
use shard::protocol::{Footing, KEEP_ALIVE_EVERY, KeepAlive};

use crate::group::Waiting;
use crate::{Transaction, TxnError};

#[derive(Clone)]
pub struct Coordinator(pub(crate) Rc<Shared>);

pub struct Shared {
    pub host: Host,
    pub oracle: oracle::Client,
    pub router: Router,
    /// The shards at which each running transaction may hold locks.
    pub writers: RefCell<HashMap<TxnId, Vec<ShardId>>>,
    pub waiting: Waiting,
}

impl Coordinator {
    pub fn new(host: &Host, oracle: oracle::Client, router: Router) -> Self {
        let shared = Rc::new(Shared {
            host: host.clone(),
            oracle,
            router,
            writers: RefCell::default(),
            waiting: Waiting::default(),
        });
        host.spawn(shared.clone().keep_writers_alive());
        host.spawn(shared.clone().run_groups());
        Self(shared)
    }

    /// Starts a transaction that sees all that was acknowledged before this call.
    pub async fn begin(&self) -> Result<Transaction, TxnError> {
        let start = self.0.oracle.now().await?;
        Ok(Transaction::new(&self.0, start, Footing::Snapshot))
    }

    pub async fn now(&self) -> Result<Timestamp, TxnError> {
        Ok(self.0.oracle.now().await?.timestamp)
    }
}

impl Shared {
    async fn keep_writers_alive(self: Rc<Self>) {
        loop {
            self.host.sleep(KEEP_ALIVE_EVERY).await;
            let mut by_shard = BTreeMap::<_, Vec<_>>::new();
            for (txn, shards) in self.writers.borrow().iter() {
                for shard in shards {
                    by_shard.entry(*shard).or_default().push(*txn);
                }
            }
            for (shard, txns) in by_shard {
                self.router.send(shard, KeepAlive { txns });
            }
        }
    }
}
