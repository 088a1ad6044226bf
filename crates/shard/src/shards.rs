//! The shards of one data node: opens their replicas and hands each request to the right leader.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use base::{HashMap, Host, ShardId, SlotRange};
use placement::{ShardInfo, ShardReport};
use replica::{GroupSpec, Replicas};
use rpc::Server;
use storage::Store;

use crate::leader::Leader;
use crate::protocol::{Refusal, ToShard, Verb};
use crate::seat::{Machine, Seat};
use crate::{Router, Settings, verbs};

/// What all the leaders on a data node share.
pub struct DataNode {
    pub host: Host,
    pub store: Rc<dyn Store>,
    pub oracle: oracle::Client,
    pub router: Router,
    pub settings: Settings,
    /// The sum of all the participants' footprints.
    pub locked_bytes: Rc<Cell<usize>>,
}

#[derive(Clone)]
pub struct Shards {
    node: Rc<DataNode>,
    replicas: Replicas,
    /// A seat goes when its replica is discarded.
    seats: Rc<RefCell<HashMap<ShardId, Weak<Seat>>>>,
}

impl Shards {
    pub fn start(
        host: &Host,
        replicas: &Replicas,
        store: Rc<dyn Store>,
        server: &Server,
        router: Router,
        oracle: oracle::Client,
        settings: Settings,
    ) -> Self {
        let node = DataNode {
            host: host.clone(),
            store,
            oracle,
            router,
            settings,
            locked_bytes: Rc::default(),
        };
        let shards = Self {
            node: node.into(),
            replicas: replicas.clone(),
            seats: Rc::default(),
        };
        shards.serve(server, verbs::read);
        shards.serve(server, verbs::scan);
        shards.serve(server, verbs::ask);
        shards.serve(server, verbs::write);
        shards.serve(server, verbs::prepare);
        shards.serve(server, verbs::fused);
        shards.serve(server, verbs::decide);
        shards.serve(server, verbs::await_finish);
        shards.heed(server, verbs::finish);
        shards.heed(server, verbs::keep_alive);
        shards
    }

    /// Starts this node's replica of a shard, unless it is open. `slots` are those that the map gives
    /// it, which count only if its log is empty. An heir is given none.
    pub fn open(&self, group: GroupSpec, slots: Option<SlotRange>) {
        let shard = group.id.shard().expect("the group is a shard's");
        if self.seat(shard).is_none() {
            let seat = Rc::new(Seat::new(&self.node, shard, slots));
            self.seats.borrow_mut().insert(shard, Rc::downgrade(&seat));
            self.replicas.open(group, Box::new(Machine(seat)));
        }
    }

    /// Has `source` hand the upper part of its slots to `heir`, whose group must be established.
    /// Only a leader acts, so this is to be repeated until a report shows how it ended.
    pub fn cede(&self, source: ShardId, heir: &ShardInfo) {
        if let Some(seat) = self.seat(source) {
            seat.cede(heir);
        }
    }

    /// Has `source` log that it will cede nothing to `heir`, unless it already has ceded. To be
    /// repeated likewise.
    pub fn call_off(&self, source: ShardId, heir: ShardId) {
        if let Some(seat) = self.seat(source) {
            seat.call_off(heir);
        }
    }

    /// One for each open replica, in order of shard.
    pub fn reports(&self) -> Vec<ShardReport> {
        let mut seats = self.seats.borrow_mut();
        seats.retain(|_, seat| seat.strong_count() > 0);
        let seats = seats.values().filter_map(Weak::upgrade);
        let mut reports: Vec<_> = seats.map(|seat| seat.report()).collect();
        reports.sort_unstable_by_key(|report| report.shard);
        reports
    }

    fn seat(&self, shard: ShardId) -> Option<Rc<Seat>> {
        self.seats.borrow().get(&shard)?.upgrade()
    }

    fn leader(&self, shard: ShardId) -> Option<Rc<Leader>> {
        self.seat(shard)?.leader()
    }

    fn serve<V: Verb, Work>(&self, server: &Server, work: fn(Rc<Leader>, V) -> Work)
    where
        Work: Future<Output = Result<V::Answer, Refusal>> + 'static,
    {
        let shards = self.clone();
        server.on_request(move |ToShard { shard, verb }, responder| {
            let Some(leader) = shards.leader(shard) else {
                let hint = shards.replicas.leader(shard.into());
                return responder.reply(&Err(Refusal::NotLeader(hint)));
            };
            leader.meter.count();
            shards.node.host.spawn(async move {
                let answer = leader.within_term(work(leader.clone(), verb)).await;
                responder.reply(&answer.unwrap_or_else(|deposed| Err(deposed.into())));
            });
        });
    }

    /// Like `serve`, for messages that nobody waits for.
    fn heed<V: Verb, Work>(&self, server: &Server, work: fn(Rc<Leader>, V) -> Work)
    where
        Work: Future<Output = ()> + 'static,
    {
        let shards = self.clone();
        server.on_message(move |ToShard { shard, verb }| {
            if let Some(leader) = shards.leader(shard) {
                leader.spawn(work(leader.clone(), verb));
            }
        });
    }
}
