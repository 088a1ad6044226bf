//! ON CONFLICT: which unique indexes it means, and what it does to the row in the way.

use catalog::{BoundName, Index, IndexState, Oid, Privileges, Table};
use parser::ast::{self, Arbiter, Expression};
use types::{Expr, Operation, SqlError, SqlState, Value};

use super::subject::Subject;
use crate::Bound;
use crate::input_checks::has_parameter;
use crate::query::Views;
use crate::scope::{Clause, Scope};

#[derive(Clone)]
pub struct OnConflict {
    /// Unique indexes, in the table's order.
    pub arbiters: Vec<Oid>,
    /// Those of the arbiters that have a say only for some values of the parameters.
    pub provisional: Vec<ProvisionalArbiter>,
    /// Whether it names none, and so means a partition's own too.
    pub is_for_any_index: bool,
    /// `None` for DO NOTHING.
    pub resolution: Option<Resolution>,
}

/// A partial index whose predicate the conflict target's `WHERE` may repeat, once its parameters are known.
/// PostgreSQL finds such an index when it plans with their values.
#[derive(Clone)]
pub struct ProvisionalArbiter {
    /// The index, and its copies in any partitions.
    pub indexes: Vec<Oid>,
    /// The conditions of its predicate that are not repeated as they stand.
    unmatched: Vec<Expr>,
    /// The conditions of the `WHERE` that have parameters.
    given: Vec<Expr>,
}

impl ProvisionalArbiter {
    pub fn has_say(&self, parameters: &[Value]) -> bool {
        let given = Vec::from_iter(self.given.iter().map(|it| it.folded(parameters)));
        (self.unmatched.iter()).all(|wanted| given.iter().any(|it| is_same_test(it, wanted)))
    }
}

/// Its expressions read the existing row followed by the one that was proposed.
#[derive(Clone)]
pub struct Resolution {
    /// The name of the view that is written through, and the condition on which it shows a row.
    pub view: Option<(String, Expr)>,
    pub filter: Option<Expr>,
    pub columns: Vec<usize>,
    /// One for each of those.
    pub values: Vec<Expr>,
}

