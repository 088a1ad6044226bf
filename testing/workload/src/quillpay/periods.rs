//! A ledger that is partitioned by time, so that auditing it costs no more as it grows.
//!
//! Every change of a balance has a row in `entries`. Once a period is over, its partition is closed to
//! writers, and its totals go into `bank_periods`. An audit then reads only the open partitions.
//! This is the recipe of docs/developing/audits.md.

use std::time::Duration;

use super::bank::{
    DUPLICATE_TABLE, SETUP_TIMEOUT, UNDEFINED_TABLE, UNIQUE_VIOLATION, already_done,
};
use super::load::apply_once;
use crate::connection::Error;
use crate::session::Session;
use crate::target::TcpConnection;

pub const TABLE: &str = "bank_periods";
/// How often [`keep`] should be called.
pub const KEEP_EVERY: Duration = Duration::from_secs(1);
/// A partition is made at least this many seconds before it is needed.
const LEAD_SECONDS: i64 = 10;
/// It is closed this many seconds after its end. A transfer that is later still is declined.
const GRACE_SECONDS: i64 = 2;
const OVERLAPPING_PARTITION: &str = "42P17";
const DUPLICATE_OBJECT: &str = "42710";

/// Times are in seconds since 1970. The first row stands for all the time before the bank.
const CREATE: &str = "
    CREATE TABLE entries (id bigserial, transfer bigint REFERENCES transfers,
        account bigint NOT NULL REFERENCES accounts, amount bigint NOT NULL,
        at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
    CREATE TABLE bank_periods (ends bigint PRIMARY KEY, seconds bigint NOT NULL, total bigint, weighted bigint);
    CREATE OR REPLACE FUNCTION bank_enter_cash() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO entries (account, amount) VALUES (NEW.account, NEW.amount); RETURN NULL; END $$;
    CREATE TRIGGER enter AFTER INSERT ON cash FOR EACH ROW WHEN (NEW.amount <> 0) EXECUTE FUNCTION bank_enter_cash()";

/// Creates `entries`, with periods of so many seconds.
pub async fn create(session: &mut Session, seconds: u32) -> anyhow::Result<()> {
    let sql = format!("{CREATE}; INSERT INTO bank_periods VALUES (0, {seconds}, 0, 0)");
    apply_once(session, &sql, DUPLICATE_TABLE).await
}

pub async fn exist(session: &mut Session) -> Result<bool, Error> {
    let probe = async |it: &mut TcpConnection| it.query("SELECT 1 FROM bank_periods LIMIT 1").await;
    match session.persist(SETUP_TIMEOUT, probe).await {
        Err(error) if error.has_code(UNDEFINED_TABLE) => Ok(false),
        found => found.map(|_| true),
    }
}

/// Opens the coming periods, and closes those that are over. Several runs may do so at once.
pub async fn keep(connection: &mut TcpConnection) -> Result<(), Error> {
    loop {
        let state = "SELECT floor(extract(epoch FROM now()))::bigint, max(seconds), max(ends),
            min(ends) FILTER (WHERE total IS NULL) FROM bank_periods";
        let [now, seconds, last_end, first_open_end] = connection.query(state).await?.integers()?;
        if last_end < now + LEAD_SECONDS {
            let ends = (last_end.max(now) / seconds + 1) * seconds;
            let open = format!(
                "INSERT INTO bank_periods VALUES ({ends}, {seconds});
                 CREATE TABLE entries_to_{ends} PARTITION OF entries
                    FOR VALUES FROM (to_timestamp({last_end})) TO (to_timestamp({ends}))"
            );
            match connection.query(&open).await {
                Err(error) if error.has_code(OVERLAPPING_PARTITION) => {}
                opened => already_done(opened, UNIQUE_VIOLATION)?,
            }
        } else if (1..=now - GRACE_SECONDS).contains(&first_open_end) {
            close(connection, first_open_end).await?;
        } else {
            return Ok(());
        }
    }
}

async fn close(connection: &mut TcpConnection, ends: i64) -> Result<(), Error> {
    let seal =
        format!("ALTER TABLE entries_to_{ends} ADD CONSTRAINT closed CHECK (false) NOT VALID");
    already_done(connection.query(&seal).await, DUPLICATE_OBJECT)?;
    let sum = format!("SELECT sum(amount), sum(account * amount) FROM entries_to_{ends}");
    let [total, weighted] = connection.query(&sum).await?.integers()?;
    let note = format!(
        "UPDATE bank_periods SET total = {total}, weighted = {weighted} WHERE ends = {ends}"
    );
    connection.query(&note).await.map(drop)
}

/// The sum of all entries in the transaction's snapshot, and the same with each multiplied by its account.
pub async fn totals(connection: &mut TcpConnection) -> Result<[i64; 2], Error> {
    let closed =
        "SELECT max(ends), sum(total), sum(weighted) FROM bank_periods WHERE total IS NOT NULL";
    let [ends, total, weighted] = connection.query(closed).await?.integers()?;
    let open = format!(
        "SELECT sum(amount), sum(account * amount) FROM entries WHERE at >= to_timestamp({ends})"
    );
    let [open_total, open_weighted] = connection.query(&open).await?.integers()?;
    Ok([
        total.saturating_add(open_total),
        weighted.saturating_add(open_weighted),
    ])
}
