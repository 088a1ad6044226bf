//! The leader's rounds: it logs what the reconciler has seen, or else what the balancer plans.

use std::rc::Rc;
use std::time::Duration;

use base::codec;
use futures_util::future::join_all;
use multiraft::Replicas;

use super::{Leader, State};
use crate::map::Change;
use crate::reconciler::{Hearing, Reconciler};
use crate::{ClusterMap, Settings, balancer};

const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// In a large cluster, where heartbeats are far apart, rounds are too.
const ROUNDS_PER_HEARTBEAT: u32 = 5;
const ROUNDS_TO_HEAR_ALL: u32 = 3 * ROUNDS_PER_HEARTBEAT;

impl State {
    pub(super) async fn make_rounds(self: Rc<Self>, settings: Settings) {
        loop {
            let leader = || self.leader().ok().filter(|_| self.is_established());
            let leader = self.news.wait_for(leader).await;
            let mut reconciler = Reconciler::new(settings.clone());
            let mut rounds = 0;
            while leader.leadership.is_current() {
                // A round counts for its pause and no more, so that a map replica that was itself
                // frozen does not blame the nodes for their silence.
                let pause = LEAST_PAUSE.max(self.roll.borrow().period() / ROUNDS_PER_HEARTBEAT);
                self.host.sleep(pause).await;
                let changes = self.round(&mut reconciler, &settings, pause).await;
                rounds = ROUNDS_TO_HEAR_ALL.min(rounds + 1);
                (self.room).set((rounds == ROUNDS_TO_HEAR_ALL).then(|| reconciler.room()));
                leader.propose_all(&changes).await;
            }
            self.room.take();
        }
    }

    /// Ends each replacement of an oracle. The leader that does is a member of both groups.
    pub(super) async fn seat_oracles(self: Rc<Self>, replicas: Replicas) {
        let mut settled = 0;
        loop {
            let has_changed = || self.edition().map().oracle_membership_version() > settled;
            self.news.wait_until(has_changed).await;
            let oracle_membership = self.edition().map().oracle_membership();
            let Some(replica_set) = oracle_membership.pending_replica_set() else {
                settled = oracle_membership.version();
                continue;
            };
            let has_arrived = replicas
                .statuses()
                .iter()
                .all(|it| it.replica_set == replica_set);
            if has_arrived && let Ok(leader) = self.leader() {
                leader
                    .propose_all(&[Change::SeatOracles(replica_set)])
                    .await;
            }
            self.host.sleep(LEAST_PAUSE).await;
        }
    }

    /// Gives each evicted oracle's seat to a spare. Spares send no heartbeats, so each is asked first.
    pub(super) async fn fill_vacancies(self: Rc<Self>) {
        let mut settled = 0;
        loop {
            let has_changed = || self.edition().map().oracle_membership_version() > settled;
            self.news.wait_until(has_changed).await;
            let oracle_membership = self.edition().map().oracle_membership();
            let Some(evicted) = oracle_membership.vacancy() else {
                settled = oracle_membership.version();
                continue;
            };
            for spare in oracle_membership.spares() {
                let may_seat = self.edition().map().may_seat(spare, evicted);
                if let Ok(leader) = self.leader()
                    && may_seat
                    && (leader.is_running(spare).await || base::planted!("seat-a-spare-unasked"))
                {
                    let spare = spare.id;
                    leader
                        .propose_all(&[Change::ReplaceOracle { evicted, spare }])
                        .await;
                    break;
                }
            }
            self.host.sleep(LEAST_PAUSE).await;
        }
    }

    async fn round(
        &self,
        reconciler: &mut Reconciler,
        settings: &Settings,
        span: Duration,
    ) -> Vec<Change> {
        let (map, load) = {
            let (map, roll) = (self.edition().map().clone(), self.roll.borrow());
            let heard = Hearing::of(&map, roll.fresh(self.host.now()).map(|(_, it)| it));
            let seen = reconciler.review(&map, &heard, span);
            if !seen.is_empty() {
                return seen;
            }
            let load = reconciler.load(&map, &heard, span);
            if !balancer::has_cause(&map, &load) {
                return Vec::new();
            }
            (ClusterMap::clone(&map), load)
        };
        let settings = settings.clone();
        let plan = move || balancer::plan(&map, &load, &settings);
        self.host.offload(plan).await
    }
}

impl Leader<'_> {
    /// If this leader is deposed first, its successor will come to the same, or to something better.
    pub(super) async fn propose_all(&self, changes: &[Change]) {
        let proposals = changes.iter().map(|change| {
            tracing::info!(?change, "changing the map");
            self.leadership.propose(codec::encode(change))
        });
        join_all(proposals).await;
    }
}
