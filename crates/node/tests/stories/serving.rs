//! The parts of each role are wired together: SQL goes in at a coordinator, and stays in.

use crate::cluster::{DATA, ORACLES, everyone, integers, tell};

#[test]
fn rows_outlive_a_power_cut_and_the_loss_of_two_disks() {
    tell(async |cluster| {
        cluster.found().await;
        let mut connection = cluster.connect().await;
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

        let mut connection = cluster.connect().await;
        let audit = "SELECT count(*), sum(balance) FROM accounts";
        assert_eq!(integers(&mut connection, audit).await, [4, 104]);
    });
}

#[test]
fn sql_shows_the_cluster() {
    tell(async |cluster| {
        cluster.found().await;
        let mut connection = cluster.connect().await;
        let nodes = integers(&mut connection, "SELECT count(*) FROM ledgerline.nodes").await;
        let shards = integers(&mut connection, "SELECT count(*) FROM ledgerline.shards").await;
        assert_eq!((nodes, shards), ([7], [3]));
    });
}
