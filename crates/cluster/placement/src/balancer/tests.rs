//! The balancer at work on imagined clusters.

mod regions;
mod sizes;
mod world;

use std::collections::BTreeSet;

use base::{NodeId, Slot};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use self::world::{BYTES, Cost, World, share};
use super::level::TOLERANCE;
use crate::map::Change;
use crate::{NodeInfo, REPLICAS, Standing};

const EVEN: f64 = 0.15;
const SPLITS_PER_HUNT: usize = 5;

/// Slots that each have some part of all the requests, or of all the bytes.
type Lumps = Vec<(Slot, f64)>;
/// The nodes' places, how many shards there are at first, what happens, the hot rows and the fat values.
type Setting = (Vec<(u32, u32)>, usize, Vec<(Event, bool)>, Lumps, Lumps);

fn assert_even(world: &World) {
    let (work, data) = world.unevenness();
    assert!(work <= EVEN && data <= EVEN, "work {work}, data {data}");
}

/// Run with `--nocapture`, this prints the table in `journal/balancing.md`.
fn tell(story: &str, world: &World, cost: Cost) {
    let (work, data) = world.unevenness();
    println!(
        "| {story} | {} | {} | {} | {:.2} | {:.0}% | {:.0}% | {} | {} |",
        cost.waves,
        cost.splits,
        cost.moves,
        cost.copied * world.active().len() as f64 / REPLICAS as f64,
        work * 100.0,
        data * 100.0,
        world.most_led(),
        world.most_neighbours()
    );
}

#[test]
fn a_new_cluster_is_left_alone() {
    for nodes in 3..40 {
        assert_eq!(World::of(nodes).plan(), []);
    }
}

#[test]
fn doubling_splits_each_shard_once_and_moves_nothing() {
    for nodes in [3, 4, 5, 8, 32, 500] {
        let mut world = World::of(nodes);
        world.noise = 0.05;
        world.join(nodes);
        let cost = world.settle();
        tell(&format!("{nodes} to {}", 2 * nodes), &world, cost);
        assert_eq!(
            (cost.waves, cost.splits, cost.moves),
            (1, nodes as usize, 0)
        );
        assert_eq!((world.most_led(), world.most_neighbours() <= 4), (1, true));
        assert!(
            world
                .active()
                .iter()
                .all(|it| world.held_by(it.id).count() == REPLICAS)
        );
        assert_even(&world);
    }
}

#[test]
fn a_few_more_nodes_take_their_shares_at_modest_cost() {
    for (nodes, more) in [(3, 1), (3, 2), (8, 1), (8, 4), (64, 1), (3, 21), (999, 1)] {
        let mut world = World::of(nodes);
        world.join(more);
        let cost = world.settle();
        tell(&format!("{nodes} to {}", nodes + more), &world, cost);
        assert_even(&world);
        assert!(
            cost.splits <= 16 * more as usize && world.most_led() <= 4,
            "{cost:?}"
        );
    }
}

#[test]
fn few_rows_are_sent_twice_when_a_node_is_added() {
    for (nodes, shards) in [(3, 3), (3, 12), (3, 96), (4, 4), (8, 8), (8, 32), (64, 64)] {
        let mut world = World::on(&Vec::from_iter((0..nodes).map(|it| (0, it))), shards);
        world.join(1);
        let cost = world.settle();
        // A node that leads one shard must split it, and the child may have to move in the next wave.
        let most = if shards > nodes as usize { 0.0 } else { 0.13 };
        assert!(
            cost.sent_again <= most,
            "{nodes} nodes, {shards} shards: {cost:?}"
        );
    }
}

#[test]
fn growing_one_node_at_a_time_reuses_small_shards() {
    let (mut world, mut total) = (World::of(3), Cost::default());
    for _ in 3..64 {
        world.join(1);
        while world.begin(&mut total) {
            world.finish();
        }
        assert_even(&world);
    }
    tell("3 to 64, one at a time", &world, total);
    assert!(world.map.shards().len() <= 5 * 64);
}

