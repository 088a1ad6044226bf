//! The lease under which a session keeps temporary storage.
//!
//! A lease is a row `(holder, expiry)`, and each piece of storage a row `(holder, id)`. One transaction
//! deletes the lease and lists its storage under [`NOBODY`]: the session's own when it ends, or any
//! coordinator's once the lease has expired. Only then can that storage be given tombstones.
//!
//! An expiry is a timestamp of the oracle's, so a snapshot before it is also before those tombstones,
//! and shows every row. A session that was paused or cut off for longer finds that it cannot renew,
//! and ends. It never takes a reclaimed table for an empty one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant, Key, Signal, TableId, Timestamp};
use coordinator::{Aim, Change, Coordinator, Mode, Transaction, TxnError};
use failure::Failure;
use types::{Columns, SqlError, SqlState, Value, key, row};

use crate::{Catalogs, stored};

const TERM: Duration = Duration::from_secs(5 * 60);
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// The holder of all storage that waits for its tombstone.
pub const NOBODY: i64 = 0;
/// The most changes in one request.
const MAX_BATCH: usize = 1024;
/// Every lease's key begins with this, so that one shard can list them.
const PREFIX: &str = "lease";

/// Dropping it reclaims all that is listed under it.
pub struct Lease(Rc<State>);

struct State {
    host: Host,
    coordinator: Coordinator,
    /// The start of the transaction that took it, which no other shares.
    holder: i64,
    expiry: Cell<Timestamp>,
    /// The same by this node's clock, for statements that have no snapshot of the present.
    local_expiry: Cell<Instant>,
    /// Whether a renewal has found it reclaimed.
    has_lapsed: Cell<bool>,
    has_ended: Cell<bool>,
    changed: Signal,
}

impl Lease {
    pub async fn take(catalogs: &Catalogs) -> Result<Rc<Self>, Failure> {
        let began = catalogs.host.now();
        let txn = catalogs.coordinator.begin_beside_locks().await?;
        let state = Rc::new(State {
            host: catalogs.host.clone(),
            local_expiry: began.into(),
            has_lapsed: Cell::default(),
            coordinator: catalogs.coordinator.clone(),
            holder: txn.id().start().0.cast_signed(),
            expiry: Cell::default(),
            has_ended: Cell::default(),
            changed: Signal::default(),
        });
        state.extend(txn, began).await?;
        let (lease, host) = (Rc::new(Self(state.clone())), catalogs.host.clone());
        catalogs.host.spawn(async move {
            let end = || state.changed.wait_until(|| state.has_ended.get());
            while host.timeout(RENEW_EVERY, end()).await.is_err() {
                let _tried_again_if_not = state.renew().await;
            }
            let _swept_if_not = reclaim(&state.coordinator, state.holder, None).await;
        });
        Ok(lease)
    }

    pub fn holder(&self) -> i64 {
        self.0.holder
    }

    pub fn covers(&self, snapshot: Timestamp) -> bool {
        snapshot < self.0.expiry.get()
    }

    /// Fails unless nothing has been reclaimed by now, nor had been by `snapshot`.
    pub async fn confirm(&self, snapshot: Option<Timestamp>) -> Result<(), Failure> {
        let is_in_force = !self.0.has_lapsed.get()
            && self.0.host.now() < self.0.local_expiry.get()
            && snapshot.is_none_or(|it| self.covers(it));
        match is_in_force || base::planted!("read-past-a-temporary-lease") {
            true => Ok(()),
            false => self.0.renew().await,
        }
    }

    /// Resolves, to its session's last words, once it is found to have been reclaimed.
    pub async fn lapsed(&self) -> SqlError {
        let has_lapsed =
            || self.0.has_lapsed.get() && !base::planted!("read-past-a-temporary-lease");
        self.0.changed.wait_until(has_lapsed).await;
        lapse()
    }

    /// The change that lists `id` under it, or takes that off the list.
    pub fn listing(&self, id: TableId, is_listed: bool) -> (Key, Change) {
        listing(self.0.holder, id, is_listed)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.has_ended.set(true);
        self.0.changed.notify();
    }
}

impl State {
    async fn renew(&self) -> Result<(), Failure> {
        let began = self.host.now();
        let mut txn = self.coordinator.begin_beside_locks().await?;
        if lock(&mut txn, self.holder).await?.is_some() {
            return self.extend(txn, began).await;
        }
        self.has_lapsed.set(true);
        self.changed.notify();
        Err(lapse().into())
    }

