//! Three nodes and two spares, and the verbs of a story.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, NodeId};
use multiraft::{
    Candidacy, Deposed, Founding, GroupSpec, Leadership, Member, ReplicaSet, ReplicaStatus,
    Replicas, Role, Settings, Wait,
};
use rpc::{Links, Server};
use simhost::{DiskImage, Machine, Sim};
use storage::{Batch, Space};

use crate::plan::Plan;
use crate::toy::{self, Toy, Window, Witness};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
pub const E: usize = 4;
/// Those that start, and hold both groups at first.
pub const NODES: [usize; 3] = [A, B, C];
pub const ALL_NODES: [usize; 5] = [A, B, C, D, E];

/// The group that stories follow. It prefers A, then B.
pub const GROUP: GroupId = GroupId(0x10);
/// The second shares the log, and prefers B, then C.
pub const GROUPS: [GroupId; 2] = [GROUP, GroupId(0x11)];

/// Long enough for anything that is going to happen to have happened.
pub const A_LONG_TIME: Duration = Duration::from_secs(20);

pub struct Cluster {
    pub sim: Sim,
    pub machines: [Machine; 5],
    pub witnesses: [Rc<RefCell<Witness>>; 2],
    pub plans: [RefCell<Plan>; 2],
    pub founding: Cell<Founding>,
    /// An entry that restarted replicas are told was committed.
    pub committed: Cell<Option<(base::Term, u64)>>,
    /// Whether restarted replicas wait for such word, which never comes.
    pub awaits_word: Cell<bool>,
    pub register: Rc<RefCell<Register>>,
    /// Whether nodes that start from now on take detours.
    pub has_relays: Cell<bool>,
    settings: Settings,
    boots: [RefCell<Option<Boot>>; 5],
    commands_made: Cell<u64>,
}

#[derive(Default)]
pub struct Register {
    pub entries: BTreeMap<GroupId, Option<Candidacy>>,
    pub is_read_only: bool,
    /// Writes never end, though readers see them.
    pub lacks_a_keeper: bool,
    pub is_silent: bool,
}

struct Boot {
    replicas: Replicas,
    windows: [Rc<RefCell<Window>>; 2],
}

/// Bounds so small that a few dozen commands reach them all.
pub fn tiny() -> Settings {
    Settings {
        demote_after: Duration::from_secs(2),
        max_entry_bytes: 200,
        lazy_delay: Settings::default().lazy_delay,
        max_unapplied_bytes: 2000,
        apply_bytes_per_turn: 300,
        cache_bytes: 500,
        flush_every_bytes: 1000,
        log_tail_bytes: 1500,
        max_log_tail_growth: 32,
        max_kept_entries: 1000,
        snapshot_chunk_bytes: 400,
        copy_bytes_per_second: 1 << 20,
    }
}

/// Runs `story` on a few seeds, each time from a settled cluster that has committed something.
pub fn tell(settings: &Settings, story: impl AsyncFn(&Cluster)) {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, settings.clone());
        cluster.sim.run(async {
            cluster.found().await;
            story(&cluster).await;
        });
    }
}

async fn run_errands(host: base::Host, replicas: Replicas, register: Rc<RefCell<Register>>) {
    loop {
        for errand in replicas.commons().errands().unfinished().await {
            let register = &mut *register.borrow_mut();
            if !register.is_silent && (errand.candidacy.is_none() || !register.is_read_only) {
                let entry = register.entries.entry(errand.group).or_default();
                *entry = errand.candidacy.max(*entry);
                if errand.candidacy.is_none() || !register.lacks_a_keeper {
                    errand.finish(*entry);
                }
            }
        }
        host.sleep(Duration::from_millis(20)).await;
    }
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u32 + 1)
}

impl Cluster {
    pub fn new(seed: u64, settings: Settings) -> Self {
        let sim = Sim::new(seed);
        Self {
            machines: ["a", "b", "c", "d", "e"].map(|name| sim.machine(name)),
            sim,
            witnesses: Default::default(),
            plans: [[A, B, C], [B, C, A]].map(|members| Plan::first(&members).into()),
            founding: Cell::new(Founding::Allowed),
            committed: Cell::default(),
            awaits_word: Cell::default(),
            register: Rc::default(),
            has_relays: Cell::default(),
            settings,
            boots: Default::default(),
            commands_made: Cell::new(0),
        }
    }

    pub async fn found(&self) {
        self.restart_all();
        self.settle().await;
        self.founding.set(Founding::Over);
    }

    pub async fn found_with_five(&self) {
        for plan in &self.plans {
            plan.replace_with(|three| Plan::first(&[&three.members[..], &[D, E]].concat()));
        }
        self.restart(D);
        self.restart(E);
        self.found().await;
    }

