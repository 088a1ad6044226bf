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
use bind::definition::Claim;
use futures_util::future::try_join;
use schema::{Catalog, Object, Oid};
use serde::Serialize;
use serde::de::DeserializeOwned;
use txn::{Change, Order, OwnWrites, Reader, Scan};
use value::{
    Columns, Expr, Output, Padding, Selected, Selection, SqlError, SqlState, Value, key, row,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::Failure;

const DEFINITIONS: TableId = TableId(1);
const DEFINITION_COLUMN: usize = 3;
const CLUSTER: Oid = Oid(0);
const MAX_DEFINITION_BYTES: usize = 1 << 20;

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

    pub fn gate(database: Oid, table: Oid) -> Self {
        Self {
            database,
            kind: Kind::Gate,
            oid: table,
        }
    }

    pub fn key(self) -> Key {
        let values = [integer(self.database), self.kind(), integer(self.oid)];
        key::encode(DEFINITIONS, &values)
    }

    pub fn put(self, definition: &impl Serialize) -> Result<(Key, Change), SqlError> {
        let text = serde_json::to_string(definition).map_err(damaged)?;
        if text.len() > MAX_DEFINITION_BYTES {
            let message = format!("a definition may take at most {MAX_DEFINITION_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let revision = xxh3_64(text.as_bytes()).cast_signed();
        let values = [self.kind(), integer(self.oid), revision.into(), text.into()];
        Ok((self.key(), Change::Put(Some(row::encode(&values)))))
    }

    /// `None` drops the object.
    pub fn change_to(self, object: Option<&Object>) -> Result<(Key, Change), SqlError> {
        match object {
            None if self.oid >= Oid::FIRST_FREE => Ok((self.key(), Change::Put(None))),
            _ => self.put(&object),
        }
    }

    fn kind(self) -> Value {
        (self.kind == Kind::Gate).into()
    }
}

/// What is locked for a claim. A name's key has no row.
pub fn key_of(catalog: &Catalog, claim: &Claim) -> Key {
    let database = catalog.database();
    match claim {
        Claim::Object(oid) => {
            let (kind, oid) = (Kind::Object, *oid);
            let gone = Entry {
                database,
                kind,
                oid,
            };
            (catalog.object(oid))
                .map_or(gone, |it| Entry::of(database, &it))
                .key()
        }
        Claim::Name(within, name) => {
            let database = within.map_or(CLUSTER, |_| database);
            let values = [
                integer(database),
                name.as_str().into(),
                within.map(integer).into(),
            ];
            key::encode(DEFINITIONS, &values)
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
        let (mut revisions, own) = try_join(list(CLUSTER, reader), list(database, reader)).await?;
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
        for (entry, row) in changed.into_iter().zip(reader.get(&keys).await?) {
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
async fn list(database: Oid, reader: &Reader) -> Result<BTreeMap<Entry, i64>, Failure> {
    let mut revisions = BTreeMap::new();
    for row in scan(reader, DEFINITIONS, integer(database), DEFINITION_COLUMN).await? {
        let [Value::Boolean(is_gate), number, Value::Integer(revision)] = &row[..] else {
            return Err(damaged("its row is malformed").into());
        };
        let (kind, oid) = (
            if *is_gate { Kind::Gate } else { Kind::Object },
            oid(number)?,
        );
        revisions.insert(
            Entry {
                database,
                kind,
                oid,
            },
            *revision,
        );
    }
    Ok(revisions)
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

pub fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<Option<T>, SqlError> {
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
