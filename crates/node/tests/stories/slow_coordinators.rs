//! Which coordinators tell a load balancer to leave them out.

use std::time::Duration;

use node::Node;
use simhost::Machine;

use crate::cluster::{Cluster, ORACLES, tell};

const SLOW: Duration = Duration::from_millis(40);
const CHECK_EVERY: Duration = Duration::from_millis(500);

struct Balancer<'a> {
    cluster: &'a Cluster<'a>,
    coordinators: Vec<(Machine, Node)>,
}

impl<'a> Balancer<'a> {
    async fn before(cluster: &'a Cluster<'a>, count: usize) -> Self {
        cluster.found().await;
        let mut coordinators = Vec::new();
        for name in (1..=count).map(|number| format!("coordinator-{number}")) {
            let node = cluster.launch(&name, cluster.config(&name)).await.unwrap();
            coordinators.push((cluster.machine(&name), node));
        }
        Self {
            cluster,
            coordinators,
        }
    }

    fn machine(&self, place: usize) -> &Machine {
        &self.coordinators[place].0
    }

    /// The places of the running coordinators that each check left out, until `seconds` have passed.
    async fn check_for(&self, seconds: u64) -> Vec<Vec<usize>> {
        let sim = self.cluster.sim;
        let (end, mut checks) = (sim.now() + Duration::from_secs(seconds), Vec::new());
        while sim.now() < end {
            sim.sleep(CHECK_EVERY).await;
            let mut left_out = Vec::new();
            for (place, (machine, node)) in self.coordinators.iter().enumerate() {
                let front = node.front().unwrap().clone();
                let check = async move { front.readiness().await };
                if machine.is_up() && machine.run(check).await.is_err() {
                    left_out.push(place);
                }
            }
            checks.push(left_out);
        }
        checks
    }

    async fn left_out_after(&self, seconds: u64) -> Vec<usize> {
        self.check_for(seconds).await.pop().unwrap()
    }
}

#[test]
fn a_slow_coordinator_is_left_out_until_it_has_been_quick_for_a_while() {
    for slow_down in [Machine::slow_network, Machine::slow_processor] {
        tell(async |cluster| {
            let balancer = Balancer::before(cluster, 2).await;
            assert!(balancer.check_for(5).await.iter().all(Vec::is_empty));
            slow_down(balancer.machine(1), SLOW);
            assert_eq!(balancer.left_out_after(6).await, [1]);
            slow_down(balancer.machine(1), Duration::ZERO);
            assert_eq!(balancer.left_out_after(10).await, [1]);
            assert!(balancer.left_out_after(15).await.is_empty());
        });
    }
}

#[test]
fn a_slow_coordinator_is_ready_again_once_it_is_the_last() {
    tell(async |cluster| {
        let balancer = Balancer::before(cluster, 2).await;
        balancer.machine(1).slow_network(SLOW);
        assert_eq!(balancer.left_out_after(6).await, [1]);
        balancer.machine(0).crash();
        assert!(balancer.left_out_after(3).await.is_empty());
    });
}

#[test]
fn at_most_half_are_left_out_as_one_after_another_slows_down() {
    tell(async |cluster| {
        let balancer = Balancer::before(cluster, 4).await;
        for place in 0..4 {
            balancer.machine(place).slow_network(4 * SLOW);
            balancer.check_for(6).await;
            let left_out = balancer.left_out_after(2).await;
            let expected = if place < 2 { place + 1 } else { 0 };
            assert!(
                left_out.len() <= 2 && left_out.len() >= expected,
                "{left_out:?}"
            );
        }
    });
}

#[test]
fn slow_oracles_leave_every_coordinator_ready() {
    tell(async |cluster| {
        let balancer = Balancer::before(cluster, 3).await;
        balancer.check_for(3).await;
        for name in ORACLES {
            cluster.machine(name).slow_network(SLOW);
        }
        assert!(balancer.check_for(10).await.iter().all(Vec::is_empty));
    });
}
