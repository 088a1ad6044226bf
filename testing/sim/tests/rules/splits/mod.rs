//! A shard splits. The bank's second parts Bob from Carol, and its first sheds Alice.

mod dropped;
mod faults;
mod history;
mod in_flight;
mod late_copies;
mod locks;
mod two_faults;

use std::cell::Cell;
use std::rc::Rc;

use base::ShardId;
use node::SplitOrder;
use rpc::Method;
use sim::Member;
use simhost::Fate;

use crate::stage::{Account, Bank, Bob, Carol, Passage, SECOND, tap};

impl Bank<'_> {
    /// Of Bob and Carol, the one that stays with the parent and the one that goes to the child.
    pub(crate) fn halves(&self) -> [Account; 2] {
        let mut halves = [Bob, Carol];
        halves.sort_by_key(|account| self.key(*account).slot());
        halves
    }

    /// Begins to hand the account's slot, and those above it, to a child that another node leads.
    async fn order_split(&self, account: Account) -> ShardId {
        let mut onto = self.cluster.holders(self.group(account));
        onto.sort_by_key(|node| node.name() == self.leader(account).name());
        let order = SplitOrder {
            shard: self.route(account).shard,
            at: Some(self.key(account).slot()),
            onto: onto.iter().map(|node| node.name().to_owned()).collect(),
        };
        self.cluster.admin().split(&order).await.unwrap()
    }

    async fn await_child(&self, child: ShardId) {
        let is_listed = || self.cluster.map().shard(child).is_some();
        let listed = self.sim.wait_until(is_listed);
        let listed = self.sim.host().timeout(20 * SECOND, listed).await;
        listed.expect("the split ends");
    }

    pub(crate) async fn split_off(&self, account: Account) {
        self.await_child(self.order_split(account).await).await;
    }

    /// Begins a split, and waits until its parent has sent `passed` of `step` and one more, which
    /// meets `fate` as do all after it. Returns the parent's leader, and the child.
    async fn split_until(
        &self,
        account: Account,
        (step, mut passed): (Method, usize),
        fate: Fate,
    ) -> (Member, ShardId) {
        let (parent, is_reached) = (self.leader(account), Rc::new(Cell::new(false)));
        let reached = is_reached.clone();
        tap(&self.cluster, &parent, move |passages| {
            if !passages.contains(&Passage::Sent(step)) {
                return Fate::Deliver;
            }
            if passed > 0 {
                passed -= 1;
                return Fate::Deliver;
            }
            reached.set(true);
            fate
        });
        let child = self.order_split(account).await;
        self.sim.wait_until(|| is_reached.get()).await;
        (parent, child)
    }

    /// By key and by a scan, which must agree, at a new snapshot.
    async fn balance(&self, account: Account) -> i64 {
        let mut reader = self.repeatable_reader().await;
        let query = |id| {
            format!(
                "SELECT balance FROM accounts WHERE {id} = {}",
                name(account)
            )
        };
        let found = reader.run(&query("id")).await.unwrap();
        assert_eq!(reader.run(&query("id + 0")).await.unwrap(), found);
        found.integers()[0][0]
    }
}

/// As a teller's queries have it.
fn name(account: Account) -> String {
    format!("{account:?}").to_lowercase()
}
