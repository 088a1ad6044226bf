//! Shards split and change hands while clients write, lock and roll back to savepoints, and while
//! copies of their requests come again late. Each client has rows of its own, and so knows exactly
//! what every statement must answer and which rows must be locked.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Slot;
use futures_util::future::{join_all, join4};
use node::{Settings, SplitOrder};
use rpc::Label;
use rpc::Method::{Attest, Finish, Fused, Inherit, LogDecisions, Parcel, Prepare, Rewind, Write};
use sim::Failure;
use simhost::{Fate, Random, Sim};

use crate::stage::{Bank, MILLISECOND, Teller};

const CLIENTS: i64 = 4;
const ROWS: i64 = 12;
const UPSETS: usize = 6;

const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v < 1000000));
    CREATE TABLE pool (id int PRIMARY KEY, total int);
    CREATE TABLE sums (id int PRIMARY KEY, own int, pooled int);
    ALTER TABLE pool ALTER total SET (reservable = true);
    INSERT INTO pool SELECT generate_series(0, 3), 0;
    INSERT INTO sums SELECT generate_series(0, 9), 0, 0";
const AUDIT: &str = "SELECT (SELECT coalesce(sum(v), 0) FROM t) - sum(own),
    (SELECT sum(total) FROM pool) - sum(pooled) FROM sums";

#[derive(Clone, Copy, Debug)]
struct Weather {
    repeats: bool,
    kills: bool,
}

/// What one client has made of its rows.
#[derive(Clone, Default)]
struct Rows {
    values: BTreeMap<i64, i64>,
    locked: BTreeSet<i64>,
    pooled: i64,
}

struct Client<'a> {
    random: &'a Random,
    weather: Weather,
    number: i64,
    teller: Teller,
    prober: Teller,
    committed: Rows,
    /// Whether its transaction shares a row with others, or has a savepoint.
    has_rivals: bool,
}

