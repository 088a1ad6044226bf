//! The statements that a client prepares on each new connection, and how they are sent.

use crate::connection::{Error, Reply, Statement};
use crate::target::TcpConnection;

pub const BEGIN: Statement = statement("begin", "BEGIN", 0);
pub const BEGIN_READ_COMMITTED: Statement = statement(
    "begin_read_committed",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    0,
);
pub const COMMIT: Statement = statement("commit", "COMMIT", 0);
pub const CREDIT: Statement = statement(
    "credit",
    "UPDATE accounts SET balance = balance + $1 WHERE id = $2",
    2,
);
pub const CREDIT_RETURNING: Statement = statement(
    "credit_returning",
    "UPDATE accounts SET balance = balance + $1 WHERE id = $2 RETURNING balance",
    2,
);
pub const CREDIT_IF_COVERED: Statement = statement(
    "credit_if_covered",
    "UPDATE accounts SET balance = balance + $1 WHERE id = $2 AND balance + $1 >= 0 \
     RETURNING balance",
    2,
);
pub const SET_BALANCE: Statement = statement(
    "set_balance",
    "UPDATE accounts SET balance = $1 WHERE id = $2",
    2,
);
pub const ADD_TRANSFER: Statement = statement(
    "add_transfer",
    "INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4)",
    4,
);
pub const ADD_TRANSFER_IF_NEW: Statement = statement(
    "add_transfer_if_new",
    "INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4) \
     ON CONFLICT (id) DO NOTHING",
    4,
);
pub const TRANSFER_IF_NEW: Statement = statement(
    "transfer_if_new",
    "WITH request AS (\
         INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4) \
         ON CONFLICT (id) DO NOTHING RETURNING id\
     ), low AS (\
         UPDATE accounts SET balance = balance + $5 \
         WHERE id = $6 AND EXISTS (SELECT FROM request) RETURNING balance\
     ) \
     UPDATE accounts SET balance = balance + $7 \
     WHERE id = $8 AND EXISTS (SELECT FROM low) RETURNING balance",
    8,
);
pub const ADD_ENTRIES: Statement = statement(
    "add_entries",
    "INSERT INTO entries (transfer, account, amount) VALUES ($1, $2, $3), ($1, $4, $5) \
     RETURNING id",
    5,
);
pub const ADD_CACHED_ENTRIES: Statement = statement(
    "add_cached_entries",
    "INSERT INTO bank_cached_entries (transfer, account, amount) VALUES ($1, $2, $3), ($1, $4, $5) \
     RETURNING id",
    5,
);
pub const COUNT_TURNOVER: Statement = statement(
    "count_turnover",
    "UPDATE bank_turnover SET total = total + $1, updated_at = now() WHERE currency = 'EUR'",
    1,
);
pub const ADD_NOTICE: Statement = statement(
    "add_notice",
    "INSERT INTO bank_outbox (currency, transfer, amount) VALUES ('EUR', $1, $2)",
    2,
);
pub const ADD_CASH: Statement = statement(
    "add_cash",
    "INSERT INTO cash (id, account, amount) VALUES ($1, $2, $3)",
    3,
);
pub const BALANCE: Statement =
    statement("balance", "SELECT balance FROM accounts WHERE id = $1", 1);
pub const LOCK_BALANCE: Statement = statement(
    "lock_balance",
    "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE",
    1,
);

pub const STATEMENTS: &[Statement] = &[
    BEGIN,
    BEGIN_READ_COMMITTED,
    COMMIT,
    CREDIT,
    CREDIT_RETURNING,
    CREDIT_IF_COVERED,
    SET_BALANCE,
    ADD_TRANSFER,
    ADD_TRANSFER_IF_NEW,
    TRANSFER_IF_NEW,
    ADD_ENTRIES,
    ADD_CACHED_ENTRIES,
    COUNT_TURNOVER,
    ADD_NOTICE,
    ADD_CASH,
    BALANCE,
    LOCK_BALANCE,
];

const fn statement(name: &'static str, sql: &'static str, parameters: usize) -> Statement {
    Statement {
        name,
        sql,
        parameters,
    }
}

/// A statement, its parameters, and the only command tag that it may succeed with.
pub type Step<'a> = (&'a Statement, &'a [i64], &'a str);

/// Sends the steps in one round trip.
pub async fn together(connection: &mut TcpConnection, steps: &[Step<'_>]) -> Result<Reply, Error> {
    for (statement, parameters, _) in steps {
        connection.enqueue(statement, parameters)?;
    }
    let reply = connection.sync().await?;
    match reply.tags.iter().eq(steps.iter().map(|(_, _, tag)| tag)) {
        true => Ok(reply),
        false => Err(Error::Unexpected(format!("{:?}", reply.tags))),
    }
}

/// Sends each step once the last has been answered.
pub async fn one_by_one(connection: &mut TcpConnection, steps: &[Step<'_>]) -> Result<(), Error> {
    for step in steps {
        together(connection, &[*step]).await?;
    }
    Ok(())
}
