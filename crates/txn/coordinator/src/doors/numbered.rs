//! Bounds how many of a thread's transactions have drawn ordered numbers, and have yet to commit.
//!
//! Such a transaction is refused if another has had one of its rows since its draw. So the share that is refused grows
//! with the number under way, at a rate that depends on the data and on the other coordinators. The bound therefore
//! follows that share, as TCP's window follows its losses. The members of [waves](crate::waves) are not refused for
//! each other, and are cheaper the more they are, so whoever is bound for a wave need not wait here.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::SharedCell;
use futures_lite::future::or;

use super::{Door, Place};
use crate::draws::{Additions, Dating, Drawn, Wants};
use crate::waves::CROSSINGS;
use crate::waves::crowds::SharedCrowds;
use crate::{Coordinator, TxnError};

/// Some refusals have nothing to do with the load, so the bound never falls below this.
const MIN_LIMIT: usize = 32;
const MAX_LIMIT: usize = 1024;
/// The bound is reviewed after as many outcomes as it allows, and at least this many.
const MIN_SAMPLE: usize = 128;
/// It falls if more than one in so many were refused.
const TRIES_FOR_A_REFUSAL: usize = 10;
/// A draw that takes longer gives its place up. It is waiting for one row or one shard, which others may not need.
const SLOW_DRAW: Duration = Duration::from_millis(250);

pub(crate) struct NumberedDoor {
    door: Rc<Door>,
    sample: Cell<Sample>,
    /// Those of this thread's commit queue.
    pub crowds: SharedCell<SharedCrowds>,
}

/// What has happened since the last review.
#[derive(Clone, Copy, Default)]
struct Sample {
    tries: usize,
    refusals: usize,
    most_inside: usize,
}

/// A numbered transaction's place, which it keeps until its commit has ended.
pub struct Pass {
    owner: Rc<NumberedDoor>,
    _place: Place,
}

impl Default for NumberedDoor {
    fn default() -> Self {
        Self {
            door: Door::new(MAX_LIMIT),
            sample: Cell::default(),
            crowds: SharedCell::default(),
        }
    }
}

impl Sample {
    fn next_limit(self, limit: usize) -> usize {
        let next = match self.refusals * TRIES_FOR_A_REFUSAL > self.tries {
            true => limit.min(self.most_inside) * 3 / 4,
            false => limit + limit / 8,
        };
        next.clamp(MIN_LIMIT, MAX_LIMIT)
    }
}

impl Pass {
    /// For a commit that has succeeded, or that `was_refused` for a rival.
    pub fn end(self, was_refused: bool) {
        let (door, mut sample) = (&self.owner.door, self.owner.sample.take());
        sample.tries += 1;
        sample.refusals += usize::from(was_refused);
        sample.most_inside = sample.most_inside.max(door.inside.get());
        match sample.tries >= MIN_SAMPLE.max(door.limit.get()) {
            true => door.set_limit(sample.next_limit(door.limit.get())),
            false => self.owner.sample.set(sample),
        }
    }
}

impl Coordinator {
    /// Draws the ordered numbers of a transaction that holds nothing, once there is room for it.
    pub async fn draw_in_turn(
        &self,
        wants: Wants,
        additions: Additions,
    ) -> Result<(Drawn, Option<Pass>), TxnError> {
        let (host, owner) = (&self.0.host, &self.0.numbered);
        let is_for_a_wave = || owner.crowds.borrow().lock().bar(&additions, host.now());
        let mut place = None;
        if !(owner.door.is_full() && is_for_a_wave() || base::planted!("draw-without-a-bound")) {
            place = Some(owner.door.enter(additions.refusals > 0).await);
        }
        let giving_up = async {
            host.sleep(SLOW_DRAW + CROSSINGS * self.crossing_time())
                .await;
            place = None;
            std::future::pending().await
        };
        let drawn = or(self.draw_each(wants, Dating::Recent, additions), giving_up).await?;
        let pass = place.filter(|_| drawn.rank.is_none()).map(|_place| Pass {
            owner: owner.clone(),
            _place,
        });
        Ok((drawn, pass))
    }
}
