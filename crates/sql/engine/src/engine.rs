//! The front door: prepare a statement, describe it, run it.

use std::cell::RefCell;
use std::rc::Rc;
use std::slice::from_ref;
use std::sync::Arc;

use base::effort::memory::growth_of;
use base::{Host, SharedCell, Timestamp};
use catalog_store::{Admission, Catalogs, Draft, Limits, Occupancy};
use coordinator::{CatalogEpoch, Coordinator, Transaction};
use types::time::Style;
use types::wire::Format;
use types::{Array, SqlError, SqlState, Type, Value, wire};

use crate::execute::{Executor, Permitted, Reading, Run};
use crate::lift::{Lifted, lift};
use crate::prepared::{StatementCache, kept_bytes, script};
use crate::{
    Cause, CommandTag, Description, Failure, Invocation, Loader, Memory, Origin, Prepared,
    ResultColumn, RowSink, SessionState, SimpleStatement,
};
use binder::Inference;
use catalog::{Gate, Namespace};
use parser::ast::Statement;
use parser::{Census, Wording, copied_bytes, parse};
use planner::{Plan, Root, plan};

/// A longer text is mostly data. It seldom comes twice, so it is not cached, and parsing it could
/// hold up every other connection, so that is done on another thread.
const MAX_SHORT_TEXT_BYTES: usize = 8 << 10;
/// A text of this length is parsed at once, however many costly statements have come with it.
const MAX_CHEAP_TEXT_BYTES: usize = 512;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The most rows that a statement reads by key, writes, or hands on after sorting, in one go.
    pub max_batch_rows: usize,
    /// The most that one statement may hold in memory.
    pub max_held_bytes: usize,
    /// The limit of the coordinator's [`Memory`], which holds all of those and more.
    pub max_all_held_bytes: usize,
    /// The most memory that one database's definitions may take, on each thread.
    pub max_catalog_bytes: usize,
    pub scratch: resources::spill::Quota,
    pub templates: crate::Templates,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_batch_rows: 4096,
            max_held_bytes: 1 << 30,
            max_all_held_bytes: 2 << 30,
            max_catalog_bytes: 1 << 30,
            scratch: resources::spill::Quota::new(32 << 30),
            templates: match cfg!(debug_assertions) {
                true => crate::Templates::Check,
                false => crate::Templates::Follow,
            },
        }
    }
}

/// Runs statements for all of one coordinator's connections.
#[derive(Clone)]
pub struct Engine {
    host: Host,
    executor: Rc<Executor>,
    statements: Rc<SharedCell<StatementCache>>,
}

/// A plan that may now be run, with the parameters as it takes them.
pub(crate) type Admitted = (Permitted, Arc<[Value]>);

impl Engine {
    pub fn new(
        host: &Host,
        coordinator: Coordinator,
        placement: placement::Client,
        memory: Memory,
        recorder: Rc<stats::Recorder>,
        settings: Settings,
    ) -> Self {
        let first_locale = match placement.map().predates_locales() {
            true => types::Locale::C,
            false => types::Locale::Utf8,
        };

        let statements = StatementCache::new(memory.clone());
        Self {
            host: host.clone(),
            executor: Rc::new_cyclic(|itself| Executor {
                catalogs: Catalogs::new(
                    host,
                    &coordinator,
                    &placement,
                    Limits {
                        batch_rows: settings.max_batch_rows,
                        max_catalog_bytes: settings.max_catalog_bytes,
                        memory: &memory,
                    },
                    first_locale,
                    Executor::interpreter(itself.clone()),
                ),
                spill: resources::spill::Resources::new(
                    host,
                    &memory,
                    &settings.scratch,
                    settings.max_held_bytes,
                ),
                statistics: crate::statistics::Statistics::new(host, &coordinator, &memory),
                host: host.clone(),
                memory,
                occupancy: Occupancy::new(host, &coordinator),
                coordinator,
                placement,
                recorder,
                mirrors: pg_catalog::Mirrors::default(),
                settings,
                last_row_key: Default::default(),
                routines: Default::default(),
            }),
            statements: Rc::new(statements.into()),
        }
    }

