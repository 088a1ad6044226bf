//! CREATE TABLE, DROP TABLE, VACUUM and ANALYZE.

use base::TableId;
use std::sync::Arc;
use txn::{Change, Transaction, TxnError, Written};
use value::{SqlError, SqlState};

use super::Executor;
use crate::catalog::stored::Entry;
use crate::{Caller, CommandTag, Failure, RowSink};
use schema::{Namespace, Object, Oid};
use syntax::ast::{CreateTable, DropTable, Statement, Upkeep};

impl Executor {
    pub(super) async fn utility(
        &self,
        statement: &Statement,
        caller: &Caller,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let tables = self.names(caller, txn).await?;
        match statement {
            Statement::CreateTable(create) => self.create_table(create, &tables, txn, sink).await,
            Statement::DropTable(drop) => drop_tables(drop, &tables, txn, sink).await,
            Statement::SetConstraints(set) => self.set_constraints(set, caller, txn).await,
            Statement::Vacuum(named) => upkeep("VACUUM", named, &tables),
            Statement::Analyze(named) => upkeep("ANALYZE", named, &tables),
            _ => Err(SqlError::internal(
                "the engine was given a statement that is the session's to run",
            )
            .into()),
        }
    }

    async fn create_table(
        &self,
        create: &CreateTable,
        tables: &Namespace,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let id = TableId(self.coordinator.now().await?.0);
        let oid = Oid((xxhash_rust::xxh3::xxh3_64(&id.0.to_le_bytes()) as u32 | 1 << 20) << 8 >> 1);
        match bind::table_to_create(create, oid, id, tables) {
            Ok(table) => {
                let table = Object::from(table);
                let entry = Entry::of(tables.catalog.database(), &table);
                let changes = vec![
                    (
                        name_key(table.name()),
                        Change::Insert(value::row::encode(&[true.into()])),
                    ),
                    (entry.key(), Change::Insert(entry.row(&table)?)),
                ];
                write(txn, table.name(), changes).await?;
            }
            Err(error) if create.if_not_exists && error.state == SqlState::DUPLICATE_TABLE => {
                skip(&error, sink)
            }
            Err(error) => return Err(error.into()),
        }
        Ok(CommandTag::Plain("CREATE TABLE"))
    }
}

async fn drop_tables(
    drop: &DropTable,
    tables: &Namespace,
    txn: &mut Transaction,
    sink: &mut impl RowSink,
) -> Result<CommandTag, Failure> {
    let is_missing = |error: &SqlError| {
        [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME].contains(&error.state)
    };
    for name in &drop.names {
        match bind::table_to_drop(name, tables) {
            Ok(table) => {
                let delete = Change::Mutate(
                    Arc::new(value::Mutation {
                        padding: value::Padding::default(),
                        filter: None,
                        action: value::Action::Delete,
                        echo: value::Echo::Nothing,
                    }),
                    Arc::default(),
                );
                let entry = Entry::of(tables.catalog.database(), &Object::Table(table.clone()));
                let changes = vec![
                    (name_key(&table.name), delete.clone()),
                    (entry.key(), delete),
                ];
                if write(txn, &table.name, changes).await?[0] != Written::Unmatched {
                    let (key, row) = txn::grave(table.id);
                    write(txn, &table.name, vec![(key, Change::Insert(row))]).await?;
                }
            }
            Err(error) if drop.if_exists && is_missing(&error) => skip(&error, sink),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(CommandTag::Plain("DROP TABLE"))
}

fn name_key(name: &str) -> base::Key {
    value::key::encode(TableId(3), [&name.into()])
}

async fn write(
    txn: &mut Transaction,
    name: &str,
    changes: Vec<(base::Key, Change)>,
) -> Result<Vec<Written>, Failure> {
    txn.changes_catalog();
    txn.write(changes).await.map_err(|error| match error {
        TxnError::Conflict(_) | TxnError::Duplicate(_) => Failure::concurrent_definition(name),
        error => error.into(),
    })
}

fn skip(error: &SqlError, sink: &mut impl RowSink) {
    sink.notice(format!("{}, skipping", error.message));
}

/// Shards compact themselves and plans need no statistics, so there are only names to check.
fn upkeep(
    command: &'static str,
    named: &[Upkeep],
    tables: &Namespace,
) -> Result<CommandTag, Failure> {
    named
        .iter()
        .try_for_each(|table| bind::upkeep(table, tables))?;
    Ok(CommandTag::Plain(command))
}
