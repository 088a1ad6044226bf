//! A shard that has lost its majority fails its own transactions, and holds up no others.

use base::probe;
use sim::{Cluster, Layout, Member};
use simhost::Sim;
use types::Value;

use crate::stage::{MILLISECOND, SECOND, prove, state};

/// `strike` puts a node out of action, and the first caller then waits for about `seconds`.
fn two_are_lost(strike: fn(&Member), seconds: u32) {
    prove(&["wait-for-a-shard-with-no-majority"], |bug| {
        let sim = &Sim::new(0);
        sim.run(async {
            let layout = Layout {
                data_nodes: 6,
                shards: 2,
                ..Layout::default()
            };
            let cluster = Cluster::start(sim, &layout).await;
            let mut client = cluster.connect(0).await.unwrap();
            let table = "CREATE TABLE t (id bigint PRIMARY KEY, n bigint); \
                         INSERT INTO t SELECT generate_series(1, 20), 0";
            client.execute(table).await.unwrap();
            let [doomed, sound] = [0, 1].map(|shard| {
                let slots = cluster.shards[shard].slots;
                let id = (1..).find(|id| slots.contains(types::key::slot(&Value::Integer(*id))));
                format!("UPDATE t SET n = n + 1 WHERE id = {}", id.unwrap())
            });
            let both = format!("{sound}; {doomed}");
            client.execute(&both).await.unwrap();
            sim.sleep(SECOND).await;
            probe::plant(bug);

            cluster.holders(cluster.shards[0].id.into())[..2]
                .iter()
                .for_each(strike);
            let began = sim.now();
            assert_eq!(state(client.execute(&both).await), "40001");
            assert!((seconds * SECOND..(seconds + 2) * SECOND).contains(&(sim.now() - began)));
            for _ in 0..100 {
                let began = sim.now();
                assert_eq!(state(client.execute(&both).await), "40001");
                assert_eq!(state(client.execute(&doomed).await), "40001");
                client.execute(&sound).await.unwrap();
                assert!(
                    sim.now() - began < 50 * MILLISECOND,
                    "{:?}",
                    sim.now() - began
                );
                sim.sleep(100 * MILLISECOND).await;
            }

            cluster.heal();
            sim.sleep(SECOND).await;
            client.execute(&both).await.unwrap();
            let sum = client.execute("SELECT sum(n)::bigint FROM t").await;
            assert_eq!(sum.unwrap().integers(), [[104]]);
        });
    });
}

#[test]
fn a_shard_whose_processes_are_dead_fails_its_transactions_at_once() {
    two_are_lost(|it| it.crash(), 2);
}

#[test]
fn so_does_one_whose_machines_are_silent() {
    two_are_lost(|it| it.pause(), 5);
}

/// The replicas cannot reach each other for longer than all callers together will wait. The first request
/// after that must be served, whichever replica the coordinator was about to ask.
#[test]
fn the_first_request_after_a_long_outage_finds_the_new_leader() {
    prove(&["give-up-despite-a-hint"], |bug| {
        (0..6).for_each(|further_failures| outlast_an_outage(further_failures, bug));
    });
}

fn outlast_an_outage(further_failures: usize, bug: Option<&'static str>) {
    let sim = &Sim::new(0);
    sim.run(async {
        let layout = Layout {
            shards: 1,
            ..Layout::default()
        };
        let cluster = Cluster::start(sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        let table = "CREATE TABLE t (id bigint PRIMARY KEY)";
        client.execute(table).await.unwrap();
        client.execute("TABLE t").await.unwrap();
        let holders = cluster.holders(cluster.shards[0].id.into());
        for (place, holder) in holders.iter().enumerate() {
            (holders[..place].iter()).for_each(|other| cluster.network.cut(holder, other));
        }
        sim.sleep(SECOND).await;
        let began = sim.now();
        while sim.now() - began < 25 * SECOND {
            assert_eq!(state(client.execute("TABLE t").await), "40001");
            sim.sleep(SECOND).await;
        }
        for _ in 0..further_failures {
            assert_eq!(state(client.execute("TABLE t").await), "40001");
        }
        probe::plant(bug);
        cluster.heal();
        // Any longer, and the coordinator's own chores would have found the leader.
        let shard = cluster.shards[0].id.into();
        sim.wait_until(|| cluster.leader(shard).is_some()).await;
        sim.sleep(20 * MILLISECOND).await;
        client.execute("TABLE t").await.unwrap();
    });
}
