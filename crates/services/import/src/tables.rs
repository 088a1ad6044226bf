//! The source's tables that hold rows. A partitioned table holds none: its partitions are each copied
//! and followed by themselves.

use anyhow::Result;
use tokio_postgres::Client;

use crate::sql::{self, RELATION_NAME};

pub struct Table {
    /// On the source.
    pub oid: u32,
    /// Qualified and quoted.
    pub name: String,
    /// Those that are copied, and that `pgoutput` sends, in order.
    pub columns: Vec<Column>,
    /// The quoted names of the generated columns, which the cluster works out itself.
    pub generated: Vec<String>,
    /// The places in `columns` by which a change names its row. With none, it gives the whole row.
    pub key: Vec<usize>,
    /// Whether a foreign key refers to it.
    pub is_referenced: bool,
}

pub struct Column {
    /// Not quoted.
    pub name: String,
    pub type_oid: u32,
    pub modifier: i32,
    /// Without its modifier.
    pub type_name: String,
    /// Its type's `=`, which for an extension's type needs a schema.
    pub equals: String,
    /// Whether its type is built in and no array.
    pub is_simple: bool,
}

impl Column {
    pub fn quoted(&self) -> String {
        sql::identifier(&self.name)
    }
}

/// The numbers of the columns of table `c` that identify a row in the feed, or NULL.
pub const KEY: &str = "(SELECT (i.indkey::int2[])[0:i.indnkeyatts - 1] FROM pg_index i
    WHERE i.indrelid = c.oid AND i.indisvalid AND i.indimmediate
      AND CASE c.relreplident WHEN 'i' THEN i.indisreplident WHEN 'n' THEN false ELSE i.indisprimary END
      AND NOT EXISTS (SELECT FROM pg_attribute g
        WHERE g.attrelid = c.oid AND g.attgenerated <> '' AND g.attnum = ANY (i.indkey)))";

/// A query for the names of the tables that have no key, and whether each is sent as `FULL`.
pub fn without_keys() -> String {
    format!(
        "SELECT c.oid::regclass, c.relreplident = 'f' {} AND {KEY} IS NULL ORDER BY c.oid",
        sql::relations("r")
    )
}

pub async fn read(source: &Client) -> Result<Vec<Table>> {
    let query = format!(
        "SELECT t.oid, t.name, t.is_referenced, a.attname, a.atttypid, a.atttypmod, format_type(a.atttypid, -1),
           CASE WHEN y.typname = 'citext' THEN format('OPERATOR(%s.=)', y.typnamespace::regnamespace) ELSE '=' END,
           y.typnamespace = 'pg_catalog'::regnamespace AND y.typcategory <> 'A',
           a.attgenerated <> '', a.attnum = ANY (t.key)
         FROM (SELECT c.oid, {RELATION_NAME} AS name, {KEY} AS key,
                 c.oid IN (SELECT confrelid FROM pg_constraint) AS is_referenced {}) t
         LEFT JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped
         LEFT JOIN pg_type y ON y.oid = a.atttypid
         ORDER BY t.oid, a.attnum",
        sql::relations("r")
    );
    let rows = sql::rows(source, &query).await?;
    rows.chunk_by(|a, b| a.text(0) == b.text(0))
        .map(Table::new)
        .collect()
}

impl Table {
    fn new(rows: &[sql::Row]) -> Result<Self> {
        let mut table = Self {
            oid: rows[0].number(0)?,
            name: rows[0].text(1).to_owned(),
            columns: Vec::new(),
            generated: Vec::new(),
            key: Vec::new(),
            is_referenced: rows[0].is_true(2),
        };
        for row in rows.iter().filter(|it| it.optional(3).is_some()) {
            if row.is_true(9) {
                table.generated.push(sql::identifier(row.text(3)));
                continue;
            }
            table
                .key
                .extend(row.is_true(10).then_some(table.columns.len()));
            table.columns.push(Column {
                name: row.text(3).to_owned(),
                type_oid: row.number(4)?,
                modifier: row.number(5)?,
                type_name: row.text(6).to_owned(),
                equals: row.text(7).to_owned(),
                is_simple: row.is_true(8),
            });
        }
        Ok(table)
    }

    pub fn column_list(&self) -> String {
        sql::list(self.columns.iter().map(Column::quoted), ", ")
    }

    /// Loads rows on the cluster. Unlike `INSERT`, it keeps the values of identity columns.
    pub fn copy_in(&self) -> String {
        match self.columns.is_empty() {
            true => format!("COPY {} FROM STDIN", self.name),
            false => format!("COPY {} ({}) FROM STDIN", self.name, self.column_list()),
        }
    }

    /// Empties it on the cluster. Even a replica may not truncate a parent without its children.
    pub fn emptying(&self) -> String {
        match self.is_referenced {
            true => format!("DELETE FROM {}", self.name),
            false => format!("TRUNCATE {}", self.name),
        }
    }
}

/// The names of all the tables that can be written, partitioned ones too. It suits either side.
pub async fn writable(client: &Client) -> Result<Vec<String>> {
    sql::texts(
        client,
        &format!(
            "SELECT {RELATION_NAME} {} ORDER BY c.oid",
            sql::relations("rp")
        ),
    )
    .await
}
