//! The tables that exist, kept as ordinary rows of one system table.
//!
//! Being rows, definitions are transactional: a transaction sees the schema of its snapshot, plus
//! its own changes. All transactions of one [`CatalogEpoch`] see the same schema, so they share a
//! cache that is never invalidated, only outgrown.

mod by_epoch;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use base::{Key, TableId};
use txn::CatalogEpoch;
use txn::{Change, Transaction, TxnError, Written};
use value::{Action, Columns, Echo, Mutation, SqlError, Value, key, row};

pub use by_epoch::ByEpoch;
pub use schema::{Table, Tables};

use crate::Failure;

/// Holds a row `(name, definition)` for each table. Other ids are timestamps, so far above this.
const TABLES: TableId = TableId(1);
const DEFINITION_COLUMN: usize = 1;

#[derive(Default)]
pub struct Catalog {
    cached: RefCell<ByEpoch<Tables>>,
}

/// The epoch whose cached tables and plans `txn` may use and add to. A transaction that has
/// changed the catalog sees a schema that is nobody else's, and has none. Nor is the epoch of an
/// imported snapshot known.
pub fn shared_epoch(txn: &Transaction) -> Option<CatalogEpoch> {
    let is_imported = txn.has_imported_snapshot() && !base::planted!("import-under-todays-schema");
    (!txn.has_changed_catalog() && !is_imported).then(|| txn.catalog_epoch())
}

impl Catalog {
    /// Those of the named tables that exist.
    pub async fn tables(&self, txn: &Transaction, names: &[&str]) -> Result<Tables, Failure> {
        let mut tables = Tables::default();
        for name in names {
            if let Some(table) = self.table(txn, name).await? {
                tables.insert(table.name.clone(), table);
            }
        }
        Ok(tables)
    }

    async fn table(&self, txn: &Transaction, name: &str) -> Result<Option<Rc<Table>>, Failure> {
        let epoch = shared_epoch(txn);
        let cached = epoch.and_then(|epoch| self.cached.borrow().get(epoch)?.get(name).cloned());
        if cached.is_some() {
            return Ok(cached);
        }
        let Some(row) = txn.get(&[key_of(name)]).await?.pop().flatten() else {
            return Ok(None);
        };
        let table = Rc::new(decode(&row)?);
        if let Some(epoch) = epoch {
            let mut cached = self.cached.borrow_mut();
            let tables = cached.get_or_insert_with(epoch, Tables::default);
            tables.insert(name.to_owned(), table.clone());
        }
        Ok(Some(table))
    }
}

/// Records a table whose name `txn` has found to be free.
pub async fn create(txn: &mut Transaction, table: &Table) -> Result<(), Failure> {
    let definition = serde_json::to_string(table).map_err(damaged)?;
    let row = row::encode(&[table.name.as_str().into(), definition.into()]);
    write(txn, &table.name, Change::Insert(row)).await.map(drop)
}

/// Forgets a table. Its rows become unreachable, since its id is never used again, and its grave
/// has the shards reclaim them.
pub async fn remove(txn: &mut Transaction, table: &Table) -> Result<(), Failure> {
    let delete = Arc::new(Mutation {
        filter: None,
        action: Action::Delete,
        echo: Echo::Nothing,
    });
    let written = write(txn, &table.name, Change::Mutate(delete, Arc::default())).await?;
    // One statement may name a table twice.
    if written != [Written::Unmatched] {
        let (key, row) = txn::grave(table.id);
        write_key(txn, &table.name, key, Change::Insert(row)).await?;
    }
    Ok(())
}

async fn write(txn: &mut Transaction, name: &str, change: Change) -> Result<Vec<Written>, Failure> {
    write_key(txn, name, key_of(name), change).await
}

/// Any clash is with another change to the table `name`, even one at its grave: the lock on its
/// definition may have been lost meanwhile.
async fn write_key(
    txn: &mut Transaction,
    name: &str,
    key: Key,
    change: Change,
) -> Result<Vec<Written>, Failure> {
    txn.changes_catalog();
    match txn.write(vec![(key, change)]).await {
        Ok(written) => Ok(written),
        Err(TxnError::Conflict(_) | TxnError::Duplicate(_)) => {
            Err(Failure::concurrent_definition(name))
        }
        Err(error) => Err(error.into()),
    }
}

fn key_of(name: &str) -> Key {
    key::encode(TABLES, [&Value::from(name)])
}

/// Definitions are JSON, whose named fields let a later version add to them.
fn decode(row: &[u8]) -> Result<Table, SqlError> {
    let definition = row.column(DEFINITION_COLUMN)?.to_string();
    serde_json::from_str(&definition).map_err(damaged)
}

fn damaged(error: serde_json::Error) -> SqlError {
    SqlError::internal(format!("a table's definition is damaged: {error}"))
}
