//! How many decisions a second the oracle logs, with no shards beside it.
//!
//! `cargo run --release -p oracle --example decisions -- FOLDER PORT [SECONDS] [CLIENTS] [KEPT_SECONDS] [ROW_BYTES] [BATCH]`
//!
//! Three oracles and the clients each have a thread, and talk over loopback from `PORT` on. The oracles
//! sync real logs in `FOLDER`. Each decision names an epoch and two shards' positions, as a transfer's
//! does. The watermark trails by `KEPT_SECONDS`. Every second, a line shows the rate, the store and the
//! memory.
//!
//! With `ROW_BYTES`, each decision also carries that much for each of three shards, with no budget, and the
//! shards report them logged four times a second. Each caller has `BATCH` decisions under way.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, thread};

use base::{Address, ClusterId, GroupId, Host, NodeId, Slot, SlotRange, Timestamp};
use bytes::Bytes;
use multiraft::{Founding, GroupSpec, Member, ReplicaSet, Replicas};
use oracle::{Carried, Client, Decision, Outcome, Position, Settings, Tenure, Ticket, Verdict};
use rpc::{Links, Server};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SECOND: Duration = Duration::from_secs(1);
/// Each client has this many callers.
const CALLERS: usize = 4;
const SHARDS: u32 = 16;

static COMMITTED: AtomicU64 = AtomicU64::new(0);

fn main() {
    let number = |place, default| {
        env::args()
            .nth(place)
            .map_or(default, |it| it.parse().unwrap())
    };
    let folder = PathBuf::from(env::args().nth(1).expect("a folder"));
    let (port, seconds, clients, kept) =
        (number(2, 7700), number(3, 20), number(4, 8), number(5, 5));
    let (rows, batch) = (number(6, 0) as usize, number(7, 4096));
    let members = Vec::from_iter((0..3).map(|place| Member {
        node: NodeId(place + 1),
        address: Address::from(&*format!("127.0.0.1:{}", port + place)),
    }));
    for member in members.clone() {
        let (folder, members) = (folder.join(member.node.to_string()), members.clone());
        start("oracle", async move |host| {
            serve(host, &folder, member, members).await
        });
    }
    for _ in 0..clients {
        let members = members.clone();
        start("client", async move |host| {
            let oracle = connect(&host, &members);
            (1..CALLERS).for_each(|_| host.spawn(commit_for_ever(oracle.clone(), rows, batch)));
            commit_for_ever(oracle, rows, batch).await;
        });
    }
    host::run(None, async move |host| {
        host.spawn(report_for_ever(host.clone(), connect(&host, &members)));
        watch(&host, connect(&host, &members), seconds, kept).await
    })
    .unwrap();
}

fn start(name: &str, work: impl AsyncFnOnce(Host) + Send + 'static) {
    let thread = thread::Builder::new().name(name.into());
    thread.spawn(|| host::run(None, work).unwrap()).unwrap();
}

fn links(host: &Host) -> Links {
    let links = Links::new(host);
    links.set_cluster(ClusterId(1));
    links
}

fn connect(host: &Host, members: &[Member]) -> Client {
    let oracles = members.iter().map(|it| it.address.clone()).collect();
    Client::new(host, &links(host), oracles)
}

async fn serve(host: Host, folder: &Path, own: Member, members: Vec<Member>) {
    let folder = disk::Folder::claim(folder).unwrap();
    let (disk, links) = (disk::open(&folder, 256 << 20).unwrap(), links(&host));
    let (server, store) = (
        Server::listen(&links, &own.address).unwrap(),
        disk.store.clone(),
    );
    let settings = multiraft::Settings::default();
    let replicas = Replicas::start(&host, own.node, disk, &links, &server, settings);
    let group = GroupSpec {
        id: GroupId::ORACLE,
        replica_set: ReplicaSet {
            version: 0,
            members,
        },
        founding: Founding::Allowed,
        committed: None,
        awaits_word: false,
    };
    oracle::serve(
        &host,
        &replicas,
        store,
        &links,
        &server,
        group,
        Settings {
            carried_bytes_per_second: u64::MAX,
            max_held_bytes: u64::MAX,
            ..Settings::default()
        },
    );
    std::future::pending().await
}

