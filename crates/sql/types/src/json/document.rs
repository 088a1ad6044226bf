//! Looks into a `json` or a `jsonb`, for the functions that exist for both.

use std::sync::Arc;

use base::effort::spend;

use super::jsonb::{Jsonb, Node, Quoted};
use super::scan::{self, Outline};
use crate::effort::BYTE;
use crate::{SqlError, Type, Value};

const EFFORT_FOR_A_PART: usize = 32;

#[derive(Clone, Copy)]
pub(crate) enum Document<'a> {
    /// Text that has been checked.
    Json(&'a str),
    Jsonb(&'a Jsonb),
}

/// Where a negative `index` counts from the end.
pub(super) fn position(index: i64, length: usize) -> Option<usize> {
    let from_start = if index < 0 {
        index + length as i64
    } else {
        index
    };
    usize::try_from(from_start).ok().filter(|it| *it < length)
}

/// A step of a path, if it can be an index.
pub(super) fn as_index(step: &str) -> Option<i64> {
    step.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}

impl<'a> Document<'a> {
    pub fn of(value: &'a Value) -> Option<Self> {
        match value {
            Value::Text(text) => Some(Self::Json(text)),
            Value::Jsonb(jsonb) => Some(Self::Jsonb(jsonb)),
            _ => None,
        }
    }

    pub fn to_value(self) -> Value {
        match self {
            Self::Json(text) => text.trim_ascii().into(),
            Self::Jsonb(jsonb) => Value::Jsonb(jsonb.clone()),
        }
    }

    /// As a column of a record has it, where a string's escapes are written afresh.
    pub fn to_field(self) -> Result<String, SqlError> {
        Ok(match self {
            Self::Json(text) if self.kind() == "string" => scan::parse(text)?.to_string(),
            _ => self.to_value().to_string(),
        })
    }

    /// What `->>` makes of it: a string loses its quotes, and `null` becomes SQL's null.
    pub fn to_text(self) -> Result<Value, SqlError> {
        Ok(match self {
            Self::Json(text) => match scan::outline(text)? {
                Outline::Scalar("null") => Value::Null,
                Outline::Scalar(it) if it.starts_with('"') => scan::unquote(it)?.as_ref().into(),
                _ => self.to_value(),
            },
            Self::Jsonb(jsonb) => match jsonb.node() {
                Node::Null => Value::Null,
                Node::String(text) => Value::Text(text.clone()),
                _ => jsonb.to_string().into(),
            },
        })
    }

    /// What `json_typeof` says.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Json(text) => match text.trim_ascii_start().bytes().next() {
                Some(b'n') => "null",
                Some(b'"') => "string",
                Some(b't' | b'f') => "boolean",
                Some(b'[') => "array",
                Some(b'{') => "object",
                _ => "number",
            },
            Self::Jsonb(jsonb) => match jsonb.node() {
                Node::Null => "null",
                Node::String(_) => "string",
                Node::Number(_) => "number",
                Node::Boolean(_) => "boolean",
                Node::Array(_) => "array",
                Node::Object(_) => "object",
            },
        }
    }

    /// `action` is for the error, if this is no array.
    pub fn elements(self, action: &str) -> Result<Vec<Self>, SqlError> {
        match self {
            Self::Json(text) => {
                if let Outline::Array(elements) = scan::outline(text)? {
                    return Ok(elements.into_iter().map(Self::Json).collect());
                }
            }
            Self::Jsonb(jsonb) => {
                if let Node::Array(elements) = jsonb.node() {
                    return Ok(elements.iter().map(Self::Jsonb).collect());
                }
            }
        }
        Err(self.cannot(action))
    }

    /// `action` is for the error, if this is no object.
    pub fn members(self, action: &str) -> Result<Vec<(Arc<str>, Self)>, SqlError> {
        match self {
            Self::Json(text) => {
                if let Outline::Object(members) = scan::outline(text)? {
                    let members = members.into_iter();
                    return Ok(members.map(|it| (it.0.into(), Self::Json(it.1))).collect());
                }
            }
            Self::Jsonb(jsonb) => {
                if let Node::Object(members) = jsonb.node() {
                    let members = members.iter();
                    return Ok(members
                        .map(|it| (it.0.clone(), Self::Jsonb(&it.1)))
                        .collect());
                }
            }
        }
        Err(self.cannot(action))
    }

    pub fn cannot(self, action: &str) -> SqlError {
        let what = match self.kind() {
            "array" => "an array",
            "object" => "an object",
            _ => "a scalar",
        };
        SqlError::invalid_parameter(format!("cannot {action} {what}"))
    }

    /// The member called `key`, or the element at `index`. Of equal keys, the last counts.
    fn part(self, key: Option<&str>, index: Option<i64>) -> Result<Option<Self>, SqlError> {
        let position = |length| position(index?, length);
        Ok(match self {
            Self::Json(text) => match scan::outline(text)? {
                Outline::Scalar(_) => None,
                Outline::Array(elements) => position(elements.len()).map(|it| elements[it]),
                Outline::Object(members) => {
                    let found = members.iter().rfind(|it| Some(it.0.as_ref()) == key);
                    found.map(|it| it.1)
                }
            }
            .map(Self::Json),
            Self::Jsonb(jsonb) => match jsonb.node() {
                Node::Array(elements) => position(elements.len()).map(|it| &elements[it]),
                _ => key.and_then(|key| jsonb.member(key)),
            }
            .map(Self::Jsonb),
        })
    }

    /// `->`, with a text or an integer.
    pub fn get(self, step: &Value) -> Result<Option<Self>, SqlError> {
        match (self, step) {
            (_, Value::Text(key)) => self.part(Some(key), None),
            // PostgreSQL keeps a lone scalar as an array of one, and it shows.
            (Self::Jsonb(jsonb), Value::Integer(0 | -1)) if jsonb.is_scalar() => Ok(Some(self)),
            (_, Value::Integer(index)) => self.part(None, Some(*index)),
            _ => Err(SqlError::ill_typed()),
        }
    }

    /// `#>`. A null in the path leads nowhere.
    pub fn follow(mut self, path: &[Value]) -> Result<Option<Self>, SqlError> {
        for step in path {
            let Value::Text(step) = step else {
                return Ok(None);
            };
            match self.part(Some(step), as_index(step))? {
                Some(part) => self = part,
                None => return Ok(None),
            }
        }
        Ok(Some(self))
    }

    /// Leaves out every member that is `null`. A `json` also loses its white space.
    pub fn strip_nulls(self) -> Result<Value, SqlError> {
        let mut text = String::new();
        self.write_without_nulls(&mut text)?;
        match self {
            Self::Json(_) => Ok(text.into()),
            Self::Jsonb(_) => text.parse().map(Value::Jsonb),
        }
    }

    fn write_without_nulls(self, out: &mut String) -> Result<(), SqlError> {
        match self.kind() {
            "array" => {
                out.push('[');
                for (index, element) in self.elements("strip")?.into_iter().enumerate() {
                    out.push_str(if index > 0 { "," } else { "" });
                    element.write_without_nulls(out)?;
                }
                out.push(']');
            }
            "object" => {
                let members = self.members("strip")?.into_iter();
                out.push('{');
                for (index, (key, value)) in members.filter(|it| it.1.kind() != "null").enumerate()
                {
                    *out += &format!("{}{}:", if index > 0 { "," } else { "" }, Quoted(&key));
                    value.write_without_nulls(out)?;
                }
                out.push('}');
            }
            "string" => *out += &Quoted(&self.to_text()?.to_string()).to_string(),
            _ => *out += &self.to_value().to_string(),
        }
        Ok(())
    }
}

