//! Numbers change logs, from blocks of one counter. A feed shows that number as the transaction's `xid`.
//!
//! No commit waits long for the counter. While its shard is away, logs are numbered at random.

use std::cell::Cell;
use std::time::Duration;

use base::{Instant, Signal, TableId};
use types::sequence::{Position, Progression};
use types::{Value, key};

use crate::{Coordinator, Counter};

/// Those that a thread has not used when it stops are never used.
const BLOCK: u64 = 4096;
const MAX_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LogNumbers {
    /// The first and the end of what is left of its block.
    unused: Cell<(u64, u64)>,
    /// While the next block is being drawn, until when that is waited for.
    deadline: Cell<Option<Instant>>,
    drawn: Signal,
}

impl Coordinator {
    pub(crate) async fn next_log_number(&self) -> u64 {
        let (host, numbers) = (&self.0.host, &self.0.log_numbers);
        if let Some(number) = numbers.take() {
            return number;
        }
        let deadline = numbers.deadline.get().unwrap_or_else(|| {
            host.spawn(self.clone().draw_log_numbers());
            host.now() + MAX_WAIT
        });
        numbers.deadline.set(Some(deadline));
        let left = deadline - host.now().min(deadline);
        let number = host.timeout(left, numbers.drawn.wait_for(|| numbers.take()));
        number.await.unwrap_or_else(|_| host.random())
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

impl LogNumbers {
    fn take(&self) -> Option<u64> {
        let (first, end) = self.unused.get();
        self.unused.set((end.min(first + 1), end));
        (first < end).then_some(first)
    }
}
