//! Calls of functions and aggregates.

use types::signature::{self, Parameter};
use types::{
    Aggregate, Duplicates, Expr, Function, Operation, Service, SqlError, SqlState, Type, Value,
};

use crate::Bound;
use crate::coerce::types_of;
use crate::collation::Derivation;
use crate::query::{check_ordered, is_window_function};
use crate::relation::Schema;
use crate::routine::{AggregateInput, Reading};
use crate::scope::{Clause, Scope, Typed};
use catalog::{FullType, POSTGRES_VERSION};
use parser::ast::{Call, CallArguments};

impl Scope<'_> {
    pub fn call(&mut self, call: &Call) -> Bound<Typed> {
        if let Some(answer) = self.routine_call(call)? {
            return Ok(answer);
        }
        if call.is_variadic && (call.over.is_some() || signature::is_aggregate(&call.function.name))
        {
            return Err(SqlError::unsupported(
                "VARIADIC in an aggregate or a window function",
            ));
        }
        if let Some(over) = &call.over {
            return self.window_call(call, over, None);
        }
        let function = &call.function;
        let extension = self.extension_function(function);
        let name = extension.as_deref().unwrap_or(&function.name);
        let schema = match function.schema.as_deref().filter(|_| extension.is_none()) {
            None => Schema::Postgres,
            Some("information_schema") if name.starts_with("_pg_") => Schema::Postgres,
            Some(schema)
                if self.resolver.has_schema(schema)
                    && let CallArguments::All(arguments) = &call.arguments =>
            {
                let arguments = self.bind_all(arguments)?;
                return self.plain_call(&function.to_string(), arguments, &call.names);
            }
            Some(_) => Schema::of(function)?,
        };
        if schema == Schema::Postgres && signature::is_aggregate(name) {
            return self.aggregate(call, None);
        }
        if call.within_group && is_window_function(name) {
            return Err(SqlError::unsupported("a hypothetical-set aggregate"));
        }
        let (CallArguments::All(arguments), None, []) =
            (&call.arguments, &call.filter, &call.order[..])
        else {
            return Err(wrong_kind(format!(
                "*, DISTINCT, ORDER BY or FILTER specified, but {function} is not an aggregate function"
            )));
        };
        if arguments.is_empty()
            && let Some(answer) = self.enquiry(schema, name)?
        {
            return Ok(answer);
        }
        let mut arguments = self.bind_all(arguments)?;
        if call.is_variadic {
            spread_last(&mut arguments)?;
        }
        self.keep_from_citext(call, &mut arguments)?;
        // The signatures are those of `pg_catalog`, so a name in any other schema matches none.
        match schema {
            Schema::Postgres => self.plain_call(name, arguments, &call.names),
            _ => self.plain_call(&function.to_string(), arguments, &call.names),
        }
    }

    /// A call that names `pg_catalog` finds none of the overloads that `citext` adds.
    fn keep_from_citext(&mut self, call: &Call, arguments: &mut [Typed]) -> Bound<()> {
        let caseless = arguments
            .iter_mut()
            .filter(|it| it.ty == Some(Type::Citext));
        for argument in caseless {
            if call.function.schema.as_deref() == Some("pg_catalog")
                && !Function::named(&format!("citext.{}", call.function.name)).is_empty()
            {
                let text = self.convert(argument.clone(), Type::Text)?;
                *argument = Typed::new(text, Type::Text).deriving(argument.collation);
            }
        }
        Ok(())
    }

    pub(crate) fn plain_call(
        &mut self,
        name: &str,
        mut arguments: Vec<Typed>,
        names: &[String],
    ) -> Bound<Typed> {
        if is_window_function(name) {
            return Err(wrong_kind(format!(
                "window function {name} requires an OVER clause"
            )));
        }
        if !names.is_empty() {
            arguments = in_position(name, arguments, names)?;
        }
        if let ("pg_typeof", [value]) = (name, &arguments[..])
            && let Some(answer) = self.rare_type_of(value)?
        {
            return Ok(answer);
        }
        // A cast may be written as a call.
        if let (Some(to), [value]) = (Type::built_in(name), &arguments[..])
            && value
                .ty
                .is_none_or(|from| signature::coercion(from, to).is_some())
        {
            if let Some(version) = to.since() {
                self.resolver.require_version(version, to)?;
            }
            let mut value = arguments.remove(0);
            let collation = value.collation;
            // For a client's parameter PostgreSQL chooses the function that takes a moment.
            if matches!(to, Type::Date | Type::Timestamp) && self.inputs.is_undeclared(&value) {
                value = Typed::new(self.convert(value, Type::TimestampTz)?, Type::TimestampTz);
            }
            return Ok(Typed::new(self.convert_explicitly(value, to)?, to).deriving(collation));
        }
        if name == "aclexplode" && arguments.len() == 1 {
            arguments = vec![self.plain_call("_pg_acl_lines", arguments, &[])?];
        }
        let mut signature = self.among_visible(name, &types_of(&arguments), signature::function)?;
        let collation = Derivation::of_call(&arguments, &signature.parameters)?;
        signature.callee = self.collated(signature.callee, collation)?;
        let domain = self.domain_returned(signature.function, &arguments);
        let arguments = self.convert_arguments(arguments, &signature)?;
        let mut result = self.result_of(&signature, arguments)?;
        result.modifier = result.modifier.or(domain);
        Ok(result.deriving(collation))
    }

    /// The functions that ask about the server, the connection or the transaction.
    fn enquiry(&mut self, schema: Schema, name: &str) -> Bound<Option<Typed>> {
        let text = |text: &str| Ok(Some(Typed::new(Expr::Constant(text.into()), Type::Text)));
        let (service, ty) = match (schema, name) {
            (Schema::Ledgerline, "now") => (Service::OracleTime, Type::BigInt),
            (Schema::Ledgerline, "snapshot_timestamp") => (Service::Snapshot, Type::BigInt),
            (Schema::Ledgerline, "last_commit_timestamp") => (Service::LastCommit, Type::BigInt),
            (Schema::Postgres, "pg_export_snapshot") => (Service::SnapshotName, Type::Text),
            (Schema::Postgres, "version") => {
                return text(&format!(
                    "PostgreSQL {POSTGRES_VERSION} (Ledgerline {})",
                    env!("CARGO_PKG_VERSION")
                ));
            }
            _ => return Ok(None),
        };
        if let Clause::Stored(place) = self.clause() {
            return Err(SqlError::unsupported(format!("{name}() in {place}")));
        }
        Ok(Some(Typed::new(
            Expr::Apply(Operation::Service(service), Vec::new()),
            ty,
        )))
    }

    /// With `users`, the call collects the inputs of that aggregate of a user's.
    pub(crate) fn aggregate_call(
        &mut self,
        call: &Call,
        users: Option<&Reading>,
    ) -> Bound<(Aggregate, FullType, Derivation)> {
        let name = call.function.name.as_str();
        let (arguments, duplicates) = match &call.arguments {
            _ if !call.names.is_empty() => {
                return Err(SqlError::unsupported("a named argument of an aggregate"));
            }
            CallArguments::All(arguments) if arguments.is_empty() && name == "count" => {
                return Err(wrong_kind(
                    "count(*) must be used to call a parameterless aggregate function",
                ));
            }
            CallArguments::Star => (&[][..], Duplicates::Keep),
            CallArguments::All(arguments) => (&arguments[..], Duplicates::Keep),
            CallArguments::Distinct(arguments) => (&arguments[..], Duplicates::Drop),
        };
        let (inputs, mut arguments) = match users {
            Some(reading) => {
                let (inputs, element) = self.aggregate_inputs(arguments, reading)?;
                (inputs, vec![element])
            }
            None => (Vec::new(), self.bind_all(arguments)?),
        };
        check_grouping(call, &arguments)?;
        // The parts are bound in PostgreSQL's order, so that of two mistakes the same is reported.
        let order = || call.order.iter().map(|by| &by.expression);
        let mut keys = Vec::new();
        if call.within_group {
            keys = self.bind_all(order())?;
            arguments.extend_from_slice(&keys);
        }
        let filter = call.filter.as_ref().map(|filter| {
            self.within(Clause::Plain("FILTER"), |it| it.condition("FILTER", filter))
        });
        let filter = filter.transpose()?;
        self.keep_from_citext(call, &mut arguments)?;
        let extension = self.extension_function(&call.function);
        let (mut aggregate, ty) =
            self.plain_aggregate(extension.as_deref().unwrap_or(name), arguments.clone())?;
        if !call.within_group {
            keys = self.bind_all(order())?;
        }
        sort_by_converted_inputs(&mut keys, &inputs);
        aggregate.filter = filter;
        aggregate.duplicates = duplicates;
        if duplicates == Duplicates::Drop {
            check_distinct(&arguments, &keys, &inputs)?;
        }
        for (by, key) in call.order.iter().zip(keys) {
            key.collation.check_sortable()?;
            let (key, ty) = self.settle(key)?;
            check_ordered(ty)?;
            // A key that repeats an argument must have that value, and not be drawn again.
            let repeated = arguments.iter().rposition(|it| it.expr == key);
            let (column, key) = match repeated.filter(|_| self.has_effects(&key)) {
                Some(column) => (column, Expr::Constant(Value::Null)),
                None => (aggregate.arguments.len(), key),
            };
            aggregate.order.push(by.key(column));
            aggregate.arguments.push(key);
        }
        let collation = Derivation::among(&arguments)?;
        collation.check_call(name)?;
        Ok((aggregate, ty, collation))
    }

    /// One with no DISTINCT, ORDER BY or FILTER.
    pub fn plain_aggregate(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
    ) -> Bound<(Aggregate, FullType)> {
        let signature = self.among_visible(name, &types_of(&arguments), signature::aggregate)?;
        let domain = self.domain_returned(signature.function, &arguments);
        let aggregate = Aggregate {
            function: signature.callee,
            arguments: self.convert_arguments(arguments, &signature)?,
            order: Vec::new(),
            duplicates: Duplicates::Keep,
            filter: None,
        };
        Ok((aggregate, (signature.returns, domain)))
    }
}

