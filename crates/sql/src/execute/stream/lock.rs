//! FOR UPDATE and its kin.
//!
//! Rows are locked as they are pulled. Applications avoid deadlocks by locking in a fixed order, so
//! locks that may be waited for are taken in the order of the rows, and not at all shards at once.

use std::rc::Rc;

use async_trait::async_trait;
use base::Key;
use bytes::Bytes;
use plan::{Lock, LockTarget};
use schema::Table;
use txn::{Change, IfHeld, Isolation, Written};
use value::{SqlError, Value, key};

use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

/// More rows than this, in no stated order, are locked shard by shard: a round trip for each shard,
/// where keeping their order could take one for each row.
const MAX_ROWS_IN_TURN: usize = 32;

pub struct Locking {
    lock: Rc<Lock>,
    input: Stream,
    parameters: Parameters,
}

impl Locking {
    pub fn new(lock: &Rc<Lock>, parameters: &Parameters) -> Self {
        Self {
            lock: lock.clone(),
            input: Stream::open(&lock.input, parameters),
            parameters: parameters.clone(),
        }
    }

    /// The rows that could be locked, filled in.
    async fn lock(
        &self,
        cx: &Context<'_>,
        target: &LockTarget,
        rows: Vec<Row>,
    ) -> Result<Vec<Row>, Failure> {
        let key = |row: &Row| key::encode(target.table.id, target.key.iter().map(|&it| &row[it]));
        let keys: Vec<_> = rows.iter().map(key).collect();
        let mut turns: Vec<usize> = (0..keys.len()).collect();
        if !self.lock.is_ordered && keys.len() > MAX_ROWS_IN_TURN {
            turns.sort_by_key(|&place| (keys[place].slot(), &keys[place]));
        }
        let in_turn: Vec<_> = turns.iter().map(|&place| keys[place].clone()).collect();
        let written = lock_keys(cx, &target.table, &in_turn, target.lock).await?;
        let mut written: Vec<_> = turns.into_iter().zip(written).collect();
        written.sort_by_key(|(place, _)| *place);
        let mut locked = Vec::with_capacity(rows.len());
        for (mut row, (_, written)) in rows.into_iter().zip(written) {
            let Written::Locked(newest) = written else {
                continue;
            };
            if let Some(newest) = newest {
                let values = target.table.decode(&newest)?;
                for &(place, column) in &target.fills {
                    row[place] = values[column].clone();
                }
            }
            locked.push(row);
        }
        Ok(locked)
    }
}

#[async_trait(?Send)]
impl Source for Locking {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        refuse_if_read_only(cx)?;
        let Some(mut rows) = self.input.take(cx, wanted).await? else {
            return Ok(None);
        };
        (rows.iter_mut()).for_each(|row| row.resize(self.lock.width, Value::Null));
        for target in &self.lock.targets {
            rows = self.lock(cx, target, rows).await?;
        }
        let may_be_newer = cx.txn().await.isolation() == Isolation::ReadCommitted;
        if let Some(recheck) = self.lock.recheck.as_ref().filter(|_| may_be_newer) {
            rows = cx.filter(recheck, rows, &self.parameters).await?;
        }
        Ok(Some(rows))
    }
}

/// The row at each key, if there is one and it could be locked.
pub async fn lock_rows(
    cx: &Context<'_>,
    table: &Rc<Table>,
    keys: &[Key],
    lock: txn::Lock,
) -> Result<Vec<Option<Bytes>>, Failure> {
    refuse_if_read_only(cx)?;
    let written = lock_keys(cx, table, keys, lock).await?;
    Ok(written.iter().map(|it| it.row().cloned()).collect())
}

fn refuse_if_read_only(cx: &Context<'_>) -> Result<(), SqlError> {
    (cx.caller).refuse_if_read_only("SELECT FOR UPDATE or FOR SHARE")
}

async fn lock_keys(
    cx: &Context<'_>,
    table: &Rc<Table>,
    keys: &[Key],
    lock: txn::Lock,
) -> Result<Vec<Written>, Failure> {
    let changes = keys.iter().map(|key| (key.clone(), Change::Lock(lock)));
    let mut txn = cx.txn().await;
    let written = match lock.if_held {
        IfHeld::Wait => txn.write_in_order(changes.collect()).await,
        IfHeld::Fail | IfHeld::Skip => txn.write(changes.collect()).await,
    };
    written.map_err(|error| cx.failure_in(table, error))
}
