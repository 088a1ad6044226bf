//! Keeps `pg_snapshot_xmin` from going back.
//!
//! An [open writer](crate::open_writers) is known only by its start, which may be long before its first write.
//! So the oldest start can be below an `xmin` that was given out already. The highest of those is kept in one
//! row, the *floor*, which is raised before a higher one is given out.
//!
//! A snapshot shows only a floor that was found at an earlier snapshot. Whatever had ended then has still ended, so
//! the floor passes no writer that it should wait for. Being a row, it outlasts elections and coordinators.

use base::{Key, TableId, Timestamp};
use protocol::{Aim, Change, IfHeld, Lock, Mode};
use stats::Recorder;
use types::{Value, key, row};

use crate::xid_record::{PREFIX, integer};
use crate::{Coordinator, Interruption, Reader, Transaction, TxnError};

const MAX_ATTEMPTS: u32 = 10;

impl Transaction {
    /// The `xmin` of `snapshot`, at which `reader` reads, and at which every id below `least_open` had ended.
    /// The answer for one snapshot never changes. From cluster version 9.
    pub(crate) async fn xmin_at(
        &self,
        (snapshot, reader): (Timestamp, Reader),
        least_open: Timestamp,
        recorder: &Recorder,
    ) -> Result<Timestamp, TxnError> {
        if let Some((_, xmin)) = self.last_xmin.get().filter(|(at, _)| *at == snapshot) {
            return Ok(xmin);
        }
        let floor = read_floor(&reader).await?;
        let writer = self.earliest_open_writer(snapshot, recorder).await?;
        let xmin = writer.map_or(least_open, |it| it.min(least_open));
        if xmin > floor && !base::planted!("keep-no-floor-under-xmin") {
            Coordinator(self.shared.clone()).raise_floor(xmin).await?;
        }
        let xmin = xmin.max(floor);
        self.last_xmin.set(Some((snapshot, xmin)));
        Ok(xmin)
    }
}

impl Coordinator {
    async fn raise_floor(&self, xmin: Timestamp) -> Result<(), TxnError> {
        for _ in 0..MAX_ATTEMPTS {
            match self.try_raising_floor(xmin).await {
                Err(
                    TxnError::Conflict(_)
                    | TxnError::Invalidated
                    | TxnError::OutcomeUnknown
                    | TxnError::Interrupted(Interruption::LocksLost),
                ) => {}
                outcome => return outcome,
            }
        }
        Err(TxnError::Interrupted(Interruption::ShardUnavailable))
    }

    async fn try_raising_floor(&self, xmin: Timestamp) -> Result<(), TxnError> {
        let mut txn = self.begin_beside_locks().await?;
        let lock = Change::Lock(Lock {
            mode: Mode::Update,
            aim: Aim::Key,
            if_held: IfHeld::Wait,
        });
        txn.write(vec![(floor_key(), lock)]).await?;
        // Only a snapshot from after the lock shows what its last holder wrote.
        let later = self.begin_beside_locks().await?;
        if read_floor(&later.reader().detached()).await? < xmin {
            let raised = Change::Put(Some(row::encode(&[integer(xmin)])));
            txn.write(vec![(floor_key(), raised)]).await?;
            txn.commit().await?;
        }
        Ok(())
    }
}

/// It is in the slot of the registrations, and before any of them.
fn floor_key() -> Key {
    key::encode(TableId::TRANSACTION_IDS, &[PREFIX.into(), (-1_i64).into()])
}

async fn read_floor(reader: &Reader) -> Result<Timestamp, TxnError> {
    let Some(stored) = reader.get(&[floor_key()]).await?.pop().flatten() else {
        return Ok(Timestamp::ZERO);
    };
    let values = row::decode(&stored).map_err(TxnError::Sql)?;
    let floor = values.first().and_then(Value::as_integer);
    Ok(Timestamp(floor.unwrap_or_default().cast_unsigned()))
}
