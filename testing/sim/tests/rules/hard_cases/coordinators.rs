//! A coordinator stops at each point of a commit. Readers do not notice, and writers soon go on.

use std::cell::Cell;
use std::rc::Rc;

use futures_lite::future::or;
use rpc::Method::{self, Finish, Fused, LogDecisions, Prepare, Write};
use sim::{Cluster, Member, Trial};
use simhost::{Fate, Sim};

use super::under_load;
use crate::stage::{MILLISECOND, Passage, SECOND, tap};

#[derive(Clone, Copy, Debug)]
enum Point {
    /// It is about to send this.
    Before(Method),
    /// It has sent this to one shard, and to no other.
    After(Method),
    /// A shard has done this, and the answer is on its way.
    Answered(Method),
}

/// Who must commit within 2 s, having written every row.
#[derive(Clone, Copy, Debug)]
enum Writer {
    /// Sends its transaction whole, while the load goes on.
    Pipelined,
    /// Has seen its snapshot, and so may lose any number of races. The load starts nothing new.
    Interactive,
}

fn every_case() -> impl Iterator<Item = (Point, Writer)> {
    every_point().flat_map(|point| [(point, Writer::Pipelined), (point, Writer::Interactive)])
}

fn every_point() -> impl Iterator<Item = Point> {
    let around = |step| {
        [
            Point::Before(step),
            Point::After(step),
            Point::Answered(step),
        ]
    };
    let calls = [Write, Prepare, Fused, LogDecisions]
        .into_iter()
        .flat_map(around);
    calls.chain([Point::Before(Finish), Point::After(Finish)])
}

/// Waits until `victim` is at `point`. From there on, its frames meet `fate`.
async fn catch_at(sim: &Sim, cluster: &Cluster, victim: &Member, point: Point, fate: Fate) {
    let (cue, fate_of_cue) = match point {
        Point::Before(method) => (Passage::Sent(method), fate),
        Point::After(method) => (Passage::Sent(method), Fate::Deliver),
        Point::Answered(method) => (Passage::Answered(method), fate),
    };
    let is_caught = Rc::new(Cell::new(false));
    let trap = is_caught.clone();
    tap(cluster, victim, move |passages| {
        if trap.get() {
            return fate;
        }
        trap.set(passages.contains(&cue));
        if trap.get() {
            fate_of_cue
        } else {
            Fate::Deliver
        }
    });
    sim.wait_until(|| is_caught.get()).await;
}

/// Reads every row again and again, until a writer of every row has committed.
async fn others_go_on(sim: &Sim, trial: &Trial<'_>, writer: Writer) {
    // Nothing bounds the wait for a live client that idles with a row, so none may.
    trial.limit_thinking(Some(3 * MILLISECOND));
    let reader = async {
        loop {
            let read = sim
                .host()
                .timeout(100 * MILLISECOND, trial.read_every_row(0))
                .await;
            read.expect("a read stalled");
            sim.sleep(50 * MILLISECOND).await;
        }
    };
    let write = async {
        match writer {
            Writer::Pipelined => trial.write_every_row_at_once(0).await,
            Writer::Interactive => trial.undisturbed(trial.write_every_row(0)).await,
        }
    };
    let host = sim.host();
    let writer = host.timeout(2 * SECOND, write);
    or(writer, reader).await.expect("a writer stayed blocked");
    trial.limit_thinking(None);
    trial.check_audits_never_stalled().unwrap();
}

#[test]
fn a_coordinator_is_killed_at_each_point_of_a_commit() {
    for (point, writer) in every_case() {
        println!("killed at {point:?}, with the writer {writer:?}");
        under_load(&[], async |sim, trial| {
            let victim = &trial.cluster.coordinators[1];
            catch_at(sim, &trial.cluster, victim, point, Fate::Lose).await;
            victim.crash();
            others_go_on(sim, trial, writer).await;
        });
    }
}

#[test]
fn a_coordinator_is_frozen_at_each_point_of_a_commit_and_wakes_to_carry_on() {
    for (point, writer) in every_case() {
        println!("frozen at {point:?}, with the writer {writer:?}");
        under_load(&[], async |sim, trial| {
            let victim = &trial.cluster.coordinators[1];
            catch_at(sim, &trial.cluster, victim, point, Fate::Hold).await;
            victim.pause();
            others_go_on(sim, trial, writer).await;
        });
    }
}
