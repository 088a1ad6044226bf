//! Faults of disks. At most one oracle and one data node, or with five copies two, lack data that they once had.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use multiraft::Wait;
use simhost::{DiskFault, Fate};
use storage::Damage;

use super::{MAX_AMBUSH, Saboteur};
use crate::cluster::Member;

/// No write is refused yet.
const JUST_OVER_THE_RESERVE_BYTES: u64 = 600 << 20;

impl Saboteur {
    pub(super) async fn slow_disk(&self) {
        let victims = match self.random.chance(0.5) {
            true => self.cluster.holders(self.group()),
            false => vec![self.holder()],
        };
        self.slow_down(&victims);
        if self.random.chance(0.3) {
            tracing::info!("{}'s store has no room", victims[0].name());
            victims[0].drive().congest();
        }
        self.linger().await;
        victims.iter().for_each(|victim| victim.drive().mend());
    }

    pub(super) async fn break_disk(&self) {
        use DiskFault::*;
        let fault = self.random.pick(&[Full, FailedSync, Unreadable]);
        self.fail_disk(&self.holder(), fault).await;
    }

    pub(super) async fn fill_disk(&self) {
        let victim = self.holder();
        tracing::info!("{}'s disk is filling", victim.name());
        victim.drive().measure_log(0);
        victim.drive().fill_up_to(JUST_OVER_THE_RESERVE_BYTES);
        self.linger().await;
        self.fail_disk(&victim, DiskFault::Full).await;
    }

    pub(super) async fn rot_store(&self) {
        let (group, trio) = self.trio();
        let victim = self.random.pick(&trio);
        if !self.bereave(&victim) {
            return;
        }
        let damage = (self.random).pick(&[Damage::Groups(group..=group), Damage::Everything]);
        tracing::info!("{}'s store rots: {damage:?}", victim.name());
        victim.drive().rot(damage);
        if self.random.chance(0.7) {
            // As if a read had met the damage.
            self.kill(&victim);
            victim.revive();
        }
        self.linger().await;
    }

    async fn fail_disk(&self, victim: &Member, fault: DiskFault) {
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

    pub(super) async fn lose_data(&self) {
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
    pub(super) async fn lose_last_copy(&self) {
        let (_, mut trio) = self.trio();
        self.random.shuffle(&mut trio);
        let [victim, witness, bystander] = &trio;
        self.copy_disk(victim);
        self.cluster.isolate(bystander);
        self.some_commits(6).await;
        self.damage(victim);
        self.cluster.network.heal();
        victim.revive();
        // Sometimes the witness has time to say what it holds, but not to hand it over.
        self.idle(self.random.pick(&[0, 0, 10, 200])).await;
        self.cluster.isolate(witness);
        self.idle(2000).await;
        self.heal_later().await;
    }

    /// Only what the followers had really synced survives this.
    pub(super) async fn lose_leader_in_blackout(&self) {
        let (_, trio) = self.trio();
        let [leader, followers @ ..] = &trio;
        self.copy_disk(leader);
        self.slow_down(followers);
        self.some_commits(3).await;
        self.damage(leader);
        // Only with five copies does this one lose data too.
        self.damage(&followers[0]);
        followers.iter().for_each(|member| member.drive().mend());
        self.crash(&trio).await;
    }

    pub(super) async fn haunt(&self) {
        let (network, victim) = (&self.cluster.network, self.holder());
        self.copy_disk(&victim);
        let is_holding = Rc::new(Cell::new(true));
        let (holds, name) = (is_holding.clone(), victim.name().to_owned());
        network.intercept(move |frame| match holds.get() && frame.from == name {
            true => Fate::Hold,
            false => Fate::Deliver,
        });
        self.some_commits(3).await;
        is_holding.set(false);
        victim.cut_power();
        self.damage(&victim);
        victim.revive();
        self.idle(self.random.pick(&[10, 100, 300])).await;
        network.release();
    }

    pub(super) async fn interrupt_snapshot(&self) {
        let (group, [leader, victim, _]) = self.trio();
        self.kill(&victim);
        self.some_commits(8).await;
        victim.revive();
        let install_begins = async {
            while victim.replica(group).and_then(|it| it.waiting) != Some(Wait::Snapshot) {
                self.idle(3).await;
            }
        };
        _ = self.host.timeout(MAX_AMBUSH / 2, install_begins).await;
        self.idle(self.random.pick(&[0, 5])).await;
        if self.random.chance(0.2) {
            return self.crash(&[leader]).await;
        }
        self.kill(&victim);
        victim.revive();
        // The next leader may still have the log, and so send no snapshot.
        self.idle(30).await;
        self.cluster.isolate(&leader);
        self.host.sleep(MAX_AMBUSH).await;
        self.cluster.network.heal();
    }

    pub(super) async fn vouch(&self) {
        let (_, mut trio) = self.trio();
        self.random.shuffle(&mut trio);
        let [absent, returning, _] = &trio;
        self.kill(absent);
        self.some_commits(3).await;
        self.kill(returning);
        returning.revive();
        self.idle(1500).await;
        if !self
            .bereaved(returning)
            .iter()
            .any(|it| it == returning.name())
        {
            self.vouching.update(|count| count + 1);
            let outcome = self.cluster.admin().vouch(returning.name()).await;
            self.vouching.update(|count| count - 1);
            tracing::info!("vouched for {}: {outcome:?}", returning.name());
        }
        self.linger().await;
        absent.revive();
    }

    fn slow_down(&self, victims: &[Member]) {
        let slowest = Duration::from_millis(self.random.pick(&[10, 100, 100, 2000]));
        for victim in victims {
            tracing::info!("{}'s syncs take up to {slowest:?}", victim.name());
            victim.drive().set_latency(Duration::ZERO..=slowest);
        }
    }

    fn copy_disk(&self, member: &Member) {
        let (name, copy) = (member.name().to_owned(), member.drive().copy());
        self.old_disks.borrow_mut().insert(name, copy);
    }

    /// The names of the members in the role of `like` that may still lack data that they lost.
    fn bereaved(&self, like: &Member) -> Vec<String> {
        let mut bereaved = self.bereaved.borrow_mut();
        bereaved.retain(|member| match member.is_buried() {
            true => self.cluster.is_holder(member),
            false => !member.has_caught_up() || member.drive().is_rotten(),
        });
        let alike = bereaved.iter().filter(|it| it.role() == like.role());
        alike.map(|it| it.name().to_owned()).collect()
    }

    /// Notes that `member` is about to lose data, unless that would go beyond the promises.
    pub(super) fn bereave(&self, member: &Member) -> bool {
        let mut others = self.bereaved(member);
        others.retain(|it| it != member.name());
        let is_allowed = self.vouching.get() == 0 && others.len() < self.tolerance(member.role());
        if is_allowed {
            let mut bereaved = self.bereaved.borrow_mut();
            bereaved.retain(|it| it.name() != member.name());
            bereaved.push(member.clone());
        }
        is_allowed
    }

    /// Kills `member` and, unless that would go beyond the promises, takes some of its data.
    pub(super) fn damage(&self, member: &Member) {
        self.kill(member);
        let name = member.name();
        if member.is_buried() || !self.bereave(member) {
            return;
        }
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
