//! A completion queue: one task takes the replies to any number of calls, a frame's worth at a time.
//! Such a call costs no future, no channel and no wake-up of its own.

use std::marker::PhantomData;
use std::rc::Rc;

use base::{SharedCell, Signal, codec};
use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{CallError, Request};

type Body = Result<Bytes, CallError>;

/// What a caller knows one of its calls by. It is never sent.
#[derive(Clone, Copy)]
pub struct Tag {
    /// The place of one of the caller's records.
    pub record: usize,
    /// Tells apart the records that have had that place.
    pub serial: u64,
    /// Which of that record's calls this is.
    pub part: usize,
}

/// Gets exactly one reply or error for each call that is [posted](crate::Link::post) with it.
pub struct Replies<R>(Rc<Queue>, PhantomData<fn(R)>);

#[derive(Default)]
pub struct Queue {
    arrived: SharedCell<Vec<(Tag, Body)>>,
    filled: Signal,
}

impl<R> Default for Replies<R> {
    fn default() -> Self {
        Self(Rc::default(), PhantomData)
    }
}

impl<R: Request> Replies<R> {
    /// Hands `take` each reply, in the order of their arrival, for ever.
    pub async fn for_each(&self, mut take: impl FnMut(Tag, Result<R::Reply, CallError>)) {
        let (Queue { arrived, filled }, mut batch) = (&*self.0, Vec::new());
        loop {
            filled.wait_until(|| !arrived.borrow().is_empty()).await;
            batch = arrived.replace(batch);
            for (tag, body) in batch.drain(..) {
                take(tag, decode::<R>(body));
            }
        }
    }

    pub(crate) fn recipient(&self, tag: Tag) -> Recipient {
        Recipient::Queue(self.0.clone(), tag)
    }
}

pub fn decode<R: Request>(body: Body) -> Result<R::Reply, CallError> {
    codec::decode(&body?).map_err(|_| CallError::Malformed)
}

/// Where the reply to one call goes.
pub enum Recipient {
    Future(oneshot::Sender<Body>),
    Queue(Rc<Queue>, Tag),
    /// A relay passes it back.
    Relay(crate::server::Caller),
}

/// A reply that is on its way.
pub struct Reply(oneshot::Receiver<Body>);

impl Recipient {
    pub fn future() -> (Self, Reply) {
        let (sender, receiver) = oneshot::channel();
        (Self::Future(sender), Reply(receiver))
    }

    pub fn give(self, body: Body) {
        match self {
            Self::Future(sender) => drop(sender.send(body)),
            Self::Relay(caller) => caller.pass_back(body),
            Self::Queue(queue, tag) => {
                queue.arrived.borrow_mut().push((tag, body));
                queue.filled.notify();
            }
        }
    }

    pub fn has_left(&self) -> bool {
        matches!(self, Self::Future(sender) if sender.is_closed())
    }
}

impl Reply {
    pub async fn body(self) -> Body {
        self.0.await.map_err(|_| CallError::Unreachable)?
    }
}
