//! Interprets PL/pgSQL, by walking its tree. Each expression is a query, which [`Nest::run`] plans once.

mod blocks;
mod cursors;
mod loops;
mod messages;
mod queries;
mod results;
mod variables;

use std::collections::BTreeMap;

use binder::ValueType;
use catalog::Catalog;
use futures_lite::FutureExt as _;
use parser::ast::plpgsql::{Action, Choice, Command, Jump, Program, Slot, Step};
use types::{SqlError, SqlState};

use super::cache::Site;
use super::template::Templating;
use super::{Invocation, Nest, Rows, Running, Variable, in_context};
use crate::Failure;

const EFFORT_FOR_A_STEP: usize = 512;

/// One run of a body.
struct Interpreter<'i, 'n> {
    nest: &'i mut Nest<'n>,
    program: &'i Program,
    sites: &'i [Site],
    /// `None` for a DO.
    invocation: Option<&'i Invocation>,
    /// By slot. A `record` has here the type of what it holds.
    variables: Vec<Variable>,
    declared: Vec<ValueType>,
    own_collations: BTreeMap<Slot, types::Collation>,
    /// That of `FOUND`.
    found: Slot,
    row_count: u64,
    results: Rows,
    /// The errors whose handlers are running, the innermost last.
    handling: Vec<Failure>,
    /// Whether the error that is on its way out says already where in this body it arose.
    is_error_placed: bool,
    /// How many loops are around the running statement.
    loops: usize,
    /// How many blocks around it would catch its error.
    guards: usize,
    /// False if it was called where it may end its transaction.
    is_atomic: bool,
}

