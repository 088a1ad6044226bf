//! The rows that a catalog is made of.
//!
//! Each is `(oid, revision, definition)`, under the key `(database, oid)`, so one shard holds a
//! whole database's. What all databases share is stored as database 0. A definition is
//! JSON, whose named fields let a later version add to it. What is built in has no row until it is
//! changed, and a null definition once it is dropped.

use std::ops::Bound::Unbounded;

use base::{Key, TableId};
use binder::definition::Claim;
use bytes::Bytes;
use catalog::{Catalog, Object, Oid};
use coordinator::{CatalogEpoch, Change, Reader, Scan};
use failure::Failure;
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::{Columns, Selected, SqlError, SqlState, Value, key, row};
use xxhash_rust::xxh3::xxh3_64;

const REVISION_COLUMN: usize = 1;
pub const DEFINITION_COLUMN: usize = 2;
pub const CLUSTER: Oid = Oid(0);
const MAX_DEFINITION_BYTES: usize = 1 << 20;

/// Names one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// Gates are committed while their tables' definitions are locked, and so are kept apart from
    /// those: many locks in one table may give way to one over a range of it.
    pub table: TableId,
    pub database: Oid,
    pub oid: Oid,
}

impl Entry {
    pub fn of(database: Oid, object: &Object) -> Self {
        match object {
            Object::Database(_) | Object::Role(_) | Object::Setting(_) => {
                Self::object(CLUSTER, object.oid())
            }
            _ => Self::object(database, object.oid()),
        }
    }

