//! Chooses the nodes for a [`Tree`], from the top down.
//!
//! Whoever reads a tree says what it [demands](Demand): which columns, of which rows, in what order,
//! and how many. Each operator hands on as much of that as it can, and sees to the rest itself. So
//! conditions, orders and limits all sink to the scans, where keys and shards can act on them.

mod band;
mod estimate;
mod graph;
mod group;
mod index;
mod inverted;
mod join;
mod leading;
mod lock;
mod optional;
mod order;
mod partitions;
mod probe;
mod reading;
mod regroup;
mod rows;
mod scan;
mod sets;
mod shape;
mod spread;
mod step;
mod weigh;

use types::Expr;

pub use estimate::{Estimate, FEW_ROWS, guessed_share};

use crate::expr::{Id, Ids, columns_of, suits_any_row};
use crate::hidden_calls::{calls_in, may_call_volatile};
use crate::tree::{Ordered, Shaped, Tree};
use crate::{Forecast, JoinKind, Node, Operator, Planner};

#[derive(Clone, Default, PartialEq)]
pub struct Demand {
    /// The answer may have others too.
    pub columns: Ids,
    /// None is volatile.
    pub conditions: Vec<Expr>,
    pub order: Vec<Ordered>,
    pub need: Need,
}

/// How many of the rows that meet a demand will be read.
#[derive(Clone, Default, PartialEq)]
pub enum Need {
    #[default]
    All,
    /// Probably about this many.
    Few(f64),
    /// Certainly no more than this, which is pure and reads no columns. It is probably about that.
    AtMost(Expr, f64),
}

#[derive(Clone)]
pub struct Built {
    pub node: Node,
    /// The columns of its rows.
    pub layout: Vec<Id>,
    pub estimate: Estimate,
}

impl Need {
    pub fn one() -> Self {
        Self::AtMost(Expr::Constant(1.into()), 1.0)
    }

    /// What is needed of an input, some of whose rows will be dropped.
    fn loosened(&self) -> Self {
        match self {
            Self::All => Self::All,
            Self::Few(rows) | Self::AtMost(_, rows) => Self::Few(*rows),
        }
    }
}

impl Demand {
    fn of_columns(columns: Ids) -> Self {
        Self {
            columns,
            ..Self::default()
        }
    }

    /// All the columns that it takes to meet it.
    fn columns_read(&self) -> Ids {
        let order = self.order.iter().map(|it| &it.by);
        &columns_of(self.conditions.iter().chain(order)) | &self.columns
    }

    /// Splits it in two, given how an expression is said in the terms of an input, if it can be.
    /// The first is what to ask of that input, and the second what will then be left to do.
    fn split(mut self, below: impl Fn(&Expr) -> Option<Expr>) -> (Self, Self) {
        let mut conditions = Vec::new();
        (self.conditions).retain(|it| below(it).map(|it| conditions.push(it)).is_none());
        let order = self.order.iter().map(|it| Some(it.with(below(&it.by)?)));
        let (order, need) = match order.collect::<Option<Vec<_>>>() {
            Some(order) if self.conditions.is_empty() => (order, self.need.clone()),
            Some(order) => (order, self.need.loosened()),
            None => (Vec::new(), Need::All),
        };
        self.order.drain(..order.len());
        let input = Self {
            columns: self.columns_read(),
            conditions,
            order,
            need,
        };
        (input, self)
    }

    /// The same, for an operator that must see all of its input, and keeps no order of it.
    fn split_conditions(self, below: impl Fn(&Expr) -> Option<Expr>) -> (Self, Self) {
        let order = self.order.clone();
        let (input, rest) = self.split(below);
        let rest = Self { order, ..rest };
        let input = Self {
            conditions: input.conditions,
            ..Self::of_columns(rest.columns_read())
        };
        (input, rest)
    }

