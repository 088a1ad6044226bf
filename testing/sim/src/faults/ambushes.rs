//! Faults of many steps, aimed at copies that are being made and at shards that move.
//!
//! Nothing else goes wrong meanwhile, so each can demand a recovery of its own before later writes
//! or moves cover up what it did. The load rests for most of the time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::GroupId;
use node::Spread;
use rpc::{Label, Method};
use simhost::Fate;

use super::Saboteur;
use crate::cluster::Member;

/// The longest wait for a step of an ambush, which is given up if that does not come.
const MAX_STEP: Duration = Duration::from_secs(6);
/// How long the cluster has for what an ambush demands of it.
const MAX_RECOVERY: Duration = Duration::from_secs(10);
/// Longer than a leader waits for a silent follower, and than a replica goes without saving.
const LULL: Duration = Duration::from_millis(1200);
const POLL: Duration = Duration::from_millis(5);

impl Saboteur {
    pub(super) async fn resend_snapshot(&self) {
        let (cluster, network) = (&self.cluster, &self.cluster.network);
        let (group, [leader, victim, _]) = self.trio_of(self.shard());
        leader.drive().put_off_compaction();
        self.kill(&victim);
        self.load_and_rest().await;
        // Reads renew leases and safe-point services raise bounds, so either would move the log on
        // between shipments.
        self.host.sleep(LULL).await;
        cluster.coordinators.iter().for_each(|it| it.pause());

        let records = shard::inspect::records(&*leader.drive().inspect(), group);
        let chunks = self.random.below(1 + records.map_or(0, |it| it.len()));
        let (chunks, name) = (Rc::new(Cell::new(chunks)), leader.name().to_owned());
        let left = chunks.clone();
        network.intercept(move |frame| {
            let asks = |method| {
                let mut labels = rpc::labels(frame.bytes);
                frame.from == name
                    && labels.any(|it| matches!(it, Label::Request(m, _) if m == method))
            };
            if asks(Method::GetSafePoint) {
                return Fate::Lose;
            }
            if !asks(Method::Snapshot) {
                return Fate::Deliver;
            }
            match left.replace(left.get().saturating_sub(1)) {
                0 => Fate::Lose,
                _ => Fate::Deliver,
            }
        });
        self.await_lull(group).await;
        victim.revive();
        self.comes_about(LULL, || chunks.get() == 0).await;
        self.idle(20).await;
        network.cut(&leader, &victim);
        self.host.sleep(LULL).await;
        leader.drive().compact();
        chunks.set(usize::MAX);
        network.heal();

        self.demand("refill a replica", || victim.has_caught_up())
            .await;
        if self.await_lull(group).await {
            let outcome = cluster.check_copies(group);
            assert_eq!(outcome, Ok(()), "after a snapshot was sent again");
        }
        cluster.heal();
    }

    /// The leader's last configuration may be on its own disk alone, and name a newcomer that
    /// discards its copy.
    pub(super) async fn call_off_move(&self) {
        let (cluster, network) = (&self.cluster, &self.cluster.network);
        self.load_and_rest().await;
        let (group, [leader, leaver, third]) = self.trio_of(self.shard());
        let before = cluster.holders(group);
        self.order_drain(&leaver).await;
        let newcomer = || others(cluster.holders(group), &before).pop();
        let has_begun = || newcomer().is_some_and(|it| it.replica(group).is_some());
        if self.comes_about(MAX_STEP, has_begun).await
            && let Some(newcomer) = newcomer()
        {
            self.idle(800).await;
            let name = leader.name().to_owned();
            network.intercept(move |frame| match frame.from == name {
                true => Fate::Lose,
                false => Fate::Deliver,
            });
            self.host.sleep(Duration::from_millis(150)).await;
            self.kill(&leader);
            network.isolate(&newcomer, [&*leaver, &*third]);
            self.call_off_drains().await;
            self.order_drain(&newcomer).await;
            self.comes_about(MAX_STEP, || newcomer.replica(group).is_none())
                .await;
            if self.random.chance(0.5) {
                before.iter().for_each(|it| self.kill(it));
            }
            cluster.heal();
            let has_recovered = || before.iter().all(Member::has_caught_up);
            self.demand("restart after a move was called off", has_recovered)
                .await;
        }
        self.call_off_drains().await;
    }

