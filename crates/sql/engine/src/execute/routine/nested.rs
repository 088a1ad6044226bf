//! Plans and runs one statement of a routine.

use std::rc::{Rc, Weak};

use binder::algebra::Relation;
use binder::{BoundStatement, Description, Environment, Work};
use catalog::{Catalog, Namespace};
use coordinator::{Isolation, Transaction};
use parser::ast::{SessionStatement, SetScope, Statement};
use planner::{Node, Root};
use types::{Expr, Operation, SqlError, SqlState, Type, Value};

use super::blind::Needed;
use super::cache::{Planned, Site};
use super::rows::Collector;
use super::{Nest, Rows, Variable};
use crate::execute::write::Shift;
use crate::execute::{
    Context, Parameters, Permitted, Row, Run, Services, Stream, may_meet_stale_rows,
};
use crate::{CommandTag, Failure, ResultColumn, RowSink, variables};

/// A statement, and all that it takes to plan it.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    /// `None` for a query that nobody has written.
    pub statement: Option<&'a Statement>,
    pub site: &'a Site,
    pub variables: &'a [Variable],
    /// Is given `statement`, or another to be bound in its place.
    pub bind: &'a Binder<'a>,
    /// A query stops once it has given this many rows.
    pub wanted: usize,
    pub needed: Needed,
}

type Binder<'a> = dyn Fn(Option<&Statement>, &Namespace) -> Result<BoundStatement, SqlError> + 'a;

pub(super) struct Outcome {
    pub description: Rc<Description>,
    pub rows: Rows,
    pub tag: CommandTag,
    /// The rest of a cursor's query.
    pub unread: Option<Box<crate::execute::Reading>>,
}

impl Outcome {
    /// That of no statement at all.
    pub fn nothing() -> Self {
        let description = Description {
            parameters: Vec::new(),
            interval_fields: Default::default(),
            columns: None,
            time_literals: binder::TimeLiterals::Absolute,
            preparation: None,
            is_beside_a_migration: false,
            field_modifiers: None,
        };
        Self::described_by(&description.into())
    }

    /// That of a statement which has yet to give any rows.
    pub fn described_by(description: &Rc<Description>) -> Self {
        Self {
            description: description.clone(),
            rows: Rows::default(),
            tag: CommandTag::Plain(""),
            unread: None,
        }
    }

    /// `None` if the statement returns no rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.description.columns.as_deref()
    }

    /// How many rows it has read or written, unless it does neither.
    pub fn count(&self) -> Option<u64> {
        use CommandTag::*;
        match self.tag {
            Select(count) | Insert(count) | Update(count) | Delete(count) | Merge(count) => {
                Some(count)
            }
            Copy(_) | Fetch(_) | Move(_) | Plain(_) => None,
        }
    }
}

/// That of a statement which calls these values `$1`, `$2` and so on.
pub(super) fn numbered(variables: &[Variable]) -> Environment {
    Environment {
        types: variables.iter().map(|it| it.ty.clone()).collect(),
        numbered: variables.len(),
        ..Environment::default()
    }
}

fn simple_outputs(bound: &BoundStatement) -> Option<Vec<Expr>> {
    let is_unit = |it: &Relation| matches!(it, Relation::Values(rows) if rows.len() == 1 && rows[0].is_empty());
    let is_alone = bound.nested.subqueries.is_empty()
        && bound.nested.common_tables.is_empty()
        && !bound.is_explained;
    match &bound.work {
        Work::Select(Relation::Project { input, outputs }) if is_alone && is_unit(input) => {
            Some(outputs.clone())
        }
        _ => None,
    }
}

/// Those of a query that needs nothing but its variables.
fn pure_outputs(planned: &Planned) -> Option<&[Expr]> {
    let is_inert = !planned.touches_data && planned.plan.permit.needs().uses.is_empty();
    (planned.simple.as_deref()).filter(|it| is_inert && it.iter().all(Expr::is_pure))
}

