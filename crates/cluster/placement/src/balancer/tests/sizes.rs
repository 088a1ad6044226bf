//! Disks that fill, and a ledger that grows.

use base::NodeId;

use super::world::World;
use crate::{Room, Standing};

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
