//! A thread that lends the block cache's unused memory to the runs, while a snapshot arrives.
//!
//! Whatever its size, a flush waits for over twenty syncs in turn. So on a node with little memory, the size
//! of a flush bounds the rate of a refill. Such a node's cache is then nearly empty. See journal/refills.md.

use std::time::Duration;

use super::backlog::Backlog;
use super::options::Tuning;

/// The cache takes its memory back within this time.
const ROUND_EVERY: Duration = Duration::from_millis(250);

pub fn go_round(backlog: &Backlog, tuning: &Tuning, is_open_after: impl Fn(Duration) -> bool) {
    while is_open_after(ROUND_EVERY) {
        review(backlog, tuning);
    }
}

fn review(backlog: &Backlog, tuning: &Tuning) {
    let bytes = Some(tuning.spare_flush_bytes());
    let bytes = bytes.filter(|it| *it > 0 && backlog.is_taking_a_snapshot());
    backlog.pressure.set_loan(bytes.unwrap_or(0));
}

#[cfg(test)]
mod tests {
    use base::GroupId;
    use storage::{Change, Space};

    use super::super::run::Size;
    use super::*;

    #[test]
    fn flushes_are_larger_only_while_a_snapshot_arrives_and_stay_within_the_memory() {
        let tuning = Tuning::new(60 << 20);
        let backlog = Backlog::new(tuning.flush_bytes, Default::default());
        let mib_in_a_flush_after = |change| {
            backlog.group(GroupId(16)).lock().stacks[Space::Latest as usize].apply(change);
            review(&backlog, &tuning);
            let (bytes, wide_bytes) = (1 << 20, 0);
            let mib = (1..).find(|_| backlog.pressure.note_write(Size { bytes, wide_bytes }));
            backlog.pressure.begin_flush();
            backlog.pressure.end_flush(Ok(()));
            mib.unwrap()
        };
        let put = |key| Change::Put { key, value: b"row" };
        assert!(mib_in_a_flush_after(put(b"b")) <= 10);
        assert!(mib_in_a_flush_after(Change::Clear) <= 10);
        assert!((25..=30).contains(&mib_in_a_flush_after(put(b"b"))));
        assert!(mib_in_a_flush_after(put(b"a")) <= 10);
    }
}
