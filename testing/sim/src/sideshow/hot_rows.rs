//! Rows that many add to, in turn or side by side, judged by their books and as locks.
//!
//! Every change to an account's `balance` or `visits` goes with an entry, so in every view, a
//! transaction's own included, they equal the sums of its entries. `balance` may be reservable.
//! `visits` never is, so adding to it is a lock. A visitor who looks about must see all earlier
//! visitors, no later one may commit first, and the tickets that they draw must be in their order.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Protocol, Request};

pub const HOT_ROWS: Bill = Bill {
    name: "hot-rows",
    catches: &[
        "draw-ahead-of-the-lock",
        "hide-own-additions",
        "overwrite-what-was-added-unseen",
        "reserve-any-column",
        "rewind-no-addition",
    ],
    make: HotRows::draw,
};

const OPENING_BALANCE: i64 = 10;
const MAX_STEPS: u64 = 4;
const LEVELS: [&str; 4] = [
    "READ COMMITTED",
    "READ COMMITTED",
    "REPEATABLE READ",
    "SERIALIZABLE",
];
const OVERDRAFT: &str = "23514";

struct HotRows {
    accounts: u64,
    is_reservable: bool,
    /// The chance that a turn is a visit.
    visiting: f64,
    /// Numbers the entries, and orders what clients see.
    counter: Cell<i64>,
    visits: RefCell<Vec<Visit>>,
    audits: RefCell<Vec<Books>>,
    /// For each acknowledged visit that drew a ticket: its account, its place there, and the ticket.
    tickets: RefCell<BTreeSet<(u64, i64, i64)>>,
}

/// One that has got as far as asking to commit.
#[derive(Debug)]
struct Visit {
    entry: i64,
    account: u64,
    let_in: i64,
    asked_to_commit: i64,
    books: Option<Books>,
}

/// One view of an account.
#[derive(Debug)]
struct Books {
    balance: i64,
    /// The entries of its visits.
    visitors: BTreeSet<i64>,
}

async fn execute(stage: &mut Stage<'_>, sql: &str) -> Result<Vec<Vec<i64>>, Failure> {
    match stage.client.execute(sql).await {
        Err(failure) if failure.state() == Some(OVERDRAFT) => Err(Failure::Disconnected),
        outcome => Ok(outcome?.integers()),
    }
}

/// Now and then for long enough that a fault comes and goes.
async fn linger(stage: &Stage<'_>) {
    let pause = match stage.random.chance(0.03) {
        true => 1500,
        false => stage.random.pick(&[0, 0, 2, 8]),
    };
    stage.host.sleep(Duration::from_millis(pause)).await;
}

/// Reads an account and its entries at one snapshot, and checks that they agree.
async fn books(stage: &mut Stage<'_>, account: u64) -> Result<Books, Halt> {
    let blur = stage.random.pick(&["", " + 0"]);
    let sql = format!(
        "SELECT 0, balance - {OPENING_BALANCE}, visits FROM hot WHERE id{blur} = {account}
         UNION ALL SELECT id, amount, visits FROM hot_entries WHERE account = {account} ORDER BY 1"
    );
    let rows = execute(stage, &sql).await?;
    let sum = |column: usize| rows[1..].iter().map(|row| row[column]).sum();
    demand(rows[0] == [0, sum(1), sum(2)], || {
        format!("account {account} is not the sum of its entries: {rows:?}")
    })?;
    let visitors = rows[1..].iter().filter(|row| row[2] > 0);
    Ok(Books {
        balance: OPENING_BALANCE + rows[0][1],
        visitors: visitors.map(|row| row[0]).collect(),
    })
}

