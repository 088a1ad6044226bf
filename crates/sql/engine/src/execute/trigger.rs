//! Fires triggers. Those that fire AFTER wait in a queue for the end of their statement, or of its
//! transaction if they are deferred. The actions of foreign keys add to their statement's queue.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{
    Catalog, Oid, Privileges, Relation, Table, Trigger, TriggerEvent, TriggerLevel, TriggerTiming,
};
use coordinator::Transaction;
use parser::ast::definition::{Behavior, Definition, Truncate};
use parser::ast::plpgsql::TRIGGER_VARIABLES;
use planner::PlanContext;
use types::{Array, SqlError, Type, Value};

use super::{Context, Executor, Parameters, Run};
use crate::{CommandTag, Failure, RowSink, SessionState};

/// As [`types::Rows`], for one thread.
pub(super) type Rows = Box<dyn Iterator<Item = Result<Vec<Value>, SqlError>>>;

/// One occasion for one trigger.
#[derive(Clone)]
pub struct Firing {
    pub table: Rc<Table>,
    pub trigger: Oid,
    pub event: TriggerEvent,
    /// The old row and the new, as records. Each is null if there is none.
    pub rows: [Value; 2],
    pub transition_tables: Option<Rc<TransitionTables>>,
}

/// The old rows and the new of all that one statement has done to one table by one kind of event.
#[derive(Default)]
pub struct TransitionTables(RefCell<[Vec<Value>; 2]>);

/// What one statement has fired, and has yet to.
#[derive(Default)]
pub struct TriggerQueue {
    /// The events that have begun, and whose BEFORE STATEMENT triggers have therefore fired.
    begun: Vec<(Oid, TriggerEvent, Rc<TransitionTables>)>,
    waiting: Vec<Firing>,
}

impl TriggerQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl TransitionTables {
    pub fn add(&self, rows: &[Value; 2]) {
        for (table, row) in self.0.borrow_mut().iter_mut().zip(rows) {
            table.extend(Some(row).filter(|it| !it.is_null()).cloned());
        }
    }
}

impl Firing {
    pub fn definition(&self) -> &Trigger {
        self.table
            .trigger(self.trigger)
            .expect("it is one of its table's")
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.rows.iter().map(Value::size_bytes).sum::<usize>()
    }

    /// The value and the type of each of [`TRIGGER_VARIABLES`].
    pub fn variables(
        &self,
        catalog: &Catalog,
    ) -> Result<[(Value, Type); TRIGGER_VARIABLES.len()], SqlError> {
        let (table, trigger) = (&self.table, self.definition());
        let [old, new] = self
            .rows
            .clone()
            .map(|it| (it, Type::Composite(table.oid.of_row_type().0)));
        let (name, text) = (
            |it: &str| (it.into(), Type::Name),
            |it: &str| (it.into(), Type::Text),
        );
        let (texts, arguments) = (
            types::signature::array_of(Type::Text)?,
            Vec::from_iter(trigger.arguments.iter().map(|it| Value::from(&**it))),
        );
        let count = arguments.len();
        let from_zero = types::Dimension {
            lower: 0,
            length: count,
        };
        let arguments = (count > 0)
            .then(|| Array::new(texts, &[from_zero], arguments))
            .transpose()?;
        Ok([
            old,
            new,
            name(&trigger.name),
            text(trigger.timing.word()),
            text(trigger.level.word()),
            text(self.event.word()),
            (i64::from(table.oid.0).into(), Type::Oid),
            name(&table.name),
            name(&table.name),
            name(catalog.schema(table.schema).map_or("", |it| &it.name)),
            ((count as i64).into(), Type::Integer),
            (arguments.into(), texts),
        ])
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
            .triggers_on(event, assigned)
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
        let queue = self.run.triggers.borrow();
        queue
            .begun
            .iter()
            .find(|it| (it.0, it.1) == (table, event))
            .map(|it| it.2.clone())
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
        self.run
            .triggers
            .borrow_mut()
            .begun
            .push((table.oid, event, Rc::default()));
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
            let waiting = &mut self.run.triggers.borrow_mut().waiting;
            waiting.retain(|it| (it.trigger, it.event) != (firing.trigger, event));
            waiting.push(firing);
        }
        Ok(())
    }

    pub(super) fn fire_later(&self, firing: Firing) -> Result<(), SqlError> {
        self.retain(firing.size_bytes())?;
        self.run.triggers.borrow_mut().waiting.push(firing);
        Ok(())
    }

    /// For the end of the statement. As in PostgreSQL, what is deferred is set aside before any fires.
    pub(super) async fn fire_waiting(&self) -> Result<(), Failure> {
        let waiting = std::mem::take(&mut self.run.triggers.borrow_mut().waiting);
        for firing in self.defer_firings(waiting)? {
            self.fire(&firing).await?;
        }
        Ok(())
    }

    pub(super) fn transition_rows(&self, is_new: bool) -> Rows {
        let tables = self.run.transition_tables.clone().unwrap_or_default();
        Box::new((0..).map_while(move |place: usize| {
            Some(Ok(vec![
                tables.0.borrow()[usize::from(is_new)].get(place)?.clone(),
            ]))
        }))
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
        let mut tables = emptied_by(truncate, &names);
        tables.retain(|it| it.triggers_on(TriggerEvent::Truncate, &[]).next().is_some());
        let run = Run::new(
            &PlanContext::new(&names.catalog).into(),
            &Parameters::default(),
            txn,
        );
        for table in &tables {
            let cx = Context::new(self, session_state, &run, txn);
            cx.services().require(Privileges::TRUNCATE, table.oid)?;
            cx.begin_event(table, TriggerEvent::Truncate, &[]).await?;
        }
        let tag = self.define(definition, session_state, txn, sink).await?;
        // A definition goes by the latest catalog, which may have a trigger that the snapshot lacked.
        let fired = |table: &Table| {
            Vec::from_iter(
                table
                    .triggers_on(TriggerEvent::Truncate, &[])
                    .map(|it| it.oid),
            )
        };
        let emptied = emptied_by(truncate, &self.names(session_state, txn).await?);
        if !emptied
            .iter()
            .flat_map(|it| fired(it))
            .eq(tables.iter().flat_map(|it| fired(it)))
        {
            return Err(Failure::concurrent_definition(emptied.first()));
        }
        let cx = Context::new(self, session_state, &run, txn);
        for table in &tables {
            cx.end_event(table, TriggerEvent::Truncate, &[]).await?;
        }
        cx.fire_waiting().await.map(|()| tag)
    }
}

/// A name that means no table is left for the definition to refuse.
fn emptied_by(truncate: &Truncate, names: &catalog::Namespace) -> Vec<Rc<Table>> {
    let named = truncate.tables.iter().filter_map(|it| {
        match names.relation(it.schema.as_deref(), &it.name)? {
            Relation::Table(table) => Some(table),
            _ => None,
        }
    });
    let (mut ahead, mut tables) = (
        std::collections::VecDeque::from_iter(named),
        Vec::<Rc<Table>>::new(),
    );
    while let Some(table) = ahead.pop_front() {
        if tables.iter().all(|it| it.oid != table.oid) {
            tables.push(table.clone());
            ahead.extend(
                names
                    .catalog
                    .referrers(table.oid)
                    .map(|it| it.0)
                    .filter(|_| truncate.behavior == Behavior::Cascade),
            );
        }
    }
    tables
}
