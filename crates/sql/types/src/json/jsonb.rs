//! The tree that a `jsonb` is: its order, its text, and its form in keys.

use std::cmp::Ordering;
use std::fmt::{self, Write};
use std::str::FromStr;
use std::sync::Arc;

use super::{MAX_BYTES, MAX_DEPTH, Writer, scan, too_deep, too_large};
use crate::effort::BYTE;
use crate::time::Style;
use crate::{Numeric, SqlError, Value};

/// A JSON value of bounded depth and size. Cloning it, or taking a part of it, copies nothing.
#[derive(Clone, Debug)]
pub struct Jsonb(Arc<Measured>);

#[derive(Debug)]
struct Measured {
    node: Node,
    depth: u32,
    /// Shared parts count each time, as they do in the text.
    bytes: u32,
}

pub(super) type Member = (Arc<str>, Jsonb);

#[derive(Debug)]
pub(super) enum Node {
    Null,
    String(Arc<str>),
    Number(Numeric),
    Boolean(bool),
    Array(Vec<Jsonb>),
    /// In [`key_order`], each key once.
    Object(Vec<Member>),
}

/// The kinds of node, in their order. At the top, though, an empty array comes before all else.
mod rank {
    pub const EMPTY_AT_TOP: i64 = -1;
    pub const NULL: i64 = 0;
    pub const STRING: i64 = 1;
    pub const NUMBER: i64 = 2;
    pub const FALSE: i64 = 3;
    pub const TRUE: i64 = 4;
    pub const ARRAY: i64 = 5;
    pub const OBJECT: i64 = 6;
}

fn key_order(left: &str, right: &str) -> Ordering {
    (left.len(), left).cmp(&(right.len(), right))
}

impl Jsonb {
    pub(super) fn new(node: Node) -> Result<Self, SqlError> {
        let (deepest, bytes) = match &node {
            Node::Null | Node::Boolean(_) => (None, 0),
            Node::String(text) => (None, text.len()),
            Node::Number(number) => (None, 3 * number.heap_bytes() + number.scale() as usize),
            Node::Array(elements) => (
                elements.iter().map(|it| it.0.depth).chain([0]).max(),
                elements.iter().map(Self::heap_bytes).sum(),
            ),
            Node::Object(members) => (
                members.iter().map(|(_, it)| it.0.depth).chain([0]).max(),
                (members.iter().map(|(key, it)| key.len() + it.heap_bytes())).sum(),
            ),
        };
        let (depth, bytes) = (
            deepest.map_or(0, |it| it + 1),
            bytes + size_of::<Measured>(),
        );
        if depth as usize > MAX_DEPTH {
            return Err(too_deep());
        }
        if bytes > MAX_BYTES {
            return Err(too_large());
        }
        let bytes = bytes as u32;
        Ok(Self(Arc::new(Measured { node, depth, bytes })))
    }

    pub(crate) fn array(elements: Vec<Self>) -> Result<Self, SqlError> {
        Self::new(Node::Array(elements))
    }

    /// Of members with the same key, the last stands.
    pub(super) fn object(mut members: Vec<Member>) -> Result<Self, SqlError> {
        members.reverse();
        members.sort_by(|left, right| key_order(&left.0, &right.0));
        members.dedup_by(|later, earlier| later.0 == earlier.0);
        Self::new(Node::Object(members))
    }

    pub(super) fn node(&self) -> &Node {
        &self.0.node
    }

    pub(super) fn member(&self, key: &str) -> Option<&Self> {
        let Node::Object(members) = self.node() else {
            return None;
        };
        let index = members.binary_search_by(|(it, _)| key_order(it, key));
        Some(&members[index.ok()?].1)
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.bytes as usize
    }

    /// Visits each scalar with its path, which `descend` makes of the keys above it. Arrays add nothing to a path.
    pub(crate) fn each_scalar(
        &self,
        path: u64,
        descend: &dyn Fn(u64, &str) -> u64,
        visit: &mut dyn FnMut(u64, Value),
    ) {
        match self.node() {
            Node::Null => visit(path, Value::Null),
            Node::String(text) => visit(path, Value::Text(text.clone())),
            Node::Number(number) => visit(path, number.clone().into()),
            Node::Boolean(truth) => visit(path, (*truth).into()),
            Node::Array(elements) => elements
                .iter()
                .for_each(|it| it.each_scalar(path, descend, visit)),
            Node::Object(members) => (members.iter())
                .for_each(|(key, it)| it.each_scalar(descend(path, key), descend, visit)),
        }
    }

