//! RETURN, RETURN NEXT and RETURN QUERY.

use parser::ast::plpgsql::{Command, Sql};
use types::{Field, Record, SqlError, SqlState, Type, Value};

use super::Interpreter;
use crate::Failure;
use crate::execute::routine::Invocation;
use crate::execute::routine::convert::{check_structure, fields, mismatch};

impl Interpreter<'_, '_> {
    /// For a RETURN, or for reaching the end of the body.
    pub(super) async fn leave(&mut self, value: Option<&Sql>) -> Result<(), Failure> {
        match self.invocation.is_some_and(|it| !it.routine.returns_set) {
            true => self.add_result(value).await,
            false => Ok(()),
        }
    }

    pub(super) async fn add_result(&mut self, value: Option<&Sql>) -> Result<(), Failure> {
        let invocation = self.invocation.expect("a DO returns nothing");
        let result = match value {
            Some(value) => {
                let value = self.evaluate(value).await?;
                match (&value.0, &invocation.fields) {
                    (Value::Record(it), Some(wanted)) => check_structure(
                        it.fields(),
                        wanted,
                        "returned record type does not match expected record type",
                    )?,
                    (Value::Record(_) | Value::Null, _) => {}
                    _ if invocation.returns.is_row() => return Err(mismatch(
                        "cannot return non-composite value from function returning composite type",
                    )
                    .into()),
                    _ => {}
                }
                match (
                    self.nest.as_result(value, invocation).await?,
                    &invocation.fields,
                ) {
                    (Value::Null, Some(fields)) if invocation.routine.returns_set => {
                        Record::new(result_fields(invocation), vec![Value::Null; fields.len()])?
                            .into()
                    }
                    (result, _) => result,
                }
            }
            None => self.outputs(invocation)?,
        };
        Ok(self
            .results
            .push(vec![result], self.nest.executor, self.nest.session_state)?)
    }

    fn outputs(&self, invocation: &Invocation) -> Result<Value, SqlError> {
        let parameters = invocation.routine.parameters.iter().zip(&self.variables);
        let mut outputs = parameters
            .filter(|it| it.0.mode.is_output())
            .map(|it| it.1.value.clone());
        match &invocation.fields {
            Some(_) if invocation.routine.returns_outputs() => {
                Ok(Record::new(result_fields(invocation), outputs.collect())?.into())
            }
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
            }),
        }
    }

    pub(super) async fn return_query(&mut self, command: &Command) -> Result<(), Failure> {
        let invocation = self.invocation.expect("a DO returns nothing");
        let outcome = self.query(command, usize::MAX).await?;
        let (given, alone) = (
            fields(super::cursors::columns_of(&outcome)?),
            [(String::new(), invocation.returns.clone())],
        );
        check_structure(
            &given,
            invocation.fields.as_deref().unwrap_or(&alone),
            "structure of query does not match function result type",
        )?;
        self.row_count = outcome.rows.as_slice().len() as u64;
        self.set_found(self.row_count > 0);
        let fields = invocation
            .fields
            .as_ref()
            .map(|_| result_fields(invocation));
        for mut row in outcome.rows {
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
