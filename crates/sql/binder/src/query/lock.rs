//! FOR UPDATE and its kin: which tables they lock, and where they make no sense.

use parser::ast::{self, Distinct, Locking};
use types::{Expr, Operation, SqlError, SqlState};

use super::rewrite::{fill_slots, shifted_right};
use super::sets::holds_set;
use super::{Deferred, Outputs};
use crate::Bound;
use crate::algebra::{Join, JoinKind, Lock, LockTarget, Relation};
use crate::scope::{PlacedTable, Scope};

/// A [`Lock`] that has yet to be given its input.
pub struct Locks {
    targets: Vec<LockTarget>,
    conditions: Vec<Expr>,
    is_inherited: bool,
}

impl Locks {
    pub fn over(self, input: Relation) -> Relation {
        Relation::Lock(Box::new(Lock {
            is_ordered: matches!(input, Relation::Sort { .. }),
            input,
            targets: self.targets,
            conditions: self.conditions,
            is_inherited: self.is_inherited,
        }))
    }
}

impl Scope<'_> {
    /// The clauses that cover the item called `name`, as they apply to everything inside it.
    pub(super) fn locking_of(&self, name: &str) -> Vec<Locking> {
        let covers = |it: &&Locking| it.of.is_empty() || it.of.iter().any(|of| of == name);
        let inward = |clause: &Locking| Locking {
            of: Vec::new(),
            ..*clause
        };
        let clauses = self.level().locking.iter();
        clauses.filter(covers).map(inward).collect()
    }

    /// Refuses any locking of this level, which has a `construct` that hides its tables' rows.
    pub(super) fn forbid_locking(&self, construct: &str) -> Bound<()> {
        match self.level().locking.first() {
            None => Ok(()),
            Some(locking) => Err(refusal(
                locking,
                &format!("is not allowed with {construct}"),
            )),
        }
    }

    /// Refuses a clause that singles out the item `name`, which is a `kind` with no rows to lock.
    pub(super) fn forbid_named_lock(&self, name: &str, kind: &str) -> Bound<()> {
        let mut clauses = self.level().locking.iter();
        match clauses.find(|clause| clause.of.iter().any(|of| of == name)) {
            None => Ok(()),
            Some(locking) => Err(refusal(locking, &format!("cannot be applied to {kind}"))),
        }
    }

    /// What to lock of `filtered`, which is FROM and WHERE. The locks of its views and subqueries
    /// are pulled up, which changes its row, and so the `outputs` that read that.
    pub(super) fn lock(
        &mut self,
        filtered: &mut Relation,
        is_grouped: bool,
        (select, query): (&ast::Select, &ast::Query),
        outputs: &mut Outputs,
    ) -> Bound<Option<Locks>> {
        if self.level().locking.is_empty() {
            return Ok(None);
        }
        let has_windows =
            (self.level().deferred.iter()).any(|it| matches!(it, Deferred::Window(_)));
        let obstacles = [
            (select.distinct != Distinct::No, "DISTINCT"),
            (is_grouped, "GROUP BY, HAVING or aggregate functions"),
            (has_windows, "window functions"),
            (
                outputs.exprs.iter().any(holds_set),
                "set-returning functions",
            ),
        ];
        if let Some((_, construct)) = obstacles.iter().find(|(present, _)| *present) {
            self.forbid_locking(construct)?;
        }
        self.check_locked_names()?;
        let conditions = conditions_of(filtered, 0);
        let tables = self.level().tables.iter();
        let targets = tables.filter_map(|placed| self.target(placed, &conditions).transpose());
        let mut targets = targets.collect::<Bound<Vec<_>>>()?;
        self.pull_locks_up(filtered, &mut outputs.exprs, &mut targets)?;
        Ok((!targets.is_empty()).then(|| Locks {
            targets,
            conditions: conditions_of(filtered, 0),
            is_inherited: query.locking.is_empty(),
        }))
    }

    fn check_locked_names(&self) -> Bound<()> {
        let level = self.level();
        let is_known = |name: &String| {
            level.items.iter().any(|it| it.name.as_ref() == Some(name))
                || level.tables.iter().any(|it| it.name == *name)
        };
        for clause in &level.locking {
            if let Some(name) = clause.of.iter().find(|name| !is_known(name)) {
                let clause = clause.strength.clause();
                let message =
                    format!("relation \"{name}\" in {clause} clause not found in FROM clause");
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
            }
        }
        Ok(())
    }

    fn target(&self, placed: &PlacedTable, conditions: &[Expr]) -> Bound<Option<LockTarget>> {
        let clauses = self.locking_of(&placed.name);
        let Some(strongest) = clauses.iter().max_by_key(|clause| clause.strength) else {
            return Ok(None);
        };
        if placed.table.materialized.is_some() {
            let message = format!(
                "cannot lock rows in materialized view \"{}\"",
                placed.table.name
            );
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        if placed.is_nullable && !conditions.iter().any(|it| demands_row(it, placed)) {
            let problem = "cannot be applied to the nullable side of an outer join";
            return Err(refusal(strongest, problem));
        }
        let waits = clauses.iter().map(|clause| clause.wait);
        Ok(Some(LockTarget {
            table: placed.table.clone(),
            first_column: placed.first_column,
            strength: strongest.strength,
            wait: waits.fold(strongest.wait, Ord::max),
            is_for_write: false,
        }))
    }
}

/// What holds for every row of `relation`, whose columns begin at `first`.
fn conditions_of(relation: &Relation, first: usize) -> Vec<Expr> {
    match relation {
        Relation::Filter { input, condition } => {
            let mut conditions = conditions_of(input, first);
            conditions.push(shifted_right(condition, first));
            conditions
        }
        Relation::Join(join) => conditions_of_join(join, first),
        _ => Vec::new(),
    }
}

fn conditions_of_join(join: &Join, first: usize) -> Vec<Expr> {
    let shifted = |expr| shifted_right(expr, first);
    let left = || conditions_of(&join.left, first);
    let right = || conditions_of(&join.right, first + join.left.width());
    let mut conditions = match join.kind {
        JoinKind::Inner => [
            left(),
            right(),
            Vec::from_iter(join.condition.iter().map(shifted)),
        ]
        .concat(),
        JoinKind::Right => right(),
        JoinKind::Full => Vec::new(),
        _ => left(),
    };
    let bindings = Vec::from_iter(join.bindings.iter().map(|(slot, it)| (*slot, shifted(it))));
    if !bindings.is_empty() {
        (conditions.iter_mut()).for_each(|it| fill_slots(it, &bindings));
    }
    conditions
}

/// Whether `condition` plainly fails where an outer join has put nulls in place of the table.
fn demands_row(condition: &Expr, placed: &PlacedTable) -> bool {
    let columns = placed.first_column..placed.first_column + placed.table.columns.len();
    let is_own = |it: &Expr| matches!(it, Expr::Column(position) if columns.contains(position));
    match condition {
        Expr::Apply(Operation::And, parts) => parts.iter().any(|it| demands_row(it, placed)),
        Expr::Apply(Operation::Compare(_), operands) => operands.iter().any(is_own),
        Expr::Apply(Operation::In, operands) => is_own(&operands[0]),
        Expr::Apply(Operation::Not, negated) => {
            matches!(&negated[0], Expr::Apply(Operation::IsNull, tested) if is_own(&tested[0]))
        }
        _ => is_own(condition),
    }
}

fn refusal(locking: &Locking, problem: &str) -> SqlError {
    let message = format!("{} {problem}", locking.strength.clause());
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}
