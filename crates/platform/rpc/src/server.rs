//! The receiving side: accepts connections and hands each parcel to its method's handler.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::codec::{self, Malformed};
use base::effort::{self, BUDGET, Fault, SLICE};
use base::host::Pool;
use base::network::{Connection, Incoming, Listener};
use base::waiting::Observer;
use base::{Address, HashMap, Host, KeyId, Phase, SharedCell};
use bytes::Bytes;
use futures_lite::future::or;
use serde::Serialize;
use tokio::sync::oneshot;

use crate::frame::{Body, CallId, Label, Parcels, Verbatim};
use crate::method::Addressee;
use crate::outbox::{Outbox, WIDE_BYTES};
use crate::relay::{Hop, Probe};
use crate::replies::Recipient;
use crate::{CallError, Links, Message, Method, Request};

/// The pause after a failure to accept, such as having no file descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// The bodies that wait to be decoded off the thread may take this many of the largest frames.
const MAX_UNDECODED_FRAMES: usize = 2;

/// Decodes a body and acts on it. A request comes with the way back to its caller.
type Handler = dyn Fn(&Bytes, Option<Caller>) -> Result<(), Malformed>;

#[derive(Clone)]
pub struct Server {
    links: Links,
    handlers: Rc<SharedCell<HashMap<Method, Rc<Handler>>>>,
    undecoded_bytes: Rc<Cell<usize>>,
}

/// The other end of one connection.
struct Peer {
    outbox: Outbox,
    key: Option<KeyId>,
    /// A handler learns that its call is cancelled when the call's entry is dropped.
    cancellable: SharedCell<HashMap<CallId, oneshot::Sender<()>>>,
}

pub struct Caller {
    peer: Weak<Peer>,
    id: CallId,
}

/// The means to answer one request. If it is dropped, the call times out.
pub struct Responder<Reply> {
    caller: Caller,
    reply: PhantomData<fn(Reply)>,
}

impl<Reply: Serialize> Responder<Reply> {
    /// Tells the caller's [`Observer`](base::waiting::Observer) that the reply may be long in coming.
    pub fn say_waiting(&self) {
        self.caller.say_waiting();
    }

    /// The key of whoever is at the other end of the connection, which may be a relay.
    pub fn caller_key(&self) -> Option<KeyId> {
        self.caller.peer.upgrade()?.key
    }

    pub fn reply(self, reply: &Reply) {
        self.caller.answer(Ok(reply));
    }

    /// Runs `work`, unless the call is [cancelled](Request::IS_CANCELLABLE) or its connection ends.
    /// This must be polled before the handler first waits, or a cancellation could be missed.
    pub async fn unless_cancelled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.caller.unless_cancelled(work).await
    }
}

impl Caller {
    fn say_waiting(&self) {
        if let Some(peer) = self.peer.upgrade() {
            let _lost = peer.outbox.push(Label::Waiting(self.id), &());
        }
    }

    fn answer(self, reply: Result<&impl Body, CallError>) {
        if let Some(peer) = self.peer.upgrade()
            && let Err(why) = reply.and_then(|body| peer.outbox.push(Label::Reply(self.id), body))
        {
            let _lost = peer.outbox.push(Label::Refusal(self.id, why), &());
        }
    }

    pub fn pass_back(self, reply: Result<Bytes, CallError>) {
        match reply {
            Ok(reply) => self.answer(Ok(&Verbatim(&reply))),
            // It is this node's key that is barred, and not the caller's.
            Err(CallError::Barred) => self.answer(Err::<&(), _>(CallError::Unreachable)),
            Err(why) => self.answer(Err::<&(), _>(why)),
        }
    }

    async fn unless_cancelled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (Self { peer, id }, (entry, dropped)) = (self, oneshot::channel());
        peer.upgrade()?.cancellable.borrow_mut().insert(*id, entry);
        let cancelled = async { dropped.await.ok().and(None) };
        let output = or(cancelled, async { Some(work.await) }).await;
        peer.upgrade()?.cancellable.borrow_mut().remove(id);
        output
    }
}

/// The answer to an order from a peer that is no operator.
fn forbid(order: Label) -> Option<Label> {
    tracing::warn!(target: "audit", ?order, "refused an order from a node");
    match order {
        Label::Request(_, id) => Some(Label::Refusal(id, CallError::Forbidden)),
        _ => None,
    }
}

impl Server {
    pub fn listen(links: &Links, address: &Address) -> io::Result<Self> {
        let listener = links.endpoint().host.network().listen(address)?;
        Ok(Self::accepting(links, listener))
    }

