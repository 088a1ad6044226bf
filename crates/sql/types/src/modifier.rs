//! What narrows a type: the `(10, 2)` of a numeric, the `(80)` of a varchar, the `(3)` of a time.

use serde::{Deserialize, Serialize};

use crate::numeric::Precision;
use crate::signature::Coercion;
use crate::{Padded, SqlError, SqlState, Type, Value};

const MAX_LENGTH: i32 = 10 << 20;
/// PostgreSQL counts the four bytes of a value's header into its length.
const HEADER_BYTES: i32 = 4;

/// PostgreSQL's `typmod`, which means something only beside a [`Type`]. An array's is that of its
/// elements. A record's is the binder's own number for its list of fields.
///
/// A domain is its base type with a modifier that [names](Self::domain) it. A modifier is kept by
/// just those expressions that keep a domain in PostgreSQL, and no operator need know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Modifier(i32);

impl Modifier {
    /// From the numbers in parentheses after a type's name, if there are any.
    pub fn new(ty: Type, numbers: &[i32]) -> Result<Option<Self>, SqlError> {
        let number = match (ty.scalar(), numbers) {
            (_, []) => return Ok(None),
            (Type::Numeric, &[digits]) => Precision::new(digits, 0)?.packed() + HEADER_BYTES,
            (Type::Numeric, &[digits, scale]) => {
                Precision::new(digits, scale)?.packed() + HEADER_BYTES
            }
            (Type::Numeric, _) => {
                return Err(SqlError::invalid_parameter("invalid NUMERIC type modifier"));
            }
            (Type::Varchar, &[length]) => checked_length("varchar", length)?,
            (Type::Bpchar, &[length]) => checked_length("char", length)?,
            (Type::Bit | Type::Varbit, &[length]) => {
                checked_length(ty.catalog_name(), length)? - HEADER_BYTES
            }
            (Type::Varchar | Type::Bpchar | Type::Bit | Type::Varbit, _) => {
                return Err(SqlError::invalid_parameter("invalid type modifier"));
            }
            (ty @ (Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval), _) => {
                return Self::of_time(ty, numbers);
            }
            _ => {
                let name = ty.catalog_name();
                let message = format!("type modifier is not allowed for type \"{name}\"");
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
        };
        Ok(Some(Self(number)))
    }

    /// As a row description or `pg_attribute` gives it, where -1 is none.
    pub fn number(self) -> i32 {
        self.0.max(-1)
    }

    /// The one that stands for the domain with this OID.
    pub fn domain(oid: u32) -> Self {
        Self(-((oid / Type::OIDS_OF_AN_OBJECT) as i32))
    }

    /// The OID of the domain that it stands for, if it does.
    pub fn as_domain(self) -> Option<u32> {
        (self.0 < 0).then(|| self.0.unsigned_abs().wrapping_mul(Type::OIDS_OF_AN_OBJECT))
    }

    pub fn from_number(number: i32) -> Option<Self> {
        (number >= 0).then_some(Self(number))
    }

    /// The length of a varchar or a char.
    pub fn length(self) -> usize {
        self.0.saturating_sub(HEADER_BYTES).clamp(0, MAX_LENGTH) as usize
    }

    /// The digits and the scale of a numeric.
    pub fn precision(self) -> (i32, i32) {
        Precision::unpack(self.0.saturating_sub(HEADER_BYTES)).parts()
    }

    /// Rounds or pads a value of type `ty`. Only an explicit cast may cut a string short.
    pub(crate) fn fit(self, ty: Type, value: Value, place: Coercion) -> Result<Value, SqlError> {
        Ok(match value {
            Value::Null => Value::Null,
            _ if matches!(ty, Type::Bit | Type::Varbit) => {
                crate::library::bits::fit(ty, self.0.max(0) as usize, value, place)?
            }
            Value::Numeric(numeric) => Precision::unpack(self.0.saturating_sub(HEADER_BYTES))
                .fit(&numeric)?
                .into(),
            // The fields say what a bare number counts, so they must be at hand when it is read.
            Value::Text(text) if ty.scalar() == Type::Interval => {
                self.fit(ty, self.parse_intervals(ty, &text)?, place)?
            }
            Value::Text(text) if text.len() <= self.length() => Value::Text(text),
            Value::Text(text) => self.cut(ty, &text, place)?.into(),
            Value::Padded(text) => {
                let kept = self.cut(ty, &text.0, place)?;
                let blanks = self.length() - kept.chars().count();
                Value::Padded(Padded((kept.to_owned() + &" ".repeat(blanks)).into()))
            }
            Value::Array(array) => array
                .map(ty, |element| self.fit(ty.scalar(), element.clone(), place))?
                .into(),
            _ => self.fit_time(&value)?,
        })
    }

    fn cut(self, ty: Type, text: &str, place: Coercion) -> Result<&str, SqlError> {
        let end = text.char_indices().nth(self.length());
        let (kept, excess) = text.split_at(end.map_or(text.len(), |(offset, _)| offset));
        if place == Coercion::Explicit || excess.bytes().all(|byte| byte == b' ') {
            return Ok(kept);
        }
        let message = format!("value too long for type {}", ty.display(Some(self)));
        Err(SqlError::new(
            SqlState::STRING_DATA_RIGHT_TRUNCATION,
            message,
        ))
    }
}

impl Type {
    /// As `format_type` gives it, such as `character varying(80)[]`.
    pub fn display(self, modifier: Option<Modifier>) -> String {
        match (self, modifier.filter(|it| it.as_domain().is_none())) {
            (Self::Bit | Self::Varbit, Some(modifier)) => format!("{self}({})", modifier.0),
            // A bare `bit` would be read back as `bit(1)`.
            (Self::Bit, None) => "\"bit\"".to_owned(),
            (Self::Array(_), _) => self.scalar().display(modifier) + "[]",
            (Self::Numeric, Some(modifier)) => {
                let (digits, scale) = modifier.precision();
                format!("{self}({digits},{scale})")
            }
            (Self::Varchar | Self::Bpchar, Some(modifier)) => {
                format!("{self}({})", modifier.length())
            }
            (Self::Time | Self::Timestamp | Self::TimestampTz | Self::Interval, Some(modifier)) => {
                modifier.display_time(self)
            }
            // A bare `character` would be read back as `character(1)`.
            (Self::Bpchar, None) => self.catalog_name().to_owned(),
            _ => self.to_string(),
        }
    }
}

fn checked_length(name: &str, length: i32) -> Result<i32, SqlError> {
    match length {
        ..1 => Err(SqlError::invalid_parameter(format!(
            "length for type {name} must be at least 1"
        ))),
        1..=MAX_LENGTH => Ok(length + HEADER_BYTES),
        _ => Err(SqlError::invalid_parameter(format!(
            "length for type {name} cannot exceed {MAX_LENGTH}"
        ))),
    }
}
