//! A zone stays down, with an oracle and a data node in it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;

use futures_util::future::select;
use node::{Objection, Spread};
use placement::Health;

use crate::cluster::{A_WHILE, Cluster, ORACLES, everyone, has_leaders, tell, tell_catching};
use crate::last_copy::{add_to_every_row, count, fill};
use crate::oracles::add_spare;

const ZONE: [&str; 2] = ["oracle-1", "data-1"];
const FILL: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT id, 1 FROM generate_series(1, 20) id";

async fn lose_the_zone(cluster: &Cluster<'_>) {
    fill(cluster).await;
    ZONE.iter()
        .for_each(|name| cluster.machine(name).cut_power());
    let status = cluster.settled().await;
    assert_eq!(status.oracle.demoted, ZONE[..1]);
    assert!(status.shards.iter().all(|it| it.group.demoted == ZONE[1..]));
}

#[test]
fn the_rest_restart_one_by_one_or_all_at_once_with_no_operator() {
    tell_catching(&["never-demote"], async |cluster| {
        lose_the_zone(cluster).await;
        let rest = Vec::from_iter(everyone().into_iter().filter(|it| !ZONE.contains(it)));
        for names in rest.chunks(1).chain([&rest[..]]) {
            names
                .iter()
                .for_each(|name| cluster.machine(name).cut_power());
            cluster.start(names);
            add_to_every_row(cluster).await;
        }
        assert_eq!(count(cluster).await, [20, 140]);
        cluster.start(&ZONE);
        cluster
            .status_when(|it| it.health() == Health::Healthy)
            .await;
        cluster.admin().may_stop("data-2", A_WHILE).await.unwrap();
        cluster.crash(&["oracle-2", "data-2"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn no_other_node_may_stop_until_one_that_has_returned_is_promoted() {
    tell(async |cluster| {
        lose_the_zone(cluster).await;
        cluster.start(&ZONE);
        let admin = cluster.admin();
        loop {
            let status = admin.status().await.unwrap();
            if status.shards.iter().all(|it| it.group.demoted.is_empty()) {
                break;
            }
            assert_ne!(status.health(), Health::Healthy);
            if admin
                .may_stop("data-2", std::time::Duration::ZERO)
                .await
                .is_ok()
            {
                break;
            }
        }
        cluster.crash(&["data-2"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn no_node_may_stop_while_another_is_about_to_lose_its_vote() {
    tell(async |cluster| {
        fill(cluster).await;
        let [one, other] = ["data-1", "data-3"].map(|it| cluster.machine(it));
        cluster.sim.network().cut(&one, &other);
        cluster.sim.sleep(std::time::Duration::from_secs(3)).await;
        let admin = cluster.admin();
        assert!(admin.may_stop("data-2", A_WHILE).await.is_err());
        cluster.sim.network().heal();
        admin.may_stop("data-2", A_WHILE).await.unwrap();
        cluster.crash(&["data-2"]);
        add_to_every_row(cluster).await;
    });
}

/// Its seeds go through the moments around the demotion.
#[test]
fn a_node_may_stop_as_soon_as_it_is_told_so_whenever_another_returned() {
    tell(async |cluster| {
        fill(cluster).await;
        let others = Vec::from_iter(everyone().into_iter().map(|it| cluster.machine(it)));
        let network = cluster.sim.network();
        network.isolate(&cluster.machine("data-1"), &others);
        let away = std::time::Duration::from_millis(4000 + 150 * cluster.sim.seed());
        cluster.sim.sleep(away).await;
        network.heal();
        cluster.admin().may_stop("data-2", A_WHILE).await.unwrap();
        cluster.crash(&["data-2"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn if_a_second_zone_dies_before_the_first_is_back_one_command_goes_on() {
    tell(async |cluster| {
        lose_the_zone(cluster).await;
        add_to_every_row(cluster).await;
        cluster.crash(&["oracle-2", "data-2"]);
        cluster.start(&ZONE);
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(
            why.contains("demoted") && why.contains("`ledgerline vouch --all`"),
            "{why}"
        );
        cluster.admin().vouch_for_all().await.unwrap();
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

fn start_in(
    cluster: &Cluster<'_>,
    (name, zone): (&str, &str),
) -> impl Future<Output = Result<node::Node, node::StartError>> + use<> {
    let config = node::Config {
        zone: Some(zone.into()),
        ..cluster.config(name)
    };
    cluster.launch(name, config)
}

#[test]
fn the_rest_restart_though_the_zone_that_is_down_has_half_the_data_nodes_or_more() {
    tell_catching(&["read-from-most-keepers"], async |cluster| {
        let large = &["data-1", "data-4", "data-5"][..2 + cluster.sim.seed() as usize % 2];
        cluster.start(&ORACLES);
        let zones = large.iter().map(|name| (*name, "a"));
        let zones = BTreeMap::from_iter(zones.chain([("data-2", "b"), ("data-3", "c")]));
        let start = |name: &&str| match zones.get(name) {
            Some(zone) => drop(start_in(cluster, (name, zone))),
            None => cluster.start(&[name]),
        };
        zones.keys().for_each(start);
        let options = node::InitOptions {
            data_nodes: Some(large.len() + 2),
            ..Default::default()
        };
        cluster.admin().init(options).await.unwrap();
        cluster.connect().await.query(FILL).await.unwrap();
        for name in large.iter().chain(&["oracle-1"]) {
            cluster.machine(name).cut_power();
        }
        cluster.sim.sleep(std::time::Duration::from_secs(8)).await;
        let rest = ["oracle-2", "data-2", "oracle-3", "data-3"];
        for names in [&rest[..1], &rest[1..2], &rest] {
            cluster.crash(names);
            names.iter().for_each(start);
            cluster.sim.sleep(std::time::Duration::from_secs(1)).await;
            cluster.status_when(has_leaders).await;
            add_to_every_row(cluster).await;
        }
        assert_eq!(count(cluster).await, [20, 80]);
    });
}

#[test]
fn a_data_node_restarts_though_the_zone_went_down_with_an_oracle_and_its_replacement() {
    tell_catching(&["read-from-most-keepers"], async |cluster| {
        fill(cluster).await;
        add_spare(cluster, "oracle-4", "oracle-2").await;
        let (admin, has_begun) = (cluster.admin(), Cell::new(false));
        let removal = admin.remove("oracle-1", Spread::Keep, |_| has_begun.set(true));
        select(
            pin!(removal),
            pin!(cluster.sim.wait_until(|| has_begun.get())),
        )
        .await;
        cluster.crash(&["oracle-1", "oracle-4", "data-1"]);
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&["data-2"]);
        cluster.start(&["data-2"]);
        assert!(has_leaders(&cluster.settled().await));
        add_to_every_row(cluster).await;
    });
}

/// Founds on a node in each of three zones, and then starts a second node in the last two.
async fn found_with_two_heirs(cluster: &Cluster<'_>) {
    let start = |node| start_in(cluster, node);
    cluster.start(&ORACLES);
    drop([("data-1", "a"), ("data-2", "b"), ("data-3", "c")].map(start));
    cluster.init().await.unwrap();
    cluster.connect().await.query(FILL).await.unwrap();
    for heir in [("data-4", "b"), ("data-5", "c")].map(start) {
        heir.await.unwrap();
    }
}

#[test]
fn a_zone_may_fail_while_nodes_of_two_zones_are_drained() {
    tell_catching(&["swap-across-zones"], async |cluster| {
        found_with_two_heirs(cluster).await;
        cluster.sim.network().intercept(|frame| {
            match frame.to == "data-4" && frame.from.starts_with("data") {
                true => simhost::Fate::Lose,
                false => simhost::Fate::Deliver,
            }
        });
        for name in ["data-2", "data-3"] {
            cluster.admin().drain(name, Spread::Keep).await.unwrap();
        }
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&["data-3", "data-5"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn a_drain_is_refused_while_the_only_heir_in_its_zone_is_down() {
    tell(async |cluster| {
        found_with_two_heirs(cluster).await;
        cluster.crash(&["data-4"]);
        cluster.sim.sleep(A_WHILE / 4).await;
        let refusal = cluster.admin().drain("data-2", Spread::Keep).await.err();
        assert!(
            matches!(refusal, Some(Objection::Crowded { .. })),
            "{refusal:?}"
        );
    });
}

#[test]
fn a_drain_that_loses_its_only_heir_goes_on_only_by_force() {
    tell_catching(&["drain-with-no-heir"], async |cluster| {
        let spread = [Spread::Keep, Spread::Forgo][cluster.sim.seed() as usize % 2];
        found_with_two_heirs(cluster).await;
        let drain = cluster.admin().drain("data-2", spread).await.unwrap();
        cluster.crash(&["data-4"]);
        let outcome = cluster
            .sim
            .host()
            .timeout(6 * A_WHILE, drain.finish(|_| {}))
            .await;
        if spread == Spread::Forgo {
            return assert_eq!(outcome.unwrap(), Ok(()));
        }
        assert_eq!(outcome.unwrap(), Err(Objection::CalledOff("data-2".into())));
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&["data-3", "data-5"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn a_node_is_drained_while_another_zone_is_down() {
    tell_catching(&["await-the-demoted"], async |cluster| {
        found_with_two_heirs(cluster).await;
        cluster.crash(&["data-1"]);
        cluster.sim.sleep(A_WHILE / 2).await;
        let drain = cluster.admin().drain("data-2", Spread::Keep).await.unwrap();
        let host = cluster.sim.host();
        let drained = host.timeout(A_WHILE, drain.finish(|_| {}));
        drained.await.expect("the drain waits").unwrap();
        cluster.crash(&["data-2"]);
        add_to_every_row(cluster).await;
    });
}

#[test]
fn a_drain_is_called_off_though_its_node_is_away_as_its_only_heir_is_given_up() {
    tell_catching(&["give-up-a-draining-node-at-once"], async |cluster| {
        found_with_two_heirs(cluster).await;
        let drain = cluster.admin().drain("data-2", Spread::Keep).await.unwrap();
        cluster.crash(&["data-4"]);
        let replace_after = cluster.config("oracle-1").settings.placement.replace_after;
        cluster.sim.sleep(replace_after - A_WHILE / 2).await;
        cluster.crash(&["data-2"]);
        cluster.sim.sleep(A_WHILE).await;
        start_in(cluster, ("data-2", "b")).await.unwrap();
        assert_eq!(
            drain.finish(|_| {}).await,
            Err(Objection::CalledOff("data-2".into()))
        );
        for shard in cluster.admin().status().await.unwrap().shards {
            let holds = |name: &&str| shard.group.replicas.iter().any(|it| it == name);
            assert!(!["data-3", "data-5"].iter().all(holds), "{shard:?}");
        }
    });
}
