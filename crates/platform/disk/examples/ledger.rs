//! How many bytes a store writes to keep a growing ledger, with nothing else of the node around it.
//!
//!     cargo run --release -p disk --example ledger -- \
//!         FOLDER [TRANSFERS [ACCOUNTS [STORE_MIB [TRANSFERS_IN_A_PARTITION]]]]
//!
//! The rows are shaped like those of bench/quillpay/wallet.sql, with random UUIDs for the transfers. The
//! program waits whenever a compaction is due, as if the load were light, so a busy machine changes no count.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use base::{GroupId, Key, Slot, TableId, Timestamp};
use storage::{Batch, CompactionFilter, Space, Store};

const SHARDS: u32 = 12;
const FIRST_GROUP: u32 = 16;
const TRANSFERS_IN_A_BATCH: u64 = 250;
/// Five minutes of history, at 4,000 a second.
const RETAINED_TRANSFERS: u64 = 1_200_000;
const REPORTS: u64 = 4;
const ACCOUNTS: u64 = 1;
/// Each partition has so many tables, which follow the accounts'.
const TABLES: u64 = 5;

fn argument(place: usize, usual: u64) -> u64 {
    (env::args().nth(place)).map_or(usual, |it| it.parse().unwrap())
}

/// A number as a row has it: a tag, and as few bytes as will do.
fn field(number: u64) -> Vec<u8> {
    let zeros = number.leading_zeros() as usize / 8;
    [&[zeros as u8], &number.to_be_bytes()[zeros..]].concat()
}

/// Drops the versions that were replaced before this time.
struct Horizon(Timestamp);

impl CompactionFilter for Horizon {
    fn drops(&self, space: Space, key: &[u8], _: &[u8]) -> bool {
        space == Space::History && storage::split_stamp(key).is_some_and(|it| it.1 < self.0)
    }

    fn history_horizon(&self) -> Timestamp {
        self.0
    }
}

fn time_of(transfer: u64) -> Timestamp {
    Timestamp((1 << 60) + (transfer << 10))
}

struct Writer {
    batch: Batch,
    now: [u8; 8],
}

impl Writer {
    /// The first piece of the key decides its shard.
    fn put(&mut self, table: u64, key: &[&[u8]], row: &[&[u8]]) -> (GroupId, Key) {
        let slot = crc32fast::hash(key[0]).wrapping_mul(0x9e37_79b9);
        let group = GroupId(FIRST_GROUP + slot / (u32::MAX / SHARDS + 1));
        let key = Key::new(TableId(table), &key.concat(), Slot(slot));
        (self.batch).put(
            group,
            Space::Latest,
            &[key.as_bytes()],
            &[&self.now, &row.concat()],
        );
        (group, key)
    }

    fn transfer(&mut self, number: u64, accounts: u64, first_table: u64) {
        let account = || match fastrand::u8(..10) {
            0..3 => 100 * fastrand::u64(1..=accounts / 100),
            _ => fastrand::u64(1..=accounts),
        };
        let (sides, id) = ([account(), account()], fastrand::u128(..).to_be_bytes());
        let (amount, micros) = (field(fastrand::u64(1..100)), (1 << 50) + 250 * number);
        let (at, sides_in_a_row) = (field(micros), sides.map(field).concat());
        self.put(first_table, &[&id], &[&id, &sides_in_a_row, &amount]);
        for (account, posting) in sides.into_iter().zip(2 * number..) {
            let [account_key, posting_key] = [account, posting].map(u64::to_be_bytes);
            let [account, posting] = [account, posting].map(field);
            let balance = field(1_000_000_000 + fastrand::u64(..1000));
            let (group, key) = self.put(ACCOUNTS, &[&account_key], &[&account, &balance]);
            let (old_key, old) = (
                [key.as_bytes(), &self.now],
                [&self.now[..], &account, &balance],
            );
            self.batch.put(group, Space::History, &old_key, &old);
            let row = [
                &posting[..],
                &id,
                &account,
                b"\x03EUR\x05\0\x02",
                &amount,
                &at,
            ];
            self.put(first_table + 1, &[&posting_key], &row);
            let entry = [&account_key[..], &micros.to_be_bytes(), &posting_key];
            self.put(first_table + 2, &entry, &[&account, &at, &posting]);
        }
        let (key, number) = (number.to_be_bytes(), field(number));
        let payload = format!(
            "\x03new{{\"transfer\": \"{:036x}\"}}",
            u128::from_be_bytes(id)
        );
        self.put(first_table + 3, &[&key], &[&number, payload.as_bytes()]);
        self.put(first_table + 4, &[b"new\0", &key], &[b"\x03new", &number]);
    }

