//! What transfers cost one data node's store, with nothing else of the node around it.
//!
//!     cargo run --release -p disk --example transfers -- \
//!         FOLDER [SECONDS [RATE [ACCOUNTS [STORE_MIB [CACHE_MIB [TRANSFERS_IN_A_FLUSH]]]]]]
//!
//! The node has replicas of twelve shards and leads four, as in a cluster of three. So it writes
//! every transfer's five keys, and makes a third of its reads and of each audit. The rate is fixed,
//! so that compaction keeps up as it would in service, and the result is processor time.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use base::{Direction, GroupId, Host, Key, KeySpan, Slot, TableId, Timestamp};
use storage::{Batch, Space, Store, Stretch};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SHARDS: u32 = 12;
const LED: Range<u32> = 16..20;
const TRANSFERS_IN_A_TURN: u64 = 250;
/// How many transfers have committed since its snapshot when an audit's scan begins.
const AUDIT_LAG: u64 = 2_000;
const PAGE_ROWS: usize = 256 << 10;
const SECONDS_IN_A_REPORT: u64 = 60;

fn argument(place: usize, usual: u64) -> u64 {
    env::args()
        .nth(place)
        .map_or(usual, |it| it.parse().unwrap())
}

fn row_key(table: u64, id: u64) -> (GroupId, Key) {
    let slot = (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    let key = Key::new(TableId(table), &id.to_be_bytes(), Slot(slot));
    (GroupId(LED.start + slot % SHARDS), key)
}

async fn load(store: &dyn Store, accounts: u64) {
    let mut batch = Batch::default();
    for id in 1..=accounts {
        let (group, key) = row_key(1, id);
        let value: [&[u8]; 3] = [&[0; 8], &id.to_be_bytes(), b"1000000"];
        batch.put(group, Space::Latest, &[key.as_bytes()], &value);
        if id % 2000 == 0 {
            store.write(&batch).unwrap();
            batch.reset();
        }
    }
    store.flush().await.unwrap();
}

/// A transfer's two accounts, and its own row.
fn draw(accounts: u64) -> [(GroupId, Key); 3] {
    let account = || match fastrand::u8(..10) {
        0..3 => row_key(1, 100 * fastrand::u64(1..=accounts / 100)),
        _ => row_key(1, fastrand::u64(1..=accounts)),
    };
    [account(), account(), row_key(2, fastrand::u64(..))]
}

fn commit((group, key): &(GroupId, Key), now: u64, batch: &mut Batch) {
    let (at, row) = (now.to_be_bytes(), fastrand::u128(..).to_be_bytes());
    batch.put(*group, Space::Latest, &[key.as_bytes()], &[&at, &row[1..]]);
    if key.table() == TableId(1) {
        batch.put(
            *group,
            Space::History,
            &[key.as_bytes(), &at],
            &[&at, &row[1..]],
        );
    }
}

/// Counts a shard's accounts, and seeks an older version of each that is too new.
fn audit(store: &dyn Store, group: GroupId, snapshot: u64) -> u64 {
    let KeySpan { start, end } = KeySpan::table(TableId(1));
    let (mut next, mut rows) = (Some(start), 0);
    while let Some(start) = next.take() {
        let stretch = Stretch {
            group,
            space: Space::Latest,
            start: &start,
            end: Some(&end),
            direction: Direction::Ascending,
        };
        let (view, last_row) = (
            store.freeze_for(stretch, PAGE_ROWS),
            rows + PAGE_ROWS as u64,
        );
        let mut visit = |key: &[u8], value: &[u8]| {
            if rows == last_row {
                next = Some(key.to_vec());
                return Break(());
            }
            rows += 1;
            if u64::from_be_bytes(*value.first_chunk().unwrap()) > snapshot {
                let earlier = view.first_replaced_after(group, key, Timestamp(snapshot));
                earlier.unwrap();
            }
            Continue(())
        };
        view.walk(stretch, &mut visit).unwrap();
    }
    rows
}

/// Nanoseconds for each kind of thread, and thousandths of a byte that have been written.
fn usage() -> BTreeMap<String, u64> {
    let mut usage = BTreeMap::from([("bytes".into(), 1000 * figure("io", "wchar"))]);
    for task in fs::read_dir("/proc/self/task").unwrap() {
        let task = task.unwrap().path();
        if let [Ok(name), Ok(times)] =
            ["comm", "schedstat"].map(|it| fs::read_to_string(task.join(it)))
        {
            let run_ns: u64 = times.split(' ').next().unwrap().parse().unwrap();
            *usage.entry(name.trim().to_owned()).or_default() += run_ns;
        }
    }
    usage
}

fn figure(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file)).unwrap();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Returns the time taken by reads, by writes, and by the slowest turn.
async fn transfer(
    host: &Host,
    store: &dyn Store,
    numbers: Range<u64>,
    audits: &SyncSender<u64>,
) -> [Duration; 3] {
    let (rate, accounts, in_a_flush) = (rate(), accounts(), argument(7, 400_000));
    let [mut reading, mut writing, mut slowest] = [Duration::ZERO; 3];
    let (mut due, mut batch, mut rows) = (host.now(), Batch::default(), Vec::new());
    for now in numbers {
        rows.extend(draw(accounts).map(|row| (row, now)));
        if now % TRANSFERS_IN_A_TURN != 0 {
            continue;
        }
        due = due + Duration::from_secs_f64(TRANSFERS_IN_A_TURN as f64 / rate as f64);
        host.sleep_until(due).await;
        host.give_way().await;
        rows.sort_by_key(|((group, _), _)| *group);
        rows.iter()
            .for_each(|(row, at)| commit(row, *at, &mut batch));
        let turn = Instant::now();
        for ((group, key), _) in rows.drain(..).filter(|((it, _), _)| LED.contains(&it.0)) {
            store.get(group, Space::Latest, key.as_bytes()).unwrap();
        }
        let read = turn.elapsed();
        store.write(&batch).unwrap();
        batch.reset();
        if now % in_a_flush == 0 {
            drop(store.flush());
        }
        if now % rate == 0 {
            let _is_busy = audits.try_send(now - AUDIT_LAG);
        }
        let turn = turn.elapsed();
        (reading, writing, slowest) = (reading + read, writing + turn - read, slowest.max(turn));
    }
    [reading, writing, slowest]
}

