//! Runs functions, procedures and aggregates, at the coordinator, inside the statement that calls them.
//!
//! ```text
//! statement ── Context::call ──> Nest::invoke ──> a body in PL/pgSQL or SQL
//!                                                   └─ Nest::run ──> Runner::run ──> statement ── ...
//! ```
//!
//! A [`Nest`] borrows the caller's transaction whole, so nothing else of that statement runs meanwhile.
//! As in PostgreSQL, each statement of a volatile routine begins as if its client had sent it: it
//! sees all earlier writes, and its isolation level decides its snapshot. Those of any other routine
//! read just what the calling statement does, and cannot write.

mod blind;
mod cache;
mod calls;
mod client_cursors;
pub(super) mod confined;
mod convert;
mod create_as;
mod dispatch;
mod expression;
mod loop_rows;
mod open_cursor;
mod outcome;
mod owners_rights;
mod planning;
mod plpgsql;
mod postponed;
mod procedure;
mod rows;
mod settings;
mod source;
mod sql;
mod statement;
mod template;
mod unstarted;

use std::rc::Rc;

use binder::ValueType;
use catalog::{Catalog, Oid, Privileges, Routine, RoutineKind};
use coordinator::{OwnReader, Transaction, Txn};
use futures_lite::FutureExt as _;
use types::{Collation, RoutineCall, SqlError, SqlState, Type, Value};

pub use self::cache::Routines;
use self::cache::{Code, Compiled};
pub use self::calls::{Calls, SavedCalls};
pub use self::client_cursors::{ClientCursor, Loan, LogPlace};
pub use self::open_cursor::Remainder;
use self::outcome::Outcome;
pub use self::postponed::Postponed;
pub use self::rows::{Collector, Rows};
pub use self::unstarted::Unstarted;
use super::firing::Firing;
use super::{Context, Executor, Row, Run};
use crate::effects::Effect;
use crate::{Failure, SessionState};

type Running<'a, T> = std::pin::Pin<Box<dyn Future<Output = Result<T, Failure>> + 'a>>;

/// Where the statements of one routine run.
struct Nest<'a> {
    executor: &'a Executor,
    session_state: &'a SessionState,
    txn: &'a mut dyn Txn,
    /// The statement that has called it, unless that is a CALL or a DO.
    caller: Option<&'a Run>,
    /// Present unless it is volatile: the caller's reader, which a speculation lacks, and its catalog.
    sight: Option<(Option<OwnReader>, Rc<Catalog>)>,
    firing: Option<&'a Firing>,
    may_commit: bool,
    /// Whether it or a caller is in a FOR over a write, whose later rows a COMMIT would store too soon.
    is_looping_over_a_write: bool,
    /// True if the query of a [FOR loop](loop_rows) has just failed on some row, and has had no effect.
    has_failed_reading_ahead: bool,
    /// As in [`RoutineCall`].
    collation: Option<Collation>,
    /// Who must be allowed to call the routines in its statements, if not the current role.
    sponsor: Option<Oid>,
    /// The cursor that it has opened, if it has evaluated only pure expressions since.
    just_opened: Option<String>,
    /// Present if its statements must [follow their templates](template).
    templating: Option<&'a template::Templating>,
    postponed: Postponed,
    /// True if it is one of many firings of a trigger, and may leave writes postponed for the next to add to.
    is_one_of_many: bool,
}

/// What a statement lends its transaction to.
enum Entry<'a> {
    Call(Invocation, Option<&'a Firing>),
    /// The writes that the last firings of a trigger have put off.
    Postponed,
}

/// A value, and the type of the place where it is kept.
#[derive(Clone)]
struct Variable {
    value: Value,
    /// If present, this stands in for the value until a blind commit.
    late: Option<Box<crate::execute::write::Field>>,
    ty: ValueType,
    /// That in which it was given its value, if that may hold rows. A row has its fields by place.
    catalog: Option<Rc<Catalog>>,
}

