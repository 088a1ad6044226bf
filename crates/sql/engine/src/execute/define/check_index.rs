//! `ledgerline.check_index`: compares an index with its table, at the statement's snapshot.

use base::KeySpan;
use catalog::{Index, Oid, Relation, Table};
use catalog_store::TableRows;
use coordinator::Scan;
use types::{Selected, SqlError, SqlState, Value, key};

use crate::Failure;
use crate::execute::{Context, Row};

impl Context<'_> {
    pub(in crate::execute) async fn check_indexes(
        &self,
        calls: &[Row],
    ) -> Result<Vec<Value>, Failure> {
        let mut counts = Vec::new();
        for index in calls.iter().flatten() {
            counts.push(self.check_index(index).await?);
        }
        Ok(counts)
    }

    /// Counts its entries, or fails. Every row must have its entry, and there must be no others.
    async fn check_index(&self, index: &Value) -> Result<Value, Failure> {
        let Value::Label(named) = index else {
            return Ok(Value::Null);
        };
        let oid = Oid(u32::try_from(named.number).unwrap_or_default());
        (self.session_state.draft.borrow()).check_snapshot_suits_index(oid)?;
        let (table, index) = match self.run.catalog.relation(oid) {
            Some(Relation::Index(table, index)) => (table, index),
            None if oid >= Oid::FIRST_FREE => {
                let message = format!("could not open relation with OID {}", oid.0);
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message).into());
            }
            _ => {
                let message = format!("\"{}\" is not an index", named.name);
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message).into());
            }
        };
        (self.services()).require(catalog::Privileges::SELECT, table.oid)?;
        if !index.is_readable() {
            let message = format!(
                "index \"{}\" is not complete as of this snapshot",
                index.name
            );
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        let stored = self.count_entries(index).await?;
        // A primary index is the table itself.
        if index.id != table.id {
            let wanted = self.find_entries(table, index).await?;
            if stored != wanted {
                return Err(corrupted(
                    index,
                    format!("It has {stored} entries for {wanted} rows."),
                ));
            }
        }
        Ok(stored.into())
    }

    async fn find_entries(&self, table: &Table, index: &Index) -> Result<i64, Failure> {
        let (reader, mut count) = (self.run.own_reader()?, 0);
        let mut rows = TableRows::any(reader, table, None);
        while let Some(rows) = rows.next().await? {
            let entries = rows
                .iter()
                .map(|row| index.for_stored_row(|it| table.entries(it, row, &self.run.catalog)));
            let entries = entries.collect::<Result<Vec<_>, _>>()?.concat();
            let keys: Vec<_> = entries.iter().map(|it| it.key.clone()).collect();
            for (entry, found) in entries.iter().zip(reader.get(&keys).await?) {
                if found.as_ref() != Some(&entry.row) {
                    let key = key::decode(&table.owner_of(index, &entry.row)?)?;
                    let key = Vec::from_iter(key.iter().map(Value::to_string)).join(", ");
                    return Err(corrupted(
                        index,
                        format!("It lacks the entry of the row with key ({key})."),
                    ));
                }
                count += 1;
            }
        }
        Ok(count)
    }

    async fn count_entries(&self, index: &Index) -> Result<i64, Failure> {
        let (reader, mut count) = (self.run.own_reader()?, 0);
        let mut pages = reader.scan(Scan {
            own_writes: reader.own_writes_to(index.id),
            ..Scan::of_columns(KeySpan::table(index.id), [])
        });
        while let Some(Selected::Rows(rows)) = pages.next().await? {
            count += rows.len() as i64;
        }
        Ok(count)
    }
}

fn corrupted(index: &Index, detail: String) -> Failure {
    let message = format!("index \"{}\" does not match its table", index.name);
    let error = SqlError::new(SqlState::INDEX_CORRUPTED, message);
    error
        .with_detail(detail)
        .with_hint("REINDEX builds it again.")
        .into()
}
