//! The way from the monitor's thread to the node's.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base::{Host, LocalFuture};
use node::Node;
use tokio::sync::{mpsc, oneshot};

/// A node's thread that takes longer over a question is stuck.
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WAITING_QUESTIONS: usize = 64;

type Question = Box<dyn FnOnce(Node) -> LocalFuture<'static, ()> + Send>;

#[derive(Clone, Default)]
pub struct NodeHandle(Arc<OnceLock<mpsc::Sender<Question>>>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum NoAnswer {
    #[error("it is starting, and its log says what it waits for")]
    Starting,
    #[error("it is stuck")]
    Stuck,
}

impl NodeHandle {
    /// Must be called on the node's own thread.
    pub fn attach(&self, host: &Host, node: &Node) {
        let (door, mut questions) = mpsc::channel::<Question>(MAX_WAITING_QUESTIONS);
        assert!(self.0.set(door).is_ok(), "a node starts once");
        let (spawner, node) = (host.clone(), node.clone());
        host.spawn(async move {
            while let Some(question) = questions.recv().await {
                spawner.spawn(question(node.clone()));
            }
        });
    }

    /// Runs `question` on the node's thread.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        question: impl AsyncFnOnce(Node) -> T + Send + 'static,
    ) -> Result<T, NoAnswer> {
        let (door, (asker, answer)) = (self.0.get().ok_or(NoAnswer::Starting)?, oneshot::channel());
        let question: Question =
            Box::new(|node| Box::pin(async { drop(asker.send(question(node).await)) }));
        let exchange = async {
            door.send(question).await.ok()?;
            answer.await.ok()
        };
        (tokio::time::timeout(TIMEOUT, exchange).await.ok().flatten()).ok_or(NoAnswer::Stuck)
    }
}
