//! Grouping, DISTINCT and windows. Groups are made on the shards wherever they read a table alone, or its partitions.

use std::rc::Rc;
use std::sync::Arc;

use binder::algebra::{WindowCall, WindowFunction};
use types::{AggregateFunction, Direction, Expr, Output, Selection};

use super::estimate::HOLD_COST;
use super::order::MAX_EFFORT;
use super::shape::{sort_keys, unfiltered};
use super::spread::{Place, SPREAD_ROW_COST, parts_for};
use super::{Built, Demand, Estimate, Need, cheapest};
use crate::expr::{Id, columns_of, is_not_null, place, place_of, reads_only, substitute};
use crate::tree::{self, Grouping, Ordered, Tree};
use crate::{Aggregate, Append, Distinct, Node, Operator, Planner, Read, Window};

/// How many groups there are taken to be for each row.
const GROUPS_SHARE: f64 = 0.1;
/// No second way is looked for to groups that cost less than this.
const MIN_REGROUPED_COST: f64 = 2000.0;
/// With more groups than this, a page fills before many rows have shared one.
const GROUPS_IN_A_PAGE: f64 = 1500.0;

impl Planner {
    pub(super) fn grouping(&mut self, grouping: &Grouping, demand: Demand) -> Built {
        if !grouping.aggregates.iter().all(types::Aggregate::is_compact) {
            self.facts.note_choice();
        }
        let mut choices = vec![self.grouping_at_once(grouping, demand.clone())];
        if self.effort <= MAX_EFFORT
            && !choices[0].node.has_effects
            && choices[0].estimate.cost > MIN_REGROUPED_COST
        {
            choices.extend(
                self.in_two_steps(grouping)
                    .iter()
                    .map(|it| self.build(it, demand.clone())),
            );
        }
        if self.may_stop_early(&choices[0], &demand.need) {
            choices.extend(self.grouping_in_order(grouping, demand.clone()));
        }
        cheapest(choices, &demand.need)
    }

    fn grouping_at_once(&mut self, grouping: &Grouping, demand: Demand) -> Built {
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
        let one = Need::one();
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
        if let Some(built) = self.group_in_parallel(&input, &grouping, &layout) {
            return built;
        }
        let groups = self.groups_among(input.estimate, &grouping.keys);
        let grouped = |estimate| Estimate {
            rows: groups,
            ..estimate
        };
        let (on_shards, here) = (
            grouped(input.estimate).gathered(),
            grouped(input.estimate.gathered()),
        );
        if let Some(read) = self.group_on_shards(&input, grouping.clone()) {
            return self.built(read, layout, on_shards);
        }
        let (partials, input) = self.group_each_side(input, &grouping, &layout);
        let estimate = if partials.is_empty() { here } else { on_shards };
        let input = self.precompute_filters(input, grouping.aggregates.iter_mut().collect());
        let input = self.precompute(input, grouping.exprs_mut().filter(|it| !it.is_pure()));
        (grouping.exprs_mut()).for_each(|it| *it = place(it, &input.layout));
        let aggregate = Aggregate {
            partials,
            input: input.node,
            sorted_by: Vec::new(),
            selection: unfiltered(grouping.output()),
        };
        self.built(aggregate, layout, estimate)
    }

    /// If `input` is a concatenation, as of partitions, has the shards group each side that they read alone.
    /// Returns those reads, and the rows of the other sides.
    fn group_each_side(
        &mut self,
        input: Built,
        grouping: &Grouping,
        layout: &[Id],
    ) -> (Vec<Node>, Built) {
        let Operator::Append(append) = &input.node.operator else {
            return (Vec::new(), input);
        };
        // Any other aggregate needs every value, and may show in what order the sides were read.
        if input.node.has_effects || !grouping.aggregates.iter().all(types::Aggregate::is_compact) {
            return (Vec::new(), input);
        }
        let (mut partials, mut others) = (Vec::new(), Vec::new());
        for node in &append.inputs {
            base::effort::progress(super::EFFORT_FOR_A_NODE);
            let side = Built {
                node: node.clone(),
                ..input.clone()
            };
            match self.group_on_shards(&side, grouping.clone()) {
                Some(read) => partials.push(Node {
                    forecast: node.forecast,
                    ..self.built(read, layout.to_vec(), input.estimate).node
                }),
                None => others.push(side.node),
            }
        }
        if partials.is_empty() {
            return (partials, input);
        }
        let others = Append { inputs: others };
        (partials, self.built(others, input.layout, input.estimate))
    }

