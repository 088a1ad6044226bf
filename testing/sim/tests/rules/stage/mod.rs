//! What the stories are told with.

mod bank;
mod puppet;
mod teller;
mod wiretap;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use base::probe;
use node::Settings;
use simhost::Sim;

pub use self::bank::Account::{Alice, Bob, Carol};
pub use self::bank::{Account, Bank, LEASE, balance_in, route_to};
pub use self::puppet::Puppet;
pub use self::teller::{Teller, state};
pub use self::wiretap::{Passage, count_sent, divert, tap};

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

pub fn tell(story: impl AsyncFn(&Bank)) {
    tell_catching(&[], story);
}

/// The story must pass, and must fail with any one of `bugs` planted.
pub fn tell_catching(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    tell_with(Settings::default(), bugs, story);
}

/// No round of resolving comes meanwhile, which would finish whatever the oracle has decided.
pub fn tell_between_resolves(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    let mut settings = Settings::default();
    settings.shard.resolve_every = 3600 * SECOND;
    tell_with(settings, bugs, story);
}

pub fn tell_with(settings: Settings, bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    prove(bugs, |bug| stage(settings.clone(), bug, &story));
}

/// For a story that a heartbeat may spoil. It must pass after each delay, and catch each bug after some.
pub fn tell_after_each(delays: &[Duration], bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    prove(bugs, |bug| {
        for &delay in delays {
            stage(Settings::default(), bug, async |bank| {
                bank.sim.sleep(delay).await;
                story(bank).await;
            });
        }
    });
}

fn stage(settings: Settings, bug: Option<&'static str>, story: impl AsyncFn(&Bank)) {
    let sim = Sim::new(0);
    sim.run(async {
        let bank = Bank::open(&sim, settings).await;
        probe::plant(bug);
        story(&bank).await;
    });
}

/// Calls `run` with no bug, and then with each. It plants the bug once its scene is set.
pub fn prove(bugs: &[&'static str], run: impl Fn(Option<&'static str>)) {
    run(None);
    for &bug in bugs {
        assert!(probe::plantable_bugs().contains(&bug), "no bug is {bug}");
        println!("planting {bug}, so the story should now fail");
        let outcome = catch_unwind(AssertUnwindSafe(|| run(Some(bug))));
        probe::plant(None);
        assert!(outcome.is_err(), "{bug} went unnoticed");
    }
}
