//! A node's links to its peers, made when first needed.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, ClusterId, HashMap, Host, LocalFuture, SharedCell, Timestamp};

use crate::detour::Detour;
use crate::dialer::{Dialer, Dialing};
use crate::pacer::Pacer;
use crate::relay::{Hop, Lane, Relayed};
use crate::replies::Decoder;
use crate::switch::Uplink;
use crate::wire::{Endpoint, Wire};
use crate::{LatestGeneration, Link, Outages};

/// How long a usual relay gathers between its frames, on the way to shards and to oracles.
const SHARD_SPACING_MICROS: u16 = 3000;
const ORACLE_SPACING_MICROS: u16 = 1000;

#[derive(Clone)]
pub struct Links(Rc<State>);

struct State {
    endpoint: Endpoint,
    /// A data node's core makes its connections through this.
    uplink: Option<Uplink>,
    pacer: Rc<Pacer>,
    /// Whether the cluster is stretched over regions, so that every commit crosses between two.
    is_stretched: Cell<bool>,
    links: SharedCell<HashMap<(Address, Lane), Link>>,
    relays: SharedCell<Box<Relays>>,
    usual_relays: SharedCell<HashMap<Address, Address>>,
    vetting: Rc<SharedCell<Box<Vetting>>>,
}

/// Names the nodes that might relay to a peer.
type Relays = dyn Fn(&Address) -> Vec<Address>;
/// Says whether a connection that has just been made may be used.
type Vetting = dyn Fn() -> LocalFuture<'static, bool>;

impl Links {
    pub fn new(host: &Host) -> Self {
        Self::sharing(host, Outages::default(), LatestGeneration::default())
    }

    /// The links of a further thread, which add to its node's `outages` and `generation`.
    pub fn sharing(host: &Host, outages: Outages, generation: LatestGeneration) -> Self {
        Self::through(host, outages, generation, None)
    }

    pub(crate) fn through(
        host: &Host,
        outages: Outages,
        generation: LatestGeneration,
        uplink: Option<Uplink>,
    ) -> Self {
        Self(Rc::new(State {
            endpoint: Endpoint {
                host: host.clone(),
                cluster: Rc::default(),
                generation,
                outages,
                connection_failed: Rc::default(),
                decoder: Decoder::new(host).into(),
            },
            uplink,
            pacer: Rc::default(),
            is_stretched: Cell::default(),
            links: SharedCell::default(),
            usual_relays: SharedCell::default(),
            relays: SharedCell::new(Box::new(|_| Vec::new())),
            vetting: Rc::new(SharedCell::new(Box::new(|| Box::pin(async { true })))),
        }))
    }

    /// From now on, this node's links and server speak for `cluster`, and refuse all others.
    pub fn set_cluster(&self, cluster: ClusterId) {
        self.endpoint().cluster.set(Some(cluster));
    }

    /// Says through which nodes the link to a peer may take a detour. All are tried at once.
    pub fn set_relays(&self, relays: impl Fn(&Address) -> Vec<Address> + 'static) {
        *self.0.relays.borrow_mut() = Box::new(relays);
    }

    /// From now on, each new connection of a paced or a bulk link waits for `vetting`, and is closed
    /// if that says no.
    pub fn set_vetting(&self, vetting: impl Fn() -> LocalFuture<'static, bool> + 'static) {
        *self.0.vetting.borrow_mut() = Box::new(vetting);
    }

    /// Names the usual relay of each peer that has one.
    pub fn set_usual_relays(&self, relays: HashMap<Address, Address>) {
        if *self.0.usual_relays.borrow() != relays {
            self.0.usual_relays.replace(relays);
            let links = self.0.links.borrow().clone();
            for ((address, lane), link) in links {
                link.usual.set(self.usual_way(&address, lane));
            }
        }
    }

    pub fn set_data_nodes(&self, count: usize) {
        self.0.pacer.set_data_nodes(count);
    }

    pub fn set_stretched(&self, is_stretched: bool) {
        self.0.is_stretched.set(is_stretched);
    }

    /// Whether the cluster is stretched over regions.
    pub fn is_stretched(&self) -> bool {
        self.0.is_stretched.get()
    }

    /// Notes a timestamp that has just come from the oracle, by whose clock rounds begin.
    pub fn note_oracle_time(&self, time: Timestamp) {
        let (now, time) = (self.endpoint().host.now(), Duration::from_nanos(time.0));
        self.0.pacer.note_oracle_time(now, time);
    }

    /// How often busy paced links send, if the cluster has so many data nodes that packets limit it.
    pub fn round(&self) -> Option<Duration> {
        self.0.pacer.round(&self.endpoint().host)
    }

