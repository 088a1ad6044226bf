//! Nodes are stopped with SIGTERM, under load.

use local::Signal;
use node::Role;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::bank::Bank;
use crate::fixture::{TestCluster, eventually};
use crate::login;

const ROWS: i64 = 60;

/// A client whose transaction holds locks at every shard, and has a snapshot that must last.
async fn open_transaction(cluster: &TestCluster) -> Client {
    let client = cluster.connect(0).await;
    let create = "CREATE TABLE notes (id int PRIMARY KEY)";
    client.batch_execute(create).await.unwrap();
    let rows: Vec<_> = (0..ROWS).map(|id| format!("({id})")).collect();
    let insert = format!("BEGIN; INSERT INTO notes VALUES {}", rows.join(", "));
    client.batch_execute(&insert).await.unwrap();
    client
}

async fn count_notes(client: &Client) -> i64 {
    let count = client.query_one("SELECT count(*) FROM notes", &[]).await;
    count.unwrap().get(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_transaction_outlives_a_rolling_restart() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let long = open_transaction(&cluster).await;
    let nodes = cluster.nodes();
    for node in nodes.iter().filter(|it| it.role != Role::Coordinator) {
        let spare = cluster.command(&format!("node may-stop {} --wait 120", node.name));
        assert!(spare.status.success(), "{spare:?}");
        cluster.restart(&node.name).unwrap();
        assert_eq!(count_notes(&long).await, ROWS);
    }
    long.batch_execute("COMMIT").await.unwrap();
    assert_eq!(count_notes(&cluster.connect(1).await).await, ROWS);
    bank.carries_on().await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_may_not_stop_while_its_peer_is_down() {
    let cluster = TestCluster::start().await;
    cluster.kill("data-1").unwrap();
    let refusal = cluster.command("node may-stop data-2");
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("data-1 does not answer"));
    assert!(
        cluster
            .command("node may-stop oracle-1 --wait 120")
            .status
            .success()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_coordinator_dismisses_the_idle_and_lets_a_transaction_commit() {
    let cluster = TestCluster::start().await;
    let open = open_transaction(&cluster).await;
    let settings = format!(
        "host=127.0.0.1 port={} user=ledgerline",
        cluster.sql_port(0)
    );
    let (_idle, connection) = login::open(&settings).await.unwrap();

    cluster.signal("coordinator-1", Signal::TERM).unwrap();
    let farewell = connection.await.unwrap().unwrap_err();
    assert_eq!(farewell.code(), Some(&SqlState::ADMIN_SHUTDOWN));
    assert!(login::open(&settings).await.is_err());
    open.batch_execute("COMMIT").await.unwrap();
    let has_ended = || cluster.pid("coordinator-1").is_none().then_some(());
    eventually("the coordinator ends", has_ended).await;
    assert_eq!(count_notes(&cluster.connect(1).await).await, ROWS);
}
