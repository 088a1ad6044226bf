//! Runs the migration of [old definitions](binder::definition::renewal), beside the clients.
//!
//! Each thread of a coordinator looks at every definition that it loads, and renews any that is old.
//! That covers an upgrade, a restored backup and a recovery alike, and costs nothing where none is old.
//! A renewal is an ordinary definition by the superuser. So when several threads begin the same one,
//! they take turns at its locks, and all but the first find nothing to do.
//!
//! A table's writers wait for its renewal, as they would for a `REINDEX`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, Signal};
use binder::definition::Step;
use binder::definition::renewal::{Renewal, doubtful_columns, has_old_null_tests, is_old};
use catalog::{
    Catalog, Column, Computed, Database, Identity, Object, Oid, Role, SearchPath, Source, Table,
};
use catalog_store::{Admission, Author, Settled, TableRows};
use coordinator::Transaction;
use futures_lite::future::or;
use planner::Plan;
use tokio::sync::{Mutex, MutexGuard};
use types::identifier::quote;
use types::{Expr, SqlError, SqlState};

use super::request;
use crate::execute::Executor;
use crate::variables::Variables;
use crate::{Cause, Failure, SessionState};

/// How long a writer waits where no deadlock would be seen. By then the renewal has ended, or has put up
/// its table's gate, unless it waits for another definition.
const MAX_UNSEEN_WAIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A database, and one of its objects.
type Subject = (Oid, Oid);

/// The renewals that one thread has begun.
#[derive(Default)]
pub struct Renewals {
    /// Of definitions. A partition's goes under its root.
    definitions: RefCell<BTreeMap<Subject, Stage>>,
    /// The tables that are to be finished once the cluster is at version 8, or that could not be.
    unfinished: RefCell<BTreeSet<Subject>>,
    /// The databases whose old null tests are to be renewed once the cluster is at version 8.
    with_null_tests: RefCell<BTreeSet<Oid>>,
    /// Notified of each change of stage.
    changed: Signal,
    /// Held by each renewal that no writer waits for, so that they run one at a time.
    turn: Mutex<()>,
}

enum Stage {
    Queued,
    /// A writer waits for it, so it does not wait for its turn.
    Wanted,
    /// It is tried again when the object, or one of its partitions, is no longer as it is here.
    Refused(Vec<Object>),
}

impl Renewals {
    /// Whether a table that `plan` writes is about to be renewed.
    pub fn hold_up(&self, plan: &Plan) -> bool {
        let all = self.definitions.borrow();
        let is_pending = |it| matches!(all.get(&it), Some(Stage::Queued | Stage::Wanted));
        !all.is_empty() && written_by(plan).any(is_pending)
    }
}

fn written_by(plan: &Plan) -> impl Iterator<Item = Subject> {
    let database = plan.permit.catalog().database();
    plan.written.iter().map(move |it| (database, it.root()))
}

/// The object, and its partitions if it has any.
fn with_partitions(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    match catalog.table(oid) {
        Some(root) => (catalog.with_descendants(root).cloned().map(Object::Table)).collect(),
        None => catalog.object(oid).into_iter().collect(),
    }
}

impl Executor {
    /// Has whatever this thread loads from now on renewed, if it is old.
    pub(crate) fn renew_what_is_loaded(self: &Rc<Self>) {
        let executor = Rc::downgrade(self);
        self.catalogs.on_load(move |catalog, changed| {
            for object in changed.iter().filter_map(|it| catalog.object(*it)) {
                (executor.upgrade()).inspect(|it| it.begin_renewal(catalog, &object));
            }
        });
    }

    fn begin_renewal(self: &Rc<Self>, catalog: &Rc<Catalog>, object: &Object) {
        let (renewals, database) = (&self.renewals, catalog.database());
        let table = catalog.table(object.oid());
        if has_old_null_tests(catalog, object)
            && renewals.with_null_tests.borrow_mut().insert(database)
        {
            (self.host).spawn(self.clone().renew_null_tests(database, object.clone()));
        }
        if is_old(catalog, object) {
            let subject = (database, table.map_or(object.oid(), |it| it.root()));
            let is_begun = match renewals.definitions.borrow().get(&subject) {
                Some(Stage::Refused(then)) => *then == with_partitions(catalog, subject.1),
                stage => stage.is_some(),
            };
            if !is_begun {
                (renewals.definitions.borrow_mut()).insert(subject, Stage::Queued);
                let tried = with_partitions(catalog, subject.1);
                (self.host).spawn(self.clone().renew_definition(subject, tried));
            }
        } else if let Some(table) = table.filter(|it| it.may_be_old())
            && (renewals.unfinished.borrow_mut()).insert((database, table.oid))
        {
            self.host.spawn(self.clone().finish((database, table.oid)));
        }
    }

