//! Lets all of a coordinator's threads commit their blind transactions through one of them.
//!
//! Threads that each kept their own links would each send their own packets, and a coordinator runs
//! out of packets before it runs out of cores. A blind transaction is plain data, so it can cross.

use std::time::Duration;

use base::Timestamp;
use tokio::sync::{mpsc, oneshot};

use crate::{Blind, BlindError, Coordinator};

type Outcome = Result<Timestamp, BlindError>;

/// Its queue holds at most one transaction for each client.
#[derive(Clone)]
pub struct Desk(mpsc::UnboundedSender<(Blind, Option<Duration>, oneshot::Sender<Outcome>)>);

impl Desk {
    pub(crate) async fn commit(&self, blind: Blind, patience: Option<Duration>) -> Outcome {
        let (answer, outcome) = oneshot::channel();
        let _closed = self.0.send((blind, patience, answer));
        outcome.await.unwrap_or(Err(BlindError::OutcomeUnknown))
    }
}

impl Coordinator {
    /// Starts committing, on this thread, whatever is handed in at the desk.
    pub fn open_desk(&self) -> Desk {
        let (desk, mut handed_in) = mpsc::unbounded_channel();
        let (desk, coordinator) = (Desk(desk), self.clone());
        self.0.host.spawn(async move {
            while let Some((blind, patience, answer)) = handed_in.recv().await {
                let here = coordinator.clone();
                coordinator.0.host.spawn(async move {
                    let _client_left = answer.send(here.commit_blind_here(blind, patience).await);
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
