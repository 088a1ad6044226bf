//! Runs definitions: the catalog's part is left to an [`Author`], and the rows' part is done here.

mod check_index;
mod event_triggers;
mod fill;
mod in_use;
mod refresh;
mod reindex;
mod renewal;
mod rewrite;
mod under_way;
mod validate;
mod work;

use std::rc::Rc;

use base::Timestamp;
use binder::definition::Step;
use catalog::{Relation, Table};
use catalog_store::{Author, Built, Request, Settled, Sponsor};
use coordinator::{IfHeld, Transaction};
use parser::ast::Access;
use parser::ast::definition::{Behavior, Command, Definition, Kind, TableLock};
use types::{SqlError, SqlState};

pub use event_triggers::Occasions;
pub use renewal::Renewals;
pub use under_way::Definitions;

use super::Executor;
use crate::audit::DefinitionAttempt;
use crate::{CommandTag, Failure, RowSink, SessionState, variables};

impl Executor {
    pub(super) async fn define(
        &self,
        definition: &Definition,
        session_state: &SessionState,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let narrowed =
            (self.without_bygone_tables(&definition.command, session_state, txn)).await?;
        let narrowed = narrowed.or(with_settings(&definition.command, session_state)?);
        let command = narrowed.as_ref().unwrap_or(&definition.command);
        let mut author = Author::new(
            &self.catalogs,
            session_state.database_oid,
            &session_state.draft,
            txn,
        );
        let request = request(Step::Run(command), session_state);
        let mut attempt = DefinitionAttempt::begin(definition, session_state);
        let mut settled = attempt.observe(author.settle(&request).await)?;
        let firing =
            Box::pin(self.fire_before((definition.tag, &settled), session_state, author.txn));
        if attempt.observe(firing.await)? {
            // What the triggers have done may change what the command comes to.
            settled = attempt.observe(Box::pin(author.settle(&request)).await)?;
        }
        attempt.log_as_bound(&settled);
        refuse_if_checks_are_pending(definition, &settled, session_state)?;
        in_use::refuse_if_in_use(definition.tag, &settled, session_state)?;
        let under_way = session_state.calls.definitions.begin(&settled);
        if let Some(index) = settled.alteration.awaited_index {
            // The build may be waiting for this transaction.
            let name = settled.before.relation(index).map_or("", |it| it.name());
            return Err(Failure::index_under_construction(name));
        }
        // First, since the work may draw from a new sequence.
        self.store_origins(&settled, author.txn).await?;
        change_log::log_definitions(&settled, &session_state.draft, author.txn).await?;
        if let Command::Truncate(truncate) = command {
            change_log::log_truncation(truncate, &settled, &session_state.draft, author.txn)
                .await?;
        }
        (self.work_on_rows(&mut settled, session_state, &mut author)).await?;
        let alteration = &mut settled.alteration;
        alteration.notices.drain(..).for_each(|it| sink.notice(it));
        alteration
            .warnings
            .drain(..)
            .for_each(|it| sink.warning(&it));
        if let Command::Refresh(refresh) = command
            && refresh.with_data
        {
            Box::pin(self.refresh(&refresh.name, &settled, session_state, author.txn)).await?;
        }
        // No routine may run between these two, since a definition of its own would undo the note.
        (session_state.temporary_owners).note(
            session_state.login.oid,
            &settled,
            &session_state.draft.borrow(),
        );
        author.store(&settled).await?;
        drop(under_way);
        Box::pin(self.complete(definition, &settled, session_state, txn)).await
    }

