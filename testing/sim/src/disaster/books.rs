//! The load of a disaster, and what is demanded of it afterwards.
//!
//! Every transaction draws a number, moves money, and records the move under that number. Some hold
//! locks, some are additions sent whole, and some are large enough to spill.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use node::{Discard, Fate, Loss};
use simhost::Random;

use crate::check::Violation;
use crate::client::{Client, Failure, Protocol, Request};
use crate::cluster::Cluster;

const ACCOUNTS: i64 = 24;
const CLIENTS: usize = 4;
const RUSHING_CLIENTS: usize = 12;
const RUSHED_ACCOUNT: i64 = ACCOUNTS - 1;
/// Stands for all the accounts, as the payer of a move in which each pays one.
const EVERYONE: i64 = -1;
/// How many commits show that the cluster serves again.
const SOME_COMMITS: usize = 12;
/// Further than any sequence leaps.
const JUMP: i64 = 1 << 30;
const TABLES: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
    CREATE TABLE moves (number bigint PRIMARY KEY, payer bigint, payee bigint, amount bigint);
    CREATE INDEX payees ON moves (payee);
    CREATE SEQUENCE numbers";

/// The commits that a disaster may have cost.
#[derive(Clone, Copy)]
pub struct Excuses {
    pub loss: Option<Loss>,
    /// A commit that was acknowledged after this may be lost, if it is lost whole.
    pub unwitnessed_since: Option<Duration>,
}

/// A move that a client was told had committed.
struct Receipt {
    number: i64,
    /// `None` if the connection ended before the client could ask.
    commit: Option<Timestamp>,
    told_at: Duration,
    is_after_recovery: bool,
}

#[derive(Clone)]
pub struct Books(Rc<State>);

struct State {
    cluster: Cluster,
    random: Random,
    /// Whether the sequence may be set far ahead, which only the oracle's log then witnesses.
    may_jump: bool,
    is_resting: Cell<bool>,
    is_recovered: Cell<bool>,
    receipts: RefCell<Vec<Receipt>>,
    /// Each number, and when it was given.
    drawn: RefCell<BTreeMap<i64, Duration>>,
    /// The first thing that a client has seen to be wrong.
    wrong: RefCell<Option<String>>,
}

impl Books {
    /// Makes the tables on a healthy cluster, and starts the load.
    pub async fn open(cluster: &Cluster, random: Random, may_jump: bool) -> Self {
        const HEALTHY: &str = "a healthy cluster serves";
        let mut client = cluster.connect(0).await.expect(HEALTHY);
        let fill = format!("INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS} - 1), 0");
        for sql in [TABLES, &fill] {
            client.execute(sql).await.expect(HEALTHY);
        }
        let state = Rc::new(State {
            cluster: cluster.clone(),
            random,
            may_jump,
            is_resting: Cell::default(),
            is_recovered: Cell::default(),
            receipts: RefCell::default(),
            drawn: RefCell::default(),
            wrong: RefCell::default(),
        });
        (0..CLIENTS).for_each(|place| cluster.host().spawn(state.clone().serve(place)));
        Self(state)
    }

    /// Adds clients that pay one account as fast as they can, each move sent whole.
    pub fn rush_for(&self, span: Duration) {
        let host = self.0.cluster.host();
        for place in 0..RUSHING_CLIENTS {
            let (state, clock) = (self.0.clone(), host.clone());
            host.spawn(async move { drop(clock.timeout(span, state.rush(place)).await) });
        }
    }

    pub fn rest(&self, is_resting: bool) {
        self.0.is_resting.set(is_resting);
    }

    /// Lets the numbers that were given after `moment` be given again.
    pub fn forget_draws_since(&self, moment: Duration) {
        self.0.drawn.borrow_mut().retain(|_, at| *at < moment);
    }

    /// Demands further commits, and then stops the load.
    pub async fn close(&self) {
        self.0.is_recovered.set(true);
        let count = || {
            (self.0.receipts.borrow().iter())
                .filter(|it| it.is_after_recovery)
                .count()
        };
        while count() < SOME_COMMITS {
            self.0.cluster.host().sleep(Duration::from_millis(50)).await;
        }
        self.rest(true);
    }

    /// For a cluster that has gone back to before the tables were made: demands that their names are free,
    /// and that no client was given a wrong answer while they lasted.
    pub async fn check_gone(&self) -> Result<(), Violation> {
        self.rest(true);
        if let Some(wrong) = self.0.wrong.take() {
            return Err(Violation(wrong));
        }
        loop {
            let making = async { self.0.cluster.connect(0).await?.execute(TABLES).await };
            match making.await {
                Ok(_) => return Ok(()),
                Err(failure) if failure.state() == Some("42P07") => {
                    return Err(Violation(format!("a discarded table is left: {failure}")));
                }
                Err(_) => self.0.cluster.host().sleep(Duration::from_millis(50)).await,
            }
        }
    }

