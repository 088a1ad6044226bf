//! A change feed never goes on from a past that `recover` has discarded.

use futures_util::future::join;
use simhost::Stream;
use workload::connection::Error;
use workload::connection::feed::{Event, Feed};

use crate::cluster::{Cluster, DATA, ORACLES, integers, tell, tell_catching};
use crate::last_copy::{RESOLVING, add_to_every_row, fill, recover};
use crate::whole_books::{fill_two_shards, leave_the_third_behind, lose_the_other_two, now, run};

const ACKNOWLEDGE: &str =
    "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots";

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

async fn acknowledge_the_loss(cluster: &Cluster<'_>) {
    run(cluster, ACKNOWLEDGE).await;
}

async fn assert_refused(cluster: &Cluster<'_>, from: u64, reason: &str) {
    let resumed = async { transaction(&mut open(cluster, from).await?).await };
    let refusal = resumed.await.unwrap_err();
    assert!(
        refusal.has_code("55000") && refusal.to_string().contains(reason),
        "{refusal}"
    );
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
    tell_catching(&["resume-a-slot-across-a-loss"], async |cluster| {
        let (lost, start) = set_up(cluster).await;
        add_to_every_row(cluster).await;
        let mut feed = open(cluster, 0).await.unwrap();
        let (_, end) = transaction(&mut feed).await.unwrap();
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        recover(cluster).await;
        run(cluster, "UPDATE t SET n = 7").await;

        assert!(transaction(&mut feed).await.is_err());
        for from in [end, start, 0] {
            assert_refused(cluster, from, "before `ledgerline recover`").await;
        }
        acknowledge_the_loss(cluster).await;
        assert_refused(cluster, end, "this consumer had gone past").await;
        let resumed = transaction(&mut open(cluster, start).await.unwrap()).await;
        assert_eq!(resumed.unwrap().0, ["7"; 20]);
    });
}

/// Returns the LSN of a commit that a recovery has discarded, and a later LSN.
async fn discard_a_commit_that_was_given(cluster: &Cluster<'_>) -> [u64; 2] {
    let (lost, _) = set_up(cluster).await;
    add_to_every_row(cluster).await;
    let mut feed = open(cluster, 0).await.unwrap();
    let (_, end) = transaction(&mut feed).await.unwrap();
    lose_the_other_two(cluster, &lost);
    cluster.settled().await;
    recover(cluster).await;
    run(cluster, "UPDATE t SET n = 7").await;
    [end, 2 * now(cluster).await.0 + 1]
}

fn literal(lsn: u64) -> String {
    format!("'{:X}/{:X}'", lsn >> 32, lsn as u32)
}

fn advance(to: u64) -> String {
    format!("SELECT pg_replication_slot_advance('s', {})", literal(to))
}

#[test]
fn only_a_committed_advance_that_moves_nothing_acknowledges_a_loss() {
    let bugs = [
        "acknowledge-a-loss-before-the-commit",
        "acknowledge-a-loss-by-any-advance",
    ];
    tell_catching(&bugs, async |cluster| {
        let lsns = discard_a_commit_that_was_given(cluster).await;
        let mut session = cluster.connect().await;
        for lsn in lsns {
            let refusal = session.query(&advance(lsn)).await.unwrap_err();
            assert!(
                refusal.to_string().contains("before `ledgerline recover`"),
                "{refusal}"
            );
        }
        for ending in ["SELECT 1 / 0", "ROLLBACK", "ROLLBACK TO a; COMMIT"] {
            let attempt = format!("BEGIN; SAVEPOINT a; {ACKNOWLEDGE}");
            session.query(&attempt).await.unwrap();
            cluster.sim.sleep(RESOLVING).await;
            assert_eq!(session.query(ending).await.is_err(), ending.contains('/'));
            session.query("ROLLBACK").await.unwrap();
            cluster.sim.sleep(RESOLVING).await;
        }
        assert_refused(cluster, 0, "before `ledgerline recover`").await;
        run(cluster, &format!("BEGIN; {ACKNOWLEDGE}; COMMIT")).await;
        let resumed = transaction(&mut open(cluster, 0).await.unwrap()).await;
        assert_eq!(resumed.unwrap().0, ["7"; 20]);
    });
}

