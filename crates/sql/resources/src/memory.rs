//! The memory that all of a coordinator's clients make it hold, and who is refused more.
//!
//! Whatever a client can make large is counted by a [`Charge`] for as long as it is held: messages
//! on their way in and out, statements being parsed and kept, portals, variables, savepoints, and the
//! rows of sorts and joins. Nothing is ever taken away. It is whoever asks for more that fails.
//!
//! The less one holds, the fuller the pool may be when one asks. So those who hold much run out first,
//! and leave a reserve to each smaller class:
//!
//! ```text
//! holding more than 1 MiB      until the pool is at its limit
//! holding more than 64 KiB     until it is an eighth over
//! holding more than 16 KiB     until it is a quarter over
//! holding less                 always
//! ```

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base::Host;
use types::{SqlError, SqlState};

/// How long [`Charge::await_room`] waits, and how often it looks.
const ROOM_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Shared by all of a coordinator's threads.
#[derive(Clone)]
pub struct Memory(Arc<Pool>);

struct Pool {
    held_bytes: AtomicUsize,
    limit_bytes: usize,
    plans: OnceLock<Memory>,
    locks: OnceLock<Memory>,
    holdings: OnceLock<Memory>,
}

impl Memory {
    /// So little is never refused.
    pub const FREE_BYTES: usize = 16 << 10;

    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Pool {
            held_bytes: AtomicUsize::new(0),
            limit_bytes,
            plans: OnceLock::new(),
            locks: OnceLock::new(),
            holdings: OnceLock::new(),
        }))
    }

    /// A smaller pool beside this one, for what cached plans take beyond the price of their text.
    /// They outlive their clients, and so must not use up what running statements need.
    pub fn room_for_plans(&self) -> &Self {
        (self.0.plans).get_or_init(|| Self::new(self.0.limit_bytes / 8))
    }

    /// Another, for sessions' advisory locks. It also bounds what those cost the shards.
    pub fn room_for_locks(&self) -> &Self {
        (self.0.locks).get_or_init(|| Self::new(self.0.limit_bytes / 8))
    }

    /// The part of this pool that may go to rows which could as well be sent as held back.
    pub fn share_for_holdings(&self) -> &Self {
        (self.0.holdings).get_or_init(|| Self::new(self.0.limit_bytes / 4))
    }

    pub fn limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    /// A charge of nothing, as yet.
    pub fn charge(&self) -> Charge {
        Charge {
            bytes: 0,
            memory: Some(self.clone()),
        }
    }

    /// Fails unless there is room for `growth_bytes` more, for one who will then hold `holder_bytes`.
    pub fn check(&self, growth_bytes: usize, holder_bytes: usize) -> Result<(), SqlError> {
        let limit_bytes = self.0.limit_bytes;
        let ceiling_bytes = match holder_bytes {
            bytes if bytes > 1 << 20 => limit_bytes,
            bytes if bytes > 64 << 10 => limit_bytes + limit_bytes / 8,
            bytes if bytes > Self::FREE_BYTES => limit_bytes + limit_bytes / 4,
            _ => return Ok(()),
        };
        match self.0.held_bytes.load(Ordering::Relaxed) + growth_bytes <= ceiling_bytes {
            true => Ok(()),
            false => Err(self.exhausted()),
        }
    }

    pub fn exhausted(&self) -> SqlError {
        let limit_bytes = self.0.limit_bytes;
        let detail = format!("This coordinator's clients may together hold {limit_bytes} bytes.");
        SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(detail)
            .with_hint(
                "Ask for less at once, try again later, or give the coordinator more --memory.",
            )
    }
}

/// One holder's part of the [`Memory`], which it gives back when dropped. The default counts nothing.
#[derive(Default)]
pub struct Charge {
    bytes: usize,
    memory: Option<Memory>,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts what is held already, and cannot be refused.
    pub fn set(&mut self, bytes: usize) {
        if let Some(Memory(pool)) = self.memory.as_ref().filter(|_| bytes != self.bytes) {
            (pool.held_bytes).fetch_add(bytes.wrapping_sub(self.bytes), Ordering::Relaxed);
            self.bytes = bytes;
        }
    }

    /// Fails with 53200, and changes nothing, if there is no room to grow.
    pub fn try_set(&mut self, bytes: usize) -> Result<(), SqlError> {
        if let Some(memory) = self.memory.as_ref().filter(|_| bytes > self.bytes) {
            memory.check(bytes - self.bytes, bytes)?;
        }
        self.set(bytes);
        Ok(())
    }

    /// The same, but it waits a while for room. This suits a need as brief as that of parsing, for
    /// which clients can take turns.
    pub async fn await_room(&mut self, host: &Host, bytes: usize) -> Result<(), SqlError> {
        let can_ever_fit = (self.memory.as_ref()).is_some_and(|it| bytes <= it.limit_bytes());
        let deadline = host.now() + ROOM_TIMEOUT;
        loop {
            match self.try_set(bytes) {
                Err(_) if can_ever_fit && host.now() < deadline => host.sleep(LOOK_EVERY).await,
                outcome => return outcome,
            }
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_hold_much_leave_room_for_those_who_hold_less() {
        let memory = Memory::new(64 << 20);
        let take = |bytes| {
            let mut charge = memory.charge();
            charge.try_set(bytes).ok().map(|()| charge)
        };
        let fill = |bytes| Vec::from_iter(std::iter::from_fn(|| take(bytes)));
        let held = [2 << 20, 1 << 20, 64 << 10].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [32, 8, 128]);
        assert!(take(Memory::FREE_BYTES).is_some());
        drop(held);
        assert!(take(64 << 20).is_some());
    }
}
