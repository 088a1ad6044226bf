//! One real connection, whose frames are dealt among the cores and gathered from them.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;

use base::network::{Connection, Incoming, Outgoing};
use base::{Host, Phase, SharedCell};
use futures_lite::future::or;
use tokio::sync::{Semaphore, mpsc};

use super::branch::{Arrival, Branch, Departure, MAX_UNSENT_BYTES, own_id};
use super::{MAX_UNREAD_BYTES, PortId, Switch};
use crate::frame::{self, HEADER_BYTES, Label, Parcels, Verbatim};
use crate::outbox::{FULL_FRAMES_IN_LARGEST, WIDE_BYTES};

/// Which node made a connection. Only that one sends requests on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Accepted,
    Dialed,
}

pub struct Trunk {
    side: Side,
    incoming: SharedCell<Box<dyn Incoming>>,
    /// A core whose attempts to connect have raced each other has two for a moment.
    branches: SharedCell<Vec<(PortId, mpsc::UnboundedSender<Arrival>)>>,
    departures: mpsc::UnboundedSender<Option<Departure>>,
    room: Arc<Semaphore>,
}

impl Trunk {
    /// The future runs the connection until it fails, or any core closes it.
    pub fn open(
        switch: &Switch,
        side: Side,
        Connection { incoming, outgoing }: Connection,
    ) -> (Rc<Self>, impl Future<Output = ()> + use<>) {
        let (departures, departing) = mpsc::unbounded_channel();
        let trunk = Rc::new(Self {
            side,
            incoming: SharedCell::new(incoming),
            branches: SharedCell::default(),
            departures,
            room: Arc::new(Semaphore::new(MAX_UNSENT_BYTES)),
        });
        let (this, switch) = (trunk.clone(), switch.clone());
        let life = async move {
            let sending = gather(switch.host(), departing, outgoing);
            if let Err(error) = or(this.receive(&switch), sending).await
                && error.kind() == ErrorKind::InvalidData
            {
                tracing::warn!(%error, "closed a connection");
            }
        };
        (trunk, life)
    }

    pub fn branch(&self, port: PortId) -> Branch {
        let ((arriving, arrivals), peer) = (mpsc::unbounded_channel(), self.incoming.borrow());
        let mut branches = self.branches.borrow_mut();
        branches.retain(|(_, branch)| !branch.is_closed());
        branches.push((port, arriving));
        Branch {
            caller: (self.side == Side::Dialed).then_some(port),
            may_administer: peer.may_administer(),
            peer_key: peer.peer_key(),
            is_barred: peer.is_barred(),
            arrivals,
            departures: self.departures.clone(),
            room: self.room.clone(),
        }
    }

    async fn receive(&self, switch: &Switch) -> io::Result<()> {
        loop {
            let frame = poll_fn(|context| self.incoming.borrow_mut().poll_receive(context)).await?;
            let is_barred = self.incoming.borrow().is_barred();
            for (port, frame) in self.deal(switch, &frame)? {
                let Some(branch) = self.branch_to(switch, port) else {
                    continue;
                };
                let room = switch.0.ports.borrow()[usize::from(port.0)].room.clone();
                let room = room.acquire_many_owned(frame.len().min(MAX_UNREAD_BYTES) as u32);
                let _core_closes_it = branch.send(Arrival {
                    frame,
                    is_barred,
                    _room: room.await.expect("the semaphore is never closed"),
                });
            }
            if frame.len() > WIDE_BYTES {
                switch.host().end_of_turn(Phase::Send).await;
            }
        }
    }

    /// Makes a frame for each port that has a part in this one.
    fn deal(&self, switch: &Switch, frame: &[u8]) -> io::Result<Vec<(PortId, Vec<u8>)>> {
        let (mut parcels, mut hands) = (Parcels::open(frame)?, Vec::<(PortId, Vec<u8>)>::new());
        let likely_bytes = HEADER_BYTES + frame.len().min(WIDE_BYTES) / 2;
        let mut give = |port, label, body| {
            let place = hands
                .iter()
                .position(|(it, _)| *it == port)
                .unwrap_or_else(|| {
                    let mut hand = Vec::with_capacity(likely_bytes);
                    hand.extend_from_slice(&frame[..HEADER_BYTES]);
                    hands.push((port, hand));
                    hands.len() - 1
                });
            frame::append(&mut hands[place].1, label, &Verbatim(body));
        };
        while let Some((mut label, body)) = parcels.take()? {
            match (self.side, &mut label) {
                (Side::Accepted, &mut (Label::Message(method) | Label::Request(method, _))) => {
                    give(switch.port_for(method, body), label, body);
                }
                (Side::Accepted, Label::Ping) => give(PortId::FIRST_THREAD, label, body),
                (Side::Dialed, Label::Reply(id) | Label::Refusal(id, _) | Label::Waiting(id)) => {
                    let port;
                    (port, *id) = own_id(*id);
                    let first = self.branches.borrow().first().map(|(port, _)| *port);
                    let wrong = first.filter(|_| base::planted!("answer-another-cores-call"));
                    give(wrong.unwrap_or(port), label, body);
                }
                (Side::Accepted, Label::Cancel(_)) | (Side::Dialed, Label::Pong) => {
                    (self.branches.borrow().iter()).for_each(|(port, _)| give(*port, label, &[]));
                }
                _ => {}
            }
        }
        Ok(hands)
    }

    /// A thread is given a branch of an accepted trunk when the first parcel for it comes.
    fn branch_to(&self, switch: &Switch, port: PortId) -> Option<mpsc::UnboundedSender<Arrival>> {
        let found = || {
            let branches = self.branches.borrow();
            let found = branches
                .iter()
                .find(|(it, branch)| *it == port && !branch.is_closed());
            found.map(|(_, branch)| branch.clone())
        };
        found().or_else(|| {
            let branch = (self.side == Side::Accepted).then(|| self.branch(port))?;
            switch.0.ports.borrow()[usize::from(port.0)]
                .accepted
                .send(branch)
                .ok()?;
            found()
        })
    }
}

/// Sends all that the cores have handed in during a turn, in as few frames as it can.
async fn gather(
    host: &Host,
    mut departing: mpsc::UnboundedReceiver<Option<Departure>>,
    mut connection: Box<dyn Outgoing>,
) -> io::Result<()> {
    let full_bytes = host.limits().frame_bytes / FULL_FRAMES_IN_LARGEST;
    while let Some(Some(mut joint)) = departing.recv().await {
        host.end_of_turn(Phase::Send).await;
        for _ in 0..departing.len() {
            let Some(Some(next)) = departing.recv().await else {
                return Ok(());
            };
            // The headers differ if the node has entered a generation between the two.
            let (header, parcels) = next.frame.split_at(HEADER_BYTES);
            if joint.frame.starts_with(header) && joint.frame.len() + parcels.len() <= full_bytes {
                joint.frame.extend_from_slice(parcels);
                joint.room.merge(next.room);
            } else {
                connection
                    .send(&std::mem::replace(&mut joint, next).frame)
                    .await?;
            }
        }
        connection.send(&joint.frame).await?;
    }
    Ok(())
}
