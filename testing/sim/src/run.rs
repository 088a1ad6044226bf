//! One run: load, faults, healing, a demand for progress, and the verdict.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use base::{Key, TableId};
use futures_lite::future::or;
use futures_util::future::{join, join_all};
use node::Refusal;
use simhost::{Random, Sim};
use types::Value;

use crate::check::{self, Circumstances, Version, Violation};
use crate::client::Failure;
use crate::cluster::{Cluster, Layout, Member};
use crate::faults::{Fault, Saboteur, Targets, trouble_founding};
use crate::scenario::{self, Scenario};
use crate::sideshow::{Bill, Troupe};
use crate::workload::{Clients, Delivery, Filter, Load, Record, Shape, Statement, Table};

/// How long a healed cluster has for each thing that is then demanded of it.
const MAX_RECOVERY: Duration = Duration::from_secs(20);
/// How long it has to make good a dead node, and then to even itself out: many waves of moves.
const MAX_REBALANCING: Duration = Duration::from_secs(90);
/// The longest that a read may take while only other coordinators fail.
const MAX_AUDIT: Duration = Duration::from_millis(100);
/// The most effort for which one task may keep a node's thread: some milliseconds.
const MAX_EFFORT_IN_A_POLL: u64 = 5 * base::effort::SLICE;
const SETTLE_POLL: Duration = Duration::from_millis(100);
/// At one row to a page, this many are still read well within the shortest life of a snapshot.
const STRETCH_IDS: i64 = 100;

/// The size of a run that passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub transactions: usize,
    pub commits: u64,
    pub virtual_time: Duration,
    /// Of every event in the run.
    pub fingerprint: u64,
}

/// Plays the scenario that a seed draws, or the same with only one kind of fault, or a given sideshow.
///
/// A node's failed assertion comes out as a panic.
pub fn run_seed(sim: &Sim, only: Option<Fault>, bill: Option<Bill>) -> Result<Summary, Violation> {
    let mut scenario = Scenario::draw(sim.random());
    let sizes = Random::new(sim.seed().rotate_left(40) ^ 5);
    scenario::vary_row_cache(&sizes, &mut scenario.layout.settings);
    if Random::new(sim.seed().rotate_left(24) ^ 11).chance(0.3) {
        sim.make_stores_cold();
    }
    let plot = Random::new(sim.seed().rotate_left(16) ^ 1);
    let only = only.or(scenario::draw_ambush(&plot).filter(|_| bill.is_none()));
    if only == Some(Fault::Disaster) {
        return crate::disaster::run(sim);
    }
    if let Some(fault) = only {
        scenario.narrow_to(fault, &plot);
    }
    if scenario::carries(sim.seed()) {
        let carrying = Random::new(sim.seed().rotate_left(24) ^ 7);
        scenario::draw_carrying(&carrying, &mut scenario.layout.settings);
        if only.is_none() {
            scenario.draw_lost_carriers(&carrying);
        }
    }
    // From a source of its own, so that a new sideshow changes no seed that has none.
    let aside = Random::new(!sim.seed());
    let bill = bill
        .or(Bill::draw(&aside).filter(|_| only.is_none_or(|it| !Fault::AMBUSHES.contains(&it))));
    let sizes = Random::new(sim.seed().rotate_left(32));
    let mut limits = scenario::draw_limits(&sizes, &mut scenario.layout.settings);
    scenario.draw_fleet(only, &plot, &mut limits);
    scenario.draw_broken_splits(&plot);
    sim.network().set_limits(limits);
    let computing = scenario::draw_computing(&sizes, &scenario.faults);
    sim.set_computing(computing);
    if scenario.faults.targets == Targets::OtherCoordinators && scenario.has_longest_audits() {
        // With a delay for each page, an audit could spend all of `MAX_AUDIT` on its way to other threads.
        sim.make_threads_prompt();
    }
    tracing::info!(
        "{scenario:#?}, {limits:?}, {computing:?}, beside {:?}",
        bill.map(|it| it.name)
    );
    sim.run(async {
        let cluster = found(sim, &scenario).await;
        let mut trial = Trial::on(sim, cluster, scenario.load.clone()).await;
        if let Some(bill) = bill {
            trial.troupe = Some(Troupe::start(bill, &trial.cluster, aside).await?);
        }
        let summary = trial.endure(&scenario).await;
        // A halt is often the cause of whatever else went wrong.
        trial.check_halts()?;
        trial.check_no_thread_was_hogged()?;
        trial.troupe.iter().try_for_each(|it| it.verdict())?;
        summary
    })
}