impl<'a> Nest<'a> {
    pub(super) async fn catalog(&self) -> Result<Rc<Catalog>, Failure> {
        if let Some((_, catalog)) = &self.sight {
            return Ok(catalog.clone());
        }
        let draft = self.session_state.draft.borrow().clone();
        self.executor
            .catalogs
            .visible(self.session_state.database_oid, &draft, self.txn)
            .await
    }

    async fn plan(&self, source: Source<'_>) -> Result<Rc<Planned>, Failure> {
        let (catalog, outlook) = (self.catalog().await?, self.session_state.outlook());
        let trigger = self
            .firing
            .filter(|it| it.transition_tables.is_some())
            .map(|it| it.trigger);
        let suits = |it: &Planned| {
            it.outlook == outlook
                && (it.trigger, it.collation) == (trigger, self.collation)
                && it
                    .variables
                    .iter()
                    .all(|(slot, ty)| source.variables[*slot].ty == *ty)
        };
        if let Some(planned) = source.site.find(&catalog, suits) {
            return Ok(planned);
        }
        let (planned, bytes) = base::effort::memory::growth_of(|| {
            let bound = (source.bind)(
                source.statement,
                &self.session_state.names_in(catalog.clone()),
            )?;
            let found = bound.permit.needs().resolved.keys().copied();
            self.executor
                .check_reach(found, &catalog, self.session_state)?;
            let variables = bound
                .variables
                .iter()
                .map(|it| (*it, source.variables[*it].ty.clone()))
                .collect();
            let simple = simple_outputs(&bound);
            let plan = planner::plan(bound, &catalog)?;
            let is_inert = simple.is_some()
                && !plan.plan_context.reentry.happens
                && !plan.plan_context.reads_definitions
                && !plan.plan_context.takes_explicit_locks;
            let touches_data = !is_inert || matches!(source.statement, Some(Statement::Call(_)));
            Ok::<_, SqlError>(Rc::new(Planned {
                plan: plan.into(),
                outlook,
                trigger,
                collation: self.collation,
                variables,
                simple,
                touches_data,
            }))
        });
        let (planned, mut charge) = (planned?, self.executor.memory.room_for_plans().charge());
        if charge.try_set(bytes).is_ok() {
            source.site.keep(&planned, charge);
        }
        Ok(planned)
    }

    /// For a statement that could not be bound. It may name what the last holder of a lock has made.
    async fn plan_past_locks(
        &mut self,
        failure: Failure,
        source: Source<'_>,
    ) -> Result<Rc<Planned>, Failure> {
        if self.sight.is_some()
            || self.txn.is_speculative()
            || failure.cause != crate::Cause::Refused
        {
            return Err(failure);
        }
        let (executor, epoch) = (self.executor, self.txn.catalog_epoch());
        self.catch_up().await?;
        self.session_state
            .advance_snapshot(executor, self.txn)
            .await?;
        if self.txn.catalog_epoch() == epoch {
            (self
                .session_state
                .excuse_by_fence(failure, &executor.catalogs, self.txn))
            .await?;
        }
        self.plan(source).await
    }

