//! What the clients have sent and been shown, and the rules that it must obey.
//!
//! A wallet's *version* counts the payments that have touched it. Each version has one balance, is
//! made by one payment, and once anybody knows of it, nobody who starts later is shown an older one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use base::Signal;
use simhost::Random;

use crate::client::Reply;
use crate::sideshow::{Halt, Stage, demand};

/// No run is long enough for small payments to empty a wallet that opens with this much.
const AMPLE: i64 = 100_000;
const MAX_SMALL_AMOUNT: u64 = 20;
const FORTUNE_CHANCE: f64 = 0.08;
const RESERVABLE_CHANCE: f64 = 0.2;
const INDEX_CHANCE: f64 = 0.25;
const REPEAT_CHANCE: f64 = 0.2;
/// A repeat is of one of the last few payments, which may well be in flight.
const MAX_REPEAT_AGE: usize = 4;

pub const INDEX: &str = "CREATE INDEX IF NOT EXISTS by_balance ON wallets (balance)";
pub const CHECK_INDEXES: &str = "SELECT ledgerline.check_index(indexrelid) FROM pg_index \
                                 WHERE indrelid = 'wallets'::regclass AND indisvalid";
const TABLES: [&str; 3] = [
    "CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), \
     version bigint NOT NULL)",
    "CREATE TABLE payments (id bigint PRIMARY KEY, payer bigint, payee bigint, amount bigint)",
    "CREATE TABLE legs (id bigserial PRIMARY KEY, payment bigint REFERENCES payments, \
     wallet bigint REFERENCES wallets, amount bigint)",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub balance: i64,
    pub version: i64,
}

impl Row {
    pub fn of(reply: &Reply) -> Result<Self, Halt> {
        let integers = reply.integers().concat();
        demand(integers.len() == 2, || format!("{reply:?} is no wallet"))?;
        let (balance, version) = (integers[0], integers[1]);
        Ok(Self { balance, version })
    }

    pub fn after(self, change: i64) -> Self {
        let (balance, version) = (self.balance + change, self.version + 1);
        Self { balance, version }
    }