/// One call of a routine, with every polymorphic type settled.
struct Invocation {
    routine: Rc<Routine>,
    /// That in which it was found.
    catalog: Rc<Catalog>,
    /// One for each input.
    arguments: Row,
    /// One for each parameter.
    types: Vec<ValueType>,
    /// For each input of an aggregate, the domain that its values are of before they are converted.
    input_domains: Box<[Option<types::Modifier>]>,
    returns: ValueType,
    /// The fields of its result, if that is a row and they are known.
    fields: Option<Vec<(String, ValueType)>>,
    /// Whether its caller can wait for a blind commit to learn the result.
    may_return_late: bool,
    demand: Demand,
    /// The last query of its body, if it has returned a set before working out the rows.
    unread: Option<Box<Outcome>>,
    collation: Option<Collation>,
}

/// How much of a set its caller takes. In a select list, a SQL function works out no more than that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    /// All of it before any row is used, as in FROM.
    Whole,
    AtMost(usize),
    /// The caller may stop at any row.
    Unknown,
}

/// A call in a select list, whose rows are worked out only as they are asked for.
pub struct Paused(Invocation);

impl Variable {
    /// A `record` has whatever fields its value has.
    fn new(value: Value, ty: impl Into<ValueType>) -> Self {
        let mut ty = ty.into();
        if let (Value::Record(record), Type::Record) = (&value, ty.ty) {
            ty.fields = Some(record.fields().clone());
        }
        Self {
            value,
            late: None,
            ty,
            catalog: None,
        }
    }

    fn depends_on_catalog(&self) -> bool {
        Catalog::may_reshape(self.ty.ty) && !self.value.is_null()
    }

    /// Its array, if nothing else has that, and if changing an element calls for no check of the whole.
    fn own_array(&mut self) -> Option<&mut types::Array> {
        let is_plain = self.late.is_none()
            && !self.depends_on_catalog()
            && self.ty.modifier.is_none_or(|it| it.as_domain().is_none());
        match &mut self.value {
            Value::Array(array) if is_plain => std::sync::Arc::get_mut(array),
            _ => None,
        }
    }

    /// Its value, for a statement that was planned in `catalog`.
    fn value_in(&self, catalog: &Rc<Catalog>) -> Result<Value, SqlError> {
        match &self.catalog {
            Some(then) => catalog.reshape(&self.value, self.ty.ty, then),
            None => Ok(self.value.clone()),
        }
    }
}

impl Invocation {
    /// For the variables that hold what its caller has given it.
    fn note_catalog(&self, variables: &mut [Variable]) {
        for variable in variables.iter_mut().filter(|it| it.depends_on_catalog()) {
            variable.catalog = Some(self.catalog.clone());
        }
    }

    fn may_return_late_as(&self, ty: Type) -> bool {
        self.may_return_late && self.returns == ty.into() && !self.returns.is_row()
    }

    /// `operands` are those of a [`RoutineCall`].
    fn new(
        (oid, collation): (Oid, Option<Collation>),
        mut operands: Row,
        catalog: &Rc<Catalog>,
    ) -> Result<Self, SqlError> {
        let missing = || {
            let message = format!("function {oid} does not exist");
            SqlError::new(SqlState::UNDEFINED_FUNCTION, message)
        };
        let routine = catalog.routine(oid).ok_or_else(missing)?.clone();
        let count = match routine.kind {
            RoutineKind::Aggregate => 1,
            _ => routine.inputs().count(),
        };
        let templates = operands.split_off(count);
        let mut templates = binder::read_templates(&templates);
        let given = routine.is_polymorphic().then(|| templates.next()).flatten();
        let given = Vec::from_iter(given.into_iter().flatten().map(|it| it.1));
        let settle = |ty| binder::settle(ty, &routine, &given);
        let inputs = (routine.kind == RoutineKind::Aggregate).then(|| templates.next());
        let input_domains = inputs.into_iter().flatten().flatten();
        let input_domains = input_domains.map(|it| it.1.modifier).collect();
        let types = routine
            .parameters
            .iter()
            .map(|it| settle(it.ty))
            .collect::<Result<Vec<_>, _>>()?;
        let returns = settle(routine.returns)?;
        let outputs = (routine.parameters.iter().zip(&types)).filter(|it| it.0.mode.is_output());
        let fields = match templates.next() {
            Some(defined) => Some(defined),
            None if routine.returns_outputs() => Some(
                routine
                    .output_names()
                    .zip(outputs.map(|it| it.1.clone()))
                    .collect(),
            ),
            None => binder::fields_of(catalog, returns.ty),
        };
        Ok(Self {
            routine,
            catalog: catalog.clone(),
            arguments: operands,
            types,
            input_domains,
            returns,
            fields,
            may_return_late: false,
            demand: Demand::Whole,
            unread: None,
            collation,
        })
    }
}