/// Ranges that together cover every id, with few rows each if none is far above `last`.
fn stretches(last: i64) -> impl Iterator<Item = RangeInclusive<i64>> {
    let count = last / STRETCH_IDS + 1;
    let bounded = (0..count).map(|it| it * STRETCH_IDS..=(it + 1) * STRETCH_IDS - 1);
    bounded.chain([-i64::MAX..=-1, count * STRETCH_IDS..=i64::MAX])
}

pub(crate) async fn found(sim: &Sim, Scenario { layout, faults, .. }: &Scenario) -> Cluster {
    let vary = |settings: &mut _| scenario::vary_node(sim.random(), settings);
    let cluster = Cluster::assemble(sim, layout, vary);
    let trouble = async {
        if faults.at_founding {
            trouble_founding(&cluster, sim.random()).await;
        }
    };
    let (cluster, ()) = join(cluster.clone().found(layout), trouble).await;
    let caught_up = sim.host().timeout(MAX_RECOVERY, cluster.caught_up()).await;
    assert!(
        caught_up.is_ok(),
        "founding is stuck\n{}",
        cluster.describe()
    );
    let lease = layout.settings.shard.lease;
    if faults.at_founding && lease >= cluster.history.longest_snapshot {
        // No write commits within a dead leader's lease, so the first would outlast its snapshot.
        sim.sleep(lease).await;
    }
    cluster
}

/// A cluster under a recorded load. A story does what harm it likes, and then calls `conclude`.
pub struct Trial<'a> {
    pub cluster: Cluster,
    sim: &'a Sim,
    clients: Rc<Clients>,
    troupe: Option<Rc<Troupe>>,
    /// A table's id is a timestamp taken as it is created, so it lies between two of the client's.
    table_ids: Vec<(Table, TableId)>,
}

impl<'a> Trial<'a> {
    pub async fn begin(sim: &'a Sim, layout: &Layout, load: Load) -> Self {
        Self::on(sim, Cluster::start(sim, layout).await, load).await
    }

    /// Creates the tables on a healthy cluster, and starts the load.
    pub(crate) async fn on(sim: &'a Sim, cluster: Cluster, load: Load) -> Self {
        const HEALTHY: &str = "a healthy cluster serves";
        let mut client = cluster.connect(0).await.expect(HEALTHY);
        let mut table_ids = Vec::new();
        for table in Table::LASTING {
            client.execute(&table.definition()).await.expect(HEALTHY);
            let storage = format!("SELECT relfilenode FROM pg_class WHERE relname = '{table}'");
            let id = client.integer(&storage).await.expect(HEALTHY);
            table_ids.push((table, TableId(id as u64)));
        }
        let clients = Clients::new(&cluster, load, sim.random().fork());
        let trial = Self {
            cluster,
            sim,
            clients,
            troupe: None,
            table_ids,
        };
        let opening = trial.clients.open_accounts();
        trial
            .demand("open the accounts", opening)
            .await
            .expect(HEALTHY);
        trial.clients.start();
        trial
    }

    /// The errors that clients have been given, each with its transaction.
    pub fn failures(&self) -> Vec<(Failure, String)> {
        let history = self.clients.history();
        let failure = |it: &Record| Some((it.failure.clone()?, it.to_string()));
        history.iter().filter_map(failure).collect()
    }

    /// Waits until clients have had `count` more writing transactions acknowledged.
    pub async fn await_commits(&self, count: u64) {
        let goal = self.clients.commits() + count;
        self.sim.wait_until(|| self.clients.commits() >= goal).await;
    }

