//! Grey failures: a link is cut or a machine is slow, and every node stays up.

use std::time::Duration;

use node::Role;

use super::Saboteur;
use crate::cluster::Member;
use crate::scenario::DIRECT_PEERS;

impl Saboteur {
    pub(super) async fn cut_link(&self) {
        self.cut_any_link();
        self.heal_later().await;
    }

    pub(super) async fn cut_off_from_oracles(&self) {
        self.cut_from_oracles(&self.any_data_node());
        self.heal_later().await;
    }

    pub(super) async fn lose_relay(&self) {
        let (cluster, map) = (&self.cluster, self.cluster.map());
        let is_relay = |member: &&Member| {
            let mut usual = map
                .nodes_of(Role::Coordinator)
                .flat_map(|it| map.usual_relays(it.id, DIRECT_PEERS));
            usual.any(|(_, relay)| relay == member.address())
        };
        let relays = Vec::from_iter(cluster.living_data_nodes().filter(is_relay).cloned());
        if relays.is_empty() {
            return;
        }
        let relay = self.random.pick(&relays);
        match self.random.below(4) {
            0 => return self.crash(&[relay]).await,
            1 => relay.pause(),
            2 => cluster.isolate(&relay),
            _ => self.cut_link_of(&relay),
        }
        self.heal_later().await;
        relay.resume();
    }

    pub(super) async fn slow_machine(&self) {
        let victim = self.victim();
        self.make_slow(&victim);
        // Anything shorter than this is over before the node would act on it.
        self.idle(self.faults.longest_ms.min(4000)).await;
        self.linger().await;
        victim.slow_network(Duration::ZERO);
        victim.slow_processor(Duration::ZERO);
        victim.drive().mend();
    }

    /// Cuts one link, or else one data node off from the oracles, and then returns that node.
    pub async fn cut_for_good(&self) -> Option<Member> {
        self.mid_burst().await;
        match self.random.below(4) {
            0 => {
                let victim = self.any_data_node();
                self.cut_from_oracles(&victim);
                Some(victim)
            }
            _ => {
                self.cut_any_link();
                None
            }
        }
    }

    /// Leaders and coordinators are the likeliest ends, since their links carry the most.
    fn cut_any_link(&self) {
        self.cut_link_of(&self.victim());
    }

    fn cut_link_of(&self, one: &Member) {
        let others = self.cluster.members().filter(|it| it.name() != one.name());
        let others: Vec<_> = others.cloned().collect();
        let other = Some(self.victim()).filter(|it| it.name() != one.name());
        self.cut_somehow(one, &other.unwrap_or_else(|| self.random.pick(&others)));
    }

    fn cut_from_oracles(&self, victim: &Member) {
        for oracle in self.cluster.all_oracles() {
            self.cut_somehow(victim, oracle);
        }
    }

    fn cut_somehow(&self, one: &Member, other: &Member) {
        let network = &self.cluster.network;
        match self.random.below(3) {
            0 => network.cut_one_way(one, other),
            1 => network.cut_one_way(other, one),
            _ => network.cut(one, other),
        }
    }

    fn any_data_node(&self) -> Member {
        let nodes: Vec<_> = self.cluster.living_data_nodes().cloned().collect();
        self.random.pick(&nodes)
    }

    fn make_slow(&self, victim: &Member) {
        let delay = Duration::from_millis(self.random.pick(&[30, 150, 150, 400]));
        match self.random.below(3) {
            0 => victim.slow_network(delay),
            1 => victim.slow_processor(delay / 4),
            _ => victim.drive().set_latency(delay / 2..=delay),
        }
    }
}
