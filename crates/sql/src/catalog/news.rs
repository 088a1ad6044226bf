//! A row for each database that says what its last few changes touched, so that a coordinator which
//! is nearly up to date reads only those rows, however large the catalog is.
//!
//! It is written last, just before the commit, so two changes wait for each other only that long.

use std::collections::{BTreeMap, VecDeque};

use base::{Key, TableId};
use bytes::Bytes;
use schema::Oid;
use serde::{Deserialize, Serialize};
use txn::{Aim, Change, Mode, Transaction};
use value::{Columns, SqlError, key, row};

use super::stored::{Entry, damaged, integer};
use crate::Failure;

/// Whoever has missed more than this lists the whole catalog instead.
const MAX_ENTRIES: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct News {
    /// How many entries there have ever been.
    pub count: u64,
    /// The latest last.
    recent: VecDeque<Entry>,
}

impl News {
    pub fn key(database: Oid) -> Key {
        key::encode(TableId::CATALOG_NEWS, [&integer(database)])
    }

    pub fn decode(row: Option<&Bytes>) -> Result<Self, SqlError> {
        match row {
            Some(row) => serde_json::from_str(&row.column(0)?.to_string()).map_err(damaged),
            None => Ok(Self::default()),
        }
    }

    /// What has changed since the count was `known`, if that is in the past and still remembered.
    pub fn since(&self, known: u64) -> Option<impl Iterator<Item = Entry>> {
        let missed = usize::try_from(self.count.checked_sub(known)?).ok()?;
        (missed <= self.recent.len()).then(|| self.recent.iter().rev().take(missed).copied())
    }
}

/// Has `txn`, which is about to commit, say which rows it has changed.
pub async fn announce(
    txn: &mut Transaction,
    entries: impl IntoIterator<Item = Entry>,
) -> Result<(), Failure> {
    let mut by_database = BTreeMap::<_, Vec<_>>::new();
    for entry in entries {
        by_database.entry(entry.database).or_default().push(entry);
    }
    for (database, entries) in by_database {
        let key = News::key(database);
        let found = txn
            .write(vec![(key.clone(), Change::lock(Mode::Update, Aim::Key))])
            .await?;
        let mut news = News::decode(found[0].row())?;
        news.count += entries.len() as u64;
        news.recent.extend(entries);
        news.recent
            .drain(..news.recent.len().saturating_sub(MAX_ENTRIES));
        let row = row::encode(&[serde_json::to_string(&news).map_err(damaged)?.into()]);
        txn.write(vec![(key, Change::Put(Some(row)))]).await?;
    }
    Ok(())
}