    /// The statements in `text`: none if it is empty. `declared` gives the types of the leading
    /// parameters, with `None` for any that is to be inferred.
    pub async fn prepare(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        self.await_turn_to_parse(text).await;
        if text.len() <= MAX_SHORT_TEXT_BYTES
            && let Some(script) = self.statements.borrow_mut().prepare(text, declared)
        {
            return script;
        }
        Box::pin(self.prepare_long(text.into(), declared)).await
    }

    /// The parser cannot pause, so in a crowd it gives way beforehand.
    async fn await_turn_to_parse(&self, text: &str) {
        if text.len() > MAX_CHEAP_TEXT_BYTES && self.host.is_crowded() {
            Box::pin(self.host.give_way()).await;
        }
    }

    /// The same, if they have been parsed lately.
    pub(crate) fn recall(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Option<Rc<[Rc<Prepared>]>> {
        self.statements.borrow().recall(text, declared)
    }

    async fn prepare_long(
        &self,
        text: Arc<str>,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        let (mut room, copy) = (self.memory().charge(), text.clone());
        room.try_set(text.len())?;
        let weigh = move || (Census::of(&copy), copied_bytes(&copy));
        let (census, copied_bytes) = self.host.compute(u64::MAX, weigh).await?;
        room.await_room(&self.host, census.parsing_bytes + copied_bytes)
            .await?;
        // The job shares the room, since the grammar runs on even if its caller has gone.
        let (room, copy) = (Arc::new(room), text.clone());
        let shared = room.clone();
        let read = move || parse(&copy).map(|it| (Wording::of_each(&copy, it.len()), it));
        let parsing = (self.host).compute(u64::MAX, move || (read(), shared.clone()));
        let (wordings, statements) = parsing.await?.0?;
        let bytes = kept_bytes(&text, census, &statements, declared);
        // What it keeps comes out of the room that it had, so it cannot lose that to another.
        let mut charge = self.memory().charge();
        charge.set(bytes.min(room.bytes()));
        drop(room);
        charge.try_set(bytes)?;
        Ok(script(
            statements,
            wordings,
            declared,
            Inference::FirstUse,
            charge,
        ))
    }

    pub fn recorder(&self) -> &Rc<stats::Recorder> {
        &self.executor.recorder
    }

    pub fn memory(&self) -> &Memory {
        &self.executor.memory
    }

    /// The statements of a simple query, with their literals lifted out if that can be done.
    pub async fn prepare_simple(&self, text: &str) -> Result<Rc<[SimpleStatement]>, SqlError> {
        self.await_turn_to_parse(text).await;
        if let Some(statements) = self.lifted(text, StatementCache::prepare_lifted) {
            return Ok(statements);
        }
        let script = self.prepare(text, &[]).await?;
        Ok(script.iter().map(SimpleStatement::plain).collect())
    }

    /// The same, if statements of their shapes have been parsed lately.
    pub(crate) fn recall_simple(&self, text: &str) -> Option<Rc<[SimpleStatement]>> {
        self.lifted(text, |cache, lifted| cache.recall_lifted(lifted))
    }

    fn lifted(
        &self,
        text: &str,
        prepare: impl Fn(&mut StatementCache, Lifted<'_>) -> Option<SimpleStatement>,
    ) -> Option<Rc<[SimpleStatement]>> {
        (text.len() <= MAX_SHORT_TEXT_BYTES).then_some(())?;
        // Lifting may pause, so the cache is borrowed only afterwards.
        let statements = lift(text)?.into_iter();
        let mut cache = self.statements.borrow_mut();
        statements.map(|it| prepare(&mut cache, it)).collect()
    }

    /// The role called `name`, with every change that was acknowledged before this call.
    pub async fn role_named(&self, name: &str) -> Result<Option<Rc<catalog::Role>>, SqlError> {
        let catalog = self.executor.catalogs.for_login().await?;
        Ok(catalog.cluster().role_named(name).cloned())
    }

    pub async fn begin(&self) -> Result<Transaction, Failure> {
        Ok(self.executor.coordinator.begin().await?)
    }

    /// The commit timestamp, or `None` if the transaction wrote nothing.
    pub fn commit(
        &self,
        session_state: &SessionState,
        txn: Transaction,
    ) -> impl Future<Output = Result<Option<Timestamp>, Failure>> {
        self.executor.commit(session_state, txn)
    }

    /// Binds the statement to the schema that `txn` sees, whose draft is `draft`. A write waits for
    /// any migration of its tables, as it would to run, and takes the types that that leaves.
    pub(crate) async fn plan_to_describe(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        (txn, draft): (&mut Transaction, &RefCell<Draft>),
    ) -> Result<Rc<Plan>, Failure> {
        let catalogs = &self.executor.catalogs;
        loop {
            let plan = self.plan(prepared, session_state, txn).await?;
            if plan.written.is_empty()
                || !(meets_a_gate(&plan) || catalogs.must_look_ahead(&plan, &draft.borrow(), txn))
            {
                return Ok(plan);
            }
            let bound = (&*plan, session_state.variables.search_path().into());
            let admitted =
                catalogs.admit_description(session_state.database_oid, bound, draft, txn);
            if Box::pin(admitted).await? == Admission::Granted {
                return Ok(plan);
            }
        }
    }

    /// Runs any statement but a session statement or COPY FROM. After an error the transaction
    /// can only be dropped.
    pub async fn execute(
        &self,
        invocation: Invocation<'_>,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let (plan, parameters) = self.admitted_plan_for(invocation, txn).await?;
        let invocation = Invocation {
            parameters: &parameters,
            ..invocation
        };
        self.executor.run(&plan, invocation, txn, sink).await
    }

    /// Starts a query whose rows are to be fetched later.
    pub(crate) async fn open(
        &self,
        (plan, parameters): &Admitted,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(Reading, Vec<ResultColumn>), Failure> {
        let ((Root::Query(query), Some(columns)) | (Root::Declare(query, columns), None)) =
            (&plan.root, &plan.description.columns)
        else {
            return Err(SqlError::internal("only a query can be a cursor").into());
        };
        let reading = (self.executor)
            .start_reading(
                (plan, query),
                |txn| Run::new(plan, parameters, txn),
                session_state,
                txn,
            )
            .await?;
        Ok((reading, columns.clone()))
    }

    /// Each wait ends with a lock that keeps its tables as they then are, so this soon settles.
    pub(crate) async fn admitted_plan_for(
        &self,
        invocation: Invocation<'_>,
        txn: &mut Transaction,
    ) -> Result<Admitted, Failure> {
        loop {
            let (plan, parameters) = match self.plan_for(invocation, txn).await {
                Ok(planned) => planned,
                Err(failure) => {
                    let catalogs = &self.executor.catalogs;
                    Box::pin(
                        invocation
                            .session_state
                            .excuse_by_fence(failure, catalogs, txn),
                    )
                    .await?;
                    continue;
                }
            };
            if let Some(plan) = self
                .executor
                .admit(plan, invocation.session_state, txn)
                .await?
            {
                if !plan.input_checks.is_empty() {
                    let session_state = invocation.session_state;
                    Box::pin((self.executor).check_inputs(&plan, &parameters, session_state, txn))
                        .await?;
                }
                return match plan.tailor.is_some() && !txn.is_speculative() {
                    true => Box::pin(self.tailored((plan, parameters), invocation)).await,
                    false => Ok((plan, parameters)),
                };
            }
        }
    }

    async fn tailored(
        &self,
        (general, parameters): Admitted,
        invocation: Invocation<'_>,
    ) -> Result<Admitted, Failure> {
        let Invocation {
            prepared,
            session_state,
            ..
        } = invocation;
        let plan = general
            .tailored(&self.executor, &parameters, session_state)
            .await?
            .unwrap_or(general);
        if prepared.turns_to(plan.plan()) {
            let scope = session_state.variables.scope(session_state.database_oid).0;
            self.recorder()
                .note_plan(&prepared.counted, scope, plan.footprint());
        }
        Ok((plan, parameters))
    }

    /// The plan that suits the invocation, and the parameters as it takes them.
    async fn plan_for(
        &self,
        invocation: Invocation<'_>,
        txn: &Transaction,
    ) -> Result<(Rc<Plan>, Arc<[Value]>), Failure> {
        let plan = self
            .plan(invocation.prepared, invocation.session_state, txn)
            .await;
        if let (Ok(plan), Origin::Bound(described)) = (&plan, invocation.origin)
            && !suits_its_client(&plan.description, described)
        {
            Box::pin(self.check_preparation(described, invocation.session_state, txn)).await?;
        }
        let shared = match plan {
            Ok(plan) if misreads_parameters(invocation, &plan) => {
                let detail = "A migration has changed the types of the statement's parameters.";
                let error = SqlError::result_type_changed().with_detail(detail);
                return Err(error.with_hint("Prepare it again.").into());
            }
            Ok(plan) => parameters_for(&plan, invocation).map(|parameters| (plan, parameters)),
            Err(failure) => match (failure.cause, invocation.origin) {
                (Cause::Refused, Origin::Lifted(_)) => None,
                _ => return Err(failure),
            },
        };
        match shared {
            Some(shared) => Ok(shared),
            None => Box::pin(self.plan_apart(invocation, txn)).await,
        }
    }

    /// Fails if it is another's definition that has changed a statement's types, since its transaction
    /// prepared it. Otherwise it keeps the types that it was `described` with, as in PostgreSQL.
    async fn check_preparation(
        &self,
        described: &Rc<Description>,
        session_state: &SessionState,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let (catalogs, draft) = (
            &self.executor.catalogs,
            session_state.draft.borrow().clone(),
        );
        let committed =
            (catalogs.visible_of_others(session_state.database_oid, &draft, txn)).await?;
        match draft.is_overtaken(described, &committed) {
            true => Err(Failure::overtaken()),
            false => Ok(()),
        }
    }

    /// The plan that the statement has had in this epoch, unless it would wait at a table's gate.
    pub(crate) fn ready_plan(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        epoch: CatalogEpoch,
    ) -> Option<Rc<Plan>> {
        let plans = prepared.plans.borrow();
        let plan = plans.get(epoch, &session_state.outlook())?;
        (!meets_a_gate(plan)).then(|| plan.clone())
    }

    pub(crate) fn executor(&self) -> &Executor {
        &self.executor
    }

    pub(crate) fn wall_time(&self) -> types::time::Timestamp {
        types::time::Timestamp::from_unix(self.host.wall_clock())
    }

    pub(crate) fn host(&self) -> &Host {
        &self.executor().host
    }

    pub(crate) fn coordinator(&self) -> &Coordinator {
        &self.executor.coordinator
    }

    /// Starts a COPY FROM.
    pub async fn load<'a>(
        &'a self,
        prepared: &Prepared,
        session_state: &'a SessionState,
        txn: &mut Transaction,
    ) -> Result<Loader<'a>, Failure> {
        let plan = loop {
            let plan = self.plan(prepared, session_state, txn).await?;
            if let Some(plan) = self.executor.admit(plan, session_state, txn).await? {
                break plan;
            }
        };
        let Root::Load(load) = &plan.root else {
            return Err(SqlError::internal("only COPY FROM loads rows").into());
        };
        let run = Run::new(&plan, &Arc::default(), txn);
        Ok(Loader::new(
            load.clone(),
            &self.executor,
            session_state,
            run,
        ))
    }

    async fn plan(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        txn: &Transaction,
    ) -> Result<Rc<Plan>, Failure> {
        let epoch = session_state.draft.borrow().shared_epoch(txn);
        if let Some(plan) = epoch.and_then(|epoch| {
            prepared
                .plans
                .borrow()
                .get(epoch, &session_state.outlook())
                .cloned()
        }) {
            return Ok(plan);
        }
        let names = self.executor.names(session_state, txn).await?;
        let (plan, bytes) = growth_of(|| plan_afresh(prepared, &prepared.declared, &names, txn));
        let (plan, mut charge) = (plan?, self.memory().room_for_plans().charge());
        let scope = session_state.variables.scope(session_state.database_oid).0;
        self.recorder()
            .note_plan(&prepared.counted, scope, plan.footprint());
        // A short text can have a huge plan. If there is no room for that, each run makes it anew.
        let unforeseen_bytes = bytes.saturating_sub(prepared.size_bytes());
        if let (Some(epoch), Ok(())) = (epoch, charge.try_set(unforeseen_bytes)) {
            if prepared.plans.borrow().is_empty() {
                self.executor.catalogs.look_after(&prepared.plans);
            }
            (prepared.plans.borrow_mut()).insert(epoch, &session_state.outlook(), &plan, charge);
        }
        Ok(plan)
    }

    /// A plan, and its parameters, for an invocation that the statement's shared plan does not suit.
    async fn plan_apart(
        &self,
        invocation: Invocation<'_>,
        txn: &Transaction,
    ) -> Result<(Rc<Plan>, Arc<[Value]>), Failure> {
        match invocation.origin {
            Origin::Nowhere => {
                let message = "there is no parameter $1";
                Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message).into())
            }
            Origin::Bound(described) => {
                let plan = self.plan_as_described(invocation, described, txn);
                Ok((plan.await?, invocation.parameters.clone()))
            }
            Origin::Lifted(original) => match &*self.prepare(original, &[]).await? {
                [plain] => Ok((
                    self.plan(plain, invocation.session_state, txn).await?,
                    Arc::default(),
                )),
                _ => Err(SqlError::internal("a query was split in the wrong place").into()),
            },
        }
    }

    /// The schema, the zone or the time has changed, but the client still sends and expects the types
    /// it was told, and its literals mean what they did.
    async fn plan_as_described(
        &self,
        invocation: Invocation<'_>,
        described: &Description,
        txn: &Transaction,
    ) -> Result<Rc<Plan>, Failure> {
        let declared: Vec<_> = described.parameters.iter().copied().map(Some).collect();
        let mut names = self.executor.names(invocation.session_state, txn).await?;
        if let Some(preparation) = &described.preparation {
            let Style { zone, dates, .. } = Style::named(&preparation.style)?;
            (names.zone, names.dates, names.now) = (zone, dates, Some(preparation.now));
        }
        let plan = plan_afresh(invocation.prepared, &declared, &names, txn)?;
        // A COPY tells its client of its columns each time that it runs.
        let is_copy = matches!(invocation.prepared.statement(), Statement::CopyOut(_));
        if !is_copy && !have_one_shape(&plan.description, described) {
            return Err(SqlError::result_type_changed().into());
        }
        Ok(plan)
    }
}

