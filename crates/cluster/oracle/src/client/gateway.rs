//! Lets a coordinator's threads share their batches of timestamps and of decisions.
//!
//! ```text
//!  client thread --+
//!  client thread --+--> gateway thread ==== one batch ====> the primary, and a standby
//!  client thread --+
//! ```
//!
//! A batch costs its sender and the oracles four to six packets, whatever it holds. A thread with a few
//! clients has only a call or two for each, so a dozen such threads keep the primary busy with packets.
//! While a *crowd* of threads is calling, each therefore *forwards* its batches to one more thread, whose own
//! [`Client`] adds them to the batch that it is gathering. Fewer threads would seldom share a batch, so they
//! save the two hand-offs, and send their own.
//!
//! A forwarded batch reaches the oracle later than it was made, just as one that the network has delayed.
//! So no call is answered by a request that left before it. See journal/oracle-gateway.md.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use base::{Address, Instant};
use tokio::sync::{mpsc, oneshot};

use super::decisions::{Appended, Appends};
use super::{Client, State, Unavailable};
use crate::protocol::{Grant, Share};

/// Threads forward their batches for this long after a crowd of them have each made one within this long.
const CROWDED_WITHIN: Duration = Duration::from_millis(1);

/// The way to a coordinator's gateway thread.
#[derive(Clone)]
pub struct Gateway {
    /// Each session awaits its call, so their number bounds this queue.
    batches: mpsc::UnboundedSender<Forwarded>,
    traffic: Arc<Mutex<Traffic>>,
}

/// The other end of a [`Gateway`], for [`Client::serve_gateway`].
pub struct GatewayInbox(mpsc::UnboundedReceiver<Forwarded>);

/// One thread's use of a [`Gateway`].
pub(super) struct Member {
    gateway: Gateway,
    number: usize,
}

/// Tells whether a crowd of threads is making batches.
#[derive(Default)]
struct Traffic {
    /// How many threads make a crowd.
    crowd: usize,
    /// For each member, until when it counts as making batches.
    active_until: Vec<Instant>,
    crowded_until: Instant,
}

enum Forwarded {
    Timestamps(u32, Responder<Grant>),
    Appends {
        appends: Box<Appends>,
        wants_share: bool,
        responder: Responder<(Appended, Option<Share>)>,
    },
}

/// Takes the outcome of a batch, and the address of the oracle that the gateway takes for the primary.
type Responder<T> = oneshot::Sender<(Result<T, Unavailable>, Address)>;

impl Gateway {
    /// Nothing comes to the inbox until `crowd` clients use the gateway.
    pub fn open(crowd: usize) -> (Self, GatewayInbox) {
        let (batches, inbox) = mpsc::unbounded_channel();
        let traffic = Arc::new(Mutex::new(Traffic::new(crowd)));
        (Self { batches, traffic }, GatewayInbox(inbox))
    }

    fn with_traffic<T>(&self, work: impl FnOnce(&mut Traffic) -> T) -> T {
        work(&mut self.traffic.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Traffic {
    fn new(crowd: usize) -> Self {
        Self {
            crowd,
            ..Self::default()
        }
    }

    /// Returns its number.
    fn add_member(&mut self) -> usize {
        self.active_until.push(Instant::default());
        self.active_until.len() - 1
    }

    /// Returns whether the batch should be forwarded.
    fn note_batch(&mut self, member: usize, now: Instant) -> bool {
        self.active_until[member] = now + CROWDED_WITHIN;
        if self.active_until.iter().filter(|it| now < **it).count() >= self.crowd {
            self.crowded_until = now + CROWDED_WITHIN;
        }
        now < self.crowded_until
    }
}

impl Client {
    /// From now on, forwards its batches while a crowd of the clients of `gateway` are making them.
    pub fn use_gateway(&self, gateway: Gateway) {
        let number = gateway.with_traffic(Traffic::add_member);
        let member = Member { gateway, number };
        assert!(self.0.gateway.set(member).is_ok(), "it is set once");
    }

    /// Adds each batch that is forwarded to one of this client's own.
    pub async fn serve_gateway(self, GatewayInbox(mut inbox): GatewayInbox) {
        self.0.is_gateway.set(true);
        while let Some(forwarded) = inbox.recv().await {
            match forwarded {
                Forwarded::Timestamps(count, responder) => {
                    self.respond(responder, self.timestamps(count));
                }
                Forwarded::Appends {
                    appends,
                    wants_share,
                    responder,
                } => {
                    if wants_share {
                        self.0.share.update(|it| it.or(Some(Share::NONE)));
                    }
                    let (appended, state) = (self.join_appends(*appends), self.0.clone());
                    let outcome = async move { Ok((appended.await?, state.share.get())) };
                    self.respond(responder, outcome);
                }
            }
        }
    }

    fn respond<T: 'static>(
        &self,
        responder: Responder<T>,
        outcome: impl Future<Output = Result<T, Unavailable>> + 'static,
    ) {
        let client = self.clone();
        self.0.host.spawn(async move {
            let _process_ends = responder.send((outcome.await, client.likely_primary()));
        });
    }
}

impl State {
    /// Whether a batch that is begun now should be forwarded. Between regions, each thread times its own.
    pub(super) fn should_forward(&self) -> bool {
        let is_crowded = |Member { gateway, number }: &Member| {
            gateway.with_traffic(|it| it.note_batch(*number, self.host.now()))
        };
        !self.links.is_stretched() && self.gateway.get().is_some_and(is_crowded)
    }

    pub(super) async fn forward_timestamps(&self, count: u32) -> Result<Grant, Unavailable> {
        (self.forward(|responder| Forwarded::Timestamps(count, responder))).await
    }

    pub(super) async fn forward_appends(&self, appends: Appends) -> Result<Appended, Unavailable> {
        let batch = |responder| Forwarded::Appends {
            appends: Box::new(appends),
            wants_share: self.share.get().is_some(),
            responder,
        };
        let (appended, share) = self.forward(batch).await?;
        self.share.update(|known| share.or(known));
        Ok(appended)
    }

    async fn forward<T>(
        &self,
        batch: impl FnOnce(Responder<T>) -> Forwarded,
    ) -> Result<T, Unavailable> {
        let member = self.gateway.get().expect("only a member forwards");
        let (responder, response) = oneshot::channel();
        let _process_ends = member.gateway.batches.send(batch(responder));
        self.lost_since.update(|it| it.or(Some(self.host.now())));
        let (outcome, primary) = response.await.map_err(|_| Unavailable)?;
        self.lost_since.set(None);
        self.ask_first(&primary);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these batches are forwarded. Three make a crowd. Each is a member's number, and a time in microseconds.
    fn forwarded<const N: usize>(batches: [(usize, u64); N]) -> [bool; N] {
        let mut traffic = Traffic::new(3);
        assert_eq!([(); 3].map(|()| traffic.add_member()), [0, 1, 2]);
        let at = |micros| Instant::default() + Duration::from_micros(micros);
        batches.map(|(member, micros)| traffic.note_batch(member, at(micros)))
    }

    #[test]
    fn batches_are_forwarded_only_while_a_crowd_of_threads_make_them_close_together() {
        assert_eq!(forwarded([(1, 0), (2, 100), (1, 200)]), [false; 3]);
        assert_eq!(forwarded([(0, 0), (1, 600), (2, 1200)]), [false; 3]);
        let crowd_that_leaves = [(0, 0), (1, 0), (2, 100), (2, 1050), (2, 1200)];
        assert_eq!(
            forwarded(crowd_that_leaves),
            [false, false, true, true, false]
        );
    }
}
