//! Shares out a queue's free rows among searches that skip, so that they do not all try the same ones.
//!
//! The first free rows are spread over all shards, and every rival sees the same. Were each to try
//! those, one would win in each round trip, however many there were. So under contention they first ask
//! one shard, chosen by the table, which *allots* to each the first rows that it has not just allotted.
//!
//! A row that was allotted during a statement is being locked during it, so the statement may skip it.
//! An allotment is no lock, and keeps nobody out. It is neither logged nor handed over.

use std::cell::RefCell;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Instant, TxnId};
use protocol::{Allot, Refusal};

use super::Leader;

/// An allotment is remembered for one or two generations. One ends after this time, or at this size.
const GENERATION: Duration = Duration::from_millis(250);
const MAX_IN_A_GENERATION: usize = 1 << 15;

#[derive(Default)]
pub struct Allotments(RefCell<Generations>);

#[derive(Default)]
struct Generations {
    /// By the hash of a row's key.
    young: HashMap<u64, (TxnId, Instant)>,
    old: HashMap<u64, (TxnId, Instant)>,
    young_since: Instant,
}

pub async fn allot(leader: Rc<Leader>, request: Allot) -> Result<Option<Vec<usize>>, Refusal> {
    Ok(leader.allotments.allot(&request, leader.node.host.now()))
}

impl Allotments {
    fn allot(&self, request: &Allot, now: Instant) -> Option<Vec<usize>> {
        let all = &mut *self.0.borrow_mut();
        if now - all.young_since >= GENERATION || all.young.len() >= MAX_IN_A_GENERATION {
            (all.old, all.young_since) = (mem::take(&mut all.young), now);
        }
        let is_anothers = |row: &u64| {
            let last = all.young.get(row).or_else(|| all.old.get(row));
            last.is_some_and(|(txn, at)| *txn != request.txn && now - *at <= request.running_for)
        };
        let open = (0..request.rows.len()).filter(|place| !is_anothers(&request.rows[*place]));
        let places = Vec::from_iter(open.take(request.count));
        if places.len() < request.count {
            return None;
        }
        (all.young).extend(
            places
                .iter()
                .map(|it| (request.rows[*it], (request.txn, now))),
        );
        Some(places)
    }
}

#[cfg(test)]
mod tests {
    use base::Timestamp;

    use super::*;

    #[test]
    fn only_what_was_allotted_to_another_during_a_statement_is_passed_over() {
        let (allotments, millis) = (Allotments::default(), Duration::from_millis);
        let ask = |txn, at, running_for| {
            let request = Allot {
                txn: TxnId(Timestamp(txn)),
                rows: vec![10, 11, 12, 13, 14],
                count: 2,
                running_for: millis(running_for),
            };
            allotments.allot(&request, Instant::default() + millis(at))
        };
        assert_eq!(ask(1, 10, 5), Some(vec![0, 1]));
        assert_eq!(ask(1, 10, 5), Some(vec![0, 1]));
        assert_eq!(ask(2, 11, 5), Some(vec![2, 3]));
        assert_eq!(ask(3, 12, 5), None);
        assert_eq!(ask(4, 13, 2), Some(vec![0, 1]));
    }
}