impl Context<'_> {
    /// The result of each of `calls` of a routine that returns no set.
    pub(super) async fn call_for_each(
        &self,
        call: RoutineCall,
        calls: Vec<Row>,
    ) -> Result<Vec<Value>, Failure> {
        let mut results = Vec::with_capacity(calls.len());
        for operands in calls {
            results.push(
                self.enter(self.invocation(call, operands)?, None)
                    .await?
                    .into_value(),
            );
        }
        Ok(results)
    }

    /// A row of one value for each that the routine returns, unless it [pauses](Rows::take_rest).
    pub(super) async fn call_for_set(
        &self,
        call: RoutineCall,
        operands: Row,
        demand: Demand,
    ) -> Result<Rows, Failure> {
        let invocation = Invocation {
            demand,
            ..self.invocation(call, operands)?
        };
        self.enter(invocation, None).await
    }

    /// The next row, if there is one.
    pub(super) async fn resume(&self, paused: Paused) -> Result<Rows, Failure> {
        self.enter(paused.0, None).await
    }

    fn invocation(&self, call: RoutineCall, operands: Row) -> Result<Invocation, SqlError> {
        (self.run.fetcher).note(types::Service::Routine(call), &self.session_state.variables);
        // A default or a check may have made the call, of which the statement's permit says nothing.
        let mut services = self.services();
        services.definer = services.definer.or(self.run.opener);
        services.require(Privileges::EXECUTE, Oid(call.oid))?;
        Invocation::new((Oid(call.oid), call.collation), operands, &self.run.catalog)
    }

    /// What a trigger's function returns.
    pub(super) async fn call_trigger(
        &self,
        function: Oid,
        firing: &Firing,
    ) -> Result<Value, Failure> {
        let invocation = Invocation::new((function, None), Row::new(), &self.run.catalog)?;
        Ok(self.enter(invocation, Some(firing)).await?.into_value())
    }

    /// Fires an AFTER trigger for one more of many rows. `postponed` has the writes that its earlier
    /// firings have put off, and must be given to [`Self::make_postponed`] after the last.
    pub(super) async fn fire_again(
        &self,
        firing: &Firing,
        postponed: &mut Postponed,
    ) -> Result<(), Failure> {
        let function = firing.definition().function;
        let invocation = Invocation::new((function, None), Row::new(), &self.run.catalog)?;
        let (routine, traits) = (&invocation.routine, &invocation.routine.traits);
        // A write is made with the role and the settings of its own call.
        let is_plain =
            traits.settings.is_empty() && routine.lender().is_none() && self.run.definer.is_none();
        let work = Entry::Call(invocation, Some(firing));
        self.enter_with(work, is_plain.then_some(postponed))
            .await
            .map(drop)
    }

    pub(super) async fn make_postponed(&self, postponed: &mut Postponed) -> Result<(), Failure> {
        match postponed.is_empty() {
            true => Ok(()),
            false => self
                .enter_with(Entry::Postponed, Some(postponed))
                .await
                .map(drop),
        }
    }

    pub(super) async fn call_event_trigger(&self, function: Oid) -> Result<(), Failure> {
        let invocation = Invocation::new((function, None), Row::new(), &self.run.catalog)?;
        self.enter(invocation, None).await.map(drop)
    }

    fn enter<'f>(
        &'f self,
        invocation: Invocation,
        firing: Option<&'f Firing>,
    ) -> impl Future<Output = Result<Rows, Failure>> {
        self.enter_with(Entry::Call(invocation, firing), None)
    }

    async fn enter_with(
        &self,
        entry: Entry<'_>,
        mut postponed: Option<&mut Postponed>,
    ) -> Result<Rows, Failure> {
        let (is_volatile, firing) = match &entry {
            Entry::Call(invocation, firing) => (invocation.routine.is_volatile(), *firing),
            Entry::Postponed => (true, None),
        };
        let is_volatile = is_volatile && !self.session_state.calls.are_confined();
        if is_volatile {
            self.session_state.effects.note(Effect::CalledVolatile);
        }
        let mut txn = self.txn().await;
        (self.run.calling_role).set(Some(self.session_state.variables.actor().current));
        let suspended = txn.as_live_mut().map(Transaction::suspend_statement);
        let mut nest = Nest {
            executor: self.executor,
            session_state: self.session_state,
            txn: &mut **txn,
            caller: Some(self.run),
            sight: (!is_volatile).then(|| self.lend_snapshot()),
            firing,
            may_commit: false,
            is_looping_over_a_write: false,
            has_failed_reading_ahead: false,
            collation: None,
            sponsor: None,
            just_opened: None,
            templating: None,
            is_one_of_many: postponed.is_some(),
            postponed: postponed
                .as_deref_mut()
                .map(std::mem::take)
                .unwrap_or_default(),
        };
        let locks_before = self.session_state.calls.explicit_locks();
        let definitions_before = self.session_state.calls.definitions.count();
        let mut outcome = match entry {
            Entry::Call(invocation, _) => nest.invoke(invocation).await,
            Entry::Postponed => {
                (nest.settle_postponed().await).map_or_else(|| Ok(Rows::default()), Err)
            }
        };
        if is_volatile && let Err(failure) = outcome {
            outcome = Err(Box::pin(nest.earliest_failure(failure)).await);
        }
        if self.session_state.calls.definitions.count() != definitions_before && outcome.is_ok() {
            outcome = Box::pin(nest.show_definitions_to(self.run))
                .await
                .and(outcome);
        }
        if let Some(postponed) = postponed {
            *postponed = nest.postponed;
        }
        if let Some((txn, suspended)) = txn.as_live_mut().zip(suspended) {
            txn.resume_statement(suspended);
        }
        if firing.is_none() && self.session_state.calls.explicit_locks() > locks_before {
            self.fence_later_reads();
        }
        outcome
    }
}

