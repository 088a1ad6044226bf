//! `BETWEEN`, which is two comparisons of its subject, or four if it is `SYMMETRIC`.
//!
//! As in PostgreSQL, the subject is bound again for each comparison, so that keys and indexes can serve them.
//! A `BETWEEN` within the subject of another would thus double the statement at each level. So beyond
//! the first few levels the operands are bound once, and given to a subquery that compares them:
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

/// So many `BETWEEN`s may lie within each other before the next shares its operands.
const MAX_COPYING_LEVELS: usize = 3;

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
    pub fn between(&mut self, operands: &[Expression; 3], bounds: Bounds) -> Bound<Typed> {
        let is_deep = self.inputs.betweens >= MAX_COPYING_LEVELS
            && !matches!(self.clause(), Clause::Stored(_))
            && !matches!(operands[0], Expression::Row(_));
        self.inputs.betweens += 1;
        let test = match is_deep {
            true => self.between_shared(operands, bounds),
            false => {
                bounds.test(|operator, place| self.infix(operator, &operands[0], &operands[place]))
            }
        };
        self.inputs.betweens -= 1;
        test
    }

    fn between_shared(&mut self, written: &[Expression; 3], bounds: Bounds) -> Bound<Typed> {
        let mut operands = self.bind_all(written)?;
        let must_repeat = |it: &Typed| {
            self.is_unrepeatable(&it.expr) || it.expr.contains(&Operation::returns_set)
        };
        if operands.iter().any(must_repeat) {
            let mut unused = Vec::from_iter(operands.into_iter().map(Some));
            return bounds.test(|operator, place| {
                let pair = [0, place].map(|it| {
                    unused[it]
                        .take()
                        .map_or_else(|| self.bind(&written[it]), Ok)
                });
                let pair = pair.into_iter().collect::<Bound<_>>()?;
                self.apply_operator(operator, pair)
            });
        }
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
