//! A source's care for an heir after the split, for one term of leading.
//!
//! Two of the heir's copies are enough to end a split. Were both then lost, the third might have no
//! rows to go on from. So the source's replicas keep the ceded rows, as they were at the cut, until the
//! heir's leader finds them on all three of its disks. An heir that has lost them is sent them again.
//! That takes it back to the split, so it must first have had an operator's order to go on.

use std::rc::Rc;
use std::time::Duration;

use protocol::Router;
use protocol::ToShard;

use super::Step;
use super::cession::{RETRY_PAUSE, read_page};
use super::heir::{Muster, Strength};
use super::parcel::{Item, Parcel, Position};
use super::stream::Pages;
use crate::machine::{Command, Custody};
use crate::seat::{Seat, Tenure};

const MUSTER_EVERY: Duration = Duration::from_millis(500);

struct Custodian {
    seat: Rc<Seat>,
    tenure: Rc<Tenure>,
    custody: Custody,
    courier: Router,
}

impl Seat {
    /// No bequest may be on its way to the heir, since this may have it serve without one.
    pub fn look_after(self: &Rc<Self>, tenure: &Rc<Tenure>, custody: &Custody) {
        let custodian = Custodian {
            seat: self.clone(),
            tenure: tenure.clone(),
            custody: custody.clone(),
            courier: self.node.router.for_copying_to(&custody.heir),
        };
        self.spawn(tenure, custodian.run());
    }
}

impl Custodian {
    async fn run(self) {
        let (route, verb) = (self.custody.heir.route, Muster);
        let muster = ToShard { route, verb };
        loop {
            self.seat.node.host.sleep(MUSTER_EVERY).await;
            match self.courier.call(&muster).await {
                Ok(Strength::Full) => break,
                Ok(Strength::Short) if base::planted!("let-go-of-ceded-rows-at-once") => break,
                Ok(Strength::Unborn { salvages }) => {
                    let is_ordered = salvages > 0 || base::planted!("go-back-to-a-split-unasked");
                    if !self.tell(self.custody.handed).await && is_ordered {
                        self.restore(salvages).await;
                    }
                }
                Ok(Strength::Short) | Err(_) => {}
            }
        }
        drop(self.tenure.log(&Command::Split(Step::Release(route.shard))));
    }

    /// The heir's log once had every parcel, so it has gone on from a copy that was behind.
    async fn restore(&self, salvages: u32) {
        let (node, route) = (&self.seat.node, self.custody.heir.route);
        base::rare!("shard: an heir is sent its rows again");
        let (source, heir) = (self.seat.shard.0, route.shard.0);
        tracing::warn!(
            source,
            heir,
            "an heir has lost its rows, and is sent them as of the split"
        );
        let mut pages = Pages::kept_for(route, self.seat.shard.into(), &node.settings);
        let salvages = salvages.saturating_add(self.seat.state.borrow().salvages);
        let mut from = self.tenure.begin_attempt();
        while !pages.is_over() {
            let mut items;
            (items, pages) = read_page(node, pages).await;
            Item::Salvaged(salvages).append_to(&mut items);
            let items = items.into();
            if !self.deliver(Parcel { from, items }).await {
                return;
            }
            from = from.next();
        }
        self.tell(from).await;
    }

    async fn deliver(&self, verb: Parcel) -> bool {
        let route = self.custody.heir.route;
        let parcel = ToShard { route, verb };
        loop {
            match self.courier.call(&parcel).await {
                Ok(is_taken) => return is_taken,
                Err(_) => self.seat.node.host.sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn tell(&self, handed: Position) -> bool {
        let heir = &self.custody.heir;
        (self.seat.tell_heir(&self.courier, heir, handed, None)).await
    }
}
