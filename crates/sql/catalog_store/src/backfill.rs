//! Gives a table's older rows their entries in a new index, while its writers keep up the rest.
//!
//! No row is locked, so a writer that leaves the indexed values alone notices nothing.
//!
//! Entries are made from a snapshot, and loaded in bulk wherever no writer has touched their keys. Those
//! are still right: a writer that changes a row's values locks its old entry, and leaves a tombstone there.
//!
//! Each of the others is locked first, and its row is then read again at a fresh timestamp. A writer that changes
//! those values must lock the same entry to remove it. So it has either committed, and the second
//! read shows that, or it comes afterwards, and removes what is written here.

use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Key, Timestamp};
use bytes::Bytes;
use catalog::{Entry, Index, Table};
use coordinator::{Aim, Change, IfHeld, Lock, Lot, Mode, Transaction, Written};
use failure::{Cause, Failure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use types::row;

use super::{Catalogs, Sponsor, duplicate_in};

/// A writer that wants an entry may wait for one transaction of this many bytes.
const MAX_BATCH_BYTES: usize = 128 << 10;
/// How many of those run at once.
const BATCHES_AT_ONCE: usize = 4;
/// How many lots are on their way to each shard, and to all.
const LOTS_FOR_A_SHARD: usize = 4;
const MAX_LOTS_AT_ONCE: usize = 64;
/// A transaction that fails so often fails its whole step, which loses its round's work.
const MAX_ATTEMPTS: usize = 20;
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Rows are read again in batches of about this much.
const REREAD_BYTES: usize = 2 << 20;

/// A row's key, and that of the entry that it had when it was last seen.
type Wanted = (Key, Key);

/// An index, its table, and the catalog that has them.
pub type Subject<'a> = (&'a Rc<catalog::Catalog>, &'a Rc<Table>, &'a Index);

impl Catalogs {
    /// Returns what is left of entries that were made from the `snapshot`.
    pub(super) async fn load_all(
        &self,
        waves: Vec<Vec<Lot>>,
        snapshot: Timestamp,
        sponsor: &Sponsor,
    ) -> Result<Vec<Lot>, Failure> {
        let at_once = (LOTS_FOR_A_SHARD * waves[0].len()).min(MAX_LOTS_AT_ONCE);
        let loads = stream::iter(waves.into_iter().flatten()).map(async |lot| {
            let load = async || self.load_apart(&lot, snapshot, sponsor).await;
            self.with_retries(sponsor, load).await
        });
        loads.buffer_unordered(at_once).try_concat().await
    }

    /// Runs one of a backfill's transactions again if it loses a race, or its shard's leader.
    async fn with_retries<T>(
        &self,
        sponsor: &Sponsor,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        for _ in 1..MAX_ATTEMPTS {
            let outcome = attempt().await;
            let is_recovered = sponsor.generation != Some(self.coordinator.generation());
            match outcome.as_ref().map_err(|it| it.cause) {
                Err(Cause::Conflict) => {}
                Err(Cause::Interrupted) if !is_recovered => {
                    self.host.sleep(self.host.jitter(RETRY_PAUSE)).await;
                }
                _ => return outcome,
            }
        }
        attempt().await
    }

    /// In a transaction of its own. Returns what is left.
    async fn load_apart(
        &self,
        lot: &Lot,
        snapshot: Timestamp,
        sponsor: &Sponsor,
    ) -> Result<Vec<Lot>, Failure> {
        resources::room::check_growth(self.placement.room())?;
        let mut txn = self.begin_within(sponsor.generation).await?;
        let left = txn.load(std::slice::from_ref(lot), snapshot).await?;
        txn.commit().await.map_err(Failure::of_side_effect)?;
        Ok(left)
    }

