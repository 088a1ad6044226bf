//! Keeps a rollback from taking a sequence back.
//!
//! A rollback spares every counter. But it may undo an `ALTER SEQUENCE`, and so bring back an earlier
//! counter. And it may bring back rows that were deleted before a `setval` made their numbers free.
//!
//! So it first notes the *extent* of each counter: the lowest and highest position that it has had since the
//! cut. A shard knows neither which counter the catalog now names, nor which way that counts. It learns both
//! from the next request, and that counter then moves past its own extent, and all that its successors ever gave.
//! A sequence's counters differ only in their tables, so they are all at one shard.

use std::ops::ControlFlow::{Break, Continue};

use base::{Key, KeySpan, SlotRange, TableId, Timestamp, codec};
use placement::Gap;
use serde::{Deserialize, Serialize};
use storage::{DiskError, Space};
use types::sequence::{CounterRow, Position, Progression};
use types::{Value, row};

use crate::machine::Command;
use crate::mvcc::jumps::next_jump;
use crate::mvcc::versions::{self, RowWrite, Versions};

#[derive(Serialize, Deserialize)]
struct Extent {
    /// The end of the gap that was rolled back.
    resumed: Timestamp,
    /// The counter's last jump. Each that replaces another begins with one.
    jumped: Timestamp,
    lowest: Position,
    highest: Position,
}

/// The command that notes the extent of the first counter at or after the key `from`, which moves past it.
pub(super) fn note_next(
    versions: Versions<'_>,
    (slots, gap): (SlotRange, Gap),
    from: &mut Vec<u8>,
) -> Result<Option<Command>, DiskError> {
    while let Some((counter, jumped, stored)) = next_counter(versions, from)? {
        let position = stored.position;
        let name = [counter.table().0, gap.resumed.0].map(u64::to_be_bytes);
        let name = [counter.primary_key(), name.as_flattened()].concat();
        let key = Key::new(TableId::COUNTER_EXTENTS, &name, counter.slot());
        let is_due = slots.contains(key.slot()) && jumped > Timestamp::ZERO;
        if !is_due || versions.latest(&key)?.is_some() {
            continue;
        }
        let mut extent = Extent {
            resumed: gap.resumed,
            jumped,
            lowest: position,
            highest: position,
        };
        let mut after = gap.cut;
        while let Some(jump) = next_jump(versions, &counter, after)? {
            // The number that was next may have been given afterwards, by a counter that went the other way.
            let (Position::Before(number) | Position::After(number)) = jump.from;
            let given = if jump.from == position {
                position
            } else {
                Position::After(number)
            };
            extent.lowest = extent.lowest.further(given, -1);
            extent.highest = extent.highest.further(given, 1);
            after = jump.at;
        }
        let mut values = vec![Value::Bytes(codec::encode(&extent).into())];
        values.extend(stored.given.into_iter().flatten().map(Value::from));
        let row = row::encode(&values);
        let (row, replaces) = (Some(row), None);
        let overwrite = (key, RowWrite { row, replaces }, Timestamp::ZERO);
        return Ok(Some(Command::Overwrite(Box::new(overwrite))));
    }
    Ok(None)
}

/// A counter is a table whose only row is a position. A user's table may pass for one, which at worst
/// makes a sequence skip.
fn next_counter(
    Versions { store, group }: Versions<'_>,
    from: &mut Vec<u8>,
) -> Result<Option<(Key, Timestamp, CounterRow)>, DiskError> {
    loop {
        let mut rows = Vec::new();
        store.scan(group, Space::Latest, from, None, &mut |key, stored| {
            rows.push((key.to_vec(), stored.to_vec()));
            if rows.len() < 2 {
                Continue(())
            } else {
                Break(())
            }
        })?;
        let Some((key, stored)) = rows.first() else {
            return Ok(None);
        };
        let (key, (stamp, row)) = (versions::key(key)?, versions::split(stored)?);
        *from = KeySpan::table(key.table()).end;
        if rows.get(1).is_none_or(|(next, _)| next >= from)
            && let Some(Ok(counter)) = row.map(CounterRow::decode)
        {
            return Ok(Some((key, stamp, counter)));
        }
    }
}

/// Moves the `position` of the counter at `key` past the extents that rollbacks have noted since it last
/// `jumped`. If there are any, returns the time of the jump that this amounts to.
pub fn pass_extents(
    Versions { store, group }: Versions<'_>,
    (key, progression): (&Key, Progression),
    jumped: Timestamp,
    position: &mut Position,
) -> Result<Option<Timestamp>, DiskError> {
    let KeySpan { start, end } = KeySpan::prefix(TableId::COUNTER_EXTENTS, key.primary_key());
    let (mut latest, mut outcome) = (None, Ok(()));
    store.scan(
        group,
        Space::Latest,
        &start,
        Some(&end),
        &mut |_, stored| {
            match decode(stored) {
                Ok((extent, given)) if jumped <= extent.jumped && jumped < extent.resumed => {
                    let reached = progression.further(extent.lowest, extent.highest);
                    *position = progression.catch_up(*position, reached);
                    if jumped < extent.jumped && !base::planted!("miss-a-successors-wrap") {
                        *position = progression.pass(*position, given);
                    }
                    latest = latest.max(Some(extent.resumed));
                }
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
            Continue(())
        },
    )?;
    outcome.map(|()| latest)
}

/// An extent, and the lowest and highest number that its counter ever gave.
fn decode(stored: &[u8]) -> Result<(Extent, Option<[i64; 2]>), DiskError> {
    let (_, row) = versions::split(stored)?;
    match row::decode(row.unwrap_or_default()).as_deref() {
        Ok([Value::Bytes(bytes)]) => Ok((codec::decode(bytes)?, None)),
        Ok(
            [
                Value::Bytes(bytes),
                Value::Integer(lowest),
                Value::Integer(highest),
            ],
        ) => Ok((codec::decode(bytes)?, Some([*lowest, *highest]))),
        _ => Err(DiskError("the extent of a counter is malformed".into())),
    }
}
