//! Lets a cursor begin again unseen, since a stream that is dropped in mid-step cannot go on.
//!
//! A second run may give its rows in another order, or even other rows. So it counts only once it has
//! shown every row that the client has had: those and the rest of it are then one answer to the query.

use std::hash::{DefaultHasher, Hasher};

use plan::{Annex, CommonBody, Node};
use value::{Operation, Service, Volatility, row};

use super::Row;

/// Their hashes fit in what every open cursor is charged.
const MAX_GIVEN_ROWS: usize = 4096;

#[derive(Clone)]
pub struct Replay {
    pub query: Node,
    /// The hashes of the rows that have been fetched.
    given: Vec<u64>,
}

/// The rows that a second run has yet to pass over, by their hashes, in order.
#[derive(Default)]
pub struct Repeats(Vec<u64>);

impl Replay {
    /// `None` if the query locks or changes anything.
    pub fn of(annex: &Annex, query: &Node) -> Option<Self> {
        let is_harmless = annex.locked.is_empty()
            && bears_repeating(query)
            && annex.subqueries.iter().all(|it| bears_repeating(&it.node))
            && (annex.common_tables.iter())
                .all(|it| matches!(&it.body, CommonBody::Query(node) if bears_repeating(node)));
        is_harmless.then(|| Self {
            query: query.clone(),
            given: Vec::new(),
        })
    }

    /// Notes that `rows` are fetched too. `None` if that makes too many.
    pub fn after(mut self, rows: &[Row]) -> Option<Self> {
        (self.given.len() + rows.len() <= MAX_GIVEN_ROWS).then(|| {
            self.given.extend(rows.iter().map(hash));
            self
        })
    }

    pub fn repeats(&self) -> Repeats {
        let mut hashes = self.given.clone();
        hashes.sort_unstable();
        Repeats(hashes)
    }
}

impl Repeats {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Strikes `row` off, if it is one of them, and says whether it was.
    pub fn strike(&mut self, row: &Row) -> bool {
        let place = self.0.binary_search(&hash(row));
        place.map(|place| self.0.remove(place)).is_ok()
    }
}

fn bears_repeating(node: &Node) -> bool {
    let counts = |operation| match operation {
        Operation::Service(Service::Sleep) => false,
        Operation::Service(service) => service.volatility() == Volatility::Volatile,
        _ => false,
    };
    !node.has_effects
        || !node.operator.exprs().iter().any(|it| it.contains(&counts))
            && node.operator.inputs().into_iter().all(bears_repeating)
}

fn hash(row: &Row) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(&row::encode(row));
    hasher.finish()
}
