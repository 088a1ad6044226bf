//! The way to one peer: a connection made on demand, and the calls that wait on it.
//!
//! Patience is counted in ticks that this node has run, not in time that has passed, so a node
//! that was paused itself does not wake up and blame its peers.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use base::network::Incoming;
use base::waiting::Observer;
use base::{Address, ClusterId, HashMap, Host, Signal, codec};
use bytes::Bytes;
use futures_lite::future::or;
use tokio::sync::oneshot;

use crate::frame::{CallId, Label, Parcels};
use crate::outbox::Outbox;
use crate::pacer::Pacer;
use crate::{CallError, Links, Message, Request};

const TICK: Duration = Duration::from_millis(100);
/// A peer that has answered nothing, not even a ping, for this long fails its calls.
const SILENT_TICKS: u32 = 6;
/// Each time it stays silent for this long, the connection is made anew: after a partition, the
/// old one would wait out TCP's ever longer retransmissions.
const RECONNECT_TICKS: u32 = 20;
/// Messages that nobody waits on, such as heartbeats, prompt a ping only once the peer has been
/// quiet for this long. Otherwise pings would double the packets of an idle cluster.
const QUIET_TICKS: u32 = 5;
/// The pause before a failed connection is tried again.
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Link(Rc<State>);

struct State {
    host: Host,
    cluster: Rc<Cell<Option<ClusterId>>>,
    pacer: Option<Rc<Pacer>>,
    address: Address,
    outbox: Outbox,
    calls: RefCell<HashMap<CallId, Call>>,
    last_call: Cell<CallId>,
    connection: Cell<Phase>,
    /// Ticks since something was sent, if nothing has been heard since.
    unanswered_ticks: Cell<Option<u32>>,
    /// Ticks for which the peer is still taken to be there.
    trusted_ticks: Cell<u32>,
    used: Signal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unused,
    Running,
    Failed,
}

struct Call {
    caller: oneshot::Sender<Result<Bytes, CallError>>,
    patience: Duration,
    ticks: u32,
    is_cancellable: bool,
    /// Who is to be told if the peer says that the call is waiting.
    observer: Option<Observer>,
}

impl Link {
    pub(crate) fn new(links: &Links, to: &Address, pacer: Option<Rc<Pacer>>) -> Self {
        Self(Rc::new(State {
            host: links.host.clone(),
            cluster: links.cluster.clone(),
            pacer,
            address: to.clone(),
            outbox: Outbox::new(links.host.limits()),
            calls: RefCell::default(),
            last_call: Cell::new(0),
            connection: Cell::new(Phase::Unused),
            unanswered_ticks: Cell::new(None),
            trusted_ticks: Cell::new(0),
            used: Signal::default(),
        }))
    }

    pub fn address(&self) -> &Address {
        &self.0.address
    }

    /// Sends `message`, or loses it.
    pub fn send<M: Message>(&self, message: &M) {
        let _lost = self.push(Label::Message(M::METHOD), message);
    }

    /// Sends `request` now, whether or not the future is polled, and resolves to its reply.
    pub fn call<R: Request>(
        &self,
        request: &R,
        patience: Duration,
    ) -> impl Future<Output = Result<R::Reply, CallError>> + use<R> {
        let id = self.0.last_call.get() + 1;
        self.0.last_call.set(id);
        let sent = self.push(Label::Request(R::METHOD, id), request).map(|()| {
            let (caller, reply) = oneshot::channel();
            let call = Call {
                caller,
                patience,
                ticks: 0,
                is_cancellable: R::IS_CANCELLABLE,
                observer: R::MAY_WAIT.then(Observer::current).flatten(),
            };
            self.0.calls.borrow_mut().insert(id, call);
            reply
        });
        async {
            let reply = sent?.await.map_err(|_| CallError::Unreachable)??;
            codec::decode(&reply).map_err(|_| CallError::Malformed)
        }
    }

    fn push(&self, label: Label, body: &impl Message) -> Result<(), CallError> {
        let link = &self.0;
        if link.trusted_ticks.get() == 0 || matches!(label, Label::Request(..)) {
            link.unanswered_ticks.update(|ticks| ticks.or(Some(0)));
        }
        link.used.notify();
        let before = link.connection.replace(Phase::Running);
        if before != Phase::Running {
            link.host.spawn(link.clone().run(before));
        }
        link.outbox.push(label, body)
    }
}

