//! The hostile client, against real processes.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use local::Signal;

use crate::commands::printed;
use crate::contained::start_small;
use crate::fixture::{BINARY, TestCluster, eventually};

fn attack(cluster: &TestCluster, options: &str) -> Command {
    let words = format!(
        "drill hostile {} {options}",
        cluster.sql_addresses().join(" ")
    );
    let mut command = cluster.with_environment(BINARY);
    command.args(words.split(' '));
    command
}

/// These have a test of their own, so that adding them has changed no other's draws.
const MEMORY_SCRIPTS: [&str; 9] = [
    "memory: arrays of documents",
    "memory: copies of a constant",
    "memory: batches of wide rows",
    "memory: readers of a wide row",
    "memory: huge texts of rows",
    "memory: uncounted lists",
    "memory: large plans of short statements",
    "memory: large views",
    "memory: long grants",
];

/// Waits and elections depend on the machine, so they are not judged here.
#[tokio::test]
async fn a_short_attack_meets_no_internal_error_and_stops_no_node() {
    let cluster = TestCluster::start().await;
    let options = "--seed 1 --statements 10000 --connections 3 --beside-faults";
    let mut command = attack(&cluster, options);
    command.args(["--skip", &MEMORY_SCRIPTS.join(",")]);
    assert_withstands(&cluster, command);
}

/// One connection and small nodes keep the test itself from needing much memory.
#[tokio::test]
async fn asking_for_uncounted_memory_meets_no_internal_error_and_stops_no_node() {
    let (cluster, _client) = start_small().await;
    let options = "--seed 1 --scripts memory: --statements 100 --connections 1 --timeout-ms 200 --beside-faults";
    assert_withstands(&cluster, attack(&cluster, options));
}

fn assert_withstands(cluster: &TestCluster, mut attack: Command) {
    let printed = printed(attack.output().unwrap());
    assert!(printed.contains("Outcomes: succeeded"), "{printed}");
    for node in cluster.nodes() {
        assert!(cluster.pid(&node.name).is_some(), "{} stopped", node.name);
    }
}

#[tokio::test]
async fn the_verdict_names_a_death_its_elections_and_a_bystanders_wait() {
    let cluster = TestCluster::start().await;
    let options =
        "--seed 1 --scripts constants --connections 1 --max-wait-ms 0 --statements 1000000000";
    let mut command = attack(&cluster, options);
    let mut drill = command
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(drill.stderr.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(lines.any(|line| line.contains("LongWait")));
    let rest = std::thread::spawn(|| Vec::from_iter(lines).join("\n"));

    let victim = cluster.status().unwrap().shards[0]
        .group
        .leader
        .clone()
        .unwrap();
    cluster.signal(&victim, Signal::KILL).unwrap();
    eventually("the map has heard", || {
        let status = cluster.status().ok()?;
        let node = status.nodes.iter().find(|it| it.name == victim)?;
        let has_successor = status.shards[0].group.leader.as_ref()? != &victim;
        (node.state != node::NodeState::Up && has_successor).then_some(())
    })
    .await;
    let interrupt = Command::new("kill")
        .args(["-INT", &drill.id().to_string()])
        .status();
    assert!(interrupt.unwrap().success());

    assert!(!drill.wait().unwrap().success());
    let printed = rest.join().unwrap();
    let verdict = printed.split("Contained is broken").nth(1).expect(&printed);
    for breach in [
        "of LongWait",
        "unplanned terms in shard 0",
        &format!("{victim} is not up"),
    ] {
        assert!(verdict.contains(breach), "{verdict}");
    }
}
