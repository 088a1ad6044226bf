//! Has transactions wait at a *door*, holding nothing, where more of them under way would make each one dearer.
//!
//! Otherwise a backlog feeds itself: the cluster's capacity falls below the load that built the backlog, and stays
//! there. A door changes only when a transaction is tried, so no answer depends on it. Each thread has its own.
//!
//! | door | bounds | since |
//! |---|---|---|
//! | [`numbered`] | the transactions between their draws and their commits | each one's rows are refused to all the others |
//! | [`rows`] | the write sets that queue at a shard for one row | in a long queue they would time out, and take the plain route |

pub(crate) mod numbered;
pub(crate) mod rows;

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use base::SharedCell;
use tokio::sync::oneshot;

/// Lets in so many at a time, in order of arrival. Its queue has at most one live entry for each client.
pub(crate) struct Door {
    limit: Cell<usize>,
    inside: Cell<usize>,
    waiting: SharedCell<VecDeque<oneshot::Sender<Place>>>,
}

/// Counts as inside a door until it is dropped.
pub(crate) struct Place(Rc<Door>);

impl Door {
    fn new(limit: usize) -> Rc<Self> {
        Rc::new(Self {
            limit: limit.into(),
            inside: Cell::default(),
            waiting: SharedCell::default(),
        })
    }

    /// Nobody waits unless it is.
    pub fn is_full(&self) -> bool {
        self.inside.get() >= self.limit.get()
    }

    /// Goes in, whether or not there is room.
    pub fn push_in(self: &Rc<Self>) -> Place {
        self.inside.update(|it| it + 1);
        Place(self.clone())
    }

    /// One that `has_waited` before goes ahead of those that have not.
    pub async fn enter(self: &Rc<Self>, has_waited: bool) -> Place {
        if !self.is_full() {
            return self.push_in();
        }
        let (sender, place) = oneshot::channel();
        match has_waited {
            true => self.waiting.borrow_mut().push_front(sender),
            false => self.waiting.borrow_mut().push_back(sender),
        }
        place.await.expect("the door outlives its waiters")
    }

    fn set_limit(self: &Rc<Self>, limit: usize) {
        self.limit.set(limit);
        self.let_in();
    }

    fn let_in(self: &Rc<Self>) {
        while !self.is_full() {
            let Some(waiter) = self.waiting.borrow_mut().pop_front() else {
                return;
            };
            if !waiter.is_closed() {
                let _is_waiting = waiter.send(self.push_in());
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.inside.update(|it| it - 1);
        self.0.let_in();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_door_lets_waiters_in_by_turns_and_passes_over_those_who_have_left() {
        let door = Door::new(1);
        let first = door.push_in();
        let mut waiters = [false, false, false, true].map(|it| Box::pin(door.enter(it)));
        assert!(waiters.iter_mut().all(|it| it.now_or_never().is_none()));
        let [gone, mut second, mut third, returning] = waiters;
        drop((gone, first));
        assert!((&mut second).now_or_never().is_none());
        // It leaves with a place that it has not yet taken up.
        drop(returning);
        let second = second.now_or_never().unwrap();
        assert!((&mut third).now_or_never().is_none());
        door.set_limit(2);
        drop((third.now_or_never().unwrap(), second));
        assert_eq!(door.inside.get(), 0);
    }
}
