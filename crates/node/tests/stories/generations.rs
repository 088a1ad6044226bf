//! Nodes that were given up still run, and go on serving a coordinator that the others may not reach.

use base::Generation;
use futures_util::future::join;
use placement::messages::AskReport;
use rpc::{Label, Links, Method};
use simhost::{Fate, Machine, Stream};
use workload::connection::Connection;

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, integers, tell, tell_catching,
};
use crate::last_copy::{COUNT, add_to_every_row, count, fill};
use crate::last_map::{cut_off_two_oracles, isolate_two_oracles, recover_through_the_last_oracle};
use crate::last_of_a_split::lose_every;

const BUGS: &[&str] = &["serve-any-generation", "outlive-a-generation"];
const STRAY: &str = "coordinator-3";

/// The coordinator joins through the two, and is cut off from all else while they are given up and
/// a one is added to every row. It is never told by the last oracle, whose map does not list it.
async fn lead_astray(cluster: &Cluster<'_>) -> Connection<Stream> {
    fill(cluster).await;
    cut_off_two_oracles(cluster).await;
    let (network, stray) = (cluster.sim.network(), cluster.machine(STRAY));
    let unreached = ["oracle-3", "operator"].map(|it| cluster.machine(it));
    network.isolate(&stray, &unreached);
    // It must not find out by asking in good time.
    lose_every(cluster, Method::Map);
    let mut astray = cluster.connect_through(STRAY).await;
    assert_eq!(integers(&mut astray, COUNT).await, [20, 20]);
    network.isolate(&stray, &DATA.map(|it| cluster.machine(it)));
    recover_through_the_last_oracle(cluster).await;
    add_to_every_row(cluster).await;
    astray
}

/// Lets it reach `nodes` again while it is waiting for them, and later lets it ask for their maps.
async fn let_back(cluster: &Cluster<'_>, nodes: &[&str]) {
    let (network, stray) = (cluster.sim.network(), cluster.machine(STRAY));
    cluster.sim.sleep(A_WHILE / 100).await;
    network.heal();
    isolate_two_oracles(cluster);
    for unreached in [&["oracle-3", "operator"][..], &DATA].concat() {
        if !nodes.contains(&unreached) {
            network.cut(&stray, &cluster.machine(unreached));
        }
    }
    cluster.sim.sleep(A_WHILE / 7).await;
    network.release();
}

#[test]
fn a_statement_whose_snapshot_came_from_the_evicted_is_run_again_with_a_true_one() {
    tell_catching(BUGS, async |cluster| {
        let mut astray = lead_astray(cluster).await;
        let (read, ()) = join(integers(&mut astray, COUNT), let_back(cluster, &DATA)).await;
        assert_eq!(read, [20, 40]);
    });
}

#[test]
fn so_is_one_that_reads_by_key_and_by_way_of_a_relay() {
    tell_catching(BUGS, async |cluster| {
        let mut astray = lead_astray(cluster).await;
        let read = integers(&mut astray, "SELECT n FROM t WHERE id = 7");
        let (read, ()) = join(read, let_back(cluster, &DATA[..1])).await;
        assert_eq!(read, [2]);
    });
}

#[test]
fn a_transaction_keeps_no_snapshot_from_the_evicted_once_its_coordinator_knows_better() {
    tell_catching(&["outlive-a-generation"], async |cluster| {
        let mut astray = lead_astray(cluster).await;
        astray.query("BEGIN; SELECT 1").await.unwrap();
        let_back(cluster, &DATA).await;
        cluster.settled().await;
        let refusal = astray.query(COUNT).await.unwrap_err();
        assert!(refusal.to_string().contains("gave up"), "{refusal}");
        astray.query("ROLLBACK").await.unwrap();
        assert_eq!(integers(&mut astray, COUNT).await, [20, 40]);
    });
}

/// Gives up two data nodes that still run, and that only the connection's coordinator reaches.
async fn recover_while_two_data_nodes_run(cluster: &Cluster<'_>) -> Connection<Stream> {
    fill(cluster).await;
    let mut between = cluster.connect_through("coordinator-2").await;
    let others = [&ORACLES[..], &["data-3", "coordinator-1", "operator"]].concat();
    let others = Vec::from_iter(others.iter().map(|it| cluster.machine(it)));
    for evicted in &DATA[..2] {
        (cluster.sim.network()).isolate(&cluster.machine(evicted), &others);
    }
    cluster.sim.sleep(A_WHILE / 2).await;
    assert_eq!(integers(&mut between, COUNT).await, [20, 20]);
    recover_through_the_last_oracle(cluster).await;
    between
}