/// As in PostgreSQL, a key that repeats an argument of a user's aggregate stands for its converted value.
fn sort_by_converted_inputs(keys: &mut [Typed], inputs: &[AggregateInput]) {
    for key in keys {
        if let Some(input) = inputs.iter().find(|it| it.written == key.expr) {
            *key = input.converted.clone().deriving(key.collation);
        }
    }
}

/// Checks an aggregate with DISTINCT. `inputs` are those of a user's aggregate, which its one argument holds.
fn check_distinct(arguments: &[Typed], keys: &[Typed], inputs: &[AggregateInput]) -> Bound<()> {
    let arguments = arguments
        .iter()
        .chain(inputs.iter().map(|it| &it.converted));
    for argument in arguments.clone() {
        argument.ty.map(check_ordered).transpose()?;
        argument.collation.check_sortable()?;
    }
    if !(keys.iter()).all(|key| arguments.clone().any(|it| it.expr == key.expr)) {
        let message =
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(())
}

/// Puts the elements of a VARIADIC array in its place, once they have been given one type.
fn spread_last(arguments: &mut Vec<Typed>) -> Bound<()> {
    let Some(Typed {
        expr: Expr::Apply(Operation::Array(ty), elements),
        collation,
        ..
    }) = arguments.pop()
    else {
        return Err(SqlError::unsupported(
            "VARIADIC before anything but ARRAY[...] of one dimension",
        ));
    };
    arguments.extend(
        elements
            .into_iter()
            .map(|it| Typed::new(it, ty.scalar()).deriving(collation)),
    );
    Ok(())
}

pub(crate) fn wrong_kind(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

/// Checks that `WITHIN GROUP` is there if, and only if, the aggregate takes it.
fn check_grouping(call: &Call, arguments: &[Typed]) -> Bound<()> {
    let name = &call.function.name;
    let takes_it = Function::named(name)
        .iter()
        .any(|it| it.declaration().within_group);
    match (takes_it, call.within_group) {
        (true, false) => Err(wrong_kind(format!(
            "WITHIN GROUP is required for ordered-set aggregate {name}"
        ))),
        (false, true) => Err(wrong_kind(format!(
            "{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
        ))),
        (true, true) if arguments.iter().any(|it| it.expr.reads_columns()) => Err(
            SqlError::unsupported(format!("a column among the direct arguments of {name}")),
        ),
        _ => Ok(()),
    }
}

/// Puts named arguments where the first overload that has those names wants them, with its
/// defaults in the gaps.
fn in_position(function: &str, arguments: Vec<Typed>, names: &[String]) -> Bound<Vec<Typed>> {
    let (positional, named) = arguments.split_at(arguments.len() - names.len());
    let arrange = |overload: &Function| {
        let rest = overload.declaration().parameters.get(positional.len()..)?;
        let place = |parameter: &Parameter| {
            names
                .iter()
                .position(|it| Some(it) == parameter.name.as_ref())
        };
        let value = |parameter: &Parameter| match place(parameter) {
            Some(place) => Some(named[place].clone()),
            None => Some(Typed::unknown(Expr::Constant(
                parameter.default.as_deref()?.into(),
            ))),
        };
        let uses_all = rest.iter().filter_map(place).count() == names.len();
        let values = positional
            .iter()
            .cloned()
            .map(Some)
            .chain(rest.iter().map(value));
        values.collect::<Option<Vec<_>>>().filter(|_| uses_all)
    };
    Function::named(function)
        .iter()
        .find_map(arrange)
        .ok_or_else(|| {
            let message = format!(
                "function {function} with arguments named {} does not exist",
                names.join(", ")
            );
            SqlError::new(SqlState::UNDEFINED_FUNCTION, message)
        })
}
