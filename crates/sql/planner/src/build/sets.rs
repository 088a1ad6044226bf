//! Set operations and recursion.

use binder::algebra::SetOperator;
use types::Duplicates;

use super::{Built, Demand, Estimate, Need};
use crate::expr::{Id, renumber};
use crate::tree::Shaped;
use crate::{Append, Planner, Recursive, Tally};

/// How many rounds a recursive query is taken to have.
const ROUNDS: f64 = 10.0;

impl Planner {
    pub(super) fn append(&mut self, sides: &[Shaped], first: Id, mut demand: Demand) -> Built {
        let conditions = std::mem::take(&mut demand.conditions);
        let layout = Vec::from_iter(demand.columns_read());
        // The first few of all are among the first few of each side.
        let (order, need) = match &demand.need {
            Need::AtMost(..) => (&demand.order[..], demand.need.clone()),
            need if demand.order.is_empty() => (&[][..], need.clone()),
            _ => (&[][..], Need::All),
        };
        let mut built_sides = Vec::new();
        for side in sides {
            let own = |id: Id| side.columns[id - first];
            let columns: Vec<_> = layout.iter().map(|&id| own(id)).collect();
            let below = Demand {
                columns: columns.iter().copied().collect(),
                conditions: conditions.iter().map(|it| renumber(it, own)).collect(),
                order: (order.iter().map(|it| it.with(renumber(&it.by, own)))).collect(),
                need: need.clone(),
            };
            let built = self.build(&side.tree, below);
            let built = self.cut(built, &need);
            built_sides.push(self.arrange(built, &columns));
        }
        let built = self.concatenate(built_sides, layout);
        self.meet(built, demand)
    }

    /// Stops it after as many rows as are needed.
    pub(super) fn cut(&mut self, input: Built, need: &Need) -> Built {
        let Some(count) = need.count() else {
            return input;
        };
        let limit = crate::Limit {
            input: input.node,
            offset: None,
            count: Some(count),
            ties: None,
        };
        self.built(limit, input.layout, input.estimate.limited(need))
    }

    /// The rows of all the sides, which have their columns in the same places.
    pub(super) fn concatenate(&mut self, sides: Vec<Built>, layout: Vec<Id>) -> Built {
        let estimate = sides.iter().map(|it| it.estimate).reduce(Estimate::then);
        let inputs = sides.into_iter().map(|it| it.node).collect();
        self.built(Append { inputs }, layout, estimate.unwrap_or(Estimate::FEW))
    }

    pub(super) fn tally(
        &mut self,
        operator: SetOperator,
        duplicates: Duplicates,
        sides: &[Shaped; 2],
        demand: Demand,
    ) -> Built {
        let [left, right] = sides.each_ref().map(|side| match duplicates {
            Duplicates::Keep => self.whole(side),
            Duplicates::Drop => self.whole_with_fewer_repeats(side),
        });
        let estimate = Estimate {
            rows: left.estimate.rows,
            ..right.estimate.gathered().then(left.estimate)
        };
        let tally = Tally {
            operator,
            duplicates,
            left: left.node,
            right: right.node,
        };
        let built = self.built(tally, left.layout, estimate);
        self.meet(built, demand)
    }

    pub(super) fn recursive(
        &mut self,
        (slot, duplicates): (usize, Duplicates),
        sides: &[Shaped; 2],
        columns: &[Id],
        demand: Demand,
    ) -> Built {
        let [seed, step] = sides.each_ref().map(|side| self.whole(side));
        let steps = Estimate {
            rows: ROUNDS * step.estimate.rows,
            startup: 0.0,
            cost: ROUNDS * step.estimate.cost,
            ..Estimate::FEW
        };
        let recursive = Recursive {
            slot,
            duplicates,
            seed: seed.node,
            step: step.node,
        };
        let built = self.built(recursive, columns.to_vec(), seed.estimate.then(steps));
        self.meet(built, demand)
    }
}
