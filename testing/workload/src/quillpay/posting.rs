//! A posting, and the SQL that makes one attempt at it.

use crate::connection::Error;
use crate::target::TcpConnection;

use super::Style;
use super::bank::{CHECK_VIOLATION, UNIQUE_VIOLATION, already_done};
use super::settlement::Answer;
use super::statements::{
    ADD_CASH, ADD_TRANSFER, BALANCE, BEGIN, COMMIT, CREDIT, Step, one_by_one, together,
};
use super::transfer::{Attempt, Transfer};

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
    ) -> Result<Attempt, Error> {
        let sent = match self {
            Self::Transfer {
                id,
                payer,
                payee,
                amount,
            } => {
                let transfer = Transfer::new([id, payer, payee, amount]);
                transfer.send(connection, style).await
            }
            Self::Cash {
                id,
                account,
                amount,
            } => send_cash(connection, [id, account, amount], style).await,
        };
        let answer = match sent {
            Err(error) if error.has_code(CHECK_VIOLATION) => Answer::InsufficientFunds,
            Err(error) if error.has_code(UNIQUE_VIOLATION) => Answer::IdTaken,
            sent => return sent,
        };
        Ok((answer, [None; 2]))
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

/// A deposit or a withdrawal has one form, and takes only its pace from the style.
async fn send_cash(
    connection: &mut TcpConnection,
    row @ [_, account, amount]: [i64; 3],
    style: Style,
) -> Result<Attempt, Error> {
    let steps: [Step<'_>; 4] = [
        (&BEGIN, &[], "BEGIN"),
        (&CREDIT, &[amount, account], "UPDATE 1"),
        (&ADD_CASH, &row, "INSERT 0 1"),
        (&COMMIT, &[], "COMMIT"),
    ];
    match style {
        Style::Interactive | Style::ReadCommitted | Style::Orm => {
            one_by_one(connection, &steps).await?;
        }
        _ => _ = together(connection, &steps).await?,
    }
    Ok((Answer::Committed, [None; 2]))
}

pub async fn read_balance(connection: &mut TcpConnection, account: i64) -> Result<(), Error> {
    connection.enqueue(&BALANCE, &[account])?;
    match connection.sync().await?.integers()? {
        [balance] if balance >= 0 => Ok(()),
        [balance] => Err(Error::Unexpected(format!("a balance of {balance}"))),
    }
}