impl HotRows {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            accounts: random.pick(&[1, 1, 2]),
            is_reservable: random.chance(0.7),
            visiting: random.pick(&[0.1, 0.5, 0.9]),
            counter: Cell::default(),
            visits: RefCell::default(),
            audits: RefCell::default(),
            tickets: RefCell::default(),
        })
    }

    fn next_number(&self) -> i64 {
        self.counter.update(|number| number + 1);
        self.counter.get()
    }

    /// An account, an amount, and the statement that enters it in the books.
    fn draw_payment(&self, random: &Random) -> (u64, i64, String) {
        let (account, amount) = (random.within(1..=self.accounts), random.within(0..=16));
        let (entry, amount) = (self.next_number(), amount as i64 - 9);
        let insert = format!("INSERT INTO hot_entries VALUES ({entry}, {account}, {amount}, 0)");
        (account, amount, insert)
    }

    async fn visit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, entry) = (stage.random, self.next_number());
        let account = random.within(1..=self.accounts);
        let insert = format!("INSERT INTO hot_entries VALUES ({entry}, {account}, 0, 1)");
        let (enters_first, mut seen) = (random.chance(0.5), None);
        execute(stage, "BEGIN ISOLATION LEVEL READ COMMITTED").await?;
        if enters_first {
            execute(stage, &insert).await?;
        }
        let add = format!("UPDATE hot SET visits = visits + 1 WHERE id = {account}");
        execute(stage, &add).await?;
        let let_in = self.next_number();
        linger(stage).await;
        if !enters_first {
            execute(stage, &insert).await?;
        }
        if random.chance(0.3) {
            seen = Some(books(stage, account).await?);
        }
        self.visits.borrow_mut().push(Visit {
            entry,
            account,
            let_in,
            asked_to_commit: self.next_number(),
            books: seen,
        });
        execute(stage, random.pick(&["COMMIT", "COMMIT", "ROLLBACK"])).await?;
        Ok(())
    }

    /// A visit that learns its place, and then draws a number. It may be sent whole.
    async fn draw_a_ticket(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, entry) = (stage.random, self.next_number());
        let account = random.within(1..=self.accounts);
        let requests = [
            &format!("BEGIN ISOLATION LEVEL {}", random.pick(&LEVELS)),
            &format!("UPDATE hot SET visits = visits + 1 WHERE id = {account} RETURNING visits"),
            "INSERT INTO hot_tickets DEFAULT VALUES RETURNING id",
            &format!("INSERT INTO hot_entries VALUES ({entry}, {account}, 0, 1)"),
            "COMMIT",
        ]
        .map(Request::from);
        let mut numbers = Vec::new();
        for batch in requests.chunks(random.pick(&[1, requests.len()])) {
            let replies = stage.client.send(batch, Protocol::Simple).await;
            numbers.extend(
                replies
                    .succeeded
                    .iter()
                    .flat_map(|it| it.integers().concat()),
            );
            replies.last()?;
        }
        (self.tickets.borrow_mut()).insert((account, numbers[0], numbers[1]));
        Ok(())
    }

    /// A locked row agrees with entries that are read later: by the snapshot, whatever becomes of the
    /// lock, or at READ COMMITTED by the lock, if the commit shows that it was never lost.
    async fn audit_under_a_lock(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let level = stage.random.pick(&LEVELS);
        let account = stage.random.within(1..=self.accounts);
        execute(stage, &format!("BEGIN ISOLATION LEVEL {level}")).await?;
        let columns = format!("balance - {OPENING_BALANCE}, visits");
        let lock = format!("SELECT {columns} FROM hot WHERE id = {account} FOR UPDATE");
        let row = execute(stage, &lock).await?;
        linger(stage).await;
        let sums = format!(
            "SELECT coalesce(sum(amount), 0), coalesce(sum(visits), 0) FROM hot_entries
             WHERE account = {account}"
        );
        let sums = execute(stage, &sums).await?;
        if level == LEVELS[0] || row == sums {
            execute(stage, "COMMIT").await?;
        }
        demand(row == sums, || {
            format!("at {level}, account {account} was locked as {row:?} beside {sums:?}")
        })
    }

    async fn pay_whole(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (account, amount, insert) = self.draw_payment(stage.random);
        let add = format!("UPDATE hot SET balance = balance + {amount} WHERE id = {account}");
        execute(stage, &format!("{add}; {insert}")).await?;
        Ok(())
    }

    async fn pay_in_steps(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, mut has_savepoint) = (stage.random, false);
        let level = random.pick(&LEVELS);
        execute(stage, &format!("BEGIN ISOLATION LEVEL {level}")).await?;
        for _ in 0..random.within(1..=MAX_STEPS) {
            let (account, amount, insert) = self.draw_payment(random);
            let mut balance = "balance".to_owned();
            if random.chance(0.15) {
                // Above READ COMMITTED, a lost update is a conflict even without the lock.
                let needs_lock = level == LEVELS[0] || random.chance(0.5);
                let lock = if needs_lock { "FOR UPDATE" } else { "" };
                let read = format!("SELECT balance FROM hot WHERE id = {account} {lock}");
                balance = execute(stage, &read).await?[0][0].to_string();
            }
            execute(stage, &insert).await?;
            let set = format!("UPDATE hot SET balance = {balance} + {amount} WHERE id = {account}");
            execute(stage, &set).await?;
            linger(stage).await;
            if random.chance(0.3) {
                let is_rollback = has_savepoint && random.chance(0.7);
                let sql = ["SAVEPOINT s", "ROLLBACK TO s"][usize::from(is_rollback)];
                has_savepoint = true;
                execute(stage, sql).await?;
            }
            if random.chance(0.2) {
                books(stage, account).await?;
            }
        }
        execute(stage, random.pick(&["COMMIT", "COMMIT", "ROLLBACK"])).await?;
        Ok(())
    }

    async fn audit(&self, stage: &mut Stage<'_>, account: u64) -> Result<BTreeSet<i64>, Halt> {
        let books = books(stage, account).await?;
        demand(books.balance >= 0, || format!("overdrawn: {books:?}"))?;
        let visitors = books.visitors.clone();
        self.audits.borrow_mut().push(books);
        Ok(visitors)
    }

    /// Whether `second`, which was let in later than `first`, waited as it should. Both committed.
    fn follows(&self, second: &Visit, first: &Visit) -> bool {
        let shows = |books: &Books, visit: &Visit| books.visitors.contains(&visit.entry);
        let is_in_order = |it: &Books| !shows(it, second) || shows(it, first);
        second.let_in > first.asked_to_commit
            && second.books.iter().all(|books| shows(books, first))
            && self.audits.borrow().iter().all(is_in_order)
    }
}

