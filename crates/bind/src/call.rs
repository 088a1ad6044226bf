//! Calls of functions and aggregates.

use value::{Aggregate, Duplicates, Expr, SqlError, SqlState, Type, signature};

use crate::coerce::types_of;
use crate::expression::identical;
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
        if over.is_some() {
            return Err(SqlError::unsupported("a window function"));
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
        let signature = signature::function(name, &types_of(&arguments))?;
        let arguments = self.convert_arguments(arguments, &signature)?;
        Ok(Typed::new(
            Expr::Apply(signature.callee, arguments),
            signature.returns,
        ))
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
        if let Clause::Stored(place) = self.clause {
            return Err(SqlError::unsupported(format!("{name}() in {place}")));
        }
        Ok(Some(Typed::new(self.inputs.fact(fact), ty)))
    }

    fn aggregate(
        &mut self,
        Call {
            function,
            arguments,
            filter,
            over: _,
        }: &Call,
    ) -> Bound<Typed> {
        self.admit_aggregate()?;
        let (arguments, duplicates) = match arguments {
            CallArguments::All(arguments) if arguments.is_empty() && function.name == "count" => {
                let message = "count(*) must be used to call a parameterless aggregate function";
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            CallArguments::Star => (&[][..], Duplicates::Keep),
            CallArguments::All(arguments) => (&arguments[..], Duplicates::Keep),
            CallArguments::Distinct(arguments) => (&arguments[..], Duplicates::Drop),
        };
        let arguments = self.enter(Clause::AggregateArgument).bind_all(arguments)?;
        let signature = signature::aggregate(&function.name, &types_of(&arguments))?;
        self.enter(Clause::Plain("FILTER"));
        let aggregate = Aggregate {
            function: signature.callee,
            arguments: self.convert_arguments(arguments, &signature)?,
            order: Vec::new(),
            duplicates,
            filter: filter
                .as_ref()
                .map(|filter| self.condition("FILTER", filter))
                .transpose()?,
        };
        self.enter(Clause::Results);
        Ok(Typed::new(self.column_for(aggregate), signature.returns))
    }

    fn admit_aggregate(&self) -> Bound<()> {
        let message = match self.clause {
            Clause::Results => return Ok(()),
            Clause::AggregateArgument => "aggregate function calls cannot be nested".to_owned(),
            Clause::Plain(place) | Clause::Stored(place) => {
                format!("aggregate functions are not allowed in {place}")
            }
        };
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }

    fn column_for(&mut self, aggregate: Aggregate) -> Expr {
        let same = |known: &Aggregate| {
            let mut arguments = known.arguments.iter().zip(&aggregate.arguments);
            *known == aggregate && arguments.all(|(left, right)| identical(left, right))
        };
        let place = self.aggregates.iter().position(same);
        let place = place.unwrap_or_else(|| {
            self.aggregates.push(aggregate);
            self.aggregates.len() - 1
        });
        Expr::Column(self.columns().len() + place)
    }
}
