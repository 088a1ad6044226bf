//! Reads consecutive runs as if they were one.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use base::Direction;
use storage::compare;

use super::key::{Prefix, Span};
use super::run::{Run, Update, Updates};

/// Yields, in order, the newest update of each key that no later run has cleared.
pub struct Merge<'a> {
    /// Oldest first, as are their sources.
    runs: &'a [Arc<Run>],
    sources: Vec<Updates<'a>>,
    heads: BinaryHeap<Head<'a>>,
    last_key: &'a [u8],
    has_clears: bool,
}

/// The next update of one run.
struct Head<'a> {
    update: Update<'a>,
    place: usize,
    direction: Direction,
}

impl<'a> Merge<'a> {
    pub fn new(runs: &'a [Arc<Run>], span: Option<&'a Span>) -> Self {
        let mut sources: Vec<_> = runs.iter().map(|run| run.updates(span)).collect();
        let heads = sources.iter_mut().enumerate();
        let direction = span.map_or(Direction::Ascending, |span| span.direction);
        let heads = heads.filter_map(|(place, source)| {
            let update = direction.next(source)?;
            Some(Head {
                update,
                place,
                direction,
            })
        });
        Self {
            runs,
            heads: heads.collect(),
            sources,
            last_key: &[],
            has_clears: runs.iter().any(|run| !run.cleared().is_empty()),
        }
    }
}

impl<'a> Iterator for Merge<'a> {
    type Item = Update<'a>;

    fn next(&mut self) -> Option<Update<'a>> {
        loop {
            let mut head = self.heads.peek_mut()?;
            let Head {
                update,
                place,
                direction,
            } = *head;
            match direction.next(&mut self.sources[place]) {
                Some(next) => head.update = next,
                None => drop(PeekMut::pop(head)),
            }
            let is_newest = std::mem::replace(&mut self.last_key, update.key) != update.key;
            let is_cleared = || clears(&self.runs[place + 1..], Prefix::of(update.key));
            if is_newest && !(self.has_clears && is_cleared()) {
                return Some(update);
            }
        }
    }
}

pub fn clears(runs: &[Arc<Run>], prefix: Prefix) -> bool {
    runs.iter().any(|run| run.cleared().contains(&prefix))
}

/// Each prefix that any of `runs` clears, in order.
pub fn cleared(runs: &[Arc<Run>]) -> Vec<Prefix> {
    let mut cleared: Vec<_> = runs.iter().flat_map(|run| run.cleared()).copied().collect();
    cleared.sort_unstable();
    cleared.dedup();
    cleared
}

pub fn into_one(runs: &[Arc<Run>]) -> Run {
    Run::as_large_as(runs.iter().map(Arc::as_ref)).filled(cleared(runs), Merge::new(runs, None))
}

/// The greatest has the key that comes first, and of those is the newest.
impl Ord for Head<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        (self
            .direction
            .orient(compare(other.update.key, self.update.key)))
        .then(self.place.cmp(&other.place))
    }
}

impl PartialOrd for Head<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head<'_> {}
