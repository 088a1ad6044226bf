//! A posting, and the SQL that makes one attempt at it.

use crate::connection::{Error, Statement};
use crate::target::TcpConnection;

use super::bank::{CHECK_VIOLATION, UNIQUE_VIOLATION, already_done};
use super::settlement::Answer;

const BEGIN: Statement = statement("begin", "BEGIN", 0);
const COMMIT: Statement = statement("commit", "COMMIT", 0);
const CREDIT: Statement = statement(
    "credit",
    "UPDATE accounts SET balance = balance + $1 WHERE id = $2",
    2,
);
const ADD_TRANSFER: Statement = statement(
    "add_transfer",
    "INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4)",
    4,
);
const ADD_CASH: Statement = statement(
    "add_cash",
    "INSERT INTO cash (id, account, amount) VALUES ($1, $2, $3)",
    3,
);
const BALANCE: Statement = statement("balance", "SELECT balance FROM accounts WHERE id = $1", 1);

/// What a client prepares on each new connection.
pub const STATEMENTS: &[Statement] = &[BEGIN, COMMIT, CREDIT, ADD_TRANSFER, ADD_CASH, BALANCE];

const fn statement(name: &'static str, sql: &'static str, parameters: usize) -> Statement {
    Statement {
        name,
        sql,
        parameters,
    }
}

/// A statement, its parameters, and the only command tag that it may succeed with.
type Step<'a> = (&'a Statement, &'a [i64], &'a str);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Style {
    /// The whole transaction in one round trip
    Pipelined,
    /// A round trip for each statement
    Interactive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posting {
    Transfer {
        id: i64,
        payer: i64,
        payee: i64,
        amount: i64,
    },
    /// A deposit or, if the amount is negative, a withdrawal.
    Cash { id: i64, account: i64, amount: i64 },
}

impl Posting {
    pub fn id(self) -> i64 {
        let (Self::Transfer { id, .. } | Self::Cash { id, .. }) = self;
        id
    }

    pub fn amount(self) -> i64 {
        let (Self::Transfer { amount, .. } | Self::Cash { amount, .. }) = self;
        amount
    }

    pub(super) async fn send(
        self,
        connection: &mut TcpConnection,
        style: Style,
    ) -> Result<Answer, Error> {
        let steps: &[Step] = match self {
            Self::Transfer {
                id,
                payer,
                payee,
                amount,
            } => {
                // Rows are updated in id order, so that transfers cannot deadlock.
                let to_low = if payer < payee { -amount } else { amount };
                &[
                    (&BEGIN, &[], "BEGIN"),
                    (&CREDIT, &[to_low, payer.min(payee)], "UPDATE 1"),
                    (&CREDIT, &[-to_low, payer.max(payee)], "UPDATE 1"),
                    (&ADD_TRANSFER, &[id, payer, payee, amount], "INSERT 0 1"),
                    (&COMMIT, &[], "COMMIT"),
                ]
            }
            Self::Cash {
                id,
                account,
                amount,
            } => &[
                (&BEGIN, &[], "BEGIN"),
                (&CREDIT, &[amount, account], "UPDATE 1"),
                (&ADD_CASH, &[id, account, amount], "INSERT 0 1"),
                (&COMMIT, &[], "COMMIT"),
            ],
        };
        match execute(connection, steps, style).await {
            Ok(()) => Ok(Answer::Committed),
            Err(error) if error.has_code(CHECK_VIOLATION) => Ok(Answer::InsufficientFunds),
            Err(error) if error.has_code(UNIQUE_VIOLATION) => Ok(Answer::IdTaken),
            Err(error) => Err(error),
        }
    }

    /// Takes the posting's id with a void row if it is still free, then sees who holds it.
    pub(super) async fn void(self, connection: &mut TcpConnection) -> Result<Answer, Error> {
        let id = self.id();
        let (table, insert, row): (_, _, &[i64]) = match self {
            Self::Transfer { .. } => ("transfers", &ADD_TRANSFER, &[id, 0, 0, 0]),
            Self::Cash { .. } => ("cash", &ADD_CASH, &[id, 0, 0]),
        };
        connection.enqueue(insert, row)?;
        already_done(connection.sync().await, UNIQUE_VIOLATION)?;
        let holder = format!("SELECT amount FROM {table} WHERE id = {id}");
        Ok(match connection.query(&holder).await?.integers()? {
            [0] => Answer::Voided,
            [_] => Answer::Committed,
        })
    }
}

async fn execute(
    connection: &mut TcpConnection,
    steps: &[Step<'_>],
    style: Style,
) -> Result<(), Error> {
    let steps_per_round_trip = match style {
        Style::Pipelined => steps.len(),
        Style::Interactive => 1,
    };
    for round_trip in steps.chunks(steps_per_round_trip) {
        for (statement, parameters, _) in round_trip {
            connection.enqueue(statement, parameters)?;
        }
        let tags = connection.sync().await?.tags;
        if !tags.iter().eq(round_trip.iter().map(|(_, _, tag)| tag)) {
            return Err(Error::Unexpected(format!("{tags:?}")));
        }
    }
    Ok(())
}

pub async fn read_balance(connection: &mut TcpConnection, account: i64) -> Result<(), Error> {
    connection.enqueue(&BALANCE, &[account])?;
    match connection.sync().await?.integers()? {
        [balance] if balance >= 0 => Ok(()),
        [balance] => Err(Error::Unexpected(format!("a balance of {balance}"))),
    }
}
