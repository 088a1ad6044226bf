//! Puts a statement's events in an order that a subscriber can follow a row at a time.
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

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{HashMap, Key};
use changefeed::Part;
use coordinator::{Aim, Change, Mode};
use failure::Failure;
use planner::{Events, RowEvent};
use resources::{Budget, Share, count_rows};
use types::SqlError;

use crate::precedence::Precedence;
use crate::spilled::SpilledEvents;
use crate::statement::StatementLog;

/// Events that take more than this part of a statement's memory go to disk.
const SHARE_OF_MEMORY: usize = 16;

/// The events of one statement that cannot be logged yet. It allocates nothing until there is one.
#[derive(Default)]
pub struct EventOrder(RefCell<Option<Box<Waiting>>>);

#[derive(Default)]
struct Waiting {
    /// By the order in which they were written.
    waiting: BTreeMap<u64, RowEvent>,
    /// Which of those frees each key.
    holders: HashMap<Key, u64>,
    /// How many events it has been given, which is the next one's number.
    added: u64,
    /// How many rows have left their keys, and how many of those have been stored at their new ones.
    moves: usize,
    arrivals: usize,
    /// The memory that `waiting` takes.
    bytes: usize,
    share: Share,
    /// Present once the waiting events have outgrown memory. It then has all of them.
    spilled: Option<Box<SpilledEvents>>,
    /// Keeps a statement's other writes out while those are taken away to be added to.
    turn: Rc<tokio::sync::Mutex<()>>,
}

type Ordered = Vec<(RowEvent, Part)>;

impl EventOrder {
    /// For the end of a statement.
    pub fn check_all_logged(&self) -> Result<(), SqlError> {
        match self.0.borrow().as_ref().is_none_or(|it| it.is_empty()) {
            true => Ok(()),
            false => Err(SqlError::internal(
                "a statement has not logged all of its changes",
            )),
        }
    }

    /// Logs whichever of these events, and of earlier ones, no longer wait for another.
    pub(crate) async fn log(
        &self,
        log: &StatementLog<'_, '_>,
        events: Events,
    ) -> Result<(), Failure> {
        let turn = (self.0.borrow_mut().get_or_insert_default()).turn.clone();
        let _turn = turn.lock().await;
        for (event, part) in self.put_in_order(log, events).await? {
            log.log_event(event, part).await?;
        }
        let spill = (self.0.borrow_mut().as_mut()).and_then(|it| it.take_to_spill(log.budget));
        if let Some((spilled, events)) = spill {
            Box::pin(self.spill_events(log, spilled, events)).await?;
        }
        Ok(())
    }

    async fn spill_events(
        &self,
        log: &StatementLog<'_, '_>,
        mut spilled: Box<SpilledEvents>,
        events: Vec<RowEvent>,
    ) -> Result<(), Failure> {
        for event in events {
            spilled.add(event).await?;
            count_rows(1);
        }
        if let Some(order) = &mut *self.0.borrow_mut() {
            assert!(order.is_empty(), "no other write has had a turn");
            order.charge_to(log.budget)?;
            if order.arrivals != order.moves {
                order.spilled = Some(spilled);
                return Ok(());
            }
        }
        spilled.log(log).await
    }

    async fn put_in_order(
        &self,
        log: &StatementLog<'_, '_>,
        events: Events,
    ) -> Result<Ordered, Failure> {
        let is_large = (self.0.borrow().as_ref())
            .is_some_and(|it| it.bytes > log.budget.resources.max_held_bytes / 64);
        let are_keys_vacant = is_large && are_keys_vacant(log, &events.rows).await?;
        let mut order = self.0.borrow_mut();
        let order = &mut **order.get_or_insert_default();
        let ordered = order.add(events, are_keys_vacant);
        order.charge_to(log.budget)?;
        Ok(ordered)
    }
}

/// Whether no row is at any key to which these move. If so, they need not be kept until they arrive.
async fn are_keys_vacant(log: &StatementLog<'_, '_>, events: &[RowEvent]) -> Result<bool, Failure> {
    let keys = events
        .iter()
        .filter(|it| it.is_move())
        .flat_map(|it| &it.takes);
    let locks = keys.map(|key| (key.clone(), Change::lock(Mode::NoKeyUpdate, Aim::Key)));
    let found = log.txn.lock().await.write(locks.collect()).await?;
    Ok(found.iter().all(|it| it.row().is_none()))
}

impl Waiting {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.spilled.is_none()
    }

    /// The events that are on disk, and those that should join them, if any should be there.
    fn take_to_spill(&mut self, budget: Budget<'_>) -> Option<(Box<SpilledEvents>, Vec<RowEvent>)> {
        let is_full = self.bytes > budget.resources.max_held_bytes / SHARE_OF_MEMORY;
        let spilled =
            (self.spilled.take()).or_else(|| is_full.then(|| SpilledEvents::new(budget).into()))?;
        (self.holders, self.bytes) = Default::default();
        Some((
            spilled,
            std::mem::take(&mut self.waiting).into_values().collect(),
        ))
    }

    fn charge_to(&mut self, budget: Budget<'_>) -> Result<(), Failure> {
        Ok(budget.hold(&mut self.share, self.bytes)?)
    }

    fn keep(&mut self, event: RowEvent) {
        self.moves += usize::from(event.is_move());
        self.bytes += event.size_bytes();
        self.holders
            .extend(event.frees.iter().map(|key| (key.clone(), self.added)));
        self.waiting.insert(self.added, event);
        self.added += 1;
    }

    /// For when no event that is yet to come frees a key of those that wait.
    fn take_all(&mut self) -> Ordered {
        let (numbers, mut precedence) =
            (Vec::from_iter(self.waiting.keys()), Precedence::default());
        let place = |number| numbers.partition_point(|it| *it < number) as u32;
        for (taker, event) in (0..).zip(self.waiting.values()) {
            let holders = event.takes.iter().filter_map(|key| self.holders.get(key));
            holders.for_each(|holder| precedence.add(taker, place(holder)));
        }
        let mut events = Vec::from_iter(std::mem::take(&mut self.waiting).into_values().map(Some));
        (self.holders, self.bytes) = Default::default();
        let mut ordered = Vec::with_capacity(events.len());
        precedence.sort(events.len() as u32, |at, part| {
            let event = &mut events[at as usize];
            let event = match part {
                Part::Departure => event.clone(),
                _ => event.take(),
            };
            ordered.extend(event.map(|it| (it, part)));
        });
        ordered
    }

    fn add(&mut self, events: Events, are_keys_vacant: bool) -> Ordered {
        let (first, mut ordered) = (self.added, Vec::new());
        self.arrivals += events.arrivals;
        for event in events.rows {
            self.keep(event);
        }
        if self.spilled.is_some() {
            // Any of those may free a key that one of these takes.
            for number in first..self.added {
                if self.waiting[&number].takes.is_empty() {
                    ordered.push((self.take(number), Part::Whole));
                }
            }
            return ordered;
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