    /// Tries until one transaction has read every row, and puts it on the record. Only if that
    /// really takes longer than the settings let a snapshot live are the rows read in stretches.
    pub async fn read_every_row(&self, coordinator: usize) {
        let reads = |filter: Filter| {
            let read = |table| Statement::Select(table, filter.clone(), Shape::Rows);
            let reads = Vec::from(Table::LASTING.map(read));
            move |_| reads.clone()
        };
        let (clients, whole) = (&self.clients, reads(Filter::All));
        while !(clients.try_once(Delivery::Interactive, coordinator, &whole)).await {
            if self.has_outlasted_its_snapshot() {
                for ids in stretches(clients.last_id()) {
                    (clients.insist(coordinator, reads(Filter::Between(ids)))).await;
                }
                return;
            }
        }
    }

    /// Whether the latest transaction was rightly told that it had gone on for too long.
    fn has_outlasted_its_snapshot(&self) -> bool {
        self.clients.history().last().is_some_and(|it| {
            it.failure.as_ref().and_then(Failure::state) == Some(check::TOO_OLD)
                && it.ended - it.began > self.cluster.history.longest_snapshot
        })
    }

    /// Tries until one transaction has written every row, and puts it on the record.
    pub async fn write_every_row(&self, coordinator: usize) {
        let touch = |id| self.clients.load.mix.touch_every_row(id);
        self.clients.insist(coordinator, touch).await;
    }

    /// The same, but sent whole, so that the coordinator can run it again with the locks that it has.
    pub async fn write_every_row_at_once(&self, coordinator: usize) {
        let touch = |id| self.clients.load.mix.touch_every_row(id);
        (self
            .clients
            .insist_by(Delivery::Pipelined, coordinator, touch))
        .await;
    }

    /// The load goes on, but its transactions sit idle on their locks for no longer at a time.
    pub fn limit_thinking(&self, longest: Option<Duration>) {
        self.clients.limit_thinking(longest);
    }

    /// Awaits `work` while the load starts no new bursts. Its transactions in flight go on.
    pub async fn undisturbed<T>(&self, work: impl Future<Output = T>) -> T {
        let rest = |is_resting| {
            self.clients.resting.set(is_resting);
            self.troupe
                .iter()
                .for_each(|it| it.is_resting.set(is_resting));
        };
        rest(true);
        let outcome = work.await;
        rest(false);
        outcome
    }

    /// Heals everything, demands progress on every row, and checks the whole history.
    pub async fn conclude(&self) -> Result<Summary, Violation> {
        let (cluster, clients) = (&self.cluster, &self.clients);
        cluster.heal();
        self.demand_progress().await?;
        for coordinator in 0..cluster.coordinators.len() {
            let reads = self.read_every_row(coordinator);
            self.demand("read every row", reads).await?;
        }
        if let Some(troupe) = &self.troupe {
            self.demand("let its sideshow be judged", troupe.judge())
                .await?;
        }
        self.settle().await?;
        let versions = cluster.versions().into_iter();
        let versions: Vec<_> = versions.filter_map(|it| self.decode(it)).collect();
        check::check(
            &clients.history(),
            &versions,
            cluster.history.writers_grace(),
        )?;
        check::check_causes(&cluster.transcript.conversations(), &self.circumstances())?;
        Ok(Summary {
            transactions: clients.history().len(),
            commits: clients.commits(),
            virtual_time: self.sim.now(),
            fingerprint: self.sim.fingerprint(),
        })
    }

    fn circumstances(&self) -> Circumstances {
        let coordinators = &self.cluster.coordinators;
        let describe = |it: &Member| (it.name().to_owned(), it.terminated_lives());
        Circumstances {
            disturbances: self.sim.disturbances(),
            coordinators: coordinators.iter().map(describe).collect(),
            settings: coordinators[0].settings().clone(),
            limits: self.cluster.network.limits(),
            may_overload: self.may_overload(),
        }
    }