    /// For rows that are known to come in `order`.
    fn given_order(mut self, order: &[Ordered]) -> Self {
        if order.starts_with(&self.order) {
            self.order.clear();
        }
        self
    }
}

/// What choosing one node of a plan costs, in the units of [`base::effort`].
const EFFORT_FOR_A_NODE: usize = 4096;

impl Planner {
    pub(crate) fn build(&mut self, tree: &Tree, demand: Demand) -> Built {
        if demand.order.iter().all(|it| suits_any_row(&it.by)) {
            return self.choose(tree, demand);
        }
        let built = self.choose(tree, demand.clone());
        if !drops_sorted_rows(&built.node) {
            return built;
        }
        // A key that may fail is worked out only for the rows that are kept.
        let unordered = Demand {
            conditions: demand.conditions.clone(),
            ..Demand::of_columns(
                &demand.columns | &columns_of(demand.order.iter().map(|it| &it.by)),
            )
        };
        let built = self.choose(tree, unordered);
        self.sort(built, &demand.order, &demand.need)
    }

    fn choose(&mut self, tree: &Tree, demand: Demand) -> Built {
        self.effort += 1;
        base::effort::progress(EFFORT_FOR_A_NODE);
        match tree {
            Tree::Scan(scan) => self.scan_or_probe(scan, demand),
            Tree::System { relation, first } => self.system(*relation, *first, demand),
            Tree::Values { rows, first } => self.values(rows, *first, demand),
            Tree::Common {
                index,
                arguments,
                first,
            } => self.common(*index, arguments, *first, demand),
            Tree::Working { slot, columns } => self.working(*slot, columns, demand),
            Tree::Compute { input, added } => self.compute(input, added, demand),
            Tree::ProjectSet(set) => self.project_set(set, demand),
            Tree::Region(region) => self.region(region, demand),
            Tree::FullJoin { sides, conditions } => self.full_join(sides, conditions, demand),
            Tree::Grouping(grouping) => self.grouping(grouping, demand),
            Tree::Window(window) => self.window(window, demand),
            Tree::Distinct { input, on } => self.distinct(input, on, demand),
            Tree::Sort { input, order } => self.ordered(input, order, demand),
            Tree::Limit(limit) => self.limit(limit, demand),
            Tree::Append { sides, first } => self.append(sides, *first, demand),
            Tree::Tally {
                operator,
                duplicates,
                sides,
            } => self.tally(*operator, *duplicates, sides, demand),
            Tree::Recursive {
                slot,
                duplicates,
                sides,
                columns,
            } => self.recursive((*slot, *duplicates), sides, columns, demand),
            Tree::Lock(lock) => self.lock(lock, demand),
        }
    }

    /// All the rows of a tree, with exactly its columns.
    pub(crate) fn whole(&mut self, shaped: &Shaped) -> Built {
        self.arranged(shaped, Need::All)
    }

    /// As [`whole`](Self::whole), for a reader that will probably take only the first row.
    pub(crate) fn first_rows(&mut self, shaped: &Shaped) -> Built {
        self.arranged(shaped, Need::Few(1.0))
    }

    fn arranged(&mut self, shaped: &Shaped, need: Need) -> Built {
        let demand = Demand {
            need,
            ..Demand::of_columns(shaped.columns.iter().copied().collect())
        };
        let built = self.build(&shaped.tree, demand);
        self.arrange(built, &shaped.columns)
    }

    /// As [`whole`](Self::whole), for a reader that will drop duplicates. Many are dropped sooner, if that is cheaper.
    pub(crate) fn whole_with_fewer_repeats(&mut self, shaped: &Shaped) -> Built {
        self.facts.note_choice();
        let all = self.whole(shaped);
        if all.estimate.place == spread::Place::Here {
            return all;
        }
        let (input, on) = (shaped.tree.clone(), shaped.columns.clone());
        let distinct = self.whole(&Shaped::new(
            Tree::Distinct {
                input,
                on: on.clone(),
            },
            on,
        ));
        match distinct.estimate.gathered().cost < all.estimate.gathered().cost {
            true => distinct,
            false => all,
        }
    }

