//! The store against its plain twin, a map: through merges, flushes, reopenings and killed processes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use base::{Direction, GroupId, Timestamp};
use disk::Folder;
use fastrand::Rng;
use futures_lite::future::block_on;
use proptest::prelude::*;
use storage::{Batch, Disk, Space, Stretch, View};
use tempfile::TempDir;

const GROUPS: [GroupId; 2] = [GroupId(255), GroupId(256)];

/// Until a new process runs its program, it shares our open files, and so keeps the lock of a disk
/// that another test has just closed. So no disk is opened while one starts.
static STARTING: Mutex<()> = Mutex::new(());

fn open(path: &Path, memory_bytes: usize) -> Disk {
    let _none_starts = STARTING.lock();
    disk::open(&Folder::claim(path).unwrap(), memory_bytes).unwrap()
}

/// Keys of any length up to three words, many of them prefixes of others.
fn draw_key(random: &mut Rng) -> Vec<u8> {
    let mut key = vec![7; random.usize(..24)];
    key.extend((0..random.usize(..3)).map(|_| [0, 7, 255][random.usize(..3)]));
    key
}

/// No key of [`draw_key`] begins so.
fn draw_row(random: &mut Rng) -> [u8; 2] {
    [9, random.u8(..40)]
}

fn stamped(row: [u8; 2], stamp: u64) -> Vec<u8> {
    [&row[..], &stamp.to_be_bytes()].concat()
}

#[derive(Clone, Default)]
struct Twin(BTreeMap<(GroupId, Space), BTreeMap<Vec<u8>, Vec<u8>>>);

impl Twin {
    /// Applies the batch that `seed` stands for, and returns it.
    fn draw_batch(&mut self, seed: u64, now: u64) -> Batch {
        let (mut batch, random) = (Batch::default(), &mut Rng::with_seed(seed));
        for _ in 0..random.usize(..60) {
            let (group, space) = (GROUPS[random.usize(..2)], Space::ALL[random.usize(..4)]);
            let (rows, key) = (self.0.entry((group, space)).or_default(), draw_key(random));
            match random.usize(..1000) {
                0 => {
                    batch.clear_space(group, space);
                    rows.clear();
                }
                1..250 => {
                    batch.delete(group, space, &[&key]);
                    rows.remove(&key);
                }
                _ => {
                    let value = random.u32(..).to_be_bytes().repeat(random.usize(..100));
                    batch.put(group, space, &[&key], &[&value]);
                    rows.insert(key, value);
                }
            }
        }
        self.draw_history(now, random, &mut batch);
        batch
    }

    /// Most keys bear the time `now`, and so go to segments. Some come late, again, or are taken back.
    fn draw_history(&mut self, now: u64, random: &mut Rng, batch: &mut Batch) {
        let (group, row) = (GROUPS[random.usize(..2)], draw_row(random));
        let rows = self.0.entry((group, Space::History)).or_default();
        let late = stamped(row, random.u64(..=now));
        let old = rows
            .range(late.clone()..)
            .next()
            .map_or(late.clone(), |it| it.0.clone());
        let key = match random.usize(..100) {
            0..2 => {
                rows.remove(&old);
                return batch.delete(group, Space::History, &[&old]);
            }
            2..6 => old,
            6..10 => late,
            _ => stamped(row, now),
        };
        let value = random.u32(..).to_be_bytes().repeat(random.usize(..200));
        batch.put(group, Space::History, &[&key], &[&value]);
        rows.insert(key, value);
    }

    fn assert_matches(&self, views: [&dyn View; 2], random: &mut Rng) {
        for (group, view) in GROUPS.into_iter().zip(views) {
            self.assert_keys_match(group, view, random);
            let history = self
                .0
                .get(&(group, Space::History))
                .cloned()
                .unwrap_or_default();
            let stamps = history.keys().filter_map(|key| storage::split_stamp(key));
            let now = stamps
                .filter(|it| it.0.starts_with(&[9]))
                .map(|it| it.1.0)
                .max();
            for _ in 0..100 {
                let (row, after) = (draw_row(random), random.u64(..=now.unwrap_or(0)));
                let found = view
                    .first_replaced_after(group, &row, Timestamp(after))
                    .unwrap();
                let found = found.map(|(at, value)| (stamped(row, at.0), value.to_vec()));
                let expected = history
                    .range(stamped(row, after + 1)..stamped(row, u64::MAX))
                    .next();
                assert!(found.as_ref().map(|(key, value)| (key, value)) == expected);
            }
        }
    }

