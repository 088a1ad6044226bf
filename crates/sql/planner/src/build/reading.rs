//! What it costs to read a table or an index that has statistics.

use types::{Comparison, Expr, Operation, Test};

use super::Estimate;
use super::estimate::{FEW_ROWS, KEY_COST, SHARDS, SPAN_COST};
use super::scan::Store;
use super::spread::{DELIVERY_COST, SPREAD_ROW_COST};
use crate::access::{Bound, Candidates, Way};
use crate::expr::{compare, reads_only};
use crate::{Access, Planner};

/// Of passing a row at one shard.
const ROW_COST: f64 = 0.15;
/// Of each span in a request that has many.
const PIECE_COST: f64 = 3.0;
/// Asking every shard is taken to cost this many times what it does. It takes more than its share of the
/// cluster, waits for the slowest, and makes a serializable transaction conflict with more.
const FAN_OUT_PENALTY: f64 = 3.0;

impl Planner {
    /// `filter` is what the access has left of the `conditions`.
    pub(super) fn reading(
        &mut self,
        access: &Access,
        store: &Store,
        [conditions, filter]: [&[Expr]; 2],
    ) -> Estimate {
        let ways = access
            .ways
            .iter()
            .map(|way| self.way(access, way, store, filter));
        let reached = ways.reduce(Estimate::then).unwrap_or(Estimate::FEW);
        let rows = match access.names_whole_keys() {
            true => reached.rows * self.facts.share(filter),
            false => (store.entries * self.facts.share(conditions))
                .min(reached.rows)
                .max(1.0),
        };
        Estimate { rows, ..reached }
            .costing(DELIVERY_COST)
            .after_a_round_trip()
    }

    fn way(&mut self, access: &Access, way: &Way, store: &Store, filter: &[Expr]) -> Estimate {
        let (mut prefixes, mut conditions) = (1.0, Vec::new());
        for (candidates, column) in way.fixed.iter().zip(&store.key) {
            let (operation, values) = match candidates {
                Candidates::List(values) => (Operation::In, &values[..]),
                Candidates::Array(it) => (
                    Operation::Any(Test::Compare(Comparison::Equal)),
                    std::slice::from_ref(it),
                ),
                Candidates::Null => (Operation::IsNull, &[][..]),
            };
            prefixes *= candidates.count().map_or_else(
                || self.facts.count(&values[0]).unwrap_or(FEW_ROWS),
                |it| it as f64,
            );
            conditions.push(match (operation, values) {
                (Operation::In, [only]) => {
                    compare(Expr::Column(column.id), Comparison::Equal, only.clone())
                }
                _ => Expr::Apply(operation, [&[Expr::Column(column.id)], values].concat()),
            });
        }
        let nothing = Estimate::of(0.0);
        if access.is_whole(way) {
            return Estimate {
                rows: prefixes.min(store.entries),
                ..nothing
            }
            .delayed(prefixes * KEY_COST);
        }
        conditions.extend(bounds(way, store, filter));
        let (span_cost, row_cost) = match way.fixed.len() <= store.placed_by {
            true => (
                FAN_OUT_PENALTY * SPAN_COST * self.shards().max(SHARDS),
                SPREAD_ROW_COST,
            ),
            false => (
                PIECE_COST + SPAN_COST * (self.shards() / prefixes).min(1.0),
                ROW_COST,
            ),
        };
        let rows = (store.entries * self.facts.share(&conditions)).max(1.0);
        Estimate {
            rows,
            scanned: rows,
            ..nothing
        }
        .delayed(prefixes * span_cost)
        .costing(row_cost)
    }

    pub(super) fn shards(&self) -> f64 {
        self.facts
            .circumstances()
            .map_or(SHARDS, |it| it.shards as f64)
    }
}

/// The way's bounds, as conditions.
fn bounds(way: &Way, store: &Store, filter: &[Expr]) -> Vec<Expr> {
    let column = || store.key[way.fixed.len()].id;
    let plain = way.bounds.iter().map(|bound| match bound {
        Bound::Compare(how, value) => Some(compare(Expr::Column(column()), *how, value.clone())),
        _ => None,
    });
    let of_column = filter
        .iter()
        .filter(|it| reads_only(it, &|id| id == column()));
    plain
        .collect::<Option<_>>()
        .unwrap_or_else(|| of_column.cloned().collect())
}
