//! Grouping, DISTINCT and windows. Groups are made on the shards wherever they read a table alone.

use std::sync::Arc;

use binder::algebra::WindowFunction;
use types::{AggregateFunction, Direction, Expr, Output, Selection, Value};

use super::shape::{sort_keys, unfiltered};
use super::{Built, Demand, Estimate, Need, cheapest};
use crate::expr::{Id, columns_of, is_not_null, place, place_of, reads_only, substitute};
use crate::tree::{self, Grouping, Ordered, Tree};
use crate::{Aggregate, Distinct, Operator, Planner, Read, Window};

/// How many groups there are taken to be for each row.
const GROUPS_SHARE: f64 = 0.1;

impl Planner {
    pub(super) fn grouping(&mut self, grouping: &Grouping, demand: Demand) -> Built {
        let key =
            |id: Id| (grouping.keys.get(id - grouping.first)).filter(|it| !self.is_volatile(it));
        let (mut below, rest) = demand.split_conditions(|expr| {
            let is_of_keys = !grouping.keys.is_empty() && reads_only(expr, &|id| key(id).is_some());
            is_of_keys.then(|| substitute(expr, key)).flatten()
        });
        below.columns = columns_of(grouping.clone().exprs_mut().map(|it| &*it));
        let inputs = [
            self.extremes(grouping, &below),
            Some(self.build(&grouping.input, below)),
        ];
        let choices = inputs
            .into_iter()
            .flatten()
            .map(|it| self.group(it, grouping.clone()));
        let built = cheapest(Vec::from_iter(choices), &Need::All);
        self.meet(built, rest)
    }

    /// For nothing but `min` and `max`: just the rows that have those, which keys may lead to.
    fn extremes(&mut self, grouping: &Grouping, below: &Demand) -> Option<Built> {
        let direction = |aggregate: &types::Aggregate| match aggregate.function {
            _ if aggregate.filter.is_some() || !aggregate.arguments.iter().all(Expr::is_pure) => {
                None
            }
            AggregateFunction::Min => Some(Direction::Ascending),
            AggregateFunction::Max => Some(Direction::Descending),
            _ => None,
        };
        let directions = grouping
            .aggregates
            .iter()
            .map(direction)
            .collect::<Option<Vec<_>>>()?;
        let is_one_table = match &*grouping.input {
            Tree::Region(it) => {
                matches!(&it.members[..], [only] if matches!(*only.shaped.tree, Tree::Scan(_)))
            }
            other => matches!(other, Tree::Scan(_)),
        };
        if !grouping.keys.is_empty() || directions.is_empty() || !is_one_table {
            return None;
        }
        let (layout, mut sides) = (Vec::from_iter(below.columns.clone()), Vec::new());
        let one = Need::AtMost(Expr::Constant(Value::Integer(1)));
        for (aggregate, direction) in grouping.aggregates.iter().zip(directions) {
            let value = &aggregate.arguments[0];
            let demand = Demand {
                columns: below.columns.clone(),
                conditions: vec![is_not_null(value.clone())],
                order: vec![Ordered::as_stored(value.clone(), direction)],
                need: one.clone(),
            };
            let side = self.build(&grouping.input, demand);
            let side = self.arrange(side, &layout);
            sides.push(self.cut(side, &one));
        }
        Some(self.concatenate(sides, layout)).filter(|it| !it.node.has_effects)
    }

    fn group(&mut self, input: Built, mut grouping: Grouping) -> Built {
        let width = grouping.keys.len() + grouping.aggregates.len();
        let layout: Vec<_> = (grouping.first..grouping.first + width).collect();
        let grouped = |estimate: Estimate| match width == grouping.aggregates.len() {
            true => Estimate {
                rows: 1.0,
                ..estimate
            },
            false => estimate.thinned(GROUPS_SHARE),
        };
        let (on_shards, here) = (
            grouped(input.estimate).gathered(),
            grouped(input.estimate.gathered()),
        );
        if let Some(read) = self.group_on_shards(&input, grouping.clone()) {
            return self.built(read, layout, on_shards);
        }
        let input = self.precompute_filters(input, grouping.aggregates.iter_mut().collect());
        let input = self.precompute(input, grouping.exprs_mut().filter(|it| !it.is_pure()));
        (grouping.exprs_mut()).for_each(|it| *it = place(it, &input.layout));
        let aggregate = Aggregate {
            input: input.node,
            selection: unfiltered(grouping.output()),
        };
        self.built(aggregate, layout, here)
    }

