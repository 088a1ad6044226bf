//! A completion queue: one task takes the replies to any number of calls, a frame's worth at a time.
//! Such a call costs no future, no channel and no wake-up of its own.

use std::marker::PhantomData;
use std::rc::Rc;

use base::effort::{self, BUDGET, SLICE};
use base::host::Pool;
use base::{Host, SharedCell, Signal, codec};
use bytes::Bytes;
use tokio::sync::{Semaphore, oneshot};

use crate::frame::MAX_CHEAP_BODY_BYTES;
use crate::{CallError, Request};

/// So many replies' records are prefetched together.
const PREFETCHED: usize = 16;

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
    /// Hands `take` each reply, in the order of their arrival, for ever. `prefetch` is shown each tag a little earlier.
    pub async fn for_each(
        &self,
        prefetch: impl Fn(Tag),
        mut take: impl FnMut(Tag, Result<R::Reply, CallError>),
    ) {
        let (Queue { arrived, filled }, mut batch) = (&*self.0, Vec::new());
        loop {
            filled.wait_until(|| !arrived.borrow().is_empty()).await;
            batch = arrived.replace(batch);
            let mut left = batch.drain(..);
            while left.len() > 0 {
                (left.as_slice().iter().take(PREFETCHED)).for_each(|(tag, _)| prefetch(*tag));
                for (tag, body) in left.by_ref().take(PREFETCHED) {
                    take(tag, decode::<R>(body));
                }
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

/// Decodes one thread's replies. One of a megabyte may hold an array that takes thirty once decoded,
/// and every shard may send one at once. So costly ones are decoded off the thread, a few at a time.
pub struct Decoder {
    host: Host,
    turns: Semaphore,
}

impl Decoder {
    const MAX_AT_ONCE: usize = 2;

    pub fn new(host: &Host) -> Self {
        let (host, turns) = (host.clone(), Semaphore::new(Self::MAX_AT_ONCE));
        Self { host, turns }
    }

    pub async fn decode<R: Request<Reply: Send>>(
        &self,
        body: Bytes,
    ) -> Result<R::Reply, CallError> {
        if body.len() <= MAX_CHEAP_BODY_BYTES {
            return decode::<R>(Ok(body));
        }
        let job = move || decode::<R>(Ok(body.clone()));
        if let Ok(reply) = effort::within(SLICE, &job) {
            return reply;
        }
        Box::pin(self.run_costly(job)).await
    }

    async fn run_costly<T: Send + 'static>(
        &self,
        job: impl Fn() -> T + Clone + Send + 'static,
    ) -> T {
        let _turn = self.turns.acquire().await;
        if let Ok(reply) = self
            .host
            .compute_in(Pool::Moderate, BUDGET, job.clone())
            .await
        {
            return reply;
        }
        // Memory is short. The request has been carried out, so only its caller may give it up.
        self.host.give_way().await;
        job()
    }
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
