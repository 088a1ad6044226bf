//! What each cast does. Which ones a query may use is up to [`crate::signature::coercion`].

use crate::time::{self, Style};
use crate::{
    Array, Category, Expr, Float, Numeric, Operation, Service, SqlError, SqlState, Type, Value,
    float, signature, wire,
};

impl Expr {
    /// Converts from one type to another, which [`crate::signature::coercion`] must allow.
    /// An enum or a composite value is left as its text, for the binder to look up.
    pub fn cast(self, from: Type, to: Type) -> Self {
        if is_unchanged(from, to) {
            return self;
        }
        if to.scalar().is_reference() {
            let is_number = from.scalar().category() == Category::Number;
            let through = if is_number { Type::Oid } else { Type::Text };
            let through = to
                .element()
                .and(through.array())
                .filter(|_| from.element().is_some())
                .unwrap_or(through);
            let named = match from.element().is_none() && to.element().is_some() {
                true => Self::Apply(Operation::Cast(to), vec![self]),
                false => self.cast(from, through),
            };
            return Self::Apply(Operation::Service(Service::Reference(to)), vec![named]);
        }
        if let Some(operation) = signature::conversion(from, to) {
            return Self::Apply(operation, vec![self]);
        }
        let mut operands = vec![self];
        let (from, is_time) = (from.scalar(), to.scalar().category() == Category::DateTime);
        // Text may say `today`.
        if from.category() == Category::String && is_time {
            operands.extend([Self::now(), Self::time_zone()]);
        } else if needs_zone(from, to.scalar()) {
            operands.push(Self::time_zone());
        }
        Self::Apply(Operation::Cast(to), operands)
    }
}

/// Whether every value of `from` is, as it stands, the same value of `to`.
fn is_unchanged(from: Type, to: Type) -> bool {
    use Type::{Array, BigInt, Char, Integer, Name, Oid, SmallInt, Text, Varchar};
    match (from, to) {
        (SmallInt, Integer | BigInt) | (Integer | Oid, BigInt) => true,
        (Text | Varchar | Name | Char, Text | Varchar) => true,
        (Type::Composite(_), Type::Record)
        | (Type::Bit | Type::Varbit, Type::Bit | Type::Varbit) => true,
        // An array keeps its type, by which a later cast would take these for bytes.
        (Array(_), Array(_)) if from.scalar() == Char => from == to,
        (Array(_), Array(_)) => is_unchanged(from.scalar(), to.scalar()),
        _ => from == to,
    }
}

fn needs_zone(from: Type, to: Type) -> bool {
    let is_shown = to.category() == Category::String && from.is_shown_by_session();
    is_shown || from == Type::TimestampTz || to == Type::TimestampTz
}

/// The style that the answer to [`Service::TimeZone`] stands for.
pub(crate) fn style(zone: &Value) -> Result<Style, SqlError> {
    Style::named(zone.as_text().ok_or_else(SqlError::ill_typed)?)
}

pub(crate) fn cast(value: &Value, to: Type, style: &Style) -> Result<Value, SqlError> {
    Ok(match (value, to) {
        (Value::Null, _) | (Value::Numeric(_), Type::Numeric) => value.clone(),
        (Value::Text(text), _) => wire::parse_in(to, text, style)?,
        (Value::Padded(_), Type::Bpchar) => value.clone(),
        (Value::Padded(text), _) if to.category() == Category::String => {
            wire::parse(to, text.trimmed())?
        }
        // A cast spells a boolean out, where output gives only its first letter.
        (Value::Boolean(truth), Type::Text | Type::Citext | Type::Varchar | Type::Bpchar) => {
            wire::parse(to, &truth.to_string())?
        }
        (Value::Inet(inet), Type::Text | Type::Citext | Type::Varchar | Type::Bpchar) => {
            wire::parse(to, &inet.in_full())?
        }
        (Value::Boolean(truth), Type::Integer) => i64::from(*truth).into(),
        (Value::Integer(integer), _) if to.category() != Category::String => {
            from_integer(*integer, to)?
        }
        (Value::Label(label), _) if to.category() == Category::Number => match to {
            Type::Integer => i64::from(label.number as i32).into(),
            _ => from_integer(label.number, to)?,
        },
        (Value::Numeric(numeric), _) if to.is_integer() && !numeric.is_finite() => {
            let message = format!("cannot convert {numeric} to {to}");
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        (Value::Numeric(numeric), _) if to.is_integer() => {
            to.narrow(numeric.to_integer().ok_or_else(|| to.out_of_range())?)?
        }
        (Value::Real(Float(number)), Type::Numeric) => to_numeric(*number, f32::DIGITS)?.into(),
        (Value::Double(Float(number)), Type::Numeric) => to_numeric(*number, f64::DIGITS)?.into(),
        (Value::Real(Float(number)) | Value::Double(Float(number)), _)
            if to.category() == Category::Number =>
        {
            match to {
                Type::Real | Type::Double => float::narrow(to, *number)?,
                _ if number.is_nan() => return Err(to.out_of_range()),
                _ => to.narrow(number.round_ties_even() as i128)?,
            }
        }
        (Value::Array(array), _) if to.element().is_some() => {
            convert_elements(array, to, style)?.into()
        }
        (Value::Jsonb(jsonb), Type::Boolean) => jsonb.scalar(to)?,
        (Value::Jsonb(jsonb), _) if to.category() == Category::Number => {
            cast(&jsonb.scalar(to)?, to, style)?
        }
        _ => match time::convert(value, to, &style.zone) {
            Some(converted) => converted?,
            None => wire::parse_in(to, &value.styled(style).to_string(), style)?,
        },
    })
}

fn from_integer(integer: i64, to: Type) -> Result<Value, SqlError> {
    Ok(match to {
        Type::Boolean => (integer != 0).into(),
        Type::Bit => (integer & 1).to_string().into(),
        Type::Numeric => Numeric::from(i128::from(integer)).into(),
        Type::Real => Value::Real(Float((integer as f32).into())),
        Type::Double => (integer as f64).into(),
        Type::Xid8 => integer.into(),
        Type::Xid => i64::from(integer as u32).into(),
        Type::Oid if u32::try_from(integer).is_ok() => integer.into(),
        Type::Oid => {
            return Err(SqlError::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                "OID out of range",
            ));
        }
        Type::Char => {
            let byte = i8::try_from(integer).map_err(|_| to.out_of_range())?;
            wire::given_char(byte.cast_unsigned())?
        }
        _ => to.narrow(integer.into())?,
    })
}

/// Keeps only the digits that the float type is sure of.
fn to_numeric(number: f64, digits: u32) -> Result<Numeric, SqlError> {
    let scientific = format!("{number:.*e}", digits as usize - 1);
    match scientific.split_once('e') {
        Some((mantissa, exponent)) => {
            format!("{}e{exponent}", mantissa.trim_end_matches('0')).parse()
        }
        None => scientific.parse(),
    }
}

fn convert_elements(array: &Array, to: Type, style: &Style) -> Result<Array, SqlError> {
    let element = to.element().ok_or_else(SqlError::ill_typed)?;
    let conversion = signature::conversion(array.element_type(), element);
    array.map(to, |value| match conversion {
        Some(Operation::Function(function, _)) => {
            function.call(element, std::slice::from_ref(value))
        }
        _ => cast(value, element, style),
    })
}
