//! The worst moments for each role to fail, under a skewed load whose every answer is checked.

mod coordinators;
mod disks;
mod fenced_additions;
mod final_read;
mod fresh_copy;
mod growth;
mod index_builds;
mod last_copy;
mod oracles;
mod power_cuts;
mod rolling;
mod upgrades;

use base::probe;
use sim::{Layout, Load, Mix, Skew, Trial};
use simhost::Sim;

use crate::stage::{MILLISECOND, SECOND, prove};

/// How many commits show that the cluster is serving.
const SOME_COMMITS: u64 = 20;

/// Tells the story with 30% of the load on one account in a hundred, and again under Zipf's law.
/// Each time it ends with everything healed and checked, and must fail with any of `bugs` planted.
fn under_load(bugs: &[&'static str], story: impl AsyncFn(&Sim, &Trial)) {
    under_load_on(&Layout::default(), bugs, story);
}

fn under_load_on(layout: &Layout, bugs: &[&'static str], story: impl AsyncFn(&Sim, &Trial)) {
    for skew in [Skew::Hot, Skew::Zipf] {
        println!("under the skew {skew:?}");
        prove(bugs, |bug| {
            let sim = Sim::new(0);
            let load = steady_load(skew);
            sim.run(async {
                let trial = Trial::begin(&sim, layout, load).await;
                trial.await_commits(SOME_COMMITS).await;
                probe::plant(bug);
                story(&sim, &trial).await;
                if let Err(violation) = trial.conclude().await {
                    panic!("{violation}");
                }
            });
        });
    }
}

pub fn steady_load(skew: Skew) -> Load {
    Load {
        mix: Mix::transfers(skew),
        clients: 6,
        burst_every: 100 * MILLISECOND,
        burst_length: 3,
        timeout: SECOND / 2,
        interruptions: 0.0,
        imports: 0.0,
    }
}
