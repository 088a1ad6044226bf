//! `import check`: what would not work, or would differ.
//!
//! Nothing is guessed about which SQL the cluster takes. The schema is tried, in a scratch database and
//! in a transaction that is rolled back.

use std::fmt;

use anyhow::Result;
use tokio_postgres::Client;
use tokio_postgres::error::DbError;

use crate::dump::{self, Statement};
use crate::state::State;
use crate::{Import, database, guard, obstacles, ordering, routines, sql, tables};

const OLDEST_SOURCE: u32 = 140_000;
const MOST_NAMED: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// The import cannot begin.
    Problem,
    /// The import works, but something will differ or fail afterwards.
    Warning,
}

pub struct Finding {
    pub severity: Severity,
    what: String,
    remedy: String,
}

impl Finding {
    pub(crate) fn new(
        severity: Severity,
        what: impl Into<String>,
        remedy: impl Into<String>,
    ) -> Self {
        Self {
            severity,
            what: what.into(),
            remedy: remedy.into(),
        }
    }

    /// `None` if there are no `names`.
    fn of(severity: Severity, names: &[String], what: &str, remedy: &str) -> Option<Self> {
        let more = match names.len().saturating_sub(MOST_NAMED) {
            0 => String::new(),
            more => format!(", and {more} more"),
        };
        let named = sql::list(names.iter().take(MOST_NAMED), ", ");
        (!names.is_empty()).then(|| Self::new(severity, format!("{what}: {named}{more}"), remedy))
    }

    pub(crate) fn warning_of(names: &[String], what: &str, remedy: &str) -> Option<Self> {
        Self::of(Severity::Warning, names, what, remedy)
    }

    pub(crate) fn left_out(statement: &str, refusal: &DbError) -> Self {
        let what = format!("this is left out: {statement}: {}", refusal.message());
        Self::new(
            Severity::Warning,
            what,
            "See that your application does not rely on it.",
        )
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n  {}", self.what, self.remedy)
    }
}

/// A query for what is amiss on the source, what that means, and what to do.
pub type Question = (String, &'static str, &'static str);

/// A finding for each of the `questions` that has an answer.
pub async fn ask(
    source: &Client,
    severity: Severity,
    questions: Vec<Question>,
) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    for (query, what, remedy) in questions {
        let names = sql::texts(source, &query).await?;
        findings.extend(Finding::of(severity, &names, what, remedy));
    }
    Ok(findings)
}

pub fn setting(name: &str, is_amiss: &str) -> String {
    format!("SELECT name || ' = ' || setting FROM pg_settings WHERE name = '{name}' AND {is_amiss}")
}

fn problems_of_settings() -> Vec<Question> {
    vec![
        (
            setting("wal_level", "setting <> 'logical'"),
            "the source cannot send its changes",
            "Run ALTER SYSTEM SET wal_level = logical, and restart it.",
        ),
        (
            setting(
                "max_replication_slots",
                "setting::int < 2 + (SELECT count(*) FROM pg_replication_slots)",
            ),
            "the source has under two free replication slots",
            "Raise that, and restart it.",
        ),
        (
            setting(
                "max_wal_senders",
                "setting::int < 2 + (SELECT count(*) FROM pg_stat_replication)",
            ),
            "the source has under two free WAL senders",
            "Raise that, and restart it.",
        ),
        (
            setting("in_hot_standby", "setting = 'on'"),
            "the source is a standby",
            "Import from the primary.",
        ),
        (
            guard::source::CLOSER.to_owned(),
            "another import has closed the source",
            guard::source::HOW_TO_LIFT,
        ),
        (
            "SELECT evtname FROM pg_event_trigger WHERE evtname !~ '^ledgerline_import'
               AND (evtenabled IN ('A', 'R') OR evtenabled = 'O' AND current_setting('is_superuser') <> 'on')"
                .to_owned(),
            "these event triggers would fire for the importer's own DDL",
            "Use a superuser in --from, and run ALTER EVENT TRIGGER ... ENABLE on each, without ALWAYS or REPLICA. Or disable them.",
        ),
    ]
}

