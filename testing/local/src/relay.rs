//! A network that can be cut or delayed, without root: a TCP relay in front of each node.
//!
//! A cut is silent. Nothing is reset, not even a close gets through, and what was sent meanwhile
//! arrives after the healing, as TCP's retransmissions would bring it.

mod background;
mod caller;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

use self::caller::{Callers, Processes};
use crate::{Cluster, Error, LocalNode};

const BUFFER_BYTES: usize = 64 << 10;
/// How many reads a slow link may have in flight.
const MAX_IN_FLIGHT: usize = 4096;
/// How late the runtime's timers fire on average. They count whole milliseconds.
const TIMER_LATENESS: Duration = Duration::from_millis(1);
/// How often the relay looks whether a node that it refuses for has come back.
const REVIVAL_POLL: Duration = Duration::from_millis(20);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Some nodes, set apart from all else. The default sets none apart.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub nodes: Vec<String>,
    pub direction: Direction,
    /// Sets them apart from these nodes alone.
    pub only_from: Option<Vec<String>>,
    /// Holds their traffic up for this long, rather than until the healing.
    pub delay: Option<Duration>,
}

/// Which of their traffic is stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Direction {
    #[default]
    Both,
    Outgoing,
    Incoming,
}

pub struct Network {
    runtime: Runtime,
    shared: Arc<Shared>,
}

struct Shared {
    cut: watch::Sender<Cut>,
    callers: Callers,
    round_trip: Box<RoundTrip>,
    /// Whether a dead node's address refuses connections, as its machine would. Otherwise each is accepted and
    /// closed, which followers do not take as evidence of a crash, so they wait for the election timeout.
    refuses_for_the_dead: bool,
}

/// Says what distance adds to the round trip between two nodes, given their names.
type RoundTrip = dyn Fn(&str, &str) -> Duration + Send + Sync;

impl Network {
    /// The network of the cluster that `current` returns, to which nodes may yet be added.
    pub fn of(current: impl Fn() -> Cluster + Clone + Send + Sync + 'static) -> io::Result<Self> {
        let same = current.clone();
        Self::new(
            !current().regions().names().is_empty(),
            move || current().processes(),
            move |one, other| same().round_trip(one, other),
        )
    }

    fn new(
        refuses_for_the_dead: bool,
        processes: impl Fn() -> Processes + Send + 'static,
        round_trip: impl Fn(&str, &str) -> Duration + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self {
            runtime: crate::threads::runtime()?,
            shared: Arc::new(Shared {
                cut: watch::Sender::default(),
                callers: Callers::among(processes),
                round_trip: Box::new(round_trip),
                refuses_for_the_dead,
            }),
        })
    }

    /// Passes connections from the address that `node` advertises to the one on which it listens.
    pub fn relay_for(&self, node: &LocalNode) -> Result<(), Error> {
        let (front, back) = (node.advertised_address(), node.address());
        let port = node.advertised_port;
        let relayed = self.relay(&node.name, front.as_str(), back.as_str());
        relayed
            .map(drop)
            .map_err(|error| Error::PortUnusable { port, error })
    }

    /// Passes connections from `front` to the node `name`, which listens on `back`.
    fn relay(&self, name: &str, front: &str, back: &str) -> io::Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind(front))?;
        let bound = listener.local_addr()?;
        let accept = self.shared.clone().accept(
            listener,
            name.into(),
            [bound, back.parse().map_err(io::Error::other)?],
        );
        self.runtime.spawn(accept);
        Ok(bound)
    }

    /// Replaces any earlier cut.
    pub fn cut(&self, cut: Cut) {
        self.shared.cut.send_replace(cut);
    }

    pub fn heal(&self) {
        self.cut(Cut::default());
    }
}

