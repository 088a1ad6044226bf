//! WITH RECURSIVE: where a query may read itself.
//!
//! It must be a UNION whose right side reads it once, in a place where more rows in can only mean
//! more rows out.

use parser::ast;
use types::{Modifier, SqlError, SqlState, Type};

use super::with::{State, rename};
use super::{Query, Unsettled};
use crate::algebra::Relation;
use crate::scope::Scope;
use crate::{Bound, ResultColumn};

/// A place where a recursive query reads its last round.
#[derive(Clone)]
pub struct WorkingRead {
    id: usize,
    name: String,
    /// The level whose FROM names it. `None` if it is read by way of another WITH query.
    depth: Option<usize>,
}

impl WorkingRead {
    pub fn indirect(&self) -> Self {
        Self {
            depth: None,
            ..self.clone()
        }
    }
}

impl Scope<'_> {
    /// Lets a WITH query read itself, now that `seed` has shown what columns it has.
    pub(super) fn begin_step(
        &mut self,
        (depth, index): (usize, usize),
        seed: &Unsettled,
    ) -> Bound<usize> {
        let (entry, id) = (&mut self.levels[depth].with[index], self.budget.fresh_id());
        let plain = |column: &ResultColumn| ResultColumn {
            origin: None,
            modifier: lasting_modifier(column),
            ..column.clone()
        };
        let mut columns: Vec<_> = seed.query.columns.iter().map(plain).collect();
        rename(&entry.name, &mut columns, &entry.aliases)?;
        entry.state = State::Stepping { id, columns };
        Ok(id)
    }

    /// Whether the query did read itself.
    pub(super) fn end_step(&mut self, id: usize) -> bool {
        let reads = self.working_reads.extract_if(.., |read| read.id == id);
        reads.count() > 0
    }

    pub(super) fn read_working_table(&mut self, depth: usize, index: usize) -> Bound<Query> {
        let entries = &self.levels[depth].with;
        let name = entries[index].name.clone();
        if self.levels[depth].defining != Some(index) {
            return Err(SqlError::unsupported("mutual recursion between WITH items"));
        }
        let State::Stepping { id, columns } = entries[index].state.clone() else {
            return Err(invalid(format!(
                "recursive query \"{name}\" does not have the form \
                 non-recursive-term UNION [ALL] recursive-term"
            )));
        };
        if self.working_reads.iter().any(|read| read.id == id) {
            return Err(invalid(format!(
                "recursive reference to query \"{name}\" must not appear more than once"
            )));
        }
        let depth = Some(self.levels.len() - 1);
        self.working_reads.push(WorkingRead { id, name, depth });
        let width = columns.len();
        let relation = Relation::WorkingTable { id, width };
        Ok(Query { relation, columns })
    }

    /// Refuses any read after the first `earlier`, all of which lie within `place`.
    pub(super) fn forbid_recursion(&self, earlier: usize, place: &str) -> Bound<()> {
        match self.working_reads.get(earlier) {
            None => Ok(()),
            Some(WorkingRead { name, .. }) => Err(invalid(format!(
                "recursive reference to query \"{name}\" must not appear within {place}"
            ))),
        }
    }

    /// Refuses any such read that is made directly by this level, which has aggregates.
    pub(super) fn forbid_aggregated_recursion(&self, earlier: usize) -> Bound<()> {
        let mut reads = self.working_reads[earlier..].iter();
        if reads.any(|read| read.depth == Some(self.levels.len() - 1)) {
            return Err(invalid(
                "aggregate functions are not allowed in a recursive query's recursive term",
            ));
        }
        Ok(())
    }
}

/// Checks a UNION that has turned out to be recursive.
pub fn check_recursive(
    query: &ast::Query,
    seed: &[ResultColumn],
    overall: &[ResultColumn],
) -> Bound<()> {
    if !query.order_by.is_empty() || query.limit != ast::Limit::default() {
        return Err(SqlError::unsupported(
            "ORDER BY, LIMIT or OFFSET in a recursive query",
        ));
    }
    for (number, (seed, overall)) in (1..).zip(seed.iter().zip(overall)) {
        if (seed.ty, lasting_modifier(seed)) != (overall.ty, lasting_modifier(overall)) {
            let [seed, overall] = [seed, overall].map(|it| it.ty.display(it.modifier));
            let message = format!(
                "recursive query column {number} has type {seed} in non-recursive term \
                 but type {overall} overall"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                .with_hint("Cast the output of the non-recursive term to the correct type."));
        }
        if seed.collation.implicit() != overall.collation {
            let message = format!(
                "recursive query column {number} has one collation in non-recursive term \
                 but another overall"
            );
            return Err(
                SqlError::new(SqlState::COLLATION_MISMATCH, message).with_hint(
                    "Use the COLLATE clause to set the collation of the non-recursive term.",
                ),
            );
        }
    }
    Ok(())
}

/// The fields of the records in an array may be known in one round, and not in the next.
fn lasting_modifier(column: &ResultColumn) -> Option<Modifier> {
    match column.ty {
        Type::Record => column.modifier,
        _ => column.lasting_modifier(),
    }
}

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_RECURSION, message)
}
