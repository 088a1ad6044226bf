//! Gathers what the statistics views show, and answers the functions that go with them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use base::TableId;
use catalog::{Catalog, Extent, Oid, Privileges, Relation, Role, Table, denied};
use pg_catalog::{Need, Observed, Sessions};
use stats::locks::{Inspect, Inspection};
use stats::{Findings, Pid, Signal, State, StatementKey, Topic};
use tokio::sync::OnceCell;
use types::{Array, SqlError, SqlState, Statistic, Type, Value};

use super::advisory::void;
use crate::Failure;
use crate::effects::Effect;
use crate::execute::{Context, Row};

/// How often `pg_terminate_backend` looks whether a session has gone, if it is to wait for that.
const TERMINATION_POLL: Duration = Duration::from_millis(20);

/// A statement asks the cluster for each of these once, however many rows it needs them for.
#[derive(Default)]
pub struct Observations {
    sessions: OnceCell<Rc<Sessions>>,
    sizes: OnceCell<BTreeMap<TableId, u64>>,
}

impl Context<'_> {
    pub(super) async fn observe(&self, need: Need) -> Result<Observed, Failure> {
        let mut seen = Observed::new(self.services().mirror(), self.judge());
        match need {
            Need::Sessions => seen.sessions = self.sessions().await,
            Need::Statements => seen.findings = self.statements().await,
            Need::Counts => seen.findings = self.ask(Topic::Counts).await,
            Need::Locks => {
                seen.sessions = self.sessions().await;
                seen.shards = self.inspect(Inspect::Locks).await;
            }
            Need::Profiles => {
                self.each_profile(&seen.readable_tables(), |table, it| {
                    seen.add_profile(table, it)
                })
                .await
            }
            Need::HotKeys => seen.shards = self.inspect(Inspect::HotKeys).await,
        }
        let (own, judge) = (self.session_state.database_oid, self.judge());
        let others = judge
            .cluster()
            .databases()
            .map(|it| it.oid)
            .filter(|it| *it != own);
        let mut unnamed = seen.stores_mentioned();
        seen.name_stores(&mut unnamed, &judge);
        for database in [own].into_iter().chain(others) {
            if !unnamed.is_empty() {
                seen.name_stores(
                    &mut unnamed,
                    &self.executor.catalogs.latest(database).await?.0,
                );
            }
        }
        for database in seen.databases_of_awaited_tables() {
            seen.name_awaited_tables(&self.executor.catalogs.latest(database).await?.0);
        }
        Ok(seen)
    }

    async fn statements(&self) -> Findings {
        let mut findings = self.ask(Topic::Statements).await;
        let has_errors = findings.statements.values().any(|it| it.1.errors > 0);
        if has_errors
            && findings.silent.is_empty()
            && self.session_state.cluster_version() >= base::ClusterVersion::V8
        {
            findings.set_failed_times(&self.ask(Topic::FailedTimes).await);
        }
        findings
    }

    pub(super) async fn statistics(
        &self,
        statistic: Statistic,
        calls: &[Row],
    ) -> Result<Vec<Value>, Failure> {
        let mut answers = Vec::with_capacity(calls.len());
        for operands in calls {
            answers.push(match operands.contains(&Value::Null) {
                true => Value::Null,
                false => self.statistic(statistic, operands).await?,
            });
        }
        Ok(answers)
    }

    async fn statistic(&self, statistic: Statistic, operands: &[Value]) -> Result<Value, Failure> {
        let number = |place: usize| operands.get(place).and_then(Value::as_integer).unwrap_or(0);
        let pid = Pid(number(0) as i32);
        match statistic {
            Statistic::Blockers => {
                let blockers = self.sessions().await.blockers_of(pid).into_iter();
                let ty = Type::Integer.array().expect("there are arrays of integers");
                Ok(Array::list(ty, blockers.map(|it| i64::from(it.0).into()).collect())?.into())
            }
            Statistic::Cancel => Ok(self.signal(pid, Signal::Cancel).await?.into()),
            Statistic::Terminate => Ok(self.terminate(pid, number(1)).await?.into()),
            Statistic::ResetStatements => {
                let (role, database, query) = (
                    number(0) as u32,
                    number(1) as u32,
                    number(2).cast_unsigned(),
                );
                let topic = Topic::ResetStatements(StatementKey {
                    role,
                    database,
                    query,
                });
                self.reset(topic, "pg_stat_statements_reset").await
            }
            Statistic::ResetCounts => {
                self.reset(
                    Topic::ResetCounts(self.session_state.database_oid.0),
                    "pg_stat_reset",
                )
                .await
            }
            Statistic::DatabaseSize => self.database_size(&operands[0]).await,
            Statistic::RelationSize | Statistic::IndexesSize | Statistic::TotalSize => {
                self.relation_size(statistic, operands).await
            }
        }
    }

    /// The catalog that says what the role may do.
    fn judge(&self) -> Rc<Catalog> {
        self.session_state.judge_or(&self.run.catalog)
    }

    fn observations(&self) -> &Observations {
        self.run.kept.observations.get_or_init(Box::default)
    }

    fn tell(&self, notice: String) {
        let mut notices = self.run.notices.borrow_mut();
        if notices.last() != Some(&notice) {
            notices.push(notice);
        }
    }

    async fn ask(&self, topic: Topic) -> Findings {
        let findings = self.executor.recorder.ask_cluster(topic).await;
        if !findings.silent.is_empty() {
            self.tell(format!(
                "these coordinators did not answer, and are left out: {}",
                findings.silent.join(", ")
            ));
        }
        findings
    }

    async fn inspect(&self, question: Inspect) -> Inspection {
        let found = self.executor.coordinator.inspect(question).await;
        if !found.silent.is_empty() {
            let shards = Vec::from_iter(found.silent.iter().map(ToString::to_string));
            self.tell(format!(
                "these shards did not answer, and are left out: {}",
                shards.join(", ")
            ));
        }
        found
    }

    async fn sessions(&self) -> Rc<Sessions> {
        let gather = async || {
            let (all, own) = (
                self.ask(Topic::Sessions).await.sessions,
                Pid(self.session_state.connection_id),
            );
            let waits = match all
                .iter()
                .any(|it| it.state == State::Active && it.pid != own)
            {
                true => self.inspect(Inspect::Waits).await.waits,
                false => Vec::new(),
            };
            Rc::new(Sessions::new(all, waits))
        };
        self.observations()
            .sessions
            .get_or_init(gather)
            .await
            .clone()
    }

    async fn signal(&self, pid: Pid, signal: Signal) -> Result<bool, Failure> {
        let Some(target) = self.ask(Topic::Session(pid)).await.sessions.pop() else {
            self.tell(format!("PID {} is not a PostgreSQL backend process", pid.0));
            return Ok(false);
        };
        let (judge, role) = (self.judge(), Oid(target.role));
        let rights = judge.rights(self.services().current_role());
        let (verb, object, done) = match signal {
            Signal::Cancel => ("cancel", "query", "canceled"),
            Signal::Terminate => ("terminate", "process", "terminated"),
        };
        if judge.rights(role).is_superuser() && !rights.is_superuser() {
            return Err(denied(format!("must be a superuser to {verb} superuser {object}")).into());
        }
        if !rights.acts_as_any(&[role, Role::SIGNAL_BACKEND]) {
            let whose = format!("the role whose {object} is being {done}");
            return Err(denied(format!(
                "must be a member of {whose} or member of pg_signal_backend"
            ))
            .into());
        }
        self.session_state.effects.note(Effect::Signalled);
        let (user, connection) = (
            &self.session_state.login.name,
            self.session_state.connection_id,
        );
        let (pid_named, at) = (pid.0, target.coordinator);
        tracing::info!(target: "audit", ?user, connection, "asked to {verb} session {pid_named} at {at}");
        Ok(!self
            .ask(Topic::Signal(pid, role.0, signal))
            .await
            .sessions
            .is_empty())
    }

    async fn terminate(&self, pid: Pid, milliseconds: i64) -> Result<bool, Failure> {
        let negative = |_| {
            SqlError::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                "\"timeout\" must not be negative",
            )
        };
        let (host, timeout) = (
            &self.executor.host,
            Duration::from_millis(milliseconds.try_into().map_err(negative)?),
        );
        let (is_signalled, deadline) = (
            self.signal(pid, Signal::Terminate).await?,
            host.now() + timeout,
        );
        while is_signalled && !timeout.is_zero() {
            let left = self.ask(Topic::Session(pid)).await;
            if left.sessions.is_empty() && left.silent.is_empty() {
                break;
            }
            if host.now() >= deadline {
                self.tell(format!(
                    "backend with PID {} did not terminate within {milliseconds} milliseconds",
                    pid.0
                ));
                return Ok(false);
            }
            host.sleep(TERMINATION_POLL).await;
        }
        Ok(is_signalled)
    }

    async fn reset(&self, topic: Topic, function: &str) -> Result<Value, Failure> {
        if !self
            .judge()
            .rights(self.services().current_role())
            .is_superuser()
        {
            return Err(catalog::denied_for("function", function).into());
        }
        self.ask(topic).await;
        Ok(void())
    }

    pub(super) async fn sizes(&self) -> &BTreeMap<TableId, u64> {
        let gather = async || {
            let mut sizes = BTreeMap::new();
            for (store, bytes) in self.inspect(Inspect::Sizes).await.sizes {
                *sizes.entry(store).or_default() += bytes;
            }
            sizes
        };
        self.observations().sizes.get_or_init(gather).await
    }

    async fn size_of(&self, stores: impl IntoIterator<Item = TableId>) -> Value {
        let sizes = self.sizes().await;
        let bytes: u64 = stores.into_iter().filter_map(|it| sizes.get(&it)).sum();
        bytes.cast_signed().into()
    }

    async fn relation_size(
        &self,
        statistic: Statistic,
        operands: &[Value],
    ) -> Result<Value, Failure> {
        Ok(
            match self.services().stores_to_measure(statistic, operands)? {
                Some(stores) if stores.is_empty() => 0.into(),
                Some(stores) => self.size_of(stores).await,
                None => Value::Null,
            },
        )
    }

    async fn database_size(&self, named: &Value) -> Result<Value, Failure> {
        let Some(database) = self.services().database_to_measure(named, &self.judge())? else {
            return Ok(Value::Null);
        };
        let (catalog, _) = self.executor.catalogs.latest(database).await?;
        Ok(self
            .size_of(BTreeSet::from_iter(
                catalog.tables().flat_map(|it| stores_of(it)),
            ))
            .await)
    }
}

