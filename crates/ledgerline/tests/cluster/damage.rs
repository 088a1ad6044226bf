//! A node's files are damaged while it is down. It repairs itself or stops, and serves no damage.

use std::fs;
use std::path::PathBuf;

use node::NodeState;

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
