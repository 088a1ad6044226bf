//! The runs of one space of one group that RocksDB does not have yet, and which of them to merge.

use std::sync::Arc;
use std::{iter, mem};

use storage::{Change, Space, compare};

use super::run::{self, Run, Update};

/// A reader can sort or index a run of this size in a moment.
const FULL_RUN_BYTES: usize = 128 << 10;
/// While nobody reads them, as at a follower, each run is twice as large as the last, up to this.
/// That saves each update one of its two merges.
const MAX_UNREAD_RUN_BYTES: usize = 1 << 20;
/// A run is merged with the newer ones once they are this many times its size.
const MERGE_RATIO: usize = 7;
/// A run of this size is left alone until the flush.
pub const LARGE_RUN_BYTES: usize = 4 << 20;
/// With this many runs a flush is due, however small they are.
const MAX_RUNS: usize = 128;

pub struct Stack {
    filling: Run,
    /// The size at which that is sealed, unless it is read meanwhile.
    full_bytes: usize,
    /// Oldest first.
    sealed: Vec<Arc<Run>>,
    /// How many of the oldest are being flushed.
    flushing: usize,
    is_merge_asked: bool,
    /// The last key, for as long as all since a clearing have come in order and none has been read. A snapshot's
    /// do, and merging or indexing its runs would gain nothing. See journal/refills.md.
    last_in_order: Option<Vec<u8>>,
}

impl Stack {
    pub fn new(space: Space) -> Self {
        Self {
            filling: Run::new(space, 0),
            full_bytes: FULL_RUN_BYTES,
            sealed: Vec::new(),
            flushing: 0,
            is_merge_asked: false,
            last_in_order: None,
        }
    }

    #[inline]
    pub fn apply(&mut self, change: Change<'_>) {
        match Update::of(change) {
            Some(update) => {
                self.filling.set(update);
                (self.last_in_order).take_if(|last| compare(update.key, last).is_le());
                if let Some(last) = &mut self.last_in_order {
                    update.key.clone_into(last);
                }
            }
            None => {
                self.seal();
                (self.filling.clears, self.last_in_order) = (true, Some(Vec::new()));
            }
        }
    }

