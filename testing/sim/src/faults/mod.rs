//! Chooses what goes wrong, to whom and when.
//!
//! Faults overlap, so each takes things as it finds them, and may be ended early by another.

mod ambushes;
mod carriers;
mod churn;
mod disks;
mod founding;
mod grey;
mod outages;
mod splits;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, Term};
use clap::ValueEnum;
use futures_util::future::{join, join_all};
use node::Role;
use simhost::{DiskImage, Random};

pub use self::founding::trouble_founding;
use crate::cluster::{Cluster, Member};
use crate::workload::Clients;

/// The longest wait for a bad moment to come.
const MAX_AMBUSH: Duration = Duration::from_millis(1500);
/// About how long a burst of transactions is in flight.
const BURST_MS: u64 = 20;
const LONGEST_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Crash,
    /// A node is stopped gently, and hands over what it leads. Its successor may then fail.
    Terminate,
    Freeze,
    Isolate,
    CrashAll,
    Split,
    CutOneWay,
    /// A leader is cut off from its group, but some coordinators still reach it.
    Depose,
    /// A coordinator's requests are carried out, but it hears no answers.
    Maroon,
    BadNetwork,
    /// A group's clocks race on a bad network, so that elections trip over each other.
    Frenzy,
    StepClock,
    DriftClock,
    SlowDisk,
    BreakDisk,
    /// A disk fills, so that the balancer takes copies off it, until its node halts.
    FillDisk,
    /// A scrub finds damage, and the node replaces those copies.
    RotStore,
    /// A disk is wiped, torn or replaced by an old copy.
    LoseData,
    /// The same, just after a commit whose only other holder is then cut off.
    LoseLastCopy,
    /// The same, for a leader, as its slow followers lose power.
    LoseLeaderInBlackout,
    /// The same, with messages from before the loss arriving after it.
    Haunt,
    /// A replica falls behind, and crashes while it is being sent a snapshot.
    InterruptSnapshot,
    /// Two replicas crash, and an operator vouches, truthfully, for the one that comes back.
    Vouch,
    /// An oracle is replaced, and one of the oracles fails meanwhile.
    ReplaceOracle,
    /// A shard is split, and either side is held up, crashed or deposed at one of the steps.
    HarrySplit,
    /// A split stalls until rows that it has copied are deleted and collected, and then starts afresh.
    RestartSplit,
    /// The map calls a split off, while the parent hears nothing of that and goes on.
    CallOffSplit,
    /// One link is cut, one way or both.
    CutLink,
    /// A data node reaches all but the oracles.
    CutOffFromOracles,
    /// One machine's network, processor or disk is slow, for long enough that its leads move.
    SlowMachine,
    /// One coordinator's prepares arrive late, and a leader may crash before they do.
    DelayPrepares,
    /// One coordinator's requests arrive again long afterwards, and a leader may then hand over or crash.
    RepeatRequests,
    /// A snapshot is given up half way, and its sender compacts before it sends another.
    ResendSnapshot,
    /// A leader dies at some step of a move, which is then called off behind its back.
    CallOffMove,
    /// The power fails while shards move, move back or split, or as an oracle is replaced. One machine
    /// stays off, and an operator vouches.
    Blackout,
    /// Requests that were sent before or during a split arrive again after it.
    RepeatAcrossSplit,
    /// No directory hears which transactions are open, so changes of schema wait for few of them.
    LoseAttendance,
    /// An oracle and a data node stay down while others restart, and no operator helps.
    LoseZone,
    /// A node that relays for every coordinator crashes, freezes, or is cut off from some or all.
    LoseRelay,
    /// A shard's leader goes before it has logged its carried commits, and its successors as they catch up.
    LoseCarriers,
    /// Two of three disks are lost, and a recovery is forced. It has a run of its own.
    Disaster,
}

impl Fault {
    /// These take many steps, and need a cluster that is set up for them. So each has a run to itself.
    pub const AMBUSHES: [Self; 5] = [
        Self::ResendSnapshot,
        Self::CallOffMove,
        Self::Blackout,
        Self::LoseZone,
        Self::Disaster,
    ];
}

