//! The cache against a plain map, while loads, surveys and evictions come and go.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Direction, GroupId, Host, KeySpan, TableId, probe};
use rowcache::Settings;
use simhost::{Drive, Random, Sim};
use storage::{Batch, CompactionFilter, Space, Store, Stretch, View};

const GROUPS: [GroupId; 2] = [GroupId(16), GroupId(17)];

struct Bench {
    host: Host,
    store: Rc<dyn Store>,
    drive: Drive,
    random: Random,
}

fn tell<T: 'static>(
    seed: u64,
    settings: Settings,
    story: impl AsyncFnOnce(Bench) -> T + 'static,
) -> T {
    let sim = Sim::new(seed);
    if !seed.is_multiple_of(4) {
        sim.make_stores_cold();
    }
    let machine = sim.machine("node");
    let bench = Bench {
        host: machine.host(),
        store: rowcache::over(&machine.host(), machine.disk().store, settings),
        drive: machine.drive().clone(),
        random: sim.random().fork(),
    };
    sim.run(machine.run(story(bench)))
}

/// Many are prefixes of others or differ only far in, and some are too short to name a table.
fn draw_key(random: &Random) -> Vec<u8> {
    let mut key = Vec::from(random.pick(&[255, 255, 256, 256, u64::MAX]).to_be_bytes());
    key.resize(random.pick(&[5, 8, 8, 8, 17]), 7);
    key.extend((0..random.below(4)).map(|_| random.pick(&[0, 7, 8, 9, 255])));
    key
}

#[derive(Clone, Default)]
struct Twin(BTreeMap<(GroupId, Vec<u8>), Vec<u8>>);

impl Twin {
    fn draw_batch(&mut self, random: &Random) -> Batch {
        let mut batch = Batch::default();
        for _ in 0..random.below(12) {
            let (group, key) = (random.pick(&GROUPS), draw_key(random));
            match random.below(1500) {
                0 => {
                    batch.clear_space(group, Space::Latest);
                    self.0.retain(|(of, _), _| *of != group);
                }
                1..500 => {
                    batch.delete(group, Space::Latest, &[&key]);
                    self.0.remove(&(group, key));
                }
                draw => {
                    let words = random.below(if draw < 510 { 2500 } else { 3 });
                    let value = random.bits().to_be_bytes().repeat(words);
                    batch.put(group, Space::Latest, &[&key], &[&value]);
                    self.0.insert((group, key), value);
                }
            }
        }
        batch
    }

    fn agrees_on_keys(&self, view: &dyn View, group: GroupId, random: &Random) -> bool {
        (0..20).map(|_| draw_key(random)).all(|key| {
            let found = view.get(group, Space::Latest, &key).unwrap();
            found.as_deref() == self.0.get(&(group, key)).map(Vec::as_slice)
        })
    }

    fn agrees_on(&self, view: &dyn View, walk: &Walk) -> bool {
        self.agrees_on_a_walk(view, walk, false)
    }