    /// What `?` finds: an object's keys, an array's strings, or a string itself.
    pub(crate) fn names(&self) -> Vec<Value> {
        let string = |it: &Self| match it.node() {
            Node::String(text) => Some(Value::Text(text.clone())),
            _ => None,
        };
        match self.node() {
            Node::Object(members) => members.iter().map(|it| Value::Text(it.0.clone())).collect(),
            Node::Array(elements) => elements.iter().filter_map(string).collect(),
            _ => Vec::from_iter(string(self)),
        }
    }

    /// The form in stored rows, which is the text.
    pub fn to_bytes(&self) -> Vec<u8> {
        let print = |jsonb: &Self| {
            base::effort::spend(BYTE * jsonb.heap_bytes());
            jsonb.to_string().into_bytes()
        };
        let owned = || {
            let jsonb = self.clone();
            move || print(&jsonb)
        };
        base::effort::isolate(|| print(self), owned)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        str::from_utf8(bytes).ok()?.parse().ok()
    }

    /// Feeds `push` integers, numerics and texts that, one after another, sort as this does.
    pub fn write_key(&self, push: &mut dyn FnMut(Value)) {
        match self.rank_at_top() {
            rank::EMPTY_AT_TOP => push(rank::EMPTY_AT_TOP.into()),
            _ => self.write_key_part(push),
        }
    }

    fn write_key_part(&self, push: &mut dyn FnMut(Value)) {
        push(self.rank().into());
        match self.node() {
            Node::Null | Node::Boolean(_) => {}
            Node::String(text) => push(Value::Text(text.clone())),
            Node::Number(number) => push(number.clone().into()),
            Node::Array(elements) => {
                push((elements.len() as i64).into());
                elements.iter().for_each(|it| it.write_key_part(push));
            }
            Node::Object(members) => {
                push((members.len() as i64).into());
                for (key, value) in members {
                    push(Value::Text(key.clone()));
                    value.write_key_part(push);
                }
            }
        }
    }

    /// Reads back what [`Jsonb::write_key`] wrote.
    pub fn read_key(take: &mut dyn FnMut() -> Option<Value>) -> Option<Self> {
        Self::read_key_part(take, MAX_DEPTH)
    }

    fn read_key_part(take: &mut dyn FnMut() -> Option<Value>, levels: usize) -> Option<Self> {
        let Value::Integer(rank) = take()? else {
            return None;
        };
        let node = match rank {
            rank::EMPTY_AT_TOP => Node::Array(Vec::new()),
            rank::NULL => Node::Null,
            rank::FALSE | rank::TRUE => Node::Boolean(rank == rank::TRUE),
            _ => match (rank, take()?) {
                (rank::STRING, Value::Text(text)) => Node::String(text),
                (rank::NUMBER, Value::Numeric(number)) => Node::Number(number),
                (rank::ARRAY, Value::Integer(count)) if levels > 0 => {
                    let elements = (0..count).map(|_| Self::read_key_part(take, levels - 1));
                    Node::Array(elements.collect::<Option<_>>()?)
                }
                (rank::OBJECT, Value::Integer(count)) if levels > 0 => {
                    let members = (0..count).map(|_| match take()? {
                        Value::Text(key) => Some((key, Self::read_key_part(take, levels - 1)?)),
                        _ => None,
                    });
                    return Self::object(members.collect::<Option<_>>()?).ok();
                }
                _ => return None,
            },
        };
        Self::new(node).ok()
    }

    fn rank(&self) -> i64 {
        match self.node() {
            Node::Null => rank::NULL,
            Node::String(_) => rank::STRING,
            Node::Number(_) => rank::NUMBER,
            Node::Boolean(false) => rank::FALSE,
            Node::Boolean(true) => rank::TRUE,
            Node::Array(_) => rank::ARRAY,
            Node::Object(_) => rank::OBJECT,
        }
    }