    async fn renew_definition(self: Rc<Self>, subject: Subject, tried: Vec<Object>) {
        let Renewals {
            definitions,
            changed,
            turn,
            ..
        } = &self.renewals;
        let wanted = async {
            let is_wanted = || matches!(definitions.borrow().get(&subject), Some(Stage::Wanted));
            changed.wait_until(is_wanted).await;
            None
        };
        let _turn = or(wanted, async { Some(turn.lock().await) }).await;
        let renew = async |session_state: &SessionState, author: &mut Author<'_>| {
            let step = Renewal::Definition(subject.1);
            self.take(step, session_state, author).await.map(drop)
        };
        match self.until_done(subject.0, renew).await {
            Ok(()) => drop(definitions.borrow_mut().remove(&subject)),
            Err(error) => {
                report(&error, subject.0, &tried[0], "renew an old definition");
                (definitions.borrow_mut()).insert(subject, Stage::Refused(tried));
            }
        }
        changed.notify();
    }

    /// Returns once the upgrade is finalized, and no other renewal is running that nobody waits for.
    async fn turn_at_version_8(&self) -> MutexGuard<'_, ()> {
        let is_finalized = |it: &placement::ClusterMap| it.cluster_version() >= ClusterVersion::V8;
        self.placement.map_when(is_finalized).await;
        self.renewals.turn.lock().await
    }

    /// `found_in` is the first object in which one was seen.
    async fn renew_null_tests(self: Rc<Self>, database: Oid, found_in: Object) {
        let _turn = self.turn_at_version_8().await;
        let renew = async |session_state: &SessionState, author: &mut Author<'_>| {
            (self.take(Renewal::NullTests, session_state, author).await).map(drop)
        };
        match self.until_done(database, renew).await {
            Ok(()) => drop(self.renewals.with_null_tests.borrow_mut().remove(&database)),
            Err(error) => report(&error, database, &found_in, "renew old null tests"),
        }
    }

    /// Names a table's generated columns that may hold wrong values, and notes that it is renewed.
    async fn finish(self: Rc<Self>, subject @ (database, oid): Subject) {
        let _turn = self.turn_at_version_8().await;
        let finish = async |session_state: &SessionState, author: &mut Author<'_>| {
            // Its lock keeps other threads from reading the table too, and holds up no writer.
            let noted = (self.take(Renewal::Finish(oid), session_state, author)).await?;
            if let Some(table) = noted.before.table(oid)
                && !noted.alteration.changed.is_empty()
            {
                for at in self.differing_columns(&noted.before, table).await? {
                    warn_of_old_values(&noted.before, table, at);
                }
            }
            Ok(())
        };
        // After a refusal it stays listed, so that it is tried again only at the next start.
        if self.until_done(database, finish).await.is_ok() {
            self.renewals.unfinished.borrow_mut().remove(&subject);
        }
    }

    /// The doubtful columns in which some row's value is not what its call gives now.
    async fn differing_columns(
        &self,
        catalog: &Rc<Catalog>,
        table: &Rc<Table>,
    ) -> Result<Vec<usize>, Failure> {
        let (mut unproven, mut differing) = (doubtful_columns(table, catalog), Vec::new());
        if unproven.is_empty() {
            return Ok(differing);
        }
        let reader = self.coordinator.begin().await?.reader();
        let mut rows = TableRows::any(&reader, table, None);
        while !unproven.is_empty()
            && let Some(rows) = rows.next().await?
        {
            for row in &rows {
                let differs = |(at, value): &mut (usize, &Expr)| {
                    let now = catalog.compute(value, row, Computed::column_of(table, *at));
                    !now.is_ok_and(|it| it == row[*at])
                };
                differing.extend(unproven.extract_if(.., differs).map(|(at, _)| at));
            }
            self.host.give_way().await;
        }
        Ok(differing)
    }

    async fn take(
        &self,
        renewal: Renewal,
        session_state: &SessionState,
        author: &mut Author<'_>,
    ) -> Result<Settled, Failure> {
        let request = request(Step::Renew(renewal), session_state);
        let mut settled = author.settle(&request).await?;
        change_log::log_definitions(&settled, &session_state.draft, author.txn).await?;
        (self.work_on_rows(&mut settled, session_state, author)).await?;
        for warning in settled.alteration.warnings.drain(..) {
            tracing::warn!(
                database = session_state.database_oid.0,
                "{}",
                warning.message
            );
        }
        author.store(&settled).await?;
        Ok(settled)
    }

    /// Runs `steps` in one transaction of the superuser's, again and again until that commits or is refused.
    async fn until_done(
        &self,
        database: Oid,
        steps: impl AsyncFn(&SessionState, &mut Author<'_>) -> Result<(), Failure>,
    ) -> Result<(), SqlError> {
        let attempt = async || {
            let session_state = self.superusers_session(database).await?;
            let (mut txn, draft) = (self.coordinator.begin().await?, &session_state.draft);
            let mut author = Author::new(&self.catalogs, database, draft, &mut txn);
            steps(&session_state, &mut author).await?;
            self.catalogs
                .commit(database, draft.replace(catalog_store::Draft::new()), txn)
                .await?;
            // So that this thread's writers know of the change, whoever has made it.
            self.catalogs.latest(database).await.map(drop)
        };
        loop {
            match self.host.contain(Box::pin(attempt())).await? {
                Ok(()) => return Ok(()),
                Err(failure) if is_lasting(&failure) => return Err(failure.error),
                Err(_) => self.host.sleep(self.host.jitter(RETRY_PAUSE)).await,
            }
        }
    }

    async fn superusers_session(&self, database: Oid) -> Result<SessionState, Failure> {
        let (catalog, _) = self.catalogs.latest(database).await?;
        let (cluster, gone) = (catalog.cluster(), "the database has been dropped");
        let gone = || SqlError::new(SqlState::INVALID_CATALOG_NAME, gone);
        let database = Database::clone(cluster.database(database).ok_or_else(gone)?);
        let superuser = cluster.role(Role::LEDGERLINE).expect("it is built in");
        let variables = Variables::log_in(superuser, &[], &[], &catalog)?;
        Ok(SessionState::new(
            self,
            superuser.clone(),
            database,
            variables,
        ))
    }

    /// Admits a statement that [`Renewals::hold_up`], which then mostly has to be planned again.
    pub(in crate::execute) async fn admit_after_renewal(
        &self,
        (plan, path): (&Plan, SearchPath),
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let (renewals, database) = (&self.renewals, session_state.database_oid);
        for subject in written_by(plan) {
            if let Some(stage @ Stage::Queued) = renewals.definitions.borrow_mut().get_mut(&subject)
            {
                *stage = Stage::Wanted;
            }
        }
        renewals.changed.notify();
        let lock_timeout = session_state.variables.timeouts().lock;
        let limit = lock_timeout.map_or(MAX_UNSEEN_WAIT, |it| it.min(MAX_UNSEEN_WAIT));
        let ended = renewals.changed.wait_until(|| !renewals.hold_up(plan));
        if self.host.timeout(limit, ended).await.is_err() {
            // It waits at the gate instead, which it must first hear of.
            self.catalogs.latest(database).await?;
        }
        let draft = &session_state.draft;
        match (self.catalogs.admit(database, (plan, path), draft, txn)).await? {
            Admission::Granted if renewals.hold_up(plan) => {
                Err(Failure::concurrent_definition(plan.written.first()))
            }
            admission => Ok(admission),
        }
    }
}

