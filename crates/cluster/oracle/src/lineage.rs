//! Tells oracles that have restarted from oracles that were put back from a backup, as PostgreSQL's
//! timeline history does.
//!
//! Each primary logs a random number before it issues anything. A coordinator shows the latest that it
//! has seen with each request. If the log lacks that, the coordinator remembers a time that was undone.
//!
//! ```text
//! log:          a  b  | backup |  c          then restored:  a  b  d
//! coordinator:                    c                          c is refused
//! ```

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use base::{Generation, GroupId, codec};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::format::LINEAGE_KEY;

/// A coordinator that has missed this many elections is taken to have missed a restore.
const MAX_TERMS: usize = 1024;

/// Names one primary's term, among all the histories that a cluster's folders have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermId {
    count: u64,
    nonce: u64,
}

/// A primary that has issued timestamps. A forced recovery may lose those of earlier generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PrimaryId {
    pub(crate) generation: Generation,
    pub(crate) term: TermId,
}

impl PrimaryId {
    /// Whether a log that ends with this primary would still name `earlier`, if it had ever had it.
    pub(crate) fn would_recall(self, earlier: Self) -> bool {
        earlier.generation >= self.generation
            && self.term.count.saturating_sub(earlier.term.count) < MAX_TERMS as u64
    }
}

/// The latest terms in the committed log, oldest first.
#[derive(Default)]
pub struct Lineage {
    terms: VecDeque<TermId>,
    is_unsaved: bool,
}

impl Lineage {
    pub fn load(store: &dyn View) -> Result<Self, DiskError> {
        let saved = store.get(GroupId::ORACLE, Space::State, LINEAGE_KEY)?;
        let terms = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        Ok(Self {
            terms: terms.unwrap_or_default(),
            is_unsaved: false,
        })
    }

    pub fn extend(&mut self, nonce: u64) {
        let count = self.latest().map_or(0, |it| it.count + 1);
        if self.terms.len() == MAX_TERMS {
            self.terms.pop_front();
        }
        self.terms.push_back(TermId { count, nonce });
        self.is_unsaved = true;
    }

    pub fn latest(&self) -> Option<TermId> {
        self.terms.back().copied()
    }

    pub fn all(&self) -> impl Iterator<Item = TermId> {
        self.terms.iter().copied()
    }

    pub fn has(&self, term: TermId) -> bool {
        self.terms.binary_search(&term).is_ok()
    }

    pub fn save(&mut self, batch: &mut Batch) {
        if std::mem::take(&mut self.is_unsaved) {
            let terms = codec::encode(&self.terms);
            batch.put(GroupId::ORACLE, Space::State, &[LINEAGE_KEY], &[&terms]);
        }
    }
}

/// The latest term in which a node was given a timestamp. All of its threads share one.
#[derive(Clone, Default)]
pub struct LatestTerm(Arc<Mutex<(Generation, Option<TermId>)>>);

impl LatestTerm {
    /// A forced recovery may lose terms. It has its own means to void what was cached before it.
    pub(crate) fn of(&self, generation: Generation) -> Option<TermId> {
        let (seen_in, term) = *self.0.lock().expect("no holder of this lock panics");
        term.filter(|_| seen_in >= generation)
    }

    pub(crate) fn note(&self, generation: Generation, term: Option<TermId>) {
        let mut latest = self.0.lock().expect("no holder of this lock panics");
        *latest = (generation, term).max(*latest);
    }
}
