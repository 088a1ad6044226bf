//! Shards that an operator splits, and harm done at the steps of a split.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::{Signal, Slot};
use node::SplitOrder;
use rpc::{Label, Method};
use simhost::Fate;

use super::{MAX_AMBUSH, Saboteur};
use crate::cluster::Member;

/// Beyond this, a run's few rows would seldom share a shard.
const MAX_SHARDS: usize = 9;

/// Holds back a parent's messages to its child, from some step on.
#[derive(Default)]
struct Trap {
    /// The sender and the receiver of the first that was held.
    caught: RefCell<Option<[String; 2]>>,
    sprung: Signal,
    is_open: Cell<bool>,
    loses_decisions: Cell<bool>,
}

impl Saboteur {
    pub(super) async fn keep_splitting(&self) {
        loop {
            self.idle(self.random.pick(&[300, 1500])).await;
            self.order_split().await;
        }
    }

    pub(super) async fn order_split(&self) {
        let (map, random) = (self.cluster.map(), &self.random);
        if map.groups().count() >= MAX_SHARDS {
            return;
        }
        let any_slot = || Slot(random.within(0..=u32::MAX.into()) as u32);
        let (at, mut onto) = (any_slot(), Vec::from_iter(self.cluster.living_data_nodes()));
        random.shuffle(&mut onto);
        let onto = onto
            .iter()
            .take(self.cluster.map().copies())
            .map(|it| it.name().to_owned());
        let order = SplitOrder {
            shard: map.shard_for(at).id,
            at: random.chance(0.3).then_some(at),
            onto: onto.collect(),
        };
        let child = self.cluster.admin().split(&order).await;
        tracing::info!("{order:?}: {child:?}");
    }

    /// Orders a split. Returns the parent's node and the child's, if it gets as far as `trap`.
    async fn split_into(&self, trap: &Trap) -> Option<[Member; 2]> {
        self.order_split().await;
        let caught = trap.sprung.wait_for(|| trap.caught.borrow().clone());
        let caught = self.host.timeout(MAX_AMBUSH * 2, caught).await.ok()?;
        let named = |name: String| {
            let mut nodes = self.cluster.data_nodes.iter();
            nodes.find(|it| it.name() == name).cloned()
        };
        Some(caught.map(|name| named(name).expect("data nodes split")))
    }

    pub(super) async fn harry_split(&self) {
        let (method, to_pass) = match self.random.below(3) {
            0 => (Method::Inherit, 0),
            _ => (Method::Parcel, self.random.pick(&[0, 1, 2, 3, 4, 5, 8, 20])),
        };
        let (network, trap) = (&self.cluster.network, self.lay_trap(method, to_pass));
        let Some([parent, child]) = self.split_into(&trap).await else {
            return network.release();
        };
        // So that the rest of the split meets transactions in flight.
        _ = self.host.timeout(MAX_AMBUSH / 2, self.mid_burst()).await;
        let victim = self.random.pick(&[parent.clone(), parent.clone(), child]);
        match self.random.below(8) {
            0 => network.release(),
            1 | 2 => self.cut_unheard(&parent).await,
            3 => {
                network.release();
                self.idle(10).await;
                self.crash(&[victim]).await;
            }
            4 => {
                trap.is_open.set(true);
                self.crash(&[victim]).await;
                network.release();
            }
            5 | 6 => self.cut_undecided(&trap).await,
            _ => self.overtake(&parent, &trap).await,
        }
    }

    pub(super) async fn restart_split(&self) {
        let trap = self.lay_trap(Method::Parcel, self.random.pick(&[1, 1, 2, 3]));
        if let Some([parent, _]) = self.split_into(&trap).await {
            self.host.sleep(MAX_AMBUSH).await;
            self.idle(2000).await;
            (self.cluster.living_data_nodes()).for_each(|it| it.drive().compact());
            self.kill(&parent);
            self.idle(300).await;
            parent.revive();
        }
        self.cluster.network.release();
    }

