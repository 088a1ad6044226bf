//! Gives one answer to a query that a statement runs many times, even if its rows tie.
//!
//! ```text
//! DELETE FROM receipts r WHERE id <> (SELECT id FROM receipts WHERE ref = r.ref ORDER BY at LIMIT 1)
//! ```
//!
//! The subquery runs for both copies of a receipt. If they tie in `at`, SQL lets it choose either.
//! PostgreSQL reads them in the same order each time, and so one survives. Here they come in the
//! order in which shards answer, so each run might choose the other, and both would be deleted.
//!
//! So wherever a query [may run again](Repetition), each order that it chooses by is extended until
//! no two rows tie, here to `ORDER BY at, id`. That takes no memory, however many runs there are.
//! The extra keys are chosen in [`tie_breakers`](super::tie_breakers).

use std::rc::Rc;

use types::{AggregateFunction, Duplicates, Expr};

use super::{Grouping, Member, Ordered, Region, Shaped, Tree};
use crate::expr::{columns_of, equal_sides};
use crate::{CommonBody, Planner};

/// Why a part of a statement may be run more than once. Each fixes all that the one before it does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Repetition {
    /// It is not, so its ties may fall either way.
    Never,
    /// Its text may run elsewhere in the statement, as that of a view or of a routine may. Each
    /// `ORDER BY` is extended.
    Elsewhere,
    /// It is a side of a join, which may look up the partners of each row in it. The orders of windows
    /// and aggregates are extended too. A side with a `LIMIT` is not looked up, and so counts as `Elsewhere`.
    Lookups,
    /// The statement [makes some choice twice](binder::algebra::Nested::repeats_a_choice). Nothing below
    /// a `LIMIT` is left out, and each of the limits that repeat one another is given an order.
    Copied,
    /// It reads values from an outer row. A `LIMIT` with no `ORDER BY` is given one too.
    Correlated,
}

impl Repetition {
    /// That of a subquery or a common table which reads outer values from these slots.
    pub fn given(slots: &[usize]) -> Self {
        match slots {
            [] => Self::Elsewhere,
            _ => Self::Correlated,
        }
    }
}

impl Planner {
    pub(crate) fn with_ties_broken(&self, mut shaped: Shaped, repetition: Repetition) -> Shaped {
        self.break_ties(&mut shaped.tree, repetition.max(self.least_repetition));
        shaped
    }

    /// For a routine that takes only the first row of `shaped`.
    pub(crate) fn with_first_row_fixed(&self, shaped: Shaped) -> Shaped {
        let mut shaped = self.with_ties_broken(shaped, Repetition::Elsewhere);
        if self.may_be_given_an_order(&shaped.tree) {
            self.fix_order(&mut shaped.tree, &[]);
        }
        shaped
    }

    /// Whether a routine's query that states no order is sorted before its first rows are taken.
    fn may_be_given_an_order(&self, tree: &Tree) -> bool {
        tree.starts_at_a_table() && !self.may_be_too_long_to_sort(tree)
    }

    /// Whether the first rows of `tree` may come at once though its last never do, as with a recursion or a product.
    fn may_be_too_long_to_sort(&self, tree: &Tree) -> bool {
        base::effort::progress(size_of::<Tree>());
        match tree {
            Tree::Grouping(_) | Tree::Sort { .. } => false,
            Tree::Recursive { .. } => true,
            Tree::Common { index, .. } => {
                let table = self.plan_context.common_tables.get(*index);
                matches!(table.map(|it| &it.body), Some(CommonBody::Query(it)) if self.plan_context.recurses(it))
            }
            Tree::Region(region) if is_a_product(region) => true,
            _ => (tree.inputs().iter()).any(|it| self.may_be_too_long_to_sort(it)),
        }
    }

    fn break_ties(&self, tree: &mut Rc<Tree>, repetition: Repetition) {
        let tree = Rc::make_mut(tree);
        self.break_ties_in_inputs(tree, repetition);
        match tree {
            Tree::Sort { input, order } if repetition >= Repetition::Elsewhere => {
                self.extend_order(order, input, &[]);
            }
            Tree::Window(window) if repetition >= Repetition::Lookups => {
                let mut order = window.input_order();
                let stated = order.len();
                self.extend_order(&mut order, &mut window.input, &[]);
                window.tie_breakers.extend(order.drain(stated..));
            }
            Tree::Grouping(grouping) if repetition >= Repetition::Lookups => {
                self.order_aggregates(grouping);
            }
            Tree::Limit(limit)
                if (repetition == Repetition::Correlated
                    || repetition == Repetition::Copied && limit.is_repeated
                    || self.orders_all_limits && self.may_be_given_an_order(&limit.input))
                    && limit.shows_rows
                    && limit.may_drop_rows() =>
            {
                self.fix_order(&mut limit.input, &[]);
            }
            _ => {}
        }
    }

