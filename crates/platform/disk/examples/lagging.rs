//! The log's slowest writes, while two of six busy groups keep a tail for a member that is down.
//!
//!     cargo run --release -p disk --example lagging -- FOLDER

use std::env;
use std::path::Path;
use std::time::Instant;

use base::{GroupId, Term};
use bytes::Bytes;
use futures_lite::future::block_on;
use storage::{Durability, Entry, LogChange};

const ENTRY_BYTES: u64 = 16 << 10;
/// How many entries each group keeps.
const TAILS: [u64; 6] = [TAIL, TAIL, 0, 0, 0, 0];
const TAIL: u64 = (128 << 20) / ENTRY_BYTES;
const CUT_EVERY: u64 = TAIL / TAILS.len() as u64;

fn main() {
    let folder = env::args().nth(1).expect("name an empty folder");
    let folder = disk::Folder::claim(Path::new(&folder)).unwrap();
    let log = disk::open(&folder, 64 << 20).unwrap().log;
    let (term, data) = (Term(1), Bytes::from(vec![7; ENTRY_BYTES as usize]));
    let write = |index: u64| {
        let mut changes = Vec::new();
        for (group, tail) in (16..).map(GroupId).zip(TAILS) {
            let data = data.clone();
            changes.push((group, LogChange::Append(vec![Entry { index, term, data }])));
            if index.is_multiple_of(CUT_EVERY) {
                changes.push((group, LogChange::CutBefore(index.saturating_sub(tail))));
            }
        }
        let began = Instant::now();
        block_on(log.write(changes, Durability::Synced)).unwrap();
        began.elapsed()
    };
    let mut times: Vec<_> = (1..3 * TAIL).map(write).collect();
    times.sort();
    println!("the slowest: {:.0?}", &times[times.len() - 8..]);
}
