//! One attempt at a transfer, in each [`Style`].
//!
//! A repeated id or an overdraft either fails a constraint, or shows in a count before the client
//! commits. In the second case the block is left open, and the session rolls it back.

use serde::{Deserialize, Serialize};

use super::Style;
use super::settlement::Answer;
use super::statements::{
    ADD_CACHED_ENTRIES, ADD_ENTRIES, ADD_NOTICE, ADD_TRANSFER, ADD_TRANSFER_IF_NEW, BEGIN,
    BEGIN_READ_COMMITTED, COMMIT, COUNT_TURNOVER, CREDIT, CREDIT_IF_COVERED, CREDIT_RETURNING,
    LOCK_BALANCE, SET_BALANCE, Step, TRANSFER_IF_NEW, one_by_one, together,
};
use crate::connection::{Error, Reply, Statement};
use crate::target::TcpConnection;

const COMMITTING: Step<'_> = (&COMMIT, &[], "COMMIT");

/// The balance that a committed transfer was told that it had left in an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub account: i64,
    /// What the transfer added to the account.
    pub change: i64,
    pub balance: i64,
}

/// What one attempt learned, with the balances that it was shown if it committed.
pub type Attempt = (Answer, [Option<Shown>; 2]);

pub struct Transfer {
    /// Its row of `transfers`.
    row: [i64; 4],
    /// What is added, and to which account. They are in id order, so transfers cannot deadlock.
    legs: [[i64; 2]; 2],
}

impl Transfer {
    pub fn new(row @ [_, payer, payee, amount]: [i64; 4]) -> Self {
        let mut legs = [[-amount, payer], [amount, payee]];
        legs.sort_by_key(|[_, account]| *account);
        Self { row, legs }
    }

    pub async fn send(&self, to: &mut TcpConnection, style: Style) -> Result<Attempt, Error> {
        match style {
            Style::Pipelined => _ = together(to, &self.steps(&BEGIN, &CREDIT)).await?,
            Style::Interactive => one_by_one(to, &self.steps(&BEGIN, &CREDIT)).await?,
            Style::ReadCommitted => {
                one_by_one(to, &self.steps(&BEGIN_READ_COMMITTED, &CREDIT)).await?;
            }
            Style::Ledger | Style::Wallet | Style::LedgerCached => {
                self.send_with_entries(to, style).await?
            }
            Style::Returning => {
                let steps = self.steps(&BEGIN_READ_COMMITTED, &CREDIT_RETURNING);
                return self.committed(together(to, &steps).await?.column()?.map(Some));
            }
            Style::Idempotent => return self.send_as_one_statement(to).await,
            Style::Guarded => return self.send_guarded(to).await,
            Style::Orm => return self.send_as_an_orm(to).await,
        }
        self.committed([None; 2])
    }

