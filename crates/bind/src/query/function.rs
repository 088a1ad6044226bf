//! Functions in FROM.

use syntax::ast::{Alias, Call, CallArguments, Expression, FromFunction};
use value::{Expr, Operation, SqlError, Type};

use super::sets::{holds_set, misplaced_set, returns_set};
use crate::algebra::{ProjectSet, Relation, SetCall};
use crate::scope::{Clause, Item, Scope, Typed};
use crate::{Bound, ResultColumn};

impl Scope<'_> {
    /// The item's columns begin at `first` in the row of the level around this one.
    pub(super) fn functions(
        &mut self,
        functions: &[FromFunction],
        alias: Option<&Alias>,
        ordinality: bool,
        first: usize,
    ) -> Bound<(Relation, Item)> {
        self.enter(Clause::Sets("functions in FROM"));
        let written = functions.iter().map(one_array_each);
        let written: Vec<Expression> = written.collect::<Bound<Vec<_>>>()?.concat();
        let sole_alias = alias.filter(|_| written.len() == 1);
        let (mut calls, mut columns, mut is_scalar) = (Vec::new(), Vec::new(), false);
        for call in &written {
            let value = self.bind(call)?;
            let name = sole_alias
                .map_or(self.default_name(call), |alias| &alias.name)
                .to_owned();
            let (call, own) = self.function_columns(&name, value)?;
            is_scalar = written.len() == 1 && !ordinality && own.len() == 1;
            calls.push(SetCall {
                call,
                width: own.len(),
            });
            columns.extend(own);
        }
        if ordinality {
            columns.push(ResultColumn::new("ordinality", Type::BigInt));
        }
        let item = Item {
            is_scalar,
            ..Item::new(Some(self.default_name(&written[0])), columns, first)
        };
        let relation = Relation::ProjectSet(Box::new(ProjectSet {
            input: Relation::unit(),
            calls,
            ordinality,
        }));
        Ok((relation, item))
    }

    fn function_columns(&mut self, name: &str, value: Typed) -> Bound<(Expr, Vec<ResultColumn>)> {
        let inner = match returns_set(&value.expr) {
            true => value.expr.operands(),
            false => std::slice::from_ref(&value.expr),
        };
        if inner.iter().any(holds_set) {
            return Err(misplaced_set("the arguments of functions in FROM"));
        }
        match self.fields(&value)?.filter(|fields| fields.len() > 1) {
            Some(fields) => Ok((value.expr, fields.into_iter().map(|it| it.1).collect())),
            None if value.ty == Some(Type::Record) => Err(SqlError::unsupported(
                "a function in FROM that gives records of unnamed fields",
            )),
            None => {
                let name = own_column(&value.expr).unwrap_or(name);
                let column = ResultColumn::of(name, &value);
                Ok((self.settle(value)?.0, vec![column]))
            }
        }
    }
}

/// The name that a function gives its one column, if it does.
fn own_column(call: &Expr) -> Option<&'static str> {
    let Expr::Apply(Operation::Function(function, _), _) = call else {
        return None;
    };
    function.declaration().columns.first()?.name.as_deref()
}

/// `unnest(a, b)` is short for `ROWS FROM (unnest(a), unnest(b))`.
fn one_array_each(function: &FromFunction) -> Bound<Vec<Expression>> {
    if !function.definitions.is_empty() {
        return Err(SqlError::unsupported("a column definition list"));
    }
    match &function.call {
        Expression::Call(call) if call.function.name == "unnest" => match &call.arguments {
            CallArguments::All(arrays) if arrays.len() > 1 => {
                let unnest = |array: &Expression| {
                    Box::new(Call {
                        arguments: CallArguments::All(vec![array.clone()]),
                        ..(**call).clone()
                    })
                };
                Ok(arrays.iter().map(unnest).map(Expression::Call).collect())
            }
            _ => Ok(vec![function.call.clone()]),
        },
        other => Ok(vec![other.clone()]),
    }
}