/// The consumer names the LSN in an advance, as the limit of a read, and in a confirmation.
#[test]
fn the_lsn_of_a_discarded_commit_never_invalidates_a_slot() {
    tell_catching(&["move-a-slot-into-a-gap"], async |cluster| {
        let [discarded, _] = discard_a_commit_that_was_given(cluster).await;
        acknowledge_the_loss(cluster).await;
        let mut session = cluster.connect().await;
        let refusal = session.query(&advance(discarded)).await.unwrap_err();
        assert!(refusal.to_string().contains("had gone past"), "{refusal}");
        let take = format!(
            "SELECT count(*) FROM pg_logical_slot_get_binary_changes('s', {}, NULL, \
             'proto_version', '1', 'publication_names', 'p')",
            literal(discarded)
        );
        assert_eq!(integers(&mut session, &take).await, [0]);
        for _ in 0..2 {
            let mut feed = open(cluster, 0).await.unwrap();
            assert_eq!(transaction(&mut feed).await.unwrap().0, ["7"; 20]);
            feed.confirm(discarded).unwrap();
            let more = cluster
                .sim
                .host()
                .timeout(RESOLVING, transaction(&mut feed))
                .await;
            assert!(more.is_err());
        }
    });
}

/// The slot goes back to a moment when this consumer already had it, and so still bears its lease's token.
#[test]
fn a_slot_whose_consumer_had_confirmed_a_discarded_commit_goes_on_once_it_is_advanced() {
    tell_catching(&["save-a-lease-across-a-loss"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        run(cluster, "CREATE PUBLICATION p FOR TABLE t").await;
        run(
            cluster,
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        )
        .await;
        let (mut feed, host) = (open(cluster, 0).await.unwrap(), cluster.sim.host());
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        let (_, end) = transaction(&mut feed).await.unwrap();
        feed.confirm(end).unwrap();
        assert!((host.timeout(RESOLVING, transaction(&mut feed)).await).is_err());
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        recover(cluster).await;
        run(cluster, "UPDATE t SET n = 7").await;

        assert!(transaction(&mut feed).await.is_err());
        // Its lease has time for a last renewal, before the next connection restarts its coordinator.
        cluster.sim.sleep(RESOLVING).await;
        acknowledge_the_loss(cluster).await;
        let resumed = transaction(&mut open(cluster, 0).await.unwrap()).await;
        assert_eq!(resumed.unwrap().0, ["7"; 20]);
    });
}

/// A feed's connection ends with such a recovery, so this reads the stream as a backup does.
#[test]
fn the_half_of_a_discarded_commit_that_was_read_ahead_is_never_given() {
    tell_catching(&["merge-across-a-recovery"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        let access = cluster.admin().access().await.unwrap();
        let (router, start) = (access.coordinator.router(), now(cluster).await);
        let mut stream = changes::Stream::after(router, start, changes::Filter::default());
        let read_twenty_rows = async {
            let mut commits = Vec::new();
            while commits.len() < 20 {
                match stream.next().await {
                    Ok(batch) => {
                        let changes = batch.changes.iter();
                        let rows =
                            changes.filter(|it| it.key.table() >= engine::Image::FIRST_USER_TABLE);
                        commits.extend(rows.map(|it| it.commit));
                    }
                    Err(changes::StreamError::Unavailable) => {
                        cluster.sim.sleep(RESOLVING / 15).await
                    }
                    Err(error) => panic!("{error}"),
                }
            }
            commits
        };
        let lose_one_update_and_make_another = async {
            let mut writer = cluster.connect().await;
            cluster.sim.sleep(RESOLVING).await;
            // The shard is lost before it resolves again, so the stream stops short of all that is discarded.
            cluster.crash(&lost[2..]);
            writer.query("UPDATE t SET n = 6").await.unwrap();
            lose_the_other_two(cluster, &lost);
            cluster.settled().await;
            recover(cluster).await;
            let mut writer = cluster.connect().await;
            writer.query("UPDATE t SET n = 7").await.unwrap();
            let [kept] = integers(&mut writer, "SELECT ledgerline.last_commit_timestamp()").await;
            base::Timestamp(kept as u64)
        };
        let (commits, kept) = join(read_twenty_rows, lose_one_update_and_make_another).await;
        assert_eq!(commits, [kept; 20]);
    });
    assert!(base::probe::has_reached(
        "changes: a stream meets a recovery"
    ));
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
        assert_refused(cluster, start, "before `ledgerline recover`").await;
        acknowledge_the_loss(cluster).await;
        for from in [end, start, 0] {
            assert_refused(cluster, from, "ledgerline recover").await;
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
fn a_slot_that_is_read_in_sql_goes_on_only_if_a_recovery_is_known_to_have_lost_nothing() {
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
