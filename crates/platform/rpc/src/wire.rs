//! The direct way to one peer: a connection made on demand, and the calls that wait on it.
//!
//! Timeouts are counted in ticks that this node has run, not in time that has passed, so a node
//! that was paused itself does not wake up and blame its peers.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use base::network::Incoming;
use base::waiting::Observer;
use base::{Address, ClusterId, HashMap, Host, Instant, SharedCell, Signal};
use bytes::Bytes;
use futures_lite::future::or;
use serde::{Deserialize, Serialize};

use crate::dialer::Dialer;
use crate::frame::{self, Body, CallId, Label, Parcels};
use crate::outages::Outages;
use crate::outbox::{Outbox, WIDE_BYTES};
use crate::pacer::{OpenCall, Pacer};
use crate::replies::{Decoder, Recipient, Reply};
use crate::{CallError, LatestGeneration, Method, Request};

const TICK: Duration = Duration::from_millis(100);
/// A wire is down once its peer has answered nothing for this long, or its connection has failed.
const DOWN_TICKS: u32 = 3;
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

/// A wire that is down pings its peer this often, to learn when it is up again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// After this many such pings, the operator is told of the outage.
const RETRIES_BEFORE_REPORT: u32 = 2;
/// After this many with no other use, the wire is left alone: its peer may be gone for good.
const MAX_IDLE_RETRIES: u32 = 60;

/// How long a relay is left out once it has failed a call. It may be unable to reach some peer.
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// After an urgent parcel, this many frames are taken to be likely to hold another.
const URGENT_FRAMES: u8 = 3;

/// What all the wires of one thread share.
#[derive(Clone)]
pub struct Endpoint {
    pub host: Host,
    pub cluster: Rc<Cell<Option<ClusterId>>>,
    pub generation: LatestGeneration,
    pub outages: Outages,
    pub connection_failed: Rc<Signal>,
    pub decoder: Rc<Decoder>,
}

impl Endpoint {
    pub fn seal(&self, frame: &mut [u8], generation: base::Generation) {
        frame::seal(frame, self.cluster.get(), generation);
    }

    pub fn note_generation(&self, parcels: &Parcels) {
        if parcels.generation > self.generation.get() {
            let is_ours = parcels.cluster == self.cluster.get();
            self.generation.hear(parcels.generation, is_ours);
        }
    }
}

#[derive(Clone)]
pub struct Wire(Rc<State>);

struct State {
    endpoint: Endpoint,
    pacer: Option<Rc<Pacer>>,
    address: Address,
    dialer: Dialer,
    outbox: Outbox,
    calls: SharedCell<HashMap<CallId, Call>>,
    last_call: Cell<CallId>,
    /// The call whose round trip is being timed for the pacer, and when it left.
    timed: Cell<Option<(CallId, Instant)>>,
    last_call_sent: Cell<CallId>,
    urgent_frames: Cell<u8>,
    /// Until then, no link goes through this peer by choice.
    shunned_until: Cell<Option<Instant>>,
    connection: Cell<Phase>,
    /// Ticks since something was sent, if nothing has been heard since.
    unanswered_ticks: Cell<Option<u32>>,
    /// Ticks for which the peer is still taken to be there.
    trusted_ticks: Cell<u32>,
    used: Signal,
    is_down: Cell<bool>,
    /// How often the peer has been pinged since the wire was last wanted for anything else.
    idle_retries: Cell<u32>,
    went_up_or_down: Signal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unused,
    Running,
    Failed,
}

struct Call {
    caller: Recipient,
    terms: Terms,
    ticks: u32,
    /// Who is to be told if the peer says that the call is waiting.
    observer: Option<Observer>,
    _counted: Option<OpenCall>,
}

/// How a call is waited for.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Terms {
    timeout: Duration,
    is_cancellable: bool,
    may_wait: bool,
}

impl Terms {
    pub fn of<R: Request>(timeout: Duration) -> Self {
        let is_cancellable = R::IS_CANCELLABLE;
        Self {
            timeout,
            is_cancellable,
            may_wait: R::MAY_WAIT,
        }
    }

