//! Turns what the catalog holds back into SQL, laid out as PostgreSQL lays it out: tools take these
//! texts apart with patterns.

mod constant;
mod definition;
mod expression;
mod key;
mod parentheses;
mod routine;
mod typing;
mod view;

use std::fmt;

use catalog::{Oid, Relation, Rule};
use types::{Expr, Type};

pub use definition::{action_name, index_columns};
pub use key::show_key;
pub use routine::language;

use crate::Mirror;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// With every operation in parentheses.
    Exact,
    Pretty,
}

/// Where an expression is kept. The catalogs show this where PostgreSQL's show its parse trees, and
/// `pg_get_expr` follows it.
pub enum Stored {
    /// By its table and the number of its column.
    Default(Oid, i16),
    Check(Oid),
    /// Those of an index's keys that are no mere columns.
    Keys(Oid),
    Predicate(Oid),
    DomainDefault(Oid),
    /// Those of a routine's parameters.
    Defaults(Oid),
    /// Of a partition.
    Bound(Oid),
    /// That of a table's membership of a publication.
    RowFilter(Oid),
}

impl fmt::Display for Stored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default(table, column) => write!(f, "default {table} {column}"),
            Self::Check(constraint) => write!(f, "check {constraint}"),
            Self::Defaults(routine) => write!(f, "defaults {routine}"),
            Self::RowFilter(membership) => write!(f, "filter {membership}"),
            Self::Keys(index) => write!(f, "keys {index}"),
            Self::Bound(table) => write!(f, "bound {table}"),
            Self::DomainDefault(domain) => write!(f, "domain {domain}"),
            Self::Predicate(index) => write!(f, "predicate {index}"),
        }
    }
}

impl Stored {
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let (kind, oid) = (words.next()?, Oid(words.next()?.parse().ok()?));
        match kind {
            "default" => Some(Self::Default(oid, words.next()?.parse().ok()?)),
            "check" => Some(Self::Check(oid)),
            "defaults" => Some(Self::Defaults(oid)),
            "filter" => Some(Self::RowFilter(oid)),
            "keys" => Some(Self::Keys(oid)),
            "bound" => Some(Self::Bound(oid)),
            "domain" => Some(Self::DomainDefault(oid)),
            "predicate" => Some(Self::Predicate(oid)),
            _ => None,
        }
    }
}

impl Mirror {
    /// An expression over `table`, of type `ty`, as SQL.
    pub fn spell(&self, table: &catalog::Table, expression: &Expr, ty: Type) -> String {
        self.printer(table, Layout::Exact).whole(expression, ty)
    }

    /// Likewise, less the casts that storing it in a column of that type implies.
    pub fn spell_stored(
        &self,
        table: &catalog::Table,
        expression: &Expr,
        ty: catalog::FullType,
    ) -> String {
        self.printer(table, Layout::Exact).assigned(expression, ty)
    }

    /// How many fields a row has, if `row` shows that without any table's columns.
    pub fn width_of(&self, row: &Expr) -> Option<usize> {
        Some(self.printer_over(&[], Layout::Exact).fields_of(row)?.len())
    }

    /// Any expression over the table's row, for people to read.
    pub fn show(&self, table: &catalog::Table, expression: &Expr) -> String {
        self.printer(table, Layout::Pretty).plain(expression)
    }

    pub(crate) fn stored_expression(&self, stored: &Stored, layout: Layout) -> Option<String> {
        let index = |oid| match self.catalog().relation(oid)? {
            Relation::Index(table, index) => Some((self.printer(table, layout), index)),
            _ => None,
        };
        match *stored {
            Stored::Default(table, number) => {
                let table = self.catalog().table(table)?;
                let column = table.columns.iter().find(|it| it.number == number)?;
                self.default_of(table, column, layout)
            }
            Stored::Bound(oid) => self.partition_bound(oid),
            Stored::DomainDefault(oid) => {
                let domain = self.catalog().user_type(oid)?.domain()?;
                Some(
                    self.printer_over(&[], layout)
                        .assigned(domain.default.as_ref()?, (domain.ty, domain.modifier)),
                )
            }
            Stored::Check(oid) if let Some((_, check)) = self.catalog().domain_constraint(oid) => {
                Some(
                    self.printer_over(&[], layout)
                        .whole(check.condition()?, Type::Boolean),
                )
            }
            Stored::Check(oid) => {
                let (table, constraint) = self.catalog().constraint(oid)?;
                let Rule::Check(condition) = &constraint.rule else {
                    return None;
                };
                Some(self.printer(table, layout).whole(condition, Type::Boolean))
            }
            Stored::Defaults(oid) => Some(list(
                self.catalog()
                    .routine(oid)?
                    .inputs()
                    .filter_map(|it| self.parameter_default(it)),
            )),
            Stored::RowFilter(oid) => {
                let (_, entry) = self
                    .catalog()
                    .published_tables()
                    .find(|it| it.1.oid == oid)?;
                let printer = self.printer(self.catalog().table(entry.table)?, layout);
                Some(printer.whole(entry.filter.as_ref()?, Type::Boolean))
            }
            Stored::Keys(oid) => {
                let (printer, index) = index(oid)?;
                let keys = index.keys.iter().filter(|key| key.column().is_none());
                Some(list(keys.map(|key| printer.whole(&key.value, key.ty))))
            }
            Stored::Predicate(oid) => {
                let (printer, index) = index(oid)?;
                Some(printer.whole(index.predicate.as_ref()?, Type::Boolean))
            }
        }
    }
}

/// The positions that `expression` reads, in the order in which it first names them.
pub fn columns_in(expression: &Expr) -> Vec<usize> {
    if let Expr::Column(position) = expression {
        return vec![*position];
    }
    let mut columns = Vec::new();
    for column in expression.operands().iter().flat_map(columns_in) {
        if !columns.contains(&column) {
            columns.push(column);
        }
    }
    columns
}

fn list(items: impl IntoIterator<Item = impl Into<String>>) -> String {
    Vec::from_iter(items.into_iter().map(Into::into)).join(", ")
}