    pub(crate) fn accepting(links: &Links, listener: Box<dyn Listener>) -> Self {
        let server = Self {
            links: links.clone(),
            handlers: Rc::default(),
            undecoded_bytes: Rc::default(),
        };
        server.on_request(|Probe, responder| responder.reply(&()));
        let onward = links.clone();
        server.on(Method::Relay, move |body, caller| {
            pass_on(&onward, body, caller)
        });
        links.endpoint().host.spawn(server.clone().accept(listener));
        server
    }

    /// Handles each `M` as it is read, in place of any earlier handler.
    pub fn on_message<M: Message>(&self, handle: impl Fn(M) + 'static) {
        self.on(M::METHOD, move |body, _| codec::decode(body).map(&handle));
    }

    /// Handles each `R` as it is read, in place of any earlier handler.
    pub fn on_request<R: Request>(&self, handle: impl Fn(R, Responder<R::Reply>) + 'static) {
        self.on(R::METHOD, move |body, caller| {
            let request = codec::decode(body)?;
            if let Some(caller) = caller {
                let reply = PhantomData;
                handle(request, Responder { caller, reply });
            }
            Ok(())
        });
    }

    /// As [`on_request`](Self::on_request), for a request that may hold a client's values. If one
    /// proves costly to decode, that is done off the thread, and later ones may overtake it. It is
    /// refused as [overloaded](CallError::Overloaded) if too many are waiting for that.
    pub fn on_costly_request<R: Request + Send>(
        &self,
        handle: impl Fn(R, Responder<R::Reply>) + 'static,
    ) {
        let host = self.links.endpoint().host.clone();
        let (reply, undecoded_bytes) = (PhantomData, self.undecoded_bytes.clone());
        let handle = Rc::new(move |request, caller| handle(request, Responder { caller, reply }));
        self.on(R::METHOD, move |body, caller| {
            let Some(caller) = caller else {
                return Ok(());
            };
            let decoded = match body.len() <= crate::frame::MAX_CHEAP_BODY_BYTES {
                true => Ok(codec::decode(body)),
                false => effort::within(SLICE, || codec::decode(body)),
            };
            if let Ok(request) = decoded {
                return request.map(|request| handle(request, caller));
            }
            let length = body.len();
            if undecoded_bytes.get() + length > MAX_UNDECODED_FRAMES * host.limits().frame_bytes {
                caller.answer(Err::<&(), _>(CallError::Overloaded));
                return Ok(());
            }
            undecoded_bytes.update(|sum| sum + length);
            let (body, handle, undecoded_bytes) =
                (body.clone(), handle.clone(), undecoded_bytes.clone());
            let decoding = host.compute_in(Pool::Moderate, BUDGET, move || codec::decode(&body));
            host.spawn(async move {
                let decoded = decoding.await;
                undecoded_bytes.update(|sum| sum - length);
                match decoded {
                    Ok(Ok(request)) => handle(request, caller),
                    Err(Fault::OutOfMemory) => caller.answer(Err::<&(), _>(CallError::TooLarge)),
                    _ => caller.answer(Err::<&(), _>(CallError::Malformed)),
                }
            });
            Ok(())
        });
    }

