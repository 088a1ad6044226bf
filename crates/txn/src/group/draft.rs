//! Runs a group's members, one after another, on the rows that the group holds.

use base::{HashMap, Key};
use bytes::Bytes;
use shard::protocol::{Change, Step};
use value::SqlError;

use crate::{Blind, BlindError, TxnError};

/// The most that a group writes, so that each of its messages stays well within a frame.
const MAX_GROUP_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Draft {
    rows: HashMap<Key, Row>,
    members: u16,
    size_bytes: usize,
}

struct Row {
    committed: Option<Bytes>,
    steps: Vec<Step>,
}

pub enum Verdict {
    Accepted,
    /// It fails on committed rows, and so whatever becomes of the group.
    Failed(BlindError),
    Deferred,
}

impl Draft {
    pub fn hold(&mut self, key: Key, committed: Option<Bytes>) {
        let steps = Vec::new();
        self.rows.insert(key, Row { committed, steps });
    }

    pub fn run(&mut self, blind: &Blind) -> Verdict {
        let (mut made, mut rests_on_others) = (Vec::with_capacity(4), false);
        for (place, changes) in blind.statements.iter().enumerate() {
            for (key, change) in changes {
                let Some(Row { committed, steps }) = self.rows.get(key) else {
                    return Verdict::Deferred;
                };
                rests_on_others |= !steps.is_empty();
                let row = steps.last().map_or(committed, |step| &step.row);
                match apply(place, key, change, row.as_ref()) {
                    Ok(row) => made.push(row),
                    // The others may yet abort. It will be among the first of the next group.
                    Err(_) if rests_on_others && !base::planted!("fail-on-a-draft") => {
                        return Verdict::Deferred;
                    }
                    Err(error) => return Verdict::Failed(error),
                }
            }
        }
        let size_bytes: usize = made.iter().flatten().map(Bytes::len).sum();
        if self.size_bytes + size_bytes > MAX_GROUP_BYTES {
            return Verdict::Deferred;
        }
        for (key, row) in blind.keys().zip(made) {
            let (held, place) = (self.rows.get_mut(key).expect("it was found"), self.members);
            held.steps.push(Step { place, row });
        }
        self.size_bytes += size_bytes;
        self.members += 1;
        Verdict::Accepted
    }

    pub fn members(&self) -> u16 {
        self.members
    }

    pub fn into_changes(self) -> impl Iterator<Item = (Key, Vec<Step>)> {
        let rows = self.rows.into_iter().map(|(key, row)| (key, row.steps));
        rows.filter(|(_, steps)| !steps.is_empty())
    }
}

/// What one change of the statement at `place` makes of a row.
fn apply(
    place: usize,
    key: &Key,
    change: &Change,
    row: Option<&Bytes>,
) -> Result<Option<Bytes>, BlindError> {
    let failed = |error: SqlError| BlindError::Statement(place, error.into());
    match (change, row) {
        (Change::Insert(new), None) => Ok(Some(new.clone())),
        (Change::Insert(_), Some(_)) => Err(BlindError::Statement(
            place,
            TxnError::Duplicate(key.clone()),
        )),
        (Change::Mutate(mutation, parameters), Some(row))
            if mutation.matches(row, parameters).map_err(failed)? =>
        {
            mutation.apply(row, parameters).map_err(failed)
        }
        (Change::Mutate(..), _) => Err(BlindError::NeedsSnapshot),
    }
}
