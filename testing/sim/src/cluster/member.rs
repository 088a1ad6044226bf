//! One node of a simulated cluster.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, VersionRange};
use multiraft::ReplicaStatus;
use node::{Config, Node, Role, Settings};
use placement::ClusterMap;
use simhost::Machine;

const EXIT_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Spare,
    Living,
    Buried,
}

/// A [`Machine`], with every fault that one can have, and the node that runs on it.
#[derive(Clone)]
pub struct Member {
    machine: Machine,
    config: Rc<Config>,
    /// Those of the release with which it starts next.
    versions: Rc<Cell<VersionRange>>,
    node: Rc<RefCell<Option<Node>>>,
    starts: Rc<Cell<u64>>,
    life: Rc<Cell<Life>>,
    /// As it stood when the node was last restarted.
    earlier_map: Rc<RefCell<Option<Rc<ClusterMap>>>>,
    terminated: Rc<RefCell<Vec<u64>>>,
}

impl Member {
    pub(super) fn new(machine: Machine, config: Config) -> Self {
        Self {
            machine,
            versions: Rc::new(config.settings.placement.versions.into()),
            config: config.into(),
            node: Rc::default(),
            starts: Rc::default(),
            earlier_map: Rc::default(),
            life: Rc::new(Life::Spare.into()),
            terminated: Rc::default(),
        }
    }

    pub fn role(&self) -> Role {
        self.config.role
    }

    pub fn settings(&self) -> &Settings {
        &self.config.settings
    }

    /// Stands for installing another release, which restarts nothing.
    pub fn install(&self, versions: VersionRange) {
        self.versions.set(versions);
    }

    /// Makes it a part of the cluster, and starts it.
    pub fn enlist(&self) {
        self.life.set(Life::Living);
        self.start();
    }

    /// Crashes it, never to be started again.
    pub fn bury(&self) {
        self.life.set(Life::Buried);
        self.crash();
    }

    /// Whether it is enlisted and not buried. It may be down.
    pub fn is_living(&self) -> bool {
        self.life.get() == Life::Living
    }

    pub fn is_buried(&self) -> bool {
        self.life.get() == Life::Buried
    }

    /// Starts the node on whatever its drive now holds, after crashing it if it is up.
    pub fn start(&self) {
        if !self.is_living() {
            return;
        }
        self.machine.restart();
        let this = self.clone();
        self.machine.on_restart(move || this.start());
        self.earlier_map.replace(self.map());
        self.node.take();
        self.starts.update(|starts| starts + 1);
        let (host, mut config, node) =
            (self.host(), Config::clone(&self.config), self.node.clone());
        config.settings.placement.versions = self.versions.get();
        let disk = (self.role() != Role::Coordinator).then(|| self.disk());
        self.host().spawn(async move {
            let started = node::start(&host, config, disk).await;
            node.replace(Some(host.or_halt(started)));
        });
    }

    /// Stops the node as SIGTERM would. Returns once that life has ended, in whatever way.
    pub async fn terminate(&self, outside: &Host) {
        let (Some(node), life) = (self.node(), self.starts()) else {
            return self.crash();
        };
        self.terminated.borrow_mut().push(life);
        let has_wound_down = Rc::new(Cell::new(false));
        let flag = has_wound_down.clone();
        self.host().spawn(async move {
            node.wind_down().await;
            flag.set(true);
        });
        while self.is_up() && self.starts() == life {
            if has_wound_down.get() {
                return self.crash();
            }
            outside.sleep(EXIT_POLL).await;
        }
    }

    /// The lives in which it was told to stop, numbered as by [`Member::starts`].
    pub fn terminated_lives(&self) -> Vec<u64> {
        self.terminated.borrow().clone()
    }

    /// Whether it thinks that it leads any group.
    pub fn leads(&self) -> bool {
        (self.replicas().iter()).any(|it| it.role == multiraft::Role::Leader)
    }

    /// How many times it has been started.
    pub fn starts(&self) -> u64 {
        self.starts.get()
    }

    /// Starts the node unless it is up and means to stay so.
    pub fn revive(&self) {
        if !self.is_up() || self.terminated.borrow().contains(&self.starts()) {
            self.start();
        }
    }

    /// `None` while it is down, or has yet to join.
    pub fn node(&self) -> Option<Node> {
        self.node.borrow().clone().filter(|_| self.is_up())
    }

    /// The last version that it saw, whether or not it is up.
    pub(super) fn map(&self) -> Option<Rc<ClusterMap>> {
        let current = self.node.borrow().as_ref().and_then(Node::map);
        current.or_else(|| self.earlier_map.borrow().clone())
    }

    pub fn replicas(&self) -> Vec<ReplicaStatus> {
        let statuses = self.node().map(|node| node.replica_statuses());
        statuses.unwrap_or_default()
    }

    pub fn replica(&self, group: GroupId) -> Option<ReplicaStatus> {
        self.replicas().into_iter().find(|it| it.group == group)
    }

    /// Whether it has joined, and each of its replicas plays its full part.
    pub fn has_caught_up(&self) -> bool {
        let replicas = self.replicas();
        let awaits_seat = self.role() == Role::Oracle && replicas.is_empty();
        self.node().is_some() && !awaits_seat && replicas.iter().all(|it| it.waiting.is_none())
    }
}

impl Deref for Member {
    type Target = Machine;

    fn deref(&self) -> &Machine {
        &self.machine
    }
}
