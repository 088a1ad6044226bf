//! Writing SQL, and reading its results as text. Both sides are spoken to in the same way.

use std::fmt::Display;
use std::str::FromStr;

use anyhow::{Context, Result};
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow};

use crate::retry;

/// Passes the rows of `pg_namespace n` that hold a user's permanent objects.
pub const USER_SCHEMA: &str = "n.nspname !~ '^(pg_|ledgerline_import(_[0-9a-f]{12})?$)' AND n.nspname <> 'information_schema'";

/// Passes the object `oid` of a system `catalog`, unless an extension has made it.
pub fn not_of_an_extension(catalog: &str, oid: &str) -> String {
    format!(
        "NOT EXISTS (SELECT FROM pg_depend d \
         WHERE d.classid = '{catalog}'::regclass AND d.objid = {oid} AND d.deptype = 'e')"
    )
}

/// The `FROM` and `WHERE` of a query over a user's relations `c`, whose `relkind` is among `kinds`.
pub fn relations(kinds: &str) -> String {
    format!(
        "FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace \
         WHERE {USER_SCHEMA} AND position(c.relkind::text IN '{kinds}') > 0 AND {}",
        not_of_an_extension("pg_class", "c.oid")
    )
}

/// The qualified name of such a relation. It is always quoted, since the two sides' keywords differ.
pub const RELATION_NAME: &str =
    r#"'"' || replace(n.nspname, '"', '""') || '"."' || replace(c.relname, '"', '""') || '"'"#;

pub fn identifier(name: &str) -> String {
    postgres_protocol::escape::escape_identifier(name)
}

pub fn literal(text: &str) -> String {
    postgres_protocol::escape::escape_literal(text)
}

/// Runs `statement` as `role`, which is already quoted. A grant then has that role as its grantor.
pub fn as_role(role: &str, statement: &str) -> String {
    format!("SET ROLE {role}; {statement}; RESET ROLE")
}

pub fn list(items: impl IntoIterator<Item: Display>, separator: &str) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(separator)
}

pub struct Row(SimpleQueryRow);

impl Row {
    pub fn width(&self) -> usize {
        self.0.len()
    }

    pub fn optional(&self, column: usize) -> Option<&str> {
        self.0.get(column)
    }

    /// NULL is given as the empty string.
    pub fn text(&self, column: usize) -> &str {
        self.optional(column).unwrap_or_default()
    }

    pub fn is_true(&self, column: usize) -> bool {
        self.text(column) == "t"
    }

    pub fn number<T: FromStr>(&self, column: usize) -> Result<T> {
        let text = self.text(column);
        (text.parse().ok()).with_context(|| format!("the server gave {text:?} for a number"))
    }
}

/// The rows of all the statements in `sql`.
pub async fn rows(client: &Client, sql: &str) -> Result<Vec<Row>> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => Some(Row(row)),
        _ => None,
    };
    let messages = client.simple_query(sql).await?;
    Ok(messages.into_iter().filter_map(row).collect())
}

/// The last row that `sql` gives.
pub async fn row(client: &Client, sql: &str) -> Result<Row> {
    (rows(client, sql).await?.pop()).context("the server gave no row")
}

/// The first column of each row.
pub async fn texts(client: &Client, sql: &str) -> Result<Vec<String>> {
    let rows = rows(client, sql).await?;
    Ok(rows.iter().map(|it| it.text(0).to_owned()).collect())
}

pub async fn exists(client: &Client, sql: &str) -> Result<bool> {
    Ok(!rows(client, sql).await?.is_empty())
}

pub async fn is_superuser(client: &Client) -> Result<bool> {
    exists(
        client,
        "SELECT WHERE current_setting('is_superuser') = 'on'",
    )
    .await
}

/// Runs `sql` in an open transaction. If the server refuses it, that goes on, and the error is returned.
pub async fn attempt(client: &Client, sql: &str) -> Result<Option<tokio_postgres::error::DbError>> {
    // A syntax error is raised before any statement of its query string has run.
    client.batch_execute("SAVEPOINT attempt").await?;
    let Err(error) = client
        .batch_execute(&format!("{sql}\n; RELEASE attempt"))
        .await
    else {
        return Ok(None);
    };
    let refusal = error
        .as_db_error()
        .filter(|it| !retry::is_transient_code(it.code().code()));
    let refusal = refusal.cloned().ok_or(error)?;
    (client.batch_execute("ROLLBACK TO attempt; RELEASE attempt")).await?;
    Ok(Some(refusal))
}

/// A name for the importer's use that nothing else has, or with more `bytes` a password.
pub fn random_hex(bytes: usize) -> Result<String> {
    let mut random = vec![0; bytes];
    getrandom::fill(&mut random).map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    Ok(list(random.iter().map(|byte| format!("{byte:02x}")), ""))
}
