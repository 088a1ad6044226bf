//! The way to one peer: its wire, or a detour while that is down.

use std::rc::Rc;
use std::time::Duration;

use base::{Address, Host};
use serde::Serialize;

use crate::detour::Detour;
use crate::relay::{Probe, Relayed, UsualRelay};
use crate::replies::{self, Recipient, Replies, Tag};
use crate::wire::{Terms, Wire, observer_of};
use crate::{CallError, MAX_QUEUEING, Message, Method, Request};

#[derive(Clone)]
pub struct Link {
    pub(crate) wire: Wire,
    /// `None` for a link that may only go directly.
    pub(crate) detour: Option<Rc<Detour>>,
    pub(crate) usual: Rc<UsualRelay>,
}

impl Link {
    pub fn address(&self) -> &Address {
        self.wire.address()
    }

    /// The same link, for what must reach the peer directly or not at all.
    pub fn direct(self) -> Self {
        let detour = None;
        Self {
            detour,
            usual: Rc::default(),
            ..self
        }
    }

    /// Whether the peer has stopped answering directly. Only a link that is in use can tell.
    pub fn is_down(&self) -> bool {
        self.wire.is_down()
    }

    /// Whether the peer answers by way of another node, though not directly.
    pub fn is_detoured(&self) -> bool {
        self.is_down() && self.detour.as_ref().is_some_and(|it| it.way().is_some())
    }

    /// Whether the peer answers neither directly nor by a detour.
    pub fn is_out_of_reach(&self) -> bool {
        self.is_down() && !self.is_detoured()
    }

    /// For a caller that has other peers to choose from. One that is out of reach is probed, so that
    /// its return or a detour is found.
    pub fn may_answer(&self) -> bool {
        if self.is_out_of_reach() {
            self.probe();
        }
        !self.is_out_of_reach()
    }

    /// Whether the peer's machine says that nothing listens there, which no slowness can cause.
    pub fn is_refused(&self) -> bool {
        self.wire.is_refused()
    }

    /// Whether nothing has come from the peer since a request that was sent before the last tick.
    pub fn is_unanswered(&self) -> bool {
        self.wire.is_unanswered()
    }

    /// Uses the link for nothing but to learn whether it [is down](Self::is_down).
    pub fn probe(&self) {
        drop(self.call(&Probe, Duration::ZERO));
    }

    /// Like a [probe](Self::probe), but free unless the peer has been quiet for half a second.
    pub fn keep_in_touch(&self) {
        self.wire.keep_in_touch();
    }

    /// Whether the node's server answers an empty request within `timeout`.
    pub async fn answers(&self, timeout: Duration) -> bool {
        self.call(&crate::relay::Probe, timeout).await.is_ok()
    }

    /// Waits for the node's first answer, for as long as it may be keeping this caller in its
    /// queue. Fails at once if nothing listens there.
    pub async fn await_turn(&self, host: &Host) -> Result<(), CallError> {
        let deadline = host.now() + MAX_QUEUEING;
        let mut last = Ok(());
        loop {
            let answer = self.call(&Probe, MAX_QUEUEING).await;
            // A wire that begins again drops its calls, which looks like one refusal.
            let is_queued = match answer {
                Err(CallError::Silent) => true,
                Err(CallError::Unreachable) => last == Err(CallError::Silent),
                _ => return Ok(()),
            };
            if !is_queued || host.now() > deadline {
                return answer;
            }
            last = answer;
        }
    }

    /// Waits until little is unsent, or the link is down. If every large request is sent straight after
    /// this, a small one finds only one of them ahead.
    pub async fn await_room(&self) {
        self.wire.await_room().await;
        self.usual.skip_once();
    }

    /// Sends `message`, or loses it.
    pub fn send<M: Message>(&self, message: &M) {
        match self.way(M::METHOD) {
            None => self.wire.send(M::METHOD, message),
            Some(way) => way.send(message),
        }
    }

    /// Sends `request` now, whether or not the future is polled, and resolves to its reply.
    pub fn call<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Reply, CallError>> + use<R> {
        let (caller, reply) = Recipient::future();
        self.request::<R>(request, timeout, caller);
        async { replies::decode::<R>(reply.body().await) }
    }

    /// A [call](Self::call) whose reply may be costly to decode. It is sent when first polled.
    pub async fn call_costly<R: Request<Reply: Send>>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let (caller, reply) = Recipient::future();
        self.request::<R>(request, timeout, caller);
        self.wire.decoder().decode::<R>(reply.body().await?).await
    }

    /// Sends `request`, which must be encoded as an `R` is. Its reply goes to `replies`, with `tag`.
    pub fn post<R: Request>(
        &self,
        request: &impl Serialize,
        timeout: Duration,
        replies: &Replies<R>,
        tag: Tag,
    ) {
        self.request::<R>(request, timeout, replies.recipient(tag));
    }

    fn request<R: Request>(&self, body: &impl Serialize, timeout: Duration, caller: Recipient) {
        let terms = Terms::of::<R>(timeout);
        match self.way(R::METHOD) {
            None => (self.wire).post(R::METHOD, body, terms, observer_of::<R>(), caller),
            Some(way) => way.post::<R>(body, timeout, caller),
        }
    }

    fn way(&self, method: Method) -> Option<Relayed> {
        let way = self.usual.way(method).or_else(|| self.take_detour());
        // A transaction that draws numbers would otherwise wait for two rounds.
        if method == Method::Advance {
            way.as_ref().map_or(&self.wire, |it| &it.relay).hurry();
        }
        way
    }

    fn take_detour(&self) -> Option<Relayed> {
        let detour = self.detour.as_ref()?;
        detour.want();
        if !self.wire.is_down() {
            return None;
        }
        self.wire.keep_trying();
        detour.way()
    }
}
