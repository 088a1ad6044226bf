//! Timestamps and the wall clock part: hours go by in which none is issued, or they leap ahead.

use std::time::Duration;

use simhost::Sim;

use crate::cluster::{Cluster, DATA, ORACLES, Recover, everyone, integers, tell, tell_catching};
use crate::last_copy::{COUNT, add_to_every_row, fill};

const HOUR: Duration = Duration::from_secs(60 * 60);

/// How many minutes timestamps are behind the coordinator's wall clock.
async fn minutes_behind(cluster: &Cluster<'_>) -> i64 {
    let lag = "SELECT ((extract(epoch FROM now()) - ledgerline.now() / 1e9) / 60)::bigint";
    integers::<1>(&mut cluster.connect().await, lag).await[0]
}

#[test]
fn timestamps_tell_the_time_after_a_night_without_power() {
    tell_catching(&["ask-no-other-clock"], async |cluster| {
        cluster.found().await;
        assert_eq!(minutes_behind(cluster).await, 0);
        cluster.crash(&everyone());
        for name in everyone() {
            cluster.machine(name).set_wall_clock_forward(12 * HOUR);
        }
        cluster.start(&everyone());
        assert_eq!(minutes_behind(cluster).await, 0);
    });
}

#[test]
fn two_clocks_that_are_stepped_alike_throw_timestamps_ahead_by_an_hour_at_most() {
    tell(async |cluster| {
        cluster.found().await;
        assert_eq!(minutes_behind(cluster).await, 0);
        cluster.crash(&ORACLES);
        for name in &ORACLES[..2] {
            cluster.machine(name).set_wall_clock_forward(1000 * HOUR);
        }
        cluster.start(&ORACLES);
        assert!(minutes_behind(cluster).await >= -2 * 60);
    });
}

#[test]
fn timestamps_tell_the_time_when_a_primary_dies_that_has_long_been_idle() {
    let lag = || {
        let sim = &Sim::new(0);
        sim.run(async {
            let cluster = &Cluster::new(sim);
            cluster.found().await;
            assert_eq!(minutes_behind(cluster).await, 0);
            cluster.crash(&["coordinator-1"]);
            sim.sleep(HOUR + HOUR / 6).await;
            let primary = cluster.admin().status().await.unwrap().oracle.leader;
            cluster.crash(&[&primary.unwrap()]);
            minutes_behind(cluster).await
        })
    };
    assert_eq!(lag(), 0);
    base::probe::plant(Some("let-an-idle-ceiling-age"));
    let planted = lag();
    base::probe::plant(None);
    assert!(planted > 0);
}

#[test]
fn the_leap_of_an_oracle_that_restarts_and_is_recovered_ages_no_snapshot() {
    const RETENTION: Duration = Duration::from_secs(30);
    tell_catching(&["miss-a-leap-before-the-start"], async |cluster| {
        fill(cluster).await;
        let mut connection = cluster.connect().await;
        let [snapshot] = integers(&mut connection, "SELECT ledgerline.now()").await;
        let taken = cluster.sim.now();
        add_to_every_row(cluster).await;
        // So that the recovery can show the snapshot to be whole.
        cluster.sim.sleep(crate::last_copy::RESOLVING).await;

        cluster.crash(&everyone());
        let mut config = cluster.config("oracle-3");
        config.settings.history.retention = RETENTION;
        drop(cluster.launch("oracle-3", config));
        cluster.start(&DATA);
        cluster.sim.sleep(RETENTION / 6).await;
        cluster.admin().go_back(|_| true).await.unwrap();
        add_to_every_row(cluster).await;
        let mut connection = cluster.connect().await;
        let end = taken + RETENTION * 9 / 10;
        cluster.sim.sleep(end - cluster.sim.now()).await;

        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'");
        connection.query(&import).await.unwrap();
        assert_eq!(integers(&mut connection, COUNT).await, [20, 20]);
    });
}

