//! Grey failures: every node is up, but a link is cut or a machine is slow.
//!
//! Each story runs under the usual checked load. Beside it, [`Witnesses`] time a steady stream of
//! commits from every coordinator to every shard.

mod cut_links;
mod failovers;
mod slow_nodes;
mod witnesses;

use base::{GroupId, Term, probe};
use node::ClusterStatus;
use sim::{Cluster, Layout, Member, Skew, Trial};
use simhost::Sim;

use self::witnesses::Witnesses;
use crate::hard_cases::steady_load;
use crate::stage::SECOND;

struct Scene<'a> {
    sim: &'a Sim,
    cluster: &'a Cluster,
    witnesses: Witnesses,
}

fn layout(data_nodes: usize, shards: usize) -> Layout {
    Layout {
        data_nodes,
        shards,
        ..Layout::default()
    }
}

/// Tells the story with `bug` planted, if any, and ends with everything healed and checked.
fn tell(seed: u64, layout: &Layout, bug: Option<&'static str>, story: impl AsyncFn(&Scene)) {
    let sim = &Sim::new(seed);
    sim.run(async {
        let trial = Trial::begin(sim, layout, steady_load(Skew::Hot)).await;
        let cluster = &trial.cluster;
        let witnesses = Witnesses::start(cluster).await;
        sim.sleep(sim.random().span(SECOND..=2 * SECOND)).await;
        probe::plant(bug);
        let scene = Scene {
            sim,
            cluster,
            witnesses,
        };
        story(&scene).await;
        scene.witnesses.stop().await;
        if let Err(violation) = trial.conclude().await {
            panic!("{violation}");
        }
    });
}

impl Scene<'_> {
    /// The leader of the first shard.
    fn a_leader(&self) -> Member {
        let group = self.cluster.shards[0].id.into();
        self.cluster.leader(group).unwrap()
    }

    fn primary(&self) -> Member {
        self.cluster.leader(GroupId::ORACLE).unwrap()
    }

    /// The latest term of each group, which rises whenever its lead moves.
    fn terms(&self) -> Vec<Option<Term>> {
        let term = |group| {
            let replicas = self.cluster.members().flat_map(|it| it.replica(group));
            replicas.map(|it| it.term).max()
        };
        self.cluster.groups().map(term).collect()
    }

    async fn status(&self) -> ClusterStatus {
        self.cluster.admin().status().await.unwrap()
    }

    /// The nodes that the status calls sick, each with what it says.
    async fn sick(&self) -> Vec<(String, String)> {
        let nodes = self.status().await.nodes.into_iter();
        nodes.filter_map(|it| Some((it.name, it.sick?))).collect()
    }
}