    /// Afterwards the index has each of these entries, if its row still does.
    pub(super) async fn enter_all(
        &self,
        subject @ (_, table, index): Subject<'_>,
        lot: &Lot,
        sponsor: &Sponsor,
    ) -> Result<(), Failure> {
        resources::room::check_growth(self.placement.room())?;
        let (mut batches, mut bytes) = (vec![Vec::new()], 0);
        for (key, row) in lot.each() {
            bytes += key.as_bytes().len() + row.len();
            let batch = batches.last_mut().expect("there is one");
            batch.push((table.owner_of(index, &row)?, key));
            if bytes >= MAX_BATCH_BYTES || batch.len() >= self.batch_rows {
                batches.push(Vec::new());
                bytes = 0;
            }
        }
        let nobody = Sponsor::default();
        for together in batches.chunks(BATCHES_AT_ONCE) {
            let attempts = together.iter().map(async |batch| {
                let enter = async || self.enter(subject, batch, IfHeld::Skip, &nobody).await;
                self.with_retries(sponsor, enter).await
            });
            // It holds no other lock while it waits, so only its sponsor's can make a deadlock.
            for held in try_join_all(attempts).await?.concat() {
                base::rare!("sql: a backfill waits for one entry");
                let held = [held];
                let enter = async || self.enter(subject, &held, IfHeld::Wait, sponsor).await;
                self.with_retries(sponsor, enter).await?;
            }
        }
        Ok(())
    }

    /// Writes the entries in one transaction, but for those that it returns, which others hold.
    async fn enter(
        &self,
        subject @ (_, table, index): Subject<'_>,
        wanted: &[Wanted],
        if_held: IfHeld,
        sponsor: &Sponsor,
    ) -> Result<Vec<Wanted>, Failure> {
        let mut txn = self.begin_for(sponsor).await?;
        let (mode, aim) = (Mode::Update, Aim::Key);
        let lock = |(_, entry): &Wanted| (entry.clone(), Change::Lock(Lock { mode, aim, if_held }));
        let found = txn.write(wanted.iter().map(lock).collect()).await?;
        if !base::planted!("backfill-from-an-old-snapshot") {
            txn.refresh().await?;
        }
        let mut current = entries_now(subject, &txn, wanted).await?;
        let (mut held, mut entries) = (Vec::new(), HashMap::<Key, Bytes>::default());
        let mut changes = Vec::new();
        for (wanted, found) in wanted.iter().zip(found) {
            if found == Written::Skipped {
                held.push(wanted.clone());
                continue;
            }
            let Some(entry) = current.remove(wanted).flatten() else {
                base::rare!("sql: a row has changed under a backfill");
                continue;
            };
            match found.row().or(entries.get(&entry.key)) {
                Some(other) if table.owner_of(index, other)? != wanted.0 => {
                    return Err(duplicate_in(table, index, &row::decode(&entry.row)?).into());
                }
                Some(_) => {}
                None => {
                    entries.insert(entry.key.clone(), entry.row.clone());
                    changes.push((entry.key, Change::Put(Some(entry.row))));
                }
            }
        }
        txn.write(changes).await?;
        txn.commit().await.map_err(Failure::of_side_effect)?;
        Ok(held)
    }
}

/// Each of the `wanted` entries, if its row has it in the transaction's snapshot.
async fn entries_now(
    (catalog, table, index): Subject<'_>,
    txn: &Transaction,
    wanted: &[Wanted],
) -> Result<HashMap<Wanted, Option<Entry>>, Failure> {
    let mut current = HashMap::from_iter(wanted.iter().map(|it| (it.clone(), None)));
    // A row may have many entries, and is read once for them all.
    let mut keys = Vec::from_iter(wanted.iter().map(|it| it.0.clone()));
    keys.sort_unstable();
    keys.dedup();
    let (mut keys, mut count) = (&keys[..], 4);
    while let Some(some @ [_, ..]) = keys.split_off(..count.min(keys.len())) {
        let rows = txn.get(some).await?;
        let widest = rows.iter().flatten().map(Bytes::len).max().unwrap_or(1);
        count = (REREAD_BYTES / widest).clamp(1, 16 * count);
        for (key, row) in some.iter().zip(rows).filter_map(|it| Some((it.0, it.1?))) {
            for entry in table.entries(index, &table.decode(&row)?, catalog)? {
                (current.entry((key.clone(), entry.key.clone())))
                    .and_modify(|it| *it = Some(entry));
            }
        }
    }
    Ok(current)
}