#[test]
fn a_coordinator_reads_and_commits_nothing_at_two_evicted_copies_that_still_have_a_leader() {
    tell(async |cluster| {
        let mut between = recover_while_two_data_nodes_run(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(integers(&mut between, COUNT).await, [20, 40]);
        between.query("UPDATE t SET n = n + 1").await.unwrap();
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

#[test]
fn nor_does_one_that_gets_timestamps_and_no_news_of_the_map() {
    tell(async |cluster| {
        cluster.sim.network().intercept(|frame| {
            let is_news = |it| {
                matches!(
                    it,
                    Label::Request(Method::Heartbeat | Method::MapNews | Method::Relay, _)
                )
            };
            let is_its = [frame.from, frame.to].contains(&"coordinator-2");
            match is_its && rpc::labels(frame.bytes).any(is_news) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        let mut between = recover_while_two_data_nodes_run(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(integers(&mut between, COUNT).await, [20, 40]);
    });
}

#[test]
fn a_map_that_missed_two_evictions_of_which_nodes_have_heard_is_restored_above_them() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&["oracle-3", "data-1", "data-3"]);
        cluster.sim.sleep(A_WHILE / 5).await;
        cluster.sim.network().intercept(|frame| {
            let is_news = |it| matches!(it, Label::Request(Method::Heartbeat | Method::MapNews, _));
            match rpc::labels(frame.bytes).any(is_news) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        let admin = cluster.admin();
        let _either_way = (cluster.sim.host().timeout(A_WHILE, admin.go_back(|_| true))).await;
        cluster.crash(&ORACLES[..2]);
        cluster.sim.network().release();
        cluster.start(&["oracle-3"]);
        cluster.settled().await;
        admin.go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_node_with_word_of_a_generation_that_no_map_has_stops_no_timestamps() {
    tell(async |cluster| {
        fill(cluster).await;
        let mut session = cluster.connect_through("coordinator-2").await;
        let node = cluster.launch("coordinator-3", cluster.config("coordinator-3"));
        let map = node.await.unwrap().map().unwrap();
        for generation in [100, 201, u64::MAX] {
            let links = Links::new(&cluster.sim.host());
            links.set_cluster(map.cluster());
            links.generation().enter(Generation(generation));
            let link = links.to(&cluster.machine("data-1").address());
            link.call(&AskReport, A_WHILE).await.unwrap();
            cluster.sim.sleep(A_WHILE / 5).await;
            session.query("UPDATE t SET n = n + 1").await.unwrap();
        }
        assert_eq!(count(cluster).await, [20, 80]);
    });
}

/// Two oracles and the connection's coordinator are frozen with a map that no other node has seen.
/// The last oracle restores its own, and a one is added to every row.
async fn lose_a_generation(cluster: &Cluster<'_>) -> (Connection<Stream>, [Machine; 3]) {
    fill(cluster).await;
    let returning = cluster.connect_through("coordinator-2").await;
    cluster.crash(&["oracle-3", "data-1", "data-3"]);
    cluster.sim.sleep(A_WHILE / 5).await;
    // Two evictions are logged, and no other node takes in the map that has them.
    cluster.sim.network().intercept(|frame| {
        let mut lost = vec![
            Method::Heartbeat,
            Method::MapNews,
            Method::Recover,
            Method::Incarnation,
        ];
        lost.extend((frame.to == "data-2").then_some(Method::Reincarnate));
        let is_lost = |it| matches!(it, Label::Request(method, _) if lost.contains(&method));
        match frame.to != "coordinator-2" && rpc::labels(frame.bytes).any(is_lost) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
    let admin = cluster.admin();
    let _either_way = (cluster.sim.host().timeout(A_WHILE, admin.go_back(|_| true))).await;
    let away = ["oracle-1", "oracle-2", "coordinator-2"].map(|it| cluster.machine(it));
    away.iter().for_each(|it| it.pause());
    cluster.crash(&["data-2", "coordinator-1"]);
    cluster.sim.network().release();
    cluster.start(&["oracle-3", "data-1", "data-2", "data-3"]);
    cluster.sim.sleep(A_WHILE).await;
    recover_through_the_last_oracle(cluster).await;
    add_to_every_row(cluster).await;

    (returning, away)
}

#[test]
fn nodes_that_return_with_word_of_a_generation_whose_map_was_given_up_stop_no_timestamps() {
    tell(async |cluster| {
        let (mut returning, away) = lose_a_generation(cluster).await;
        away.iter().for_each(|it| it.resume());
        cluster.sim.sleep(A_WHILE).await;
        add_to_every_row(cluster).await;
        assert_eq!(integers(&mut returning, COUNT).await, [20, 60]);
    });
}

#[test]
fn nor_do_they_read_old_rows_before_they_have_been_told() {
    tell(async |cluster| {
        let (mut returning, away) = lose_a_generation(cluster).await;
        // The leads go to the one data node that their map has not evicted.
        let evicted = ["data-1", "data-3"].map(|it| cluster.machine(it));
        (cluster.sim.network()).isolate(&cluster.machine("oracle-3"), &evicted);
        cluster.sim.sleep(A_WHILE / 4).await;
        // The map's leader neither reaches them, nor hears from all of its oracles.
        cluster.sim.network().intercept(|frame| {
            let lost = [Method::Heartbeat, Method::MapNews, Method::View];
            let is_lost = |it| matches!(it, Label::Request(method, _) if lost.contains(&method));
            match rpc::labels(frame.bytes).any(is_lost) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        isolate_two_oracles(cluster);
        away.iter().for_each(|it| it.resume());
        cluster.sim.sleep(A_WHILE / 10).await;
        assert_eq!(integers(&mut returning, COUNT).await, [20, 40]);
    });
}

/// Cuts the cluster in two, runs `recover` on each side in turn, and heals it. The first node of a
/// side is an oracle. The older sessions must end if `may_lose_commits`, and must otherwise go on.
async fn recover_on_both_sides(cluster: &Cluster<'_>, sides: [&[&str]; 2], may_lose_commits: bool) {
    fill(cluster).await;
    let (mut coordinators, mut sessions) = (Vec::new(), Vec::new());
    for name in ["coordinator-2", "coordinator-3"] {
        let coordinator = coordinators.push_mut(cluster.coordinator(name).await);
        sessions.push(coordinator.connect().await);
    }
    let machines = |side: usize| {
        let own = [
            ["operator-1", "coordinator-2"],
            ["operator-2", "coordinator-3"],
        ][side];
        Vec::from_iter((own.iter().chain(sides[side])).map(|it| cluster.machine(it)))
    };
    let mut neither = everyone();
    neither.retain(|it| !sides.concat().contains(it));
    cluster.crash(&neither);
    for machine in machines(0) {
        cluster.sim.network().isolate(&machine, &machines(1));
    }
    cluster.sim.sleep(A_WHILE / 2).await;
    for side in [machines(0), machines(1)] {
        let admin = node::Admin::new(&side[0].host(), &[side[2].address()]);
        let recovery = side[0].run(async move { admin.go_back(|_| true).await });
        recovery.await.unwrap();
    }
    cluster.sim.network().heal();
    cluster.sim.sleep(A_WHILE).await;
    for (coordinator, session) in coordinators.iter().zip(&mut sessions) {
        if may_lose_commits {
            coordinator.reconnect(session).await;
        }
        session.query("UPDATE t SET n = n + 1").await.unwrap();
    }
    for session in &mut sessions {
        assert_eq!(integers(session, COUNT).await, [20, 60]);
    }
    assert_eq!(count(cluster).await, [20, 60]);
}

#[test]
fn of_two_sides_that_each_restored_the_map_one_serves_all_once_the_cut_heals() {
    tell_catching(&["restore-to-a-rivals-version"], async |cluster| {
        let sides = [&["oracle-1", "data-1"][..], &["oracle-3", "data-3"]];
        recover_on_both_sides(cluster, sides, true).await;
    });
}

#[test]
fn so_does_one_that_restored_the_map_while_the_other_gave_up_its_data_nodes() {
    tell(async |cluster| {
        let first = ["oracle-1", "oracle-2", "data-1"];
        // Each side has a majority of one role, which shows that its last copies of the other are whole.
        let second = ["oracle-3", "data-2", "data-3"];
        recover_on_both_sides(cluster, [&first, &second], false).await;
    });
}
