//! Groups that are made in two steps: of many rows first, and then of those groups.
//!
//! - `count(DISTINCT x)` first groups by `x` too, so that no one group must hold every value.
//!   With no `GROUP BY`, several such aggregates are each made by themselves.
//! - If only one member of a join is aggregated, it is grouped before the join (Yan and Larson's eager aggregation).
//!   `ROLLUP` is such a join.
//! - Each side of a `UNION ALL` is grouped by itself.

use std::rc::Rc;

use types::{Aggregate, AggregateFunction, Duplicates, Expr, Operation};

use crate::expr::{Id, is_null_if, never_fails, or_else, reads_only, rejects_nulls, renumber};
use crate::tree::{Grouping, Member, Region, Shaped, Tree};
use crate::{JoinKind, Planner};

/// Of one table, for its DISTINCT aggregates.
const MAX_READINGS: usize = 8;

/// The first step, as it is being put together.
#[derive(Default)]
struct FirstStep {
    keys: Vec<(Id, Expr)>,
    aggregates: Vec<(Id, Aggregate)>,
}

impl Planner {
    /// Other trees with the same rows and columns as `grouping`.
    pub(super) fn in_two_steps(&mut self, grouping: &Grouping) -> Vec<Tree> {
        let is_plain = |it: &mut Expr| {
            !self.is_volatile(it) && !it.contains(&|it| matches!(it, Operation::Subquery(_)))
        };
        if !self.may_spread || grouping.is_a_step || !grouping.clone().exprs_mut().all(is_plain) {
            return Vec::new();
        }
        (self
            .by_distinct_values(grouping)
            .into_iter()
            .chain(self.each_by_itself(grouping))
            .chain(self.before_joining(grouping))
            .chain(self.in_each_side(grouping)))
        .collect()
    }

    fn by_distinct_values(&mut self, grouping: &Grouping) -> Option<Tree> {
        use AggregateFunction::{Average, Count, SumAsBigInt, SumAsNumeric};
        let model = grouping
            .aggregates
            .iter()
            .find(|it| it.duplicates == Duplicates::Drop)?;
        let [value] = &model.arguments[..] else {
            return None;
        };
        let mut step = FirstStep::default();
        let keys = grouping
            .keys
            .iter()
            .map(|it| self.key_of(&mut step, it))
            .collect();
        let arguments = vec![self.key_of(&mut step, value)];
        let second = |it: &Aggregate| match (it.duplicates, it.function) {
            (Duplicates::Keep, _) => self.split(&mut step, it, false),
            (_, Count | SumAsBigInt | SumAsNumeric | Average)
                if it.arguments == model.arguments && it.filter.is_none() =>
            {
                Some(Aggregate {
                    arguments: arguments.clone(),
                    duplicates: Duplicates::Keep,
                    ..it.clone()
                })
            }
            _ => None,
        };
        let aggregates = grouping
            .aggregates
            .iter()
            .map(second)
            .collect::<Option<_>>()?;
        let input = self.first_step(step, grouping.input.clone()).tree;
        Some(self.second_step(grouping, input, keys, aggregates))
    }

    /// Reads a table once for each DISTINCT aggregate, and once for all others, and joins the single rows.
    fn each_by_itself(&mut self, grouping: &Grouping) -> Option<Tree> {
        let is_repeatable = match &*grouping.input {
            Tree::Region(it) => {
                matches!(&it.members[..], [only] if matches!(*only.shaped.tree, Tree::Scan(_)))
                    && !it.conditions.iter().any(|it| self.is_volatile(it))
            }
            other => matches!(other, Tree::Scan(_)),
        };
        let (distinct, plain): (Vec<_>, Vec<_>) = ((grouping.first..)
            .zip(grouping.aggregates.clone()))
        .partition(|(_, it)| it.duplicates == Duplicates::Drop);
        (is_repeatable && grouping.keys.is_empty() && (2..=MAX_READINGS).contains(&distinct.len()))
            .then_some(())?;
        let (mut members, mut added) = (Vec::new(), Vec::new());
        for some in
            (distinct.into_iter().map(|it| vec![it]).chain([plain])).filter(|it| !it.is_empty())
        {
            let (ids, aggregates): (Vec<_>, _) = some.into_iter().unzip();
            let own = self
                .new_grouping(grouping.input.clone(), Vec::new(), aggregates)
                .shaped();
            added.extend(
                ids.into_iter()
                    .zip(own.columns.iter().copied().map(Expr::Column)),
            );
            members.push(Member::inner(own));
        }
        let input = Tree::Region(Region {
            members,
            conditions: Vec::new(),
        })
        .into();
        Some(Tree::Compute { input, added })
    }