    fn write(&mut self, store: &dyn Store) {
        store.write(&self.batch).unwrap();
        self.batch.reset();
        while store.medium().compactions().is_behind || !store.has_room_to_spare() {
            thread::sleep(Duration::from_millis(2));
        }
    }
}

fn written_bytes() -> u64 {
    let text = fs::read_to_string("/proc/self/io").unwrap();
    let line = text.lines().find_map(|it| it.strip_prefix("wchar: "));
    line.unwrap().parse().unwrap()
}

/// The names and sizes of the table files.
fn files(folder: &Path) -> BTreeSet<(String, u64)> {
    let entries = fs::read_dir(folder.join("store")).unwrap().flatten();
    let files = entries.filter_map(|it| {
        Some((
            it.file_name().into_string().ok()?,
            it.metadata().ok()?.len(),
        ))
    });
    files.filter(|(name, _)| name.ends_with(".sst")).collect()
}

fn processor_time() -> Duration {
    let text = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = text
        .split(' ')
        .skip(13)
        .take(2)
        .map(|it| it.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

fn main() {
    let folder = env::args().nth(1).expect("name an empty folder");
    let folder = disk::Folder::claim(Path::new(&folder)).unwrap();
    let (transfers, accounts) = (argument(2, 7_000_000), argument(3, 4_000_000));
    let store = (disk::open(&folder, (argument(4, 88) as usize) << 20).unwrap()).store;
    let in_a_partition = argument(5, u64::MAX);
    let (batch, now) = Default::default();
    let mut writer = Writer { batch, now };
    for id in 1..=accounts {
        writer.put(
            ACCOUNTS,
            &[&id.to_be_bytes()],
            &[&field(id), &field(1_000_000_000)],
        );
        if id % 2000 == 0 {
            writer.write(&*store);
        }
    }
    let count = transfers / REPORTS;
    for first in (0..REPORTS).map(|it| it * count) {
        let before = (written_bytes(), processor_time(), files(folder.path()));
        for number in first..first + count {
            writer.now = time_of(number).0.to_be_bytes();
            writer.transfer(
                number,
                accounts,
                ACCOUNTS + 1 + number / in_a_partition * TABLES,
            );
            if number % TRANSFERS_IN_A_BATCH == 0 {
                let horizon = Arc::new(Horizon(time_of(number.saturating_sub(RETAINED_TRANSFERS))));
                (0..SHARDS).for_each(|it| store.sift(GroupId(FIRST_GROUP + it), horizon.clone()));
                writer.write(&*store);
            }
        }
        let files = files(folder.path());
        let stored: u64 = files.iter().map(|it| it.1).sum();
        let untouched: u64 = files.intersection(&before.2).map(|it| it.1).sum();
        println!(
            "{} transfers: {} bytes written and {:.1} µs each; {} MB stored in {} files, of which {} MB untouched",
            first + count,
            (written_bytes() - before.0) / count,
            (processor_time() - before.1).as_secs_f64() * 1e6 / count as f64,
            stored / 1_000_000,
            files.len(),
            untouched / 1_000_000,
        );
    }
}