    /// Starts a node, after crashing it if it is up.
    pub fn restart(&self, node: usize) {
        let machine = &self.machines[node];
        machine.restart();
        let (host, settings) = (machine.host(), self.settings.clone());
        let links = Links::new(&host);
        let server = Server::listen(&links, &machine.address()).unwrap();
        let replicas = Replicas::start(&host, id(node), machine.disk(), &links, &server, settings);
        if self.has_relays.get() {
            let others = NODES.into_iter().filter(|it| *it != node);
            let relays = Vec::from_iter(others.map(|it| self.machines[it].address()));
            links.set_relays(move |_| relays.clone());
        }
        host.spawn(run_errands(
            host.clone(),
            replicas.clone(),
            self.register.clone(),
        ));
        let windows = Default::default();
        self.boots[node].replace(Some(Boot { replicas, windows }));
        for (place, plan) in self.plans.iter().enumerate() {
            self.follow(node, place, &plan.borrow());
        }
    }

    /// Has a node do what `plan` asks of it, for the group at `place` in [`GROUPS`].
    pub fn follow(&self, node: usize, place: usize, plan: &Plan) {
        let (replicas, group) = (self.replicas(node), GROUPS[place]);
        if !plan.holders.contains(&node) {
            if replicas.held().contains(&group) {
                replicas.discard(group, plan.version);
            }
            return;
        }
        let spec = GroupSpec {
            id: group,
            replica_set: self.replica_set(plan.reached, &plan.holders),
            founding: self.founding.get(),
            committed: self.committed.get(),
            awaits_word: self.awaits_word.get(),
        };
        let toy = Toy {
            group,
            witness: self.witnesses[place].clone(),
            window: self.window(node, place),
            unsaved: Vec::new(),
        };
        replicas.open(spec, Box::new(toy));
        replicas.aim(group, self.replica_set(plan.version, &plan.members));
    }

    pub fn follow_plans(&self) {
        for node in self.nodes_up() {
            for (place, plan) in self.plans.iter().enumerate() {
                self.follow(node, place, &plan.borrow());
            }
        }
    }

    /// Whether any replica says that the group has reached its plan's latest replica set.
    pub fn is_plan_reached(&self, place: usize) -> bool {
        let goal = (GROUPS[place], self.plans[place].borrow().version);
        let mut statuses = self.nodes_up().flat_map(|it| self.replicas(it).statuses());
        statuses.any(|status| (status.group, status.replica_set) == goal)
    }

    pub fn nodes_up(&self) -> impl Iterator<Item = usize> {
        (ALL_NODES.into_iter()).filter(|&node| self.machines[node].is_up())
    }

    fn replica_set(&self, version: u64, nodes: &[usize]) -> ReplicaSet {
        let members = nodes.iter().map(|&node| Member {
            node: id(node),
            address: self.machines[node].address(),
        });
        let members = members.collect();
        ReplicaSet { version, members }
    }

    pub fn restart_all(&self) {
        self.machines.iter().for_each(Machine::crash);
        let has_run = |&node: &usize| NODES.contains(&node) || self.boots[node].borrow().is_some();
        (ALL_NODES.into_iter().filter(has_run)).for_each(|node| self.restart(node));
    }

    pub fn copy_disk(&self, node: usize) -> DiskImage {
        self.machines[node].drive().copy()
    }

    pub fn restart_from(&self, node: usize, image: &DiskImage) {
        self.machines[node].cut_power();
        self.machines[node].drive().restore(image);
        self.restart(node);
    }

    pub fn restart_empty(&self, node: usize) {
        self.restart_from(node, &DiskImage::default());
    }

    /// Leaves the node down, with its log and an empty store.
    pub async fn lose_store(&self, node: usize) {
        let machine = &self.machines[node];
        machine.restart();
        let mut batch = Batch::default();
        for group in GROUPS {
            for space in Space::ALL {
                batch.clear_space(group, space);
            }
        }
        let store = machine.disk().store;
        store.write(&batch).unwrap();
        machine.run(store.flush()).await.unwrap();
        machine.crash();
    }

    pub fn isolate(&self, node: usize) {
        let network = self.sim.network();
        network.isolate(&self.machines[node], &self.machines);
    }

    pub fn replicas(&self, node: usize) -> Replicas {
        self.boots[node].borrow().as_ref().unwrap().replicas.clone()
    }

    pub fn status(&self, node: usize) -> ReplicaStatus {
        self.replicas(node).statuses().remove(0)
    }

    pub fn is_recovered(&self, node: usize) -> bool {
        let is_over = |status: &ReplicaStatus| status.waiting.is_none();
        self.machines[node].is_up() && self.replicas(node).statuses().iter().all(is_over)
    }

