//! Finds the open transactions that use a relation, though they have locked nothing at any shard.
//!
//! These are PostgreSQL's fast-path locks, across machines. A transaction's use of a relation is
//! recorded only in its own thread's memory, which costs it no message. The rare transaction that
//! must wait for such users sends an [`Inquiry`] to every thread, by way of a directory on each
//! oracle node. A thread that has open transactions keeps a request waiting at each directory.
//!
//! ```text
//! locker --Inquiry--> directory ==reply to Attend==> threads
//! locker <--Users---- directory <==the next Attend== threads
//! ```
//!
//! Nothing is saved, and no answer is sure to be complete: a thread that is slow or cut off is
//! passed over. Its transactions then fail the check at their commits, so safety rests on that alone.

mod attendance;
mod directory;

use std::time::Duration;

use base::{Timestamp, TxnId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use oracle::CatalogEpoch;
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::coordinator::Shared;

pub use attendance::{Attendance, LocalLocks};
pub use directory::serve_lock_directory;

/// How long a directory waits for a thread's answer, before it strikes that thread off.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A directory answers a waiting [`Attend`] within twice this time, even if it has no inquiry.
const ATTEND_FOR: Duration = Duration::from_secs(2);
/// Enough that a deadlock through any of them is soon found: as they end, others are named.
const MAX_NAMED: usize = 64;

/// Asks who uses some relations, for a transaction that has put up gates in front of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inquiry {
    pub asker: TxnId,
    /// One that has the gates. A thread has heard of it before it answers.
    pub epoch: CatalogEpoch,
    /// When they were put up, which tells them from any others.
    pub gates: Timestamp,
    pub database: u32,
    /// The relations whose writers are wanted.
    pub written: Vec<u32>,
    /// Those whose readers are.
    pub read: Vec<u32>,
    /// If given, one that has written nothing is waited for only briefly, if it began since then.
    pub readers_since: Option<Timestamp>,
}

/// The transactions that must be waited for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Users {
    /// The oldest few of those that are waited for until they end.
    pub named: Vec<TxnId>,
    /// Whether there are any that are waited for only briefly, such as one that is committing.
    pub has_brief: bool,
}

impl Users {
    pub fn are_none(&self) -> bool {
        self.named.is_empty() && !self.has_brief
    }

    pub fn add(&mut self, more: Self) {
        self.has_brief |= more.has_brief;
        self.named.extend(more.named);
        self.named.sort();
        self.named.dedup();
        self.named.truncate(MAX_NAMED);
    }
}

impl Message for Inquiry {
    const METHOD: Method = Method::LockInquiry;
}

impl Request for Inquiry {
    type Reply = Users;
}

/// A thread's answers to a directory's last inquiries, and its request for the next.
#[derive(Serialize, Deserialize)]
pub struct Attend {
    /// Drawn at random by that thread.
    thread: u64,
    answers: Vec<(u64, Users)>,
    /// Whether it has no transactions, and wants no more.
    is_leaving: bool,
}

impl Message for Attend {
    const METHOD: Method = Method::Attend;
}

impl Request for Attend {
    /// Each with the number under which to answer it.
    type Reply = Vec<(u64, Inquiry)>;
}

impl Shared {
    /// Goes by a majority of the directories, since one that has just started knows no thread yet.
    pub(crate) async fn local_users(&self, inquiry: &Inquiry) -> Users {
        let links = self.oracle.links();
        let calls = links.iter().map(|it| it.call(inquiry, 2 * ANSWER_TIMEOUT));
        let answers = FuturesUnordered::from_iter(calls).filter_map(async |it| it.ok());
        let mut all = Users::default();
        (answers.take(links.len() / 2 + 1))
            .for_each(|users| {
                all.add(users);
                async {}
            })
            .await;
        all
    }
}