impl Client<'_> {
    fn own(&self) -> String {
        format!("id / 100 = {}", self.number)
    }

    async fn check_rows(&mut self, rows: &Rows) -> Result<(), Failure> {
        let all = format!("SELECT id, v FROM t WHERE {} ORDER BY id", self.own());
        let expected = Vec::from_iter(rows.values.iter().map(|(id, v)| vec![*id, *v]));
        assert_eq!(self.teller.run(&all).await?.integers(), expected);
        Ok(())
    }

    /// A late copy may hold a row for a while, and a lock dies with its leader.
    async fn check_locks(&mut self, rows: &Rows) {
        let free = format!(
            "SELECT id FROM t WHERE {} FOR UPDATE SKIP LOCKED",
            self.own()
        );
        let free = BTreeSet::from_iter(self.prober.run(&free).await.unwrap().integers().concat());
        let stored = BTreeSet::from_iter(self.committed.values.keys().copied());
        let expected = &stored - &rows.locked;
        assert!(free == expected || self.weather.repeats && free.is_subset(&expected));
    }

    async fn change(&mut self, rows: &mut Rows) -> Result<(), Failure> {
        let ids = (0..ROWS).map(|it| self.number * 100 + it);
        let (first, chance) = (self.number * 100, self.random.pick(&[0.1, 0.5]));
        let ids = Vec::from_iter(ids.filter(|id| *id == first || self.random.chance(chance)));
        let list = Vec::from_iter(ids.iter().map(i64::to_string)).join(", ");
        let mut met = ids.clone();
        met.retain(|id| rows.values.contains_key(id));
        let sql = match self.random.below(7) {
            0 | 1 => {
                met = ids;
                (met.iter()).for_each(|id| *rows.values.entry(*id).or_default() += 1);
                format!(
                    "INSERT INTO t SELECT unnest(ARRAY[{list}]), 1 \
                     ON CONFLICT (id) DO UPDATE SET v = t.v + 1"
                )
            }
            2 => {
                (met.iter()).for_each(|id| *rows.values.entry(*id).or_default() += 7);
                format!("UPDATE t SET v = v + 7 WHERE id IN ({list})")
            }
            3 => {
                rows.values.retain(|id, _| !ids.contains(id));
                format!("DELETE FROM t WHERE id IN ({list})")
            }
            4 | 5 => {
                let mode = self.random.pick(&["UPDATE", "SHARE", "KEY SHARE"]);
                format!("SELECT FROM t WHERE id IN ({list}) FOR {mode}")
            }
            _ => {
                let id = self.random.below(4);
                let add = format!("UPDATE pool SET total = total + 3 WHERE id = {id}");
                (rows.pooled, self.has_rivals) = (rows.pooled + 3, true);
                return self.teller.run(&add).await.map(drop);
            }
        };
        assert_eq!(self.teller.run(&sql).await?.count(), met.len(), "{sql}");
        rows.locked.extend(met);
        Ok(())
    }

    /// Leaves `rows` as a commit would.
    async fn transact(&mut self, rows: &mut Rows) -> Result<(), Failure> {
        let level = self.random.pick(&["READ COMMITTED", "REPEATABLE READ"]);
        self.teller
            .run(&format!("BEGIN ISOLATION LEVEL {level}"))
            .await?;
        let mut savepoints = Vec::new();
        for _ in 0..self.random.below(12) {
            match (self.random.below(10), savepoints.last()) {
                (0 | 1, _) => {
                    savepoints.push(rows.clone());
                    self.teller.run("SAVEPOINT s").await?;
                }
                (2 | 3, Some(earlier)) => {
                    if self.random.chance(0.5) {
                        let most = "CASE id % 100 WHEN 7 THEN 1000000 ELSE 0 END";
                        let fail = format!("UPDATE t SET v = {most} WHERE {}", self.own());
                        let _may_fail = self.teller.run(&fail).await;
                    }
                    *rows = Rows::clone(earlier);
                    self.teller.run("ROLLBACK TO s").await?;
                }
                (4, Some(_)) => {
                    savepoints.pop();
                    self.teller.run("RELEASE s").await?;
                }
                _ => self.change(rows).await?,
            }
            if self.random.chance(0.3) {
                self.check_rows(rows).await?;
            }
            if !self.weather.kills && self.random.chance(0.3) {
                self.check_locks(rows).await;
            }
        }
        let (own, pooled, id) = (rows.values.values().sum::<i64>(), rows.pooled, self.number);
        let sum = format!("UPDATE sums SET own = {own}, pooled = {pooled} WHERE id = {id}");
        self.teller.run(&sum).await?;
        self.teller.run("COMMIT").await.map(drop)
    }

    async fn work(mut self, is_over: &Cell<bool>) {
        while !is_over.get() {
            let mut rows = self.committed.clone();
            rows.locked.clear();
            self.has_rivals = false;
            match self.transact(&mut rows).await {
                Ok(()) => self.committed = rows,
                Err(failure) => {
                    let has_a_cause = match failure.state() {
                        Some("40001") => self.weather.kills || self.has_rivals,
                        Some("40P01") => self.has_rivals,
                        _ => false,
                    };
                    assert!(has_a_cause, "{failure:?}");
                    self.teller.run("ROLLBACK").await.unwrap();
                }
            }
        }
        self.check_rows(&self.committed.clone()).await.unwrap();
    }
}

async fn upset(bank: &Bank<'_>, weather: Weather) {
    let (random, cluster) = (bank.sim.random(), &bank.cluster);
    let shard = random.pick(cluster.map().shards());
    let leader = bank.sim.wait_for(|| cluster.leader(shard.id.into())).await;
    let split = async {
        let (first, last) = (shard.slots.first.0, shard.slots.last.0);
        let holders = cluster.holders(shard.id.into());
        let order = SplitOrder {
            shard: shard.id,
            at: Some(Slot(first + (last - first) / 2)),
            onto: holders.iter().map(|it| it.name().to_owned()).collect(),
        };
        if let Ok(child) = cluster.admin().split(&order).await {
            bank.await_child(child).await;
        }
    };
    let restart = async {
        bank.sim
            .sleep(random.span(MILLISECOND..=600 * MILLISECOND))
            .await;
        match random.below(3) {
            0 => return,
            1 if weather.kills => leader.crash(),
            _ => leader.terminate(&cluster.host()).await,
        }
        leader.start();
        cluster.caught_up().await;
    };
    futures_lite::future::zip(split, restart).await;
}