    pub fn window(&self, node: usize, place: usize) -> Rc<RefCell<Window>> {
        self.boots[node].borrow().as_ref().unwrap().windows[place].clone()
    }

    /// The leadership that `node` believes it has, of the group at `place` in [`GROUPS`].
    pub fn leadership(&self, node: usize, place: usize) -> Option<Leadership> {
        let window = (self.machines[node].is_up()).then(|| self.window(node, place))?;
        window.borrow().leadership.clone()
    }

    pub async fn leadership_of(&self, node: usize) -> Leadership {
        self.sim.wait_for(|| self.leadership(node, 0)).await
    }

    /// A command unlike any other.
    pub fn command(&self) -> Vec<u8> {
        self.commands_made.update(|count| count + 1);
        let mut command = self.commands_made.get().to_be_bytes().to_vec();
        command.resize(8 + self.sim.random().below(40), b'.');
        command
    }

    pub fn propose(&self, on: &Leadership) -> impl Future<Output = Result<(), Deposed>> + use<> {
        on.propose(self.command())
    }

    /// Commits `count` commands, one after another, through whichever of `nodes` leads.
    pub async fn commit_among(&self, nodes: &[usize], count: usize) {
        for _ in 0..count {
            self.commit_in(0, nodes).await;
        }
    }

    pub async fn commit(&self, count: usize) {
        self.commit_among(&NODES, count).await;
    }

    pub async fn commit_in(&self, place: usize, nodes: &[usize]) {
        loop {
            // One that is handing over refuses at once, so to ask it again would let no time pass.
            let current =
                |&node: &usize| self.leadership(node, place).filter(Leadership::is_current);
            let leader = || nodes.iter().find_map(current);
            if self.propose(&self.sim.wait_for(leader).await).await.is_ok() {
                return;
            }
        }
    }

    pub async fn wait_until_waiting(&self, node: usize, wait: Wait) {
        let is_waiting = || self.status(node).waiting.as_ref() == Some(&wait);
        self.sim.wait_until(is_waiting).await;
    }

    /// Lets a long time pass, and checks that none of `nodes` has been elected in it.
    pub async fn assert_no_leader_among(&self, nodes: &[usize]) {
        let terms_led = self.witnesses[0].borrow().terms_led.len();
        self.sim.sleep(A_LONG_TIME).await;
        assert_eq!(self.witnesses[0].borrow().terms_led.len(), terms_led);
        for &node in nodes {
            assert_ne!(self.status(node).role, Role::Leader);
        }
    }

    /// Mends the network, and demands that each group gets where its plan says, the preferred
    /// member leads, a command commits, every member's store comes to hold every command that was
    /// ever applied, and no other holds anything.
    pub async fn settle(&self) {
        self.sim.network().heal();
        self.follow_plans();
        for (place, plan) in self.plans.iter().enumerate() {
            if !plan.borrow().is_reached() {
                self.sim.wait_until(|| self.is_plan_reached(place)).await;
                plan.borrow_mut().note_reached();
                self.follow_plans();
            }
        }
        for (place, group) in GROUPS.into_iter().enumerate() {
            let members = self.plans[place].borrow().members.clone();
            self.commit_in(place, &members[..1]).await;
            let witness = &self.witnesses[place];
            for node in self.nodes_up().filter(|node| !members.contains(node)) {
                let drive = self.machines[node].drive();
                let is_empty = || toy::contents(&*drive.inspect(), group).unwrap() == (vec![], 0);
                let is_held = || self.machines[node].disk().log.groups().contains(&group);
                self.sim.wait_until(|| is_empty() && !is_held()).await;
            }
            for node in members {
                let window = self.window(node, place);
                let has_all = || window.borrow().length == witness.borrow().commands.len();
                let stored = || toy::contents(&*self.machines[node].drive().inspect(), group);
                let has_saved = || stored().unwrap().1 == window.borrow().length;
                self.sim
                    .wait_until(|| has_all() && self.is_recovered(node) && has_saved())
                    .await;
                let (commands, _) = stored().unwrap();
                assert!(commands == witness.borrow().commands, "a store differs");
            }
        }
    }

    /// How many of the group's entries are on a node's disk.
    pub fn log_length(&self, node: usize) -> u64 {
        let found = self.machines[node].disk().log.recover(GROUP).unwrap();
        found.indexes.end - found.indexes.start
    }

    pub fn slow_disk(&self, node: usize, latency: Duration) {
        self.machines[node].drive().set_latency(latency..=latency);
    }

    pub async fn is_slower_than<F: Future>(&self, span: Duration, work: F) -> bool {
        self.sim.host().timeout(span, work).await.is_err()
    }
}
