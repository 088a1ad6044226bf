//! Tells the reckoners of this thread's oldest snapshot, so that the shards keep what it reads.
//!
//! If they do not hear, the snapshot falls below the horizon, and its transaction is told so.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Host, SharedCell, Signal, Timestamp};
use shard::history::{Hold, Terms};

/// The pause between holds, until a reckoner has said how often it wants to hear.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Holds {
    /// How often each is held.
    snapshots: SharedCell<HashMap<Timestamp, usize>>,
    terms: Cell<Option<Terms>>,
    heard: Signal,
}

/// Keeps a snapshot readable until it is dropped.
pub struct Held(Rc<Holds>, Timestamp);

impl Drop for Held {
    fn drop(&mut self) {
        let mut snapshots = self.0.snapshots.borrow_mut();
        if let Some(count @ 2..) = snapshots.remove(&self.1) {
            snapshots.insert(self.1, count - 1);
        }
    }
}

impl Holds {
    pub fn hold(self: &Rc<Self>, snapshot: Timestamp) -> Rc<Held> {
        *self.snapshots.borrow_mut().entry(snapshot).or_default() += 1;
        Rc::new(Held(self.clone(), snapshot))
    }

    /// A thread with no snapshots says so once, and then nothing.
    pub async fn keep_telling(self: Rc<Self>, host: Host, oracle: oracle::Client) {
        let (holder, mut told) = (host.random(), None);
        loop {
            let (terms, oldest) = (self.terms.get(), self.oldest());
            if oldest.or(told).is_some() || terms.is_none() {
                for link in oracle.links().iter() {
                    let answer = link.call(&Hold { holder, oldest }, PATIENCE);
                    host.spawn(self.clone().heed(answer));
                }
            }
            told = oldest;
            if terms.is_none() {
                let heard = self.heard.wait_until(|| self.terms.get().is_some());
                let _either_way = host.timeout(FIRST_PAUSE, heard).await;
            }
            if let Some(terms) = self.terms.get() {
                host.sleep(terms.repeat_after).await;
            }
        }
    }

    fn oldest(&self) -> Option<Timestamp> {
        let expired = self.terms.get().map(|terms| terms.expired);
        let snapshots = self.snapshots.borrow();
        let held = snapshots.keys().filter(|it| Some(**it) >= expired);
        held.min().copied()
    }

    async fn heed<E>(self: Rc<Self>, answer: impl Future<Output = Result<Terms, E>>) {
        if let Ok(terms) = answer.await {
            self.terms.set(Some(terms));
            self.heard.notify();
        }
    }
}
