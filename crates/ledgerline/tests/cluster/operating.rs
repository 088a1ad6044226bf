//! Growing and shrinking a cluster under load, with the commands of `docs/operating/scale.md`.

use std::fs;
use std::process::{Child, Stdio};

use local::Role;
use node::NodeStatus;

use crate::bad_input::assert_refused;
use crate::bank::Bank;
use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, eventually};

/// A node that was started by hand, and ends with its test.
struct ByHand(Child);

impl Drop for ByHand {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

fn shown(cluster: &TestCluster, name: &str) -> Option<NodeStatus> {
    let nodes = cluster.status().ok()?.nodes;
    nodes.into_iter().find(|node| node.name == name)
}

async fn given_a_share(cluster: &TestCluster, name: &str) -> NodeStatus {
    let with_a_share = || shown(cluster, name).filter(|node| node.replicas > 0);
    eventually("the node is given its share", with_a_share).await
}

/// Runs `ledgerline WORDS --join`, as on a machine that knows nothing of the cluster's folder.
fn from_afar(cluster: &TestCluster, words: &str) -> std::process::Output {
    let words = format!("{words} --join {}", cluster.oracle_addresses()[0]);
    let mut command = cluster.with_environment(BINARY);
    command.args(words.split(' ')).output().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_data_node_is_replaced_under_load_and_the_cluster_restarts_as_it_then_is() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    assert_refused(
        cluster.command("node remove data-3"),
        "would leave 2 data nodes",
    );
    printed(cluster.command("local add --role data --count 3"));
    cluster.kill("data-2").unwrap();
    for old in ["data-2", "data-1", "data-3"] {
        printed(cluster.command(&format!("node remove {old}")));
        assert_eq!(cluster.pid(old), None);
        bank.carries_on().await;
    }
    bank.close().await;

    printed(cluster.command("local stop"));
    printed(cluster.command("local start"));
    let listed = printed(cluster.command("local status"));
    assert!(
        listed.contains("data-6") && !listed.contains("data-1"),
        "{listed}"
    );
    let holders = "SELECT name FROM ledgerline.nodes WHERE replicas > 0 ORDER BY name";
    let holders = cluster.connect(0).await.query(holders, &[]).await.unwrap();
    let holders: Vec<&str> = holders.iter().map(|row| row.get(0)).collect();
    assert_eq!(holders, ["data-4", "data-5", "data-6"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_holds_nothing_until_it_is_undrained() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    printed(cluster.command("local add --role data"));
    let drain = cluster.command("node drain data-1");
    assert!(String::from_utf8_lossy(&drain.stderr).contains("draining data-1: "));
    assert!(printed(drain).contains("data-1 is drained"));
    assert!(printed(cluster.command("node list")).contains("up, drained"));
    assert_refused(
        cluster.command("node drain data-2"),
        "hint: add a node first",
    );

    printed(cluster.command("node undrain data-1"));
    given_a_share(&cluster, "data-1").await;
    bank.carries_on().await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_node_says_so_and_a_new_one_takes_its_name_and_address() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let old = cluster.node("data-1").unwrap();
    printed(cluster.command("local add --role data"));
    printed(from_afar(&cluster, "node remove data-1"));
    eventually("it stops", || cluster.pid("data-1").is_none().then_some(())).await;
    let log = fs::read_to_string(&old.log).unwrap();
    assert!(log.contains("error: this node has been removed"), "{log}");
    printed(cluster.command("local start"));
    assert!(!printed(cluster.command("local status")).contains("data-1"));

    let (address, folder) = (old.address(), old.dir.display());
    let start = format!("start --role data --name data-1 --listen {address} --dir {folder}");
    assert_refused(from_afar(&cluster, &start), "start it on an empty folder");
    fs::remove_dir_all(&old.dir).unwrap();
    let mut command = cluster.with_environment(BINARY);
    command
        .args(start.split(' '))
        .args(["--zone", "east", "--join"]);
    command.arg(cluster.oracle_addresses()[1].as_str());
    let _new = ByHand(command.stderr(Stdio::null()).spawn().unwrap());
    let new = given_a_share(&cluster, "data-1").await;
    assert_eq!(new.zone.as_deref(), Some("east"));
    bank.carries_on().await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_thread_of_an_added_coordinator_finds_shards_that_moved_while_it_was_idle() {
    let cluster = TestCluster::start().await;
    let table = "CREATE TABLE safe (id int PRIMARY KEY); INSERT INTO safe VALUES (1), (2), (3)";
    cluster.connect(0).await.batch_execute(table).await.unwrap();
    let mut plan = local::Cluster::clone(&cluster);
    let added = plan.add(Role::Coordinator).unwrap();
    let (address, sql) = (added.address(), added.sql_address().unwrap());
    let start =
        format!("start --role coordinator --threads 3 --listen {address} --sql-listen {sql}");
    let mut command = cluster.with_environment(BINARY);
    command.env("HOME", cluster.dir());
    command.args(start.split(' ')).arg("--join");
    command.arg(cluster.oracle_addresses()[0].as_str());
    let _added = ByHand(command.stderr(Stdio::null()).spawn().unwrap());
    eventually("it serves", || {
        std::net::TcpStream::connect(sql.as_str()).ok()
    })
    .await;

    printed(cluster.command("local add --role data --count 3"));
    for old in ["data-1", "data-2", "data-3"] {
        printed(cluster.command(&format!("node remove {old}")));
    }
    for _thread in 0..2 {
        let client = TestCluster::connect_to(added.sql_port.unwrap()).await;
        assert_eq!(
            client.query("SELECT * FROM safe", &[]).await.unwrap().len(),
            3
        );
    }
}

#[tokio::test]
async fn coordinators_come_and_go_but_the_last_stays() {
    let cluster = TestCluster::start().await;
    let added = printed(cluster.command("local add --role coordinator"));
    let port = added.trim().rsplit_once(':').unwrap().1.parse().unwrap();
    printed(cluster.command("node remove coordinator-1"));
    printed(cluster.command("node remove coordinator-2"));
    assert_refused(
        cluster.command("node remove coordinator-3"),
        "last coordinator",
    );
    assert!(printed(cluster.command("local env")).contains(&format!("PGPORT={port}\n")));
    let client = TestCluster::connect_to(port).await;
    client
        .simple_query("SELECT ledgerline.now()")
        .await
        .unwrap();

    printed(cluster.command("local stop"));
    assert_refused(cluster.command("local add --role data"), "is not running");
}
