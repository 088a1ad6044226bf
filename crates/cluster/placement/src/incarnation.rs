//! What `ledgerline recover` has decided, which every oracle and data node saves.
//!
//! A forced recovery first *fences* the cluster: it begins an incarnation in which no client is served
//! and no shard's resolved timestamp moves. Once every group has a leader, it begins another, into
//! which the nodes restart. That one says which commits, if any, are discarded.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{ClusterId, Generation, GroupId, NodeId, Timestamp};
use multiraft::Position;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub cluster: ClusterId,
    pub generation: Generation,
    /// The nodes that have no part in it.
    pub evicted: BTreeSet<NodeId>,
    /// Those of every recovery so far, oldest first.
    pub gaps: Vec<Gap>,
    /// A part that was prepared before this, and whose decision is forgotten, is aborted. An operator has
    /// accepted that its transaction may be left in part.
    pub written_off: Timestamp,
    /// While it is fenced: where each last copy's log ended, before it went on alone.
    pub last_copies: BTreeMap<GroupId, Position>,
}

/// A span of time whose commits were discarded at every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last timestamp that was kept.
    pub cut: Timestamp,
    /// The first at which the cluster was whole again.
    pub resumed: Timestamp,
}

impl Gap {
    pub fn contains(self, moment: Timestamp) -> bool {
        self.cut < moment && moment < self.resumed
    }
}

impl Incarnation {
    /// That of a cluster which has never been recovered.
    pub fn first(cluster: ClusterId) -> Self {
        Self {
            cluster,
            generation: Generation::default(),
            evicted: BTreeSet::new(),
            gaps: Vec::new(),
            written_off: Timestamp::ZERO,
            last_copies: BTreeMap::new(),
        }
    }

    /// The gap that a shard has yet to roll back, if it has only `resolved` this far.
    pub fn gap_ahead_of(&self, resolved: Timestamp) -> Option<Gap> {
        self.gaps.iter().copied().find(|gap| resolved < gap.resumed)
    }

    /// Notes a later gap, which swallows any that it reaches back to.
    pub fn discard(&mut self, gap: Gap) {
        self.gaps.retain(|earlier| earlier.cut < gap.cut);
        self.gaps.push(gap);
    }
}

/// What a node has been told of the whole cluster, for its parts to go by.
#[derive(Clone, Default)]
pub struct Bulletin(Rc<Board>);

#[derive(Default)]
struct Board {
    incarnation: RefCell<Option<Incarnation>>,
    wanted: Cell<Timestamp>,
}

impl Bulletin {
    /// `None` if the cluster has never been recovered.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.0.incarnation.borrow().clone()
    }

    pub fn post(&self, incarnation: Incarnation) {
        self.0.incarnation.replace(Some(incarnation));
    }

    pub fn is_fenced(&self) -> bool {
        (self.0.incarnation.borrow().iter()).any(|it| it.generation.is_fenced())
    }

    /// Whether a recovery has discarded what a snapshot at `moment` would have shown.
    pub fn is_discarded(&self, moment: Timestamp) -> bool {
        let incarnation = self.0.incarnation.borrow();
        (incarnation.iter().flat_map(|it| &it.gaps)).any(|gap| gap.contains(moment))
    }

    /// The timestamp that every shard should have resolved. It stands still while nothing commits.
    pub fn wanted(&self) -> Timestamp {
        self.0.wanted.get()
    }

    pub fn want(&self, resolved: Timestamp) {
        self.0.wanted.update(|wanted| wanted.max(resolved));
    }
}
