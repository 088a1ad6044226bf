//! The rows that a catalog is made of.
//!
//! Each is `(kind, oid, revision, definition)`, under the key `(database, kind, oid)`, so one shard
//! holds a whole database's. What all databases share is stored as database 0. A definition is
//! JSON, whose named fields let a later version add to it. What is built in has no row until it is
//! changed, and a null definition once it is dropped.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::rc::Rc;
use std::sync::Arc;

use base::{Key, TableId};
use bytes::Bytes;
use futures_util::future::try_join;
use schema::{Catalog, Object, Oid};
use serde::Serialize;
use serde::de::DeserializeOwned;
use txn::{Order, Scan, Transaction};
use value::{Columns, Expr, Output, Padding, Selected, Selection, SqlError, Value, key, row};
use xxhash_rust::xxh3::xxh3_64;

use crate::Failure;

const DEFINITIONS: TableId = TableId(1);
const DEFINITION_COLUMN: usize = 3;
const CLUSTER: Oid = Oid(0);

/// Names one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    database: Oid,
    kind: Kind,
    oid: Oid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Object,
    /// Apart from its table, so that it can be committed while the table's change is not.
    Gate,
}

impl Entry {
    pub fn of(database: Oid, object: &Object) -> Self {
        let database = match object {
            Object::Database(_) | Object::Setting(_) => CLUSTER,
            _ => database,
        };
        Self {
            database,
            kind: Kind::Object,
            oid: object.oid(),
        }
    }

    pub fn key(self) -> Key {
        let values = [integer(self.database), self.kind(), integer(self.oid)];
        key::encode(DEFINITIONS, &values)
    }

    pub fn row(self, definition: &impl Serialize) -> Result<Bytes, SqlError> {
        let text = serde_json::to_string(definition).map_err(damaged)?;
        let revision = xxh3_64(text.as_bytes()).cast_signed();
        let values = [self.kind(), integer(self.oid), revision.into(), text.into()];
        Ok(row::encode(&values))
    }

    fn kind(self) -> Value {
        (self.kind == Kind::Gate).into()
    }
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
    pub async fn as_seen_by(self, txn: &Transaction) -> Result<Self, Failure> {
        let database = self.catalog.database();
        let (mut revisions, own) = try_join(list(CLUSTER, txn), list(database, txn)).await?;
        revisions.extend(own);
        let mut catalog = Catalog::clone(&self.catalog);
        let gone = self.revisions.keys();
        for entry in gone.filter(|entry| !revisions.contains_key(entry)) {
            match (entry.kind, Catalog::new(database).object(entry.oid)) {
                (Kind::Gate, _) => catalog.set_gate(entry.oid, None),
                (Kind::Object, Some(built_in)) => catalog.put(built_in),
                (Kind::Object, None) => catalog.remove(entry.oid),
            }
        }
        let changed = revisions.iter();
        let changed = changed.filter(|(entry, new)| self.revisions.get(entry) != Some(new));
        let changed: Vec<Entry> = changed.map(|(entry, _)| *entry).collect();
        let keys: Vec<Key> = changed.iter().map(|entry| entry.key()).collect();
        for (entry, row) in changed
            .into_iter()
            .zip(txn.reader().unnoted().get(&keys).await?)
        {
            let row = row.ok_or_else(|| damaged("it is listed, but not there"))?;
            match entry.kind {
                Kind::Gate => catalog.set_gate(entry.oid, decode(&row)?),
                Kind::Object => match decode(&row)? {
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
async fn list(database: Oid, txn: &Transaction) -> Result<BTreeMap<Entry, i64>, Failure> {
    let output = Output::Rows {
        columns: (0..DEFINITION_COLUMN).map(Expr::Column).collect(),
        order: Vec::new(),
        limit: None,
    };
    let mut pages = txn.reader().unnoted().scan(Scan {
        direction: value::Direction::Ascending,
        span: key::span(DEFINITIONS, &[integer(database)], Unbounded, Unbounded),
        slot: Some(key::slot(&integer(database))),
        selection: Arc::new(Selection {
            padding: Padding::default(),
            filter: None,
            output,
        }),
        parameters: Arc::default(),
        order: Order::Any,
        own_writes: txn.own_writes_to(DEFINITIONS),
    });
    let mut revisions = BTreeMap::new();
    while let Some(Selected::Rows(rows)) = pages.next().await? {
        for row in rows {
            let [
                Value::Boolean(is_gate),
                Value::Integer(oid),
                Value::Integer(revision),
            ] = row[..]
            else {
                return Err(damaged("its row is malformed").into());
            };
            let entry = Entry {
                database,
                kind: if is_gate { Kind::Gate } else { Kind::Object },
                oid: Oid(oid.try_into().map_err(damaged)?),
            };
            revisions.insert(entry, revision);
        }
    }
    Ok(revisions)
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<Option<T>, SqlError> {
    serde_json::from_str(&row.column(DEFINITION_COLUMN)?.to_string()).map_err(damaged)
}

fn integer(oid: Oid) -> Value {
    i64::from(oid.0).into()
}

fn damaged(reason: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("a definition in the catalog is damaged: {reason}"))
}
