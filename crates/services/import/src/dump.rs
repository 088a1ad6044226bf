//! The source's schema, as `pg_dump` writes it, and when each of its statements is run.
//!
//! Nearly all of it is made before any row is copied. The importer's sessions are replicas, so
//! triggers and foreign keys do not get in their way.

use std::io::ErrorKind;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::Client;

use crate::Endpoint;
use crate::sql::{self, literal};

/// The variables that pg_dump sets for its own sake.
const PREAMBLE: [&str; 12] = [
    "statement_timeout",
    "lock_timeout",
    "idle_in_transaction_session_timeout",
    "transaction_timeout",
    "client_encoding",
    "standard_conforming_strings",
    "check_function_bodies",
    "xmloption",
    "client_min_messages",
    "row_security",
    "default_tablespace",
    "default_table_access_method",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    BeforeCopy,
    /// For a constraint that is `NOT VALID`, which copied rows may break.
    AfterCopy,
    /// For what would make a trigger or a rule fire in the importer's sessions. Also for a domain's
    /// constraint that is `NOT VALID`, which an updated row may go on breaking.
    AtCutover,
}

pub struct Statement {
    pub stage: Stage,
    pub sql: String,
}

impl Statement {
    /// How it begins, for a message.
    pub fn headline(&self) -> String {
        const WORDS: usize = 9;
        let head = self.sql.split('(').next().unwrap_or_default();
        sql::list(head.split_whitespace().take(WORDS), " ")
    }
}

pub async fn schema_of(source: &Endpoint) -> Result<Vec<Statement>> {
    let mut pg_dump = Command::new("pg_dump");
    pg_dump.args([
        "--schema-only",
        "--encoding=UTF8",
        "--no-password",
        "--no-tablespaces",
    ]);
    pg_dump.args([
        "--no-publications",
        "--no-subscriptions",
        "--exclude-schema",
        &format!("{}(_[0-9a-f]{{12}}|)", crate::SCHEMA),
    ]);
    source.aim(&mut pg_dump);
    let run = move || pg_dump.stdin(Stdio::null()).output();
    let output = match tokio::task::spawn_blocking(run).await? {
        Ok(output) => output,
        Err(error) if error.kind() == ErrorKind::NotFound => {
            bail!(
                "pg_dump is not on the PATH\nhint: install PostgreSQL's client programs, of the source's version"
            )
        }
        Err(error) => bail!("cannot run pg_dump: {error}"),
    };
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "pg_dump has failed: {}",
        complaint.trim()
    );
    statements(&String::from_utf8(output.stdout)?).context("cannot read what pg_dump has written")
}

fn statements(script: &str) -> Result<Vec<Statement>> {
    // These two commands of psql have a random key, so no text of the user's can pass for the second.
    let header = script.lines().take_while(|it| !it.starts_with("SET "));
    let script = match header
        .filter_map(|it| it.strip_prefix("\\restrict "))
        .next()
    {
        Some(key) => script
            .replace(&format!("\\restrict {key}"), "")
            .replace(&format!("\\unrestrict {key}"), ""),
        None => script.to_owned(),
    };
    let (mut statements, mut grantor) = (Vec::new(), None);
    for text in pg_query::split_with_parser(&script)? {
        let words = words(text)?;
        let Some(first) = words.first() else {
            continue;
        };
        let text = &text[first.as_ptr().addr() - text.as_ptr().addr()..];
        // These two surround a grant that was not made by the object's owner.
        match words[..] {
            ["SET", "SESSION", "AUTHORIZATION", role] => grantor = Some(role),
            ["RESET", "SESSION", "AUTHORIZATION"] => grantor = None,
            _ => statements.extend(stage(&words).map(|stage| Statement {
                stage,
                sql: grantor.map_or(text.to_owned(), |role| sql::as_role(role, text)),
            })),
        }
    }
    Ok(statements)
}

