//! The order in which a region's members are joined.
//!
//! Each member is tried as the first. The others follow greedily: always one that a condition links
//! to those before it, if there is one, and of those the cheapest.

use types::{Comparison, Expr};

use super::graph::Graph;
use super::step::Step;
use super::{Built, Demand, Estimate, Need, cheapest};
use crate::expr::{Id, Ids, columns_of, compare, equal_sides, reads_only};
use crate::tree::{Member, Ordered, Region, Shaped, Tree};
use crate::{JoinKind, Planner};

/// Once a statement's planning has weighed this many alternatives, it takes the first that it finds.
pub(super) const MAX_EFFORT: usize = 50_000;

/// The search for one region's order.
pub(super) struct Search<'a> {
    pub graph: Graph,
    /// What is demanded of the region, but for its conditions.
    pub demand: &'a Demand,
    /// The columns that are read once their member's own conditions have been met.
    pub columns: Ids,
    built: Vec<Vec<(Demand, Built)>>,
}

/// A first member and the joins after it.
struct Order {
    first: Built,
    steps: Vec<Step>,
    /// Whether the first member comes in the order demanded, which the joins must then keep.
    is_sorted: bool,
    estimate: Estimate,
}

impl Planner {
    pub(super) fn region(&mut self, region: &Region, mut demand: Demand) -> Built {
        if !self.must_filter_before_sorting(region, &demand) {
            return self.join_and_filter(region, demand);
        }
        let unordered = Demand {
            conditions: std::mem::take(&mut demand.conditions),
            ..Demand::of_columns(demand.columns_read())
        };
        let built = self.join_and_filter(region, unordered);
        self.meet(built, demand)
    }

    /// Unless an index gives the first few rows in order, PostgreSQL tests every row before it returns
    /// one. A [timed](Self::is_timed) condition can tell.
    fn must_filter_before_sorting(&self, region: &Region, demand: &Demand) -> bool {
        let Some(first) = demand.order.first() else {
            return false;
        };
        let gives_order = |member: &crate::tree::Member| matches!(&*member.shaped.tree, crate::tree::Tree::Scan(scan) if scan.is_indexed(&first.by));
        let mut conditions = region.conditions.iter().chain(&demand.conditions);
        conditions.any(|it| self.is_timed(it))
            && (demand.need == Need::All || !region.members.iter().any(gives_order))
    }

    fn join_and_filter(&mut self, region: &Region, mut demand: Demand) -> Built {
        let all = region
            .conditions
            .iter()
            .cloned()
            .chain(demand.conditions.drain(..));
        let (volatile, conditions): (Vec<_>, Vec<_>) = all.partition(|it| self.is_volatile(it));
        if !volatile.is_empty() {
            demand.columns.extend(columns_of(&volatile));
            demand.need = demand.need.loosened();
        }
        let built = if let [only] = &region.members[..] {
            self.build(
                &only.shaped.tree,
                Demand {
                    conditions,
                    ..demand
                },
            )
        } else {
            self.facts.note_choice();
            let in_order = self.members_in_order(region);
            let search = |planner: &mut Self, demand: &Demand| {
                let mut graph = Graph::new(region.members.clone(), conditions.clone());
                graph.keep_in_order(&in_order);
                let starts = (0..graph.members.len()).filter(|&it| graph.may_start(it));
                let starts = starts.collect();
                planner.search(graph, starts, demand)
            };
            let mut choices = vec![search(self, &demand)];
            if let Some(leading) = in_order_of_one_member(region, &demand) {
                let built = search(self, &leading);
                choices.extend(self.sort_ties(built, &demand.order, leading.order.len(), 1.0));
            }
            for place in (0..region.members.len()).filter(|_| in_order.len() < 2) {
                if let Some(graph) = self.led_by_semi_join(region, place, &conditions) {
                    choices.push(self.search(graph, vec![place], &demand));
                }
            }
            cheapest(choices, &demand.need)
        };
        self.filter(built, &volatile)
    }

    /// The members that must be read in the order in which they were written, since a lock passes over
    /// the rows of a write that is read before it.
    fn members_in_order(&mut self, region: &Region) -> Vec<usize> {
        if !self.uses.locks_what_it_writes() || !self.plan_context.has_writes() {
            return Vec::new();
        }
        let has_effects = |&place: &usize| {
            let built = self.build(&region.members[place].shaped.tree, Demand::default());
            built.node.has_effects
        };
        (0..region.members.len()).filter(has_effects).collect()
    }

    /// The same region, but with the distinct values that a semi join offers as an inner member.
    fn led_by_semi_join(
        &mut self,
        region: &Region,
        place: usize,
        conditions: &[Expr],
    ) -> Option<Graph> {
        let member = &region.members[place];
        if member.kind != JoinKind::Semi || member.on.is_empty() || self.effort > MAX_EFFORT {
            return None;
        }
        let is_inside = |id| member.shaped.columns.contains(&id);
        let oriented = |[a, b]: [&Expr; 2]| {
            let is_split = reads_only(a, &is_inside) && reads_only(b, &|id| !is_inside(id));
            is_split.then(|| (a.clone(), b.clone()))
        };
        let sides = member.on.iter().map(|it| {
            let [a, b] = equal_sides(it)?;
            oriented([a, b]).or_else(|| oriented([b, a]))
        });
        let (inside, outside): (Vec<_>, Vec<_>) = sides.collect::<Option<_>>()?;
        let Shaped {
            tree: input,
            columns,
        } = self.computed(member.shaped.tree.clone(), inside);
        let equal = |(&id, outside)| compare(Expr::Column(id), Comparison::Equal, outside);
        let conditions = conditions
            .iter()
            .cloned()
            .chain(columns.iter().zip(outside).map(equal))
            .collect();
        let (mut members, on) = (region.members.clone(), columns.clone());
        members[place] = Member::inner(Shaped::new(Tree::Distinct { input, on }, columns));
        Some(Graph::new(members, conditions))
    }