#[test]
fn a_lost_node_is_replaced_in_one_wave_and_before_anything_is_evened() {
    for nodes in [4, 8, 64] {
        let mut world = World::of(nodes);
        world.stand(NodeId(2), Standing::Lost);
        let mut cost = Cost::default();
        world.begin(&mut cost);
        assert_eq!((cost.moves, cost.splits), (REPLICAS, 0));
        assert_eq!(world.plan(), []);
        let cost = world.settle();
        tell(
            &format!("{nodes} to {}, after the repair", nodes - 1),
            &world,
            cost,
        );
        assert_eq!(world.held_by(NodeId(2)).count(), 0);
        assert_even(&world);
    }
}

#[test]
fn the_loss_of_a_machine_among_a_hundred_is_evened_out_nearby() {
    let places: Vec<_> = (0..1000).map(|node| (0, node / 10)).collect();
    let mut world = World::on(&places, places.len());
    (1..=10).for_each(|node| world.stand(NodeId(node), Standing::Lost));
    let cost = world.settle();
    tell("1000 to 990, with the repair", &world, cost);
    assert_even(&world);
    assert!(cost.splits <= 16 * 10, "{cost:?}");
}

#[test]
fn a_spare_node_takes_exactly_the_place_of_a_lost_one() {
    let mut world = World::of(8);
    world.join(1);
    world.stand(NodeId(2), Standing::Lost);
    let cost = world.settle();
    assert_eq!((cost.waves, cost.moves, cost.splits), (1, REPLICAS, 0));
    assert_eq!(world.unevenness(), (0.0, 0.0));
}

#[test]
fn repair_comes_before_drain() {
    let places: Vec<_> = (0..6).map(|machine| (0, machine)).collect();
    let mut world = World::on(&places, 120);
    let (lost, draining) = (NodeId(1), NodeId(4));
    world.stand(draining, Standing::Draining);
    world.stand(lost, Standing::Lost);
    let is_repair = |change: &Change| matches!(change, Change::Move { shard, .. } if world.held_by(lost).any(|it| it.id == *shard));
    let plan = world.clone().plan();
    assert!(!plan.is_empty() && plan.iter().all(is_repair));
}

#[test]
fn a_drain_waits_for_an_heir_that_is_down_rather_than_crowd_a_zone() {
    let mut world = World::on(&[(0, 0), (1, 0), (2, 0)], 1);
    [(0, 1), (1, 1)]
        .into_iter()
        .for_each(|it| world.join_at(it));
    world.stand(NodeId(1), Standing::Draining);
    world.down.insert(NodeId(4));
    world.settle();
    assert!(world.held_by(NodeId(1)).count() > 0);
    world.down.clear();
    world.settle();
    assert_copies_are_safe(&world);
}

#[test]
fn a_move_whose_target_is_lost_turns_back() {
    let mut world = World::on(&[(0, 0), (0, 0), (0, 1)], 1);
    let before = BTreeSet::from_iter(world.map.shards()[0].replicas.clone());
    world.join_at((0, 2));
    world.begin(&mut Cost::default());
    assert!(world.map.shards()[0].replicas.contains(&NodeId(4)));
    world.stand(NodeId(4), Standing::Lost);
    world.begin(&mut Cost::default());
    assert_eq!(
        BTreeSet::from_iter(world.map.shards()[0].replicas.clone()),
        before
    );
}

#[test]
fn a_hot_row_gets_a_node_to_itself_and_then_the_splitting_stops() {
    for part in [0.03, 0.1, 0.2, 0.7] {
        let mut world = World::of(8);
        world.hot = vec![(Slot(1_234_567_890), part)];
        let cost = world.settle();
        tell(&format!("8, one row with {part} of the work"), &world, cost);
        let (work, data) = world.unevenness();
        assert!(
            work <= (part * 8.0 - 1.0).max(0.0) + EVEN && data <= EVEN,
            "{work} {data}"
        );
        assert!(cost.splits <= 20, "{cost:?}");
    }
}

