//! Bounds the callers of one port who have yet to show who they are.
//!
//! Each has a place for a short time. When all places are taken, a newcomer displaces the oldest
//! caller from the address that holds the most, but never one that is still within its grace. So
//! a flood cannot keep places, nor push out a client that answers promptly: it can only make
//! newcomers wait, in the order of the kernel's queue.
//!
//! A pool that opens thousands of connections at once is slow to answer on each. To displace those
//! would only have them come back and start over. So nobody is displaced while the crowd as a whole is
//! making [`Headway`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

/// How long a caller may take to show who it is, however much room there is.
const MAX_STAY: Duration = Duration::from_secs(15);

/// How far ahead displacing can be put off.
const MAX_RESPITE: Duration = Duration::from_secs(1);
/// Any stranger can take two steps, so a full lobby of them buys eight seconds at the very most.
const RESPITE_FOR_A_STEP: Duration = Duration::from_millis(2);
const RESPITE_FOR_A_LOGIN: Duration = Duration::from_millis(100);

/// The time until which a port's callers have earned the right to keep their places.
#[derive(Clone, Default)]
pub struct Headway(Arc<Mutex<Option<Instant>>>);

impl Headway {
    /// A caller has begun its handshake, or ended it.
    pub fn note_step(&self) {
        self.put_off(RESPITE_FOR_A_STEP);
    }

    pub fn note_login(&self) {
        self.put_off(RESPITE_FOR_A_LOGIN);
    }

    fn put_off(&self, respite: Duration) {
        let (mut end, now) = (self.end(), Instant::now());
        let left = end.map_or(Duration::ZERO, |end| end - now);
        *end = Some(now + MAX_RESPITE.min(left + respite));
    }

    fn end(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Lobby {
    capacity: usize,
    headway: Headway,
    places: Mutex<Places>,
    vacated: Notify,
}

/// When a caller's grace ends, and its number.
type Key = (Instant, u64);

#[derive(Default)]
struct Places {
    /// Dropping a sender displaces its caller.
    by_source: HashMap<IpAddr, BTreeMap<Key, oneshot::Sender<()>>>,
    taken: usize,
    issued: u64,
}

/// One caller's place, which it leaves when this is dropped.
pub struct Ticket {
    lobby: Arc<Lobby>,
    source: IpAddr,
    key: Key,
    deadline: Instant,
    displaced: oneshot::Receiver<()>,
}

impl Lobby {
    pub fn new(capacity: usize, headway: Headway) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            headway,
            places: Mutex::default(),
            vacated: Notify::new(),
        })
    }

    /// Waits for a place, which nobody can then take for the length of `grace`.
    pub async fn enter(self: &Arc<Self>, from: IpAddr, grace: Duration) -> Ticket {
        while let Err(soonest) = self.make_room() {
            let _either_will_do = timeout_at(soonest, self.vacated.notified()).await;
        }
        let (now, source, (sender, displaced)) = (Instant::now(), source(from), oneshot::channel());
        let mut places = self.places();
        places.issued += 1;
        let key = (now + grace, places.issued);
        places.insert(source, key, sender);
        Ticket {
            lobby: self.clone(),
            source,
            key,
            deadline: now + MAX_STAY,
            displaced,
        }
    }

    /// Fails with the time at which someone can next be displaced.
    fn make_room(&self) -> Result<(), Instant> {
        let mut places = self.places();
        if places.taken < self.capacity {
            return Ok(());
        }
        let oldest = places.by_source.iter().filter_map(|(source, callers)| {
            Some((callers.len(), Reverse(*callers.keys().next()?), *source))
        });
        let (_, Reverse(key), source) = oldest.max().expect("a full lobby has a caller");
        let soonest = self.headway.end().map_or(key.0, |end| end.max(key.0));
        if soonest > Instant::now() {
            return Err(soonest);
        }
        places.remove(source, key);
        Ok(())
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.places.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Places {
    fn insert(&mut self, source: IpAddr, key: Key, sender: oneshot::Sender<()>) {
        self.by_source
            .entry(source)
            .or_default()
            .insert(key, sender);
        self.taken += 1;
    }

    fn remove(&mut self, source: IpAddr, key: Key) -> Option<oneshot::Sender<()>> {
        let callers = self.by_source.get_mut(&source)?;
        let sender = callers.remove(&key)?;
        if callers.is_empty() {
            self.by_source.remove(&source);
        }
        self.taken -= 1;
        Some(sender)
    }
}

impl Ticket {
    /// The caller's address, or for IPv6 its network.
    pub fn source(&self) -> IpAddr {
        self.source
    }

    /// Gives a fresh grace to a caller that has made progress.
    pub fn extend(&mut self, grace: Duration) {
        let mut places = self.lobby.places();
        if let Some(sender) = places.remove(self.source, self.key) {
            self.key.0 = Instant::now() + grace;
            places.insert(self.source, self.key, sender);
        }
    }

    /// Resolves when the caller has been displaced, or has stayed too long. It must then be dropped.
    pub async fn revoked(&mut self) {
        let _either_way = timeout_at(self.deadline, &mut self.displaced).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.lobby.places().remove(self.source, self.key);
        self.lobby.vacated.notify_one();
    }
}

/// One machine commonly has a whole /64 of IPv6 addresses to itself.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
    const FLOODER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 2));
    const LONG: Duration = Duration::from_hours(1);

    fn is_displaced(ticket: &mut Ticket) -> bool {
        ticket.displaced.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }

    #[tokio::test]
    async fn a_flood_displaces_its_own_oldest_caller_and_not_an_older_one_from_elsewhere() {
        let lobby = Lobby::new(3, Headway::default());
        let mut tickets = Vec::new();
        for source in [CLIENT, FLOODER, FLOODER, FLOODER] {
            tickets.push(lobby.enter(source, Duration::ZERO).await);
        }
        let displaced: Vec<_> = tickets.iter_mut().map(is_displaced).collect();
        assert_eq!(displaced, [false, true, false, false]);
    }

    #[tokio::test]
    async fn nobody_is_displaced_until_others_have_stopped_logging_in() {
        let (headway, began) = (Headway::default(), Instant::now());
        let lobby = Lobby::new(1, headway.clone());
        let mut slow = lobby.enter(CLIENT, Duration::ZERO).await;
        (0..1000).for_each(|_| headway.note_login());
        assert!(*headway.end() <= Some(Instant::now() + MAX_RESPITE));
        let _newcomer = lobby.enter(CLIENT, LONG).await;
        assert!(is_displaced(&mut slow) && began.elapsed() >= MAX_RESPITE);
    }

    #[tokio::test]
    async fn a_caller_within_its_grace_makes_a_newcomer_wait_until_it_leaves() {
        let lobby = Lobby::new(1, Headway::default());
        let mut first = lobby.enter(CLIENT, Duration::ZERO).await;
        first.extend(LONG);
        assert!(lobby.make_room().is_err() && !is_displaced(&mut first));
        tokio::join!(lobby.enter(CLIENT, LONG), async { drop(first) });
    }
}