/// Whether it comes of the rows or the definitions, and not of the cluster's state or its want of room.
fn is_lasting(failure: &Failure) -> bool {
    let state = failure.error.state;
    failure.cause == Cause::Refused
        && state != SqlState::SNAPSHOT_TOO_OLD
        && !state.code().starts_with("53")
}

/// Logs the column at this position, with the statement that works out its values again.
fn warn_of_old_values(catalog: &Catalog, table: &Table, at: usize) {
    let schema = catalog.schema(table.schema).expect("references are whole");
    let name = format!("{}.{}", quote(&schema.name), quote(&table.name));
    let column = quote(&table.columns[at].name);
    // As in PostgreSQL, an update computes only the columns whose inputs it assigns.
    let is_input = |(input, it): &(usize, &Column)| {
        !matches!(it.source, Source::Identity(Identity::Always, _))
            && table.is_regenerated(at, &[*input])
            && !matches!(it.source, Source::Generated(_))
    };
    let remedy = match table.visible_columns().find(is_input) {
        Some((_, input)) => format!("run: UPDATE {name} SET {0} = {0}", quote(&input.name)),
        None => "drop the column, and add it again".to_owned(),
    };
    let database = catalog.cluster().database(catalog.database());
    tracing::warn!(
        database = database.map(|it| &it.name),
        "generated column {column} of {name} keeps values that differ from what its function gives now. \
         Release 0.4.0 may have got them wrong, unless the function has been replaced. \
         To compute them again, {remedy}"
    );
}

/// Logs which object could not be renewed. The error's detail may show rows, and so is left out.
fn report(error: &SqlError, database: Oid, object: &Object, aim: &str) {
    if error.state != SqlState::INVALID_CATALOG_NAME {
        let (kind, name, code) = (object.kind_word(), object.name(), error.state.code());
        let (database, error) = (database.0, &error.message);
        tracing::error!(database, kind, name, code, error, "cannot {aim}");
    }
}