    pub fn before(self, change: i64) -> Self {
        let (balance, version) = (self.balance - change, self.version - 1);
        Self { balance, version }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Payment {
    pub id: i64,
    payer: i64,
    payee: i64,
    amount: i64,
    /// Whether it also writes two rows of `legs`.
    pub is_itemised: bool,
}

impl Payment {
    pub fn row(self) -> [i64; 4] {
        [self.id, self.payer, self.payee, self.amount]
    }

    /// Each wallet and what is added to it, in id order.
    pub fn legs(self) -> [[i64; 2]; 2] {
        let mut legs = [[self.payer, -self.amount], [self.payee, self.amount]];
        legs.sort_unstable();
        legs
    }
}

/// The newest version of each wallet that anybody knew of at some moment.
pub type Known = BTreeMap<i64, i64>;

pub struct Books {
    wallets: i64,
    opening: i64,
    pages: RefCell<Pages>,
    /// Is notified of each acknowledged payment.
    pub paid: Signal,
}

#[derive(Default)]
struct Pages {
    /// By id.
    payments: Vec<Payment>,
    /// By payment: how many attempts have asked to commit, and have not been refused.
    chances: BTreeMap<i64, u32>,
    acknowledged: BTreeSet<i64>,
    /// The payments that some attempt was told had been made already.
    found_taken: BTreeSet<i64>,
    known: Known,
    /// By wallet and version.
    balances: BTreeMap<(i64, i64), i64>,
    makers: BTreeMap<(i64, i64), i64>,
    /// The rows of `legs` whose ids were returned.
    legs: Vec<Vec<i64>>,
}

impl Books {
    pub fn draw(random: &Random) -> Self {
        Self {
            wallets: random.pick(&[3, 4, 6]),
            opening: random.pick(&[AMPLE, AMPLE, 30]),
            pages: RefCell::default(),
            paid: Signal::default(),
        }
    }

    pub fn wallets(&self) -> RangeInclusive<i64> {
        1..=self.wallets
    }

    pub fn any_wallet(&self, random: &Random) -> i64 {
        random.within(1..=self.wallets as u64) as i64
    }

    pub fn total(&self) -> i64 {
        self.wallets * self.opening
    }

    pub fn known(&self) -> Known {
        self.pages.borrow().known.clone()
    }

    pub fn next_id(&self) -> i64 {
        self.pages.borrow().payments.len() as i64
    }

    pub fn acknowledged(&self) -> usize {
        self.pages.borrow().acknowledged.len()
    }

    pub async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for table in TABLES {
            stage.client.execute(table).await?;
        }
        if stage.random.chance(INDEX_CHANCE) {
            stage.client.execute(INDEX).await?;
        }
        if stage.random.chance(RESERVABLE_CHANCE) {
            for column in ["balance", "version"] {
                let declare = format!("ALTER TABLE wallets ALTER {column} SET (reservable = true)");
                stage.client.execute(&declare).await?;
            }
        }
        for wallet in self.wallets() {
            let insert = format!("INSERT INTO wallets VALUES ({wallet}, {}, 0)", self.opening);
            stage.client.execute(&insert).await?;
            let pages = &mut self.pages.borrow_mut();
            pages.known.insert(wallet, 0);
            pages.balances.insert((wallet, 0), self.opening);
        }
        Ok(())
    }

    /// A new payment, or one that has been sent before.
    pub fn next_payment(&self, random: &Random) -> Payment {
        let payments = &mut self.pages.borrow_mut().payments;
        if !payments.is_empty() && random.chance(REPEAT_CHANCE) {
            return random.pick(&payments[payments.len().saturating_sub(MAX_REPEAT_AGE)..]);
        }
        let payer = self.any_wallet(random);
        let step = random.below(self.wallets as usize - 1) as i64;
        let payment = Payment {
            id: payments.len() as i64,
            payer,
            payee: 1 + (payer + step) % self.wallets,
            amount: match random.chance(FORTUNE_CHANCE) {
                true => self.total() + 1,
                false => random.within(1..=MAX_SMALL_AMOUNT) as i64,
            },
            is_itemised: random.chance(0.12),
        };
        payments.push(payment);
        payment
    }

    /// Takes a committed row, from a snapshot that was asked for when `known` was known.
    pub fn observe(&self, wallet: i64, row: Row, known: &Known) -> Result<(), Halt> {
        let Row { balance, version } = row;
        demand(version >= known[&wallet] && balance >= 0, || {
            format!("wallet {wallet} was shown as {row:?}, when these were known: {known:?}")
        })?;
        let pages = &mut self.pages.borrow_mut();
        (pages.known.entry(wallet)).and_modify(|newest| *newest = version.max(*newest));
        let earlier = *pages.balances.entry((wallet, version)).or_insert(balance);
        demand(earlier == balance, || {
            format!("wallet {wallet} was shown as {row:?}, and with {earlier} at that version")
        })
    }

    pub fn note_commit_asked(&self, payment: Payment) {
        *(self.pages.borrow_mut().chances.entry(payment.id)).or_default() += 1;
    }

    pub fn note_commit_refused(&self, payment: Payment) {
        *(self.pages.borrow_mut().chances.entry(payment.id)).or_default() -= 1;
    }

    pub fn note_taken(&self, payment: Payment) {
        self.pages.borrow_mut().found_taken.insert(payment.id);
    }

    pub fn note_declined(&self, payment: Payment) -> Result<(), Halt> {
        let is_covered = self.opening == AMPLE && payment.amount <= MAX_SMALL_AMOUNT as i64;
        demand(!is_covered, || format!("{payment:?} was declined"))
    }

    pub fn note_legs(&self, payment: Payment, ids: &[i64]) {
        let rows = ids.iter().zip(payment.legs());
        let rows = rows.map(|(id, [wallet, amount])| vec![*id, payment.id, wallet, amount]);
        self.pages.borrow_mut().legs.extend(rows);
    }

    /// Takes an acknowledged payment, with the rows that it was told that it had left.
    pub fn note_paid(
        &self,
        payment: Payment,
        left: [Option<Row>; 2],
        known: &Known,
    ) -> Result<(), Halt> {
        let is_first = self.pages.borrow_mut().acknowledged.insert(payment.id);
        demand(is_first, || format!("{payment:?} was acknowledged twice"))?;
        for ([wallet, _], row) in payment.legs().into_iter().zip(left) {
            let Some(row) = row else {
                let newest = &mut self.pages.borrow_mut().known;
                (newest.entry(wallet)).and_modify(|it| *it = (known[&wallet] + 1).max(*it));
                continue;
            };
            self.observe(wallet, row, known)?;
            let makers = &mut self.pages.borrow_mut().makers;
            let rival = makers.insert((wallet, row.version), payment.id);
            demand(rival.is_none(), || {
                format!("{payment:?} and {rival:?} both left wallet {wallet} as {row:?}")
            })?;
        }
        self.paid.notify();
        Ok(())
    }

    /// Holds one snapshot of the three tables against all that has been noted.
    pub async fn close(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (client, known) = (&mut stage.client, self.known());
        client.execute(CHECK_INDEXES).await?;
        client.execute("BEGIN").await?;
        let mut read = async |sql| client.execute(sql).await.map(|reply| reply.integers());
        let wallets = read("SELECT * FROM wallets ORDER BY id").await?;
        let payments = read("SELECT * FROM payments").await?;
        let legs = read("SELECT * FROM legs").await?;
        read("COMMIT").await?;

        let made = self.check_payments(&payments)?;
        self.check_legs(&made, &legs)?;
        for wallet in self.wallets() {
            let (balance, version) = (self.opening, 0);
            let changes = (made.iter().flat_map(|it| it.legs())).filter(|[of, _]| *of == wallet);
            let right = changes.fold(Row { balance, version }, |row, [_, by]| row.after(by));
            let is_right = wallets.contains(&vec![wallet, right.balance, right.version]);
            demand(is_right, || {
                format!("by its payments wallet {wallet} is {right:?}, but they are {wallets:?}")
            })?;
            self.observe(wallet, right, &known)?;
        }
        Ok(())
    }

    /// Returns the payments that were made.
    fn check_payments(&self, rows: &[Vec<i64>]) -> Result<Vec<Payment>, Halt> {
        let (pages, mut made) = (self.pages.borrow(), Vec::new());
        for payment @ Payment { id, .. } in &pages.payments {
            if rows.contains(&payment.row().to_vec()) {
                let had_a_chance = pages.chances.get(id).is_some_and(|it| *it > 0);
                demand(had_a_chance, || {
                    format!("{payment:?} was made, though refused")
                })?;
                made.push(*payment);
            } else {
                let is_due = pages.acknowledged.contains(id) || pages.found_taken.contains(id);
                demand(!is_due, || format!("{payment:?} is missing"))?;
            }
        }
        demand(made.len() == rows.len(), || {
            format!("not all were sent: {rows:?}")
        })?;
        Ok(made)
    }

    fn check_legs(&self, made: &[Payment], rows: &[Vec<i64>]) -> Result<(), Halt> {
        let legs = |it: &Payment| it.legs().map(|[wallet, by]| vec![it.id, wallet, by]);
        let right = Vec::from_iter(made.iter().filter(|it| it.is_itemised).flat_map(legs));
        let mut found = Vec::from_iter(rows.iter().map(|row| row[1..].to_vec()));
        found.sort_unstable();
        demand(found == right, || {
            format!("the legs are {found:?}, not {right:?}")
        })?;
        let returned = &self.pages.borrow().legs;
        let missing = returned.iter().find(|row| !rows.contains(row));
        demand(missing.is_none(), || {
            format!("the leg {missing:?} was returned, but is missing")
        })
    }
}
