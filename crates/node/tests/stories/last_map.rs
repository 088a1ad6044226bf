//! The oracles that are left know less of the map than the cluster has acted on.

use std::panic::UnwindSafe;

use base::ShardId;
use futures_util::future::join;
use node::{RecoverError, Refusal, SplitOrder, Spread, StartError};
use rpc::Method;

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, integers, tell, tell_catching,
};
use crate::diverged_replicas::{deliver_everything, lose_requests};
use crate::last_copy::{COUNT, add_to_every_row, count, fill, recover, replace};
use crate::last_of_a_split::lose_every;
use crate::oracles::{add_spare, admin, remove, through};

const NEWCOMERS: [&str; 3] = ["data-4", "data-5", "data-6"];

fn cut_power(cluster: &Cluster<'_>, of: &[&[&str]]) {
    (of.concat().iter()).for_each(|name| cluster.machine(name).cut_power());
}

/// While oracle-3 is down, every shard moves to nodes that it has never heard of. Then the power fails.
async fn move_all_unknown_to_an_oracle(cluster: &Cluster<'_>) {
    fill(cluster).await;
    cluster.crash(&["oracle-3"]);
    cluster.start(&NEWCOMERS);
    cluster.sim.sleep(A_WHILE / 5).await;
    for name in DATA {
        let drain = cluster.admin().drain(name, Spread::Keep).await.unwrap();
        drain.finish(|_| {}).await.unwrap();
    }
    cluster.sim.sleep(A_WHILE / 5).await;
    cut_power(cluster, &[&ORACLES, &DATA, &NEWCOMERS, &["coordinator-1"]]);
}