    /// Whether nothing passes between the request and its reply.
    pub fn is_plain(self) -> bool {
        !self.is_cancellable && !self.may_wait
    }
}

impl Wire {
    pub fn decoder(&self) -> &Decoder {
        &self.0.endpoint.decoder
    }

    pub fn new(
        endpoint: &Endpoint,
        to: &Address,
        dialer: Dialer,
        pacer: Option<Rc<Pacer>>,
    ) -> Self {
        Self(Rc::new(State {
            outbox: Outbox::new(endpoint.host.limits(), endpoint.generation.clone()),
            endpoint: endpoint.clone(),
            pacer,
            address: to.clone(),
            dialer,
            calls: SharedCell::default(),
            last_call: Cell::new(0),
            timed: Cell::default(),
            last_call_sent: Cell::default(),
            urgent_frames: Cell::default(),
            shunned_until: Cell::default(),
            connection: Cell::new(Phase::Unused),
            unanswered_ticks: Cell::new(None),
            trusted_ticks: Cell::new(0),
            used: Signal::default(),
            is_down: Cell::new(false),
            idle_retries: Cell::new(0),
            went_up_or_down: Signal::default(),
        }))
    }

    pub fn address(&self) -> &Address {
        &self.0.address
    }

    /// Whether the peer has stopped answering. A wire that nobody uses is never down.
    pub fn is_down(&self) -> bool {
        self.0.is_down.get()
    }

    pub fn is_refused(&self) -> bool {
        self.is_down() && self.0.dialer.is_refused()
    }

    pub fn is_unanswered(&self) -> bool {
        self.0.unanswered_ticks.get() > Some(0)
    }

    /// Resolves once the wire is down, or once it is up, as `is_down` says.
    pub async fn until_down_is(&self, is_down: bool) {
        let is_so = || self.is_down() == is_down;
        self.0.went_up_or_down.wait_until(is_so).await;
    }

    /// Sets the least time between two frames.
    pub fn set_spacing(&self, spacing: Duration) {
        self.0.outbox.set_spacing(spacing);
    }

    /// Notes that an urgent parcel is being sent.
    pub fn hurry(&self) {
        self.0.urgent_frames.set(URGENT_FRAMES);
    }

    /// Whether links should go through this peer while they have the choice.
    pub fn is_fit_to_relay(&self) -> bool {
        self.keep_trying();
        let State {
            shunned_until,
            endpoint,
            ..
        } = &*self.0;
        shunned_until.update(|it| it.filter(|&until| endpoint.host.now() < until));
        !self.is_down() && shunned_until.get().is_none() || base::planted!("keep-to-a-failed-relay")
    }

    pub async fn await_room(&self) {
        or(self.0.outbox.until_nearly_empty(), self.until_down_is(true)).await;
    }

    /// Notes that the peer is still of interest, so that a wire that is down goes on trying it.
    pub fn keep_trying(&self) {
        self.0.idle_retries.set(0);
    }

    pub fn keep_in_touch(&self) {
        self.keep_trying();
        if self.0.is_at_rest() || self.0.connection.get() == Phase::Failed && !self.is_down() {
            let _lost = self.0.push(Label::Ping, &());
        }
    }

    /// Sends a message, or loses it.
    pub fn send(&self, method: Method, body: &impl Body) {
        self.keep_trying();
        let _lost = self.0.push(Label::Message(method), body);
    }

    /// Sends a request now, whether or not the future is polled, and resolves to its reply.
    pub fn call(
        &self,
        method: Method,
        body: &impl Body,
        terms: Terms,
        observer: Option<Observer>,
    ) -> Reply {
        let (caller, reply) = Recipient::future();
        self.post(method, body, terms, observer, caller);
        reply
    }

