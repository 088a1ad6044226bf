//! The operators that leave little to choose: rows that are at hand, computed columns, order, limit.

use binder::algebra::SetCall;
use types::{Arithmetic, Expr, Operation, Service, Type, Value};

use super::estimate::{PAGE_ROWS, SYSTEM_ROWS};
use super::{Built, Demand, Estimate, Need};
use crate::expr::{
    Id, columns_of, fixed_column, never_fails, place, place_of, reads_only, substitute,
};
use crate::tree::{self, Ordered, Tree};
use crate::{CommonRows, Fetch, Limit, Operator, Planner, ProjectSet, System, Values, WorkingRows};

/// How many rows a set-returning function is taken to give.
const SET_ROWS: f64 = 50.0;

impl Planner {
    pub(super) fn system(
        &mut self,
        relation: pg_catalog::Relation,
        first: Id,
        mut demand: Demand,
    ) -> Built {
        let fixed = demand
            .conditions
            .extract_if(.., |it| fixed_column(it).is_some());
        let fixed: Vec<_> = fixed.collect();
        let (key_columns, key): (Vec<_>, Vec<_>) = (fixed.iter().filter_map(fixed_column))
            .map(|(id, value)| (id - first, value.clone()))
            .unzip();
        let estimate = match key.is_empty() {
            true => Estimate::of(SYSTEM_ROWS),
            false => Estimate::FEW,
        };
        let layout = Vec::from_iter(demand.columns_read());
        let system = System {
            relation,
            key_columns,
            key,
            columns: layout.iter().map(|id| id - first).collect(),
        };
        let built = self.built(system, layout, estimate);
        self.meet(built, demand)
    }

    pub(super) fn values(&mut self, rows: &[Vec<Expr>], first: Id, demand: Demand) -> Built {
        let layout = (first..first + rows[0].len()).collect();
        let values = Values {
            rows: rows.to_vec(),
        };
        let built = self.built(values, layout, Estimate::of(rows.len() as f64));
        self.meet(built, demand)
    }

    pub(super) fn common(
        &mut self,
        index: usize,
        arguments: &[Expr],
        first: Id,
        demand: Demand,
    ) -> Built {
        let layout = Vec::from_iter(demand.columns_read());
        let rows = CommonRows {
            index,
            arguments: arguments.to_vec(),
            columns: layout.iter().map(|id| id - first).collect(),
        };
        let built = self.built(rows, layout, Estimate::of(self.common_estimate(index).rows));
        self.meet(built, demand)
    }

    pub(super) fn working(&mut self, slot: usize, columns: &[Id], demand: Demand) -> Built {
        let built = self.built(WorkingRows { slot }, columns.to_vec(), Estimate::FEW);
        self.meet(built, demand)
    }

    /// Columns are computed as late as can be: above a sort, and only for the rows that pass. But
    /// what minds the order of its rows gets them in that of its own query, whatever its reader's.
    pub(super) fn compute(
        &mut self,
        input: &Tree,
        added: &[(Id, Expr)],
        mut demand: Demand,
    ) -> Built {
        if let Some(unordered) = without_order(&mut demand, input, added.iter().map(|it| &it.1)) {
            let built = self.compute(input, added, unordered);
            return self.meet(built, demand);
        }
        let definition = |id| Some(&added.iter().find(|(it, _)| *it == id)?.1);
        let is_cheap = |it: &Expr| {
            !self.is_volatile(it) && !it.contains(&|it| matches!(it, Operation::Subquery(_)))
        };
        let (mut below, rest) = demand.split(|expr| {
            let may_move = reads_only(expr, &|id| definition(id).is_none_or(is_cheap));
            may_move.then(|| substitute(expr, definition)).flatten()
        });
        let passed = (below.columns.iter()).filter(|&&id| definition(id).is_none());
        let computed =
            (added.iter()).filter(|(id, it)| below.columns.contains(id) || self.must_run(it));
        let outputs: Vec<_> = (passed.map(|&id| (id, Expr::Column(id))))
            .chain(computed.cloned())
            .collect();
        below.columns = columns_of(outputs.iter().map(|(_, it)| it));
        let built = self.build(input, below);
        let built = self.project(built, outputs);
        self.meet(built, rest)
    }

    pub(super) fn project_set(&mut self, set: &tree::ProjectSet, mut demand: Demand) -> Built {
        let calls = set.calls.iter().map(|it| &it.call);
        if let Some(unordered) = without_order(&mut demand, &set.input, calls) {
            let built = self.project_set(set, unordered);
            return self.meet(built, demand);
        }
        let is_below = |id| !set.added.contains(&id);
        let (mut below, rest) = demand.split(|it| reads_only(it, &is_below).then(|| it.clone()));
        below.columns.retain(|&id| is_below(id));
        (below.columns).extend(columns_of(set.calls.iter().map(|it| &it.call)));
        below.need = below.need.loosened();
        let input = self.build(&set.input, below);
        let placed = |it: &SetCall| SetCall {
            call: place(&it.call, &input.layout),
            ..*it
        };
        let operator = ProjectSet {
            input: input.node.clone(),
            calls: set.calls.iter().map(placed).collect(),
            ordinality: set.ordinality,
        };
        let each = set
            .calls
            .first()
            .and_then(|it| self.set_rows(&it.call))
            .unwrap_or(SET_ROWS)
            .max(1.0);
        let estimate = Estimate {
            rows: input.estimate.rows * each,
            ..input.estimate.costing(each)
        };
        let built = self.built(operator, [&input.layout[..], &set.added].concat(), estimate);
        self.meet(built, rest)
    }

