//! A row that several transactions are adding to at once.
//!
//! A lock held over a commit allows one update for each commit's round trips. Additions need no
//! such turn-taking: each reserves its increment within the row's [`Bounds`], and prepares that.
//!
//! News of their commits arrives in any order, but versions must be written in timestamp order. So
//! a committed increment is *folded* into a version only when none can still commit below it. Those
//! that could are the ones that were already here when its news came: any later arrival has yet to
//! take its timestamp. Until then, readers add it for themselves.
//!
//! The addition of a transaction that is still running is *open*. It holds its room within the bounds,
//! but holds up no fold: it takes its timestamp only after it prepares, and counts as arriving then.
//!
//! So one undecided addition holds up the folding of all that follow, until the oracle has said that
//! it is not below them. Once an escrow is full, newcomers queue for the row, and it takes no more
//! memory than their connections do.
//!
//! A committed addition cannot be refused, and every later leader would meet it again. So if it has no
//! right result, its columns become [lost values](types::row::lost), and the shard goes on serving.

use std::collections::VecDeque;
use std::rc::Rc;

use base::{Key, Timestamp, TxnId, effort};
use bytes::Bytes;
use protocol::{Caller, Edit, Effect};
use serde::{Deserialize, Serialize};
use types::{Bounds, Increment, Mutation, Reservation, Value};

use super::participant::Participant;
use crate::mvcc::part::PartId;
use crate::mvcc::uncommitted::OWN_ADDITION;
use crate::mvcc::versions::{RowWrite, Version};

const DECIDED_ONCE: &str = "an addition is decided once";
/// Each addition is logged as a whole row, so a wider row is locked and counted like any other.
const MAX_ROW_BYTES: usize = 64 << 10;
/// Each increment keeps and logs its table's padding, which may hold a long default.
const MAX_PADDING_BYTES: usize = 16 << 10;
/// About what an addition costs in memory, beyond its increment.
const ADDITION_BYTES: usize = 48;

/// An addition's number in the order of arrival at its row.
pub type Place = u64;

/// On what terms an addition is in an escrow.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Adder {
    /// Its client has asked to commit.
    Committing,
    /// It is open, and its columns are reservable.
    Beside,
}

#[derive(Default)]
pub struct Escrow {
    /// `None` if the row has been purged with its table. Its additions then come to nothing.
    sum: Option<Sum>,
    /// When the version committed on which a new leader opened it.
    reopened_at: Option<Timestamp>,
    next_place: Place,
    /// In order of arrival.
    open: VecDeque<Reserved>,
    /// Whether the holder of the open additions keeps newcomers out.
    is_closed: bool,
    /// Those that are committing, in order of arrival.
    undecided: VecDeque<Reserved>,
    /// In order of commit.
    committed: VecDeque<Committed>,
    /// How many of `committed` are folded, and on their way to the store.
    folded: usize,
    /// About how much memory its additions take.
    bytes: usize,
}

struct Sum {
    /// The newest version, folds on their way to the log included.
    newest: (Timestamp, Bytes),
    /// `None` if the additions could not be summed. No more are then granted.
    bounds: Option<Bounds>,
}

struct Reserved {
    place: Place,
    holder: Rc<Participant>,
    increment: Increment,
}

struct Committed {
    place: Place,
    at: Timestamp,
    part: PartId,
    increment: Increment,
    /// The additions before this place may commit below it.
    behind: Place,
    /// Whether a later commit had been folded first. `at` is then just above that version.
    is_overtaken: bool,
}

impl Escrow {
    /// An empty one on `version`, unless that is a deletion.
    pub fn on(version: Version) -> Option<Self> {
        let row = version.row?;
        let sum = Some(Sum {
            bounds: Some(Bounds::default()),
            newest: (version.committed, row),
        });
        Some(Self {
            sum,
            ..Self::default()
        })
    }

    /// The same, for additions that an earlier leader had taken.
    pub fn reopen(version: Version) -> Option<Self> {
        let reopened_at = Some(version.committed);
        Some(Self {
            reopened_at,
            ..Self::on(version)?
        })
    }

    /// Whether the row had a version at or after `at` when its additions were inherited.
    pub fn was_reopened_past(&self, at: Timestamp) -> bool {
        Some(at) <= self.reopened_at
    }

    /// Whether the row is narrow enough to be shared.
    pub fn is_narrow(&self) -> bool {
        (self.sum.iter()).all(|sum| sum.newest.1.len() <= MAX_ROW_BYTES)
    }

