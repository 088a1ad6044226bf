//! Listening, connecting and sending frames, as [`base::network`] describes them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::ready;
use std::io::{self, ErrorKind};
use std::rc::{Rc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use base::network::{Connection, Incoming, Listener, MAX_FRAME_BYTES, Outgoing};
use base::{Address, LocalFuture, Signal};
use bytes::Bytes;

use super::Network;
use super::socket::{Ordering, Socket};
use crate::process::Process;

/// Like TCP, a connection that meets silence is tried again a few times, a second apart.
const CONNECT_ATTEMPTS: u32 = 5;
const CONNECT_RETRY: Duration = Duration::from_secs(1);

/// The process that last listened on an address.
#[derive(Clone)]
pub(super) struct Port {
    owner: Rc<Process>,
    backlog: Weak<Backlog>,
}

impl Port {
    fn open_backlog(&self) -> Option<Rc<Backlog>> {
        self.backlog.upgrade().filter(|_| !self.owner.has_ended())
    }
}

#[derive(Default)]
struct Backlog {
    sockets: RefCell<VecDeque<Rc<Socket>>>,
    grown: Signal,
}

impl Network {
    pub(crate) fn listen(
        &self,
        owner: Rc<Process>,
        address: &Address,
    ) -> io::Result<Box<dyn Listener>> {
        let mut ports = self.0.ports.borrow_mut();
        if ports.get(address).and_then(Port::open_backlog).is_some() {
            return Err(ErrorKind::AddrInUse.into());
        }
        let listener = Listening(Rc::default());
        let backlog = Rc::downgrade(&listener.0);
        ports.insert(address.clone(), Port { owner, backlog });
        Ok(Box::new(listener))
    }

    pub(crate) async fn connect(
        self,
        client: Rc<Process>,
        address: Address,
    ) -> io::Result<Connection> {
        for _ in 0..CONNECT_ATTEMPTS {
            self.0.world.sleep(self.latency() + self.latency()).await;
            let port = self.0.ports.borrow().get(&address).cloned();
            let port = port.ok_or(ErrorKind::ConnectionRefused)?;
            let (here, there) = (&client.hardware, &port.owner.hardware);
            if self.is_cut(here, there) || self.is_cut(there, here) || !there.has_power.get() {
                self.0.world.sleep(CONNECT_RETRY).await;
                continue;
            }
            let backlog = port.open_backlog().ok_or(ErrorKind::ConnectionRefused)?;
            let (near, far) = Socket::pair(client, port.owner);
            backlog.sockets.borrow_mut().push_back(far);
            backlog.grown.notify();
            return Ok(connection(near));
        }
        Err(ErrorKind::TimedOut.into())
    }
}

struct Listening(Rc<Backlog>);

impl Listener for Listening {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>> {
        let Backlog { sockets, grown } = &*self.0;
        let next = grown.wait_for(|| sockets.borrow_mut().pop_front());
        Box::pin(async { Ok(connection(next.await)) })
    }
}

fn connection(socket: Rc<Socket>) -> Connection {
    Connection {
        incoming: Box::new(Half(socket.clone())),
        outgoing: Box::new(Half(socket)),
    }
}

struct Half(Rc<Socket>);

impl Incoming for Half {
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        self.0.poll_receive(context)
    }
}

impl Outgoing for Half {
    fn send<'a>(&'a mut self, frame: &'a [u8]) -> LocalFuture<'a, io::Result<()>> {
        assert!(frame.len() <= MAX_FRAME_BYTES, "the frame is too large");
        Box::pin(ready(self.0.send(frame, Ordering::Loose)))
    }
}