#[test]
fn clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot() {
    const MINUTE: Duration = Duration::from_secs(60);
    tell_catching(&["witness-no-leap"], async |cluster| {
        fill(cluster).await;
        let mut connection = cluster.connect().await;
        let [snapshot] = integers(&mut connection, "SELECT ledgerline.now()").await;
        cluster.crash(&ORACLES);
        for name in ORACLES {
            cluster.machine(name).set_wall_clock_forward(10 * MINUTE);
        }
        cluster.start(&ORACLES);
        add_to_every_row(cluster).await;
        cluster.sim.sleep(MINUTE).await;

        let read = format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'; SELECT count(*) FROM t");
        assert_eq!(integers(&mut cluster.connect().await, &read).await, [20]);
    });
}

/// Crashes the primary oracle again and again, and returns by how many milliseconds timestamps are then ahead.
async fn fail_over_repeatedly(cluster: &Cluster<'_>) -> i64 {
    for _ in 0..5 {
        let primary = cluster.healthy().await.oracle.leader.unwrap();
        cluster.crash(&[&primary]);
        cluster.start(&[&primary]);
        add_to_every_row(cluster).await;
    }
    let lead = "SELECT (ledgerline.now() / 1e6 - 1000 * extract(epoch FROM now()))::bigint";
    integers::<1>(&mut cluster.connect().await, lead).await[0]
}

#[test]
fn a_read_as_of_a_time_has_just_the_earlier_commits_though_the_oracle_has_failed_over() {
    const PAUSE: Duration = Duration::from_millis(20);
    tell_catching(&["log-no-lead-at-a-succession"], async |cluster| {
        fill(cluster).await;
        assert!(fail_over_repeatedly(cluster).await > 1000);
        let mut connection = cluster.connect().await;
        let expected = integers::<2>(&mut connection, COUNT).await;
        cluster.sim.sleep(PAUSE).await;
        let time = types::time::Timestamp::from_unix(cluster.sim.host().wall_clock());
        cluster.sim.sleep(PAUSE).await;
        connection.query("UPDATE t SET n = n + 1").await.unwrap();

        let time = types::Value::TimestampTz(time);
        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{time}'");
        connection.query(&import).await.unwrap();
        assert_eq!(integers(&mut connection, COUNT).await, expected);
    });
}

/// The cluster is at version 8, which logs no leads, and two of its oracles are lost.
#[test]
fn recover_is_told_no_time_that_is_too_late_though_no_lead_was_logged() {
    tell(async |cluster| {
        for name in everyone() {
            let mut config = cluster.config(name);
            config.settings.placement.versions.newest = base::ClusterVersion::V8;
            drop(cluster.launch(name, config));
        }
        cluster.init().await.unwrap();
        let create = "CREATE TABLE t AS SELECT 1 AS n";
        cluster.connect().await.query(create).await.unwrap();
        assert!(fail_over_repeatedly(cluster).await > 1000);
        let [moment] = integers(&mut cluster.connect().await, "SELECT ledgerline.now()").await;
        let issued_by = cluster.sim.host().wall_clock();
        cluster.crash(&ORACLES[..2]);

        let calendar = cluster.admin().cautious_calendar().await;
        let told = Duration::from_nanos(calendar.time_of(base::Timestamp(moment as u64)).0);
        let right = issued_by - Duration::from_secs(10)..issued_by - Duration::from_millis(500);
        assert!(right.contains(&told), "{told:?}, against {issued_by:?}");
    });
}

#[test]
fn the_time_of_a_timestamp_is_told_after_a_recovery_has_put_timestamps_a_minute_ahead() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&ORACLES[..2]);
        cluster.admin().go_back(|_| true).await.unwrap();
        let mut connection = cluster.connect().await;
        let asked = cluster.sim.host().wall_clock();
        let [moment] = integers(&mut connection, "SELECT ledgerline.now()").await;
        let issued_by = cluster.sim.host().wall_clock();
        assert!(Duration::from_nanos(moment as u64) > issued_by + Duration::from_secs(30));

        let calendar = cluster.admin().cautious_calendar().await;
        let told = Duration::from_nanos(calendar.time_of(base::Timestamp(moment as u64)).0);
        assert!((asked..=issued_by).contains(&told), "{told:?}, {asked:?}");
    });
}
