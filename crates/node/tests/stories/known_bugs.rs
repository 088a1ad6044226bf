//! Open bugs that `tests/known-bugs` cannot stage. Each story asserts the right behaviour, and is
//! expected to fail.

use std::time::Duration;

use base::ShardId;

use crate::cluster::{DATA, ORACLES, integers, tell};
use crate::cold_copies::{Copies, create_sequences, draw_above, fill_one_shard, split};
use crate::last_copy::{add_to_every_row, fill, recover};

/// See journal/bugs/ax-clocks-set-forward-age-history.md.
#[test]
#[should_panic(expected = "the snapshot was refused")]
fn clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot() {
    const MINUTE: Duration = Duration::from_secs(60);
    tell(async |cluster| {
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
        if let Err(error) = cluster.connect().await.query(&read).await {
            assert!(
                !format!("{error:?}").contains("72000"),
                "the snapshot was refused"
            );
        }
    });
}

/// See journal/bugs/ax-coordinator-that-outlives-a-restore.md.
#[test]
#[should_panic(expected = "a table was lost")]
fn a_coordinator_that_the_restored_oracles_never_knew_gives_no_oid_twice() {
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        cluster.crash(&["coordinator-1"]);
        let mut old = cluster.connect_through("coordinator-2").await;
        old.query("CREATE TABLE lost (id int)").await.unwrap();
        copies.put_back(cluster).await;
        cluster.settled().await;
        let _if_it_is_needed = cluster.admin().recover(|_| true).await;

        let mut new = cluster.connect().await;
        for name in ["a", "b", "c"] {
            let create = format!("CREATE TABLE {name} (id int)");
            new.query(&create).await.unwrap();
        }
        let _may_be_refused = old.query("CREATE TABLE old (id int)").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE tablename IN ('a', 'b', 'c')";
        assert_eq!(integers(&mut new, tables).await, [3], "a table was lost");
    });
}

/// See journal/bugs/ax-sequence-that-outran-its-leap.md.
#[test]
#[should_panic(expected = "') gave ")]
fn a_copy_that_missed_its_own_recovery_and_then_an_heirs_gives_no_number_twice() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        create_sequences(cluster).await;
        let mut last = [0; 33];
        let oldest = Copies::take(cluster, &[holders, others.clone()].concat()).await;
        draw_above(cluster, &mut last).await;
        oldest.put_back(cluster).await;
        recover(cluster).await;
        split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        let heirs = Copies::take(cluster, &others).await;
        draw_above(cluster, &mut last).await;
        for copies in [heirs, oldest] {
            copies.put_back(cluster).await;
            recover(cluster).await;
            draw_above(cluster, &mut last).await;
        }
    });
}