    /// Filters and sorts, at the coordinator, whatever of a demand is left.
    fn meet(&mut self, built: Built, demand: Demand) -> Built {
        let built = self.filter(built, &demand.conditions);
        self.sort(built, &demand.order, &demand.need)
    }

    fn built(&self, operator: impl Into<Operator>, layout: Vec<Id>, estimate: Estimate) -> Built {
        let operator = operator.into();
        let locks = match &operator {
            Operator::Lock(_) => true,
            Operator::Read(read) => read.lock.is_some(),
            Operator::CommonRows(rows) => self.has_effects(rows.index),
            _ => false,
        };
        let has_effects = locks
            || operator.inputs().iter().any(|input| input.has_effects)
            || operator.exprs().iter().any(|expr| self.is_volatile(expr))
            || self.has_timed_work(&operator)
            || self.plan_context.reentry.is_between_rows
                && (calls_in(operator.exprs()).into_iter())
                    .any(|it| may_call_volatile(it, self.catalog()));
        let built = Built {
            node: Node {
                operator,
                has_effects,
                forecast: None,
            },
            layout,
            estimate,
        };
        self.estimated(built, estimate)
    }

    /// Whether the operator evaluates, for each of its rows, something that [is timed](Self::is_timed).
    fn has_timed_work(&self, operator: &Operator) -> bool {
        let has_own = |it: &Operator| it.exprs().into_iter().any(|expr| self.is_timed(expr));
        match operator {
            _ if !self.plan_context.timing.applies() => false,
            // These evaluate their expressions once, as they start.
            Operator::Read(_) | Operator::Fetch(_) | Operator::Choice(_) => false,
            Operator::Inverted(_) | Operator::System(_) | Operator::Limit(_) => false,
            // Each lookup starts one of those.
            Operator::LookupJoin(join) => {
                let mut unseen = vec![&join.right];
                while let Some(node) = unseen.pop() {
                    if has_own(&node.operator) {
                        return true;
                    }
                    unseen.extend(node.operator.inputs());
                }
                has_own(operator)
            }
            _ => has_own(operator),
        }
    }

    fn estimated(&self, mut built: Built, mut estimate: Estimate) -> Built {
        estimate.place = self.place_of(&built.node);
        built.node.forecast = self.facts.are_known().then_some(Forecast {
            rows: estimate.rows as f32,
            startup: estimate.startup as f32,
            cost: estimate.cost as f32,
        });
        Built { estimate, ..built }
    }

    fn has_effects(&self, common_table: usize) -> bool {
        let body = self
            .plan_context
            .common_tables
            .get(common_table)
            .map(|it| &it.body);
        !matches!(body, Some(crate::CommonBody::Query(node)) if !node.has_effects)
    }
}

/// Whether its rows come from a sort, and some of that one's may be dropped on the way.
fn drops_sorted_rows(mut node: &Node) -> bool {
    let mut may_drop = false;
    while let Some(&input) = node.operator.inputs().first() {
        may_drop |= match &node.operator {
            Operator::Sort(_) => return may_drop,
            Operator::Filter(_) | Operator::ProjectSet(_) => true,
            Operator::Fetch(it) => it.selection.filter.is_some(),
            Operator::HashJoin(it) => it.pairing.kind != JoinKind::Left,
            Operator::LookupJoin(it) => it.pairing.kind != JoinKind::Left,
            _ => false,
        };
        node = input;
    }
    false
}

fn cheapest(choices: impl IntoIterator<Item = Built>, need: &Need) -> Built {
    let price = |built: &Built| built.estimate.price(need);
    let cheapest = choices
        .into_iter()
        .min_by(|a, b| price(a).total_cmp(&price(b)));
    cheapest.expect("there is always one way")
}
