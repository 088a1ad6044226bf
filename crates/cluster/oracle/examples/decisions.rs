//! How many decisions a second the oracle logs, with no shards beside it.
//!
//! `cargo run --release -p oracle --example decisions -- FOLDER PORT [SECONDS] [CLIENTS] [KEPT_SECONDS]`
//!
//! Three oracles and the clients each have a thread, and talk over loopback from `PORT` on. The oracles
//! sync real logs in `FOLDER`. Each decision names an epoch and two shards' positions, as a transfer's
//! does. The watermark trails by `KEPT_SECONDS`. Every second, a line shows the rate, the store and the
//! memory.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, thread};

use base::{Address, ClusterId, GroupId, Host, NodeId};
use multiraft::{Founding, GroupSpec, Member, ReplicaSet, Replicas};
use oracle::{Client, Decision, Outcome, Position, Settings, Ticket, Verdict};
use rpc::{Links, Server};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SECOND: Duration = Duration::from_secs(1);
/// Each client has this many callers, and each caller this many decisions under way.
const CALLERS: usize = 4;
const BATCH: usize = 4096;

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
            (1..CALLERS).for_each(|_| host.spawn(commit_for_ever(oracle.clone())));
            commit_for_ever(oracle).await;
        });
    }
    host::run(None, async move |host| {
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
        Settings::default(),
    );
    std::future::pending().await
}

async fn commit_for_ever(oracle: Client) {
    for index in 1.. {
        let mut calls = Vec::with_capacity(BATCH);
        for shard in 0..BATCH as u32 {
            let positions =
                [shard % 8, 8 + shard % 7].map(|it| (GroupId(100 + it), Position::new(1, index)));
            let ticket = oracle.ticket().await.unwrap();
            calls.push(oracle.decide(Decision {
                planned: Some(oracle.likely_catalog()),
                positions: positions.into_iter().collect(),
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
        COMMITTED.fetch_add(BATCH as u64, Relaxed);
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
    println!("{mean:.2} million decisions a second");
}

fn resident() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|it| it.strip_prefix("VmRSS:"));
    line.unwrap_or("unknown").trim().to_owned()
}
