//! Event loops that run on their parent's thread until they are busy, and then on their own.
//!
//! ```text
//!  light load                        heavy load
//!  parent: links, loop 1, loop 2     parent: links
//!  thread 1: asleep                  thread 1: loop 1
//!  thread 2: asleep                  thread 2: loop 2
//! ```
//!
//! Waking a thread costs several times what a shard spends on a request, so threads pay only once one
//! cannot do all the work. A loop moves whole, between two of its turns, and its tasks cannot tell.
//! See journal/movable-cores.md.

mod event_loop;
mod load;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use base::Phase;
use tokio::sync::mpsc;

pub use self::event_loop::{EventLoop, Spawned};
pub use self::load::Load;
use self::load::Place;
use crate::turn::Turns;

/// One of the two threads that take turns at a loop.
pub struct Runner {
    place: Place,
    load: Arc<Load>,
    arrivals: mpsc::UnboundedReceiver<EventLoop>,
    departures: mpsc::UnboundedSender<EventLoop>,
}

/// The runners for the parent's thread, and for the loop's own.
pub fn runners(load: &Arc<Load>) -> (Runner, Runner) {
    let ((to_parent, at_parent), (to_own, at_own)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let runner = |place, arrivals, departures| Runner {
        place,
        load: load.clone(),
        arrivals,
        departures,
    };
    (
        runner(Place::Parent, at_parent, to_own),
        runner(Place::Own, at_own, to_parent),
    )
}

impl Runner {
    /// `turns` are this thread's. One of the two runners starts with the loop.
    pub async fn run(mut self, turns: Rc<Turns>, mut present: Option<EventLoop>) {
        loop {
            if let Some(mut event_loop) = present {
                // Tokio would otherwise give all of the loop's tasks the budget of one.
                tokio::task::unconstrained(self.drive(&mut event_loop, &turns)).await;
                let _process_ends = self.departures.send(event_loop);
            }
            present = self.arrivals.recv().await;
            if present.is_none() {
                return;
            }
        }
    }

    /// Returns once the loop should move, and can.
    async fn drive(&self, event_loop: &mut EventLoop, turns: &Rc<Turns>) {
        loop {
            event_loop.until_woken().await;
            // So the parent has dealt all that has arrived, and sends what all of its loops answer together.
            turns.clone().reach(Phase::Act).await;
            let began = Instant::now();
            event_loop.turn();
            if self.load.note_turn(began..Instant::now()) != self.place && event_loop.can_move() {
                return;
            }
        }
    }
}