#[test]
fn large_shards_are_halved_in_place_unless_one_slot_makes_them_so() {
    let mut world = World::of(3);
    world.settings.max_shard_bytes = (BYTES / 20.0) as u64;
    world.fat = vec![(Slot(77), 0.1)];
    let cost = world.settle();
    let sizes = world
        .map
        .shards()
        .iter()
        .map(|it| share(it.slots, &world.fat));
    assert_eq!(sizes.filter(|&size| size > 1.0 / 20.0).count(), 1);
    assert!(cost.splits <= 24 && cost.moves <= 3, "{cost:?}");
}

#[derive(Clone, Debug)]
enum Event {
    Join(Vec<(u32, u32)>),
    Stand(prop::sample::Index, Standing),
    /// Rows become hot, each with this part of one node's share of the work.
    Heat(Vec<(u32, f64)>),
}

fn events(zones: u32, machines: u32) -> impl Strategy<Value = Vec<(Event, bool)>> {
    let standing =
        prop::sample::select(&[Standing::Active, Standing::Draining, Standing::Lost][..]);
    let event = prop_oneof![
        vec((0..zones, 0..machines), 1..8).prop_map(Event::Join),
        (any::<prop::sample::Index>(), standing).prop_map(|(node, to)| Event::Stand(node, to)),
        vec((any::<u32>(), 0.0..0.7), 0..3).prop_map(Event::Heat),
    ];
    vec((event, any::<bool>()), 0..8)
}

/// Each event either finds the cluster settled, or strikes while a wave is under way.
fn live_through(world: &mut World, events: Vec<(Event, bool)>) {
    for (event, is_sudden) in events {
        match is_sudden {
            true => drop(world.begin(&mut Cost::default())),
            false => drop(world.settle()),
        }
        let nodes = world.active().len();
        match event {
            Event::Join(places) => places.into_iter().for_each(|it| world.join_at(it)),
            Event::Stand(node, to) => {
                let node = node.get(world.map.nodes());
                let is_possible = match node.standing {
                    Standing::Active => to != Standing::Active && nodes > REPLICAS,
                    _ => to == Standing::Active,
                };
                if is_possible {
                    world.stand(node.id, to);
                }
            }
            Event::Heat(rows) => {
                let rows = rows.into_iter();
                world.hot = rows.map(|(slot, part)| (Slot(slot), part / 80.0)).collect();
            }
        }
    }
    world.settle();
}

/// What noise provokes in a settled cluster, which must be wholly still once the noise stops.
/// Returns that cost, and how much more even it has left the nodes, in all.
fn endure_noise(world: &mut World) -> (Cost, f64) {
    let (mut cost, before) = (Cost::default(), world.total_unevenness());
    for _ in 0..60 {
        world.begin(&mut cost);
        world.finish();
    }
    let gain = before - world.total_unevenness();
    world.noise = 0.0;
    world.settle();
    assert_eq!(world.plan(), []);
    (cost, gain)
}

/// Noise may yet tip a node that was left at the edge of the tolerance, but only once.
fn assert_stays_still(world: &mut World) {
    let (cost, _) = endure_noise(world);
    assert!(cost.moves + cost.splits <= world.active().len(), "{cost:?}");
}

/// Around a hot row or a fat value, one step may not do for a node that is tipped. The lump must first
/// be found, by splits in place. And noise may let a node that was stuck far from its share be rid of
/// it at last, so one more step is allowed for each tolerance that is gained in evenness.
fn assert_moves_only_to_some_purpose(world: &mut World) {
    let (cost, gain) = endure_noise(world);
    let lumps = world.hot.len() + world.fat.len();
    let hunts = cost.splits_in_place.min(SPLITS_PER_HUNT * lumps);
    let allowed = world.active().len() + hunts + (gain / TOLERANCE).round() as usize;
    assert!(cost.moves + cost.splits <= allowed, "{cost:?}, {gain}");
}