/// Which faults a run has.
#[derive(Clone, Debug)]
pub struct Faults {
    pub kinds: Vec<Fault>,
    pub targets: Targets,
    /// How many may be under way at once.
    pub overlap: usize,
    /// The longest that one lingers. Short ones leave time for many.
    pub longest_ms: u64,
    /// Whether nodes also fail while the cluster is being founded.
    pub at_founding: bool,
    /// Whether, after the rest, an oracle and a data node fail and the others must go on without them.
    pub lasting: bool,
    /// Whether, failing that, links are cut for good, and every coordinator must go on regardless.
    pub lasting_cut: bool,
    /// Whether an operator keeps splitting shards meanwhile.
    pub splitting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Targets {
    /// Every coordinator but the first, through which reads must then never stall.
    OtherCoordinators,
    Everything,
}

impl Faults {
    /// A few kinds at a time, since a run with all of them gives none the room to do its worst.
    pub fn draw(random: &Random) -> Self {
        use Fault::*;
        let overlap = random.pick(&[1, 1, 2, 2, 3, 5]);
        let (targets, mut kinds) = match random.chance(0.12) {
            true => (Targets::OtherCoordinators, vec![Crash, Freeze, Isolate]),
            false => (Targets::Everything, Fault::value_variants().to_vec()),
        };
        // The scenario adds these where they suit its cluster.
        kinds.retain(|it| !matches!(it, LoseRelay | RestartSplit | CallOffSplit | LoseCarriers));
        kinds.retain(|it| !Fault::AMBUSHES.contains(it));
        random.shuffle(&mut kinds);
        kinds.truncate(random.pick(&[1, 2, 2, 3, 4, 6, kinds.len()]));
        Self {
            kinds,
            targets,
            overlap,
            longest_ms: random.pick(&[200, 1500, LONGEST_MS, LONGEST_MS]),
            at_founding: targets == Targets::Everything && random.chance(0.15),
            lasting: targets == Targets::Everything && random.chance(0.25),
            lasting_cut: targets == Targets::Everything && random.chance(0.4),
            splitting: targets == Targets::Everything && random.chance(0.4),
        }
    }

    /// One kind, again and again.
    pub fn only(kind: Fault) -> Self {
        Self {
            kinds: vec![kind],
            targets: Targets::Everything,
            overlap: 1,
            longest_ms: 4000,
            at_founding: false,
            lasting: false,
            lasting_cut: false,
            splitting: false,
        }
    }
}

pub struct Saboteur {
    faults: Faults,
    cluster: Cluster,
    clients: Rc<Clients>,
    host: Host,
    random: Random,
    /// The members that have lost data, and have yet to catch up.
    bereaved: RefCell<Vec<Member>>,
    /// How many operators are vouching. No disk is swapped under their eyes.
    vouching: Cell<usize>,
    /// The nodes whose drains have been asked for, and are not known to be called off.
    drains: RefCell<BTreeSet<String>>,
    /// An earlier copy of each member's disk, by its name.
    old_disks: RefCell<BTreeMap<String, DiskImage>>,
}

impl Saboteur {
    pub fn new(cluster: &Cluster, clients: &Rc<Clients>, faults: Faults, random: Random) -> Self {
        let copy = |member: &Member| (member.name().to_owned(), member.drive().copy());
        Self {
            faults,
            cluster: cluster.clone(),
            clients: clients.clone(),
            host: cluster.host(),
            random,
            bereaved: RefCell::default(),
            vouching: Cell::default(),
            drains: RefCell::default(),
            old_disks: RefCell::new(
                cluster
                    .members()
                    .chain(cluster.all_oracles())
                    .chain(&*cluster.data_nodes)
                    .map(copy)
                    .collect(),
            ),
        }
    }

    /// Strikes again and again. Dropping this leaves the faults under way for the caller to heal.
    pub async fn rampage(&self) {
        let strike_for_ever = |_| async {
            loop {
                _ = self.host.timeout(MAX_AMBUSH, self.bad_moment()).await;
                let fault = self.random.pick(&self.faults.kinds);
                tracing::info!("fault: {fault:?}");
                self.strike(fault).await;
                let rest_ms = self.random.pick(&[0, 0, 300, 1500]);
                self.idle(rest_ms.min(self.faults.longest_ms)).await;
            }
        };
        let splits = async {
            if self.faults.splitting {
                self.keep_splitting().await;
            }
        };
        let strikes = join(
            join_all((0..self.faults.overlap).map(strike_for_ever)),
            splits,
        );
        let is_ambush = (self.faults.kinds.iter()).any(|it| Fault::AMBUSHES.contains(it));
        match self.cluster.is_balanced() && !is_ambush {
            true => drop(join(strikes, self.churn()).await),
            false => drop(strikes.await),
        }
    }

