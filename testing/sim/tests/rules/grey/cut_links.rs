//! Links that are cut while a majority can still talk.

use std::collections::BTreeSet;
use std::time::Duration;

use sim::Member;

use super::{Scene, layout, tell};
use crate::stage::{SECOND, prove};

const MAX_GAP: Duration = Duration::from_secs(2);

impl Scene<'_> {
    fn member(&self, name: &str) -> &Member {
        self.cluster.members().find(|it| it.name() == name).unwrap()
    }

    async fn assert_commits_go_on(&self) {
        let since = self.witnesses.now();
        self.sim.sleep(2 * MAX_GAP).await;
        let gap = self.witnesses.longest_gap(since);
        println!("the longest gap was {gap:?}");
        assert!(gap < MAX_GAP, "commits stopped for {gap:?}");
    }

    /// The links that the status names, each with its ends in order.
    async fn named_links(&self) -> BTreeSet<[String; 2]> {
        let mut links = BTreeSet::new();
        for node in self.status().await.nodes {
            let link = |peer| ends(&node.name, peer);
            links.extend(node.cannot_reach.iter().map(String::as_str).map(link));
        }
        links
    }

    fn cut_from_oracles(&self, victim: &Member) {
        let oracles = self.cluster.oracles.iter();
        self.cluster
            .network
            .isolate(victim, oracles.map(|it| &**it));
    }

    async fn assert_leads_nothing_within(&self, span: Duration, member: &Member) {
        let has_given_up = self.sim.wait_until(|| !member.leads());
        let outcome = self.sim.host().timeout(span, has_given_up).await;
        assert!(outcome.is_ok(), "{} still leads", member.name());
    }
}

fn ends(one: &str, other: &str) -> [String; 2] {
    [one.min(other), one.max(other)].map(str::to_owned)
}

/// Cuts each link between `ones` and `others` in turn: one way, the other way, and both. With four
/// data nodes, every one of them leads, and the oracle and the map have different leaders.
fn cut_each_link(ones: &[&str], others: &[&str]) {
    let pairs = (ones.iter()).flat_map(|one| others.iter().map(move |other| (*one, *other)));
    let pairs = pairs.filter(|(one, other)| one < other);
    let cuts = pairs.flat_map(|(a, b)| [vec![(a, b)], vec![(b, a)], vec![(a, b), (b, a)]]);
    for (seed, cut) in (0..).zip(cuts) {
        println!("cutting {cut:?}");
        tell(seed, &layout(4, 4), None, async |scene| {
            for (from, to) in &cut {
                (scene.cluster.network).cut_one_way(scene.member(from), scene.member(to));
            }
            scene.assert_commits_go_on().await;
            let link = ends(cut[0].0, cut[0].1);
            let host = scene.sim.host();
            let named = host.timeout(20 * SECOND, async {
                while scene.named_links().await.is_empty() {
                    scene.sim.sleep(SECOND).await;
                }
            });
            named.await.expect("the status names the link");
            assert_eq!(scene.named_links().await, [link].into());
            assert_eq!(scene.sick().await, []);
        });
    }
}

const COORDINATORS: [&str; 1] = ["coordinator-1"];
const DATA_NODES: [&str; 4] = ["data-1", "data-2", "data-3", "data-4"];
const ORACLES: [&str; 3] = ["oracle-1", "oracle-2", "oracle-3"];

#[test]
fn commits_go_on_with_any_link_cut_between_a_coordinator_and_a_data_node() {
    cut_each_link(&COORDINATORS, &DATA_NODES);
}

#[test]
fn commits_go_on_with_any_link_cut_between_a_coordinator_and_an_oracle() {
    cut_each_link(&COORDINATORS, &ORACLES);
}

#[test]
fn commits_go_on_with_any_link_cut_between_data_nodes() {
    cut_each_link(&DATA_NODES, &DATA_NODES);
}

#[test]
fn commits_go_on_with_any_link_cut_between_a_data_node_and_an_oracle() {
    cut_each_link(&DATA_NODES, &ORACLES);
}

#[test]
fn commits_go_on_with_any_link_cut_between_oracles() {
    cut_each_link(&ORACLES, &ORACLES);
}

#[test]
fn a_coordinator_that_reaches_only_one_data_node_commits_on_every_shard() {
    prove(&["know-no-relays"], |bug| {
        tell(0, &layout(4, 4), bug, async |scene| {
            let others = scene.cluster.members().filter(|it| it.name() != "data-2");
            let (network, victim) = (&scene.cluster.network, scene.member("coordinator-1"));
            network.isolate(victim, others.map(|it| &**it));
            scene.assert_commits_go_on().await;
        });
    });
}

