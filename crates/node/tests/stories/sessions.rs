//! No session outlives a recovery that may have discarded commits.

use crate::cluster::{DATA, ORACLES, assert_ended, integers, tell, tell_catching};
use crate::last_copy::{COUNT, RESOLVING, add_to_every_row, count, fill, recover};
use crate::whole_books::{leave_the_third_behind, lose_the_other_two, now};

/// The temporary table's definition is in the session, and its rows are discarded. A session that
/// went on would take it for empty, and delete every permanent row.
#[test]
fn a_recovery_that_discards_commits_ends_every_older_session_before_it_runs_a_statement() {
    tell_catching(&["keep-sessions-across-a-loss"], async |cluster| {
        fill(cluster).await;
        let coordinator = cluster.coordinator("coordinator-2").await;
        let (mut stager, mut idle) = (coordinator.connect().await, coordinator.connect().await);
        leave_the_third_behind(cluster, &DATA).await;
        let stage = "CREATE TEMP TABLE keep AS SELECT id FROM t";
        stager.query(stage).await.unwrap();
        lose_the_other_two(cluster, &DATA);
        cluster.settled().await;
        recover(cluster).await;

        let purge = "DELETE FROM t WHERE id NOT IN (SELECT id FROM keep)";
        assert_ended(&mut stager, purge).await;
        assert_ended(&mut idle, "SELECT ledgerline.now()").await;
        assert_eq!(
            integers(&mut coordinator.connect().await, COUNT).await,
            [20, 20]
        );
    });
}

#[test]
fn a_recovery_that_is_known_to_lose_nothing_keeps_sessions_and_their_temporary_tables() {
    tell(async |cluster| {
        fill(cluster).await;
        let mut stager = cluster.connect().await;
        let stage = "CREATE TEMP TABLE t AS SELECT id, 2 AS n FROM t";
        stager.query(stage).await.unwrap();
        cluster.sim.sleep(RESOLVING).await;
        lose_the_other_two(cluster, &DATA);
        cluster.settled().await;
        recover(cluster).await;
        assert_eq!(integers(&mut stager, COUNT).await, [20, 40]);
    });
}

/// The last oracle and the last data node have both missed a commit, so nothing shows that it is lost.
#[test]
fn a_recovery_that_cannot_tell_what_it_lost_ends_sessions_and_refuses_snapshots_of_that_span() {
    let bugs = ["keep-sessions-across-a-loss", "read-an-unproven-moment"];
    tell_catching(&bugs, async |cluster| {
        let as_of = |moment: base::Timestamp| {
            format!("BEGIN; SET TRANSACTION SNAPSHOT '{}'; {COUNT}", moment.0)
        };
        fill(cluster).await;
        let kept = now(cluster).await;
        let mut older = cluster.connect_through("coordinator-2").await;
        add_to_every_row(cluster).await;
        leave_the_third_behind(cluster, &DATA).await;
        leave_the_third_behind(cluster, &ORACLES).await;
        add_to_every_row(cluster).await;
        let lost = now(cluster).await;
        lose_the_other_two(cluster, &DATA);
        lose_the_other_two(cluster, &ORACLES);
        cluster.settled().await;
        recover(cluster).await;

        assert_eq!(count(cluster).await, [20, 40]);
        assert_ended(&mut older, COUNT).await;
        let refusal = cluster.connect().await.query(&as_of(lost)).await;
        assert!(refusal.unwrap_err().has_code("72000"));
        let mut reader = cluster.connect().await;
        assert_eq!(integers(&mut reader, &as_of(kept)).await, [20, 20]);
    });
}

#[test]
fn a_recovery_that_loses_nothing_fails_open_transactions_with_40001_and_keeps_their_connections() {
    tell(async |cluster| {
        fill(cluster).await;
        let coordinator = cluster.coordinator("coordinator-2").await;
        let (mut reader, mut writer) = (coordinator.connect().await, coordinator.connect().await);
        reader.query("BEGIN; SELECT sum(n) FROM t").await.unwrap();
        writer.query("BEGIN; UPDATE t SET n = 2").await.unwrap();
        cluster.sim.sleep(RESOLVING).await;
        lose_the_other_two(cluster, &DATA);
        cluster.settled().await;
        recover(cluster).await;

        let steps = ["SELECT sum(n) FROM t", "UPDATE t SET n = 3; COMMIT"];
        for (mut session, step) in [reader, writer].into_iter().zip(steps) {
            let error = session.query(step).await.unwrap_err();
            assert!(error.has_code("40001"), "{error}");
            session.query("ROLLBACK").await.unwrap();
            let changed = integers(&mut session, "SELECT count(*) FROM t WHERE n > 1").await;
            assert_eq!(changed, [0]);
        }
    });
}
