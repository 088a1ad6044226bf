//! The rows that a catalog is made of.
//!
//! Each is `(oid, revision, definition)`, under the key `(database, oid)`, so one shard holds a
//! whole database's. What all databases share is stored as database 0. A definition is
//! JSON, whose named fields let a later version add to it. What is built in has no row until it is
//! changed, and a null definition once it is dropped.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::rc::Rc;
use std::sync::Arc;

use base::{Key, TableId};
use bind::definition::Claim;
use bytes::Bytes;
use futures_util::future::try_join3;
use schema::{Catalog, Object, Oid};
use serde::Serialize;
use serde::de::DeserializeOwned;
use txn::{Change, Order, OwnWrites, Reader, Scan};
use value::{
    Columns, Expr, Output, Padding, Selected, Selection, SqlError, SqlState, Value, key, row,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::Failure;

const DEFINITION_COLUMN: usize = 2;
const CLUSTER: Oid = Oid(0);
const MAX_DEFINITION_BYTES: usize = 1 << 20;

/// Names one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// Gates are committed while their tables' definitions are locked, and so are kept apart from
    /// those: many locks in one table may give way to one over a range of it.
    table: TableId,
    database: Oid,
    oid: Oid,
}

impl Entry {
    pub fn of(database: Oid, object: &Object) -> Self {
        match object {
            Object::Database(_) | Object::Setting(_) => Self::object(CLUSTER, object.oid()),
            _ => Self::object(database, object.oid()),
        }
    }

    fn object(database: Oid, oid: Oid) -> Self {
        let table = TableId::DEFINITIONS;
        Self {
            table,
            database,
            oid,
        }
    }

    pub fn gate(database: Oid, oid: Oid) -> Self {
        let table = TableId::GATES;
        Self {
            table,
            database,
            oid,
        }
    }

    fn key(self) -> Key {
        key::encode(self.table, &[integer(self.database), integer(self.oid)])
    }

