//! The constraints of domains that PostgreSQL checks as it reads a statement's inputs, and so even if
//! no row reaches them.
//!
//! | input | checked when it is read |
//! |---|---|
//! | a parameter whose type is a domain | all of it |
//! | a quoted array or row | its elements and fields |
//! | any other constant | nothing |

use catalog::FullType;
use types::{Expr, Type, Value, wire};

use crate::Bound;
use crate::coerce::fit;
use crate::scope::{Clause, Scope, Typed};

impl Scope<'_> {
    /// Whether reading `value` as one of this type runs the checks of the type's own domain.
    pub fn is_read_by_domain(&self, value: &Typed, (ty, modifier): FullType) -> bool {
        let is_text = value.ty.is_none()
            && matches!(
                value.expr,
                Expr::Parameter(_) | Expr::Constant(Value::Text(_))
            );
        is_text
            && (self.resolver.domain_base(ty, modifier))
                .is_some_and(|base| base != ty || self.inputs.is_undeclared(value))
    }

    /// Unlike a cast, this cuts nothing short.
    pub fn read_as_domain(&mut self, sent: Typed, (ty, modifier): FullType) -> Bound<Typed> {
        let base = self.resolver.base_modifier(ty, modifier);
        let value = match (&sent.expr, base.filter(|_| ty.scalar() == Type::Interval)) {
            (Expr::Constant(Value::Text(text)), Some(_)) => {
                let style = self.resolver.style();
                Expr::Constant(wire::read_for(
                    ty,
                    base,
                    wire::Format::Text,
                    text.as_bytes(),
                    &style,
                )?)
            }
            (&Expr::Parameter(index), Some(fields)) => {
                self.inputs.interval_fields.insert(index, (ty, fields));
                self.convert_explicitly(sent, ty)?
            }
            _ => self.convert_explicitly(sent, ty)?,
        };
        let value = fit(value, ty, base);
        let value = self.check_input(self.resolver.constrain(value, ty, modifier))?;
        Ok(Typed {
            modifier,
            ..Typed::new(value, ty)
        })
    }

    /// Has `input`, which reads no columns, evaluated before the statement runs.
    pub fn check_input(&mut self, input: Expr) -> Bound<Expr> {
        // A definition's text is bound again whenever it is used, but was read only once.
        if matches!(self.clause(), Clause::Stored(_)) || self.views.referents().is_some() {
            return Ok(input);
        }
        if input.is_pure() && !has_parameter(&input) {
            input.evaluate_alone(&[])?;
        } else {
            self.inputs.checks.push(input.clone());
        }
        // A check that has effects must not be made again for each row.
        Ok(
            match self.inputs.are_checks_made && self.is_unrepeatable(&input) {
                true => input.without_guards(),
                false => input,
            },
        )
    }
}

pub(crate) fn has_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Parameter(_)) || expr.operands().iter().any(has_parameter)
}