fn tenure(shard: u32, index: u64) -> Tenure {
    let (shard, width) = (shard % SHARDS, u32::MAX / SHARDS);
    Tenure {
        shard: GroupId(100 + shard),
        position: Position::new(1, index),
        slots: SlotRange {
            first: Slot(shard * width),
            last: Slot(shard * width + width - 1),
        },
    }
}

async fn report_for_ever(host: Host, oracle: Client) {
    loop {
        let now = oracle.now().await.unwrap().timestamp;
        (0..SHARDS).for_each(|it| drop(oracle.report_logged(tenure(it, 1), now)));
        host.sleep(SECOND / 4).await;
    }
}

async fn commit_for_ever(oracle: Client, row_bytes: usize, batch: u32) {
    for shard in 0..SHARDS {
        oracle
            .take_over(tenure(shard, 1), Timestamp(u64::MAX))
            .await
            .unwrap();
    }
    let rows = Bytes::from_iter((0..row_bytes).map(|it| (it * it) as u8));
    for index in 1.. {
        let mut calls = Vec::with_capacity(batch as usize);
        for shard in 0..batch {
            let positions =
                [shard % 8, 8 + shard % 7].map(|it| (GroupId(100 + it), Position::new(1, index)));
            let carried = (shard..shard + 3)
                .filter(|_| row_bytes > 0)
                .map(|it| Carried {
                    tenure: tenure(it, index),
                    rows: rows.clone(),
                });
            let ticket = oracle.ticket().await.unwrap();
            calls.push(oracle.decide(Decision {
                planned: Some(oracle.likely_catalog()),
                positions: positions.into_iter().collect(),
                carried: carried.collect(),
                ..Decision::new(ticket)
            }));
        }
        for call in calls {
            let verdict = call.await;
            assert!(
                matches!(verdict, Ok(Verdict::Decided(Outcome::Committed(_)))),
                "{verdict:?}"
            );
        }
        COMMITTED.fetch_add(batch.into(), Relaxed);
    }
}

async fn watch(host: &Host, oracle: Client, seconds: u32, kept: u32) {
    let mut watermarks = VecDeque::from([Ticket(oracle.now().await.unwrap().timestamp)]);
    let (mut rates, mut since) = (Vec::new(), host.now());
    COMMITTED.store(0, Relaxed);
    for second in 1..=seconds {
        host.sleep(SECOND).await;
        let elapsed = host.now() - std::mem::replace(&mut since, host.now());
        let rate = COMMITTED.swap(0, Relaxed) as f64 / elapsed.as_secs_f64() / 1e6;
        watermarks.push_back(Ticket(oracle.now().await.unwrap().timestamp));
        if second >= kept {
            oracle
                .forget(watermarks.pop_front().unwrap())
                .await
                .unwrap();
        }
        let stored = oracle.recorded().await.unwrap().bytes >> 20;
        println!(
            "{second:3} s: {rate:5.2} million/s, {stored} MiB stored, {} resident in all",
            resident()
        );
        rates.push(rate);
    }
    let mean = rates.iter().sum::<f64>() / rates.len() as f64;
    println!("{mean:.3} million decisions a second");
    let decisions = mean * 1e6 * f64::from(seconds);
    for (name, nanoseconds) in oracles_cpu() {
        println!(
            "{name}: {:.2} µs of CPU for each",
            nanoseconds / 1e3 / decisions
        );
    }
}

/// The time that each thread but the clients' has run, most first, if that is a twentieth of a second.
fn oracles_cpu() -> Vec<(String, f64)> {
    let of_thread = |thread: fs::DirEntry| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        let nanoseconds = read("schedstat")?.split(' ').next()?.parse::<f64>().ok()?;
        Some((read("comm")?.trim().to_owned(), nanoseconds))
    };
    let threads = fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten();
    let mut threads = Vec::from_iter(threads.filter_map(of_thread));
    threads.retain(|(name, nanoseconds)| name != "client" && *nanoseconds > 5e7);
    threads.sort_by(|one, other| other.1.total_cmp(&one.1));
    threads
}

fn resident() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|it| it.strip_prefix("VmRSS:"));
    line.unwrap_or("unknown").trim().to_owned()
}
