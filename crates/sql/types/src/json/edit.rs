//! Makes a `jsonb` that differs from another. The two share whatever is untouched.

use base::HashSet;

use super::document::{Document, as_index, position};
use super::jsonb::{Jsonb, Member, Node};
use super::{MAX_BYTES, too_large};
use crate::{SqlError, SqlState, Value};

/// What to do at the end of a path.
#[derive(Clone, Copy)]
pub(crate) enum Edit<'a> {
    Delete,
    /// Changes only what is there.
    Replace(&'a Jsonb),
    /// Also adds what is missing, if it is only the last step.
    Set(&'a Jsonb),
    /// Makes whatever is missing of the path, and pads arrays with nulls: `SET j['a'][3] = ..`.
    Assign(&'a Jsonb),
    InsertBefore(&'a Jsonb),
    InsertAfter(&'a Jsonb),
}

impl Jsonb {
    /// `||`. Unless both are objects, what is not an array counts as an array of one.
    pub(crate) fn concatenate(&self, other: &Self) -> Result<Self, SqlError> {
        let elements = |it: &Self| match it.node() {
            Node::Array(elements) => elements.clone(),
            _ => vec![it.clone()],
        };
        match (self.node(), other.node()) {
            (Node::Object(left), Node::Object(right)) => Self::object([&left[..], right].concat()),
            _ => Self::array([elements(self), elements(other)].concat()),
        }
    }

    /// Without the members that have these keys, or the elements that are these strings.
    pub(crate) fn without(&self, texts: &[Value]) -> Result<Self, SqlError> {
        let names: HashSet<_> = texts.iter().filter_map(Value::as_text).collect();
        let is_named = |name: &str| names.contains(name);
        match self.node() {
            Node::Object(members) => Self::object(
                members
                    .iter()
                    .filter(|it| !is_named(&it.0))
                    .cloned()
                    .collect(),
            ),
            Node::Array(elements) => {
                let stays = |it: &&Self| !matches!(it.node(), Node::String(it) if is_named(it));
                Self::array(elements.iter().filter(stays).cloned().collect())
            }
            _ => Err(Document::Jsonb(self).cannot("delete from")),
        }
    }

    pub(crate) fn without_element(&self, index: i64) -> Result<Self, SqlError> {
        match self.node() {
            Node::Array(_) => self.edit(&[index.to_string().into()], Edit::Delete),
            _ => Err(Document::Jsonb(self).cannot("delete by index from")),
        }
    }

    /// Assignment by subscripts, which are integers or texts. A null `whole` starts out empty.
    pub(crate) fn store(
        whole: &Value,
        part: &Value,
        subscripts: &[Value],
    ) -> Result<Self, SqlError> {
        if subscripts.iter().any(Value::is_null) {
            let message = "jsonb subscript in assignment must not be null";
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        let whole = match (whole, subscripts) {
            (Value::Jsonb(whole), _) => whole.clone(),
            (_, [Value::Integer(_), ..]) => Self::array(Vec::new())?,
            _ => Self::object(Vec::new())?,
        };
        let part = match part {
            Value::Jsonb(part) => part.clone(),
            _ => Self::new(Node::Null)?,
        };
        let path: Vec<_> = subscripts.iter().map(|it| it.to_string().into()).collect();
        whole.edit(&path, Edit::Assign(&part))
    }

    pub(crate) fn edit(&self, path: &[Value], edit: Edit) -> Result<Self, SqlError> {
        let is_empty = match self.node() {
            Node::Array(elements) => elements.is_empty(),
            Node::Object(members) => members.is_empty(),
            _ if matches!(edit, Edit::Assign(_)) => false,
            _ => return Err(Document::Jsonb(self).cannot("change a path in")),
        };
        if path.is_empty() || (is_empty && matches!(edit, Edit::Delete | Edit::Replace(_))) {
            return Ok(self.clone());
        }
        Editor { path, edit }.apply(self, 0)
    }
}

struct Editor<'a> {
    path: &'a [Value],
    edit: Edit<'a>,
}

impl Editor<'_> {
    fn step(&self, level: usize) -> Result<&str, SqlError> {
        match &self.path[level] {
            Value::Text(step) => Ok(step),
            _ => Err(bad_step(SqlState::NULL_VALUE_NOT_ALLOWED, level, "null")),
        }
    }

    fn is_last(&self, level: usize) -> bool {
        level + 1 == self.path.len()
    }

    fn apply(&self, jsonb: &Jsonb, level: usize) -> Result<Jsonb, SqlError> {
        let step = self.step(level)?;
        match (jsonb.node(), self.edit) {
            (Node::Object(members), _) => self.in_object(members.clone(), step, level),
            (Node::Array(elements), _) => {
                let index = as_index(step).ok_or_else(|| {
                    let what = format!("not an integer: \"{step}\"");
                    bad_step(SqlState::INVALID_TEXT_REPRESENTATION, level, &what)
                })?;
                self.in_array(elements.clone(), index, level)
            }
            (_, Edit::Assign(_)) => Err(SqlError::invalid_parameter("cannot replace existing key")
                .with_detail(
                    "The path assumes key is a composite object, but it is a scalar value.",
                )),
            _ => Ok(jsonb.clone()),
        }
    }

    fn in_object(
        &self,
        mut members: Vec<Member>,
        key: &str,
        level: usize,
    ) -> Result<Jsonb, SqlError> {
        match (members.iter().position(|it| *it.0 == *key), self.edit) {
            (None, _) => members.extend(self.addition(level)?.map(|it| (key.into(), it))),
            (Some(at), _) if !self.is_last(level) => {
                members[at].1 = self.apply(&members[at].1, level + 1)?;
            }
            (Some(at), Edit::Delete) => _ = members.remove(at),
            (Some(at), Edit::Replace(new) | Edit::Set(new) | Edit::Assign(new)) => {
                members[at].1 = new.clone();
            }
            (Some(_), Edit::InsertBefore(_) | Edit::InsertAfter(_)) => {
                return Err(SqlError::invalid_parameter("cannot replace existing key")
                    .with_hint("Try using the function jsonb_set to replace key value."));
            }
        }
        Jsonb::object(members)
    }

    fn in_array(
        &self,
        mut elements: Vec<Jsonb>,
        index: i64,
        level: usize,
    ) -> Result<Jsonb, SqlError> {
        match (position(index, elements.len()), self.edit) {
            (None, Edit::Assign(_)) if index < 0 => {
                let what = format!("out of range: {index}");
                return Err(bad_step(SqlState::INVALID_PARAMETER_VALUE, level, &what));
            }
            (None, Edit::Assign(_)) => {
                pad(&mut elements, index)?;
                elements.extend(self.addition(level)?);
            }
            (None, _) if index < 0 => _ = elements.splice(..0, self.addition(level)?),
            (None, _) => elements.extend(self.addition(level)?),
            (Some(at), _) if !self.is_last(level) => {
                elements[at] = self.apply(&elements[at], level + 1)?;
            }
            (Some(at), Edit::Delete) => _ = elements.remove(at),
            (Some(at), Edit::Replace(new) | Edit::Set(new) | Edit::Assign(new)) => {
                elements[at] = new.clone();
            }
            (Some(at), Edit::InsertBefore(new)) => elements.insert(at, new.clone()),
            (Some(at), Edit::InsertAfter(new)) => elements.insert(at + 1, new.clone()),
        }
        Jsonb::array(elements)
    }

    /// What is put where the step at `level` finds nothing.
    fn addition(&self, level: usize) -> Result<Option<Jsonb>, SqlError> {
        match self.edit {
            Edit::Delete | Edit::Replace(_) => Ok(None),
            Edit::Set(new) | Edit::InsertBefore(new) | Edit::InsertAfter(new) => {
                Ok(self.is_last(level).then(|| new.clone()))
            }
            Edit::Assign(new) => {
                let mut levels = (level + 1..self.path.len()).rev();
                let wrapped = levels.try_fold(new.clone(), |inner, level| {
                    let step = self.step(level)?;
                    let Some(index) = as_index(step) else {
                        return Jsonb::object(vec![(step.into(), inner)]);
                    };
                    let mut elements = Vec::new();
                    pad(&mut elements, index.max(0))?;
                    elements.push(inner);
                    Jsonb::array(elements)
                });
                wrapped.map(Some)
            }
        }
    }
}

fn pad(elements: &mut Vec<Jsonb>, length: i64) -> Result<(), SqlError> {
    let null = Jsonb::new(Node::Null)?;
    if length as usize > MAX_BYTES / null.heap_bytes() {
        return Err(too_large());
    }
    elements.resize(length as usize, null);
    Ok(())
}

fn bad_step(state: SqlState, level: usize, what: &str) -> SqlError {
    let message = format!("path element at position {} is {what}", level + 1);
    SqlError::new(state, message)
}
