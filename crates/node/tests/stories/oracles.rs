//! Oracles are replaced, one at a time.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use base::GroupId;
use futures_util::future::select;
use node::{Admin, Config, NodeState, Objection, Refusal, Spread, StartError};
use placement::Survey;
use rpc::Links;

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, everyone, has_leaders, integers, node, tell, tell_catching,
};

/// For a node that is told of just one oracle.
pub fn through(cluster: &Cluster, name: &str, oracle: &str) -> Config {
    Config {
        join: vec![cluster.machine(oracle).address()],
        ..cluster.config(name)
    }
}

pub fn admin(cluster: &Cluster, oracle: &str) -> Admin {
    Admin::new(&cluster.sim.host(), &[cluster.machine(oracle).address()])
}

pub async fn add_spare(cluster: &Cluster<'_>, name: &str, oracle: &str) {
    let config = through(cluster, name, oracle);
    cluster.launch(name, config).await.unwrap();
}

pub async fn remove(cluster: &Cluster<'_>, name: &str, oracle: &str) -> Result<(), Objection> {
    let admin = admin(cluster, oracle);
    let removal = admin.remove(name, Spread::Keep, |_| {});
    cluster.sim.host().timeout(A_WHILE, removal).await.unwrap()
}

#[test]
fn a_spare_takes_the_seat_of_the_primary_which_then_stops_and_cannot_come_back() {
    tell(async |cluster| {
        cluster.found().await;
        add_spare(cluster, "oracle-4", "oracle-2").await;
        remove(cluster, "oracle-1", "oracle-1").await.unwrap();
        let status = cluster.healthy().await;
        assert_eq!(status.map.replicas, ["oracle-2", "oracle-3", "oracle-4"]);
        (cluster
            .sim
            .wait_until(|| !cluster.machine("oracle-1").is_up()))
        .await;

        let error = cluster
            .refusal("oracle-1", cluster.config("oracle-1"))
            .await;
        assert!(matches!(error, StartError::Refused(Refusal::Removed)));
        cluster.crash(&["oracle-2"]);
        assert!(has_leaders(&cluster.settled().await));
    });
}

#[test]
fn a_dead_oracle_is_replaced_and_holds_up_no_later_restart_even_from_an_old_or_empty_disk() {
    tell(async |cluster| {
        cluster.found().await;
        let old = cluster.machine("oracle-2").drive().copy();
        cluster.crash(&["oracle-1"]);
        add_spare(cluster, "oracle-4", "oracle-2").await;
        remove(cluster, "oracle-1", "oracle-2").await.unwrap();
        cluster.healthy().await;

        let oracles = ["oracle-2", "oracle-3", "oracle-4"];
        cluster.crash(&oracles);
        cluster.machine("oracle-2").drive().restore(&old);
        cluster.start(&oracles);
        cluster.healthy().await;
        for wiped in oracles {
            cluster.wipe(&[wiped]);
            cluster.start(&[wiped]);
            assert_eq!(cluster.healthy().await.map.replicas, oracles);
        }
    });
}

/// Crashes all three oracles once their logs are cut to nothing. Returns the other nodes, which are paused.
async fn crash_with_empty_logs(cluster: &Cluster<'_>) -> Vec<simhost::Machine> {
    cluster.found().await;
    for name in ORACLES {
        let mut config = cluster.config(name);
        config.settings.replica.flush_every_bytes = 1;
        cluster.launch(name, config).await.unwrap();
        cluster.healthy().await;
    }
    // Left alone, they log nothing more.
    let others = everyone().into_iter().filter(|it| !ORACLES.contains(it));
    let others = Vec::from_iter(others.map(|it| cluster.machine(it)));
    others.iter().for_each(|it| it.pause());
    let is_cut = |name: &&str| {
        let log = cluster.machine(name).disk().log;
        [GroupId::ORACLE, GroupId::MAP].map(|it| log.recover(it).unwrap().indexes.count()) == [0, 0]
    };
    cluster.sim.wait_until(|| ORACLES.iter().all(is_cut)).await;
    cluster.crash(&ORACLES);
    others
}

