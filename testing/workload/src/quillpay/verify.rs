//! Streams the ledger and the accounts, in one snapshot, past the rules in `reconcile`.

use std::io;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;

use super::audit::BEGIN_SNAPSHOT;
use super::bank::{Bank, SETUP_TIMEOUT, UNDEFINED_TABLE};
use super::cached_entries;
use super::reconcile::Reconciler;
use super::{Posting, Reconciliation, Record};
use crate::Target;
use crate::connection::Error;
use crate::session::Session;
use crate::target::TcpConnection;

const ROWS_PER_PROGRESS_UPDATE: u64 = 10_000;

/// Reconciles every account and every one of `records`. `progress` counts rows.
pub async fn verify(
    target: &Target,
    records: &[Record],
    progress: &ProgressBar,
) -> anyhow::Result<Reconciliation> {
    target.expect_reachable().await?;
    let mut session = Session::new(target, 0, &[]);
    let bank = Bank::read(&mut session).await?;
    let recorded = records.iter().filter(|record| record.traffic.bank == bank);
    let postings: usize = recorded.map(|record| record.outcomes.len()).sum();
    progress.set_length(bank.accounts as u64 + postings as u64);
    // It takes as long as the ledger is large, so only silence counts as a failure.
    let verified = session.persist(Duration::MAX, async |connection| {
        progress.set_position(0);
        unless_stalled(progress, reconcile(connection, bank, records, progress)).await
    });
    verified
        .await
        .context("reading the ledger and the accounts")
}

async fn unless_stalled<T>(
    progress: &ProgressBar,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let mut work = pin!(work);
    loop {
        let before = progress.position();
        match tokio::time::timeout(SETUP_TIMEOUT, &mut work).await {
            Ok(result) => return result,
            Err(elapsed) if progress.position() == before => Err(io::Error::from(elapsed))?,
            Err(_) => {}
        }
    }
}

async fn reconcile(
    connection: &mut TcpConnection,
    bank: Bank,
    records: &[Record],
    progress: &ProgressBar,
) -> Result<Reconciliation, Error> {
    let mut reconciler = Reconciler::new(bank, records);
    let probe = format!("SELECT 1 FROM {} LIMIT 0", cached_entries::TABLE);
    let has_cached_entries = match connection.query(&probe).await {
        // A bank that only an earlier release has run has no such table.
        Err(error) if error.has_code(UNDEFINED_TABLE) => false,
        found => found.map(|_| true)?,
    };
    connection.query(BEGIN_SNAPSHOT).await?;

    let transfers = "transfers (id, payer, payee, amount)";
    let transfer = |[id, payer, payee, amount]: [i64; 4]| {
        reconciler.posting(Posting::Transfer {
            id,
            payer,
            payee,
            amount,
        });
    };
    stream(connection, transfers, progress, transfer).await?;

    let cash = |[id, account, amount]: [i64; 3]| {
        reconciler.posting(Posting::Cash {
            id,
            account,
            amount,
        });
    };
    stream(connection, "cash (id, account, amount)", progress, cash).await?;

    let cached = format!("{} (transfer, account, amount)", cached_entries::TABLE);
    let tables =
        ["(SELECT transfer, account, amount FROM entries WHERE transfer IS NOT NULL)"].into_iter();
    for entries in tables.chain(has_cached_entries.then_some(&*cached)) {
        let entry =
            |[transfer, account, amount]: [i64; 3]| reconciler.entry(transfer, account, amount);
        stream(connection, entries, progress, entry).await?;
    }

    let account = |[id, balance]: [i64; 2]| reconciler.account(id, balance);
    stream(connection, "accounts (id, balance)", progress, account).await?;

    match connection.query("SELECT total FROM bank_turnover").await {
        // A bank that only an earlier release has run has no outbox.
        Err(error) if error.has_code(UNDEFINED_TABLE) => {}
        total => {
            let notice = |[transfer, amount]: [i64; 2]| reconciler.notice(transfer, amount);
            let [total] = total?.integers()?;
            stream(
                connection,
                "bank_outbox (transfer, amount)",
                progress,
                notice,
            )
            .await?;
            reconciler.turnover(total);
        }
    }

    connection.query("COMMIT").await?;
    Ok(reconciler.finish())
}

async fn stream<const N: usize>(
    connection: &mut TcpConnection,
    table: &str,
    progress: &ProgressBar,
    mut take: impl FnMut([i64; N]),
) -> Result<(), Error> {
    connection.copy_out(&format!("COPY {table} TO STDOUT"))?;
    let mut rows = 0;
    while let Some(row) = connection.copied_row().await? {
        take(parse(&row).ok_or_else(|| Error::Unexpected(format!("{row:?} for {table}")))?);
        rows += 1;
        if rows % ROWS_PER_PROGRESS_UPDATE == 0 {
            progress.inc(ROWS_PER_PROGRESS_UPDATE);
        }
    }
    progress.inc(rows % ROWS_PER_PROGRESS_UPDATE);
    Ok(())
}

fn parse<const N: usize>(row: &[u8]) -> Option<[i64; N]> {
    let mut fields = str::from_utf8(row).ok()?.strip_suffix('\n')?.split('\t');
    let mut integers = [0; N];
    for integer in &mut integers {
        *integer = fields.next()?.parse().ok()?;
    }
    fields.next().is_none().then_some(integers)
}
