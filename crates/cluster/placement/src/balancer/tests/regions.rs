//! The balancer in clusters that are stretched over regions.

use base::Slot;
use proptest::collection::vec;
use proptest::prelude::*;

use super::EVEN;
use super::world::{Cost, World, share};
use crate::Standing;

#[derive(Clone, Debug)]
enum Event {
    Join(usize),
    Lose(prop::sample::Index),
    LoseRegion(usize),
    ReturnAll,
    Prefer(usize),
    Heat(u32),
}

fn any_event() -> impl Strategy<Value = Event> {
    prop_oneof![
        (0..3_usize).prop_map(Event::Join),
        any::<prop::sample::Index>().prop_map(Event::Lose),
        (0..3_usize).prop_map(Event::LoseRegion),
        Just(Event::ReturnAll),
        (0..3_usize).prop_map(Event::Prefer),
        any::<u32>().prop_map(Event::Heat),
    ]
}

fn happen(world: &mut World, event: &Event) {
    let nodes = world.map.nodes().to_vec();
    let active = Vec::from_iter(nodes.iter().filter(|it| it.standing == Standing::Active));
    match *event {
        Event::Join(region) => world.join_in(region),
        Event::Lose(_) if active.is_empty() => {}
        Event::Lose(index) => world.stand(index.get(&active).id, Standing::Lost),
        Event::LoseRegion(region) => {
            let inside = active
                .iter()
                .filter(|it| it.region() == Some(&region.to_string()));
            inside.for_each(|it| world.stand(it.id, Standing::Lost));
        }
        Event::ReturnAll => {
            let lost = nodes.iter().filter(|it| it.standing == Standing::Lost);
            lost.for_each(|it| world.stand(it.id, Standing::Active));
        }
        Event::Prefer(place) => {
            let mut regions = world.map.regions().names().to_vec();
            regions.swap(0, place);
            world.list_regions(regions);
        }
        Event::Heat(slot) => world.hot = vec![(Slot(slot), 0.2)],
    }
}

/// Whether any shard, or any child of a split, is aimed at a majority in one region.
fn gives_a_region_a_majority(world: &World) -> bool {
    world.map.groups().any(|group| {
        let nodes = group.replicas.iter().map(|it| world.map.node(*it));
        let beside = |region| nodes.clone().filter(|it| it.region() == region).count();
        nodes
            .clone()
            .any(|it| 2 * beside(it.region()) > group.replicas.len())
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn no_move_or_split_gives_a_region_a_majority_and_leaders_settle_in_the_first(
        sizes in vec(2..5_usize, 3),
        shards in 1..12_usize,
        copies in prop_oneof![Just(3), Just(5)],
        events in vec((any_event(), any::<bool>()), 0..12),
    ) {
        let mut world = World::stretched(&sizes, shards, copies);
        for (event, has_time_to_finish) in events.iter().chain([&(Event::ReturnAll, true)]) {
            happen(&mut world, event);
            world.begin(&mut Cost::default());
            prop_assert!(!gives_a_region_a_majority(&world), "after {event:?}");
            if *has_time_to_finish {
                world.settle();
                prop_assert!(!gives_a_region_a_majority(&world), "once settled after {event:?}");
            }
        }
        let rank = |id: &_| world.map.regions().rank(world.map.node(*id));
        for shard in world.map.shards() {
            prop_assert!(rank(&shard.replicas[0]) == 0 && shard.replicas.is_sorted_by_key(rank), "{shard:?}");
        }
    }
}

#[test]
fn work_is_evened_out_among_the_nodes_of_the_preferred_region() {
    for (sizes, copies) in [
        ([3, 3, 3], 3),
        ([4, 2, 2], 3),
        ([2, 4, 3], 3),
        ([3, 3, 2], 5),
    ] {
        let mut world = World::stretched(&sizes, 9, copies);
        world.settle();
        for node in world
            .map
            .nodes()
            .iter()
            .filter(|it| it.region() == Some("0"))
        {
            let led = world
                .held_by(node.id)
                .filter(|it| it.replicas[0] == node.id);
            let work: f64 = led.map(|it| share(it.slots, &[])).sum();
            assert!(
                (work * sizes[0] as f64 - 1.0).abs() <= EVEN,
                "{sizes:?}: {work}"
            );
        }
    }
}

#[test]
fn a_lost_regions_replicas_are_rebuilt_only_once_it_is_given_up_and_return_with_it() {
    let mut world = World::stretched(&[2, 2, 2], 6, 3);
    world.settle();
    happen(&mut world, &Event::LoseRegion(0));
    assert_eq!(world.settle().moves, 0);
    world.list_regions(vec!["1".into(), "2".into()]);
    world.settle();
    assert!(world.down.iter().all(|it| world.held_by(*it).count() == 0));
    world.list_regions(vec!["1".into(), "2".into(), "0".into()]);
    happen(&mut world, &Event::ReturnAll);
    world.settle();
    assert!(!gives_a_region_a_majority(&world));
}
