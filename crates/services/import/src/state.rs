//! An import's progress, which is kept in the imported database, in the schema `ledgerline_import`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::endpoint::Session;
use crate::sql::{self, literal};
use crate::{Import, Lsn, guard, retry};

const TABLES: &str = "
    CREATE SCHEMA ledgerline_import;
    CREATE TABLE ledgerline_import.state (
      one int PRIMARY KEY DEFAULT 1, name text NOT NULL, source text NOT NULL, phase text NOT NULL,
      position bigint, stop_at bigint, committed_at timestamptz, publication text,
      has_way_back boolean NOT NULL DEFAULT false, failure text, source_started_at text);
    -- The source's catalog as the import began: see `definitions`.
    CREATE TABLE ledgerline_import.definitions (object text NOT NULL, digest text NOT NULL);
    -- Each statement that pg_dump wrote of it then.
    CREATE TABLE ledgerline_import.dumped (object text NOT NULL, digest text NOT NULL);
    -- The statements of the schema that are held back: see `dump`.
    CREATE TABLE ledgerline_import.statements (number int PRIMARY KEY, stage text NOT NULL, sql text NOT NULL);
    -- The roles that this import has made, and so keeps like the source's.
    CREATE TABLE ledgerline_import.roles (name text PRIMARY KEY);
    -- Each table's snapshot, and the pieces of it that have been copied: see `copy`.
    CREATE TABLE ledgerline_import.tables (oid bigint PRIMARY KEY, snapshot bigint NOT NULL, chunks bigint NOT NULL);
    CREATE TABLE ledgerline_import.chunks (oid bigint, number bigint, rows bigint NOT NULL, PRIMARY KEY (oid, number))";

/// How many columns `ledgerline_import.state` had in that release.
const COLUMNS_IN_0_5_0: usize = 10;

const POLL_EVERY: Duration = Duration::from_millis(10);
/// How long the source may take to notice that the last holder of a lock has been killed.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The tables are not yet all as of one moment. Only superusers may connect.
    Copying,
    /// Applications may read the cluster.
    Following,
    /// A cutover has begun, so the source may be closed to writes.
    CuttingOver,
    /// The cluster takes writes, and the source does not.
    Open,
    /// The cutover is being undone, and the cluster is closed to writes.
    Returning,
    /// The source has all of the cluster's writes, and may take its own again.
    Returned,
}

impl Phase {
    const ALL: [Self; 6] = [
        Self::Copying,
        Self::Following,
        Self::CuttingOver,
        Self::Open,
        Self::Returning,
        Self::Returned,
    ];

    /// As it is stored.
    fn name(self) -> &'static str {
        match self {
            Self::Copying => "copying",
            Self::Following => "following",
            Self::CuttingOver => "cutting over",
            Self::Open => "open",
            Self::Returning => "returning",
            Self::Returned => "returned",
        }
    }

    /// Moves the stored phase from this to `next`. Returns false if it was not this.
    pub(crate) async fn advance(self, next: Self, cluster: &Client) -> Result<bool> {
        let (from, to) = (self.name(), next.name());
        let update = format!(
            "UPDATE ledgerline_import.state SET phase = '{to}' WHERE phase = '{from}' RETURNING 1"
        );
        sql::exists(cluster, &update).await
    }
}

