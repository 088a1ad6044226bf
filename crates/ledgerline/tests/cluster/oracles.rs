//! Oracles are replaced under load, as an operator would do it.

use local::Cluster;
use node::{NodeState, NodeStatus};

use crate::bank::Bank;
use crate::fixture::{BINARY, TestCluster, eventually};

fn run(cluster: &TestCluster, words: &str) {
    let outcome = cluster.command(words);
    assert!(outcome.status.success(), "{words}: {outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bank_carries_on_as_a_dead_oracle_and_then_the_two_others_are_replaced() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let refusal = cluster.command("node remove oracle-1");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("--role oracle"));

    cluster.kill("oracle-1").unwrap();
    for number in 1..=3 {
        run(&cluster, "local add --role oracle");
        let spare = format!("oracle-{}", number + 3);
        let is_ready = |node: &NodeStatus| node.name == spare && node.state == NodeState::Up;
        let status = || {
            Cluster::open(BINARY.as_ref(), cluster.dir())
                .ok()?
                .status()
                .ok()
        };
        eventually("the spare joins", || {
            status()?.nodes.into_iter().find(is_ready)
        })
        .await;
        run(&cluster, &format!("node remove oracle-{number}"));
        bank.carries_on().await;
    }
    bank.close().await;
}