    pub(super) async fn run(&mut self, source: Source<'_>) -> Result<Outcome, Failure> {
        let planned = match self.plan(source).await {
            Ok(planned) => planned,
            Err(failure) => Box::pin(self.plan_past_locks(failure, source)).await?,
        };
        if planned
            .variables
            .iter()
            .any(|(slot, _)| source.variables[*slot].late.is_some())
            && let outcome = pass_on_late(&planned, source)
            && (outcome.is_some() || !base::planted!("use-a-late-value-early"))
        {
            return outcome.ok_or_else(Failure::needs_snapshot);
        }
        // Most of a routine's expressions need nothing but its variables.
        if let Some(outputs) = pure_outputs(&planned)
            && !matches!(source.needed, Needed::AtFetch | Needed::AfterStart)
        {
            let mut row = Row::new();
            let parameters = parameters(&planned, source)?;
            match Expr::evaluate_each(outputs, &Row::new(), &parameters, &mut row) {
                // The last holder of a lock may have added the label, which only a full run can tell.
                Err(error) if planned.plan.plan_context.labels.may_explain(&error) => {}
                Err(error) => return Err(error.into()),
                Ok(()) => {
                    return Ok(Outcome {
                        description: planned.plan.description.clone(),
                        rows: Rows::just(row),
                        tag: CommandTag::Select(1),
                        unread: None,
                    });
                }
            }
        }
        let mut outcome = Box::pin(self.begin_and_run(planned, source)).await;
        if let Err(failure) = &mut outcome {
            self.session_state.hide_unreadable(&mut failure.error);
        }
        outcome
    }

    /// The element, if `source` is a pure expression that adds one to the array in `slot`.
    pub(super) async fn appended(
        &self,
        source: Source<'_>,
        slot: usize,
    ) -> Result<Option<Value>, SqlError> {
        // A failure to plan is met again when it is run.
        if let Ok(planned) = self.plan(source).await
            && let Some([Expr::Apply(Operation::Function(function, ty), operands)]) =
                pure_outputs(&planned)
            && let [Expr::Parameter(array), element] = &operands[..]
            && function.appends_an_element()
            && planned.variables.get(*array).is_some_and(|it| it.0 == slot)
            && source.variables[slot].ty == (*ty).into()
            && (planned.variables.iter()).all(|it| source.variables[it.0].late.is_none())
        {
            return element
                .evaluate_alone(&parameters(&planned, source)?)
                .map(Some);
        }
        Ok(None)
    }

    async fn begin_and_run(
        &mut self,
        planned: Rc<Planned>,
        source: Source<'_>,
    ) -> Result<Outcome, Failure> {
        self.just_opened = None;
        self.refuse_if_out_of_place(&planned, source.statement)?;
        if self.session_state.calls.are_confined() {
            super::confined::check_plan(&planned.plan)?;
            let permitted = Permitted::confined(planned.plan.clone(), self.session_state)?;
            return self.run_once(&planned, &permitted, source).await;
        }
        if self.session_state.calls.set_transaction_new(false)
            && self.txn.savepoints() == 0
            && let Some(level) = source.statement.and_then(super::procedure::level_set_by)
        {
            return Box::pin(self.begin_at(level))
                .await
                .map(|()| Outcome::nothing());
        }
        let source = Source {
            wanted: (source.needed.bound_for(&planned.plan)).unwrap_or(source.wanted),
            needed: source.needed.for_plan(&planned.plan),
            ..source
        };
        self.check_blind(&planned.plan, source.needed)?;
        let (planned, permitted) = self.begin(planned, source).await?;
        if source.needed == Needed::AfterStart {
            return Ok(Outcome::described_by(&planned.plan.description));
        }
        if let Some(Statement::Definition(it)) = source.statement
            && let Some(outcome) = Box::pin(self.create_table_as(it, source)).await?
        {
            return Ok(outcome);
        }
        if self.txn.is_speculative()
            && let Some(outcome) =
                self.lock_unseen(&planned.plan, &parameters(&planned, source)?)?
        {
            return Ok(outcome);
        }
        match !self.txn.is_speculative()
            && self.txn.isolation() == Isolation::ReadCommitted
            && may_meet_stale_rows(&planned.plan)
        {
            true => Box::pin(self.run_with_restarts((planned, permitted), source)).await,
            false => self.run_once(&planned, &permitted, source).await,
        }
    }

