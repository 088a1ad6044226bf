//! A SQL client of the bank.

use sim::{Client, Failure, Protocol, Replies, Reply, Request};

use super::bank::Account;
use super::{Alice, Bob};

const TABLE: &str =
    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0))";
const ADD: &str = "UPDATE accounts SET balance = balance + $1 WHERE id = $2";

pub struct Teller {
    pub client: Client,
    ids: [i64; 3],
}

impl Teller {
    pub(super) fn new(client: Client, ids: [i64; 3]) -> Self {
        Self { client, ids }
    }

    /// Also has the coordinator plan an addition, since only a planned statement is run blind.
    pub async fn open_accounts(&mut self) {
        self.run(TABLE).await.unwrap();
        let insert = "INSERT INTO accounts VALUES (alice, 100), (bob, 100), (carol, 100)";
        self.run(insert).await.unwrap();
        self.pipeline(&[(Alice, 0)], "ROLLBACK")
            .await
            .last()
            .unwrap();
    }

    /// Runs a simple query, in which `alice`, `bob` and `carol` stand for their ids.
    pub async fn run(&mut self, sql: &str) -> Result<Reply, Failure> {
        self.client.execute(&self.spell(sql)).await
    }

    /// Puts the accounts' ids in place of their names.
    pub fn spell(&self, sql: &str) -> String {
        let names = ["alice", "bob", "carol"].into_iter().zip(self.ids);
        names.fold(sql.to_owned(), |sql, (name, id)| {
            sql.replace(name, &id.to_string())
        })
    }

    /// Adds to one account, as a statement with a round trip of its own.
    pub async fn add(&mut self, account: Account, amount: i64) -> Result<Reply, Failure> {
        let request = self.addition(account, amount);
        self.client
            .send(&[request], Protocol::Prepared)
            .await
            .last()
    }

    /// Sends a whole transaction of additions in one write.
    pub async fn transfer(&mut self, additions: &[(Account, i64)]) -> Result<Reply, Failure> {
        self.pipeline(additions, "COMMIT").await.last()
    }

    /// Sends `BEGIN`, the additions and `ending` in one write.
    pub async fn pipeline(&mut self, additions: &[(Account, i64)], ending: &str) -> Replies {
        let additions = additions.iter().map(|&(to, sum)| self.addition(to, sum));
        let begin = ["BEGIN".into()].into_iter();
        let requests = Vec::from_iter(begin.chain(additions).chain([ending.into()]));
        self.client.send(&requests, Protocol::Prepared).await
    }

    /// Alice's and Bob's, read both by key and by a scan, which must agree.
    pub async fn balances(&mut self) -> [i64; 2] {
        let mut balances = [0; 2];
        for (account, name) in [(Alice, "alice"), (Bob, "bob")] {
            let by_key = format!("SELECT balance FROM accounts WHERE id = {name}");
            let by_scan = format!("SELECT balance FROM accounts WHERE id + 0 = {name}");
            let found = self.run(&by_key).await.unwrap();
            assert_eq!(self.run(&by_scan).await.unwrap(), found);
            balances[account as usize] = found.integers()[0][0];
        }
        balances
    }

    fn addition(&self, account: Account, amount: i64) -> Request {
        Request::new(ADD, [amount, self.ids[account as usize]])
    }
}

/// The SQLSTATE of something that must have failed.
#[track_caller]
pub fn state(result: Result<Reply, Failure>) -> String {
    result.unwrap_err().state().unwrap().to_owned()
}
