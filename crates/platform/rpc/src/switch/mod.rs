//! Lets a data node's cores share its connections.
//!
//! ```text
//!                 first thread            cores
//!   peer ======= trunk --+-- branch ---- Server or Wire, on port 1
//!                        +-- branch ---- Server or Wire, on port 2
//! ```
//!
//! The first thread holds each real connection, or *trunk*. It deals a frame's parcels among the
//! *branches*, a request by its group and a reply by its call, and joins what they send into one
//! frame. To a core, its branch is an ordinary connection that ends when the trunk does. So a node
//! sends no more packets for having more cores, and threads exchange only whole frames.

mod branch;
mod trunk;

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use base::network::{Connection, Listener};
use base::{Address, GroupId, HashMap, Host, LocalFuture, ShardId, SharedCell, codec};
use futures_lite::future::or;
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::branch::Branch;
use self::trunk::{Side, Trunk};
use crate::dialer::Dialing;
use crate::method::Addressee;
use crate::relay::Lane;
use crate::server::next_connection;
use crate::{LatestGeneration, Links, Method, Outages, Server};

/// A trunk is not read while a core for which it has something is this far behind.
const MAX_UNREAD_BYTES: usize = 8 << 20;

/// Numbers a node's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortId(u8);

impl PortId {
    const FIRST_THREAD: Self = Self(0);
}

#[derive(Clone)]
pub struct Switch(Rc<State>);

struct State {
    links: Links,
    ports: SharedCell<Vec<Socket>>,
    homes: SharedCell<HashMap<GroupId, PortId>>,
    dialed: SharedCell<HashMap<(Address, Lane), Rc<Trunk>>>,
    dials: mpsc::UnboundedSender<Dial>,
}

/// The switch's end of a [`Port`].
struct Socket {
    accepted: mpsc::UnboundedSender<Branch>,
    /// Has a permit for each further byte that may wait for the port's thread.
    room: Arc<Semaphore>,
}

/// A core's wish for a connection. Each of its wires has at most two.
struct Dial {
    port: PortId,
    to: (Address, Lane),
    answer: oneshot::Sender<io::Result<Branch>>,
}

/// A core's way to the switch.
pub struct Port {
    uplink: Uplink,
    accepted: mpsc::UnboundedReceiver<Branch>,
    outages: Outages,
    generation: LatestGeneration,
}

#[derive(Clone)]
pub struct Uplink {
    port: PortId,
    dials: mpsc::UnboundedSender<Dial>,
}

impl Switch {
    /// One for threads that only call.
    pub fn new(links: &Links) -> Self {
        let host = &links.endpoint().host;
        let (dials, mut wishes) = mpsc::unbounded_channel();
        let switch = Self(Rc::new(State {
            links: links.clone(),
            ports: SharedCell::default(),
            homes: SharedCell::default(),
            dialed: SharedCell::default(),
            dials,
        }));
        let this = switch.clone();
        host.spawn(async move {
            while let Some(wish) = wishes.recv().await {
                this.host().spawn(this.clone().dial(wish));
            }
        });
        switch
    }

    /// The server is given all that is not for a group.
    pub fn listen(links: &Links, address: &Address) -> io::Result<(Self, Server)> {
        let host = &links.endpoint().host;
        let (listener, switch) = (host.network().listen(address)?, Self::new(links));
        let own = Accepted(host.clone(), switch.add_port().accepted);
        host.spawn(switch.clone().accept(listener));
        Ok((switch, Server::accepting(links, Box::new(own))))
    }

    pub fn add_port(&self) -> Port {
        let (accepted, receiver) = mpsc::unbounded_channel();
        let mut ports = self.0.ports.borrow_mut();
        let port = PortId(u8::try_from(ports.len()).expect("a node has at most 255 cores"));
        let room = Arc::new(Semaphore::new(MAX_UNREAD_BYTES));
        ports.push(Socket { accepted, room });
        let dials = self.0.dials.clone();
        Port {
            uplink: Uplink { port, dials },
            accepted: receiver,
            outages: self.0.links.outages(),
            generation: self.0.links.generation().clone(),
        }
    }