    /// Whether the clients, and one more such as the auditor, exceed a bound on crowds or on turns.
    fn may_overload(&self) -> bool {
        let clients = self.clients.load.clients;
        // A sideshow's clients take turns too, but queue for rows of their own.
        let all = clients + self.troupe.as_ref().map_or(0, |_| Troupe::CLIENTS);
        let mut settings = self.cluster.members().map(Member::settings);
        settings.any(|it| it.shard.max_crowd <= clients || it.postgres.max_running <= all)
    }

    pub(crate) async fn endure(
        &self,
        Scenario { faults, span, .. }: &Scenario,
    ) -> Result<Summary, Violation> {
        let (cluster, random) = (&self.cluster, self.sim.random().fork());
        let saboteur = Saboteur::new(cluster, &self.clients, faults.clone(), random);
        _ = self.sim.host().timeout(*span, saboteur.rampage()).await;
        cluster.heal();
        let mourning = self.undisturbed(saboteur.see_off_the_dead());
        self.await_rebalancing("replace its dead", mourning).await?;
        let ending = async {
            if faults.lasting || faults.lasting_cut {
                let rest = self.undisturbed(cluster.at_rest());
                self.await_rebalancing("come to rest", rest).await?;
                self.demand("catch up", cluster.caught_up()).await?;
            }
            if faults.lasting {
                self.demand("let the demoted vote", saboteur.disable_minority())
                    .await?;
                self.demand_progress().await?;
            } else if faults.lasting_cut {
                self.demand_service_despite(saboteur.cut_for_good().await)
                    .await?;
            }
            self.conclude().await
        };
        let summary = or(ending, saboteur.watch_for_late_drains()).await?;
        if faults.targets == Targets::OtherCoordinators {
            self.check_audits_never_stalled()?;
        }
        Ok(summary)
    }

    async fn demand_progress(&self) -> Result<(), Violation> {
        let stop = self.clients.stop();
        let stop = join(stop, join_all(self.troupe.iter().map(|it| it.stop())));
        self.demand("answer its clients", async { _ = stop.await })
            .await?;
        self.demand("write every row", self.write_every_row(0))
            .await
    }

    /// With links cut and every node up, each coordinator must serve, and one that is `cut_off` from
    /// the oracles must stop leading, unless an earlier fault has left another sick too.
    async fn demand_service_despite(&self, cut_off: Option<Member>) -> Result<(), Violation> {
        self.demand_progress().await?;
        for coordinator in 1..self.cluster.coordinators.len() {
            let writes = self.write_every_row(coordinator);
            self.demand("write every row despite a cut", writes).await?;
        }
        let is_sick = |member: &&Member| member.node().is_some_and(|node| node.is_sick());
        let are_several_sick = || self.cluster.living_data_nodes().filter(is_sick).count() > 1;
        let has_made_way = || !cut_off.as_ref().is_some_and(Member::leads) || are_several_sick();
        let handovers = self.sim.wait_until(has_made_way);
        self.demand("move leads off a node that is cut off", handovers)
            .await
    }

    async fn demand(&self, what: &str, work: impl Future<Output = ()>) -> Result<(), Violation> {
        self.allow(MAX_RECOVERY, what, work).await
    }

    /// A disk that has been mended may yet report a failure that was on its way, and halt its node.
    async fn await_rebalancing(
        &self,
        what: &str,
        work: impl Future<Output = ()>,
    ) -> Result<(), Violation> {
        let supervise = async {
            loop {
                self.sim.sleep(SETTLE_POLL).await;
                self.cluster.members().for_each(Member::revive);
            }
        };
        self.allow(MAX_REBALANCING, what, or(work, supervise)).await
    }

    async fn allow(
        &self,
        span: Duration,
        what: &str,
        work: impl Future<Output = ()>,
    ) -> Result<(), Violation> {
        let outcome = self.sim.host().timeout(span, work).await;
        outcome.map_err(|_| {
            let last = self.clients.history().last().map(ToString::to_string);
            self.stuck(&format!("does not {what}\n{}", last.unwrap_or_default()))
        })
    }

