//! Window functions: over one sorted stream, or over the parts of a shuffle, each on a thread of its own.

use std::rc::Rc;
use std::sync::Arc;

use binder::algebra::{WindowCall, WindowFunction};
use types::{Direction, Expr, Output};

use super::shape::sort_keys;
use super::spread::{Place, parts_for};
use super::{Built, Demand, Estimate, Need};
use crate::expr::{Id, columns_of, place, place_of, reads_only};
use crate::tree::{self, Ordered};
use crate::{Operator, Planner, Window, WindowSpec};

/// Fewer rows are not worth a shuffle.
const MIN_SHUFFLED_ROWS: f64 = 10_000.0;
/// With fewer, one thread would sort most of the rows, where an ordinary sort uses several.
const MIN_PARTITIONS: f64 = 64.0;
/// A part is sorted in memory, where its rows take this many times as much as when they are packed.
const EXPANSION: f64 = 4.0;

impl Planner {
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
        if let Some(built) = self.window_in_parallel(window, &below, &rest) {
            return self.meet(built, rest);
        }
        let rest = rest.given_order(&below.order);
        let input = self.build(&window.input, below);
        let aggregates = calls.iter_mut().filter_map(|it| match &mut it.function {
            WindowFunction::Aggregate(aggregate) => Some(aggregate),
            _ => None,
        });
        let input = self.precompute_filters(input, aggregates.collect());
        let exprs = calls.iter_mut().flat_map(|it| it.exprs_mut());
        let input = self.precompute(input, exprs.filter(|it| !it.is_pure()));
        let operator = Window {
            spec: placed(window, calls, &input.layout),
            input: input.node,
        };
        let layout = input.layout.into_iter().chain(added).collect();
        let built = self.built(operator, layout, input.estimate.gathered());
        self.meet(built, rest)
    }

    /// Its rows come in no order. So it is only for a query that filters them: others are often
    /// written as if the window's order were theirs.
    fn window_in_parallel(
        &mut self,
        window: &tree::Window,
        below: &Demand,
        rest: &Demand,
    ) -> Option<Built> {
        let suits = |mut call: WindowCall| {
            !matches!(&call.function, WindowFunction::Aggregate(it) if !it.is_compact())
                && call.exprs_mut().into_iter().all(|it| it.is_pure())
        };
        let reads_all = rest.need == Need::All || !below.order.starts_with(&rest.order);
        (reads_all && !rest.conditions.is_empty() && !window.partition.is_empty()).then_some(())?;
        self.facts.note_choice();
        (self.may_spread
            && self.effort <= super::order::MAX_EFFORT
            && window.calls.iter().cloned().all(suits))
        .then_some(())?;
        let all = self.build(
            &window.input,
            Demand {
                order: Vec::new(),
                ..below.clone()
            },
        );
        let (estimate, keys) = (
            all.estimate,
            Vec::from_iter(window.partition.iter().copied().map(Expr::Column)),
        );
        let bytes = EXPANSION * estimate.rows * self.packed_bytes(below.columns.clone());
        if estimate.place == Place::Here
            || estimate.rows < MIN_SHUFFLED_ROWS
            || self
                .facts
                .distinct(&keys)
                .is_none_or(|it| it < MIN_PARTITIONS)
            || !self.may_shuffle(bytes)
        {
            return None;
        }
        let all = self.keyed(&all, keys.iter(), &below.columns);
        let sorted = Output::Rows {
            columns: (0..all.layout.len()).map(Expr::Column).collect(),
            order: sort_keys(&below.order, &all.layout),
            limit: None,
        };
        let layout = (all.layout.iter().copied()).chain((window.first..).take(window.calls.len()));
        let mut built = self.shuffle(
            &all,
            (keys.len(), parts_for(estimate.rows)),
            Some(sorted),
            layout.collect(),
        );
        let Operator::Shuffle(shuffle) = &mut built.node.operator else {
            unreachable!("it was just made");
        };
        Rc::make_mut(shuffle).window = Some(placed(window, window.calls.clone(), &all.layout));
        Some(self.estimated(built, Estimate::shuffled(&[estimate], estimate.rows)))
    }
}

/// For rows whose columns are `layout`.
fn placed(window: &tree::Window, mut calls: Vec<WindowCall>, layout: &[Id]) -> Arc<WindowSpec> {
    (calls.iter_mut().flat_map(|it| it.exprs_mut())).for_each(|it| *it = place(it, layout));
    Arc::new(WindowSpec {
        partition: window
            .partition
            .iter()
            .map(|&id| place_of(id, layout))
            .collect(),
        order: sort_keys(&window.order, layout),
        calls,
    })
}
