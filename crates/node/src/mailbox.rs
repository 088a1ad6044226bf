//! Lets one thread of a node have another do something with state that never leaves it.

use std::future::pending;

use tokio::sync::{mpsc, oneshot};

type Job<State> = Box<dyn FnOnce(&State) + Send>;

/// Jobs are done in the order in which they were sent. Senders bound how many they have waiting.
pub(crate) struct Mailbox<State>(mpsc::UnboundedSender<Job<State>>);

pub(crate) struct Jobs<State>(mpsc::UnboundedReceiver<Job<State>>);

pub(crate) fn mailbox<State>() -> (Mailbox<State>, Jobs<State>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Mailbox(sender), Jobs(receiver))
}

impl<State> Mailbox<State> {
    pub fn tell(&self, job: impl FnOnce(&State) + Send + 'static) {
        let _process_ends = self.0.send(Box::new(job));
    }

    /// Sends `job` now, whether or not the future is polled.
    pub fn ask<T: Send + 'static, J: FnOnce(&State) -> T + Send + 'static>(
        &self,
        job: J,
    ) -> impl Future<Output = T> + use<State, T, J> {
        let (answer, answered) = oneshot::channel();
        self.tell(move |state| drop(answer.send(job(state))));
        async {
            match answered.await {
                Ok(answer) => answer,
                Err(_process_ends) => pending().await,
            }
        }
    }
}

impl<State> Jobs<State> {
    pub async fn do_with(mut self, state: State) {
        while let Some(job) = self.0.recv().await {
            job(&state);
        }
    }
}
