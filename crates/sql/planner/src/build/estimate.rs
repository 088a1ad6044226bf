//! How many rows a node gives, and at what cost. The unit of cost is about half a microsecond of waiting.
//!
//! Where there are no statistics a table is taken to be large, so that the plan leans on keys wherever it can.

use types::{Comparison, Expr, Operation, Test, Value};

use super::Need;
use super::scan::Store;
use super::spread::Place;
use crate::access::{Bound, Candidates, Way};
use crate::expr::comparison;
use crate::{Access, Planner};

pub const TABLE_ROWS: f64 = 100_000.0;
pub const SYSTEM_ROWS: f64 = 1000.0;
/// Only a key can promise fewer. A plan made for one row may be ruinous for a hundred.
pub const FEW_ROWS: f64 = 10.0;
pub const PAGE_ROWS: f64 = 20.0;
/// How many of a table's rows have some one value in a column.
const EQUAL_SHARE: f64 = 0.001;
/// How many values a key's column has, among the rows that agree in those before it.
const VALUES_IN_A_COLUMN: f64 = 30.0;
/// How many rows a span has, at least, if it must be searched for a value.
const SEARCHED_ROWS: f64 = 1000.0;

pub const SHARDS: f64 = 8.0;
pub const SPAN_COST: f64 = 20.0;
pub const KEY_COST: f64 = 2.5;
/// Of bringing a row to the coordinator and holding it there.
pub const HOLD_COST: f64 = 2.0;
pub const ROUND_TRIP_COST: f64 = 250.0;
/// So many lookups share their round trips.
const LOOKUPS_AT_ONCE: f64 = 256.0;

#[derive(Clone, Copy)]
pub struct Estimate {
    pub rows: f64,
    /// What the first row costs.
    pub startup: f64,
    /// What all of them do.
    pub cost: f64,
    /// How much of either is for round trips.
    pub waits: f64,
    /// How many rows the shards scan for it, if that is known.
    pub scanned: f64,
    pub place: Place,
}

impl Estimate {
    pub const FEW: Self = Self::of(FEW_ROWS);

    /// Of rows that are at hand.
    pub const fn of(rows: f64) -> Self {
        Self {
            rows,
            startup: 0.0,
            cost: rows,
            waits: 0.0,
            scanned: 0.0,
            place: Place::Here,
        }
    }

    /// The cost of as many rows as are needed.
    pub fn price(self, need: &Need) -> f64 {
        self.startup + (self.cost - self.startup) * (need.rows() / self.rows).min(1.0)
    }

    pub fn costing(self, each: f64) -> Self {
        let cost = self.cost + self.rows * each;
        Self { cost, ..self }
    }

    /// Once it must be read to its end before it gives a row.
    pub fn gathered(self) -> Self {
        let held = self.costing(HOLD_COST);
        let startup = held.cost;
        Self { startup, ..held }
    }

    pub fn thinned(self, share: f64) -> Self {
        let rows = (self.rows * share).max(self.rows.min(FEW_ROWS));
        Self { rows, ..self }
    }

    pub fn filtered(self, conditions: &[Expr]) -> Self {
        self.thinned(conditions.iter().map(guessed_share).product())
    }

    /// Once it must first do something that costs this.
    pub fn delayed(self, cost: f64) -> Self {
        Self {
            startup: self.startup + cost,
            cost: self.cost + cost,
            ..self
        }
    }

    pub fn after_a_round_trip(self) -> Self {
        Self {
            waits: self.waits + ROUND_TRIP_COST,
            ..self.delayed(ROUND_TRIP_COST)
        }
    }

    pub fn limited(self, need: &Need) -> Self {
        Self {
            rows: self.rows.min(need.rows()),
            cost: self.price(need),
            ..self
        }
    }

    /// Whether it costs less than a read with fewer conditions, as only a key can make it.
    pub fn has_key_unlike(self, wider: Self) -> bool {
        self.share_read_of(wider) < 0.9
    }

    /// How much it reads of what a read with fewer conditions does.
    pub fn share_read_of(self, wider: Self) -> f64 {
        match wider.scanned > 0.0 {
            true => self.scanned / wider.scanned,
            false => self.cost / wider.cost,
        }
    }

    /// Of these rows followed by those.
    pub fn then(self, next: Self) -> Self {
        Self {
            rows: self.rows + next.rows,
            cost: self.cost + next.cost,
            waits: self.waits + next.waits,
            scanned: self.scanned + next.scanned,
            ..self
        }
    }

    /// Of running `each` for every one of these rows. A batch of them is run before any row is given.
    pub fn looking_up(self, each: f64) -> Self {
        Self {
            startup: self.startup + self.rows.min(PAGE_ROWS) * each,
            ..self.costing(each)
        }
    }

