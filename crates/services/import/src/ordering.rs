//! Rows that fit their partition, or pass a check, only by the source's order of text.
//! The cluster orders text by its bytes, so the copy would stop at the first of them.

use anyhow::Result;
use tokio_postgres::Client;

use crate::check::{Finding, Severity};
use crate::sql;

/// Passes a database `d` that may order text otherwise than by its bytes.
pub const IS_NOT_BY_BYTES: &str =
    "(datcollate !~* '^(C|POSIX|C.utf-?8)$' OR to_jsonb(d) ->> 'datlocprovider' = 'i')";

/// This reads each table that has such a condition in full.
pub async fn check(source: &Client) -> Result<Vec<Finding>> {
    let searches = format!(
        "SELECT format('SELECT %L FROM (SELECT %s FROM ONLY %s) t WHERE NOT (%s) LIMIT 1', t.oid::regclass,
           (SELECT string_agg(format('%I %s AS %1$I', attname, CASE WHEN attcollation <> 0 THEN 'COLLATE \"C\"' END), ', ')
            FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped),
           t.oid::regclass, string_agg('(' || condition || ')', ' AND '))
         FROM (SELECT c.oid {}) t, pg_database d, LATERAL (
           SELECT pg_get_partition_constraintdef(t.oid) WHERE EXISTS (SELECT FROM pg_partition_ancestors(t.oid)
             JOIN pg_partitioned_table ON partrelid = relid AND partstrat = 'r' AND 0 <> ANY (partcollation::oid[]))
           UNION ALL SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint
           WHERE conrelid = t.oid AND contype = 'c' AND convalidated AND pg_get_expr(conbin, conrelid) ~ ' [<>]=? '
             AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND attnum = ANY (conkey) AND attcollation <> 0)) c (condition)
         WHERE datname = current_database() AND {IS_NOT_BY_BYTES} AND condition IS NOT NULL GROUP BY t.oid",
        sql::relations("r")
    );
    let mut findings = Vec::new();
    for search in sql::texts(source, &searches).await? {
        source.batch_execute("BEGIN READ ONLY").await?;
        source.batch_execute(crate::settings::FOR_WRITING).await?;
        let found = sql::texts(source, &search).await;
        source.batch_execute("ROLLBACK").await?;
        // A table that the role cannot read is named by another check.
        findings.extend(found.unwrap_or_default().iter().map(|table| {
            Finding::new(
                Severity::Problem,
                format!("a row of {table} fits its partition's bounds or its checks only by the source's collation"),
                "Ledgerline sorts text by its bytes. Give the columns COLLATE \"C\" on the source, or change the bounds or the checks.",
            )
        }));
    }
    Ok(findings)
}
