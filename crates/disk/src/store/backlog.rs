//! Full buffers on their way into RocksDB, and the thread that takes them there, in order.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use storage::DiskError;

use super::buffer::Buffer;
use super::database::Database;

#[derive(Default)]
pub struct Backlog {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first. A buffer leaves only once RocksDB shows all of it.
    buffers: VecDeque<Arc<Buffer>>,
    /// How many have left.
    written: u64,
    failure: Option<DiskError>,
    is_closed: bool,
}

impl Backlog {
    pub fn push(&self, buffer: Buffer) {
        self.state().buffers.push_back(buffer.into());
        self.changed.notify_all();
    }

    /// Runs `read` on the buffers, oldest first. RocksDB has all that came before them.
    pub fn read<T>(&self, read: impl FnOnce(&VecDeque<Arc<Buffer>>) -> T) -> T {
        read(&self.state().buffers)
    }

    /// Blocks until no more than `remaining` of the present buffers are unwritten.
    pub fn drain_to(&self, remaining: usize) -> Result<(), DiskError> {
        let state = self.state();
        let goal = state.written + state.buffers.len().saturating_sub(remaining) as u64;
        let state = self.wait_while(state, |it| it.written < goal && it.failure.is_none());
        state.failure.clone().map_or(Ok(()), Err)
    }

    pub fn close(&self) {
        self.state().is_closed = true;
        self.changed.notify_all();
    }

    /// The writing thread's work, until the backlog is closed or a write fails.
    pub fn pour_into(&self, database: &Database) {
        loop {
            let state = self.wait_while(self.state(), |it| it.buffers.is_empty() && !it.is_closed);
            let Some(buffer) = state.buffers.front().cloned() else {
                return;
            };
            drop(state);
            let outcome = database.write(&buffer);
            let mut state = self.state();
            self.changed.notify_all();
            if let Err(failure) = outcome {
                state.failure = Some(failure);
                return;
            }
            state.buffers.pop_front();
            state.written += 1;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_while<'a>(
        &self,
        state: MutexGuard<'a, State>,
        condition: impl FnMut(&mut State) -> bool,
    ) -> MutexGuard<'a, State> {
        let state = self.changed.wait_while(state, condition);
        state.unwrap_or_else(PoisonError::into_inner)
    }
}
