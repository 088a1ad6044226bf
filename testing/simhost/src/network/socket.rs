//! One end of a connection, and the packets that pass between two ends.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;

use crate::machine::Hardware;
use crate::process::Process;

/// What has arrived at one end.
struct Inbox {
    owner: Rc<Process>,
    arrived: RefCell<VecDeque<Bytes>>,
    reader: Cell<Option<Waker>>,
    /// Why nothing more will arrive.
    ended: Cell<Option<ErrorKind>>,
    last_due: Cell<Duration>,
}

impl Inbox {
    fn new(owner: Rc<Process>) -> Rc<Self> {
        Rc::new(Self {
            owner,
            arrived: RefCell::default(),
            reader: Cell::default(),
            ended: Cell::default(),
            last_due: Cell::default(),
        })
    }

    fn wake_reader(&self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ordering {
    /// May be lost, repeated or passed.
    Loose,
    /// Arrives once and in order, however long that takes.
    Strict,
}

#[derive(Clone)]
pub(super) struct Packet {
    from: Rc<Inbox>,
    to: Rc<Inbox>,
    /// Bytes, or the end of the connection.
    content: Result<Bytes, ErrorKind>,
    pub ordering: Ordering,
}

impl Packet {
    fn ending(from: &Rc<Inbox>, to: &Rc<Inbox>, why: ErrorKind) -> Self {
        Self {
            from: from.clone(),
            to: to.clone(),
            content: Err(why),
            ordering: Ordering::Strict,
        }
    }

    pub fn route(&self) -> (&Hardware, &Hardware) {
        (&self.from.owner.hardware, &self.to.owner.hardware)
    }

    /// When this packet arrives, if it is not to pass those before it.
    pub fn queue_for(&self, earliest: Duration) -> Duration {
        self.to.last_due.update(|last| last.max(earliest));
        self.to.last_due.get()
    }

    /// Returns the reset with which a machine answers bytes for a connection that it has lost.
    pub fn deliver(self) -> Option<Self> {
        let (from, to) = (&self.from, &self.to);
        if to.owner.has_ended() || to.ended.get().is_some() {
            let answers = self.content.is_ok() && to.owner.hardware.has_power.get();
            return answers.then(|| Self::ending(to, from, ErrorKind::ConnectionReset));
        }
        match self.content {
            Ok(bytes) => to.arrived.borrow_mut().push_back(bytes),
            Err(why) => to.ended.set(Some(why)),
        }
        to.wake_reader();
        None
    }
}

pub(crate) struct Socket {
    pub number: usize,
    inbox: Rc<Inbox>,
    peer: Rc<Inbox>,
}

impl Socket {
    pub(super) fn pair(one: Rc<Process>, other: Rc<Process>) -> (Rc<Self>, Rc<Self>) {
        let (one, other) = (Inbox::new(one), Inbox::new(other));
        (Self::new(&one, &other), Self::new(&other, &one))
    }

    fn new(inbox: &Rc<Inbox>, peer: &Rc<Inbox>) -> Rc<Self> {
        let (inbox, peer) = (inbox.clone(), peer.clone());
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let number = MADE.fetch_add(1, Relaxed);
        let socket = Rc::new(Self {
            number,
            inbox,
            peer,
        });
        let mut sockets = socket.inbox.owner.sockets.borrow_mut();
        sockets.retain(|socket| socket.strong_count() > 0);
        sockets.push(Rc::downgrade(&socket));
        drop(sockets);
        socket
    }

    /// Breaks the connection: at once at this end, and at the other when the news arrives.
    pub fn reset(&self) {
        self.close(ErrorKind::ConnectionReset);
    }

    pub(super) fn close(&self, why: ErrorKind) {
        let owner = &self.inbox.owner;
        if self.inbox.ended.get().is_none() && !owner.has_ended() {
            self.inbox.ended.set(Some(why));
            self.inbox.wake_reader();
            let ending = Packet::ending(&self.inbox, &self.peer, why);
            owner.hardware.network.send_in_order(ending);
        }
    }

    pub(super) fn packet(&self, bytes: &[u8], ordering: Ordering) -> Packet {
        Packet {
            from: self.inbox.clone(),
            to: self.peer.clone(),
            content: Ok(Bytes::copy_from_slice(bytes)),
            ordering,
        }
    }

    pub(super) fn send(&self, bytes: &[u8], ordering: Ordering) -> io::Result<()> {
        if self.inbox.ended.get().is_some() || self.inbox.owner.has_ended() {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let hardware = &self.inbox.owner.hardware;
        hardware.world.note(bytes);
        match ordering {
            Ordering::Loose => hardware.network.send_frame(self, bytes),
            Ordering::Strict => hardware.network.send_in_order(self.packet(bytes, ordering)),
        }
        Ok(())
    }

    pub(super) fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        if let Some(bytes) = self.inbox.arrived.borrow_mut().pop_front() {
            return Poll::Ready(Ok(bytes));
        }
        if let Some(why) = self.inbox.ended.get() {
            return Poll::Ready(Err(why.into()));
        }
        self.inbox.reader.set(Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.close(ErrorKind::UnexpectedEof);
    }
}
