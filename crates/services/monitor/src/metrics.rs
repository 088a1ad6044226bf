//! A node's metrics. Nothing is kept for them: each scrape reads what the node counts anyway.

use std::fmt;
use std::time::Duration;

use changes::Lags;
use node::{CarriedStatistics, ClusterStatus, Node, NodeState, Role};
use placement::{Headroom, Health, Report};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use stats::{Histogram, Load, State, Topic};
use storage::Compactions;
use tls::Expiry;

use crate::Monitor;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A scrape leaves out the backups and feeds if their shard takes longer than this to answer.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Readings {
    name: String,
    role: Role,
    started: Duration,
    is_ready: bool,
    disk: Option<Headroom>,
    compactions: Option<Compactions>,
    expiries: Vec<Expiry>,
    /// Absent until the node has started.
    report: Option<Report>,
    /// A coordinator's.
    load: Option<Load>,
    /// A coordinator's.
    lags: Option<Lags>,
    /// An oracle's.
    cluster: Option<ClusterStatus>,
    /// An oracle's.
    carried: Option<CarriedStatistics>,
}

impl Monitor {
    pub(crate) async fn metrics(&self) -> String {
        let question = async |node: Node| match node.front() {
            Some(front) => (
                node.reporter().report().await,
                Some(front.statistics().ask(Topic::Load).await.load),
            ),
            None => (node.reporter().report().await, None),
        };
        let is_ready = self.readiness().await.is_ok();
        let (report, load) = self.node.ask(question).await.ok().unzip();
        let carried = self.node.ask(async |node: Node| node.carried()).await;
        let ask_store = async |node: Node| node.reporter().compactions();
        let compactions = self.node.ask(ask_store).await.ok().flatten();
        let cluster = self
            .events
            .last_status()
            .filter(|_| self.setup.role == Role::Oracle);
        let mut registry = Registry::default();
        registry.register_collector(Box::new(Readings {
            name: self.setup.name.clone(),
            role: self.setup.role,
            started: self.started,
            is_ready,
            disk: report.as_ref().and_then(Report::headroom),
            compactions,
            expiries: self.setup.expiries(),
            report,
            load: load.flatten(),
            lags: self.lags().await,
            carried: carried.ok().flatten(),
            cluster: cluster.as_deref().cloned(),
        }));
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("a string has room");
        page
    }

    async fn lags(&self) -> Option<Lags> {
        let question = async |node: Node| Lags::read(node.sql()?.coordinator()).await.ok();
        self.host
            .timeout(LAG_TIMEOUT, self.node.ask(question))
            .await
            .ok()?
            .ok()?
    }
}

impl Collector for Readings {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let page = &mut Page(encoder);
        self.of_process(page)?;
        self.report
            .iter()
            .try_for_each(|it| of_replicas(it, page))?;
        self.compactions
            .iter()
            .try_for_each(|it| of_store(it, page))?;
        self.load.iter().try_for_each(|it| of_load(it, page))?;
        self.lags.iter().try_for_each(|it| of_lags(it, page))?;
        self.carried
            .iter()
            .try_for_each(|it| of_carried(it, page))?;
        self.cluster.iter().try_for_each(|it| of_cluster(it, page))
    }
}

impl Readings {
    fn of_process(&self, page: &mut Page) -> fmt::Result {
        // The library leaves a label's value as it is given.
        let name = self.name.replace('\\', "\\\\").replace('"', "\\\"");
        let identity = [
            ("node", name),
            ("role", self.role.to_string()),
            ("version", env!("CARGO_PKG_VERSION").into()),
        ];
        page.gauges(
            "ledgerline_node_info",
            "Which node this is",
            [(identity, 1.0)],
        )?;
        page.gauge(
            "ledgerline_ready",
            "Whether /readyz succeeds",
            Some(self.is_ready.into()),
        )?;
        page.gauge(
            "ledgerline_disk_free_bytes",
            "Room left for the node's folder",
            self.disk.map(|it| it.space.free_bytes as f64),
        )?;
        page.gauge(
            "ledgerline_disk_reserve_bytes",
            "With less room than this, the disk is nearly full",
            self.disk.map(|it| it.reserve_bytes as f64),
        )?;
        page.gauge(
            "ledgerline_disk_size_bytes",
            "Size of that file system",
            self.disk.map(|it| it.space.total_bytes as f64),
        )?;
        let ends = self
            .expiries
            .iter()
            .map(|it| ([("file", it.file.into())], it.unix_seconds() as f64));
        page.gauges(
            "ledgerline_certificate_expiry_timestamp_seconds",
            "When each certificate ends",
            ends,
        )?;

        let processor =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        page.counters(
            "process_cpu_seconds",
            "Processor time used",
            [([], processor.as_secs_f64())],
        )?;
        page.gauge(
            "process_resident_memory_bytes",
            "Memory in use",
            resident_bytes(),
        )?;
        page.gauge(
            "process_start_time_seconds",
            "When the node started",
            Some(self.started.as_secs_f64()),
        )
    }
}

