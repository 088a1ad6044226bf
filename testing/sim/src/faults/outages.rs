//! Faults of processes, the network and clocks.

use std::time::Duration;

use futures_util::future::join;
use rpc::{Label, Method};
use simhost::{Conditions, Fate};

use super::{BURST_MS, MAX_AMBUSH, Saboteur};
use crate::cluster::Member;

const HOUR: Duration = Duration::from_secs(3600);
/// How many short delays of prepares follow one another. Together they span several bursts.
const MAX_DELAYS: u64 = 200;

impl Saboteur {
    pub(super) fn kill(&self, member: &Member) {
        match self.random.chance(0.5) {
            true => member.crash(),
            false => member.cut_power(),
        }
    }

    pub(super) async fn crash(&self, members: &[Member]) {
        members.iter().for_each(|member| self.kill(member));
        self.linger().await;
        for member in members {
            member.revive();
            self.idle(20).await;
        }
    }

    pub(super) async fn terminate(&self) {
        let group = self.group();
        let leader = self
            .cluster
            .leader(group)
            .filter(|_| self.random.chance(0.8));
        let victim = leader.unwrap_or_else(|| self.victim());
        let stop = async {
            victim.terminate(&self.host).await;
            self.idle(100).await;
            victim.revive();
        };
        let holder = self.random.pick(&self.cluster.holders(group));
        let mishap = async {
            match self.random.below(10) {
                0 => {
                    self.cluster.isolate(&holder);
                    self.heal_later().await;
                }
                1 => {
                    self.idle(self.random.pick(&[3, 30])).await;
                    self.crash(&[holder]).await;
                }
                2 => {
                    self.idle(300).await;
                    self.crash(&Vec::from_iter(self.cluster.leader(group)))
                        .await;
                }
                3..=5 => self.delay_requests(&victim).await,
                _ => {}
            }
        };
        join(mishap, async {
            self.idle(BURST_MS / 2).await;
            stop.await;
        })
        .await;
    }

    /// What one coordinator sends to `victim` now gets through only after it has handed over.
    async fn delay_requests(&self, victim: &Member) {
        let coordinator = self.random.pick(&self.cluster.coordinators);
        self.cluster.network.cut_one_way(&coordinator, victim);
        self.idle(200).await;
        self.cluster.network.heal();
    }

    pub(super) async fn crash_all(&self) {
        let mut members = match self.random.below(3) {
            0 => self.cluster.holders(self.group()),
            _ => self.cluster.members().cloned().collect(),
        };
        if self.random.chance(0.5) {
            (members.iter()).for_each(|member| member.set_wall_clock_back(HOUR));
        }
        self.random.shuffle(&mut members);
        self.crash(&members).await;
    }

    pub(super) async fn freeze(&self) {
        let victim = self.victim();
        victim.pause();
        self.linger().await;
        victim.resume();
    }

    pub(super) async fn isolate(&self) {
        self.cluster.isolate(&self.victim());
        self.heal_later().await;
    }

    pub(super) async fn split(&self) {
        let members = self.cluster.members();
        let (left, right): (Vec<_>, Vec<_>) = members.partition(|_| self.random.chance(0.35));
        for member in left {
            (self.cluster.network).isolate(member, right.iter().map(|it| &***it));
        }
        self.heal_later().await;
    }

    pub(super) async fn cut_one_way(&self) {
        let (victim, is_deaf) = (self.victim(), self.random.chance(0.5));
        for other in self.cluster.members().filter(|_| self.random.chance(0.7)) {
            let (from, to) = match is_deaf {
                true => (other, &victim),
                false => (&victim, other),
            };
            self.cluster.network.cut_one_way(from, to);
        }
        self.heal_later().await;
    }

    /// With its clock stopped too, the leader never learns that it has been replaced.
    pub(super) async fn depose(&self) {
        let group = self.group();
        let Some(leader) = self.cluster.leader(group) else {
            return;
        };
        let loyal = self.random.pick(&self.cluster.coordinators);
        let holders = self.cluster.holders(group);
        let others = holders.iter().chain(&*self.cluster.coordinators);
        let others = others.filter(|other| other.name() != loyal.name());
        (self.cluster.network).isolate(&leader, others.map(|it| &**it));
        leader.set_clock_rate(self.random.pick(&[0, 0, 100]));
        self.idle(1500).await;
        self.heal_later().await;
        leader.set_clock_rate(100);
    }

