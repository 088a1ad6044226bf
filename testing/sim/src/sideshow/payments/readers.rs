//! Clients that change no balance, and check what they are shown.

use std::collections::BTreeMap;
use std::time::Duration;

use super::books::{Known, Row};
use super::{LOCK, Payments, READ, READ_COMMITTED};
use crate::sideshow::{Halt, Stage, demand};

const MAX_LONE_READS: u64 = 4;
const MAX_GLANCES: u64 = 3;
/// Long enough for a shard to change its leader, and so to lose its locks.
const DAWDLE: Duration = Duration::from_millis(1500);
const DAWDLE_CHANCE: f64 = 0.05;
const MAX_WATCH: Duration = Duration::from_secs(3);
const LONGEST_WAIT: Duration = Duration::from_millis(300);

const TOUCH: &str = "UPDATE wallets SET version = version WHERE id = $1 RETURNING balance, version";
const TOUCH_IF_NEWER: &str = "UPDATE wallets SET version = version WHERE id = $1 AND version > $2";
const SCAN: &str = "SELECT balance, version FROM wallets WHERE id + 0 = $1";
const PROBES: [&str; 3] = [
    "SELECT id FROM payments WHERE id = $1",
    "SELECT id FROM payments WHERE id = $1 FOR UPDATE",
    "UPDATE payments SET amount = amount WHERE id = $1",
];

/// All that one transaction at the default level has been shown.
#[derive(Debug, Default)]
struct Survey {
    rows: BTreeMap<i64, Row>,
    /// A wallet, a version, and whether the count of an update said that it was newer than that.
    comparisons: Vec<(i64, i64, bool)>,
    payments: Option<i64>,
    /// The id of a payment that was about to be made, and how many rows had it.
    probes: Vec<(i64, usize)>,
}

impl Payments {
    /// Reads rows that each have a snapshot to themselves.
    pub(super) async fn read_alone(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let is_in_a_block = stage.random.chance(0.3);
        if is_in_a_block {
            self.run(stage, READ_COMMITTED, &[]).await?;
        }
        for _ in 0..stage.random.within(1..=MAX_LONE_READS) {
            self.perhaps_await_a_payment(stage).await;
            self.look(stage, READ, self.books.any_wallet(stage.random))
                .await?;
        }
        if is_in_a_block {
            self.run(stage, "COMMIT", &[]).await?;
        }
        Ok(())
    }

    /// Reads the wallets after each payment for a while, since a client that takes no locks is the only
    /// kind that a deposed leader can go on answering.
    pub(super) async fn watch(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let until = stage.host.now() + stage.random.span(Duration::ZERO..=MAX_WATCH);
        while stage.host.now() < until {
            self.await_a_payment(stage, LONGEST_WAIT / 3).await;
            for wallet in self.books.wallets() {
                self.look(stage, READ, wallet).await?;
            }
        }
        Ok(())
    }

    /// Glances at a few wallets in ways that may move the snapshot, and then reads them all.
    pub(super) async fn survey(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.run(stage, "BEGIN", &[]).await?;
        self.perhaps_await_a_payment(stage).await;
        let (known, mut survey) = (self.books.known(), Survey::default());
        for _ in 0..stage.random.within(1..=MAX_GLANCES) {
            self.glance(stage, &mut survey, &known).await?;
            if stage.random.chance(DAWDLE_CHANCE) {
                stage.host.sleep(DAWDLE).await;
            }
            self.perhaps_await_a_payment(stage).await;
        }
        for wallet in self.books.wallets() {
            // To read a locked row again could end the transaction, and hide what it has been shown.
            if survey.rows.contains_key(&wallet) && stage.random.chance(0.7) {
                continue;
            }
            self.add_row(stage, &mut survey, (READ, wallet), &known)
                .await?;
        }
        demand(survey.is_one_snapshot(self.books.total()), || {
            format!("no one snapshot shows {survey:?}")
        })?;
        for (id, count) in survey.probes {
            let again = self.run(stage, PROBES[0], &[id]).await?.count();
            demand(again == count, || {
                format!("one transaction found payment {id} {count} times, and then {again}")
            })?;
        }
        let ending = stage.random.pick(&["COMMIT", "ROLLBACK"]);
        self.run(stage, ending, &[]).await.map(drop)
    }

    async fn glance(
        &self,
        stage: &mut Stage<'_>,
        survey: &mut Survey,
        known: &Known,
    ) -> Result<(), Halt> {
        let (random, wallet) = (stage.random, self.books.any_wallet(stage.random));
        match random.below(11) {
            0..=2 => {
                let version = known[&wallet] - random.pick(&[0, 0, 1]);
                let reply = self.run(stage, TOUCH_IF_NEWER, &[wallet, version]).await?;
                (survey.comparisons).push((wallet, version, reply.count() == 1));
            }
            3 if survey.payments.is_none() => {
                let reply = self
                    .run(stage, "SELECT count(*) FROM payments", &[])
                    .await?;
                survey.payments = Some(reply.integers()[0][0]);
            }
            4 => {
                // The lock is given up, so the row counts as read from here on.
                self.run(stage, "SAVEPOINT glance", &[]).await?;
                self.add_row(stage, survey, (LOCK, wallet), known).await?;
                self.run(stage, "ROLLBACK TO glance", &[]).await?;
            }
            5 => {
                let id = self.books.next_id() - random.pick(&[0, 0, 1]);
                let reply = self.run(stage, random.pick(&PROBES), &[id]).await?;
                survey.probes.push((id, reply.count()));
            }
            _ => {
                let sql = random.pick(&[READ, READ, SCAN, LOCK, LOCK, TOUCH]);
                self.add_row(stage, survey, (sql, wallet), known).await?;
            }
        }
        Ok(())
    }

    async fn add_row(
        &self,
        stage: &mut Stage<'_>,
        survey: &mut Survey,
        (sql, wallet): (&str, i64),
        known: &Known,
    ) -> Result<(), Halt> {
        let row = Row::of(&self.run(stage, sql, &[wallet]).await?)?;
        self.books.observe(wallet, row, known)?;
        let first = *survey.rows.entry(wallet).or_insert(row);
        demand(first == row, || {
            format!("one transaction saw wallet {wallet} as {first:?}, and then as {row:?}")
        })
    }

    /// A statement that follows hard upon a commit is the likeliest to miss it.
    async fn perhaps_await_a_payment(&self, stage: &Stage<'_>) {
        if stage.random.chance(0.5) {
            let wait = stage
                .random
                .pick(&[LONGEST_WAIT / 10, LONGEST_WAIT / 10, LONGEST_WAIT]);
            self.await_a_payment(stage, wait).await;
        }
    }

    async fn await_a_payment(&self, stage: &Stage<'_>, longest: Duration) {
        let (books, before) = (&self.books, self.books.acknowledged());
        let payment = books.paid.wait_until(|| books.acknowledged() > before);
        _ = stage.host.timeout(longest, payment).await;
    }
}

impl Survey {
    fn is_one_snapshot(&self, total: i64) -> bool {
        let sum = |column: fn(&Row) -> i64| self.rows.values().map(column).sum::<i64>();
        let holds = |&(wallet, version, is_newer): &(i64, i64, bool)| {
            (self.rows[&wallet].version > version) == is_newer
        };
        sum(|row| row.balance) == total
            && (self.payments).is_none_or(|count| 2 * count == sum(|row| row.version))
            && self.comparisons.iter().all(holds)
    }
}
