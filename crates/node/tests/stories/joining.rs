//! Who is let in, and who is turned away.

use std::rc::Rc;

use node::{NodeState, Refusal, StartError};

use crate::cluster::{A_WHILE, ORACLES, everyone, node, tell, tell_catching};

#[test]
fn a_whole_cluster_restarts_as_it_was() {
    tell(async |cluster| {
        let before = cluster.found().await;
        for name in everyone() {
            cluster.machine(name).cut_power();
        }
        cluster.start(&everyone());
        let after = cluster.healthy().await;
        assert_eq!(after.cluster, before.cluster);
        for name in everyone() {
            assert_eq!(node(&after, name).id, node(&before, name).id);
        }
    });
}

#[test]
fn a_late_data_node_that_knows_one_oracle_joins_and_holds_nothing() {
    tell(async |cluster| {
        cluster.found().await;
        let mut config = cluster.config("data-4");
        config.join.drain(..2);
        let late = cluster.launch("data-4", config).await.unwrap();
        assert_eq!(node(&cluster.healthy().await, "data-4").id, Some(late.id()));
        assert!(late.replica_statuses().is_empty());
    });
}

#[test]
fn a_data_nodes_name_is_its_own_even_while_it_is_down() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.crash(&["data-1"]);
        let mut config = cluster.config("data-4");
        config.name = "data-1".into();
        let error = cluster.refusal("data-4", config).await;
        assert!(
            matches!(error, StartError::Refused(Refusal::NameTaken { .. })),
            "{error}"
        );
    });
}

#[test]
fn an_empty_node_cannot_pass_for_a_running_one() {
    tell(async |cluster| {
        cluster.found().await;
        let mut config = cluster.config("data-1");
        config.listen = cluster.machine("data-4").address();
        let error = cluster.refusal("data-4", config).await;
        assert!(
            matches!(error, StartError::Refused(Refusal::AddressTaken { .. })),
            "{error}"
        );
    });
}

#[test]
fn a_coordinators_name_may_move_once_it_has_stopped() {
    tell(async |cluster| {
        cluster.found().await;
        let mut config = cluster.config("coordinator-2");
        config.name = "coordinator-1".into();
        let error = cluster.refusal("coordinator-2", config.clone()).await;
        assert!(
            matches!(error, StartError::Refused(Refusal::NameTaken { .. })),
            "{error}"
        );

        cluster.crash(&["coordinator-1"]);
        cluster
            .launch("coordinator-2", config.clone())
            .await
            .unwrap();
        let status = cluster.healthy().await;
        assert_eq!(node(&status, "coordinator-1").address, config.advertise);
    });
}

#[test]
fn a_node_that_advertises_a_wrong_address_is_told_so() {
    tell(async |cluster| {
        cluster.found().await;
        let mut config = cluster.config("data-4");
        config.advertise = "nowhere:1".into();
        drop(cluster.launch("data-4", config));
        let told = |it: &node::NodeStatus| it.waiting.iter().any(|it| it.contains("--advertise"));
        let status = cluster
            .status_when(|status| status.nodes.iter().any(told))
            .await;
        let stranger = node(&status, "data-4");
        assert_eq!((stranger.id, stranger.state), (None, NodeState::Waiting));
    });
}

#[test]
fn a_crashed_node_leaves_nothing_in_memory() {
    tell(async |cluster| {
        cluster.found().await;
        for name in everyone() {
            let machine = cluster.machine(name);
            machine.restart();
            let (host, config, disk) = (machine.host(), cluster.config(name), machine.disk());
            let log = Rc::downgrade(&disk.log);
            let starting = async move { node::start(&host, config, Some(disk)).await.is_ok() };
            assert!(machine.run(starting).await);
            cluster.healthy().await;
            machine.restart();
            cluster.sim.wait_until(|| log.strong_count() == 0).await;
            cluster.start(&[name]);
        }
    });
}

#[test]
fn a_leader_of_the_map_that_is_cut_off_lets_nobody_back_in() {
    tell(async |cluster| {
        let leader = cluster.found().await.map.leader.unwrap();
        let network = cluster.sim.network();
        for other in ORACLES.into_iter().filter(|name| *name != leader) {
            network.cut(&cluster.machine(other), &cluster.machine(&leader));
            network.cut(&cluster.machine(other), &cluster.machine("data-1"));
        }
        let mut config = cluster.config("data-1");
        config.join = vec![cluster.machine(&leader).address()];
        drop(cluster.launch("data-1", config));
        let status = cluster.settled().await;
        let why = node(&status, "data-1").waiting.as_deref();
        assert_eq!(why, Some("the cluster map has no leader"));

        network.heal();
        cluster.healthy().await;
    });
}

#[test]
fn a_node_starts_while_its_link_to_the_maps_leader_is_cut() {
    tell(async |cluster| {
        cluster.found().await;
        let leader = cluster.settled().await.map.leader.unwrap();
        for name in ["data-1", "data-4", "coordinator-2"] {
            (cluster.sim.network()).cut(&cluster.machine(name), &cluster.machine(&leader));
            let start = cluster.launch(name, cluster.config(name));
            let start = cluster.sim.host().timeout(A_WHILE, start).await;
            start.expect("it waits to join").unwrap();
            cluster.sim.network().heal();
        }
    });
}

#[test]
fn a_node_starts_though_only_the_leaders_calls_to_it_are_lost() {
    tell_catching(&["await-the-leaders-call"], async |cluster| {
        cluster.found().await;
        let leader = cluster.settled().await.map.leader.unwrap();
        cluster.sim.network().intercept(move |frame| {
            let is_call = |label| matches!(label, rpc::Label::Request(..));
            match frame.from == leader
                && frame.to == "coordinator-2"
                && rpc::labels(frame.bytes).any(is_call)
            {
                true => simhost::Fate::Lose,
                false => simhost::Fate::Deliver,
            }
        });
        let start = cluster.launch("coordinator-2", cluster.config("coordinator-2"));
        let start = cluster.sim.host().timeout(A_WHILE, start).await;
        start.expect("it waits to join").unwrap();
    });
}
