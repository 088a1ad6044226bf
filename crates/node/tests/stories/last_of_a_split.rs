//! Nodes are lost in the middle of a split, or the copy that is left has missed its end.

use std::cell::Cell;
use std::rc::Rc;

use base::{ShardId, probe};
use futures_util::future::{join, join_all, select};
use node::{Loss, RecoverError, SplitOrder};
use rpc::{Label, Method};
use simhost::Fate;
use workload::connection::{Connection, Login};

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, integers, tell, tell_catching,
};
use crate::cold_copies::fill_one_shard;
use crate::last_copy::{add_to_every_row, count, fill, leave_behind, recover, replace};

const CHILDREN: [&str; 3] = ["data-4", "data-5", "data-6"];

async fn start(cluster: &Cluster<'_>) {
    fill(cluster).await;
    cluster.start(&CHILDREN);
    cluster.sim.sleep(A_WHILE / 10).await;
}

async fn split(cluster: &Cluster<'_>) -> ShardId {
    split_onto(cluster, ShardId(0), CHILDREN).await
}

async fn split_onto(cluster: &Cluster<'_>, shard: ShardId, onto: [&str; 3]) -> ShardId {
    let (at, onto) = (None, onto.map(str::to_owned).into());
    let order = SplitOrder { shard, at, onto };
    cluster.admin().split(&order).await.unwrap()
}

