//! Whether any oracle's disk is filling. Every oracle stores the rows that the primary accepts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant};
use futures_util::future::join_all;
use multiraft::{Member, Replicas};
use rpc::Links;
use storage::Medium;

use crate::protocol::IsDiskFilling;

/// How old the other oracles' word may be, and how long they have to give it.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Room for the log to grow to its usual size, and for the store to compact the rows that it holds.
const MIN_FREE_BYTES: u64 = 512 << 20;

pub struct Disks {
    host: Host,
    links: Links,
    replicas: Replicas,
    own: Rc<dyn Medium>,
    is_another_filling: Cell<bool>,
    next_question: Cell<Instant>,
}

impl Disks {
    pub fn new(host: &Host, links: &Links, replicas: &Replicas, own: Rc<dyn Medium>) -> Self {
        Self {
            host: host.clone(),
            links: links.clone(),
            replicas: replicas.clone(),
            own,
            is_another_filling: Cell::default(),
            next_question: Cell::default(),
        }
    }

    pub fn is_own_filling(&self) -> bool {
        (self.own.space()).is_some_and(|it| it.free_bytes < MIN_FREE_BYTES.min(it.total_bytes / 3))
    }

    pub fn is_any_filling(&self) -> bool {
        self.is_another_filling.get() || self.is_own_filling()
    }

    /// Asks the other oracles, unless it has just done so. One that is silent is taken to have room.
    /// It must not be called before cluster version 8.
    pub fn ask_others(self: &Rc<Self>) {
        if self.host.now() < self.next_question.get() {
            return;
        }
        self.next_question.set(self.host.now() + ASK_EVERY);
        let ask = |it: &Member| self.links.to(&it.address).call(&IsDiskFilling, ASK_EVERY);
        let (answers, disks) = (
            join_all(self.replicas.neighbours().iter().map(ask)),
            self.clone(),
        );
        self.host.spawn(async move {
            disks
                .is_another_filling
                .set(answers.await.contains(&Ok(true)));
        });
    }
}
