//! How often the functions of one item of FROM are called.
//!
//! PostgreSQL keeps each one's rows, and calls it again only for a new outer row that it reads itself.
//! So a call with effects, whose item may run again for any other reason, becomes a common table.

use types::{Comparison, Direction, Expr, Nulls, Operation, SortKey};

use super::rewrite::contains;
use crate::Bound;
use crate::algebra::{CommonTable, CommonTableBody, Join, JoinKind, ProjectSet, Relation, SetCall};
use crate::scope::Scope;

impl Scope<'_> {
    /// The rows of `calls`, side by side. This level must be that of their item.
    pub(super) fn function_scan(
        &mut self,
        calls: Vec<SetCall>,
        ordinality: bool,
    ) -> Bound<Relation> {
        let are_kept = Vec::from_iter(calls.iter().map(|it| self.must_keep_rows(&it.call)));
        if !are_kept.contains(&true) {
            return Ok(expand(calls, ordinality));
        }
        let mut all = None;
        for (call, is_kept) in calls.into_iter().zip(are_kept) {
            self.budget.spend(1)?;
            let arguments = self.outer_values_in(&call.call);
            let mut rows = expand(vec![call], true);
            if is_kept {
                rows = self.keep_rows(rows, arguments)?;
            }
            if let Some(earlier) = all {
                rows = zip(earlier, rows);
            }
            self.budget.height(&mut rows)?;
            all = Some(rows);
        }
        let all = all.expect("one of them is kept");
        let width = all.width() - usize::from(!ordinality);
        Ok(all.project((0..width).map(Expr::Column).collect()))
    }

    fn must_keep_rows(&self, call: &Expr) -> bool {
        let own = self.levels.len() - 1;
        let is_lateral = (self.level().captures.iter()).any(|it| it.value.reads_columns());
        let nearest = self.nearest_columns(&self.outer_values_in(call));
        // Only the outermost query is sure to run once.
        let runs_with = nearest.map_or(1, |(depth, _)| depth);
        let reads_beside = (self.level().captures.iter())
            .any(|it| it.value.reads_columns() && reads_slot(call, it.slot));
        self.has_effects(call) && !reads_beside && (is_lateral || runs_with < own)
    }

    pub(super) fn outer_values_in(&self, call: &Expr) -> Vec<Expr> {
        let captures = self.levels.iter().flat_map(|level| &level.captures);
        let slots = captures.map(|it| it.slot);
        let read = slots.filter(|&slot| reads_slot(call, slot));
        read.map(Expr::Parameter).collect()
    }

    pub(super) fn keep_rows(
        &mut self,
        mut rows: Relation,
        arguments: Vec<Expr>,
    ) -> Bound<Relation> {
        let slots = Vec::from_iter(arguments.iter().map(|_| self.inputs.slot()));
        for expr in rows.exprs_mut() {
            super::rewrite::replace(expr, &mut |part| {
                let place = arguments.iter().position(|it| it == part)?;
                Some(Expr::Parameter(slots[place]))
            });
        }
        let width = rows.width();
        let table = CommonTable {
            name: "function".into(),
            body: CommonTableBody::Query(rows),
            slots,
        };
        let always = parser::ast::Materialization::Always;
        let (index, arguments) = self.add_common_table(table, arguments, always)?;
        self.usages[index].reads += 1;
        Ok(Relation::CommonTable {
            index,
            arguments,
            width,
        })
    }
}

fn reads_slot(expr: &Expr, slot: usize) -> bool {
    contains(expr, &|it| *it == Expr::Parameter(slot))
}

fn expand(calls: Vec<SetCall>, ordinality: bool) -> Relation {
    Relation::ProjectSet(Box::new(ProjectSet {
        input: Relation::unit(),
        calls,
        ordinality,
    }))
}

/// Pairs rows by their numbers. Each side has those in its last column, and so has the result.
fn zip(left: Relation, right: Relation) -> Relation {
    let (middle, end) = (left.width() - 1, left.width() + right.width() - 1);
    let numbers = vec![Expr::Column(middle), Expr::Column(end)];
    let values = (0..end).filter(|&it| it != middle).map(Expr::Column);
    let number = Expr::Apply(Operation::Coalesce, numbers.clone());
    let order = SortKey {
        column: end - 1,
        direction: Direction::Ascending,
        nulls: Nulls::Last,
    };
    let pairs = Relation::Join(Box::new(Join {
        kind: JoinKind::Full,
        left,
        right,
        condition: Some(Expr::Apply(Operation::Compare(Comparison::Equal), numbers)),
        bindings: Vec::new(),
    }));
    (pairs.project(values.chain([number]).collect())).sort(vec![order])
}
