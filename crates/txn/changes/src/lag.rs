//! How far the backups and the change feeds are behind the present, for `status` and the metrics.
//!
//! A feed and a following backup each have a hold, whose position says how far they have got. A finished
//! backup has none, so every backup also notes its last moment, in a row beside that of the holds.

use std::time::Duration;

use base::{Key, Slot, TableId, Timestamp};
use coordinator::{Change, Coordinator, Transaction, TxnError};
use types::{Value, row};

/// Begins the name of each following backup's hold. No replication slot's name has a colon.
pub const BACKUP_PREFIX: &str = "backup:";

#[derive(Clone, Debug, Default)]
pub struct Lags {
    /// The age of the latest moment that any backup covers. `None` if none has been noted.
    pub backup_age: Option<Duration>,
    /// The lag of each following backup that has not been released, by the name of its hold.
    pub following_backups: Vec<(String, Duration)>,
    /// The age of the position that each replication slot's consumer has confirmed.
    pub feeds: Vec<(String, Duration)>,
}

impl Lags {
    pub async fn read(coordinator: &Coordinator) -> Result<Self, TxnError> {
        let txn = coordinator.begin().await?;
        let age =
            |moment: Timestamp| Duration::from_nanos(txn.snapshot().0.saturating_sub(moment.0));
        let holds = crate::holds::read(&txn).await?.into_iter();
        let (following_backups, feeds) = (holds.map(|hold| (hold.name, age(hold.position))))
            .partition(|(name, _)| name.starts_with(BACKUP_PREFIX));
        Ok(Self {
            backup_age: last_backup(&txn).await?.map(age),
            following_backups,
            feeds,
        })
    }
}

/// Notes that some backup covers every commit up to `through`. The row needs cluster version 8.
pub async fn note_backup(coordinator: &Coordinator, through: Timestamp) -> Result<(), TxnError> {
    let mut txn = coordinator.begin().await?;
    if last_backup(&txn).await? < Some(through) {
        let row = row::encode(&[through.0.cast_signed().into()]);
        txn.write(vec![(last_backup_key(), Change::Put(Some(row)))])
            .await?;
        txn.commit().await?;
    }
    Ok(())
}

async fn last_backup(txn: &Transaction) -> Result<Option<Timestamp>, TxnError> {
    let Some(row) = txn.get(&[last_backup_key()]).await?.pop().flatten() else {
        return Ok(None);
    };
    let moment = row::decode(&row)?.first().and_then(Value::as_integer);
    Ok(moment.map(|it| Timestamp(it.cast_unsigned())))
}

/// No backup carries this table, and no stream of changes does.
fn last_backup_key() -> Key {
    Key::new(TableId::HISTORY_HOLDS, &[1], Slot(0))
}