fn problems_of_tables() -> Vec<Question> {
    let relations = |kinds, condition| {
        format!(
            "SELECT c.oid::regclass {} AND {condition}",
            sql::relations(kinds)
        )
    };
    vec![
        (
            relations("rpS", "NOT pg_has_role(c.relowner, 'USAGE')"),
            "the role in --from does not own these tables and sequences",
            "Use a superuser, or a role with REPLICATION that is a member of their owners.",
        ),
        (
            relations("r", "row_security_active(c.oid)"),
            "row security hides rows of these tables from the role in --from",
            "Use a superuser, or a role with BYPASSRLS.",
        ),
        (
            relations("r", "c.relpersistence = 'u'"),
            "these tables are unlogged, so their changes cannot be followed",
            "Run ALTER TABLE ... SET LOGGED on each.",
        ),
        (
            format!(
                "SELECT name FROM ({}) t (name, is_full) WHERE NOT is_full",
                tables::without_keys()
            ),
            "these tables have no usable key, so the source would refuse their updates and deletes once they are published",
            "Give each a primary key without generated columns, or run ALTER TABLE ... REPLICA IDENTITY FULL.",
        ),
        (
            "SELECT count(*) FROM pg_largeobject_metadata HAVING count(*) > 0".to_owned(),
            "Ledgerline has no large objects, and the source has this many",
            "Move them into bytea columns, and unlink them.",
        ),
    ]
}

fn warnings() -> Vec<Question> {
    let here = "datname = current_database()";
    vec![
        (
            format!(
                "SELECT coalesce(to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'datlocale', datcollate) FROM pg_database d WHERE {here} AND {}",
                ordering::IS_NOT_BY_BYTES
            ),
            "Ledgerline sorts text by its bytes, and the source by this collation",
            "ORDER BY, < and > on text may give other results: Zhang comes before adams. Sort by lower(...) where that matters.",
        ),
        (
            "SELECT current_user WHERE current_setting('is_superuser') <> 'on'".to_owned(),
            "the closed source cannot refuse DDL, because the role in --from is not a superuser",
            "A table's owner could turn off the trigger that refuses writes, or write to a new table. Use a superuser if you can.",
        ),
        (
            setting("server_encoding", "setting <> 'UTF8'"),
            "text is converted to UTF-8, and the import stops at any that cannot be",
            "Have clients set client_encoding, which is UTF8 by default on the cluster.",
        ),
        (
            format!(
                "SELECT name FROM ({}) t (name, is_full) WHERE is_full",
                tables::without_keys()
            ),
            "these tables have no key, so each batch of their updates and deletes scans them",
            "Give a primary key to any that is large and often changed.",
        ),
        (
            format!("SELECT c.oid::regclass {}", sql::relations("m")),
            "these materialized views are refreshed, and not copied",
            "They will be as of just before the cutover.",
        ),
        (
            "SELECT pubname FROM pg_publication WHERE pubname !~ '^ledgerline_import'".to_owned(),
            "these publications are not copied",
            "Create them on the cluster after the cutover, and start their consumers from new slots.",
        ),
        (
            format!(
                "SELECT subname FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE {here}"
            ),
            "these subscriptions write to the source, and a cutover does not stop them",
            "Drop them before the cutover. Ledgerline cannot subscribe.",
        ),
        (
            setting("synchronous_standby_names", "setting LIKE '%*%'"),
            "the source could take the importer for a synchronous standby",
            "List the standbys by name.",
        ),
        (
            "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()".to_owned(),
            "the copy and the cutover wait for these prepared transactions",
            "Commit them or roll them back. Ledgerline has no PREPARE TRANSACTION.",
        ),
    ]
}