/// The advisory locks that commands take on the source. Safety rests on the stored state, and
/// these only keep commands from undoing each other's work.
#[derive(Clone, Copy)]
pub enum Lock {
    Run,
    /// Held by `verify`, `cutover`, `finish` and `abandon`.
    Operator,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is at work on this import")]
pub struct Busy(&'static str);

pub struct State {
    /// That of the import's slots, publications, subscription and role.
    pub name: String,
    /// Identifies the source's server and database.
    source: String,
    pub phase: Phase,
    /// `None` until the slot has been made.
    pub position: Option<Lsn>,
    /// While `verify` has this set, no transaction that commits at or above it is applied.
    pub stop_at: Option<Lsn>,
    /// When the last transaction that was applied committed on the source.
    pub committed_at: Option<String>,
    /// A digest of the source's publication.
    pub publication: String,
    pub has_way_back: bool,
    /// Why `run` last stopped.
    pub failure: Option<String>,
    /// When the source's server had started, as of the cutover.
    pub source_started_at: Option<String>,
    /// Whether release 0.5.0 began it, and so left no witness on the source and no dump to compare.
    pub is_from_0_5_0: bool,
}

impl State {
    /// Makes the tables, in the caller's transaction.
    pub async fn create(cluster: &Client, source: &Client) -> Result<()> {
        let name = format!("{}_{}", crate::SCHEMA, sql::random_hex(6)?);
        let source = literal(&identity(source).await?);
        let insert = format!(
            "INSERT INTO ledgerline_import.state (name, source, phase) VALUES ('{name}', {source}, 'copying')"
        );
        Ok(cluster
            .batch_execute(&format!("{TABLES}; {insert}"))
            .await?)
    }

    pub async fn read(cluster: &Client) -> Result<Self> {
        Self::select(cluster, "").await
    }

    /// Reads it, and keeps others from changing it until the transaction ends.
    pub async fn lock(cluster: &Client) -> Result<Self> {
        Self::select(cluster, "FOR UPDATE").await
    }

    async fn select(cluster: &Client, locking: &str) -> Result<Self> {
        let query = format!("SELECT * FROM ledgerline_import.state WHERE one = 1 {locking}");
        let row = sql::row(cluster, &query).await?;
        let phase = Phase::ALL.into_iter().find(|it| it.name() == row.text(3));
        let is_from_0_5_0 = row.width() == COLUMNS_IN_0_5_0;
        Ok(Self {
            name: row.text(1).to_owned(),
            source: row.text(2).to_owned(),
            phase: phase.context("this import was begun by another release")?,
            position: row.number(4).ok(),
            stop_at: row.number(5).ok(),
            committed_at: row.optional(6).map(String::from),
            publication: row.text(7).to_owned(),
            has_way_back: row.is_true(8),
            failure: row.optional(9).map(String::from),
            source_started_at: match is_from_0_5_0 {
                true => None,
                false => row.optional(10).map(String::from),
            },
            is_from_0_5_0,
        })
    }

    /// Fails if this import cannot be carried on to a cutover.
    pub fn ensure_provable(&self) -> Result<()> {
        ensure!(
            !self.is_from_0_5_0,
            "release 0.5.0 began this import, and kept nothing to prove that the source has lost no commit since\n{}",
            crate::run::BEGIN_AGAIN
        );
        Ok(())
    }

    pub async fn update(cluster: &Client, assignments: &str) -> Result<()> {
        let update = format!("UPDATE ledgerline_import.state SET {assignments} WHERE one = 1");
        Ok(cluster.batch_execute(&update).await?)
    }

    pub async fn check_source(&self, source: &Client) -> Result<()> {
        ensure!(
            self.source == identity(source).await?,
            "this database of the cluster is being imported from another source\n\
             hint: correct --from, or choose another name with --database"
        );
        Ok(())
    }

    /// Takes a lock until `source` is closed, unless another session has it.
    pub async fn try_lock(&self, lock: Lock, source: &Client) -> Result<bool> {
        let query = format!("SELECT pg_try_advisory_lock({})", self.key(lock));
        Ok(sql::row(source, &query).await?.is_true(0))
    }

    pub async fn take_lock(&self, lock: Lock, source: &Client) -> Result<()> {
        let deadline = Instant::now() + LOCK_PATIENCE;
        while !self.try_lock(lock, source).await? {
            let holder = match lock {
                Lock::Run => "another `import run`",
                Lock::Operator => "another `import verify`, `cutover`, `finish` or `abandon`",
            };
            ensure!(Instant::now() < deadline, Busy(holder));
            tokio::time::sleep(10 * POLL_EVERY).await;
        }
        Ok(())
    }

    pub async fn is_held(&self, lock: Lock, source: &Client) -> Result<bool> {
        let (class, object) = (self.class(), lock as u8);
        let query = format!(
            "SELECT FROM pg_locks WHERE locktype = 'advisory' AND granted AND (classid, objid, objsubid) = ({class}, {object}, 2)"
        );
        sql::exists(source, &query).await
    }

    fn class(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.name.as_bytes()) >> 33
    }

    fn key(&self, lock: Lock) -> String {
        format!("{}, {}", self.class(), lock as u8)
    }
}

async fn identity(source: &Client) -> Result<String> {
    let query = "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database WHERE datname = current_database()";
    Ok(sql::row(source, query).await?.text(0).to_owned())
}

/// A connection to each side of an import that has begun, and its state when they were made.
pub struct Sides {
    pub source: Session,
    pub cluster: Session,
    pub state: State,
}

impl Sides {
    /// Waits until `run` has applied all that the source has committed so far.
    pub async fn catch_up(&self) -> Result<()> {
        // The commit of this message flushes the log, asynchronous commits included.
        let mark = "SELECT pg_logical_emit_message(true, 'ledgerline_import', '') - '0/0'";
        self.await_position(sql::row(&self.source, mark).await?.number(0)?)
            .await
    }