    /// A walk that `is_in_memory` may give up, but only after the right rows.
    fn agrees_on_a_walk(&self, view: &dyn View, walk: &Walk, is_in_memory: bool) -> bool {
        let mut found = Vec::new();
        let mut collect = |key: &[u8], value: &[u8]| {
            found.push(((walk.group, key.to_vec()), value.to_vec()));
            if found.len() == walk.limit {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        let is_whole = match is_in_memory {
            true => view.walk_in_memory(walk.stretch(), &|_| false, &mut collect),
            false => view
                .walk(walk.stretch(), &mut collect)
                .map(|()| true)
                .unwrap(),
        };
        let limit = if is_whole { walk.limit } else { found.len() };
        let mut within = self.0.iter().filter(|((group, key), _)| {
            *group == walk.group
                && *key >= walk.start
                && walk.end.as_ref().is_none_or(|end| key < end)
        });
        let expected = std::iter::from_fn(|| walk.direction.next(&mut within));
        (found.iter().map(|(key, value)| (key, value))).eq(expected.take(limit))
    }
}

struct Walk {
    group: GroupId,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    direction: Direction,
    limit: usize,
}

impl Walk {
    fn draw(group: GroupId, random: &Random) -> Self {
        Self {
            group,
            start: draw_key(random),
            end: random.chance(0.8).then(|| draw_key(random)),
            direction: random.pick(&[Direction::Ascending, Direction::Descending]),
            limit: random.pick(&[1, 7, 1000]),
        }
    }

    fn stretch(&self) -> Stretch<'_> {
        Stretch {
            group: self.group,
            space: Space::Latest,
            start: &self.start,
            end: self.end.as_deref(),
            direction: self.direction,
        }
    }
}

fn agrees_with_the_twin(seed: u64) -> bool {
    let random = Random::new(seed);
    let settings = Settings {
        max_bytes: random.pick(&[2000, 20_000, 1 << 20]),
        extent_rows: random.pick(&[1, 4, 30, 200]),
        max_row_bytes: random.pick(&[30, 5000, 16 << 10]),
    };
    tell(
        seed,
        settings,
        async |Bench {
                   host,
                   store,
                   random,
                   ..
               }| {
            let (mut twin, mut views, mut agrees) = (Twin::default(), Vec::new(), true);
            let handles = [store.share()(), store];
            for _ in 0..600 {
                let (group, store) = (random.pick(&GROUPS), random.pick(&handles));
                let keys = Vec::from_iter((0..random.below(20)).map(|_| draw_key(&random)));
                drop(store.fetch(&host, group, &mut keys.iter().map(Vec::as_slice)));
                store.write(&twin.draw_batch(&random)).unwrap();
                store.prefetch(group, &[&draw_key(&random), &draw_key(&random)]);
                agrees &= twin.agrees_on_keys(&*store, group, &random);
                if random.chance(0.1) {
                    let walk = Walk::draw(group, &random);
                    agrees &= twin.agrees_on_a_walk(&*store, &walk, true);
                    let view = store.freeze_for(walk.stretch(), random.pick(&[0, 10, 1000]));
                    views.push((view, twin.clone(), walk));
                }
                host.sleep(Duration::from_micros(random.pick(&[1, 100, 2000])))
                    .await;
            }
            agrees
                && views.iter().all(|(view, then, walk)| {
                    then.agrees_on(&**view, walk)
                        && then.agrees_on(&**view, &Walk::draw(walk.group, &random))
                        && then.agrees_on_keys(&**view, walk.group, &random)
                })
        },
    )
}

#[test]
fn every_read_matches_the_twin() {
    assert_eq!((0..60).find(|seed| !agrees_with_the_twin(*seed)), None);
    let counts = probe::take_rare_counts();
    assert!(
        counts
            .iter()
            .all(|(name, count)| !name.starts_with("rowcache") || *count > 100),
        "{counts:?}"
    );
}

#[test]
fn the_twin_shows_a_write_that_a_load_a_survey_or_a_fetch_has_missed() {
    for bug in [
        "load-misses-later-writes",
        "survey-misses-later-writes",
        "fetch-misses-a-later-write",
        "fetch-misses-a-clearing",
    ] {
        probe::plant(Some(bug));
        assert!(!(0..20).all(agrees_with_the_twin), "{bug}");
    }
}

const TABLE: TableId = TableId(20_000);
const ROWS: u64 = 20_000;

fn key_of(id: u64) -> Vec<u8> {
    [TABLE.0, id].map(u64::to_be_bytes).concat()
}

fn sized(max_bytes: usize) -> Settings {
    Settings {
        max_bytes,
        extent_rows: 256,
        ..Settings::default()
    }
}

impl Bench {
    /// Those with even ids. They take about 1.3 MB in the cache.
    fn fill(&self) {
        let mut batch = Batch::default();
        (0..ROWS)
            .for_each(|it| batch.put(GROUPS[0], Space::Latest, &[&key_of(2 * it)], &[&[7; 36]]));
        self.store.write(&batch).unwrap();
    }

    /// Returns how many rows were found, and what the store beneath was made to read.
    async fn look_up(&self, count: usize, draw: impl Fn(&Random) -> u64) -> (usize, u64) {
        let (before, mut found) = (self.drive.store_reads(), 0);
        for key in (0..count).map(|_| key_of(draw(&self.random))) {
            found += self
                .store
                .get(GROUPS[0], Space::Latest, &key)
                .unwrap()
                .iter()
                .len();
            self.host.sleep(Duration::from_millis(1)).await;
        }
        (found, self.drive.store_reads() - before)
    }

    fn resident_rows(&self) -> u64 {
        (0..ROWS).map(|it| u64::from(self.has(2 * it))).sum()
    }

    fn has(&self, id: u64) -> bool {
        let key = key_of(id);
        (self.store.read_in_memory(GROUPS[0], &key, &mut |_| {})).unwrap()
    }

