//! Nodes are killed under load, and no promise breaks.

use base::GroupId;
use sim::{Layout, Load, Trial};
use simhost::Sim;

const COMMITS_BETWEEN_FAULTS: u64 = 10;

#[test]
fn any_one_node_of_each_role_may_be_killed_and_then_all_of_them() {
    for seed in 0..8 {
        let sim = Sim::new(seed);
        sim.run(async {
            let trial = Trial::begin(&sim, &Layout::default(), Load::draw(sim.random())).await;
            let cluster = &trial.cluster;
            let primary = cluster.leader(GroupId::ORACLE).unwrap();
            let leader = cluster.leader(cluster.shards[0].id.into()).unwrap();
            for victim in [&primary, &leader, &cluster.coordinators[0]] {
                trial.await_commits(COMMITS_BETWEEN_FAULTS).await;
                victim.crash();
                trial.await_commits(COMMITS_BETWEEN_FAULTS).await;
                victim.start();
                sim.wait_until(|| victim.has_caught_up()).await;
            }

            trial.await_commits(COMMITS_BETWEEN_FAULTS).await;
            cluster.members().for_each(|member| member.cut_power());
            cluster.members().for_each(|member| member.start());
            trial.await_commits(COMMITS_BETWEEN_FAULTS).await;
            if let Err(violation) = trial.conclude().await {
                panic!("seed {seed}: {violation}");
            }
        });
    }
}
