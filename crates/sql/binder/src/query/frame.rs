//! The frame of a window: which rows around its own a function sees.

use parser::ast::{self, Expression};
use types::{Direction, Expr, SqlError, Type, signature};

use super::order::Ordering;
use super::window::windowing_error;
use crate::Bound;
use crate::algebra::{Frame, FrameEdge, FrameExclusion, FrameOffset, FrameUnit};
use crate::scope::{Clause, Scope, Typed};

impl Scope<'_> {
    /// May convert the sort key to the type in which a RANGE is measured.
    pub(super) fn frame(
        &mut self,
        frame: Option<&ast::Frame>,
        order: &mut [Ordering],
    ) -> Bound<Frame> {
        let Some(frame) = frame else {
            return Ok(Frame {
                unit: FrameUnit::Range,
                start: FrameEdge::Unbounded,
                end: FrameEdge::CurrentRow,
                exclusion: FrameExclusion::NoOthers,
            });
        };
        if frame.unit == FrameUnit::Groups && order.is_empty() {
            return Err(windowing_error("GROUPS mode requires an ORDER BY clause"));
        }
        // Each offset must suit the key as it was written, before the other has converted it.
        let key_type = order.first().map(|key| key.ty);
        Ok(Frame {
            unit: frame.unit,
            start: self.edge(frame.unit, &frame.start, order, key_type)?,
            end: self.edge(frame.unit, &frame.end, order, key_type)?,
            exclusion: frame.exclusion,
        })
    }

    fn edge(
        &mut self,
        unit: FrameUnit,
        edge: &ast::FrameEdge,
        order: &mut [Ordering],
        key_type: Option<Type>,
    ) -> Bound<FrameEdge> {
        let mut offset = |amount, lower_if| match (unit, &mut *order, key_type) {
            (FrameUnit::Range, [key], Some(key_type)) => {
                let operator = if key.direction == lower_if { "-" } else { "+" };
                self.range(key, key_type, operator, amount)
            }
            (FrameUnit::Range, ..) => Err(windowing_error(
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column",
            )),
            _ => Ok(FrameOffset {
                amount: self.frame_offset("ROWS or GROUPS", amount, Type::BigInt)?,
                key_at_edge: None,
            }),
        };
        Ok(match edge {
            ast::FrameEdge::Unbounded => FrameEdge::Unbounded,
            ast::FrameEdge::CurrentRow => FrameEdge::CurrentRow,
            ast::FrameEdge::Preceding(it) => {
                FrameEdge::Preceding(offset(it, Direction::Ascending)?)
            }
            ast::FrameEdge::Following(it) => {
                FrameEdge::Following(offset(it, Direction::Descending)?)
            }
        })
    }

    /// An offset is read at each row, but has one value for them all.
    fn frame_offset(
        &mut self,
        clause: &'static str,
        written: &Expression,
        ty: Type,
    ) -> Bound<Expr> {
        let amount = self.invariant(clause, written, ty)?;
        match self.is_unrepeatable(&amount) {
            true => self.once_for_all_rows(amount),
            false => Ok(amount),
        }
    }

    fn range(
        &mut self,
        key: &mut Ordering,
        key_type: Type,
        operator: &str,
        amount: &Expression,
    ) -> Bound<FrameOffset> {
        let written = self
            .within(Clause::Plain("RANGE"), |it| it.bind(amount))?
            .ty;
        // Integers are measured as numerics, so that an edge can lie beyond their range.
        let (measure, amount_type) = match (key_type, written) {
            (own, None) if own.is_integer() => (Type::Numeric, own),
            (own, Some(written)) if own.is_integer() && written.is_integer() => {
                (Type::Numeric, written)
            }
            (Type::Numeric, _) => (Type::Numeric, Type::Numeric),
            (Type::Real | Type::Double, _) => (Type::Double, Type::Double),
            (Type::Date | Type::Timestamp, _) => (Type::Timestamp, Type::Interval),
            (Type::TimestampTz | Type::Interval, _) => (key_type, Type::Interval),
            _ => return Err(unmeasurable(key_type)),
        };
        let is_implicit =
            |from| signature::coercion(from, amount_type) == Some(signature::Coercion::Implicit);
        if !written.is_none_or(is_implicit) {
            return Err(unmeasurable(key_type));
        }
        let amount = self.frame_offset("RANGE", amount, amount_type)?;
        let value = std::mem::replace(&mut key.value, Expr::Column(0));
        key.value = self.convert(Typed::new(value, key.ty), measure)?;
        key.ty = measure;
        let operands = vec![
            Typed::new(key.value.clone(), measure),
            Typed::new(amount.clone(), amount_type),
        ];
        let key_at_edge = Some(self.apply_operator(operator, operands)?.expr);
        Ok(FrameOffset {
            amount,
            key_at_edge,
        })
    }
}

fn unmeasurable(ty: Type) -> SqlError {
    SqlError::unsupported(format!(
        "RANGE with such an offset from a column of type {ty}"
    ))
}
