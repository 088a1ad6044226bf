//! The types that come with each table and view: that of its rows, and that of arrays of those.
//!
//! The catalogs list them, since tools find a table's columns by way of its type. No value has one:
//! a whole row is a `record`.

use catalog::Relation::{Table, View};
use catalog::{Oid, Relation};
use types::Type;
use types::identifier::quote;

use crate::Mirror;
use crate::class::Class;

/// A longer name is cut short.
const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Copy)]
pub struct RowType<'a> {
    pub relation: Relation<'a>,
    pub is_array: bool,
}

impl<'a> RowType<'a> {
    pub fn of(class: Class<'a>) -> Option<Self> {
        match class {
            Class::Made(relation @ (Table(_) | View(_))) => Some(Self {
                relation,
                is_array: false,
            }),
            _ => None,
        }
    }

    pub fn array(self) -> Self {
        Self {
            is_array: true,
            ..self
        }
    }

    pub fn row(self) -> Self {
        Self {
            is_array: false,
            ..self
        }
    }

    pub fn oid(self) -> Oid {
        Oid(self.relation.oid().of_row_type().0 + u32::from(self.is_array))
    }

    /// The type whose layout and formats it has.
    pub fn kindred(self) -> Type {
        let array = Type::Record.array().filter(|_| self.is_array);
        array.unwrap_or(Type::Record)
    }
}

impl Mirror {
    pub(crate) fn row_types(&self) -> impl Iterator<Item = RowType<'_>> {
        (self.classes().filter_map(RowType::of)).flat_map(|row| [row, row.array()])
    }

    pub(crate) fn row_type(&self, oid: Oid) -> Option<RowType<'_>> {
        let relation = self.catalog().relation(Oid(oid.0 - oid.0 % Oid::STEP))?;
        let row = RowType::of(Class::Made(relation))?;
        [row, row.array()].into_iter().find(|it| it.oid() == oid)
    }

    /// By the name that `pg_type` has for it.
    pub(crate) fn row_type_named(&self, schema: Option<&str>, name: &str) -> Option<RowType<'_>> {
        self.find(schema, |schema| {
            let row = |name| self.row_type_in(schema, name);
            let stems = (1..=name.len()).map_while(|length| {
                let (prefix, stem) = name.split_at_checked(length)?;
                prefix.ends_with('_').then_some(stem)
            });
            let mut arrays = stems.filter_map(row).map(RowType::array);
            row(name).or_else(|| arrays.find(|it| self.row_type_catalog_name(*it) == name))
        })
    }

    fn row_type_in(&self, schema: Oid, name: &str) -> Option<RowType<'_>> {
        RowType::of(Class::Made(self.catalog().relation_in(schema, name)?))
    }

    /// Its name in `pg_type`. That of an array has as many underscores before it as make it free.
    pub(crate) fn row_type_catalog_name(&self, ty: RowType<'_>) -> String {
        let (schema, mut name) = (ty.relation.schema(), ty.relation.name().to_owned());
        let is_taken = |name: &str| {
            self.row_type_in(schema, name).is_some()
                || self.catalog().user_type_in(schema, name).is_some()
        };
        if ty.is_array {
            let stem = name.trim_start_matches('_');
            let spell = |underscores| "_".repeat(underscores) + stem;
            let mut chosen = 0;
            // The arrays of `t` and of `_t` want the same names, and that of `t` chooses first.
            for own in (0..=name.len() - stem.len()).filter(|&it| is_taken(&spell(it))) {
                chosen = chosen.max(own) + 1;
                while is_taken(&spell(chosen)) {
                    chosen += 1;
                }
            }
            name = spell(chosen);
        }
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        name
    }

    pub(crate) fn is_row_type_visible(&self, ty: RowType<'_>) -> bool {
        let name = self.row_type_catalog_name(ty);
        let is_hidden = Type::from_catalog_name(&name).is_some();
        !is_hidden && (self.row_type_named(None, &name)).is_some_and(|it| it.oid() == ty.oid())
    }

    /// As SQL writes it.
    pub(crate) fn row_type_name(&self, ty: RowType<'_>) -> String {
        let name = match self.is_row_type_visible(ty.row()) {
            true => quote(ty.relation.name()).into(),
            false => self.qualified(ty.relation.schema(), ty.relation.name()),
        };
        name + if ty.is_array { "[]" } else { "" }
    }
}