    /// The same, where each is a query that is `found` so.
    pub fn looking_up_by(self, found: Self) -> Self {
        let waits = found.waits.min(found.cost);
        let each = 1.0 + found.cost + found.rows - waits + waits / LOOKUPS_AT_ONCE;
        Self {
            waits: self.waits + waits,
            ..self.looking_up(each).delayed(waits)
        }
    }

    /// Of reading a store that has no statistics, and applying `filter` to what the access reaches.
    pub(super) fn reading(access: &Access, store: &Store, filter: &[Expr]) -> Self {
        let each = access.ways.iter().map(|way| {
            let count = |it: &Candidates| it.count().map_or(FEW_ROWS, |count| count as f64);
            let prefixes: f64 = way.fixed.iter().map(count).product();
            let (rows, startup, passed) = match access.is_whole(way) {
                true => (1.0, KEY_COST, 0.0),
                false => span(way, store, filter),
            };
            Self {
                rows: (prefixes * rows).min(store.entries),
                startup: prefixes * startup,
                cost: prefixes * startup + (prefixes * passed).min(store.entries),
                ..Self::FEW
            }
        });
        each.reduce(Self::then)
            .unwrap_or(Self::FEW)
            .filtered(filter)
    }
}

impl Planner {
    pub(super) fn filtered_estimate(
        &mut self,
        estimate: Estimate,
        conditions: &[Expr],
    ) -> Estimate {
        if !self.facts.are_known() {
            return estimate.filtered(conditions);
        }
        let rows = (estimate.rows * self.facts.share(conditions)).max(estimate.rows.min(1.0));
        Estimate { rows, ..estimate }
    }
}

/// The rows with one of the way's prefixes, the cost of asking for them, and how many are passed.
fn span(way: &Way, store: &Store, filter: &[Expr]) -> (f64, f64, f64) {
    let fixed = |(place, candidates): (usize, &Candidates)| match candidates {
        Candidates::Null => 0.1,
        Candidates::List(values) if values.iter().all(is_boolean) => 0.2,
        _ if place == 0 => EQUAL_SHARE,
        _ => 0.3,
    };
    let share: f64 = way.fixed.iter().enumerate().map(fixed).product();
    // A key has each of its columns for a reason, and so has a query each of its equalities.
    let open_columns = store.declared.saturating_sub(way.fixed.len()) as i32;
    let is_searched = filter.iter().any(|it| guessed_share(it) <= EQUAL_SHARE);
    let least = (FEW_ROWS * VALUES_IN_A_COLUMN.powi(open_columns - 1)).max(if is_searched {
        SEARCHED_ROWS
    } else {
        0.0
    });
    let rows = (share * store.entries).max(least.min(store.entries / FEW_ROWS));
    let bounded = |bound: &Bound| match bound {
        Bound::Compare(..) | Bound::Moment(..) => 0.1,
        Bound::Like(_) => 0.01,
        Bound::NotNull => 0.9,
    };
    let shards = if way.fixed.len() <= store.placed_by {
        SHARDS
    } else {
        1.0
    };
    let passed = rows * way.bounds.iter().map(bounded).product::<f64>();
    (rows.max(FEW_ROWS), shards * SPAN_COST, passed)
}

fn is_boolean(expr: &Expr) -> bool {
    matches!(expr, Expr::Constant(Value::Boolean(_)))
}

/// Of the rows that meet a condition, if nothing is known of them.
pub fn guessed_share(condition: &Expr) -> f64 {
    match (condition, comparison(condition)) {
        _ if !condition.reads_columns() => 1.0,
        (_, Some((_, Comparison::Equal, value))) if is_boolean(value) => 0.2,
        (_, Some((_, Comparison::Equal, _))) => EQUAL_SHARE,
        (_, Some((_, Comparison::NotEqual, _))) | (Expr::Apply(Operation::Not, _), _) => 0.9,
        (Expr::Apply(Operation::In | Operation::Any(Test::Compare(Comparison::Equal)), _), _) => {
            0.01
        }
        (Expr::Apply(Operation::Function(function, _), _), _) if function.name() == "~~" => 0.01,
        (Expr::Apply(Operation::And, all), _) => all.iter().map(guessed_share).product(),
        (Expr::Apply(Operation::Or, any), _) => any.iter().map(guessed_share).sum::<f64>().min(1.0),
        _ => 0.1,
    }
}

impl Need {
    pub(super) fn rows(&self) -> f64 {
        match self {
            Self::All => f64::INFINITY,
            Self::Few(rows) | Self::AtMost(_, rows) => *rows,
        }
    }
}
