//! Every database's catalog as the rows that store it, which is how a backup carries them.
//!
//! A table's rows mean nothing until a definition names their storage. So a restore writes those first,
//! and then [installs](Image::install) the image in one transaction.

use std::collections::{BTreeMap, BTreeSet};

use base::{Key, TableId};
use binder::definition::names_of;
use bytes::Bytes;
use catalog::{Catalog, Object, Oid, Sequence, Table, TableKind};
use coordinator::{Aim, Change, Counter, Mode, Transaction};
use failure::Failure;
use types::sequence::Position;
use types::{Locale, SqlError, key};

use super::news::announce;
use super::oids::Oids;
use super::stored::{self, CLUSTER, Entry};
use crate::counter;

#[derive(Default)]
pub struct Image {
    rows: BTreeMap<Key, Bytes>,
}

impl Image {
    /// Tables, indexes and sequences are stored from here on. What lies below is Ledgerline's own.
    pub const FIRST_USER_TABLE: TableId = TableId(Oid::FIRST_FREE.0 as u64);
    /// Those of Ledgerline's own tables whose rows mean nothing in another cluster.
    pub const LEFT_BEHIND: &[TableId] = &[
        TableId::TABLE_TOMBSTONES,
        TableId::OID_COUNTER,
        TableId::GATES,
        TableId::CATALOG_NEWS,
        TableId::MOVE_MARKERS,
        TableId::REPLACEMENT_MARKERS,
        TableId::HISTORY_HOLDS,
        TableId::CHANGE_LOG,
        TableId::RESTORE,
        TableId::COUNTER_EXTENTS,
        TableId::NOTIFICATIONS,
        TableId::TRANSACTION_IDS,
        TableId::TEMPORARY_LEASES,
        TableId::TEMPORARY_STORAGE,
    ];

    pub fn includes(table: TableId) -> bool {
        table < Self::FIRST_USER_TABLE && !Self::LEFT_BEHIND.contains(&table)
    }

    /// The counter from which all OIDs, and all numbers of storage, are drawn.
    pub fn oid_counter() -> Counter {
        Oids::counter()
    }

    /// The counter of the sequence that this row defines, if it defines one.
    pub fn counter_in(key: &Key, row: &[u8]) -> Result<Option<Counter>, SqlError> {
        Ok(match object_in(key, row)? {
            Some(Object::Sequence(sequence)) => Some(counter(&sequence)),
            _ => None,
        })
    }

    pub fn set(&mut self, key: Key, row: Option<Bytes>) {
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        };
    }

    pub fn rows(&self) -> impl Iterator<Item = (&Key, &Bytes)> {
        self.rows.iter()
    }

    /// Whether nothing has been defined, and nothing that is built in has been changed.
    pub fn is_as_founded(&self) -> bool {
        self.rows
            .keys()
            .all(|it| it.table() != TableId::DEFINITIONS)
    }

    /// Where its tables and indexes keep their rows.
    pub fn storage(&self) -> Result<BTreeSet<TableId>, SqlError> {
        let mut all = BTreeSet::new();
        for (key, row) in &self.rows {
            let object = object_in(key, row)?.filter(has_rows_to_back_up);
            all.extend(object.iter().flat_map(Object::storage));
        }
        Ok(all)
    }

    /// Has each sequence begin at the position that is given for its counter's key.
    pub fn start_sequences_at(
        &mut self,
        positions: &BTreeMap<Key, Position>,
    ) -> Result<(), SqlError> {
        for (key, row) in &mut self.rows {
            if let Some(Object::Sequence(sequence)) = object_in(key, row)? {
                let position = positions.get(&counter(&sequence).key);
                let origin =
                    *position.ok_or_else(|| stored::damaged("a sequence has no position"))?;
                let sequence = Sequence {
                    origin,
                    ..Sequence::clone(&sequence)
                };
                *row = entry_at(key)?.row(&Object::from(sequence))?;
            }
        }
        Ok(())
    }

    /// Takes out each index whose statement had yet to commit, and may never have.
    pub fn drop_unfinished_indexes(&mut self) -> Result<(), SqlError> {
        self.rows
            .retain(|key, _| key.table() != TableId::INDEX_BUILDS);
        for (key, row) in &mut self.rows {
            if let Some(Object::Table(table)) = object_in(key, row)?
                && !table.indexes.iter().all(|it| it.is_complete())
            {
                let mut table = Table::clone(&table);
                table.indexes.retain(|it| it.is_complete());
                *row = entry_at(key)?.row(&Object::from(table))?;
            }
        }
        Ok(())
    }

    /// Stores the built-in databases, which would otherwise take their locale from their new cluster.
    pub fn pin_locale(&mut self, first_locale: Locale) -> Result<(), SqlError> {
        for database in Catalog::founded(CLUSTER, first_locale)
            .cluster()
            .databases()
        {
            let entry = Entry::object(CLUSTER, database.oid);
            let row = entry.row(&Object::Database(database.clone()))?;
            self.rows.entry(entry.key()).or_insert(row);
        }
        Ok(())
    }

    /// Has `txn` write it all. It includes the [built-in databases](Self::pin_locale), so no other change of any catalog then commits until `txn` has ended.
    pub async fn install(&self, txn: &mut Transaction) -> Result<(), Failure> {
        let definitions = self
            .rows
            .keys()
            .filter(|it| it.table() == TableId::DEFINITIONS);
        let entries: Vec<_> = definitions.map(entry_at).collect::<Result<_, _>>()?;
        let put = |(key, row): (&Key, &Bytes)| (key.clone(), Change::Put(Some(row.clone())));
        txn.changes_catalog();
        txn.write(self.locks_on_names()?).await?;
        txn.write(self.rows().map(put).collect()).await?;
        announce(txn, entries).await
    }

    /// A client may be about to commit a namesake, in any database that a new cluster has.
    fn locks_on_names(&self) -> Result<Vec<(Key, Change)>, SqlError> {
        let (mut keys, founded) = (
            BTreeSet::new(),
            Catalog::founded(CLUSTER, Locale::default()),
        );
        for (key, row) in &self.rows {
            if let Some(object) = object_in(key, row)?
                && let Entry { database, .. } = entry_at(key)?
                && database < Oid::FIRST_FREE
            {
                let catalog = founded.cluster_only(database);
                keys.extend(
                    names_of(&catalog, &object)
                        .iter()
                        .map(|it| stored::key_of(&catalog, it)),
                );
            }
        }
        let lock = |key| (key, Change::lock(Mode::Update, Aim::Key));
        Ok(keys.into_iter().map(lock).collect())
    }
}

/// A sequence's position is carried apart from any rows.
fn has_rows_to_back_up(object: &Object) -> bool {
    match object {
        Object::Table(table) => match table.kind() {
            TableKind::Permanent | TableKind::Unlogged | TableKind::Partitioned(_) => true,
            TableKind::Temporary => false,
            TableKind::Materialized => true,
        },
        other => !matches!(other, Object::Sequence(_)),
    }
}

fn object_in(key: &Key, row: &[u8]) -> Result<Option<Object>, SqlError> {
    match key.table() {
        TableId::DEFINITIONS => stored::decode(row),
        _ => Ok(None),
    }
}

fn entry_at(key: &Key) -> Result<Entry, SqlError> {
    match &key::decode(key)?[..] {
        [database, oid] => Ok(Entry::object(stored::oid(database)?, stored::oid(oid)?)),
        _ => Err(stored::damaged("its key is malformed")),
    }
}