#[async_trait(?Send)]
impl Sideshow for HotRows {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (accounts, is_reservable) = (self.accounts, self.is_reservable);
        let tables = format!(
            "CREATE TABLE hot (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), visits int);
             ALTER TABLE hot ALTER balance SET (reservable = {is_reservable});
             CREATE TABLE hot_entries (id int PRIMARY KEY, account int, amount bigint, visits int);
             CREATE TABLE hot_tickets (id serial PRIMARY KEY);
             INSERT INTO hot SELECT generate_series(1, {accounts}), {OPENING_BALANCE}, 0"
        );
        execute(stage, &tables).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let random = stage.random;
        if random.chance(self.visiting) {
            match random.chance(0.4) {
                true => self.draw_a_ticket(stage).await?,
                false => self.visit(stage).await?,
            }
        } else if random.chance(0.15) {
            self.audit_under_a_lock(stage).await?;
        } else if random.chance(0.2) {
            self.pay_whole(stage).await?;
        } else {
            self.pay_in_steps(stage).await?;
        }
        if random.chance(0.3) {
            self.audit(stage, random.within(1..=self.accounts)).await?;
        }
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        // Nobody is left holding anything.
        execute(stage, "SELECT id FROM hot FOR UPDATE").await?;
        let tickets = Vec::from_iter(self.tickets.borrow().iter().copied());
        for pair in tickets.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            demand(pair[0].1 < pair[1].1 && pair[0].2 < pair[1].2, || {
                format!("tickets were drawn out of their lock's order: {pair:?}")
            })?;
        }
        for account in 1..=self.accounts {
            let (visitors, visits) = (self.audit(stage, account).await?, self.visits.borrow());
            let has_committed = |it: &&Visit| it.account == account && visitors.contains(&it.entry);
            for first in visits.iter().filter(has_committed) {
                let later = visits.iter().filter(|it| it.let_in > first.let_in);
                for second in later.filter(has_committed) {
                    demand(self.follows(second, first), || {
                        format!("{second:?} did not wait for {first:?}")
                    })?;
                }
            }
        }
        Ok(())
    }
}
