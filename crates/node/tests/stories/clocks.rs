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