/// Whether a client that was told of the columns of one can read the rows of the other.
pub fn have_one_shape(one: &Description, other: &Description) -> bool {
    fn shapes(it: &Description) -> Option<Vec<impl PartialEq>> {
        let columns = it.columns.as_ref()?.iter();
        Some(columns.map(|it| (&it.name, it.ty, it.modifier)).collect())
    }
    shapes(one) == shapes(other)
}

/// Whether a client that was given `described` loses nothing if the statement is `now` another.
fn suits_its_client(now: &Rc<Description>, described: &Rc<Description>) -> bool {
    Rc::ptr_eq(now, described) || (reads_alike(described, now) && have_one_shape(described, now))
}

/// Whether every parameter that is read by the types of `then` has the value that `now` would give it.
fn reads_alike(then: &Description, now: &Description) -> bool {
    let is_text = |it| matches!(it, Type::Text | Type::Varchar);
    (then.parameters.iter().zip(&now.parameters)).all(|(then, now)| {
        let (old, new) = (then.scalar(), now.scalar());
        then == now || old.is_integer() && new.is_integer() || is_text(old) && is_text(new)
    })
}

fn plan_afresh(
    prepared: &Prepared,
    declared: &[Option<Type>],
    names: &Namespace,
    txn: &Transaction,
) -> Result<Rc<Plan>, Failure> {
    let bound = binder::bind(prepared.statement(), names, declared, prepared.inference)?;
    let mut plan = plan(bound, &names.catalog)?;
    // A keeper's plans are shared with nobody.
    if gates_met(&plan).any(|it| it.keeper != txn.id() || !txn.has_changed_catalog()) {
        Rc::make_mut(&mut plan.description).is_beside_a_migration = true;
    }
    Ok(Rc::new(plan))
}

