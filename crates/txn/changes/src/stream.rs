//! Merges the shards' changes into one order.
//!
//! A *lane* reads one range of slots, a [window](crate::window) ahead, from whichever shard holds it. When that splits, so
//! does the lane. The *frontier* is the least of the lanes' cursors, and all before it can be given.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use base::{Generation, Key, LocalFuture, Slot, SlotRange, TableId, Timestamp};
use bytes::{Buf, Bytes};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use protocol::changes::{ChangePage, ChangeRef, Cursor, Discarded, ReadChanges};
use protocol::{Refusal, Router, ToShard};

use crate::window::Window;

/// A batch ends once it takes this much. Its reader can then give way to others.
const BATCH_BYTES: usize = 256 << 10;

/// What one commit did to one row. `None` is no row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Change {
    pub commit: Timestamp,
    pub key: Key,
    pub before: Option<Bytes>,
    pub after: Option<Bytes>,
}

/// What a reader has no use for.
#[derive(Clone, Default)]
pub struct Filter {
    pub skipped_tables: Vec<TableId>,
    pub omits_old_rows: bool,
}

#[derive(Debug)]
pub struct Batch {
    pub changes: Vec<Change>,
    /// Every commit up to this has now been given whole.
    pub resolved: Timestamp,
    /// The same, but never within the gap that the oracle has left below a commit which is still to come.
    /// A feed gives the transactions of a batch timestamps from there.
    pub passed: Timestamp,
    /// That in which it was read.
    pub generation: Generation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// The stream is unharmed, and may be asked again.
    #[error("a shard has no leader that gives its changes")]
    Unavailable,
    #[error("the changes have been removed, since no hold kept them")]
    TooOld,
    #[error(
        "`ledgerline recover` discarded the commits after {cut}, and some of those had been read"
    )]
    Discarded { cut: Timestamp },
    #[error(
        "`ledgerline recover --keep-later` has lost parts of commits, and no change says which"
    )]
    LostInPart,
}

type Answer = Result<Result<ChangePage, Discarded>, Refusal>;

pub struct Stream {
    router: Router,
    skipped_tables: Arc<[TableId]>,
    omits_old_rows: bool,
    /// All before this has been given.
    given: Cursor,
    /// See [`Batch::passed`].
    passed: Timestamp,
    /// That of all that the lanes have read.
    generation: Option<Generation>,
    lanes: Vec<Lane>,
    window: Window,
    calls: FuturesUnordered<LocalFuture<'static, (usize, Answer)>>,
}

struct Lane {
    slots: SlotRange,
    /// Its first change, if a merge has decoded that and left it.
    head: Option<Change>,
    /// The rest, as they came. None is empty, and each has been checked.
    pages: VecDeque<Bytes>,
    /// What is left of those.
    bytes: usize,
    next: Cursor,
    is_asking: bool,
}

impl Change {
    pub fn size_bytes(&self) -> usize {
        let rows = self.before.iter().chain(&self.after);
        size_of::<Self>() + self.key.as_bytes().len() + rows.map(Bytes::len).sum::<usize>()
    }
}

impl Lane {
    fn new(slots: SlotRange, next: Cursor) -> Self {
        Self {
            slots,
            head: None,
            pages: VecDeque::new(),
            bytes: 0,
            next,
            is_asking: false,
        }
    }

    fn pop_before(&mut self, frontier: &Cursor) -> Option<Change> {
        if self.head.is_some() {
            return (self.head).take_if(|it| frontier.has_passed(it.commit, it.key.as_bytes()));
        }
        let page = self.pages.front_mut()?;
        let mut rest = &page[..];
        let next = ChangeRef::take(&mut rest).expect("the page has been checked");
        frontier.has_passed(next.commit, next.key).then_some(())?;
        let change = Change {
            commit: next.commit,
            key: Key::from_bytes(next.key).expect("the page has been checked"),
            before: next.before.map(|it| page.slice_ref(it)),
            after: next.after.map(|it| page.slice_ref(it)),
        };
        let length = page.len() - rest.len();
        page.advance(length);
        self.bytes -= length;
        self.pages.pop_front_if(|it| it.is_empty());
        Some(change)
    }
}

impl Stream {
    /// Gives the commits that a snapshot at `moment` does not show.
    pub fn after(router: &Router, moment: Timestamp, mut filter: Filter) -> Self {
        filter.skipped_tables.sort_unstable();
        Self {
            router: router.clone(),
            skipped_tables: filter.skipped_tables.into(),
            omits_old_rows: filter.omits_old_rows,
            given: Cursor::after(moment),
            passed: moment,
            generation: None,
            lanes: vec![Lane::new(SlotRange::ALL, Cursor::after(moment))],
            window: Window::default(),
            calls: FuturesUnordered::new(),
        }
    }

    /// Waits until it has got further, if only in time. Dropping the call loses nothing.
    pub async fn next(&mut self) -> Result<Batch, StreamError> {
        loop {
            self.ask();
            if let Some(Some((lane, answer))) = self.calls.next().now_or_never() {
                self.heed(lane, answer)?;
            } else if let Some(batch) = self.merge() {
                return Ok(batch);
            } else {
                let answered = self.calls.next().await;
                let (lane, answer) = answered.expect("the lane at the frontier is asking");
                self.heed(lane, answer)?;
            }
        }
    }