impl super::Services<'_> {
    /// What makes up the size of a relation, if there is such a one. A primary key takes no room of its
    /// own, since rows are stored in its order.
    pub(in crate::execute) fn stores_to_measure(
        &self,
        statistic: Statistic,
        operands: &[Value],
    ) -> Result<Option<Vec<TableId>>, SqlError> {
        let oid = super::oid_named(&operands[0]);
        let Some(relation) = oid.and_then(|it| self.catalog.relation(it)) else {
            return Ok(oid.is_some_and(pg_catalog::Relation::exists).then(Vec::new));
        };
        let (own, indexes) = match relation {
            Relation::Table(table) => (Some(table.id), Vec::from_iter(stores_of(table).skip(1))),
            Relation::Index(table, index) => {
                (Some(index.id).filter(|it| *it != table.id), Vec::new())
            }
            _ => (None, Vec::new()),
        };
        let stores = match (statistic, operands.get(1).and_then(Value::as_text)) {
            (Statistic::RelationSize, None | Some("main")) => Vec::from_iter(own),
            (Statistic::IndexesSize, _) => indexes,
            (_, None) => own.into_iter().chain(indexes).collect(),
            (_, Some("fsm" | "vm" | "init")) => Vec::new(),
            (_, Some(_)) => return Err(SqlError::invalid_parameter("invalid fork name")),
        };
        Ok(Some(stores))
    }

    /// Fails unless the role may ask for its size.
    pub(in crate::execute) fn database_to_measure(
        &self,
        named: &Value,
        judge: &Catalog,
    ) -> Result<Option<Oid>, SqlError> {
        let database = match named.as_text() {
            Some(name) => Some(judge.cluster().database_named(name).ok_or_else(|| {
                SqlError::new(
                    SqlState::INVALID_CATALOG_NAME,
                    format!("database \"{name}\" does not exist"),
                )
            })?),
            None => named
                .as_integer()
                .and_then(|oid| judge.cluster().database(Oid(oid as u32))),
        };
        let Some(database) = database.and_then(|it| judge.object(it.oid)) else {
            return Ok(None);
        };
        let rights = judge.rights(self.current_role());
        if !rights.acts_as(Role::READ_ALL_STATS) {
            rights.require(Privileges::CONNECT, &database, Extent::Whole)?;
        }
        Ok(Some(database.oid()))
    }
}

/// That of its rows, and then those of its indexes.
fn stores_of(table: &Table) -> impl Iterator<Item = TableId> {
    [table.id]
        .into_iter()
        .chain(table.indexes.iter().map(|it| it.id))
}
