//! Has one transaction, a *proxy*, hold a hot parent's KEY SHARE for all the children that need it.
//!
//! If every posting refers to the currency `EUR`, every transfer would prepare a lock at that row's shard.
//! Instead a proxy prepares that lock, and never commits. A child leaves the shard out, and names the
//! proxy's ticket in its decision. A prepared lock outlasts any failure until the oracle has logged its
//! abort, and from then on the oracle aborts the children too. So each commits under the lock.
//!
//! A proxy is soon replaced. Its successor is refused if anyone is waiting for the row, so whoever
//! wants to delete the parent waits for about [`LIFE`] at most.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Instant, Key, SharedCell, SlotRange, Timestamp, TxnId};
use commit_machine::{Action, Commit, Event, Loan, Promise};
use oracle::SPARE_LIFE;
use protocol::{Backdated, Change, Fused};
use smallvec::SmallVec;

use crate::commit_driver::{drive, tell_shards};
use crate::coordinator::Shared;
use crate::write_set::WriteSet;

/// For how long a proxy takes new children, and for how long a parent's uses are counted.
const LIFE: Duration = Duration::from_millis(100);
/// A proxy ends sooner if it has had no new child in such a part of its life.
const LOOKS: u32 = 4;
/// The counts start again when they are this many, so a parent of few transactions is never hot.
const MAX_COUNTED: usize = 1024;
const MAX_HOT: usize = 64;

/// Those of one commit queue.
pub struct Proxies {
    shared: Rc<Shared>,
    uses: SharedCell<HashMap<Key, u32>>,
    counted_until: Cell<Instant>,
    hot: SharedCell<HashMap<Key, HotParent>>,
}

#[derive(Default)]
struct HotParent {
    proxy: Option<Rc<Proxy>>,
    is_wanted: bool,
}

/// It is aborted once it has been replaced, and its last child has ended.
pub struct Proxy {
    shared: Rc<Shared>,
    /// The parent's slot.
    slots: SlotRange,
    commit: Commit,
    /// What its children rely on.
    pub loan: Loan,
    /// To when its lock is backdated.
    since: Timestamp,
}

/// A KEY SHARE that has been taken out of a blind transaction.
pub struct Delegated {
    pub proxy: Rc<Proxy>,
    round: usize,
    parent: Key,
}

impl Proxies {
    pub fn new(shared: &Rc<Shared>) -> Rc<Self> {
        Rc::new(Self {
            shared: shared.clone(),
            uses: SharedCell::default(),
            counted_until: Cell::default(),
            hot: SharedCell::default(),
        })
    }

    /// Takes out of `write_set` the locks that proxies hold.
    pub fn delegate(
        self: &Rc<Self>,
        write_set: &mut WriteSet,
        now: Instant,
    ) -> SmallVec<[Delegated; 1]> {
        let (mut delegated, mut place) = (SmallVec::new(), 0);
        if write_set.has_row_locks || !write_set.changes().any(|it| it.1.is_key_share()) {
            return delegated;
        }
        for (round, changes) in write_set.rounds.iter_mut().enumerate() {
            changes.retain(|(key, change)| {
                let backdated = write_set.backdated.as_mut().filter(|it| place < it.count);
                let is_in_time = |it: &Rc<Proxy>| backdated.iter().all(|own| it.since <= own.since);
                let proxy = change.is_key_share().then(|| self.proxy_for(key, now));
                let Some(proxy) = proxy.flatten().filter(is_in_time) else {
                    place += 1;
                    return true;
                };
                backdated.into_iter().for_each(|it| it.count -= 1);
                let parent = key.clone();
                delegated.push(Delegated {
                    proxy,
                    round,
                    parent,
                });
                false
            });
        }
        delegated
    }

    fn proxy_for(self: &Rc<Self>, parent: &Key, now: Instant) -> Option<Rc<Proxy>> {
        let (hot, uses) = (&mut *self.hot.borrow_mut(), &mut *self.uses.borrow_mut());
        if let Some(hot) = hot.get_mut(parent) {
            hot.is_wanted = true;
            return hot.proxy.clone();
        }
        if now >= self.counted_until.get() || uses.len() >= MAX_COUNTED {
            uses.clear();
            self.counted_until.set(now + LIFE);
        }
        let count = uses.entry(parent.clone()).or_default();
        *count += 1;
        if *count >= self.shared.host.limits().hot_parent_uses && hot.len() < MAX_HOT {
            *count = 0;
            hot.insert(parent.clone(), HotParent::default());
            self.shared
                .host
                .spawn(self.clone().stand_in(parent.clone()));
        }
        None
    }

    /// Gives `parent` one proxy after another, for as long as they are wanted and granted.
    async fn stand_in(self: Rc<Self>, parent: Key) {
        let host = &self.shared.host;
        let mut looks = 0;
        loop {
            if looks % LOOKS == 0 {
                let Some(proxy) = Proxy::prepare(&self.shared, &parent).await else {
                    break;
                };
                self.with_hot(&parent, |it| it.proxy.replace(proxy.into()));
            }
            host.sleep(LIFE / LOOKS).await;
            looks = looks % LOOKS + 1;
            if !self.with_hot(&parent, |it| std::mem::take(&mut it.is_wanted)) {
                break;
            }
        }
        self.hot.borrow_mut().remove(&parent);
    }

    fn with_hot<T>(&self, parent: &Key, work: impl FnOnce(&mut HotParent) -> T) -> T {
        work(
            self.hot
                .borrow_mut()
                .get_mut(parent)
                .expect("only its own task removes it"),
        )
    }
}

impl Proxy {
    async fn prepare(shared: &Rc<Shared>, parent: &Key) -> Option<Self> {
        let ticket = shared.oracle.spare_ticket()?;
        let (txn, slots) = (TxnId(ticket.0), SlotRange::only(parent.slot()));
        let since = Timestamp(ticket.0.0.saturating_sub(SPARE_LIFE.as_nanos() as u64));
        let verb = Fused {
            is_batch: false,
            txn,
            seniority: txn,
            changes: vec![(parent.clone(), Change::KEY_SHARE)],
            backdated: Some(Backdated {
                since,
                count: 1,
                proxy: None,
            }),
        };
        let mut commit = Commit::of_proxy(txn);
        let _wait = commit.await_promises([slots]);
        let call = shared.router.call_at(parent.slot(), verb);
        let Ok(Ok((_, prepared))) = shared.host.timeout(LIFE, call).await else {
            tell_shards(&shared.router, commit.finish(), [slots]);
            return None;
        };
        let action = commit.step(Event::Promised(slots, Promise::Logged(prepared)));
        assert_eq!(action, Action::Lend);
        base::rare!("txn: a proxy locks a hot parent");
        let shared = shared.clone();
        Some(Self {
            shared,
            slots,
            loan: commit.loan(),
            commit,
            since,
        })
    }
}

impl Drop for Proxy {
    /// The oracle must hear first, since a child's decision may still be on its way there.
    fn drop(&mut self) {
        let (shared, mut commit, slots) = (self.shared.clone(), self.commit.clone(), self.slots);
        self.shared.host.spawn(async move {
            let action = commit.step(Event::GaveUp);
            drive(&shared.oracle, &mut commit, action).await;
            tell_shards(&shared.router, commit.finish(), [slots]);
        });
    }
}

impl Delegated {
    /// For a transaction that must take all of its locks itself after all.
    pub fn put_back(self, write_set: &mut WriteSet) {
        assert!(!write_set.is_backdated(), "a lock would lose its date");
        write_set.rounds[self.round].push((self.parent, Change::KEY_SHARE));
    }
}