#[test]
fn oracles_whose_logs_are_cut_to_nothing_restart_together() {
    tell(async |cluster| {
        let others = crash_with_empty_logs(cluster).await;
        others.iter().for_each(|it| it.resume());
        cluster.start(&ORACLES);
        assert!(has_leaders(&cluster.settled().await));
    });
}

/// One that took its disk for wiped would open nothing until it had heard from a data node.
/// A crash takes back some of the cuts, which are not synced, so each oracle is looked at.
#[test]
fn oracles_whose_logs_are_cut_to_nothing_open_their_replicas_unaided() {
    tell_catching(&["take-a-cut-log-for-a-wiped-disk"], async |cluster| {
        let others = crash_with_empty_logs(cluster).await;
        cluster.start(&ORACLES);
        cluster.sim.sleep(A_WHILE).await;
        let links = Links::new(&cluster.sim.host());
        let seeds = ORACLES.map(|it| cluster.machine(it).address());
        let survey = Survey::take(&links, &seeds).await.unwrap();
        let replicas = (survey.reports.values()).filter_map(|it| it.replica(GroupId::ORACLE));
        assert_eq!(replicas.count(), ORACLES.len());
        others.iter().for_each(|it| it.resume());
        assert!(has_leaders(&cluster.settled().await));
    });
}

/// The wiped oracle can find the newcomer only through the one that has never heard of it.
#[test]
fn an_oracle_rejoins_with_an_empty_disk_while_another_has_missed_a_replacement() {
    tell_catching(&["gossip-only-with-known-oracles"], async |cluster| {
        cluster.found().await;
        cluster.sim.sleep(A_WHILE).await;
        let before = cluster.machine("oracle-1").drive().copy();
        add_spare(cluster, "oracle-4", "oracle-3").await;
        remove(cluster, "oracle-2", "oracle-3").await.unwrap();
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&["oracle-1"]);
        cluster.machine("oracle-1").drive().restore(&before);
        cluster.wipe(&["oracle-3"]);
        cluster.start(&["oracle-1", "oracle-3"]);
        let mut oracles = cluster.healthy().await.map.replicas;
        oracles.sort();
        assert_eq!(oracles, ["oracle-1", "oracle-3", "oracle-4"]);
    });
}

#[test]
fn a_data_node_finds_its_cluster_after_every_oracle_that_it_was_told_of_has_gone() {
    tell(async |cluster| {
        cluster.found().await;
        let newcomers = ["oracle-4", "oracle-5", "oracle-6"];
        for (old, new) in ["oracle-1", "oracle-2", "oracle-3"]
            .into_iter()
            .zip(newcomers)
        {
            add_spare(cluster, new, old).await;
            remove(cluster, old, new).await.unwrap();
        }
        cluster.sim.sleep(Duration::from_secs(2)).await;
        for name in DATA {
            cluster.launch(name, cluster.config(name)).await.unwrap();
        }
        cluster.sim.sleep(A_WHILE).await;
        let status = admin(cluster, "oracle-4").status().await.unwrap();
        assert!(has_leaders(&status));
        assert_eq!(node(&status, "coordinator-1").state, NodeState::Up);
    });
}

#[test]
fn a_node_that_missed_a_replacement_is_told_of_it_though_the_newcomer_leads() {
    tell(async |cluster| {
        cluster.found().await;
        let late = cluster
            .launch("data-4", cluster.config("data-4"))
            .await
            .unwrap();
        add_spare(cluster, "oracle-4", "oracle-2").await;
        let oracles =
            ["oracle-1", "oracle-2", "oracle-3", "oracle-4"].map(|it| cluster.machine(it));
        cluster
            .sim
            .network()
            .isolate(&cluster.machine("data-4"), &oracles);
        cluster.sim.sleep(A_WHILE).await;
        remove(cluster, "oracle-3", "oracle-2").await.unwrap();
        cluster
            .status_when(|it| it.map.leader.as_deref() == Some("oracle-4"))
            .await;
        cluster.sim.sleep(A_WHILE).await;

        cluster.sim.network().heal();
        let knows = || {
            late.map()
                .unwrap()
                .oracles()
                .contains(&oracles[3].address())
        };
        cluster.sim.wait_until(knows).await;
    });
}

