//! Gives a table's older rows their entries in a new index, while its writers keep up the rest.
//!
//! No row is locked, so a writer that leaves the indexed values alone notices nothing. Instead each
//! entry is locked first, and its row is then read again at a fresh timestamp. A writer that changes
//! those values must lock the same entry to remove it. So it has either committed, and the second
//! read shows that, or it comes afterwards, and removes what is written here.

use std::rc::Rc;

use base::Key;
use bytes::Bytes;
use catalog::{Entry, Index, Table};
use coordinator::{Aim, Change, IfHeld, Lock, Mode, Written};
use failure::Failure;
use futures_util::future::try_join_all;
use types::{Value, row};

use super::{Catalogs, Sponsor, duplicate_in};

/// A writer that wants an entry may wait for one transaction of this many bytes.
const MAX_BATCH_BYTES: usize = 128 << 10;
/// How many of those run at once.
pub const BATCHES_AT_ONCE: usize = 4;

/// A row's key, and the entry that it had when it was last seen.
type Wanted = (Key, Entry);

/// An index, its table, and the catalog that has them.
pub(super) type Subject<'a> = (&'a Rc<catalog::Catalog>, &'a Rc<Table>, &'a Index);

impl Catalogs {
    /// Afterwards each of `rows` has its entry, whatever has become of it.
    pub(super) async fn backfill(
        &self,
        subject @ (catalog, table, index): Subject<'_>,
        rows: &[Vec<Value>],
        sponsor: &Sponsor,
    ) -> Result<(), Failure> {
        resources::room::check_growth(self.placement.room())?;
        binder::indexed::check_upkeep(table, catalog)?;
        let (mut batches, mut bytes) = (vec![Vec::new()], 0);
        for values in rows {
            for entry in table.entries(index, values, catalog)? {
                bytes += entry.key.as_bytes().len() + entry.row.len();
                let batch = batches.last_mut().expect("there is one");
                batch.push((table.key_of(values), entry));
                if bytes >= MAX_BATCH_BYTES || batch.len() >= self.batch_rows {
                    batches.push(Vec::new());
                    bytes = 0;
                }
            }
        }
        let nobody = Sponsor::default();
        for together in batches.chunks(BATCHES_AT_ONCE) {
            let attempts = together
                .iter()
                .map(|it| self.enter(subject, it, IfHeld::Skip, &nobody));
            // It holds no other lock while it waits, so only its sponsor's can make a deadlock.
            for held in try_join_all(attempts).await?.concat() {
                base::rare!("sql: a backfill waits for one entry");
                self.enter(subject, &[held], IfHeld::Wait, sponsor).await?;
            }
        }
        Ok(())
    }

    /// Writes the entries in one transaction, but for those that it returns, which others hold.
    async fn enter(
        &self,
        (catalog, table, index): Subject<'_>,
        wanted: &[Wanted],
        if_held: IfHeld,
        sponsor: &Sponsor,
    ) -> Result<Vec<Wanted>, Failure> {
        let mut txn = self.begin_for(sponsor).await?;
        let (mode, aim) = (Mode::Update, Aim::Key);
        let lock =
            |(_, entry): &Wanted| (entry.key.clone(), Change::Lock(Lock { mode, aim, if_held }));
        let found = txn.write(wanted.iter().map(lock).collect()).await?;
        if !base::planted!("backfill-from-an-old-snapshot") {
            txn.refresh().await?;
        }
        // A row may have many entries, and is read once for them all.
        let mut keys = Vec::from_iter(wanted.iter().map(|it| it.0.clone()));
        keys.dedup();
        let mut current = base::HashMap::default();
        for (key, row) in keys.iter().zip(txn.get(&keys).await?) {
            let entries = row
                .map(|row| table.entries(index, &table.decode(&row)?, catalog))
                .transpose()?;
            current.extend(
                entries
                    .into_iter()
                    .flatten()
                    .map(|it| ((key.clone(), it.key.clone()), it)),
            );
        }
        let (mut held, mut entries) = (Vec::new(), base::HashMap::<Key, Bytes>::default());
        let mut changes = Vec::new();
        for (wanted, found) in wanted.iter().zip(found) {
            if found == Written::Skipped {
                held.push(wanted.clone());
                continue;
            }
            let Some(entry) = current.remove(&(wanted.0.clone(), wanted.1.key.clone())) else {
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
