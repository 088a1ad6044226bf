//! Reads consecutive runs as if they were one, through a tree of losers (Knuth, 5.4.1).

use std::hint::select_unpredictable;
use std::sync::Arc;

use base::Direction;
use storage::compare;

use super::key::{ALL_KEYS, Keys, abbreviate};
use super::run::{Run, Update, Updates};

/// Yields, in order, the newest update of each key that no later run has cleared.
pub struct Merge<'a> {
    direction: Direction,
    /// Oldest first.
    sources: Vec<Source<'a>>,
    /// The source that lost at each inner node, and at 0 the one that won them all. The children of
    /// node `n` are `2n` and `2n + 1`, and the sources are the nodes beyond these.
    tree: Vec<usize>,
    /// The rank and the key that were yielded last.
    last: Option<(u128, &'a [u8])>,
}

struct Source<'a> {
    /// A lesser one comes sooner.
    rank: u128,
    next: Option<Update<'a>>,
    rest: Updates<'a>,
}

impl Source<'_> {
    #[inline]
    fn advance(&mut self, direction: Direction) {
        self.next = direction.next(&mut self.rest);
        self.rank = self.next.map_or(u128::MAX, |it| match direction {
            Direction::Ascending => abbreviate(it.key),
            Direction::Descending => !abbreviate(it.key),
        });
    }
}

impl<'a> Merge<'a> {
    pub fn new(runs: &'a [Arc<Run>], keys: Keys<'_>, direction: Direction) -> Self {
        let runs = &runs[runs.iter().rposition(|it| it.clears).unwrap_or(0)..];
        let sources = runs.iter().filter_map(|run| {
            let mut source = Source {
                rank: 0,
                next: None,
                rest: run.updates(keys),
            };
            source.advance(direction);
            source.next.is_some().then_some(source)
        });
        let sources = Vec::from_iter(sources);
        let mut merge = Self {
            direction,
            tree: vec![0; sources.len()],
            sources,
            last: None,
        };
        if !merge.tree.is_empty() {
            merge.tree[0] = merge.play(1);
        }
        merge
    }

    pub fn all(runs: &'a [Arc<Run>]) -> Self {
        Self::new(runs, ALL_KEYS, Direction::Ascending)
    }

    /// Fills in the losers at and below `node`, and returns the winner.
    fn play(&mut self, node: usize) -> usize {
        if let Some(source) = node.checked_sub(self.tree.len()) {
            return source;
        }
        let (left, right) = (self.play(2 * node), self.play(2 * node + 1));
        self.contest(node, left, right)
    }

    #[inline]
    fn contest(&mut self, node: usize, one: usize, other: usize) -> usize {
        let (ours, theirs) = (self.sources[one].rank, self.sources[other].rank);
        let wins = if ours == theirs {
            self.wins_tie(one, other)
        } else {
            ours < theirs
        };
        self.tree[node] = select_unpredictable(wins, other, one);
        select_unpredictable(wins, one, other)
    }

    /// Of two updates of one key, the newer wins.
    #[cold]
    fn wins_tie(&self, one: usize, other: usize) -> bool {
        match (self.sources[one].next, self.sources[other].next) {
            (Some(ours), Some(theirs)) => {
                let order = self.direction.orient(compare(ours.key, theirs.key));
                order.then(other.cmp(&one)).is_lt()
            }
            (ours, _) => ours.is_some(),
        }
    }
}

impl<'a> Iterator for Merge<'a> {
    type Item = Update<'a>;

    #[inline]
    fn next(&mut self) -> Option<Update<'a>> {
        loop {
            let mut winner = *self.tree.first()?;
            let source = &mut self.sources[winner];
            let (rank, update) = (source.rank, source.next?);
            source.advance(self.direction);
            let mut node = (self.tree.len() + winner) / 2;
            while node > 0 {
                winner = self.contest(node, winner, self.tree[node]);
                node /= 2;
            }
            self.tree[0] = winner;
            if self.last.replace((rank, update.key)) != self.last {
                return Some(update);
            }
        }
    }
}

pub fn clears(runs: &[Arc<Run>]) -> bool {
    runs.iter().any(|run| run.clears)
}

pub fn size_bytes(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.size_bytes()).sum()
}

pub fn into_one(runs: &[Arc<Run>]) -> Run {
    let mut run = Run::new(runs[0].space, size_bytes(runs));
    run.clears = clears(runs);
    run.fill(Merge::all(runs));
    run
}
