//! The shards of one data node: opens their replicas and hands each request to the right leader.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use base::{HashMap, Host, LocalFuture, ShardId, SlotRange};
use placement::{ShardInfo, ShardReport};
use replica::{Deposed, GroupSpec, Member, Replicas};
use rpc::Server;
use storage::Store;

use crate::history::{self, Graves};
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
    pub graves: Graves,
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
            graves: Graves::default(),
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
        shards.serve(server, verbs::keep_alive);
        shards.heed(server, verbs::finish);
        let this = shards.clone();
        host.spawn(history::go_round(shards.node.clone(), move || this.seats()));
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
        let mut reports: Vec<_> = self.seats().iter().map(|seat| seat.report()).collect();
        reports.sort_unstable_by_key(|report| report.shard);
        reports
    }

    fn seats(&self) -> Vec<Rc<Seat>> {
        let mut seats = self.seats.borrow_mut();
        seats.retain(|_, seat| seat.strong_count() > 0);
        seats.values().filter_map(Weak::upgrade).collect()
    }

    fn seat(&self, shard: ShardId) -> Option<Rc<Seat>> {
        self.seats.borrow().get(&shard)?.upgrade()
    }

    fn leader(&self, shard: ShardId) -> Option<Rc<Leader>> {
        self.seat(shard)?.leader()
    }

    /// The leader here, even if it is only about to take over; or else where it most likely is.
    async fn find_leader(&self, shard: ShardId) -> Result<Rc<Leader>, Option<Member>> {
        if let Some(leader) = self.leader(shard) {
            return Ok(leader);
        }
        let hint = self.await_leader(shard).await;
        self.leader(shard).ok_or(hint)
    }

    /// Boxed, so that it does not swell the task of every request.
    fn await_leader(&self, shard: ShardId) -> LocalFuture<'_, Option<Member>> {
        Box::pin(self.replicas.await_leader(shard.into()))
    }

    fn serve<V: Verb, Work>(&self, server: &Server, work: fn(Rc<Leader>, V) -> Work)
    where
        Work: Future<Output = Result<V::Answer, Refusal>> + 'static,
    {
        let shards = self.clone();
        server.on_request(move |ToShard { shard, verb }, responder| {
            let (host, shards) = (&shards.node.host, shards.clone());
            host.spawn(async move {
                let answer = match shards.find_leader(shard).await {
                    Ok(leader) => {
                        leader.meter.count();
                        leader.within_term(work(leader.clone(), verb)).await
                    }
                    Err(hint) => return responder.reply(&Err(redirection(hint))),
                };
                responder.reply(&match answer {
                    Ok(answer) => answer,
                    Err(Deposed) => Err(redirection(shards.await_leader(shard).await)),
                });
            });
        });
    }

    /// Like `serve`, for messages that nobody waits for. Their senders cannot be redirected, so
    /// they are passed on.
    fn heed<V: Verb, Work>(&self, server: &Server, work: fn(Rc<Leader>, V) -> Work)
    where
        Work: Future<Output = ()> + 'static,
    {
        let shards = self.clone();
        server.on_message(move |ToShard { shard, verb }| {
            let (host, shards) = (&shards.node.host, shards.clone());
            host.spawn(async move {
                match shards.find_leader(shard).await {
                    Ok(leader) => drop(leader.within_term(work(leader.clone(), verb)).await),
                    Err(Some(other)) => shards.node.router.pass_on(&other.address, shard, verb),
                    Err(None) => {}
                }
            });
        });
    }
}

fn redirection(hint: Option<Member>) -> Refusal {
    Refusal::NotLeader(hint.map(|member| member.node))
}
