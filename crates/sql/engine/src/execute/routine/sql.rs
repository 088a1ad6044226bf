//! Bodies in SQL, and aggregates.

use binder::ValueType;
use catalog::{Body, Namespace, Oid, Routine, Support};
use parser::ast::Statement;
use types::{Function, Record, SqlError, SqlState, Type, Value};

use super::cache::Site;
use super::convert::{Typed, fields, full_type, sparing};
use super::outcome::Outcome;
use super::source::Needed;
use super::source::{Source, numbered};
use super::{Invocation, Nest, Paused, Rows, Variable, in_context};
use crate::Failure;

impl Nest<'_> {
    pub(super) async fn run_sql_body(
        &mut self,
        statements: &[Statement],
        sites: &[Site],
        mut invocation: Invocation,
    ) -> Result<Rows, Failure> {
        let (routine, collation) = (invocation.routine.clone(), self.collation);
        self.may_commit = false;
        let in_last = |it| in_statement(it, &routine, statements.len());
        if let Some(last) = invocation.unread.take() {
            return (Box::pin(self.next_result(*last, invocation)).await).map_err(in_last);
        }
        let of_last = match invocation.returns.ty {
            Type::Void => Needed::Later,
            _ => Needed::OnDemand(invocation.demand),
        };
        let variables = take_inputs(&mut invocation);
        let (is_void, mut last) = (invocation.returns.ty == Type::Void, None);
        for ((statement, site), number) in statements.iter().zip(sites).zip(1..) {
            let bind = |other: Option<&Statement>, names: &Namespace| {
                let types = numbered(&variables).types;
                binder::bind_in_body(
                    other.unwrap_or(statement),
                    &routine,
                    (types, collation),
                    names,
                )
            };
            let wants_one = number == statements.len() && !routine.returns_set && !is_void;
            let source = Source {
                statement: Some(statement),
                site,
                variables: &variables,
                bind: &bind,
                wanted: if wants_one { 1 } else { usize::MAX },
                needed: if number < statements.len() {
                    Needed::Never
                } else {
                    of_last
                },
            };
            let place = |it| in_statement(it, &routine, number);
            last = Some(self.run_or_call(source).await.map_err(place)?);
        }
        match last {
            Some(last) if last.unread.is_some() => {
                (Box::pin(self.next_result(last, invocation)).await).map_err(in_last)
            }
            Some(last) if last.rows.late.is_some() => {
                let fits = last.count() == Some(1)
                    && matches!(last.columns(), Some([only]) if invocation.may_return_late_as(only.ty));
                fits.then_some(last.rows)
                    .ok_or_else(Failure::needs_snapshot)
            }
            Some(last)
                if !is_void || matches!(last.columns(), Some([only]) if only.ty == Type::Void) =>
            {
                self.results(last, &invocation).await
            }
            None if !is_void => Err(wrong_result(&invocation).into()),
            _ => Ok(Rows::default()),
        }
    }

    async fn next_result(
        &mut self,
        mut last: Outcome,
        invocation: Invocation,
    ) -> Result<Rows, Failure> {
        self.catch_up().await?;
        let (reading, mut sink) = (
            last.unread.as_mut().expect("it has paused"),
            self.collector(),
        );
        let count = (self.executor)
            .fetch(reading, 1, (self.session_state, self.txn), &mut sink)
            .await?;
        let fetched = Outcome {
            description: last.description.clone(),
            rows: sink.rows,
            ..Outcome::nothing()
        };
        let results = self.results(fetched, &invocation).await?;
        Ok(if count == 0 {
            results
        } else {
            pause(results, last, invocation)
        })
    }

    async fn results(&mut self, last: Outcome, invocation: &Invocation) -> Result<Rows, Failure> {
        let (given, returns, mut results) = (
            fields(last.columns().ok_or_else(|| wrong_result(invocation))?),
            &invocation.returns,
            Rows::default(),
        );
        let is_whole = |ty| {
            !returns.is_row()
                || ty == returns.ty
                || ValueType::from(ty).is_row()
                    && invocation
                        .fields
                        .as_ref()
                        .is_none_or(|it| it.len() != 1 || it[0].1.ty != ty)
        };
        let columns = last.description.columns.as_deref().unwrap_or_default();
        let modifiers = Vec::from_iter(columns.iter().map(|it| it.modifier));
        for mut row in last.rows {
            let value = match (columns, &invocation.fields) {
                ([only], _) if is_whole(only.ty) => {
                    let value = self
                        .for_caller((row.swap_remove(0), only.ty), invocation)
                        .await?;
                    self.as_result((value.0, full_type(only, &last.description)), invocation)
                        .await?
                }
                (_, Some(wanted)) if wanted.len() == given.len() => {
                    self.convert_row((&given, Some(&modifiers)), row, wanted)
                        .await?
                }
                (_, None) if returns.is_row() => Record::new(given.clone(), row)?.into(),
                _ => return Err(wrong_result(invocation).into()),
            };
            results.push(vec![value], self.executor, self.session_state)?;
        }
        Ok(results)
    }

    /// Converts a value that a routine returns.
    pub(super) async fn as_result(
        &mut self,
        value: (Value, ValueType),
        invocation: &Invocation,
    ) -> Result<Value, Failure> {
        match (&value.0, &invocation.fields) {
            (Value::Record(record), Some(wanted)) if record.fields().len() != wanted.len() => {
                Err(super::convert::mismatch(
                    "returned record type does not match expected record type",
                )
                .into())
            }
            (Value::Record(record), Some(wanted)) if invocation.returns.ty == Type::Record => {
                // PostgreSQL takes only fields that have their domains already, and so checks no null.
                let wanted = sparing(wanted, |at| record.values()[at].is_null());
                self.convert_row(
                    (record.fields(), value.1.field_modifiers.as_deref()),
                    record.values().to_vec(),
                    &wanted,
                )
                .await
            }
            _ => self.convert(value, &invocation.returns).await,
        }
    }

    /// Runs an aggregate over the array of its group's inputs.
    pub(super) async fn fold(
        &mut self,
        sites: &[Site],
        invocation: Invocation,
    ) -> Result<Rows, Failure> {
        let Body::Aggregate(aggregation) = &invocation.routine.body else {
            unreachable!("only an aggregate is folded")
        };
        let state_type = binder::settle(aggregation.state, &invocation.routine, &invocation.types)?;

        let is_strict = match &aggregation.transition {
            Support::Routine(oid) => self
                .catalog()
                .await?
                .routine(*oid)
                .is_some_and(|it| it.traits.is_strict),
            Support::BuiltIn(name) => Function::named(name)
                .iter()
                .all(|it| it.operation(Type::Void).is_some_and(|it| it.is_strict())),
        };
        let mut state = match &aggregation.initial {
            Some(text) => (self.convert((text.clone().into(), Type::Text), &state_type)).await?,
            None => Value::Null,
        };
        let owner = invocation.routine.owner;
        let mut awaits_first = is_strict && state.is_null();
        for inputs in inputs_of(&invocation.arguments[0]) {
            let is_skipped = is_strict && inputs.iter().any(|it| it.0.is_null());
            let mut arguments = vec![Variable::new(Value::Null, state_type.clone())];
            let types = invocation.input_domains.iter().zip(&invocation.types);
            for ((input, from), (domain, ty)) in inputs.into_iter().zip(types) {
                let input = (self.convert((input, ValueType::new(from, *domain)), ty)).await?;
                arguments.push(Variable::new(input, ty.clone()));
            }
            if is_skipped {
                continue;
            }
            arguments[0] = Variable::new(state, state_type.clone());
            let next = match std::mem::take(&mut awaits_first) && arguments.len() > 1 {
                true => (arguments[1].value.clone(), arguments[1].ty.clone()),
                false => {
                    (self.call_support((&aggregation.transition, owner), &sites[0], &arguments))
                        .await?
                }
            };
            state = self.convert(next, &state_type).await?;
        }
        if let Some(finish) = &aggregation.finish {
            let last = [Variable::new(state, state_type)];
            let result = self.call_support((finish, owner), &sites[1], &last).await?;
            state = self.convert(result, &invocation.returns).await?;
        }
        Ok(Rows::just(vec![state]))
    }

    async fn call_support(
        &mut self,
        (support, owner): (&Support, Oid),
        site: &Site,
        variables: &[Variable],
    ) -> Result<(Value, ValueType), Failure> {
        let collation = self.collation;
        let bind = |_: Option<&Statement>, names: &Namespace| {
            binder::support_call(
                names,
                support,
                binder::Environment {
                    collation,
                    ..numbered(variables)
                },
            )
        };
        self.sponsor = Some(owner);
        let outcome = self
            .run(Source {
                statement: None,
                site,
                variables,
                bind: &bind,
                wanted: 1,
                needed: Needed::Now,
            })
            .await;
        self.sponsor = None;
        let outcome = outcome?;
        let only = &outcome.columns().expect("a call is a query")[0];
        let ty = ValueType::new(only.ty, only.modifier);
        Ok((outcome.rows.into_value(), ty))
    }
}

