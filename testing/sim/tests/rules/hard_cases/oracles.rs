//! The oracle fails over in the ways most likely to turn time back.

use base::GroupId;

use super::{SOME_COMMITS, under_load};
use crate::stage::SECOND;

#[test]
fn a_primary_is_frozen_replaced_and_woken_with_clients_on_both_sides() {
    under_load(&["trust-unconfirmed-oracle-batch"], async |sim, trial| {
        let (cluster, host) = (&trial.cluster, sim.host());
        let old = cluster.leader(GroupId::ORACLE).unwrap();
        old.pause();
        old.set_clock_rate(0);
        for other in cluster.oracles.iter().filter(|it| it.name() != old.name()) {
            cluster.network.cut(other, &old);
            cluster.network.cut(other, &cluster.coordinators[1]);
        }
        for node in cluster.data_nodes.iter().chain([&cluster.coordinators[0]]) {
            cluster.network.cut(node, &old);
        }
        cluster.forbid_detours();
        let resumed = host.timeout(2 * SECOND, trial.read_every_row(0)).await;
        resumed.expect("a standby takes over");
        let write = host.timeout(2 * SECOND, trial.write_every_row(0)).await;
        write.expect("a coordinator without an oracle gives up its locks");

        old.resume();
        let read = host.timeout(3 * SECOND, trial.read_every_row(1)).await;
        assert!(read.is_err(), "the old primary issued a snapshot");
        trial.write_every_row(0).await;
    });
}

#[test]
fn all_three_oracles_restart_with_their_clocks_set_back_an_hour() {
    under_load(&["oracle-forgets-ceiling"], async |_, trial| {
        for oracle in &*trial.cluster.oracles {
            oracle.cut_power();
            oracle.set_wall_clock_back(3600 * SECOND);
        }
        trial.cluster.heal();
        trial.await_commits(SOME_COMMITS).await;
    });
}

#[test]
fn the_primary_is_replaced_by_a_spare_whose_clock_is_an_hour_behind() {
    under_load(&["oracle-forgets-ceiling"], async |sim, trial| {
        let cluster = &trial.cluster;
        cluster.replace_oracle(&cluster.leader(GroupId::ORACLE).unwrap());
        let spare = cluster.living_oracles().last().unwrap();
        spare.set_wall_clock_back(3600 * SECOND);
        let leads =
            || (cluster.leader(GroupId::ORACLE)).is_some_and(|it| it.name() == spare.name());
        sim.wait_until(leads).await;
        trial.await_commits(SOME_COMMITS).await;
    });
}

#[test]
fn a_dead_oracle_is_replaced_and_then_another_may_die() {
    under_load(&[], async |_, trial| {
        let cluster = &trial.cluster;
        cluster.oracles[0].bury();
        cluster.replace_oracle(&cluster.oracles[0]);
        cluster.caught_up().await;
        cluster.oracles[1].cut_power();
        trial.await_commits(SOME_COMMITS).await;
    });
}

#[test]
fn commits_go_on_in_two_phases_while_the_oracle_holds_its_limit_of_rows() {
    const MAX_HELD_BYTES: u64 = 4000;
    let mut layout = sim::Layout::default();
    layout.settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
    layout.settings.oracle.max_held_bytes = MAX_HELD_BYTES;
    super::under_load_on(&layout, &[], async |sim, trial| {
        let cluster = &trial.cluster;
        let counts = || {
            cluster
                .leader(GroupId::ORACLE)
                .unwrap()
                .node()
                .unwrap()
                .carried()
                .unwrap()
        };
        // The shards' reports that they have logged the rows are lost.
        cluster.network.intercept(|frame| {
            let is_report =
                |it| matches!(it, rpc::Label::Request(rpc::Method::LogCarriedDecisions, _));
            match frame.from.starts_with("data") && rpc::labels(frame.bytes).any(is_report) {
                true => simhost::Fate::Lose,
                false => simhost::Fate::Deliver,
            }
        });
        sim.wait_until(|| counts().held_bytes >= MAX_HELD_BYTES / 2)
            .await;
        trial.await_commits(SOME_COMMITS).await;
        let full = counts();
        trial.await_commits(5 * SOME_COMMITS).await;
        assert_eq!(counts(), full, "none is carried, and none is even declined");
        assert!(
            full.held_bytes <= MAX_HELD_BYTES + MAX_HELD_BYTES / 4,
            "{full:?}"
        );
        cluster.network.release();
        sim.wait_until(|| counts().commits > full.commits).await;
    });
}