    /// Fails if `run` stays away.
    pub async fn await_position(&self, wanted: Lsn) -> Result<()> {
        let mut seen_running = Instant::now();
        loop {
            let state = State::read(&self.cluster).await?;
            if state.phase != Phase::Copying && state.position >= Some(wanted) {
                return Ok(());
            }
            if state.is_held(Lock::Run, &self.source).await? {
                seen_running = Instant::now();
            } else if let Some(failure) = state.failure {
                bail!("`import run` has stopped: {failure}");
            } else if seen_running.elapsed() > LOCK_PATIENCE {
                bail!("`import run` is not running\nhint: start it again, and leave it running");
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}

impl Import<'_> {
    /// A connection to the cluster's database, unless there is none of that name.
    pub(crate) async fn find_database(&self) -> Result<Option<Session>> {
        let is_absent = |error: &anyhow::Error| {
            let code = error
                .downcast_ref::<tokio_postgres::Error>()
                .and_then(|it| it.code());
            code == Some(&SqlState::INVALID_CATALOG_NAME)
        };
        match self.cluster.connect().await {
            Err(error) if is_absent(&error) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// `None` unless the database has an import.
    pub(crate) async fn find_state(&self) -> Result<Option<(Session, State)>> {
        let Some(cluster) = self.find_database().await? else {
            return Ok(None);
        };
        if !sql::exists(
            &cluster,
            "SELECT FROM pg_namespace WHERE nspname = 'ledgerline_import'",
        )
        .await?
        {
            return Ok(None);
        }
        let state = State::read(&cluster).await?;
        Ok(Some((cluster, state)))
    }

    pub(crate) async fn begun(&self) -> Result<(Session, State)> {
        let name = &self.cluster.database;
        let lack = || {
            format!(
                "the cluster has no import into a database \"{name}\"\nhint: `ledgerline import run` begins one"
            )
        };
        self.find_state().await?.with_context(lack)
    }

    /// Connects to both sides, and takes `lock`.
    pub(crate) async fn sides(&self, lock: Lock) -> Result<Sides> {
        let (cluster, state) = self.begun().await?;
        let source = self.source.connect().await?;
        state.check_source(&source).await?;
        state.take_lock(lock, &source).await?;
        let state = State::read(&cluster).await?;
        if state.is_from_0_5_0 && (Phase::CuttingOver..Phase::Returned).contains(&state.phase) {
            guard::source::adopt(&state.name, &source).await?;
        }
        Ok(Sides {
            source,
            cluster,
            state,
        })
    }
}

/// Fails, so that the work begins again from the stored state, unless `holds`.
pub fn still(holds: bool) -> Result<()> {
    let overtaken =
        || retry::Transient("another command has changed the import's state".to_owned());
    Ok(holds.then_some(()).ok_or_else(overtaken)?)
}
