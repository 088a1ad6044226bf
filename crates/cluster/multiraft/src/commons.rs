//! What all of a node's groups share, on whichever of its threads they run.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use base::{GroupId, Host, NodeId};
use rpc::{Links, Server};
use storage::Log;

use crate::health::Health;
use crate::permits::Permits;
use crate::register::Errands;
use crate::throttle::Throttle;
use crate::{Member, ReplicaStatus, Settings, Sickness, Site};

/// A node has one health and one rate of copying.
pub struct Commons {
    pub(crate) throttle: Throttle,
    pub(crate) sending: Permits,
    pub(crate) receiving: Permits,
    /// Whether the log has been written since health was last sampled. An idle disk is left idle.
    pub(crate) has_logged: Flag,
    /// Whether this node has led the oracle since then. That is work, but logs little.
    pub(crate) has_led_oracle: Flag,
    errands: Errands,
    sites: Mutex<Sites>,
    is_cut_off: AtomicBool,
    is_damaged: AtomicBool,
    is_out_of_room: AtomicBool,
    catch_up_bytes: AtomicU64,
    log_tail_bytes: AtomicU64,
    is_slow: AtomicBool,
    slowness: Mutex<Option<Sickness>>,
    boards: Mutex<Vec<Arc<Mutex<Board>>>>,
}

/// Where this node and its peers are.
#[derive(Default)]
struct Sites {
    own: Site,
    by_node: BTreeMap<NodeId, Site>,
}

/// What one thread shows the others of its groups, as of its last turn.
#[derive(Default)]
pub(crate) struct Board {
    pub statuses: BTreeMap<GroupId, ReplicaStatus>,
    /// As of its last tick.
    pub neighbours: Vec<Member>,
}

/// Raised often and taken seldom, so it is written only when it changes.
#[derive(Default)]
pub(crate) struct Flag(AtomicBool);

impl Flag {
    pub fn raise(&self) {
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
        }
    }

    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

impl Commons {
    /// Starts watching the node's health, on this thread.
    pub fn start(
        host: &Host,
        links: &Links,
        server: &Server,
        log: Rc<dyn Log>,
        settings: &Settings,
    ) -> Arc<Self> {
        let commons = Arc::new(Self {
            throttle: Throttle::new(settings.copy_bytes_per_second),
            sending: Permits::default(),
            receiving: Permits::default(),
            has_logged: Flag::default(),
            has_led_oracle: Flag::default(),
            errands: Errands::default(),
            sites: Mutex::default(),
            is_cut_off: AtomicBool::default(),
            is_damaged: AtomicBool::default(),
            is_out_of_room: AtomicBool::default(),
            catch_up_bytes: u64::MAX.into(),
            log_tail_bytes: AtomicU64::default(),
            is_slow: AtomicBool::default(),
            slowness: Mutex::default(),
            boards: Mutex::default(),
        });
        host.spawn(Health::serve(host, links, server, log, commons.clone()).watch());
        commons
    }

    /// What the groups want of the register of reinstatements. The node must see to these.
    pub fn errands(&self) -> &Errands {
        &self.errands
    }

    /// Says whether this node lacks a direct link to the oracles, which its leaders depend on.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        if self.is_cut_off.swap(is_cut_off, Relaxed) != is_cut_off && is_cut_off {
            base::rare!("replica: a node finds itself cut off from the oracles");
            tracing::warn!("this node {}", Sickness::CutOff);
        }
    }

    /// Says which nodes may fail together, so that a move never puts more voters there than it will leave.
    /// This node is the one that is called `own`.
    pub fn set_sites(&self, own: NodeId, by_node: BTreeMap<NodeId, Site>) {
        let own = by_node.get(&own).copied().unwrap_or_default();
        *lock(&self.sites) = Sites { own, by_node };
    }

    pub(crate) fn site(&self, node: NodeId) -> Site {
        lock(&self.sites)
            .by_node
            .get(&node)
            .copied()
            .unwrap_or_default()
    }

    /// Whether `node` is in another region, so that a long round trip to it is nobody's fault.
    pub(crate) fn is_distant(&self, node: NodeId) -> bool {
        let sites = lock(&self.sites);
        (sites.by_node.get(&node)).is_some_and(|it| !it.shares_a_region_with(sites.own))
    }

    /// Says whether its store has damage, which a leader's reads could meet.
    pub fn set_damaged(&self, is_damaged: bool) {
        self.is_damaged.store(is_damaged, Relaxed);
    }

    /// Says whether its replicas should take no more entries, and avoid leading, so that its disk does not fill.
    pub fn set_out_of_room(&self, is_out: bool) {
        match (self.is_out_of_room.swap(is_out, Relaxed), is_out) {
            (false, true) => {
                tracing::warn!("the disk is all but full, so this node's replicas wait for room")
            }
            (true, false) => tracing::info!("this node's replicas take entries again"),
            _ => {}
        }
    }

    pub(crate) fn is_out_of_room(&self) -> bool {
        self.is_out_of_room.load(Relaxed)
    }

    /// Says how many bytes of entries its replicas that are behind may take, until it is next called.
    pub fn allow_catching_up(&self, bytes: u64) {
        self.catch_up_bytes.store(bytes, Relaxed);
    }

    /// Takes `bytes` from that allowance, if so many are left.
    pub(crate) fn may_catch_up_by(&self, bytes: u64) -> bool {
        let take = |left: u64| left.checked_sub(bytes);
        (self.catch_up_bytes.fetch_update(Relaxed, Relaxed, take)).is_ok()
    }

    /// Says how much log each group may keep for a member that is away, if the disk has room.
    pub fn allow_log_tails(&self, bytes: u64) {
        self.log_tail_bytes.store(bytes, Relaxed);
    }

    pub(crate) fn allowed_log_tail_bytes(&self) -> usize {
        self.log_tail_bytes.load(Relaxed) as usize
    }

    /// Why this node avoids leading, if it does.
    pub fn sickness(&self) -> Option<Sickness> {
        match self.is_cut_off.load(Relaxed) {
            true => Some(Sickness::CutOff),
            false if self.is_damaged.load(Relaxed) => Some(Sickness::Damaged),
            false => *lock(&self.slowness),
        }
    }

    /// One for each open group, in order of id, as its thread's last turn left it.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        let boards = lock(&self.boards);
        let all = BTreeMap::from_iter(boards.iter().flat_map(|it| lock(it).statuses.clone()));
        all.into_values().collect()
    }

    pub(crate) fn is_sick(&self) -> bool {
        self.is_cut_off.load(Relaxed)
            || self.is_slow.load(Relaxed)
            || self.is_damaged.load(Relaxed)
            || self.is_out_of_room()
    }

    pub(crate) fn set_slowness(&self, slowness: Option<Sickness>) {
        self.is_slow.store(slowness.is_some(), Relaxed);
        *lock(&self.slowness) = slowness;
    }

    pub(crate) fn add_board(&self) -> Arc<Mutex<Board>> {
        let board = Arc::<Mutex<_>>::default();
        lock(&self.boards).push(board.clone());
        board
    }

    /// The other members of this node's groups, each once.
    pub(crate) fn neighbours(&self) -> Vec<Member> {
        each_once(
            lock(&self.boards)
                .iter()
                .flat_map(|it| lock(it).neighbours.clone()),
        )
    }
}

pub(crate) fn each_once(members: impl Iterator<Item = Member>) -> Vec<Member> {
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|member| member.node);
    members.dedup_by_key(|member| member.node);
    members
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}
