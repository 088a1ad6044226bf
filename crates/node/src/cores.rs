//! A data node's cores. As in ScyllaDB, each is an event loop that owns whole shards: their replicas,
//! locks and rows.
//!
//! The cores share one log, one store and, through the [`Switch`] on the node's first thread, one
//! link to each peer. That thread also follows the map and speaks for the node, by sending the cores
//! jobs. A node with one core runs it on the first thread, and has no switch.
//!
//! A shard stays at its core until the node stops, even if it leaves and comes back, so that no two
//! threads ever write one group's log. Nothing stored says which core that was.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use base::{Host, NodeId, ShardId};
use futures_util::future::join_all;
use multiraft::{Commons, Replicas};
use placement::{Bulletin, ClusterMap, Feed, ShardInfo};
use protocol::Router;
use rpc::{Links, PortId, Server, Switch};
use shard::Shards;
use storage::Disk;

use crate::Settings;
use crate::mailbox::{Jobs, Mailbox, mailbox};
use crate::oracle_membership::oracle_client;

/// What a job finds on a core's thread.
pub(crate) struct Core {
    pub host: Host,
    pub oracle: oracle::Client,
    pub replicas: Replicas,
    pub shards: Shards,
}

/// The first thread's parts, from which each core is made.
pub(crate) struct Parts {
    pub host: Host,
    pub switch: Option<Switch>,
    pub disk: Disk,
    pub placement: placement::Client,
    pub bulletin: Bulletin,
    pub commons: Arc<Commons>,
    pub settings: Settings,
}

#[derive(Clone)]
pub(crate) struct Cores(Rc<State>);

struct State {
    parts: Parts,
    /// But for the first, a core starts when it is given a shard.
    started: RefCell<Vec<(Mailbox<Core>, Option<PortId>)>>,
    /// The core of each shard that the node has had anything of since it started.
    homes: RefCell<BTreeMap<ShardId, usize>>,
}

/// How many shards a core has.
#[derive(Clone, Copy, Default)]
struct Burden {
    led: usize,
    held: usize,
}

impl Cores {
    pub fn start(parts: Parts, links: &Links, server: &Server) -> Self {
        let started = RefCell::new(vec![match parts.switch {
            Some(_) => parts.start_thread(),
            None => (parts.start_here(links, server), None),
        }]);
        let homes = RefCell::default();
        Self(Rc::new(State {
            parts,
            started,
            homes,
        }))
    }

    pub fn commons(&self) -> &Arc<Commons> {
        &self.0.parts.commons
    }

    /// Finds a core for each new shard that `map` gives this node. A leader has the most work, so those
    /// that it is meant to lead are spread first.
    pub fn settle(&self, map: &ClusterMap, node: NodeId) {
        let is_led = |shard: &ShardInfo| shard.replicas.first() == Some(&node);
        let home = |shard: &ShardInfo| self.0.homes.borrow().get(&shard.id).copied();
        let mut held = Vec::from_iter(map.groups().filter(|it| it.is_held_by(node)));
        held.sort_by_key(|shard| (home(shard).is_none(), !is_led(shard)));
        let mut burdens = vec![Burden::default(); self.0.parts.settings.threads.get().into()];
        for shard in held {
            let weight = |&it: &usize| (is_led(shard).then_some(burdens[it].led), burdens[it].held);
            let core = home(shard).unwrap_or_else(|| {
                let core = (0..burdens.len()).min_by_key(weight);
                self.house(shard.id, core.expect("a node has a core"))
            });
            burdens[core].held += 1;
            burdens[core].led += usize::from(is_led(shard));
        }
    }

    /// Those that it may still have something of.
    pub fn shards(&self) -> Vec<ShardId> {
        self.0.homes.borrow().keys().copied().collect()
    }

    /// Sends `job` to the core of `shard` now, whether or not the future is polled.
    pub fn ask<T: Send + 'static, J: FnOnce(&Core) -> T + Send + 'static>(
        &self,
        shard: ShardId,
        job: J,
    ) -> impl Future<Output = T> + use<T, J> {
        let core = self.home(shard);
        self.0.started.borrow()[core].0.ask(job)
    }

    pub fn tell(&self, shard: ShardId, job: impl FnOnce(&Core) + Send + 'static) {
        let core = self.home(shard);
        self.0.started.borrow()[core].0.tell(job);
    }

    /// Sends `job` to every core now.
    pub fn ask_all<T: Send + 'static>(
        &self,
        job: fn(&Core) -> T,
    ) -> impl Future<Output = Vec<T>> + use<T> {
        join_all((self.0.started.borrow().iter()).map(|(core, _)| core.ask(job)))
    }

    /// The first core looks after what the map never gave this node, such as a copy to be erased.
    pub fn home(&self, shard: ShardId) -> usize {
        let home = self.0.homes.borrow().get(&shard).copied();
        home.unwrap_or_else(|| self.house(shard, 0))
    }

    fn house(&self, shard: ShardId, core: usize) -> usize {
        let (parts, mut started) = (&self.0.parts, self.0.started.borrow_mut());
        while started.len() <= core {
            started.push(parts.start_thread());
        }
        if let (Some(switch), Some(port)) = (&parts.switch, started[core].1) {
            switch.route(shard.into(), port);
        }
        let former = self.0.homes.borrow_mut().insert(shard, core);
        assert!(former.is_none(), "shard {shard} would change its core");
        core
    }
}

impl Parts {
    fn start_here(&self, links: &Links, server: &Server) -> Mailbox<Core> {
        let (core, seed) = self.seed();
        seed.run(
            &self.host,
            links,
            server,
            self.disk.clone(),
            self.placement.clone(),
        );
        core
    }

    fn start_thread(&self) -> (Mailbox<Core>, Option<PortId>) {
        let switch = self.switch.as_ref().expect("several cores have a switch");
        let ((core, seed), port) = (self.seed(), switch.add_port());
        let (id, map, disk) = (
            port.id(),
            Feed::open(&self.host, &self.placement),
            self.disk.share(),
        );
        self.host.start_movable("core", move |host| {
            let (links, server) = port.open(&host);
            seed.run(&host, &links, &server, disk(), map.follow(&host, &links));
        });
        (core, Some(id))
    }

    fn seed(&self) -> (Mailbox<Core>, Seed) {
        let (core, jobs) = mailbox();
        let seed = Seed {
            commons: self.commons.clone(),
            bulletin: self.bulletin.clone(),
            settings: self.settings.clone(),
            jobs,
        };
        (core, seed)
    }
}

/// What a core takes with it to whichever thread runs it.
struct Seed {
    commons: Arc<Commons>,
    bulletin: Bulletin,
    settings: Settings,
    jobs: Jobs<Core>,
}

impl Seed {
    fn run(self, host: &Host, links: &Links, server: &Server, disk: Disk, map: placement::Client) {
        let Self {
            commons,
            bulletin,
            settings,
            jobs,
        } = self;
        let (node, store) = (map.membership().node, disk.store.clone());
        let replicas =
            Replicas::start_among(commons, host, node, disk, links, server, settings.replica);
        let oracle = oracle_client(host, links, &map);
        let peers = (Router::new(host, links, map), oracle.clone(), bulletin);
        host.spawn(jobs.do_with(Core {
            host: host.clone(),
            shards: Shards::start(
                host,
                &replicas,
                store,
                (links, server),
                peers,
                settings.shard,
            ),
            oracle,
            replicas,
        }));
    }
}
