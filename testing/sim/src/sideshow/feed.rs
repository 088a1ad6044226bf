//! Keeps a copy of two tables from a change feed, and demands that it is whole after every commit.
//!
//! Money moves among `wallets`, whose old rows come with each change, so one that is missed or repeated
//! shows at once. `badges` swap unique numbers, and are now and then emptied or rewritten. The consumer
//! dies at every turn, and goes on through another coordinator.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures_util::future::try_join_all;
use pgclient::feed::{Change, Event, Row, parse_lsn};
use pgclient::{Connection, Error};
use simhost::{Random, Stream};
use tokio::sync::Mutex;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::check::Violation;
use crate::client::{Client, Failure, Protocol, Request};

pub const FEED: Bill = Bill {
    name: "feed",
    catches: &[
        "confirm-all-that-was-sent",
        "end-a-transaction-with-its-batch",
        "evict-changes-unnoticed",
        "keep-the-log-of-what-was-undone",
        "leave-a-spill-out-of-the-tail",
        "leave-no-gap-for-changes",
        "merge-past-the-slowest-shard",
        "read-only-the-tail",
    ],
    make: Feed::draw,
};

const TABLES: [&str; 2] = ["wallets", "badges"];
const PAY: &str = "UPDATE wallets SET n = n + $2 WHERE id = $1";
const PAY_AND_SHOW: &str = "UPDATE wallets SET n = n + $2 WHERE id = $1 RETURNING n";
const PAYERS_AT_ONCE: u64 = 4;
const IN_USE: &str = "55006";
const INVALIDATED: &str = "55000";
const NO_SUCH_SLOT: &str = "42704";

struct Feed {
    wallets: u64,
    is_reservable: bool,
    slots_made: Cell<u32>,
    consuming: Mutex<()>,
    /// What the consumer has kept. It outlives its connections.
    copy: RefCell<Option<Copy>>,
}

#[derive(Clone)]
struct Copy {
    slot: String,
    /// The slot's first LSN.
    start: u64,
    /// The LSN below which it has every commit.
    position: u64,
    /// Each row's `n`, by its table and its `id`.
    rows: BTreeMap<(Arc<str>, i64), i64>,
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        match error {
            // The last connection may not be known to have gone.
            _ if error.has_code(IN_USE) => Failure::Disconnected.into(),
            Error::Io(_) | Error::Fatal(_) => Failure::Disconnected.into(),
            Error::Server(it) => Failure::Sql {
                state: it.code,
                message: it.message,
            }
            .into(),
            Error::Unexpected(what) => Self::Violated(Violation(what)),
        }
    }
}

