//! Machines are lost for good, and one command brings the cluster back.

use base::{GroupId, ShardId};
use futures_util::future::join;
use node::{Admin, RecoverError, RecoveryPlan, Refusal, SplitOrder, StartError};
use rpc::Method;
use simhost::{DiskImage, Fate};

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, has_leaders, integers, tell, tell_catching,
};
use crate::last_of_a_split::lose_every;

/// Every shard resolves a commit within this time. A copy that falls behind sooner may take it along.
pub const RESOLVING: std::time::Duration = std::time::Duration::from_millis(1500);
pub const COUNT: &str = "SELECT count(*), sum(n) FROM t";

/// Founds the cluster, with twenty rows of one each.
pub async fn fill(cluster: &Cluster<'_>) {
    cluster.found().await;
    let fill = "CREATE TABLE t (id int PRIMARY KEY, n int); \
                INSERT INTO t SELECT id, 1 FROM generate_series(1, 20) id";
    cluster.connect().await.query(fill).await.unwrap();
    cluster.healthy().await;
}

pub async fn count(cluster: &Cluster<'_>) -> [i64; 2] {
    integers(&mut cluster.connect().await, COUNT).await
}

pub async fn add_to_every_row(cluster: &Cluster<'_>) {
    let mut connection = cluster.connect().await;
    connection.query("UPDATE t SET n = n + 1").await.unwrap();
}

fn cut_power_but_for_good(cluster: &Cluster<'_>, gone: &[&str]) {
    let mut back = everyone();
    (back.iter()).for_each(|name| cluster.machine(name).cut_power());
    back.retain(|name| !gone.contains(name));
    cluster.start(&back);
}

/// Has the others go on without `name`, which stays up and misses all that follows.
pub fn leave_behind(cluster: &Cluster<'_>, name: &str, others: [&str; 3]) {
    let others = others.map(|other| cluster.machine(other));
    (cluster.sim.network()).isolate(&cluster.machine(name), &others);
}

/// Every command that the status names.
async fn advice(cluster: &Cluster<'_>) -> Vec<String> {
    let status = cluster.settled().await;
    let shards = status.shards.into_iter().map(|shard| shard.group);
    let groups = shards.chain([status.oracle, status.map]);
    let texts = Vec::from_iter(groups.filter_map(|group| group.waiting));
    let quoted = texts.iter().flat_map(|it| it.split('`').skip(1).step_by(2));
    let mut commands = Vec::from_iter(quoted.map(str::to_owned));
    commands.dedup();
    commands
}

pub async fn recover(cluster: &Cluster<'_>) -> RecoveryPlan {
    cluster.sim.network().heal();
    assert_eq!(advice(cluster).await, ["ledgerline recover"]);
    cluster.admin().go_back(|_| true).await.unwrap()
}

/// Starts `new` nodes, and waits until they have taken the places of the evicted.
pub async fn replace(cluster: &Cluster<'_>, new: &[&str]) {
    cluster.start(new);
    cluster.sim.sleep(A_WHILE).await;
    let status = cluster.healthy().await;
    let shards = status.shards.iter().map(|shard| &shard.group);
    let mut groups = shards.chain([&status.oracle, &status.map]);
    assert!(groups.all(|it| it.replicas.len() == 3), "{status:#?}");
}

