//! How soon commits resume after a leader is lost, and that nothing less makes it seem lost.

use std::time::Duration;

use sim::Member;

use super::{Scene, layout, tell};
use crate::stage::{MILLISECOND, SECOND, prove};

/// A witness rests for this long between two commits.
const REST: Duration = Duration::from_millis(40);

/// Twelve runs commit in two phases, and six more have their commits carried.
fn commits_resume_within(ms: u32, choose: fn(&Scene) -> Member, strike: fn(&Member)) {
    let gaps = std::cell::RefCell::new(Vec::new());
    for seed in 0..18 {
        let mut layout = layout(4, 8);
        if seed >= 12 {
            layout.settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
        }
        tell(seed, &layout, None, async |scene| {
            let since = scene.witnesses.now();
            strike(&choose(scene));
            scene.sim.sleep(2 * SECOND).await;
            gaps.borrow_mut()
                .push(scene.witnesses.longest_gap(since) - REST);
        });
    }
    let gaps = gaps.take();
    println!("commits stopped for {gaps:.0?}");
    assert!(gaps.iter().all(|gap| *gap < ms * MILLISECOND));
}

#[test]
fn a_data_nodes_crash_takes_300_ms() {
    commits_resume_within(300, |it| it.a_leader(), |it| it.crash());
}

#[test]
fn the_primarys_crash_takes_300_ms() {
    commits_resume_within(300, |it| it.primary(), |it| it.crash());
}

#[test]
fn a_data_nodes_freeze_takes_700_ms() {
    commits_resume_within(700, |it| it.a_leader(), |it| it.pause());
}

#[test]
fn the_primarys_freeze_takes_700_ms() {
    commits_resume_within(700, |it| it.primary(), |it| it.pause());
}

#[test]
fn a_machine_that_has_begun_to_stall_is_given_longer() {
    prove(&["forget-a-false-alarm"], |bug| {
        tell(0, &layout(4, 8), bug, async |scene| {
            let (terms, victims) = (scene.terms(), [scene.a_leader(), scene.primary()]);
            for ms in [100, 200, 290, 290, 290, 290, 600, 500, 600] {
                victims.iter().for_each(|it| it.pause());
                scene.sim.sleep(ms * MILLISECOND).await;
                victims.iter().for_each(|it| it.resume());
                scene.sim.sleep(SECOND + 30 * MILLISECOND).await;
            }
            assert_eq!(scene.terms(), terms);
        });
    });
}
