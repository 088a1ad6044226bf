//! One group as it was at one moment: the runs and segments of that moment, over a snapshot of RocksDB.

use std::sync::Arc;

use base::{Direction, GroupId, Timestamp};
use bytes::Bytes;
use rocksdb::Snapshot;
use storage::{DiskError, Space, Stretch, View, Visitor, compare};

use super::backlog::Layers;
use super::cursor::{Cursor, Source};
use super::database::{Database, reading};
use super::key::{Keys, Prefix, stamp_of};
use super::merge::{self, Merge};
use super::run::{self, Run, Subject};
use super::segments::Segment;

self_cell::self_cell!(
    /// A snapshot that keeps its database open.
    struct OwnedSnapshot {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

pub struct Frozen {
    /// The snapshot may show some of these runs too, which does no harm.
    layers: Layers,
    snapshot: OwnedSnapshot,
}

type Found = Option<(Timestamp, Bytes)>;

impl Frozen {
    /// Called under the group's lock, so that no run slips into RocksDB unseen, nor any later one.
    pub fn new(layers: Layers, database: Arc<Database>) -> Self {
        let snapshot = OwnedSnapshot::new(database, |database| database.snapshot());
        Self { layers, snapshot }
    }

    fn runs(&self, group: GroupId, space: Space) -> &[Arc<Run>] {
        assert_eq!(group, self.layers.group, "another group was frozen");
        &self.layers.runs[space as usize]
    }

    /// Visits what `prefixes` hold, as it will be after `runs`.
    fn walk_over(
        &self,
        (runs, prefixes): (&[Arc<Run>], impl IntoIterator<Item = Prefix>),
        keys: Keys<'_>,
        direction: Direction,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let (database, snapshot) = (
            self.snapshot.borrow_owner(),
            self.snapshot.borrow_dependent(),
        );
        let mut cursor = Cursor::new(
            Source {
                database,
                snapshot,
                keys,
                direction,
            },
            prefixes,
        )?;
        let mut updates =
            (Merge::new(runs, keys, direction).map(|it| (it.key, it.value))).peekable();
        loop {
            let stored = cursor.item();
            let update = updates.next_if(|(key, _)| {
                stored.is_none_or(|(next, _)| direction.orient(compare(key, next)).is_le())
            });
            let Some((key, value)) = update.or(stored.map(|(key, value)| (key, Some(value))))
            else {
                return Ok(());
            };
            if value.is_some_and(|value| visitor(key, value).is_break()) {
                return Ok(());
            }
            if update.is_none() || stored.is_some_and(|(next, _)| next == key) {
                cursor.advance()?;
            }
        }
    }

    /// The row's first key in the history whose timestamp is above `after` and not above `through`.
    fn first_within(
        &self,
        layers: (&[Arc<Run>], impl IntoIterator<Item = Prefix>),
        row: &[u8],
        [after, through]: [Timestamp; 2],
    ) -> Result<Found, DiskError> {
        let [start, end] =
            [after, through].map(|it| [row, &it.0.saturating_add(1).to_be_bytes()].concat());
        let mut first = None;
        self.walk_over(
            layers,
            (&start, Some(&end)),
            Direction::Ascending,
            &mut |key, value| {
                first = Some((stamp_of(key), Bytes::copy_from_slice(value)));
                std::ops::ControlFlow::Break(())
            },
        )?;
        Ok(first)
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let runs = self.runs(group, space).iter().rev().map(Arc::as_ref);
        if let Some(value) = run::find(runs, space, key) {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        let (database, options) = (
            self.snapshot.borrow_owner(),
            reading(self.snapshot.borrow_dependent()),
        );
        let value = database.get(&options, Prefix::Space(group, space), key)?;
        match (&value, space, self.layers.segments.covering(stamp_of(key))) {
            (None, Space::History, Some(segment)) => database.get(&options, segment.prefix(), key),
            _ => Ok(value),
        }
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        let Stretch {
            group,
            space,
            start,
            end,
            direction,
        } = stretch;
        let runs = self.runs(group, space);
        let segments = self
            .layers
            .segments
            .list
            .iter()
            .take_while(|_| space == Space::History);
        let prefixes = [Prefix::Space(group, space)]
            .into_iter()
            .chain(segments.map(|it| it.prefix()));
        let prefixes = prefixes.take_while(|_| !merge::clears(runs));
        self.walk_over((runs, prefixes), (start, end), direction, visitor)
    }

    /// Goes forward in time a segment at a time. For a recent moment, no file is read at all.
    fn first_replaced_after(
        &self,
        group: GroupId,
        row: &[u8],
        mut after: Timestamp,
    ) -> Result<Found, DiskError> {
        let (all, subject) = (self.runs(group, Space::History), Subject::new(row));
        let matters =
            |run: &&Arc<Run>| run.clears || run.newest() > after && run.last_of(subject).is_some();
        let runs = Vec::from_iter(all.iter().filter(matters).cloned());
        let (segments, loose) = (&self.layers.segments, Prefix::Space(group, Space::History));
        if after < segments.newest && !merge::clears(all) {
            // Few keys are outside the segments, so one look there usually does for all the steps.
            let first_loose = self.first_within((&[], [loose]), row, [after, segments.newest])?;
            let steps = segments.list.iter().map(|it| (it.newest, Some(&**it)));
            for (through, segment) in steps.chain([(segments.newest, None)]) {
                if through <= after {
                    continue;
                }
                let loose = first_loose
                    .as_ref()
                    .filter(|(at, _)| *at <= through)
                    .map(|_| loose);
                let prefixes = loose.into_iter().chain(segment.map(Segment::prefix));
                if let found @ Some(_) =
                    self.first_within((&runs, prefixes), row, [after, through])?
                {
                    return Ok(found);
                }
                after = through;
            }
        }
        self.first_within((&runs, []), row, [after, Timestamp(u64::MAX)])
    }
}
