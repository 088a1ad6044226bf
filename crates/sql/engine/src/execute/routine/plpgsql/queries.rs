//! Expressions, statements of SQL, and EXECUTE.

use std::collections::BTreeMap;

use binder::{BetweenRows, Environment, ValueType, VariableName};
use catalog::Namespace;
use parser::ast::Statement;
use parser::ast::plpgsql::{Command, Into, Name, Program, Slot, Sql, Step};
use types::{Collation, SqlError, SqlState, Type, Value};

use super::super::source::Needed;
use super::{Interpreter, null_not_allowed};
use crate::execute::firing::Firing;
use crate::execute::routine::cache::{Code, Compiled, Site};
use crate::execute::routine::convert::{Typed, full_type};
use crate::execute::routine::outcome::Outcome;
use crate::execute::routine::postponed::Origin;
use crate::execute::routine::source::{Source, numbered};
use crate::execute::routine::{Variable, in_context};
use crate::{CommandTag, Failure};

fn syntax_error(message: impl std::convert::Into<String>) -> Failure {
    SqlError::new(SqlState::SYNTAX_ERROR, message).into()
}

/// As [`only_value`], with all that is known of its type.
pub(super) fn only_value_in_full(outcome: Outcome) -> Result<(Value, ValueType), Failure> {
    let first = outcome.columns().and_then(<[_]>::first);
    let full = first.map(|it| full_type(it, &outcome.description));
    let (value, ty) = only_value(outcome)?;
    Ok((value, full.unwrap_or(ty.into())))
}

pub(super) fn only_value(outcome: Outcome) -> Result<Typed, Failure> {
    match (
        outcome.columns().unwrap_or_default(),
        outcome.rows.as_slice(),
    ) {
        ([_], [_, _, ..]) => Err(SqlError::new(
            SqlState::CARDINALITY_VIOLATION,
            "query returned more than one row",
        )
        .into()),
        ([only], _) => {
            let ty = only.ty;
            Ok((outcome.rows.into_value(), ty))
        }
        (all, _) => Err(syntax_error(format!(
            "query returned {} columns",
            all.len()
        ))),
    }
}

/// The first `count` of `variables` may be called by their numbers.
fn environment_of(
    sql: &Sql,
    (program, variables, count): (&Program, &[Variable], usize),
    firing: Option<&Firing>,
    (collation, own_collations): (Option<Collation>, &BTreeMap<Slot, Collation>),
) -> Environment {
    let visible = Name::chain(&program.names, sql.scope).map(|it| VariableName {
        label: it.label.clone(),
        name: it.name.clone(),
        slot: it.slot,
    });
    Environment {
        names: visible.collect(),
        numbered: count,
        precedence: program.precedence,
        collation,
        own_collations: own_collations.clone(),
        ..in_trigger(firing, variables)
    }
}

fn in_trigger(firing: Option<&Firing>, variables: &[Variable]) -> Environment {
    Environment {
        transition_tables: firing
            .map(|it| (it.table.oid, it.definition().transition_tables.clone())),
        ..numbered(variables)
    }
}

fn binder_of(
    sql: &Sql,
    scope: (&Program, &[Variable], usize),
    firing: Option<&Firing>,
    collations: (Option<Collation>, &BTreeMap<Slot, Collation>),
) -> impl Fn(Option<&Statement>, &Namespace) -> Result<binder::BoundStatement, SqlError> {
    move |other: Option<&Statement>, names: &Namespace| {
        let environment = environment_of(sql, scope, firing, collations);
        binder::bind_in(other.unwrap_or(&sql.statement), names, environment)
    }
}

/// What an EXECUTE has been given.
pub(super) struct Dynamic {
    text: String,
    pub compiled: Compiled,
    pub variables: Vec<Variable>,
}

impl Dynamic {
    pub fn statements(&self) -> &[Statement] {
        let Code::Sql(statements) = &self.compiled.code else {
            unreachable!("it was parsed as that")
        };
        statements
    }

    pub fn environment(&self, firing: Option<&Firing>) -> Environment {
        in_trigger(firing, &self.variables)
    }
}

