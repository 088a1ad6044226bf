//! Which casts, operators, functions and aggregates exist, and which one a call means.
//!
//! An argument's type is `None` while it is unknown: a quoted literal, a `NULL` or an undeclared
//! parameter. The choice among overloads follows "Type Conversion" in PostgreSQL's manual.

mod overloads;

use crate::{AggregateFunction, Function, Operation, SqlError, SqlState, Type};

/// The least explicit place in which a cast may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// Cast each argument to its entry in `parameters`, then apply `callee`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature<Callee> {
    pub callee: Callee,
    pub parameters: Vec<Type>,
    pub returns: Type,
}

pub fn coercion(from: Type, to: Type) -> Option<Coercion> {
    let width = |ty| overloads::NUMBERS.iter().position(|&number| number == ty);
    match (from, to) {
        _ if from == to => Some(Coercion::Implicit),
        (_, Type::Text) => Some(Coercion::Assignment),
        (Type::Text, _) | (Type::Boolean, Type::Integer) | (Type::Integer, Type::Boolean) => {
            Some(Coercion::Explicit)
        }
        _ if width(from)? < width(to)? => Some(Coercion::Implicit),
        _ => Some(Coercion::Assignment),
    }
}

fn is_implicit(from: Type, to: Type) -> bool {
    coercion(from, to) == Some(Coercion::Implicit)
}

/// The type that the arms of `construct` (such as "CASE") agree on.
pub fn common_type(construct: &str, types: &[Option<Type>]) -> Result<Type, SqlError> {
    let mut known = types.iter().flatten().copied();
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |common, next| {
        if is_implicit(next, common) {
            Ok(common)
        } else if is_implicit(common, next) {
            Ok(next)
        } else {
            let message = format!("{construct} types {common} and {next} cannot be matched");
            Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
        }
    })
}

/// Resolves a prefix or infix operator, spelled as the parser does (`<>`, `~~`, `!~~*`).
pub fn operator(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    let call = || match arguments {
        [left, right] => format!("{} {name} {}", list(&[*left]), list(&[*right])),
        _ => format!("{name} {}", list(arguments)),
    };
    if let ("||", [None | Some(Type::Text), _] | [_, None | Some(Type::Text)]) = (name, arguments) {
        let callee = Operation::Function(Function::Concatenate, Type::Text);
        return Ok(taking_anything(callee, arguments, Type::Text));
    }
    if overloads::is_missing_operator(name, arguments) {
        return Err(SqlError::unsupported(format!("operator {}", call())));
    }
    choose(overloads::operator(name), arguments).map_err(|failure| match failure {
        Failure::NoMatch => {
            failure.error("operator", format!("operator does not exist: {}", call()))
        }
        Failure::Ambiguous => {
            failure.error("operator", format!("operator is not unique: {}", call()))
        }
    })
}

/// Resolves a scalar function, `like_escape` included.
pub fn function(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    if name == "concat" && !arguments.is_empty() {
        return Ok(taking_anything(Operation::ConcatAll, arguments, Type::Text));
    }
    if overloads::is_missing_function(name, arguments) {
        return Err(SqlError::unsupported(format!(
            "function {name}({})",
            list(arguments)
        )));
    }
    choose(overloads::function(name), arguments).map_err(|failure| failure.in_call(name, arguments))
}

pub fn is_aggregate(name: &str) -> bool {
    !overloads::aggregate(name).is_empty()
}

/// Resolves an aggregate. `count(*)` has no arguments.
pub fn aggregate(
    name: &str,
    arguments: &[Option<Type>],
) -> Result<Signature<AggregateFunction>, SqlError> {
    choose(overloads::aggregate(name), arguments)
        .map_err(|failure| failure.in_call(name, arguments))
}

fn taking_anything(
    callee: Operation,
    arguments: &[Option<Type>],
    returns: Type,
) -> Signature<Operation> {
    Signature {
        callee,
        parameters: arguments
            .iter()
            .map(|ty| ty.unwrap_or(Type::Text))
            .collect(),
        returns,
    }
}

fn choose<Callee>(
    mut candidates: Vec<Signature<Callee>>,
    arguments: &[Option<Type>],
) -> Result<Signature<Callee>, Failure> {
    // How many of a candidate's parameters pass a test against their arguments.
    let count = |candidate: &Signature<Callee>, test: &dyn Fn(Option<Type>, Type) -> bool| {
        let pairs = arguments.iter().zip(&candidate.parameters);
        pairs
            .filter(|(argument, parameter)| test(**argument, **parameter))
            .count()
    };
    candidates.retain(|candidate| {
        let accepted = count(candidate, &|from, to| {
            from.is_none_or(|from| is_implicit(from, to))
        });
        candidate.parameters.len() == arguments.len() && accepted == arguments.len()
    });
    let first_known = arguments.iter().flatten().next();
    // Exact matches count most. Then an unknown is taken for text, or for its fellows' type.
    let merit = |candidate: &Signature<Callee>| {
        (
            count(candidate, &|from, to| from == Some(to)),
            count(candidate, &|from, to| from.is_none() && to == Type::Text),
            candidate
                .parameters
                .iter()
                .all(|ty| Some(ty) == first_known),
        )
    };
    let best = candidates.iter().map(merit).max().ok_or(Failure::NoMatch)?;
    candidates.retain(|candidate| merit(candidate) == best);
    let [chosen] = candidates.try_into().map_err(|_| Failure::Ambiguous)?;
    Ok(chosen)
}

#[derive(Clone, Copy)]
enum Failure {
    NoMatch,
    Ambiguous,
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