    pub fn object(database: Oid, oid: Oid) -> Self {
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

    /// The row whose presence means [`Catalog::is_decoded_whole`]. Like a gate it means nothing in a
    /// backup, so it is kept with those, under an OID that no relation has.
    pub fn decoded_whole(database: Oid) -> Self {
        Self::gate(database, Oid(1))
    }

    /// Likewise for [`Catalog::has_lost_publication`].
    pub fn lost_publication(database: Oid) -> Self {
        Self::gate(database, Oid(2))
    }

    pub fn key(self) -> Key {
        key::encode(self.table, &[integer(self.database), integer(self.oid)])
    }

    /// Fails unless the row can be read back, since one that cannot would shut its whole database.
    pub fn row<T: Serialize + DeserializeOwned>(self, definition: &T) -> Result<Bytes, SqlError> {
        let unfit = |reason: serde_json::Error| {
            SqlError::new(
                SqlState::STATEMENT_TOO_COMPLEX,
                "this definition cannot be stored",
            )
            .with_detail(format!("It could not be read back: {reason}."))
        };
        let text = serde_json::to_string(definition).map_err(unfit)?;
        if text.len() > MAX_DEFINITION_BYTES {
            let message = format!("a definition may take at most {MAX_DEFINITION_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        serde_json::from_str::<T>(&text).map_err(unfit)?;
        let revision = xxh3_64(text.as_bytes()).cast_signed();
        Ok(row::encode(&[
            integer(self.oid),
            revision.into(),
            text.into(),
        ]))
    }

    pub fn put(
        self,
        definition: &(impl Serialize + DeserializeOwned),
    ) -> Result<(Key, Change), SqlError> {
        Ok((self.key(), Change::Put(Some(self.row(definition)?))))
    }

    /// Deletes it, if it is just this.
    pub fn remove(
        self,
        definition: &(impl Serialize + DeserializeOwned),
    ) -> Result<(Key, Change), SqlError> {
        Ok((self.key(), Change::Remove(self.row(definition)?)))
    }

    /// `None` drops the object.
    pub fn change_to(self, object: Option<&Object>) -> Result<(Key, Change), SqlError> {
        match object {
            None if self.oid >= Oid::FIRST_FREE => Ok((self.key(), Change::Put(None))),
            _ => self.put(&object.cloned()),
        }
    }
}

/// What is locked for a claim. Only an object's key has a row.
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
        Claim::Gates(since) => {
            let values = [integer(database), Value::Null, since.0.cast_signed().into()];
            key::encode(TableId::DEFINITIONS, &values)
        }
    }
}

/// Has the shards reclaim whatever is stored under `id`, which was found to be unused in `epoch`.
pub fn table_tombstone(
    id: TableId,
    epoch: CatalogEpoch,
    start: Option<base::Timestamp>,
) -> (Key, Change) {
    let (key, row) = coordinator::table_tombstone(id, epoch, start);
    (key, Change::Put(Some(row)))
}

/// Fails if the catalog's own database has been dropped.
pub fn check_exists(catalog: &Catalog) -> Result<(), SqlError> {
    check_database(catalog, catalog.database())
}

/// Fails if a session's `database` has been dropped.
pub fn check_database(catalog: &Catalog, database: Oid) -> Result<(), SqlError> {
    let gone = || {
        SqlError::new(
            SqlState::INVALID_CATALOG_NAME,
            "this database has been dropped",
        )
    };
    catalog
        .cluster()
        .database(database)
        .map(drop)
        .ok_or_else(gone)
}

/// The revision of each of a database's rows.
pub async fn list(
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
    let slot = Some(key::slot(&first));
    let span = key::span(table, &[first], Unbounded, Unbounded);
    let mut pages = reader.scan(Scan {
        slot,
        ..Scan::of_columns(span, 0..width)
    });
    let mut all = Vec::new();
    while let Some(Selected::Rows(rows)) = pages.next().await? {
        all.extend(rows);
    }
    Ok(all)
}

pub fn revision(row: &[u8]) -> Result<i64, SqlError> {
    match row.column(REVISION_COLUMN)? {
        Value::Integer(revision) => Ok(revision),
        _ => Err(damaged("its row is malformed")),
    }
}

pub fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<Option<T>, SqlError> {
    parse(&row.column(DEFINITION_COLUMN)?)
}

pub fn parse<T: DeserializeOwned>(definition: &Value) -> Result<Option<T>, SqlError> {
    serde_json::from_str(&definition.to_string()).map_err(damaged)
}

pub fn oid(value: &Value) -> Result<Oid, SqlError> {
    match value {
        Value::Integer(oid) => (*oid).try_into().map(Oid).map_err(damaged),
        _ => Err(damaged("an OID is no number")),
    }
}

pub fn integer(oid: Oid) -> Value {
    i64::from(oid.0).into()
}

pub fn damaged(reason: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("a definition in the catalog is damaged: {reason}"))
}

#[cfg(test)]
mod tests {
    use types::{Expr, Operation};

    use super::*;

    #[test]
    fn nothing_is_stored_that_cannot_be_read_back() {
        let entry = Entry::object(CLUSTER, Oid(1));
        assert!(entry.row(&1.5_f64).is_ok());
        // JSON has no such number, and it is written as a null.
        assert!(entry.row(&f64::NAN).is_err());
    }

    #[test]
    fn a_definition_that_is_too_deep_is_read_but_not_stored() {
        let story = || {
            let negation = Expr::Apply(Operation::Not, vec![Expr::Column(0)]);
            let nodes = serde_json::to_value(negation).unwrap();
            let above = format!("{},", nodes[0]).repeat(2 * Expr::MAX_DEPTH);
            let text = format!("[{above}{}]", nodes[1]);
            let stored = row::encode(&[Value::Null, Value::Null, text.into()]);
            let deep: Expr = decode(&stored).unwrap().unwrap();
            let refusal = Entry::object(CLUSTER, Oid(1)).row(&deep).unwrap_err();
            assert_eq!(refusal.state, SqlState::STATEMENT_TOO_COMPLEX);
        };
        let thread = std::thread::Builder::new().stack_size(64 << 20);
        thread.spawn(story).unwrap().join().unwrap();
    }
}