    /// Sends a request, whose reply or error `caller` will be given.
    pub fn post(
        &self,
        method: Method,
        body: &impl Body,
        terms: Terms,
        observer: Option<Observer>,
        caller: Recipient,
    ) {
        self.keep_trying();
        let id = self.0.last_call.get() + 1;
        self.0.last_call.set(id);
        if let Err(why) = self.0.push(Label::Request(method, id), body) {
            return caller.give(Err(why));
        }
        let call = Call {
            caller,
            terms,
            ticks: 0,
            observer,
            _counted: self.0.pacer.as_ref().map(Pacer::open_call),
        };
        self.0.calls.borrow_mut().insert(id, call);
    }

    /// Times out every call that waits, so that its caller repeats it.
    pub fn give_up_calls(&self) {
        for (id, call) in self.0.calls.take() {
            self.0.fail(id, call, CallError::TimedOut);
        }
    }
}

/// Who is to hear if a call of `R` that is made now has to wait.
pub fn observer_of<R: Request>() -> Option<Observer> {
    R::MAY_WAIT.then(Observer::current).flatten()
}

/// A removed node's key must not let its holder pose as whoever now has an address.
fn shun_if_barred(peer: &dyn Incoming) -> io::Result<()> {
    match peer.is_barred() {
        true => Err(io::Error::other("its key is that of a removed node")),
        false => Ok(()),
    }
}

impl State {
    fn push(self: &Rc<Self>, label: Label, body: &impl Body) -> Result<(), CallError> {
        if self.trusted_ticks.get() == 0 || matches!(label, Label::Request(..)) {
            self.unanswered_ticks.update(|ticks| ticks.or(Some(0)));
        }
        self.used.notify();
        let before = self.connection.replace(Phase::Running);
        if before != Phase::Running {
            self.endpoint.host.spawn(self.clone().run(before));
        }
        self.outbox.push(label, body)
    }

    /// The life of one connection.
    async fn run(self: Rc<Self>, before: Phase) {
        if before == Phase::Failed {
            self.endpoint.host.sleep(RECONNECT_PAUSE).await;
        }
        if let Err(error) = or(self.converse(), self.watch()).await {
            tracing::debug!(peer = %self.address, %error, "link closed");
        }
        self.connection.set(Phase::Failed);
        self.outbox.clear();
        self.end_calls(CallError::Unreachable);
        self.go_down();
        self.endpoint.connection_failed.notify();
    }

    fn end_calls(&self, why: CallError) {
        (self.calls.take().into_values()).for_each(|call| call.caller.give(Err(why)));
    }

    fn go_down(self: &Rc<Self>) {
        if !self.is_down.get() && self.idle_retries.get() < MAX_IDLE_RETRIES {
            self.set_down(true);
            self.endpoint.host.spawn(self.clone().retry());
        }
    }

    fn set_down(&self, is_down: bool) {
        if self.is_down.replace(is_down) != is_down {
            self.went_up_or_down.notify();
        }
    }

    /// The life of one outage. The peer is pinged until it answers or nobody cares.
    async fn retry(self: Rc<Self>) {
        let mut report = None;
        for retries in 1.. {
            let up = self.went_up_or_down.wait_until(|| !self.is_down.get());
            if self.endpoint.host.timeout(RETRY_PAUSE, up).await.is_ok() {
                return;
            }
            self.idle_retries.update(|count| count + 1);
            if self.idle_retries.get() >= MAX_IDLE_RETRIES {
                break;
            }
            if retries >= RETRIES_BEFORE_REPORT {
                report.get_or_insert_with(|| self.endpoint.outages.report(&self.address));
            }
            let _lost = self.push(Label::Ping, &());
        }
        self.set_down(false);
    }

    async fn converse(&self) -> io::Result<()> {
        let connection = self.dialer.connect(&self.endpoint.host).await?;
        shun_if_barred(&*connection.incoming)?;
        let outgoing = connection.outgoing;
        let slot = async |last_sent| self.await_slot(last_sent).await;
        let sending = (self.outbox).pour_into(outgoing, &self.endpoint, slot);
        let ending = or(self.receive(connection.incoming), sending).await;
        self.end_calls(CallError::Severed);
        ending
    }