/// Where to go after a statement.
enum Flow<'p> {
    Next,
    Exit(Option<&'p str>),
    Continue(Option<&'p str>),
    Return,
}

pub(super) async fn run(
    nest: &mut Nest<'_>,
    program: &Program,
    sites: &[Site],
    invocation: Option<Invocation>,
) -> Result<Rows, Failure> {
    let mut interpreter = Interpreter {
        is_atomic: !nest.may_commit || nest.txn.savepoints() > 0,
        nest,
        program,
        sites,
        invocation: invocation.as_ref(),
        variables: Vec::with_capacity(program.variables.len()),
        declared: Vec::new(),
        own_collations: BTreeMap::new(),
        found: invocation.as_ref().map_or(0, |it| it.types.len()),
        row_count: 0,
        results: Rows::default(),
        handling: Vec::new(),
        is_error_placed: false,
        loops: 0,
        guards: 0,
    };
    interpreter.take_arguments()?;
    let mut flow = interpreter.block(&program.body).await;
    let may_leave_writes = interpreter.nest.is_one_of_many && matches!(flow, Ok(Flow::Return));
    if !may_leave_writes && !interpreter.nest.postponed.is_empty() {
        flow = Box::pin(interpreter.settle_postponed(flow)).await;
    }
    if !matches!(flow?, Flow::Return) {
        let outcome = interpreter.leave(None).await;
        outcome.map_err(|it| in_context(it, interpreter.name()))?;
    }
    if let Some(Invocation {
        routine,
        returns,
        catalog,
        ..
    }) = &invocation
        && routine.returns_set
        && Catalog::may_reshape(returns.ty)
    {
        let now = Box::pin(interpreter.nest.catalog()).await?;
        if !std::rc::Rc::ptr_eq(&now, catalog) {
            interpreter.results.relabel(returns.ty, &now);
        }
    }
    Ok(interpreter.results)
}

impl<'i> Interpreter<'i, '_> {
    fn name(&self) -> String {
        let Some(invocation) = self.invocation else {
            return "PL/pgSQL function inline_code_block".to_owned();
        };
        let names = self.nest.session_state.names_in(invocation.catalog.clone());
        format!(
            "PL/pgSQL function {}",
            pg_catalog::Mirror::new(names).routine_name(&invocation.routine)
        )
    }

    fn place_error(&mut self, failure: Failure, line: usize, doing: &str) -> Failure {
        match std::mem::replace(&mut self.is_error_placed, true) {
            true => failure,
            false => in_context(failure, format!("{} line {line} {doing}", self.name())),
        }
    }

    /// Makes the writes that have been put off. If one fails, that replaces the `outcome` of what followed it.
    async fn settle_postponed<T>(&mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        let Some(failure) = self.nest.settle_postponed().await else {
            return outcome;
        };
        self.is_error_placed = true;
        Err(failure)
    }

    fn steps(&mut self, steps: &'i [Step]) -> Running<'_, Flow<'i>> {
        async move {
            // Even an empty loop can be cancelled.
            base::effort::progress(EFFORT_FOR_A_STEP * (1 + steps.len()));
            let _level = self.nest.templating.map(Templating::descend).transpose()?;
            for step in steps {
                match self.step(step).await {
                    Ok(Flow::Next) => {}
                    Ok(flow) => return Ok(flow),
                    Err(failure) => {
                        return Err(self.place_error(
                            failure,
                            step.line,
                            &format!("at {}", step.action.name()),
                        ));
                    }
                }
            }
            Ok(Flow::Next)
        }
        .boxed_local()
    }

    async fn step(&mut self, step: &'i Step) -> Result<Flow<'i>, Failure> {
        // These do more than run SQL and compute.
        if let Action::Raise(_)
        | Action::Open(..)
        | Action::Fetch(..)
        | Action::Close(_)
        | Action::End { .. } = step.action
        {
            self.nest.make_postponed().await?;
        }
        match &step.action {
            Action::Block(block) => return Box::pin(self.block(block)).await,
            Action::Choose(choice) => return self.choose(choice).await,
            Action::Loop(it) => {
                self.loops += 1;
                let flow = Box::pin(self.repeat(it)).await;
                self.loops -= 1;
                return flow;
            }
            Action::Exit(jump) => return self.jump(jump, Flow::Exit).await,
            Action::Continue(jump) => return self.jump(jump, Flow::Continue).await,
            Action::Return(value) => {
                return self.leave(value.as_ref()).await.map(|()| Flow::Return);
            }
            Action::Assign(target, value) if value.literal().is_some() => {
                Box::pin(self.assign_literal(target, value)).await?
            }
            Action::Assign(target, value) => self.assign_expression(target, value).await?,
            Action::Perform(query) => self.perform(query).await?,
            Action::Run(Command::Static(sql), None)
                if (self.loops > 0 || self.nest.is_one_of_many)
                    && Box::pin(self.postpone(sql, step)).await? => {}
            Action::Run(command, into) => self.run_command(command, into.as_ref()).await?,
            Action::ReturnNext(value) => Box::pin(self.add_result(value.as_ref())).await?,
            Action::ReturnQuery(command) => Box::pin(self.return_query(command)).await?,
            Action::Raise(raise) => Box::pin(self.raise(raise, step.line)).await?,
            Action::Reraise => return Err(self.reraise()),
            Action::Assert(condition, message) => {
                Box::pin(self.assert(condition, message.as_ref())).await?
            }
            Action::Diagnose { is_stacked, items } => {
                Box::pin(self.diagnose(*is_stacked, items, step)).await?
            }
            Action::Open(..) | Action::Fetch(..) | Action::Close(_)
                if self.nest.templating.is_some()
                    || self.variables.iter().any(|it| it.late.is_some()) =>
            {
                return Err(Failure::needs_snapshot());
            }
            Action::Open(cursor, opening) => Box::pin(self.open(*cursor, opening)).await?,
            Action::Fetch(cursor, direction, targets) => {
                Box::pin(self.fetch(*cursor, direction, targets)).await?
            }
            Action::Close(cursor) => self.close(*cursor)?,
            Action::End { commits, chains } => {
                Box::pin(self.nest.end_transaction((*commits, *chains))).await?
            }
        }
        Ok(Flow::Next)
    }

    async fn choose(&mut self, choice: &'i Choice) -> Result<Flow<'i>, Failure> {
        if let Some((slot, subject)) = &choice.subject {
            let (value, ty) = self.evaluate(subject).await?;
            self.give(*slot, value, ty);
        }
        for (condition, steps) in &choice.arms {
            if self.holds(condition).await? {
                return self.steps(steps).await;
            }
        }
        match &choice.otherwise {
            Some(steps) => self.steps(steps).await,
            None if choice.is_case => {
                Err(SqlError::new(SqlState::CASE_NOT_FOUND, "case not found")
                    .with_hint("CASE statement is missing ELSE part.")
                    .into())
            }
            None => Ok(Flow::Next),
        }
    }

    async fn jump(
        &mut self,
        jump: &'i Jump,
        flow: fn(Option<&'i str>) -> Flow<'i>,
    ) -> Result<Flow<'i>, Failure> {
        match &jump.condition {
            Some(condition) if !self.holds(condition).await? => Ok(Flow::Next),
            _ => Ok(flow(jump.label.as_deref())),
        }
    }
}

fn null_not_allowed(message: impl Into<String>) -> Failure {
    SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message).into()
}
