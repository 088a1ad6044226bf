//! Lets all of a coordinator's threads commit their blind transactions through one of them.
//!
//! Threads that each kept their own links would each send their own packets, and a coordinator runs
//! out of packets before it runs out of cores. A blind transaction is plain data, so it can cross.

use std::future::pending;
use std::pin::pin;

use base::waiting::{Observer, observed_by};
use tokio::sync::{mpsc, oneshot};

use crate::{Blind, BlindCommit, BlindError, Coordinator, Patience};

type Outcome = Result<BlindCommit, BlindError>;

/// A transaction that has been handed in.
struct Job {
    blind: Blind,
    patience: Patience,
    observer: Option<Observer>,
    answer: oneshot::Sender<Outcome>,
}

/// Its queue holds at most one transaction for each client.
#[derive(Clone)]
pub struct Desk(mpsc::UnboundedSender<Job>);

impl Desk {
    pub(crate) async fn commit(&self, blind: Blind, patience: Patience) -> Outcome {
        let (answer, outcome) = oneshot::channel();
        let _closed = self.0.send(Job {
            blind,
            patience,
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
    /// Starts committing, on this thread, whatever is handed in at the desk.
    pub fn open_desk(&self) -> Desk {
        let (desk, mut handed_in) = mpsc::unbounded_channel();
        let (desk, coordinator) = (Desk(desk), self.clone());
        self.0.host.spawn(async move {
            while let Some(Job {
                blind,
                patience,
                observer,
                answer,
            }) = handed_in.recv().await
            {
                let here = coordinator.clone();
                coordinator.0.host.spawn(async move {
                    let commit = pin!(here.commit_blind_here(blind, patience));
                    let _client_left = answer.send(observed_by(observer, commit).await);
                });
            }
        });
        desk
    }

    /// From now on, hands this thread's blind transactions in at `desk`.
    pub fn use_desk(&self, desk: Desk) {
        self.0.desk.replace(Some(desk));
    }
}
