//! The checks of foreign keys and the triggers that a transaction has put off, and SET CONSTRAINTS.
//!
//! A check asks only whether a child has no parent now. So one whose cause has since been undone,
//! or rolled back, simply passes.

use std::rc::Rc;

use base::HashMap;
use catalog::{Deferral, Oid, Table};
use coordinator::Transaction;
use parser::ast::{SetConstraints, Timing};
use planner::{Link, PlanContext, Reference};
use types::SqlError;

use crate::execute::firing_list::FiringList;
use crate::execute::memory::Share;
use crate::execute::trigger::Firing;
use crate::execute::{Context, Executor, Run};
use crate::{Charge, CommandTag, Failure, SessionState};

/// Cheap to clone, for a savepoint.
#[derive(Clone, Default)]
pub struct Deferred(Option<Rc<State>>);

#[derive(Clone, Default)]
struct State {
    /// What SET CONSTRAINTS last said of all, and since then of particular ones.
    all: Option<Timing>,
    named: HashMap<Oid, Timing>,
    lots: Vec<Rc<Lot>>,
    bytes: usize,
    firings: FiringList,
}

/// What one statement put off.
struct Lot {
    links: Vec<Link>,
    /// Not a [`Share`], which overlooks small amounts: a transaction has any number of lots.
    _charge: Charge,
}

impl Deferred {
    /// What a copy of it takes, unless it is still the same as `other`. Its lots count themselves.
    pub fn bytes_apart_from(&self, other: Option<&Self>) -> usize {
        let other = other.and_then(|other| other.0.as_ref());
        let own = (self.0.as_ref()).filter(|own| !other.is_some_and(|it| Rc::ptr_eq(own, it)));
        own.map_or(0, |own| {
            size_of::<[usize; 2]>() * (own.lots.len() + own.named.len())
        })
    }

    pub fn has_checks(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|state| !state.lots.is_empty() || !state.firings.is_empty())
    }

    /// Whether a trigger of `table` has yet to fire.
    pub fn has_events_of(&self, table: Oid) -> bool {
        self.0
            .iter()
            .flat_map(|it| it.firings.kinds())
            .any(|it| it.table.oid == table)
    }

    /// Whether a write to `table` has yet to be checked.
    pub fn awaits(&self, table: Oid) -> bool {
        let lots = self.0.iter().flat_map(|state| &state.lots);
        lots.flat_map(|lot| &lot.links).any(|link| match link.end {
            planner::End::Child => link.reference.child.oid == table,
            planner::End::Parent => link.reference.parent.oid == table,
        })
    }

    /// Whether a check has yet to look for values of other types than `parent` now has.
    pub fn is_outdated_by(&self, parent: &Table) -> bool {
        let lots = self.0.iter().flat_map(|state| &state.lots);
        let references = lots.flat_map(|lot| &lot.links).map(|link| &link.reference);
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
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        // A trigger may put off more.
        while session_state.deferred.borrow().has_checks() {
            let plan_context = PlanContext::new(&self.names(session_state, txn).await?.catalog);
            let run = Run::for_upkeep(plan_context, txn);
            let cx = Context::new(self, session_state, &run, txn);
            let (links, firings) = cx.take_deferred();
            cx.check(links).await?;
            Box::pin(cx.fire_deferred(firings)).await?;
        }
        Ok(())
    }

    pub(in crate::execute) async fn set_constraints(
        &self,
        set: &SetConstraints,
        session_state: &SessionState,
        txn: &mut Transaction,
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
        let (mut later, now): (Vec<_>, Vec<_>) = links.into_iter().partition(puts_off);
        if !later.is_empty() {
            let (state, mut charge) = (deferred.state(), self.executor.memory.charge());
            later.shrink_to_fit();
            let bytes = size_of::<Lot>() + later.iter().map(Link::size_bytes).sum::<usize>();
            state.bytes += bytes;
            // There must be room for the copy of them all that is made to check them.
            self.hold(&mut Share::default(), state.bytes)?;
            charge.set(bytes);
            state.lots.push(Rc::new(Lot {
                links: later,
                _charge: charge,
            }));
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
        let (links, firings) = self.take_deferred();
        let (links, firings) = (self.defer(links)?, self.defer_firings(firings).await?);
        self.check(links).await?;
        self.fire_deferred(firings).await
    }

    fn take_deferred(&self) -> (Vec<Link>, FiringList) {
        let mut deferred = self.session_state.deferred.borrow_mut();
        let state = deferred.state();
        state.bytes = 0;
        let (lots, firings) = (
            std::mem::take(&mut state.lots),
            std::mem::take(&mut state.firings),
        );
        (
            self.as_now_defined(lots.iter().flat_map(|lot| &lot.links)),
            firings,
        )
    }

    /// Keeps those of `firings` that are put off, and returns the others.
    pub(in crate::execute) async fn defer_firings(
        &self,
        firings: FiringList,
    ) -> Result<FiringList, SqlError> {
        let deferred = &self.session_state.deferred;
        let puts_off = |it: &Firing| {
            (it.definition().deferral)
                .is_some_and(|deferral| deferred.borrow().puts_off(it.trigger, deferral))
        };
        if !firings.kinds().any(puts_off) {
            return Ok(firings);
        }
        let (mut firings, mut now) = (firings.into_reader(), FiringList::default());
        while let Some(placed) = firings.next(self).await? {
            let pushed = match puts_off(&placed.1) {
                true if base::planted!("forget-a-deferred-trigger") => continue,
                true => deferred.borrow_mut().state().firings.push(self, placed),
                false => now.push(self, placed),
            };
            pushed.await?;
        }
        Ok(now)
    }

    /// Leaves out those whose triggers have been dropped.
    async fn fire_deferred(&self, firings: FiringList) -> Result<(), Failure> {
        let mut firings = firings.into_reader();
        while let Some((_, firing)) = firings.next(self).await? {
            if self.run.catalog.trigger(firing.trigger).is_some() {
                self.resume_write();
                Box::pin(self.fire(&firing)).await?;
            }
        }
        Ok(())
    }

    /// A deferred trigger's rights count with the write that put it off. Those of the last statement need not.
    fn resume_write(&self) {
        let mut draft = self.session_state.draft.borrow_mut();
        if self.session_state.calls.is_at_top() {
            draft.begin_statement();
        }
        draft.note_write();
    }

    /// Leaves out those whose foreign keys have been dropped, and adds those of each partition that has
    /// since been detached from a child.
    fn as_now_defined<'l>(&self, links: impl Iterator<Item = &'l Link>) -> Vec<Link> {
        let (catalog, mut references) = (&self.run.catalog, HashMap::default());
        let look_up = |then: &Reference| {
            let copies = then.copies.iter().filter_map(|it| catalog.constraint(*it));
            let detached = copies.filter(|(child, it)| !child.inherits(it.oid));
            let all = catalog.constraint(then.oid).into_iter().chain(detached);
            Vec::from_iter(
                all.filter_map(|(child, it)| Reference::new(child, it, catalog).map(Rc::new)),
            )
        };
        let mut renewed = Vec::new();
        for link in links {
            let now = (references.entry((link.reference.oid, link.reference.copies.as_slice())))
                .or_insert_with(|| look_up(&link.reference));
            renewed.extend(now.iter().map(|it| it.link(link.values.clone(), link.end)));
        }
        renewed
    }
}
