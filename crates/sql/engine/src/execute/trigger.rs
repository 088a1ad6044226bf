//! Fires triggers. Those that fire AFTER wait in a queue for the end of their statement, or of its
//! transaction if they are deferred. The actions of foreign keys add to their statement's queue.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use catalog::{
    Emptied, Oid, Privileges, Reached, Relation, Table, Trigger, TriggerEvent, TriggerLevel,
    TriggerTiming,
};
use coordinator::Transaction;
use parser::ast::definition::{Behavior, Definition, Truncate};
use planner::{Departure, PlanContext};
use resources::spill::ListReader;
use types::{SqlError, Value};

use super::firing::{Firing, TransitionTables};
use super::firing_list::FiringList;
use super::routine::Postponed;
use super::{Context, Executor, Run};
use crate::{CommandTag, Failure, RowSink, SessionState};

/// As [`types::Rows`], for one thread.
pub(super) type Rows = Box<dyn Iterator<Item = Result<Vec<Value>, SqlError>>>;

/// A row's triggers fire by name, and in PostgreSQL those that keep foreign keys are among them.
pub(super) fn precedes_foreign_keys(trigger: &Trigger) -> bool {
    trigger.name.as_str() <= "RI_ConstraintTrigger_a"
}

/// What one statement has fired, and has yet to.
///
/// In PostgreSQL the actions of foreign keys are triggers in this same queue. A trigger that reads a
/// transition table closes it, and a later action on that table begins the event anew. Here all actions
/// run first, but each has its *place* in the queue, and so fills the transition table that it would there.
/// Only if a trigger [precedes foreign keys](precedes_foreign_keys) do actions and firings take turns.
#[derive(Default)]
pub struct TriggerQueue {
    open: Vec<OpenEvent>,
    /// By place, the firings for statements. Each for a row that reads transition tables is also here, without its rows.
    waiting: BTreeMap<u64, Firing>,
    for_rows: Option<Box<FiringList>>,
    /// The place of the last of those whose trigger [precedes foreign keys](precedes_foreign_keys).
    last_early: Option<u64>,
    last_place: u64,
    /// The firings before this place count as having happened.
    reached: u64,
}

/// An event whose BEFORE STATEMENT triggers have fired, and whose transition tables may still grow.
struct OpenEvent {
    table: Oid,
    event: TriggerEvent,
    transition_tables: Rc<TransitionTables>,
    /// The latest place of each of its AFTER STATEMENT triggers.
    endings: BTreeMap<Oid, u64>,
}

impl TriggerQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.for_rows.is_none()
    }

    pub fn has_begun(&self, table: Oid) -> bool {
        self.open.iter().any(|it| it.table == table)
    }

    /// Gives places to the last of `departures`, which have none yet.
    pub fn place(&mut self, departures: &mut [Departure]) {
        let placed = departures.partition_point(|it| it.place.is_some());
        for departure in &mut departures[placed..] {
            self.last_place += 1;
            departure.place = Some(self.last_place);
        }
    }

    /// Whether it matters to an action that the firings at these places have happened.
    pub fn has_boundary_in(&self, places: Range<u64>) -> bool {
        self.waiting.range(places).any(|(_, it)| {
            it.transition_tables.is_some() || it.definition().level == TriggerLevel::Statement
        })
    }

    /// Closes the transition tables that the firings before `place` read.
    pub fn reach(&mut self, place: u64) {
        let passed = self.reached..place.max(self.reached);
        self.reached = passed.end;
        let firings = self.waiting.range(passed);
        for read in firings.filter_map(|(_, it)| it.transition_tables.as_ref()) {
            (self.open).retain(|it| !Rc::ptr_eq(&it.transition_tables, read));
        }
    }

    /// If a firing for a row must precede foreign keys: the place of the last such, and all those for rows.
    pub fn take_if_any_is_early(&mut self) -> Option<(u64, FiringList)> {
        Some((self.last_early.take()?, *self.for_rows.take()?))
    }

    /// Takes the next firing for a statement, if it comes before `place`.
    pub fn next_ending_before(&mut self, place: u64) -> Option<Firing> {
        let mut earlier = self.waiting.range(..place);
        let (&next, _) = earlier.find(|it| it.1.definition().level == TriggerLevel::Statement)?;
        self.reach(next + 1);
        self.waiting.remove(&next)
    }

    /// Notes that all firings up to `place` have happened, so that none of them is looked at again.
    pub fn pass(&mut self, place: u64) {
        self.reach(place + 1);
        while let Some(first) = self.waiting.first_entry().filter(|it| *it.key() <= place) {
            first.remove();
        }
    }

    fn event(&mut self, table: Oid, event: TriggerEvent) -> Option<&mut OpenEvent> {
        (self.open.iter_mut()).find(|it| (it.table, it.event) == (table, event))
    }

    fn push(&mut self, firing: Firing) -> u64 {
        self.last_place += 1;
        self.waiting.insert(self.last_place, firing);
        self.last_place
    }

    /// An AFTER STATEMENT trigger moves to the end, unless it counts as having fired.
    fn push_ending(&mut self, firing: Firing) {
        let (table, event, trigger) = (firing.table.oid, firing.event, firing.trigger);
        let place = self.push(firing);
        let earlier = (self.event(table, event)).and_then(|it| it.endings.insert(trigger, place));
        if let Some(earlier) = earlier.filter(|it| *it >= self.reached) {
            self.waiting.remove(&earlier);
        }
    }
}

