//! What each fault does, and how it ends. Faults overlap, so each takes things as it finds them.

use std::time::Duration;

use simhost::{Conditions, DiskFault};

use super::{Fault, Saboteur};
use crate::cluster::Member;

const HOUR: Duration = Duration::from_secs(3600);

impl Saboteur {
    pub(super) async fn strike(&self, fault: Fault) {
        match fault {
            Fault::Crash => self.crash(&[self.victim()]).await,
            Fault::Freeze => self.freeze().await,
            Fault::Isolate => self.isolate().await,
            Fault::CrashAll => self.crash_all().await,
            Fault::Split => self.split().await,
            Fault::CutOneWay => self.cut_one_way().await,
            Fault::Depose => self.depose().await,
            Fault::BadNetwork => self.spoil_network().await,
            Fault::StepClock => self.step_clock(&self.victim()),
            Fault::DriftClock => self.drift_clock().await,
            Fault::SlowDisk => self.slow_disk().await,
            Fault::BreakDisk => self.break_disk().await,
            Fault::LoseData => self.lose_data().await,
            Fault::LoseLastCopy => self.lose_last_copy().await,
        }
    }

    async fn crash(&self, members: &[Member]) {
        for member in members {
            match self.random.chance(0.5) {
                true => member.crash(),
                false => member.cut_power(),
            }
        }
        self.linger().await;
        for member in members {
            member.revive();
            self.idle(20).await;
        }
    }

    async fn crash_all(&self) {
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

    async fn freeze(&self) {
        let victim = self.victim();
        victim.pause();
        self.linger().await;
        victim.resume();
    }

    async fn isolate(&self) {
        self.cluster.isolate(&self.victim());
        self.heal_later().await;
    }

    async fn split(&self) {
        let members = self.cluster.members();
        let (left, right): (Vec<_>, Vec<_>) = members.partition(|_| self.random.chance(0.35));
        for member in left {
            (self.cluster.network).isolate(member, right.iter().map(|it| &***it));
        }
        self.heal_later().await;
    }

    async fn cut_one_way(&self) {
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
    async fn depose(&self) {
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

    async fn heal_later(&self) {
        self.linger().await;
        self.cluster.network.heal();
    }

    async fn spoil_network(&self) {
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

    fn step_clock(&self, member: &Member) {
        let step = self.random.pick(&[HOUR / 3600, HOUR, HOUR * 24 * 365]);
        match self.random.chance(0.5) {
            true => member.set_wall_clock_back(step),
            false => member.set_wall_clock_forward(step),
        }
    }

    async fn drift_clock(&self) {
        let victim = self.victim();
        victim.set_clock_rate(self.random.pick(&[0, 10, 80, 130, 400]));
        self.linger().await;
        victim.set_clock_rate(100);
    }

    async fn slow_disk(&self) {
        let victims = match self.random.chance(0.5) {
            true => self.cluster.holders(self.group()),
            false => vec![self.holder()],
        };
        let slowest = Duration::from_millis(self.random.pick(&[10, 100, 2000]));
        for victim in &victims {
            tracing::info!("{}'s syncs take up to {slowest:?}", victim.name());
            victim.drive().set_latency(Duration::ZERO..=slowest);
        }
        self.linger().await;
        // What a slow disk has not yet synced is what a crash can take.
        if self.faults.kinds.contains(&Fault::CrashAll) {
            _ = (self.host.timeout(slowest * 2, self.clients.next_commit())).await;
            self.crash(&victims).await;
        }
        victims.iter().for_each(|victim| victim.drive().mend());
    }

    async fn break_disk(&self) {
        use DiskFault::*;
        let (victim, fault) = (
            self.holder(),
            self.random.pick(&[Full, FailedSync, Unreadable]),
        );
        tracing::info!("{}'s disk: {fault:?}", victim.name());
        victim.drive().fail(fault);
        self.linger().await;
        if self.random.chance(0.3) {
            victim.revive();
            self.idle(100).await;
        }
        victim.drive().mend();
        victim.revive();
    }

    async fn lose_data(&self) {
        let victim = self.holder();
        if self.random.chance(0.5) {
            self.copy_disk(&victim);
            self.linger().await;
        }
        self.damage(&victim);
        self.linger().await;
        victim.revive();
    }

    /// If the victim and the replica that heard nothing elect a leader, a commit is lost.
    async fn lose_last_copy(&self) {
        let (group, network) = (self.group(), &self.cluster.network);
        let mut holders = self.cluster.holders(group);
        self.random.shuffle(&mut holders);
        let [victim, witness, bystander] = &holders[..] else {
            return;
        };
        self.copy_disk(victim);
        self.cluster.isolate(bystander);
        for _ in 0..self.random.within(1..=6) {
            let patience = Duration::from_secs(2);
            _ = self
                .host
                .timeout(patience, self.clients.next_commit())
                .await;
        }
        self.damage(victim);
        network.heal();
        self.cluster.isolate(witness);
        victim.revive();
        self.idle(2000).await;
        self.heal_later().await;
    }

    fn copy_disk(&self, member: &Member) {
        let (name, copy) = (member.name().to_owned(), member.drive().copy());
        self.old_disks.borrow_mut().insert(name, copy);
    }

    /// Crashes `member` and, unless that would go beyond the promises, takes some of its data.
    fn damage(&self, member: &Member) {
        member.crash();
        let (name, mut bereaved) = (member.name(), self.bereaved.borrow_mut());
        let last = bereaved.get(&member.role());
        if last.is_some_and(|last| last.name() != name && !last.has_caught_up()) {
            return;
        }
        bereaved.insert(member.role(), member.clone());
        match self.random.below(4) {
            0 => {
                tracing::info!("{name}'s disk is wiped");
                member.drive().wipe();
            }
            1 => {
                tracing::info!("{name}'s log is torn");
                member.drive().tear_log(1 + self.random.below(12));
            }
            _ => {
                tracing::info!("{name} gets an old disk back");
                member.drive().restore(&self.old_disks.borrow()[name]);
            }
        }
    }
}
