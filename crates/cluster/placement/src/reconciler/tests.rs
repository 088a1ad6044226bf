use base::{BootId, ClusterId, ShardId, Slot, SlotRange, Term};
use multiraft::ReplicaStatus;

use super::*;
use crate::layout::lay_out;
use crate::{Profile, Report, ShardReport};

const SECOND: Duration = Duration::from_secs(1);

/// A reconciler, and nodes that do as the map says unless they are silent.
struct Watch {
    map: ClusterMap,
    reconciler: Reconciler,
    silent: Vec<u32>,
    requests_per_second: u32,
}

impl Watch {
    fn of(nodes: usize) -> Self {
        let mut map = ClusterMap::founded(ClusterId(1), &[]);
        for number in 0..nodes {
            map.apply(Change::Admit(Profile {
                name: number.to_string(),
                role: Role::Data,
                address: format!("m{number}:1").as_str().into(),
                sql_address: None,
                zone: None,
            }));
        }
        let shards = lay_out(
            &map.nodes().iter().collect::<Vec<_>>(),
            nodes,
            crate::REPLICAS,
        );
        map.apply(Change::LayOut(shards));
        map.apply(Change::Establish);
        Self {
            map,
            reconciler: Reconciler::new(Settings::default()),
            silent: Vec::new(),
            requests_per_second: 0,
        }
    }

    fn reports(&self) -> Vec<Report> {
        let nodes = self.map.nodes().iter();
        let reports = nodes
            .filter(|it| !self.silent.contains(&it.id.0))
            .map(|node| {
                let held = || self.map.shards().iter().filter(|it| it.is_held_by(node.id));
                let replicas = held().map(|shard| ReplicaStatus {
                    demoted: Vec::new(),
                    synced: 0,
                    is_unproven: false,
                    can_vote: true,
                    misses_commits: false,
                    remnant: None,
                    group: shard.id.into(),
                    role: match shard.replicas[0] == node.id {
                        true => multiraft::Role::Leader,
                        false => multiraft::Role::Follower,
                    },
                    term: Term(1),
                    leader: None,
                    applied: 1,
                    established: true,
                    replica_set: shard.reached,
                    waiting: None,
                });
                let shards = held().map(|shard| ShardReport {
                    last_used: base::Timestamp::ZERO,
                    timeline: crate::Timeline::default(),
                    oracle_position: None,
                    oldest_ticket: None,
                    shard: shard.id,
                    slots: Some(shard.slots),
                    last_child: None,
                    retained_for: Vec::new(),
                    is_stranded: false,
                    lacks_outcome: false,
                    bytes: 0,
                    requests_per_second: Some(self.requests_per_second),
                });
                Report {
                    vitals: Default::default(),
                    cluster: None,
                    map_version: 0,
                    release: String::new(),
                    format: None,
                    versions: base::VersionRange::THIS_BUILD,
                    generation: base::Generation(0),
                    oracle_commits: crate::OracleCommits::default(),
                    sickness: None,
                    unreachable: Vec::new(),
                    profile: node.profile(),
                    boot: BootId(1),
                    starting: None,
                    replicas: replicas.collect(),
                    shards: shards.collect(),
                    threads: 1,
                }
            });
        reports.collect()
    }

    fn hear(&mut self, reports: &[Report]) -> Load {
        let heard = Hearing::of(&self.map, reports.iter());
        for change in self.reconciler.review(&self.map, &heard, SECOND) {
            self.map.apply(change);
        }
        self.reconciler.load(&self.map, &heard, SECOND)
    }

    /// Returns the last reading of the first shard's requests, if there was one.
    fn pass(&mut self, seconds: usize) -> Option<u32> {
        let readings = (0..seconds).filter_map(|_| self.hear(&self.reports()).usage);
        Some(
            readings.collect::<Vec<_>>().pop()?[0]
                .requests_per_second
                .round() as u32,
        )
    }

    fn lost(&self) -> usize {
        let nodes = self.map.nodes().iter();
        nodes.filter(|it| it.standing == Standing::Lost).count()
    }
}

#[test]
fn a_node_is_lost_after_a_minute_of_unbroken_silence_and_found_at_once() {
    let mut watch = Watch::of(4);
    for (silent, seconds, lost) in [(1, 59, 0), (0, 1, 0), (1, 59, 0), (1, 1, 1), (0, 1, 0)] {
        watch.silent = vec![silent];
        watch.pass(seconds);
        assert_eq!(watch.lost(), lost);
    }
}