fn resident_bytes() -> Option<f64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: f64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as f64)
}

fn of_carried(carried: &CarriedStatistics, page: &mut Page) -> fmt::Result {
    page.gauge(
        "ledgerline_oracle_carried_bytes",
        "Committed rows that the oracle holds until their shards have logged them",
        Some(carried.held_bytes as f64),
    )?;
    page.counters(
        "ledgerline_oracle_carried_commits",
        "Commits whose rows this oracle has carried, as the primary",
        [([], carried.commits as f64)],
    )?;
    let declined = [
        ("budget", carried.declined_for_budget),
        ("takeover", carried.declined_for_takeover),
    ];
    page.counters(
        "ledgerline_oracle_declined_commits",
        "Commits whose rows it would not carry, and which then took two phases",
        declined.map(|(reason, count)| ([("reason", reason.into())], count as f64)),
    )
}

fn of_lags(lags: &Lags, page: &mut Page) -> fmt::Result {
    let by = |label, lags: &[(String, Duration)]| {
        Vec::from_iter(
            lags.iter()
                .map(|(name, lag)| ([(label, name.clone())], lag.as_secs_f64())),
        )
    };
    page.gauge(
        "ledgerline_backup_age_seconds",
        "Age of the latest moment that any backup covers",
        lags.backup_age.map(|it| it.as_secs_f64()),
    )?;
    page.gauges(
        "ledgerline_continuous_backup_lag_seconds",
        "How far each continuous backup is behind, until it is released",
        by("backup", &lags.following_backups),
    )?;
    page.gauges(
        "ledgerline_feed_lag_seconds",
        "Age of the position that each replication slot's consumer has confirmed",
        by("slot", &lags.feeds),
    )
}

fn of_store(compactions: &Compactions, page: &mut Page) -> fmt::Result {
    page.gauge(
        "ledgerline_compaction_debt_bytes",
        "About how much must be rewritten before no compaction is due",
        Some(compactions.debt_bytes as f64),
    )?;
    page.gauge(
        "ledgerline_store_level_zero_files",
        "Flushed files that await their first compaction",
        Some(compactions.fresh_files as f64),
    )?;
    let stalls = [
        ("flushes", compactions.flushes_stalled),
        ("writes", compactions.writes_stalled),
    ];
    page.counters(
        "ledgerline_store_stall_seconds",
        "How long flushes have waited for compactions, and writes for flushes",
        stalls.map(|(of, time)| ([("of", of.into())], time.as_secs_f64())),
    )
}

fn of_replicas(report: &Report, page: &mut Page) -> fmt::Result {
    page.gauge(
        "ledgerline_sick",
        "Whether it is too slow or too cut off to lead",
        Some(report.sickness.is_some().into()),
    )?;
    page.gauge(
        "ledgerline_unreachable_peers",
        "Nodes that it cannot reach directly",
        Some(report.unreachable.len() as f64),
    )?;
    let replicas = || {
        report
            .replicas
            .iter()
            .map(|it| ([("group", it.group.name())], it))
    };
    let led = replicas().map(|(group, it)| (group, it.leader.is_some().into()));
    page.gauges(
        "ledgerline_group_has_leader",
        "Whether its replica knows of a leader",
        led,
    )?;
    let terms = replicas().map(|(group, it)| (group, it.term.0 as f64));
    page.gauges(
        "ledgerline_group_term",
        "The Raft term, which each election raises",
        terms,
    )?;
    let shards = || {
        report
            .shards
            .iter()
            .map(|it| ([("shard", it.shard.to_string())], it))
    };
    page.gauges(
        "ledgerline_shard_bytes",
        "Size of the newest rows",
        shards().map(|(shard, it)| (shard, it.bytes as f64)),
    )?;
    let rates = shards().filter_map(|(shard, it)| Some((shard, it.requests_per_second?.into())));
    page.gauges(
        "ledgerline_shard_requests_per_second",
        "Load on each shard that it leads",
        rates,
    )
}