    fn set_rows(&mut self, call: &Expr) -> Option<f64> {
        if !call.contains(&Operation::returns_set) {
            return Some(1.0);
        }
        let Expr::Apply(Operation::Function(function, _), operands) = call else {
            return None;
        };
        match (function.name(), &operands[..]) {
            ("unnest", [array]) => self.facts.count(array),
            ("generate_series", [first, last]) => {
                Some(self.facts.count(last)? - self.facts.count(first)? + 1.0)
            }
            _ => None,
        }
    }

    pub(super) fn ordered(&mut self, input: &Tree, order: &[Ordered], demand: Demand) -> Built {
        let mut rest = demand.given_order(order);
        let below = Demand {
            conditions: std::mem::take(&mut rest.conditions),
            columns: rest.columns_read(),
            order: order.to_vec(),
            need: match rest.order.is_empty() {
                true => rest.need.clone(),
                false => Need::All,
            },
        };
        let built = self.build(input, below);
        self.meet(built, rest)
    }

    pub(super) fn limit(&mut self, limit: &tree::Limit, demand: Demand) -> Built {
        let need = match &limit.count {
            None => Need::All,
            Some(count) => {
                let wanted = rows_wanted(limit.offset.clone(), count.clone());
                let rows = match wanted {
                    Expr::Constant(Value::Integer(count)) => count as f64,
                    _ => self.facts.count(&wanted).unwrap_or(PAGE_ROWS),
                };
                match limit.ties.is_none() && wanted.is_pure() {
                    true => Need::AtMost(wanted, rows.max(1.0)),
                    false => Need::Few(rows.max(1.0)),
                }
            }
        };
        let mut below = Demand::of_columns(demand.columns_read());
        below.columns.extend(limit.ties.iter().flatten());
        below.need = need.clone();
        let input = self.build(&limit.input, below);
        let places = |ties: &Vec<Id>| ties.iter().map(|&id| place_of(id, &input.layout)).collect();
        let operator = Limit {
            input: input.node.clone(),
            offset: limit.offset.clone(),
            count: limit.count.clone(),
            ties: limit.ties.as_ref().map(places),
        };
        let estimate = input.estimate.limited(&need);
        let operator = self.before_fetching(operator, estimate);
        let built = self.built(operator, input.layout, estimate);
        self.meet(built, demand)
    }

    /// Has an OFFSET skip an index's entries, so that their rows are not fetched.
    fn before_fetching(&self, limit: Limit, estimate: Estimate) -> Operator {
        match &limit.input.operator {
            Operator::Fetch(fetch)
                if self.facts.are_known()
                    && (limit.offset.is_some() && limit.ties.is_none())
                    && fetch.selection.filter.is_none()
                    && fetch.selection.exprs().all(never_fails) =>
            {
                let fetch = Fetch::clone(fetch);
                let keys = self.built(
                    Limit {
                        input: fetch.input,
                        ..limit
                    },
                    Vec::new(),
                    estimate,
                );
                Fetch {
                    input: keys.node,
                    ..fetch
                }
                .into()
            }
            _ => limit.into(),
        }
    }
}

/// If the order of `demand` must not reach what `exprs` read from `input`, takes from it a demand
/// for the same rows in any order.
fn without_order<'e>(
    demand: &mut Demand,
    input: &Tree,
    mut exprs: impl Iterator<Item = &'e Expr>,
) -> Option<Demand> {
    let is_in_order = matches!(input, Tree::Sort { order, .. } if order.starts_with(&demand.order));
    (!demand.order.is_empty() && !is_in_order && exprs.any(minds_order)).then(|| Demand {
        conditions: std::mem::take(&mut demand.conditions),
        ..Demand::of_columns(demand.columns_read())
    })
}

/// Whether the order of its calls shows, in the numbers that it draws or the locks that it takes.
fn minds_order(expr: &Expr) -> bool {
    use Service::{Advisory, NextValue, SetValue, SetVariable};
    expr.contains(&|it| {
        matches!(
            it,
            Operation::Service(NextValue | SetValue | SetVariable | Advisory(_))
        )
    })
}

fn rows_wanted(offset: Option<Expr>, count: Expr) -> Expr {
    let Some(offset) = offset else { return count };
    let offset = Expr::Apply(
        Operation::Coalesce,
        vec![offset, Expr::Constant(Value::Integer(0))],
    );
    Expr::Apply(
        Operation::Arithmetic(Arithmetic::Add, Type::BigInt),
        vec![offset, count],
    )
}