fn assert_copies_are_safe(world: &World) {
    let active = world.active();
    let kinds = |nodes: &[&NodeInfo]| {
        let machines: BTreeSet<_> = nodes.iter().map(|it| it.machine()).collect();
        let zones: BTreeSet<_> = nodes.iter().map(|it| &it.zone).collect();
        (machines.len().min(REPLICAS), zones.len().min(REPLICAS))
    };
    for shard in world.map.shards() {
        let holders: Vec<_> = shard.holders().map(|id| world.map.node(id)).collect();
        assert!(holders.len() == REPLICAS && holders.iter().all(|it| active.contains(it)));
        assert_eq!(kinds(&holders), kinds(&active), "{holders:?}");
    }
}

#[test]
fn noise_cuts_no_crumb_from_a_shard_whose_hot_row_hotter_ones_hide() {
    let places = [(1, 0), (2, 0), (0, 0), (0, 0), (0, 0), (3, 0)];
    let hot = vec![
        (Slot(1729917383), 0.24639688029936538),
        (Slot(3309797088), 0.09255749180391598),
        (Slot(238609294), 0.08728290763280769),
    ];
    end_apart_and_still(&places, 9, vec![], hot, vec![(Slot(0), 0.2603106622733191)]);
}

fn end_apart_and_still(
    places: &[(u32, u32)],
    shards: usize,
    events: Vec<(Event, bool)>,
    hot: Vec<(Slot, f64)>,
    fat: Vec<(Slot, f64)>,
) {
    assert_stays_still(&mut end_apart(places, shards, events, hot, fat));
}

fn end_apart(
    places: &[(u32, u32)],
    shards: usize,
    events: Vec<(Event, bool)>,
    hot: Vec<(Slot, f64)>,
    fat: Vec<(Slot, f64)>,
) -> World {
    let mut world = World::on(places, shards);
    (world.hot, world.fat, world.noise) = (hot, fat, 0.02);
    live_through(&mut world, events);
    assert_copies_are_safe(&world);
    world
}

/// Random cases that once failed.
#[test]
#[rustfmt::skip]
fn noise_sends_no_fat_shard_to_a_node_that_must_then_shed_many_thin_ones() {
    end_apart_and_still(&[(1, 0), (2, 0), (2, 0)], 18,
        vec![(Event::Join(vec![(0, 0), (0, 2)]), true)],
        vec![(Slot(1365516314), 0.2028715541846379)],
        vec![(Slot(1306325445), 0.27607959976628765), (Slot(2900091848), 0.25837353377808486)]);
    end_apart_and_still(&[(1, 0), (0, 0), (3, 2), (3, 2), (0, 2), (2, 2), (0, 0), (2, 2)], 32,
        vec![],
        vec![(Slot(3783566420), 0.24760610134267638), (Slot(4140999428), 0.013735746359257258), (Slot(1258323327), 0.24384117685960002)],
        vec![(Slot(880914797), 0.19438364852098122)]);
    end_apart_and_still(&[(0, 1), (1, 2), (0, 1), (3, 2), (1, 0), (1, 1)], 18,
        vec![(Event::Join(vec![(3, 1), (1, 1)]), false)],
        vec![],
        vec![(Slot(3561986586), 0.1735650274025855), (Slot(3930071550), 0.29599227333139716), (Slot(2713163149), 0.1716765034081192)]);
    end_apart_and_still(&[(0, 0), (1, 2), (0, 1), (2, 1), (3, 1), (1, 0), (0, 0), (1, 0)], 37,
        vec![(Event::Join(vec![(2, 2), (3, 2), (2, 1)]), false), (Event::Heat(vec![]), false), (Event::Heat(vec![(320797946, 0.6282008621321308), (2247751286, 0.05499349072914996)]), true)],
        vec![(Slot(301986096), 0.05999396061543463), (Slot(3501812378), 0.1695266340531729)],
        vec![(Slot(1942845112), 0.29550616724778644), (Slot(1782617361), 0.16563471361755602)]);
    end_apart_and_still(&[(2, 2), (1, 2), (0, 0), (0, 1), (0, 1), (2, 1), (0, 0)], 17,
        vec![(Event::Heat(vec![(1660133107, 0.23255241152307674), (3759541523, 0.18099916422848278)]), false), (Event::Join(vec![(3, 1), (0, 2)]), false)],
        vec![(Slot(3814215531), 0.23537318725618891), (Slot(2163869009), 0.2166062933463797), (Slot(3727607552), 0.10956790619018847)],
        vec![(Slot(1050224491), 0.09929394314418384), (Slot(251102170), 0.2464665133455102)]);
}

