//! What must hold in every state, and what must be reached for that to mean anything.

use stateright::Property;

use crate::shard::Hold;
use crate::writer::Phase;
use crate::{BOTH, Outcome, Protocol, Row, Timestamp, World};

pub const READ: &str = "a read sees exactly the commits below its snapshot";
pub const VERSIONS: &str = "each version holds exactly the commits up to it, in order";
pub const SAVED: &str = "a commit is at every shard, stored or prepared";
pub const TOLD: &str = "a client is told what its home has logged";
pub const NO_STALL: &str = "with every coordinator dead, the read ends and the rows are freed";

pub fn all() -> Vec<Property<Protocol>> {
    vec![
        Property::always(READ, |_, world| read_is_right(world)),
        Property::always(VERSIONS, |_, world| versions_are_right(world)),
        Property::always(SAVED, |_, world| commits_are_saved(world)),
        Property::always(TOLD, |_, world| clients_are_told_the_truth(world)),
        Property::always(NO_STALL, can_go_on_unaided),
        Property::sometimes(
            "both writers are read after a failover",
            |_, world: &World| world.has_failed_over && world.reader.answer() == Some([1, 1]),
        ),
        Property::sometimes(
            "a reader has a commit timestamp replaced",
            |_, world: &World| {
                let is_replaced = |writer: usize| match world.writers[writer].phase {
                    Phase::Proposing(proposal) => commit(world, writer) > Some(proposal),
                    _ => false,
                };
                !world.has_failed_over && BOTH.into_iter().any(is_replaced)
            },
        ),
    ]
}

fn commit(world: &World, writer: usize) -> Option<Timestamp> {
    match world.decision(writer)? {
        Outcome::Committed(at) => Some(at),
        Outcome::Aborted => None,
    }
}

/// Either row at `time`, by the decisions logged so far.
fn truth(world: &World, time: Timestamp) -> Row {
    BOTH.map(|writer| commit(world, writer).is_some_and(|at| at <= time).into())
}

fn read_is_right(world: &World) -> bool {
    let answer = world.reader.snapshot.zip(world.reader.answer());
    answer.is_none_or(|(snapshot, row)| row == truth(world, snapshot))
}

fn versions_are_right(world: &World) -> bool {
    world.shards.iter().all(|shard| {
        let versions = &shard.versions;
        versions.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && versions.iter().all(|(at, row)| *row == truth(world, *at))
    })
}

fn commits_are_saved(world: &World) -> bool {
    let mut committed = BOTH.into_iter().filter(|it| commit(world, *it).is_some());
    committed.all(|writer| {
        world.shards.iter().all(|shard| {
            let is_logged = matches!(
                shard.holds[writer],
                Hold::Prepared(_) | Hold::Unfolded { .. }
            );
            is_logged || shard.newest().1[writer] > 0
        })
    })
}

fn clients_are_told_the_truth(world: &World) -> bool {
    BOTH.into_iter()
        .all(|writer| match world.writers[writer].phase {
            Phase::Ended(Outcome::Committed(at)) => commit(world, writer) == Some(at),
            Phase::Ended(Outcome::Aborted) => commit(world, writer).is_none(),
            _ => true,
        })
}

/// No step can be repeated, so if one is always possible until the end, the end is reached.
fn can_go_on_unaided(protocol: &Protocol, world: &World) -> bool {
    let mut steps = Vec::with_capacity(16);
    protocol.unaided_steps(world, &mut steps);
    let is_free = world.shards.iter().all(|it| it.holds == [Hold::Free; 2]);
    !steps.is_empty() || (is_free && world.reader.answer().is_some())
}
