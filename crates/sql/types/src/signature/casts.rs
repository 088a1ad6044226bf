//! Which casts there are, and which type a mixture comes to.

use crate::library::declaration::Pattern;
use crate::{Category, Function, Operation, SqlError, SqlState, Type};

/// The least explicit place in which a cast may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// Each is converted to those after it without being asked.
const NUMBERS: [Type; 6] = [
    Type::SmallInt,
    Type::Integer,
    Type::BigInt,
    Type::Numeric,
    Type::Real,
    Type::Double,
];

pub fn coercion(from: Type, to: Type) -> Option<Coercion> {
    if from == to {
        return Some(Coercion::Implicit);
    }
    if let (Some(from), Type::Array(_)) = (from.element(), to) {
        return coercion(from, to.scalar());
    }
    // Failing all else, a value goes by way of its text.
    listed(from, to).or(match (from.category(), to.category()) {
        (_, Category::String) => Some(Coercion::Assignment),
        (Category::String, _) => Some(Coercion::Explicit),
        _ => None,
    })
}

/// PostgreSQL's `pg_cast`.
fn listed(from: Type, to: Type) -> Option<Coercion> {
    use Coercion::{Assignment, Explicit, Implicit};
    use Type::{
        BigInt, Boolean, Bpchar, Char, Date, Integer, Interval, Json, Jsonb, Name, Oid, RegClass,
        SmallInt, Text, Time, Timestamp, TimestampTz, Varchar,
    };
    let rank = |ty| NUMBERS.iter().position(|&number| number == ty);
    let is_oid = |ty: Type| ty == Oid || ty.is_reference();
    Some(match (from, to) {
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Text | Varchar | Bpchar, Char) => Assignment,
        (Text | Varchar, RegClass) | (Type::Citext, Text | Varchar) => Implicit,
        (Boolean | Char, Integer) | (Integer, Boolean | Char) => Explicit,
        (SmallInt | Integer | BigInt | Oid, _) if is_oid(to) => Implicit,
        (_, Oid) if is_oid(from) => Implicit,
        // It stands in for the operators that compare the two.
        (Integer, Type::Xid) => Implicit,
        (_, Integer | BigInt) if is_oid(from) => Assignment,
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) | (Time, Interval) => Implicit,
        (Timestamp | TimestampTz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Type::Composite(_), Type::Record) | (Type::Record, Type::Composite(_)) => Implicit,
        (Type::Bit, Type::Varbit) | (Type::Varbit, Type::Bit) => Implicit,
        (Type::Bit, Integer | BigInt) | (Integer | BigInt, Type::Bit) => Explicit,
        (Jsonb, _) if to == Boolean || rank(to).is_some() => Explicit,
        _ if rank(from)? < rank(to)? => Implicit,
        _ => Assignment,
    })
}

pub(super) fn is_implicit(from: Type, to: Type) -> bool {
    coercion(from, to) == Some(Coercion::Implicit)
}

/// The library's function for a cast that depends on more than the value: it bears the name of
/// the type that it gives.
pub(crate) fn conversion(from: Type, to: Type) -> Option<Operation> {
    let converts = |function: &&Function| {
        let declaration = function.declaration();
        let patterns = declaration.parameters.iter().map(|it| it.pattern);
        patterns.eq([Pattern::Exactly(from)]) && declaration.returns == Pattern::Exactly(to)
    };
    Function::named(to.catalog_name())
        .iter()
        .find(converts)?
        .operation(to)
}

/// The type that the arms of `construct` (such as "CASE") agree on.
pub fn common_type(construct: &str, types: &[Option<Type>]) -> Result<Type, SqlError> {
    let mut known = types.iter().flatten().copied();
    let first = known.next().unwrap_or(Type::Text);
    let common = known.try_fold(first, |common, next| {
        if common.category() != next.category() {
            let message = format!("{construct} types {common} and {next} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let widens =
            !common.is_preferred() && is_implicit(common, next) && !is_implicit(next, common);
        Ok(if widens { next } else { common })
    })?;
    match types.iter().flatten().find(|ty| !is_implicit(**ty, common)) {
        None => Ok(common),
        Some(misfit) => {
            let message = format!("{construct} could not convert type {misfit} to {common}");
            Err(SqlError::new(SqlState::CANNOT_COERCE, message))
        }
    }
}
