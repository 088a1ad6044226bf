//! Random faults under load, from a seed.
//!
//! The toy state machine checks that replicas agree and that each leader has every command. The
//! clients here check acknowledgements and confirmations, and each run ends by demanding recovery.
//! Each seed runs twice: once with the groups staying put, and once with them moving among five
//! nodes, which hear of each plan late.
//! `SEEDS=1000..50000 cargo test -p multiraft random_faults` tries others.

use std::collections::VecDeque;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use multiraft::{Leadership, Settings};
use simhost::{Conditions, DiskImage, Fate, Machine, Random};

use crate::cluster::{ALL_NODES, Cluster, NODES, tiny};
use crate::plan::Plan;

const USUAL_SEEDS: Range<u64> = 0..200;
/// A mended disk was still busy with a slow flush. The faults that these draw have since changed, so
/// passing shows nothing about that: `mending_a_slow_drive_hastens_a_flush_that_it_has_begun` does.
const SEEDS_THAT_ONCE_FAILED: [u64; 2] = [300_531, 301_122];
const FAULTS: usize = 40;
/// So few that a group which one has left stuck is seldom freed by the next change of its members.
const AMBUSHES: usize = 3;
const MAX_RECOVERY: Duration = Duration::from_secs(30);

#[test]
fn random_faults_lose_nothing_and_the_groups_recover() {
    search(Run::InPlace);
}

#[test]
fn random_faults_among_moves_lose_nothing_and_the_groups_recover() {
    search(Run::Moving);
}

#[test]
fn faults_that_are_aimed_at_moves_lose_nothing_and_the_groups_recover() {
    search(Run::AimedAtMoves);
}

#[test]
fn five_copies_lose_nothing_to_random_faults_with_two_damaged_disks() {
    search(Run::FiveCopies);
}

#[derive(Clone, Copy, PartialEq)]
enum Run {
    InPlace,
    Moving,
    AimedAtMoves,
    FiveCopies,
}

fn search(kind: Run) {
    let chosen = std::env::var("SEEDS").ok().map(|range| {
        let (start, end) = range.split_once("..").expect("SEEDS is like 0..100");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let seeds = chosen.unwrap_or(USUAL_SEEDS).chain(SEEDS_THAT_ONCE_FAILED);
    let failed: Vec<_> = seeds.filter(|&it| fails(it, kind)).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(1, Run::Moving), run(1, Run::Moving));
}

fn fails(seed: u64, kind: Run) -> bool {
    catch_unwind(|| run(seed, kind)).is_err()
}

fn run(seed: u64, kind: Run) -> u64 {
    let is_aimed = kind == Run::AimedAtMoves;
    let nodes = if kind == Run::InPlace {
        &NODES[..]
    } else {
        &ALL_NODES
    };
    let mut settings = draw_settings(&Random::new(!seed));
    if is_aimed && seed.is_multiple_of(2) {
        // Learners are sent the log from its start, and slowly.
        settings = Settings {
            max_entry_bytes: 200,
            copy_bytes_per_second: 4_000,
            ..Settings::default()
        };
    }
    let cluster = Cluster::new(seed, settings);
    cluster.sim.run(async {
        match kind {
            Run::FiveCopies => cluster.found_with_five().await,
            _ => cluster.found().await,
        }
        let mut chaos = Chaos {
            cluster: &cluster,
            nodes,
            unheard: Default::default(),
            copies: Default::default(),
            damaged: Vec::new(),
            kind,
        };
        chaos.revive();
        if is_aimed {
            cluster.commit(100).await;
            for _ in 0..AMBUSHES {
                chaos.ambush().await;
            }
        } else {
            for _ in 0..FAULTS {
                chaos.strike().await;
                chaos.load().await;
            }
        }
        chaos.mend();
        let is_stuck = cluster.is_slower_than(MAX_RECOVERY, cluster.settle()).await;
        let statuses = Vec::from_iter(nodes.iter().map(|&node| cluster.replicas(node).statuses()));
        assert!(!is_stuck, "no recovery: {:?} {statuses:#?}", cluster.plans);
    });
    assert!(cluster.machines.iter().all(|m| m.halts().is_empty()));
    cluster.sim.fingerprint()
}

fn draw_settings(random: &Random) -> Settings {
    let (small, large) = (tiny(), Settings::default());
    let draw = |bound: fn(&Settings) -> usize| {
        random.pick(&[1, bound(&small), bound(&small) * 4, bound(&large)])
    };
    Settings {
        max_entry_bytes: draw(|s| s.max_entry_bytes),
        lazy_delay: Settings::default().lazy_delay,
        max_unapplied_bytes: draw(|s| s.max_unapplied_bytes),
        apply_bytes_per_turn: draw(|s| s.apply_bytes_per_turn),
        cache_bytes: draw(|s| s.cache_bytes),
        flush_every_bytes: draw(|s| s.flush_every_bytes),
        log_tail_bytes: draw(|s| s.log_tail_bytes),
        max_log_tail_growth: tiny().max_log_tail_growth,
        max_kept_entries: tiny().max_kept_entries,
        snapshot_chunk_bytes: draw(|s| s.snapshot_chunk_bytes),
        copy_bytes_per_second: random.pick(&[200_000, large.copy_bytes_per_second]),
        demote_after: random.pick(&[
            Duration::from_millis(400),
            small.demote_after,
            large.demote_after,
        ]),
    }
}

struct Chaos<'a> {
    cluster: &'a Cluster,
    nodes: &'a [usize],
    /// For each node, the plans that it has yet to hear, oldest first.
    unheard: [VecDeque<(usize, Plan)>; 5],
    /// An old copy of each node's disk.
    copies: [DiskImage; 5],
    /// The nodes whose disks have lost what they had synced. They are never a majority until they recover.
    damaged: Vec<usize>,
    kind: Run,
}

