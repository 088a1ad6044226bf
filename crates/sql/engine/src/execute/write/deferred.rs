//! The checks of foreign keys, the triggers and the notifications that a transaction has put off, and SET CONSTRAINTS.
//!
//! A check asks only whether a child has no parent now. So one whose cause has since been undone,
//! or rolled back, simply passes.
//!
//! As in PostgreSQL, checks and triggers come in the order in which they were put off. So a trigger may
//! make the parent that a later statement's child needs.

use std::iter::Peekable;
use std::rc::{Rc, Weak};
use std::vec::IntoIter;

use base::HashMap;
use catalog::{Catalog, Deferral, Oid, Table};
use coordinator::Txn;
use parser::ast::{SetConstraints, Timing};
use planner::{Link, PlanContext};
use resources::Share;
use types::SqlError;

use super::present_keys::PresentKeys;
use crate::execute::firing::Firing;
use crate::execute::firing_list::FiringList;
use crate::execute::{Context, Executor, Run};
use crate::notifications::Outbox;
use crate::{Charge, CommandTag, Failure, SessionState};

/// Cheap to clone, for a savepoint.
#[derive(Clone, Default)]
pub struct Deferred(Option<Rc<State>>);

#[derive(Clone, Default)]
struct State {
    /// What SET CONSTRAINTS last said of all, and since then of particular ones.
    all: Option<Timing>,
    named: HashMap<Oid, Timing>,
    queue: Queue,
    bytes: usize,
    /// Those that have been taken from the queue, and wait for the triggers before them.
    due: imbl::Vector<Weak<Lot>>,
    outbox: Outbox,
}

#[derive(Clone, Default)]
struct Queue {
    /// Each after the number of firings that come before it.
    lots: Vec<(u64, Rc<Lot>)>,
    firings: FiringList,
}

impl Queue {
    fn add(&mut self, lot: Lot) {
        self.lots.push((self.firings.len(), lot.into()));
    }
}

/// What one statement put off.
struct Lot {
    links: Vec<Link>,
    /// Not a [`Share`], which overlooks small amounts: a transaction has any number of lots.
    charge: Charge,
}

impl Lot {
    fn new(mut links: Vec<Link>, executor: &Executor) -> Option<Self> {
        links.first()?;
        links.shrink_to_fit();
        let mut charge = executor.memory.charge();
        charge.set(size_of::<Self>() + links.iter().map(Link::size_bytes).sum::<usize>());
        Some(Self { links, charge })
    }
}

impl Deferred {
    /// What a copy of it takes, unless it is still the same as `other`. Its lots count themselves.
    pub fn bytes_apart_from(&self, other: Option<&Self>) -> usize {
        let other = other.and_then(|other| other.0.as_ref());
        let own = (self.0.as_ref()).filter(|own| !other.is_some_and(|it| Rc::ptr_eq(own, it)));
        own.map_or(0, |own| {
            size_of::<[usize; 2]>() * (own.queue.lots.len() + own.named.len())
        })
    }

    /// Whether anything must be done before the commit.
    pub fn has_work(&self) -> bool {
        self.has_checks() || self.has_outbox()
    }

    pub(crate) fn has_outbox(&self) -> bool {
        self.0.as_ref().is_some_and(|it| !it.outbox.is_empty())
    }

    pub(crate) fn outbox(&mut self) -> &mut Outbox {
        &mut self.state().outbox
    }

