//! The first few rows in an order of which a key or an index gives only the start.

use types::{Comparison, Direction, Expr, Nulls, Operation, Output};

use super::estimate::HOLD_COST;
use super::shape::{sort_keys, unfiltered};
use super::{Built, Demand, Estimate, Need, cheapest};
use crate::expr::{Id, compare, is_not_null, place_of};
use crate::tree::{Ordered, Scan};
use crate::{Limit, Planner, Runs, Sort};

/// So many of an order's first columns may come from an index.
const MAX_LEADING: usize = 3;

/// If more rows than this tie in those columns, they are too many to read for the sake of a few.
const MAX_TIES: f64 = 100.0;

impl Planner {
    pub(super) fn scan_in_order(&mut self, scan: &Scan, demand: Demand) -> Built {
        let Some(rows) = self
            .facts
            .rows_of(&scan.table)
            .filter(|_| demand.need != Need::All)
        else {
            return self.scan(scan, demand);
        };
        let mut choices = vec![self.scan(scan, demand.clone())];
        let (rows, mut leading) = (rows * self.facts.share(&demand.conditions), Vec::new());
        for key in demand.order.iter().rev().skip(1).rev().take(MAX_LEADING) {
            let Expr::Column(column) = key.by else { break };
            leading.push(column);
            let values = self
                .facts
                .distinct(demand.order[..leading.len()].iter().map(|it| &it.by));
            let tied = (rows / values.unwrap_or(1.0)).max(1.0);
            choices.extend(self.with_ties(scan, &demand, &leading, tied));
            if leading.len() == 1 && tied > MAX_TIES {
                choices.push(self.by_runs(scan, &demand, column, rows / tied));
            }
        }
        cheapest(choices, &demand.need)
    }

    /// Reads as many as are needed in the order of the `leading` columns, and all that tie with the last. Those are sorted.
    fn with_ties(
        &mut self,
        scan: &Scan,
        demand: &Demand,
        leading: &[Id],
        tied: f64,
    ) -> Option<Built> {
        let need = Need::Few(demand.need.rows() + tied);
        let below = Demand {
            columns: Demand {
                conditions: Vec::new(),
                ..demand.clone()
            }
            .columns_read(),
            conditions: demand.conditions.clone(),
            order: demand.order[..leading.len()].to_vec(),
            need: need.clone(),
        };
        let input = self.scan(scan, below);
        let Some(count) = demand.need.count() else {
            return self.sort_ties(input, &demand.order, leading.len(), tied);
        };
        let limit = Limit {
            ties: Some(
                leading
                    .iter()
                    .map(|&id| place_of(id, &input.layout))
                    .collect(),
            ),
            input: input.node,
            offset: None,
            count: Some(count),
        };
        let first = self.built(limit, input.layout, input.estimate.limited(&need));
        Some(self.sort(first, &demand.order, &demand.need))
    }

    /// For a reader that cannot say how many it needs, sorts each run of ties as it is reached.
    pub(super) fn sort_ties(
        &self,
        input: Built,
        order: &[Ordered],
        presorted: usize,
        tied: f64,
    ) -> Option<Built> {
        if tied > MAX_TIES || !order.iter().all(|it| matches!(it.by, Expr::Column(_))) {
            return None;
        }
        let selection = unfiltered(Output::Rows {
            columns: Vec::new(),
            order: sort_keys(order, &input.layout),
            limit: None,
        });
        let estimate = Estimate {
            startup: input.estimate.price(&Need::Few(tied + 1.0)),
            ..input.estimate
        };
        let sort = Sort {
            input: input.node,
            presorted,
            selection,
        };
        Some(self.built(sort, input.layout, estimate.costing(HOLD_COST)))
    }

    /// Finds each value of the first column in turn, and reads its rows in the rest of the order.
    fn by_runs(&mut self, scan: &Scan, demand: &Demand, column: Id, runs: f64) -> Built {
        let (slot, key, layout) = (
            self.new_slot(None),
            &demand.order[0],
            Vec::from_iter(demand.columns.clone()),
        );
        let beside = |how| compare(key.by.clone(), how, Expr::Parameter(slot));
        let onward = match key.direction {
            Direction::Ascending => Comparison::Greater,
            Direction::Descending => Comparison::Less,
        };
        let with = |condition| [&demand.conditions[..], &[condition]].concat();
        let [first, next] = [is_not_null(key.by.clone()), beside(onward)].map(|condition| {
            let order = vec![Ordered::as_stored(key.by.clone(), key.direction)];
            let value = self.scan(
                scan,
                Demand {
                    columns: [column].into(),
                    conditions: with(condition),
                    order,
                    need: Need::one(),
                },
            );
            self.arrange(value, &[column])
        });
        let is_null = Expr::Apply(Operation::IsNull, vec![key.by.clone()]);
        let [rows, of_null] = [beside(Comparison::Equal), is_null].map(|condition| {
            let rows = self.scan(
                scan,
                Demand {
                    conditions: with(condition),
                    order: demand.order[1..].to_vec(),
                    ..demand.clone()
                },
            );
            self.arrange(rows, &layout)
        });
        let each = rows.estimate.delayed(first.estimate.price(&Need::one()));
        let estimate = Estimate {
            rows: each.rows * runs.max(1.0),
            cost: each.cost * runs.max(1.0),
            ..each
        };
        let runs = Runs {
            first: first.node,
            next: next.node,
            rows: rows.node,
            slot,
        };
        let built = self.built(runs, layout.clone(), estimate);
        match key.nulls {
            _ if scan.table.columns[column - scan.first].is_not_null => built,
            Nulls::Last => self.concatenate(vec![built, of_null], layout),
            Nulls::First => {
                let estimate = estimate.delayed(of_null.estimate.price(&demand.need));
                let both = self.concatenate(vec![of_null, built], layout);
                self.estimated(both, estimate)
            }
        }
    }
}
