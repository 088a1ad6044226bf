//! Keeps one transaction's scans from filling the threads that read pages.
//!
//! Those threads take pages first come, first served, and a join or a correlated subquery asks for
//! hundreds at once. So each transaction has only a few at the threads, and the rest wait here.

use std::cell::RefCell;
use std::rc::Rc;

use base::{HashMap, TxnId};
use tokio::sync::Semaphore;

/// Enough for a lone scan to keep all of the threads busy.
const MAX_PAGES_EACH: usize = 4;

/// Has an entry for each transaction that is reading a page, or waiting to.
#[derive(Default)]
pub struct PageTurns(RefCell<HashMap<TxnId, Rc<Semaphore>>>);

impl PageTurns {
    /// Runs `reading` once `txn` has few enough other pages under way.
    pub async fn take<T>(&self, txn: TxnId, reading: impl Future<Output = T>) -> T {
        let fresh = || Semaphore::new(MAX_PAGES_EACH).into();
        let turns = self.0.borrow_mut().entry(txn).or_insert_with(fresh).clone();
        let place = Place {
            all: self,
            txn,
            turns,
        };
        let _turn = place.turns.acquire().await;
        reading.await
    }
}

/// The last of a transaction's places to be dropped removes its entry.
struct Place<'a> {
    all: &'a PageTurns,
    txn: TxnId,
    turns: Rc<Semaphore>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if Rc::strong_count(&self.turns) == 2 {
            self.all.0.borrow_mut().remove(&self.txn);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use base::Timestamp;
    use futures_lite::future::{block_on, poll_once};

    use super::*;

    #[test]
    fn a_transaction_with_many_pages_waits_only_for_itself() {
        let (turns, begun) = (PageTurns::default(), Cell::new(0));
        let [greedy, modest] = [1, 2].map(|it| TxnId(Timestamp(it)));
        let endless = || async {
            begun.update(|count| count + 1);
            pending::<()>().await;
        };
        let mut pages = Vec::from_iter((0..100).map(|_| Box::pin(turns.take(greedy, endless()))));
        for page in &mut pages {
            block_on(poll_once(page));
        }
        assert_eq!(begun.get(), MAX_PAGES_EACH);
        assert_eq!(block_on(poll_once(turns.take(modest, async {}))), Some(()));
        drop(pages);
        assert!(turns.0.borrow().is_empty());
    }
}
