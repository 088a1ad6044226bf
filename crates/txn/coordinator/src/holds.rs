//! Tells the safe-point services of this thread's oldest snapshot, so that the shards keep what it reads.
//!
//! If they do not hear, the snapshot falls below the horizon, and its transaction is told so.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, HashMap, Host, SharedCell, Signal, Timestamp};
use protocol::gc::{Hold, Terms};

/// The pause between holds, until a safe-point service has said how often it wants to hear.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Holds {
    /// How often each is held.
    snapshots: SharedCell<HashMap<Timestamp, usize>>,
    /// Each safe-point service's own, since their settings may differ.
    terms: SharedCell<BTreeMap<Address, Terms>>,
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
        let (holder, mut has_told) = (host.random(), false);
        loop {
            let links = oracle.links();
            let is_listed = |address: &Address| links.iter().any(|it| it.address() == address);
            self.terms.borrow_mut().retain(|it, _| is_listed(it));
            let holds = links.iter().map(|link| self.oldest_for(link.address()));
            let holds: Vec<_> = holds.collect();
            let is_holding = holds.iter().any(Option::is_some);
            if is_holding || has_told || self.pause().is_none() {
                for (link, oldest) in links.iter().zip(holds) {
                    let answer = link.call(&Hold { holder, oldest }, TIMEOUT);
                    host.spawn(self.clone().heed(link.address().clone(), answer));
                }
            }
            has_told = is_holding;
            if self.pause().is_none() {
                let heard = self.heard.wait_until(|| self.pause().is_some());
                let _either_way = host.timeout(FIRST_PAUSE, heard).await;
            }
            if let Some(pause) = self.pause() {
                host.sleep(pause).await;
            }
        }
    }

    /// As short as any safe-point service has asked for.
    fn pause(&self) -> Option<Duration> {
        self.terms.borrow().values().map(|it| it.repeat_after).min()
    }

    /// The oldest snapshot that `safe_point_service` still counts.
    fn oldest_for(&self, safe_point_service: &Address) -> Option<Timestamp> {
        let (terms, snapshots) = (self.terms.borrow(), self.snapshots.borrow());
        let expired = match base::planted!("hold-by-any-safe-point-services-terms") {
            true => terms.values().map(|it| it.expired).max(),
            false => terms.get(safe_point_service).map(|it| it.expired),
        };
        let held = snapshots.keys().filter(|it| Some(**it) >= expired);
        held.min().copied()
    }

    async fn heed<E>(
        self: Rc<Self>,
        from: Address,
        answer: impl Future<Output = Result<Terms, E>>,
    ) {
        if let Ok(terms) = answer.await {
            self.terms.borrow_mut().insert(from, terms);
            self.heard.notify();
        }
    }
}