impl State {
    /// The life of one connection.
    async fn run(self: Rc<Self>, before: Phase) {
        if before == Phase::Failed {
            self.host.sleep(RECONNECT_PAUSE).await;
        }
        if let Err(error) = or(self.converse(), self.watch()).await {
            tracing::debug!(peer = %self.address, %error, "link closed");
        }
        self.connection.set(Phase::Failed);
        self.outbox.clear();
        self.calls.take();
    }

    async fn converse(&self) -> io::Result<()> {
        let connection = self.host.network().connect(&self.address).await?;
        let outgoing = connection.outgoing;
        let pacer = self.pacer.as_deref();
        let sending = (self.outbox).pour_into(outgoing, &self.host, &self.cluster, pacer);
        or(self.receive(connection.incoming), sending).await
    }

    async fn receive(&self, mut connection: Box<dyn Incoming>) -> io::Result<()> {
        loop {
            let frame = poll_fn(|context| connection.poll_receive(context)).await?;
            self.unanswered_ticks.set(None);
            self.trusted_ticks.set(QUIET_TICKS);
            let mut parcels = Parcels::open(&frame)?;
            while let Some((label, body)) = parcels.take()? {
                match label {
                    Label::Reply(id) => self.answer(id, Ok(frame.slice_ref(body))),
                    Label::Refusal(id, why) => self.answer(id, Err(why)),
                    Label::Waiting(id) => self.note_waiting(id),
                    _ => {}
                }
            }
        }
    }

    fn answer(&self, id: CallId, reply: Result<Bytes, CallError>) {
        if let Some(call) = self.calls.borrow_mut().remove(&id) {
            let _caller_left = call.caller.send(reply);
        }
    }

    fn note_waiting(&self, id: CallId) {
        let calls = self.calls.borrow();
        if let Some(observer) = calls.get(&id).and_then(|call| call.observer.as_ref()) {
            observer.tell();
        }
    }

    /// Pings a quiet peer and fails calls that have waited enough. Ends when the peer seems gone.
    async fn watch(&self) -> io::Result<()> {
        loop {
            self.used.wait_until(|| !self.is_at_rest()).await;
            self.next_tick().await;
            self.trusted_ticks.update(|ticks| ticks.saturating_sub(1));
            let is_waiting = !self.calls.borrow().is_empty();
            let unanswered = match self.unanswered_ticks.get() {
                Some(ticks) => ticks.saturating_add(1),
                None if is_waiting => 0,
                None => continue,
            };
            self.unanswered_ticks.set(Some(unanswered));
            self.expire_calls(unanswered);
            if unanswered > 0 && unanswered % RECONNECT_TICKS == 0 {
                return Err(io::ErrorKind::TimedOut.into());
            }
            if unanswered > 0 {
                let _lost = self.outbox.push(Label::Ping, &());
            }
        }
    }

    /// A node may have thousands of links, and one that is not in use needs no timer.
    fn is_at_rest(&self) -> bool {
        let is_owed_a_word = self.unanswered_ticks.get().is_some();
        !is_owed_a_word && self.trusted_ticks.get() == 0 && self.calls.borrow().is_empty()
    }

    /// All of a thread's links tick together, so that they wake it once.
    async fn next_tick(&self) {
        let past = self.host.now().since_start.as_nanos() % TICK.as_nanos();
        self.host
            .sleep(TICK - Duration::from_nanos(past as u64))
            .await;
    }

    fn expire_calls(&self, unanswered_ticks: u32) {
        let is_silent = unanswered_ticks >= SILENT_TICKS;
        let why = if is_silent {
            CallError::Silent
        } else {
            CallError::TimedOut
        };
        let mut calls = self.calls.borrow_mut();
        let expired = calls.extract_if(|_, call| {
            // A call's first tick may come at once, so it does not count.
            let waited = TICK * call.ticks;
            call.ticks += 1;
            waited >= if is_silent { TICK } else { call.patience }
                || call.is_cancellable && call.caller.is_closed()
        });
        for (id, call) in expired {
            if call.is_cancellable {
                let _lost = self.outbox.push(Label::Cancel(id), &());
            }
            let _caller_left = call.caller.send(Err(why));
        }
    }
}