/// Delivers the copies that have gathered, now and then.
async fn repeat_requests(bank: &Bank<'_>, is_over: &Cell<bool>) {
    let network = &bank.cluster.network;
    let methods = [
        Write,
        Rewind,
        Attest,
        Prepare,
        Fused,
        LogDecisions,
        Finish,
        Parcel,
        Inherit,
    ];
    while !is_over.get() {
        let random = bank.sim.random().fork();
        network.intercept(move |frame| {
            let is_meant = |label| {
                matches!(label, Label::Message(it) | Label::Request(it, _) if methods.contains(&it))
            };
            match rpc::labels(frame.bytes).any(is_meant) && random.chance(0.2) {
                true => Fate::Repeat,
                false => Fate::Deliver,
            }
        });
        let longest = bank.sim.random().pick(&[3, 30, 300]) * MILLISECOND;
        bank.sim
            .sleep(bank.sim.random().span(Duration::ZERO..=longest))
            .await;
        network.release();
    }
}

fn weather_it(seed: u64, weather: Weather) {
    println!("seed {seed}, {weather:?}");
    let sim = Sim::new(seed);
    let (random, mut settings) = (sim.random(), Settings::default());
    settings.shard.spill_bytes = random.pick(&[1, 900, 1 << 20]);
    settings.shard.max_note_bytes = random.pick(&[1, 3000, 1 << 20]);
    settings.shard.page_bytes = random.pick(&[30, 1 << 20]);
    sim.run(async {
        let (bank, is_over) = (Bank::open(&sim, settings).await, Cell::new(false));
        let mut auditor = bank.teller().await;
        auditor.run(TABLES).await.unwrap();
        let clients = (0..CLIENTS).map(async |number| {
            let client = Client {
                random,
                weather,
                number,
                teller: bank.teller().await,
                prober: bank.teller().await,
                committed: Rows::default(),
                has_rivals: false,
            };
            client.work(&is_over).await;
        });
        let upsets = async {
            for _ in 0..UPSETS {
                upset(&bank, weather).await;
            }
            is_over.set(true);
        };
        let audits = async {
            while !is_over.get() {
                match auditor.run(AUDIT).await {
                    Ok(differences) => assert_eq!(differences.integers(), [[0, 0]]),
                    Err(failure) => assert!(weather.kills, "{failure:?}"),
                }
                sim.sleep(20 * MILLISECOND).await;
            }
        };
        let repeats = async {
            if weather.repeats {
                repeat_requests(&bank, &is_over).await;
            }
        };
        join4(join_all(clients), upsets, audits, repeats).await;
        bank.settled().await;
        assert_eq!(auditor.run(AUDIT).await.unwrap().integers(), [[0, 0]]);
    });
}

#[test]
fn splits_and_handovers_change_no_answer_and_no_lock() {
    let (repeats, kills) = (false, false);
    (0..4).for_each(|seed| weather_it(seed, Weather { repeats, kills }));
}

#[test]
fn nor_do_late_copies_change_an_answer_or_free_a_lock() {
    let (repeats, kills) = (true, false);
    (4..8).for_each(|seed| weather_it(seed, Weather { repeats, kills }));
}

#[test]
fn a_leader_that_dies_amid_all_that_costs_only_whole_transactions() {
    let (repeats, kills) = (true, true);
    (8..12).for_each(|seed| weather_it(seed, Weather { repeats, kills }));
}
