//! Disks that come back old, fill up, fail to sync, or cannot be read.

use base::GroupId;
use sim::{Cluster, Member, Trial};
use simhost::{DiskFault, Sim};

use super::{SOME_COMMITS, under_load};
use crate::stage::SECOND;

fn first_shard(cluster: &Cluster) -> GroupId {
    cluster.shards[0].id.into()
}

/// The group's leader, and its two followers.
fn members(cluster: &Cluster, group: GroupId) -> [Member; 3] {
    let leader = cluster.leader(group).unwrap();
    let mut holders = cluster.holders(group);
    holders.sort_by_key(|it| it.name() != leader.name());
    holders.try_into().ok().unwrap()
}

/// After time enough for many elections, the group has no leader. Returns its status, which says why.
async fn expect_wait(
    sim: &Sim,
    cluster: &Cluster,
    group: GroupId,
    [gone, back]: [&Member; 2],
) -> String {
    sim.sleep(5 * SECOND).await;
    let mut status = cluster.admin().status().await.unwrap();
    let status = match group {
        GroupId::ORACLE => status.oracle,
        _ => status.shards.remove(0).group,
    };
    assert_eq!(status.leader, None);
    let (why, gone, back) = (status.waiting.unwrap(), gone.name(), back.name());
    assert!(
        why.contains(&format!("{back} restarted, and waits for {gone}")),
        "{why}"
    );
    assert!(why.contains(&format!("Bring back {gone}.")), "{why}");
    why
}

fn offers_a_word(why: &str, member: &Member) -> bool {
    why.contains(&format!("`ledgerline vouch {}`", member.name()))
}

/// Only the leader and one follower save some writes. The follower then forgets them, and the
/// leader is cut off.
async fn restore_an_old_disk(sim: &Sim, trial: &Trial<'_>, group: GroupId) {
    let cluster = &trial.cluster;
    let [holder, forgetful, behind] = members(cluster, group);
    let old_disk = forgetful.drive().copy();
    cluster.isolate(&behind);
    let applied = || holder.replica(group).unwrap().applied;
    let before = applied();
    sim.wait_until(|| applied() > before + 2).await;
    trial.await_commits(SOME_COMMITS).await;
    // So every shard has a commit that only those two hold, and that may be only a moment old.
    trial.write_every_row(0).await;

    forgetful.cut_power();
    forgetful.drive().restore(&old_disk);
    cluster.network.heal();
    cluster.isolate(&holder);
    cluster.network.cut(&holder, &cluster.outside);
    forgetful.start();
    let why = expect_wait(sim, cluster, group, [&holder, &forgetful]).await;
    // The oracle logs where each commit lies, so at a shard the operator's word is known to be false.
    // Of the oracle's own writes it is known only if a shard has heard of them.
    let is_known = why.contains("Every copy that is running lacks commits");
    assert!(is_known || group == GroupId::ORACLE, "{why}");
    if is_known {
        assert!(!offers_a_word(&why, &forgetful), "{why}");
        // An oracle takes the word for its copy of the map, which may lack nothing.
        let taken = cluster.admin().vouch(forgetful.name()).await;
        assert!(taken.is_err() || group == GroupId::ORACLE);
        assert!(forgetful.replica(group).unwrap().is_unproven);
    } else {
        assert!(offers_a_word(&why, &forgetful), "{why}");
    }
}

/// The leader is gone, and a follower restarts with a sound disk, which only an operator can know.
async fn vouch_for_a_disk(sim: &Sim, trial: &Trial<'_>, group: GroupId) {
    let cluster = &trial.cluster;
    let [gone, restarted, _] = members(cluster, group);
    gone.cut_power();
    restarted.start();
    let why = expect_wait(sim, cluster, group, [&gone, &restarted]).await;
    assert!(offers_a_word(&why, &restarted), "{why}");
    cluster.admin().vouch(restarted.name()).await.unwrap();
    trial.write_every_row(0).await;
}

/// The group's leader halts and says why, the others go on, and it recovers once it is mended.
async fn break_a_disk(sim: &Sim, trial: &Trial<'_>, group: GroupId, fault: DiskFault) {
    let victim = trial.cluster.leader(group).unwrap();
    victim.drive().fail(fault);
    sim.wait_until(|| !victim.is_up()).await;
    assert!(victim.halts()[0].contains(simhost::SIMULATED_FAULT));
    trial.write_every_row(0).await;
    victim.drive().mend();
    victim.start();
    trial.cluster.caught_up().await;
}

#[test]
fn a_shard_with_an_old_disk_waits_for_the_only_other_holder_of_a_write() {
    under_load(&["vote-at-once-after-restart"], async |sim, trial| {
        restore_an_old_disk(sim, trial, first_shard(&trial.cluster)).await;
    });
}

#[test]
fn the_oracle_with_an_old_disk_waits_for_the_only_other_holder_of_its_ceiling() {
    under_load(&["vote-at-once-after-restart"], async |sim, trial| {
        restore_an_old_disk(sim, trial, GroupId::ORACLE).await;
    });
}

#[test]
fn a_shard_goes_on_once_its_restarted_disk_is_vouched_for() {
    under_load(&[], async |sim, trial| {
        vouch_for_a_disk(sim, trial, first_shard(&trial.cluster)).await;
    });
}

#[test]
fn the_oracle_goes_on_once_its_restarted_disk_is_vouched_for() {
    under_load(&[], async |sim, trial| {
        vouch_for_a_disk(sim, trial, GroupId::ORACLE).await;
    });
}

#[test]
fn a_node_whose_disk_is_full_or_fails_to_sync_halts_and_loses_nothing() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        under_load(&[], async |sim, trial| {
            for group in [first_shard(&trial.cluster), GroupId::ORACLE] {
                break_a_disk(sim, trial, group, fault).await;
            }
        });
    }
}

#[test]
fn a_node_that_reads_damage_halts_rather_than_serve_it() {
    under_load(&[], async |sim, trial| {
        let shard = first_shard(&trial.cluster);
        break_a_disk(sim, trial, shard, DiskFault::Unreadable).await;
    });
}
