//! Keeps a call that is written once from being evaluated twice.
//!
//! Some constructs are bound to a form that reads an operand in several places. `(a, b) < (c, d)`
//! compares `a` with `c` twice, and `SET (a, b) = (SELECT ..)` takes two fields of one row. If that
//! operand is `pay(1, 100)`, each plain copy of it pays again. So a construct has two choices:
//!
//! | PostgreSQL evaluates the operand | the binder | as in |
//! |---|---|---|
//! | once | [shares](Scope::share) it, and may then copy it freely | `CASE x WHEN`, row comparisons |
//! | once for each use | binds its syntax again for each use | `BETWEEN`, `(f()).*` |
//!
//! Every expression passes [`Scope::check_not_copied`], so a construct that does neither fails its
//! statement before anything has run.

use base::HashSet;
use types::{Expr, OnceId, Operation, Service, SqlError, Volatility};

use crate::Bound;
use crate::scope::{Clause, Scope};

/// What the check costs for each node of an expression, in the units of [`base::effort`].
const EFFORT_FOR_A_PART: usize = 16;

impl Scope<'_> {
    /// Makes `value` safe to copy: all its copies together are evaluated at most once for a row.
    ///
    /// A stored expression has no way to say that, and is left as it is. Its binder must refuse a
    /// value that [is unrepeatable](Self::is_unrepeatable), or find a form that reads it once.
    pub fn share(&mut self, value: Expr) -> Expr {
        let is_worth_it =
            self.is_costly_to_repeat(&value) || value.contains(&Operation::returns_set);
        if !is_worth_it || matches!(self.clause(), Clause::Stored(_)) {
            return value;
        }
        Expr::Apply(Operation::Once(OnceId(self.inputs.once_id())), vec![value])
    }

    /// Whether a second evaluation of `value` would repeat an effect, or draw another value.
    pub fn is_unrepeatable(&self, value: &Expr) -> bool {
        value.contains(&|operation| self.is_counted(operation))
    }

    /// Whether `value` is unrepeatable, or else runs a routine or a query each time it is evaluated.
    /// An immutable routine is left out, because an index may hold a copy of its call to match.
    pub fn is_costly_to_repeat(&self, value: &Expr) -> bool {
        value.contains(&|operation| match operation {
            Operation::Subquery(index) => !self.nested.subqueries[index].slots.is_empty(),
            Operation::Service(Service::Routine(call)) => (self.resolver)
                .routine(catalog::Oid(call.oid))
                .is_none_or(|it| it.traits.stability != catalog::Stability::Immutable),
            Operation::Service(service) => service.volatility() == Volatility::Volatile,
            _ => false,
        })
    }

    /// Notes a call that the expression being bound makes itself.
    pub fn note_call(&mut self, operation: Operation) {
        self.written_calls += usize::from(self.is_counted(operation));
    }

    /// Notes the calls in `value`, which the expression being bound has taken from a definition.
    pub fn note_calls_in(&mut self, value: &Expr) {
        self.written_calls += self.count_calls(value, &mut HashSet::default());
    }

    /// Fails if `bound` makes more unrepeatable calls than were noted while it was being bound.
    /// Otherwise returns how many it makes.
    pub fn check_not_copied(&self, bound: &Expr, written_calls: usize) -> Bound<usize> {
        if written_calls == 0 {
            return Ok(0);
        }
        match self.count_calls(bound, &mut HashSet::default()) {
            calls if calls <= written_calls => Ok(calls),
            _ => Err(SqlError::internal(
                "a volatile call would be evaluated more often than it is written",
            )),
        }
    }

    /// `shared` has the ids of the shared values that have been counted already.
    fn count_calls(&self, value: &Expr, shared: &mut HashSet<u32>) -> usize {
        base::effort::progress(EFFORT_FOR_A_PART);
        let Expr::Apply(operation, operands) = value else {
            return 0;
        };
        let operands = match operation {
            Operation::Once(OnceId(id)) if !shared.insert(*id) => return 0,
            // The other operands are a domain's checks, which each cast to the domain brings.
            Operation::Guarded(..) | Operation::EachGuarded => &operands[..1],
            _ => operands,
        };
        let inner: usize = operands.iter().map(|it| self.count_calls(it, shared)).sum();
        inner + usize::from(self.is_counted(*operation))
    }

    /// Whether each evaluation of `operation` counts. Reading the clock or a setting does not, and
    /// a subquery that is not correlated runs once however often it is asked for.
    fn is_counted(&self, operation: Operation) -> bool {
        use Service::{ChangingVariable, ClockTime, CurrentValue, LastValue};
        match operation {
            Operation::Service(ChangingVariable | ClockTime | CurrentValue | LastValue) => false,
            Operation::Service(service) => service.volatility() == Volatility::Volatile,
            Operation::Subquery(index) => {
                let subquery = &self.nested.subqueries[index];
                subquery.has_effects && !subquery.slots.is_empty()
            }
            _ => false,
        }
    }
}
