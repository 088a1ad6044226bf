//! How often a volatile value is evaluated, when it is compared with `ANY` or `ALL` of a subquery.
//!
//! | comparison | PostgreSQL evaluates the value, and so does this |
//! |---|---|
//! | `IN` or `= ANY` with a subquery that reads nothing of the row, which it hashes | once, unless the subquery has no rows |
//! | any other | for each row of the subquery, until the answer is settled |

use types::{Expr, Operation, Value};

use super::Query;
use super::subquery::{Correlated, Sought};
use crate::Bound;
use crate::algebra::SubqueryKind;
use crate::scope::{Capture, Scope, Typed};

impl Scope<'_> {
    /// The `test` of an uncorrelated query, which is false without being evaluated if that has no rows.
    pub(super) fn unless_empty(
        &mut self,
        mut query: Query,
        test: impl FnOnce(&mut Self, Query) -> Bound<Expr>,
    ) -> Bound<Expr> {
        query.relation = self.keep_rows(query.relation, Vec::new())?;
        let rows = query.relation.clone();
        let has_rows = self.call_subquery(SubqueryKind::Exists, rows, Vec::new(), Vec::new())?;
        let arms = vec![has_rows, test(self, query)?, Expr::Constant(false.into())];
        Ok(Expr::Apply(Operation::Case, arms))
    }

    /// Moves the whole comparison into the subquery, which is given what `subject` reads.
    pub(super) fn any_by_each_row(
        &mut self,
        (mut query, mut captures): Correlated,
        mut subject: Vec<Typed>,
        operator: &str,
        sought: Sought,
    ) -> Bound<Expr> {
        if captures.is_empty() {
            query.relation = self.keep_rows(query.relation, Vec::new())?;
        }
        for value in subject.iter_mut().filter(|it| it.ty.is_some()) {
            self.capture_inputs(&mut value.expr, true, &mut captures);
        }
        // With this it runs for each outer row, even if it reads nothing of that.
        captures.push(Capture {
            slot: self.inputs.slot(),
            value: Expr::Constant(Value::Null),
        });
        let test = sought.of(self.compare_rows(operator, subject, query.values(0))?);
        let truths = query.relation.project(vec![test]);
        self.call_subquery(SubqueryKind::Or, truths, captures, Vec::new())
    }

    /// Replaces by slots what `value` reads of this query. A whole part is taken if it `is_sure` to be
    /// evaluated, since it may be a key of `GROUP BY`. Otherwise it might fail where it was never wanted.
    fn capture_inputs(&mut self, value: &mut Expr, is_sure: bool, captures: &mut Vec<Capture>) {
        let is_input = match &*value {
            Expr::Column(_) => true,
            Expr::Parameter(index) => self.inputs.is_slot(*index),
            whole => is_sure && whole.reads_columns() && !self.has_effects(whole),
        };
        if is_input {
            let slot = self.inputs.slot();
            let value = std::mem::replace(value, Expr::Parameter(slot));
            captures.push(Capture { slot, value });
        } else if let Expr::Apply(operation, operands) = value {
            use Operation::{And, Case, Coalesce, EachGuarded, Guarded, Or, Switch};
            let is_lazy = matches!(
                operation,
                And | Or | Case | Switch | Coalesce | Guarded(..) | EachGuarded
            );
            for (place, operand) in operands.iter_mut().enumerate() {
                self.capture_inputs(operand, is_sure && (place == 0 || !is_lazy), captures);
            }
        }
    }
}
