//! Sorts entries into a run, and merges runs. Among equals, the earlier entry stays first.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use types::{Aggregate, SortKey, SqlError, compare_rows};

use super::run::Run;
use super::{Entry, Row, held_bytes};
use crate::budget::too_much;

pub type Entries = Box<dyn Iterator<Item = Result<Entry, SqlError>> + Send>;

/// What a sort is to give.
pub struct Goal {
    pub order: Vec<SortKey>,
    pub limit: Option<usize>,
    /// If present, equal entries are one group.
    pub aggregates: Option<Vec<Aggregate>>,
    pub max_entry_bytes: usize,
}

impl Goal {
    fn compare(&self, left: &Entry, right: &Entry) -> Ordering {
        compare_rows(&self.order, &left.0, &right.0)
    }

    pub fn sort(self: Arc<Self>, mut entries: Vec<Entry>) -> Entries {
        entries.sort_by(|left, right| self.compare(left, right));
        self.reduce(entries.into_iter().map(Ok))
    }

    pub fn merge(self: Arc<Self>, mut runs: Vec<Run>) -> Result<Entries, SqlError> {
        let mut heads = BinaryHeap::new();
        for (place, run) in runs.iter_mut().enumerate() {
            let goal = self.clone();
            heads.extend(run.read()?.map(|entry| Head { entry, place, goal }));
        }
        Ok(self.reduce(std::iter::from_fn(move || {
            let mut least = heads.peek_mut()?;
            Some(runs[least.place].read().map(|next| match next {
                Some(next) => std::mem::replace(&mut least.entry, next),
                None => PeekMut::pop(least).entry,
            }))
        })))
    }

    /// Joins the entries of each group, and stops at the limit.
    fn reduce(
        self: Arc<Self>,
        sorted: impl Iterator<Item = Result<Entry, SqlError>> + Send + 'static,
    ) -> Entries {
        if self.aggregates.is_none() {
            return Box::new(sorted.take(self.limit.unwrap_or(usize::MAX)));
        }
        let mut sorted = sorted.peekable();
        Box::new(std::iter::from_fn(move || {
            Some(sorted.next()?.and_then(|mut group| {
                while let Some(more) =
                    sorted.next_if(|it| it.as_ref().map_or(true, |it| it.0 == group.0))
                {
                    let mut pairs = group.1.iter_mut().zip(more?.1);
                    pairs.try_for_each(|(partial, more)| partial.merge(more))?;
                    if held_bytes(&group) > self.max_entry_bytes {
                        return Err(too_much(self.max_entry_bytes));
                    }
                }
                Ok(group)
            }))
        }))
    }

    pub fn finish(&self, entry: Entry) -> Result<Row, SqlError> {
        types::Groups::finish_one(entry, self.aggregates.as_deref().unwrap_or_default())
    }
}

/// The next entry of the run at `place`. The least is the greatest, for the sake of the heap.
struct Head {
    entry: Entry,
    place: usize,
    goal: Arc<Goal>,
}

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.goal.compare(&other.entry, &self.entry)).then(other.place.cmp(&self.place))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}
