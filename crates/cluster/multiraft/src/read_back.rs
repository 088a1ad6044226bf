//! Reads a leader's old entries from the disk, off its thread, for followers that lag.
//!
//! Each entry costs a read of the whole batch that it was logged in, with every other group's share. A
//! follower that has just been refilled lacks minutes of them, and transactions must not wait for that.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use base::GroupId;
use storage::{DiskError, Entry, Log};

use crate::context::Context;
use crate::log::fitting;

const APPENDS_IN_A_READ: usize = 2;
/// However small appends are, a trip to another thread must bring enough for the follower to gain on the log.
const MIN_READ_BYTES: usize = 16 << 10;
/// Entries that nobody has asked for in this long are dropped.
const MAX_IDLE_TICKS: u32 = 10;
/// One for each follower of five copies.
const MAX_RUNS: usize = 4;

/// Dropping this voids any read that is under way.
#[derive(Default)]
pub struct ReadBack(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    /// Oldest read first.
    runs: VecDeque<Run>,
    is_reading: bool,
    has_news: bool,
    idle_ticks: u32,
}

struct Run {
    indexes: Range<u64>,
    /// A read fails if the log was cut meanwhile. So an error counts only if its entries are asked for again.
    entries: Result<Vec<Entry>, DiskError>,
}

impl ReadBack {
    /// Entries from the start of `indexes`, which the disk must have. If they are not at hand, the group
    /// is given a turn once there is [news](Self::take_news).
    pub fn get(
        &self,
        context: &Context,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Option<Vec<Entry>> {
        let mut state = self.0.borrow_mut();
        state.idle_ticks = 0;
        let has_first = |it: &Run| it.indexes.contains(&indexes.start);
        let Some(place) = state.runs.iter().position(has_first) else {
            if !std::mem::replace(&mut state.is_reading, true) {
                self.begin(
                    context,
                    group,
                    indexes,
                    (APPENDS_IN_A_READ * max_bytes).max(MIN_READ_BYTES),
                );
            }
            return None;
        };
        let run = &state.runs[place];
        let all = context.host.or_halt(run.entries.as_ref());
        let wanted = all.iter().filter(|it| indexes.contains(&it.index));
        let entries = fitting(wanted, max_bytes);
        if indexes.start + entries.len() as u64 == run.indexes.end {
            state.runs.remove(place);
        }
        Some(entries)
    }

    /// Whether a read has ended since the last call.
    pub fn take_news(&self) -> bool {
        std::mem::take(&mut self.0.borrow_mut().has_news)
    }

    pub fn tick(&self) {
        let mut state = self.0.borrow_mut();
        state.idle_ticks = state.idle_ticks.saturating_add((!state.is_reading).into());
        if state.idle_ticks > MAX_IDLE_TICKS {
            state.runs.clear();
        }
    }

    pub fn cut_through(&self, index: u64) {
        (self.0.borrow_mut().runs).retain(|it| it.indexes.end > index + 1);
    }

    fn begin(&self, context: &Context, group: GroupId, indexes: Range<u64>, max_bytes: usize) {
        let (log, first) = (context.disk.log.share(), indexes.start);
        let reading = (context.host).offload(move || read(&*log(), group, indexes, max_bytes));
        let (state, agenda) = (Rc::downgrade(&self.0), context.agenda.clone());
        context.host.spawn(async move {
            let entries = reading.await;
            let Some(state) = state.upgrade() else { return };
            let mut state = state.borrow_mut();
            if state.runs.len() == MAX_RUNS {
                state.runs.pop_front();
            }
            let indexes = first..first + entries.as_ref().map_or(1, Vec::len) as u64;
            state.runs.push_back(Run { indexes, entries });
            (state.is_reading, state.has_news) = (false, true);
            agenda.add(group);
        });
    }
}

fn read(
    log: &dyn Log,
    group: GroupId,
    indexes: Range<u64>,
    max_bytes: usize,
) -> Result<Vec<Entry>, DiskError> {
    let held = log.recover(group)?.indexes;
    if indexes.start < held.start || indexes.end > held.end {
        let lack = format!("the log of group {group} lacks some of the entries {indexes:?}");
        return Err(DiskError(lack));
    }
    log.read(group, indexes, max_bytes)
}