#[test]
fn an_oracle_is_not_removed_without_a_spare_or_while_another_is_down() {
    tell(async |cluster| {
        cluster.found().await;
        let refusal = remove(cluster, "oracle-1", "oracle-1").await;
        assert!(matches!(refusal, Err(Objection::NoSpareOracle { .. })));

        add_spare(cluster, "oracle-4", "oracle-1").await;
        cluster.crash(&["oracle-3"]);
        let refusal = remove(cluster, "oracle-1", "oracle-1").await;
        assert!(matches!(refusal, Err(Objection::OracleDown { .. })));

        remove(cluster, "oracle-4", "oracle-1").await.unwrap();
        (cluster
            .sim
            .wait_until(|| !cluster.machine("oracle-4").is_up()))
        .await;
    });
}

#[test]
fn a_dead_spare_that_is_next_in_line_is_named() {
    tell(async |cluster| {
        cluster.found().await;
        add_spare(cluster, "oracle-4", "oracle-1").await;
        add_spare(cluster, "oracle-5", "oracle-1").await;
        cluster.crash(&["oracle-5"]);
        cluster.sim.sleep(A_WHILE).await;
        let refusal = remove(cluster, "oracle-3", "oracle-1").await.unwrap_err();
        assert!(refusal.to_string().ends_with("node remove oracle-5"));

        remove(cluster, "oracle-5", "oracle-1").await.unwrap();
        remove(cluster, "oracle-3", "oracle-1").await.unwrap();
    });
}

#[test]
fn a_removal_that_waits_for_a_dead_newcomer_says_which_to_remove() {
    tell(async |cluster| {
        cluster.found().await;
        add_spare(cluster, "oracle-4", "oracle-1").await;
        cluster.crash(&["oracle-4"]);
        let (admin, is_told) = (cluster.admin(), Cell::new(false));
        let removal = admin.remove("oracle-3", Spread::Keep, |progress| {
            let obstacle = progress.obstacle.as_deref().unwrap_or_default();
            is_told.set(obstacle.ends_with("ledgerline node remove oracle-4"));
        });
        let told = cluster.sim.wait_until(|| is_told.get());
        select(pin!(removal), pin!(told)).await;
        assert!(is_told.get());
    });
}

#[test]
fn a_replacement_whose_newcomer_dies_can_be_called_off_or_given_another() {
    for has_second_spare in [false, true] {
        tell(async |cluster| {
            cluster.found().await;
            add_spare(cluster, "oracle-4", "oracle-1").await;
            let (host, admin) = (cluster.sim.host(), cluster.admin());
            let has_begun = Cell::new(false);
            let removal = admin.remove("oracle-3", Spread::Keep, |_| has_begun.set(true));
            select(
                pin!(removal),
                pin!(cluster.sim.wait_until(|| has_begun.get())),
            )
            .await;
            cluster.crash(&["oracle-4"]);
            host.sleep(A_WHILE).await;

            let third = if has_second_spare {
                add_spare(cluster, "oracle-5", "oracle-1").await;
                remove(cluster, "oracle-4", "oracle-1").await.unwrap();
                "oracle-5"
            } else {
                admin.undrain("oracle-3").await.unwrap();
                "oracle-3"
            };
            let seated = ["oracle-1", "oracle-2", third];
            cluster.status_when(|it| it.map.replicas == seated).await;
            cluster.healthy().await;
        });
    }
}

#[test]
fn a_data_node_that_was_told_of_one_oracle_restarts_while_that_is_dead() {
    tell_catching(&["start-without-the-saved-map"], async |cluster| {
        cluster.found().await;
        let config = || through(cluster, "data-4", "oracle-1");
        cluster.launch("data-4", config()).await.unwrap();
        cluster.crash(&["oracle-1"]);
        let restart = cluster.launch("data-4", config());
        let restart = cluster.sim.host().timeout(A_WHILE, restart).await;
        restart.expect("it waits for the dead oracle").unwrap();
    });
}

