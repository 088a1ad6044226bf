//! Groups of five survive any two members, disks and all.

use std::time::Duration;

use multiraft::{Settings, Wait};
use simhost::Fate;

use crate::cluster::{A, A_LONG_TIME, ALL_NODES, B, C, Cluster, D, E, id};

const A_FEW_ROUND_TRIPS: Duration = Duration::from_millis(30);

fn tell(story: impl AsyncFn(&Cluster)) {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Settings::default());
        cluster.sim.run(async {
            cluster.found_with_five().await;
            story(&cluster).await;
        });
    }
}

#[test]
fn any_two_may_lose_their_disks_at_once() {
    tell(async |cluster| {
        for pair in [[A, B], [B, C], [A, E]] {
            pair.iter().for_each(|&node| cluster.machines[node].crash());
            cluster.commit_among(&ALL_NODES, 5).await;
            pair.iter().for_each(|&node| cluster.restart_empty(node));
            cluster.settle().await;
        }
    });
}

#[test]
pub fn an_answer_from_before_a_forgotten_commit_does_not_count() {
    tell(async |cluster| {
        let network = cluster.sim.network();
        network.intercept(|frame| match (frame.from, frame.to) {
            ("a", "c" | "e") => Fate::Lose,
            ("a", "d") => Fate::Hold,
            _ => Fate::Deliver,
        });
        let proposal = cluster.propose(&cluster.leadership_of(A).await);
        cluster.sim.sleep(A_FEW_ROUND_TRIPS).await;
        for node in [B, C, E] {
            network.cut(&cluster.machines[A], &cluster.machines[node]);
        }
        cluster.machines[B].crash();
        cluster.restart_empty(B);
        cluster
            .wait_until_waiting(B, Wait::Answers(vec![id(A)]))
            .await;
        network.release();
        proposal.await.unwrap();
        cluster.machines[D].pause();
        cluster.restart_empty(A);
        network.heal();
        cluster.assert_no_leader_among(&[A, B, C, E]).await;
        cluster.machines[D].resume();
        cluster.settle().await;
    });
}

#[test]
pub fn with_two_demoted_a_commit_still_needs_three_disks_and_any_may_restart() {
    tell(async |cluster| {
        [D, E]
            .iter()
            .for_each(|&node| cluster.machines[node].crash());
        cluster.sim.sleep(A_LONG_TIME).await;
        assert_eq!(cluster.status(A).demoted, [id(D), id(E)]);
        cluster.machines[C].crash();
        let proposal = cluster.propose(&cluster.leadership_of(A).await);
        assert!(proposal.await.is_err());
        cluster.restart(C);
        cluster.commit(5).await;
        [A, B].iter().for_each(|&node| cluster.restart_empty(node));
        cluster.commit(5).await;
        [D, E].iter().for_each(|&node| cluster.restart(node));
        cluster.settle().await;
    });
}
