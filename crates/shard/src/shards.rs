//! The shards of one data node: opens their replicas and hands each request to the right leader.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::{HashMap, Host, ShardId};
use replica::{GroupSpec, Leadership, Replicas, StateMachine};
use rpc::Server;
use storage::{Batch, DiskError, Store, View};

use crate::leader::Leader;
use crate::machine::Replicated;
use crate::protocol::{Refusal, ToShard, Verb};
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

type Leaders = Rc<RefCell<HashMap<ShardId, Rc<Leader>>>>;

#[derive(Clone)]
pub struct Shards {
    node: Rc<DataNode>,
    replicas: Replicas,
    leaders: Leaders,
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
            leaders: Rc::default(),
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

    /// Starts this node's replica of a shard.
    pub fn open(&self, group: GroupSpec) {
        let replica = Replica {
            node: self.node.clone(),
            shard: group.id.shard().expect("the group is a shard's"),
            state: Replicated::new(group.id),
            leaders: self.leaders.clone(),
        };
        self.replicas.open(group, Box::new(replica));
    }

    fn leader(&self, shard: ShardId) -> Option<Rc<Leader>> {
        self.leaders.borrow().get(&shard).cloned()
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

struct Replica {
    node: Rc<DataNode>,
    shard: ShardId,
    state: Replicated,
    leaders: Leaders,
}

impl StateMachine for Replica {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        self.state.load(store)
    }

    fn apply(&mut self, command: &[u8], batch: &mut Batch) {
        self.node.host.or_halt(self.state.apply(command, batch));
    }

    fn save(&mut self, batch: &mut Batch) {
        self.state.save(batch);
    }

    fn lead(&mut self, leadership: Leadership) {
        let leader = Leader::start(&self.node, self.shard, leadership, &self.state);
        self.leaders.borrow_mut().insert(self.shard, leader);
    }

    fn follow(&mut self) {
        if let Some(leader) = self.leaders.borrow_mut().remove(&self.shard) {
            leader.end();
        }
    }
}