    fn refuse_if_out_of_place(
        &self,
        planned: &Planned,
        statement: Option<&Statement>,
    ) -> Result<(), SqlError> {
        let stands_alone = match statement {
            Some(Statement::Definition(it)) => it.stands_alone(),
            Some(Statement::Vacuum(_)) => Some("VACUUM"),
            _ => None,
        };
        if let Some(name) = stands_alone {
            return Err(SqlError::new(
                SqlState::ACTIVE_SQL_TRANSACTION,
                format!("{name} cannot be executed from a function"),
            ));
        }
        let writes = statement.and_then(Statement::writes);
        let locks = (!planned.plan.plan_context.locked.is_empty()).then_some("SELECT FOR UPDATE");
        let is_utility = matches!(planned.plan.root, Root::Utility)
            || matches!(statement, Some(Statement::Call(_)));
        match writes.or(locks).or(is_utility.then_some("this statement")) {
            Some(name) if self.sight.is_some() => Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("{name} is not allowed in a non-volatile function"),
            )),
            _ => writes.map_or(Ok(()), |name| self.session_state.refuse_if_read_only(name)),
        }
    }

    /// Has the caller send the changes that it has made so far.
    pub(super) async fn catch_up(&mut self) -> Result<(), Failure> {
        let Some(run) = self.caller else {
            return Ok(());
        };
        let cx = Context::new(self.executor, self.session_state, run, self.txn);
        cx.send_parked().await.map_err(|mut failure| {
            let role = run.calling_role.get().expect("it has called this routine");
            self.session_state.hide_from(role, &mut failure.error);
            failure
        })
    }

    /// Gives the statement its snapshot, and returns a plan that may run there.
    pub(super) async fn begin(
        &mut self,
        mut planned: Rc<Planned>,
        source: Source<'_>,
    ) -> Result<(Rc<Planned>, Permitted), Failure> {
        let (executor, session_state) = (self.executor, self.session_state);
        if planned.touches_data || !planned.plan.plan_context.labels.enums.is_empty() {
            self.catch_up().await?;
            self.txn
                .set_lock_timeout(session_state.variables.timeouts().lock);
            if self.sight.is_none()
                && !self.txn.is_speculative()
                && !base::planted!("keep-the-callers-snapshot-in-a-routine")
            {
                let epoch = self.txn.catalog_epoch();
                session_state.advance_snapshot(executor, self.txn).await?;
                if self.txn.catalog_epoch() != epoch {
                    planned = self.plan(source).await?;
                }
            }
        }
        if let Some((_, catalog)) = &self.sight
            && !Rc::ptr_eq(
                catalog,
                &executor.names(session_state, self.txn).await?.catalog,
            )
        {
            // It reads as a cursor does, from a snapshot that its transaction has left behind.
            let permitted = executor
                .admit_earlier(planned.plan.clone(), session_state, self.txn)
                .await?;
            return Ok((planned, permitted));
        }
        loop {
            if let Some(permitted) = executor
                .admit_in_routine(
                    planned.plan.clone(),
                    self.sight.is_none(),
                    session_state,
                    self.txn,
                )
                .await?
            {
                return Ok((planned, permitted));
            }
            if self.sight.is_some() {
                return Err(Failure::concurrent_definition(None));
            }
            planned = self.plan(source).await?;
        }
    }

    pub(super) fn collector(&self) -> Collector<'a> {
        Collector {
            executor: self.executor,
            session_state: self.session_state,
            rows: Rows::default(),
        }
    }

    pub(super) async fn run_once(
        &mut self,
        planned: &Planned,
        plan: &Permitted,
        source: Source<'_>,
    ) -> Result<Outcome, Failure> {
        let (executor, session_state) = (self.executor, self.session_state);
        let (mut sink, parameters) = (self.collector(), parameters(planned, source)?);
        let tailored = match plan.tailor.is_some() && !self.txn.is_speculative() {
            true => Box::pin(plan.tailored(executor, &parameters, session_state)).await?,
            false => None,
        };
        let plan = tailored.as_ref().unwrap_or(plan);
        self.refuse_if_a_shift_shows(plan, source)?;
        let tag = match (&plan.root, source.statement) {
            (_, Some(Statement::Session(statement))) => {
                return self.run_session_statement(statement, planned);
            }
            (_, Some(Statement::Do(body))) => self.inner().run_block(body).await?,
            (_, Some(statement)) if let Some(feature) = unsupported(statement) => {
                return Err(SqlError::unsupported(feature).into());
            }
            (Root::Utility, Some(statement)) => {
                Box::pin(executor.utility(statement, session_state, self.txn, &mut sink)).await?
            }
            (Root::Explain(subject), Some(Statement::Explain(options))) => {
                Box::pin(executor.explain(
                    (plan, subject),
                    options,
                    (&parameters, session_state),
                    self.txn,
                    &mut sink,
                ))
                .await?
            }
            (Root::Query(query), _)
                if source.needed == Needed::AtFetch && !session_state.calls.are_confined() =>
            {
                return Box::pin(self.start_reading((plan, query), &parameters)).await;
            }
            (root, _) => {
                let run = self.run_of(plan, &parameters)(self.txn);
                Context::new(executor, session_state, &run, self.txn)
                    .run_up_to(source.wanted, root, &mut sink)
                    .await?
            }
        };
        if sink.rows.late.is_some() && source.needed == Needed::Now {
            return Err(Failure::needs_snapshot());
        }
        Ok(Outcome {
            description: plan.description.clone(),
            rows: sink.rows,
            tag,
            unread: None,
        })
    }

    /// Those that do not show in what its statements read.
    fn unseen_shifts(&self) -> Vec<Weak<Shift>> {
        let lender = self.caller.filter(|_| self.sight.is_some());
        lender.map(Run::unseen_shifts).unwrap_or_default()
    }

    fn refuse_if_a_shift_shows(
        &self,
        plan: &Permitted,
        source: Source<'_>,
    ) -> Result<(), SqlError> {
        for shift in self.session_state.watches.borrow().shifts() {
            // No plan tells what a utility reads, or what a cursor's stable routines will.
            let is_opaque = match source.statement {
                Some(Statement::Session(_) | Statement::Do(_)) => false,
                _ if matches!(plan.root, Root::Utility) => true,
                _ => source.needed == Needed::AtFetch && plan.plan_context.reentry.lends_snapshot,
            };
            let is_unseen = |it: &Weak<Shift>| it.as_ptr() == Rc::as_ptr(&shift);
            if (is_opaque || shift.shows_in(plan)) && !self.unseen_shifts().iter().any(is_unseen) {
                return Err(shift.fail());
            }
        }
        Ok(())
    }

    /// Makes the runs of one of its statements.
    fn run_of<'p>(
        &self,
        plan: &'p Permitted,
        parameters: &'p Parameters,
    ) -> impl Fn(&Transaction) -> Run + use<'a, 'p> {
        let (sight, firing) = (self.sight.as_ref().map(|it| it.0.clone()), self.firing);
        let (sponsor, shifts) = (self.sponsor, self.unseen_shifts());
        move |txn| {
            let mut run = Run::new(plan, parameters, txn);
            run.opener = sponsor;
            if let Some(reader) = &sight {
                (run.reader, run.callers_shifts) = (reader.clone(), shifts.clone());
            }
            run.transition_tables = firing.and_then(|it| it.transition_tables.clone());
            run
        }
    }

    async fn start_reading(
        &mut self,
        (plan, query): (&Permitted, &Node),
        parameters: &Parameters,
    ) -> Result<Outcome, Failure> {
        let new_run = self.run_of(plan, parameters);
        let reading =
            (self.executor).start_reading((plan, query), new_run, self.session_state, self.txn);
        let reading = Box::new(reading.await?);
        reading.date_now().await?;
        Ok(Outcome {
            description: plan.description.clone(),
            rows: Rows::default(),
            tag: CommandTag::Select(0),
            unread: Some(reading),
        })
    }

    fn run_session_statement(
        &self,
        statement: &SessionStatement,
        planned: &Planned,
    ) -> Result<Outcome, Failure> {
        let (mut description, mut rows) = (planned.plan.description.clone(), Rows::default());
        let services = Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &planned.plan.plan_context.catalog,
            definer: None,
            reader: None,
            catalog_reads: None,
        };
        let set = |name: &str, text: Option<String>, scope| {
            services
                .set_variable(&[name.into(), text.into(), (scope == SetScope::Local).into()])
                .map(drop)
        };
        match statement {
            SessionStatement::Set {
                name,
                values,
                scope,
            } => set(
                name,
                values.as_ref().map(|it| variables::join(name, it)),
                *scope,
            )?,
            SessionStatement::Reset(name) => set(name, None, SetScope::Session)?,
            SessionStatement::Show(name) => {
                rows = Rows::just(vec![self.session_state.variables.show(name)?.into()]);
                Rc::make_mut(&mut description).columns = Some(vec![ResultColumn::new(
                    variables::spelling(name)?,
                    Type::Text,
                )]);
            }
            SessionStatement::SetTransaction(modes)
                if let [parser::ast::TransactionMode::Isolation(level)] = modes[..] =>
            {
                set(
                    variables::ISOLATION.name,
                    Some(level.name().to_owned()),
                    SetScope::Session,
                )?;
            }
            _ => {
                return Err(SqlError::unsupported(
                    "this command about the session or its transaction, in a routine,",
                )
                .into());
            }
        }
        Ok(Outcome {
            description,
            rows,
            tag: CommandTag::Plain("SET"),
            unread: None,
        })
    }
}