fn take_inputs(invocation: &mut Invocation) -> Vec<Variable> {
    let parameters = invocation.routine.parameters.iter().zip(&invocation.types);
    let inputs = (invocation.arguments.drain(..)).zip(parameters.filter(|it| it.0.mode.is_input()));
    let mut variables =
        Vec::from_iter(inputs.map(|(value, it)| Variable::new(value, it.1.clone())));
    invocation.note_catalog(&mut variables);
    variables
}

fn pause(mut results: Rows, last: Outcome, invocation: Invocation) -> Rows {
    let unread = Some(last.into());
    results.rest = Some(
        Paused(Invocation {
            unread,
            ..invocation
        })
        .into(),
    );
    results
}

fn in_statement(failure: Failure, routine: &Routine, number: usize) -> Failure {
    let line = format!("SQL function \"{}\" statement {number}", routine.name);
    in_context(failure, line)
}

/// An aggregate of one plain input is given an array of those, and any other one of records.
fn inputs_of(group: &Value) -> impl Iterator<Item = Vec<Typed>> {
    group.as_array().into_iter().flat_map(|array| {
        array
            .elements()
            .iter()
            .map(|element| match (element, array.ty().scalar()) {
                (Value::Record(it), Type::Record) => it
                    .values()
                    .iter()
                    .cloned()
                    .zip(it.fields().iter().map(|it| it.ty))
                    .collect(),
                (_, ty) => vec![(element.clone(), ty)],
            })
    })
}

fn wrong_result(invocation: &Invocation) -> SqlError {
    let message = format!(
        "return type mismatch in function declared to return {}",
        invocation.returns.ty
    );
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}
