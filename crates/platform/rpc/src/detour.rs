//! Finds a way round a wire that is down.
//!
//! Each candidate relay is asked to probe the peer, and the first to bring an answer is used. That
//! shows that the peer is alive and the fault lies between us, so the calls that wait on the wire
//! are timed out, and their callers repeat them by the detour. No request is kept for repeating,
//! so a link that works pays nothing. If the peer is dead, no relay is found and nothing changes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, SharedCell};
use futures_util::future::select_ok;

use crate::relay::{Probe, Relayed};
use crate::wire::Wire;

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause between searches while the wire is down. The relay in use may itself have failed.
const SEARCH_PAUSE: Duration = Duration::from_millis(200);

pub struct Detour {
    /// Whether the link has been used since the last search. If not, another would be wasted.
    is_wanted: Cell<bool>,
    way: SharedCell<Option<Relayed>>,
}

impl Detour {
    /// Watches `wire` from now on. `candidates` is asked afresh for each search.
    pub fn around(
        wire: &Wire,
        host: &Host,
        candidates: impl Fn() -> Vec<Relayed> + 'static,
    ) -> Rc<Self> {
        let detour = Rc::new(Self {
            is_wanted: Cell::new(false),
            way: SharedCell::default(),
        });
        host.spawn(detour.clone().watch(wire.clone(), host.clone(), candidates));
        detour
    }

    /// Notes that the link is in use.
    pub fn want(&self) {
        self.is_wanted.set(true);
    }

    pub fn way(&self) -> Option<Relayed> {
        self.way.borrow().clone()
    }

    async fn watch(self: Rc<Self>, wire: Wire, host: Host, candidates: impl Fn() -> Vec<Relayed>) {
        loop {
            wire.until_down_is(true).await;
            while wire.is_down() {
                if self.is_wanted.take() {
                    let found = search(candidates()).await;
                    self.take(found.filter(|_| wire.is_down()), &wire);
                }
                let _either_way = host.timeout(SEARCH_PAUSE, wire.until_down_is(false)).await;
            }
            self.way.take();
        }
    }

    fn take(&self, way: Option<Relayed>, wire: &Wire) {
        if let (None, Some(way)) = (self.way(), &way) {
            base::rare!("rpc: a link takes a detour");
            let (peer, relay) = (wire.address(), way.relay.address());
            tracing::info!(%peer, %relay, "reaching a peer by way of another node");
            wire.give_up_calls();
        }
        self.way.replace(way);
    }
}

/// The first of `candidates` by which the peer answers.
async fn search(candidates: Vec<Relayed>) -> Option<Relayed> {
    if candidates.is_empty() {
        return None;
    }
    let probes = candidates.into_iter().map(|way| {
        let reply = way.call(&Probe, PROBE_TIMEOUT);
        Box::pin(async { reply.body().await.map(|_| way) })
    });
    select_ok(probes).await.ok().map(|(way, _slower)| way)
}