#[test]
fn a_replacement_that_two_deaths_have_stalled_says_how_to_go_on() {
    let bugs = &["name-no-way-out-of-a-replacement"];
    tell_catching(bugs, async |cluster| {
        cluster.found().await;
        add_spare(cluster, "oracle-4", "oracle-1").await;
        cluster.crash(&["oracle-4"]);
        let (admin, has_begun) = (cluster.admin(), Cell::new(false));
        let removal = admin.remove("oracle-1", Spread::Keep, |_| has_begun.set(true));
        let begun = cluster.sim.wait_until(|| has_begun.get());
        select(pin!(removal), pin!(begun)).await;
        cluster.crash(&["oracle-2"]);
        cluster.sim.sleep(A_WHILE).await;
        for spare in ["oracle-5", "oracle-6"] {
            add_spare(cluster, spare, "oracle-3").await;
        }

        for dead in ["oracle-2", "oracle-4"] {
            let refusal = remove(cluster, dead, "oracle-3").await.unwrap_err();
            assert!(refusal.to_string().contains("node undrain oracle-1"));
        }
        admin.undrain("oracle-1").await.unwrap();
        cluster.status_when(|it| it.map.replicas == ORACLES).await;
        for old in ["oracle-2", "oracle-1"] {
            remove(cluster, old, "oracle-3").await.unwrap();
        }
        let seated = cluster.healthy().await.map.replicas;
        assert_eq!(seated, ["oracle-3", "oracle-5", "oracle-6"]);
    });
}

#[test]
fn of_oracles_that_differ_in_their_longest_snapshot_the_longest_counts() {
    tell_catching(
        &["hold-by-any-safe-point-services-terms"],
        async |cluster| {
            for name in ORACLES {
                let mut config = cluster.config(name);
                config.settings.history.retention = A_WHILE / 20;
                if name == "oracle-3" {
                    config.settings.history.longest_snapshot = A_WHILE / 10;
                }
                drop(cluster.launch(name, config));
            }
            cluster.start(&DATA);
            cluster.init().await.unwrap();
            let mut writer = cluster.connect().await;
            let mut reader = cluster.connect_through("coordinator-2").await;
            let fill = "CREATE TABLE t AS SELECT 0 n";
            writer.query(fill).await.unwrap();
            reader.query("BEGIN; SELECT n FROM t").await.unwrap();
            for _ in 0..10 {
                cluster.sim.sleep(A_WHILE / 20).await;
                writer.query("UPDATE t SET n = n + 1").await.unwrap();
            }
            assert_eq!(integers(&mut reader, "SELECT n FROM t").await, [0]);
        },
    );
}

#[test]
fn a_coordinator_that_was_paused_while_every_oracle_was_replaced_serves_again() {
    tell_catching(&["ask-only-the-known-oracles"], async |cluster| {
        cluster.found().await;
        let mut connection = cluster.connect().await;
        cluster.sim.sleep(Duration::from_secs(2)).await;
        cluster.machine("coordinator-1").pause();
        let heirs = ["oracle-4", "oracle-5", "oracle-6"];
        let join = Vec::from_iter(
            ORACLES
                .iter()
                .chain(&heirs)
                .map(|it| cluster.machine(it).address()),
        );
        let admin = cluster.admin().knowing(join);
        for name in heirs {
            cluster.launch(name, cluster.config(name)).await.unwrap();
        }
        for name in ORACLES {
            admin.remove(name, Spread::Keep, |_| {}).await.unwrap();
        }
        cluster.sim.sleep(A_WHILE).await;
        cluster.machine("coordinator-1").resume();
        cluster.sim.sleep(A_WHILE).await;
        connection
            .query("CREATE TABLE late (id int PRIMARY KEY)")
            .await
            .unwrap();
    });
}

#[test]
fn an_oracle_is_replaced_while_another_is_dead() {
    tell_catching(&["await-the-demoted"], async |cluster| {
        cluster.found().await;
        add_spare(cluster, "oracle-4", "oracle-3").await;
        cluster.crash(&["oracle-1"]);
        cluster.settled().await;
        let removal = remove(cluster, "oracle-2", "oracle-3");
        let removal = cluster.sim.host().timeout(A_WHILE, removal).await;
        removal.expect("the replacement waits").unwrap();
        cluster.start(&["oracle-1"]);
        cluster.settled().await;
        cluster.crash(&["oracle-3"]);
        let create = "CREATE TABLE t (id int PRIMARY KEY)";
        cluster.connect().await.query(create).await.unwrap();
    });
}