    /// Adds a column for each FILTER that is not pure, and has the arguments that are not heed it.
    fn precompute_filters(&mut self, input: Built, mut calls: Vec<&mut types::Aggregate>) -> Built {
        let filters = calls.iter_mut().flat_map(|it| &mut it.filter);
        let input = self.precompute(input, filters.filter(|it| !it.is_pure()));
        (calls.into_iter()).for_each(|call| call.heed_filter_in(|it| !it.is_pure()));
        input
    }

    fn group_on_shards(&mut self, input: &Built, mut grouping: Grouping) -> Option<Read> {
        let Operator::Read(read) = &input.node.operator else {
            return None;
        };
        let (
            Output::Rows {
                columns,
                limit: None,
                ..
            },
            None,
        ) = (&read.selection.output, read.direction)
        else {
            return None;
        };
        let mut read = Read::clone(read);
        for expr in grouping.exprs_mut() {
            self.hoist(expr, &mut read.hoisted);
            *expr = substitute(&place(expr, &input.layout), |at| columns.get(at))
                .filter(Expr::is_pure)?;
        }
        read.width = grouping.keys.len() + grouping.aggregates.len();
        read.selection = Arc::new(Selection {
            padding: read.selection.padding.clone(),
            filter: read.selection.filter.clone(),
            output: grouping.output(),
        });
        Some(read)
    }

    pub(super) fn distinct(
        &mut self,
        input: &std::rc::Rc<Tree>,
        on: &[Id],
        demand: Demand,
    ) -> Built {
        let is_key = |id| on.contains(&id);
        let (mut below, rest) =
            demand.split_conditions(|it| reads_only(it, &is_key).then(|| it.clone()));
        below.columns.extend(on);
        if rest.order.is_empty() {
            below.need = rest.need.loosened();
        }
        let may_group = below.need == Need::All && below.columns.iter().all(|&id| is_key(id));
        let grouping = Grouping {
            input: input.clone(),
            keys: on.iter().copied().map(Expr::Column).collect(),
            aggregates: Vec::new(),
            first: 0,
        };
        let input = self.build(input, below);
        let estimate = input.estimate.thinned(GROUPS_SHARE);
        let read = (may_group && !on.is_empty()).then(|| self.group_on_shards(&input, grouping));
        let built = match read.flatten() {
            Some(read) => self.built(read, on.to_vec(), estimate.gathered()),
            None => self.deduplicate(input, on),
        };
        self.meet(built, rest)
    }

    pub(super) fn deduplicate(&mut self, input: Built, on: &[Id]) -> Built {
        let distinct = Distinct {
            input: input.node,
            on: on.iter().map(|&id| place_of(id, &input.layout)).collect(),
        };
        self.built(
            distinct,
            input.layout,
            input.estimate.costing(1.0).thinned(GROUPS_SHARE),
        )
    }

    pub(super) fn window(&mut self, window: &tree::Window, demand: Demand) -> Built {
        let is_key = |id| window.partition.contains(&id);
        let (mut below, rest) =
            demand.split_conditions(|it| reads_only(it, &is_key).then(|| it.clone()));
        let (added, mut calls) = (
            window.first..window.first + window.calls.len(),
            window.calls.clone(),
        );
        let by = |&id: &Id| Ordered::as_stored(Expr::Column(id), Direction::Ascending);
        below.order = (window.partition.iter().map(by))
            .chain(window.order.clone())
            .collect();
        below.columns.retain(|id| !added.contains(id));
        below
            .columns
            .extend(columns_of(below.order.iter().map(|it| &it.by)));
        below.columns.extend(columns_of(
            calls
                .iter_mut()
                .flat_map(|it| it.exprs_mut())
                .map(|it| &*it),
        ));
        let rest = rest.given_order(&below.order);
        let input = self.build(&window.input, below);
        let aggregates = calls.iter_mut().filter_map(|it| match &mut it.function {
            WindowFunction::Aggregate(aggregate) => Some(aggregate),
            _ => None,
        });
        let input = self.precompute_filters(input, aggregates.collect());
        let exprs = calls.iter_mut().flat_map(|it| it.exprs_mut());
        let input = self.precompute(input, exprs.filter(|it| !it.is_pure()));
        let exprs = calls.iter_mut().flat_map(|it| it.exprs_mut());
        exprs.for_each(|it| *it = place(it, &input.layout));
        let operator = Window {
            input: input.node,
            partition: (window
                .partition
                .iter()
                .map(|&id| place_of(id, &input.layout)))
            .collect(),
            order: sort_keys(&window.order, &input.layout),
            calls,
        };
        let layout = input.layout.into_iter().chain(added).collect();
        let built = self.built(operator, layout, input.estimate.gathered());
        self.meet(built, rest)
    }
}

impl Grouping {
    fn output(self) -> Output {
        Output::Groups {
            keys: self.keys,
            aggregates: self.aggregates,
        }
    }
}
