//! Pulls the row locks of views and subqueries up to the query whose FOR UPDATE asked for them.
//!
//! Only there is it known which rows are left by the joins, WHERE, ORDER BY and LIMIT. A subquery
//! that orders or limits its rows, has effects, or has a locking clause of its own goes on locking
//! them itself, as in PostgreSQL.

use std::mem;

use types::{Expr, SqlError, SqlState};

use super::inline::size;
use super::rewrite::{columns_of, fill_slots, replace, shifted_right};
use crate::Bound;
use crate::algebra::{Join, JoinKind, LockTarget, Relation};
use crate::scope::Scope;

/// A relation has lost its locks and the projections above them, and so has a new row.
struct PulledUp {
    /// Each column of the old row, in terms of the new one.
    columns: Vec<Expr>,
    /// What it used to lock, by position in the new row.
    targets: Vec<LockTarget>,
}

impl Scope<'_> {
    /// Moves the inherited locks inside `filtered` to `targets`, in the order of FROM.
    pub(super) fn pull_locks_up(
        &mut self,
        filtered: &mut Relation,
        outputs: &mut [Expr],
        targets: &mut Vec<LockTarget>,
    ) -> Bound<()> {
        let Some(pulled) = self.pull_up(filtered)? else {
            return Ok(());
        };
        for output in outputs {
            self.restate(output, &pulled.columns)?;
        }
        for target in targets.iter_mut() {
            let Expr::Column(position) = pulled.columns[target.first_column] else {
                unreachable!("a table's own columns stay plain");
            };
            target.first_column = position;
        }
        targets.extend(pulled.targets);
        targets.sort_by_key(|target| target.first_column);
        Ok(())
    }

    /// `None` if `relation` has no lock that can move, and is left as it was.
    fn pull_up(&mut self, relation: &mut Relation) -> Bound<Option<PulledUp>> {
        match relation {
            Relation::Lock(lock) if lock.is_inherited && !lock.is_ordered => {
                let targets = mem::take(&mut lock.targets);
                *relation = mem::replace(&mut lock.input, Relation::unit());
                let columns = columns_of(relation);
                Ok(Some(PulledUp { columns, targets }))
            }
            Relation::Project { input, outputs }
                if !outputs.iter().any(|it| self.has_effects(it)) =>
            {
                let Some(pulled) = self.pull_up(input)? else {
                    return Ok(None);
                };
                let mut columns = mem::take(outputs);
                for column in &mut columns {
                    self.restate(column, &pulled.columns)?;
                }
                *relation = mem::replace(input, Relation::unit());
                Ok(Some(PulledUp { columns, ..pulled }))
            }
            Relation::Filter { input, condition } => {
                let pulled = self.pull_up(input)?;
                if let Some(pulled) = &pulled {
                    self.restate(condition, &pulled.columns)?;
                }
                Ok(pulled)
            }
            Relation::Join(join) => self.pull_up_join(join),
            _ => Ok(None),
        }
    }

    /// The columns of a side that is nullable can be computed only below the join.
    fn pull_up_join(&mut self, join: &mut Join) -> Bound<Option<PulledUp>> {
        let (mut left, mut right) = (None, None);
        if matches!(join.kind, JoinKind::Inner | JoinKind::Left) {
            left = self.pull_up(&mut join.left)?;
        }
        if matches!(join.kind, JoinKind::Inner | JoinKind::Right) {
            right = self.pull_up(&mut join.right)?;
        }
        if left.is_none() && right.is_none() {
            return Ok(None);
        }
        let unchanged = |side| PulledUp {
            columns: columns_of(side),
            targets: Vec::new(),
        };
        let mut both = left.unwrap_or_else(|| unchanged(&join.left));
        let right = right.unwrap_or_else(|| unchanged(&join.right));
        let width = join.left.width();
        for (_, value) in &mut join.bindings {
            self.restate(value, &both.columns)?;
        }
        for column in &right.columns {
            let mut column = shifted_right(column, width);
            fill_slots(&mut column, &join.bindings);
            self.inputs.count_expressions(size(&column) - 1)?;
            both.columns.push(column);
        }
        for mut target in right.targets {
            target.first_column += width;
            both.targets.push(target);
        }
        if let Some(condition) = &mut join.condition {
            self.restate(condition, &both.columns)?;
        }
        Ok(Some(both))
    }

    /// Puts `columns` in their places in `expr`. That could double it with each view, so it counts
    /// towards the statement's bounds.
    fn restate(&mut self, expr: &mut Expr, columns: &[Expr]) -> Bound<()> {
        let mut counted = Ok(());
        replace(expr, &mut |part| match part {
            Expr::Column(position) if counted.is_ok() => {
                counted = self.inputs.count_expressions(size(&columns[*position]) - 1);
                Some(columns[*position].clone())
            }
            _ => None,
        });
        if expr.depth() > Expr::MAX_DEPTH {
            let message = "the expressions of the views and subqueries to be locked nest too deep";
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        counted
    }
}