    /// `txn` took its snapshot after `began`.
    async fn extend(&self, mut txn: Transaction, began: Instant) -> Result<(), Failure> {
        let expiry = txn.snapshot() + TERM;
        txn.write(vec![extension(self.holder, expiry)]).await?;
        txn.commit().await.map_err(Failure::of_side_effect)?;
        self.expiry.set(expiry);
        self.local_expiry.set(began + TERM);
        Ok(())
    }
}

fn lapse() -> SqlError {
    let message =
        "this session's temporary tables are lost, since its coordinator was cut off for too long";
    SqlError::new(SqlState::CONNECTION_FAILURE, message).with_hint("Connect again.")
}

/// The holder and the expiry of each lease, in order.
pub async fn all(now: &Transaction) -> Result<Vec<(i64, i64)>, Failure> {
    let rows = stored::scan(&now.reader(), TableId::TEMPORARY_LEASES, PREFIX.into(), 2).await?;
    let mut all = Vec::from_iter(
        rows.iter()
            .filter_map(|row| row[0].as_integer().zip(row[1].as_integer())),
    );
    all.sort();
    Ok(all)
}

/// The storage that is listed under `holder`.
pub async fn listed(txn: &Transaction, holder: i64) -> Result<Vec<TableId>, Failure> {
    let rows = stored::scan(&txn.reader(), TableId::TEMPORARY_STORAGE, holder.into(), 1).await?;
    Ok(rows
        .iter()
        .filter_map(|row| Some(TableId(row[0].as_integer()?.cast_unsigned())))
        .collect())
}

/// The change that has the lease of `holder` last until `expiry`.
pub fn extension(holder: i64, expiry: Timestamp) -> (Key, Change) {
    let row = row::encode(&[holder.into(), expiry.0.cast_signed().into()]);
    (key_of(holder), Change::Put(Some(row)))
}

/// Ends a lease, unless it has been renewed since it had the `expiry` that is given. Says whether it has.
pub async fn reclaim(
    coordinator: &Coordinator,
    holder: i64,
    expiry: Option<i64>,
) -> Result<bool, Failure> {
    let mut txn = coordinator.begin().await?;
    if lock(&mut txn, holder).await? != expiry && expiry.is_some() {
        return Ok(false);
    }

    let mut changes = vec![
        (key_of(holder), Change::Put(None)),
        super::grounds::publication(holder, &Default::default()),
    ];
    for id in listed(&txn, holder).await? {
        changes.extend([listing(holder, id, false), listing(NOBODY, id, true)]);
    }
    write_all(&mut txn, changes).await?;
    Ok(txn.commit().await.map(|_| true)?)
}

/// Ends the lease of `holder` if it has expired by the snapshot of `now`, and says whether it had.
pub async fn end_if_expired(
    coordinator: &Coordinator,
    now: &Transaction,
    holder: i64,
) -> Result<bool, Failure> {
    let row = now.get(&[key_of(holder)]).await?.remove(0);
    let expiry = row.map(|row| row[..].column(1)).transpose()?;
    let expiry = expiry.and_then(|it| it.as_integer());
    if expiry > Some(now.snapshot().0.cast_signed()) {
        return Ok(false);
    }
    reclaim(coordinator, holder, expiry).await
}

/// Locks a lease, and returns its expiry if it still exists.
pub async fn lock(txn: &mut Transaction, holder: i64) -> Result<Option<i64>, Failure> {
    let found = txn
        .write(vec![(key_of(holder), Change::lock(Mode::Update, Aim::Key))])
        .await?;
    let expiry = found[0].row().map(|row| row[..].column(1)).transpose()?;
    Ok(expiry.and_then(|it| it.as_integer()))
}

pub async fn write_all(txn: &mut Transaction, changes: Vec<(Key, Change)>) -> Result<(), TxnError> {
    for batch in changes.chunks(MAX_BATCH) {
        txn.write(batch.to_vec()).await?;
    }
    Ok(())
}

fn key_of(holder: i64) -> Key {
    key::encode(
        TableId::TEMPORARY_LEASES,
        &[PREFIX.into(), Value::Integer(holder)],
    )
}

pub fn listing(holder: i64, id: TableId, is_listed: bool) -> (Key, Change) {
    let id = id.0.cast_signed();
    let key = key::encode(
        TableId::TEMPORARY_STORAGE,
        &[holder, id].map(Value::Integer),
    );
    (
        key,
        Change::Put(is_listed.then(|| row::encode(&[id.into()]))),
    )
}
