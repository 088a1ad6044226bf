//! Pulls the computed columns of subqueries and views up to where they are read, as PostgreSQL does.
//!
//! ```text
//! SELECT n FROM (SELECT id, text::int AS n FROM settings) s JOIN numeric_settings USING (id)
//!
//! SELECT text::int FROM (SELECT id, text FROM settings) s JOIN numeric_settings USING (id)
//! ```
//!
//! So a column that may fail is not worked out for a row that a join, a filter or a CASE passes over.
//! One that cannot fail stays where it is, and so do all that are computed beside a volatile one.
//! Those that read a [changing session](crate::Timing) move together, so that they keep their order.

use std::collections::BTreeMap;
use std::rc::Rc;

use types::{Expr, Operation, Value};

use super::{Grouping, Member, Region, Shaped, Tree};
use crate::expr::{Id, Ids, columns_of, fill_slots, substitute, suits_any_row};
use crate::{Binding, JoinKind, Planner};

/// Columns that a tree no longer computes, in terms of those that it still has.
#[derive(Clone, Default)]
struct Pulled(BTreeMap<Id, Expr>);

impl Pulled {
    /// Puts their definitions in their places, unless an expression would grow too large.
    fn restate<'e>(&self, exprs: impl IntoIterator<Item = &'e mut Expr>) -> Option<()> {
        for expr in exprs.into_iter().filter(|_| !self.0.is_empty()) {
            *expr = substitute(expr, |id| self.0.get(&id))?;
            base::effort::progress(size_of::<Expr>() * expr.node_count());
        }
        Some(())
    }
}

impl Planner {
    /// The same rows, with the columns that may fail computed last.
    pub(super) fn with_columns_pulled_up(&mut self, shaped: Shaped) -> Shaped {
        let (tree, pulled) = self.pull_up(&shaped.tree, &[]);
        let tree = computing(tree, pulled.0);
        Shaped { tree, ..shaped }
    }

    /// Has its keys and aggregates work out such columns themselves.
    pub(super) fn pull_up_into(&mut self, mut grouping: Grouping) -> Grouping {
        let (input, pulled) = self.pull_up(&grouping.input, &[]);
        let mut merged = grouping.clone();
        if pulled.0.values().all(Expr::is_pure) && pulled.restate(merged.exprs_mut()).is_some() {
            return Grouping { input, ..merged };
        }
        grouping.input = computing(input, pulled.0);
        grouping
    }

    /// The tree may read the slots of some `lateral` bindings, which differ from row to row as columns do.
    fn pull_up(&mut self, tree: &Rc<Tree>, lateral: &[Binding]) -> (Rc<Tree>, Pulled) {
        let pulled = match &**tree {
            Tree::Compute { input, added } => Some(self.pull_from_compute(input, added, lateral)),
            Tree::Region(region) => self.pull_through_region(region.clone(), lateral),
            Tree::FullJoin { sides, conditions } => {
                self.pull_through_full_join(sides.clone(), conditions.clone(), lateral)
            }
            _ => None,
        };
        pulled.unwrap_or_else(|| (tree.clone(), Pulled::default()))
    }

    fn pull_from_compute(
        &mut self,
        input: &Rc<Tree>,
        added: &[(Id, Expr)],
        lateral: &[Binding],
    ) -> (Rc<Tree>, Pulled) {
        let ((mut input, mut pulled), mut merged) = (self.pull_up(input, lateral), added.to_vec());
        if (pulled.restate(merged.iter_mut().map(|it| &mut it.1))).is_none() {
            (input, merged) = (
                computing(input, std::mem::take(&mut pulled.0)),
                added.to_vec(),
            );
        }
        if !(added.iter()).any(|(_, it)| self.is_volatile(it) || self.must_run(it)) {
            // Writers of queries count on these to keep a costly call from being repeated.
            let is_fenced = matches!(
                *input,
                Tree::Grouping(_)
                    | Tree::Window(_)
                    | Tree::Distinct { .. }
                    | Tree::Sort { .. }
                    | Tree::Limit(_)
                    | Tree::Lock(_)
            );
            let must_move =
                |it: &Expr| (it.is_pure() || !is_fenced) && may_fail(&fill_slots(it, lateral));
            let (timing, catalog) = (self.plan_context.timing, self.catalog());
            let is_timed = |it: &Expr| it.contains(&|it| timing.sees_changes(it, catalog));
            let timed_move = merged.iter().any(|(_, it)| is_timed(it) && must_move(it));
            let moves = |(_, it): &mut (Id, Expr)| must_move(it) || timed_move && is_timed(it);
            pulled.0.extend(merged.extract_if(.., moves));
        }
        (computing(input, merged), pulled)
    }

