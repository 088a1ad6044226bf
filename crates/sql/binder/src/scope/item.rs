//! The names that FROM gives to its row.

use parser::ast::QualifiedName;
use types::{Expr, Operation, SqlError, SqlState, Type, Value};

use super::Typed;
use crate::{Bound, ResultColumn};

/// A table, a subquery, a function or a join.
#[derive(Default)]
pub struct Item {
    /// A join or a subquery need have none.
    pub name: Option<String>,
    /// That of a relation which has no alias.
    pub schema: Option<String>,
    pub columns: Vec<ItemColumn>,
    /// The columns that a table or a view has now, which are the fields of its whole row. It is kept
    /// only where aliases, or the names that an enclosing view knows, may differ from those.
    pub own_columns: Option<Vec<ItemColumn>>,
    /// The type of its whole row, if it is a table or a view.
    pub row_type: Option<catalog::Oid>,
    /// Inside a join, its columns can be named only along with it. The join has its own.
    pub needs_qualifier: bool,
    /// The value of the hidden column `tableoid`.
    pub oid: Option<u32>,
    /// If it is a table.
    pub stored: Option<StoredItem>,
    /// How many earlier items, of any level, [share a constant](Self::shares_a_constant) with it.
    pub repeats: usize,
    /// Null just when an outer join has put nulls in place of its row.
    pub witness: Option<Expr>,
    /// A function with one column, whose whole row is that column's value.
    pub is_scalar: bool,
    /// Whether it is what a statement writes, or the `excluded` row of that.
    pub is_target: bool,
    /// Whether it is the alias that `USING` gives to the columns that it merges.
    pub is_of_using: bool,
    /// Whether it is a join whose columns, or those of a join inside it, are named by a list of aliases.
    pub has_listed_columns: bool,
}

#[derive(Clone)]
pub struct ItemColumn {
    pub description: ResultColumn,
    /// Reads the row of FROM.
    pub value: Expr,
    /// While a view is being defined: what naming this reads.
    pub source: Option<Provenance>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Provenance {
    /// One of the view's sources, and a position in it.
    Column(usize, usize),
    /// One of the row types that the view takes apart, and a place in it.
    Field(usize, usize),
    /// In a bound body: one of the row types of its bindings, and a position in its owner.
    Bound(usize, usize),
    /// In a text that was bound before: a column that has since been dropped.
    Dropped,
}

impl Item {
    /// One whose columns are those of the row from `first` on.
    pub fn new(name: Option<&str>, columns: Vec<ResultColumn>, first: usize) -> Self {
        let placed = (first..).zip(columns);
        Self {
            name: name.map(str::to_owned),
            columns: placed.map(ItemColumn::at).collect(),
            ..Self::default()
        }
    }

    pub fn answers_to(&self, qualifier: &QualifiedName) -> bool {
        self.name.as_ref() == Some(&qualifier.name)
            && (qualifier.schema.is_none() || qualifier.schema == self.schema)
    }

    pub fn columns_named(&self, name: &str) -> impl Iterator<Item = &ItemColumn> {
        (self.columns.iter()).filter(move |column| column.description.name == name)
    }

    /// One that `*` leaves out.
    pub fn hidden_column(&self, name: &str) -> Option<ItemColumn> {
        if let Some(column) = self.stored.as_ref().and_then(|it| it.system_column(name)) {
            return Some(ItemColumn {
                value: self.unless_absent(column.value),
                ..column
            });
        }
        let oid = self.oid.filter(|_| name == "tableoid")?;
        let value = self.spell_apart(Expr::Constant(i64::from(oid).into()));
        Some(ItemColumn {
            description: ResultColumn::new(name, Type::Oid),
            value: self.unless_absent(value),
            source: None,
        })
    }

    /// Whether both have the same `tableoid`, or the same whole row for want of columns.
    pub fn shares_a_constant(&self, other: &Self) -> bool {
        self.oid.is_some() && self.oid == other.oid
            || self.columns.is_empty() && other.columns.is_empty()
    }