    /// Whether the increment that `mutation` makes would be small enough to be kept here.
    pub fn has_room_for_padding_of(mutation: &Mutation) -> bool {
        mutation.padding.size_bytes() <= MAX_PADDING_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.undecided.is_empty() && self.committed.is_empty()
    }

    /// Whether it holds nothing but open additions of `txn`'s.
    pub fn holds_only(&self, txn: TxnId) -> bool {
        let is_drained = self.undecided.is_empty() && self.committed.is_empty();
        is_drained && self.open.iter().all(|it| it.holder.txn == txn)
    }

    /// All who are still running. Of those who are committing, the oldest is enough: they are brief,
    /// and if it ends the next is named, so a deadlock always comes to light.
    pub fn holders(&self) -> impl Iterator<Item = &Rc<Participant>> {
        (self.undecided.front().into_iter().chain(&self.open)).map(|it| &it.holder)
    }

    pub fn admits_more(&self) -> bool {
        self.open.is_empty() || !self.is_closed
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// The place of the next addition to arrive.
    pub fn next_place(&self) -> Place {
        self.next_place
    }

    /// Whether every addition before `place` is folded or cancelled.
    pub fn is_settled_before(&self, place: Place) -> bool {
        let mut unfolded = self.committed.range(self.folded..);
        self.undecided.front().is_none_or(|it| it.place >= place)
            && unfolded.all(|it| it.place >= place)
    }

    /// A mutation that is costly, or that meets a bug, must have the row to itself.
    pub fn judge(&self, mutation: &Mutation, parameters: &[Value]) -> Reservation {
        let Some(Sum {
            newest,
            bounds: Some(bounds),
        }) = &self.sum
        else {
            return Reservation::Irregular;
        };
        if base::planted!("ignore-other-reservations") {
            return Bounds::default().judge(&newest.1, mutation, parameters);
        }
        let judge = || bounds.judge(&newest.1, mutation, parameters);
        effort::within(effort::SLICE, judge).unwrap_or(Reservation::Irregular)
    }

    pub fn reserve(
        &mut self,
        holder: &Rc<Participant>,
        increment: Increment,
        adder: Adder,
    ) -> Place {
        if let Some(sum) = &mut self.sum {
            sum.bounds.take_if(|it| it.reserve(&increment).is_none());
        }
        self.is_closed &= !self.open.is_empty();
        self.enter(holder, increment, adder)
    }

    /// Makes one committing addition of some open ones.
    pub fn prepare(
        &mut self,
        holder: &Rc<Participant>,
        open: impl Iterator<Item = Place>,
    ) -> Place {
        let increments = Vec::from_iter(open.map(|place| self.take(place)));
        self.bytes -= increments.iter().map(cost).sum::<usize>();
        let sum = increments.into_iter().reduce(Increment::then);
        self.enter(holder, sum.expect("there is one"), Adder::Committing)
    }

    fn enter(&mut self, holder: &Rc<Participant>, increment: Increment, adder: Adder) -> Place {
        let (place, holder) = (self.next_place, holder.clone());
        self.next_place += 1;
        self.bytes += cost(&increment);
        let list = match adder {
            Adder::Committing => &mut self.undecided,
            Adder::Beside => &mut self.open,
        };
        list.push_back(Reserved {
            place,
            holder,
            increment,
        });
        place
    }

    pub fn increment(&self, place: Place) -> &Increment {
        let mut lists = [&self.undecided, &self.open].into_iter();
        let found = lists.find_map(|list| list.get(find(list, place)?));
        &found.expect(DECIDED_ONCE).increment
    }

    pub fn cancel(&mut self, place: Place) {
        let increment = self.take(place);
        self.bytes -= cost(&increment);
        if let Some(sum) = &mut self.sum {
            sum.release(&increment);
        }
    }

    /// The addition must be one that its row does not show.
    pub fn commit(&mut self, place: Place, part: PartId, at: Timestamp) {
        let newest = self.sum.as_ref().map(|sum| sum.newest.0);
        let overtaker = newest.filter(|newest| at <= *newest);
        // An earlier leader's mistake is in the log, where it would halt every successor too.
        let is_explained = overtaker.is_none() || self.reopened_at.is_some();
        assert!(is_explained, "nothing commits below a folded version");
        let at = overtaker.map_or(at, |newest| Timestamp(newest.0 + 1));
        let (increment, behind) = (self.take(place), self.next_place);
        let order = self.committed.partition_point(|other| other.at < at);
        self.committed.insert(
            order,
            Committed {
                place,
                at,
                part,
                increment,
                behind,
                is_overtaken: overtaker.is_some(),
            },
        );
    }

    /// When the oldest addition committed that is not yet folded.
    pub fn next_to_fold(&self) -> Option<Timestamp> {
        Some(self.committed.get(self.folded)?.at)
    }

    /// Makes the next version, if it is certain which that is. No undecided addition commits at or
    /// below `settled_through`.
    pub fn fold(
        &mut self,
        key: &Key,
        settled_through: Timestamp,
    ) -> Option<(PartId, Timestamp, RowWrite)> {
        let next = self.committed.get(self.folded)?;
        let open = self.open.front();
        let open = open.filter(|_| base::planted!("fold-behind-an-open-addition"));
        let oldest = open.or(self.undecided.front().filter(|_| next.at > settled_through));
        if oldest.is_some_and(|it| it.place < next.behind) && !base::planted!("fold-out-of-order") {
            base::rare!("shard: a committed addition waits for an undecided one");
            return None;
        }
        self.folded += 1;
        let sum = self.sum.as_mut();
        let (row, replaces) = sum.map(|sum| sum.add(key, next)).unzip();
        Some((next.part, next.at, RowWrite { row, replaces }))
    }

    /// The oldest fold is in the store. Returns whose addition that was.
    pub fn retire(&mut self) -> TxnId {
        let stored = self.committed.pop_front().expect("a fold is retired once");
        self.bytes -= cost(&stored.increment);
        self.folded -= 1;
        stored.part.txn
    }

    /// The increments that committed at or below the snapshot, of which the store may have the
    /// oldest. The reader's own come last, above any version.
    pub fn certain_for(&self, reader: Caller) -> Vec<(Timestamp, Increment)> {
        let visible = (self.committed.iter()).take_while(|it| it.at <= reader.snapshot);
        let sees_own = reader.progress.is_some() && !base::planted!("hide-own-additions");
        let open = sees_own.then_some(&self.open).into_iter().flatten();
        let own = open.filter(|it| it.holder.txn == reader.txn);
        let own = own.map(|it| (OWN_ADDITION, it.increment.clone()));
        let visible = visible.map(|it| (it.at, it.increment.clone()));
        visible.chain(own).collect()
    }

    pub fn in_doubt_for(&self, reader: Caller) -> Vec<Edit> {
        let edit = |it: &Reserved| {
            (it.holder).edit_for(reader.snapshot, || Effect::Add(it.increment.clone()))
        };
        let others = (self.undecided.iter()).filter(|it| it.holder.txn != reader.txn);
        others.filter_map(edit).collect()
    }

    fn take(&mut self, place: Place) -> Increment {
        let mut lists = [&mut self.undecided, &mut self.open].into_iter();
        let taken = lists.find_map(|list| list.remove(find(list, place)?));
        taken.expect(DECIDED_ONCE).increment
    }
}

impl Sum {
    fn release(&mut self, increment: &Increment) {
        self.bounds.take_if(|it| it.release(increment).is_none());
    }

    /// Returns the new row, and the version that it replaces.
    fn add(&mut self, key: &Key, addition: &Committed) -> (Bytes, Version) {
        let (increment, at) = (&addition.increment, addition.at);
        self.release(increment);
        let old = &self.newest.1;
        let sum = (!addition.is_overtaken).then(|| increment.add_to(old));
        let new = sum.and_then(Result::ok).unwrap_or_else(|| {
            let (table, is_overtaken) = (key.table().0, addition.is_overtaken);
            tracing::error!(table, %at, is_overtaken, "a committed addition cannot be applied, so its row has lost a value");
            match is_overtaken {
                true => increment.lose_columns_of(old),
                false => increment.add_or_lose(old),
            }
        });
        let (committed, old) = std::mem::replace(&mut self.newest, (at, new.clone()));
        let row = Some(old);
        (new, Version { committed, row })
    }
}

fn find(list: &VecDeque<Reserved>, place: Place) -> Option<usize> {
    list.binary_search_by_key(&place, |it| it.place).ok()
}

fn cost(increment: &Increment) -> usize {
    ADDITION_BYTES + increment.size_bytes()
}