fn gates_met(plan: &Plan) -> impl Iterator<Item = Gate> {
    let written = plan.written.iter().map(|table| table.oid);
    let gates = written.chain(plan.used.iter().map(|oid| oid.of_readers_gate()));
    gates.filter_map(|oid| plan.plan_context.catalog.gate(oid))
}

fn meets_a_gate(plan: &Plan) -> bool {
    gates_met(plan).next().is_some()
}

/// Whether it was described during a migration, by types that may now read a parameter as another value.
fn misreads_parameters(invocation: Invocation<'_>, plan: &Plan) -> bool {
    matches!(invocation.origin, Origin::Bound(described) if described.is_beside_a_migration
        && !reads_alike(described, &plan.description))
}

/// The invocation's parameters as `plan` takes them, if that is all that its client was told it is,
/// and they are seen to pass its checks.
pub(crate) fn parameters_if_suited(
    plan: &Plan,
    invocation: Invocation<'_>,
) -> Option<Arc<[Value]>> {
    match invocation.origin {
        Origin::Bound(described) if !suits_its_client(&plan.description, described) => None,
        _ => parameters_for(plan, invocation).filter(|parameters| {
            (plan.input_checks.iter())
                .all(|it| it.is_pure() && it.evaluate_alone(parameters).is_ok())
        }),
    }
}

