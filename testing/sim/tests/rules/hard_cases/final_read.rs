//! The read with which every run ends.

use sim::{Layout, Skew, Trial};
use simhost::Sim;

use super::steady_load;
use crate::stage::SECOND;

#[test]
fn rows_too_many_to_read_within_a_snapshots_life_are_still_all_read_and_checked() {
    let mut layout = Layout {
        shards: 1,
        ..Layout::default()
    };
    layout.settings.shard.page_bytes = 100;
    layout.settings.history.retention = std::time::Duration::ZERO;
    layout.settings.history.longest_snapshot = 2 * SECOND;
    let sim = Sim::new(0);
    sim.run(async {
        let trial = Trial::begin(&sim, &layout, steady_load(Skew::Uniform)).await;
        trial.await_commits(2400).await;
        trial.conclude().await.unwrap();
        let mut failures = trial.failures().into_iter();
        assert!(failures.any(|(failure, _)| failure.state() == Some("72000")));
    });
}