    pub fn has_checks(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|state| !state.queue.lots.is_empty() || !state.queue.firings.is_empty())
    }

    /// Whether a trigger of `table` has yet to fire.
    pub fn has_events_of(&self, table: Oid) -> bool {
        self.0
            .iter()
            .flat_map(|it| it.queue.firings.kinds())
            .any(|it| it.table.oid == table)
    }

    fn unchecked(&self) -> Vec<Rc<Lot>> {
        let queued = self.0.iter().flat_map(|it| &it.queue.lots);
        let due = self.0.iter().flat_map(|it| &it.due);
        (queued.map(|it| it.1.clone()))
            .chain(due.filter_map(Weak::upgrade))
            .collect()
    }

    /// Whether a write to `table` has yet to be checked.
    pub fn awaits(&self, table: Oid) -> bool {
        let lots = self.unchecked();
        lots.iter()
            .flat_map(|lot| &lot.links)
            .any(|link| match link.end {
                planner::End::Child => link.reference.child.oid == table,
                planner::End::Parent => link.reference.parent.oid == table,
            })
    }

    /// Whether a check has yet to look for values of other types than `parent` now has.
    pub fn is_outdated_by(&self, parent: &Table) -> bool {
        let lots = self.unchecked();
        let references = lots
            .iter()
            .flat_map(|lot| &lot.links)
            .map(|link| &link.reference);
        references
            .filter(|it| it.parent.oid == parent.oid)
            .any(|it| {
                let is_retyped = |&at: &usize| it.parent.columns[at].ty != parent.columns[at].ty;
                it.key.parent_columns.iter().any(is_retyped)
            })
    }

    fn puts_off(&self, constraint: Oid, deferral: Deferral) -> bool {
        let said = |state: &Rc<State>| state.named.get(&constraint).copied().or(state.all);
        match (deferral, self.0.as_ref().and_then(said)) {
            (Deferral::NotDeferrable, _) => false,
            (_, Some(timing)) => timing == Timing::Deferred,
            (deferral, None) => deferral == Deferral::InitiallyDeferred,
        }
    }

    fn state(&mut self) -> &mut State {
        Rc::make_mut(self.0.get_or_insert_default())
    }
}

