//! Only `recover` chooses between replicas whose logs have diverged, and it evicts any data node that is away.

use std::time::Duration;

use base::ShardId;
use futures_util::future::join;
use node::{Discard, Later, NodeState, RecoverError, Refusal, StartError};
use rpc::{Label, Method};
use simhost::Fate;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, Recover, node, tell, tell_catching};
use crate::cold_copies::Copies;
use crate::format::describe;
use crate::last_copy::{RESOLVING, add_to_every_row, count};
use crate::two_maps::{
    Parting, assert_lists_each_row_once, assert_serves, commit_once_more, go_on_without_a_commit,
    leave_a_commit_to_one_copy, recover,
};
use crate::whole_books::fill_two_shards;

const A_MOMENT: Duration = Duration::from_secs(2);

/// From now on, each request or message of these methods is lost if it is from or to one of the `nodes`.
pub fn lose_requests(cluster: &Cluster<'_>, methods: &'static [Method], nodes: &[&'static str]) {
    let nodes = nodes.to_vec();
    cluster.sim.network().intercept(move |frame| {
        let is_lost = |label| matches!(label, Label::Request(it, _) | Label::Message(it) if methods.contains(&it));
        let is_theirs = nodes.contains(&frame.to) || nodes.contains(&frame.from);
        match is_theirs && rpc::labels(frame.bytes).any(is_lost) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
}

pub fn deliver_everything(cluster: &Cluster<'_>) {
    cluster.sim.network().intercept(|_| Fate::Deliver);
}

/// Waits until a recovery has let the node `name` get as far as waiting for its choice.
async fn await_quarantine(cluster: &Cluster<'_>, name: &str) {
    let is_closed = |why: &String| why.contains("stay closed");
    (cluster.status_when(|it| node(it, name).waiting.as_ref().is_some_and(is_closed))).await;
}

async fn assert_is_refused_with_its_disk_unchanged(cluster: &Cluster<'_>, name: &str) {
    cluster.machine(name).restart();
    let before = describe(&cluster.machine(name).disk());
    let refusal = cluster.refusal(name, cluster.config(name)).await;
    let is_final = matches!(
        refusal,
        StartError::Refused(Refusal::Evicted | Refusal::Removed)
    );
    assert!(is_final, "{refusal}");
    assert!(before == describe(&cluster.machine(name).disk()));
}

/// The nodes of shard 1 show the fork. One node of shard 0 has the lost history too, and is away.
async fn recover_without_a_node_of_the_lost_history(cluster: &Cluster<'_>, is_paused: bool) {
    let [old, whole] = fill_two_shards(cluster).await;
    cluster.sim.sleep(A_WHILE / 2).await;
    count(cluster).await;
    let copies = Copies::take(cluster, &[&ORACLES[..], &old[1..]].concat()).await;
    let away = cluster.machine(old[0]);
    away.drive().put_off_compaction();
    commit_once_more(cluster).await;
    match is_paused {
        true => away.pause(),
        false => away.crash(),
    }
    cluster.crash(&whole);
    copies.put_back(cluster).await;
    cluster.settled().await;
    let _shard_1_still_waits = cluster.admin().vouch_for_all().await;
    cluster.start(&whole);
    cluster.settled().await;
    let plan = cluster.admin().go_back(|_| true).await.unwrap();
    if is_paused {
        away.resume();
        cluster.settled().await;
        assert!(!away.is_up(), "it has not halted");
    }
    assert_is_refused_with_its_disk_unchanged(cluster, old[0]).await;
    assert_eq!(Vec::from_iter(plan.evicted), old[..1]);
    assert_serves(cluster, &old[1..]).await;
}

#[test]
fn a_node_that_was_down_while_two_histories_were_joined_is_refused() {
    tell_catching(&["leave-a-silent-node-unevicted"], async |cluster| {
        recover_without_a_node_of_the_lost_history(cluster, false).await;
    });
}

#[test]
fn a_node_that_was_paused_while_two_histories_were_joined_halts() {
    tell(async |cluster| recover_without_a_node_of_the_lost_history(cluster, true).await);
}

/// That recovery sees no second history, and erases what would have shown one to `data-1`.
#[test]
fn a_node_that_was_down_while_two_oracles_were_given_up_is_refused() {
    tell_catching(&["leave-a-silent-node-unevicted"], async |cluster| {
        go_on_without_a_commit(cluster, None, true).await;
        cluster.settled().await;
        cluster.crash(&ORACLES[..2]);
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_is_refused_with_its_disk_unchanged(cluster, DATA[0]).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

/// Who is left to show that the oracles went on from old disks.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// The last oracle went back with the other two, and no shard has acted since.
    Oracle,
    /// The last oracle was down throughout, and shard 0's nodes have only started.
    DataNodes,
}

/// Shard 1's nodes have half of a commit whose other half is lost. They return only once two oracles are gone,
/// so that no primary can tell them so. `recover` must find them, and discard that half.
async fn lose_the_primary_before_diverged_nodes_return(
    cluster: &Cluster<'_>,
    evidence: Evidence,
    were_paused: bool,
) {
    let [old, whole] = fill_two_shards(cluster).await;
    cluster.sim.sleep(A_WHILE / 2).await;
    let before = count(cluster).await;
    let oracles = &ORACLES[..2 + usize::from(evidence == Evidence::Oracle)];
    let copies = Copies::take(cluster, &[oracles, &old].concat()).await;
    commit_once_more(cluster).await;
    cluster.crash(&ORACLES);
    match were_paused {
        true => whole.iter().for_each(|it| cluster.machine(it).pause()),
        false => cluster.crash(&whole),
    }
    copies.put_back(cluster).await;
    cluster.settled().await;
    let _shard_1_still_waits = cluster.admin().vouch_for_all().await;
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&ORACLES[..2]);
    cluster.machine(ORACLES[2]).cut_power();
    cluster.start(&ORACLES[2..]);
    match were_paused {
        true => whole.iter().for_each(|it| cluster.machine(it).resume()),
        false => cluster.start(&[whole, old].concat()),
    }
    cluster.settled().await;
    let mut plan = cluster.admin().go_back(|_| true).await;
    // Nodes that are found with their replicas open restart, and the operator's word does not outlast that.
    if were_paused && plan.is_err() {
        plan = cluster.admin().go_back(|_| true).await;
    }
    plan.unwrap();
    assert_eq!(count(cluster).await, before);
}

#[test]
fn the_last_oracles_disk_shows_which_nodes_have_diverged() {
    for were_paused in [false, true] {
        tell_catching(&["compare-no-histories"], async |cluster| {
            lose_the_primary_before_diverged_nodes_return(cluster, Evidence::Oracle, were_paused)
                .await;
        });
    }
}

#[test]
fn data_nodes_show_which_nodes_have_diverged_when_no_oracles_disk_can() {
    tell_catching(&["start-without-noting-the-successions"], async |cluster| {
        lose_the_primary_before_diverged_nodes_return(cluster, Evidence::DataNodes, false).await;
    });
}

/// Shard 0's nodes never restart. They miss a commit's finish, and the second history aborts it. Shard 1 has
/// finished it, and the last oracle knows only that history.
#[test]
fn a_shard_that_went_on_shows_which_nodes_have_diverged() {
    tell_catching(&["leave-successions-out-of-the-shards"], async |cluster| {
        let [running, away] = fill_two_shards(cluster).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        let before = count(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        let copies = Copies::of_running(cluster, &ORACLES[..2]);
        lose_requests(cluster, &[Method::Finish, Method::AskDecisions], &running);
        add_to_every_row(cluster).await;
        cluster.sim.sleep(Duration::from_millis(15)).await;
        cluster.crash(&[&away[..], &ORACLES, &["coordinator-1"]].concat());
        deliver_everything(cluster);
        copies.put_back(cluster).await;
        cluster.settled().await;
        let _shard_1_still_waits = cluster.admin().vouch_for_all().await;
        cluster.sim.sleep(A_WHILE).await;
        assert_eq!(cluster.settled().await.oracle.waiting, None);
        cluster.crash(&ORACLES[..2]);
        cluster.start(&[&away[..], &ORACLES[2..]].concat());
        cluster.settled().await;
        let plan = cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, before);
        assert_eq!(Vec::from_iter(plan.suspects), away);
    });
}

/// The shards have logged two successions, which must not count against a node that only missed them.
#[test]
fn a_node_that_only_missed_elections_is_no_suspect_when_the_oracles_are_lost() {
    tell(async |cluster| {
        let [away, _] = fill_two_shards(cluster).await;
        cluster.crash(&away[..1]);
        for _ in 0..2 {
            cluster.start(&ORACLES);
            cluster.settled().await;
            commit_once_more(cluster).await;
        }
        let before = count(cluster).await;
        cluster.crash(&ORACLES[..2]);
        cluster.start(&away[..1]);
        cluster.settled().await;
        let plan = cluster.admin().go_back(|_| true).await.unwrap();
        assert!(plan.suspects.is_empty() && !plan.has_forked, "{plan:?}");
        assert_eq!(count(cluster).await, before);
    });
}

/// Only `data-1` has the commit that doubled twenty rows, and only the others have twenty more rows.
async fn commit_in_both_histories(cluster: &Cluster<'_>, parent: Option<ShardId>) {
    leave_a_commit_to_one_copy(cluster, parent, true).await;
    let later = "INSERT INTO t SELECT id, 5 FROM generate_series(21, 40) id";
    cluster.connect().await.query(later).await.unwrap();
    cluster.sim.sleep(RESOLVING).await;
}

/// The database has the second of those commits, and the `file` has the first.
async fn assert_the_suspect_gave_way(cluster: &Cluster<'_>, file: &[Discard]) {
    assert_lists_each_row_once(file);
    assert_eq!(count(cluster).await, [40, 120]);
}

/// The operator declines to evict the silent, and they return much later.
#[test]
fn a_suspect_stays_closed_for_as_long_as_other_holders_are_silent() {
    for (parent, silent) in [(None, 1), (None, 2), (Some(ShardId(0)), 1)] {
        tell(async |cluster| {
            commit_in_both_histories(cluster, parent).await;
            let (admin, silent) = (cluster.admin(), &DATA[1..=silent]);
            silent.iter().for_each(|it| cluster.machine(it).pause());
            let declined = admin.go_back(|it| it.evicted.is_empty()).await;
            assert_eq!(declined, Err(RecoverError::Declined));
            cluster.sim.sleep(3 * A_WHILE).await;
            let status = cluster.settled().await;
            assert_eq!(node(&status, DATA[0]).state, NodeState::Waiting);
            silent.iter().for_each(|it| cluster.machine(it).resume());
            cluster.settled().await;
            assert_the_suspect_gave_way(cluster, &recover(cluster, true).await).await;
        });
    }
}

/// One of the other holders is evicted, so the shards have no leader. The last may have restarted.
#[test]
fn a_suspect_gives_way_to_a_single_replica_of_the_oracles_history() {
    for restarts in [false, true] {
        tell_catching(&["look-only-for-a-leader"], async |cluster| {
            commit_in_both_histories(cluster, None).await;
            cluster.crash(&DATA[1..2]);
            if restarts {
                cluster.start(&DATA[2..]);
            }
            assert_the_suspect_gave_way(cluster, &recover(cluster, true).await).await;
        });
    }
}

#[test]
fn a_suspect_is_opened_once_every_other_holder_is_evicted() {
    tell(async |cluster| {
        commit_in_both_histories(cluster, None).await;
        cluster.crash(&DATA[1..]);
        recover(cluster, true).await;
        assert_eq!(count(cluster).await, [20, 40]);
        assert_is_refused_with_its_disk_unchanged(cluster, DATA[1]).await;
    });
}

#[test]
fn a_suspect_gives_way_though_both_other_holders_restart_behind_the_fence() {
    tell_catching(&["choose-before-all-have-declared"], async |cluster| {
        commit_in_both_histories(cluster, None).await;
        lose_requests(cluster, &[Method::Release], &DATA);
        let restart = async {
            await_quarantine(cluster, DATA[0]).await;
            lose_requests(cluster, &[Method::Release, Method::Join], &DATA);
            cluster.start(&DATA[1..]);
            cluster.sim.sleep(2 * A_MOMENT).await;
            lose_requests(cluster, &[Method::Join], &DATA);
            cluster.sim.sleep(2 * A_MOMENT).await;
            deliver_everything(cluster);
        };
        let (mut file, admin) = (Vec::new(), cluster.admin());
        let first = admin.recover(Later::Keep(&mut file), |_| true);
        // The operator's word for their disks does not outlast the restart.
        if join(first, restart).await.0.is_err() {
            cluster.settled().await;
            file = recover(cluster, true).await;
        }
        assert_the_suspect_gave_way(cluster, &file).await;
    });
}

/// Behind the fence, a node that starts is no longer told that the oracles lack its commits.
#[test]
fn a_suspect_that_loses_power_behind_the_fence_is_still_a_suspect() {
    tell_catching(&["forget-a-quarantine"], async |cluster| {
        commit_in_both_histories(cluster, None).await;
        lose_requests(cluster, &[Method::Release], &DATA);
        let restart = async {
            await_quarantine(cluster, DATA[0]).await;
            cluster.machine(DATA[0]).cut_power();
            cluster.start(&DATA[..1]);
            cluster.sim.sleep(A_MOMENT).await;
            deliver_everything(cluster);
        };
        let (file, ()) = join(recover(cluster, true), restart).await;
        assert_the_suspect_gave_way(cluster, &file).await;
    });
}

/// The third holder of shard 1 was down for all of the lost history, and so is no suspect. It could not
/// have gone on alone, so the shard keeps what the other two have.
#[test]
fn suspects_that_are_a_majority_keep_their_replicas() {
    tell_catching(&["set-aside-a-majority"], async |cluster| {
        let [old, whole] = fill_two_shards(cluster).await;
        cluster.crash(&whole[2..]);
        cluster.sim.sleep(A_WHILE / 2).await;
        count(cluster).await;
        let copies = Copies::of_running(cluster, &[&ORACLES[..], &old].concat());
        commit_once_more(cluster).await;
        cluster.crash(&whole);
        copies.put_back(cluster).await;
        cluster.settled().await;
        cluster.start(&whole);
        cluster.settled().await;
        assert_eq!(recover(cluster, true).await.len(), 0);
        let [rows, sum] = count(cluster).await;
        assert!(rows == 20 && sum > 20, "shard 1 has lost its later commit");
    });
}

/// The choice reaches one suspect only after the others have opened their replicas. It then gives way to
/// them, though all three have the same commits.
#[test]
fn the_file_has_no_commit_that_stands() {
    tell_catching(&["list-a-commit-that-stands"], async |cluster| {
        let parting = Parting::begin(cluster).await;
        parting.go_on_without(cluster, &[]).await;
        cluster.start(&parting.whole);
        cluster.settled().await;
        lose_requests(cluster, &[Method::Release], &parting.whole[2..]);
        let delay = async {
            await_quarantine(cluster, parting.whole[2]).await;
            cluster.sim.sleep(2 * A_MOMENT).await;
            deliver_everything(cluster);
        };
        let (file, ()) = join(recover(cluster, true), delay).await;
        assert!(file.is_empty(), "{file:?}");
    });
}

#[test]
fn recover_refuses_to_evict_every_holder_of_a_shard() {
    tell(async |cluster| {
        let parting = Parting::begin(cluster).await;
        parting.go_on_without(cluster, &[]).await;
        cluster.crash(&ORACLES[..2]);
        cluster.settled().await;
        let refusal = cluster.admin().go_back(|_| true).await.unwrap_err();
        assert!(refusal.to_string().contains(parting.whole[0]), "{refusal}");
    });
}
