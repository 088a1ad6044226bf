//! How much each consumer is told of a rewrite.
//!
//! One that cannot safely be given the new values is told nothing, as by PostgreSQL. So no rewrite that
//! has a change log ends a feed. Its statement warns of that instead.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::slice::from_ref;

use catalog::{Catalog, Table};
use types::{SqlError, Value};

use crate::OldRows;
use crate::relation::Relation;

/// How a table is given: by each publication, with its name, and whole to any `test_decoding` slot.
pub struct Audience(Vec<(Option<String>, Relation)>);

/// How a log tells of a rewrite.
#[derive(Clone, Copy)]
pub enum Telling {
    /// By updates that keep every key.
    Conversion,
    /// By updates, some of which are [`Part::Rekeying`](crate::Part::Rekeying).
    Rekeying,
    Replacement(Option<OldRows>),
}

/// What a consumer is given of a [replacement](crate::Record::Replacement).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replacing {
    /// Its deletes and inserts.
    AsLogged,
    /// The same after a `TRUNCATE`, since a PostgreSQL would stop at a delete while it has any row.
    AfterTruncating,
    /// For a new key: an update that finds a row with none, and one that finds whichever row has it.
    ByUpdates,
    /// For a table with no key: each row's own update, none of which finds a row in a converted copy.
    RowByRow(OldRows),
}

impl Audience {
    pub fn of(catalog: &Catalog, table: &Rc<Table>) -> Result<Self, SqlError> {
        let mut all = Vec::new();
        for publication in catalog.publications() {
            let relation = Relation::of(catalog, table, Some(from_ref(publication)))?;
            all.extend(relation.map(|it| (Some(publication.name.clone()), it)));
        }
        if catalog.is_decoded_whole {
            all.extend(Relation::of(catalog, table, None)?.map(|it| (None, it)));
        }
        Ok(Self(all))
    }

    /// A value that is the same for the rows that the same consumers have. `None` if none has this one.
    pub fn readers_of(&self, row: &[Value]) -> Result<Option<Value>, SqlError> {
        let flags = (self.0.iter()).map(|it| it.1.passes(|_| true, row).map(u8::from));
        let flags: Vec<u8> = flags.collect::<Result<_, _>>()?;
        Ok(flags.contains(&1).then(|| Value::Bytes(flags.into())))
    }

    /// Whether any consumer finds rows, or keeps them apart, by one of these columns.
    pub fn distinguishes_by(&self, columns: &BTreeSet<usize>) -> bool {
        self.0.iter().any(|(_, it)| {
            let mut all = it.distinguishing_positions().chain(it.stored.key.clone());
            all.any(|at| columns.contains(&at))
        })
    }

    /// The columns that the key, a unique index or a row filter reads.
    pub fn constraining_columns(&self) -> BTreeSet<usize> {
        (self.0.iter())
            .flat_map(|(_, it)| it.constraining_positions().chain(it.stored.key.clone()))
            .collect()
    }

    /// The publications that have updates, and yet do not convert every copy in a rewrite that has
    /// `changed` these columns.
    pub fn left_out(&self, telling: Telling, changed: &[usize], drawn: &[usize]) -> Vec<&str> {
        let is_told = |it: &Relation| match telling {
            Telling::Conversion => true,
            Telling::Rekeying => it.mirrors_rows(),
            Telling::Replacement(updates) => match Replacing::of(it, changed, drawn, updates) {
                Some(Replacing::RowByRow(_)) => !it.cannot_be_searched(drawn),
                manner => manner.is_some(),
            },
        };
        let untold = (self.0.iter()).filter(|(_, it)| is_concerned(it, changed) && !is_told(it));
        untold.filter_map(|it| it.0.as_deref()).collect()
    }
}

impl Replacing {
    /// `None` if it is given nothing.
    pub fn of(
        relation: &Relation,
        changed: &[usize],
        drawn: &[usize],
        updates: Option<OldRows>,
    ) -> Option<Self> {
        is_concerned(relation, changed).then_some(())?;
        let manner = if relation.cannot_be_searched(drawn) {
            let may_empty = relation.mirrors_rows() && relation.publishes_truncation();
            may_empty.then_some(Self::AfterTruncating)
        } else if relation.mirrors_rows() {
            Some(Self::AsLogged)
        } else {
            let only_draws = changed.iter().all(|at| drawn.contains(at));
            (only_draws && relation.lacks_key_without(drawn)).then_some(Self::ByUpdates)
        };
        manner.or(updates.map(Self::RowByRow))
    }
}

fn is_concerned(relation: &Relation, changed: &[usize]) -> bool {
    relation.publishes.updates && changed.iter().any(|at| relation.reads(*at))
}
