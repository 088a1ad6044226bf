//! Bounds the work that a coordinator takes on, so that an overload waits at the door.
//!
//! A connection takes a turn before its transaction first touches data, and holds it until it has
//! answered that batch. Turns are given in order of arrival. A transaction that has begun needs
//! none, since others may be waiting for its locks.
//!
//! A turn is for working. A statement that is [only waiting](base::waiting), for a lock or for its
//! own client, gives its turn up and goes on without one. Otherwise a crowd at one row would shut
//! out those who want other rows.

use std::time::Duration;

use base::Host;
use tokio::sync::{Semaphore, SemaphorePermit};
use types::{SqlError, SqlState};

pub type Turn<'a> = SemaphorePermit<'a>;

/// The queue has at most one place for each connection.
pub struct Admission {
    turns: Semaphore,
    timeout: Duration,
}

impl Admission {
    pub fn new(turns: usize, timeout: Duration) -> Self {
        let turns = Semaphore::new(turns);
        Self { turns, timeout }
    }

    /// One that needs no wait, if there is any.
    pub fn free_turn(&self) -> Option<Turn<'_>> {
        self.turns.try_acquire().ok()
    }

    pub async fn turn(&self, host: &Host) -> Result<Turn<'_>, SqlError> {
        match host.timeout(self.timeout, self.turns.acquire()).await {
            Ok(Ok(turn)) => Ok(turn),
            _ => Err(SqlError::new(
                SqlState::INSUFFICIENT_RESOURCES,
                "this coordinator is overloaded, and the transaction was not started",
            )
            .with_hint("Try again later, or through another coordinator.")),
        }
    }
}
