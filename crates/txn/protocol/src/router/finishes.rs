//! Sends each shard the outcomes of a turn's transactions in one message.
//!
//! A shard can then fetch the memory of all of them together. They leave within the turn, and ahead of
//! any later request by the same router, so nothing waits longer for a lock.

use base::{Address, ClusterVersion, Generation};
use rpc::Link;

use super::Router;
use crate::{Finish, FinishV7, Finishes, Route, ToShard};

/// With so many unsent, they leave at once.
const MAX_UNSENT: usize = 1024;

/// Each with the generation in which it was given, so that none gets past a fence by waiting here.
pub(super) type UnsentFinishes = Vec<(Route, Generation, Finish)>;

impl Router {
    /// Sends `finish` to the shard's likely leader, or loses it.
    pub fn send_finish(&self, route: Route, finish: Finish) {
        let count = {
            let mut unsent = self.0.unsent.borrow_mut();
            unsent.push((route, self.0.links.generation().get(), finish));
            unsent.len()
        };
        if count >= MAX_UNSENT.min(self.0.host.limits().batch_requests) {
            self.send_finishes();
        } else if count == 1 {
            let router = self.clone();
            self.0.host.spawn(async move { router.send_finishes() });
        }
    }

    /// Sends `finishes` to one replica, or loses them.
    pub fn forward_finishes(&self, replica: &Address, route: Route, finishes: Vec<Finish>) {
        self.send_finishes_by(&self.0.links.to(replica), route, finishes);
    }

    /// Sends all that have been gathered.
    pub(super) fn send_finishes(&self) {
        let mut unsent = self.0.unsent.borrow_mut();
        if unsent.is_empty() {
            return;
        }
        let present = self.0.links.generation().get();
        unsent.retain(|(_, generation, _)| *generation == present);
        unsent.sort_by_key(|(route, ..)| route.shard);
        for some in unsent.chunk_by(|one, next| one.0 == next.0) {
            let route = some[0].0;
            if let Some(link) = self.guess(route.shard) {
                self.send_finishes_by(&link, route, some.iter().map(|it| it.2).collect());
            }
        }
        unsent.clear();
    }

    /// One that has its ticket comes from a node that knows of version 8, though this one may not yet.
    fn send_finishes_by(&self, link: &Link, route: Route, finishes: Vec<Finish>) {
        let has_a_ticket = finishes.iter().any(|it| it.ticket.is_some());
        if has_a_ticket || self.cluster_version() >= ClusterVersion::V8 {
            let verb = Finishes(finishes);
            return link.send(&ToShard { route, verb });
        }
        for verb in finishes.into_iter().map(FinishV7::from) {
            link.send(&ToShard { route, verb });
        }
    }
}