    /// For the first few groups in the order of their keys: reads the rows in that order, and so no more than those need.
    fn grouping_in_order(&mut self, grouping: &Grouping, demand: Demand) -> Option<Built> {
        let key = |id: Id| grouping.keys.get(id - grouping.first);
        let column_of = |it: &Ordered| match it.by {
            Expr::Column(id) if let Some(&Expr::Column(column)) = key(id) => Some(column),
            _ => None,
        };
        let sorted_by = demand
            .order
            .iter()
            .map(column_of)
            .collect::<Option<Vec<_>>>()?;
        let mut placed = grouping.clone();
        (!sorted_by.is_empty() && placed.exprs_mut().all(|it| it.is_pure())).then_some(())?;
        let (mut below, mut rest) = demand.split_conditions(|expr| {
            reads_only(expr, &|id| key(id).is_some()).then(|| substitute(expr, key))?
        });
        let order = rest.order.drain(..).zip(&sorted_by);
        below.order = order
            .map(|(it, &column)| it.with(Expr::Column(column)))
            .collect();
        below.columns = columns_of(placed.exprs_mut().map(|it| &*it));
        below.need = rest.need.loosened();
        let input = self.build(&grouping.input, below);
        placed
            .exprs_mut()
            .for_each(|it| *it = place(it, &input.layout));
        let estimate = Estimate {
            rows: self.groups_among(input.estimate, &grouping.keys),
            ..input.estimate.costing(HOLD_COST)
        };
        let layout = (grouping.first..).take(grouping.keys.len() + grouping.aggregates.len());
        let aggregate = Aggregate {
            partials: Vec::new(),
            sorted_by: sorted_by
                .iter()
                .map(|&id| place_of(id, &input.layout))
                .collect(),
            input: input.node,
            selection: unfiltered(placed.output()),
        };
        let built = self.built(aggregate, layout.collect(), estimate);
        Some(self.meet(built, rest))
    }

    /// Whether to look for a way to the first few rows of `whole` that does not make them all.
    fn may_stop_early(&self, whole: &Built, need: &Need) -> bool {
        *need != Need::All
            && self.facts.are_known()
            && self.effort <= MAX_EFFORT
            && !whole.node.has_effects
            && whole.estimate.price(need) > MIN_REGROUPED_COST
    }

    fn groups_among(&mut self, input: Estimate, keys: &[Expr]) -> f64 {
        if keys.is_empty() {
            return 1.0;
        }
        self.facts.note_choice();
        (self.facts.distinct(keys))
            .map_or(input.thinned(GROUPS_SHARE).rows, |it| it.min(input.rows))
    }