impl Executor {
    /// Makes the checks that have been put off until the commit.
    pub async fn check_deferred(
        &self,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<(), Failure> {
        txn.set_lock_timeout(session_state.variables.timeouts().lock);
        // A trigger may put off more.
        while session_state.deferred.borrow().has_checks() {
            let plan_context = PlanContext::new(&self.names(session_state, txn).await?.catalog);
            let run = Run::for_upkeep(plan_context, txn);
            let cx = Context::new(self, session_state, &run, txn);
            Box::pin(cx.work_off(cx.take_deferred())).await?;
        }
        Ok(())
    }

    pub(in crate::execute) async fn set_constraints(
        &self,
        set: &SetConstraints,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<CommandTag, Failure> {
        let names = self.names(session_state, txn).await?;
        let constraints = binder::constraints_to_set(set, &names)?;
        let run = Run::for_upkeep(PlanContext::new(&names.catalog), txn);
        let cx = Context::new(self, session_state, &run, txn);
        cx.retime(constraints.as_deref(), set.timing).await?;
        Ok(CommandTag::Plain("SET CONSTRAINTS"))
    }
}

impl Context<'_> {
    /// Keeps those of `links` whose checks are put off, and returns the others.
    pub(super) fn defer(&self, links: Vec<Link>) -> Result<Vec<Link>, SqlError> {
        let mut deferred = self.session_state.deferred.borrow_mut();
        let puts_off =
            |link: &Link| deferred.puts_off(link.reference.oid, link.reference.key.deferral);
        let (later, now): (Vec<_>, Vec<_>) = links.into_iter().partition(puts_off);
        if let Some(lot) = Lot::new(later, self.executor) {
            let state = deferred.state();
            state.bytes += lot.charge.bytes();
            // There must be room for the copy of them all that is made to check them.
            self.hold(&mut Share::default(), state.bytes)?;
            state.queue.add(lot);
        }
        Ok(now)
    }

    /// Sets the timing of these, or else of all, and makes the checks that are no longer put off.
    async fn retime(&self, constraints: Option<&[Oid]>, timing: Timing) -> Result<(), Failure> {
        {
            let mut deferred = self.session_state.deferred.borrow_mut();
            let state = deferred.state();
            match constraints {
                Some(oids) => state.named.extend(oids.iter().map(|&oid| (oid, timing))),
                None => (state.all, state.named) = (Some(timing), HashMap::default()),
            }
        }
        let Queue { lots, firings } = self.take_deferred();
        let (mut lots, mut firings) = (lots.into_iter().peekable(), firings.into_reader());
        let mut due = Queue::default();
        for passed in 0.. {
            let links = as_now_defined(&self.run.catalog, &lots_at(&mut lots, passed))?;
            if let Some(lot) = Lot::new(self.defer(links)?, self.executor) {
                due.add(lot);
            }
            let Some(placed) = firings.next(self).await? else {
                break;
            };
            self.defer_firing(placed, &mut due.firings).await?;
        }
        drop(firings);
        self.work_off(due).await
    }

    fn take_deferred(&self) -> Queue {
        let mut deferred = self.session_state.deferred.borrow_mut();
        let state = deferred.state();
        state.bytes = 0;
        std::mem::take(&mut state.queue)
    }

    fn puts_off(&self, firing: &Firing) -> bool {
        let deferred = self.session_state.deferred.borrow();
        (firing.definition().deferral).is_some_and(|it| deferred.puts_off(firing.trigger, it))
    }

    /// Keeps a firing if it is put off, and otherwise adds it to `now`.
    async fn defer_firing(
        &self,
        placed: (u64, Firing),
        now: &mut FiringList,
    ) -> Result<(), SqlError> {
        let deferred = &self.session_state.deferred;
        let pushed = match self.puts_off(&placed.1) {
            true if base::planted!("forget-a-deferred-trigger") => return Ok(()),
            true => deferred
                .borrow_mut()
                .state()
                .queue
                .firings
                .push(self, placed),
            false => now.push(self, placed),
        };
        pushed.await
    }

    /// Keeps those of `firings` that are put off, and returns the others.
    pub(in crate::execute) async fn defer_firings(
        &self,
        firings: FiringList,
    ) -> Result<FiringList, SqlError> {
        if !firings.kinds().any(|it| self.puts_off(it)) {
            return Ok(firings);
        }
        let (mut firings, mut now) = (firings.into_reader(), FiringList::default());
        while let Some(placed) = firings.next(self).await? {
            self.defer_firing(placed, &mut now).await?;
        }
        Ok(now)
    }

    /// Makes the checks, and fires those triggers that have not been dropped.
    async fn work_off(&self, Queue { lots, firings }: Queue) -> Result<(), Failure> {
        if !firings.is_empty() {
            let mut deferred = self.session_state.deferred.borrow_mut();
            let due = &mut deferred.state().due;
            due.retain(|it| it.strong_count() > 0);
            due.extend(lots.iter().map(|it| Rc::downgrade(&it.1)));
        }
        let (mut lots, mut firings) = (lots.into_iter().peekable(), firings.into_reader());
        for fired in 0.. {
            if lots.peek().is_some_and(|it| it.0 == fired) {
                self.check_lots(lots_at(&mut lots, fired)).await?;
            }
            let Some((_, firing)) = firings.next(self).await? else {
                break;
            };
            if self.run.catalog.trigger(firing.trigger).is_some() {
                self.resume_write();
                Box::pin(self.fire(&firing)).await?;
            }
        }
        assert!(lots.next().is_none(), "each lot has had its turn");
        Ok(())
    }

    /// In a run of their own, since a trigger may have changed both rows and definitions.
    async fn check_lots(&self, lots: Vec<Rc<Lot>>) -> Result<(), Failure> {
        let (executor, session_state, mut txn) =
            (self.executor, self.session_state, self.txn().await);
        let catalog = executor.names(session_state, *txn).await?.catalog;
        let links = as_now_defined(&catalog, &lots)?;
        drop(lots);
        let run = Run::for_upkeep(PlanContext::new(&catalog), *txn);
        Context::new(executor, session_state, &run, *txn)
            .check(links)
            .await
    }

    /// A deferred trigger's rights count with the write that put it off. Those of the last statement need not.
    fn resume_write(&self) {
        let mut draft = self.session_state.draft.borrow_mut();
        if self.session_state.calls.is_at_top() {
            draft.begin_statement();
        }
        draft.note_write();
    }
}

/// Takes those that come after just this many `firings`.
fn lots_at(lots: &mut Peekable<IntoIter<(u64, Rc<Lot>)>>, firings: u64) -> Vec<Rc<Lot>> {
    std::iter::from_fn(|| Some(lots.next_if(|it| it.0 == firings)?.1)).collect()
}

fn as_now_defined(catalog: &Rc<Catalog>, lots: &[Rc<Lot>]) -> Result<Vec<Link>, SqlError> {
    PresentKeys::new(catalog).links(lots.iter().flat_map(|it| &it.links))
}
