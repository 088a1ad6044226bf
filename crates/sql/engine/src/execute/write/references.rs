//! Keeps foreign keys at the end of a statement: carries out their actions, and then checks them.
//!
//! Children are looked for in a *peek*, which begins when their parents are locked. So it shows
//! every child that was given one of those parents, at any isolation level.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem;
use std::rc::Rc;
use std::slice::from_ref;

use base::{HashMap, HashSet, Key};
use catalog::{ReferentialAction, Table, TriggerEvent, TriggerLevel, TriggerTiming};
use coordinator::{Change, Isolation, Written};
use planner::{Batch, Departure, End, Link, Node, PlanContext};
use types::{SqlError, SqlState, Value, key};

use super::cascade::{ActionOrder, is_chain};
use crate::Failure;
use crate::execute::{Context, Row, Run, Stream};
use crate::interface::Nowhere;

/// The most parents whose children one statement looks for.
const MAX_PARENTS: usize = 1 << 16;
/// How often one statement's actions may move the very same keys in the very same way.
const MAX_LIKE_TURNS: u8 = 8;

/// What the actions of one statement's foreign keys carry from turn to turn.
pub(super) struct Keeping {
    order: ActionOrder,
    turns: Turns,
    /// The parents whose children have been given their defaults, and are yet to be checked.
    defaulted: Vec<Link>,
}

