//! What rules out the way back. `import check` warns of each obstacle, and `import cutover --way-back`
//! refuses to begin while there is one.
//!
//! The way back is applied by PostgreSQL's own subscriber, so these are its limits and not the importer's.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::check::{self, Finding, Question, Severity};
use crate::sql;
use crate::tables::KEY;

/// The built-in types whose values are equal only if they are identical.
const EXACT_TYPES: &str = r#"{bool, int2, int4, int8, oid, text, varchar, name, "\"char\"", bytea, uuid, inet,
    pg_lsn, xid8, bit, varbit, date, time, timestamp, timestamptz}"#;

/// The built-in types that are so once a column declares their scale or length, which every value is
/// then given. Without that, `1.0` equals `1.000`, and `'a'` equals `'a '`.
const EXACT_TYPES_WITH_MODIFIER: &str = "{numeric, bpchar}";

/// A warning for each kind of obstacle that the source has.
pub async fn find(source: &Client) -> Result<Vec<Finding>> {
    check::ask(source, Severity::Warning, questions()).await
}

pub async fn ensure_none(source: &Client) -> Result<()> {
    let obstacles = find(source).await?;
    ensure!(
        obstacles.is_empty(),
        "{}\nhint: cut over without --way-back, or remove the cause. To change the source's schema, run `ledgerline import abandon` first, and begin again",
        sql::list(obstacles, "\n")
    );
    Ok(())
}

fn questions() -> Vec<Question> {
    let is_keyless = format!("c.relreplident = 'f' AND {KEY} IS NULL");
    let is_exact = format!(
        "(y.typtype = 'e' OR y.oid = ANY ('{EXACT_TYPES}'::regtype[])
           OR y.oid = ANY ('{EXACT_TYPES_WITH_MODIFIER}'::regtype[]) AND modifier >= 0)
         AND collation_oid NOT IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)"
    );
    vec![
        (
            "SELECT current_user WHERE current_setting('is_superuser') <> 'on'".to_owned(),
            "there can be no way back, because the role in --from is not a superuser",
            "Use a superuser, since no other role can create a subscription.",
        ),
        (
            check::setting("server_encoding", "setting <> 'UTF8'"),
            "there can be no way back, because a change feed sends only UTF8",
            "Convert the source to UTF8 if you need one.",
        ),
        (
            "SELECT tgname || ' on ' || tgrelid::regclass FROM pg_trigger
             WHERE tgenabled IN ('A', 'R') AND tgname !~ '^ledgerline_import(_end)?$' AND (tgtype & 1 = 1 OR tgtype & 32 = 32)"
                .to_owned(),
            "there can be no way back, because these triggers fire for replicas and would repeat their effects",
            "If you need one, run ALTER TABLE ... ENABLE TRIGGER on each, without ALWAYS or REPLICA.",
        ),
        (
            "SELECT conname || ' on ' || contypid::regtype FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated".to_owned(),
            "there can be no way back, because these constraints of domains are NOT VALID",
            "PostgreSQL would stop at an update of a row whose old value breaks one. If you need a way back, run ALTER DOMAIN ... VALIDATE CONSTRAINT.",
        ),
        (
            functions_that_need_a_path(),
            "there can be no way back, because checks, indexes or generated columns call these functions, which name objects without their schemas",
            "PostgreSQL's subscriber has an empty search path. If you need a way back, run ALTER FUNCTION ... SET search_path on each.",
        ),
        (
            columns_containing("true", "y.oid = 'xid8'::regtype"),
            "there can be no way back, because these columns hold transaction ids",
            "The cluster's ids are far above the source's, so after going back a poller would pass over new rows.",
        ),
        (
            columns_containing(&is_keyless, &format!("NOT ({is_exact})")),
            "there can be no way back, because these columns are in tables with no key, and = does not tell all their values apart",
            "PostgreSQL would find such a row by =, and so change 1.0 in place of 1.000, or stop at json. If you need a way back, give each table a primary key.",
        ),
        (
            format!(
                "SELECT c.oid::regclass {} AND {is_keyless}
                 AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)",
                sql::relations("r")
            ),
            "there can be no way back, because the primary keys of these tables have generated columns",
            "PostgreSQL would look for rows by that key, which a change feed does not send. If you need a way back, use a key of plain columns.",
        ),
    ]
}

/// A query for the functions that applying a row can call, and whose bodies name a user's relation, type
/// or function without its schema. Calls are followed by name, and not past a function that sets its own path.
fn functions_that_need_a_path() -> String {
    format!(
        r#"WITH RECURSIVE own (oid, name, body) AS (
           SELECT p.oid, lower(proname), lower(prosrc) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
           WHERE {0} AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting ~ '^search_path=')),
         called (oid) AS (
           SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND (classid = 'pg_constraint'::regclass
             OR classid = 'pg_class'::regclass AND objid IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'i'))
             OR classid = 'pg_attrdef'::regclass AND objid IN (SELECT d.oid FROM pg_attrdef d
               JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attgenerated <> ''))
           UNION SELECT callee.oid FROM called JOIN own USING (oid), regexp_matches(own.body, '(\w+)"?\s*\(', 'g') call, own callee
           WHERE callee.name = call[1] COLLATE "C")
         SELECT oid::regprocedure FROM called JOIN own USING (oid)
         WHERE EXISTS (SELECT FROM regexp_matches(body, '(?:\m(?:from|join)\s|::)\s*"?(\w+)\M(?!"?\.)', 'g') word
             JOIN pg_type ON lower(typname) = word[1] COLLATE "C" JOIN pg_namespace n ON n.oid = typnamespace WHERE {0})
           OR EXISTS (SELECT FROM regexp_matches(body, '(?<!\."?)\m(\w+)"?\s*\(', 'g') word
             JOIN pg_proc ON lower(proname) = word[1] COLLATE "C" JOIN pg_namespace n ON n.oid = pronamespace
             GROUP BY proname HAVING bool_and({0}))"#,
        sql::USER_SCHEMA
    )
}

/// A query for the replicated columns, in the tables `c` that pass `tables`, whose values can contain
/// a scalar that passes `scalars`. It looks inside domains, arrays and composite types, to any depth.
/// The scalar has the type `y`, a `modifier` and a `collation_oid`.
fn columns_containing(tables: &str, scalars: &str) -> String {
    format!(
        "WITH RECURSIVE parts (label, type_oid, modifier, collation_oid) AS (
           SELECT format('%s.%I (%s)', attrelid::regclass, attname, format_type(atttypid, atttypmod)), atttypid, atttypmod, attcollation
           FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attrelid IN (SELECT c.oid {} AND {tables})
           UNION SELECT label, part.* FROM parts JOIN pg_type y ON y.oid = type_oid, LATERAL (
             SELECT y.typbasetype, y.typtypmod, collation_oid WHERE y.typtype = 'd'
             UNION ALL SELECT y.typelem, modifier, collation_oid WHERE y.typtype = 'b' AND y.typcategory = 'A'
             UNION ALL SELECT atttypid, atttypmod, attcollation FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0 AND NOT attisdropped) part)
         SELECT DISTINCT label FROM parts JOIN pg_type y ON y.oid = type_oid
         WHERE y.typtype NOT IN ('c', 'd') AND y.typcategory <> 'A' AND {scalars} ORDER BY label",
        sql::relations("r")
    )
}
