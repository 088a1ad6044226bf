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
