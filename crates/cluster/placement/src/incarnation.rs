//! What `ledgerline recover` has decided, which every oracle and data node saves.
//!
//! A forced recovery first *fences* the cluster: it begins an incarnation in which no client is served
//! and no shard's resolved timestamp moves. Once every group has a leader, it begins another, into
//! which the nodes restart. That one says which commits, if any, are discarded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use base::{ClusterId, Generation, GroupId, NodeId, Term, Timestamp};
use multiraft::Position;
use serde::{Deserialize, Serialize};

const UNLISTED_COPIES: &str = "has set aside copies that may have commits which the cluster has lost; \
    run `ledgerline recover` to write those to a file";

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
    /// While it is fenced: where each last copy's log ended, before it went on alone. See also [`Self::FORK`],
    /// [`Self::unwitnessed_losses`], [`Self::unproven`] and [`Self::lossless_since`], which are kept here
    /// since this struct can gain no field.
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
    /// Is among the last copies if some shards have a history that the oracles have lost. Its term is the
    /// oracles' as that was found, and its index the last timestamp that both histories share.
    pub const FORK: GroupId = GroupId::POSITIONS;

    /// The last moment that the oracles' history shares with every shard's, if they have parted.
    pub fn fork(&self) -> Option<Timestamp> {
        Some(Timestamp(self.last_copies.get(&Self::FORK)?.index))
    }

    /// Stays among the last copies for good, from cluster version 7. Its index is a count.
    const UNWITNESSED_LOSSES: GroupId = GroupId::INCARNATION;

    /// How many recoveries lost commits when the oracles were lost too. Nothing could then show which
    /// shards had gone back with the oracles.
    pub fn unwitnessed_losses(&self) -> u32 {
        let count = self.last_copies.get(&Self::UNWITNESSED_LOSSES);
        count.map_or(0, |it| it.index as u32)
    }

    /// Stays among the last copies until a recovery may have lost commits, from cluster version 7. Its
    /// index is a generation.
    const LOSSLESS_SINCE: GroupId = GroupId::COMMITS;

    /// No recovery has lost a commit of this generation, or of a later one.
    pub fn lossless_since(&self) -> Generation {
        let noted = self.last_copies.get(&Self::LOSSLESS_SINCE);
        noted.map_or(self.generation, |it| Generation(it.index))
    }

    pub fn note_lossless_since(&mut self, Generation(index): Generation) {
        let noted = Position {
            index,
            ..Position::ORIGIN
        };
        self.last_copies.insert(Self::LOSSLESS_SINCE, noted);
    }

    /// Stays among the last copies for good. Its term and its index are the two ends of a span of time.
    const UNPROVEN: GroupId = GroupId::REINSTATEMENTS;

    /// One span that covers every moment whose commits a recovery has kept without proof that it had all of them.
    pub fn unproven(&self) -> Option<Gap> {
        let span = self.last_copies.get(&Self::UNPROVEN)?;
        Some(Gap {
            cut: Timestamp(span.term.0),
            resumed: Timestamp(span.index),
        })
    }

    /// Widens the [unproven](Self::unproven) span to cover a later one.
    pub fn note_unproven(&mut self, later: Gap) {
        let cut = self
            .unproven()
            .map_or(later.cut, |it| it.cut.min(later.cut));
        let span = Position {
            term: Term(cut.0),
            index: later.resumed.0,
        };
        self.last_copies.insert(Self::UNPROVEN, span);
    }

    /// Whether the oracle and a shard both go on from last copies, so that neither can show what the other lacks.
    pub fn lacks_witnesses(&self) -> bool {
        self.last_copies.contains_key(&GroupId::ORACLE)
            && self.last_copies.keys().any(|it| it.shard().is_some())
    }

    /// Forgets the last copies of a recovery that has ended.
    pub fn forget_last_copies(&mut self, is_unwitnessed_loss: bool) {
        let index = u64::from(self.unwitnessed_losses()) + u64::from(is_unwitnessed_loss);
        let count = Position {
            index,
            ..Position::ORIGIN
        };
        self.last_copies.retain(|group, _| *group == Self::UNPROVEN);
        (self.last_copies).extend((index > 0).then_some((Self::UNWITNESSED_LOSSES, count)));
    }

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

