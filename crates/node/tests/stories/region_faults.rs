//! A whole region fails under load. No payment is lost, every audit is exact, and the others soon commit again.

use std::time::Duration;

use base::ShardId;
use node::{ClusterStatus, SplitOrder, Spread};
use simhost::Sim;

use crate::cluster::{Cluster, has_leaders, tell};
use crate::payments::{IDEMPOTENT, Load, Payments, WALLET, nodes_of};
use crate::regions::{REGIONS, ROUND_TRIPS_MS, config_in, leading, names};

const SECOND: Duration = Duration::from_secs(1);
/// Every group has lost its leader, and its last other voter must first recover.
const MAX_GAP_AFTER_A_RESTART: Duration = Duration::from_secs(3);
/// How long the manual says that a node must have been down before others may restart without it.
const DEMOTED_WITHIN: Duration = Duration::from_secs(6);
const OUTAGE: Duration = Duration::from_secs(6);
const ACCOUNTS: i64 = 1000;
const LOAD: Load = Load {
    regions: &[0, 1, 2],
    clients: 3,
    script: IDEMPOTENT,
    pause: Duration::from_millis(50),
};

#[derive(Clone, Copy, Debug)]
enum Harm {
    Frozen,
    /// It is killed, and comes back with empty disks.
    Wiped,
    CutOff,
    /// It is cut off again and again, for times on either side of an election's timeout.
    Flapping,
    /// It hears the others, but they do not hear it.
    Muted,
    Deafened,
}

impl Harm {
    /// The longest that the other regions may go without a commit.
    fn max_gap(self) -> Duration {
        Duration::from_millis(match self {
            Self::Frozen | Self::Wiped | Self::CutOff => 1500,
            // The promise for any link that is cut one way. A deaf leader is heard, until it resigns.
            Self::Muted | Self::Deafened => 2000,
            // After a false alarm, followers wait for the whole election timeout.
            Self::Flapping => 2500,
        })
    }
}

fn start_region(cluster: &Cluster<'_>, region: usize) {
    for name in nodes_of(region) {
        drop(cluster.launch(name, config_in(cluster, name, REGIONS[region])));
    }
}

/// Harms `region` for [`OUTAGE`], and then restores it.
async fn strike(cluster: &Cluster<'_>, payments: &Payments<'_>, harm: Harm, region: usize) {
    let (sim, inside) = (cluster.sim, payments.machines(region));
    let outside = [1, 2]
        .map(|it| payments.machines((region + it) % 3))
        .concat();
    let links = || (inside.iter()).flat_map(|one| outside.iter().map(move |other| (one, other)));
    let end = sim.now() + OUTAGE;
    match harm {
        Harm::Frozen => inside.iter().for_each(|it| it.pause()),
        Harm::Wiped => cluster.wipe(&nodes_of(region)),
        Harm::CutOff => links().for_each(|(one, other)| sim.network().cut(one, other)),
        Harm::Muted => links().for_each(|(one, other)| sim.network().cut_one_way(one, other)),
        Harm::Deafened => links().for_each(|(one, other)| sim.network().cut_one_way(other, one)),
        Harm::Flapping => {
            while sim.now() < end {
                links().for_each(|(one, other)| sim.network().cut(one, other));
                sim.sleep(sim.random().span(SECOND / 4..=2 * SECOND)).await;
                sim.network().heal();
                sim.sleep(sim.random().span(SECOND / 2..=SECOND)).await;
            }
        }
    }
    sim.sleep(end.saturating_sub(sim.now())).await;
    match harm {
        Harm::Frozen => inside.iter().for_each(|it| it.resume()),
        Harm::Wiped => start_region(cluster, region),
        _ => sim.network().heal(),
    }
}

fn is_whole_and_at_home(status: &ClusterStatus) -> bool {
    let is_changing =
        (status.shards.iter()).any(|it| it.moving.is_some() || it.splitting.is_some());
    !is_changing && leading(status) == ["east"] && status.regions.iter().all(|it| it.can_be_lost)
}

