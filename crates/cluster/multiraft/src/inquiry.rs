//! A node's one question to those outside its groups: what has come to rest on its earlier boots?
//!
//! An entry may be committed, and then lost with two disks, before anyone outside the group has heard of
//! it. So what the node was [told as it started](crate::GroupSpec::committed) is not final. Usually that
//! does no harm, since a peer that has recovered has every committed entry. A replica that must go by a
//! peer which has restarted too asks again, and the owner of the groups makes that answer final.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use base::GroupId;
use futures_util::task::AtomicWaker;

use crate::Position;

#[derive(Default)]
pub struct Inquiry {
    is_allowed: AtomicBool,
    is_open: AtomicBool,
    runner: AtomicWaker,
    committed: OnceLock<BTreeMap<GroupId, Position>>,
}

impl Inquiry {
    /// Says that the owner of every peer answers inquiries, so that this node's replicas may cause them.
    pub fn allow(&self) {
        self.is_allowed.store(true, SeqCst);
    }

    /// Waits until a replica needs the answer. Only one task may call this.
    pub async fn opened(&self) {
        poll_fn(|task| {
            self.runner.register(task.waker());
            match self.is_open.load(SeqCst) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await;
    }

    /// Says that of all that this node's earlier boots acknowledged, nobody will ever rely on more than this.
    pub fn answer(&self, committed: BTreeMap<GroupId, Position>) {
        self.committed.get_or_init(|| committed);
    }

    pub(crate) fn is_allowed(&self) -> bool {
        self.is_allowed.load(SeqCst)
    }

    pub(crate) fn open(&self) {
        self.is_open.store(true, SeqCst);
        self.runner.wake();
    }

    pub(crate) fn committed(&self) -> Option<&BTreeMap<GroupId, Position>> {
        self.committed.get()
    }
}