    /// What follows once the catalog is stored: filling a new table, and the event triggers.
    async fn complete(
        &self,
        definition: &Definition,
        settled: &Settled,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<CommandTag, Failure> {
        let mut tag = CommandTag::Plain(definition.tag);
        if let Command::CreateMaterializedView(create) = &definition.command
            && let Some(table) = settled.new_table().filter(|_| create.with_data)
        {
            let filling = self.populate(table, fill::Contents::Empty, session_state, txn);
            tag = CommandTag::Select(Box::pin(filling).await?);
        }
        if let Command::CreateTable(create) = &definition.command
            && let Some(query) = &create.source
            && let Some(table) = settled.new_table()
        {
            let count = self
                .fill_new_table(table, query, session_state, txn)
                .await?;
            tag = CommandTag::Select(count);
        }
        Box::pin(self.fire_after((definition.tag, settled), session_state, txn)).await?;
        Ok(tag)
    }

    /// `pg_dump` locks each table that it will read. One that has its name only in an imported snapshot
    /// cannot be locked by it, and a transaction that only reads needs no lock to read it.
    async fn without_bygone_tables(
        &self,
        command: &Command,
        session_state: &SessionState,
        txn: &Transaction,
    ) -> Result<Option<Command>, Failure> {
        let reads_the_past =
            txn.has_imported_snapshot() && session_state.variables.access() == Access::ReadOnly;
        let mut lock = match command {
            Command::Lock(it) if it.mode == TableLock::AccessShare && reads_the_past => it.clone(),
            _ => return Ok(None),
        };
        let then = self.names(session_state, txn).await?;
        let now = session_state.names_in(self.catalogs.latest(session_state.database_oid).await?.0);
        lock.tables.retain(|it| {
            let [then, now] =
                [&then, &now].map(|names| names.relation(it.schema.as_deref(), &it.name));
            match then {
                Some(then @ (Relation::Table(_) | Relation::View(_))) => {
                    now.is_some_and(|now| now.oid() == then.oid())
                }
                _ => true,
            }
        });
        Ok(Some(Command::Lock(lock)))
    }

    async fn store_origins(&self, settled: &Settled, txn: &Transaction) -> Result<(), Failure> {
        let (before, after) = (&settled.before, &settled.alteration.catalog);
        for &oid in &settled.alteration.changed {
            if let Some(new) = after.sequence(oid)
                && before.sequence(oid).is_none_or(|old| old.id != new.id)
            {
                let is_replacement = before.sequence(oid).is_some();
                self.store_origin(new, is_replacement, txn).await?;
            }
        }
        Ok(())
    }

    /// Whether it makes an index that is built in one transaction: under an event trigger, on a temporary table, on each of a table's partitions, or
    /// in a dump whose later grants its routines may need.
    pub async fn indexes_at_once(
        &self,
        definition: &Definition,
        session_state: &SessionState,
    ) -> Result<bool, Failure> {
        let create = match &definition.command {
            Command::CreateIndex(create) => create,
            Command::Reindex(it) => return self.reindexes_temporary(it, session_state).await,
            _ => return Ok(false),
        };
        let (latest, _) = self.catalogs.latest(session_state.database_oid).await?;
        let names = session_state.names_in(session_state.draft.borrow().over(&latest));
        let found = names.relation(create.table.schema.as_deref(), &create.table.name);
        let fires = |event| {
            !latest
                .event_triggers_on(event, definition.tag, names.replication_role)
                .is_empty()
        };
        if found.is_some_and(|it| it.schema().is_temporary())
            || fires(catalog::DdlEvent::Start)
            || fires(catalog::DdlEvent::End)
        {
            return Ok(true);
        }
        let is_partitioned =
            matches!(found, Some(Relation::Table(it)) if it.partitioning.is_some());
        let may_await_grants = || {
            session_state.variables.vintage() == types::Vintage::Restored
                && request(Step::Run(&definition.command), session_state)
                    .may_leave_unreadable(&names)
        };
        Ok(!create.is_concurrent && (is_partitioned || may_await_grants()))
    }

    /// Does what `ON COMMIT` says, and accounts for the session's temporary objects as `txn` leaves them.
    pub(crate) async fn settle_temporary(
        &self,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let request = request(Step::Commit(&[]), session_state);
        (self
            .catalogs
            .settle_temporary(request, &session_state.draft, txn))
        .await
    }

    /// Runs one that commits by itself, outside any transaction of the session's. Returns the
    /// timestamp of its last commit, if it has made any.
    pub async fn define_apart(
        &self,
        definition: &Definition,
        session_state: &SessionState,
        sink: &mut impl RowSink,
    ) -> Result<Option<Timestamp>, Failure> {
        let (mut database, mut _vacancy) = (session_state.database_oid, None);
        let (catalog, _) = self.catalogs.latest(database).await?;
        session_state.variables.actor().check(&catalog)?;
        if let Command::Drop(drop) = &definition.command
            && drop.kind == Kind::Database
        {
            match catalog.cluster().database_named(&drop.names[0].name) {
                Some(doomed) if doomed.oid == database => {
                    let message = "cannot drop the currently open database";
                    return Err(SqlError::new(SqlState::OBJECT_IN_USE, message).into());
                }
                Some(doomed) => {
                    // Anyone but its owner is refused below, and should keep no session waiting.
                    let rights = catalog.rights(session_state.variables.actor().current);
                    if drop.behavior == Behavior::Restrict && rights.acts_as(doomed.owner) {
                        _vacancy = Some(self.occupancy.await_vacancy(doomed).await?);
                    }
                    database = doomed.oid;
                }
                None => {}
            }
        }
        let request = request(Step::Begin(&definition.command), session_state);
        let sponsor = Sponsor {
            lock_timeout: session_state.variables.timeouts().lock,
            locks: session_state.locks.clone(),
            shield: session_state.shield.clone(),
            last_commit: Rc::default(),
            generation: None,
        };
        let mut settled = loop {
            let settled = (self.catalogs.alter_apart(database, &request, &sponsor)).await?;
            if self.catalogs.build(&settled, &sponsor).await? == Built::Wholly {
                break settled;
            }
        };
        for &index in &settled.alteration.indexes_to_twin {
            Box::pin(self.rebuild_by_twin(index, session_state, &sponsor)).await?;
        }
        (settled.alteration.notices.drain(..)).for_each(|it| sink.notice(it));
        if database != session_state.database_oid
            && session_state
                .slots(self)
                .drop_all_of(database)
                .await
                .is_err()
        {
            sink.notice("the database is dropped, but its replication slots may be left".into());
        }
        Ok(sponsor.last_commit.get())
    }
}

/// A deferred check could not find its rows again, or would hold them to a rule that has gone.
fn refuse_if_checks_are_pending(
    definition: &Definition,
    Settled {
        before, alteration, ..
    }: &Settled,
    session_state: &SessionState,
) -> Result<(), SqlError> {
    for old in alteration
        .changed
        .iter()
        .filter_map(|oid| before.table(*oid))
    {
        let is_kept = |new: &Rc<Table>| {
            new.reads_rows_as(old) && new.foreign_keys().count() >= old.foreign_keys().count()
        };
        let (new, deferred) = (
            alteration.catalog.table(old.oid),
            session_state.deferred.borrow(),
        );
        let has_same_rows = |new: &Rc<Table>| {
            new.reads_rows_as(old)
                && new
                    .columns
                    .iter()
                    .map(|it| (it.ty, it.presence))
                    .eq(old.columns.iter().map(|it| (it.ty, it.presence)))
        };
        if (!new.is_some_and(is_kept) && deferred.awaits(old.oid))
            || (!new.is_some_and(has_same_rows) && deferred.has_events_of(old.oid))
            || new.is_some_and(|new| new.id != old.id && deferred.is_outdated_by(new))
        {
            let (verb, name) = (definition.tag, &old.name);
            let message = format!("cannot {verb} \"{name}\" because it has pending trigger events");
            let hint = "Make the deferred checks first, with SET CONSTRAINTS ALL IMMEDIATE.";
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint(hint));
        }
    }
    Ok(())
}