    fn steps<'a>(&'a self, begin: &'a Statement, credit: &'a Statement) -> [Step<'a>; 5] {
        [
            (begin, &[], "BEGIN"),
            (credit, &self.legs[0], "UPDATE 1"),
            (credit, &self.legs[1], "UPDATE 1"),
            (&ADD_TRANSFER, &self.row, "INSERT 0 1"),
            COMMITTING,
        ]
    }

    async fn send_with_entries(&self, to: &mut TcpConnection, style: Style) -> Result<(), Error> {
        let [[to_low, low], [to_high, high]] = self.legs;
        let entries = [self.row[0], low, to_low, high, to_high];
        let add_entries = match style {
            Style::LedgerCached => &ADD_CACHED_ENTRIES,
            _ => &ADD_ENTRIES,
        };
        let entries: Step<'_> = (add_entries, &entries, "INSERT 0 2");
        let [begin, first, second, insert, commit] = self.steps(&BEGIN_READ_COMMITTED, &CREDIT);
        let notice = [self.row[0], self.row[3]];
        let count: Step<'_> = (&COUNT_TURNOVER, &notice[1..], "UPDATE 1");
        let notice: Step<'_> = (&ADD_NOTICE, &notice, "INSERT 0 1");
        let steps: &[Step<'_>] = match style {
            Style::Wallet => &[begin, first, second, insert, count, entries, notice, commit],
            _ => &[begin, first, second, insert, entries, commit],
        };
        let reply = together(to, steps).await?;
        match reply.column()? {
            [one, other] if one != other => Ok(()),
            ids => Err(Error::Unexpected(format!("{ids:?} for two entries' ids"))),
        }
    }

    async fn send_as_one_statement(&self, to: &mut TcpConnection) -> Result<Attempt, Error> {
        let parameters = [&self.row[..], self.legs.as_flattened()].concat();
        to.enqueue(&TRANSFER_IF_NEW, &parameters)?;
        let reply = to.sync().await?;
        match counts(&reply)? {
            [0] => Ok((Answer::IdTaken, [None; 2])),
            [1] => self.committed([None, Some(reply.column::<1>()?[0])]),
            _ => Err(unexpected(&reply)),
        }
    }

    async fn send_guarded(&self, to: &mut TcpConnection) -> Result<Attempt, Error> {
        to.enqueue(&BEGIN_READ_COMMITTED, &[])?;
        to.enqueue(&ADD_TRANSFER_IF_NEW, &self.row)?;
        for leg in &self.legs {
            to.enqueue(&CREDIT_IF_COVERED, leg)?;
        }
        let reply = to.sync().await?;
        let [_, inserted, low, high] = counts(&reply)?;
        let is_low_the_payer = self.legs[0][0] < 0;
        let debited_and_credited = if is_low_the_payer {
            (low, high)
        } else {
            (high, low)
        };
        match (inserted, debited_and_credited) {
            (0, (0 | 1, 1)) => Ok((Answer::IdTaken, [None; 2])),
            (1, (0, 1)) => Ok((Answer::InsufficientFunds, [None; 2])),
            (1, (1, 1)) => {
                together(to, &[COMMITTING]).await?;
                self.committed(reply.column()?.map(Some))
            }
            _ => Err(unexpected(&reply)),
        }
    }

    async fn send_as_an_orm(&self, to: &mut TcpConnection) -> Result<Attempt, Error> {
        together(to, &[(&BEGIN_READ_COMMITTED, &[], "BEGIN")]).await?;
        let mut writes = self.legs;
        for [balance, account] in &mut writes {
            let locked = together(to, &[(&LOCK_BALANCE, &[*account], "SELECT 1")]).await?;
            *balance = balance.saturating_add(locked.column::<1>()?[0]);
        }
        if writes.iter().any(|[balance, _]| *balance < 0) {
            return Ok((Answer::InsufficientFunds, [None; 2]));
        }
        let steps: [Step<'_>; 4] = [
            (&SET_BALANCE, &writes[0], "UPDATE 1"),
            (&SET_BALANCE, &writes[1], "UPDATE 1"),
            (&ADD_TRANSFER, &self.row, "INSERT 0 1"),
            COMMITTING,
        ];
        one_by_one(to, &steps).await?;
        self.committed(writes.map(|[balance, _]| Some(balance)))
    }

    /// No account can have been overdrawn, either before the transfer or after it.
    fn committed(&self, balances: [Option<i64>; 2]) -> Result<Attempt, Error> {
        let shown = [0, 1].map(|leg| {
            let [change, account] = self.legs[leg];
            balances[leg].map(|balance| Shown {
                account,
                change,
                balance,
            })
        });
        match (shown.iter().flatten()).find(|it| it.balance < it.change.max(0)) {
            Some(wrong) => Err(Error::Unexpected(format!("{wrong:?}"))),
            None => Ok((Answer::Committed, shown)),
        }
    }
}

/// How many rows each of exactly `N` statements changed.
fn counts<const N: usize>(reply: &Reply) -> Result<[u64; N], Error> {
    let tags: &[String; N] = (reply.tags[..].try_into()).map_err(|_| unexpected(reply))?;
    let count = |tag: &String| tag.rsplit(' ').next()?.parse().ok();
    Ok(tags.each_ref().map(|tag| count(tag).unwrap_or(0)))
}

fn unexpected(reply: &Reply) -> Error {
    Error::Unexpected(format!("{:?}", reply.tags))
}
