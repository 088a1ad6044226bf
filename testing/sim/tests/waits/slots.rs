//! Whenever a fault strikes, what a slot's function answers is true of the slot.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Cluster};

use crate::pair::{run, tell};

const SCHEMA: &str = "CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE sink (n bigint)";
const CREATE: &str =
    "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding')";
const SEND: &str = "INSERT INTO outbox VALUES (1); DELETE FROM outbox";
const TAKE: &str = "SELECT count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE '%outbox: INSERT%'";
const POINTS: u32 = 16;

async fn time(cluster: &Cluster, client: &mut Client, sql: &str) -> Duration {
    let began = cluster.host().now();
    client.execute(sql).await.unwrap();
    cluster.host().now() - began
}

/// The answer to `sql`, if the oracles stall `after` it is sent for longer than anyone waits for them.
async fn stalling(cluster: &Cluster, client: &mut Client, sql: &str, after: Duration) -> String {
    let (host, oracles) = (cluster.host(), &cluster.oracles);
    let stall = async {
        host.sleep(after).await;
        oracles.iter().for_each(|it| it.pause());
        host.sleep(Duration::from_secs(25)).await;
        cluster.heal();
        host.sleep(Duration::from_secs(5)).await;
    };
    zip(run(client, sql), stall).await.0
}

#[test]
fn a_slot_moves_if_and_only_if_its_consumer_commits() {
    for writes in [false, true] {
        tell(SCHEMA, async |pair| {
            let (cluster, client) = (pair.cluster, &mut pair.cluster.connect(1).await.unwrap());
            let sink = if writes { "INSERT INTO sink" } else { "" };
            let take = format!("BEGIN; {sink} {TAKE}");
            pair.first(CREATE).await;
            client.execute(&take).await.unwrap();
            let (took, mut answers) = (time(cluster, client, "COMMIT").await, BTreeSet::new());
            for point in 0..=POINTS {
                pair.first(&format!("DELETE FROM sink; {SEND}")).await;
                client.execute(&take).await.unwrap();
                let answer = stalling(cluster, client, "COMMIT", took * point / POINTS).await;
                let is_taken = match writes {
                    true => pair.first("TABLE sink").await == "1",
                    false => answer == "COMMIT",
                };
                let left = if is_taken { "0" } else { "1" };
                assert_eq!(pair.first(TAKE).await, left, "{answer} at point {point}");
                answers.insert(answer);
            }
            assert!(answers.len() > 1, "{answers:?}");
        });
    }
}

#[test]
fn a_slot_whose_creation_is_interrupted_is_whole_or_absent() {
    tell(SCHEMA, async |pair| {
        let (cluster, client) = (pair.cluster, &mut pair.cluster.connect(1).await.unwrap());
        let took = time(cluster, client, CREATE).await;
        for point in 0..=POINTS {
            pair.first("SELECT pg_drop_replication_slot('s')").await;
            let answer = stalling(cluster, client, CREATE, took * point / POINTS).await;
            let answers = (&answer[..], &pair.first(CREATE).await[..]);
            assert!(
                matches!(answers, ("s" | "40003", "42710") | ("40001" | "40003", "s")),
                "{answers:?} at point {point}"
            );
            pair.first(SEND).await;
            assert_eq!(pair.first(TAKE).await, "1", "{answer} at point {point}");
        }
    });
}