/// A command about a routine, with what it takes from the session's variables filled in.
fn with_settings(
    command: &Command,
    session_state: &SessionState,
) -> Result<Option<Command>, SqlError> {
    use parser::ast::definition::{RoutineCommand, RoutineOption};
    let (Command::Routine(command), variables) = (command, &session_state.variables) else {
        return Ok(None);
    };
    let mut command = command.clone();
    let options = match &mut *command {
        RoutineCommand::Create(create) => {
            create.checks_body =
                variables.show("check_function_bodies")? == variables::on_or_off(true);
            &mut create.options
        }
        RoutineCommand::Configure(_, options) => options,
        _ => return Ok(None),
    };
    for option in options {
        if let RoutineOption::SetFromCurrent(name, value) = option {
            (*value, *name) = (variables.show(name)?, variables::spelling(name)?.to_owned());
        }
    }
    Ok(Some(Command::Routine(command)))
}

fn request<'a>(step: Step<'a>, session_state: &'a SessionState) -> Request<'a> {
    if let Step::Run(Command::Lock(_)) = step {
        session_state.calls.count_explicit_lock();
    }
    let is_nowait = matches!(step, Step::Run(Command::Lock(lock)) if lock.is_nowait);
    Request {
        step,
        actor: session_state.variables.actor(),
        connected_to: session_state.database_oid,
        cluster_version: session_state.cluster_version(),
        path: session_state.variables.search_path().into(),
        zone: session_state.variables.style().zone.clone(),
        dates: session_state.variables.style().dates,
        vintage: session_state.variables.vintage(),
        now: Some(session_state.block_time.get()),
        accept_setting: &variables::accept_stored,
        if_held: if is_nowait {
            IfHeld::Fail
        } else {
            IfHeld::Wait
        },
    }
}