    async fn strike(&self, fault: Fault) {
        match fault {
            Fault::Crash => self.crash(&[self.victim()]).await,
            Fault::Terminate => self.terminate().await,
            Fault::Freeze => self.freeze().await,
            Fault::Isolate => self.isolate().await,
            Fault::CrashAll => self.crash_all().await,
            Fault::Split => self.split().await,
            Fault::CutOneWay => self.cut_one_way().await,
            Fault::Depose => self.depose().await,
            Fault::Maroon => self.maroon().await,
            Fault::BadNetwork => self.spoil_network().await,
            Fault::Frenzy => self.frenzy().await,
            Fault::StepClock => self.step_clock(&self.victim()),
            Fault::DriftClock => self.drift_clock().await,
            Fault::SlowDisk => self.slow_disk().await,
            Fault::BreakDisk => self.break_disk().await,
            Fault::FillDisk => self.fill_disk().await,
            Fault::RotStore => self.rot_store().await,
            Fault::LoseData => self.lose_data().await,
            Fault::LoseLastCopy => self.lose_last_copy().await,
            Fault::LoseLeaderInBlackout => self.lose_leader_in_blackout().await,
            Fault::Haunt => self.haunt().await,
            Fault::InterruptSnapshot => self.interrupt_snapshot().await,
            Fault::Vouch => self.vouch().await,
            Fault::ReplaceOracle => self.replace_oracle().await,
            Fault::HarrySplit => self.harry_split().await,
            Fault::RestartSplit => self.restart_split().await,
            Fault::CallOffSplit => self.call_off_split().await,
            Fault::LoseRelay => self.lose_relay().await,
            Fault::LoseCarriers => self.lose_carriers().await,
            Fault::CutLink => self.cut_link().await,
            Fault::CutOffFromOracles => self.cut_off_from_oracles().await,
            Fault::SlowMachine => self.slow_machine().await,
            Fault::RepeatRequests => self.repeat_requests().await,
            Fault::RepeatAcrossSplit => self.repeat_across_split().await,
            Fault::LoseAttendance => self.lose_attendance().await,
            Fault::DelayPrepares => self.delay_prepares().await,
            Fault::ResendSnapshot => self.resend_snapshot().await,
            Fault::CallOffMove => self.call_off_move().await,
            Fault::Disaster => unreachable!("a disaster has no saboteur"),
            Fault::LoseZone => self.lose_zone().await,
            Fault::Blackout => self.black_out().await,
        }
    }

    async fn bad_moment(&self) {
        match self.random.below(8) {
            0 | 1 => self.clients.next_commit().await,
            2 => self.next_election().await,
            // Often just after the last fault's restart.
            3 => self.idle(self.random.pick(&[2, 30])).await,
            _ => self.mid_burst().await,
        }
    }

    async fn mid_burst(&self) {
        self.clients.next_burst().await;
        self.idle(BURST_MS).await;
    }

    async fn some_commits(&self, most: u64) {
        for _ in 0..self.random.within(1..=most) {
            _ = (self.host.timeout(MAX_AMBUSH, self.clients.next_commit())).await;
        }
    }

    async fn next_election(&self) {
        let terms = || -> Vec<Term> {
            let replicas = self.cluster.members().flat_map(Member::replicas);
            let leaders = replicas.filter(|it| it.role == multiraft::Role::Leader);
            leaders.map(|leader| leader.term).collect()
        };
        let mut before = terms();
        loop {
            self.idle(40).await;
            let now = terms();
            if now != before && now.len() >= before.len() {
                return;
            }
            before = now;
        }
    }

    /// Waits for up to that many milliseconds.
    async fn idle(&self, most_ms: u64) {
        let span = Duration::ZERO..=Duration::from_millis(most_ms);
        self.host.sleep(self.random.span(span)).await;
    }

    /// Lets a fault last: for a blink, for about an election, or beyond every caller's timeout.
    async fn linger(&self) {
        let most_ms = [10, 300, 1000, 2000, 2000, 3000, 4000, LONGEST_MS];
        let most_ms = self.random.pick(&most_ms);
        self.idle(most_ms.min(self.faults.longest_ms)).await;
    }

    /// How many members of `role` the cluster promises to survive the loss of.
    fn tolerance(&self, role: Role) -> usize {
        match role {
            Role::Data => self.cluster.map().copies() / 2,
            Role::Oracle | Role::Coordinator => 1,
        }
    }

    fn victim(&self) -> Member {
        let cluster = &self.cluster;
        match (self.faults.targets, self.random.below(6)) {
            (Targets::OtherCoordinators, _) => self.random.pick(&cluster.coordinators[1..]),
            (_, 0) => self.random.pick(&cluster.coordinators),
            _ => self.holder(),
        }
    }

    /// A member with a disk: as often as not, a leader.
    fn holder(&self) -> Member {
        let group = self.group();
        let leader = self.cluster.leader(group);
        let leader = leader.filter(|_| self.random.chance(0.5));
        leader.unwrap_or_else(|| self.random.pick(&self.cluster.holders(group)))
    }

    /// Some group's replicas: its leader, if it has one, and then the others in any order.
    fn trio(&self) -> (GroupId, [Member; 3]) {
        self.trio_of(self.group())
    }

    fn trio_of(&self, group: GroupId) -> (GroupId, [Member; 3]) {
        let (mut holders, leader) = (self.cluster.holders(group), self.cluster.leader(group));
        self.random.shuffle(&mut holders);
        holders.sort_by_key(|it| {
            leader
                .as_ref()
                .is_none_or(|leader| leader.name() != it.name())
        });
        (group, [0, 1, 2].map(|place| holders[place].clone()))
    }

    fn group(&self) -> GroupId {
        match self.random.below(16) {
            0 => GroupId::MAP,
            1..=4 => GroupId::ORACLE,
            _ => self
                .random
                .pick(&Vec::from_iter(self.cluster.groups().skip(2))),
        }
    }
}