/// What a node has been told of the whole cluster, for all of its threads to go by.
#[derive(Clone, Default)]
pub struct Bulletin(Arc<Board>);

#[derive(Default)]
struct Board {
    incarnation: Mutex<Option<Incarnation>>,
    /// These two follow from the incarnation, and spare a request its lock.
    is_fenced: AtomicBool,
    gaps_end: AtomicU64,
    wanted: AtomicU64,
    is_disk_filling: AtomicBool,
    cluster_room: crate::room::SharedRoom,
    hold_warnings: Mutex<Vec<String>>,
    has_unlisted_copies: AtomicBool,
}

impl Bulletin {
    /// `None` if the cluster has never been recovered.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.posted().clone()
    }

    pub fn post(&self, incarnation: Incarnation) {
        let mut posted = self.posted();
        let gaps_end = incarnation.gaps.iter().map(|gap| gap.resumed.0).max();
        self.0.gaps_end.store(gaps_end.unwrap_or(0), SeqCst);
        (self.0.is_fenced).store(incarnation.generation.is_fenced(), SeqCst);
        *posted = Some(incarnation);
    }

    pub fn is_fenced(&self) -> bool {
        self.0.is_fenced.load(SeqCst)
    }

    /// Whether a recovery has discarded what a snapshot at `moment` would have shown.
    pub fn is_discarded(&self, moment: Timestamp) -> bool {
        moment.0 < self.0.gaps_end.load(SeqCst)
            && (self.posted().iter().flat_map(|it| &it.gaps)).any(|gap| gap.contains(moment))
    }

    /// The timestamp that every shard should have resolved. It stands still while nothing commits.
    pub fn wanted(&self) -> Timestamp {
        Timestamp(self.0.wanted.load(SeqCst))
    }

    pub fn want(&self, resolved: Timestamp) {
        self.0.wanted.fetch_max(resolved.0, SeqCst);
    }

    /// Whether this node's own disk is short of room.
    pub fn is_disk_filling(&self) -> bool {
        self.0.is_disk_filling.load(SeqCst)
    }

    /// How near the cluster's disks are to full, as last heard.
    pub fn cluster_room(&self) -> crate::Room {
        self.0.cluster_room.get()
    }

    pub(crate) fn note_cluster_room(&self, room: crate::Room) {
        self.0.cluster_room.set_quietly(room);
    }

    pub(crate) fn note_disk(&self, disk: Option<crate::Headroom>) {
        (self.0.is_disk_filling).store(
            disk.is_some_and(|it| it.room() > crate::Room::Ample),
            SeqCst,
        );
    }

    /// Replaces what this node reports of holds on history that seem abandoned.
    pub fn warn_of_holds(&self, texts: Vec<String>) {
        *self.0.hold_warnings.lock().expect("no holder panics") = texts;
    }

    /// Has this node report whether it has set copies aside whose changes are in no file.
    pub fn warn_of_unlisted_copies(&self, has_any: bool) {
        self.0.has_unlisted_copies.store(has_any, SeqCst);
    }

    pub(crate) fn with_warnings(&self, mut vitals: crate::Vitals) -> crate::Vitals {
        let (mut texts, is_urgent) = (
            self.0
                .hold_warnings
                .lock()
                .expect("no holder panics")
                .clone(),
            false,
        );
        if self.0.has_unlisted_copies.load(SeqCst) {
            texts.push(UNLISTED_COPIES.into());
        }
        (vitals.warnings).extend(
            texts
                .into_iter()
                .map(|text| crate::Warning { text, is_urgent }),
        );
        vitals
    }

    fn posted(&self) -> MutexGuard<'_, Option<Incarnation>> {
        (self.0.incarnation.lock()).expect("no holder of this lock panics")
    }
}