impl Context<'_> {
    /// Calls the trigger's function, and returns what that does.
    pub(super) async fn fire(&self, firing: &Firing) -> Result<Value, Failure> {
        self.call_trigger(firing.definition().function, firing)
            .await
    }

    /// Those that `event` fires for the statement as a whole, and whose conditions hold.
    async fn statement_firings(
        &self,
        table: &Rc<Table>,
        (event, assigned): (TriggerEvent, &[usize]),
        timing: TriggerTiming,
    ) -> Result<Vec<Firing>, Failure> {
        let mut firings = Vec::new();
        for it in table
            .triggers_on(
                event,
                assigned,
                self.session_state.variables.replication_role(),
            )
            .filter(|it| (it.level, it.timing) == (TriggerLevel::Statement, timing))
        {
            if let Some(condition) = &it.condition
                && !self.holds(condition, &[]).await?
            {
                continue;
            }
            firings.push(self.firing(table, it, event, [Value::Null, Value::Null]));
        }
        Ok(firings)
    }

    pub(super) fn firing(
        &self,
        table: &Rc<Table>,
        trigger: &Trigger,
        event: TriggerEvent,
        rows: [Value; 2],
    ) -> Firing {
        let transition_tables = self
            .transition_tables(table.oid, event)
            .filter(|_| trigger.transition_tables != [None, None]);
        Firing {
            table: table.clone(),
            trigger: trigger.oid,
            event,
            rows,
            transition_tables,
        }
    }

    pub(super) fn transition_tables(
        &self,
        table: Oid,
        event: TriggerEvent,
    ) -> Option<Rc<TransitionTables>> {
        let queue = &mut self.run.triggers.borrow_mut();
        Some(queue.event(table, event)?.transition_tables.clone())
    }

    /// The transition tables of an event. That of a partition opens with its first row, and fires nothing.
    pub(super) fn open_event(&self, table: Oid, event: TriggerEvent) -> Rc<TransitionTables> {
        self.transition_tables(table, event).unwrap_or_else(|| {
            let transition_tables = Rc::<TransitionTables>::default();
            self.run.triggers.borrow_mut().open.push(OpenEvent {
                table,
                event,
                transition_tables: transition_tables.clone(),
                endings: BTreeMap::new(),
            });
            transition_tables
        })
    }

    /// Fires the BEFORE STATEMENT triggers of an event, unless the statement has done so already.
    pub(super) async fn begin_event(
        &self,
        table: &Rc<Table>,
        event: TriggerEvent,
        assigned: &[usize],
    ) -> Result<(), Failure> {
        if self.transition_tables(table.oid, event).is_some() {
            return Ok(());
        }
        self.open_event(table.oid, event);
        for firing in self
            .statement_firings(table, (event, assigned), TriggerTiming::Before)
            .await?
        {
            self.fire(&firing).await?;
        }
        Ok(())
    }

    /// Puts the AFTER STATEMENT triggers of an event last in the queue.
    pub(super) async fn end_event(
        &self,
        table: &Rc<Table>,
        event: TriggerEvent,
        assigned: &[usize],
    ) -> Result<(), Failure> {
        for firing in self
            .statement_firings(table, (event, assigned), TriggerTiming::After)
            .await?
        {
            self.run.triggers.borrow_mut().push_ending(firing);
        }
        Ok(())
    }

    pub(super) async fn fire_later(&self, firing: Firing) -> Result<(), SqlError> {
        let pushed = {
            let queue = &mut *self.run.triggers.borrow_mut();
            queue.last_place += 1;
            if precedes_foreign_keys(firing.definition()) {
                queue.last_early = Some(queue.last_place);
            }
            if firing.transition_tables.is_some() {
                self.retain(size_of::<Firing>())?;
                let rows = [Value::Null, Value::Null];
                queue.waiting.insert(
                    queue.last_place,
                    Firing {
                        rows,
                        ..firing.clone()
                    },
                );
            }
            (queue.for_rows.get_or_insert_default()).push(self, (queue.last_place, firing))
        };
        pushed.await
    }

    /// For the end of the statement. As in PostgreSQL, what is deferred is set aside before any fires.
    pub(super) async fn fire_waiting(&self) -> Result<(), Failure> {
        let mut for_statements = std::mem::take(&mut self.run.triggers.borrow_mut().waiting)
            .into_iter()
            .filter(|(_, it)| it.definition().level == TriggerLevel::Statement)
            .peekable();
        let for_rows = self.run.triggers.borrow_mut().for_rows.take();
        if let Some(for_rows) = for_rows {
            let mut for_rows = self.defer_firings(*for_rows).await?.into_reader();
            let (mut postponed, mut last) = (Postponed::default(), None);
            while let Some((place, firing)) = for_rows.next(self).await? {
                let is_next = for_statements.peek().is_none_or(|it| it.0 > place);
                if last.replace(firing.trigger) == Some(firing.trigger) && is_next {
                    Box::pin(self.fire_again(&firing, &mut postponed)).await?;
                    continue;
                }
                Box::pin(self.make_postponed(&mut postponed)).await?;
                while let Some((_, earlier)) = for_statements.next_if(|it| it.0 < place) {
                    self.fire(&earlier).await?;
                }
                self.fire(&firing).await?;
            }
            Box::pin(self.make_postponed(&mut postponed)).await?;
        }
        for (_, firing) in for_statements {
            self.fire(&firing).await?;
        }
        Ok(())
    }

    pub(super) fn transition_rows(&self, is_new: bool) -> ListReader<Value> {
        let tables = self.run.transition_tables.clone().unwrap_or_default();
        tables.0.borrow()[usize::from(is_new)].clone().into_reader()
    }
}

