//! A `tsquery`. It is kept in postfix order, so that nothing recurses on one, however long it is.

use std::fmt;

use bytes::BufMut;

use super::syntax::{Quoted, lexeme_in, malformed};
use super::{Configuration, MAX_LEXEME_BYTES, too_long};
use crate::wire::take;
use crate::{SqlError, Value};

pub(super) const MAX_DISTANCE: usize = 16384;
const MAX_NODES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Query(pub(super) Vec<Node>);

pub(super) enum Node {
    Operand(Operand),
    Operator(Operator),
}

pub(super) struct Operand {
    pub lexeme: String,
    pub is_prefix: bool,
    /// A bit for each weight that it accepts. With none it accepts all.
    pub weights: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operator {
    Or,
    And,
    /// The right operand follows the left at this distance.
    Phrase(u16),
    Not,
}

/// A node, with what has been made of its operands.
pub(super) enum Folded<'a, T> {
    Operand(&'a Operand),
    Not(T),
    Binary(T, Operator, T),
}

impl Operand {
    pub fn plain(lexeme: String) -> Self {
        Self {
            lexeme,
            is_prefix: false,
            weights: 0,
        }
    }
}

impl Operator {
    pub const NEXT: Self = Self::Phrase(1);

    pub fn phrase(distance: usize) -> Result<Self, SqlError> {
        if distance > MAX_DISTANCE {
            return Err(SqlError::invalid_parameter(format!(
                "distance in phrase operator must be between zero and {MAX_DISTANCE} inclusive"
            )));
        }
        Ok(Self::Phrase(distance as u16))
    }

    pub(super) fn precedence(self) -> u8 {
        match self {
            Self::Or => 1,
            Self::And => 2,
            Self::Phrase(_) => 3,
            Self::Not => 4,
        }
    }
}

/// Takes a query in postfix order, and leaves out its stop words. A phrase keeps their room.
#[derive(Default)]
pub(super) struct Builder {
    nodes: Vec<Node>,
    parts: Vec<Part>,
}

/// A finished part of a query, and how many positions of stop words lie before it and after it.
#[derive(Clone, Copy, Default)]
struct Part {
    has_lexemes: bool,
    before: usize,
    after: usize,
}

impl Part {
    const SOLID: Self = Self {
        has_lexemes: true,
        before: 0,
        after: 0,
    };
}

impl Builder {
    fn push(&mut self, node: Node) -> Result<(), SqlError> {
        if self.nodes.len() == MAX_NODES {
            return Err(too_long(format!(
                "a tsquery has more than {MAX_NODES} nodes"
            )));
        }
        self.nodes.push(node);
        Ok(())
    }

    pub fn operand(&mut self, operand: Operand) -> Result<(), SqlError> {
        if operand.lexeme.len() > MAX_LEXEME_BYTES {
            return Err(too_long("word is too long in tsquery"));
        }
        self.parts.push(Part::SOLID);
        self.push(Node::Operand(operand))
    }

    /// One part for all the lexemes of the text of `written`, which each take its flags.
    pub fn words(
        &mut self,
        configuration: Configuration,
        written: Operand,
        joint: Operator,
    ) -> Result<(), SqlError> {
        let mut last = None;
        for (position, lexeme) in configuration.lexemes(&written.lexeme)?.enumerate() {
            let Some(lexeme) = lexeme else { continue };
            self.operand(Operand { lexeme, ..written })?;
            match (last.replace(position), joint) {
                (None, _) => {}
                (Some(last), Operator::Phrase(_)) => {
                    self.apply(Operator::phrase(position - last)?)?
                }
                _ => self.apply(joint)?,
            }
        }
        self.parts.extend(last.is_none().then(Part::default));
        Ok(())
    }

    pub fn apply(&mut self, mut operator: Operator) -> Result<(), SqlError> {
        let right = self.parts.pop().ok_or_else(malformed)?;
        let left = match operator {
            Operator::Not => right,
            _ => self.parts.pop().ok_or_else(malformed)?,
        };
        self.parts
            .push(match (operator, left.has_lexemes, right.has_lexemes) {
                (Operator::Phrase(distance), has_left, has_right) => {
                    let gap = left.after + usize::from(distance) + right.before;
                    operator = Operator::phrase(gap)?;
                    Part {
                        has_lexemes: has_left || has_right,
                        before: if has_left { left.before } else { gap },
                        after: if has_right { right.after } else { gap },
                    }
                }
                (Operator::Not, ..) | (_, false, true) => right,
                (_, true, false) => left,
                (_, true, true) => Part::SOLID,
                (_, false, false) => Part::default(),
            });
        match left.has_lexemes && right.has_lexemes {
            true => self.push(Node::Operator(operator)),
            false => Ok(()),
        }
    }

    pub fn finish(self) -> Query {
        Query(self.nodes)
    }
}

impl Query {
    /// The lexemes of `text`, with `joint` between them.
    pub fn of(configuration: Configuration, text: &str, joint: Operator) -> Result<Self, SqlError> {
        let mut builder = Builder::default();
        builder.words(configuration, Operand::plain(text.to_owned()), joint)?;
        Ok(builder.finish())
    }