fn of_load(load: &Load, page: &mut Page) -> fmt::Result {
    let outcomes = [
        ("commit", load.commits.count()),
        ("rollback", load.rollbacks),
    ];
    let outcomes = outcomes.map(|(outcome, count)| ([("outcome", outcome.into())], count as f64));
    page.counters(
        "ledgerline_transactions",
        "Transactions that have ended",
        outcomes,
    )?;
    page.counters(
        "ledgerline_fast_path_commits",
        "Commits of blind transactions",
        [([], load.fast_commits as f64)],
    )?;
    page.counters(
        "ledgerline_retries",
        "Transactions run again, unseen by clients",
        [([], load.retries as f64)],
    )?;
    // A series that is absent until its first error has no increase, and so would raise no alert.
    let mut errors = load.errors.clone();
    for code in ["40001", "40003", "40P01", "XX000"] {
        errors.entry(code.into()).or_default();
    }
    let errors = errors
        .into_iter()
        .map(|(code, count)| ([("sqlstate", code)], count as f64));
    page.counters(
        "ledgerline_errors",
        "Errors that clients were told of",
        errors,
    )?;
    page.histogram(
        "ledgerline_transaction_duration_seconds",
        "From first statement to commit",
        &load.commits,
    )?;
    page.histogram(
        "ledgerline_statement_duration_seconds",
        "Time taken by each statement",
        &load.statements,
    )?;
    let sessions = State::ALL.map(|it| {
        (
            [("state", it.name().into())],
            load.sessions.get(&it).map_or(0.0, |count| *count as f64),
        )
    });
    page.gauges("ledgerline_sessions", "Connected clients", sessions)?;
    let oldest = load.oldest_transaction.as_secs_f64();
    page.gauge(
        "ledgerline_oldest_transaction_seconds",
        "Age of the oldest open transaction",
        Some(oldest),
    )
}

fn of_cluster(cluster: &ClusterStatus, page: &mut Page) -> fmt::Result {
    page.gauge(
        "ledgerline_cluster_full",
        "Whether new rows are refused for want of room",
        Some((cluster.room >= placement::Room::Full).into()),
    )?;
    let health = cluster.health();
    page.gauge(
        "ledgerline_cluster_available",
        "Whether the oracle and all shards serve",
        Some(health.is_available().into()),
    )?;
    page.gauge(
        "ledgerline_cluster_healthy",
        "Whether all nodes are well too",
        Some((health == Health::Healthy).into()),
    )?;
    let states = [NodeState::Up, NodeState::Waiting, NodeState::Down];
    let kinds = [Role::Oracle, Role::Data, Role::Coordinator]
        .into_iter()
        .flat_map(|role| states.map(|state| (role, state)));
    let counts = kinds.map(|kind @ (role, state)| {
        let count = cluster
            .nodes
            .iter()
            .filter(|it| (it.role, it.state) == kind)
            .count();
        (
            [("role", role.to_string()), ("state", state.to_string())],
            count as f64,
        )
    });
    page.gauges("ledgerline_cluster_nodes", "Nodes of the cluster", counts)?;
    let regions =
        (cluster.regions.iter()).map(|it| ([("region", it.name.clone())], it.can_be_lost.into()));
    page.gauges(
        "ledgerline_cluster_region_can_be_lost",
        "Whether the cluster would serve on, with every commit, if the region failed now",
        regions,
    )?;
    let shards = || cluster.shards.iter();
    page.gauge(
        "ledgerline_cluster_shards",
        "Shards of the cluster",
        Some(shards().count() as f64),
    )?;
    let (stopped, moving) = (
        shards().filter(|it| !it.group.serves()).count(),
        shards().filter(|it| it.moving.is_some()).count(),
    );
    page.gauge(
        "ledgerline_cluster_shards_unavailable",
        "Those that do not serve",
        Some(stopped as f64),
    )?;
    page.gauge(
        "ledgerline_cluster_shards_moving",
        "Those that are being moved",
        Some(moving as f64),
    )
}

struct Page<'a>(DescriptorEncoder<'a>);

/// A value, with its labels.
type Sample<const LABELS: usize> = ([(&'static str, String); LABELS], f64);

impl Page<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: Option<f64>) -> fmt::Result {
        self.gauges(name, help, value.map(|it| ([], it)))
    }

    fn gauges<const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = Sample<LABELS>>,
    ) -> fmt::Result {
        let mut family = self
            .0
            .encode_descriptor(name, help, None, MetricType::Gauge)?;
        samples
            .into_iter()
            .try_for_each(|(labels, value)| match LABELS {
                0 => family.encode_gauge(&value),
                _ => family.encode_family(&labels)?.encode_gauge(&value),
            })
    }

    fn counters<const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = Sample<LABELS>>,
    ) -> fmt::Result {
        let mut family = self
            .0
            .encode_descriptor(name, help, None, MetricType::Counter)?;
        samples
            .into_iter()
            .try_for_each(|(labels, value)| match LABELS {
                0 => family.encode_counter::<NoLabelSet, _, f64>(&value, None),
                _ => family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, f64>(&value, None),
            })
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        // The library takes the largest number for infinity.
        let buckets = Vec::from_iter(
            histogram
                .buckets()
                .map(|(end, count)| (end.min(f64::MAX), count)),
        );
        let mut family = self
            .0
            .encode_descriptor(name, help, None, MetricType::Histogram)?;
        family.encode_histogram::<NoLabelSet>(
            histogram.total().as_secs_f64(),
            histogram.count(),
            &buckets,
            None,
        )
    }
}