impl Import<'_> {
    /// The problems, and then the warnings.
    pub async fn check(&self) -> Result<Vec<Finding>> {
        let source = self.source.connect().await?;
        Ok(self.assess(&source).await?.0)
    }

    /// Also returns the schema that it has tried.
    pub(crate) async fn assess(&self, source: &Client) -> Result<(Vec<Finding>, Vec<Statement>)> {
        if sql::row(source, "SHOW server_version_num")
            .await?
            .number::<u32>(0)?
            < OLDEST_SOURCE
        {
            let finding = Finding::new(
                Severity::Problem,
                "the source is older than PostgreSQL 14",
                "Upgrade it first.",
            );
            return Ok((vec![finding], Vec::new()));
        }
        let mut findings = self.check_ends(source).await?;
        for (severity, questions) in [
            (Severity::Problem, problems_of_settings()),
            (Severity::Problem, problems_of_tables()),
            (Severity::Warning, warnings()),
        ] {
            findings.extend(ask(source, severity, questions).await?);
        }
        findings.extend(obstacles::find(source).await?);
        findings.extend(ordering::check(source).await?);
        let schema = match dump::schema_of(&self.source).await {
            Ok(schema) => schema,
            Err(error) => {
                // If the source has gone away, that is no finding.
                source.batch_execute("").await?;
                findings.push(Finding::new(
                    Severity::Problem,
                    format!("{error:#}"),
                    "The schema could not be checked.",
                ));
                Vec::new()
            }
        };
        findings.extend(self.try_in_scratch_database(&schema, source).await?);
        findings.sort_by_key(|it| it.severity);
        Ok((findings, schema))
    }

    async fn check_ends(&self, source: &Client) -> Result<Vec<Finding>> {
        let mut findings = Vec::new();
        if let Err(error) = self.source.connect_for_replication().await {
            source.batch_execute("").await?;
            let remedy = "Use a superuser or a role with REPLICATION, and connect directly, not through a pooler.";
            findings.push(Finding::new(
                Severity::Problem,
                format!("{error:#}"),
                remedy,
            ));
        }
        let name = &self.cluster.database;
        let Some(cluster) = self.find_database().await? else {
            return Ok(findings);
        };
        let (wanted, locale) = (
            database::locale(source).await?,
            database::locale(&cluster).await?,
        );
        if database::is_in_use(&cluster).await? {
            let remedy = "Choose another name with --database. If it is an earlier import, see `ledgerline import status`.";
            findings.push(Finding::new(
                Severity::Problem,
                format!("the cluster's database \"{name}\" is not empty"),
                remedy,
            ));
        } else if wanted != locale {
            let what = format!(
                "the cluster's database \"{name}\" has the locale {locale}, so letters beyond ASCII change case otherwise than on the source"
            );
            findings.push(Finding::new(
                Severity::Warning,
                what,
                "Import into a database that does not exist yet.",
            ));
        }
        Ok(findings)
    }

    async fn try_in_scratch_database(
        &self,
        schema: &[Statement],
        source: &Client,
    ) -> Result<Vec<Finding>> {
        // The name is always the same, so that the next check removes what a killed one has left.
        let hash = xxhash_rust::xxh3::xxh3_64(self.cluster.database.as_bytes());
        let name = format!("{}_check_{hash:016x}", crate::SCHEMA);
        let (beside, drop) = (
            self.connect_beside().await?,
            format!("DROP DATABASE IF EXISTS {name} WITH (FORCE)"),
        );
        beside.batch_execute(&drop).await?;
        beside
            .batch_execute(&format!(
                "CREATE DATABASE {name} LOCALE '{}'",
                database::locale(source).await?
            ))
            .await?;
        let scratch = self.cluster.with_database(&name).connect().await?;
        scratch.batch_execute("BEGIN").await?;
        let findings = try_schema(&name, schema, source, &scratch).await;
        let rolled_back = scratch.batch_execute("ROLLBACK").await;
        beside.batch_execute(&drop).await?;
        let mut findings = findings?;
        rolled_back?;
        for finding in &mut findings {
            finding.what = finding.what.replace(&name, &self.cluster.database);
        }
        Ok(findings)
    }
}

async fn try_schema(
    name: &str,
    schema: &[Statement],
    source: &Client,
    scratch: &Client,
) -> Result<Vec<Finding>> {
    State::create(scratch, source).await?;
    let mut findings = database::copy_access(name, source, scratch).await?;
    findings.extend(database::compare_letter_case(source, scratch).await?);
    let (mut has_failed, mut consequences) = (false, 0);
    for statement in schema {
        let Some(refusal) = sql::attempt(scratch, &statement.sql).await? else {
            continue;
        };
        // A table, a function, a type or a schema that could not be made.
        if has_failed
            && ["42P01", "42883", "42704", "3F000"].contains(&refusal.code().code())
            && (names_a_users_object(&refusal) || statement.sql.starts_with("COMMENT"))
        {
            consequences += 1;
            continue;
        }
        has_failed = true;
        let what = format!("{}: {}", statement.headline(), refusal.message());
        let remedy =
            "Change or drop it on the source. Ledgerline's docs/reference/sql.md lists what works.";
        findings.push(Finding::new(Severity::Problem, what, remedy));
    }
    if consequences > 0 {
        let what = format!(
            "{consequences} more statements of the schema need an object that could not be made"
        );
        findings.push(Finding::new(
            Severity::Problem,
            what,
            "Check again once the problems above are fixed.",
        ));
    }
    findings.extend(routines::check(source, scratch).await?);
    Ok(findings)
}

/// A dump qualifies every name but those that are built in.
fn names_a_users_object(refusal: &DbError) -> bool {
    refusal.message().contains('.') || refusal.code().code() == "42P01"
}
