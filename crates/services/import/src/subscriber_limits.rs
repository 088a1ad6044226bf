//! What the cluster can do, and PostgreSQL's subscriber cannot apply. One such commit would stop the
//! way back for good, so the cluster refuses these for as long as there is a way back.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::sql::{self, RELATION_NAME, identifier, literal};

/// How the names of the checks begin. An application sees this in its error.
const CHECK: &str = "ledgerline_import_way_back_key_length";
/// PostgreSQL's B-tree takes entries of 2,704 bytes, of which the header takes up to 16.
const ENTRY_BYTES: usize = 2704 - 16;
/// The most that a value's length and alignment add to it.
const VALUE_OVERHEAD_BYTES: usize = 8;
/// How many longer entries of one index may already be there. PostgreSQL holds those by compressing them.
const MOST_COMPRESSED: usize = 1000;

/// The statements that impose the limits on the cluster. They read no rows, but working them out does.
pub async fn statements(source: &Client, cluster: &Client) -> Result<Vec<String>> {
    let mut statements = truncation_limits(source).await?;
    statements.extend(key_limits(source, cluster).await?);
    Ok(statements)
}

/// PostgreSQL truncates a table only together with every table that refers to it. A feed names the
/// partitions of those, and never a partitioned table itself.
async fn truncation_limits(source: &Client) -> Result<Vec<String>> {
    let query = format!(
        "SELECT {RELATION_NAME} {} AND c.oid IN (
           SELECT confrelid FROM pg_constraint JOIN pg_class child ON child.oid = conrelid WHERE child.relkind = 'p')",
        sql::relations("rp")
    );
    let mut statements = vec![crate::guard::function(
        "refuse_truncate",
        "trigger",
        "RAISE feature_not_supported USING HINT = 'Use DELETE, or first run ledgerline import finish.', MESSAGE = 'cannot truncate '
           || TG_TABLE_NAME || ' while there is a way back to PostgreSQL, because a partitioned table refers to it';",
    )];
    for table in sql::texts(source, &query).await? {
        statements.push(format!(
            "CREATE TRIGGER ledgerline_import_way_back BEFORE TRUNCATE ON {table} EXECUTE FUNCTION ledgerline_import.refuse_truncate();
             ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER ledgerline_import_way_back"
        ));
    }
    Ok(statements)
}

/// A check for each B-tree whose entries have no small bound. Unlike a trigger, a check leaves a write its route.
async fn key_limits(source: &Client, cluster: &Client) -> Result<Vec<String>> {
    let query = format!(
        "SELECT t.name, indexrelid, pg_get_expr(indpred, indrelid), pg_get_indexdef(indexrelid, a.attnum, false),
           CASE WHEN a.attlen > 0 THEN a.attlen
             WHEN a.atttypid IN ('varchar'::regtype, 'bpchar'::regtype) AND a.atttypmod > 0 THEN 4 * a.atttypmod
             WHEN a.atttypid = 'numeric'::regtype AND a.atttypmod > 0 THEN 8 + (a.atttypmod >> 16)
             WHEN a.atttypid = 'inet'::regtype THEN 24 END,
           y.typcategory = 'S' OR a.atttypid = 'numeric'::regtype, a.atttypid = 'bytea'::regtype
         FROM (SELECT c.oid, {RELATION_NAME} AS name {}) t JOIN pg_index ON indrelid = t.oid AND indisready
         JOIN pg_class x ON x.oid = indexrelid AND x.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
         JOIN pg_attribute a ON a.attrelid = indexrelid JOIN pg_type y ON y.oid = a.atttypid ORDER BY indexrelid, a.attnum",
        sql::relations("r")
    );
    let (rows, mut statements) = (sql::rows(source, &query).await?, Vec::new());
    for columns in rows.chunk_by(|a, b| a.text(1) == b.text(1)) {
        let room = ENTRY_BYTES - VALUE_OVERHEAD_BYTES * columns.len();
        let bound: Option<usize> = columns.iter().map(|it| it.number::<usize>(4).ok()).sum();
        if bound.is_some_and(|it| it <= room) {
            continue;
        }
        let (table, index) = (columns[0].text(0), columns[0].text(1));
        let mut fits = format!("{} <= {room}", sql::list(columns.iter().map(size), " + "));
        if let Some(predicate) = columns[0].optional(2) {
            fits += &format!(" OR ({predicate}) IS NOT TRUE");
        }
        fits += &allowance(table, &fits, columns, cluster).await?;
        statements.push(format!(
            "ALTER TABLE {table} ADD CONSTRAINT {CHECK}_{index} CHECK ({fits}) NOT VALID"
        ));
    }
    Ok(statements)
}

/// An expression for the most bytes that one column of an index takes in PostgreSQL.
fn size(column: &sql::Row) -> String {
    let (value, bound) = (column.text(3), column.number::<usize>(4).ok());
    match (column.is_true(5), column.is_true(6), bound) {
        (true, ..) => format!("coalesce(octet_length(({value})::text), 0)"),
        (_, true, _) => format!("coalesce(octet_length({value}), 0)"),
        (.., Some(bound)) => bound.to_string(),
        // The worst is an array or a document of one-digit numbers.
        _ => format!("coalesce(32 + 4 * octet_length(({value})::text), 0)"),
    }
}

/// What to add to the condition `fits`, so that the rows which are already there can still be updated.
async fn allowance(
    table: &str,
    fits: &str,
    columns: &[sql::Row],
    cluster: &Client,
) -> Result<String> {
    let varying = columns
        .iter()
        .filter(|it| it.is_true(5) || it.optional(4).is_none());
    let values = sql::list(varying.map(|it| it.text(3)), ", ");
    let digest = format!("md5(ROW({values})::text)");
    let query = format!(
        "SELECT DISTINCT {digest} FROM {table} WHERE NOT ({fits}) LIMIT {}",
        MOST_COMPRESSED + 1
    );
    let digests = sql::texts(cluster, &query).await?;
    ensure!(
        digests.len() <= MOST_COMPRESSED,
        "there can be no way back, because over {MOST_COMPRESSED} values of ({values}) in {table} may fit their index only when compressed\n\
         hint: cut over without --way-back, or index a hash of them instead"
    );
    Ok(match digests.is_empty() {
        true => String::new(),
        false => format!(
            " OR {digest} IN ({})",
            sql::list(digests.iter().map(|it| literal(it)), ", ")
        ),
    })
}

/// Lifts whichever limits the cluster has.
pub async fn remove(cluster: &Client) -> Result<()> {
    let query = format!(
        "SELECT t.name, conname FROM (SELECT c.oid, {RELATION_NAME} AS name {}) t
         JOIN pg_constraint ON conrelid = t.oid AND starts_with(conname, '{CHECK}')",
        sql::relations("r")
    );
    for check in sql::rows(cluster, &query).await? {
        let (table, name) = (check.text(0), identifier(check.text(1)));
        cluster
            .batch_execute(&format!("ALTER TABLE {table} DROP CONSTRAINT {name}"))
            .await?;
    }
    let drop = "DROP FUNCTION IF EXISTS ledgerline_import.refuse_truncate CASCADE";
    Ok(cluster.batch_execute(drop).await?)
}
