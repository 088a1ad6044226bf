//! Writes one table's net changes to the cluster, as one `DELETE` and one `COPY`.
//!
//! Each row to be removed must be found, and each to be added must be new. So a copy that has come to
//! differ stops the import, where a PostgreSQL subscriber would pass over the change.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use futures_util::SinkExt;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use crate::changes::{Addition, NetChanges};
use crate::pgoutput::{Row, Value};
use crate::tables::{Column, Table};
use crate::{settings, sql};

const DIFFERS: &str = "the cluster lacks a row that the source has changed, so something else has written to it\n\
    hint: run `ledgerline import abandon`, and begin again";

/// Runs in the caller's transaction, under [`settings::FOR_WRITING`]. Returns the most bytes that were read back for one row.
pub async fn write(table: &Table, changes: NetChanges, cluster: &Client) -> Result<usize> {
    if changes.is_truncated {
        cluster.batch_execute(&table.emptying()).await?;
    }
    let mut added = Vec::from_iter(changes.added.into_values().flatten());
    let widest = read_unchanged(table, &mut added, cluster).await?;
    if !changes.removed.is_empty() {
        let arrays = Arrays::of(changes.removed.iter())?;
        // Whole rows are compared by their text.
        let is_by_text = table.key.is_empty();
        if is_by_text {
            cluster.batch_execute(settings::FOR_PRINTING).await?;
        }
        let count = cluster
            .execute(&deletion(table), &arrays.parameters())
            .await?;
        if is_by_text {
            cluster.batch_execute(settings::FOR_WRITING).await?;
        }
        ensure!(count == changes.removed.len() as u64, DIFFERS);
    }
    if !added.is_empty() {
        let mut sink = pin!(cluster.copy_in::<_, Bytes>(&table.copy_in()).await?);
        sink.send(copy_text(&added)).await?;
        sink.finish().await?;
    }
    Ok(widest)
}

/// Keys as parameters: an array of text for each column.
struct Arrays<'a>(Vec<Vec<Option<&'a str>>>);

impl<'a> Arrays<'a> {
    /// Rows with no columns are given one of nulls, by which they can be counted.
    fn of(keys: impl Iterator<Item = &'a Row>) -> Result<Self> {
        let mut columns = Vec::new();
        for key in keys {
            columns.resize_with(key.len().max(1), Vec::new);
            for (place, column) in columns.iter_mut().enumerate() {
                column.push(match key.get(place) {
                    Some(Value::Text(text)) => Some(str::from_utf8(text)?),
                    _ => None,
                });
            }
        }
        Ok(Self(columns))
    }

    fn parameters(&self) -> Vec<&(dyn ToSql + Sync)> {
        self.0.iter().map(|it| it as _).collect()
    }

    /// The `FROM` item `k` that has `count` columns of parameters as rows.
    fn relation(count: usize) -> String {
        Self::relation_of((1..=count.max(1)).map(|it| format!("${it}")).collect())
    }

    /// The `FROM` item `k` with these very keys written out, for a query that can have no parameters.
    fn written_out(&self) -> String {
        let element = |it: &Option<&str>| it.map_or("NULL".to_owned(), sql::literal);
        let array = |it: &Vec<_>| format!("ARRAY[{}]", sql::list(it.iter().map(element), ", "));
        Self::relation_of(self.0.iter().map(array).collect())
    }

    /// Its columns are `c0`, `c1` and so on, and `number`, from 1.
    fn relation_of(arrays: Vec<String>) -> String {
        let names = sql::list((0..arrays.len()).map(|it| format!("c{it}")), ", ");
        let arrays = sql::list(arrays.iter().map(|it| format!("{it}::text[]")), ", ");
        format!("unnest({arrays}) WITH ORDINALITY k ({names}, number)")
    }
}

fn key_columns(table: &Table) -> impl Iterator<Item = &Column> {
    table.key.iter().map(|it| &table.columns[*it])
}

/// Joins `k` to the table, as `t`.
fn key_match(table: &Table) -> String {
    let equality = |(place, it): (usize, &Column)| {
        format!(
            "t.{} {} k.c{place}::{}",
            it.quoted(),
            it.equals,
            it.type_name
        )
    };
    sql::list(key_columns(table).enumerate().map(equality), " AND ")
}

