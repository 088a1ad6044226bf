//! SELECT. Clauses are bound in PostgreSQL's order, which decides the types of parameters.

use parser::ast::{self, Expression, GroupItem};
use types::Expr;

use super::groups::Groups;
use super::order::Finish;
use super::sets::holds_set;
use super::{Deferred, Outputs, Query, Unsettled};
use crate::Bound;
use crate::algebra::Relation;
use crate::scope::{Clause, Scope};

impl Scope<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, query: &ast::Query) -> Bound<Unsettled> {
        let reads = self.working_reads.len();
        let from = self.from(&select.from)?;
        self.level_mut().windows = select.windows.as_slice().into();

        let mut outputs = (self.enter(Clause::Results)).unsettled_outputs(&select.outputs)?;
        outputs.has_grouping_sets =
            (select.group_by.iter()).any(|item| !matches!(item, GroupItem::Keys(_)));
        let filter = self.filter(select.filter.as_ref())?;
        self.enter(Clause::Having);
        let having = select.having.as_ref();
        let having = having.map(|it| self.condition("HAVING", it)).transpose()?;
        let order = self.order_by(&query.order_by, &mut outputs)?;
        let groups = self.group_by(select, &mut outputs)?;
        let mut finish = self.finish_of(order, &select.distinct, &query.limit, &mut outputs)?;
        let mut unused = self.check_windows()?;

        let mut calls = self.level().deferred.iter();
        let has_aggregates = calls.any(|call| !matches!(call, Deferred::Window(_)));
        let is_grouped = groups.is_some() || having.is_some() || has_aggregates;
        let level = self.level_mut();
        level.keeps_rows =
            !is_grouped && level.deferred.is_empty() && !outputs.exprs.iter().any(holds_set);
        let mut relation = from.filter(filter);
        finish.lock = self.lock(&mut relation, is_grouped, (select, query), &mut outputs)?;
        if is_grouped {
            let groups = groups.unwrap_or_else(Groups::whole);
            let readers = outputs.exprs.iter_mut().chain(&mut unused).collect();
            relation = self.group(relation, groups, having, readers)?;
        }
        if has_aggregates {
            self.forbid_aggregated_recursion(reads)?;
        }
        self.complete(relation, outputs, finish)
    }

    /// Stacks up all that comes after grouping.
    pub(super) fn complete(
        &mut self,
        relation: Relation,
        mut outputs: Outputs,
        finish: Finish,
    ) -> Bound<Unsettled> {
        let unknown = |&position: &usize| (position, outputs.exprs[position].clone());
        let unknowns = outputs.unknowns.iter().map(unknown).collect();
        let relation = self.stack_windows(relation, &mut outputs.exprs)?;
        let Outputs { exprs, columns, .. } = outputs;
        let relation = finish.stack(relation, exprs, columns.len(), |it| self.has_effects(it))?;
        let query = Query { relation, columns };
        Ok(Unsettled { query, unknowns })
    }

    pub fn filter(&mut self, filter: Option<&Expression>) -> Bound<Option<Expr>> {
        self.enter(Clause::Plain("WHERE"));
        filter.map(|it| self.condition("WHERE", it)).transpose()
    }
}