    /// Returns how many moves there are.
    pub async fn judge(&self, excuses: Excuses, discards: &[Discard]) -> Result<usize, Violation> {
        let receipts = self.0.receipts.take();
        let (balances, moves) = loop {
            match self.0.read().await {
                Ok(found) => break found,
                Err(failure) if failure.state() == Some("XX002") => {
                    return Err(Violation(format!("an index is torn: {failure:?}")));
                }
                Err(failure) if failure.state() == Some("XX001") => {
                    return Err(Violation(format!("a balance is lost: {failure:?}")));
                }
                Err(failure) => {
                    tracing::info!(?failure, "the books cannot be read yet");
                    self.0.cluster.host().sleep(Duration::from_millis(50)).await;
                }
            }
        };
        if let Some(wrong) = self.0.wrong.take() {
            return Err(Violation(wrong));
        }
        check_balances(&balances, &moves)?;
        let numbers = BTreeSet::from_iter(moves.iter().map(|it| it[0]));
        for receipt in &receipts {
            check_fate(receipt, numbers.contains(&receipt.number), excuses)?;
        }
        check_discards(discards, &numbers, &receipts, excuses.loss)?;
        Ok(moves.len())
    }
}

fn check_balances(balances: &[Vec<i64>], moves: &[Vec<i64>]) -> Result<(), Violation> {
    let mut due = BTreeMap::from_iter((0..ACCOUNTS).map(|id| (id, 0)));
    for row in moves {
        let (payer, payee, amount) = (row[1], row[2], row[3]);
        let payers = (0..ACCOUNTS).filter(|id| payer == EVERYONE || *id == payer);
        for payer in payers {
            *due.entry(payer).or_default() -= amount;
            *due.entry(payee).or_default() += amount;
        }
    }
    let found = BTreeMap::from_iter(balances.iter().map(|it| (it[0], it[1])));
    match found == due {
        true => Ok(()),
        false => Err(Violation(format!(
            "the balances are {found:?}, and the moves make {due:?}"
        ))),
    }
}

fn check_fate(receipt: &Receipt, is_kept: bool, excuses: Excuses) -> Result<(), Violation> {
    let is_unwitnessed = (excuses.unwitnessed_since).is_some_and(|it| receipt.told_at >= it);
    let is_right = match (excuses.loss, receipt.commit) {
        _ if receipt.is_after_recovery => is_kept,
        (Some(Loss::After(_)), None) => true,
        (Some(Loss::After(cut)), Some(commit)) if commit <= cut => is_kept,
        // It may have been made between the end of the recovery and the word of that.
        (Some(Loss::After(_)), Some(_)) => true,
        _ => is_kept || is_unwitnessed,
    };
    let (number, commit, loss) = (receipt.number, receipt.commit, excuses.loss);
    let wrong = || format!("move {number} committed at {commit:?} and is lost, with {loss:?}");
    is_right.then_some(()).ok_or_else(|| Violation(wrong()))
}

/// Whatever is listed as discarded must be later than the cut, and gone. But a coordinator may run a
/// transaction again that had not been decided, which then commits after the recovery.
fn check_discards(
    discards: &[Discard],
    kept: &BTreeSet<i64>,
    receipts: &[Receipt],
    loss: Option<Loss>,
) -> Result<(), Violation> {
    let Some(Loss::After(cut)) = loss else {
        return Ok(());
    };
    let is_early = |number| {
        (receipts.iter()).any(|it| it.number == number && it.commit.is_some_and(|at| at <= cut))
    };
    for discard in discards {
        let may_run_again = matches!(discard.fate, Fate::Unfinished(_));
        let row = (discard.after.iter()).flat_map(|it| types::row::decode(it));
        let is_kept = row.into_iter().any(|values| match values[..] {
            [types::Value::Integer(number), _, _, _] => {
                kept.contains(&number) && (!may_run_again || is_early(number))
            }
            _ => false,
        });
        if is_kept || matches!(discard.fate, Fate::Committed(at) if at <= cut) {
            return Err(Violation(format!(
                "{discard:?} is listed, with a cut at {cut}"
            )));
        }
    }
    Ok(())
}