impl Feed {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            wallets: random.pick(&[3, 8, 20]),
            is_reservable: random.chance(0.5),
            slots_made: Cell::default(),
            consuming: Mutex::default(),
            copy: RefCell::default(),
        })
    }

    async fn write(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let random = stage.random;
        let low = random.within(1..=self.wallets - 1);
        let (high, amount) = (random.within(low + 1..=self.wallets), random.pick(&[-3, 5]));
        let mut requests = vec!["BEGIN".into()];
        requests.extend(match random.below(40) {
            0..4 => vec![Request::new(
                "UPDATE wallets SET n = n + 2 * id - $1",
                [self.wallets as i64 + 1],
            )],
            4..8 => vec![
                "UPDATE badges SET n = n + 10".into(),
                "UPDATE badges SET n = (n + 1) % 3".into(),
            ],
            8 => vec![
                "TRUNCATE badges".into(),
                "INSERT INTO badges VALUES (1, 0), (2, 1), (3, 2)".into(),
            ],
            // A rewrite sends nothing, so this one keeps each value.
            9 => vec![Request::new(
                format!(
                    "ALTER TABLE badges ALTER n TYPE {} USING n + 0",
                    random.pick(&["int", "bigint"])
                ),
                [],
            )],
            10..14 => vec![
                Request::new(PAY, [low as i64, -amount]),
                "SAVEPOINT s".into(),
                "UPDATE wallets SET n = n + 1".into(),
                "ROLLBACK TO s".into(),
                Request::new(PAY, [high as i64, 2 * amount]),
                Request::new(PAY, [low as i64, -amount]),
            ],
            _ => vec![
                Request::new(PAY, [low as i64, -amount]),
                Request::new(PAY, [high as i64, amount]),
            ],
        });
        requests.push(
            random
                .pick(&["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"])
                .into(),
        );
        let protocol = random.pick(&[Protocol::Simple, Protocol::Extended]);
        for requests in requests.chunks(random.pick(&[1, 4, 4])) {
            stage.client.send(requests, protocol).await.last()?;
        }
        Ok(())
    }

    /// Commits that reach one coordinator together are decided together, and have the closest LSNs.
    async fn pay_at_once(&self, stage: &Stage<'_>) -> Result<(), Halt> {
        let connect = |_| stage.cluster.connect(stage.coordinator);
        let payers = try_join_all((0..PAYERS_AT_ONCE).map(connect)).await;
        // A coordinator that is stopping turns newcomers away.
        let mut payers = payers.or(Err(Failure::Disconnected))?;
        let pay = async |payer: &mut Client| {
            let low = stage.random.within(1..=self.wallets - 1) as i64;
            let requests = [
                Request::new(PAY, [low, -1]),
                Request::new(PAY, [low + 1, 1]),
            ];
            payer.send(&requests, Protocol::Extended).await.last()
        };
        try_join_all(payers.iter_mut().map(pay)).await?;
        Ok(())
    }

    /// The transactions of one pipeline commit as a batch, which stores only the last version of each wallet.
    async fn pay_in_a_pipeline(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, mut requests) = (stage.random, Vec::new());
        let pay = random.pick(&[PAY, PAY_AND_SHOW]);
        for _ in 0..random.within(2..=8) {
            let (low, amount) = (
                random.within(1..=self.wallets - 1) as i64,
                random.pick(&[1, 7]),
            );
            requests.push("BEGIN".into());
            requests.push(Request::new(pay, [low, -amount]));
            requests.push(Request::new(pay, [low + 1, amount]));
            requests.push("COMMIT".into());
        }
        stage
            .client
            .send(&requests, Protocol::Extended)
            .await
            .last()?;
        Ok(())
    }

    /// Brings the copy past the present, or only through so many events. Returns whether it has one.
    async fn consume(&self, stage: &mut Stage<'_>, events: usize) -> Result<bool, Halt> {
        let place = stage.coordinator;
        let mut connection = stage.cluster.connect_for_replication(place).await?;
        let Some(copy) = self.copy.borrow().clone() else {
            self.copy
                .replace(Some(self.first_copy(stage, &mut connection).await?));
            return Ok(true);
        };
        let (now, start) = (current_lsn(stage).await?, copy.start);
        match self
            .read(connection, copy, (now, events), stage.random)
            .await
        {
            Err(Halt::Failed(failure)) if failure.state() == Some(INVALIDATED) => {
                // It may have lapsed at any time, and have been advanced before that showed.
                let age = (current_lsn(stage).await? - start) / 2;
                let mut nodes = stage.cluster.data_nodes.iter();
                let limit = match nodes.any(|it| it.drive().was_ever_filled()) {
                    true => stage.cluster.history.retention,
                    false => stage.cluster.history.longest_snapshot,
                };
                self.copy.take();
                demand(age as u128 >= limit.as_nanos(), || {
                    format!("{failure}, after {age} ns")
                })
                .map(|()| false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    async fn first_copy(
        &self,
        stage: &mut Stage<'_>,
        connection: &mut Connection<Stream>,
    ) -> Result<Copy, Halt> {
        drop_slots(connection).await?;
        self.slots_made.update(|it| it + 1);
        let slot = format!("slot_{}", self.slots_made.get());
        let (position, snapshot) = connection.create_slot(&slot).await?;
        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'");
        stage.client.execute(&import).await?;
        let rows = read_tables(stage).await?;
        stage.client.execute("COMMIT").await?;
        Ok(Copy {
            slot,
            start: position,
            position,
            rows,
        })
    }

    async fn read(
        &self,
        connection: Connection<Stream>,
        mut copy: Copy,
        (until, events): (u64, usize),
        random: &Random,
    ) -> Result<(), Halt> {
        // One that leaves its place to the slot is given some commits again.
        let (mut last, mut last_change) = (random.pick(&[copy.position, 0]), 0);
        let (mut feed, mut edits) = (
            connection
                .into_feed(&copy.slot, last, "both_tables")
                .await?,
            Vec::new(),
        );
        for _ in 0..events {
            let lsn = match feed.next().await? {
                Event::Keepalive(lsn) => lsn,
                Event::Commit(end, _) => {
                    demand(end > last, || format!("commit {end} came after {last}"))?;
                    let edits = std::mem::take(&mut edits);
                    demand(end <= copy.position || copy.apply(&edits), || {
                        format!("{edits:?} left {:?}", copy.rows)
                    })?;
                    end
                }
                edit => {
                    if let Event::Change(change) = &edit {
                        let earlier = std::mem::replace(&mut last_change, change.lsn);
                        demand(change.lsn > earlier, || {
                            format!("{change:?} came after {earlier}")
                        })?;
                    }
                    edits.push(edit);
                    continue;
                }
            };
            (last, copy.position) = (last.max(lsn), copy.position.max(lsn));
            self.copy.replace(Some(copy.clone()));
            feed.confirm(copy.position)?;
            if copy.position >= until {
                break;
            }
        }
        if random.chance(0.7) {
            feed.stop().await?;
        }
        Ok(())
    }
}

impl Copy {
    /// Returns whether the transaction fits, message by message, and leaves the books whole.
    fn apply(&mut self, edits: &[Event]) -> bool {
        let fits = |edit: &Event| match edit {
            Event::Change(it) if it.new.iter().flatten().any(Option::is_none) => false,
            Event::Change(change) => self.change(change) && self.has_distinct_badges(),
            Event::Truncate(tables) => {
                self.rows.retain(|key, _| !tables.contains(&key.0));
                true
            }
            _ => false,
        };
        edits.first() == Some(&Event::Begin)
            && edits[1..].iter().all(fits)
            && self.values("wallets").sum::<i64>() == 0
            && self.values("badges").count() == 3
    }

    fn change(&mut self, change: &Change) -> bool {
        let number = |row: &Row, at: usize| row[at].as_ref().and_then(|it| it.parse().ok());
        let Some(id) = (change.new.as_ref().or(change.old.as_ref())).and_then(|it| number(it, 0))
        else {
            return false;
        };
        let key = (change.table.clone(), id);
        let had = match &change.new {
            Some(new) => self
                .rows
                .insert(key, number(new, 1).expect("it is no null")),
            None => self.rows.remove(&key),
        };
        let told = change.old.as_ref().and_then(|it| number(it, 1));
        had.is_none() == change.is_insert && (&*change.table == "badges" || told == had)
    }

    fn has_distinct_badges(&self) -> bool {
        BTreeSet::from_iter(self.values("badges")).len() == self.values("badges").count()
    }

    fn values(&self, table: &str) -> impl Iterator<Item = i64> {
        (self.rows.iter())
            .filter(move |it| &*it.0.0 == table)
            .map(|it| *it.1)
    }
}

async fn current_lsn(stage: &mut Stage<'_>) -> Result<u64, Halt> {
    let now = stage.client.execute("SELECT pg_current_wal_lsn()").await?;
    Ok((now.rows[0][0].as_deref().and_then(parse_lsn)).expect("it is an LSN"))
}

async fn read_tables(stage: &mut Stage<'_>) -> Result<BTreeMap<(Arc<str>, i64), i64>, Halt> {
    let mut all = BTreeMap::new();
    for table in TABLES {
        let rows = stage
            .client
            .execute(&format!("SELECT id, n FROM {table}"))
            .await?;
        all.extend(
            rows.integers()
                .iter()
                .map(|it| ((table.into(), it[0]), it[1])),
        );
    }
    Ok(all)
}

async fn drop_slots(connection: &mut Connection<Stream>) -> Result<(), Error> {
    let slots = connection
        .query("SELECT slot_name FROM pg_replication_slots")
        .await?;
    for slot in slots.rows.into_iter().flatten().flatten() {
        match connection
            .query(&format!("DROP_REPLICATION_SLOT {slot} WAIT"))
            .await
        {
            Err(error) if !error.has_code(NO_SUCH_SLOT) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

#[async_trait(?Send)]
impl Sideshow for Feed {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for statement in [
            "CREATE TABLE wallets (id bigint PRIMARY KEY, n bigint)",
            "ALTER TABLE wallets REPLICA IDENTITY FULL",
            &format!(
                "INSERT INTO wallets SELECT generate_series(1, {}), 0",
                self.wallets
            ),
            &format!(
                "ALTER TABLE wallets ALTER n SET (reservable = {})",
                self.is_reservable
            ),
            "CREATE TABLE badges (id bigint PRIMARY KEY, n bigint UNIQUE)",
            "INSERT INTO badges VALUES (1, 0), (2, 1), (3, 2)",
            "CREATE PUBLICATION both_tables FOR TABLE wallets, badges",
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let events = stage.random.pick(&[3, 10, usize::MAX, usize::MAX]);
        match self
            .consuming
            .try_lock()
            .ok()
            .filter(|_| stage.random.chance(0.5))
        {
            Some(_alone) => self.consume(stage, events).await.map(drop),
            None if stage.random.chance(0.1) => self.pay_at_once(stage).await,
            None if stage.random.chance(0.3) => self.pay_in_a_pipeline(stage).await,
            None => self.write(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if self.copy.borrow().is_some() && self.consume(stage, usize::MAX).await? {
            let (stored, copy) = (
                read_tables(stage).await?,
                self.copy.take().expect("it has one"),
            );
            demand(copy.rows == stored, || {
                format!("the copy has {:?}, and not {stored:?}", copy.rows)
            })?;
        }
        Ok(drop_slots(
            &mut stage
                .cluster
                .connect_for_replication(stage.coordinator)
                .await?,
        )
        .await?)
    }
}
