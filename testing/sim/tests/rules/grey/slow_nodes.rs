//! Machines that answer, but late.

use std::time::Duration;

use sim::{Layout, Member};

use super::{Scene, layout, tell};
use crate::stage::{MILLISECOND, SECOND};

const RECOVERY: Duration = Duration::from_secs(5);

type Slowness = fn(&Member, Duration);

const NETWORK: Slowness = |member, delay| member.slow_network(delay);
const DISK: Slowness = |member, delay| member.drive().set_latency(delay..=delay);
/// A request takes several turns, and each of them waits.
const PROCESSOR: Slowness = |member, delay| member.slow_processor(delay / 4);

impl Scene<'_> {
    /// Slows `victim`, whose leads must then leave it once and for all, and no others move.
    async fn assert_gets_over(&self, victim: &Member, slow: Slowness, delay: Duration) {
        let usual = self.witnesses.p99(Duration::ZERO);
        let groups = self.cluster.groups().zip(self.terms());
        let moved = groups.map(|(group, term)| {
            let is_victims = self.cluster.leader(group).unwrap().name() == victim.name();
            term.map(|term| base::Term(term.0 + u64::from(is_victims)))
        });
        let moved = Vec::from_iter(moved);

        slow(victim, delay);
        let began = self.witnesses.now();
        self.sim.wait_until(|| !victim.leads()).await;
        println!("its leads left after {:?}", self.witnesses.now() - began);
        let left = RECOVERY.checked_sub(self.witnesses.now() - began);
        self.sim.sleep(left.expect("the leads leave in time")).await;
        self.sim.sleep(2 * RECOVERY).await;
        let p99 = self.witnesses.p99(began + RECOVERY);
        assert!(p99 <= 2 * usual, "p99 is {p99:?}, and was {usual:?}");
        assert!(self.witnesses.longest_gap(began + RECOVERY) < SECOND);
        assert_eq!(self.terms(), moved);
        let [(name, why)] = &self.sick().await[..] else {
            panic!("one node is sick");
        };
        assert!(name == victim.name() && why.contains("is slow"), "{why}");
    }
}

fn leads_leave(layout: &Layout, slow: Slowness, choose: fn(&Scene) -> Member) {
    for (seed, ms) in (0..).zip([60, 150, 400]) {
        println!("slowed by {ms} ms");
        tell(seed, layout, None, async |scene| {
            let victim = choose(scene);
            (scene.assert_gets_over(&victim, slow, ms * MILLISECOND)).await;
        });
    }
}

#[test]
fn leads_leave_a_slow_network() {
    leads_leave(&layout(4, 8), NETWORK, |it| it.a_leader());
}

#[test]
fn leads_leave_a_slow_disk() {
    leads_leave(&layout(4, 8), DISK, |it| it.a_leader());
}

#[test]
fn leads_leave_a_slow_processor() {
    leads_leave(&layout(4, 8), PROCESSOR, |it| it.a_leader());
}

#[test]
fn the_only_shards_lead_leaves_a_slow_node_whose_followers_never_talk() {
    leads_leave(&layout(3, 1), NETWORK, |it| it.a_leader());
}

#[test]
fn a_slow_primary_makes_way() {
    leads_leave(&layout(3, 3), NETWORK, |it| it.primary());
}

#[test]
fn leads_leave_one_slow_node_of_thirty_two() {
    tell(0, &layout(32, 32), None, async |scene| {
        let victim = scene.a_leader();
        (scene.assert_gets_over(&victim, NETWORK, 150 * MILLISECOND)).await;
    });
}

#[test]
fn no_lead_moves_when_all_are_slow_alike() {
    for (seed, slow) in (0..).zip([NETWORK, DISK, PROCESSOR]) {
        tell(seed, &layout(4, 8), None, async |scene| {
            let terms = scene.terms();
            for member in scene.cluster.members() {
                let delay = (scene.sim.random()).span(60 * MILLISECOND..=120 * MILLISECOND);
                slow(member, delay);
            }
            scene.sim.sleep(30 * SECOND).await;
            assert_eq!(scene.sick().await, []);
            scene.cluster.heal();
            scene.sim.sleep(RECOVERY).await;
            assert_eq!(scene.terms(), terms);
        });
    }
}

#[test]
fn a_slow_follower_blames_nobody_but_itself() {
    tell(0, &layout(3, 1), None, async |scene| {
        let (leader, mut nodes) = (scene.a_leader(), scene.cluster.data_nodes.iter());
        let victim = nodes.find(|it| it.name() != leader.name()).unwrap();
        (scene.assert_gets_over(victim, NETWORK, 150 * MILLISECOND)).await;
    });
}

#[test]
fn a_node_that_is_slow_only_while_it_leads_takes_its_leads_back_ever_more_seldom() {
    tell(0, &layout(3, 1), None, async |scene| {
        let (victim, mut absences) = (scene.a_leader(), Vec::new());
        for _ in 0..3 {
            NETWORK(&victim, 150 * MILLISECOND);
            scene.sim.wait_until(|| !victim.leads()).await;
            NETWORK(&victim, Duration::ZERO);
            let left = scene.sim.now();
            scene.sim.wait_until(|| victim.leads()).await;
            absences.push((scene.sim.now() - left).as_secs() / 10 * 10);
        }
        assert_eq!(absences, [20, 40, 80]);
    });
}

#[test]
fn a_slow_node_leads_rather_than_let_a_neighbour_stop_with_no_successor() {
    tell(0, &layout(3, 1), None, async |scene| {
        let victim = scene.a_leader();
        NETWORK(&victim, 60 * MILLISECOND);
        scene.sim.sleep(RECOVERY).await;
        let (leader, mut nodes) = (scene.a_leader(), scene.cluster.data_nodes.iter());
        let is_third = |it: &&Member| ![leader.name(), victim.name()].contains(&it.name());
        nodes.find(is_third).unwrap().crash();
        scene.sim.sleep(SECOND).await;
        let node = leader.node().unwrap();
        leader.run(async move { node.wind_down().await }).await;
        assert!(victim.leads());
        leader.crash();
        scene.cluster.heal();
    });
}