#[test]
fn a_power_cut_from_which_one_machine_does_not_return_takes_one_command() {
    tell(async |cluster| {
        fill(cluster).await;
        cut_power_but_for_good(cluster, &["oracle-1", "data-1"]);
        assert_eq!(advice(cluster).await, ["ledgerline vouch --all"]);
        let refused = cluster.admin().go_back(|_| panic!("nothing is lost")).await;
        assert!(matches!(refused, Err(RecoverError::NotNeeded(_))));
        let vouched = cluster.admin().vouch_for_all().await.unwrap();
        assert_eq!(vouched, ["oracle-2", "oracle-3", "data-2", "data-3"]);
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn one_command_does_though_a_new_oracle_has_yet_to_hear_of_its_seat() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.start(&["oracle-4"]);
        cluster.healthy().await;
        leave_behind(cluster, "oracle-4", ORACLES);
        let admin = cluster.admin();
        let removal = admin.remove("oracle-3", node::Spread::Keep, |_| {});
        let unfinished = cluster.sim.host().timeout(A_WHILE, removal).await;
        assert!(unfinished.is_err(), "{unfinished:?}");
        cut_power_but_for_good(cluster, &["oracle-3", "data-1"]);
        cluster.settled().await;
        cluster.admin().vouch_for_all().await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn shards_go_on_from_their_last_copies_once_that_is_confirmed_and_the_lost_stay_out() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&["data-1", "data-3"]);
        cluster.settled().await;
        let declined = cluster.admin().go_back(|_| false).await;
        assert_eq!(declined, Err(RecoverError::Declined));

        let plan = recover(cluster).await;
        assert_eq!(Vec::from_iter(plan.evicted), ["data-1", "data-3"]);
        assert!(plan.groups.iter().all(|it| it.survivor == "data-2"));
        add_to_every_row(cluster).await;
        cluster.wipe(&["data-3"]);
        for name in ["data-1", "data-3"] {
            let refusal = cluster.refusal(name, cluster.config(name)).await;
            assert!(matches!(refusal, StartError::Refused(Refusal::Evicted)));
            cluster.crash(&[name]);
        }
        cluster.start(&["data-2"]);
        replace(cluster, &["data-4", "data-5"]).await;
        cluster.crash(&["data-2"]);
        cluster.settled().await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_replica_that_restarted_empty_is_refilled_from_the_last_copy() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.wipe(&["data-1", "data-2"]);
        cluster.start(&["data-2"]);
        assert_eq!(Vec::from_iter(recover(cluster).await.evicted), ["data-1"]);
        replace(cluster, &["data-4"]).await;
        cluster.crash(&["data-3"]);
        cluster.settled().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn two_wiped_disks_refill_unasked_from_a_third_that_kept_up() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.wipe(&DATA[..2]);
        cluster.start(&DATA[..2]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn from_a_third_that_had_missed_commits_they_refill_only_on_an_order() {
    for is_frozen in [false, true] {
        tell_catching(
            &["refill-from-a-copy-that-is-behind"],
            async move |cluster| {
                fill(cluster).await;
                let third = cluster.machine("data-3");
                leave_behind(cluster, "data-3", DATA);
                match is_frozen {
                    true => third.pause(),
                    false => third.crash(),
                }
                cluster.settled().await;
                add_to_every_row(cluster).await;
                cluster.sim.sleep(A_WHILE / 20).await;
                cluster.wipe(&DATA[..2]);
                cluster.sim.network().heal();
                cluster.start(&DATA[..2]);
                match is_frozen {
                    true => third.resume(),
                    false => cluster.start(&["data-3"]),
                }
                let shards = cluster.settled().await.shards;
                assert!(shards.iter().all(|it| it.group.leader.is_none()));
                assert!(cluster.admin().vouch_for_all().await.is_err());

                let plan = recover(cluster).await;
                assert_eq!((plan.groups.len(), plan.evicted.len()), (shards.len(), 0));
                add_to_every_row(cluster).await;
                replace(cluster, &[]).await;
                cluster.crash(&["data-3"]);
                cluster.settled().await;
                assert_eq!(count(cluster).await, [20, 40]);
            },
        );
    }
}

#[test]
fn old_disks_that_all_lack_a_commit_go_on_only_on_an_order() {
    for (wiped, spoilt) in [(1, 2), (0, 2), (0, 3)] {
        tell_catching(&["go-on-from-old-disks"], async move |cluster| {
            let (wiped, old) = DATA[..spoilt].split_at(wiped);
            fill(cluster).await;
            let copies = Vec::from_iter(old.iter().map(|it| cluster.machine(it).drive().copy()));
            add_to_every_row(cluster).await;
            cluster.sim.sleep(A_WHILE / 20).await;
            cluster.crash(&["data-3"]);
            cluster.settled().await;
            add_to_every_row(cluster).await;
            cluster.sim.sleep(A_WHILE / 20).await;
            cluster.crash(&DATA[..2]);
            cluster.wipe(wiped);
            for (name, copy) in old.iter().zip(&copies) {
                cluster.machine(name).drive().restore(copy);
            }
            cluster.start(&DATA);
            for shard in cluster.settled().await.shards {
                assert_eq!(shard.group.leader, None);
                let why = shard.group.waiting.unwrap();
                assert!(why.contains("lacks commits"), "{why}");
            }
            assert!(cluster.admin().vouch_for_all().await.is_err());

            assert!(recover(cluster).await.evicted.is_empty());
            let best = if old.contains(&"data-3") { 20 } else { 40 };
            assert_eq!(count(cluster).await, [20, best]);
            add_to_every_row(cluster).await;
            replace(cluster, &[]).await;
            cluster.start(&DATA);
            cluster.healthy().await;
            cluster.crash(&["data-3"]);
            cluster.settled().await;
            assert_eq!(count(cluster).await, [20, best + 20]);
        });
    }
}

#[test]
fn a_last_copy_that_is_still_alone_can_be_recovered_again_from_an_old_disk() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&DATA[..2]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        let old = cluster.machine("data-3").drive().copy();
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 20).await;
        cluster.crash(&["data-3"]);
        cluster.machine("data-3").drive().restore(&old);
        cluster.start(&["data-3"]);
        for shard in cluster.settled().await.shards {
            let why = shard.group.waiting.unwrap();
            assert!(why.contains("data-1 was evicted"), "{why}");
            assert!(
                !why.contains("Bring back") && !why.contains("save"),
                "{why}"
            );
        }
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
        replace(cluster, &["data-4", "data-5"]).await;
    });
}

