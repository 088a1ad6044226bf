//! `test_decoding` goes by no publication. So all of a database's tables log their changes for as long
//! as it has such a slot. Writers learn that from the catalog, which is kept in step with the slots here.

use std::collections::BTreeSet;

use base::{Host, LocalFuture, Timestamp};
use catalog::Oid;
use changes::{Hold, Holds};
use coordinator::{Coordinator, Transaction, TxnError};
use types::SqlError;

use crate::source::RETRY_PAUSE;
use crate::{Plugin, Slot};

/// What slots need of the SQL engine.
pub trait Databases {
    /// Has `txn` set [`catalog::Catalog::is_decoded_whole`], unless that is so already.
    fn decode_whole<'a>(
        &'a self,
        database: Oid,
        is_on: bool,
        txn: &'a mut Transaction,
    ) -> LocalFuture<'a, Result<(), SqlError>>;
}

pub(crate) async fn settle(
    database: Oid,
    holds: &Holds,
    databases: &dyn Databases,
) -> Result<(), TxnError> {
    let (mut txn, holds) = holds.lock().await?;
    let is_on = decoded_whole(&holds).contains(&database);
    databases.decode_whole(database, is_on, &mut txn).await?;
    txn.commit().await.map(drop)
}

/// Has the `test_decoding` slots of a cluster from before version 7 keep change logs from now on.
pub async fn adopt_older_slots(host: &Host, coordinator: &Coordinator, databases: &dyn Databases) {
    let holds = Holds::new(coordinator);
    let adopt = async || {
        for database in decoded_whole(&holds.list().await?) {
            settle(database, &holds, databases).await?;
        }
        Ok::<_, TxnError>(())
    };
    while adopt().await.is_err() {
        host.sleep(RETRY_PAUSE).await;
    }
}

fn decoded_whole(holds: &[Hold]) -> BTreeSet<Oid> {
    let slots = holds.iter().filter_map(|it| Slot::of(it, Timestamp::ZERO));
    slots
        .filter(|it| it.plugin == Plugin::TestDecoding)
        .map(|it| it.database)
        .collect()
}