    /// Answers each `R` in a task of its own.
    pub fn serve<R: Request, Work>(&self, answer: impl Fn(R) -> Work + 'static)
    where
        Work: Future<Output = R::Reply> + 'static,
    {
        let host = self.links.endpoint().host.clone();
        self.on_request(move |request: R, responder| {
            let work = answer(request);
            host.spawn(async move { responder.reply(&work.await) });
        });
    }

    fn on(
        &self,
        method: Method,
        handler: impl Fn(&Bytes, Option<Caller>) -> Result<(), Malformed> + 'static,
    ) {
        let can_come = !self.links.is_of_a_core()
            || method.addressee() != Addressee::Node
            || matches!(method, Method::Probe | Method::Relay);
        assert!(can_come, "`Method::addressee` gives {method:?} to no core");
        self.handlers.borrow_mut().insert(method, Rc::new(handler));
    }

    async fn accept(self, mut listener: Box<dyn Listener>) {
        let host = &self.links.endpoint().host;
        loop {
            let connection = next_connection(host, &mut *listener).await;
            host.spawn(self.clone().converse(connection));
        }
    }

    async fn converse(self, connection: Connection) {
        let endpoint = self.links.endpoint();
        let peer = Rc::new(Peer {
            outbox: Outbox::new(endpoint.host.limits(), endpoint.generation.clone()),
            key: connection.incoming.peer_key(),
            cancellable: SharedCell::default(),
        });
        let sending = peer
            .outbox
            .pour_into(connection.outgoing, endpoint, async |_| ());
        if let Err(error) = or(self.receive(connection.incoming, &peer), sending).await
            && error.kind() == io::ErrorKind::InvalidData
        {
            tracing::warn!(%error, "closed a connection");
        }
    }

    async fn receive(&self, mut from: Box<dyn Incoming>, peer: &Rc<Peer>) -> io::Result<()> {
        loop {
            let frame = poll_fn(|context| from.poll_receive(context)).await?;
            let mut parcels = Parcels::open(&frame)?;
            let is_barred = from.is_barred();
            if !is_barred {
                self.links.endpoint().note_generation(&parcels);
            }
            while let Some((label, body)) = parcels.take()? {
                let answer = match label {
                    Label::Request(_, id) if is_barred => {
                        Some(Label::Refusal(id, CallError::Barred))
                    }
                    _ if is_barred => None,
                    Label::Message(method) | Label::Request(method, _)
                        if method.is_administrative() && !from.may_administer() =>
                    {
                        forbid(label)
                    }
                    _ => self.deliver(&parcels, label, &frame.slice_ref(body), peer),
                };
                if let Some(answer) = answer {
                    let _lost = peer.outbox.push(answer, &());
                }
            }
            if frame.len() > WIDE_BYTES {
                self.links.endpoint().host.end_of_turn(Phase::Send).await;
            }
        }
    }

    /// Acts on one parcel, and returns any answer that is not a handler's to give.
    fn deliver(
        &self,
        sender: &Parcels,
        label: Label,
        body: &Bytes,
        peer: &Rc<Peer>,
    ) -> Option<Label> {
        let (method, id) = match label {
            Label::Message(method) => (method, None),
            Label::Request(method, id) => (method, Some(id)),
            Label::Cancel(id) => {
                peer.cancellable.borrow_mut().remove(&id);
                return None;
            }
            Label::Ping => return Some(Label::Pong),
            Label::Reply(_) | Label::Refusal(..) | Label::Pong | Label::Waiting(_) => return None,
        };
        let caller = id.map(|id| Caller {
            peer: Rc::downgrade(peer),
            id,
        });
        let handled = self
            .handler(sender, method)
            .and_then(|handler| handler(body, caller).map_err(|_| CallError::Malformed));
        Some(Label::Refusal(id?, handled.err()?))
    }

    fn handler(&self, sender: &Parcels, method: Method) -> Result<Rc<Handler>, CallError> {
        let is_of_our_time = sender.generation == self.links.generation().get()
            || method.spans_generations()
            || base::planted!("serve-any-generation");
        match (sender.cluster, self.links.endpoint().cluster.get()) {
            _ if !is_of_our_time => return Err(CallError::NotServed),
            (theirs, ours) if theirs == ours => {}
            (Some(_), Some(_)) => return Err(CallError::WrongCluster),
            _ if method.admits_strangers() => {}
            _ => return Err(CallError::NotServed),
        }
        let handler = self.handlers.borrow().get(&method).cloned();
        handler.ok_or(CallError::NotServed)
    }
}

pub(crate) async fn next_connection(host: &Host, listener: &mut dyn Listener) -> Connection {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        host.sleep(ACCEPT_PAUSE).await;
    }
}

/// Acts as a relay: sends a parcel on to where its [`Hop`] says, and any reply back.
fn pass_on(links: &Links, mut body: &[u8], caller: Option<Caller>) -> Result<(), Malformed> {
    let hop: Hop = codec::take(&mut body)?;
    // The peer will take the parcel for this node's own, so this node must have judged its sender.
    if !links.endpoint().host.network().knows_barred_keys() || !hop.method.may_be_relayed() {
        return Ok(());
    }
    let (wire, body) = (links.onward_wire(&hop), Verbatim(body));
    let spacing = Duration::from_micros(hop.spacing_micros.into());
    wire.set_spacing(spacing);
    let Some(caller) = caller else {
        wire.send(hop.method, &body);
        return Ok(());
    };
    (caller.peer.upgrade()).inspect(|peer| peer.outbox.set_spacing(spacing));
    if wire.is_down() && !spacing.is_zero() {
        // The caller asks again, directly, and finds out for itself.
        wire.keep_trying();
        caller.pass_back(Err(CallError::TimedOut));
        return Ok(());
    }
    if hop.terms.is_plain() {
        wire.post(hop.method, &body, hop.terms, None, Recipient::Relay(caller));
        return Ok(());
    }
    let observer = Observer::default();
    let reply = wire.call(hop.method, &body, hop.terms, Some(observer.clone()));
    links.endpoint().host.start(async move {
        // Dropping the reply passes a cancellation on.
        let reply = async {
            observer
                .watch(pin!(reply.body()), || caller.say_waiting())
                .await
        };
        if let Some(reply) = caller.unless_cancelled(reply).await {
            caller.pass_back(reply);
        }
    });
    Ok(())
}
