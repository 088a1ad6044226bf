//! Creates the tables and opens the accounts, by COPY through every coordinator at once.
//!
//! Each step is one transaction that fails in a known way if it has already been done, so any
//! step can be repeated after a fault.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use tokio::task::JoinSet;

use super::bank::{
    DUPLICATE_TABLE, INDEX, MAX_ACCOUNTS, OPENING_BALANCE, SETUP_TIMEOUT, TABLES, UNDEFINED_TABLE,
    UNIQUE_VIOLATION, already_done,
};
use super::{cached_entries, outbox, periods};
use crate::Target;
use crate::connection::Error;
use crate::random::Random;
use crate::session::Session;

const CHUNK_ROWS: i64 = 20_000;
const CONNECTIONS_PER_COORDINATOR: usize = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// How many accounts to open
    #[arg(long, default_value_t = 1_000_000)]
    #[arg(value_parser = clap::value_parser!(i64).range(2..=MAX_ACCOUNTS))]
    pub accounts: i64,
    // It saves dropping the tables by hand. It is off because it destroys any tables of these
    // names. Turn it on to load a test cluster again. The gain was not measured, and no journal
    // entry covers it.
    /// First drop the tables bank, runs, accounts, transfers, cash, entries and bank_*, with all their rows
    #[arg(long)]
    pub replace: bool,
    // It keeps an audit of the entries as cheap after a month as after a minute. It is off because only
    // two styles write entries. Turn it on for a long run. See journal/audits-that-stay-flat.md.
    /// Partition the entries into periods of so many seconds. A run then closes each period that is over,
    /// and holds the balances against the periods' totals. It must use the ledger or wallet style
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub period_seconds: Option<u32>,
}

/// Loads a new bank. `progress` counts accounts.
pub async fn load(
    target: &Target,
    options: &LoadOptions,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    target.expect_reachable().await?;
    let mut session = Session::new(target, 0, &[]);
    if options.replace {
        for table in outbox::TABLES
            .into_iter()
            .chain([cached_entries::TABLE])
            .chain([periods::TABLE])
            .chain(TABLES.map(|it| it.0).into_iter().rev())
        {
            let drop = format!("DROP TABLE {table}");
            apply_once(&mut session, &drop, UNDEFINED_TABLE).await?;
        }
    }
    expect_no_tables(&mut session).await?;
    for (table, columns) in TABLES {
        if let ("entries", Some(seconds)) = (table, options.period_seconds) {
            periods::create(&mut session, seconds).await?;
            continue;
        }
        let create = format!("CREATE TABLE {table} ({columns})");
        apply_once(&mut session, &create, DUPLICATE_TABLE).await?;
    }
    apply_once(&mut session, INDEX, DUPLICATE_TABLE).await?;
    outbox::create(&mut session).await?;
    cached_entries::create(&mut session).await?;

    let accounts = options.accounts;
    progress.set_length(accounts as u64);
    let next_account = Arc::new(AtomicI64::new(1));
    let mut loaders = JoinSet::new();
    for loader in 0..target.coordinators().len() * CONNECTIONS_PER_COORDINATOR {
        let session = Session::new(target, loader, &[]);
        let (next_account, progress) = (next_account.clone(), progress.clone());
        loaders.spawn(copy_chunks(session, next_account, accounts, progress));
    }
    while let Some(loaded) = loaders.join_next().await {
        loaded?.context("loading accounts")?;
    }

    let id = Random::fresh_seed() >> 1;
    let finish = format!("INSERT INTO bank (id, accounts) VALUES ({id}, {accounts})");
    apply_once(&mut session, &finish, UNIQUE_VIOLATION).await
}

async fn expect_no_tables(session: &mut Session) -> anyhow::Result<()> {
    for (table, _) in TABLES {
        let probe = format!("SELECT 1 FROM {table} LIMIT 1");
        let found = session.persist(SETUP_TIMEOUT, async |connection| {
            connection.query(&probe).await
        });
        match found.await {
            Err(error) if error.has_code(UNDEFINED_TABLE) => {}
            Err(error) => return Err(error).context(probe),
            Ok(_) => bail!("the table {table} already exists\nhint: --replace drops it first"),
        }
    }
    Ok(())
}

pub(super) async fn apply_once(
    session: &mut Session,
    sql: &str,
    code_if_done: &str,
) -> anyhow::Result<()> {
    let applied = session.persist(SETUP_TIMEOUT, async |connection| {
        connection.query(sql).await
    });
    already_done(applied.await, code_if_done).with_context(|| sql.to_owned())
}

async fn copy_chunks(
    mut session: Session,
    next_account: Arc<AtomicI64>,
    accounts: i64,
    progress: ProgressBar,
) -> Result<(), Error> {
    loop {
        let first = next_account.fetch_add(CHUNK_ROWS, Ordering::Relaxed);
        let last = accounts.min(first + CHUNK_ROWS - 1);
        if first > last {
            return Ok(());
        }
        let mut rows = String::new();
        for id in first..=last {
            writeln!(rows, "{id}\t{OPENING_BALANCE}").expect("writing to a string cannot fail");
        }
        let copied = session.persist(SETUP_TIMEOUT, async move |connection| {
            let copy = "COPY accounts (id, balance) FROM STDIN";
            connection.copy_in(copy, rows.as_bytes()).await
        });
        already_done(copied.await, UNIQUE_VIOLATION)?;
        progress.inc((last - first + 1) as u64);
    }
}