    /// From now on, all that comes for `group` goes to `port`.
    pub fn route(&self, group: GroupId, port: PortId) {
        self.0.homes.borrow_mut().insert(group, port);
    }

    fn host(&self) -> &Host {
        &self.0.links.endpoint().host
    }

    /// Any core can refuse what is malformed, or is for a group that the node lacks.
    fn port_for(&self, method: Method, mut body: &[u8]) -> PortId {
        let group = match method.addressee() {
            Addressee::Node => return PortId::FIRST_THREAD,
            Addressee::Shard => codec::take::<ShardId>(&mut body)
                .ok()
                .and_then(ShardId::group),
            Addressee::Group => codec::take(&mut body).ok(),
        };
        let home = group.and_then(|group| self.0.homes.borrow().get(&group).copied());
        home.unwrap_or_else(|| PortId((self.0.ports.borrow().len() > 1).into()))
    }

    async fn accept(self, mut listener: Box<dyn Listener>) {
        loop {
            let connection = next_connection(self.host(), &mut *listener).await;
            let (_, life) = Trunk::open(&self, Side::Accepted, connection);
            self.host().spawn(life);
        }
    }

    /// Each core's wire decides for itself how long to try. The first to get through serves them all.
    async fn dial(
        self,
        Dial {
            port,
            to,
            mut answer,
        }: Dial,
    ) {
        let existing = || self.0.dialed.borrow().get(&to).cloned();
        if existing().is_none() {
            let connected = async { Some(self.host().network().connect(&to.0).await) };
            let unwanted = async {
                answer.closed().await;
                None
            };
            match or(connected, unwanted).await {
                None => return,
                Some(_) if existing().is_some() => {}
                Some(Err(error)) => return drop(answer.send(Err(error))),
                Some(Ok(connection)) => {
                    let (trunk, life) = Trunk::open(&self, Side::Dialed, connection);
                    self.0.dialed.borrow_mut().insert(to.clone(), trunk);
                    let (this, to) = (self.clone(), to.clone());
                    self.host().spawn(async move {
                        life.await;
                        this.0.dialed.borrow_mut().remove(&to);
                    });
                }
            }
        }
        let trunk = existing().expect("it has just been found or made");
        let _wire_left = answer.send(Ok(trunk.branch(port)));
    }
}

impl Port {
    pub fn id(&self) -> PortId {
        self.uplink.port
    }

    /// Gives the thread of `host` links that use the switch's connections.
    pub fn into_links(self, host: &Host) -> Links {
        Links::through(host, self.outages, self.generation, Some(self.uplink))
    }

    /// Gives the thread of `host` links and a server that use the switch's connections.
    pub fn open(self, host: &Host) -> (Links, Server) {
        let links = Links::through(host, self.outages, self.generation, Some(self.uplink));
        let server = Server::accepting(&links, Box::new(Accepted(host.clone(), self.accepted)));
        (links, server)
    }
}

impl Uplink {
    pub fn connect(&self, host: &Host, to: &Address, lane: Lane) -> Dialing {
        let ((answer, branch), limits) = (oneshot::channel(), host.limits());
        let (port, to) = (self.port, (to.clone(), lane));
        let _process_ends = self.dials.send(Dial { port, to, answer });
        Box::pin(async move { Ok(branch.await.map_err(io::Error::other)??.open(limits)) })
    }
}

struct Accepted(Host, mpsc::UnboundedReceiver<Branch>);

impl Listener for Accepted {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>> {
        Box::pin(async {
            match self.1.recv().await {
                Some(branch) => Ok(branch.open(self.0.limits())),
                // The process is ending.
                None => std::future::pending().await,
            }
        })
    }
}
