//! Evaluates the expressions of indexes and of generated columns, which may call immutable routines.

use std::collections::BTreeSet;
use std::rc::Rc;

use types::{Expr, SqlError, SqlState, Value};

use crate::{
    Acl, Catalog, Column, Grant, Index, Oid, Privileges, Role, Routine, Schema, Source, Table,
};

type Evaluate = dyn Fn(&Rc<Catalog>, &Expr, &[Value], Computed<'_>) -> Result<Value, SqlError>;

/// What an expression is worked out for.
#[derive(Clone, Copy)]
pub struct Computed<'a> {
    /// The owner of the table. It stands for the invoker, since the result may not depend on who writes the row.
    pub owner: Oid,
    /// `None` for a generated column.
    pub index: Option<&'a Index>,
    /// The time zone that the index or the column has recorded, or `None` for UTC.
    pub zone: Option<&'a str>,
}

impl<'a> Computed<'a> {
    pub fn column_of(table: &'a Table, position: usize) -> Self {
        let (owner, index) = (table.owner, None);
        let zone = table.columns[position].zone.as_deref();
        Self { owner, index, zone }
    }

    pub fn entry_of(table: &Table, index: &'a Index) -> Self {
        let zone = index.zone.as_deref();
        let (owner, index) = (table.owner, Some(index));
        Self { owner, index, zone }
    }
}

/// Gives what an expression that calls routines makes of a row. That must follow from the catalog
/// and the row alone, since an entry is found for removal by working it out again.
#[derive(Clone)]
pub struct Interpreter(pub Rc<Evaluate>);

impl Default for Interpreter {
    fn default() -> Self {
        Self(Rc::new(|_, _, _, _| {
            Err(SqlError::internal("no routine can be run here"))
        }))
    }
}

impl std::fmt::Debug for Interpreter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Interpreter")
    }
}

impl Catalog {
    pub fn compute(
        self: &Rc<Self>,
        expr: &Expr,
        row: &[Value],
        computed: Computed<'_>,
    ) -> Result<Value, SqlError> {
        match computed.index {
            _ if !calls_a_routine(expr) => expr.evaluate(row, &[]),
            Some(index) if index.awaits_renewal() => Err(index.not_renewed()),
            _ => self.interpreter.0(self, expr, row, computed),
        }
    }

    /// The same catalog, but that every role may use every schema.
    pub fn with_open_schemas(&self) -> Self {
        let mut open = self.clone();
        for schema in self.schemas().filter(|it| !it.oid.is_temporary()) {
            let usage = Grant::new(Role::PUBLIC, schema.owner, Privileges::USAGE);
            let acl = Some(Acl::from_iter([usage]));
            open.put(
                Schema {
                    acl,
                    ..Schema::clone(schema)
                }
                .into(),
            );
        }
        open
    }

    /// Whether it is pure, but for calls of routines that claim to be.
    pub fn is_immutable(&self, expr: &Expr) -> bool {
        let Expr::Apply(operation, operands) = expr else {
            return expr.is_pure();
        };
        let is_itself = match operation.routine() {
            Some(call) => self
                .routine(Oid(call.oid))
                .is_some_and(|it| it.traits.stability == crate::Stability::Immutable),
            None => Expr::Apply(*operation, Vec::new()).is_pure(),
        };
        is_itself && operands.iter().all(|it| self.is_immutable(it))
    }

    /// Those that an expression calls itself, the outermost first.
    pub fn routines_in(&self, expr: &Expr) -> Vec<&Rc<Routine>> {
        let Expr::Apply(operation, operands) = expr else {
            return Vec::new();
        };
        let own = operation.routine().and_then(|it| self.routine(Oid(it.oid)));
        own.into_iter()
            .chain(operands.iter().flat_map(|it| self.routines_in(it)))
            .collect()
    }

