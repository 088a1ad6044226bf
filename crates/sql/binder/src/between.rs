//! `BETWEEN`, which is two comparisons of its subject, or four if it is `SYMMETRIC`.
//!
//! As in PostgreSQL, the subject is bound again for each comparison, so that keys and indexes can serve them.
//! A `BETWEEN` within the subject of another would thus double the statement at each level. So once
//! the copies have grown many, the operands are bound once, and given to a subquery that compares them:
//!
//! ```text
//! x BETWEEN a AND b   =>   (SELECT $1 >= $2 AND $1 <= $3) given x, a, b
//! ```

use parser::ast::Expression;
use types::{Expr, Operation};

use crate::Bound;
use crate::algebra::{Relation, SubqueryKind};
use crate::comparison::boolean;
use crate::scope::{Capture, Clause, Scope, Typed};

/// An operand is copied unless it has been bound to more `BETWEEN`s than this. Nine levels stay within it.
const MAX_COPIED_BETWEENS: usize = 256;

#[derive(Clone, Copy)]
pub enum Bounds {
    InOrder,
    EitherWay,
}

impl Bounds {
    /// The whole test, given how to compare the subject by an operator with the operand at a place.
    fn test(self, mut compare: impl FnMut(&str, usize) -> Bound<Typed>) -> Bound<Typed> {
        let mut within = |low, high| {
            let sides = vec![compare(">=", low)?.expr, compare("<=", high)?.expr];
            Ok(boolean(Operation::And, sides))
        };
        match self {
            Self::InOrder => within(1, 2),
            Self::EitherWay => {
                let ways = vec![within(1, 2)?.expr, within(2, 1)?.expr];
                Ok(boolean(Operation::Or, ways))
            }
        }
    }
}

impl Scope<'_> {
    /// `operands` are the subject and then its two bounds.
    pub fn between(&mut self, written: &[Expression; 3], bounds: Bounds) -> Bound<Typed> {
        self.inputs.betweens += 1;
        if matches!(self.clause(), Clause::Stored(_)) || matches!(written[0], Expression::Row(_)) {
            return bounds
                .test(|operator, place| self.infix(operator, &written[0], &written[place]));
        }
        let (copied, others) = written.split_at(match bounds {
            Bounds::InOrder => 1,
            Bounds::EitherWay => written.len(),
        });
        let betweens_before = self.inputs.betweens;
        let mut operands = self.bind_all(copied)?;
        if self.inputs.betweens - betweens_before > MAX_COPIED_BETWEENS {
            operands.extend(self.bind_all(others)?);
            let must_repeat = |it: &Typed| {
                self.is_unrepeatable(&it.expr) || it.expr.contains(&Operation::returns_set)
            };
            if !operands.iter().any(must_repeat) {
                return self.between_shared(operands, bounds);
            }
        }
        let mut unused = Vec::from_iter(operands.into_iter().map(Some));
        bounds.test(|operator, place| {
            let mut pair = Vec::new();
            for at in [0, place] {
                let bound = unused.get_mut(at).and_then(Option::take);
                pair.push(bound.map_or_else(|| self.bind(&written[at]), Ok)?);
            }
            self.apply_operator(operator, pair)
        })
    }

    fn between_shared(&mut self, mut operands: Vec<Typed>, bounds: Bounds) -> Bound<Typed> {
        let mut captures = Vec::new();
        for operand in operands.iter_mut().filter(|it| it.ty.is_some()) {
            let slot = self.inputs.slot();
            let value = std::mem::replace(&mut operand.expr, Expr::Parameter(slot));
            captures.push(Capture { slot, value });
        }
        let test = bounds.test(|operator, place| {
            self.apply_operator(operator, vec![operands[0].clone(), operands[place].clone()])
        })?;
        let row = Relation::Values(vec![vec![test.expr]]);
        let expr = self.call_subquery(SubqueryKind::Scalar, row, captures, Vec::new())?;
        Ok(Typed { expr, ..test })
    }
}