    /// Whether it seems to be taking in a snapshot.
    pub fn is_filling_in_order(&self) -> bool {
        self.last_in_order.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Someone is about to read the sealed runs in order.
    pub fn note_scan(&mut self) {
        self.last_in_order = None;
    }

    pub fn filling(&self) -> &Run {
        &self.filling
    }

    pub fn is_full(&self) -> bool {
        let full_bytes = match self.filling.is_indexed() {
            true => FULL_RUN_BYTES,
            false => self.full_bytes,
        };
        self.filling.size_bytes() >= full_bytes
    }

    pub fn is_crowded(&self) -> bool {
        self.sealed.len() - self.flushing >= MAX_RUNS
    }

    /// Not for the history, whose runs are read in order.
    pub fn find(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        assert_ne!(self.filling.space, Space::History);
        let sealed = self.sealed.iter().rev().map(Arc::as_ref);
        run::find(
            iter::once(&self.filling).chain(sealed),
            self.filling.space,
            key,
        )
    }

    /// Returns every run, oldest first.
    pub fn seal(&mut self) -> &[Arc<Run>] {
        if !self.filling.is_empty() {
            self.last_in_order.take_if(|_| self.filling.is_indexed());
            // Whoever reads in order seals a run before it is full.
            let is_full = self.is_full();
            self.full_bytes = match is_full && !self.filling.is_indexed() {
                true => MAX_UNREAD_RUN_BYTES.min(2 * self.full_bytes),
                false => FULL_RUN_BYTES,
            };
            let next = Run::new(self.filling.space, usize::from(is_full) * self.full_bytes);
            let mut run = mem::replace(&mut self.filling, next);
            run.shrink();
            self.sealed.push(run.into());
        }
        &self.sealed
    }

    /// Says whether the caller must now have the merger [ask](Self::take_due_merge) what is due.
    #[must_use]
    pub fn ask_for_merge(&mut self) -> bool {
        self.due_merge().is_some() && !mem::replace(&mut self.is_merge_asked, true)
    }

    pub fn take_due_merge(&mut self) -> Option<Vec<Arc<Run>>> {
        let first = self.due_merge();
        self.is_merge_asked = first.is_some();
        Some(self.sealed[first?..].to_vec())
    }

    /// The place of the oldest run that is due to be merged with all the newer ones.
    fn due_merge(&self) -> Option<usize> {
        if self.last_in_order.is_some() {
            return None;
        }
        let (mut newer_bytes, mut due) = (0, None);
        for place in (self.flushing..self.sealed.len()).rev() {
            let bytes = self.sealed[place].size_bytes().max(1);
            if bytes >= LARGE_RUN_BYTES {
                break;
            }
            if newer_bytes >= MERGE_RATIO * bytes {
                due = Some(place);
            }
            newer_bytes += bytes;
        }
        due
    }

    /// Fails if a flush has taken the `old` runs meanwhile.
    pub fn replace(&mut self, old: &[Arc<Run>], merged: &Arc<Run>) -> bool {
        let is_first = |place: &usize| Arc::ptr_eq(&self.sealed[*place], &old[0]);
        let first = (self.flushing..self.sealed.len()).find(is_first);
        let replace = |first| {
            drop(
                self.sealed
                    .splice(first..first + old.len(), [merged.clone()]),
            )
        };
        first.map(replace).is_some()
    }

    pub fn begin_flush(&mut self) -> Vec<Arc<Run>> {
        self.flushing = self.seal().len();
        self.sealed.clone()
    }

    pub fn end_flush(&mut self) {
        self.sealed.drain(..mem::take(&mut self.flushing));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills and seals one run, and returns its size in units of the least.
    fn fill(stack: &mut Stack) -> usize {
        let (key, value) = (&[1; 20][..], &[2; 100][..]);
        while !stack.is_full() {
            stack.apply(Change::Put { key, value });
        }
        stack.seal().last().unwrap().size_bytes() / FULL_RUN_BYTES
    }

    /// A stack that has been cleared, and then given forty runs of keys in order.
    fn receiving_a_snapshot() -> Stack {
        let (mut stack, mut keys) = (Stack::new(Space::Latest), (1_u32..).map(u32::to_be_bytes));
        stack.apply(Change::Clear);
        while stack.sealed.len() < 40 {
            let (key, value) = (&keys.next().unwrap()[..], &[2; 10_000][..]);
            stack.apply(Change::Put { key, value });
            if stack.is_full() {
                stack.seal();
            }
        }
        stack
    }

    #[test]
    fn a_snapshots_runs_are_not_merged_until_it_is_read_or_a_key_comes_out_of_order() {
        let write = |stack: &mut Stack, key: &[u8]| stack.apply(Change::Delete { key });
        let is_merged_after = |act: &dyn Fn(&mut Stack)| {
            let mut stack = receiving_a_snapshot();
            act(&mut stack);
            write(&mut stack, &[255; 4]);
            stack.seal();
            stack.ask_for_merge()
        };
        assert!(!is_merged_after(&|_| {}));
        assert!(is_merged_after(&|stack| write(stack, &[0; 4])));
        assert!(is_merged_after(&|stack| assert!(
            stack.find(&[0, 0, 0, 1]).is_some()
        )));
        assert!(is_merged_after(&Stack::note_scan));
    }

    #[test]
    fn runs_grow_only_while_nobody_reads_them() {
        let mut stack = Stack::new(Space::Latest);
        assert_eq!([(); 5].map(|()| fill(&mut stack)), [1, 2, 4, 8, 8]);
        assert!(stack.find(&[1; 20]).is_some());
        assert_eq!([(); 3].map(|()| fill(&mut stack)), [1, 1, 2]);
    }
}