    /// Each item spells such a constant in its own way, or a grouping set would make nulls of all or of none.
    pub fn spell_apart(&self, constant: Expr) -> Expr {
        let mut operands = vec![Expr::Constant(Value::Null); self.repeats + 1];
        operands.push(constant);
        Expr::Apply(Operation::Coalesce, operands)
    }

    /// `value`, or null where an outer join found no row of this item.
    pub fn unless_absent(&self, value: Expr) -> Expr {
        let Some(witness) = self.witness.clone() else {
            return value;
        };
        let is_absent = Expr::Apply(Operation::IsNull, vec![witness]);
        let arms = vec![is_absent, Expr::Constant(Value::Null), value];
        Expr::Apply(Operation::Case, arms)
    }

    pub fn rename(&mut self, alias: &parser::ast::Alias) -> Bound<()> {
        let (available, specified) = (self.columns.len(), alias.columns.len());
        if specified > available {
            let message = format!(
                "table \"{}\" has {available} columns available but {specified} columns specified",
                alias.name
            );
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        (self.name, self.schema) = (Some(alias.name.clone()), None);
        for (column, name) in self.columns.iter_mut().zip(&alias.columns) {
            column.description.name.clone_from(name);
        }
        Ok(())
    }

    /// Two relations of one name may stand side by side if they are in different schemas.
    pub fn clashes_with(&self, other: &Self) -> bool {
        let differ = self.schema.is_some() && other.schema.is_some() && self.schema != other.schema;
        self.name.is_some() && self.name == other.name && !differ
    }
}

impl ItemColumn {
    pub fn at((position, description): (usize, ResultColumn)) -> Self {
        Self {
            description,
            value: Expr::Column(position),
            source: None,
        }
    }

    /// One that was dropped is never read, but keeps its place in a list of aliases.
    pub fn dropped(position: usize, name: &str) -> Self {
        Self {
            source: Some(Provenance::Dropped),
            ..Self::at((position, ResultColumn::new(name, Type::Text)))
        }
    }

    pub fn is_dropped(&self) -> bool {
        self.source == Some(Provenance::Dropped)
    }

    pub fn typed(&self) -> Typed {
        self.description.typed(self.value.clone())
    }
}

/// What the system columns of a table are made from.
pub struct StoredItem {
    pub table: std::rc::Rc<catalog::Table>,
    /// Where its columns begin in the row of FROM.
    pub first: usize,
    pub router: Option<std::rc::Rc<catalog::Router>>,
    /// It is known only for the rows that an INSERT returns.
    pub xmax: Option<Expr>,
    /// Whether `ctid` changes with the row's values. A shard below cluster version 9 cannot work that out.
    pub has_versioned_ctid: bool,
}

impl StoredItem {
    fn system_column(&self, name: &str) -> Option<ItemColumn> {
        let key = || {
            self.table
                .key
                .iter()
                .map(|at| Expr::Column(self.first + at))
                .collect()
        };
        let (value, ty, number) = match (name, &self.router) {
            ("tableoid", Some(router)) => (router.leaf_oid(self.first), Type::Oid, -6),
            ("ctid", None) if self.has_versioned_ctid => {
                let columns = self.table.visible_columns();
                let values = columns.map(|(at, _)| Expr::Column(self.first + at));
                (
                    Expr::row_version(Expr::row_id(key()), values),
                    Type::Tid,
                    -1,
                )
            }
            ("ctid", None) => (Expr::row_id(key()), Type::Tid, -1),
            ("xmax", None) => (self.xmax.clone()?, Type::Oid, -4),
            _ => return None,
        };
        let description = ResultColumn {
            origin: Some((self.table.oid, number)),
            ..ResultColumn::new(name, ty)
        };
        Some(ItemColumn {
            description,
            value,
            source: None,
        })
    }
}
