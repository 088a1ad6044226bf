//! A cluster of hundreds of nodes forms, serves, survives, and costs its oracles no more for that.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use node::{InitOptions, NodeState};
use simhost::{Fate, Sim};

use crate::cluster::{Cluster, ORACLES, has_leaders, integers};

/// A whole round of reclaiming.
const IDLE: Duration = Duration::from_secs(10);
const NODES_TO_A_MACHINE: usize = 10;
/// Heartbeats, and the data nodes' rounds of reclaiming.
const MAX_FRAMES_TO_AN_ORACLE_PER_SECOND: u64 = 700;
const MAX_BYTES_TO_TELL_A_NODE_OF_A_JOIN: u64 = 200;

#[derive(Clone, Copy, Default)]
struct Traffic {
    frames: u64,
    bytes: u64,
}

/// What passes during `work`, from the senders and to the receivers whose names begin so.
async fn traffic(
    cluster: &Cluster<'_>,
    from: &str,
    to: &str,
    work: impl Future<Output = ()>,
) -> Traffic {
    let (seen, from, to) = (
        Rc::new(Cell::new(Traffic::default())),
        from.to_owned(),
        to.to_owned(),
    );
    let tap = seen.clone();
    cluster.sim.network().intercept(move |frame| {
        if frame.from.starts_with(&from) && frame.to.starts_with(&to) {
            tap.update(|Traffic { frames, bytes }| Traffic {
                frames: frames + 1,
                bytes: bytes + frame.bytes.len() as u64,
            });
        }
        Fate::Deliver
    });
    work.await;
    seen.get()
}

async fn form_serve_and_survive(cluster: &Cluster<'_>, size: usize) {
    let (sim, names) = (cluster.sim, (0..size).map(|at| format!("data-{at:04}")));
    let names: Vec<_> = names.collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    cluster.start(&names);
    cluster.start(&ORACLES);
    let options = InitOptions {
        data_nodes: Some(size),
        ..InitOptions::default()
    };
    let began = sim.now();
    let leader = cluster
        .admin()
        .init(options)
        .await
        .unwrap()
        .map
        .leader
        .unwrap();
    println!("{size} data nodes formed in {:?}", sim.now() - began);

    let mut connection = cluster.connect().await;
    let rows: Vec<_> = (0..2 * size).map(|id| format!("({id}, 10)")).collect();
    let table = "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)";
    connection.query(table).await.unwrap();
    let insert = format!("INSERT INTO accounts VALUES {}", rows.join(", "));
    connection.query(&insert).await.unwrap();

    // The news of the founding is still going round.
    sim.sleep(IDLE / 2).await;
    let heard = traffic(cluster, "data", &leader, sim.sleep(IDLE))
        .await
        .frames
        / IDLE.as_secs();
    println!("the map's leader hears {heard} frames a second from data nodes");
    assert!(heard < MAX_FRAMES_TO_AN_ORACLE_PER_SECOND);

    let told = async |newcomers| {
        cluster.start(newcomers);
        traffic(cluster, "oracle", "data-0", sim.sleep(IDLE))
            .await
            .bytes
            / size as u64
    };
    let (idle, with_a_join) = (told(&[]).await, told(&["coordinator-2"]).await);
    println!("a node is sent {idle} bytes while idle, and {with_a_join} while another joins");
    assert!(with_a_join < idle + MAX_BYTES_TO_TELL_A_NODE_OF_A_JOIN);

    let machine: Vec<_> = names
        .iter()
        .step_by(size / NODES_TO_A_MACHINE)
        .copied()
        .collect();
    cluster.crash(&[&machine[..], &[&leader]].concat());
    let audit = "SELECT sum(balance) FROM accounts";
    assert_eq!(integers(&mut connection, audit).await, [20 * size as i64]);
    let down = |status: &node::ClusterStatus| {
        let nodes = status.nodes.iter();
        nodes.filter(|it| it.state == NodeState::Down).count()
    };
    cluster
        .status_when(|status| has_leaders(status) && down(status) == machine.len() + 1)
        .await;
}

fn tell_of(size: usize) {
    let sim = &Sim::new(0);
    sim.run(form_serve_and_survive(&Cluster::new(sim), size));
}

#[test]
fn four_hundred_data_nodes_form_serve_and_survive() {
    tell_of(400);
}

#[test]
#[ignore = "slow"]
fn a_thousand_data_nodes_form_serve_and_survive() {
    tell_of(1000);
}