/// A query that only reads or locks, for a loop or a cursor.
#[derive(Clone, Copy)]
pub(super) enum Query<'q> {
    Static(&'q Sql),
    Dynamic(&'q Dynamic),
}

impl<'q> Query<'q> {
    pub fn of_sql(sql: &'q Sql) -> Option<Self> {
        is_query(&sql.statement).then_some(Self::Static(sql))
    }

    pub fn of_dynamic(dynamic: &'q Dynamic) -> Option<Self> {
        matches!(dynamic.statements(), [only] if is_query(only)).then_some(Self::Dynamic(dynamic))
    }
}

fn is_query(statement: &Statement) -> bool {
    matches!(statement, Statement::Select(_)) && statement.writes().is_none()
}

impl Interpreter<'_, '_> {
    /// Opens a query, between whose rows anything may run. See [`BetweenRows`].
    pub(super) async fn open_query(
        &mut self,
        query: Query<'_>,
        needed: Needed,
        defers_errors: bool,
    ) -> Result<Outcome, Failure> {
        let (statement, text, site, variables) = match query {
            Query::Static(it) => (
                &*it.statement,
                &it.text,
                &self.sites[it.site],
                &self.variables,
            ),
            Query::Dynamic(it) => (
                &it.statements()[0],
                &it.text,
                &it.compiled.sites[0],
                &it.variables,
            ),
        };
        let (scope, firing) = (
            (self.program, &self.variables[..], self.found),
            self.nest.firing,
        );
        let collations = (self.nest.collation, &self.own_collations);
        let bind = |other: Option<&Statement>, names: &Namespace| {
            let environment = match query {
                Query::Static(sql) => environment_of(sql, scope, firing, collations),
                Query::Dynamic(dynamic) => dynamic.environment(firing),
            };
            let mut bound = binder::bind_in(other.unwrap_or(statement), names, environment)?;
            bound.between_rows = Some(BetweenRows { defers_errors });
            Ok(bound)
        };
        // A plan that defers errors is slower, and so is not kept.
        let own_site = Site::default();
        let source = Source {
            statement: Some(statement),
            site: if defers_errors { &own_site } else { site },
            variables,
            bind: &bind,
            wanted: usize::MAX,
            needed,
        };
        (self.nest.run(source).await)
            .map_err(|it| in_context(it, format!("SQL statement \"{text}\"")))
    }

    pub(super) async fn run_sql(&mut self, sql: &Sql, wanted: usize) -> Result<Outcome, Failure> {
        self.run_sql_for(sql, wanted, Needed::Now).await
    }

    pub(super) async fn run_sql_for(
        &mut self,
        sql: &Sql,
        wanted: usize,
        needed: Needed,
    ) -> Result<Outcome, Failure> {
        let variables = &self.variables;
        let bind = binder_of(
            sql,
            (self.program, variables, self.found),
            self.nest.firing,
            (self.nest.collation, &self.own_collations),
        );
        let source = Source {
            statement: Some(&sql.statement),
            site: &self.sites[sql.site],
            variables,
            bind: &bind,
            wanted,
            needed,
        };
        self.nest
            .run(source)
            .await
            .map_err(|failure| match sql.is_expression {
                true => failure,
                false => in_context(failure, format!("SQL statement \"{}\"", sql.text)),
            })
    }

    /// [Puts off](crate::execute::routine::postponed) a write, if it can. False, with nothing done, if not.
    pub(super) async fn postpone(&mut self, sql: &Sql, step: &Step) -> Result<bool, Failure> {
        // A handler would see from the variables how far the routine had got.
        if self.program.may_read_row_count || self.guards > 0 {
            return Ok(false);
        }
        let (planned, parameters) = {
            let variables = &self.variables;
            let source = Source {
                statement: Some(&sql.statement),
                site: &self.sites[sql.site],
                variables,
                bind: &binder_of(
                    sql,
                    (self.program, variables, self.found),
                    self.nest.firing,
                    (self.nest.collation, &self.own_collations),
                ),
                wanted: usize::MAX,
                needed: Needed::Never,
            };
            let Some(planned) = self.nest.plan_to_postpone(source).await else {
                return Ok(false);
            };
            let parameters = source.parameters_for(&planned)?;
            (planned, parameters)
        };
        if !self.nest.is_postponing(&planned) {
            // Making the writes of another statement may bring a later catalog than this was planned in.
            if !self.nest.postponed.is_empty() {
                return Ok(false);
            }
            let origin = Origin {
                statement: sql.statement.clone(),
                environment: self.environment_of(sql),
                context: [
                    format!("SQL statement \"{}\"", sql.text),
                    format!(
                        "{} line {} at {}",
                        self.name(),
                        step.line,
                        step.action.name()
                    ),
                ],
            };
            self.nest.start_postponing(planned, origin);
        }
        self.nest.postpone(parameters).await.map(|()| true)
    }

    /// Runs `a := a || element` without copying the array. False, with nothing done, if `sql` is anything else.
    pub(super) async fn append_in_place(&mut self, slot: Slot, sql: &Sql) -> Result<bool, Failure> {
        let element = {
            let variables = &self.variables;
            let source = Source {
                statement: Some(&sql.statement),
                site: &self.sites[sql.site],
                variables,
                bind: &binder_of(
                    sql,
                    (self.program, variables, self.found),
                    self.nest.firing,
                    (self.nest.collation, &self.own_collations),
                ),
                wanted: 1,
                needed: Needed::Now,
            };
            self.nest.appended(source, slot).await?
        };
        let array = self.variables[slot].own_array();
        Ok((array.zip(element)).is_some_and(|(array, it)| array.store_in_place(None, &it)))
    }

    pub(super) async fn evaluate(&mut self, expression: &Sql) -> Result<Typed, Failure> {
        only_value(self.run_sql(expression, 2).await?)
    }

    pub(super) async fn evaluate_as(
        &mut self,
        expression: &Sql,
        ty: Type,
    ) -> Result<Value, Failure> {
        let value = self.evaluate(expression).await?;
        self.nest.convert(value, &ty.into()).await
    }

    pub(super) async fn holds(&mut self, condition: &Sql) -> Result<bool, Failure> {
        Ok(self.evaluate_as(condition, Type::Boolean).await? == Value::Boolean(true))
    }

    /// As a client would be shown it, unless it is null.
    pub(super) async fn show(&mut self, expression: &Sql) -> Result<Option<String>, Failure> {
        let (value, _) = self.evaluate(expression).await?;
        Ok((!value.is_null()).then(|| {
            value
                .styled(&self.nest.session_state.variables.style())
                .to_string()
        }))
    }

    pub(super) async fn query(
        &mut self,
        command: &Command,
        wanted: usize,
    ) -> Result<Outcome, Failure> {
        match command {
            Command::Static(sql) => self.run_sql(sql, wanted).await,
            Command::Dynamic(text, arguments) => {
                let dynamic = Box::pin(self.prepare_dynamic(text, arguments)).await?;
                Box::pin(self.run_dynamic(&dynamic, Needed::Now)).await
            }
        }
    }

    pub(super) fn environment_of(&self, sql: &Sql) -> Environment {
        let scope = (self.program, &self.variables[..], self.found);
        let collations = (self.nest.collation, &self.own_collations);
        environment_of(sql, scope, self.nest.firing, collations)
    }

    pub(super) fn compile(&self, text: &str) -> Result<Compiled, SqlError> {
        Compiled::new(text, &self.nest.executor.memory, |it| {
            parser::parse_stored(it).map(Code::Sql)
        })
    }

    pub(super) async fn prepare_dynamic(
        &mut self,
        text: &Sql,
        arguments: &[Sql],
    ) -> Result<Dynamic, Failure> {
        self.nest.refuse_if_templating()?;
        let text = self
            .show(text)
            .await?
            .ok_or_else(|| null_not_allowed("query string argument of EXECUTE is null"))?;
        let mut variables = Vec::new();
        for argument in arguments {
            let (value, ty) = self.evaluate(argument).await?;
            variables.push(Variable::new(value, ty));
        }
        Ok(Dynamic {
            compiled: self.compile(&text)?,
            text,
            variables,
        })
    }

    /// Runs each statement of the text to its end, and returns the outcome of the last.
    pub(super) async fn run_dynamic(
        &mut self,
        dynamic: &Dynamic,
        needed: Needed,
    ) -> Result<Outcome, Failure> {
        let (text, firing, mut last) = (&dynamic.text, self.nest.firing, Outcome::nothing());
        for (statement, site) in dynamic.statements().iter().zip(&dynamic.compiled.sites) {
            let bind = |other: Option<&Statement>, names: &Namespace| {
                binder::bind_in(
                    other.unwrap_or(statement),
                    names,
                    dynamic.environment(firing),
                )
            };
            let may_commit = std::mem::take(&mut self.nest.may_commit);
            let outcome = self
                .nest
                .run_or_call(Source {
                    statement: Some(statement),
                    site,
                    variables: &dynamic.variables,
                    bind: &bind,
                    wanted: usize::MAX,
                    needed,
                })
                .await;
            self.nest.may_commit = may_commit;
            last = outcome.map_err(|it| in_context(it, format!("SQL statement \"{text}\"")))?;
        }
        Ok(last)
    }

    pub(super) async fn perform(&mut self, query: &Sql) -> Result<(), Failure> {
        self.row_count = self
            .run_sql_for(query, usize::MAX, Needed::Never)
            .await?
            .count()
            .unwrap_or(0);
        self.set_found(self.row_count > 0);
        Ok(())
    }

    pub(super) async fn run_command(
        &mut self,
        command: &Command,
        into: Option<&Into>,
    ) -> Result<(), Failure> {
        let wanted = into.map_or(usize::MAX, |it| 1 + usize::from(it.is_strict));
        let outcome = match command {
            Command::Static(sql) => self.run_sql_for(sql, wanted, Needed::Later).await?,
            Command::Dynamic(..) => self.query(command, wanted).await?,
        };
        let is_static = match command {
            Command::Static(sql) if matches!(*sql.statement, Statement::Call(_)) => {
                return Box::pin(self.call(sql, outcome)).await;
            }
            command => matches!(command, Command::Static(_)),
        };
        self.row_count = outcome.count().unwrap_or(0);
        if is_static && outcome.count().is_some() {
            self.set_found(self.row_count > 0);
        }
        let (into, columns) = match (into, outcome.columns()) {
            (Some(into), Some(columns)) => (into, ValueType::of_rows(columns)),
            (Some(_), None) => {
                return Err(syntax_error(
                    "INTO used with a command that cannot return data",
                ));
            }
            (None, Some(_)) if is_static => {
                let error = SqlError::new(
                    SqlState::SYNTAX_ERROR,
                    "query has no destination for result data",
                );
                return Err(error
                    .with_hint(
                        "If you want to discard the results of a SELECT, use PERFORM instead.",
                    )
                    .into());
            }
            (None, _) => return Ok(()),
        };
        self.store_outcome(outcome, (into, &columns), is_static)
            .await
    }

    async fn store_outcome(
        &mut self,
        outcome: Outcome,
        (into, columns): (&Into, &ValueType),
        is_static: bool,
    ) -> Result<(), Failure> {
        if let Some(late) = outcome.rows.late {
            return self
                .assign_late(
                    &into.targets,
                    columns.fields.as_deref().unwrap_or_default(),
                    late,
                )
                .await;
        }
        let is_write =
            is_static && !matches!(outcome.tag, CommandTag::Select(_) | CommandTag::Plain(_));
        match outcome.rows.as_slice() {
            [] if into.is_strict => {
                Err(SqlError::new(SqlState::NO_DATA_FOUND, "query returned no rows").into())
            }
            [_, _, ..] if into.is_strict || is_write => Err(SqlError::new(
                SqlState::TOO_MANY_ROWS,
                "query returned more than one row",
            )
            .with_hint("Make sure the query returns a single row, or use LIMIT 1.")
            .into()),
            _ => {
                self.assign_row(&into.targets, columns, outcome.rows.into_iter().next())
                    .await
            }
        }
    }

    /// Calls a procedure whose arguments have been evaluated, and stores its outputs.
    async fn call(&mut self, sql: &Sql, call: Outcome) -> Result<(), Failure> {
        let columns = call.columns().unwrap_or_default().to_vec();
        let outputs = self.nest.inner().call_procedure(call.rows).await;
        for ((slot, value), column) in outputs
            .map_err(|it| in_context(it, format!("SQL statement \"{}\"", sql.text)))?
            .into_iter()
            .zip(&*columns)
        {
            let unwritable = || {
                syntax_error(format!(
                    "procedure parameter \"{}\" is an output parameter but corresponding argument is not writable",
                    column.name
                ))
            };
            let slot = slot.filter(|it| !self.program.variables[*it].is_constant);
            self.store(
                slot.ok_or_else(unwritable)?,
                (value, ValueType::new(column.ty, column.modifier)),
            )
            .await?;
        }
        Ok(())
    }
}