    /// An operand that is empty drops out.
    pub fn combine(
        operator: Operator,
        operands: impl IntoIterator<Item = Self>,
    ) -> Result<Self, SqlError> {
        let mut builder = Builder::default();
        for Self(nodes) in operands {
            builder.parts.push(Part {
                has_lexemes: !nodes.is_empty(),
                ..Part::SOLID
            });
            nodes.into_iter().try_for_each(|it| builder.push(it))?;
        }
        builder.apply(operator).map(|()| builder.finish())
    }

    pub fn node_count(&self) -> usize {
        self.0.len()
    }

    /// Works from the operands up. An empty query gives nothing.
    pub(super) fn fold<'a, T>(&'a self, mut make: impl FnMut(Folded<'a, T>) -> T) -> Option<T> {
        let mut stack = Vec::new();
        for node in &self.0 {
            let folded = match node {
                Node::Operand(operand) => Folded::Operand(operand),
                Node::Operator(Operator::Not) => Folded::Not(stack.pop()?),
                Node::Operator(operator) => {
                    let right = stack.pop()?;
                    Folded::Binary(stack.pop()?, *operator, right)
                }
            };
            stack.push(make(folded));
        }
        stack.pop()
    }

    /// The nodes are sent in reverse.
    pub fn read_binary(bytes: &mut &[u8]) -> Result<Self, SqlError> {
        let mut reversed = Builder::default();
        for _ in 0..u32::from_be_bytes(take(bytes)?) {
            reversed.push(match take(bytes)? {
                [1, weights @ 0..16] => Node::Operand(Operand {
                    weights,
                    is_prefix: take(bytes)? != [0],
                    lexeme: lexeme_in(bytes)?,
                }),
                [2, 1] => Node::Operator(Operator::Not),
                [2, 2] => Node::Operator(Operator::And),
                [2, 3] => Node::Operator(Operator::Or),
                [2, 4] => {
                    Node::Operator(Operator::phrase(u16::from_be_bytes(take(bytes)?).into())?)
                }
                _ => return Err(malformed()),
            })?;
        }
        let mut builder = Builder::default();
        reversed
            .nodes
            .into_iter()
            .rev()
            .try_for_each(|node| match node {
                Node::Operand(operand) => builder.operand(operand),
                Node::Operator(operator) => builder.apply(operator),
            })?;
        (builder.parts.len() <= 1)
            .then(|| builder.finish())
            .ok_or_else(malformed)
    }

    pub fn write_binary(&self, out: &mut impl BufMut) {
        out.put_u32(self.0.len() as u32);
        for node in self.0.iter().rev() {
            match node {
                Node::Operand(it) => {
                    out.put_slice(&[1, it.weights, it.is_prefix.into()]);
                    out.put_slice(it.lexeme.as_bytes());
                    out.put_u8(0);
                }
                Node::Operator(Operator::Not) => out.put_slice(&[2, 1]),
                Node::Operator(Operator::And) => out.put_slice(&[2, 2]),
                Node::Operator(Operator::Or) => out.put_slice(&[2, 3]),
                Node::Operator(Operator::Phrase(distance)) => {
                    out.put_slice(&[2, 4]);
                    out.put_u16(*distance);
                }
            }
        }
    }
}

impl fmt::Display for Operand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let letters = "ABCD"
            .chars()
            .zip([8, 4, 2, 1])
            .filter(|it| self.weights & it.1 != 0);
        let star = self.is_prefix.then_some('*');
        let flags = String::from_iter(star.into_iter().chain(letters.map(|it| it.0)));
        let colon = if flags.is_empty() { "" } else { ":" };
        write!(f, "{}{colon}{flags}", Quoted(&self.lexeme))
    }
}

impl From<Query> for Value {
    fn from(query: Query) -> Self {
        let within = |(text, own): (String, u8), outer: u8| {
            if own >= outer {
                return text;
            }
            base::effort::spend(text.len());
            format!("( {text} )")
        };
        let printed = query.fold(|node| {
            let (left, operator, right) = match node {
                Folded::Operand(operand) => return (operand.to_string(), u8::MAX),
                Folded::Not(right) => (String::new(), Operator::Not, right),
                Folded::Binary(left, it, right) => (within(left, it.precedence()), it, right),
            };
            let symbol = match operator {
                Operator::Not => "!",
                Operator::Or => " | ",
                Operator::And => " & ",
                Operator::NEXT => " <-> ",
                Operator::Phrase(distance) => &format!(" <{distance}> "),
            };
            let is_phrase = matches!(operator, Operator::Phrase(_));
            let right = within(right, operator.precedence() + u8::from(is_phrase));
            base::effort::spend(right.len());
            (left + symbol + &right, operator.precedence())
        });
        printed.unwrap_or_default().0.into()
    }
}