impl State {
    async fn serve(self: Rc<Self>, place: usize) {
        let (host, mut connection) = (self.cluster.host(), None);
        loop {
            let pause = self.random.span(Duration::ZERO..=Duration::from_millis(60));
            host.sleep(pause).await;
            if self.is_resting.get() {
                continue;
            }
            if connection.is_none() {
                let coordinator = place % self.cluster.coordinators.len();
                connection = self.cluster.connect(coordinator).await.ok();
            }
            let Some(client) = &mut connection else {
                continue;
            };
            let outcome = (host.timeout(Duration::from_secs(12), self.act(client, place))).await;
            if !matches!(outcome, Ok(Ok(()))) {
                tracing::debug!(?outcome, "a client fails");
                connection = None;
            }
        }
    }

    async fn rush(&self, place: usize) -> Result<(), Failure> {
        let coordinator = place % self.cluster.coordinators.len();
        let mut client = self.cluster.connect(coordinator).await?;
        loop {
            self.move_money(&mut client, Some(RUSHED_ACCOUNT)).await?;
        }
    }

    async fn act(&self, client: &mut Client, place: usize) -> Result<(), Failure> {
        match self.random.below(20) {
            0 | 1 => {
                let total = client.integer("SELECT sum(balance) FROM accounts").await?;
                self.expect(total == 0, || format!("an audit found {total}"));
                Ok(())
            }
            // Only one client does, so the sequence is never set back.
            2..5 if place == 0 && self.may_jump => {
                let jump = format!("SELECT setval('numbers', nextval('numbers') + {JUMP})");
                client.execute(&jump).await.map(drop)
            }
            _ => self.move_money(client, None).await,
        }
    }

    /// A move to a given `payee` is a plain one, and is sent whole.
    async fn move_money(&self, client: &mut Client, payee: Option<i64>) -> Result<(), Failure> {
        let is_after_recovery = self.is_recovered.get();
        let asked_at = self.cluster.host().now().since_start;
        let number = client.integer("SELECT nextval('numbers')").await?;
        let is_in_order = (self.drawn.borrow().range(number + 1..)).all(|(_, at)| *at >= asked_at);
        self.expect(is_in_order, || {
            format!("the sequence went back to {number}")
        });
        let now = self.cluster.host().now().since_start;
        let is_new = self.drawn.borrow_mut().insert(number, now).is_none();
        self.expect(is_new, || format!("the number {number} was given twice"));
        let requests = self.draw_move(number, payee);
        if payee.is_some() || self.random.chance(0.6) {
            client.send(&requests, Protocol::Prepared).await.last()?;
        } else {
            for request in &requests {
                client.execute(&request.inlined()).await?;
            }
        }
        let told_at = self.cluster.host().now().since_start;
        let commit = client
            .integer("SELECT ledgerline.last_commit_timestamp()")
            .await;
        self.receipts.borrow_mut().push(Receipt {
            number,
            commit: commit.as_ref().ok().map(|it| Timestamp(*it as u64)),
            told_at,
            is_after_recovery,
        });
        commit.map(drop)
    }

    fn draw_move(&self, number: i64, given_payee: Option<i64>) -> Vec<Request> {
        const ADD: &str = "UPDATE accounts SET balance = balance + $2 WHERE id = $1";
        // A few accounts are hot, so that additions meet.
        let account = || self.random.below(self.random.pick(&[3, ACCOUNTS as usize])) as i64;
        let (mut payer, payee, amount) = (account(), account(), self.random.within(1..=9) as i64);
        let payee = given_payee.unwrap_or(payee);
        let mut changes = [(payer, -amount), (payee, amount)];
        changes.sort_unstable();
        let mut changes = changes.map(|(id, amount)| Request::new(ADD, [id, amount]));
        if given_payee.is_none() && self.random.chance(0.08) {
            payer = EVERYONE;
            let levy = Request::new("UPDATE accounts SET balance = balance - $1", [amount]);
            changes = [levy, Request::new(ADD, [payee, amount * ACCOUNTS])];
        }
        let record = "INSERT INTO moves VALUES ($1, $2, $3, $4)";
        let ending = [
            Request::new(record, [number, payer, payee, amount]),
            Request::new("COMMIT", []),
        ];
        [&[Request::new("BEGIN", [])][..], &changes, &ending].concat()
    }

    async fn read(&self) -> Result<(Vec<Vec<i64>>, Vec<Vec<i64>>), Failure> {
        let mut client = self.cluster.connect(0).await?;
        client
            .execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            .await?;
        let balances = client.execute("SELECT * FROM accounts").await?.integers();
        let moves = client.execute("SELECT * FROM moves").await?.integers();
        client
            .execute("SELECT ledgerline.check_index('payees')")
            .await?;
        Ok((balances, moves))
    }

    fn expect(&self, holds: bool, wrong: impl FnOnce() -> String) {
        if !holds {
            self.wrong.borrow_mut().get_or_insert_with(wrong);
        }
    }
}