    fn pull_through_region(
        &mut self,
        mut region: Region,
        lateral: &[Binding],
    ) -> Option<(Rc<Tree>, Pulled)> {
        let mut all = Pulled::default();
        for Member {
            shaped,
            kind,
            on,
            bindings,
        } in &mut region.members
        {
            all.restate(bindings.iter_mut().map(|it| &mut it.1).chain(&mut *on))?;
            let mut own = self.pull_from_side(shaped, &[lateral, bindings].concat());
            (own.0.values_mut()).for_each(|it| *it = fill_slots(it, bindings));
            own.restate(on)?;
            match kind {
                JoinKind::Inner if bindings.is_empty() => {}
                JoinKind::Semi | JoinKind::Anti => continue,
                _ => self.only_where_present(shaped, &mut own),
            }
            all.0.append(&mut own.0);
        }
        all.restate(&mut region.conditions)?;
        Some((Tree::Region(region).into(), all))
    }

    fn pull_through_full_join(
        &mut self,
        mut sides: [Shaped; 2],
        mut conditions: Vec<Expr>,
        lateral: &[Binding],
    ) -> Option<(Rc<Tree>, Pulled)> {
        let mut all = Pulled::default();
        for side in &mut sides {
            let mut own = self.pull_from_side(side, lateral);
            own.restate(&mut conditions)?;
            self.only_where_present(side, &mut own);
            all.0.append(&mut own.0);
        }
        Some((Tree::FullJoin { sides, conditions }.into(), all))
    }

    /// The side of a join then gives what those columns are made from, in their place.
    fn pull_from_side(&mut self, side: &mut Shaped, lateral: &[Binding]) -> Pulled {
        let (tree, mut pulled) = self.pull_up(&side.tree, lateral);
        side.tree = tree;
        if !pulled.0.is_empty() {
            let visible = Ids::from_iter(side.columns.iter().copied());
            pulled.0.retain(|id, _| visible.contains(id));
            side.columns.retain(|id| !pulled.0.contains_key(id));
            (side.columns).extend(&columns_of(pulled.0.values()) - &visible);
        }
        pulled
    }

    /// Makes the columns null, and keeps them from being worked out, wherever `side` has given no row.
    fn only_where_present(&mut self, side: &mut Shaped, pulled: &mut Pulled) {
        if pulled.0.is_empty() {
            return;
        }
        let (is_present, truth) = (self.new_column(), Expr::Constant(true.into()));
        self.facts.define_column(is_present, &truth);
        side.tree = computing(side.tree.clone(), [(is_present, truth)]);
        side.columns.push(is_present);
        for value in pulled.0.values_mut() {
            let arms = vec![
                Expr::Column(is_present),
                value.clone(),
                Expr::Constant(Value::Null),
            ];
            *value = Expr::Apply(Operation::Case, arms);
        }
    }
}

/// Whether it may fail for some rows and not for others.
fn may_fail(expr: &Expr) -> bool {
    !suits_any_row(expr)
        || expr.reads_columns() && expr.contains(&|it| matches!(it, Operation::Subquery(_)))
}

pub(super) fn computing(input: Rc<Tree>, added: impl IntoIterator<Item = (Id, Expr)>) -> Rc<Tree> {
    let added = Vec::from_iter(added);
    match added.is_empty() {
        true => input,
        false => Rc::new(Tree::Compute { input, added }),
    }
}
