//! A node's files are damaged. It repairs itself or stops, and serves no damage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use node::{Health, NodeState};

use crate::bank::Bank;
use crate::fixture::{TestCluster, eventually};

const VICTIM: &str = "data-1";

/// Flips one bit in the middle of what has been written to each of the victim's files that match.
fn flip_bits(cluster: &TestCluster, part: &str, matches: fn(&str) -> bool) {
    let files = fs::read_dir(cluster.node(VICTIM).unwrap().dir.join(part)).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    let matches = |path: &PathBuf| matches(path.file_name().unwrap().to_str().unwrap());
    let files: Vec<_> = files.filter(matches).collect();
    assert!(!files.is_empty());
    for path in files {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2;
        bytes[middle] ^= 0x10;
        fs::write(path, bytes).unwrap();
    }
}

/// Starts the victim, and does as it says if it stops. Then the bank has to depend on it.
async fn survives_damage(cluster: &TestCluster, bank: Bank) {
    let victim = cluster.node(VICTIM).unwrap();
    drop(cluster.restart(VICTIM));
    bank.carries_on().await;
    let has_stopped = eventually("the victim recovers or stops", || {
        if cluster.pid(VICTIM).is_none() {
            return Some(true);
        }
        let nodes = cluster.status().ok()?.nodes;
        let all_up = nodes.iter().all(|it| it.state == NodeState::Up);
        // It leads again only once it has read its log and caught up.
        let leads = nodes.iter().any(|it| it.name == VICTIM && it.leaders > 0);
        (all_up && leads).then_some(false)
    });
    if has_stopped.await {
        let log = fs::read_to_string(&victim.log).unwrap();
        assert!(log.ends_with("it refills from its peers\n"), "{log}");
        fs::remove_dir_all(&victim.dir).unwrap();
    }
    cluster.heal().await;
    cluster.kill("data-2").unwrap();
    bank.carries_on().await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_flipped_bit_in_the_log_loses_nothing() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    cluster.kill(VICTIM).unwrap();
    flip_bits(&cluster, "log", |name| name.ends_with(".raftlog"));
    survives_damage(&cluster, bank).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_flipped_bit_in_the_store_loses_nothing() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    cluster.kill(VICTIM).unwrap();
    flip_bits(&cluster, "store", |name| name.starts_with("MANIFEST"));
    survives_damage(&cluster, bank).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rot_in_a_running_nodes_rows_is_found_and_repaired_with_no_operator() {
    let cluster = TestCluster::start().await;
    let rows =
        "CREATE TABLE cold AS SELECT g, repeat(md5(g::text), 32) FROM generate_series(1, 20000) g";
    cluster.connect(0).await.batch_execute(rows).await.unwrap();
    let victim = cluster.node(VICTIM).unwrap();
    let (path, bytes) = eventually("the rows are flushed", || {
        let files = fs::read_dir(victim.dir.join("store")).unwrap().flatten();
        let mut files = files.filter_map(|it| Some((it.path(), it.metadata().ok()?.len())));
        files.find(|(path, bytes)| path.extension() == Some("sst".as_ref()) && *bytes > 2 << 20)
    })
    .await;
    let file = fs::File::options().write(true).open(path).unwrap();
    for ninth in 1..9 {
        file.write_all_at(b"rot", bytes / 9 * ninth).unwrap();
    }

    eventually("the victim drops the damage, and leads again", || {
        let log = fs::read_to_string(&victim.log).unwrap();
        log.split_once("refilled")?.1.find(": leads")
    })
    .await;
    let is_healthy = || {
        cluster
            .status()
            .ok()
            .filter(|it| it.health() == Health::Healthy)
    };
    eventually("the victim is refilled", is_healthy).await;
    cluster.kill("data-2").unwrap();
    let client = cluster.connect(0).await;
    let count = "SELECT count(*) FROM cold WHERE repeat = repeat(md5(g::text), 32)";
    assert_eq!(
        client.query_one(count, &[]).await.unwrap().get::<_, i64>(0),
        20_000
    );
}
