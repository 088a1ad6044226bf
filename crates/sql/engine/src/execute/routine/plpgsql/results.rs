//! RETURN, RETURN NEXT and RETURN QUERY.

use parser::ast::plpgsql::{Command, Sql};
use types::{Field, Record, SqlError, SqlState, Type, Value};

use super::super::Variable;
use super::super::outcome::Outcome;
use super::super::source::Needed;
use super::Interpreter;
use super::queries::only_value_in_full;
use crate::Failure;
use crate::LateRows;
use crate::execute::routine::Invocation;
use crate::execute::routine::convert::{check_structure, fields, mismatch};

impl Interpreter<'_, '_> {
    /// For a RETURN, or for reaching the end of the body.
    pub(super) async fn leave(&mut self, value: Option<&Sql>) -> Result<(), Failure> {
        match self.invocation.filter(|it| !it.routine.returns_set) {
            Some(it) if self.variables.iter().any(|it| it.late.is_some()) && it.may_return_late => {
                Box::pin(self.leave_late(it, value)).await
            }
            Some(_) => self.add_result(value).await,
            None => Ok(()),
        }
    }

    /// The same, where the result may be a value that a blind commit will bring.
    async fn leave_late(
        &mut self,
        invocation: &Invocation,
        value: Option<&Sql>,
    ) -> Result<(), Failure> {
        let (late, ty) = match value {
            Some(value) => {
                let mut outcome = self.run_sql_for(value, 2, Needed::Later).await?;
                match (outcome.rows.late.take(), outcome.columns()) {
                    (Some(late), Some([only])) => (late, only.ty),
                    _ => return self.add_value(outcome).await,
                }
            }
            None => match &Vec::from_iter(self.output_variables(invocation))[..] {
                [
                    Variable {
                        late: Some(late),
                        ty,
                        ..
                    },
                ] => (LateRows::of_one(*late.clone()), ty.ty),
                _ => return self.add_result(None).await,
            },
        };
        self.results.late = Some(late);
        invocation
            .may_return_late_as(ty)
            .then_some(())
            .ok_or_else(Failure::needs_snapshot)
    }

    fn output_variables(&self, invocation: &Invocation) -> impl Iterator<Item = &Variable> {
        let parameters = invocation.routine.parameters.iter().zip(&self.variables);
        parameters.filter(|it| it.0.mode.is_output()).map(|it| it.1)
    }

    pub(super) async fn add_result(&mut self, value: Option<&Sql>) -> Result<(), Failure> {
        let invocation = self.invocation.expect("a DO returns nothing");
        match value {
            Some(value) => {
                let outcome = self.run_sql(value, 2).await?;
                self.add_value(outcome).await
            }
            None if self
                .output_variables(invocation)
                .any(|it| it.late.is_some()) =>
            {
                Err(Failure::needs_snapshot())
            }
            None => self.push_result(self.outputs(invocation)?),
        }
    }

    async fn add_value(&mut self, outcome: Outcome) -> Result<(), Failure> {
        let invocation = self.invocation.expect("a DO returns nothing");
        let (value, ty) = only_value_in_full(outcome)?;
        let value = (
            self.nest.for_caller((value, ty.ty), invocation).await?.0,
            ty,
        );
        match (&value.0, &invocation.fields) {
            (Value::Record(it), Some(wanted)) => check_structure(
                it.fields(),
                wanted,
                "returned record type does not match expected record type",
            )?,
            (Value::Record(_) | Value::Null, _) => {}
            _ if invocation.returns.is_row() => {
                let message =
                    "cannot return non-composite value from function returning composite type";
                return Err(mismatch(message).into());
            }
            _ => {}
        }
        let result = match (
            self.nest.as_result(value, invocation).await?,
            &invocation.fields,
        ) {
            (Value::Null, Some(fields)) if invocation.routine.returns_set => {
                Record::new(result_fields(invocation), vec![Value::Null; fields.len()])?.into()
            }
            (result, _) => result,
        };
        self.push_result(result)
    }

    fn push_result(&mut self, result: Value) -> Result<(), Failure> {
        Ok(self
            .results
            .push(vec![result], self.nest.executor, self.nest.session_state)?)
    }

    fn outputs(&self, invocation: &Invocation) -> Result<Value, SqlError> {
        let mut outputs = self
            .output_variables(invocation)
            .map(|it| it.value_in(&invocation.catalog));
        match &invocation.fields {
            Some(_) if invocation.routine.returns_outputs() => Ok(Record::new(
                result_fields(invocation),
                outputs.collect::<Result<_, _>>()?,
            )?
            .into()),
            _ if invocation.returns.ty == Type::Void => Ok("".into()),
            _ => outputs.next().ok_or_else(|| {
                let kind = if self.nest.firing.is_some() {
                    "trigger procedure"
                } else {
                    "function"
                };
                SqlError::new(
                    SqlState::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                    format!("control reached end of {kind} without RETURN"),
                )
            })?,
        }
    }

    pub(super) async fn return_query(&mut self, command: &Command) -> Result<(), Failure> {
        let invocation = self.invocation.expect("a DO returns nothing");
        let outcome = self.query(command, usize::MAX).await?;
        let (given, alone) = (
            fields(super::cursors::columns_of(&outcome)?),
            [(String::new(), invocation.returns.clone())],
        );
        let wanted = invocation.fields.as_deref().unwrap_or(&alone);
        check_structure(
            &given,
            wanted,
            "structure of query does not match function result type",
        )?;
        // The bare types are the same, but a column may lack its result's modifier or domain.
        let columns = outcome
            .columns()
            .into_iter()
            .flatten()
            .zip(wanted)
            .enumerate();
        let unfitted = Vec::from_iter(columns.filter_map(|(place, (given, (_, wanted)))| {
            (wanted.modifier.is_some() && wanted.modifier != given.modifier)
                .then_some((place, wanted))
        }));
        self.row_count = outcome.rows.as_slice().len() as u64;
        self.set_found(self.row_count > 0);
        let fields = invocation
            .fields
            .as_ref()
            .map(|_| result_fields(invocation));
        for mut row in outcome.rows {
            for &(place, wanted) in &unfitted {
                // It may be of the domain already, as that of `lag` is, though its column does not say so.
                if row[place].is_null() {
                    continue;
                }
                row[place] = self
                    .nest
                    .convert((row[place].clone(), wanted.ty), wanted)
                    .await?;
            }
            if let Some(fields) = &fields {
                row = vec![Record::new(fields.clone(), row)?.into()];
            }
            self.results
                .push(row, self.nest.executor, self.nest.session_state)?;
        }
        Ok(())
    }
}

fn result_fields(invocation: &Invocation) -> std::sync::Arc<[Field]> {
    invocation
        .fields
        .iter()
        .flatten()
        .map(|(name, it)| Field {
            name: name.clone(),
            ty: it.ty,
        })
        .collect()
}
