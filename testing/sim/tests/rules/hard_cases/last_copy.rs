//! Two of three copies die for good under load, one after the other, so that the third lacks nothing.

use sim::{Balancing, Layout, Member, Trial};
use simhost::Sim;

use super::{SOME_COMMITS, under_load_on};
use crate::stage::SECOND;

fn with_spares() -> Layout {
    let balancing = Balancing {
        spares: 2,
        zones: 1,
        settings: placement::Settings::default(),
    };
    Layout {
        balancing: Some(balancing),
        ..Layout::default()
    }
}

async fn lose_two_and_recover(sim: &Sim, trial: &Trial<'_>, of: &[Member], survivor: usize) {
    of[(survivor + 1) % 3].bury();
    trial.await_commits(5 * SOME_COMMITS).await;
    of[(survivor + 2) % 3].bury();
    sim.sleep(3 * SECOND).await;
    trial
        .cluster
        .admin()
        .recover(node::Later::Discard(&mut Vec::new()), |_| true)
        .await
        .unwrap();
    let branch = "replica: a last copy starts its group anew";
    assert!(base::probe::has_reached(branch));
    trial.await_commits(SOME_COMMITS).await;
}

#[test]
fn a_last_copy_that_was_up_to_date_loses_no_commit_and_tears_none() {
    for survivor in 0..3 {
        under_load_on(&with_spares(), &[], async |sim, trial| {
            let cluster = &trial.cluster;
            lose_two_and_recover(sim, trial, &cluster.data_nodes, survivor).await;
            cluster.data_nodes[3..].iter().for_each(Member::enlist);
            trial.undisturbed(cluster.at_rest()).await;
        });
    }
}

#[test]
fn timestamps_go_on_rising_from_the_last_oracle() {
    for survivor in 0..3 {
        under_load_on(&Layout::default(), &[], async |sim, trial| {
            lose_two_and_recover(sim, trial, &trial.cluster.oracles, survivor).await;
            trial.cluster.enlist_spare_oracles();
        });
    }
}
