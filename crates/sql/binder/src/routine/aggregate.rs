//! The inputs of a user's aggregate.
//!
//! Such an aggregate is folded over an array that `array_agg` collects, so it takes every clause that
//! `array_agg` does. Its arguments are first converted as those of any function are, so `DISTINCT` and
//! `ORDER BY` see the values that the transition function will be given.

use parser::ast::{Call, CallArguments, Expression};
use types::{Expr, Type};

use super::overloads::Reading;
use crate::scope::{Scope, Typed};
use crate::{Bound, ResultColumn};

/// One argument of a user's aggregate.
pub(crate) struct AggregateInput {
    /// As the call has it, and as an `ORDER BY` would repeat it.
    pub written: Expr,
    /// As a value of its parameter's type.
    pub converted: Typed,
}

impl Scope<'_> {
    /// The array of the inputs that `call` gives to each group.
    pub(super) fn group_as_array(&mut self, call: &Call, reading: &Reading) -> Bound<Expr> {
        let mut call = call.clone();
        call.function.schema = Some("pg_catalog".to_owned());
        call.function.name = "array_agg".to_owned();
        if matches!(call.arguments, CallArguments::Star) {
            call.arguments = CallArguments::All(Vec::new());
        }
        let group = match &call.over {
            Some(over) => self.window_call(&call, over, Some(reading))?,
            None => self.aggregate(&call, Some(reading))?,
        };
        Ok(group.expr)
    }

    /// Binds the arguments of a user's aggregate. Also gives the one value that `array_agg` is to collect.
    pub(crate) fn aggregate_inputs(
        &mut self,
        written: &[Expression],
        reading: &Reading,
    ) -> Bound<(Vec<AggregateInput>, Typed)> {
        let mut arguments = self.bind_all_but_rows(written)?;
        self.bind_rows(written, &mut arguments, Some(reading))?;
        let applied = self.apply_routine(reading, arguments.clone())?;
        let converted = applied.operands.into_iter().zip(applied.inputs);
        let (mut inputs, mut fields) = (Vec::new(), Vec::new());
        for (argument, (value, parameter)) in arguments.into_iter().zip(converted) {
            // A `record` parameter takes any row as it is.
            let own = argument.ty.filter(|_| parameter.ty == Type::Record);
            let ty = own.unwrap_or(parameter.ty);
            let converted = Typed::new(value, ty).deriving(argument.collation);
            fields.push((converted.clone(), ResultColumn::new(&parameter.name, ty)));
            inputs.push(AggregateInput {
                written: argument.expr,
                converted,
            });
        }
        // An array has no arrays as its elements, and a `record` among them stands for several inputs.
        let element = match &fields[..] {
            [(only, ResultColumn { ty, .. })] if ty.scalar() == *ty && *ty != Type::Record => {
                only.clone()
            }
            _ => self.record(fields),
        };
        Ok((inputs, element))
    }
}
