//! Calls of functions and aggregates.

use value::{Aggregate, Duplicates, Expr, SqlError, SqlState, Type, signature};

use crate::coerce::types_of;
use crate::query::is_window_function;
use crate::relation::Schema;
use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, Fact};
use schema::POSTGRES_VERSION;
use syntax::ast::{Call, CallArguments};

impl Scope<'_> {
    pub fn call(&mut self, call: &Call) -> Bound<Typed> {
        let Call {
            function,
            arguments,
            filter,
            over,
        } = call;
        if let Some(over) = over {
            return self.window_call(call, over);
        }
        let name = function.name.as_str();
        let schema = match function.schema {
            None => Schema::Postgres,
            Some(_) => Schema::of(function)?,
        };
        if schema == Schema::Postgres && signature::is_aggregate(name) {
            return self.aggregate(call);
        }
        let (CallArguments::All(arguments), None) = (arguments, filter) else {
            let message = format!(
                "*, DISTINCT or FILTER specified, but {function} is not an aggregate function"
            );
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        };
        if arguments.is_empty()
            && let Some(answer) = self.enquiry(schema, name)?
        {
            return Ok(answer);
        }
        let arguments = self.bind_all(arguments)?;
        // The signatures are those of `pg_catalog`, so a name in any other schema matches none.
        let name = if schema == Schema::Postgres {
            name
        } else {
            &function.to_string()
        };
        if is_window_function(name) {
            let message = format!("window function {name} requires an OVER clause");
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let signature = signature::function(name, &types_of(&arguments))?;
        let arguments = self.convert_arguments(arguments, &signature)?;
        self.result_of(&signature, arguments)
    }

    /// The functions that ask about the server, the connection or the transaction.
    fn enquiry(&mut self, schema: Schema, name: &str) -> Bound<Option<Typed>> {
        let text = |text: &str| Ok(Some(Typed::new(Expr::Constant(text.into()), Type::Text)));
        let (fact, ty) = match (schema, name) {
            (Schema::Ledgerline, "now") => (Fact::Now, Type::BigInt),
            (Schema::Ledgerline, "snapshot_timestamp") => (Fact::Snapshot, Type::BigInt),
            (Schema::Ledgerline, "last_commit_timestamp") => (Fact::LastCommit, Type::BigInt),
            (Schema::Postgres, "pg_export_snapshot") => (Fact::SnapshotName, Type::Text),
            (Schema::Postgres, "current_user" | "current_role" | "session_user" | "user") => {
                (Fact::User, Type::Text)
            }
            (Schema::Postgres, "current_database" | "current_catalog") => {
                (Fact::Database, Type::Text)
            }
            (Schema::Postgres, "current_schema") => return text("public"),
            (Schema::Postgres, "version") => {
                return text(&format!(
                    "PostgreSQL {POSTGRES_VERSION} (Ledgerline {})",
                    env!("CARGO_PKG_VERSION")
                ));
            }
            (
                Schema::Postgres,
                "current_date" | "current_time" | "current_timestamp" | "localtime"
                | "localtimestamp",
            ) => {
                return Err(SqlError::unsupported(name.to_ascii_uppercase()));
            }
            _ => return Ok(None),
        };
        if let Clause::Stored(place) = self.clause() {
            return Err(SqlError::unsupported(format!("{name}() in {place}")));
        }
        Ok(Some(Typed::new(self.inputs.fact(fact), ty)))
    }

    pub fn aggregate_call(
        &mut self,
        Call {
            function,
            arguments,
            filter,
            over: _,
        }: &Call,
    ) -> Bound<(Aggregate, Type)> {
        let (arguments, duplicates) = match arguments {
            CallArguments::All(arguments) if arguments.is_empty() && function.name == "count" => {
                let message = "count(*) must be used to call a parameterless aggregate function";
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            CallArguments::Star => (&[][..], Duplicates::Keep),
            CallArguments::All(arguments) => (&arguments[..], Duplicates::Keep),
            CallArguments::Distinct(arguments) => (&arguments[..], Duplicates::Drop),
        };
        let arguments = self.bind_all(arguments)?;
        let (mut aggregate, ty) = self.plain_aggregate(&function.name, arguments)?;
        aggregate.duplicates = duplicates;
        if let Some(filter) = filter {
            let bind = |scope: &mut Self| scope.condition("FILTER", filter);
            aggregate.filter = Some(self.within(Clause::Plain("FILTER"), bind)?);
        }
        Ok((aggregate, ty))
    }

    /// One with no DISTINCT, ORDER BY or FILTER.
    pub fn plain_aggregate(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
    ) -> Bound<(Aggregate, Type)> {
        let signature = signature::aggregate(name, &types_of(&arguments))?;
        let aggregate = Aggregate {
            function: signature.callee,
            arguments: self.convert_arguments(arguments, &signature)?,
            order: Vec::new(),
            duplicates: Duplicates::Keep,
            filter: None,
        };
        Ok((aggregate, signature.returns))
    }
}
