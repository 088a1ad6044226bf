//! The parts of each role are wired together: SQL goes in at a coordinator, and stays in.

use simhost::Stream;
use workload::connection::{Connection, Login};

use crate::cluster::{Cluster, DATA, ORACLES, everyone, tell};

/// Starts the coordinator afresh, and connects to it.
async fn connect(cluster: &Cluster<'_>) -> Connection<Stream> {
    let name = "coordinator-1";
    let node = cluster.launch(name, cluster.config(name)).await.unwrap();
    let (client, server) = (cluster.machine("client"), cluster.machine(name));
    let (near, far) = cluster.sim.network().stream(&client, &server);
    node.sql().unwrap().serve(far);
    Connection::open(near, &Login::default()).await.unwrap()
}

async fn integers<const N: usize>(connection: &mut Connection<Stream>, sql: &str) -> [i64; N] {
    connection.query(sql).await.unwrap().integers().unwrap()
}

#[test]
fn rows_outlive_a_power_cut_and_the_loss_of_two_disks() {
    tell(async |cluster| {
        cluster.found().await;
        let mut connection = connect(cluster).await;
        for sql in [
            "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)",
            "INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30), (4, 40)",
            "UPDATE accounts SET balance = balance + 1",
        ] {
            connection.query(sql).await.unwrap();
        }
        for name in everyone() {
            cluster.machine(name).cut_power();
        }
        cluster.wipe(&[ORACLES[0], DATA[0]]);
        cluster.start(&everyone());

        let mut connection = connect(cluster).await;
        let audit = "SELECT count(*), sum(balance) FROM accounts";
        assert_eq!(integers(&mut connection, audit).await, [4, 104]);
    });
}

#[test]
fn sql_shows_the_cluster() {
    tell(async |cluster| {
        cluster.found().await;
        let mut connection = connect(cluster).await;
        let nodes = integers(&mut connection, "SELECT count(*) FROM ledgerline.nodes").await;
        let shards = integers(&mut connection, "SELECT count(*) FROM ledgerline.shards").await;
        assert_eq!((nodes, shards), ([7], [3]));
    });
}
