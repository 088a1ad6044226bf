//! Disks that fill, and a ledger that grows.

use std::collections::BTreeSet;

use base::NodeId;

use super::world::{Cost, World};
use crate::{MAX_SHARDS, Room, Standing};

#[test]
fn a_disk_that_is_filling_gives_copies_away_and_gets_none_back() {
    let (mut world, small) = (
        World::on(&Vec::from_iter((0..6).map(|it| (0, it))), 24),
        NodeId(1),
    );
    world.disks.insert(small, 0.3 * world.bytes);
    assert_eq!(world.headroom(small).room(), Room::Exhausted);
    world.settle();
    assert_eq!(world.headroom(small).excess_bytes(), 0);
    assert!(world.held_by(small).count() > 2);
}

#[test]
fn a_lost_nodes_copies_fill_no_other_disk() {
    let mut world = World::on(&Vec::from_iter((0..6).map(|it| (0, it))), 60);
    world.disks = (1..=6).map(|it| (NodeId(it), 0.7 * world.bytes)).collect();
    world.stand(NodeId(1), Standing::Lost);
    assert!(world.settle().moves > 0 && world.held_by(NodeId(1)).count() > 0);
    assert!((2..=6).all(|it| world.headroom(NodeId(it)).room() < Room::Full));
}

#[test]
fn a_copy_whose_target_fills_is_sent_elsewhere() {
    for standing in [Standing::Lost, Standing::Draining] {
        let mut world = World::on(&Vec::from_iter((0..5).map(|it| (0, it))), 1);
        let replicas = |world: &World| world.map.shards()[0].replicas.clone();
        let before = replicas(&world);
        world.stand(before[2], standing);
        world.begin(&mut Cost::default());
        let target = *replicas(&world)
            .iter()
            .find(|it| !before.contains(it))
            .unwrap();
        world.disks.insert(target, 0.3 * world.bytes);
        world.begin(&mut Cost::default());
        let after = replicas(&world);
        assert_eq!(after[..2], before[..2]);
        assert!(![target, before[2]].contains(&after[2]), "{after:?}");
    }
}

/// Run with `--nocapture`, this prints the table in `journal/large-maps.md`.
#[test]
fn four_petabytes_leave_room_in_the_map_and_a_lost_node_is_made_up_by_many() {
    for nodes in [64, 256, 1000] {
        let mut world = World::of(nodes);
        for part in [0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0] {
            world.bytes = part * 4e15 / 3.0;
            world.settle();
        }
        let (shards, lost) = (world.map.shards().len(), NodeId(7));
        assert!(shards <= MAX_SHARDS / 4 * 3 && world.most_led() <= 64);
        super::assert_even(&world);

        world.stand(lost, Standing::Lost);
        let (before, mut first) = (world.map.clone(), Cost::default());
        world.begin(&mut first);
        let cost = world.settle();
        let shared =
            (before.shards().iter().zip(world.map.shards())).filter(|it| it.0.is_held_by(lost));
        let takers = shared.flat_map(|(old, new)| new.holders().filter(|it| !old.is_held_by(*it)));
        let takers = BTreeSet::from_iter(takers).len();
        println!(
            "| {nodes} | {shards} | {:.0} GB | {} kB | {} | {takers} | {} |",
            world.bytes / shards as f64 / 1e9,
            base::codec::encode(&before).len() / 1000,
            first.moves,
            first.waves + cost.waves,
        );
        assert!(world.held_by(lost).count() == 0 && first.moves >= 8 && takers >= 8);
    }
}