impl Jsonb {
    pub(super) fn is_scalar(&self) -> bool {
        !matches!(self.node(), Node::Array(_) | Node::Object(_))
    }

    /// The boolean or the numeric that a cast to `ty` starts from.
    pub(crate) fn scalar(&self, ty: Type) -> Result<Value, SqlError> {
        match self.node() {
            Node::Boolean(truth) if ty == Type::Boolean => Ok((*truth).into()),
            Node::Number(number) if ty != Type::Boolean => Ok(number.clone().into()),
            _ => {
                let kind = Document::Jsonb(self).kind();
                Err(SqlError::invalid_parameter(format!(
                    "cannot cast jsonb {kind} to type {ty}"
                )))
            }
        }
    }

    /// `?`: whether `text` is a key of this object, an element of this array, or this string.
    pub(crate) fn has(&self, text: &str) -> bool {
        let is_text = |it: &Self| matches!(it.node(), Node::String(it) if **it == *text);
        match self.node() {
            Node::Array(elements) => {
                spend(elements.len() * (BYTE + text.len() / 16));
                elements.iter().any(is_text)
            }
            _ => is_text(self) || self.member(text).is_some(),
        }
    }

    /// `@>`. Only at the top does an array contain a lone scalar.
    pub(crate) fn contains(&self, other: &Self) -> bool {
        match self.node() {
            Node::Array(elements) if other.is_scalar() => elements.contains(other),
            _ => self.covers(other),
        }
    }

    fn covers(&self, other: &Self) -> bool {
        spend(EFFORT_FOR_A_PART);
        match (self.node(), other.node()) {
            (Node::Object(_), Node::Object(wanted)) => (wanted.iter())
                .all(|(key, wanted)| self.member(key).is_some_and(|it| it.covers(wanted))),
            (Node::Array(elements), Node::Array(wanted)) => {
                spend(EFFORT_FOR_A_PART * elements.len());
                // Sorted, so that two long lists of scalars do not take the product of their lengths.
                let (mut scalars, others): (Vec<_>, Vec<_>) =
                    elements.iter().partition(|it| it.is_scalar());
                scalars.sort_unstable();
                wanted.iter().all(|wanted| match wanted.is_scalar() {
                    true => scalars.binary_search(&wanted).is_ok(),
                    false => others.iter().any(|it| it.covers(wanted)),
                })
            }
            _ => self == other,
        }
    }
}