impl Scope<'_> {
    /// The level's row must be the table's.
    pub(super) fn on_conflict(
        &mut self,
        clause: &ast::OnConflict,
        subject: &Subject,
    ) -> Bound<OnConflict> {
        let table = &subject.table;
        let unique = (table.all_indexes()).filter(|it| it.is_unique() && it.is_complete());
        let unique =
            Vec::from_iter(unique.filter(|it| self.resolver.covers_partitions(table, it.oid)));
        let mut provisional = Vec::new();
        let arbiters = match &clause.arbiter {
            // An index that is being built already refuses the duplicates that it has entries for.
            Arbiter::All => (table.all_indexes())
                .filter(|it| it.is_unique() && it.state >= IndexState::WriteOnly)
                .map(|index| index.oid)
                .collect(),
            Arbiter::Constraint(name) => {
                let index = index_of_constraint(table, self.constraint_named(table, name))?;
                if unique.iter().all(|it| it.oid != index) && self.needs_arbiter() {
                    return Err(no_arbiter());
                }
                let keys = table.index(index).and_then(Index::columns);
                self.need_on(subject, Privileges::SELECT, &keys.unwrap_or_default());
                vec![index]
            }
            Arbiter::Inferred(keys, predicate) => {
                let arbiters;
                (arbiters, provisional) = self.infer_arbiters(table, unique, keys, predicate)?;
                arbiters
            }
        };
        let resolution = clause.resolution.as_ref();
        Ok(OnConflict {
            arbiters,
            provisional,
            is_for_any_index: matches!(clause.arbiter, Arbiter::All),
            resolution: (resolution.map(|it| self.resolution(it, subject))).transpose()?,
        })
    }

    /// A body needs its index only when it runs, and a dump makes indexes last.
    fn needs_arbiter(&self) -> bool {
        !self.views.defines_a_body() && self.choices.is_none()
    }

    /// The present name of the constraint that the text calls `name`.
    fn constraint_named<'t>(&mut self, table: &'t Table, name: &'t str) -> &'t str {
        if let Views::Running(bindings) = &self.views {
            return bindings.constraint(table, name).map_or(name, |it| &it.name);
        }
        let found = table
            .constraint_named(name)
            .filter(|_| self.views.defines_a_body());
        (self.wording.constraints).extend(found.map(|it| BoundName::new(None, name, it.oid)));
        name
    }

    /// All the indexes that may have a say, and those of them that are provisional.
    fn infer_arbiters(
        &mut self,
        table: &Table,
        unique: Vec<&Index>,
        keys: &[Expression],
        predicate: &Option<Expression>,
    ) -> Bound<(Vec<Oid>, Vec<ProvisionalArbiter>)> {
        self.enter(Clause::Plain("index expressions"));
        let mut wanted = Vec::new();
        for key in keys {
            let key = self.bind(key)?;
            wanted.push(self.settle(key)?.0.as_written());
        }
        let predicate = self.filter(predicate.as_ref())?;
        let known = Vec::from_iter(predicate.iter().flat_map(conjuncts).map(Expr::as_written));
        let given = known.iter().filter(|it| it.is_pure() && has_parameter(it));
        let given = Vec::from_iter(given.cloned());
        let has_keys = |index: &&Index| {
            let keys = Vec::from_iter(index.keys.iter().map(|key| key.value.as_written()));
            keys.iter().all(|key| wanted.contains(key)) && wanted.iter().all(|it| keys.contains(it))
        };
        let (mut arbiters, mut provisional) = (Vec::new(), Vec::new());
        for index in unique.into_iter().filter(has_keys) {
            let conditions = index
                .predicate
                .iter()
                .flat_map(conjuncts)
                .map(Expr::as_written);
            let unmatched =
                conditions.filter(|it| !known.iter().any(|known| is_same_test(known, it)));
            let unmatched = Vec::from_iter(unmatched.map(|it| it.folded(&[])));
            if unmatched.is_empty() {
                arbiters.push(index.oid);
            } else if !given.is_empty() {
                arbiters.push(index.oid);
                provisional.push(ProvisionalArbiter {
                    indexes: self.resolver.with_copies(table, index.oid),
                    unmatched,
                    given: given.clone(),
                });
            }
        }
        if arbiters.is_empty() && self.needs_arbiter() {
            return Err(no_arbiter());
        }
        if let Some(choices) = &mut self.choices {
            choices.lacks_an_arbiter |= arbiters.is_empty();
        }
        Ok((arbiters, provisional))
    }

    fn resolution(&mut self, written: &ast::Resolution, subject: &Subject) -> Bound<Resolution> {
        let (items, width) = (self.level().items.len(), self.level().width);
        self.add_subject(subject, Some("excluded"));
        let assignments = self.assignments(&written.assignments, subject)?;
        let filter = self.filter(written.filter.as_ref())?;
        // RETURNING cannot name it.
        self.level_mut().items.truncate(items);
        self.level_mut().width = width;
        let (columns, values) = assignments
            .into_iter()
            .map(|it| (it.column, it.value))
            .unzip();
        Ok(Resolution {
            view: (subject.view_name().map(str::to_owned)).zip(subject.restrict(None)),
            filter,
            columns,
            values,
        })
    }
}

pub fn no_arbiter() -> SqlError {
    let message =
        "there is no unique or exclusion constraint matching the ON CONFLICT specification";
    SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
}

fn index_of_constraint(table: &Table, name: &str) -> Bound<Oid> {
    let Some(constraint) = table.constraint_named(name) else {
        let table = &table.name;
        let message = format!("constraint \"{name}\" for table \"{table}\" does not exist");
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    };
    let message = "constraint in ON CONFLICT clause has no associated index";
    (constraint.index()).ok_or_else(|| SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
}

/// A comparison cannot tell constants apart that are equal, such as 1.0 and 1.00.
fn is_same_test(one: &Expr, other: &Expr) -> bool {
    let agree = |sides: (&Expr, &Expr)| match sides {
        (Expr::Constant(one), Expr::Constant(other)) => one == other,
        (one, other) => one == other,
    };
    match (one, other) {
        (Expr::Apply(test @ Operation::Compare(_), these), Expr::Apply(same, those)) => {
            test == same && these.iter().zip(those).all(agree)
        }
        _ => one == other,
    }
}

fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::Apply(Operation::And, all) => all.iter().flat_map(conjuncts).collect(),
        other => vec![other],
    }
}