impl Chaos<'_> {
    async fn strike(&mut self) {
        let (cluster, sim) = (self.cluster, &self.cluster.sim);
        let random = sim.random();
        let node = random.pick(self.nodes);
        let machine = &cluster.machines[node];
        let other = &cluster.machines[self.other_than(node)];
        match random.below(20) {
            0 => machine.crash(),
            1 => machine.cut_power(),
            2 | 3 => self.restart(node),
            4 => {
                self.unheard = Default::default();
                cluster.restart_all();
            }
            5 if machine.is_up() => machine.pause(),
            6 => cluster.isolate(node),
            7 => sim.network().cut(machine, other),
            8 => sim.network().cut_one_way(machine, other),
            9 => sim.network().set_conditions(draw_conditions(random)),
            10 => self.slow_down(node),
            11 => self.copies[node] = cluster.copy_disk(node),
            12..=14 => self.damage(node).await,
            15 => sim.network().heal(),
            16 => self.revive(),
            _ => self.mend(),
        }
    }

    /// Moves the first group to any three nodes, and strikes at some step of that.
    async fn ambush(&mut self) {
        let (cluster, random) = (self.cluster, self.cluster.sim.random());
        self.mend();
        let before = cluster.plans[0].borrow().members.clone();
        let mut members = self.nodes.to_vec();
        random.shuffle(&mut members);
        self.aim(&members[..3]);
        let moment = Duration::ZERO..=Duration::from_millis(random.pick(&[1500, 4000]));
        cluster.sim.sleep(random.span(moment)).await;
        match random.below(4) {
            0 => self.black_out(random.pick(self.nodes)).await,
            1 => {
                self.silence_leader().await;
                self.aim(&before);
            }
            2 => self.strike().await,
            _ => {}
        }
        let arrival = cluster.sim.wait_until(|| cluster.is_plan_reached(0));
        if !cluster.is_slower_than(MAX_RECOVERY, arrival).await {
            cluster.plans[0].borrow_mut().note_reached();
            self.tell_all();
        }
        cluster.sim.sleep(Duration::from_secs(1)).await;
    }

    fn aim(&self, members: &[usize]) {
        self.cluster.plans[0].borrow_mut().aim(members);
        self.tell_all();
    }

    fn tell_all(&self) {
        let cluster = self.cluster;
        let can_hear = |node: &usize| !cluster.machines[*node].is_paused();
        for node in cluster.nodes_up().filter(can_hear) {
            cluster.follow(node, 0, &cluster.plans[0].borrow());
        }
    }

    /// The first group's leader dies with its last entries on its own disk alone.
    async fn silence_leader(&self) {
        let (cluster, network) = (self.cluster, self.cluster.sim.network());
        let leads = |node: &usize| cluster.leadership(*node, 0).is_some();
        let Some(leader) = cluster.nodes_up().find(leads) else {
            return;
        };
        let name = cluster.machines[leader].name().to_owned();
        network.intercept(move |frame| match frame.from == name {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        cluster.sim.sleep(Duration::from_millis(150)).await;
        cluster.machines[leader].crash();
        network.intercept(|_| Fate::Deliver);
    }

    /// The power fails, `gone` stays off for now, and an operator vouches, truthfully, for the rest.
    async fn black_out(&mut self, gone: usize) {
        let cluster = self.cluster;
        if self.damaged.iter().any(|&it| !cluster.is_recovered(it)) {
            return;
        }
        cluster.machines.iter().for_each(Machine::cut_power);
        for &node in self.nodes.iter().filter(|it| **it != gone) {
            self.restart(node);
        }
        cluster.sim.sleep(Duration::from_secs(3)).await;
        for replicas in cluster.nodes_up().map(|node| cluster.replicas(node)) {
            for status in replicas.statuses().iter().filter(|it| it.is_doubted()) {
                let _may_be_refused = replicas.vouch(status.group);
            }
        }
    }

    async fn damage(&mut self, node: usize) {
        let (cluster, random) = (self.cluster, self.cluster.sim.random());
        self.damaged
            .retain(|&it| it != node && !cluster.is_recovered(it));
        if self.damaged.len() >= cluster.plans[0].borrow().members.len() / 2 {
            return;
        }
        self.damaged.push(node);
        let machine = &cluster.machines[node];
        machine.cut_power();
        match random.below(5) {
            0 => machine.drive().wipe(),
            1 => machine.drive().tear_log(1 + random.below(10)),
            2 => cluster.lose_store(node).await,
            _ => machine.drive().restore(&self.copies[node]),
        }
        self.restart(node);
        if random.chance(0.5) {
            // The worst moment to lose another member is while this one is finding its feet.
            let moment = Duration::ZERO..=Duration::from_millis(5);
            cluster.sim.sleep(random.span(moment)).await;
            cluster.sim.network().heal();
            cluster.isolate(self.other_than(node));
        }
    }

    fn slow_down(&self, node: usize) {
        let latency = Duration::from_millis(self.cluster.sim.random().pick(&[5, 50, 400, 4000]));
        self.cluster.slow_disk(node, latency);
        if self.cluster.sim.random().chance(0.3) {
            self.cluster.machines[node].drive().congest();
        }
    }

    fn other_than(&self, node: usize) -> usize {
        let count = self.nodes.len();
        (node + 1 + self.cluster.sim.random().below(count - 1)) % count
    }

    /// A node starts with the latest plans.
    fn restart(&mut self, node: usize) {
        self.unheard[node].clear();
        self.cluster.restart(node);
    }

    /// Sometimes changes a plan, and lets some nodes hear of an earlier change.
    fn replan(&mut self) {
        let (cluster, random) = (self.cluster, self.cluster.sim.random());
        let place = random.below(2);
        let has_arrived = cluster.is_plan_reached(place);
        let mut plan = cluster.plans[place].borrow_mut();
        let before = (plan.version, plan.reached);
        if has_arrived && !plan.is_reached() {
            plan.note_reached();
        } else if random.chance(if has_arrived { 0.3 } else { 0.02 }) {
            let mut members = plan.members.clone();
            for _ in 0..random.within(1..=3) {
                let node = random.pick(self.nodes);
                match members.iter().position(|&it| it == node) {
                    Some(rank) => members.swap(0, rank),
                    None => members[random.below(3)] = node,
                }
            }
            plan.aim(&members);
        }
        for (node, unheard) in self.unheard.iter_mut().enumerate() {
            if before != (plan.version, plan.reached) {
                unheard.push_back((place, plan.clone()));
            }
            let machine = &cluster.machines[node];
            let can_hear = machine.is_up() && !machine.is_paused();
            if let Some((place, plan)) = unheard.pop_front_if(|_| can_hear && random.chance(0.4)) {
                cluster.follow(node, place, &plan);
            }
        }
    }

    fn revive(&mut self) {
        for &node in self.nodes {
            let machine = &self.cluster.machines[node];
            if machine.is_paused() {
                machine.resume();
            } else if !machine.is_up() {
                self.restart(node);
            }
        }
    }

    fn mend(&mut self) {
        let network = self.cluster.sim.network();
        network.heal();
        network.set_conditions(Conditions::default());
        for machine in &self.cluster.machines {
            machine.drive().mend();
        }
        self.revive();
    }

    /// Sends requests for a while to every replica that believes it leads.
    async fn load(&mut self) {
        let (cluster, random) = (self.cluster, self.cluster.sim.random());
        let pause = Duration::from_millis(random.pick(&[1, 20, 150, 300]));
        for _ in 0..random.within(1..=20) {
            cluster.sim.sleep(random.span(Duration::ZERO..=pause)).await;
            if self.kind == Run::Moving {
                self.replan();
            }
            for (node, place) in self.nodes.iter().flat_map(|&node| [(node, 0), (node, 1)]) {
                if let Some(leadership) = cluster.leadership(node, place) {
                    self.request(node, place, &leadership);
                }
            }
        }
    }

    fn request(&self, node: usize, place: usize, leadership: &Leadership) {
        let cluster = self.cluster;
        let host = cluster.machines[node].host();
        let witness = cluster.witnesses[place].clone();

        let is_superseded = witness.borrow().terms_led.last() > Some(&leadership.term());
        let confirmation = leadership.confirm();
        host.spawn(async move {
            let is_confirmed = confirmation.await.is_ok();
            assert!(!(is_confirmed && is_superseded), "confirmed a past leader");
        });

        let command = cluster.command();
        let proposal = leadership.propose(command.clone());
        host.spawn(async move {
            if proposal.await.is_ok() {
                let is_applied = witness
                    .borrow()
                    .commands
                    .iter()
                    .rev()
                    .any(|c| *c == command);
                assert!(is_applied, "acknowledged a command that was not applied");
            }
        });
    }
}

fn draw_conditions(random: &Random) -> Conditions {
    let slowest = Duration::from_millis(random.pick(&[1, 10, 100]));
    Conditions {
        latency: Duration::from_micros(100)..=slowest,
        loss: random.pick(&[0.0, 0.02, 0.3]),
        repetition: random.pick(&[0.0, 0.2]),
        lateness: random.pick(&[0.0, 0.05, 0.3]),
        max_lateness: Duration::from_millis(random.pick(&[20, 500, 5000])),
        reset: random.pick(&[0.0, 0.01]),
    }
}
