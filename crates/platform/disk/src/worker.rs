//! A thread that does slow disk work for the node's thread, many requests at a time.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::{io, iter};

use base::LocalFuture;
use storage::DiskError;
use tokio::sync::oneshot;

type Outcome = Result<(), DiskError>;

const ANSWERED: &str = "a worker answers every request";

/// The work that a [`Worker`] does.
pub trait Work: Send + 'static {
    type Request: Send + 'static;

    /// Takes at least one request, and as many more as it likes, and carries them out together.
    fn perform(&mut self, requests: &mut dyn Iterator<Item = Self::Request>) -> Outcome;

    /// Runs after the requests have been answered.
    fn tidy(&mut self) -> Outcome {
        Ok(())
    }
}

/// Serves requests in order. After one failure it fails them all: what is on the disk is unknown.
///
/// The queue has no bound of its own, since it must never block the node's thread. Its callers
/// bound what they have in flight.
pub struct Worker<Request> {
    queue: Option<mpsc::Sender<(Request, oneshot::Sender<Outcome>)>>,
    thread: Option<JoinHandle<()>>,
}

impl<Request: Send + 'static> Worker<Request> {
    pub fn start(name: &str, work: impl Work<Request = Request>) -> io::Result<Self> {
        let (queue, requests) = mpsc::channel();
        let thread = thread::Builder::new().name(name.to_owned());
        Ok(Self {
            queue: Some(queue),
            thread: Some(thread.spawn(move || serve(work, &requests))?),
        })
    }

    /// Queues `request` at once, whether or not the future is polled.
    pub fn submit(&self, request: Request) -> LocalFuture<'static, Outcome> {
        let outcome = self.enqueue(request);
        Box::pin(async { outcome.await.expect(ANSWERED) })
    }

    /// For another worker's thread, which may block.
    pub fn call(&self, request: Request) -> Outcome {
        self.enqueue(request).blocking_recv().expect(ANSWERED)
    }

    fn enqueue(&self, request: Request) -> oneshot::Receiver<Outcome> {
        let (answer, outcome) = oneshot::channel();
        let queue = self.queue.as_ref().expect("only dropping takes the queue");
        let sent = queue.send((request, answer));
        assert!(sent.is_ok(), "a worker's thread outlives its queue");
        outcome
    }
}

impl<Request> Drop for Worker<Request> {
    /// Waits for the queued requests, so that the files are closed when this returns.
    fn drop(&mut self) {
        self.queue = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

fn serve<W: Work>(mut work: W, queue: &mpsc::Receiver<(W::Request, oneshot::Sender<Outcome>)>) {
    let mut outcome = Ok(());
    let mut answers = Vec::new();
    let next = || {
        let began = std::time::Instant::now();
        while (began.elapsed().as_micros() as u64) < crate::x::knob('W') {
            if let Ok(it) = queue.try_recv() { return Ok(it); }
            thread::yield_now();
        }
        queue.recv()
    };
    while let Ok(first) = next() {
        let mut requests = iter::once(first).chain(queue.try_iter()).map(|queued| {
            let (request, answer) = queued;
            answers.push(answer);
            request
        });
        match outcome {
            Ok(()) => outcome = work.perform(&mut requests),
            Err(_) => requests.for_each(drop),
        }
        for answer in answers.drain(..) {
            // The caller need not be listening.
            drop(answer.send(outcome.clone()));
        }
        outcome = outcome.and_then(|()| work.tidy());
    }
}