#[test]
fn a_new_leader_that_is_cut_from_the_primary_alone_serves_and_stays() {
    prove(&["know-no-relays"], |bug| {
        tell(0, &layout(3, 1), bug, async |scene| {
            let old = scene.a_leader();
            let others = scene.cluster.data_nodes.iter();
            for node in others.filter(|it| it.name() != old.name()) {
                scene.cluster.network.cut(node, &scene.primary());
            }
            old.crash();
            scene.assert_commits_go_on().await;
            assert_eq!(scene.sick().await, []);
        });
    });
}

#[test]
fn a_node_cut_off_from_the_oracles_gives_up_its_leads_until_it_reaches_them_again() {
    prove(&["lead-while-cut-off"], |bug| {
        tell(0, &layout(4, 8), bug, async |scene| {
            let victim = scene.a_leader();
            scene.cut_from_oracles(&victim);
            let since = scene.witnesses.now();
            scene.assert_leads_nothing_within(MAX_GAP, &victim).await;
            scene.sim.sleep(SECOND).await;
            let terms = scene.terms();
            // Longer than a link is retried once nobody uses it.
            scene.sim.sleep(45 * SECOND).await;
            assert_eq!(scene.terms(), terms);
            assert!(scene.witnesses.longest_gap(since) < MAX_GAP);

            let links = ORACLES.map(|oracle| ends(victim.name(), oracle));
            assert_eq!(scene.named_links().await, links.into());
            let [(name, why)] = &scene.sick().await[..] else {
                panic!("one node is sick");
            };
            assert!(name == victim.name() && why.contains("cut off from the oracles"));

            scene.cluster.network.heal();
            scene.sim.wait_until(|| victim.leads()).await;
            assert_eq!(scene.named_links().await, [].into());
        });
    });
}

#[test]
fn a_node_cut_off_from_the_oracles_that_must_win_an_election_serves_and_then_makes_way() {
    win_an_election_while_cut_off(1);
}

#[test]
fn so_does_one_whose_cores_have_had_no_use_for_the_oracles() {
    win_an_election_while_cut_off(3);
}

fn win_an_election_while_cut_off(threads: u8) {
    prove(&["lead-while-cut-off"], |bug| {
        let mut layout = layout(3, 1);
        layout.settings.threads = threads.try_into().unwrap();
        tell(0, &layout, bug, async |scene| {
            let old = scene.a_leader();
            let mut others = scene.cluster.data_nodes.iter();
            let mut next = || others.find(|it| it.name() != old.name()).unwrap();
            let (victim, laggard) = (next(), next());
            scene.cut_from_oracles(victim);
            // Only the victim has the latest entries, so only it can win.
            scene.cluster.network.cut(&old, laggard);
            scene.sim.sleep(3 * SECOND).await;
            let since = scene.witnesses.now();
            old.crash();
            scene.sim.wait_until(|| victim.leads()).await;
            scene.assert_leads_nothing_within(MAX_GAP, victim).await;
            scene.assert_commits_go_on().await;
            assert!(scene.witnesses.longest_gap(since) < MAX_GAP);
        });
    });
}

#[test]
fn no_lead_moves_when_the_oracles_are_down_for_everyone() {
    tell(0, &layout(4, 4), None, async |scene| {
        let shards_terms = || scene.terms().split_off(2);
        let before = shards_terms();
        scene.cluster.oracles.iter().for_each(|it| it.cut_power());
        scene.sim.sleep(10 * SECOND).await;
        scene.cluster.heal();
        scene.sim.sleep(10 * SECOND).await;
        assert_eq!(shards_terms(), before);
    });
}

impl Scene<'_> {
    /// Stops every oracle for a while, and starts them again out of `victim`'s reach.
    async fn restart_oracles_away_from(&self, victim: &Member) {
        self.cluster.oracles.iter().for_each(|it| it.crash());
        self.sim.sleep(10 * SECOND).await;
        self.cut_from_oracles(victim);
        self.cluster.oracles.iter().for_each(|it| it.revive());
    }
}

/// The victim's first attempts to connect are lost, so its next come a second after the others'.
#[test]
fn no_lead_moves_off_the_last_node_to_find_that_the_oracles_are_back() {
    prove(&["blame-a-late-redial"], |bug| {
        tell(0, &layout(4, 4), bug, async |scene| {
            let shards_terms = || scene.terms().split_off(2);
            let before = shards_terms();
            scene.restart_oracles_away_from(&scene.a_leader()).await;
            scene.sim.sleep(9 * SECOND / 10).await;
            scene.cluster.network.heal();
            scene.sim.sleep(10 * SECOND).await;
            assert_eq!(shards_terms(), before);
        });
    });
}

#[test]
fn a_node_that_stays_cut_off_when_the_oracles_are_back_gives_up_its_leads() {
    tell(0, &layout(4, 4), None, async |scene| {
        let victim = scene.a_leader();
        scene.restart_oracles_away_from(&victim).await;
        scene.assert_leads_nothing_within(MAX_GAP, &victim).await;
    });
}