    pub(super) async fn call_off_split(&self) {
        let (network, trap) = (&self.cluster.network, self.lay_trap(Method::Parcel, 0));
        let caught = self.split_into(&trap).await;
        network.release();
        let Some([_, child]) = caught else {
            return;
        };
        let is_news = |label| match label {
            Label::Request(method, _) | Label::Message(method) => {
                matches!(method, Method::Heartbeat | Method::MapNews)
            }
            _ => false,
        };
        network.intercept(move |frame| match rpc::labels(frame.bytes).any(is_news) {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        // No child is wanted on a node that is draining.
        self.order_drain(&child).await;
        self.idle(600).await;
        network.release();
        self.call_off_drain(child.name()).await;
    }

    pub(super) async fn repeat_across_split(&self) {
        use Method::{
            Advance, Finish, Fused, Inherit, LogDecisions, Parcel, Prepare, Rewind, Write,
        };
        let mut methods = vec![
            Write,
            Rewind,
            Prepare,
            Fused,
            LogDecisions,
            Finish,
            Advance,
            Parcel,
            Inherit,
        ];
        self.random.shuffle(&mut methods);
        methods.truncate(self.random.pick(&[1, 2, 4, methods.len()]));
        let is_repeated = move |label| match label {
            Label::Request(method, _) | Label::Message(method) => methods.contains(&method.plain()),
            _ => false,
        };
        let network = &self.cluster.network;
        network.intercept(
            move |frame| match rpc::labels(frame.bytes).any(&is_repeated) {
                true => Fate::Repeat,
                false => Fate::Deliver,
            },
        );
        let shards = || self.cluster.map().shards().len();
        let before = shards();
        self.order_split().await;
        let is_over = async {
            while shards() == before {
                self.idle(20).await;
            }
        };
        _ = self.host.timeout(MAX_AMBUSH, is_over).await;
        if self.random.chance(0.3) {
            self.crash(&[self.holder()]).await;
        }
        self.idle(self.random.pick(&[0, 300])).await;
        network.release();
    }

    /// The parent's last answers before the split are lost, so its callers ask both halves again.
    async fn cut_unheard(&self, parent: &Member) {
        let network = &self.cluster.network;
        for coordinator in &*self.cluster.coordinators {
            network.cut_one_way(parent, coordinator);
        }
        self.idle(20).await;
        network.release();
        self.idle(300).await;
        network.heal();
    }

    /// Readers pass transactions that are decided only once the child has their rows.
    async fn cut_undecided(&self, trap: &Trap) {
        trap.loses_decisions.set(true);
        _ = self.host.timeout(MAX_AMBUSH / 2, self.mid_burst()).await;
        self.idle(200).await;
        self.cluster.network.release();
    }

    /// The parent's leader is replaced without knowing, and what it had sent arrives late.
    async fn overtake(&self, parent: &Member, trap: &Trap) {
        let network = &self.cluster.network;
        network.isolate(parent, self.cluster.data_nodes.iter().map(|it| &**it));
        parent.set_clock_rate(0);
        trap.is_open.set(true);
        self.host.sleep(MAX_AMBUSH / 2).await;
        self.idle(1500).await;
        network.heal();
        network.release();
        parent.set_clock_rate(100);
    }

    fn lay_trap(&self, method: Method, mut to_pass: usize) -> Rc<Trap> {
        let trap = Rc::new(Trap::default());
        let set = trap.clone();
        self.cluster.network.intercept(move |frame| {
            let asks = |method| {
                rpc::labels(frame.bytes)
                    .any(|it| matches!(it, Label::Request(it, _) if it.plain() == method))
            };
            if set.loses_decisions.get() && asks(Method::LogDecisions) {
                return Fate::Lose;
            }
            if set.is_open.get() || !asks(method) {
                return Fate::Deliver;
            }
            if to_pass > 0 {
                to_pass -= 1;
                return Fate::Deliver;
            }
            let ends = || [frame.from, frame.to].map(str::to_owned);
            set.caught.borrow_mut().get_or_insert_with(ends);
            set.sprung.notify();
            Fate::Hold
        });
        trap
    }
}
