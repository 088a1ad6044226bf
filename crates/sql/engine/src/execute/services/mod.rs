//! The one place where each [`Service`] is answered: at once if it can be, and otherwise for many
//! rows together.

mod advisory;
mod blind_draws;
mod cluster;
mod draws;
mod import_guard;
mod profiles;
mod replication;
mod sequence;
mod statistics;
mod system;
mod tally;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Timestamp};
use catalog::{Catalog, Oid, Privileges};
use coordinator::Reader;
use parser::ast::IsolationLevel;
use planner::{NewRow, Target};
use types::{
    Columns, Expr, Held, Inquiry, OnceId, Operation, Service, SqlError, Value, Volatility, time,
};

pub use blind_draws::BlindDraws;
pub use draws::Draws;
pub use sequence::{Sequences, oid_named};
pub use statistics::Observations;
pub use tally::Tally;

use super::catalog_reads::CatalogReads;
use super::{Context, Executor, Row};
use crate::effects::Effect;
use crate::{Failure, SessionState};

/// A year, which no clock overflows on.
const MAX_SLEEP_SECONDS: f64 = 365.0 * 24.0 * 3600.0;

/// All that is needed to answer without waiting. It holds no transaction, so a blind write has it.
#[derive(Clone, Copy)]
pub struct Services<'a> {
    pub executor: &'a Executor,
    pub session_state: &'a SessionState,
    pub catalog: &'a Rc<Catalog>,
    /// The role whose rights count, if not the session's current one.
    pub definer: Option<Oid>,
    /// The statement's, once it has begun to run.
    pub reader: Option<&'a Reader>,
    /// Whether its statement is being executed in a speculation, whose commit checks every definition.
    pub is_speculative: bool,
    /// Where a running statement notes its lookups of definitions.
    pub catalog_reads: Option<&'a CatalogReads>,
}

