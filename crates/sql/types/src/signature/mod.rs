//! Which cast, operator, function or aggregate a call means.
//!
//! An argument's type is `None` while it is unknown: a quoted literal, a `NULL` or an undeclared
//! parameter. The candidates are those of the library.

mod casts;
mod choice;
mod missing;
mod polymorphism;
mod routines;

pub(crate) use self::casts::conversion;
pub use self::casts::{Coercion, coercion, common_type};
use self::choice::{Candidate, Failure, choose};
pub use self::missing::is_missing_type;
use self::polymorphism::Ties;
pub use self::polymorphism::array_of;
pub use self::routines::{Overload, choose_routine, instantiate};
pub use crate::library::declaration::{Declaration, Parameter, Pattern};
use crate::{
    AggregateFunction, Array, Expr, Field, Function, Operation, SqlError, SqlState, Type, wire,
};

/// Cast each argument to its entry in `parameters`, append `extra`, then apply `callee`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature<Callee> {
    pub callee: Callee,
    pub function: Function,
    pub parameters: Vec<Type>,
    /// The operands that are not written: defaults, and the session's time zone.
    pub extra: Vec<Expr>,
    pub returns: Type,
    /// If the result's columns have names. With more than one it is a record.
    pub columns: Vec<Field>,
}

/// Resolves a prefix or infix operator, spelled as the parser does (`<>`, `~~`, `!~~*`).
pub fn operator(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    let call = || match arguments {
        [left, right] => format!("{} {name} {}", list(&[*left]), list(&[*right])),
        _ => format!("{name} {}", list(arguments)),
    };
    let chosen =
        choose(candidates(name, arguments), arguments).map_err(|failure| match failure {
            _ if missing::is_operator(name, arguments) => {
                SqlError::unsupported(format!("operator {}", call()))
            }
            Failure::NoMatch => {
                failure.error("operator", format!("operator does not exist: {}", call()))
            }
            Failure::Ambiguous => {
                failure.error("operator", format!("operator is not unique: {}", call()))
            }
        })?;
    let mut signature = complete(&chosen, arguments, Function::operation)?;
    // The operators that take two types are there to be chosen. They work on one.
    match chosen.patterns[..] {
        [Pattern::AnyNonArray, _] | [_, Pattern::AnyNonArray] => {
            signature.parameters.fill(Type::Text)
        }
        _ if signature.parameters.contains(&Type::Real)
            && signature.parameters.contains(&Type::Double) =>
        {
            signature.parameters.fill(Type::Double);
        }
        _ => {}
    }
    Ok(signature)
}

/// Resolves a function that gives a value or a set.
pub fn function(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    complete(
        &choose_function(name, arguments)?,
        arguments,
        Function::operation,
    )
}

/// Resolves an aggregate. `count(*)` has no arguments.
pub fn aggregate(
    name: &str,
    arguments: &[Option<Type>],
) -> Result<Signature<AggregateFunction>, SqlError> {
    complete(
        &choose_function(name, arguments)?,
        arguments,
        Function::aggregate,
    )
}

pub fn is_aggregate(name: &str) -> bool {
    Function::named(name)
        .iter()
        .any(|it| it.aggregate(Type::Void).is_some())
}

/// Whether `pg_catalog` has a function of this name, here or in PostgreSQL.
pub fn is_built_in(name: &str) -> bool {
    !Function::named(name).is_empty() || missing::is_function(name)
}

pub fn returns_set(name: &str) -> bool {
    Function::named(name).iter().any(|it| it.returns_set())
}

fn candidates(name: &str, arguments: &[Option<Type>]) -> Vec<Candidate> {
    let overloads = Function::named(name).iter();
    overloads
        .filter_map(|it| Candidate::new(*it, arguments.len()))
        .collect()
}

fn choose_function(name: &str, arguments: &[Option<Type>]) -> Result<Candidate, SqlError> {
    if (Function::named(name).is_empty() && missing::is_function(name))
        || missing::is_overload(name, arguments)
    {
        return Err(SqlError::unsupported(format!(
            "function {name}({})",
            list(arguments)
        )));
    }
    choose(candidates(name, arguments), arguments).map_err(|failure| {
        failure.in_call(
            Function::named(name).first().map_or(name, |it| it.name()),
            arguments,
        )
    })
}

fn complete<Callee>(
    Candidate {
        function, patterns, ..
    }: &Candidate,
    arguments: &[Option<Type>],
    callee: fn(Function, Type) -> Option<Callee>,
) -> Result<Signature<Callee>, SqlError> {
    let declaration = function.declaration();
    let ties = Ties::new(patterns, arguments).ok_or_else(SqlError::ill_typed)?;
    let parameters = patterns
        .iter()
        .zip(arguments)
        .map(|(pattern, argument)| ties.resolve(*pattern, *argument));
    let parameters = parameters.collect::<Result<Vec<_>, _>>()?;
    let mut extra = Vec::new();
    for Parameter {
        pattern, default, ..
    } in declaration.parameters.iter().skip(arguments.len())
    {
        let text = default.as_deref().ok_or_else(SqlError::ill_typed)?;
        extra.push(Expr::Constant(wire::parse(
            ties.resolve(*pattern, None)?,
            text,
        )?));
    }
    extra.extend_from_slice(&declaration.implied);
    if declaration.with_types {
        let oids = parameters.iter().map(|ty| i64::from(ty.oid()).into());
        extra.push(Expr::Constant(
            Array::list(Type::Oid, oids.collect())?.into(),
        ));
    }
    extra.extend(declaration.with_now.then(Expr::now));
    // What is shown of an argument that may be anything depends on the zone only for a few types.
    let is_general = |pattern: &Pattern| !matches!(pattern, Pattern::Exactly(_));
    let is_zoned = |ty: &Type| ty.is_shown_by_session();
    if declaration.with_zone {
        let is_moot = patterns.iter().any(is_general) && !parameters.iter().any(is_zoned);
        extra.push(if is_moot {
            Expr::Constant("UTC".into())
        } else {
            Expr::time_zone()
        });
    }
    let column = |column: &Parameter| {
        let name = column.name.clone().unwrap_or_default();
        ties.resolve(column.pattern, None)
            .map(|ty| Field { name, ty })
    };
    let returns = ties.resolve(declaration.returns, None)?;
    Ok(Signature {
        callee: callee(*function, returns).ok_or_else(SqlError::ill_typed)?,
        function: *function,
        parameters,
        extra,
        returns,
        columns: declaration
            .columns
            .iter()
            .map(column)
            .collect::<Result<_, _>>()?,
    })
}

impl Failure {
    fn in_call(self, name: &str, arguments: &[Option<Type>]) -> SqlError {
        let problem = match self {
            Self::NoMatch => "does not exist",
            Self::Ambiguous => "is not unique",
        };
        self.error(
            "function",
            format!("function {name}({}) {problem}", list(arguments)),
        )
    }

    fn error(self, kind: &str, message: String) -> SqlError {
        let (state, why) = match self {
            Self::NoMatch => (
                SqlState::UNDEFINED_FUNCTION,
                format!("No {kind} matches the given name and argument types."),
            ),
            Self::Ambiguous => (
                SqlState::AMBIGUOUS_FUNCTION,
                format!("Could not choose a best candidate {kind}."),
            ),
        };
        SqlError::new(state, message).with_hint(why + " You might need to add explicit type casts.")
    }
}

fn list(types: &[Option<Type>]) -> String {
    let name = |ty: &Option<Type>| ty.map_or("unknown".to_owned(), |ty| ty.to_string());
    types.iter().map(name).collect::<Vec<_>>().join(", ")
}