#[test]
fn the_moves_that_the_last_oracle_missed_are_found_on_the_data_nodes_disks() {
    tell_catching(&["start-without-the-saved-map"], async |cluster| {
        move_all_unknown_to_an_oracle(cluster).await;
        cluster.start(&[&["oracle-3"][..], &DATA, &NEWCOMERS].concat());
        recover(cluster).await;
        replace(cluster, &["oracle-4", "oracle-5", "coordinator-1"]).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn the_map_is_not_recovered_while_no_holder_of_some_shard_can_be_asked() {
    tell(async |cluster| {
        move_all_unknown_to_an_oracle(cluster).await;
        // The second time, the drained know where the shards went, and not what has happened since.
        for starting in [&["oracle-3"][..], &DATA] {
            cluster.start(starting);
            cluster.settled().await;
            let refused = cluster.admin().go_back(|_| true).await;
            assert!(matches!(refused, Err(RecoverError::Unwitnessed(_))));
        }
        cluster.start(&NEWCOMERS);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_split_that_the_last_oracle_missed_strands_no_rows() {
    tell_catching(&["start-without-the-saved-map"], async |cluster| {
        fill(cluster).await;
        cluster.crash(&["oracle-3"]);
        cluster.sim.sleep(A_WHILE / 5).await;
        let (shard, at, onto) = (ShardId(1), None, Vec::new());
        let child = cluster.admin().split(&SplitOrder { shard, at, onto }).await;
        cluster.admin().await_child(child.unwrap()).await.unwrap();
        cut_power(cluster, &[&ORACLES, &DATA, &["coordinator-1"]]);
        cluster.start(&[&["oracle-3"][..], &DATA].concat());
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_node_that_was_given_a_shard_by_a_lost_map_stays_out_and_erases_nothing() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster
            .launch("data-4", cluster.config("data-4"))
            .await
            .unwrap();
        cluster.sim.sleep(A_WHILE / 10).await;
        cluster.crash(&["oracle-3", "data-3"]);
        let drain = cluster.admin().drain("data-3", Spread::Keep).await.unwrap();
        drain.finish(|_| {}).await.unwrap();
        add_to_every_row(cluster).await;
        cut_power(cluster, &[&ORACLES, &DATA, &["data-4", "coordinator-1"]]);

        cluster.start(&["oracle-3", "data-3"]);
        // A first run restores the map, and is interrupted before it has evicted any data node.
        // So data-4 answers the second, too late for its own map to be used.
        cluster.settled().await;
        let admin = cluster.admin();
        lose_requests(cluster, &[Method::Stand], &["oracle-3"]);
        admin.go_back(|_| true).await.unwrap_err();
        deliver_everything(cluster);
        let return_late = async {
            let refusal = cluster.refusal("data-4", cluster.config("data-4")).await;
            cluster.crash(&["data-4"]);
            refusal
        };
        let (refusal, plan) = join(return_late, admin.go_back(|_| true)).await;
        plan.unwrap();
        assert!(matches!(
            refusal,
            StartError::Refused(Refusal::AheadOfTheMap(_))
        ));
    });
}

async fn replace_oracle(cluster: &Cluster<'_>, old: &str, new: &str) {
    add_spare(cluster, new, "oracle-1").await;
    remove(cluster, old, "oracle-1").await.unwrap();
    cluster.healthy().await;
}

#[test]
fn oracles_that_replaced_others_are_vouched_for_after_a_power_cut() {
    tell_catching(&["show-the-oracles-as-last-flushed"], async |cluster| {
        fill(cluster).await;
        replace_oracle(cluster, "oracle-3", "oracle-4").await;
        replace_oracle(cluster, "oracle-2", "oracle-5").await;
        let back = ["oracle-4", "oracle-5"];
        cut_power(cluster, &[&["oracle-1", "coordinator-1"], &back, &DATA]);
        for name in back {
            drop(cluster.launch(name, through(cluster, name, "oracle-1")));
        }
        // The data nodes are not up yet, so only the oracles can say who they are.
        cluster.sim.sleep(A_WHILE).await;
        let admin = admin(cluster, "oracle-4");
        let status = admin.status().await.unwrap();
        assert_eq!(status.map.replicas, ["oracle-1", "oracle-4", "oracle-5"]);
        cluster.start(&DATA[1..]);
        admin.vouch_for_all().await.unwrap();
    });
}

#[test]
fn the_last_oracle_may_be_one_that_replaced_another() {
    tell(async |cluster| {
        fill(cluster).await;
        replace_oracle(cluster, "oracle-3", "oracle-4").await;
        cut_power(cluster, &[&ORACLES, &["oracle-4", "coordinator-1"], &DATA]);
        drop(cluster.launch("oracle-4", through(cluster, "oracle-4", "oracle-1")));
        cluster.start(&DATA);
        cluster.sim.sleep(A_WHILE).await;
        let plan = admin(cluster, "oracle-4").go_back(|_| true).await.unwrap();
        assert_eq!(Vec::from_iter(plan.evicted), ["oracle-1", "oracle-2"]);
    });
}

#[test]
fn an_oracle_that_missed_a_replacement_gives_up_those_that_hold_the_seats_now() {
    tell(async |cluster| {
        fill(cluster).await;
        let old = cluster.machine("oracle-3").drive().copy();
        replace_oracle(cluster, "oracle-2", "oracle-4").await;
        cut_power(cluster, &[&ORACLES, &["oracle-4", "coordinator-1"], &DATA]);
        cluster.machine("oracle-3").drive().restore(&old);
        cluster.start(&[&["oracle-3"][..], &DATA].concat());
        let evicted = recover(cluster).await.evicted;
        assert_eq!(Vec::from_iter(evicted), ["oracle-1", "oracle-4"]);
        replace(cluster, &["oracle-5", "oracle-6", "coordinator-1"]).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn an_oracle_on_an_empty_folder_counts_as_lost_if_no_two_others_can_refill_it() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&["oracle-1"]);
        recover(cluster).await;
        cluster.crash(&["oracle-1"]);
        replace(cluster, &["oracle-4", "oracle-5"]).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn two_wiped_oracles_refill_unasked_from_a_third_that_kept_up() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&ORACLES[..2]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn so_do_they_once_an_oracle_has_been_replaced() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.start(&["oracle-4"]);
        cluster.healthy().await;
        let admin = cluster.admin();
        admin
            .remove("oracle-1", node::Spread::Keep, |_| {})
            .await
            .unwrap();
        cluster.settled().await;
        cluster.wipe(&["oracle-2", "oracle-4"]);
        cluster.start(&["oracle-2", "oracle-4"]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn if_the_third_has_another_clusters_folder_they_serve_none_of_our_nodes_and_harm_no_row() {
    const EMPTY: [&str; 2] = ["oracle-2", "oracle-4"];
    tell(async |cluster| {
        let fill_and_replace_an_oracle = async || {
            fill(cluster).await;
            cluster.start(&["oracle-4"]);
            cluster.healthy().await;
            let admin = cluster.admin();
            (admin.remove("oracle-1", Spread::Keep, |_| {}).await).unwrap();
            cluster.settled().await;
        };
        let third = cluster.machine("oracle-3");
        fill_and_replace_an_oracle().await;
        let foreign = third.drive().copy();
        cluster.wipe(&[&everyone()[..], &["oracle-4"]].concat());
        fill_and_replace_an_oracle().await;
        let mut connection = cluster.connect().await;
        cluster.crash(&["oracle-3"]);
        let own = third.drive().copy();

        let start_the_oracles_with = |folder| {
            cluster.wipe(&EMPTY);
            cluster.crash(&["oracle-3"]);
            third.drive().restore(folder);
            cluster.start(&[&EMPTY[..], &["oracle-3"]].concat());
        };
        start_the_oracles_with(&foreign);
        cluster.settled().await;
        let (host, deletion) = (cluster.sim.host(), connection.query("DELETE FROM t"));
        assert!(!matches!(host.timeout(A_WHILE, deletion).await, Ok(Ok(_))));

        cluster.crash(&["coordinator-1"]);
        start_the_oracles_with(&own);
        cluster.sim.sleep(A_WHILE).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn from_an_oracle_that_was_behind_they_refill_only_on_an_order_and_no_definition_is_hidden() {
    tell_catching(&["refill-from-a-copy-that-is-behind"], async |cluster| {
        fill(cluster).await;
        cluster.crash(&["oracle-3"]);
        cluster.settled().await;
        let coordinator = cluster.coordinator("coordinator-2").await;
        let mut session = coordinator.connect().await;
        let before = "CREATE TABLE before (id int)";
        session.query(before).await.unwrap();
        session.query("SELECT * FROM before").await.unwrap();
        cluster.sim.sleep(A_WHILE / 10).await;
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&ORACLES);
        assert_eq!(cluster.settled().await.oracle.leader, None);

        cluster.start(&ORACLES[..2]);
        let plan = recover(cluster).await;
        assert_eq!((plan.groups.len(), plan.evicted.len()), (2, 0));
        coordinator.reconnect(&mut session).await;
        session.query("CREATE TABLE after (id int)").await.unwrap();
        session.query("SELECT * FROM before, after").await.unwrap();
        replace(cluster, &[]).await;
        cluster.crash(&["oracle-3"]);
        cluster.settled().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn oracles_on_old_disks_that_all_lack_a_commit_go_on_only_on_an_order() {
    for (wiped, spoilt) in [(1, 2), (0, 2), (0, 3)] {
        tell_catching(&["go-on-from-old-disks"], async move |cluster| {
            let (wiped, old) = ORACLES[..spoilt].split_at(wiped);
            fill(cluster).await;
            let copies = Vec::from_iter(old.iter().map(|it| cluster.machine(it).drive().copy()));
            cluster.crash(&["oracle-3"]);
            cluster.settled().await;
            let coordinator = cluster.coordinator("coordinator-2").await;
            let mut session = coordinator.connect().await;
            let before = "CREATE TABLE before (id int)";
            session.query(before).await.unwrap();
            session.query("SELECT * FROM before").await.unwrap();
            cluster.sim.sleep(A_WHILE / 10).await;
            cluster.crash(&ORACLES);
            cluster.wipe(wiped);
            for (name, copy) in old.iter().zip(&copies) {
                cluster.machine(name).drive().restore(copy);
            }
            cluster.start(&ORACLES);
            assert_eq!(cluster.settled().await.oracle.leader, None);

            let plan = recover(cluster).await;
            assert_eq!((plan.groups.len(), plan.evicted.len()), (2, 0));
            coordinator.reconnect(&mut session).await;
            session.query("CREATE TABLE after (id int)").await.unwrap();
            session.query("SELECT * FROM before, after").await.unwrap();
            replace(cluster, &[]).await;
            cluster.start(&ORACLES);
            cluster.healthy().await;
            cluster.crash(&["oracle-3"]);
            cluster.settled().await;
            assert_eq!(count(cluster).await, [20, 20]);
        });
    }
}

#[test]
fn they_wait_too_if_those_who_know_are_a_second_late() {
    tell_catching(&["recall-in-haste"], async |cluster| {
        fill(cluster).await;
        let copies = ["oracle-1", "oracle-2"].map(|it| cluster.machine(it).drive().copy());
        cluster.crash(&["oracle-3"]);
        cluster.settled().await;
        let mut session = cluster.connect().await;
        session.query("CREATE TABLE before (id int)").await.unwrap();
        cluster.sim.sleep(A_WHILE / 10).await;
        cluster.crash(&ORACLES);
        for (name, copy) in ORACLES.iter().zip(&copies) {
            cluster.machine(name).drive().restore(copy);
        }
        let others = everyone().into_iter().filter(|it| !ORACLES.contains(it));
        let others = Vec::from_iter(others.map(|it| cluster.machine(it)));
        others.iter().for_each(|it| it.pause());
        cluster.start(&ORACLES);
        cluster.sim.sleep(A_WHILE / 20).await;
        others.iter().for_each(|it| it.resume());
        assert_eq!(cluster.settled().await.oracle.leader, None);
    });
}

/// Gives up two oracles that still run, and that only coordinator-2 reaches.
async fn recover_while_two_oracles_run(cluster: &Cluster<'_>) {
    cut_off_two_oracles(cluster).await;
    recover_through_the_last_oracle(cluster).await;
}

pub async fn cut_off_two_oracles(cluster: &Cluster<'_>) {
    isolate_two_oracles(cluster);
    cluster.sim.sleep(A_WHILE / 2).await;
}

pub fn isolate_two_oracles(cluster: &Cluster<'_>) {
    let others = [&["oracle-3", "coordinator-1", "operator"][..], &DATA].concat();
    let others = Vec::from_iter(others.iter().map(|it| cluster.machine(it)));
    for evicted in &ORACLES[..2] {
        (cluster.sim.network()).isolate(&cluster.machine(evicted), &others);
    }
}

pub async fn recover_through_the_last_oracle(cluster: &Cluster<'_>) {
    let (operator, last) = (cluster.machine("operator"), cluster.machine("oracle-3"));
    let admin = node::Admin::new(&operator.host(), &[last.address()]);
    let recovery = operator.run(async move { admin.go_back(|_| true).await });
    recovery.await.unwrap();
}

#[test]
fn a_coordinator_that_reaches_the_last_oracle_leaves_the_evicted_that_still_run() {
    tell(async |cluster| {
        fill(cluster).await;
        let mut between = cluster.connect_through("coordinator-2").await;
        recover_while_two_oracles_run(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(integers(&mut between, COUNT).await, [20, 40]);
    });
}

#[test]
fn a_coordinator_that_reaches_only_the_evicted_is_told_by_way_of_a_data_node() {
    tell_catching(&["know-no-relays"], async |cluster| {
        fill(cluster).await;
        let mut astray = cluster.connect_through("coordinator-2").await;
        let unreached = ["oracle-3", "operator"].map(|it| cluster.machine(it));
        (cluster.sim.network()).isolate(&cluster.machine("coordinator-2"), &unreached);
        recover_while_two_oracles_run(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(integers(&mut astray, COUNT).await, [20, 40]);
    });
}

#[test]
fn a_coordinator_that_starts_while_the_evicted_still_run_waits_for_the_last_oracle() {
    tell_catching(&["join-through-the-evicted"], async |cluster| {
        fill(cluster).await;
        recover_while_two_oracles_run(cluster).await;
        add_to_every_row(cluster).await;
        let (network, name) = (cluster.sim.network(), "coordinator-2");
        network.isolate(&cluster.machine(name), [&cluster.machine("oracle-3")]);
        let start = cluster.launch(name, cluster.config(name));
        assert!(cluster.sim.host().timeout(A_WHILE, start).await.is_err());
        network.heal();
        let mut connection = cluster.connect_through(name).await;
        assert_eq!(integers(&mut connection, COUNT).await, [20, 40]);
    });
}

/// Generations would hide the want of the guard that `bug` removes, so it must also hold without them.
fn tell_of_a_second_guard(bug: &'static str, story: impl AsyncFn(&Cluster) + Copy + UnwindSafe) {
    tell_catching(&[bug], story);
    tell_without_generations(story);
}

fn tell_with_and_without_generations(story: impl AsyncFn(&Cluster) + Copy + UnwindSafe) {
    tell(story);
    tell_without_generations(story);
}

fn tell_without_generations(story: impl AsyncFn(&Cluster) + Copy + UnwindSafe) {
    base::probe::plant(Some("serve-any-generation"));
    tell(story);
    base::probe::plant(None);
}

#[test]
fn a_coordinator_that_only_the_evicted_know_learns_of_the_recovery_from_a_data_node() {
    tell_of_a_second_guard("take-admission-on-trust", async |cluster| {
        fill(cluster).await;
        cluster.crash(&["coordinator-2"]);
        cut_off_two_oracles(cluster).await;
        let (network, name) = (cluster.sim.network(), "coordinator-3");
        let unreached = ["oracle-3", "operator"].map(|it| cluster.machine(it));
        network.isolate(&cluster.machine(name), &unreached);
        cluster.start(&[name]);
        let mut astray = cluster.connect_through(name).await;
        assert_eq!(integers(&mut astray, COUNT).await, [20, 20]);
        recover_through_the_last_oracle(cluster).await;
        add_to_every_row(cluster).await;
        let create = "CREATE TABLE later (id int)";
        cluster.connect().await.query(create).await.unwrap();
        cluster.sim.sleep(A_WHILE / 10).await;
        // By its old catalog it would refuse this, and ask no shard.
        astray.query("SELECT * FROM later").await.unwrap();
        assert_eq!(integers(&mut astray, COUNT).await, [20, 40]);
    });
}

#[test]
fn a_timestamp_from_evicted_oracles_commits_nothing_below_a_later_version() {
    tell_with_and_without_generations(async |cluster| {
        fill(cluster).await;
        let mut astray = cluster.connect_through("coordinator-2").await;
        let add = "UPDATE t SET n = n + 1 WHERE id = 1";
        astray.query(add).await.unwrap();
        let unreached = ["oracle-3", "operator"].map(|it| cluster.machine(it));
        (cluster.sim.network()).isolate(&cluster.machine("coordinator-2"), &unreached);
        // Nor can it be told by way of a data node.
        lose_every(cluster, Method::Relay);
        recover_while_two_oracles_run(cluster).await;
        add_to_every_row(cluster).await;
        let added = cluster.sim.host().timeout(A_WHILE, astray.query(add)).await;
        let added = i64::from(added.is_ok_and(|it| it.is_ok()));
        cluster.crash(&["coordinator-2"]);
        assert_eq!(count(cluster).await, [20, 41 + added]);
    });
}

#[test]
fn nor_does_it_commit_below_a_snapshot_that_has_read_the_row() {
    tell_with_and_without_generations(async |cluster| {
        fill(cluster).await;
        let mut astray = cluster.connect_through("coordinator-2").await;
        let add = "UPDATE t SET n = n + 1 WHERE id = 1";
        astray.query(add).await.unwrap();
        let unreached = ["oracle-3", "operator"].map(|it| cluster.machine(it));
        (cluster.sim.network()).isolate(&cluster.machine("coordinator-2"), &unreached);
        lose_every(cluster, Method::Relay);
        recover_while_two_oracles_run(cluster).await;
        let mut reader = cluster.connect().await;
        reader.query("BEGIN").await.unwrap();
        assert_eq!(integers(&mut reader, COUNT).await, [20, 21]);
        let _either_way = cluster.sim.host().timeout(A_WHILE, astray.query(add)).await;
        assert_eq!(integers(&mut reader, COUNT).await, [20, 21]);
    });
}

#[test]
fn the_seats_of_the_evicted_go_to_no_spare_that_is_dead() {
    tell_catching(&["seat-a-spare-unasked"], async |cluster| {
        fill(cluster).await;
        add_spare(cluster, "oracle-4", "oracle-1").await;
        cluster.crash(&["oracle-1", "oracle-2", "oracle-4"]);
        // Had the spare been seated, it would have been found down, and given up too.
        assert_eq!(Vec::from_iter(recover(cluster).await.evicted), ORACLES[..2]);
        for spare in ["oracle-5", "oracle-6"] {
            add_spare(cluster, spare, "oracle-3").await;
        }
        let seated = ["oracle-3", "oracle-5", "oracle-6"];
        cluster.status_when(|it| it.map.replicas == seated).await;
    });
}

#[test]
fn either_of_two_oracles_that_replace_the_evicted_may_die_and_be_replaced() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&ORACLES[..2]);
        recover(cluster).await;
        add_spare(cluster, "oracle-4", "oracle-3").await;
        let is_seated = |name: &'static str| {
            cluster.status_when(move |it| it.map.replicas.iter().any(|it| it == name))
        };
        is_seated("oracle-4").await;
        cluster.crash(&["oracle-4"]);
        add_spare(cluster, "oracle-5", "oracle-3").await;
        is_seated("oracle-5").await;
        add_spare(cluster, "oracle-6", "oracle-3").await;
        remove(cluster, "oracle-4", "oracle-3").await.unwrap();
        let seated = ["oracle-3", "oracle-5", "oracle-6"];
        cluster.status_when(|it| it.map.replicas == seated).await;
    });
}