    async fn fetch(&self, ids: impl IntoIterator<Item = u64>) {
        let keys = Vec::from_iter(ids.into_iter().map(key_of));
        let mut keys = keys.iter().map(Vec::as_slice);
        if let Some(arrival) = self.store.fetch(&self.host, GROUPS[0], &mut keys).unwrap() {
            arrival.await;
        }
    }
}

fn any_row(random: &Random) -> u64 {
    2 * random.within(0..=ROWS - 1)
}

#[test]
fn a_table_that_fits_is_soon_read_without_the_store() {
    tell(1, sized(2 << 20), async |bench| {
        bench.fill();
        bench.look_up(20_000, any_row).await;
        assert_eq!(bench.look_up(1000, any_row).await, (1000, 0));
    });
}

#[test]
fn one_scan_brings_in_a_table_that_fits() {
    tell(1, sized(2 << 20), async |bench| {
        bench.fill();
        let KeySpan { start, end } = KeySpan::table(TABLE);
        let walk = Walk {
            group: GROUPS[0],
            start,
            end: Some(end),
            direction: Direction::Ascending,
            limit: usize::MAX,
        };
        drop(bench.store.freeze_for(walk.stretch(), walk.limit));
        bench.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(bench.resident_rows(), ROWS);
    });
}

#[test]
fn a_table_ten_times_the_memory_costs_little_more_and_its_hot_rows_stay() {
    tell(1, sized(130_000), async |bench| {
        bench.fill();
        bench.look_up(1000, any_row).await;
        // A load passes one row for each miss, which costs a small part of what the miss does.
        assert!(bench.look_up(10_000, any_row).await.1 < 20_000);
        assert!((ROWS / 20..=ROWS / 10).contains(&bench.resident_rows()));
        let hot_row = |random: &Random| 2 * random.within(5000..=5999);
        bench.look_up(20_000, hot_row).await;
        assert!(bench.look_up(1000, hot_row).await.1 < 300);
    });
}

#[test]
fn absent_keys_are_known_though_no_row_is_in_memory() {
    tell(1, sized(200_000), async |bench| {
        bench.fill();
        let absent = |random: &Random| any_row(random) + 1;
        bench.look_up(2000, absent).await;
        assert!(matches!(bench.look_up(10_000, absent).await, (0, ..100)));
        assert_eq!(bench.resident_rows(), 0);
    });
}

#[test]
fn busy_rows_stay_in_memory_though_they_are_scattered_among_ten_times_as_much() {
    tell(1, sized(130_000), async |bench| {
        bench.fill();
        let busy = || (0..ROWS).step_by(100).map(|it| 2 * it);
        let mut reads_in_place = 0;
        for _ in 0..20_000 {
            let id = match bench.random.chance(0.3) {
                true => any_row(&bench.random) / 200 * 200,
                false => any_row(&bench.random),
            };
            bench.fetch([id]).await;
            let before = bench.drive.store_reads();
            let row = bench.store.get(GROUPS[0], Space::Latest, &key_of(id));
            assert!(row.unwrap().is_some());
            reads_in_place += bench.drive.store_reads() - before;
        }
        // In so small a cache, the hand may come round twice between a fetch and its use.
        assert!(reads_in_place < 20, "{reads_in_place}");
        assert!(busy().filter(|id| bench.has(*id)).count() > busy().count() * 95 / 100);
        assert!(bench.resident_rows() <= ROWS / 10);
    });
}

#[test]
fn a_fetch_of_many_wide_rows_reads_few_of_them() {
    tell(1, sized(2 << 20), async |bench| {
        let mut batch = Batch::default();
        (0..100)
            .for_each(|it| batch.put(GROUPS[0], Space::Latest, &[&key_of(it)], &[&[7; 100_000]]));
        bench.store.write(&batch).unwrap();
        bench.fetch(0..100).await;
        assert!(bench.drive.store_reads() < 10);
    });
}

struct Purge;

impl CompactionFilter for Purge {
    fn drops(&self, _: Space, _: &[u8], _: &[u8]) -> bool {
        true
    }

    fn purges(&self, table: TableId) -> bool {
        table == TABLE
    }
}

#[test]
fn no_row_of_a_dropped_table_outlasts_the_stores() {
    tell(1, sized(2 << 20), async |bench| {
        bench.fill();
        bench.look_up(100, any_row).await;
        assert!(bench.resident_rows() > 0);
        bench.fetch([2 * ROWS - 2]).await;
        let under_way = key_of(2 * ROWS - 4);
        let mut keys = [&under_way[..]].into_iter();
        drop(bench.store.fetch(&bench.host, GROUPS[0], &mut keys));
        bench.store.sift(GROUPS[0], Arc::new(Purge));
        bench.look_up(100, any_row).await;
        bench.drive.compact();
        assert_eq!(bench.look_up(2000, any_row).await.0, 0);
        for id in [2 * ROWS - 2, 2 * ROWS - 4] {
            assert_eq!(bench.look_up(1, |_| id).await.0, 0);
        }
    });
}