    /// Makes partial groups where the rows are, or else shuffles the rows so that each thread makes whole ones.
    fn group_in_parallel(
        &mut self,
        input: &Built,
        grouping: &Grouping,
        layout: &[Id],
    ) -> Option<Built> {
        let (mut open, mut placed) = (self.open(input)?, grouping.clone());
        for expr in placed.exprs_mut() {
            *expr = self.within(&mut open, expr)?;
        }
        let (all, rows) = (
            input.estimate,
            self.groups_among(input.estimate, &grouping.keys),
        );
        let partials = match rows <= GROUPS_IN_A_PAGE
            && grouping.aggregates.iter().all(types::Aggregate::is_compact)
        {
            true => all.rows.min(rows * self.shards()),
            false => all.rows,
        };
        let merged = Estimate {
            rows: partials,
            ..all.in_place().costing(SPREAD_ROW_COST)
        }
        .gathered();
        let shuffled = Estimate::shuffled(&[all], rows);
        if grouping.keys.is_empty()
            || merged.cost <= shuffled.cost
            || !self.may_shuffle(all.rows * self.packed_bytes(input.layout.clone()))
        {
            return Some(self.close(
                open,
                placed.output(),
                layout.to_vec(),
                Estimate { rows, ..merged },
            ));
        }
        let mut grouping = grouping.clone();
        let keys = std::mem::take(&mut grouping.keys);
        let input =
            self.precompute_filters(input.clone(), grouping.aggregates.iter_mut().collect());
        let input = self.precompute(input, grouping.exprs_mut().filter(|it| !it.is_pure()));
        let input = self.keyed(
            &input,
            keys.iter(),
            &columns_of(grouping.exprs_mut().map(|it| &*it)),
        );
        grouping
            .exprs_mut()
            .for_each(|it| *it = place(it, &input.layout));
        grouping.keys.extend((0..keys.len()).map(Expr::Column));
        let built = self.shuffle(
            &input,
            (keys.len(), parts_for(all.rows)),
            Some(grouping.output()),
            layout.to_vec(),
        );
        Some(self.estimated(built, shuffled))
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
            output: grouping.output(),
            ..Selection::clone(&read.selection)
        });
        Some(read)
    }

    pub(super) fn distinct(&mut self, input: &Rc<Tree>, on: &[Id], demand: Demand) -> Built {
        let whole = self.distinct_in_any_order(input, on, demand.clone());
        // Rows that agree in all that is read of them may be chosen among in any order.
        let is_of_keys = demand.columns_read().iter().all(|id| on.contains(id));
        if demand.order.is_empty() || !is_of_keys || !self.may_stop_early(&whole, &demand.need) {
            return whole;
        }
        let below = Demand {
            columns: on.iter().copied().collect(),
            need: demand.need.loosened(),
            ..demand.clone()
        };
        let sorted = self.build(input, below);
        cheapest([whole, self.deduplicate(sorted, on)], &demand.need)
    }

    fn distinct_in_any_order(&mut self, input: &Rc<Tree>, on: &[Id], demand: Demand) -> Built {
        let is_key = |id| on.contains(&id);
        let (mut below, rest) =
            demand.split_conditions(|it| reads_only(it, &is_key).then(|| it.clone()));
        below.columns.extend(on);
        if rest.order.is_empty() {
            below.need = rest.need.loosened();
        }
        let may_group = below.need == Need::All && below.columns.iter().all(|&id| is_key(id));
        if let Some(built) = self.firsts_in_parallel(input, on, &below) {
            return self.meet(built, rest);
        }
        let grouping = Grouping {
            input: input.clone(),
            keys: on.iter().copied().map(Expr::Column).collect(),
            aggregates: Vec::new(),
            first: 0,
            is_a_step: false,
        };
        let input = self.build(input, below);
        if may_group
            && !on.is_empty()
            && let Some(built) = self.group_in_parallel(&input, &grouping, on)
        {
            return self.meet(built, rest);
        }
        let estimate = Estimate {
            rows: self.groups_among(input.estimate, &grouping.keys),
            ..input.estimate
        };
        let read = (may_group && !on.is_empty()).then(|| self.group_on_shards(&input, grouping));
        let built = match read.flatten() {
            Some(read) => self.built(read, on.to_vec(), estimate.gathered()),
            None => self.deduplicate(input, on),
        };
        self.meet(built, rest)
    }

    /// For DISTINCT ON of many rows: each thread sorts a part, and only the first row for each key is sorted here.
    fn firsts_in_parallel(&mut self, input: &Tree, on: &[Id], demand: &Demand) -> Option<Built> {
        let (Tree::Sort { input, order }, true) = (
            input,
            self.may_spread && demand.need == Need::All && self.effort <= MAX_EFFORT,
        ) else {
            return None;
        };
        let columns = &demand.columns | &columns_of(order.iter().map(|it| &it.by));
        let all = self.build(
            input,
            Demand {
                columns: columns.clone(),
                ..demand.clone()
            },
        );
        let keys = Vec::from_iter(on.iter().copied().map(Expr::Column));
        let estimate = Estimate::shuffled(&[all.estimate], self.groups_among(all.estimate, &keys));
        // A part is sorted in memory, where its rows take several times as much.
        let bytes = 4.0 * all.estimate.rows * self.packed_bytes(columns.clone());
        if all.estimate.place == Place::Here
            || estimate.gathered().cost >= all.estimate.gathered().cost
            || !self.may_shuffle(bytes)
        {
            return None;
        }
        let all = self.keyed(&all, keys.iter(), &columns);
        let sorted = Output::Rows {
            columns: (0..all.layout.len()).map(Expr::Column).collect(),
            order: sort_keys(order, &all.layout),
            limit: None,
        };
        let firsts = self.shuffle(
            &all,
            (keys.len(), parts_for(all.estimate.rows)),
            Some(sorted),
            all.layout.clone(),
        );
        Some(self.sort(self.estimated(firsts, estimate), order, &Need::All))
    }

    pub(super) fn deduplicate(&mut self, input: Built, on: &[Id]) -> Built {
        let rows = self.groups_among(
            input.estimate,
            &Vec::from_iter(on.iter().copied().map(Expr::Column)),
        );
        let distinct = Distinct {
            input: input.node,
            on: on.iter().map(|&id| place_of(id, &input.layout)).collect(),
        };
        self.built(
            distinct,
            input.layout,
            Estimate {
                rows,
                ..input.estimate.costing(1.0)
            },
        )
    }

    /// Adds a column for whatever is not pure in `calls`, but for what must be evaluated only when it is needed.
    fn precompute_for_window(&mut self, input: Built, calls: &mut [WindowCall]) -> Built {
        let is_volatile = Vec::from_iter(
            calls
                .iter()
                .map(|call| call.arguments().any(|it| self.is_volatile(it))),
        );
        let aggregates = calls
            .iter_mut()
            .zip(&is_volatile)
            .filter_map(|(call, is_volatile)| match &mut call.function {
                WindowFunction::Aggregate(aggregate) if !is_volatile => Some(aggregate),
                _ => None,
            });
        let input = self.precompute_filters(input, aggregates.collect());
        let mut early = Vec::new();
        for (call, is_volatile) in calls.iter_mut().zip(is_volatile) {
            let arguments = call.arguments().count();
            // A distance is needed just once for each row, and says which rows must be kept.
            let has_distance = !matches!(call.function, WindowFunction::Aggregate(_));
            let is_late =
                |place: usize| is_volatile && place < arguments && !(has_distance && place == 1);
            let exprs = call.exprs_mut().into_iter().enumerate();
            early.extend(
                exprs
                    .filter(|(place, it)| !it.is_pure() && !is_late(*place))
                    .map(|it| it.1),
            );
        }
        self.precompute(input, early)
    }

    pub(super) fn window(&mut self, window: &tree::Window, demand: Demand) -> Built {
        let is_key = |id| window.partition.contains(&id);
        let (mut below, rest) =
            demand.split_conditions(|it| reads_only(it, &is_key).then(|| it.clone()));
        let (added, mut calls) = (
            window.first..window.first + window.calls.len(),
            window.calls.clone(),
        );
        below.order = window.input_order();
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
        let input = self.precompute_for_window(input, &mut calls);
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
