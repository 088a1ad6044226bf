//! Lets a cursor begin again unseen, since a stream that is dropped in mid-step cannot go on.
//!
//! A second run may give its rows in another order, or even other rows. So it counts only once it has
//! shown every row that the client has had: those and the rest of it are then one answer to the query.

use std::hash::{DefaultHasher, Hasher};

use base::HashSet;
use planner::{Annex, CommonBody, Node, Operator};
use types::{Operation, Output, Selection, Service, row};

use super::Row;

/// Their hashes fit in what every open cursor is charged.
const MAX_GIVEN_ROWS: usize = 4096;

#[derive(Clone)]
pub struct Replay {
    pub query: Node,
    /// Whether every run has the same rows, so that only those which its order leaves level can
    /// change places. Otherwise a new row might belong before one that has been given.
    has_fixed_rows: bool,
    /// The hashes of the rows that have been fetched.
    given: Vec<u64>,
}

/// The rows that a second run has yet to pass over.
#[derive(Default)]
pub struct Repeats {
    /// Sorted if they may come in any order, and otherwise with the next one last.
    hashes: Vec<u64>,
    in_any_order: bool,
}

impl Replay {
    /// `None` if the query locks or changes anything, or asks what may have changed by a second run.
    pub fn of(annex: &Annex, query: &Node) -> Option<Self> {
        let mut nodes = Vec::from_iter(annex.subqueries.iter().map(|it| &it.node).chain([query]));
        for table in &annex.common_tables {
            match &table.body {
                CommonBody::Query(node) => nodes.push(node),
                CommonBody::Write(_) => return None,
            }
        }
        // A subquery may show the order of its rows, as an array does.
        let (mut has_fixed_rows, mut seen) = (annex.subqueries.is_empty(), HashSet::default());
        while let Some(node) = nodes.pop() {
            if !bears_repeating(&node.operator) {
                return None;
            }
            has_fixed_rows &= ignores_arrival(&node.operator);
            let inputs = node.operator.inputs().into_iter();
            nodes.extend(inputs.filter(|it| seen.insert(it.identity())));
        }
        annex.locked.is_empty().then(|| Self {
            query: query.clone(),
            has_fixed_rows,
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
        let (mut hashes, in_any_order) = (self.given.clone(), self.has_fixed_rows);
        match in_any_order {
            true => hashes.sort_unstable(),
            false => hashes.reverse(),
        }
        Repeats {
            hashes,
            in_any_order,
        }
    }
}

impl Repeats {
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    /// Strikes off those of `rows` that are among them, and returns the others. `None` if one is out of place.
    pub fn strike(&mut self, rows: Vec<Row>) -> Option<Vec<Row>> {
        let mut others = Vec::new();
        for row in rows {
            if !self.in_any_order {
                self.hashes.pop_if(|it| *it == hash(&row))?;
            } else if let Ok(place) = self.hashes.binary_search(&hash(&row)) {
                self.hashes.remove(place);
            } else {
                others.push(row);
            }
        }
        Some(others)
    }
}

/// Settings, roles, the statement's time and system relations all change within a transaction.
fn bears_repeating(operator: &Operator) -> bool {
    let counts = |operation| match operation {
        Operation::Service(service) => !matches!(service, Service::Sleep | Service::Now),
        _ => false,
    };
    !matches!(operator, Operator::System(_))
        && !operator.exprs().iter().any(|it| it.contains(&counts))
}

/// Whether it makes the same rows, in whatever order its own arrive.
fn ignores_arrival(operator: &Operator) -> bool {
    let takes_all = |it: &Selection| matches!(it.output, Output::Rows { limit: None, .. });
    match operator {
        Operator::Read(it) => takes_all(&it.selection),
        Operator::Fetch(it) => takes_all(&it.selection),
        Operator::Sort(it) => takes_all(&it.selection),
        Operator::Choice(_)
        | Operator::Probe(_)
        | Operator::Values(_)
        | Operator::Filter(_)
        | Operator::Project(_)
        | Operator::ProjectSet(_)
        | Operator::HashJoin(_)
        | Operator::LookupJoin(_)
        | Operator::Append(_) => true,
        _ => false,
    }
}

fn hash(row: &Row) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(&row::encode(row));
    hasher.finish()
}
