//! What a session asks of sequences, and what it is given. The [draw queue](crate::draw_queue) does the asking.

use std::rc::Rc;

use base::{Key, Timestamp};
use oracle::CatalogEpoch;
use protocol::Receipt;
use smallvec::SmallVec;
use tokio::sync::{mpsc, oneshot};
use types::sequence::{Progression, Run};

use crate::gathering::Gathering;
use crate::{AddedRows, Rank, TxnError};

/// A sequence: where its position is kept, and how that moves.
#[derive(Clone, PartialEq, Eq)]
pub struct Counter {
    pub key: Key,
    pub progression: Progression,
}

/// How many numbers to draw from each of some sequences, which all differ.
pub type Wants = SmallVec<[(Counter, u64); 2]>;

pub struct Drawn {
    /// A timestamp that was issued before any of the numbers was drawn.
    pub since: Timestamp,
    /// The epoch of that timestamp, if there is one.
    pub epoch: Option<CatalogEpoch>,
    /// Present if they were drawn in a wave.
    pub rank: Option<Rank>,
    /// For each sequence.
    pub shares: SmallVec<[Share; 2]>,
}

#[derive(Clone, Copy)]
pub struct Share {
    /// `None` if the sequence has no number left. It has fewer than were wanted, or none, at a limit.
    pub run: Option<Run>,
    /// Absent if others had numbers from the same request.
    pub receipt: Option<Receipt>,
}

/// Whether [`Drawn::since`] must be recent, which may take a trip to the oracle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    Any,
    Recent,
}

/// What decides whether a transaction draws in a wave. With no rows it never does.
#[derive(Default)]
pub struct Additions {
    pub rows: AddedRows,
    /// Whether it stands for several transactions.
    pub is_batch: bool,
    /// How often it has been refused, with other numbers.
    pub refusals: u32,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are draws")]
pub(crate) enum Request {
    Draw(Job),
    /// A member will not commit with the numbers that it was given, so its wave need not wait for it.
    Leave(Rank),
}

pub(crate) struct Job {
    pub additions: Additions,
    pub wants: Wants,
    pub dating: Dating,
    /// It is sent on only by the session's own thread, which each wake from another would cost a system call.
    pub answer: oneshot::Sender<Result<Drawn, TxnError>>,
    pub way_back: WayBack,
}

/// Takes answered jobs to the thread of their sessions.
pub(crate) type WayBack = mpsc::UnboundedSender<Vec<(Job, Result<Drawn, TxnError>)>>;

/// Where one thread hands in its draws.
pub(crate) struct DrawLane {
    pub requests: Rc<Gathering<Request>>,
    pub way_back: WayBack,
}

/// It holds at most two requests for each client.
#[derive(Clone)]
pub struct DrawQueue(pub(crate) mpsc::UnboundedSender<Vec<Request>>);

impl Job {
    pub fn is_abandoned(&self) -> bool {
        self.answer.is_closed()
    }

    pub fn may_merge_with(&self, other: &Self) -> bool {
        let (own, others) = (self.wants.iter(), other.wants.iter());
        self.dating == other.dating && own.map(|it| &it.0).eq(others.map(|it| &it.0))
    }
}