fn unsupported(statement: &Statement) -> Option<&'static str> {
    use Statement::{CopyIn, CopyOut, Cursor, Declare, Execute, Prepare};
    match statement {
        CopyIn(_) | CopyOut(_) => Some("COPY to or from the client, in a routine,"),
        Cursor(_) | Declare(_) | Prepare(_) | Execute(_) => {
            Some("an SQL cursor or prepared statement, in a routine,")
        }
        _ => None,
    }
}

/// The outcome of a query that reads a late value, if it only hands that on to one who can wait.
fn pass_on_late(planned: &Planned, source: Source<'_>) -> Option<Outcome> {
    let (Some([Expr::Parameter(only)]), Needed::Later) = (planned.simple.as_deref(), source.needed)
    else {
        return None;
    };
    let late = source.variables[planned.variables[*only].0].late.clone()?;
    let mut rows = Rows::default();
    rows.late = Some(crate::LateRows::of_one(*late));
    Some(Outcome {
        description: planned.plan.description.clone(),
        rows,
        tag: CommandTag::Select(1),
        unread: None,
    })
}

fn parameters(planned: &Planned, source: Source<'_>) -> Result<Parameters, SqlError> {
    (planned.variables.iter())
        .map(|(slot, _)| source.variables[*slot].value_in(&planned.plan.plan_context.catalog))
        .collect()
}

impl Context<'_> {
    async fn run_up_to(
        &self,
        wanted: usize,
        root: &Root,
        sink: &mut Collector<'_>,
    ) -> Result<CommandTag, Failure> {
        let (Root::Query(query), ..usize::MAX) = (root, wanted) else {
            return self.run_to_end(root, sink).await;
        };
        let (mut stream, mut count) = (Stream::open(query, &self.run.parameters), 0);
        stream.will_stop_early(self, Some(wanted));
        let reading = async {
            while count < wanted
                && let Some(rows) = stream.take(self, wanted - count).await?
            {
                count += rows.len();
                sink.rows(rows).await?;
            }
            Ok(())
        };
        self.check_reads_after_locks(reading.await).await?;
        drop(stream);
        self.finish().await?;
        self.run.send_notices(sink);
        Ok(CommandTag::Select(count as u64))
    }
}
