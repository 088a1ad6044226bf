//! Puts a statement's events in an order that a copy can follow a row at a time.
//!
//! A statement may move a row to a key that another of its rows has yet to leave, as `SET id = id + 1`
//! does. So an event comes after whichever frees a key that it takes. That is a topological sort, which
//! must wait until every move has arrived. Rows that exchange keys make a cycle, and one of them is then
//! logged in two parts:
//!
//! ```text
//! as written:  a: 1 -> 2,  b: 2 -> 1
//! as logged:   a leaves 1,  b: 2 -> 1,  a comes to 2
//! ```
//!
//! A statement changes each row once, so each key is freed at most once.

use std::collections::BTreeMap;

use base::{HashMap, HashSet, Key};
use changefeed::Part;
use coordinator::{Aim, Change, Mode};
use planner::{Events, RowEvent};

use crate::Failure;
use crate::execute::Context;
use crate::execute::memory::Share;

#[derive(Default)]
pub struct EventOrder {
    /// By the order in which they were written.
    waiting: BTreeMap<u64, RowEvent>,
    /// Which of those frees each key.
    holders: HashMap<Key, u64>,
    added: u64,
    moves: usize,
    arrivals: usize,
    bytes: usize,
    share: Share,
}

type Ordered = Vec<(RowEvent, Part)>;

impl Context<'_> {
    /// Those that can be logged by now, of these events and earlier ones.
    pub(super) async fn put_in_order(&self, events: Events) -> Result<Ordered, Failure> {
        let is_large = (self.run.event_order.borrow().as_ref())
            .is_some_and(|it| it.bytes > self.executor.settings.max_held_bytes / 64);
        let are_keys_vacant = is_large && self.are_keys_vacant(&events.rows).await?;
        let mut order = self.run.event_order.borrow_mut();
        let order = &mut **order.get_or_insert_default();
        let ordered = order.add(events, are_keys_vacant);
        order.charge_to(self)?;
        Ok(ordered)
    }

    /// Whether no row is at any key to which these move. If so, they need not be kept until they arrive.
    async fn are_keys_vacant(&self, events: &[RowEvent]) -> Result<bool, Failure> {
        let keys = events
            .iter()
            .filter(|it| it.is_move())
            .flat_map(|it| &it.takes);
        let locks = keys.map(|key| (key.clone(), Change::lock(Mode::NoKeyUpdate, Aim::Key)));
        let found = self.txn().await.write(locks.collect()).await?;
        Ok(found.iter().all(|it| it.row().is_none()))
    }
}

impl EventOrder {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn charge_to(&mut self, cx: &Context<'_>) -> Result<(), Failure> {
        Ok(cx.hold(&mut self.share, self.bytes)?)
    }

    pub(super) fn keep(&mut self, event: RowEvent) {
        self.moves += usize::from(event.is_move());
        self.bytes += event.size_bytes();
        self.holders
            .extend(event.frees.iter().map(|key| (key.clone(), self.added)));
        self.waiting.insert(self.added, event);
        self.added += 1;
    }

    /// For when no event that is yet to come frees a key of those that wait.
    pub(super) fn take_all(&mut self) -> Ordered {
        let mut ordered = Vec::with_capacity(self.waiting.len());
        while let Some((&number, _)) = self.waiting.first_key_value() {
            self.take_after_holders(number, &mut ordered);
        }
        ordered
    }

    fn add(&mut self, events: Events, are_keys_vacant: bool) -> Ordered {
        let (first, mut ordered) = (self.added, Vec::new());
        self.arrivals += events.arrivals;
        for event in events.rows {
            self.keep(event);
        }
        if self.arrivals == self.moves {
            return self.take_all();
        }
        for number in first..self.added {
            if (are_keys_vacant || !self.waiting[&number].is_move())
                && self.holder_for(number).is_none()
            {
                ordered.push((self.take(number), Part::Whole));
            }
        }
        ordered
    }

    /// A depth-first search.
    fn take_after_holders(&mut self, first: u64, ordered: &mut Ordered) {
        let (mut path, mut seen) = (vec![first], HashSet::from_iter([first]));
        let mut departed = HashSet::default();
        while let Some(&number) = path.last() {
            match self.holder_for(number) {
                Some(holder) if seen.insert(holder) => path.push(holder),
                Some(holder) => {
                    self.free_keys_of(holder);
                    departed.insert(holder);
                    ordered.push((self.waiting[&holder].clone(), Part::Departure));
                }
                None => {
                    let part = if departed.contains(&number) {
                        Part::Arrival
                    } else {
                        Part::Whole
                    };
                    ordered.push((self.take(number), part));
                    path.pop();
                }
            }
        }
    }

    /// An event that must come before this one.
    fn holder_for(&self, number: u64) -> Option<u64> {
        let mut keys = self.waiting[&number].takes.iter();
        keys.find_map(|key| self.holders.get(key).copied())
    }

    fn free_keys_of(&mut self, number: u64) {
        for key in &self.waiting[&number].frees {
            self.holders.remove(key);
        }
    }

    fn take(&mut self, number: u64) -> RowEvent {
        self.free_keys_of(number);
        let event = self.waiting.remove(&number).expect("it is waiting");
        self.bytes -= event.size_bytes();
        event
    }
}