/// The invocation's parameters as `plan` takes them, if it can.
pub(crate) fn parameters_for(plan: &Plan, invocation: Invocation<'_>) -> Option<Arc<[Value]>> {
    let (types, mut parameters) = (&plan.description.parameters, invocation.parameters.clone());
    match invocation.origin {
        Origin::Nowhere => types.is_empty().then_some(parameters),
        Origin::Bound(described) => {
            let style = || invocation.session_state.variables.style_name();
            let shared = &plan.description;
            (Rc::ptr_eq(described, shared) || described.is_met_by(shared, style))
                .then_some(parameters)
        }
        Origin::Lifted(_) => {
            let style = invocation.session_state.input_style();
            for (place, (literal, &ty)) in invocation.parameters.iter().zip(types).enumerate() {
                if let Value::Text(text) = literal
                    && ty != Type::Text
                {
                    // Only the binder knows what the `3` of `'3'::interval day` counts.
                    let is_bare = || text.contains(':') || !text.ends_with(char::is_alphabetic);
                    if ty.scalar() == Type::Interval && is_bare() {
                        return None;
                    }
                    let value = wire::read(ty, Format::Text, text.as_bytes(), &style).ok()?;
                    // A label that is not there is refused even if no row is compared with it.
                    if let Type::Enum(oid) = ty.scalar() {
                        let labels = plan.plan_context.catalog.user_type(catalog::Oid(oid))?;
                        let names = value.as_array().map_or(from_ref(&value), Array::elements);
                        let mut names = names.iter().filter_map(Value::as_text);
                        names.try_for_each(|name| labels.label_named(name).map(drop))?;
                    }
                    Arc::make_mut(&mut parameters)[place] = value;
                }
            }
            Some(parameters)
        }
    }
}
