//! How an expression travels: as a flat list of its nodes, parents first.
//!
//! A derived `Deserialize` would recurse as deep as the sender liked. Rebuilding the tree ourselves
//! lets us stop at [`Expr::MAX_DEPTH`], which then also bounds evaluating and dropping it.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Expr, Operation, Value};

/// A sender's word is taken for no more operands than this before they have been read.
const MAX_RESERVED_OPERANDS: usize = 16;
const TOO_DEEP: &str = "an expression is too deep";

/// Release 0.4.0 could store a definition that is deeper than [`Expr::MAX_DEPTH`]. That must be read,
/// so that it can be dropped. No stored definition has room for more levels than this.
const MAX_STORED_DEPTH: usize = 25_000;

#[derive(Serialize, Deserialize)]
enum Node<Constant> {
    Column(usize),
    Parameter(usize),
    Constant(Constant),
    Apply {
        operation: Operation,
        operand_count: usize,
    },
}

impl Serialize for Expr {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Only definitions are kept as text.
        if serializer.is_human_readable() && self.depth() > Self::MAX_DEPTH {
            return Err(serde::ser::Error::custom(TOO_DEEP));
        }
        let mut nodes = serializer.serialize_seq(Some(self.node_count()))?;
        write(self, &mut nodes)?;
        nodes.end()
    }
}

fn write<S: SerializeSeq>(expr: &Expr, nodes: &mut S) -> Result<(), S::Error> {
    nodes.serialize_element(&match expr {
        Expr::Column(index) => Node::Column(*index),
        Expr::Parameter(index) => Node::Parameter(*index),
        Expr::Constant(value) => Node::Constant(value),
        Expr::Apply(operation, operands) => Node::Apply {
            operation: *operation,
            operand_count: operands.len(),
        },
    })?;
    expr.operands()
        .iter()
        .try_for_each(|operand| write(operand, nodes))
}

impl<'de> Deserialize<'de> for Expr {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let max_depth = match deserializer.is_human_readable() {
            true => MAX_STORED_DEPTH,
            false => Self::MAX_DEPTH,
        };
        deserializer.deserialize_seq(Nodes { max_depth })
    }
}

struct Nodes {
    max_depth: usize,
}

impl<'de> Visitor<'de> for Nodes {
    type Value = Expr;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the nodes of an expression")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut nodes: A) -> Result<Expr, A::Error> {
        let expr = read(&mut nodes, self.max_depth)?;
        match nodes.next_element::<Node<Value>>()? {
            None => Ok(expr),
            Some(_) => Err(Error::custom("an expression has nodes left over")),
        }
    }
}

fn read<'de, A: SeqAccess<'de>>(nodes: &mut A, levels_left: usize) -> Result<Expr, A::Error> {
    if levels_left == 0 {
        return Err(Error::custom(TOO_DEEP));
    }
    base::effort::spend(size_of::<Expr>());
    Ok(match nodes.next_element()? {
        None => return Err(Error::custom("an expression ends early")),
        Some(Node::Column(index)) => Expr::Column(index),
        Some(Node::Parameter(index)) => Expr::Parameter(index),
        Some(Node::Constant(value)) => Expr::Constant(value),
        Some(Node::Apply {
            operation,
            operand_count,
        }) => {
            let mut operands = Vec::with_capacity(operand_count.min(MAX_RESERVED_OPERANDS));
            for _ in 0..operand_count {
                operands.push(read(nodes, levels_left - 1)?);
            }
            Expr::Apply(operation, operands)
        }
    })
}
