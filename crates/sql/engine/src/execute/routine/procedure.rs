//! CALL and DO, and the COMMIT or ROLLBACK that either may have inside it.

use catalog::Oid;
use coordinator::{Isolation, Txn};
use futures_lite::FutureExt as _;
use parser::ast::Statement;
use parser::ast::plpgsql::Heading;
use parser::ast::{IsolationLevel, SessionStatement, SetScope, TransactionMode};
use types::{Collation, SqlError, SqlState, Value};

use super::cache::{Code, Compiled};
use super::outcome::Outcome;
use super::rows::Collector;
use super::source::Source;
use super::{Invocation, Nest, Rows, Running, plpgsql};
use crate::effects::Effect;
use crate::execute::{Context, Executor, Parameters, Permitted, Row, Run};
use crate::session::Undo;
use crate::variables::{ISOLATION, Moment};
use crate::{CommandTag, Failure, RowSink, SessionState};

/// The level that `statement` gives its transaction, if that is all that it does.
pub(super) fn level_set_by(statement: &Statement) -> Option<IsolationLevel> {
    match statement {
        Statement::Session(SessionStatement::SetTransaction(modes))
            if let [TransactionMode::Isolation(level)] = modes[..] =>
        {
            Some(level)
        }
        Statement::Session(SessionStatement::Set {
            name,
            values: Some(values),
            ..
        }) if name.eq_ignore_ascii_case(ISOLATION.name) => {
            let text = crate::variables::join(name, values);
            (IsolationLevel::ALL.into_iter()).find(|it| it.name().eq_ignore_ascii_case(&text))
        }
        _ => None,
    }
}

impl Executor {
    pub(super) fn nest<'a>(
        &'a self,
        session_state: &'a SessionState,
        txn: &'a mut dyn Txn,
    ) -> Nest<'a> {
        Nest {
            executor: self,
            session_state,
            txn,
            caller: None,
            sight: None,
            firing: None,
            may_commit: session_state.calls.is_at_top_and_alone(),
            is_looping_over_a_write: false,
            has_failed_reading_ahead: false,
            collation: None,
            sponsor: None,
            just_opened: None,
            templating: None,
            postponed: Default::default(),
            is_one_of_many: false,
        }
    }

    /// Runs a client's CALL.
    pub(in crate::execute) async fn call(
        &self,
        plan: &Permitted,
        parameters: &Parameters,
        session_state: &SessionState,
        txn: &mut dyn Txn,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mut arguments = Collector {
            executor: self,
            session_state,
            rows: Rows::default(),
        };
        let run = Run::new(plan, parameters, txn);
        Context::new(self, session_state, &run, txn)
            .run_to_end(&plan.root, &mut arguments)
            .await?;
        drop(run);
        let outputs = self
            .nest(session_state, txn)
            .call_procedure(arguments.rows)
            .await?;
        if !outputs.is_empty() {
            sink.restyle(session_state.variables.style());
            sink.define_by(&plan.plan_context.catalog);
            sink.rows(vec![outputs.into_iter().map(|it| it.1).collect()])
                .await?;
        }
        Ok(CommandTag::Plain("CALL"))
    }

    /// Runs a client's DO.
    pub(in crate::execute) async fn run_block(
        &self,
        body: &str,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<CommandTag, Failure> {
        self.nest(session_state, txn).run_block(body).await
    }
}

