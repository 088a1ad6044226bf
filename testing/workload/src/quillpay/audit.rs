//! The audit: in one snapshot, all balances must add up to what the ledger says came in.
//!
//! Transfers cancel out, so a snapshot that holds a debit without its credit is off by that
//! amount. So is one that holds a deposit in one table and not yet in the other.
//!
//! In a bank with [periods](super::periods), each balance and each entry is also weighted by its account's
//! number. That shows a transfer which has its entries but has moved no money, or has moved the wrong money.

use super::bank::{Bank, OPENING_BALANCE};
use crate::connection::Error;
use crate::target::TcpConnection;

pub const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Audit {
    pub accounts: i64,
    pub balances: i64,
    /// Deposits less withdrawals.
    pub cash: i64,
    /// By how much the weighted balances exceed the weighted entries.
    pub weighted_excess: i64,
}

impl Audit {
    pub async fn take(connection: &mut TcpConnection) -> Result<Self, Error> {
        connection.query(BEGIN_SNAPSHOT).await?;
        let totals = "SELECT count(*), sum(balance) FROM accounts";
        let [accounts, balances] = connection.query(totals).await?.integers()?;
        let net_cash = "SELECT sum(amount) FROM cash";
        let [cash] = connection.query(net_cash).await?.integers()?;
        connection.query("COMMIT").await?;
        Ok(Self {
            accounts,
            balances,
            cash,
            weighted_excess: 0,
        })
    }

    pub async fn take_by_periods(connection: &mut TcpConnection) -> Result<Self, Error> {
        connection.query(BEGIN_SNAPSHOT).await?;
        let totals = format!(
            "SELECT count(*), sum(balance), sum(id * (balance - {OPENING_BALANCE})) FROM accounts"
        );
        let [accounts, balances, weighted] = connection.query(&totals).await?.integers()?;
        let [cash, weighted_entries] = super::periods::totals(connection).await?;
        connection.query("COMMIT").await?;
        Ok(Self {
            accounts,
            balances,
            cash,
            weighted_excess: weighted.saturating_sub(weighted_entries),
        })
    }

    pub fn check(self, bank: Bank) -> Result<(), String> {
        if self.weighted_excess != 0 {
            return Err("some balance is not the sum of its account's entries".into());
        }
        let expected = (bank.accounts * OPENING_BALANCE).saturating_add(self.cash);
        if (self.accounts, self.balances) == (bank.accounts, expected) {
            return Ok(());
        }
        Err(format!(
            "{} accounts hold {}, but by the ledger {} accounts hold {expected}",
            self.accounts, self.balances, bank.accounts
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(accounts: i64, change_in_balances: i64, cash: i64) -> Result<(), String> {
        let audit = Audit {
            accounts,
            balances: 3 * OPENING_BALANCE + change_in_balances,
            cash,
            weighted_excess: 0,
        };
        audit.check(Bank { id: 1, accounts: 3 })
    }

    #[test]
    fn deposits_move_the_total() {
        assert_eq!(check(3, 50, 50), Ok(()));
    }

    #[test]
    fn a_debit_without_its_credit_is_caught() {
        assert!(check(3, -10, 0).is_err());
    }

    #[test]
    fn a_deposit_seen_only_in_the_ledger_is_caught() {
        assert!(check(3, 0, 50).is_err());
    }

    #[test]
    fn a_missing_account_is_caught_even_if_it_was_empty() {
        assert!(check(2, 0, 0).is_err());
    }
}