    pub(super) async fn black_out(&self) {
        let cluster = &self.cluster;
        self.load_and_rest().await;
        let (group, mut trio) = self.trio_of(self.shard());
        self.random.shuffle(&mut trio);
        let [gone, movers @ ..] = &trio;
        match self.random.below(5) {
            0 => {
                self.order_drain(&movers[0]).await;
                self.idle(2000).await;
            }
            1 => {
                self.order_split().await;
                self.idle(self.random.pick(&[30, 300, 1000])).await;
            }
            2 => {
                self.begin_to_replace_an_oracle();
                self.idle(3000).await;
            }
            _ => self.begin_to_move_back(group, &trio).await,
        }
        let oracle = self.random.pick(&cluster.holders(GroupId::ORACLE));
        cluster.members().for_each(|it| it.cut_power());
        let back = others(
            cluster.members().cloned().collect(),
            &[gone.clone(), oracle],
        );
        back.iter().for_each(Member::revive);
        self.host.sleep(LULL).await;

        if self.random.chance(0.5) {
            // One at a time, and the oracles first, since data nodes wait for the map.
            for member in back.iter().filter(|it| it.role() == node::Role::Oracle) {
                _ = cluster.admin().vouch(member.name()).await;
            }
            self.host.sleep(2 * LULL).await;
            for member in movers {
                _ = cluster.admin().vouch(member.name()).await;
            }
        }
        let admin = cluster.admin();
        let outcome = self.host.timeout(MAX_RECOVERY, admin.vouch_for_all()).await;
        assert!(
            matches!(outcome, Ok(Ok(_))),
            "{outcome:?}\n{}",
            cluster.describe()
        );
        self.load_and_rest().await;
        cluster.heal();
        self.call_off_drains().await;
        let has_recovered = || cluster.members().all(Member::has_caught_up);
        self.comes_about(MAX_STEP, has_recovered).await;
    }

    pub(super) async fn lose_zone(&self) {
        let cluster = &self.cluster;
        self.clients.resting.set(false);
        cluster.at_rest().await;
        cluster.caught_up().await;
        let zone = [GroupId::ORACLE, self.shard()].map(|it| self.random.pick(&cluster.holders(it)));
        zone.iter().for_each(|it| self.kill(it));
        let demote_after = zone[0].settings().replica.demote_after;
        self.host.sleep(demote_after + 3 * LULL).await;
        let left = others(cluster.members().cloned().collect(), &zone);
        for _ in 0..self.random.within(1..=3) {
            let victims = match self.random.below(4) {
                0 => left.clone(),
                _ => vec![self.random.pick(&left)],
            };
            self.crash(&victims).await;
            let serves = || {
                let shards = Vec::from_iter(cluster.map().shards().iter().map(|it| it.id.into()));
                let mut groups = shards.into_iter().chain([GroupId::ORACLE, GroupId::MAP]);
                left.iter().all(|it| it.node().is_some())
                    && groups.all(|it| cluster.leader(it).is_some())
            };
            self.demand("serve after a restart with a zone down", serves)
                .await;
            self.some_commits(20).await;
        }
        cluster.heal();
    }

    /// The last two of `trio` leave the group. Returns once they are being sent it again.
    async fn begin_to_move_back(&self, group: GroupId, trio: &[Member; 3]) {
        let (cluster, movers) = (&self.cluster, &trio[1..]);
        for member in movers {
            self.order_drain(member).await;
        }
        let have_left = || movers.iter().all(|it| it.replica(group).is_none());
        self.comes_about(MAX_STEP, have_left).await;
        self.call_off_drains().await;
        for member in others(cluster.holders(group), trio) {
            self.order_drain(&member).await;
        }
        let has_begun = |it: &Member| it.replica(group).is_some_and(|it| it.synced > 2);
        self.comes_about(MAX_STEP, || movers.iter().all(has_begun))
            .await;
    }

    pub(super) async fn order_drain(&self, member: &Member) {
        self.drains.borrow_mut().insert(member.name().into());
        let drain = self
            .cluster
            .admin()
            .drain(member.name(), Spread::Forgo)
            .await;
        tracing::info!("draining {}: {:?}", member.name(), drain.err());
    }

    async fn call_off_drains(&self) {
        let names = self.drains.borrow().clone();
        for name in names {
            self.call_off_drain(&name).await;
        }
    }

    pub(super) async fn call_off_drain(&self, name: &str) {
        if self.cluster.admin().undrain(name).await.is_ok() {
            self.drains.borrow_mut().remove(name);
        }
    }

    fn shard(&self) -> GroupId {
        self.random.pick(self.cluster.map().shards()).id.into()
    }

    async fn load_and_rest(&self) {
        self.clients.resting.set(false);
        self.some_commits(20).await;
        self.clients.resting.set(true);
    }

    /// Returns whether the group's replicas have come to apply nothing for a while.
    async fn await_lull(&self, group: GroupId) -> bool {
        let applied = || -> Vec<_> {
            let holders = self.cluster.holders(group);
            holders
                .iter()
                .map(|it| Some(it.replica(group)?.applied))
                .collect()
        };
        let since = Cell::new(self.host.now());
        let mut last = applied();
        self.comes_about(MAX_STEP, || {
            if std::mem::replace(&mut last, applied()) != last {
                since.set(self.host.now());
            }
            self.host.now() - since.get() >= LULL
        })
        .await
    }

    async fn demand(&self, what: &str, is_done: impl FnMut() -> bool) {
        let is_done = self.comes_about(MAX_RECOVERY, is_done).await;
        assert!(
            is_done,
            "the cluster did not {what}\n{}",
            self.cluster.describe()
        );
    }

    async fn comes_about(&self, within: Duration, mut holds: impl FnMut() -> bool) -> bool {
        let wait = async {
            while !holds() {
                self.host.sleep(POLL).await;
            }
        };
        self.host.timeout(within, wait).await.is_ok()
    }
}

/// Those of `members` that are not among `known`.
fn others(mut members: Vec<Member>, known: &[Member]) -> Vec<Member> {
    members.retain(|member| known.iter().all(|it| it.name() != member.name()));
    members
}
