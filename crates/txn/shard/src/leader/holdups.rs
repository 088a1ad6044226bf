//! Works out whom a leader's waiters are waiting for, once for all who wait for the same reason.

use base::{HashMap, Key, Timestamp, TxnId};
use protocol::deadlock::{WaitGroup, Waiter};
use protocol::{LockIncarnation, Mode};

use super::Leader;
use crate::locks::Deferrals;
use crate::locks::participant::Participant;

/// All that decides whom a waiter waits for, but that it never waits for itself.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Cause {
    wanted: Option<(Key, Mode)>,
    behind: Option<TxnId>,
    is_queued: bool,
    precedent: Option<TxnId>,
    /// How many of its rivals in the row's queue it lets go first.
    rivals_ahead: usize,
    /// Present if its session holds some of the row, which may not count against it.
    only_for: Option<TxnId>,
}

/// A memo, which is right only until the locks change.
pub struct Holdups<'a> {
    leader: &'a Leader,
    /// The most holders in memory that are named for one row.
    most_holders: usize,
    /// Holds nothing and has no companions, so every holder counts against it.
    stranger: Participant,
    deferrals: Deferrals,
    places: HashMap<Cause, usize>,
    /// The holders of each are in order.
    groups: Vec<WaitGroup>,
}

impl<'a> Holdups<'a> {
    pub fn new(leader: &'a Leader, most_holders: usize) -> Self {
        Self {
            leader,
            most_holders,
            stranger: Participant::new(TxnId(Timestamp(0)), LockIncarnation::default()),
            deferrals: Deferrals::default(),
            places: HashMap::default(),
            groups: Vec::new(),
        }
    }

    pub fn add(&mut self, waiter: &Participant) {
        let (group, is_deferring) = self.group_of(waiter);
        group.waiters.push(Waiter {
            txn: waiter.txn,
            seniority: waiter.state().seniority,
            companions: (waiter.companions().as_deref()).map_or_else(Vec::new, Vec::from),
            is_deferring,
        });
    }

    /// The groups of the waiters that have been [added](Self::add).
    pub fn into_groups(mut self) -> Vec<WaitGroup> {
        self.groups.retain(|it| !it.waiters.is_empty());
        self.groups
    }

    /// Whether `waiter` is waiting for `holder`, and is deferring or not as was reported.
    pub fn confirms(&mut self, waiter: &Participant, holder: TxnId, was_deferring: bool) -> bool {
        let (group, is_deferring) = self.group_of(waiter);
        is_deferring == was_deferring && group.holders.binary_search(&holder).is_ok()
    }

    /// The earlier waiters for its row that `waiter` lets go first.
    pub fn ahead_of(&mut self, waiter: &Participant) -> &[TxnId] {
        self.deferrals.of(&self.leader.locks.borrow(), waiter)
    }

    /// Also says whether `waiter` is deferring.
    fn group_of(&mut self, waiter: &Participant) -> (&mut WaitGroup, bool) {
        let cause = Cause {
            wanted: waiter.waiting.wanted(),
            behind: waiter.waiting.behind().map(|(txn, ..)| txn),
            is_queued: waiter.waiting.is_queued(),
            precedent: self.leader.precedent_of(waiter),
            rivals_ahead: self.ahead_of(waiter).len(),
            only_for: None,
        };
        let (mut place, is_deferring) = (self.place_of(&cause, waiter), cause.is_deferring());
        let is_holder = |txn: &TxnId| self.groups[place].holders.binary_search(txn).is_ok();
        if waiter
            .companions()
            .is_some_and(|it| it.iter().any(is_holder))
        {
            let only_for = Some(waiter.txn);
            place = self.place_of(&Cause { only_for, ..cause }, waiter);
        }
        (&mut self.groups[place], is_deferring)
    }

    fn place_of(&mut self, cause: &Cause, waiter: &Participant) -> usize {
        if let Some(place) = self.places.get(cause) {
            return *place;
        }
        let mut holders = self.ahead_of(waiter).to_vec();
        holders.extend(cause.precedent);
        // One that defers to a precedence is not yet waiting for the row's holders.
        if !cause.is_deferring() || cause.is_queued {
            holders.extend(match cause.only_for {
                None => (self.leader).holders_against(&self.stranger, waiter, self.most_holders),
                Some(_) => {
                    (self.leader).holders_against(waiter, waiter, crate::locks::MAX_BLOCKERS)
                }
            });
        }
        holders.sort_unstable();
        let waiters = Vec::new();
        self.groups.push(WaitGroup { holders, waiters });
        self.places.insert(cause.clone(), self.groups.len() - 1);
        self.groups.len() - 1
    }
}

impl Cause {
    fn is_deferring(&self) -> bool {
        self.precedent.is_some() || self.rivals_ahead > 0
    }
}

impl Leader {
    /// The transaction to whose precedence `waiter` is deferring.
    pub(super) fn precedent_of(&self, waiter: &Participant) -> Option<TxnId> {
        let behind = waiter.waiting.behind();
        let (txn, key, mode) = behind.as_ref()?;
        let is_keeper = || self.keepers(waiter, key, *mode).contains(txn);
        (self.precedences.binds(*txn, waiter.txn) && !is_keeper()).then_some(*txn)
    }

    /// All who would keep `asker` from the row that `waiter` wants, with at `most` so many of those in
    /// memory. A waiter waits for one kind at a time, those or a keeper, but a deadlock may run through any.
    pub(super) fn holders_against(
        &self,
        asker: &Participant,
        waiter: &Participant,
        most: usize,
    ) -> Vec<TxnId> {
        let (locks, behind) = (self.locks.borrow(), waiter.waiting.behind());
        let wanted = waiter.waiting.wanted();
        let Some((key, mode)) = wanted.filter(|_| !base::planted!("name-only-one-keeper")) else {
            return locks.awaited_by(waiter);
        };
        let blockers = locks.blocker_ids(asker, &key, mode).take(most);
        // To look for a spiller is to read the row, which may be wide and have many waiters.
        let is_in_spans = |txn: &TxnId| self.spills.borrow().may_have(*txn, &key);
        let spiller = behind.as_ref().map(|(txn, ..)| *txn).filter(is_in_spans);
        let is_held_in_memory =
            || (locks.blocker_ids(asker, &key, Mode::NoKeyUpdate).next()).is_some();
        if spiller.is_none() && !is_held_in_memory() {
            return blockers.chain(self.keepers(asker, &key, mode)).collect();
        }
        let range_lock_holders = locks.range_lock_holders(asker, &key, mode, self);
        blockers.chain(spiller).chain(range_lock_holders).collect()
    }
}