    /// A coordinator stops hearing from some shards, or from the oracles, in the middle of its commits.
    /// Its clock races,
    /// so that its timeout runs out within the run. Half of the time, no detour brings it the answers.
    pub(super) async fn maroon(&self) {
        let victim = self.random.pick(&self.cluster.coordinators);
        self.mid_burst().await;
        let mut unheard = self.cluster.data_nodes.to_vec();
        unheard.retain(|_| self.random.chance(0.5));
        if self.random.chance(0.5) {
            unheard = self.cluster.living_oracles().cloned().collect();
        }
        for node in &unheard {
            self.cluster.network.cut_one_way(node, &victim);
        }
        let has_no_detour = self.random.chance(0.5);
        if has_no_detour {
            self.cluster.forbid_detours_to(&victim);
        }
        victim.set_clock_rate(2000);
        self.idle(1500).await;
        victim.set_clock_rate(100);
        self.cluster.network.heal();
        if has_no_detour {
            self.cluster.network.release();
        }
    }

    /// One coordinator's prepares arrive late, so that others act between its last statements and
    /// its prepares. The last of them may have to wait until a leader has been replaced.
    pub(super) async fn delay_prepares(&self) {
        let victim = self.random.pick(&self.cluster.coordinators);
        for _ in 0..self.random.within(1..=MAX_DELAYS) {
            self.hold_prepares(&victim);
            self.idle(BURST_MS).await;
            self.cluster.network.release();
        }
        if self.random.chance(0.5) {
            self.hold_prepares(&victim);
            self.idle(500).await;
            let leader = self.cluster.leader(self.group());
            leader.iter().for_each(|it| self.kill(it));
            self.host.sleep(MAX_AMBUSH).await;
            self.cluster.network.release();
            leader.iter().for_each(Member::revive);
        }
    }