    /// Those that the generated columns and the indexes of `table`, or of its partitions, call when
    /// the columns at these positions are `assigned`. `None` stands for a whole new row.
    pub fn routines_run_by_write(
        &self,
        table: &Rc<Table>,
        assigned: Option<&[usize]>,
    ) -> BTreeSet<Oid> {
        let is_assigned = |column: &Column| {
            assigned.is_none_or(|all| all.iter().any(|at| table.columns[*at].name == column.name))
        };
        let mut routines = BTreeSet::new();
        for table in self.with_descendants(table) {
            let computed = table
                .computed()
                .filter(|it| assigned.is_none() || table.rests_on(it, &is_assigned));
            routines.extend(
                computed
                    .flat_map(|it| self.routines_in(it))
                    .map(|it| it.oid),
            );
        }
        routines
    }

    /// Where [`compute`](Self::compute) looks for names in a call of `routine`, unless that sets a path.
    pub fn path_for(&self, routine: &Routine) -> Vec<&str> {
        let own = self.schema(routine.schema).map(|it| it.name.as_str());
        own.into_iter().chain(["public"]).collect()
    }
}

impl Index {
    /// Whether it calls a routine, and was built below cluster version 7. Routines gave other results
    /// then, so its entries cannot be found. It is neither read nor written until it is built again.
    pub fn awaits_renewal(&self) -> bool {
        self.personal_schemas.is_none() && self.expressions().any(calls_a_routine)
    }

    /// The error of a new entry in a unique index that is [unreadable](crate::IndexState::Unreadable).
    pub fn cannot_enforce_uniqueness(&self) -> SqlError {
        let message = format!(
            "unique index \"{}\" lacks some rows, and takes no new ones",
            self.name
        );
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("A change has made its function fail for those rows.")
            .with_hint("Correct the function, or delete those rows and REINDEX.")
    }

    /// The error of whatever would work out one of its entries, while it [awaits renewal](Self::awaits_renewal).
    fn not_renewed(&self) -> SqlError {
        let message = format!("index \"{}\" must be built again", self.name);
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("It was built by the rules of release 0.4.0, under which its function may have given other results.")
            .with_hint("REINDEX builds it again. If that fails, drop it, correct the rows, and create it again.")
    }
}

pub fn calls_a_routine(expr: &Expr) -> bool {
    expr.contains(&|it| it.routine().is_some())
}

impl Table {
    /// Its indexes whose keys or predicates call routines.
    pub fn indexes_on_routines(&self) -> impl Iterator<Item = &Index> {
        (self.indexes.iter()).filter(|it| it.expressions().any(calls_a_routine))
    }

    /// Whether it calls a routine anywhere, and is not known to [be renewed](Self::is_renewed).
    pub fn may_be_old(&self) -> bool {
        let defaults = self.columns.iter().filter_map(|it| match &it.source {
            Source::Default(value) => Some(value),
            _ => None,
        });
        let checks = self.constraints.iter().filter_map(|it| match &it.rule {
            crate::Rule::Check(condition) => Some(condition),
            _ => None,
        });
        let conditions = self.conditions();
        let mut all = defaults
            .chain(checks)
            .chain(conditions)
            .chain(self.computed());
        !self.is_renewed && all.any(calls_a_routine)
    }

    /// Whether any of its indexes or generated columns calls a routine.
    pub fn computes_by_routines(&self) -> bool {
        self.computed().any(|it| !it.is_pure())
    }

    /// The expressions of its generated columns and of its indexes.
    fn computed(&self) -> impl Iterator<Item = &Expr> {
        let generated = self.columns.iter().filter_map(|it| match &it.source {
            Source::Generated(value) => Some(value),
            _ => None,
        });
        generated.chain(self.indexes.iter().flat_map(Index::expressions))
    }

    /// Whether `expr` reads such a column, or one that is generated from it.
    fn rests_on(&self, expr: &Expr, is_wanted: &impl Fn(&Column) -> bool) -> bool {
        match expr {
Expr::Column(at) => self.columns.get(*at).is_some_and(|column| is_wanted(column) || matches!(&column.source, Source::Generated(it) if self.rests_on(it, is_wanted))),
_ => expr.operands().iter().any(|it| self.rests_on(it, is_wanted)),
}
    }
}
