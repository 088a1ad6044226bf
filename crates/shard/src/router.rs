//! Finds a shard's leader and asks it, for as long as that is worth it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, HashMap, Host, NodeId, ShardId, Slot};
use rpc::{CallError, Link, Links};

use crate::protocol::{Refusal, ToShard, Verb};

/// How long a shard may go without a leader before its callers give up.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct Router {
    host: Host,
    links: Links,
    placement: placement::Client,
    /// The replica of each shard that is asked first.
    guesses: Rc<RefCell<HashMap<ShardId, (NodeId, Link)>>>,
}

impl Router {
    pub fn new(host: &Host, links: &Links, placement: placement::Client) -> Self {
        Self {
            host: host.clone(),
            links: links.clone(),
            placement,
            guesses: Rc::default(),
        }
    }

    pub fn shard_for(&self, slot: Slot) -> ShardId {
        self.placement.map().shard_for(slot).id
    }

    pub fn shards(&self) -> Vec<ShardId> {
        let map = self.placement.map();
        map.shards().iter().map(|shard| shard.id).collect()
    }

    /// Sends `verb` to the shard's likely leader, or loses it.
    pub fn send(&self, shard: ShardId, verb: impl Verb) {
        self.guess(shard).1.send(&ToShard { shard, verb });
    }

    /// Sends `verb` to one replica, or loses it.
    pub(crate) fn pass_on(&self, replica: &Address, shard: ShardId, verb: impl Verb) {
        self.links.to(replica).send(&ToShard { shard, verb });
    }

    /// Repeats `verb` until a leader answers. [`Refusal::NotLeader`] means that none was found.
    pub async fn call<V: Verb>(&self, shard: ShardId, verb: V) -> Result<V::Answer, Refusal> {
        let request = ToShard { shard, verb };
        let mut deadline = None;
        loop {
            let (asked, link) = self.guess(shard);
            match link.call(&request, V::PATIENCE).await {
                Ok(Err(Refusal::NotLeader(hint))) => self.redirect(shard, asked, hint),
                Ok(answer) => return answer,
                Err(CallError::TimedOut) if V::WAITS_FOR_LOCKS => deadline = None,
                // The node is alive. If it has stopped leading, it will say so.
                Err(CallError::TimedOut | CallError::Overloaded) => {}
                Err(_) => self.redirect(shard, asked, None),
            }
            let now = self.host.now();
            match deadline {
                None => deadline = Some(now + PATIENCE),
                Some(deadline) if now < deadline => {
                    self.host.sleep(self.host.jitter(RETRY_PAUSE)).await;
                }
                Some(_) => {
                    base::rare!("shard: no leader within a caller's patience");
                    return Err(Refusal::NotLeader(None));
                }
            }
        }
    }

    fn guess(&self, shard: ShardId) -> (NodeId, Link) {
        let mut guesses = self.guesses.borrow_mut();
        let preferred = || self.way_to(self.replicas(shard)[0]);
        guesses.entry(shard).or_insert_with(preferred).clone()
    }

    /// Moves on from a replica that did not serve, unless another caller already has.
    fn redirect(&self, shard: ShardId, from: NodeId, hint: Option<NodeId>) {
        if self.guess(shard).0 != from {
            return;
        }
        let replicas = self.replicas(shard);
        let place = replicas.iter().position(|node| *node == from);
        let next = replicas[place.map_or(0, |place| place + 1) % replicas.len()];
        let hint = hint.filter(|hint| *hint != from && replicas.contains(hint));
        let guess = self.way_to(hint.unwrap_or(next));
        self.guesses.borrow_mut().insert(shard, guess);
    }

    fn replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let map = self.placement.map();
        let shard = map.shards().iter().find(|known| known.id == shard);
        shard.expect("the map named this shard").replicas.clone()
    }

    fn way_to(&self, node: NodeId) -> (NodeId, Link) {
        let map = self.placement.map();
        (node, self.links.paced_to(&map.node(node).address))
    }
}
