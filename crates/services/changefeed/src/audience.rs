//! How much each consumer is told of a rewrite.
//!
//! One that cannot safely be given the new values is told nothing, as by PostgreSQL. So no rewrite that
//! has a change log ends a feed. Its statement warns of that instead.

use std::rc::Rc;
use std::slice::from_ref;

use catalog::{Catalog, Table};
use types::SqlError;

use crate::relation::Relation;

/// How a table is published, with the name of each publication.
pub struct Audience(Vec<(String, Relation)>);

/// What a consumer is given of a [replacement](crate::Record::Replacement).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replacing {
    /// Its deletes and inserts.
    AsLogged,
    /// The same after a `TRUNCATE`, since a PostgreSQL would stop at a delete while it has any row.
    AfterTruncating,
    /// For a new key: an update that finds a row with none, and one that finds whichever row has it.
    ByUpdates,
}

impl Audience {
    pub fn of(catalog: &Catalog, table: &Rc<Table>) -> Result<Self, SqlError> {
        let mut all = Vec::new();
        for publication in catalog.publications() {
            let relation = Relation::of(catalog, table, Some(from_ref(publication)))?;
            all.extend(relation.map(|it| (publication.name.clone(), it)));
        }
        Ok(Self(all))
    }

    pub fn filters_rows(&self) -> bool {
        self.0.iter().any(|it| it.1.filters_rows())
    }

    /// The publications that have updates, and yet give nothing of a rewrite that has `changed` these
    /// columns. It `is_converted` if its rows are not replaced.
    pub fn left_out(&self, is_converted: bool, changed: &[usize], drawn: &[usize]) -> Vec<&str> {
        let is_told = |it: &Relation| {
            if !is_converted {
                return Replacing::of(it, changed, drawn).is_some();
            }
            it.mirrors_rows() || !it.stored_key().iter().any(|at| changed.contains(at))
        };
        let untold = (self.0.iter()).filter(|(_, it)| is_concerned(it, changed) && !is_told(it));
        untold.map(|it| it.0.as_str()).collect()
    }
}

impl Replacing {
    /// `None` if it is given nothing.
    pub fn of(relation: &Relation, changed: &[usize], drawn: &[usize]) -> Option<Self> {
        is_concerned(relation, changed).then_some(())?;
        if relation.cannot_be_searched(drawn) {
            let may_empty = relation.mirrors_rows() && relation.publishes_truncation();
            return may_empty.then_some(Self::AfterTruncating);
        }
        if relation.mirrors_rows() {
            return Some(Self::AsLogged);
        }
        let only_draws = changed.iter().all(|at| drawn.contains(at));
        (only_draws && relation.lacks_key_without(drawn)).then_some(Self::ByUpdates)
    }
}

fn is_concerned(relation: &Relation, changed: &[usize]) -> bool {
    relation.publishes.updates && changed.iter().any(|at| relation.reads(*at))
}