    fn row(self, definition: &impl Serialize) -> Result<Bytes, SqlError> {
        let text = serde_json::to_string(definition).map_err(damaged)?;
        if text.len() > MAX_DEFINITION_BYTES {
            let message = format!("a definition may take at most {MAX_DEFINITION_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let revision = xxh3_64(text.as_bytes()).cast_signed();
        Ok(row::encode(&[
            integer(self.oid),
            revision.into(),
            text.into(),
        ]))
    }

    pub fn put(self, definition: &impl Serialize) -> Result<(Key, Change), SqlError> {
        Ok((self.key(), Change::Put(Some(self.row(definition)?))))
    }

    /// Deletes it, if it is just this.
    pub fn remove(self, definition: &impl Serialize) -> Result<(Key, Change), SqlError> {
        Ok((self.key(), Change::Remove(self.row(definition)?)))
    }

    /// `None` drops the object.
    pub fn change_to(self, object: Option<&Object>) -> Result<(Key, Change), SqlError> {
        match object {
            None if self.oid >= Oid::FIRST_FREE => Ok((self.key(), Change::Put(None))),
            _ => self.put(&object),
        }
    }
}

/// What is locked for a claim. A name's key has no row.
pub fn key_of(catalog: &Catalog, claim: &Claim) -> Key {
    let database = catalog.database();
    match claim {
        Claim::Object(oid) => match catalog.object(*oid) {
            Some(object) => Entry::of(database, &object).key(),
            None => Entry::object(database, *oid).key(),
        },
        Claim::Name(within, name) => {
            let database = within.map_or(CLUSTER, |_| database);
            let values = [
                integer(database),
                name.as_str().into(),
                within.map(integer).into(),
            ];
            key::encode(TableId::DEFINITIONS, &values)
        }
    }
}

/// Has the shards reclaim whatever is stored under `id`.
pub fn grave(id: TableId) -> (Key, Change) {
    let (key, row) = txn::grave(id);
    (key, Change::Put(Some(row)))
}

/// Fails if the catalog's own database has been dropped.
pub fn check_exists(catalog: &Catalog) -> Result<(), SqlError> {
    let gone = || {
        SqlError::new(
            SqlState::INVALID_CATALOG_NAME,
            "this database has been dropped",
        )
    };
    catalog
        .cluster()
        .database(catalog.database())
        .map(drop)
        .ok_or_else(gone)
}

/// A catalog, and the revision of each row that it was made from.
#[derive(Clone)]
pub struct Loaded {
    pub catalog: Rc<Catalog>,
    revisions: Rc<BTreeMap<Entry, i64>>,
}

impl Loaded {
    pub fn empty(database: Oid) -> Self {
        Self {
            catalog: Catalog::new(database).into(),
            revisions: Rc::default(),
        }
    }

    /// The same database's catalog at another moment, earlier or later.
    pub async fn as_seen_by(self, reader: &Reader) -> Result<Self, Failure> {
        let database = self.catalog.database();
        let listed = try_join3(
            list(TableId::DEFINITIONS, CLUSTER, reader),
            list(TableId::DEFINITIONS, database, reader),
            list(TableId::GATES, database, reader),
        );
        let revisions: BTreeMap<_, _> = <[_; 3]>::from(listed.await?)
            .into_iter()
            .flatten()
            .collect();
        let (mut catalog, built_in) = (Catalog::clone(&self.catalog), Catalog::new(database));
        let gone = self.revisions.keys();
        for entry in gone.filter(|entry| !revisions.contains_key(entry)) {
            match built_in.object(entry.oid) {
                _ if entry.table == TableId::GATES => catalog.set_gate(entry.oid, None),
                Some(built_in) => catalog.put(built_in),
                None => catalog.remove(entry.oid),
            }
        }
        let changed = revisions.iter();
        let changed = changed.filter(|(entry, new)| self.revisions.get(entry) != Some(new));
        let changed: Vec<Entry> = changed.map(|(entry, _)| *entry).collect();
        let keys: Vec<Key> = changed.iter().map(|entry| entry.key()).collect();
        for (entry, row) in changed.into_iter().zip(reader.get(&keys).await?) {
            let row = row.ok_or_else(|| damaged("it is listed, but not there"))?;
            match entry.table {
                TableId::GATES => catalog.set_gate(entry.oid, decode(&row)?),
                _ => match decode(&row)? {
                    Some(Object::Table(table)) => catalog.put(Rc::unwrap_or_clone(table).into()),
                    Some(object) => catalog.put(object),
                    None => catalog.remove(entry.oid),
                },
            }
        }
        Ok(Self {
            catalog: catalog.into(),
            revisions: revisions.into(),
        })
    }
}

/// The revision of each of a database's rows.
async fn list(
    table: TableId,
    database: Oid,
    reader: &Reader,
) -> Result<Vec<(Entry, i64)>, Failure> {
    let rows = scan(reader, table, integer(database), DEFINITION_COLUMN).await?;
    let revision = |row: Vec<Value>| match &row[..] {
        [number, Value::Integer(revision)] => {
            let oid = oid(number)?;
            Ok((
                Entry {
                    table,
                    database,
                    oid,
                },
                *revision,
            ))
        }
        _ => Err(damaged("its row is malformed").into()),
    };
    rows.into_iter().map(revision).collect()
}

/// The leading `width` columns of the rows whose keys begin with `first`.
pub async fn scan(
    reader: &Reader,
    table: TableId,
    first: Value,
    width: usize,
) -> Result<Vec<Vec<Value>>, Failure> {
    let output = Output::Rows {
        columns: (0..width).map(Expr::Column).collect(),
        order: Vec::new(),
        limit: None,
    };
    let mut pages = reader.scan(Scan {
        slot: Some(key::slot(&first)),
        span: key::span(table, &[first], Unbounded, Unbounded),
        selection: Arc::new(Selection {
            padding: Padding::default(),
            filter: None,
            output,
        }),
        parameters: Arc::default(),
        order: Order::Any,
        direction: value::Direction::Ascending,
        own_writes: OwnWrites::Ignored,
    });
    let mut all = Vec::new();
    while let Some(Selected::Rows(rows)) = pages.next().await? {
        all.extend(rows);
    }
    Ok(all)
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<Option<T>, SqlError> {
    serde_json::from_str(&row.column(DEFINITION_COLUMN)?.to_string()).map_err(damaged)
}

pub fn oid(value: &Value) -> Result<Oid, SqlError> {
    match value {
        Value::Integer(oid) => (*oid).try_into().map(Oid).map_err(damaged),
        _ => Err(damaged("an OID is no number")),
    }
}

fn integer(oid: Oid) -> Value {
    i64::from(oid.0).into()
}

fn damaged(reason: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("a definition in the catalog is damaged: {reason}"))
}