fn deletion(table: &Table) -> String {
    let name = &table.name;
    match Vec::from_iter(key_columns(table))[..] {
        [] => deletion_of_whole_rows(table),
        // This is several times as fast as the join.
        [only] if only.is_simple => format!(
            "DELETE FROM {name} WHERE {} = ANY ($1::text[]::{}[])",
            only.quoted(),
            only.type_name
        ),
        ref key => format!(
            "DELETE FROM {name} t USING {} WHERE {}",
            Arrays::relation(key.len()),
            key_match(table)
        ),
    }
}

/// Deletes one row for each that is given, in one scan. Rows are compared as text, since some types
/// have no equality, and others call 1.0 and 1.00 equal.
fn deletion_of_whole_rows(table: &Table) -> String {
    let stored = sql::list(
        table.columns.iter().map(|it| format!("t.{}", it.quoted())),
        ", ",
    );
    let given = sql::list((0..table.columns.len()).map(|it| format!("k.c{it}")), ", ");
    format!(
        "DELETE FROM {0} WHERE ctid IN (SELECT id FROM (
           SELECT t.ctid AS id, g.copies, row_number() OVER (PARTITION BY g.image) AS copy FROM {0} t
           JOIN (SELECT ROW({given})::text AS image, count(*) AS copies FROM {1} GROUP BY 1) g ON g.image = ROW({stored})::text
         ) found WHERE copy <= copies)",
        table.name,
        Arrays::relation(table.columns.len())
    )
}

/// Fills in the values that the source has not sent, from the rows that are about to be removed.
async fn read_unchanged(table: &Table, added: &mut [Addition], cluster: &Client) -> Result<usize> {
    let mut partial = Vec::from_iter(added.iter_mut().filter(|it| it.origin.is_some()));
    if partial.is_empty() {
        return Ok(0);
    }
    let is_wanted = |place: &usize| partial.iter().any(|it| it.row[*place] == Value::Unchanged);
    let wanted = Vec::from_iter((0..table.columns.len()).filter(is_wanted));
    let column = |place: &usize| format!("t.{}", table.columns[*place].quoted());
    let arrays = Arrays::of(partial.iter().flat_map(|it| &it.origin))?;
    // A simple query prints a value just as COPY reads it, however long its text is.
    let query = format!(
        "SELECT k.number - 1, {} FROM {} JOIN {} t ON {}",
        sql::list(wanted.iter().map(column), ", "),
        arrays.written_out(),
        table.name,
        key_match(table)
    );
    let (found, mut widest) = (sql::rows(cluster, &query).await?, 0);
    ensure!(found.len() == partial.len(), DIFFERS);
    for stored in &found {
        let addition = partial
            .get_mut(stored.number::<usize>(0)?)
            .context(DIFFERS)?;
        for (column, place) in (1..).zip(&wanted) {
            if addition.row[*place] == Value::Unchanged {
                addition.row[*place] = Value::Text(stored.text(column).to_owned().into());
            }
        }
        widest = widest.max((1..stored.width()).map(|it| stored.text(it).len()).sum());
    }
    Ok(widest)
}

fn copy_text(added: &[Addition]) -> Bytes {
    let mut text = BytesMut::new();
    for Addition { row, .. } in added {
        for (place, value) in row.iter().enumerate() {
            if place > 0 {
                text.put_u8(b'\t');
            }
            match value {
                Value::Null => text.put_slice(b"\\N"),
                Value::Unchanged => unreachable!("it has been read back"),
                Value::Text(bytes) => bytes.iter().for_each(|byte| match byte {
                    b'\\' => text.put_slice(b"\\\\"),
                    b'\t' => text.put_slice(b"\\t"),
                    b'\n' => text.put_slice(b"\\n"),
                    b'\r' => text.put_slice(b"\\r"),
                    _ => text.put_u8(*byte),
                }),
            }
        }
        text.put_u8(b'\n');
    }
    text.freeze()
}