/// East is struck with three copies and five, at rest and during a move and a split. The others, which lead
/// nothing, are struck during one change each.
/// The gap is judged until the leaders are back, so the region's return counts too.
fn survive(harm: Harm) {
    for seed in [0, 3, 6, 9, 12, 15, 7, 14] {
        println!("seed {seed}");
        let sim = &Sim::new(seed);
        let (cluster, region) = (&Cluster::new(sim), seed as usize % 3);
        sim.run(async {
            let (payments, admin) = (
                Payments::open(cluster, ROUND_TRIPS_MS, ACCOUNTS).await,
                cluster.admin(),
            );
            let story = async {
                sim.sleep(SECOND).await;
                match seed / 6 {
                    0 => {}
                    1 => drop(admin.drain("data-2", Spread::Forgo).await.unwrap()),
                    _ => {
                        let (shard, at, onto) = (ShardId(0), None, Vec::new());
                        admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
                    }
                }
                sim.sleep(sim.random().span(Duration::ZERO..=SECOND / 2))
                    .await;
                let began = sim.now();
                strike(cluster, &payments, harm, region).await;
                cluster.healthy().await;
                cluster.status_when(is_whole_and_at_home).await;
                [1, 2].map(|it| payments.longest_gap((region + it) % 3, began))
            };
            let gaps = payments.during(LOAD, story).await;
            payments.reconcile((region + 1) % 3).await;
            println!("{harm:?} with seed {seed}: gaps of {gaps:?}");
            assert!(gaps.iter().all(|it| *it <= harm.max_gap()), "{gaps:?}");
        });
    }
}

#[test]
fn a_frozen_region_costs_no_payment_and_little_time() {
    survive(Harm::Frozen);
}

#[test]
fn a_wiped_region_costs_no_payment_and_little_time() {
    survive(Harm::Wiped);
}

#[test]
fn a_region_that_is_cut_off_costs_no_payment_and_little_time() {
    survive(Harm::CutOff);
}

#[test]
fn a_flapping_region_costs_no_payment_and_little_time() {
    survive(Harm::Flapping);
}

#[test]
fn a_region_that_is_not_heard_costs_no_payment_and_little_time() {
    survive(Harm::Muted);
}

#[test]
fn a_region_that_hears_nothing_costs_no_payment_and_little_time() {
    survive(Harm::Deafened);
}

#[test]
fn changing_the_preferred_region_under_load_fails_no_transaction() {
    tell(async |cluster| {
        let (payments, admin) = (
            Payments::open(cluster, ROUND_TRIPS_MS, ACCOUNTS).await,
            cluster.admin(),
        );
        let script = [IDEMPOTENT, WALLET][cluster.sim.seed() as usize / 2 % 2];
        let story = async {
            for region in ["central", "west", "east"] {
                let order = admin.prefer_regions(&names(&[region])).await.unwrap();
                admin
                    .await_leaders_in_region(&order, 20 * SECOND)
                    .await
                    .unwrap();
            }
        };
        payments.during(Load { script, ..LOAD }, story).await;
        payments.reconcile(0).await;
        for transfer in payments.transfers.borrow().iter() {
            transfer.outcome.as_ref().unwrap();
        }
    });
}

/// With east down, central's nodes are killed and started again. A replica that restarts cannot tell whether
/// its disk is old, so until east has been demoted its group may have to wait for east. Afterwards it may not.
#[test]
fn a_survivor_may_restart_just_before_or_after_the_lost_region_is_demoted() {
    tell(async |cluster| {
        let (sim, payments) = (
            cluster.sim,
            Payments::open(cluster, ROUND_TRIPS_MS, ACCOUNTS).await,
        );
        let is_after = sim.seed() / 2 % 2 == 0;
        let story = async {
            cluster.crash(&nodes_of(0));
            let pause = match is_after {
                true => DEMOTED_WITHIN,
                false => sim
                    .random()
                    .span(DEMOTED_WITHIN - 2 * SECOND..=DEMOTED_WITHIN),
            };
            sim.sleep(pause).await;
            let restarted = sim.now();
            start_region(cluster, 1);
            sim.sleep(OUTAGE).await;
            if is_after {
                assert!(has_leaders(&cluster.admin().status().await.unwrap()));
            }
            let gap = payments.longest_gap(2, restarted);
            assert!(!is_after || gap <= MAX_GAP_AFTER_A_RESTART, "{gap:?}");
            start_region(cluster, 0);
            cluster.healthy().await;
            cluster.status_when(is_whole_and_at_home).await;
        };
        payments.during(LOAD, story).await;
        payments.reconcile(2).await;
    });
}
