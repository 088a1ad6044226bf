//! A change feed never goes on from a past that `recover` has discarded.

use simhost::Stream;
use workload::connection::Error;
use workload::connection::feed::{Event, Feed};

use crate::cluster::{Cluster, DATA, ORACLES, integers, tell, tell_catching};
use crate::last_copy::{RESOLVING, add_to_every_row, fill, recover};
use crate::whole_books::{fill_two_shards, leave_the_third_behind, lose_the_other_two, run};

async fn open(cluster: &Cluster<'_>, from: u64) -> Result<Feed<Stream>, Error> {
    let connection = cluster.connect_for_replication().await;
    connection.into_feed("s", from, "p").await
}

/// Returns the nodes of one shard, whose third copy is behind.
async fn set_up(cluster: &Cluster<'_>) -> (Vec<&'static str>, u64) {
    let [lost, _] = fill_two_shards(cluster).await;
    run(cluster, "CREATE PUBLICATION p FOR TABLE t").await;
    let mut connection = cluster.connect_for_replication().await;
    let (start, _) = connection.create_slot("s").await.unwrap();
    leave_the_third_behind(cluster, &lost).await;
    (lost, start)
}

/// The new values of `n`, and the LSN of the end.
async fn transaction(feed: &mut Feed<Stream>) -> Result<(Vec<String>, u64), Error> {
    let mut values = Vec::new();
    loop {
        match feed.next().await? {
            Event::Change(change) => values.extend(change.new.unwrap().remove(1)),
            Event::Commit(end, _) => return Ok((values, end)),
            _ => {}
        }
    }
}

#[test]
fn a_consumer_that_was_given_a_discarded_commit_is_refused() {
    tell(async |cluster| {
        let (lost, start) = set_up(cluster).await;
        add_to_every_row(cluster).await;
        let mut feed = open(cluster, 0).await.unwrap();
        let (_, end) = transaction(&mut feed).await.unwrap();
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        recover(cluster).await;
        run(cluster, "UPDATE t SET n = 7").await;

        assert!(transaction(&mut feed).await.is_err());
        for from in [end, 0] {
            let resumed = async { transaction(&mut open(cluster, from).await?).await };
            let refusal = resumed.await.unwrap_err();
            assert!(
                refusal.has_code("55000") && refusal.to_string().contains("recover"),
                "{refusal}"
            );
        }
        let resumed = transaction(&mut open(cluster, start).await.unwrap()).await;
        assert_eq!(resumed.unwrap().0, ["7"; 20]);
    });
    assert!(base::probe::has_reached(
        "changes: a stream meets a recovery"
    ));
}

#[test]
fn the_half_of_a_discarded_commit_that_was_read_ahead_is_never_given() {
    tell_catching(&["merge-across-a-recovery"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        run(cluster, "CREATE PUBLICATION p FOR TABLE t").await;
        run(
            cluster,
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        )
        .await;
        let mut feed = open(cluster, 0).await.unwrap();
        let mut writer = cluster.connect().await;
        cluster.sim.sleep(RESOLVING).await;
        // The shard is lost before it resolves again, so the feed stops short of all that is discarded.
        cluster.crash(&lost[2..]);
        writer.query("UPDATE t SET n = 6").await.unwrap();
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        recover(cluster).await;
        run(cluster, "UPDATE t SET n = 7").await;
        assert_eq!(transaction(&mut feed).await.unwrap().0, ["7"; 20]);
    });
}

#[test]
fn no_consumer_goes_on_across_a_recovery_that_keeps_parts_of_commits() {
    tell_catching(&["read-changes-across-a-loss-in-part"], async |cluster| {
        let (lost, start) = set_up(cluster).await;
        add_to_every_row(cluster).await;
        let mut feed = open(cluster, 0).await.unwrap();
        let (_, end) = transaction(&mut feed).await.unwrap();
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        let admin = cluster.admin();
        admin
            .recover(node::Later::Keep(&mut Vec::new()), |_| true)
            .await
            .unwrap();
        run(cluster, "UPDATE t SET n = 7").await;

        assert!(transaction(&mut feed).await.is_err());
        for from in [end, start, 0] {
            let resumed = async { transaction(&mut open(cluster, from).await?).await };
            let refusal = resumed.await.unwrap_err();
            assert!(
                refusal.has_code("55000") && refusal.to_string().contains("ledgerline recover"),
                "{refusal}"
            );
        }
        let mut connection = cluster.connect_for_replication().await;
        connection.create_slot("anew").await.unwrap();
        run(cluster, "UPDATE t SET n = 8").await;
        let connection = cluster.connect_for_replication().await;
        let mut anew = connection.into_feed("anew", 0, "p").await.unwrap();
        assert_eq!(transaction(&mut anew).await.unwrap().0, ["8"; 20]);
    });
}

/// If two oracles are lost with the data nodes, nothing shows that the last copies lack a commit.
#[test]
fn a_consumer_that_names_no_lsn_goes_on_only_if_a_recovery_is_known_to_have_lost_nothing() {
    let take = "SELECT count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL)";
    for is_lossless in [true, false] {
        tell(async move |cluster| {
            fill(cluster).await;
            run(
                cluster,
                "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
            )
            .await;
            if !is_lossless {
                leave_the_third_behind(cluster, &DATA).await;
                leave_the_third_behind(cluster, &ORACLES).await;
            }
            add_to_every_row(cluster).await;
            run(cluster, take).await;
            add_to_every_row(cluster).await;
            cluster.sim.sleep(RESOLVING).await;
            lose_the_other_two(cluster, &DATA);
            if !is_lossless {
                lose_the_other_two(cluster, &ORACLES);
            }
            cluster.settled().await;
            recover(cluster).await;
            let mut consumer = cluster.connect().await;
            if is_lossless {
                assert_eq!(integers(&mut consumer, take).await, [22]);
            } else {
                assert!(consumer.query(take).await.unwrap_err().has_code("55000"));
            }
        });
    }
}
