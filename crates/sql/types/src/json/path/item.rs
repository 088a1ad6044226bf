//! What a path gives, and the methods that turn one scalar into another.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Method;
use super::evaluate::{Outcome, Stop, failure};
use crate::json::Document;
use crate::json::jsonb::{Jsonb, Node};
use crate::numeric::Rounding;
use crate::time::{Datetime, StandardPicture, Style};
use crate::{Numeric, SqlError, SqlState, Type, Value, float};

#[derive(Clone)]
pub(super) enum Item {
    /// With a hash of the way to it, which is the `id` that `.keyvalue()` shows. The root's is 0.
    Json(Jsonb, u64),
    Datetime(Datetime),
}

impl Item {
    pub fn scalar(node: Node) -> Outcome<Self> {
        Ok(Self::Json(Jsonb::new(node)?, 0))
    }

    /// The part that `name` leads to from here. Its id fits a double exactly.
    pub fn part(&self, name: &[u8], part: &Jsonb) -> Self {
        let id = xxh3_64_with_seed(name, self.id()) >> (u64::BITS - f64::MANTISSA_DIGITS);
        Self::Json(part.clone(), id)
    }

    pub fn id(&self) -> u64 {
        match self {
            Self::Json(_, id) => *id,
            Self::Datetime(_) => 0,
        }
    }

    pub fn node(&self) -> Option<&Node> {
        match self {
            Self::Json(json, _) => Some(json.node()),
            Self::Datetime(_) => None,
        }
    }

    /// An element of an array, or the value of an object's member, by its place.
    pub fn child(&self, place: usize) -> Option<Self> {
        match self.node()? {
            Node::Array(elements) => Some(self.part(&place.to_le_bytes(), elements.get(place)?)),
            Node::Object(members) => members
                .get(place)
                .map(|(key, it)| self.part(key.as_bytes(), it)),
            _ => None,
        }
    }

    pub fn children(&self) -> impl Iterator<Item = Self> {
        (0..).map_while(|place| self.child(place))
    }

    pub fn member(&self, key: &str) -> Option<Self> {
        match self {
            Self::Json(json, _) => Some(self.part(key.as_bytes(), json.member(key)?)),
            Self::Datetime(_) => None,
        }
    }

    pub fn array_length(&self) -> Option<usize> {
        match self.node()? {
            Node::Array(elements) => Some(elements.len()),
            _ => None,
        }
    }

    pub fn is_object(&self) -> bool {
        matches!(self.node(), Some(Node::Object(_)))
    }

    pub fn number(&self) -> Option<&Numeric> {
        match self.node()? {
            Node::Number(number) => Some(number),
            _ => None,
        }
    }

    /// Charges for reading it, too.
    pub fn string(&self) -> Option<&str> {
        let Node::String(text) = self.node()? else {
            return None;
        };
        base::effort::spend(text.len());
        Some(text)
    }

    pub fn type_name(&self) -> &'static str {
        match self {
            Self::Json(json, _) => Document::Jsonb(json).kind(),
            Self::Datetime(datetime) => datetime.type_name(),
        }
    }

    pub fn into_jsonb(self) -> Result<Jsonb, SqlError> {
        match self {
            Self::Json(json, _) => Ok(json),
            Self::Datetime(datetime) => Jsonb::new(Node::String(datetime.to_string().into())),
        }
    }

    /// `.abs()`, `.floor()` or `.ceiling()`.
    pub fn rounded(&self, method: Method) -> Outcome<Self> {
        let number = self.number().ok_or_else(|| {
            misapplied(
                SqlState::NON_NUMERIC_SQL_JSON_ITEM,
                method.name(),
                "a numeric value",
            )
        })?;
        Self::scalar(Node::Number(match method {
            Method::Floor => number.round(0, Rounding::Floor)?,
            Method::Ceiling => number.round(0, Rounding::Ceiling)?,
            _ => number.abs(),
        }))
    }

    /// A number is only checked, and keeps all its digits.
    pub fn double(&self) -> Outcome<Self> {
        let state = SqlState::NON_NUMERIC_SQL_JSON_ITEM;
        let text = (self.number().map(Numeric::to_string)).or(self.string().map(str::to_owned));
        let text = text.ok_or_else(|| misapplied(state, "double", "a string or numeric value"))?;
        let double = (float::parse(Type::Double, &text).ok())
            .filter(|it| it.as_double().is_some_and(f64::is_finite))
            .ok_or_else(|| misapplied(state, "double", "a valid double precision number"))?;
        match crate::expr::cast(&double, Type::Numeric, &Style::default())? {
            Value::Numeric(number) if self.number().is_none() => Self::scalar(Node::Number(number)),
            _ => Ok(self.clone()),
        }
    }

    pub fn datetime(&self, picture: Option<&str>) -> Outcome<Self> {
        let state = SqlState::INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION;
        let text = self
            .string()
            .ok_or_else(|| misapplied(state, "datetime", "a string"))?;
        let datetime = match picture {
            Some(picture) => StandardPicture::new(picture)?
                .read(text)
                .map_err(Stop::Failed),
            None => Datetime::from_iso(text).ok_or_else(|| {
                failure(
                    state,
                    format!("datetime format is not recognized: \"{text}\""),
                )
            }),
        };
        datetime.map(Self::Datetime)
    }
}

pub(super) fn misapplied(state: SqlState, method: &str, wanted: &str) -> Stop {
    let message = format!("jsonpath item method .{method}() can only be applied to {wanted}");
    failure(state, message)
}