    /// Has each lane that is running low ask for a page.
    fn ask(&mut self) {
        let mut number = 0;
        while number < self.lanes.len() {
            if self.page_bytes(number).is_some() {
                self.divide(number);
            }
            number += 1;
        }
        for number in 0..self.lanes.len() {
            let Some(page_bytes) = self.page_bytes(number) else {
                continue;
            };
            let lane = &mut self.lanes[number];
            lane.is_asking = true;
            let (router, route) = (self.router.clone(), self.router.route(lane.slots.first));
            let verb = ReadChanges {
                from: lane.next.clone(),
                slots: lane.slots,
                skipped_tables: self.skipped_tables.clone(),
                omits_old_rows: self.omits_old_rows,
                page_bytes,
            };
            let call = async move { (number, router.call(&ToShard { route, verb }).await) };
            self.calls.push(Box::pin(call));
        }
    }

    /// How much a lane should now ask for, if anything.
    fn page_bytes(&self, number: usize) -> Option<usize> {
        let lane = Some(&self.lanes[number]).filter(|it| !it.is_asking)?;
        self.window.page_bytes(number, self.lanes.len(), lane.bytes)
    }

    /// Gives a new lane whatever of this one's slots its first shard does not hold.
    fn divide(&mut self, number: usize) {
        let lane = &mut self.lanes[number];
        let (held, last) = (self.router.route(lane.slots.first).slots, lane.slots.last);
        if held.last < last {
            let (first, next) = (Slot(held.last.0 + 1), lane.next.clone());
            lane.slots.last = held.last;
            self.lanes.push(Lane::new(SlotRange { first, last }, next));
        }
    }

    fn heed(&mut self, number: usize, answer: Answer) -> Result<(), StreamError> {
        self.lanes[number].is_asking = false;
        let page = match answer {
            Ok(Ok(page)) => page,
            Ok(Err(Discarded::IN_PART)) => {
                self.start_again();
                return Err(StreamError::LostInPart);
            }
            Ok(Err(Discarded { cut })) => {
                self.start_again();
                return match self.given.touched() > cut {
                    true => Err(StreamError::Discarded { cut }),
                    false => Ok(()),
                };
            }
            Err(Refusal::SplitOff(_)) => return Ok(()),
            Err(Refusal::TooOld) => return Err(StreamError::TooOld),
            Err(_) => return Err(StreamError::Unavailable),
        };
        if *self.generation.get_or_insert(page.generation) != page.generation
            && !base::planted!("merge-across-a-recovery")
        {
            self.start_again();
            return Ok(());
        }
        check(&page.changes).ok_or(StreamError::Unavailable)?;
        self.window.note_page(number, page.changes.len());
        let lane = &mut self.lanes[number];
        lane.bytes += page.changes.len();
        lane.pages
            .extend(Some(page.changes).filter(|it| !it.is_empty()));
        lane.next = page.next;
        Ok(())
    }

    /// Forgets all that was read and not given, since a recovery may have discarded it.
    fn start_again(&mut self) {
        base::rare!("changes: a stream meets a recovery");
        self.generation = None;
        self.lanes = vec![Lane::new(SlotRange::ALL, self.given.clone())];
        self.window = Window::default();
        self.calls.clear();
    }

    fn frontier(&self) -> &Cursor {
        let cursors = self.lanes.iter().map(|it| &it.next);
        let frontier = match base::planted!("merge-past-the-slowest-shard") {
            true => cursors.max(),
            false => cursors.min(),
        };
        frontier.expect("there is a lane")
    }

    fn merge(&mut self) -> Option<Batch> {
        let frontier = Some(self.frontier())
            .filter(|it| **it > self.given)?
            .clone();
        let heads = self.lanes.iter_mut().enumerate();
        let heads =
            heads.filter_map(|(number, it)| Some(Reverse((it.pop_before(&frontier)?, number))));
        let (mut heads, mut changes, mut bytes) = (BinaryHeap::from_iter(heads), Vec::new(), 0);
        while let Some(mut head) = heads.peek_mut().filter(|_| bytes < BATCH_BYTES) {
            let lane = &mut self.lanes[head.0.1];
            let change = match lane.pop_before(&frontier) {
                Some(next) => std::mem::replace(&mut head.0.0, next),
                None => PeekMut::pop(head).0.0,
            };
            bytes += change.size_bytes();
            changes.push(change);
        }
        self.move_to(heads.peek().map_or(frontier, |Reverse((next, _))| Cursor {
            commit: next.commit,
            key: next.key.as_bytes().to_vec(),
        }));
        for Reverse((change, number)) in heads {
            self.lanes[number].head = Some(change);
        }
        let resolved = self.given.resolved();
        let generation = self.generation.unwrap_or_default();
        Some(Batch {
            changes,
            resolved,
            passed: self.passed,
            generation,
        })
    }

    /// A cursor with a key is at a real commit, so the moment just before it may be in that commit's gap. One
    /// with none follows a timestamp that was issued, or precedes a commit that spilled, which no batch does.
    fn move_to(&mut self, place: Cursor) {
        if place.key.is_empty() {
            self.passed = place.resolved();
        } else if !self.given.key.is_empty() && self.given.commit < place.commit {
            self.passed = self.given.commit;
        }
        self.given = place;
    }
}

/// `None` unless the page is all changes.
fn check(mut page: &[u8]) -> Option<()> {
    while !page.is_empty() {
        Key::from_bytes(ChangeRef::take(&mut page).ok()?.key)?;
    }
    Some(())
}