    fn break_ties_in_inputs(&self, tree: &mut Tree, repetition: Repetition) {
        let below = match tree {
            Tree::Region(region) if region.members.len() > 1 => {
                for member in &mut region.members {
                    let own = match member.bindings.is_empty() {
                        true => Repetition::Lookups,
                        false => Repetition::Correlated,
                    };
                    self.break_ties(&mut member.shaped.tree, own.max(repetition));
                }
                return;
            }
            Tree::Limit(it) if repetition == Repetition::Lookups && it.may_drop_rows() => {
                Repetition::Elsewhere
            }
            // Which rows it gives depends on other transactions too.
            Tree::Lock(_) => self.least_repetition,
            Tree::Recursive {
                sides: [seed, step],
                ..
            } => {
                self.break_ties(&mut seed.tree, repetition);
                return self.break_ties(&mut step.tree, Repetition::Correlated);
            }
            _ => repetition,
        };
        for input in tree.inputs_mut() {
            self.break_ties(input, below);
        }
    }

    /// Has each aggregate that shows the order of its rows sort them, until none tie.
    fn order_aggregates(
        &self,
        Grouping {
            input, aggregates, ..
        }: &mut Grouping,
    ) {
        // An order that comes from an array or from VALUES has no key to sort by, and is worth keeping.
        let may_reorder = input.starts_at_a_table();
        for aggregate in aggregates {
            let is_collected = matches!(aggregate.function, AggregateFunction::Collect(..));
            let shows_order = !aggregate.order.is_empty() || (is_collected && may_reorder);
            // DISTINCT sorts by the values themselves.
            if !shows_order || aggregate.duplicates == Duplicates::Drop {
                continue;
            }
            for key in self.tie_breakers(input, &[], &[]) {
                aggregate.order.push(key.at(aggregate.arguments.len()));
                aggregate.arguments.push(key.by);
            }
        }
    }

    /// Makes the rows of a tree come in the same order on each run. Its ties must have been broken.
    /// The sort goes as low as it can, so that nothing is computed for rows that are not read.
    pub(crate) fn fix_order(&self, tree: &mut Rc<Tree>, conditions: &[Expr]) {
        match Rc::make_mut(tree) {
            Tree::Compute { input, .. } => self.fix_order(input, conditions),
            Tree::ProjectSet(set) => self.fix_order(&mut set.input, conditions),
            Tree::Region(region) if region.members.len() == 1 => {
                let conditions = [conditions, &region.conditions].concat();
                self.fix_order(&mut region.members[0].shaped.tree, &conditions);
            }
            Tree::Distinct { input, .. } if matches!(**input, Tree::Sort { .. }) => {}
            Tree::Limit(limit) => self.fix_order(&mut limit.input, &[]),
            Tree::Sort { .. } | Tree::Window(_) => {}
            _ => self.sort_without_ties(tree, Vec::new(), conditions),
        }
    }

    /// Puts a sort over `tree`, by `order` and then by whatever tells its rows apart.
    pub(super) fn sort_without_ties(
        &self,
        tree: &mut Rc<Tree>,
        mut order: Vec<Ordered>,
        conditions: &[Expr],
    ) {
        self.extend_order(&mut order, tree, conditions);
        if !order.is_empty() {
            let input = tree.clone();
            *tree = Rc::new(Tree::Sort { input, order });
        }
    }

    /// Adds keys to `order` until no two rows of `input` tie in it.
    pub(super) fn extend_order(
        &self,
        order: &mut Vec<Ordered>,
        input: &mut Rc<Tree>,
        conditions: &[Expr],
    ) {
        for key in self.tie_breakers(input, order, conditions) {
            if order.iter().all(|it| it.by != key.by) {
                order.push(key);
            }
        }
    }
}

/// Whether it joins two or more tables that no equality narrows.
fn is_a_product(region: &Region) -> bool {
    let conditions = (region.members.iter().flat_map(|it| &it.on)).chain(&region.conditions);
    let equated = columns_of(conditions.filter_map(equal_sides).flatten());
    let is_free = |member: &&Member| {
        member.kind.gives_pairs()
            && member.bindings.is_empty()
            && member.shaped.tree.only_scan().is_some()
            && !member.shaped.columns.iter().any(|id| equated.contains(id))
    };
    region.members.iter().filter(is_free).count() > 1
}
