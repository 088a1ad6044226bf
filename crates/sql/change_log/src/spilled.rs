//! Puts a statement's events [in order](super::order) in temporary files, once they are too many to keep.
//!
//! A sort by key brings each event that takes one beside the one that frees it. Only those pairs of
//! numbers come into memory, and say which place each event has. A second sort puts it there.

use base::codec;
use changefeed::Part;
use failure::Failure;
use planner::RowEvent;
use resources::spill::{Sorted, Sorter, by_columns};
use resources::{Budget, Share, count_rows};
use types::{SqlError, SqlState, Value};

use crate::precedence::Precedence;
use crate::statement::StatementLog;

type Row = Vec<Value>;

/// Says that an event does not depart before it arrives.
const NO_PLACE: u32 = u32::MAX;
/// Each may take two places.
const MAX_EVENTS: u32 = NO_PLACE / 2;
const PARTS: [Part; 3] = [Part::Whole, Part::Departure, Part::Arrival];

pub struct SpilledEvents {
    /// Each is encoded, in the order of their numbers.
    events: Sorter,
    /// A key, whether it is taken or else freed, and by which event.
    keys: Sorter,
    count: u32,
}

impl SpilledEvents {
    pub fn new(budget: Budget<'_>) -> Self {
        Self {
            events: sorter(budget, 0),
            keys: sorter(budget, 2),
            count: 0,
        }
    }

    pub async fn add(&mut self, event: RowEvent) -> Result<(), SqlError> {
        if self.count == MAX_EVENTS {
            let message = "a statement changes the keys of too many published rows";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let number = Value::Integer(self.count.into());
        self.count += 1;
        for (keys, is_taken) in [(&event.frees, false), (&event.takes, true)] {
            let row = |it: &base::Key| {
                vec![
                    Value::Bytes(it.as_bytes().into()),
                    is_taken.into(),
                    number.clone(),
                ]
            };
            self.keys.add_rows(keys.iter().map(row)).await?;
        }
        let encoded = Value::Bytes(codec::encode(&event)[..].into());
        self.events.add_rows([vec![encoded]]).await
    }

    pub async fn log(self, log: &StatementLog<'_, '_>) -> Result<(), Failure> {
        let (mut share, mut placed) = (Share::default(), sorter(log.budget, 1));
        let places = places(log, self.keys, self.count, &mut share).await?;
        let mut events = self.events.finish().await?;
        for [departure, last] in places {
            let event = next(&mut events).await?.expect("each has been stored");
            let parts: &[_] = match departure {
                NO_PLACE => &[(last, 0)],
                _ => &[(departure, 1), (last, 2)],
            };
            let row = |&(place, part): &(u32, i64)| {
                vec![Value::Integer(place.into()), part.into(), event[0].clone()]
            };
            placed.add_rows(parts.iter().map(row)).await?;
        }
        drop((share, events));
        let mut placed = placed.finish().await?;
        while let Some(row) = next(&mut placed).await? {
            let [_, Value::Integer(part), Value::Bytes(event)] = &row[..] else {
                unreachable!("it was made above");
            };
            let event = codec::decode(event).map_err(|it| SqlError::internal(it.to_string()))?;
            log.log_event(event, PARTS[*part as usize]).await?;
        }
        Ok(())
    }
}

/// For each event, the place of its departure and that of its end.
async fn places(
    log: &StatementLog<'_, '_>,
    keys: Sorter,
    count: u32,
    share: &mut Share,
) -> Result<Vec<[u32; 2]>, SqlError> {
    let (mut keys, mut edges, mut freed) =
        (keys.finish().await?, sorter(log.budget, 2), None::<Row>);
    while let Some(row) = next(&mut keys).await? {
        if row[1] == false.into() {
            freed = Some(row);
        } else if let Some(holder) = freed.as_ref().filter(|it| it[0] == row[0]) {
            edges
                .add_rows([vec![row[2].clone(), holder[2].clone()]])
                .await?;
        }
    }
    // They are sorted here, since a sort of so many in memory would hold the thread.
    let (mut edges, mut precedence) = (edges.finish().await?, Precedence::default());
    let number = |it: &Value| it.as_integer().map_or(0, |it| it as u32);
    let bytes = size_of::<[u32; 2]>() * count as usize;
    log.budget
        .hold(share, bytes + precedence.size_bytes(count))?;
    while let Some(rows) = edges.take(log.batch_rows).await? {
        (rows.iter()).for_each(|it| precedence.add(number(&it[0]), number(&it[1])));
        log.budget
            .hold(share, bytes + precedence.size_bytes(count))?;
        count_rows(rows.len());
    }
    let (mut places, mut place) = (vec![[NO_PLACE; 2]; count as usize], 0);
    precedence.sort(count, |event, part| {
        places[event as usize][usize::from(part != Part::Departure)] = place;
        place += 1;
    });
    Ok(places)
}

/// It sorts by the first `columns`.
fn sorter(budget: Budget<'_>, columns: usize) -> Sorter {
    Sorter::of_rows(budget.resources, by_columns(0..columns))
}

async fn next(rows: &mut Sorted) -> Result<Option<Row>, SqlError> {
    count_rows(1);
    rows.next_if(|_| true).await
}