#[test]
fn an_outage_is_waited_out_for_ten_times_as_long() {
    let mut watch = Watch::of(12);
    watch.silent = vec![1, 2, 3, 4];
    watch.pass(599);
    assert_eq!(watch.lost(), 0);
    watch.pass(1);
    assert_eq!(watch.lost(), 4);
}

#[test]
fn the_last_node_back_from_an_outage_is_given_its_time() {
    let mut watch = Watch::of(12);
    watch.silent = (1..=12).collect();
    watch.pass(120);
    watch.silent = vec![1];
    watch.pass(45);
    assert_eq!(watch.lost(), 0);
}

#[test]
fn the_load_is_read_only_after_a_calm_and_without_its_bursts() {
    let mut watch = Watch::of(3);
    watch.requests_per_second = 100;
    assert_eq!(watch.pass(8), None);
    watch.requests_per_second = 9000;
    assert_eq!(watch.pass(3), Some(100));

    watch.pass(8);
    let mut newcomer = watch.map.nodes()[0].profile();
    (newcomer.name, newcomer.address) = ("new".into(), "new:1".into());
    watch.map.apply(Change::Admit(newcomer));
    assert_eq!(watch.pass(10), None);
    assert_eq!(watch.pass(1), Some(9000));
}

#[test]
fn a_new_leader_that_has_yet_to_measure_its_load_is_not_taken_to_be_idle() {
    let mut watch = Watch::of(3);
    watch.requests_per_second = 100;
    for _ in 0..20 {
        let mut reports = watch.reports();
        reports[0].shards[0].requests_per_second = None;
        assert_eq!(watch.hear(&reports).usage, None);
    }
}

#[test]
fn a_shard_is_taken_to_be_busier_than_its_slots_only_if_it_nearly_always_is() {
    for (busy_seconds, believed) in [(6, 1.0), (9, 3.0)] {
        let mut watch = Watch::of(3);
        watch.requests_per_second = 100;
        watch.pass(1);
        let mut usage = None;
        for second in 0..10 {
            let mut reports = watch.reports();
            if second < busy_seconds {
                reports[0].shards[0].requests_per_second = Some(300);
            }
            usage = watch.hear(&reports).usage;
        }
        let [first, second] = [0, 1].map(|it| usage.as_ref().unwrap()[it].requests_per_second);
        assert!((first / second - believed).abs() < 0.01, "{first} {second}");
    }
}

#[test]
fn a_child_that_loses_a_node_is_kept_until_its_parent_says_how_the_split_ended() {
    for has_split_off in [false, true] {
        let mut watch = Watch::of(6);
        let (whole, child) = (watch.map.shards()[0].slots, ShardId(6));
        watch.map.apply(Change::Split {
            parent: ShardId(0),
            slots: SlotRange {
                first: Slot(100),
                ..whole
            },
            replicas: [4, 5, 6].map(NodeId).into(),
        });
        watch.map.apply(Change::EstablishChild(child));
        watch.silent = vec![5];
        watch.pass(600);
        assert_eq!(watch.map.splits()[0].stage, Stage::CallingOff);

        let mut reports = watch.reports();
        let parent = &mut reports[0].shards[0];
        parent.last_child = Some(child);
        parent.slots.as_mut().unwrap().last = if has_split_off { Slot(99) } else { whole.last };
        watch.hear(&reports);
        assert_eq!(watch.map.splits(), []);
        assert_eq!(watch.map.has_abandoned(child), !has_split_off);
    }
}

/// What the balancer plans while each of 12 shards gains 10 MB a second, and the first `times` that.
fn plans_during_a_load(begins_at: usize, times: f64) -> Vec<Change> {
    let (mut watch, mut plans) = (Watch::of(12), Vec::new());
    for second in 0..begins_at + 40 {
        let mut reports = watch.reports();
        for (node, report) in reports.iter_mut().enumerate() {
            // The first three are starved.
            let age = if node < 3 { 1.5 } else { node as f64 / 24.0 };
            let bytes = (second as f64 - begins_at as f64 - age).max(0.0) * 10e6;
            for it in &mut report.shards {
                it.bytes = (bytes * if it.shard == ShardId(0) { times } else { 1.0 }) as u64;
            }
        }
        let load = watch.hear(&reports);
        plans.extend(crate::balancer::plan(
            &watch.map,
            &load,
            &Settings::default(),
        ));
    }
    plans
}

#[test]
fn shards_that_grow_alike_are_left_alone_though_their_reports_differ_in_age() {
    for begins_at in 0..20 {
        let plans = plans_during_a_load(begins_at, 1.0);
        assert!(plans.is_empty(), "from {begins_at} s: {plans:?}");
        assert!(!plans_during_a_load(begins_at, 2.0).is_empty());
    }
}