    /// Waits for the balancer to rest, and then for the replicas to agree.
    ///
    /// A pause between two waves of splits looks like rest. So if another shard splits, the time to
    /// agree counts from the map's last change, unless that came after the balancer's own time was up.
    async fn settle(&self) -> Result<(), Violation> {
        let rest_deadline = self.sim.now() + MAX_REBALANCING;
        self.await_rebalancing("come to rest", self.cluster.at_rest())
            .await?;
        let shards_made = || self.cluster.map().shard_ids().count();
        let (mut version, shards_at_rest) = (self.cluster.map().version(), shards_made());
        let mut deadline = self.sim.now() + MAX_RECOVERY;
        loop {
            self.sim.sleep(SETTLE_POLL).await;
            let is_balancing = shards_made() > shards_at_rest && self.sim.now() < rest_deadline;
            if is_balancing && self.cluster.map().version() != version {
                (version, deadline) = (self.cluster.map().version(), self.sim.now() + MAX_RECOVERY);
            }
            let reclaimed = || match self.cluster.history.retention < MAX_RECOVERY / 4 {
                true => self.cluster.check_reclaimed(),
                false => Ok(()),
            };
            let settled = || self.cluster.check_settled().and_then(|()| reclaimed());
            match self
                .cluster
                .check_nothing_is_carried()
                .and_then(|()| settled())
            {
                Ok(()) => return Ok(()),
                Err(why) if self.sim.now() > deadline => {
                    return Err(self.stuck(&format!("does not settle: {why}")));
                }
                Err(_) => {}
            }
        }
    }

    fn stuck(&self, how: &str) -> Violation {
        let state = self.cluster.describe();
        Violation(format!("the healed cluster {how}\n{state}"))
    }

    /// `None` for a row of the catalog or of a scratch table.
    pub(crate) fn decode(&self, (key, version): (Key, shard::Version)) -> Option<Version> {
        let mut tables = self.table_ids.iter();
        let (table, _) = tables.find(|(_, id)| *id == key.table())?;
        let integers = |values: Result<Vec<Value>, _>| -> Vec<i64> {
            let integer = |value| match value {
                Value::Integer(integer) => integer,
                other => panic!("{key:?} holds {other:?}"),
            };
            let values = values.unwrap_or_else(|_: types::SqlError| panic!("{key:?} is damaged"));
            values.into_iter().map(integer).collect()
        };
        Some(Version {
            table: *table,
            id: integers(types::key::decode(&key))[0],
            timestamp: version.committed,
            row: version.row.map(|row| integers(types::row::decode(&row))),
        })
    }

    /// A node may halt only for a disk that really failed, or because the map really removed it.
    fn check_halts(&self) -> Result<(), Violation> {
        let (map, dismissal) = (self.cluster.map(), Refusal::Removed.to_string());
        for member in self.cluster.everyone() {
            let mut ids = map.nodes().iter().filter(|it| it.name == member.name());
            let was_removed = ids.any(|it| map.has_removed(it.id));
            let is_excused = |why: &String| {
                why.contains(simhost::SIMULATED_FAULT) || (was_removed && *why == dismissal)
            };
            if let Some(why) = member.halts().into_iter().find(|why| !is_excused(why)) {
                return Err(Violation(format!("{} halted: {why}", member.name())));
            }
        }
        Ok(())
    }

    fn check_no_thread_was_hogged(&self) -> Result<(), Violation> {
        let mut polls = (self.cluster.everyone()).map(|it| (it.name(), it.most_effort_in_a_poll()));
        match polls.find(|(_, effort)| *effort > MAX_EFFORT_IN_A_POLL) {
            Some((name, effort)) => Err(Violation(format!(
                "one task kept the thread of {name} for {effort} units of effort"
            ))),
            None => Ok(()),
        }
    }

    /// For runs in which nothing has failed but coordinators other than the auditor's.
    pub fn check_audits_never_stalled(&self) -> Result<(), Violation> {
        match self.clients.slowest_audit() {
            Some(audit) if audit.ended - audit.began > MAX_AUDIT => Err(Violation(format!(
                "a read stalled, though only other coordinators failed\n{audit}"
            ))),
            _ => Ok(()),
        }
    }
}
