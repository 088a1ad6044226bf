//! What transfers cost one data node's store, with nothing else of the node around it.
//!
//!     cargo run --release -p disk --example transfers -- FOLDER [SECONDS [RATE [STORE_MIB]]]
//!
//! The node has replicas of three shards and leads the first, as in a cluster of three. So it
//! writes every transfer's six keys, and makes a third of its reads and of each audit. The rate is
//! fixed, so that compaction keeps up as it would in service, and the result is processor time.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use base::{GroupId, Key, Slot, TableId};
use futures_lite::future::block_on;
use storage::{Batch, Space, Store, View};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ACCOUNTS: u64 = 4_000_000;
const LED: GroupId = GroupId(16);
const TRANSFERS_IN_A_TURN: u64 = 50;
/// About as many as fill the log that a node lets gather between flushes.
const TRANSFERS_IN_A_FLUSH: u64 = 400_000;
const TRANSFERS_IN_AN_AUDIT: u64 = 100_000;
/// How many transfers have committed since its snapshot when an audit's scan begins.
const AUDIT_LAG: u64 = 2_000;

fn row_key(table: u64, id: u64) -> (GroupId, Key) {
    let slot = (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    let key = Key::new(TableId(table), &id.to_be_bytes(), Slot(slot));
    (GroupId(LED.0 + slot % 3), key)
}

fn load(store: &dyn Store) {
    let mut batch = Batch::default();
    for id in 1..=ACCOUNTS {
        let (group, key) = row_key(1, id);
        let value: [&[u8]; 3] = [&[0; 8], &id.to_be_bytes(), b"1000000"];
        batch.put(group, Space::Latest, &[key.as_bytes()], &value);
        if id % 2000 == 0 {
            store.write(&batch).unwrap();
            batch.reset();
        }
    }
    block_on(store.flush()).unwrap();
}

/// Adds the writes of transfer number `now` to `batch`, and its leader's reads to `reads`.
fn draw(now: u64, batch: &mut Batch, reads: &mut Vec<(Space, Vec<u8>)>) {
    let at = now.to_be_bytes();
    let mut put = |group, space, key: &[&[u8]], value: &[&[u8]]| {
        batch.put(group, space, key, value);
        if group == LED && space != Space::History {
            reads.push((space, key.concat()));
        }
    };
    for _ in 0..2 {
        let id = match fastrand::u8(..10) {
            0..3 => 100 * fastrand::u64(1..=ACCOUNTS / 100),
            _ => fastrand::u64(1..=ACCOUNTS),
        };
        let (group, key) = row_key(1, id);
        let value: [&[u8]; 3] = [&at, &id.to_be_bytes(), b"1000000"];
        put(group, Space::Latest, &[key.as_bytes()], &value);
        put(group, Space::History, &[key.as_bytes(), &at], &value);
    }
    let (group, key) = row_key(2, fastrand::u64(..));
    let row = fastrand::u128(..).to_be_bytes();
    put(group, Space::Latest, &[key.as_bytes()], &[&at, &row]);
    put(group, Space::State, &[b"d", &at], &[&at]);
}

/// Visits the led shard's accounts, and seeks an older version of each that is too new.
fn audit(view: &dyn View, snapshot: u64) {
    let (start, end) = (1u64.to_be_bytes(), 2u64.to_be_bytes());
    let (after, mut rows) = ((snapshot + 1).to_be_bytes(), 0);
    let mut visit = |key: &[u8], value: &[u8]| {
        rows += 1;
        if value[..8] >= after[..] {
            let (start, end) = ([key, &after].concat(), [key, &[0xff; 8]].concat());
            let mut first = |_: &[u8], _: &[u8]| Break(());
            let sought = view.scan(LED, Space::History, &start, Some(&end), &mut first);
            sought.unwrap();
        }
        Continue(())
    };
    let scanned = view.scan(LED, Space::Latest, &start, Some(&end), &mut visit);
    scanned.unwrap();
    assert!(rows > ACCOUNTS / 4);
}

fn run_ns(task: &Path) -> u64 {
    let figures = fs::read_to_string(task.join("schedstat")).unwrap();
    figures.split(' ').next().unwrap().parse().unwrap()
}

fn run_ns_by_thread() -> BTreeMap<String, u64> {
    let mut times = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").unwrap() {
        let task = task.unwrap().path();
        let name = fs::read_to_string(task.join("comm")).unwrap();
        *times.entry(name.trim().to_owned()).or_default() += run_ns(&task);
    }
    times
}

/// Returns the time taken by reads, by writes, and by the slowest turn.
fn transfer(store: &dyn Store, count: u64, rate: u64, audit: impl Fn(u64)) -> [Duration; 3] {
    let [mut reading, mut writing, mut slowest] = [Duration::ZERO; 3];
    let (began, mut batch, mut reads) = (Instant::now(), Batch::default(), Vec::new());
    for now in 1..=count {
        draw(now, &mut batch, &mut reads);
        if now % TRANSFERS_IN_A_TURN != 0 {
            continue;
        }
        let due = began + Duration::from_secs_f64(now as f64 / rate as f64);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let turn = Instant::now();
        for (space, key) in reads.drain(..) {
            store.get(LED, space, &key).unwrap();
        }
        let read = turn.elapsed();
        store.write(&batch).unwrap();
        batch.reset();
        if now % TRANSFERS_IN_A_FLUSH == 0 {
            drop(store.flush());
        }
        if now % TRANSFERS_IN_AN_AUDIT == 0 {
            audit(now - AUDIT_LAG);
        }
        let turn = turn.elapsed();
        (reading, writing, slowest) = (reading + read, writing + turn - read, slowest.max(turn));
    }
    [reading, writing, slowest]
}

fn main() {
    let number = |place, usual| {
        env::args()
            .nth(place)
            .map_or(usual, |it| it.parse().unwrap())
    };
    let (seconds, rate, store_mib): (u64, u64, u64) =
        (number(2, 100), number(3, 50_000), number(4, 304));
    let folder = env::args().nth(1).expect("name an empty folder");
    let folder = disk::Folder::claim(Path::new(&folder)).unwrap();
    let disk = disk::open(&folder, (store_mib as usize) << 20).unwrap();
    load(&*disk.store);

    let (audits, asked) = mpsc::channel::<(Box<dyn View + Send + Sync>, u64)>();
    let auditor = move || asked.iter().for_each(|(view, at)| audit(&*view, at));
    let named = thread::Builder::new().name("audit".into());
    let auditor = named.spawn(auditor).unwrap();
    let (before, count) = (run_ns_by_thread(), seconds * rate);
    let ask = |at| audits.send((disk.store.freeze(), at)).unwrap();
    let [reading, writing, slowest] = transfer(&*disk.store, count, rate, ask);

    let each = |ns: u64| ns as f64 / 1e3 / count as f64;
    let mut total = 0;
    print!("µs for each transfer:");
    for (thread, ns) in run_ns_by_thread() {
        let ns = ns - before.get(&thread).unwrap_or(&0);
        total += ns;
        print!(" {thread} {:.2},", each(ns));
    }
    let [reading, writing] = [reading, writing].map(|it| each(it.as_nanos() as u64));
    println!(" in all {:.2}", each(total));
    println!("waited for reads {reading:.2}, for writes {writing:.2}; slowest turn {slowest:.1?}");
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find(|line| line.starts_with("VmHWM"));
    println!("{}", peak.unwrap());
    drop(audits);
    auditor.join().unwrap();
}
