//! What each cast does. Which ones a query may use is up to [`crate::signature::coercion`].

use crate::{Numeric, SqlError, Type, Value, wire};

pub(super) fn cast(value: Value, to: Type) -> Result<Value, SqlError> {
    match (value, to) {
        (value @ Value::Null, _)
        | (value @ Value::Boolean(_), Type::Boolean)
        | (value @ Value::Numeric(_), Type::Numeric)
        | (value @ Value::Text(_), Type::Text) => Ok(value),
        (Value::Text(text), _) => wire::parse(to, &text),
        (value, Type::Text) => Ok(to_text(&value).into()),
        (Value::Boolean(truth), _) => to.narrow(truth.into()),
        (Value::Integer(integer), Type::Boolean) => Ok((integer != 0).into()),
        (Value::Integer(integer), Type::Numeric) => Ok(Numeric::from(i128::from(integer)).into()),
        (Value::Integer(integer), _) => to.narrow(integer.into()),
        (Value::Numeric(numeric), _) => {
            to.narrow(numeric.to_integer().ok_or_else(|| to.out_of_range())?)
        }
    }
}

/// A cast spells a boolean out, where output gives only its first letter.
pub(super) fn to_text(value: &Value) -> String {
    match value {
        Value::Boolean(truth) => truth.to_string(),
        _ => value.to_string(),
    }
}