    fn assert_fetches_match(&self, store: &dyn storage::Store, random: &mut Rng) {
        let keys = Vec::from_iter((0..50).map(|it| (GROUPS[it % 2], draw_key(random))));
        let expected = |(group, key): &(GroupId, Vec<u8>)| {
            Some(&self.0.get(&(*group, Space::Latest))?.get(key)?[..])
        };
        for row @ (group, key) in &keys {
            let mut check = |found: Option<&[u8]>| assert!(found == expected(row));
            store.read_in_memory(*group, key, &mut check).unwrap();
        }
        let found = store.read_elsewhere(keys.clone())().unwrap();
        assert!(
            found
                .iter()
                .map(Option::as_deref)
                .eq(keys.iter().map(expected))
        );
    }

    fn assert_keys_match(&self, group: GroupId, view: &dyn View, random: &mut Rng) {
        for space in Space::ALL {
            let rows = self.0.get(&(group, space)).cloned().unwrap_or_default();
            for key in (0..50).map(|_| draw_key(random)) {
                let found = view.get(group, space, &key).unwrap();
                assert!(found.as_deref() == rows.get(&key).map(Vec::as_slice));
            }
            let some = (
                draw_key(random),
                Some(draw_key(random)),
                random.usize(1..40),
            );
            for (start, end, limit) in [(Vec::new(), None, usize::MAX), some] {
                for direction in [Direction::Ascending, Direction::Descending] {
                    let mut found = Vec::new();
                    let mut collect = |key: &[u8], value: &[u8]| {
                        found.push((key.to_vec(), value.to_vec()));
                        if found.len() == limit {
                            return ControlFlow::Break(());
                        }
                        ControlFlow::Continue(())
                    };
                    let scanned = view.walk(
                        Stretch {
                            group,
                            space,
                            start: &start,
                            end: end.as_deref(),
                            direction,
                        },
                        &mut collect,
                    );
                    scanned.unwrap();
                    let is_before_end = |key: &Vec<u8>| end.as_ref().is_none_or(|end| key < end);
                    let mut within = rows
                        .range(start.clone()..)
                        .filter(|(key, _)| is_before_end(key));
                    let expected = std::iter::from_fn(|| direction.next(&mut within));
                    let found = found.iter().map(|(key, value)| (key, value));
                    assert!(
                        found.eq(expected.take(limit)),
                        "{group} differs in {space:?}"
                    );
                }
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write { batches: usize },
    Read,
    Freeze,
    BeginFlush,
    Flush,
    Reopen,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        8 => (1..3usize).prop_map(|batches| Step::Write { batches }),
        4 => (1..200usize).prop_map(|batches| Step::Write { batches }),
        6 => Just(Step::Read),
        4 => Just(Step::Freeze),
        1 => Just(Step::BeginFlush),
        1 => Just(Step::Flush),
        1 => Just(Step::Reopen),
    ];
    prop::collection::vec(step, 0..80)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// With little memory the store flushes by itself and writes wait for it. With more, it merges.
    #[test]
    fn every_view_matches_the_twin(steps in steps(), seed: u64, memory_bits in 20..28usize) {
        let (folder, random) = (TempDir::new().unwrap(), &mut Rng::with_seed(seed));
        let mut disk = open(folder.path(), 1usize << memory_bits);
        let (mut twin, mut views, mut now) = (Twin::default(), Vec::new(), 0);
        for step in steps.into_iter().chain([Step::Reopen, Step::Read]) {
            match step {
                Step::Write { batches } => for _ in 0..batches {
                    now += 1;
                    disk.store.write(&twin.draw_batch(random.u64(..), now)).unwrap();
                },
                Step::Read => {
                    twin.assert_fetches_match(&*disk.store, random);
                    twin.assert_matches([&*disk.store; 2], random);
                }
                Step::Freeze => views.push((GROUPS.map(|it| disk.store.freeze(it)), twin.clone())),
                Step::BeginFlush => drop(disk.store.flush()),
                Step::Flush => block_on(disk.store.flush()).unwrap(),
                Step::Reopen => {
                    block_on(disk.store.flush()).unwrap();
                    views.drain(..).for_each(|([a, b], then)| then.assert_matches([&*a, &*b], random));
                    drop(disk);
                    disk = open(folder.path(), 1usize << memory_bits);
                }
            }
        }
    }
}

const VICTIM_FOLDER: &str = "VICTIM_FOLDER";
const VICTIM_MEMORY_BYTES: usize = 4 << 20;
const BLIND_KILLS: usize = 40;
/// Holds, in every space, how many batches have been written.
const COUNTER: GroupId = GroupId(16);

fn batches_kept(disk: &Disk) -> u64 {
    let counts = Space::ALL.map(|space| disk.store.get(COUNTER, space, &[]).unwrap());
    assert!(counts.iter().all(|it| *it == counts[0]), "torn: {counts:?}");
    let count = counts[0].as_deref();
    count.map_or(0, |count| u64::from_be_bytes(count.try_into().unwrap()))
}

/// Carries on from whatever was kept, and says what it has flushed, until it is killed.
fn write_until_killed(folder: &Path) -> ! {
    let (disk, mut twin) = (open(folder, VICTIM_MEMORY_BYTES), Twin::default());
    let mut count = batches_kept(&disk);
    (1..=count).for_each(|seed| drop(twin.draw_batch(seed, seed)));
    loop {
        count += 1;
        let mut batch = twin.draw_batch(count, count);
        for space in Space::ALL {
            batch.put(COUNTER, space, &[], &[&count.to_be_bytes()]);
        }
        disk.store.write(&batch).unwrap();
        if count.is_multiple_of(250) {
            block_on(disk.store.flush()).unwrap();
            println!("flushed {count}");
        }
    }
}

fn is_half_taken(folder: &Path) -> bool {
    let waiting = fs::read_dir(folder.join("store/ready")).map_or(0, Iterator::count);
    (1..Space::ALL.len()).contains(&waiting)
}

/// Kills a copy of this program at any moment that `is_apt`, and returns the last count that it had flushed.
fn run_and_kill(folder: &Path, random: &mut Rng, is_apt: impl Fn() -> bool) -> u64 {
    let mut victim = Command::new(env::current_exe().unwrap());
    victim.args(["a_killed_process", "--nocapture"]);
    victim.env(VICTIM_FOLDER, folder).stdout(Stdio::piped());
    let starting = STARTING.lock();
    let mut victim = victim.spawn().unwrap();
    let lines = BufReader::new(victim.stdout.take().unwrap()).lines();
    let mut flushed = lines.filter_map(|line| line.ok()?.split_once("flushed ")?.1.parse().ok());
    let first = flushed.next().expect("the victim flushes");
    drop(starting);
    thread::sleep(Duration::from_micros(random.u64(..100_000)));
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_apt() && Instant::now() < deadline {
        assert_eq!(victim.try_wait().unwrap(), None);
        thread::yield_now();
    }
    victim.kill().unwrap();
    victim.wait().unwrap();
    assert!(Instant::now() < deadline, "no apt moment came");
    flushed.last().unwrap_or(first)
}

/// It goes on until several kills have fallen between one space's file and the next. After the first
/// [`BLIND_KILLS`] they are aimed there, so that its length is not left to chance.
#[test]
fn a_killed_process_leaves_whole_batches_and_all_that_was_flushed() {
    if let Some(folder) = env::var_os(VICTIM_FOLDER) {
        write_until_killed(folder.as_ref());
    }
    let (folder, random) = (TempDir::new().unwrap(), &mut Rng::new());
    let (mut twin, mut count, mut half_taken) = (Twin::default(), 0, 0);
    for kills in 1..=500 {
        let is_apt = || kills <= BLIND_KILLS || is_half_taken(folder.path());
        let flushed = run_and_kill(folder.path(), random, is_apt);
        half_taken += usize::from(is_half_taken(folder.path()));

        let disk = open(folder.path(), VICTIM_MEMORY_BYTES);
        let kept = batches_kept(&disk);
        assert!(kept >= flushed);
        (count + 1..=kept).for_each(|seed| drop(twin.draw_batch(seed, seed)));
        count = kept;
        twin.assert_matches([&*disk.store; 2], random);
        if kills >= BLIND_KILLS && half_taken >= 5 {
            return;
        }
    }
    panic!("only {half_taken} kills fell while files were being taken in");
}
