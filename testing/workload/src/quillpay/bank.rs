//! The tables, and the one row that says how they were loaded.

use std::time::Duration;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};

use crate::connection::Error;
use crate::session::Session;

pub const OPENING_BALANCE: i64 = 1_000_000;
/// Bounds the memory of `verify`, which holds every balance.
pub const MAX_ACCOUNTS: i64 = 1_000_000_000;
/// For one statement outside the measured load.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(30);

pub const UNIQUE_VIOLATION: &str = "23505";
pub const CHECK_VIOLATION: &str = "23514";
pub const UNDEFINED_TABLE: &str = "42P01";
pub const DUPLICATE_TABLE: &str = "42P07";

/// Names and columns. The ledger is `transfers` and `cash`; a row there with no amount is void.
/// Only `cash` moves the total, so an audit need not read the transfers, however many there are.
/// Only transfers in the `ledger` style write `entries`.
pub const TABLES: [(&str, &str); 6] = [
    ("bank", "id bigint PRIMARY KEY, accounts bigint NOT NULL"),
    ("runs", "id bigint PRIMARY KEY"),
    (
        "accounts",
        "id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)",
    ),
    (
        "transfers",
        "id bigint PRIMARY KEY, payer bigint NOT NULL, payee bigint NOT NULL, \
         amount bigint NOT NULL CHECK (amount >= 0)",
    ),
    (
        "cash",
        "id bigint PRIMARY KEY, account bigint NOT NULL, amount bigint NOT NULL",
    ),
    (
        "entries",
        "id bigserial PRIMARY KEY, transfer bigint NOT NULL REFERENCES transfers, \
         account bigint NOT NULL REFERENCES accounts, amount bigint NOT NULL, \
         at timestamptz NOT NULL DEFAULT now()",
    ),
];
pub const INDEX: &str = "CREATE INDEX statements ON entries (account, at)";

/// Written last by a load, so its presence means that the load is whole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bank {
    /// Random. It tells this load's records from those of any other.
    pub id: i64,
    /// Accounts are numbered from 1 to this.
    pub accounts: i64,
}

impl Bank {
    pub async fn read(session: &mut Session) -> anyhow::Result<Self> {
        let reply = session.persist(SETUP_TIMEOUT, async |connection| {
            connection.query("SELECT id, accounts FROM bank").await
        });
        match reply.await.and_then(|reply| reply.integers()) {
            Ok([id, accounts @ 2..=MAX_ACCOUNTS]) => Ok(Self { id, accounts }),
            Err(error) if is_unrelated_to_loading(&error) => Err(error).context("reading the bank"),
            _ => bail!(
                "the accounts are not loaded\nhint: run `ledgerline workload quillpay load` first"
            ),
        }
    }
}

fn is_unrelated_to_loading(error: &Error) -> bool {
    !error.has_code(UNDEFINED_TABLE) && !matches!(error, Error::Unexpected(_))
}

/// Takes a number that no other run has had, on any machine, to keep the runs' ids apart.
pub async fn claim_run_number(session: &mut Session) -> Result<i64, Error> {
    let claim = session.persist(SETUP_TIMEOUT, async |connection| {
        let highest = connection.query("SELECT max(id) FROM runs").await?;
        let [mut number] = highest.integers()?;
        loop {
            number += 1;
            let insert = format!("INSERT INTO runs (id) VALUES ({number})");
            match connection.query(&insert).await {
                Err(error) if error.has_code(UNIQUE_VIOLATION) => {}
                inserted => return inserted.map(|_| number),
            }
        }
    });
    claim.await
}

/// Counts the error `code` as success: it means that an earlier attempt did the work.
pub fn already_done<T>(result: Result<T, Error>, code: &str) -> Result<(), Error> {
    match result {
        Err(error) if !error.has_code(code) => Err(error),
        _ => Ok(()),
    }
}