    fn search(&mut self, graph: Graph, starts: Vec<usize>, demand: &Demand) -> Built {
        let mut search = Search {
            columns: demand
                .columns_read()
                .into_iter()
                .chain(graph.linking_columns())
                .collect(),
            built: vec![Vec::new(); graph.members.len()],
            graph,
            demand,
        };
        let sorter = search
            .graph
            .members_of(demand.order.iter().map(|it| &it.by));
        let mut best: Option<Order> = None;
        for start in starts {
            for is_sorted in [true, false] {
                if is_sorted && sorter != [start] || best.is_some() && self.effort > MAX_EFFORT {
                    continue;
                }
                let order = search.order_from(self, start, is_sorted);
                let price = |it: &Order| it.estimate.price(&demand.need);
                if best.as_ref().is_none_or(|best| price(&order) < price(best)) {
                    best = Some(order);
                }
            }
        }
        let best = best.expect("the first member may start");
        let built = self.join_all(best.first, best.steps, &demand.columns_read());
        match best.is_sorted {
            true => built,
            false => self.sort(built, &demand.order, &demand.need),
        }
    }
}

/// For the first few rows in an order that begins with the key of one table, and goes on to other
/// members: the same rows in that table's order alone. Only each row's partners are then left to sort.
fn in_order_of_one_member(region: &Region, demand: &Demand) -> Option<Demand> {
    let first = columns_of([&demand.order.first()?.by]);
    let mut members = region.members.iter().map(|it| &it.shaped);
    let member = members.find(|it| it.columns.iter().any(|id| first.contains(id)))?;
    let is_its = |it: &&Ordered| reads_only(&it.by, &|id| member.columns.contains(&id));
    let order = Vec::from_iter(demand.order.iter().take_while(is_its).cloned());
    let is_sorted_by = |&id: &Id| order.iter().any(|it| it.by == Expr::Column(id));
    let suits = demand.need != Need::All
        && order.len() < demand.order.len()
        && member.tree.only_scan()?.key().iter().all(is_sorted_by);
    suits.then(|| Demand {
        order,
        need: demand.need.loosened(),
        ..Demand::of_columns(demand.columns_read())
    })
}

impl Search<'_> {
    fn order_from(&mut self, planner: &mut Planner, start: usize, is_sorted: bool) -> Order {
        let is_streamed = is_sorted || self.demand.order.is_empty();
        let need = match is_streamed {
            true => self.demand.need.clone(),
            false => Need::All,
        };
        let mut demand = self.demand_of(start, self.graph.conditions(&[], start).own);
        demand
            .order
            .extend(self.demand.order.iter().filter(|_| is_sorted).cloned());
        demand.need = match self.graph.loses_no_rows_after(&[start]) {
            true => need.clone(),
            false => need.loosened(),
        };
        let first = self.member(planner, start, demand);
        let (mut joined, mut steps, mut estimate) = (vec![start], Vec::new(), first.estimate);
        while joined.len() < self.graph.members.len() {
            let (member, step) = self.best_step(planner, &joined, estimate, (&need, is_sorted));
            estimate = step.estimate;
            joined.push(member);
            steps.push(step);
        }
        Order {
            first,
            steps,
            is_sorted,
            estimate: if is_streamed {
                estimate
            } else {
                estimate.gathered()
            },
        }
    }

    fn best_step(
        &mut self,
        planner: &mut Planner,
        joined: &[usize],
        so_far: Estimate,
        (need, is_sorted): (&Need, bool),
    ) -> (usize, Step) {
        let next = (0..self.graph.members.len()).filter(|&it| self.graph.may_follow(joined, it));
        let (mut linked, mut unlinked) = (Vec::new(), Vec::new());
        for member in next {
            planner.effort += self.graph.weight();
            let conditions = self.graph.conditions(joined, member);
            match conditions.linking.is_empty() && self.graph.members[member].bindings.is_empty() {
                true => unlinked.push((member, conditions)),
                false => linked.push((member, conditions)),
            }
            if planner.effort > MAX_EFFORT && !linked.is_empty() {
                break;
            }
        }
        let mut steps = Vec::new();
        for (member, conditions) in if linked.is_empty() { unlinked } else { linked } {
            let ways = self.steps(planner, joined, (member, &conditions), (so_far, is_sorted));
            steps.extend(ways.into_iter().map(|step| (member, step)));
        }
        let weight = |step: &Step| step.estimate.price(need) + step.estimate.limited(need).rows;
        let best = steps
            .into_iter()
            .min_by(|(_, a), (_, b)| weight(a).total_cmp(&weight(b)));
        best.expect("each member may follow those that were written before it")
    }

    pub fn demand_of(&self, member: usize, conditions: Vec<Expr>) -> Demand {
        let columns = self
            .columns
            .iter()
            .filter(|&&id| self.graph.owner(id) == member);
        Demand {
            conditions,
            ..Demand::of_columns(columns.copied().collect())
        }
    }

    pub fn member(&mut self, planner: &mut Planner, member: usize, demand: Demand) -> Built {
        if let Some((_, built)) = self.built[member].iter().find(|(it, _)| *it == demand) {
            return built.clone();
        }
        let built = planner.build(&self.graph.members[member].shaped.tree, demand.clone());
        self.built[member].push((demand, built.clone()));
        built
    }
}