    fn in_each_side(&mut self, grouping: &Grouping) -> Option<Tree> {
        let Tree::Append { sides, first } = &*grouping.input else {
            return None;
        };
        let mut step = FirstStep::default();
        let keys = grouping
            .keys
            .iter()
            .map(|it| self.key_of(&mut step, it))
            .collect();
        let aggregates = grouping
            .aggregates
            .iter()
            .map(|it| self.split(&mut step, it, false))
            .collect::<Option<_>>()?;
        let grouped = |side: &Shaped| {
            let own = |expr: &Expr| renumber(expr, |id| side.columns[id - first]);
            let mut aggregates = Vec::from_iter(step.aggregates.iter().map(|it| it.1.clone()));
            let exprs = aggregates
                .iter_mut()
                .flat_map(|it| it.arguments.iter_mut().chain(&mut it.filter));
            exprs.for_each(|it| *it = own(it));
            let keys = step.keys.iter().map(|it| own(&it.1)).collect();
            Grouping {
                is_a_step: true,
                ..self.new_grouping(side.tree.clone(), keys, aggregates)
            }
            .shaped()
        };
        let sides = Vec::from_iter(sides.iter().map(grouped));
        let ids = step
            .keys
            .iter()
            .map(|it| it.0)
            .chain(step.aggregates.iter().map(|it| it.0));
        for ((id, _), model) in step.keys.iter().zip(&sides.first()?.columns) {
            self.facts.define_column(*id, &Expr::Column(*model));
        }
        let (first, _) = self.new_columns(ids.clone().count());
        let partials = Tree::Compute {
            added: ids.zip((first..).map(Expr::Column)).collect(),
            input: Tree::Append { sides, first }.into(),
        };
        Some(self.second_step(grouping, partials.into(), keys, aggregates))
    }

    fn before_joining(&mut self, grouping: &Grouping) -> Option<Tree> {
        let Tree::Region(region) = &*grouping.input else {
            return None;
        };
        let place = self.aggregated_member(grouping, region)?;
        let (Member { shaped, kind, .. }, mut joined) = (&region.members[place], region.clone());
        let (is_its, may_be_absent) = (|id| shaped.columns.contains(&id), *kind == JoinKind::Left);
        let own = if may_be_absent {
            &mut joined.members[place].on
        } else {
            &mut joined.conditions
        };
        let conditions = own.extract_if(.., |it| reads_only(it, &is_its)).collect();
        let (mut step, mut keys) = (FirstStep::default(), grouping.keys.clone());
        for expr in joined
            .members
            .iter_mut()
            .flat_map(|it| &mut it.on)
            .chain(&mut joined.conditions)
            .chain(&mut keys)
        {
            self.read_keys(&mut step, expr, &is_its)?;
        }
        // With no keys there would be a group even of no rows.
        if step.keys.is_empty()
            || may_be_absent && !step.keys.iter().all(|it| is_null_if(&it.1, &is_its))
        {
            return None;
        }
        let second = |it: &Aggregate| {
            let skips_nulls = it.arguments.iter().any(|it| is_null_if(it, &is_its))
                || it.filter.iter().any(|it| rejects_nulls(it, &is_its));
            self.split(&mut step, it, may_be_absent && !skips_nulls)
        };
        let aggregates = grouping
            .aggregates
            .iter()
            .map(second)
            .collect::<Option<_>>()?;
        let rows = Region {
            members: vec![Member::inner(shaped.clone())],
            conditions,
        };
        joined.members[place].shaped = self.first_step(step, Tree::Region(rows).into());
        Some(self.second_step(grouping, Tree::Region(joined).into(), keys, aggregates))
    }

    /// The one member whose columns are aggregated, if it could be grouped first.
    fn aggregated_member(&self, grouping: &Grouping, region: &Region) -> Option<usize> {
        let read = Vec::from_iter(
            grouping
                .aggregates
                .iter()
                .flat_map(|it| it.arguments.iter().chain(&it.filter)),
        );
        let has_all = |it: &Member| {
            read.iter().all(|expr| {
                never_fails(expr) && reads_only(expr, &|id| it.shaped.columns.contains(&id))
            })
        };
        let place = region
            .members
            .iter()
            .rposition(|it| it.kind.gives_pairs() && has_all(it))?;
        let mut conditions = region
            .members
            .iter()
            .flat_map(|it| &it.on)
            .chain(&region.conditions);
        if region.members.len() < 2
            || region.members.iter().any(|it| !it.bindings.is_empty())
            || conditions.any(|it| self.is_volatile(it))
        {
            return None;
        }
        Some(place)
    }

