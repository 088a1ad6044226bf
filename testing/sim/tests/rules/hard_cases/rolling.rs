//! Every data node and oracle is restarted in turn, gently, under a load that never pauses.

use std::time::Duration;

use base::probe;
use futures_lite::future::or;
use sim::{Layout, Load, Mix, Skew, Trial};
use simhost::Sim;

use crate::stage::{Bob, MILLISECOND, SECOND, tell};

/// What transfers may be told by a cluster in which nothing ever fails.
const ORDINARY: [&str; 3] = ["concurrent update", "deadlock", "check constraint"];

#[test]
fn a_rolling_restart_fails_no_transaction() {
    for seed in 0..6 {
        let sim = Sim::new(seed);
        let load = Load {
            mix: Mix::transfers(Skew::Hot),
            clients: 4,
            burst_every: 10 * MILLISECOND,
            burst_length: 3,
            timeout: 30 * SECOND,
            interruptions: 0.0,
            imports: 0.0,
        };
        let mut layout = Layout::default();
        // So that no failure is hidden by a retry.
        layout.settings.postgres.retry_timeout = Duration::ZERO;
        if seed >= 4 {
            layout.settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
        }
        sim.run(async {
            let trial = Trial::begin(&sim, &layout, load).await;
            let mut long = trial.cluster.connect(1).await.unwrap();
            long.execute("CREATE TABLE notes (id int PRIMARY KEY)")
                .await
                .unwrap();
            long.execute("BEGIN; INSERT INTO notes VALUES (1), (2), (3), (4), (5), (6)")
                .await
                .unwrap();
            probe::take_rare_counts();

            or(restart_each(&trial), read_promptly(&sim, &trial)).await;
            long.execute("COMMIT").await.unwrap();
            assert_eq!(long.integer("SELECT count(*) FROM notes").await, Ok(6));
            for (failure, transaction) in trial.failures() {
                let is_ordinary = ORDINARY.iter().any(|it| failure.to_string().contains(it));
                assert!(is_ordinary, "seed {seed}: {transaction}");
            }
            let reached = probe::take_rare_counts();
            assert!(reached["shard: a new leader carries on with a transaction"] > 3);
            assert_eq!(reached["shard: a transaction finds its locks lost"], 0);
            assert_eq!(
                reached["shard: a blind transaction may have been here before"],
                0
            );
            if let Err(violation) = trial.conclude().await {
                panic!("seed {seed}: {violation}");
            }
        });
    }
}

#[test]
fn no_node_may_stop_while_another_copy_applies_what_its_disk_has_not_synced() {
    tell(async |bank| {
        let (admin, leader) = (bank.cluster.admin(), bank.leader(Bob));
        let mut nodes = bank.cluster.data_nodes.iter();
        let hung = nodes.find(|it| it.name() != leader.name()).unwrap();
        hung.drive().set_latency(3600 * SECOND..=3600 * SECOND);
        bank.teller().await.add(Bob, 1).await.unwrap();
        for _ in 0..10 {
            let outcome = admin.may_stop(leader.name(), Duration::ZERO).await;
            assert!(matches!(outcome, Err(node::SpareError::Needed { .. })));
            bank.sim.sleep(SECOND / 2).await;
        }
        hung.drive().mend();
        admin.may_stop(leader.name(), 10 * SECOND).await.unwrap();
    });
}

/// Ends once each lead has also gone back to where it was.
async fn restart_each(trial: &Trial<'_>) {
    let (cluster, host) = (&trial.cluster, trial.cluster.host());
    let leaders = || -> Vec<_> {
        let leader = |group| Some(cluster.leader(group)?.name().to_owned());
        cluster.groups().map(leader).collect()
    };
    let before = leaders();
    for member in cluster.data_nodes.iter().chain(&*cluster.oracles) {
        cluster
            .admin()
            .may_stop(member.name(), 10 * SECOND)
            .await
            .unwrap();
        member.terminate(&host).await;
        member.start();
    }
    while leaders() != before {
        trial.await_commits(1).await;
    }
}

async fn read_promptly(sim: &Sim, trial: &Trial<'_>) {
    loop {
        let read = sim
            .host()
            .timeout(100 * MILLISECOND, trial.read_every_row(0))
            .await;
        read.expect("a read stalled");
        sim.sleep(20 * MILLISECOND).await;
    }
}
