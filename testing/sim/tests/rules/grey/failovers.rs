//! How soon commits resume after a leader is lost, and that nothing less makes it seem lost.

use std::cell::Cell;
use std::time::Duration;

use base::Host;
use futures_lite::future::or;
use sim::{Client, Layout, Member};

use super::{Scene, layout, tell};
use crate::stage::{MILLISECOND, SECOND, prove};

/// A witness rests for this long between two commits.
const REST: Duration = Duration::from_millis(40);

fn layout_that(carries: bool) -> Layout {
    let mut layout = layout(4, 8);
    if carries {
        layout.settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
    }
    layout
}

/// Twelve runs commit in two phases, and six more have their commits carried.
fn commits_resume_within(ms: u32, choose: fn(&Scene) -> Member, strike: fn(&Member)) {
    let gaps = std::cell::RefCell::new(Vec::new());
    for seed in 0..18 {
        tell(seed, &layout_that(seed >= 12), None, async |scene| {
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

/// Keeps a watch on every shard, which stretches their leases to as much as 350 ms ahead.
async fn commit_serializably(mut client: Client, host: Host) {
    let sql = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM watched; \
               UPDATE watched SET n = n + 1 WHERE id = 1; COMMIT";
    loop {
        if client.execute(sql).await.is_err() {
            let _failed_too = client.execute("ROLLBACK").await;
        }
        host.sleep(MILLISECOND).await;
    }
}

/// The longest gap in any witness's commits after a `strike`, beside serializable transactions.
fn gap_beside_watches(
    (seed, layout): (u64, &Layout),
    bug: Option<&'static str>,
    strike: impl Fn(&Scene),
) -> Duration {
    let gap = Cell::default();
    tell(seed, layout, bug, async |scene| {
        let mut client = scene.cluster.connect(0).await.unwrap();
        let table = "CREATE TABLE watched (id int PRIMARY KEY, n int); \
                     INSERT INTO watched VALUES (1, 0)";
        client.execute(table).await.unwrap();
        let outage = async {
            scene.sim.sleep(SECOND / 5).await;
            let since = scene.witnesses.now();
            strike(scene);
            scene.sim.sleep(SECOND).await;
            gap.set(scene.witnesses.longest_gap(since) - REST);
        };
        or(outage, commit_serializably(client, scene.cluster.host())).await;
    });
    gap.get()
}

fn commits_resume_in_100_ms_beside_watches(strike: fn(Member)) {
    prove(&["wait-out-an-inherited-lease"], |bug| {
        for seed in 0..4 {
            let layout = layout_that(seed % 2 == 1);
            let gap = gap_beside_watches((seed, &layout), bug, |it| strike(it.a_leader()));
            assert!(gap < 100 * MILLISECOND, "{gap:?} with seed {seed}");
        }
    });
}

#[test]
fn a_handover_takes_100_ms_though_watches_have_stretched_its_leases() {
    commits_resume_in_100_ms_beside_watches(|leader| {
        let node = leader.node().unwrap();
        leader.host().spawn(async move { node.wind_down().await });
    });
}

/// A third of the promise, which leaves the rest for real machines. The lease alone would take longer.
#[test]
fn a_data_nodes_crash_takes_100_ms_though_watches_have_stretched_its_leases() {
    commits_resume_in_100_ms_beside_watches(|leader| leader.crash());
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

#[test]
fn a_freeze_takes_a_second_once_machines_have_stalled() {
    prove(&["stand-in-turn-after-a-stall"], |bug| {
        for seed in 0..6 {
            tell(seed, &layout_that(seed >= 2), bug, async |scene| {
                let victim = match seed % 2 {
                    0 => scene.a_leader(),
                    _ => scene.primary(),
                };
                scene.cluster.members().for_each(|it| it.pause());
                scene.sim.sleep(250 * MILLISECOND).await;
                scene.cluster.members().for_each(|it| it.resume());
                scene.sim.sleep(SECOND / 2).await;

                let since = scene.witnesses.now();
                victim.pause();
                scene.sim.sleep(SECOND + SECOND / 2).await;
                let gap = scene.witnesses.longest_gap(since) - REST;
                println!("commits stopped for {gap:.0?}");
                assert!((700 * MILLISECOND..SECOND).contains(&gap));
            });
        }
    });
}