impl Context<'_> {
    /// As in PostgreSQL, a parent's foreign keys are seen to before those of the children that their
    /// actions change, and those of one parent in the order in which they were made.
    pub(super) async fn keep_references(&self) -> Result<(), Failure> {
        let mut keeping = Keeping {
            order: self.action_order(),
            turns: Turns::default(),
            defaulted: Vec::new(),
        };
        loop {
            if self.has_references_to_keep()
                && let Some(early) = self.take_early_firings()
            {
                Box::pin(self.fire_among_actions(early, &mut keeping)).await?;
                continue;
            }
            let departures = mem::take(&mut self.run.after_statement.borrow_mut().departures);
            if departures.iter().all(is_passive) {
                let links = departures.into_iter().map(|departure| departure.link);
                self.run.after_statement.borrow_mut().doubtful.extend(links);
                break;
            }
            self.see_to(departures, &mut keeping).await?;
        }
        self.check_doubtful(&mut keeping).await
    }

    /// Carries out the actions of `departures`, and makes the checks of those that have none.
    pub(super) async fn see_to(
        &self,
        departures: Vec<Departure>,
        keeping: &mut Keeping,
    ) -> Result<(), Failure> {
        keeping.turns.note(&departures)?;
        for step in in_steps(departures) {
            if is_passive(&step[0]) {
                let links = step.into_iter().map(|departure| departure.link);
                self.check(self.defer(links.collect())?).await?;
            } else {
                let sets_default = |it: &&Departure| it.action() == ReferentialAction::SetDefault;
                for departure in step.iter().filter(sets_default) {
                    self.retain(departure.link.size_bytes())?;
                    keeping.defaulted.push(departure.link.clone());
                }
                self.peeking(self.act_on(step, keeping.order)).await?;
            }
        }
        Ok(())
    }

    /// Makes or defers the checks that wait for all actions to be done.
    pub(super) async fn check_doubtful(&self, keeping: &mut Keeping) -> Result<(), Failure> {
        let doubtful = mem::take(&mut self.run.after_statement.borrow_mut().doubtful);
        let mut due = self.defer(doubtful)?;
        // A default may be the very key that has gone. As in PostgreSQL, that check is never put off.
        due.append(&mut keeping.defaulted);
        self.check(due).await
    }

    async fn peeking<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        if base::planted!("look-for-children-in-the-snapshot") {
            return work.await;
        }
        self.txn().await.live_mut()?.peek().await?;
        let outcome = work.await?;
        self.txn().await.live_mut()?.end_peek();
        Ok(outcome)
    }

    /// What these actions lead to is left in the after-statement queue, for the next turn.
    async fn act_on(
        &self,
        mut departures: Vec<Departure>,
        order: ActionOrder,
    ) -> Result<(), Failure> {
        let batches = order.batches(&mut departures, &self.run.triggers.borrow());
        for alike in batches {
            if let (ActionOrder::ByPlace, Some(place)) = (order, alike[0].place) {
                self.run.triggers.borrow_mut().reach(place);
            }
            self.act_on_alike(alike).await?;
        }
        Ok(())
    }

    /// `alike` are of one foreign key and one kind of change, as the statement's plan had them.
    async fn act_on_alike(&self, alike: &[Departure]) -> Result<(), Failure> {
        if !self.is_redefined() {
            return self.take_action(alike).await;
        }
        let mut groups = self.present_departures(alike)?.into_iter();
        if let Some(first) = groups.next() {
            Box::pin(self.take_action(&first)).await?;
        }
        // The triggers of one action may change the foreign key of the next.
        for group in groups {
            Box::pin(self.act_on_alike(&group)).await?;
        }
        Ok(())
    }

    async fn take_action(&self, alike: &[Departure]) -> Result<(), Failure> {
        let links = || alike.iter().map(|departure| departure.link.clone());
        match (alike[0].action(), &alike[0].successor) {
            (ReferentialAction::Restrict, _) => {
                return self.refuse_children(&links().collect::<Vec<_>>()).await;
            }
            // All at once, lest a child follow its parent to a key that a later one has left.
            (ReferentialAction::Cascade, Some(_)) => {
                self.carry_out(alike).await?;
                if alike[0].link.reference.may_leave_a_child_behind() {
                    self.doubt(links())?;
                }
            }
            _ => {
                for some in alike.chunks(MAX_PARENTS) {
                    self.carry_out(some).await?;
                }
            }
        }
        if self.is_redefined()
            || self.may_thwart_actions(&alike[0].link.reference.child)
                && (Box::pin(self.with_child(&Vec::from_iter(links()))).await?).is_some()
        {
            self.doubt(links())?;
        }
        Ok(())
    }

    /// Whether a trigger could skip the change to one of its rows, or put the row's old values back.
    fn may_thwart_actions(&self, child: &Rc<Table>) -> bool {
        let mut triggers = (self.run.catalog.with_descendants(child)).flat_map(|it| &it.triggers);
        triggers.any(|it| {
            (it.timing, it.level) == (TriggerTiming::Before, TriggerLevel::Row)
                && it.events.iter().any(|it| *it != TriggerEvent::Insert)
        })
    }

    /// The child's defaults and checks are its owner's code, and so run with its owner's rights.
    async fn carry_out(&self, departures: &[Departure]) -> Result<(), Failure> {
        let action = planner::action(departures)?;
        let deletes = matches!(action.kind, binder::WriteKind::Delete(_));
        let (write, plan_context) = planner::lone_write(action, &self.present_catalog())?;
        (self.session_state.calls.definitions).refuse_writes(&plan_context)?;
        // As in PostgreSQL, a routine that runs for one parent's child may change those of the next.
        if plan_context.reentry.is_between_rows && departures.len() > 1 && !is_chain(departures) {
            for departure in departures {
                match self.is_redefined() {
                    true => Box::pin(self.act_on_alike(from_ref(departure))).await?,
                    false => Box::pin(self.carry_out(from_ref(departure))).await?,
                }
            }
            return Ok(());
        }
        let child = &departures[0].link.reference.child;
        let today = self.session_state.judge_or(&self.run.catalog);
        let owner = today.table(child.oid).unwrap_or(child).owner;
        let past = (self.session_state).past_for(self.session_state.variables.actor().current);
        // Its routines would read the snapshot with the rights of a role that did not own the table then.
        if plan_context.reentry.happens
            && !child.oid.is_temporary()
            && past.is_some_and(|then| then.table(child.oid).is_none_or(|it| it.owner != owner))
        {
            return Err(Failure::concurrent_definition(Some(child)));
        }
        let mut run = self.run_inside(plan_context).await;
        run.definer = Some(owner);
        let mut txn = self.txn().await;
        let inner = Context::new(self.executor, self.session_state, &run, *txn);
        if !deletes {
            let assigned = &departures[0].link.reference.key.columns;
            for routine in run.catalog.routines_run_by_write(child, Some(assigned)) {
                inner
                    .services()
                    .require(catalog::Privileges::EXECUTE, routine)?;
            }
        }
        run.triggers.swap(&self.run.triggers);
        let _frame = self.session_state.calls.enter_action(self.run, child.id);
        inner.write(&write, &run.parameters, &mut Nowhere).await?;
        run.triggers.swap(&self.run.triggers);
        if let Some(catalog) = run.redefined.take() {
            self.run.redefined.replace(Some(catalog));
        }
        let after_statement = run.after_statement.take();
        if run.plan_context.reentry.happens {
            self.retain(after_statement.bytes)?;
        }
        self.note_departures(after_statement.departures)?;
        Ok(self.doubt(after_statement.doubtful)?)
    }

    /// Fails if a child has the values of one of `links` and no parent does.
    pub(super) async fn check(&self, links: Vec<Link>) -> Result<(), Failure> {
        let mut links = self.present_links(links)?;
        links.sort_by(Link::order);
        links.dedup_by(|a, b| a.order(b).is_eq());
        // Each end first asks what most likely settles it.
        let (of_children, of_parents): (Vec<_>, Vec<_>) =
            links.into_iter().partition(|link| link.end == End::Child);
        let orphaned = self.without_parents(&of_children).await?;
        if orphaned.is_empty() && of_parents.is_empty() {
            return Ok(());
        }
        let is_alike = |a: &Link, b: &Link| a.reference.oid == b.reference.oid;
        self.peeking(async {
            for alike in orphaned.chunk_by(is_alike) {
                self.refuse_children(alike).await?;
            }
            for alike in of_parents.chunk_by(is_alike) {
                if self.with_child(alike).await?.is_some() {
                    (self.refuse_children(&self.without_parents(alike).await?)).await?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Locks the rows of the parents that `links` refer to by another index than the primary key.
    pub(super) async fn lock_parent_rows(&self, links: &[Link]) -> Result<(), Failure> {
        for alike in links.chunk_by(|a, b| a.reference.oid == b.reference.oid) {
            let (reference, mut locks) = (&alike[0].reference, Vec::new());
            if !reference.is_to_secondary_index {
                continue;
            }
            let keys = Vec::from_iter(alike.iter().map(|link| link.parent_key.clone()));
            let reader = self.run.reader()?.clone().detached();
            for (link, entry) in alike.iter().zip(reader.get(&keys).await?) {
                let (table, index) = reference.home_of(&link.values);
                if let Some(entry) = entry.filter(|_| index.id != table.id) {
                    locks.push((table.owner_of(index, &entry)?, Change::KEY_SHARE));
                }
            }
            if !locks.is_empty() {
                self.send_round(&reference.parent, locks).await?;
            }
        }
        Ok(())
    }

    /// Locks the parents that there are, and returns the links that have none.
    async fn without_parents(&self, links: &[Link]) -> Result<Vec<Link>, Failure> {
        let (mut missing, mut batch, mut first) = (Vec::new(), Batch::default(), 0);
        for (place, link) in links.iter().enumerate() {
            batch.add(0, link.parent_key.clone(), Change::KEY_SHARE);
            if batch.is_full(self.batch_rows()) || place + 1 == links.len() {
                let answers = (self.send(&link.reference.parent, mem::take(&mut batch))).await?;
                let asked = links[mem::replace(&mut first, place + 1)..].iter();
                let unmatched = asked.zip(answers).filter(|it| it.1 == Written::Unmatched);
                missing.extend(unmatched.map(|(link, _)| link.clone()));
            }
        }
        Ok(missing)
    }

    /// At READ COMMITTED, as in PostgreSQL, a parent waits for whoever is deleting the child in its
    /// way. It is locked and so gets no new children, which is why this ends.
    async fn refuse_children(&self, links: &[Link]) -> Result<(), Failure> {
        let may_wait = self.txn().await.isolation() == Isolation::ReadCommitted;
        let (mut found, mut locked) = (self.with_child(links).await?, HashSet::default());
        while let Some((broken, child)) = found {
            if !(may_wait && broken.end == End::Parent && locked.insert(child.clone())) {
                self.note_as_read(broken).await?;
                return Err(broken.violation().into());
            }
            let lock = vec![(child, Change::KEY_SHARE)];
            self.send_round(&broken.reference.child, lock).await?;
            found = Box::pin(self.peeking(self.with_child(links))).await?;
        }
        Ok(())
    }

    /// A serializable transaction that outlives a violation may act on it, so both of its ends are
    /// read again where reads are noted.
    async fn note_as_read(&self, broken: &Link) -> Result<(), Failure> {
        let mut txn = self.txn().await;
        if txn.isolation() != Isolation::Serializable || txn.savepoints() == 0 {
            return Ok(());
        }
        txn.live_mut()?.end_all_peeks();
        let reader = txn.live()?.reader();
        drop(txn);
        reader.get(from_ref(&broken.parent_key)).await?;
        self.with_child(from_ref(broken)).await.map(drop)
    }

    /// One of `links`, which are of one foreign key, that a child refers to, and that child's key.
    async fn with_child<'l>(&self, links: &'l [Link]) -> Result<Option<(&'l Link, Key)>, Failure> {
        for links in links.chunks(MAX_PARENTS) {
            let (table, catalog) = (&links[0].reference.child, self.present_catalog());
            let router = catalog.router(table);
            let (query, plan_context) =
                planner::lone_query(&planner::any_child(links, router.as_deref()), &catalog)?;
            let row = self.first_row(&query, plan_context).await?;
            if let Some([Value::Integer(place), child @ ..]) = row.as_deref() {
                let child = match &router {
                    Some(router) => router.locate(child)?.1,
                    None => key::encode(table.id, child),
                };
                return Ok(links.get(*place as usize).map(|link| (link, child)));
            }
        }
        Ok(None)
    }

    async fn first_row(
        &self,
        query: &Node,
        plan_context: PlanContext,
    ) -> Result<Option<Row>, Failure> {
        let run = self.run_inside(plan_context).await;
        let mut txn = self.txn().await;
        let inner = Context::new(self.executor, self.session_state, &run, *txn);
        let rows = Stream::open(query, &run.parameters).take(&inner, 1).await?;
        Ok(rows.and_then(|mut rows| rows.pop()))
    }

    /// For a statement that sees all that this one has written.
    async fn run_inside(&self, plan_context: PlanContext) -> Run {
        Run::for_upkeep(plan_context, *self.txn().await)
    }
}

/// How often each set of departures has come up in one statement, by its hash.
#[derive(Default)]
struct Turns(HashMap<u64, u8>);

impl Turns {
    /// Rows may swap their keys, so a ring of cascades could pass a swap round for ever. PostgreSQL
    /// refuses the swap itself, with the same SQLSTATE.
    fn note(&mut self, departures: &[Departure]) -> Result<(), SqlError> {
        let hash = |it: &Departure| {
            let departure = (it.link.reference.oid, &it.link.values, &it.successor);
            // The map's own hasher is too nearly linear for its results to be added.
            BuildHasherDefault::<DefaultHasher>::new().hash_one(departure)
        };
        let hash_of_all = departures.iter().map(hash).fold(0, u64::wrapping_add);
        let count = self.0.entry(hash_of_all).or_default();
        *count += 1;
        if *count <= MAX_LIKE_TURNS {
            return Ok(());
        }
        let name = &departures[0].link.reference.name;
        let message = format!("foreign key \"{name}\" passes the same keys round without end");
        let hint = "Move the rows by way of keys that are not in use.";
        Err(SqlError::new(SqlState::UNIQUE_VIOLATION, message).with_hint(hint))
    }
}

fn is_passive(departure: &Departure) -> bool {
    departure.action() == ReferentialAction::NoAction
}

/// Groups `departures` in the order in which to see to them. No step mixes checks with actions.
///
/// PostgreSQL takes several parents in the order of its heap, which nothing here follows. So their
/// actions all come first, as the standard has it.
fn in_steps(mut departures: Vec<Departure>) -> Vec<Vec<Departure>> {
    departures.sort_by_key(|it| it.link.reference.oid);
    let is_of_one_parent = departures.windows(2).all(|pair| {
        let (a, b) = (&pair[0].link.reference, &pair[1].link.reference);
        a.oid != b.oid && a.parent.oid == b.parent.oid
    });
    if is_of_one_parent {
        return departures.into_iter().map(|it| vec![it]).collect();
    }
    let (checks, actions): (Vec<_>, Vec<_>) = departures.into_iter().partition(is_passive);
    Vec::from_iter([actions, checks].into_iter().filter(|it| !it.is_empty()))
}
