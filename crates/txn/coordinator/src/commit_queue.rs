//! Lets all of a coordinator's threads commit their blind transactions through one of them.
//!
//! Threads that each kept their own links would each send their own packets, and a coordinator runs
//! out of packets before it runs out of cores. A blind transaction is plain data, so it can cross.

use std::future::pending;
use std::pin::pin;

use base::waiting::{Observer, observed_by};
use tokio::sync::{mpsc, oneshot};

use crate::{Blind, BlindCommit, BlindError, Coordinator, Timeouts};

type Outcome = Result<BlindCommit, BlindError>;

/// A transaction that has been handed in.
struct Job {
    blind: Blind,
    timeouts: Timeouts,
    observer: Option<Observer>,
    answer: oneshot::Sender<Outcome>,
}

/// Its queue holds at most one transaction for each client.
#[derive(Clone)]
pub struct CommitQueue(mpsc::UnboundedSender<Job>);

impl CommitQueue {
    pub(crate) async fn commit(&self, blind: Blind, timeouts: Timeouts) -> Outcome {
        let (answer, outcome) = oneshot::channel();
        let _closed = self.0.send(Job {
            blind,
            timeouts,
            observer: Observer::current(),
            answer,
        });
        match outcome.await {
            Ok(outcome) => outcome,
            // The process is ending. No statement may be answered, since any of them may have failed.
            Err(_) => pending().await,
        }
    }
}

impl Coordinator {
    /// Starts committing, on this thread, whatever is put in the commit queue.
    pub fn open_commit_queue(&self) -> CommitQueue {
        let (commit_queue, mut handed_in) = mpsc::unbounded_channel();
        let (commit_queue, coordinator) = (CommitQueue(commit_queue), self.clone());
        self.0.host.spawn(async move {
            while let Some(Job {
                blind,
                timeouts,
                observer,
                answer,
            }) = handed_in.recv().await
            {
                let here = coordinator.clone();
                coordinator.0.host.spawn(async move {
                    let commit = pin!(here.commit_blind_here(blind, timeouts));
                    let _client_left = answer.send(observed_by(observer, commit).await);
                });
            }
        });
        commit_queue
    }

    /// From now on, hands this thread's blind transactions to `commit_queue`.
    pub fn use_commit_queue(&self, commit_queue: CommitQueue) {
        self.0.commit_queue.replace(Some(commit_queue));
    }
}
