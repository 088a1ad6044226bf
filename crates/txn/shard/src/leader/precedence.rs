//! Lets a statement at READ COMMITTED that has lost a race go ahead of younger ones.
//!
//! Such a statement is undone and run again. Its *precedence* names what it will want then:
//!
//! | what | who defers | for how long |
//! |---|---|---|
//! | *spares*: rows that its last run had locked | any younger request | until it ends or has to wait |
//! | an exhaustive [`Search`] | any younger request | until it ends |
//! | any other search | younger searches | [`BRIEF_DEFERRAL`] |
//!
//! Only the younger defer, so the oldest loser is next, and deferrals alone form no cycle. A cycle that
//! also runs through locks is broken by admitting a deferred request, which fails nobody.
//!
//! A precedence is no lock, and no answer depends on it. So it is neither logged nor handed over: its
//! coordinator repeats it, and it lapses otherwise.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::effort::{self, SLICE};
use base::{HashMap, HashSet, Instant, Key, Timestamp, TxnId};
use protocol::{Mode, PRECEDENCE_LIFE, Precede, Refusal, Search};

use super::Leader;
use crate::locks::participant::Participant;

/// How long a request defers to searches that may not want its row.
pub const BRIEF_DEFERRAL: Duration = Duration::from_millis(100);
/// How often those who defer look at the clock.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// As [`Precede::serial`].
type Serial = (Timestamp, u32);

#[derive(Default)]
pub struct Precedences {
    standing: RefCell<BTreeMap<TxnId, Precedence>>,
    /// The last request of each transaction and when it lapses, so that a late copy revives nothing.
    heard: RefCell<HashMap<TxnId, (Serial, Instant)>>,
    is_watched: Cell<bool>,
}

struct Precedence {
    age: Timestamp,
    spares: HashMap<Key, Mode>,
    searches: Vec<Search>,
    searching_since: Timestamp,
    /// Those who were found in a deadlock with it, and defer to it no more.
    admitted: HashSet<TxnId>,
}

/// A request for a row, as far as precedence is concerned.
pub struct Asking<'a> {
    pub asker: &'a Participant,
    pub key: &'a Key,
    pub mode: Mode,
    /// The strongest lock that the asker has on the row already.
    pub held: Option<Mode>,
    pub age: Timestamp,
    pub is_retry: bool,
    /// Whether it defers to searches that are not exhaustive.
    pub defers_briefly: bool,
}

#[derive(Clone, Copy)]
pub struct Deferral {
    pub to: TxnId,
    pub is_brief: bool,
}

pub async fn precede(leader: Rc<Leader>, request: Precede) -> Result<(), Refusal> {
    let (txn, precedences) = (request.txn, &leader.precedences);
    precedences.replace(request, leader.node.host.now());
    leader.locks.borrow().wake_behind(txn);
    if !precedences.is_watched.replace(true) {
        leader.spawn(leader.clone().watch_precedences());
    }
    Ok(())
}

impl Precedences {
    pub fn is_empty(&self) -> bool {
        self.standing.borrow().is_empty()
    }

    /// Whether `waiter` may be behind `txn` for the sake of a precedence.
    pub fn binds(&self, txn: TxnId, waiter: TxnId) -> bool {
        (self.standing.borrow().get(&txn)).is_some_and(|it| !it.admitted.contains(&waiter))
    }

    pub fn admit(&self, txn: TxnId, waiter: &Participant) {
        if let Some(precedence) = self.standing.borrow_mut().get_mut(&txn) {
            precedence.admitted.insert(waiter.txn);
            waiter.changed.notify();
        }
    }

    fn replace(&self, request: Precede, now: Instant) {
        let (mut heard, mut standing) = (self.heard.borrow_mut(), self.standing.borrow_mut());
        if (heard.get(&request.txn)).is_some_and(|(last, _)| *last >= request.serial) {
            return;
        }
        heard.insert(request.txn, (request.serial, now + PRECEDENCE_LIFE));
        let earlier = standing.remove(&request.txn);
        if request.spares.is_empty() && request.searches.is_empty() {
            return;
        }
        let precedence = Precedence {
            age: request.age,
            spares: request.spares.into_iter().collect(),
            searches: request.searches,
            searching_since: request.searching_since,
            admitted: earlier.map(|it| it.admitted).unwrap_or_default(),
        };
        standing.insert(request.txn, precedence);
    }
}

impl Leader {
    /// The youngest statement that the request must let go first. That one is the last to end, so
    /// those who wait behind it are woken least often.
    pub fn deferral(&self, asking: &Asking<'_>) -> Option<Deferral> {
        let Asking { asker, key, .. } = *asking;
        // A statement that would have to wait for the asker anyway gains nothing by holding it up.
        let is_contested = |wanted: Mode| {
            wanted.conflicts_with(asking.mode)
                && !asking.held.is_some_and(|held| held.conflicts_with(wanted))
        };
        let row = std::cell::LazyCell::new(|| self.latest(key).and_then(|it| it.row));
        let covers = |search: &&Search| {
            search.table == key.table()
                && (search.is_exhaustive || asking.defers_briefly)
                && is_contested(search.mode)
                && (row.as_ref()).map_or(search.inserts, |row| passes(search, row) == Some(true))
        };
        let deferral = |(&to, it): (&TxnId, &Precedence)| {
            let is_own = to == asker.txn || asker.is_companion(to);
            if it.age >= asking.age || is_own || it.admitted.contains(&asker.txn) {
                return None;
            }
            let is_spare = it.spares.get(key).is_some_and(|mode| is_contested(*mode));
            let is_bound = asking.is_retry || asker.txn.start() > it.searching_since;
            let searches = it.searches.iter().filter(|_| is_bound && !is_spare);
            let is_brief = searches.filter(covers).map(|it| !it.is_exhaustive).min();
            let is_brief = is_spare.then_some(false).or(is_brief)?;
            Some((it.age, Deferral { to, is_brief }))
        };
        let standing = self.precedences.standing.borrow();
        let deferrals = standing.iter().filter_map(deferral);
        let longest = deferrals.max_by_key(|(age, it)| (!it.is_brief, *age));
        (longest.map(|(_, it)| it)).filter(|_| !base::planted!("ignore-precedence"))
    }

    async fn watch_precedences(self: Rc<Self>) {
        let (host, precedences) = (&self.node.host, &self.precedences);
        while !precedences.heard.borrow().is_empty() {
            host.sleep(LOOK_EVERY).await;
            let (mut heard, now) = (precedences.heard.borrow_mut(), host.now());
            heard.retain(|_, (_, lapses)| now < *lapses);
            precedences.standing.borrow_mut().retain(|txn, _| {
                self.locks.borrow().wake_behind(*txn);
                heard.contains_key(txn)
            });
        }
        precedences.is_watched.set(false);
    }
}

/// Whether `row` passes the search's filter. `None` if that fails, or is too costly to tell here.
pub fn passes(search: &Search, row: &[u8]) -> Option<bool> {
    effort::within(SLICE, || search.passes(row)).ok()?.ok()
}