#[test]
fn a_copy_from_before_an_earlier_recovery_does_not_seem_to_lack_commits_after_its_own() {
    tell_catching(&["leap-short-of-the-note"], async |cluster| {
        fill(cluster).await;
        let old = cluster.machine("data-3").drive().copy();
        cluster.crash(&DATA[..2]);
        recover(cluster).await;
        // Each start begins a term.
        for _ in 0..8 {
            cluster.start(&["data-3"]);
            cluster.settled().await;
        }
        add_to_every_row(cluster).await;
        cluster.crash(&["data-3"]);
        cluster.machine("data-3").drive().restore(&old);
        cluster.start(&["data-3"]);
        recover(cluster).await;
        // The oracle still has its record of the history that was given up.
        cluster.start(&["data-3"]);
        assert!(has_leaders(&cluster.settled().await));
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn one_of_the_two_disks_is_enough_if_it_turns_up_while_the_shard_waits() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&["data-3"]);
        cluster.settled().await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 20).await;
        cluster.crash(&DATA[..2]);
        let mislaid = cluster.machine("data-1").drive().copy();
        cluster.wipe(&DATA[..2]);
        cluster.start(&DATA);
        cluster.settled().await;
        cluster.crash(&["data-1"]);
        cluster.machine("data-1").drive().restore(&mislaid);
        cluster.start(&["data-1"]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_serial_column_that_is_added_long_after_a_recovery_repeats_no_number() {
    for lost in [&DATA[..2], &ORACLES[..2]] {
        tell(async |cluster| {
            fill(cluster).await;
            cluster.crash(lost);
            recover(cluster).await;
            let mut session = cluster.connect().await;
            for sql in [
                "CREATE TABLE late (v int); INSERT INTO late VALUES (1), (2), (3)",
                "ALTER TABLE late ADD id bigserial",
                "INSERT INTO late VALUES (4), (5)",
                "ALTER SEQUENCE late_id_seq INCREMENT 10",
                "INSERT INTO late VALUES (6)",
            ] {
                session.query(sql).await.unwrap();
            }
            let ids = "SELECT count(DISTINCT id), max(id) FROM late";
            assert_eq!(integers(&mut session, ids).await, [6, 15]);
        });
    }
}

/// Leaves data-3 behind and wipes the others. Returns the disk that data-1 had.
async fn lose_commits(cluster: &Cluster<'_>) -> DiskImage {
    fill(cluster).await;
    cluster.crash(&["data-3"]);
    cluster.settled().await;
    add_to_every_row(cluster).await;
    cluster.sim.sleep(A_WHILE / 10).await;
    cluster.crash(&DATA[..2]);
    let mislaid = cluster.machine("data-1").drive().copy();
    cluster.wipe(&DATA[..2]);
    mislaid
}

async fn assert_shards_wait(cluster: &Cluster<'_>) {
    for shard in cluster.settled().await.shards {
        assert_eq!(shard.group.leader, None);
        let why = shard.group.waiting.unwrap();
        assert!(why.contains("lacks commits"), "{why}");
    }
}

#[test]
fn the_oracles_know_of_lost_commits_after_they_have_all_restarted() {
    tell_catching(&["start-without-the-oracles-record"], async |cluster| {
        lose_commits(cluster).await;
        (ORACLES.iter()).for_each(|name| cluster.machine(name).cut_power());
        cluster.start(&everyone());
        assert_shards_wait(cluster).await;
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn so_does_the_next_primary() {
    tell_catching(&["start-without-the-oracles-record"], async |cluster| {
        lose_commits(cluster).await;
        let leader = cluster
            .admin()
            .status()
            .await
            .unwrap()
            .oracle
            .leader
            .unwrap();
        cluster.crash(&[&leader]);
        cluster.start(&DATA);
        assert_shards_wait(cluster).await;
    });
}

#[test]
fn an_old_disk_that_is_vouched_for_alone_follows_no_deposed_leader() {
    tell_catching(&["follow-a-leader-below-the-note"], async |cluster| {
        fill(cluster).await;
        let status = cluster.healthy().await;
        let deposed = status.shards[1].group.leader.clone().unwrap();
        let others = Vec::from_iter(DATA.into_iter().filter(|it| *it != deposed));
        let old = cluster.machine(others[0]).drive().copy();
        let (network, sleeper) = (cluster.sim.network(), deposed.clone());
        cluster.machine(&deposed).pause();
        network.intercept(move |frame| match frame.to == sleeper {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        cluster.settled().await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 10).await;
        (others.iter()).for_each(|name| cluster.machine(name).cut_power());
        cluster.machine(others[0]).drive().restore(&old);
        cluster.start(&others[..1]);
        cluster.settled().await;
        cluster.admin().vouch(others[0]).await.unwrap();
        cluster.sim.sleep(A_WHILE / 20).await;
        network.release();
        cluster.sim.sleep(A_WHILE / 20).await;
        cluster.machine(&deposed).resume();
        let status = cluster.settled().await;
        assert_eq!(status.shards[1].group.leader, None);
        cluster.start(&others[1..]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_shard_that_waits_for_lost_commits_still_waits_after_restarts() {
    for is_disk_found in [false, true] {
        tell(async move |cluster| {
            let mislaid = lose_commits(cluster).await;
            cluster.start(&DATA);
            assert_shards_wait(cluster).await;
            cluster.start(&ORACLES);
            (DATA.iter()).for_each(|name| cluster.machine(name).cut_power());
            cluster.start(&DATA);
            assert_shards_wait(cluster).await;

            if is_disk_found {
                cluster.crash(&["data-1"]);
                cluster.machine("data-1").drive().restore(&mislaid);
                cluster.start(&["data-1"]);
            } else {
                recover(cluster).await;
            }
            replace(cluster, &[]).await;
            cluster.start(&everyone());
            cluster.healthy().await;
            let sum = if is_disk_found { 40 } else { 20 };
            assert_eq!(count(cluster).await, [20, sum]);
        });
    }
}

#[test]
fn an_old_disk_is_not_vouched_for_if_the_oracles_know_better() {
    tell_catching(&["vouch-against-the-oracles"], async |cluster| {
        fill(cluster).await;
        let old = cluster.machine("data-2").drive().copy();
        cluster.crash(&["data-3"]);
        cluster.settled().await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 20).await;
        cluster.crash(&DATA[..2]);
        cluster.machine("data-2").drive().restore(&old);
        cluster.start(&DATA[1..]);
        assert_eq!(advice(cluster).await, ["ledgerline recover"]);
        for shard in cluster.settled().await.shards {
            let why = shard.group.waiting.unwrap();
            assert!(why.contains("save the disk of data-1"), "{why}");
            assert!(why.contains("loses those commits for good"), "{why}");
        }
        assert!(cluster.admin().vouch("data-2").await.is_err());
        assert!(cluster.admin().vouch_for_all().await.is_err());
        cluster.start(&["data-1"]);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn two_disks_that_lack_a_commit_elect_no_leader_though_each_is_vouched_for_alone() {
    for is_disk_found in [false, true] {
        tell_catching(&["vouch-the-note-away"], async move |cluster| {
            fill(cluster).await;
            let old = cluster.machine("data-2").drive().copy();
            cluster.crash(&["data-3"]);
            cluster.settled().await;
            add_to_every_row(cluster).await;
            cluster.sim.sleep(A_WHILE / 20).await;
            cluster.crash(&DATA[..2]);
            cluster.machine("data-2").drive().restore(&old);
            for name in &DATA[1..] {
                cluster.start(&[name]);
                cluster.settled().await;
                cluster.admin().vouch(name).await.unwrap();
                cluster.sim.sleep(A_WHILE / 20).await;
                cluster.machine(name).pause();
            }
            (DATA[1..].iter()).for_each(|name| cluster.machine(name).resume());
            assert_shards_wait(cluster).await;
            if is_disk_found {
                cluster.start(&["data-1"]);
                cluster.healthy().await;
            } else {
                recover(cluster).await;
                replace(cluster, &["data-4"]).await;
            }
            let sum = if is_disk_found { 40 } else { 20 };
            assert_eq!(count(cluster).await, [20, sum]);
        });
    }
}

#[test]
fn one_machine_of_three_is_enough_after_a_power_cut() {
    tell(async |cluster| {
        fill(cluster).await;
        cut_power_but_for_good(cluster, &["oracle-1", "oracle-3", "data-1", "data-3"]);
        assert_eq!(recover(cluster).await.groups.len(), 5);
        add_to_every_row(cluster).await;
        cut_power_but_for_good(cluster, &["oracle-1", "oracle-3", "data-1", "data-3"]);
        cluster.status_when(has_leaders).await;
        replace(cluster, &["oracle-4", "oracle-5", "data-4", "data-5"]).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn two_lost_oracles_that_come_back_together_are_turned_away() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&ORACLES[1..]);
        recover(cluster).await;
        let (one, other) = ("oracle-2", "oracle-3");
        drop(cluster.launch(one, cluster.config(one)));
        let refusal = cluster.refusal(other, cluster.config(other)).await;
        assert!(matches!(refusal, StartError::Refused(Refusal::Evicted)));
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_stale_oracle_issues_no_timestamp_twice_and_its_map_forgets_no_node() {
    tell_catching(&["recover-the-oracle-as-it-was"], async |cluster| {
        fill(cluster).await;
        leave_behind(cluster, "oracle-1", ORACLES);
        // So that its wall clock cannot make up for what it misses.
        cluster
            .machine("oracle-1")
            .set_wall_clock_back(10 * A_WHILE);
        cluster.start(&["data-4"]);
        cluster.sim.sleep(2 * A_WHILE).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&ORACLES[1..]);
        let plan = recover(cluster).await;
        let groups = Vec::from_iter(plan.groups.iter().map(|it| it.group));
        assert_eq!(groups, [GroupId::MAP, GroupId::ORACLE]);
        assert_eq!(count(cluster).await, [20, 40]);
        let status = cluster.settled().await;
        assert!(crate::cluster::node(&status, "data-4").id.is_some());
    });
}

/// The lost copies had committed more than the last one has, and come back without restarting.
#[test]
fn copies_that_were_only_frozen_cannot_add_to_the_new_history() {
    tell(async |cluster| {
        fill(cluster).await;
        leave_behind(cluster, "data-2", DATA);
        cluster.settled().await;
        add_to_every_row(cluster).await;
        let lost = ["data-1", "data-3"].map(|name| cluster.machine(name));
        lost.iter().for_each(|machine| machine.pause());
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);

        // Until they can hear of their eviction, they reach only the survivor and each other.
        lose_every(cluster, Method::Map);
        let oracles = ORACLES.map(|name| cluster.machine(name));
        for machine in &lost {
            cluster.sim.network().isolate(machine, &oracles);
            machine.resume();
        }
        cluster.settled().await;
        assert_eq!(count(cluster).await, [20, 20]);
        cluster.sim.network().heal();
        cluster.settled().await;
        for machine in &lost {
            assert_eq!(machine.halts(), [Refusal::Evicted.to_string()]);
        }
        add_to_every_row(cluster).await;
    });
}

#[test]
fn a_last_copy_that_missed_a_split_lets_go_of_what_the_child_serves() {
    tell_catching(&["recover-with-split-off-slots"], async |cluster| {
        fill(cluster).await;
        let newcomers = ["data-4", "data-5", "data-6"];
        cluster.start(&newcomers);
        leave_behind(cluster, "data-2", DATA);
        cluster.sim.sleep(A_WHILE / 5).await;
        let order = SplitOrder {
            shard: ShardId(0),
            at: None,
            onto: newcomers.map(str::to_owned).into(),
        };
        let child = cluster.admin().split(&order).await.unwrap();
        cluster.admin().await_child(child).await.unwrap();
        cluster.crash(&["data-1", "data-3"]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
        let report = cluster
            .admin()
            .report(&cluster.machine("data-2").address())
            .await;
        let held = report.unwrap().shards[0].slots;
        assert_eq!(
            held,
            Some(cluster.admin().status().await.unwrap().shards[0].slots)
        );
    });
}

#[test]
fn a_copy_from_before_an_earlier_recovery_repeats_no_number_that_was_given_after_it() {
    tell_catching(&["draw-off-the-record"], async |cluster| {
        const DRAW: &str = "SELECT nextval('s')";
        fill(cluster).await;
        (cluster.connect().await.query("CREATE SEQUENCE s").await).unwrap();
        cluster.settled().await;
        let old = cluster.machine("data-2").drive().copy();
        cluster.crash(&["data-1", "data-3"]);
        recover(cluster).await;
        replace(cluster, &["data-4", "data-5"]).await;
        let given = integers::<1>(&mut cluster.connect().await, DRAW).await;

        cluster.crash(&["data-2", "data-4", "data-5"]);
        cluster.machine("data-2").drive().restore(&old);
        cluster.start(&["data-2"]);
        recover(cluster).await;
        assert!(integers(&mut cluster.connect().await, DRAW).await > given);
    });
}

#[test]
fn a_node_that_is_only_just_starting_is_vouched_for_too() {
    tell(async |cluster| {
        fill(cluster).await;
        cut_power_but_for_good(cluster, &["oracle-1", "data-1", "data-2"]);
        cluster.settled().await;
        let start_late = async {
            cluster.sim.sleep(A_WHILE / 10).await;
            cluster.start(&["data-2"]);
        };
        let (vouched, ()) = join(cluster.admin().vouch_for_all(), start_late).await;
        assert_eq!(vouched.unwrap().len(), 4);
    });
}

#[test]
fn a_running_node_that_is_slow_to_let_the_command_in_is_vouched_for_too() {
    tell(async |cluster| {
        fill(cluster).await;
        cut_power_but_for_good(cluster, &["oracle-1", "data-1"]);
        cluster.settled().await;
        let (desk, network) = (cluster.machine("desk"), cluster.sim.network());
        network.cut(&desk, &cluster.machine("data-2"));
        let admin = Admin::new(&desk.host(), &[cluster.machine("oracle-2").address()]);
        let let_in = async {
            cluster.sim.sleep(A_WHILE / 2).await;
            network.heal();
        };
        let vouching = desk.run(async move { admin.vouch_for_all().await });
        join(vouching, let_in).await.0.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_last_copy_whose_store_is_ahead_of_its_log_goes_on_and_can_be_copied() {
    tell(async |cluster| {
        fill(cluster).await;
        let (last, mut writer) = (cluster.machine("data-2"), cluster.connect().await);
        let old = last.drive().copy();
        let writing = async {
            loop {
                writer.query("UPDATE t SET n = n + 1").await.unwrap();
            }
        };
        let span = A_WHILE / 10 + A_WHILE / 20_000 * (cluster.sim.host().random() as u8).into();
        let _cut_short: Result<(), _> = cluster.sim.host().timeout(span, writing).await;
        last.disk().store.flush().await.unwrap();
        cluster.crash(&[&DATA[..], &["coordinator-1"]].concat());
        let new = last.drive().copy();
        last.drive().restore(&old);
        last.drive().restore_store(&new);
        cluster.start(&["data-2"]);
        recover(cluster).await;
        let [rows, sum] = count(cluster).await;
        assert!(rows == 20 && sum >= 20, "{rows} {sum}");
        add_to_every_row(cluster).await;
        replace(cluster, &["data-4", "data-5"]).await;
        cluster.crash(&["data-2"]);
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, sum + 40]);
    });
}