impl Shared {
    async fn accept(
        self: Arc<Self>,
        mut listener: TcpListener,
        callee: Arc<str>,
        [front, back]: [SocketAddr; 2],
    ) {
        let mut died = Arc::new(Notify::new());
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => {
                        let (callee, died) = (callee.clone(), died.clone());
                        tokio::spawn(self.clone().join(stream, callee, back, died));
                    }
                    Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
                },
                () = died.notified(), if self.refuses_for_the_dead => {
                    drop(listener);
                    (listener, died) = (listen_once_revived(front, back).await, Arc::default());
                }
            }
        }
    }

    async fn join(
        self: Arc<Self>,
        mut front: TcpStream,
        callee: Arc<str>,
        back: SocketAddr,
        died: Arc<Notify>,
    ) -> io::Result<()> {
        let mut back = TcpStream::connect(back)
            .await
            .inspect_err(|_| died.notify_one())?;
        front.set_nodelay(true)?;
        back.set_nodelay(true)?;
        let (from, to) = (front.peer_addr()?, front.local_addr()?);
        let caller = self.callers.name(from, to).await?;
        let round_trip = (caller.as_deref()).map(|it| (self.round_trip)(it, &callee));
        let distance = (round_trip.unwrap_or_default() / 2).saturating_sub(TIMER_LATENESS);
        let (caller, callee) = (caller.as_deref(), Some(&*callee));

        let (from_caller, to_caller) = front.split();
        let (from_callee, to_callee) = back.split();
        tokio::join!(
            self.pump(from_caller, to_callee, distance, |cut| cut
                .stops(caller, callee)),
            self.pump(from_callee, to_caller, distance, |cut| cut
                .stops(callee, caller)),
        );
        Ok(())
    }

    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        distance: Duration,
        stops: impl Fn(&Cut) -> bool,
    ) {
        let (line, mut in_flight) = mpsc::channel(MAX_IN_FLIGHT);
        let (mut cut, mut buffer) = (self.cut.subscribe(), vec![0; BUFFER_BYTES]);
        let reading = async move {
            loop {
                let length = from.read(&mut buffer).await.unwrap_or(0);
                let passable = cut.wait_for(|cut| cut.delay.is_some() || !stops(cut)).await;
                let delay = passable
                    .ok()
                    .and_then(|cut| cut.delay.filter(|_| stops(&cut)));
                let delay = distance + delay.unwrap_or_default();
                let due = (!delay.is_zero()).then(|| Instant::now() + delay);
                if length == 0 || line.send((due, buffer[..length].to_vec())).await.is_err() {
                    return;
                }
            }
        };
        let writing = async move {
            let mut next = None;
            while let Some((due, mut bytes)) = match next.take() {
                None => in_flight.recv().await,
                next => next,
            } {
                if let Some(due) = due {
                    tokio::time::sleep_until(due).await;
                }
                // All that has fallen due goes in one write, which is what a busy link costs most for.
                let now = Instant::now();
                while next.is_none()
                    && bytes.len() < BUFFER_BYTES
                    && let Ok((due, more)) = in_flight.try_recv()
                {
                    match due.is_none_or(|it| it <= now) {
                        true => bytes.extend_from_slice(&more),
                        false => next = Some((due, more)),
                    }
                }
                if to.write_all(&bytes).await.is_err() {
                    break;
                }
            }
            let _closed_already = to.shutdown().await;
        };
        tokio::join!(reading, writing);
    }
}

async fn listen_once_revived(front: SocketAddr, back: SocketAddr) -> TcpListener {
    loop {
        tokio::time::sleep(REVIVAL_POLL).await;
        if TcpStream::connect(back).await.is_ok()
            && let Ok(listener) = TcpListener::bind(front).await
        {
            return listener;
        }
    }
}

impl Cut {
    pub fn around(nodes: &[String], direction: Direction) -> Self {
        Self {
            nodes: nodes.to_vec(),
            direction,
            ..Self::default()
        }
    }

    fn stops(&self, sender: Option<&str>, receiver: Option<&str>) -> bool {
        let is_in = |nodes: &[String], name| nodes.iter().any(|it| Some(it.as_str()) == name);
        let is_beyond = |name| self.only_from.as_ref().is_none_or(|it| is_in(it, name));
        match (is_in(&self.nodes, sender), is_in(&self.nodes, receiver)) {
            (true, false) => self.direction != Direction::Incoming && is_beyond(receiver),
            (false, true) => self.direction != Direction::Outgoing && is_beyond(sender),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn network(round_trip: Duration) -> Network {
        let processes = || vec![("caller".into(), std::process::id())];
        Network::new(true, processes, move |_, _| round_trip).unwrap()
    }

    /// A connection from the node "caller" to another node, through its relay.
    fn connect(network: &Network) -> (TcpStream, TcpStream) {
        let back = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = back.local_addr().unwrap().to_string();
        let front = network.relay("callee", "127.0.0.1:0", &address).unwrap();
        (TcpStream::connect(front).unwrap(), back.accept().unwrap().0)
    }

    fn receive(stream: &mut TcpStream, timeout: Option<Duration>) -> Option<u8> {
        let mut byte = [0];
        stream.set_read_timeout(timeout).unwrap();
        stream.read_exact(&mut byte).ok().map(|()| byte[0])
    }

    #[test]
    fn a_muted_caller_still_hears_and_is_heard_late_once_healed() {
        let network = network(Duration::ZERO);
        let (mut caller, mut callee) = connect(&network);
        network.cut(Cut::around(&["caller".into()], Direction::Outgoing));
        caller.write_all(&[1]).unwrap();
        callee.write_all(&[2]).unwrap();
        assert_eq!(receive(&mut caller, None), Some(2));
        assert_eq!(receive(&mut callee, Some(Duration::from_millis(100))), None);

        network.heal();
        assert_eq!(receive(&mut callee, None), Some(1));
    }

    #[test]
    fn a_distant_link_delivers_late_and_in_order() {
        let round_trip = Duration::from_millis(60);
        let network = network(round_trip);
        let (mut caller, mut callee) = connect(&network);
        let began = Instant::now();
        (0..200).for_each(|byte| caller.write_all(&[byte]).unwrap());
        assert!((0..200).all(|byte| receive(&mut callee, None) == Some(byte)));
        callee.write_all(&[1]).unwrap();
        assert_eq!(receive(&mut caller, None), Some(1));
        assert!(began.elapsed() >= round_trip - 2 * TIMER_LATENESS);
    }

    #[test]
    fn nodes_that_are_cut_off_together_still_reach_each_other() {
        let cut = Cut::around(&["a".into(), "b".into()], Direction::Both);
        assert!(!cut.stops(Some("a"), Some("b")) && !cut.stops(Some("c"), None));
        assert!(cut.stops(Some("a"), Some("c")) && cut.stops(None, Some("b")));
    }
}