impl Executor {
    /// Runs a TRUNCATE between its triggers.
    pub(super) async fn truncate(
        &self,
        (definition, truncate): (&Definition, &Truncate),
        session_state: &SessionState,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let names = self.names(session_state, txn).await?;
        let emptied = emptied_by(truncate, &names);
        let mut tables = Vec::from_iter(emptied.iter().map(|it| it.table));
        tables.retain(|it| {
            it.triggers_on(TriggerEvent::Truncate, &[], names.replication_role)
                .next()
                .is_some()
        });
        if !tables.is_empty() {
            let run = Run::for_upkeep(PlanContext::new(&names.catalog), txn);
            let cx = Context::new(self, session_state, &run, txn);
            for it in emptied
                .iter()
                .filter(|it| it.reached != Reached::AsPartition)
            {
                cx.services().require(Privileges::TRUNCATE, it.table.oid)?;
            }
            for table in &tables {
                cx.begin_event(table, TriggerEvent::Truncate, &[]).await?;
            }
        }
        let tag = self.define(definition, session_state, txn, sink).await?;
        // A definition goes by the latest catalog, which may have a trigger that the snapshot lacked.
        let fired = |table: &Table| {
            Vec::from_iter(
                table
                    .triggers_on(TriggerEvent::Truncate, &[], names.replication_role)
                    .map(|it| it.oid),
            )
        };
        let latest = self.names(session_state, txn).await?;
        let emptied = emptied_by(truncate, &latest);
        if !emptied
            .iter()
            .flat_map(|it| fired(it.table))
            .eq(tables.iter().flat_map(|it| fired(it)))
        {
            return Err(Failure::concurrent_definition(
                emptied.first().map(|it| it.table),
            ));
        }
        // A new run, since the tables have new storage and the snapshot may have moved.
        let run = Run::for_upkeep(PlanContext::new(&latest.catalog), txn);
        let cx = Context::new(self, session_state, &run, txn);
        for table in emptied.iter().map(|it| it.table) {
            cx.end_event(table, TriggerEvent::Truncate, &[]).await?;
        }
        cx.fire_waiting().await.map(|()| tag)
    }
}

/// A name that means no table is left for the definition to refuse.
fn emptied_by<'n>(truncate: &Truncate, names: &'n catalog::Namespace) -> Vec<Emptied<'n>> {
    let named = truncate.tables.iter().filter_map(|it| {
        match names.relation(it.schema.as_deref(), &it.name)? {
            Relation::Table(table) => Some(table),
            _ => None,
        }
    });
    (names.catalog).emptied_by(named, truncate.behavior == Behavior::Cascade)
}
