//! Changes that are sent together, in as few rounds as can be without making a deadlock.
//!
//! A round goes to all of its shards at once. Two transactions that insert the same row must not
//! each win one of its keys, so keys that a rival may also want are claimed in different rounds:
//! the row's first, then those of its unique indexes, in order. That is also the order in which
//! PostgreSQL would find a duplicate.

use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use protocol::{Aim, Change, Mode};
use serde::{Deserialize, Serialize};
use types::Value;

use super::{End, Events, Link, Reference, RowEvent};

/// A batch is full once it is this large, so that it fits in a frame.
const MAX_BYTES: usize = 1 << 20;

pub type Changes = Vec<(Key, Change)>;

#[derive(Default)]
pub struct Batch {
    /// The rows whose unique columns change. Each is locked outright before its entries are, which
    /// is the order in which a child locks them.
    rekeyed: Vec<Key>,
    /// Apart from the other rounds, since most batches have no others.
    first: Changes,
    later: Vec<Changes>,
    /// The parents that its rows need.
    links: Vec<Link>,
    pub events: Events,
    bytes: usize,
}

impl Batch {
    pub fn add(&mut self, round: usize, key: Key, change: Change) {
        self.bytes += key.as_bytes().len() + change.size_bytes();
        self.round(round).push((key, change));
    }

    /// Adds a change to the first round that takes `extra_bytes` more to send than it says.
    pub(super) fn add_heavy(&mut self, key: Key, change: Change, extra_bytes: usize) {
        self.bytes += extra_bytes;
        self.add(0, key, change);
    }

    pub(super) fn mark_oversize(&mut self, row: &super::NewRow) {
        if let Some((key, change)) = row.oversize_mark() {
            self.add(1, key, change);
        }
    }

    pub(super) fn add_rekeyed(&mut self, row: Key) {
        self.bytes += size_of::<Key>() + row.as_bytes().len();
        self.rekeyed.push(row);
    }

    /// The locks to take before the first round.
    pub fn take_rekeyed(&mut self) -> Changes {
        let lock = |row| (row, Change::lock(Mode::Update, Aim::Key));
        self.rekeyed.drain(..).map(lock).collect()
    }

    pub(super) fn add_event(&mut self, event: RowEvent) {
        self.bytes += event.size_bytes();
        self.events.rows.push(event);
    }

    /// Has each of its mutations, which are all alike, send back its old row.
    pub fn echo_old_rows(&mut self) {
        let mut echoing = None;
        for (_, change) in &mut self.first {
            if let Change::Mutate(mutation, _) = change {
                let echo = types::Echo::Before;
                let make = || {
                    Arc::new(types::Mutation {
                        echo,
                        ..types::Mutation::clone(mutation)
                    })
                };
                *mutation = echoing.get_or_insert_with(make).clone();
            }
        }
    }

    pub fn add_link(&mut self, link: Link) {
        self.bytes += link.size_bytes();
        self.links.push(link);
    }

    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// Each of `other`'s changes comes after those that its round has already.
    pub fn append(&mut self, other: Self) {
        for (round, changes) in [other.first].into_iter().chain(other.later).enumerate() {
            self.round(round).extend(changes);
        }
        self.rekeyed.extend(other.rekeyed);
        self.links.extend(other.links);
        self.events.append(other.events);
        self.bytes += other.bytes;
    }

    /// The keys of the first round.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.first.iter().map(|(key, _)| key)
    }

    /// In the order in which they take effect.
    pub fn changes(&self) -> impl Iterator<Item = &(Key, Change)> {
        self.rounds().flatten()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn is_full(&self, max_rows: usize) -> bool {
        self.bytes >= MAX_BYTES || self.rounds().any(|round| round.len() >= max_rows)
    }

    /// Whether any of it could meet a duplicate.
    pub fn inserts(&self) -> bool {
        (self.rounds().flatten()).any(|(_, change)| matches!(change, Change::Insert(_)))
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        self.bytes + self.rounds().flatten().count() * size_of::<(Key, Change)>()
    }

    /// The rounds to send, and the links whose parents are locked by the last changes of the first.
    pub fn into_rounds(mut self) -> (impl Iterator<Item = Changes>, Vec<Link>) {
        self.later.retain(|round| !round.is_empty());
        if self.first.is_empty() && !self.later.is_empty() {
            self.first = self.later.remove(0);
        }
        // Of links that are alike, one that needs its parent comes first, and is the one kept.
        (self.links).sort_unstable_by(|a, b| a.order(b).then(a.may_dangle.cmp(&b.may_dangle)));
        self.links.dedup_by(|a, b| a.order(b).is_eq());
        let lock = |link: &Link| (link.parent_key.clone(), Change::KEY_SHARE);
        self.first.extend(self.links.iter().map(lock));
        let first = (!self.first.is_empty()).then_some(self.first);
        (first.into_iter().chain(self.later), self.links)
    }

    fn rounds(&self) -> impl Iterator<Item = &Changes> {
        [&self.first].into_iter().chain(&self.later)
    }

    fn round(&mut self, round: usize) -> &mut Changes {
        let Some(place) = round.checked_sub(1) else {
            return &mut self.first;
        };
        if self.later.len() <= place {
            self.later.resize_with(round, Vec::new);
        }
        &mut self.later[place]
    }
}

/// A batch in a form that can go to a temporary file.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedBatch {
    rekeyed: Vec<Key>,
    first: Changes,
    later: Vec<Changes>,
    /// Each has the number that the [`Packer`] gave to its foreign key.
    links: Vec<(usize, Vec<Value>, End, bool)>,
    events: Events,
    bytes: usize,
}

/// Keeps the foreign keys that its packed batches refer to.
#[derive(Default)]
pub struct Packer(Vec<Rc<Reference>>);

impl Packer {
    pub fn pack(&mut self, batch: Batch) -> PackedBatch {
        let Batch {
            rekeyed,
            first,
            later,
            links,
            events,
            bytes,
        } = batch;
        let pack = |link: Link| {
            let known = self.0.iter().position(|it| Rc::ptr_eq(it, &link.reference));
            let number = known.unwrap_or(self.0.len());
            self.0.extend(known.is_none().then_some(link.reference));
            (number, link.values, link.end, link.may_dangle)
        };
        PackedBatch {
            rekeyed,
            first,
            later,
            links: links.into_iter().map(pack).collect(),
            events,
            bytes,
        }
    }

    pub fn unpack(&self, packed: PackedBatch) -> Batch {
        let PackedBatch {
            rekeyed,
            first,
            later,
            links,
            events,
            bytes,
        } = packed;
        let unpack = |(number, values, end, may_dangle): (usize, _, _, _)| Link {
            may_dangle,
            ..self.0[number].link(values, end)
        };
        Batch {
            rekeyed,
            first,
            later,
            links: links.into_iter().map(unpack).collect(),
            events,
            bytes,
        }
    }
}
