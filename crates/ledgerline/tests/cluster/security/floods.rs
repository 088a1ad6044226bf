//! Crowds of callers who never show who they are.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use super::fleet::Fleet;
use crate::bank::Bank;
use crate::fixture::{TestCluster, eventually};
use crate::login::any_server;
use crate::protocol::client::{Client, VERSION_3_0};

/// More than a port lets wait.
const CROWD: usize = 3000;
/// What a coordinator needs for itself and its clients, and what one port's strangers may hold.
const MAX_DESCRIPTORS: usize = 500 + 2048;
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
/// The start of a TLS record of 16 KiB.
const HALF_A_RECORD: [u8; 9] = [22, 3, 3, 64, 0, 1, 0, 63, 0];

#[derive(Clone, Copy)]
enum Manner {
    Silent,
    StopsInItsHandshake,
    StopsAfterItsHandshake,
}

const MANNERS: [Manner; 3] = [
    Manner::Silent,
    Manner::StopsInItsHandshake,
    Manner::StopsAfterItsHandshake,
];

async fn until_closed(mut stream: impl AsyncRead + Unpin) -> std::io::Result<()> {
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

async fn loiter(address: &str, is_sql: bool, manner: Manner) -> std::io::Result<()> {
    let mut socket = TcpStream::connect(address).await?;
    if is_sql && !matches!(manner, Manner::Silent) {
        socket.write_all(&SSL_REQUEST).await?;
        socket.read_u8().await?;
    }
    match manner {
        Manner::Silent => {}
        Manner::StopsInItsHandshake => socket.write_all(&HALF_A_RECORD).await?,
        Manner::StopsAfterItsHandshake => {
            return until_closed(any_server().call(socket, "any").await?).await;
        }
    }
    until_closed(socket).await
}

/// The threads of a crowd, which leaves when this is dropped. On the test's own, the auditor and
/// each newcomer would wait behind thousands of handshakes at every step, whatever the cluster did.
struct Crowd(Option<Runtime>);

impl Drop for Crowd {
    fn drop(&mut self) {
        // An ordinary drop would block, which async callers must not.
        if let Some(threads) = self.0.take() {
            threads.shutdown_background();
        }
    }
}

/// Keeps a crowd at `address`, each of whom comes back at once, and returns when as many again have
/// been sent away.
async fn flood(address: String, is_sql: bool, manners: &[Manner]) -> Crowd {
    let mut threads = Builder::new_multi_thread();
    let threads = threads.worker_threads(2).enable_all().build().unwrap();
    let crowd = threads.handle().clone();
    let (threads, dropped) = (Crowd(Some(threads)), Arc::new(AtomicUsize::new(0)));
    for &manner in manners.iter().cycle().take(CROWD) {
        let (address, dropped) = (address.clone(), dropped.clone());
        crowd.spawn(async move {
            loop {
                drop(loiter(&address, is_sql, manner).await);
                dropped.fetch_add(1, Ordering::Relaxed);
            }
        });
    }
    let has_turned_over = || (dropped.load(Ordering::Relaxed) > CROWD).then_some(());
    eventually("the crowd is sent away", has_turned_over).await;
    threads
}

fn descriptors(cluster: &TestCluster, name: &str) -> usize {
    let pid = cluster.pid(name).unwrap();
    fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn during_a_flood_of_the_sql_port_transfers_go_on_and_new_clients_get_in() {
    host::process::raise_open_file_limit();
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    for manner in MANNERS {
        let _crowd = flood(cluster.sql_addresses().remove(0), true, &[manner]).await;
        for _ in 0..3 {
            let newcomer = cluster.connect(0).await;
            newcomer.batch_execute("SELECT 1").await.unwrap();
            assert!(descriptors(&cluster, "coordinator-1") < MAX_DESCRIPTORS);
        }
        bank.carries_on().await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn during_a_flood_of_an_oracles_port_transfers_go_on_and_an_operator_gets_in() {
    host::process::raise_open_file_limit();
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let primary = cluster.primary().await;
    let address = cluster.node(&primary).unwrap().address();
    let crowd = flood(address.to_string(), false, &MANNERS).await;
    let mut status = cluster.with_environment(crate::fixture::BINARY);
    status.args(["status", "--join", address.as_str()]);
    eventually("it answers", || {
        status.output().unwrap().status.success().then_some(())
    })
    .await;
    assert!(descriptors(&cluster, &primary) < MAX_DESCRIPTORS);
    bank.carries_on().await;
    drop(crowd);
    bank.close().await;
}

/// An address that leads to `port`, but only once a caller has waited there, as behind a crowd.
async fn queue_for(port: String, wait: Duration) -> (String, JoinSet<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, mut queue) = (listener.local_addr().unwrap(), JoinSet::new());
    queue.spawn(async move {
        let mut callers = JoinSet::new();
        while let Ok((mut caller, _)) = listener.accept().await {
            let port = port.clone();
            callers.spawn(async move {
                tokio::time::sleep(wait).await;
                let mut node = TcpStream::connect(port).await?;
                tokio::io::copy_bidirectional(&mut caller, &mut node).await
            });
        }
    });
    (address.to_string(), queue)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_keeps_its_place_in_a_queue_that_outlasts_a_links_timeout() {
    let cluster = TestCluster::start().await;
    let oracle = cluster.oracle_addresses()[0].to_string();
    let (address, _queue) = queue_for(oracle, Duration::from_secs(5)).await;
    let mut status = cluster.with_environment(crate::fixture::BINARY);
    status.args(["status", "--join", &address]);
    eventually("it answers", || {
        status.output().unwrap().status.success().then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_enrols_and_joins_from_the_back_of_a_long_queue() {
    let mut fleet = Fleet::found("").await;
    let oracle = fleet.plan.oracle_addresses()[0].to_string();
    let (address, _queue) = queue_for(oracle, Duration::from_secs(6)).await;
    fleet.start("data-4", &format!("{} --join {address}", fleet.token("")));
    fleet.all_up(9, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_does_its_worst_before_the_login_holds_little_memory() {
    const CALLERS: usize = 800;
    const MAX_KIB_EACH: usize = 100;
    host::process::raise_open_file_limit();
    let cluster = TestCluster::start().await;
    let status = format!("/proc/{}/status", cluster.pid("coordinator-1").unwrap());
    let resident_kib = || {
        let status = fs::read_to_string(&status).unwrap();
        let mut words = status.split_whitespace().skip_while(|it| *it != "RssAnon:");
        words.nth(1).unwrap().parse::<usize>().unwrap()
    };
    let variables = ["a", ""].repeat(3200);
    let before = resident_kib();
    let callers = [(); CALLERS].map(|()| {
        let mut caller = Client::open(&cluster.sql_addresses()[0]);
        caller
            .log_in(VERSION_3_0, &variables)
            .next_message()
            .unwrap();
        caller.raw(b"p\0\0\x03\0half a message").send();
        caller
    });
    let kib_each = resident_kib().saturating_sub(before) / callers.len();
    assert!(kib_each < MAX_KIB_EACH, "{kib_each} KiB each");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_loiterer_is_sent_away_from_every_port() {
    let cluster = TestCluster::start().await;
    let coordinator = cluster.node("coordinator-1").unwrap();
    let (internal, sql) = (coordinator.address(), coordinator.sql_address().unwrap());
    let mut loiterers = JoinSet::new();
    for (address, is_sql) in [(internal, false), (sql, true)] {
        for manner in MANNERS {
            let address = address.clone();
            loiterers.spawn(async move { loiter(address.as_str(), is_sql, manner).await });
        }
    }
    let all_gone = || {
        while loiterers.try_join_next().is_some() {}
        loiterers.is_empty().then_some(())
    };
    eventually("all are sent away", all_gone).await;
}
