//! Refuses to write users' rows while the cluster's disks are nearly full.
//!
//! Each batch is judged as it is sent, so a long statement stops too. Locks, sequences and the catalog
//! are never refused, and so neither is `DROP` or `TRUNCATE`.

use coordinator::Change;
use placement::Room;
use types::{Action, SqlError, SqlState};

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
    check_deletion(room)?;
    refuse_if(
        room == Room::Full,
        "Delete rows, drop tables, or add data nodes.",
    )
}

fn check_deletion(room: Room) -> Result<(), SqlError> {
    refuse_if(
        room == Room::Exhausted,
        "Drop or truncate tables, or add data nodes.",
    )
}

fn refuse_if(is_refused: bool, hint: &'static str) -> Result<(), SqlError> {
    let message = "could not write: the cluster's disks are nearly full";
    match is_refused {
        true => Err(SqlError::new(SqlState::DISK_FULL, message).with_hint(hint)),
        false => Ok(()),
    }
}
