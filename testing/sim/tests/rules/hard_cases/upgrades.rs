//! Rolling upgrades under load. A node that reports a narrower range of versions stands for the last release.

use std::cell::Cell;
use std::rc::Rc;

use base::{ClusterVersion, VersionRange, probe};
use futures_lite::future::or;
use futures_util::future::join;
use node::{Finalized, Role, UpgradeError};
use rpc::Label;
use sim::{Cluster, Layout, Member};
use simhost::{Fate, Sim};

use super::{SOME_COMMITS, under_load_on};
use crate::stage::{MILLISECOND, SECOND, prove};

const NEW: VersionRange = VersionRange::THIS_BUILD;
const OLD: VersionRange = VersionRange::new(NEW.oldest.0, NEW.newest.0 - 1);

fn founded_by_the_last_release() -> Layout {
    let mut layout = Layout::default();
    layout.settings.placement.versions = OLD;
    layout
}

async fn restart_with(versions: VersionRange, cluster: &Cluster, member: &Member) {
    cluster
        .admin()
        .may_stop(member.name(), 10 * SECOND)
        .await
        .unwrap();
    member.install(versions);
    member.terminate(&cluster.host()).await;
    member.start();
    cluster.caught_up().await;
}

fn formats(cluster: &Cluster) -> impl Iterator<Item = ClusterVersion> {
    (cluster
        .members()
        .filter(|it| it.role() != Role::Coordinator))
    .map(|it| it.drive().format())
}

/// Once any node may use the new version, no folder is open to the old release, and no node runs it.
async fn watch<T>(sim: &Sim, cluster: &Cluster) -> T {
    let nodes = || cluster.members().filter_map(Member::node);
    sim.wait_for(|| {
        if nodes()
            .filter_map(|it| it.map())
            .any(|it| it.cluster_version() == NEW.newest)
        {
            assert!(formats(cluster).all(|it| it == NEW.newest));
            assert!(nodes().all(|it| it.reporter().versions().newest == NEW.newest));
        }
        None
    })
    .await
}

#[test]
fn a_cluster_serves_while_it_is_upgraded_taken_back_upgraded_again_and_finalized() {
    under_load_on(&founded_by_the_last_release(), &[], async |sim, trial| {
        let (cluster, admin) = (&trial.cluster, trial.cluster.admin());
        let upgrade = async {
            for versions in [NEW, OLD, NEW] {
                for (place, member) in cluster.members().enumerate() {
                    if place > 0 {
                        assert!(matches!(
                            admin.finalize().await,
                            Err(UpgradeError::Laggards(..))
                        ));
                    }
                    restart_with(versions, cluster, member).await;
                }
                trial.await_commits(SOME_COMMITS).await;
                assert!(formats(cluster).all(|it| it == OLD.newest));
            }
            assert_eq!(admin.finalize().await, Ok(Finalized::Raised(NEW.newest)));
            trial.await_commits(SOME_COMMITS).await;
        };
        or(upgrade, watch(sim, cluster)).await;
    });
}

#[test]
fn no_row_is_marked_until_an_upgrade_is_finalized() {
    let mut layout = Layout::default();
    layout.settings.placement.versions = VersionRange::new(7, 7);
    layout.settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
    under_load_on(&layout, &[], async |_, trial| {
        let (cluster, marks) = (&trial.cluster, Rc::new(Cell::new(0)));
        let counter = marks.clone();
        cluster.network.intercept(move |frame| {
            let is_new =
                |label: &Label| matches!(label, Label::Request(it, _) if it.plain() != *it);
            counter.set(counter.get() + rpc::labels(frame.bytes).filter(is_new).count());
            Fate::Deliver
        });
        for member in cluster.members() {
            restart_with(NEW, cluster, member).await;
        }
        trial.await_commits(SOME_COMMITS).await;
        assert_eq!(marks.get(), 0);
        let finalized = cluster.admin().finalize().await;
        assert_eq!(finalized, Ok(Finalized::Raised(NEW.newest)));
        trial.await_commits(SOME_COMMITS).await;
        assert!(marks.get() > 0);
    });
}

#[test]
fn a_node_that_goes_back_during_finalizing_either_prevents_that_or_is_refused() {
    prove(
        &[
            "upgrade-on-the-operators-word",
            "admit-an-old-node-while-finalizing",
        ],
        |bug| {
            for (seed, is_aimed) in (0..64 + 40).map(|it| (it, false)).chain([(0, true)]) {
                let sim = Sim::new(seed);
                sim.run(async {
                    let cluster = &Cluster::start(&sim, &founded_by_the_last_release()).await;
                    for member in cluster.members() {
                        member.install(NEW);
                        member.start();
                    }
                    cluster.caught_up().await;
                    probe::plant(bug);
                    or(
                        go_back_during_finalizing(&sim, cluster, is_aimed),
                        watch(&sim, cluster),
                    )
                    .await;
                });
            }
        },
    );
}

/// If it `is_aimed`, a coordinator goes back once it has answered the map's leader, which still waits for another node.
async fn go_back_during_finalizing(sim: &Sim, cluster: &Cluster, is_aimed: bool) {
    let (random, admin) = (sim.random(), cluster.admin());
    let anyone = random.pick(&Vec::from_iter(cluster.members()));
    let victim = random.pick(&[anyone, &cluster.coordinators[0]]);
    // Others may then restart between their answers and this node's.
    let delay = random.pick(&[MILLISECOND, 100 * MILLISECOND]);
    let (victim, delay) = match is_aimed {
        true => (&cluster.coordinators[0], 100 * MILLISECOND),
        false => (victim, delay),
    };
    // In the first seeds the race is with the map's log instead.
    let longest_wait = if sim.seed() < 64 && !is_aimed {
        let sync = random.pick(&[MILLISECOND, 20 * MILLISECOND]);
        (cluster.oracles.iter()).for_each(|it| it.drive().set_latency(sync..=sync));
        3 * MILLISECOND + sync
    } else {
        cluster.data_nodes[2].slow_network(delay);
        5 * delay
    };
    let go_back = async {
        if is_aimed {
            sim.wait_for(|| formats(cluster).all(|it| it == NEW.newest).then_some(()))
                .await;
            sim.sleep(3 * delay / 2).await;
        } else {
            sim.sleep(random.span(MILLISECOND / 2..=longest_wait)).await;
        }
        victim.install(OLD);
        victim.start();
    };
    let (_either_way, ()) = join(admin.finalize(), go_back).await;
    sim.sleep(SECOND).await;
    cluster.data_nodes[2].slow_network(std::time::Duration::ZERO);
    victim.install(NEW);
    victim.start();
    cluster.caught_up().await;
    sim.sleep(2 * SECOND).await;
    let (Finalized::Raised(version) | Finalized::Already(version)) =
        admin.finalize().await.unwrap();
    assert_eq!(version, NEW.newest);
}