impl Services<'_> {
    fn current_role(&self) -> Oid {
        (self.definer).unwrap_or_else(|| self.session_state.variables.actor().current)
    }

    fn is_serializable(&self) -> bool {
        self.session_state.variables.isolation() == IsolationLevel::Serializable
    }

    /// With a later snapshot it could follow a commit that has a higher number, or a later time.
    fn fix_serializable_snapshot(&self) {
        if let Some(reader) = self.reader.filter(|_| self.is_serializable()) {
            reader.fix_snapshot();
        }
    }

    /// Requires one of `any_of` on an object that an expression has come to name.
    pub(super) fn require(&self, any_of: Privileges, object: Oid) -> Result<(), SqlError> {
        (self.session_state).require(self.current_role(), any_of, object, self.catalog)
    }

    /// Notes what a retry, or a later snapshot, must know of a call.
    fn note_call(&self, service: Service, operands: &[Value]) {
        // No client can tell one hidden key from another.
        if service.volatility() == Volatility::Volatile && service != Service::RowKey {
            self.session_state.effects.note(Effect::CalledVolatile);
        }
        if matches!(service, Service::StatementTime | Service::ClockTime) {
            self.session_state.has_read_clock.set(true);
            self.fix_serializable_snapshot();
        }
        (self.catalog_reads).inspect(|it| it.note_call(service, operands));
    }

    /// `None` if the answer must be waited for.
    pub(super) fn answer(
        &self,
        service: Service,
        operands: &[Value],
    ) -> Result<Option<Value>, SqlError> {
        let host = &self.executor.host;
        operands.iter().for_each(Value::charge_if_wide);
        if self.session_state.calls.are_confined() {
            super::routine::confined::check_service(service)?;
        }
        self.note_call(service, operands);
        Ok(Some(match service {
            Service::TimeZone => Value::Text(self.session_state.variables.style_name()),
            Service::Now => Value::TimestampTz(self.session_state.block_time.get()),
            Service::StatementTime => Value::TimestampTz(self.session_state.statement_time),
            Service::ClockTime => Value::TimestampTz(time::Timestamp::from_unix(host.wall_clock())),

            Service::User | Service::SessionUser => self.user_name(service),
            Service::Database => self.session_state.database.as_str().into(),
            Service::LastCommit => self.session_state.last_commit.get().map(bigint).into(),

            Service::ConnectionId => i64::from(self.session_state.connection_id).into(),
            Service::ClientAddress => self.client_address()?,
            Service::ClientPort => self.client_port(),
            Service::Query => self.query()?,
            Service::Variable | Service::ChangingVariable => self.variable(operands)?,
            Service::SetVariable => self.set_variable(operands)?,
            Service::Catalog(it @ Inquiry::Privilege(_)) => self.has_right(it, operands)?,
            Service::Catalog(inquiry) => self.mirror().answer(inquiry, operands)?,
            Service::Reference(ty) => {
                self.reference(ty, operands.first().unwrap_or(&Value::Null))?
            }

            Service::Random => ((host.random() >> 11) as f64 / (1_u64 << 53) as f64).into(),
            Service::RandomUuid => random_uuid(host),
            Service::RandomBytes => random_bytes(host, &operands[0])?,

            Service::CurrentValue => self.current_value(operands)?,
            Service::LastValue => self.last_value()?,
            Service::RowKey => self.row_key(),
            Service::TriggerDepth => (self.session_state.calls.trigger_depth() as i64).into(),

            // No `_`: whoever adds a service must say what a retry does about it.
            // These change nothing.
            Service::OracleTime
            | Service::Snapshot
            | Service::SnapshotName
            | Service::TransactionId
            | Service::AssignedId(_)
            | Service::XidSnapshot(_)
            | Service::CheckIndex
            | Service::SequenceRow
            | Service::Sleep
            | Service::TransitionRows
            | Service::ListeningChannels
            | Service::DefinedObjects
            | Service::DroppedObjects
            // `session::restore` undoes what these do.
            | Service::NextValue
            | Service::Notify
            | Service::Routine(_)
            // These note an `Effect` for whatever that cannot undo.
            | Service::SetValue
            | Service::Advisory(_)
            | Service::UnlockAll
            | Service::Statistics(_)
            | Service::Replication(_) => return Ok(None),
        }))
    }

    fn query(&self) -> Result<Value, SqlError> {
        let text = self.session_state.activity.query().map(Value::from);
        text.ok_or_else(|| SqlError::unsupported("current_query() in so long a query"))
    }

    fn client_port(&self) -> Value {
        let address = self.session_state.activity.address();
        address.map(|it| i64::from(it.port())).into()
    }

    fn client_address(&self) -> Result<Value, SqlError> {
        let address = self.session_state.activity.address();
        address.map_or(Ok(Value::Null), |it| {
            types::wire::parse(types::Type::Inet, &it.ip().to_canonical().to_string())
        })
    }

    /// An imported snapshot may be older than the role.
    pub(super) fn user_name(&self, service: Service) -> Value {
        let role = match service {
            Service::SessionUser => self.session_state.variables.actor().session,
            _ => self.current_role(),
        };
        let known = self.catalog.cluster().role(role).map(|it| it.name.clone());
        known
            .unwrap_or_else(|| self.session_state.variables.name_of(role))
            .into()
    }

    /// Fails if the expression calls a subquery, or a service that must be waited for.
    pub fn evaluate_at_once(
        &self,
        expr: &Expr,
        row: &[Value],
        parameters: &[Value],
    ) -> Result<Value, SqlError> {
        let services = *self;
        let shared = RefCell::default();
        expr.evaluate(
            &Served {
                services,
                row,
                shared,
            },
            parameters,
        )
    }

    /// The same of a row of expressions.
    pub fn row_at_once(
        &self,
        exprs: &[Expr],
        row: &[Value],
        parameters: &[Value],
    ) -> Result<Row, SqlError> {
        let (mut values, mut held) = (Row::with_capacity(exprs.len()), Held::default());
        for expr in exprs {
            let value = self.evaluate_at_once(expr, row, parameters)?;
            held.add(value.size_bytes())?;
            values.push(value);
        }
        Ok(values)
    }

    /// Who writes rows, and whether they are a dump's.
    pub fn writer(&self) -> (Oid, types::Vintage) {
        (self.current_role(), self.session_state.variables.vintage())
    }

    /// See [`Target::admit`].
    pub fn admit(&self, target: &Target, values: Row, kept: &[usize]) -> Result<NewRow, SqlError> {
        target.admit(values, kept, self.writer(), |check, row| {
            self.evaluate_at_once(check, row, &[])
        })
    }
}

