//! A parent's care for a child after the split, for one term of leading.
//!
//! Two of the child's copies are enough to end a split. Were both then lost, the third might have no
//! rows to go on from. So the parent's replicas keep the split-off rows, as they were at the cut, until the
//! child's leader finds them on all three of its disks. A child that has lost them is sent them again.
//! That takes it back to the split, so it must first have had an operator's order to go on.

use std::rc::Rc;
use std::time::Duration;

use protocol::Router;
use protocol::ToShard;

use super::child::{Muster, Strength};
use super::parent::{RETRY_PAUSE, read_page};
use super::stream::Pages;
use crate::machine::holding::Step;
use crate::machine::parcel::{Item, Parcel, Position};
use crate::machine::{Command, RetainedRows};
use crate::replica::{LeaderTerm, Replica};

const MUSTER_EVERY: Duration = Duration::from_millis(500);

struct Retainer {
    replica: Rc<Replica>,
    leader_term: Rc<LeaderTerm>,
    retained_rows: RetainedRows,
    courier: Router,
}

impl Replica {
    /// No handover state may be on its way to the child, since this may have it serve without one.
    pub fn look_after(self: &Rc<Self>, leader_term: &Rc<LeaderTerm>, retained_rows: &RetainedRows) {
        let retainer = Retainer {
            replica: self.clone(),
            leader_term: leader_term.clone(),
            retained_rows: retained_rows.clone(),
            courier: self.node.router.for_copying_to(&retained_rows.child),
        };
        self.spawn(leader_term, retainer.run());
    }
}

impl Retainer {
    async fn run(self) {
        let (route, verb) = (self.retained_rows.child.route, Muster);
        let muster = ToShard { route, verb };
        loop {
            self.replica.node.host.sleep(MUSTER_EVERY).await;
            match self.courier.call(&muster).await {
                Ok(Strength::Full) => break,
                Ok(Strength::Short) if base::planted!("let-go-of-split-off-rows-at-once") => break,
                Ok(Strength::Unborn { forced_recoveries }) => {
                    let is_ordered =
                        forced_recoveries > 0 || base::planted!("go-back-to-a-split-unasked");
                    if !self.tell(self.retained_rows.handed).await && is_ordered {
                        self.restore(forced_recoveries).await;
                    }
                }
                Ok(Strength::Short) | Err(_) => {}
            }
        }
        drop(
            self.leader_term
                .log(&Command::Split(Step::Release(route.shard))),
        );
    }

    /// The child's log once had every parcel, so it has gone on from a copy that was behind.
    async fn restore(&self, forced_recoveries: u32) {
        let (node, route) = (&self.replica.node, self.retained_rows.child.route);
        base::rare!("shard: a child is sent its rows again");
        let (parent, child) = (self.replica.shard.0, route.shard.0);
        tracing::warn!(
            parent,
            child,
            "a child has lost its rows, and is sent them as of the split"
        );
        let mut pages = Pages::kept_for(route, self.replica.shard.into(), &node.settings);
        let forced_recoveries =
            forced_recoveries.saturating_add(self.replica.state.borrow().forced_recoveries);
        let mut from = self.leader_term.begin_attempt();
        while !pages.is_over() {
            let mut items;
            (items, pages) = read_page(node, pages).await;
            Item::ForciblyRecovered(forced_recoveries).append_to(&mut items);
            let items = items.into();
            if !self.deliver(Parcel { from, items }).await {
                return;
            }
            from = from.next();
        }
        self.tell(from).await;
    }

    async fn deliver(&self, verb: Parcel) -> bool {
        let route = self.retained_rows.child.route;
        let parcel = ToShard { route, verb };
        loop {
            match self.courier.call(&parcel).await {
                Ok(is_taken) => return is_taken,
                Err(_) => self.replica.node.host.sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn tell(&self, handed: Position) -> bool {
        let child = &self.retained_rows.child;
        (self.replica.tell_child(&self.courier, child, handed, None)).await
    }
}