fn rate() -> u64 {
    argument(3, 50_000)
}

fn accounts() -> u64 {
    argument(4, 4_000_000)
}

async fn run(host: Host) {
    let folder = env::args().nth(1).expect("name an empty folder");
    let folder = disk::Folder::claim(Path::new(&folder)).unwrap();
    let [store_bytes, max_bytes] = [5, 6].map(|place| (argument(place, 256) as usize) << 20);
    let mut store = disk::open(&folder, store_bytes).unwrap().store;
    if max_bytes > 0 {
        store = rowcache::over(
            &host,
            store,
            rowcache::Settings {
                max_bytes,
                ..Default::default()
            },
        );
    }
    load(&*store, accounts()).await;

    let ((audits, asked), shared) = (mpsc::sync_channel(0), store.share());
    let auditor = thread::Builder::new().name("audit".into()).spawn(move || {
        let store = shared();
        for snapshot in asked {
            let rows = LED.map(|group| audit(&*store, GroupId(group), snapshot));
            assert!(rows.sum::<u64>() > accounts() / 4);
        }
    });
    let seconds = argument(2, 60);
    let count = seconds.min(SECONDS_IN_A_REPORT) * rate();
    for first in (1..seconds * rate()).step_by(count as usize) {
        let (before, began) = (usage(), Instant::now());
        let [reading, writing, slowest] =
            transfer(&host, &*store, first..first + count, &audits).await;
        let each = |ns: u64| ns as f64 / 1e3 / count as f64;
        print!("{:.0?}; µs each:", began.elapsed());
        for (name, used) in usage() {
            let used = each(used.saturating_sub(before.get(&name).copied().unwrap_or(0)));
            if used >= 0.01 {
                print!(" {name} {used:.2},");
            }
        }
        let [reading, writing] = [reading, writing].map(|it| each(it.as_nanos() as u64));
        let resident_mib = figure("status", "VmRSS") >> 10;
        println!(
            " reads {reading:.2}, writes {writing:.2}; slowest turn {slowest:.0?}; {resident_mib} MiB"
        );
    }
    drop(audits);
    auditor.unwrap().join().unwrap();
}

fn main() {
    host::run(None, run).unwrap();
}