    /// Has `expr` read keys of the first step in place of a member's columns. It fails if `expr` might tell
    /// apart two values that are grouped as equal, such as 1.0 and 1.00.
    fn read_keys(
        &mut self,
        step: &mut FirstStep,
        expr: &mut Expr,
        is_its: &impl Fn(Id) -> bool,
    ) -> Option<()> {
        use Operation::{And, Case, Compare, IsNull, Not, Or};
        if reads_only(expr, &|id| !is_its(id)) {
            return Some(());
        } else if reads_only(expr, is_its) && never_fails(expr) {
            *expr = self.key_of(step, expr);
            return Some(());
        }
        let Expr::Apply(And | Or | Not | IsNull | Compare(_) | Case, operands) = expr else {
            return None;
        };
        operands
            .iter_mut()
            .try_for_each(|it| self.read_keys(step, it, is_its))
    }

    fn key_of(&mut self, step: &mut FirstStep, key: &Expr) -> Expr {
        let known = step.keys.iter().find(|it| it.1 == *key).map(|it| it.0);
        Expr::Column(known.unwrap_or_else(|| {
            let id = self.new_column();
            self.facts.define_column(id, key);
            step.keys.push((id, key.clone()));
            id
        }))
    }

    /// Adds `whole` to the first step, and returns what combines its results. With `counts_absent`, it
    /// would have counted the row of nulls that an outer join adds.
    fn split(
        &mut self,
        step: &mut FirstStep,
        whole: &Aggregate,
        counts_absent: bool,
    ) -> Option<Aggregate> {
        use AggregateFunction::{Count, Fold, Max, Min, SumAsBigInt, SumAsNumeric};
        let function = match whole.function {
            _ if whole.duplicates == Duplicates::Drop || !whole.order.is_empty() => return None,
            _ if counts_absent && !(whole.arguments.is_empty() && whole.filter.is_none()) => {
                return None;
            }
            Count => SumAsBigInt,
            same @ (SumAsBigInt | SumAsNumeric | Min | Max | Fold(_)) => same,
            _ => return None,
        };
        let id = self.new_column();
        step.aggregates.push((id, whole.clone()));
        let argument = if counts_absent {
            or_else(id, 1)
        } else {
            Expr::Column(id)
        };
        Some(Aggregate {
            function,
            arguments: vec![argument],
            filter: None,
            ..whole.clone()
        })
    }

    fn first_step(&mut self, step: FirstStep, input: Rc<Tree>) -> Shaped {
        let (mut columns, keys): (Vec<_>, Vec<_>) = step.keys.into_iter().unzip();
        columns.extend(step.aggregates.iter().map(|it| it.0));
        let aggregates = step.aggregates.into_iter().map(|it| it.1).collect();
        let (input, first) = self.step(input, keys, aggregates);
        let added = columns
            .iter()
            .copied()
            .zip((first..).map(Expr::Column))
            .collect();
        Shaped::new(Tree::Compute { input, added }, columns)
    }

    fn second_step(
        &mut self,
        whole: &Grouping,
        input: Rc<Tree>,
        keys: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    ) -> Tree {
        let (input, first) = self.step(input, keys, aggregates);
        let are_counts = (whole.keys.iter().map(|_| false)).chain(
            whole
                .aggregates
                .iter()
                .map(|it| it.function == AggregateFunction::Count),
        );
        let value = |(id, is_count)| {
            if is_count {
                or_else(id, 0)
            } else {
                Expr::Column(id)
            }
        };
        let added = (whole.first..)
            .zip((first..).zip(are_counts).map(value))
            .collect();
        Tree::Compute { input, added }
    }

    /// With its first column.
    fn step(
        &mut self,
        input: Rc<Tree>,
        keys: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    ) -> (Rc<Tree>, Id) {
        let grouping = Grouping {
            is_a_step: true,
            ..self.new_grouping(input, keys, aggregates)
        };
        let first = grouping.first;
        (Tree::Grouping(grouping).into(), first)
    }
}
