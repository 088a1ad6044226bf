//! Numbers change logs, from blocks of one counter. A feed shows that number as the transaction's `xid`.
//!
//! No commit waits long for the counter. While its shard is away, logs are numbered at random.

use std::time::Duration;

use base::TableId;
use types::sequence::{Position, Progression};
use types::{Value, key};

use crate::{Coordinator, Counter};

/// Those that a thread has not used when it stops are never used.
const BLOCK: u64 = 4096;
const MAX_WAIT: Duration = Duration::from_millis(500);

impl Coordinator {
    /// The first of `count` consecutive numbers.
    pub(crate) async fn next_log_numbers(&self, count: u64) -> u64 {
        let (host, numbers) = (&self.0.host, &self.0.log_numbers);
        loop {
            if let Some(number) = numbers.take(count) {
                return number;
            }
            let deadline = numbers.deadline.get().unwrap_or_else(|| {
                host.spawn(self.clone().draw_log_numbers());
                host.now() + MAX_WAIT
            });
            numbers.deadline.set(Some(deadline));
            // Others who waited may have used up the block by its turn. It then draws the next.
            let (left, spent) = (deadline - host.now().min(deadline), numbers.unused.get());
            let has_come = numbers.drawn.wait_until(|| numbers.unused.get() != spent);
            if host.timeout(left, has_come).await.is_err() {
                return host.random();
            }
        }
    }

    async fn draw_log_numbers(self) {
        let counter = Counter {
            key: key::encode(TableId::OID_COUNTER, [&Value::from("change log")]),
            progression: Progression {
                origin: Position::Before(0),
                increment: 1,
                min: 0,
                max: i64::MAX,
                cycles: false,
            },
        };
        let numbers = &self.0.log_numbers;
        if let Ok(Some(mut run)) = self.draw(counter, BLOCK).await
            && let Some(first) = run.next().map(i64::cast_unsigned)
        {
            numbers.unused.set((first, first + BLOCK));
        }
        numbers.deadline.take();
        numbers.drawn.notify();
    }
}