/// The tokens of `text` as they are written, without its comments.
pub fn words(text: &str) -> Result<Vec<&str>> {
    let tokens = pg_query::scan(text)?.tokens;
    let words = tokens
        .iter()
        .filter_map(|it| text.get(it.start as usize..it.end as usize));
    Ok(words
        .filter(|it| !it.starts_with("--") && !it.starts_with("/*"))
        .collect())
}

/// `None` for a statement that is left out. pg_dump writes keywords in capitals, and quotes any name that has one.
fn stage(words: &[&str]) -> Option<Stage> {
    let has = |phrase: &[&str]| words.windows(phrase.len()).any(|it| it == phrase);
    let is_tuning = || {
        ["STATISTICS", "STORAGE", "COMPRESSION", "("]
            .iter()
            .any(|it| has(&["SET", it]))
            || has(&["CLUSTER", "ON"])
    };
    match words {
        // The importer's sessions have their own settings.
        ["SET", variable, "=", ..] if PREAMBLE.contains(variable) => None,
        ["SELECT", "pg_catalog", ".", "set_config", ..] => None,
        // These are parts of the source's guard.
        _ if has(&["TRIGGER", crate::SCHEMA]) || has(&["TRIGGER", "ledgerline_import_end"]) => None,
        ["ALTER", "TABLE" | "INDEX" | "MATERIALIZED", ..] if is_tuning() => None,
        ["CREATE" | "ALTER", "STATISTICS", ..] | ["COMMENT", "ON", "STATISTICS", ..] => None,
        ["ALTER", "DOMAIN", .., "NOT", "VALID"] => Some(Stage::AtCutover),
        ["COMMENT", "ON", "CONSTRAINT", _, "ON", "DOMAIN", ..] => Some(Stage::AtCutover),
        ["ALTER", .., "NOT", "VALID"] | ["COMMENT", "ON", "CONSTRAINT", ..] => {
            Some(Stage::AfterCopy)
        }
        ["ALTER", ..] if has(&["ENABLE", "ALWAYS"]) || has(&["ENABLE", "REPLICA"]) => {
            Some(Stage::AtCutover)
        }
        _ => Some(Stage::BeforeCopy),
    }
}

/// Runs the statements that come before the copy, and stores the others.
pub async fn install(statements: &[Statement], cluster: &Client) -> Result<()> {
    for (number, statement) in statements.iter().enumerate() {
        let sql = match statement.stage {
            Stage::BeforeCopy => statement.sql.clone(),
            stage => format!(
                "INSERT INTO ledgerline_import.statements VALUES ({number}, '{stage:?}', {})",
                literal(&statement.sql)
            ),
        };
        cluster
            .batch_execute(&sql)
            .await
            .with_context(|| statement.headline())?;
    }
    Ok(())
}

/// Runs the stored statements of a later stage.
pub async fn run_stage(stage: Stage, cluster: &Client) -> Result<()> {
    let query = format!(
        "SELECT sql FROM ledgerline_import.statements WHERE stage = '{stage:?}' ORDER BY number"
    );
    for statement in sql::texts(cluster, &query).await? {
        cluster.batch_execute(&statement).await.context(statement)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_bodies_do_not_pass_for_keywords() {
        let script = "\\restrict k1\nSET lock_timeout = 0;\n-- Name: x; Type: y\n\
            CREATE FUNCTION f() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT 2; END;\n\
            ALTER TABLE \"ENABLE\" ADD CONSTRAINT \"NOT VALID\" CHECK (a <> 'SET STORAGE;');\n\
            ALTER TABLE t ADD CONSTRAINT c CHECK (a > 0) NOT VALID;\n\
            ALTER TABLE ONLY t ALTER COLUMN a SET STORAGE EXTERNAL;\n\
            ALTER TABLE t ENABLE ALWAYS TRIGGER g;\n\\unrestrict k1\n";
        let statements = statements(script).unwrap();
        let stages = Vec::from_iter(statements.iter().map(|it| it.stage));
        assert_eq!(
            stages,
            [
                Stage::BeforeCopy,
                Stage::BeforeCopy,
                Stage::AfterCopy,
                Stage::AtCutover
            ]
        );
        assert_eq!(statements[0].headline(), "CREATE FUNCTION f");
    }
}
