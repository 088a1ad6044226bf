//! Lets the requests that wait for one log entry share one task.
//!
//! An entry holds all that a leader has proposed in a round, so under load that is hundreds of
//! prepares and finishes. The first to wait for it starts the task, and the rest only join its list.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::{Rc, Weak};

use base::{HashMap, ShardId};
use multiraft::Appended;

use crate::leader::Leader;

/// The list of each shard's latest entry.
pub struct EntryWaiters<T>(RefCell<HashMap<ShardId, Weak<List<T>>>>);

struct List<T> {
    /// A split starts a new leader within a term, and so perhaps within an entry.
    leader: Rc<Leader>,
    entry: Appended,
    waiters: RefCell<Vec<T>>,
}

impl<T> Default for EntryWaiters<T> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<T: 'static> EntryWaiters<T> {
    /// Has `waiter` given to `resume`, among others and in order, once `entry` is applied or its
    /// leader has ended. Only the first waiter's `resume` is called, so all must be alike.
    pub fn add(
        &self,
        (leader, entry): (&Rc<Leader>, Appended),
        waiter: T,
        resume: impl AsyncFnOnce(Rc<Leader>, Vec<T>) + 'static,
    ) {
        let (mut latest, host) = (self.0.borrow_mut(), &leader.node.host);
        let latest = latest.entry(leader.shard).or_default();
        if let Some(list) = latest.upgrade()
            && list.entry.shares_entry_with(&entry)
            && Rc::ptr_eq(&list.leader, leader)
            && list.waiters.borrow().len() < host.limits().batch_requests
        {
            return list.waiters.borrow_mut().push(waiter);
        }
        let (leader, waiters) = (leader.clone(), vec![waiter].into());
        let list = Rc::new(List {
            leader,
            entry,
            waiters,
        });
        *latest = Rc::downgrade(&list);
        host.spawn(async move {
            let applied = pin!(list.entry.clone().committed());
            let _either_way = list.leader.within_term(applied).await;
            let list = Rc::into_inner(list).expect("only its task keeps a list");
            resume(list.leader, list.waiters.into_inner()).await;
        });
    }
}