    fn rank_at_top(&self) -> i64 {
        match self.node() {
            Node::Array(elements) if elements.is_empty() => rank::EMPTY_AT_TOP,
            _ => self.rank(),
        }
    }

    /// The order below the top. Longer arrays and objects come after shorter ones.
    fn compare(&self, other: &Self) -> Ordering {
        base::effort::spend(self.heap_bytes().min(other.heap_bytes()) / 8);
        let first_difference = match (self.node(), other.node()) {
            (Node::String(left), Node::String(right)) => return left.cmp(right),
            (Node::Number(left), Node::Number(right)) => return left.cmp(right),
            (Node::Array(left), Node::Array(right)) => {
                let parts = left.iter().zip(right).map(|(l, r)| l.compare(r));
                let length = left.len().cmp(&right.len());
                [length].into_iter().chain(parts).find(|it| it.is_ne())
            }
            (Node::Object(left), Node::Object(right)) => {
                let pairs = left.iter().zip(right);
                let parts = pairs.map(|(l, r)| l.0.cmp(&r.0).then_with(|| l.1.compare(&r.1)));
                let length = left.len().cmp(&right.len());
                [length].into_iter().chain(parts).find(|it| it.is_ne())
            }
            _ => return self.rank().cmp(&other.rank()),
        };
        first_difference.unwrap_or(Ordering::Equal)
    }

    /// The text with a line for each part, indented.
    pub(crate) fn pretty(&self) -> Result<String, SqlError> {
        let pretty = fmt::from_fn(|f| self.write(f, Some(0)));
        Writer::run(Style::default(), |writer| writer.push(pretty))
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, indent: Option<usize>) -> fmt::Result {
        let inner = indent.map(|it| it + 4);
        let separate = |f: &mut fmt::Formatter<'_>, index: usize| match (inner, index) {
            (None, 0) => Ok(()),
            (None, _) => f.write_str(", "),
            (Some(inner), 0) => write!(f, "\n{:inner$}", ""),
            (Some(inner), _) => write!(f, ",\n{:inner$}", ""),
        };
        let close = match self.node() {
            Node::Null => return f.write_str("null"),
            Node::String(text) => return write!(f, "{}", Quoted(text)),
            Node::Number(number) => return write!(f, "{number}"),
            Node::Boolean(truth) => return write!(f, "{truth}"),
            Node::Array(elements) => {
                f.write_char('[')?;
                for (index, element) in elements.iter().enumerate() {
                    separate(f, index)?;
                    element.write(f, inner)?;
                }
                ']'
            }
            Node::Object(members) => {
                f.write_char('{')?;
                for (index, (key, value)) in members.iter().enumerate() {
                    separate(f, index)?;
                    write!(f, "{}: ", Quoted(key))?;
                    value.write(f, inner)?;
                }
                '}'
            }
        };
        match indent {
            None => f.write_char(close),
            Some(indent) => write!(f, "\n{:indent$}{close}", ""),
        }
    }
}

/// Shows text as a JSON string.
pub(super) struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_char('"')?;
        let mut rest = self.0;
        while let Some(at) = rest
            .bytes()
            .position(|it| matches!(it, ..0x20 | b'"' | b'\\'))
        {
            f.write_str(&rest[..at])?;
            match rest.as_bytes()[at] {
                0x08 => f.write_str("\\b"),
                0x0c => f.write_str("\\f"),
                b'\n' => f.write_str("\\n"),
                b'\r' => f.write_str("\\r"),
                b'\t' => f.write_str("\\t"),
                control @ ..0x20 => write!(f, "\\u{control:04x}"),
                itself => write!(f, "\\{}", char::from(itself)),
            }?;
            rest = &rest[at + 1..];
        }
        write!(f, "{rest}\"")
    }
}

impl fmt::Display for Jsonb {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, None)
    }
}

impl FromStr for Jsonb {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self, SqlError> {
        scan::parse(text)
    }
}

impl Ord for Jsonb {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_kind = self.rank_at_top().cmp(&other.rank_at_top());
        by_kind.then_with(|| self.compare(other))
    }
}

impl PartialOrd for Jsonb {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Jsonb {
    fn eq(&self, other: &Self) -> bool {
        self.compare(other).is_eq()
    }
}

impl Eq for Jsonb {}