impl Context<'_> {
    /// One answer for each list of operands, as if the calls were made in that order.
    pub(super) async fn serve(
        &self,
        service: Service,
        calls: Vec<Row>,
    ) -> Result<Vec<Value>, Failure> {
        if self.session_state.calls.are_confined() {
            super::routine::confined::check_service(service)?;
        } else if self.run.reader().is_ok_and(Reader::is_early) {
            return Err(Failure::needs_snapshot());
        } else if self.run.is_speculative() {
            return match service {
                Service::NextValue => self.next_values_blind(&calls).await,
                Service::Routine(call) => Box::pin(self.call_for_each(call, calls)).await,
                _ => Err(Failure::needs_snapshot()),
            };
        }
        let for_all = |value: Value| Ok(vec![value; calls.len()]);
        match service {
            Service::Snapshot => for_all(bigint(self.run.own_reader()?.export_snapshot())),
            Service::SnapshotName => {
                for_all(self.run.own_reader()?.export_snapshot().to_string().into())
            }
            Service::TransactionId | Service::AssignedId(_) | Service::XidSnapshot(_) => {
                for_all(Box::pin(self.tell_of_xids(service)).await?)
            }
            Service::Routine(call) => Box::pin(self.call_for_each(call, calls)).await,
            Service::SequenceRow => self.sequence_rows(&calls).await,
            Service::Statistics(it) => Box::pin(self.statistics(it, &calls)).await,
            Service::Replication(it) => Box::pin(self.replication(it, &calls)).await,
            Service::CheckIndex => self.check_indexes(&calls).await,
            Service::OracleTime => {
                let now = || self.executor.coordinator.now();
                for_all(bigint(
                    *self.run.kept.oracle_time().get_or_try_init(now).await?,
                ))
            }

            Service::UnlockAll => for_all(self.unlock_all().await?),
            Service::Advisory(call) => {
                let mut answers = Vec::with_capacity(calls.len());
                for name in &calls {
                    answers.push(self.advise(call, name).await?);
                }
                Ok(answers)
            }
            Service::Notify => Ok(calls
                .iter()
                .map(|it| self.notify(it))
                .collect::<Result<_, _>>()?),
            Service::Sleep => {
                let seconds = calls.iter().filter_map(|call| sleep_seconds(&call[0]));
                let span = Duration::from_secs_f64(seconds.sum::<f64>().min(MAX_SLEEP_SECONDS));
                let host = &self.executor.host;
                base::waiting::announced(host, host.sleep(span)).await;
                let answer = |call: &Row| sleep_seconds(&call[0]).map(|_| advisory::void());
                Ok(calls.iter().map(|call| answer(call).into()).collect())
            }
            Service::NextValue => self.draw_numbers(calls).await,
            Service::SetValue => self.set_values(&calls).await,

            _ => Err(unanswered().into()),
        }
    }

    async fn draw_numbers(&self, calls: Vec<Row>) -> Result<Vec<Value>, Failure> {
        self.services().fix_serializable_snapshot();
        match self.batch {
            Some(batch) => Ok(Box::pin(batch.draw(calls)).await),
            None => self.next_values(&calls).await,
        }
    }

    async fn tell_of_xids(&self, service: Service) -> Result<Value, Failure> {
        let txn = self.txn().await;
        let (txn, registers) = (
            txn.live()?,
            self.session_state.cluster_version() >= base::ClusterVersion::V8,
        );
        Ok(match service {
            Service::TransactionId => bigint(txn.xid(registers).await?),
            Service::AssignedId(_) => txn.assigned_xid().map(bigint).into(),
            _ => Box::pin(txn.xid_snapshot(self.run.own_reader()?, &self.executor.recorder))
                .await?
                .into(),
        })
    }

    fn notify(&self, call: &Row) -> Result<Value, SqlError> {
        let [channel, payload] = [0, 1].map(|it| call[it].as_text().unwrap_or(""));
        (self.session_state).notify(channel, payload, &self.executor.memory)?;
        Ok(advisory::void())
    }
}

struct Served<'a> {
    services: Services<'a>,
    row: &'a [Value],
    /// What each [`Operation::Once`] of the expression has given, by its id.
    shared: RefCell<Vec<(u32, Value)>>,
}

impl Columns for Served<'_> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.row.column(index)
    }

    fn ask(&self, operation: Operation, operands: &[Value]) -> Result<Value, SqlError> {
        let Operation::Service(service) = operation else {
            return Err(unanswered());
        };
        if service == Service::NextValue {
            return self.services.next_value_of_a_template(operands);
        }
        (self.services.answer(service, operands)?).ok_or_else(unanswered)
    }

    fn once(
        &self,
        OnceId(id): OnceId,
        _: &Expr,
        evaluate: &dyn Fn() -> Result<Value, SqlError>,
    ) -> Result<Value, SqlError> {
        if let Some((_, known)) = self.shared.borrow().iter().find(|it| it.0 == id) {
            return Ok(known.clone());
        }
        let value = evaluate()?;
        self.shared.borrow_mut().push((id, value.clone()));
        Ok(value)
    }
}

fn bigint(timestamp: Timestamp) -> Value {
    timestamp.0.cast_signed().into()
}

fn sleep_seconds(operand: &Value) -> Option<f64> {
    match operand {
        Value::Double(seconds) => Some(seconds.0.max(0.0)),
        _ => None,
    }
}

/// Of version 4.
fn random_uuid(host: &Host) -> Value {
    let mut bytes = (u128::from(host.random()) << 64 | u128::from(host.random())).to_be_bytes();
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Value::Uuid(bytes)
}

fn random_bytes(host: &Host, count: &Value) -> Result<Value, SqlError> {
    let bytes = std::iter::repeat_with(|| host.random().to_le_bytes()).flatten();
    match count.as_integer() {
        None => Ok(Value::Null),
        Some(count @ 1..=1024) => Ok(Vec::from_iter(bytes.take(count as usize)).into()),
        Some(_) => Err(SqlError::new(
            types::SqlState::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
            "Length not in range",
        )),
    }
}

fn unanswered() -> SqlError {
    SqlError::unsupported("waiting for a subquery or for the cluster in this place")
}