/// Random cases that take more steps than there are nodes, and end more even for it.
#[test]
#[rustfmt::skip]
fn a_lump_may_take_several_steps_to_find_or_to_pass_on() {
    let check = |places: &[_], shards, hot, fat| {
        assert_moves_only_to_some_purpose(&mut end_apart(places, shards, vec![], hot, fat));
    };
    check(&[(2, 0), (1, 0), (1, 0), (3, 0), (1, 0)], 5,
        vec![(Slot(3350069595), 0.044570824784639536), (Slot(0), 0.07301562417183005)],
        vec![(Slot(429496730), 0.19241178532705727), (Slot(1717986918), 0.10870708092978568), (Slot(858993459), 0.17026576833656362)]);
    check(&[(3, 1), (3, 2), (1, 1), (0, 1), (0, 2), (2, 2)], 32,
        vec![(Slot(3206429577), 0.11406816831704075), (Slot(3161116095), 0.16702771337619604)],
        vec![]);
    check(&[(2, 0), (1, 2), (2, 0), (0, 0)], 1,
        vec![(Slot(510540164), 0.2542696486288106), (Slot(1187144278), 0.19583653148676794)],
        vec![(Slot(2173489857), 0.0680570306333851), (Slot(4142731134), 0.21160359436722234)]);
}

proptest! {
    #[test]
    fn whatever_happens_it_ends_even_and_stays_still(
        nodes in 3..24_u32,
        shards in 1..40_usize,
        events in events(1, u32::MAX),
    ) {
        let places: Vec<_> = (0..nodes).map(|machine| (0, machine)).collect();
        let mut world = World::on(&places, shards);
        world.noise = 0.02;
        live_through(&mut world, events);
        assert_even(&world);
        assert_copies_are_safe(&world);
        assert_stays_still(&mut world);
    }
}

prop_compose! {
    /// Here evenness may be out of reach: a lone node in its zone must hold every shard.
    fn any_machines_and_load()(
        places in vec((0..4_u32, 0..3_u32), 3..24),
        shards in 1..40_usize,
        events in events(4, 3),
        hot in vec((any::<u32>().prop_map(Slot), 0.0..0.3), 0..4),
        fat in vec((any::<u32>().prop_map(Slot), 0.0..0.3), 0..4),
    ) -> Setting {
        (places, shards, events, hot, fat)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2 * ProptestConfig::default().cases))]

    #[test]
    fn on_any_machines_and_under_any_load_copies_end_apart_and_stay_still(
        (places, shards, events, hot, fat) in any_machines_and_load(),
    ) {
        assert_moves_only_to_some_purpose(&mut end_apart(&places, shards, events, hot, fat));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]

    /// All but a few cases in a million keep the tighter bound, so these always must.
    #[test]
    fn as_a_rule_noise_costs_no_more_than_a_step_for_each_node(
        (places, shards, events, hot, fat) in any_machines_and_load(),
    ) {
        end_apart_and_still(&places, shards, events, hot, fat);
    }
}

#[test]
fn busy_nodes_come_to_lead_a_shard_for_each_core_and_no_more() {
    for (nodes, threads) in [(3, 2), (3, 4), (5, 3), (12, 8)] {
        let mut world = World::of(nodes);
        world.threads = threads;
        let cost = world.settle();
        assert_eq!(
            cost.splits,
            nodes as usize * usize::from(threads - 1),
            "{cost:?}"
        );
        assert_eq!((cost.splits_in_place, cost.moves), (cost.splits, 0));
        assert_eq!(world.most_led(), usize::from(threads));
    }
}

#[test]
fn shards_that_are_not_busy_are_not_split_for_idle_cores() {
    let mut world = World::of(3);
    (world.threads, world.settings.busy_requests_per_second) = (4, u32::MAX);
    assert_eq!(world.settle().waves, 0);
}