impl Nest<'_> {
    /// For a CALL or a DO among its own statements, or a call that follows templates.
    pub(super) fn inner(&mut self) -> Nest<'_> {
        Nest {
            may_commit: self.may_commit,
            is_looping_over_a_write: self.is_looping_over_a_write,
            templating: self.templating,
            ..self.executor.nest(self.session_state, self.txn)
        }
    }

    pub(super) fn run_block<'f>(&'f mut self, body: &'f str) -> Running<'f, CommandTag> {
        async move {
            let _frame = self.session_state.calls.enter(None, None)?;
            let parse =
                |text: &str| parser::parse_plpgsql(text, &Heading::ANONYMOUS).map(Code::PlPgSql);
            let compiled = Compiled::new(body, &self.executor.memory, parse)?;
            let Code::PlPgSql(program) = &compiled.code else {
                unreachable!("it was parsed as that")
            };
            plpgsql::run(self, program, &compiled.sites, None).await?;
            Ok(CommandTag::Plain("DO"))
        }
        .boxed_local()
    }

    /// As [`run`](Self::run), which of a CALL only evaluates the arguments.
    pub(super) async fn run_or_call(&mut self, source: Source<'_>) -> Result<Outcome, Failure> {
        let mut outcome = self.run(source).await?;
        if let Some(Statement::Call(_)) = source.statement {
            let outputs = self.inner().call_procedure(outcome.rows).await?;
            outcome.rows = Rows::just(outputs.into_iter().map(|it| it.1).collect());
        }
        Ok(outcome)
    }

    /// Takes the row that a CALL is bound to give. Returns each output, after the slot of its variable.
    pub(super) async fn call_procedure(
        &mut self,
        call: Rows,
    ) -> Result<Vec<(Option<usize>, Value)>, Failure> {
        let (catalog, mut call) = (self.catalog().await?, call.into_iter().flatten());
        let oid = Oid(call
            .next()
            .and_then(|it| it.as_integer())
            .expect("a CALL names its procedure") as u32);
        let outputs = catalog.routine(oid).map_or(0, |it| it.outputs().count());
        let slots = Vec::from_iter(
            call.by_ref()
                .take(outputs)
                .map(|it| it.as_integer().map(|it| it as usize)),
        );
        let collation = call
            .next()
            .and_then(|it| Collation::named(it.as_text()?).ok());
        let values = match self
            .invoke(Invocation::new((oid, collation), call.collect(), &catalog)?)
            .await?
            .into_value()
        {
            Value::Record(record) => record.values().to_vec(),
            _ => Row::from_iter(slots.iter().map(|_| Value::Null)),
        };
        Ok(slots.into_iter().zip(values).collect())
    }

    /// Ends the transaction, and puts a new one in its place.
    pub(super) async fn end_transaction(
        &mut self,
        (commits, chains): (bool, bool),
    ) -> Result<(), Failure> {
        if self.txn.live()?.savepoints() > 0 || !self.may_commit {
            let message = match self.may_commit {
                true if commits => "cannot commit while a subtransaction is active",
                true => "cannot roll back while a subtransaction is active",
                false => "invalid transaction termination",
            };
            return Err(SqlError::new(SqlState::INVALID_TRANSACTION_TERMINATION, message).into());
        }
        if self.is_looping_over_a_write {
            let message =
                "cannot perform transaction commands inside a cursor loop that is not read-only";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        self.finish_loop_queries().await?;
        let (executor, session_state) = (self.executor, self.session_state);
        match commits {
            true => (session_state.before_commit(executor, Some(self.txn.live_mut()?))).await?,
            false => session_state.calls.close_cursors(),
        }
        session_state.watches.borrow_mut().clear();
        // The session must have some transaction, whatever becomes of this one.
        let ended = std::mem::replace(
            self.txn.live_mut()?,
            executor.coordinator.begin_beside_locks().await?,
        );
        if commits {
            session_state.shield.raise();
            let outcome = executor.commit(session_state, ended).await;
            if let Ok(timestamp) = outcome {
                timestamp.inspect(|_| session_state.effects.note(Effect::Committed));
                session_state.after_commit(timestamp).await;
            }
            session_state.shield.lower();
            outcome?;
        } else {
            session_state.before_rollback().await;
            ended.roll_back().await;
            session_state.restore(Undo::Rollback);
        }
        session_state.effects.note(Effect::EndedTransaction);
        self.begin_transaction(chains).await
    }

    /// No retry can go back past a commit. So unless the client has named a level, the rest of the call
    /// runs at READ COMMITTED, where each statement is retried by itself.
    async fn begin_transaction(&mut self, chains: bool) -> Result<(), Failure> {
        let (host, session_state, variables) = (
            &self.executor.host,
            self.session_state,
            &self.session_state.variables,
        );
        if !chains {
            variables.open_block();
        }
        let named = variables.named_isolation();
        let is_lowered = named.is_none() || chains && session_state.calls.is_level_lowered();
        session_state
            .block_time
            .set(types::time::Timestamp::from_unix(host.wall_clock()));
        (self.begin_at(named.unwrap_or(IsolationLevel::ReadCommitted))).await?;
        session_state.calls.set_level_lowered(is_lowered);
        Ok(())
    }

    /// Replaces a transaction that has done nothing.
    pub(super) async fn begin_at(&mut self, level: IsolationLevel) -> Result<(), Failure> {
        let (session_state, variables) = (self.session_state, &self.session_state.variables);
        variables.set(
            ISOLATION.name,
            Some(level.name()),
            SetScope::Local,
            Moment::BeforeQuery,
        )?;
        session_state
            .clearance
            .borrow_mut()
            .start(self.executor.host.now());
        session_state.calls.set_transaction_new(true);
        session_state.calls.set_level_lowered(false);
        let txn = self.txn.live_mut()?;
        *txn = self.executor.coordinator.begin().await?;
        txn.isolate(match level {
            IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted => {
                Isolation::ReadCommitted
            }
            IsolationLevel::RepeatableRead => Isolation::RepeatableRead,
            IsolationLevel::Serializable => Isolation::Serializable,
        });
        txn.join(&session_state.locks);
        txn.forgo_retry();
        txn.act_for([variables.actor().session.0, variables.actor().current.0]);
        Ok(())
    }
}
