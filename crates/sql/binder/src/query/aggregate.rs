//! Which query an aggregate belongs to: the nearest one whose columns it reads.

use catalog::FullType;
use parser::ast::{Call, Expression};
use types::{Expr, SqlError, SqlState, Type};

use super::Deferred;
use super::rewrite::contains;
use super::sets::{holds_set, misplaced_set};
use crate::Bound;
use crate::collation::Derivation;
use crate::routine::Reading;
use crate::scope::{Clause, Scope, Typed};

/// The result of `GROUPING` has a bit for each argument.
const MAX_GROUPING_ARGUMENTS: usize = 31;

/// A call over groups, with the type of its result and the collation of its arguments.
type GroupCall = (Deferred, FullType, Derivation);

impl Scope<'_> {
    /// See [`aggregate_call`](Self::aggregate_call) for `users`.
    pub(crate) fn aggregate(&mut self, call: &Call, users: Option<&Reading>) -> Bound<Typed> {
        self.over_groups(&|scope| {
            let (aggregate, ty, collation) = scope.aggregate_call(call, users)?;
            Ok((Deferred::Aggregate(aggregate), ty, collation))
        })
    }

    pub fn grouping(&mut self, keys: &[Expression]) -> Bound<Typed> {
        if keys.len() > MAX_GROUPING_ARGUMENTS {
            let message = "GROUPING must have fewer than 32 arguments";
            return Err(SqlError::new(SqlState::TOO_MANY_ARGUMENTS, message));
        }
        self.over_groups(&|scope| {
            // These are keys, so a subquery among them is the one that GROUP BY repeats.
            scope.level_mut().in_aggregate = false;
            let keys = scope.bind_all(keys)?.into_iter().map(|key| key.expr);
            Ok((
                Deferred::Grouping(keys.collect()),
                (Type::Integer, None),
                Derivation::None,
            ))
        })
    }

    /// Whose columns a call reads shows only once it is bound. If they are an outer query's, it is
    /// bound again there.
    fn over_groups(&mut self, bind: &dyn Fn(&mut Self) -> Bound<GroupCall>) -> Bound<Typed> {
        let levels = self.levels.iter();
        let before: Vec<_> = (levels.map(|it| (it.references, it.captures.len()))).collect();
        let was_inside = std::mem::replace(&mut self.level_mut().in_aggregate, true);
        let bound = bind(self);
        self.level_mut().in_aggregate = was_inside;
        let (mut call, (ty, modifier), collation) = bound?;
        check_arguments(&mut call)?;
        let here = self.levels.len() - 1;
        let was_read = |&depth: &usize| self.levels[depth].references > before[depth].0;
        let owner = (0..=here).rfind(was_read).unwrap_or(here);
        if owner == here {
            self.admit_aggregate()?;
            return Ok(Typed {
                modifier,
                ..Typed::new(self.defer(call)?, ty).deriving(collation)
            });
        }
        for (level, (_, captures)) in self.levels.iter_mut().zip(before).skip(owner + 1) {
            level.captures.truncate(captures);
        }
        let outer = self.at_level(owner, |scope| scope.over_groups(bind))?;
        Ok(Typed::new(self.carry(owner, outer.expr), ty).deriving(collation))
    }

    fn admit_aggregate(&self) -> Bound<()> {
        let message = match self.clause() {
            Clause::Results | Clause::Having | Clause::Window => return Ok(()),
            other => format!("aggregate functions are not allowed in {}", other.name()),
        };
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}

fn check_arguments(call: &mut Deferred) -> Bound<()> {
    if call.exprs_mut().iter().any(|it| holds_set(it)) {
        return Err(misplaced_set("the arguments of aggregate functions"));
    }
    let is_deferred = |part: &Expr| Deferred::index(part).is_some();
    if call.exprs_mut().iter().any(|it| contains(it, &is_deferred)) {
        let message = "aggregate function calls cannot contain aggregate or window function calls";
        return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
    }
    Ok(())
}
