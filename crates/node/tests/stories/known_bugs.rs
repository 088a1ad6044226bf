//! Open bugs that `tests/known-bugs` cannot stage. Each story asserts the right behaviour, and is
//! expected to fail.

use crate::cluster::{A_WHILE, DATA, ORACLES, Recover, has_leaders, tell};
use crate::last_copy::fill;
use crate::rot::{found_with_rows, in_shard};

/// See journal/bugs/hx-losses-that-remain.md.
#[test]
#[should_panic(expected = "no copy was repaired")]
fn copies_that_are_all_damaged_are_repaired_from_each_other() {
    tell(async |cluster| {
        found_with_rows(cluster).await;
        (DATA.iter()).for_each(|it| cluster.machine(it).drive().rot(in_shard(1)));
        cluster.sim.sleep(3 * A_WHILE).await;
        let is_sound = |name: &&str| !cluster.machine(name).drive().is_rotten();
        assert!(DATA.iter().any(is_sound), "no copy was repaired");
    });
}

/// See journal/bugs/hx-losses-that-remain.md.
#[test]
#[should_panic(expected = "the rows are out of reach")]
fn recover_brings_back_a_cluster_whose_oracles_have_all_lost_their_disks() {
    tell(async |cluster| {
        found_with_rows(cluster).await;
        cluster.wipe(&ORACLES);
        cluster.start(&ORACLES);
        cluster.sim.sleep(A_WHILE).await;
        (cluster.admin().go_back(|_| true).await).expect("the rows are out of reach");
    });
}

/// See journal/bugs/two-nodes-lost-as-a-third-returns.md.
#[test]
#[should_panic(expected = "a group waits")]
fn the_rest_serve_though_an_oracle_and_a_data_node_are_lost_as_a_third_node_returns() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.machine("data-3").pause();
        cluster.settled().await;
        cluster.crash(&["oracle-1", "data-1"]);
        cluster.machine("data-3").resume();
        assert!(has_leaders(&cluster.settled().await), "a group waits");
    });
}

/// See journal/bugs/waits-of-membership.md.
#[test]
#[should_panic(expected = "a group waits")]
fn a_node_restarts_just_as_another_dies() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&["data-1", "data-2"]);
        cluster.start(&["data-2"]);
        assert!(has_leaders(&cluster.settled().await), "a group waits");
    });
}