    /// Leaves only the check at the commit between a change of schema and one coordinator's writers.
    pub(super) async fn lose_attendance(&self) {
        let victim = self.random.pick(&self.cluster.coordinators);
        let name = victim.name().to_owned();
        let is_attend = |label| matches!(label, Label::Request(Method::Attend, _));
        self.cluster.network.intercept_for(&victim, move |frame| {
            match frame.from == name && rpc::labels(frame.bytes).any(is_attend) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        self.idle(self.faults.longest_ms).await;
        self.cluster.network.release();
    }

    fn hold_prepares(&self, coordinator: &Member) {
        let name = coordinator.name().to_owned();
        let is_prepare = |label| matches!(label, Label::Request(Method::Prepare, _));
        self.cluster
            .network
            .intercept_for(coordinator, move |frame| {
                match frame.from == name && rpc::labels(frame.bytes).any(is_prepare) {
                    true => Fate::Hold,
                    false => Fate::Deliver,
                }
            });
    }

    /// Copies of what one coordinator asks of the shards and the oracle arrive after their transactions have gone on,
    /// or ended. Whatever they start there is then likely to be passed on to another leader.
    pub(super) async fn repeat_requests(&self) {
        use Method::{Finish, Fused, LogDecisions, Prepare, Rewind, Watch, Write};
        let (victim, network) = (
            self.random.pick(&self.cluster.coordinators),
            &self.cluster.network,
        );
        let mut methods = vec![Write, Rewind, Prepare, Watch, Fused, LogDecisions, Finish];
        self.random.shuffle(&mut methods);
        methods.truncate(self.random.pick(&[1, 2, 3, methods.len()]));
        let is_repeated = move |label| match label {
            Label::Request(method, _) | Label::Message(method) => methods.contains(&method.plain()),
            _ => false,
        };
        let name = victim.name().to_owned();
        network.intercept_for(&victim, move |frame| {
            match frame.from == name && rpc::labels(frame.bytes).any(&is_repeated) {
                true => Fate::Repeat,
                false => Fate::Deliver,
            }
        });
        self.idle(self.random.pick(&[BURST_MS, 300, 1500])).await;
        network.release();
        match (self.random.below(4), self.cluster.leader(self.group())) {
            (0 | 1, Some(leader)) => {
                leader.terminate(&self.host).await;
                self.idle(100).await;
                leader.revive();
            }
            (2, Some(leader)) => self.crash(&[leader]).await,
            _ => {}
        }
    }

    /// Puts one oracle and one data node, or with five copies up to two, out of action, and leaves them so.
    ///
    /// A member regains its vote with no leader only while the other role is whole. So if any is demoted,
    /// its role is struck first, and the second only once the survivors of the first can all vote.
    pub async fn disable_minority(&self) {
        self.mid_burst().await;
        // A node that restarts to drop a damaged store would be a second absentee. It goes on serving
        // while it winds down, so it has yet to catch up even if it looks as though it had.
        let is_leaving = |member: &Member| member.node().is_some_and(|it| it.is_winding_down());
        while self.cluster.members().any(is_leaving) {
            self.host.sleep(Duration::from_millis(5)).await;
        }
        self.cluster.caught_up().await;
        let mut roles = [
            Vec::from_iter(self.cluster.living_data_nodes().cloned()),
            Vec::from_iter(self.cluster.living_oracles().cloned()),
        ];
        self.random.shuffle(&mut roles);
        roles.sort_by_key(|role| {
            (role.iter().flat_map(Member::replicas)).all(|it| it.demoted.is_empty())
        });
        let victims = self.disable_minority_of(&roles[0]);
        let survives = |it: &&Member| victims.iter().all(|victim| victim.name() != it.name());
        let survivors = || roles.iter().flatten().filter(survives);
        let ids = Vec::from_iter(survivors().filter_map(|it| self.cluster.id_of(it)));
        let demoted = || {
            survivors()
                .flat_map(Member::replicas)
                .flat_map(|it| it.demoted)
        };
        while demoted().any(|it| ids.contains(&it)) {
            self.host.sleep(Duration::from_millis(5)).await;
        }
        self.disable_minority_of(&roles[1]);
    }

    fn disable_minority_of(&self, role: &[Member]) -> Vec<Member> {
        let (cluster, network) = (&self.cluster, &self.cluster.network);
        let count = self.tolerance(role[0].role());
        let victims = Vec::from_iter((0..count).map(|_| self.random.pick(role)));
        for victim in &victims {
            let others = cluster.members();
            match self.random.below(5) {
                0 => self.kill(victim),
                1 => victim.pause(),
                2 => cluster.isolate(victim),
                3 => others.for_each(|other| network.cut_one_way(other, victim)),
                _ => others.for_each(|other| network.cut_one_way(victim, other)),
            }
        }
        victims
    }

    pub(super) async fn heal_later(&self) {
        self.linger().await;
        self.cluster.network.heal();
    }

    pub(super) async fn spoil_network(&self) {
        let rate = || self.random.pick(&[0.0, 0.0, 0.01, 0.05, 0.2]);
        let slowest = Duration::from_millis(self.random.pick(&[1, 1, 5, 40]));
        self.cluster.network.set_conditions(Conditions {
            latency: Duration::from_micros(50)..=slowest,
            loss: rate(),
            repetition: rate() * 2.0,
            lateness: rate(),
            max_lateness: Duration::from_millis(self.random.pick(&[5, 50, 500, 5000])),
            reset: rate() / 4.0,
        });
        self.linger().await;
        self.cluster.network.set_conditions(Conditions::default());
    }

    pub(super) async fn frenzy(&self) {
        let holders = self.cluster.holders(self.group());
        for member in &holders {
            member.set_clock_rate(self.random.pick(&[100, 1000, 3000]));
        }
        let slowest = Duration::from_millis(self.random.pick(&[10, 30, 60]));
        self.cluster.network.set_conditions(Conditions {
            loss: self.random.pick(&[0.0, 0.1]),
            repetition: self.random.pick(&[0.0, 0.1]),
            lateness: self.random.pick(&[0.3, 0.9]),
            max_lateness: slowest,
            ..Conditions::default()
        });
        self.idle(1500).await;
        self.cluster.network.set_conditions(Conditions::default());
        holders.iter().for_each(|member| member.set_clock_rate(100));
    }

    pub(super) fn step_clock(&self, member: &Member) {
        let step = self.random.pick(&[HOUR / 3600, HOUR, HOUR * 24 * 365]);
        match self.random.chance(0.5) {
            true => member.set_wall_clock_back(step),
            false => member.set_wall_clock_forward(step),
        }
    }

    pub(super) async fn drift_clock(&self) {
        let victim = self.victim();
        victim.set_clock_rate(self.random.pick(&[0, 10, 80, 130, 400]));
        self.linger().await;
        victim.set_clock_rate(100);
    }
}
