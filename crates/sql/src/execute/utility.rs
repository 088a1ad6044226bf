//! CREATE TABLE, DROP TABLE, VACUUM and ANALYZE.

use base::TableId;
use txn::Transaction;
use value::{SqlError, SqlState};

use super::Executor;
use crate::catalog::{self, Tables};
use crate::{CommandTag, Failure, RowSink};
use syntax::ast::{CreateTable, DropTable, Statement, Upkeep};

impl Executor {
    pub(super) async fn utility(
        &self,
        statement: &Statement,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let tables = self.tables_of(statement, txn).await?;
        match statement {
            Statement::CreateTable(create) => self.create_table(create, &tables, txn, sink).await,
            Statement::DropTable(drop) => drop_tables(drop, &tables, txn, sink).await,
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
        tables: &Tables,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let id = TableId(self.coordinator.now().await?.0);
        match bind::table_to_create(create, id, tables) {
            Ok(table) => catalog::create(txn, &table).await?,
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
    tables: &Tables,
    txn: &mut Transaction,
    sink: &mut impl RowSink,
) -> Result<CommandTag, Failure> {
    let is_missing = |error: &SqlError| {
        [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME].contains(&error.state)
    };
    for name in &drop.names {
        match bind::table_to_drop(name, tables) {
            Ok(table) => catalog::remove(txn, &table).await?,
            Err(error) if drop.if_exists && is_missing(&error) => skip(&error, sink),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(CommandTag::Plain("DROP TABLE"))
}

fn skip(error: &SqlError, sink: &mut impl RowSink) {
    sink.notice(format!("{}, skipping", error.message));
}

/// Shards compact themselves and plans need no statistics, so there are only names to check.
fn upkeep(command: &'static str, named: &[Upkeep], tables: &Tables) -> Result<CommandTag, Failure> {
    named
        .iter()
        .try_for_each(|table| bind::upkeep(table, tables))?;
    Ok(CommandTag::Plain(command))
}
