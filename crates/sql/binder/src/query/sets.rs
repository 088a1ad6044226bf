//! Set-returning functions inside expressions.
//!
//! Those at one depth of nesting run side by side in one operator, the innermost first.

use types::signature::Signature;
use types::{Expr, Operation, Service, SqlError, SqlState};

use super::inline::is_volatile;
use super::output::check_width;
use super::rewrite::{contains, place, replace};
use crate::algebra::{ProjectSet, Relation, SetCall};
use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, ResultColumn};

pub fn returns_set(expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(operation, _) if operation.returns_set())
}

pub fn holds_set(expr: &Expr) -> bool {
    contains(expr, &returns_set)
}

fn count_sets(expr: &Expr) -> usize {
    usize::from(returns_set(expr)) + expr.operands().iter().map(count_sets).sum::<usize>()
}

pub fn misplaced_set(place: &str) -> SqlError {
    let message = format!("set-returning functions are not allowed in {place}");
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

impl Scope<'_> {
    pub(crate) fn admit_set(&self) -> Bound<()> {
        match self.clause() {
            Clause::Results | Clause::Sets(_) => Ok(()),
            other => Err(misplaced_set(other.name())),
        }
    }

    /// The call of a function, which may return a set only where one may stand.
    pub fn result_of(
        &mut self,
        signature: &Signature<Operation>,
        operands: Vec<Expr>,
    ) -> Bound<Typed> {
        self.inputs.sets_variables |= signature.callee == Operation::Service(Service::SetVariable);
        let callee = match signature.callee {
            Operation::Service(Service::Variable) if self.inputs.sets_variables => {
                Operation::Service(Service::ChangingVariable)
            }
            _ if signature.function.declaration().former_answer.is_some()
                && self.resolver.cluster_version() < base::ClusterVersion::V8 =>
            {
                Operation::Function(signature.function, signature.returns)
            }
            callee => callee,
        };
        self.inputs.has_steady_variables |= callee == Operation::Service(Service::Variable);
        self.note_call(callee);
        let mut result = Typed::new(Expr::Apply(callee, operands), signature.returns);
        // `pg_current_xact_id()` has the operation of `txid_current()`, which gives a bigint.
        if (callee, signature.returns)
            == (
                Operation::Service(Service::TransactionId),
                types::Type::Xid8,
            )
        {
            self.mark_type(&mut result.expr, signature.returns);
        }
        if returns_set(&result.expr) {
            self.admit_set()?;
        }
        if signature.columns.len() > 1 {
            let fields = (signature.columns.iter()).map(|it| ResultColumn::new(&it.name, it.ty));
            result.modifier = self.record_modifier(fields.collect());
        }
        Ok(result)
    }
}

/// Whether a set stands in a CASE or a COALESCE, which could not keep it from being expanded. A
/// [shared](Scope::share) operand may, since the binder has put it there and always reads it.
fn has_set_in_a_choice(expr: &Expr, is_in_one: bool) -> bool {
    use Operation::{Case, Coalesce, Once, Switch};
    let is_inside = match expr {
        Expr::Apply(Once(_), _) => false,
        Expr::Apply(Case | Switch | Coalesce, _) => true,
        _ if is_in_one && returns_set(expr) => return true,
        _ => is_in_one,
    };
    expr.operands()
        .iter()
        .any(|it| has_set_in_a_choice(it, is_inside))
}

/// Extends `input` with the values of the sets in `exprs`, and makes those read them.
pub fn expand_sets(mut input: Relation, exprs: &mut [Expr]) -> Bound<Relation> {
    if exprs.iter().any(|it| has_set_in_a_choice(it, false)) {
        return Err(misplaced_set("CASE or COALESCE"));
    }
    check_width(exprs.iter().map(count_sets).sum())?;
    while exprs.iter().any(holds_set) {
        let (first, mut calls) = (input.width(), Vec::new());
        let is_innermost = |it: &Expr| returns_set(it) && !it.operands().iter().any(holds_set);
        // As in PostgreSQL, whole outputs that draw their arguments are not one, though they are
        // written alike. Calls inside outputs are, so the fields of `(f(..)).*` come from one call.
        let are_whole = exprs.iter().all(|it| is_innermost(it) || !holds_set(it));
        for expr in exprs.iter_mut() {
            replace(expr, &mut |part| {
                let call = is_innermost(part).then(|| part.clone())?;
                let position = match are_whole && is_volatile(&call) {
                    true => {
                        calls.push(call);
                        calls.len() - 1
                    }
                    false => place(&mut calls, call),
                };
                Some(Expr::Column(first + position))
            });
        }
        let calls = calls.into_iter().map(|call| SetCall {
            call,
            width: 1,
            is_lazy: true,
        });
        input = Relation::ProjectSet(Box::new(ProjectSet {
            input,
            calls: calls.collect(),
            ordinality: false,
        }));
    }
    Ok(input)
}
