//! What a client does differently if the oracles are in different regions.
//!
//! It asks both standbys and takes the first answer, so it need not know which is nearer, or whether that one is
//! up. And it does not wait out a silent primary: that would come on top of an election that distance makes slow.

use std::future::pending;
use std::time::Duration;

use futures_lite::future::or;
use futures_util::future::select_ok;
use rpc::{CallError, Link};

use super::{CALL_TIMEOUT, Client, State};
use crate::protocol::{Refusal, Reply, UnconfirmedTimestamps};

/// After this long without an answer, a client looks for another way. The farthest region should have answered by then.
pub(super) const DISTANT_GRACE: Duration = Duration::from_millis(150);
/// The pause between searches for a successor, while a primary stays silent.
const SEARCH_PAUSE: Duration = Duration::from_millis(40);
/// How many answers [`Client::crossing_time`] takes to follow a change, roughly.
const SMOOTHING: u32 = 4;

impl Client {
    /// About how long the oracles take to answer if the cluster has regions, for timeouts that must allow for distance.
    /// It is zero in any other cluster.
    pub fn crossing_time(&self) -> Duration {
        self.0.crossing_time.get()
    }
}

impl State {
    pub(super) fn note_answer_time(&self, time: Duration) {
        if self.links.is_stretched() {
            self.crossing_time.update(|usual| match usual {
                Duration::ZERO => time,
                _ => usual - usual / SMOOTHING + time / SMOOTHING,
            });
        }
    }

    /// The primary's `answer`, unless that is late and another oracle says that it has taken over.
    pub(super) async fn unless_succeeded<T>(
        &self,
        primary: &Link,
        answer: impl Future<Output = Result<Reply<T>, CallError>>,
    ) -> Result<Reply<T>, CallError> {
        if !self.links.is_stretched() {
            return answer.await;
        }
        let succeeded = async {
            self.host.sleep(DISTANT_GRACE).await;
            let claims = self
                .standbys_beside(primary, 0)
                .into_iter()
                .map(|it| self.await_claim(it));
            match first_of(claims).await {
                None => pending().await,
                successor => Ok(Err(Refusal::NotPrimary(successor))),
            }
        };
        or(answer, Box::pin(succeeded)).await
    }

    /// Resolves once `oracle` takes itself for the primary. That is only a hint, so it need not be confirmed.
    async fn await_claim(&self, oracle: Link) -> Option<base::Address> {
        let (count, seen) = (1, self.seen());
        let request = UnconfirmedTimestamps { count, seen };
        while !matches!(oracle.call(&request, CALL_TIMEOUT).await, Ok(Ok(_))) {
            self.host.sleep(SEARCH_PAUSE).await;
        }
        Some(oracle.address().clone())
    }
}

/// The first of `answers` to come that is not `None`. It is `None` if they all are.
pub(super) async fn first_of<T>(
    answers: impl IntoIterator<Item = impl Future<Output = Option<T>>>,
) -> Option<T> {
    let answers = answers
        .into_iter()
        .map(|it| Box::pin(async { it.await.ok_or(()) }));
    let answers = Vec::from_iter(answers);
    if answers.is_empty() {
        return None;
    }
    select_ok(answers).await.ok().map(|(first, _)| first)
}