impl Nest<'_> {
    /// For a routine that has run a definition. A caller that writes must keep its foreign keys as they now are.
    async fn show_definitions_to(&self, caller: &Run) -> Result<(), Failure> {
        if !caller.plan_context.targets.is_empty() {
            let names = self.executor.names(self.session_state, self.txn).await?;
            caller.redefined.replace(Some(names.catalog));
        }
        Ok(())
    }

    /// The error of one of the caller's rows that have not been sent yet, since those came before `failure`.
    async fn earliest_failure(&mut self, failure: Failure) -> Failure {
        let is_usable = (self.txn.as_live()).is_some_and(|it| it.check_settled().is_ok());
        match failure.is_of_data() && is_usable {
            true => self.catch_up().await.err().unwrap_or(failure),
            false => failure,
        }
    }

    fn invoke(&mut self, invocation: Invocation) -> Running<'_, Rows> {
        async move {
            let (routine, variables) = (invocation.routine.clone(), &self.session_state.variables);
            if routine.traits.is_strict && invocation.arguments.iter().any(Value::is_null) {
                return Ok(Rows::default());
            }
            self.collation = invocation.collation;
            let frame = self.session_state.calls.enter(self.caller, self.firing)?;
            // Whoever fires a trigger of any kind needs no right to its function.
            if !routine.returns.is_trigger() {
                let (actor, other) = (
                    variables.actor(),
                    self.caller.and_then(|it| it.definer.or(it.opener)),
                );
                let actor = other.map_or(actor, |it| actor.acting_as(it));
                frame.note_execution(actor, &routine);
                // A speculation commits only in its own epoch.
                if self.txn.as_live().is_some() {
                    let right = (Privileges::EXECUTE, routine.oid);
                    (self.session_state).note_use(actor, right, &invocation.catalog);
                }
            }
            // A definition or a stored expression may call it with no plan that names it.
            if routine.oid.is_temporary() {
                (self.session_state).check_temporary_owners(&invocation.catalog)?;
            }
            if routine.lender().is_some()
                && let Some(txn) = self.txn.as_live()
            {
                let table = self.firing.map(|it| it.table.oid);
                let today = self.session_state.judge_or(&invocation.catalog);
                (self.session_state).take_owners_rights(&routine, table, &today, txn)?;
            }
            let compiled = self.compiled(&routine)?;
            let changes_owner = self.session_state.calls.are_confined()
                && routine.owner != variables.actor().current;
            // A foreign key's action runs with the rights of its table's owner, and so does what it calls.
            let definer = Some(routine.owner)
                .filter(|_| routine.traits.is_security_definer || changes_owner)
                .or(self.caller.and_then(|it| it.definer));
            let settings = &routine.traits.settings;
            if definer.is_none() && settings.is_empty() {
                return self.run_body(&compiled, invocation).await;
            }
            let today = self.session_state.judge_or(&invocation.catalog);
            let role = definer.map(|it| {
                today
                    .cluster()
                    .role(it)
                    .ok_or_else(|| Failure::redefined_as(routine.kind.word(), &routine.name))
            });
            let setter = today.rights(definer.unwrap_or(variables.actor().current));
            for (name, _) in settings {
                catalog::Setting::check_setter(name, setter.is_superuser())?;
            }
            let inside = variables.enter_routine(role.transpose()?.map(|it| &**it), settings)?;
            self.may_commit = false;
            let rows = self.run_body(&compiled, invocation).await?;
            inside.leave()?;
            self.txn.set_lock_timeout(variables.timeouts().lock);
            Ok(rows)
        }
        .boxed_local()
    }

    fn compiled(&self, routine: &Rc<Routine>) -> Result<Rc<Compiled>, Failure> {
        let Executor {
            routines, memory, ..
        } = self.executor;
        if let Some(compiled) = routines.known(routine, self.txn.catalog_epoch(), memory) {
            return Ok(compiled);
        }
        self.refuse_if_templating()?;
        Ok(routines.compile(routine, memory)?)
    }

    async fn run_body(
        &mut self,
        compiled: &Compiled,
        invocation: Invocation,
    ) -> Result<Rows, Failure> {
        match &compiled.code {
            Code::PlPgSql(program) => {
                plpgsql::run(self, program, &compiled.sites, Some(invocation)).await
            }
            Code::Sql(statements) => {
                Box::pin(self.run_sql_body(statements, &compiled.sites, invocation)).await
            }
            Code::Aggregate => Box::pin(self.fold(&compiled.sites, invocation)).await,
        }
    }
}

/// Adds a line to what an error says was being done.
pub(super) fn in_context(mut failure: Failure, line: String) -> Failure {
    let context = match failure.error.context.take() {
        Some(inner) => format!("{inner}\n{line}"),
        None => line,
    };
    // It would be taken for a place in the client's own statement.
    failure.error.position = None;
    Failure {
        error: failure.error.with_context(context),
        ..failure
    }
}