pub fn lose_every(cluster: &Cluster<'_>, lost: Method) {
    cluster.sim.network().intercept(move |frame| {
        let is_lost = |label| matches!(label, Label::Request(method, _) if method == lost);
        match rpc::labels(frame.bytes).any(is_lost) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
}

/// The parent splits, and the map hears of that, but the child does not.
async fn split_untold(cluster: &Cluster<'_>) {
    lose_every(cluster, Method::Inherit);
    let child = split(cluster).await;
    (cluster.status_when(|it| it.shards.iter().any(|shard| shard.id == child))).await;
    cluster.sim.sleep(A_WHILE / 20).await;
}

#[test]
fn a_parent_that_missed_its_own_split_hands_its_slots_again_to_a_child_that_was_never_told() {
    let bugs = &["relinquish-to-an-untold-child", "take-a-split-for-over"];
    tell_catching(bugs, async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-2", DATA);
        split_untold(cluster).await;
        cluster.crash(&["data-1", "data-3"]);
        cluster.sim.network().release();
        recover(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_child_that_missed_only_the_news_of_its_inheritance_is_told_again() {
    tell_catching(&["let-go-of-split-off-rows-at-once"], async |cluster| {
        start(cluster).await;
        split_untold(cluster).await;
        leave_behind(cluster, "data-6", CHILDREN);
        cluster.sim.network().release();
        assert_eq!(count(cluster).await, [20, 20]);
        cluster.sim.sleep(A_WHILE / 10).await;
        cluster.crash(&CHILDREN[..2]);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

/// The last of `onto` dies once the child is founded, and the split ends without it.
async fn split_without_one(cluster: &Cluster<'_>, onto: [&str; 3]) -> ShardId {
    lose_every(cluster, Method::Parcel);
    let child = split_onto(cluster, ShardId(0), onto).await;
    cluster.sim.sleep(A_WHILE / 10).await;
    cluster.crash(&onto[2..]);
    cluster.sim.network().release();
    cluster.admin().await_child(child).await.unwrap();
    cluster.sim.sleep(A_WHILE / 10).await;
    child
}

async fn recover_from_the_one(cluster: &Cluster<'_>, of: [&str; 3]) {
    (DATA.iter()).for_each(|name| cluster.machine(name).drive().compact());
    cluster.crash(&of[..2]);
    cluster.start(&of[2..]);
    recover(cluster).await;
}

/// So that a few rows spill, and take many parcels.
fn restart_small(cluster: &Cluster<'_>, name: &str) {
    let mut config = cluster.config(name);
    let shard = &mut config.settings.shard;
    (shard.spill_bytes, shard.lot_bytes) = (1000, 500);
    drop(cluster.launch(name, config));
}

async fn make_parents_small(cluster: &Cluster<'_>) {
    for name in DATA {
        restart_small(cluster, name);
        cluster.healthy().await;
    }
}

async fn is_any_row_kept(cluster: &Cluster<'_>) -> bool {
    let address = cluster.machine(DATA[0]).address();
    let report = cluster.admin().report(&address).await.unwrap();
    report.shards.iter().any(|it| !it.retained_for.is_empty())
}

#[test]
fn a_child_whose_last_copy_missed_all_its_rows_is_sent_them_again() {
    let bugs = &["found-a-child-afresh", "let-go-of-split-off-rows-at-once"];
    tell_catching(bugs, async |cluster| {
        start(cluster).await;
        split_without_one(cluster, CHILDREN).await;
        recover_from_the_one(cluster, CHILDREN).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
        replace(cluster, &[]).await;
        assert!(!is_any_row_kept(cluster).await);
    });
}

#[test]
fn so_is_one_whose_last_copy_is_empty_even_by_a_parent_that_missed_the_split_too() {
    for is_parent_lost in [false, true] {
        tell(async |cluster| {
            start(cluster).await;
            leave_behind(cluster, "data-2", DATA);
            split_without_one(cluster, CHILDREN).await;
            cluster.wipe(&CHILDREN[2..]);
            if is_parent_lost {
                cluster.crash(&["data-1", "data-3"]);
            }
            recover_from_the_one(cluster, CHILDREN).await;
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
        });
    }
}

/// Unless the child has split, the oracle has no record of how far it had got.
async fn wipe_two_disks_of_a_child(cluster: &Cluster<'_>, has_split: bool) {
    start(cluster).await;
    let child = split_without_one(cluster, CHILDREN).await;
    if has_split {
        let next = split_onto(cluster, child, DATA).await;
        cluster.admin().await_child(next).await.unwrap();
        cluster.sim.sleep(A_WHILE / 10).await;
    }
    cluster.wipe(&CHILDREN[..2]);
    cluster.start(&CHILDREN);
    cluster.settled().await;
    let refused = cluster.admin().go_back(|_| false).await;
    assert_eq!(refused, Err(RecoverError::Declined));
    assert!(cluster.admin().vouch_for_all().await.is_err());

    let plan = recover(cluster).await;
    assert_eq!((plan.groups.len(), plan.evicted.len()), (1, 0));
    add_to_every_row(cluster).await;
    assert_eq!(count(cluster).await, [20, 40]);
    cluster.healthy().await;
}

#[test]
fn a_child_whose_two_disks_are_wiped_goes_back_to_its_split_only_on_an_order() {
    tell(async |cluster| wipe_two_disks_of_a_child(cluster, true).await);
    tell_catching(&["go-back-to-a-split-unasked"], async |cluster| {
        wipe_two_disks_of_a_child(cluster, false).await;
    });
}

#[test]
fn a_node_that_missed_a_split_of_its_own_shard_is_enough_for_both_halves() {
    tell(async |cluster| {
        fill(cluster).await;
        split_without_one(cluster, DATA).await;
        recover_from_the_one(cluster, DATA).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_child_that_is_sent_its_rows_again_gives_way_to_a_child_of_its_own() {
    tell(async |cluster| {
        start(cluster).await;
        let child = split_without_one(cluster, CHILDREN).await;
        let next = split_onto(cluster, child, DATA).await;
        cluster.admin().await_child(next).await.unwrap();
        recover_from_the_one(cluster, CHILDREN).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn kept_rows_outlive_their_parents_restarts_and_later_splits_and_show_no_undone_spill() {
    tell(async |cluster| {
        start(cluster).await;
        make_parents_small(cluster).await;
        let mut connection = cluster.connect().await;
        let large = "BEGIN; UPDATE t SET n = 100; \
                     INSERT INTO t SELECT id, 100 FROM generate_series(21, 200) id";
        connection.query(large).await.unwrap();
        split_without_one(cluster, CHILDREN).await;
        connection.query("ROLLBACK").await.unwrap();
        let next = split_onto(cluster, ShardId(0), DATA).await;
        cluster.admin().await_child(next).await.unwrap();
        cluster.wipe(&DATA[..1]);
        (DATA.iter()).for_each(|name| cluster.machine(name).cut_power());
        cluster.start(&DATA);
        cluster.sim.sleep(A_WHILE / 4).await;
        recover_from_the_one(cluster, CHILDREN).await;
        assert_eq!(count(cluster).await, [20, 20]);
        add_to_every_row(cluster).await;
    });
}

/// The child never served, so its parent has all that was committed or prepared.
#[test]
fn rows_that_are_sent_again_keep_each_transfer_whole_though_their_sender_crashes() {
    tell(async |cluster| {
        start(cluster).await;
        make_parents_small(cluster).await;
        let (sim, name) = (cluster.sim, "coordinator-1");
        let coordinator = cluster.launch(name, cluster.config(name)).await.unwrap();
        let transfer_for_ever = async |client: usize| {
            let (near, far) = (sim.network()).stream(
                &sim.machine(&format!("client-{client}")),
                &cluster.machine(name),
            );
            coordinator.sql().unwrap().serve(far);
            let mut connection = Connection::open(near, &Login::default()).await.unwrap();
            let first = 1 + 4 * client;
            let transfer = format!(
                "UPDATE t SET n = n - 3 WHERE id = {first}; \
                 UPDATE t SET n = n + 1 WHERE id BETWEEN {first} + 1 AND {first} + 3"
            );
            loop {
                let _either_way = connection.query(&transfer).await;
                sim.sleep(A_WHILE / 2000).await;
            }
        };
        let split_untold_without_one = async {
            lose_every(cluster, Method::Parcel);
            let child = split(cluster).await;
            sim.sleep(A_WHILE / 20).await;
            cluster.crash(&CHILDREN[2..]);
            lose_every(cluster, Method::Inherit);
            cluster.admin().await_child(child).await.unwrap();
        };
        let load = Box::pin(join_all((0..5).map(transfer_for_ever)));
        select(load, Box::pin(split_untold_without_one)).await;

        cluster.crash(&CHILDREN[..2]);
        let passed = Cell::new(sim.random().below(8));
        let is_reached = Rc::new(Cell::new(false));
        let reached = is_reached.clone();
        sim.network().intercept(move |frame| {
            let is_parcel = |label| matches!(label, Label::Request(Method::Parcel, _));
            if rpc::labels(frame.bytes).any(is_parcel) {
                reached.set(reached.get() || passed.replace(passed.get().saturating_sub(1)) == 0);
            }
            Fate::Deliver
        });
        let crash_the_senders = async {
            sim.wait_until(|| is_reached.get()).await;
            DATA.iter().for_each(|name| restart_small(cluster, name));
        };
        cluster.start(&CHILDREN[2..]);
        cluster.settled().await;
        let admin = cluster.admin();
        let (recovered, ()) = join(admin.go_back(|_| true), crash_the_senders).await;
        recovered.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
        add_to_every_row(cluster).await;
    });
    assert!(probe::has_reached("shard: a child is handed prepared rows"));
    assert!(probe::has_reached("shard: a child is sent its rows again"));
}

#[test]
fn sequences_do_not_repeat_in_a_child_that_is_sent_its_rows_again() {
    tell(async |cluster| {
        start(cluster).await;
        let coordinator = cluster.coordinator("coordinator-1").await;
        let mut connection = coordinator.connect().await;
        let draw = |n| format!("SELECT nextval('s{n}')");
        for n in 0..8 {
            let create = format!("CREATE SEQUENCE s{n}");
            connection.query(&create).await.unwrap();
        }
        split_without_one(cluster, CHILDREN).await;
        for n in 0..8 {
            assert_eq!(integers(&mut connection, &draw(n)).await, [1]);
        }
        recover_from_the_one(cluster, CHILDREN).await;
        coordinator.reconnect(&mut connection).await;
        for n in 0..8 {
            assert!(integers(&mut connection, &draw(n)).await > [1]);
        }
    });
}

#[test]
fn a_parent_lets_the_rows_go_once_the_last_copy_of_its_child_has_them_and_recover_then_says_so() {
    tell(async |cluster| {
        start(cluster).await;
        let child = split_without_one(cluster, CHILDREN).await;
        assert!(is_any_row_kept(cluster).await);
        let old_disk = cluster.machine("data-6").drive().copy();
        cluster.start(&["data-6"]);
        cluster.sim.sleep(A_WHILE / 4).await;
        assert!(!is_any_row_kept(cluster).await);

        cluster.crash(&CHILDREN);
        cluster.machine("data-6").drive().restore(&old_disk);
        cluster.start(&["data-6"]);
        cluster.settled().await;
        let refused = cluster.admin().go_back(|_| true).await;
        assert_eq!(refused, Err(RecoverError::Unborn(child)));
        let status = cluster.settled().await;
        let shard = status.shards.iter().find(|it| it.id == child).unwrap();
        assert!(shard.group.waiting.is_some(), "it passed for served");
    });
}

#[test]
fn a_child_that_is_being_founded_does_not_hold_up_a_word_for_all() {
    tell_catching(&["await-a-child-that-is-being-founded"], async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-4", CHILDREN);
        split(cluster).await;
        cluster.crash(&["data-1", "data-2", "data-4"]);
        cluster.start(&["data-2"]);
        cluster.sim.sleep(A_WHILE / 5).await;
        assert_eq!(cluster.admin().vouch_for_all().await.unwrap(), ["data-2"]);
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_parent_that_missed_nested_splits_goes_on_and_so_does_a_copy_of_it_later() {
    tell(async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-2", DATA);
        let admin = cluster.admin();
        let first = split(cluster).await;
        admin.await_child(first).await.unwrap();
        for shard in [first, ShardId(0)] {
            cluster.settled().await;
            let (at, onto) = (None, CHILDREN.map(str::to_owned).into());
            let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
            admin.await_child(child).await.unwrap();
        }
        cluster.crash(&["data-1", "data-3"]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        replace(cluster, &[]).await;
        let status = cluster.settled().await;
        let mut lost = status.shards[0].group.replicas.clone();
        lost.sort();
        assert_eq!(lost[0], "data-2");
        cluster.crash(&[&lost[0], &lost[1]]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

/// A shard splits, and then it and the oracles lose the two disks that knew of that.
async fn lose_the_record_of_a_split(cluster: &Cluster<'_>, has_commit: bool) {
    let (holders, others) = fill_one_shard(cluster).await;
    cluster.sim.sleep(A_WHILE / 5).await;
    cluster.crash(&[holders[2], ORACLES[2]]);
    cluster.sim.sleep(A_WHILE / 5).await;
    let child = split_onto(cluster, ShardId(0), others[..].try_into().unwrap()).await;
    cluster.admin().await_child(child).await.unwrap();
    cluster.sim.sleep(A_WHILE / 10).await;
    if has_commit {
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 1000).await;
    }

    let all = [&everyone()[..], &CHILDREN].concat();
    (all.iter()).for_each(|name| cluster.machine(name).cut_power());
    cluster.wipe(&[&holders[..2], &ORACLES[..2]].concat());
    cluster.start(&all);
}

async fn go_back_to_before_the_split(cluster: &Cluster<'_>) {
    let plan = cluster.admin().go_back(|_| true).await.unwrap();
    assert!(matches!(plan.loss, Some(Loss::After(_))), "{plan:?}");
    assert_eq!(count(cluster).await, [20, 20]);
    add_to_every_row(cluster).await;
    assert_eq!(count(cluster).await, [20, 40]);
}

#[test]
fn a_commit_at_a_child_is_discarded_if_its_parent_and_the_oracles_missed_the_split() {
    tell(async |cluster| {
        lose_the_record_of_a_split(cluster, true).await;
        cluster.settled().await;
        go_back_to_before_the_split(cluster).await;
    });
}

/// With no commit since, no shard can show that the oracles are behind.
#[test]
fn a_parent_that_leads_though_it_missed_its_split_is_behind() {
    tell_catching(&["trust-a-parent-that-leads"], async |cluster| {
        lose_the_record_of_a_split(cluster, false).await;
        cluster.settled().await;
        go_back_to_before_the_split(cluster).await;
    });
}

#[test]
fn the_status_names_such_a_parent() {
    tell(async |cluster| {
        lose_the_record_of_a_split(cluster, false).await;
        cluster.settled().await;
        let is_of_no_shard =
            |plan: &node::RecoveryPlan| plan.groups.iter().all(|it| it.group.shard().is_none());
        cluster.admin().go_back(is_of_no_shard).await.unwrap_err();
        let why = cluster.settled().await.shards[0].group.waiting.clone();
        assert!(
            why.as_ref()
                .is_some_and(|it| it.contains("missed its own split")),
            "{why:?}"
        );
    });
}