    async fn await_slot(&self, last_sent: Instant) {
        let (Some(pacer), host) = (&self.pacer, &self.endpoint.host) else {
            return;
        };
        let is_urgent = self.urgent_frames.get() > 0;
        self.urgent_frames.update(|it| it.saturating_sub(1));
        pacer.await_slot(host, last_sent, is_urgent).await;
        let is_timing =
            (self.timed.get()).is_some_and(|it| self.calls.borrow().contains_key(&it.0));
        let last = self.last_call.get();
        if self.last_call_sent.replace(last) < last && !is_timing {
            self.timed.set(Some((last, host.now())));
        }
    }

    fn shun(&self) {
        let until = self.endpoint.host.now() + SHUNNED_FOR;
        self.shunned_until.set(Some(until));
    }

    async fn receive(&self, mut connection: Box<dyn Incoming>) -> io::Result<()> {
        loop {
            let frame = poll_fn(|context| connection.poll_receive(context)).await?;
            shun_if_barred(&*connection)?;
            self.unanswered_ticks.set(None);
            self.trusted_ticks.set(QUIET_TICKS);
            self.set_down(false);
            let mut parcels = Parcels::open(&frame)?;
            self.endpoint.note_generation(&parcels);
            while let Some((label, body)) = parcels.take()? {
                match label {
                    Label::Reply(id) => self.answer(id, Ok(frame.slice_ref(body))),
                    Label::Refusal(id, why) => self.answer(id, Err(why)),
                    Label::Waiting(id) => self.note_waiting(id),
                    _ => {}
                }
            }
            if frame.len() > WIDE_BYTES {
                self.endpoint.host.end_of_turn(base::Phase::Send).await;
            }
        }
    }

    fn answer(&self, id: CallId, reply: Result<Bytes, CallError>) {
        if let (Some(pacer), Some((timed, left))) = (&self.pacer, self.timed.get())
            && timed == id
        {
            pacer.note_reply_time(self.endpoint.host.now() - left);
        }
        if reply.is_err() {
            self.shun();
        }
        if let Some(call) = self.calls.borrow_mut().remove(&id) {
            call.caller.give(reply);
        }
    }

    fn note_waiting(&self, id: CallId) {
        let calls = self.calls.borrow();
        if let Some(observer) = calls.get(&id).and_then(|call| call.observer.as_ref()) {
            observer.tell();
        }
    }

    /// Pings a quiet peer and fails calls that have waited enough. Ends when the peer seems gone.
    async fn watch(self: &Rc<Self>) -> io::Result<()> {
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
            if unanswered >= DOWN_TICKS {
                self.go_down();
            }
            if unanswered > 0 && unanswered % RECONNECT_TICKS == 0 {
                return Err(io::ErrorKind::TimedOut.into());
            }
            if unanswered > 0 {
                let _lost = self.outbox.push(Label::Ping, &());
            }
        }
    }

    /// A node may have thousands of wires, and one that is not in use needs no timer.
    fn is_at_rest(&self) -> bool {
        let is_owed_a_word = self.unanswered_ticks.get().is_some();
        !is_owed_a_word && self.trusted_ticks.get() == 0 && self.calls.borrow().is_empty()
    }

    /// All of a thread's wires tick together, so that they wake it once.
    async fn next_tick(&self) {
        let past = self.endpoint.host.now().since_start.as_nanos() % TICK.as_nanos();
        self.endpoint
            .host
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
            waited >= if is_silent { TICK } else { call.terms.timeout }
                || call.terms.is_cancellable && call.caller.has_left()
        });
        for (id, call) in expired {
            self.fail(id, call, why);
        }
    }

    fn fail(&self, id: CallId, call: Call, why: CallError) {
        if !call.caller.has_left() && !call.terms.may_wait {
            self.shun();
        }
        if call.terms.is_cancellable {
            let _lost = self.outbox.push(Label::Cancel(id), &());
        }
        call.caller.give(Err(why));
    }
}