    pub fn outages(&self) -> Outages {
        self.endpoint().outages.clone()
    }

    /// Notified whenever a connection of this thread's links breaks, or cannot be made.
    pub fn connection_failed(&self) -> &base::Signal {
        &self.endpoint().connection_failed
    }

    pub fn generation(&self) -> &LatestGeneration {
        &self.endpoint().generation
    }

    pub fn to(&self, address: &Address) -> Link {
        self.link(address, Lane::Quick)
    }

    /// A link for fanning out to many peers. All such links share one budget of frames.
    pub fn paced_to(&self, address: &Address) -> Link {
        self.link(address, Lane::Paced)
    }

    /// A link with a connection of its own, so that long copies hold up nothing else.
    pub fn bulk_to(&self, address: &Address) -> Link {
        self.link(address, Lane::Bulk)
    }

    /// The pause between two rounds of messages. A node's cores end theirs together, so that the
    /// messages share frames.
    pub fn pause(&self, period: Duration) -> LocalFuture<'static, ()> {
        let host = &self.endpoint().host;
        let soonest = host.now().since_start + period / 2;
        match soonest.as_nanos().checked_rem(period.as_nanos()) {
            Some(past) if self.is_of_a_core() => {
                host.sleep(period / 2 + period - Duration::from_nanos(past as u64))
            }
            _ => host.sleep(period),
        }
    }

    pub(crate) fn is_of_a_core(&self) -> bool {
        self.0.uplink.is_some()
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// The wire on which a relay passes a parcel on. What it gathers must not hold up Raft's messages.
    pub(crate) fn onward_wire(&self, hop: &Hop) -> Wire {
        match hop.lane {
            _ if hop.spacing_micros > 0 => self.paced_to(&hop.to).wire,
            Lane::Quick | Lane::Paced => self.to(&hop.to).wire,
            Lane::Bulk => self.bulk_to(&hop.to).wire,
        }
    }

    fn link(&self, address: &Address, lane: Lane) -> Link {
        let key = (address.clone(), lane);
        let known = self.0.links.borrow().get(&key).cloned();
        known.unwrap_or_else(|| {
            let link = self.new_link(address, lane);
            self.0.links.borrow_mut().insert(key, link.clone());
            link.usual.set(self.usual_way(address, lane));
            link
        })
    }

    fn new_link(&self, address: &Address, lane: Lane) -> Link {
        let pacer = (lane == Lane::Paced).then(|| self.0.pacer.clone());
        let wire = Wire::new(self.endpoint(), address, self.dialer(address, lane), pacer);
        let (links, to) = (Rc::downgrade(&self.0), address.clone());
        let candidates =
            move || (links.upgrade()).map_or(Vec::new(), |it| Self(it).ways_to(&to, lane));
        let detour = Some(Detour::around(&wire, &self.endpoint().host, candidates));
        Link {
            wire,
            detour,
            usual: Rc::default(),
        }
    }

    fn dialer(&self, to: &Address, lane: Lane) -> Dialer {
        let (host, to) = (self.endpoint().host.clone(), to.clone());
        let (vetting, uplink) = (self.0.vetting.clone(), self.0.uplink.clone());
        Dialer::new(move || -> Dialing {
            let connecting = match &uplink {
                Some(uplink) => uplink.connect(&host, &to, lane),
                None => host.network().connect(&to),
            };
            if lane == Lane::Quick {
                return connecting;
            }
            let vetting = vetting.clone();
            Box::pin(async move {
                let connection = connecting.await?;
                let is_passed = vetting.borrow()();
                (is_passed.await.then_some(connection))
                    .ok_or(io::Error::other("it failed its vetting"))
            })
        })
    }

    fn usual_way(&self, to: &Address, lane: Lane) -> Option<Relayed> {
        let spacing_micros = match lane {
            Lane::Quick => ORACLE_SPACING_MICROS,
            Lane::Paced => SHARD_SPACING_MICROS,
            Lane::Bulk => return None,
        };
        let relay = self.0.usual_relays.borrow().get(to)?.clone();
        Some(Relayed {
            relay: self.link(&relay, lane).wire,
            to: to.clone(),
            lane,
            spacing_micros,
        })
    }

    fn ways_to(&self, to: &Address, lane: Lane) -> Vec<Relayed> {
        let relays = self.0.relays.borrow()(to);
        let way = |relay| Relayed {
            relay: self.link(relay, lane).wire,
            to: to.clone(),
            lane,
            spacing_micros: 0,
        };
        relays.iter().filter(|it| *it != to).map(way).collect()
    }
}
