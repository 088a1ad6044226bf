//! Refuses to write users' rows while the cluster's disks are nearly full.
//!
//! Each batch is judged as it is sent, so a long statement stops too. Locks, sequences and the catalog
//! are never refused, and so neither is `DROP` or `TRUNCATE`.

use placement::Room;
use protocol::Change;
use types::{Action, SqlError};

pub fn check_changes<'a>(
    room: Room,
    mut changes: impl Iterator<Item = &'a Change>,
) -> Result<(), SqlError> {
    if room < Room::Full {
        return Ok(());
    }
    changes.try_for_each(|change| match change {
        Change::Lock(_) => Ok(()),
        Change::Mutate(mutation, _) if mutation.action == Action::Delete => check_deletion(room),
        Change::Put(None) | Change::Remove(_) => check_deletion(room),
        Change::Insert(_)
        | Change::InsertOrFind(..)
        | Change::Mutate(..)
        | Change::Put(Some(_)) => check_growth(room),
    })
}

pub fn check_growth(room: Room) -> Result<(), SqlError> {
    refuse_from(Room::Full, room)
}

fn check_deletion(room: Room) -> Result<(), SqlError> {
    refuse_from(Room::Exhausted, room)
}

fn refuse_from(limit: Room, room: Room) -> Result<(), SqlError> {
    match room >= limit {
        true => Err(protocol::disks_are_full(room)),
        false => Ok(()),
    }
}
