//! Faults while a cluster is being founded, before it has any groups or clients to aim by.

use std::time::Duration;

use node::Role;
use simhost::Random;

use crate::cluster::Cluster;

/// Crashes, freezes and cuts off a few nodes, wipes at most one disk, and heals.
pub async fn trouble_founding(cluster: &Cluster, random: &Random) {
    let (host, members): (_, Vec<_>) = (cluster.host(), cluster.members().collect());
    let idle = || {
        let most = Duration::from_millis(random.pick(&[5, 50, 300]));
        host.sleep(random.span(Duration::ZERO..=most))
    };
    let mut may_wipe = true;
    for _ in 0..random.within(1..=8) {
        idle().await;
        let victim = random.pick(&members);
        match random.below(6) {
            0 => victim.pause(),
            1 => cluster.isolate(victim),
            2 => victim.cut_power(),
            3 if may_wipe && victim.role() != Role::Coordinator => {
                tracing::info!("{}'s disk is wiped", victim.name());
                victim.crash();
                victim.drive().wipe();
                may_wipe = false;
            }
            _ => victim.start(),
        }
        if random.chance(0.6) {
            idle().await;
            cluster.heal();
        }
    }
    idle().await;
    cluster.heal();
}
