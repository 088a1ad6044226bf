//! Constraints, among which the standard counts each NOT NULL.

use std::borrow::Cow;

use catalog::{
    Column, Constraint, Deferral, Extent, ForeignKey, Match, Privileges, Rule, Securable, Table,
    Uniqueness,
};

use crate::Mirror;
use crate::deparse::{Layout, action_name};
use crate::pg_catalog::indexes::{constrained_columns, deferral};
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        table_constraints 13411, Catalog |mirror|
        for (table, it) in restrictions(mirror).filter(|it| is_restricted_by(mirror, it.0)) =>
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = it.name(table),
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(table.schema),
        table_name name = &table.name,
        constraint_type varchar = it.kind(),
        is_deferrable varchar = it.deferral() != Deferral::NotDeferrable,
        initially_deferred varchar = it.deferral() == Deferral::InitiallyDeferred,
        enforced varchar = true,
        nulls_distinct varchar = match it {
            Restriction::Named(Constraint { rule: Rule::Unique(index), .. }) => {
                table.index(*index).map(|it| it.uniqueness == Uniqueness::NullsDistinct)
            }
            _ => None,
        },
    },
    relation! {
        check_constraints 13260, Catalog |mirror|
        for (table, it) in restrictions(mirror)
            .filter(|(table, it)| it.kind() == "CHECK" && mirror.acts_as(table.owner)) =>
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = it.name(table),
        check_clause varchar = match it {
            Restriction::NotNull(column) => format!("{} IS NOT NULL", column.name),
            Restriction::Named(check) => {
                (mirror.constraint_definition(table, check, Layout::Exact)).split_off("CHECK ".len())
            }
        },
    },
    relation! {
        key_column_usage 13329, Catalog |mirror| for (table, it, place, column) in
            keys(mirror).filter(|(table, .., column)| {
                let column = Extent::Column(table.columns[*column].number);
                mirror.shows_oid(table.oid, column, Securable::Column.privileges())
            }) =>
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = &it.name,
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(table.schema),
        table_name name = &table.name,
        column_name name = &table.columns[column].name,
        ordinal_position int4 = place + 1,
        position_in_unique_constraint int4 = it.foreign_key().and_then(|key| {
            let index = mirror.catalog().table(key.parent)?.index(key.parent_index)?;
            Some(index.columns()?.iter().position(|it| *it == key.parent_columns[place])? + 1)
        }),
    },
    relation! {
        referential_constraints 13339, Catalog |mirror| for (table, it, key, unique) in
            mirror.constraints().filter(|it| is_restricted_by(mirror, it.0)).filter_map(|(table, it)| {
                Some((table, it, it.foreign_key()?, referenced(mirror, it.foreign_key()?)))
            }) =>
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = &it.name,
        unique_constraint_catalog name = unique.and(mirror.database()),
        unique_constraint_schema name = unique.and_then(|it| mirror.schema_name(it.0.schema)),
        unique_constraint_name name = unique.map(|(_, unique)| &unique.name),
        match_option varchar = if key.matching == Match::Full { "FULL" } else { "NONE" },
        update_rule varchar = action_name(key.on_update),
        delete_rule varchar = action_name(key.on_delete),
    },
    relation! {
        constraint_column_usage 13300, Catalog |mirror| for (table, it, used, column) in
            mirror.constraints().flat_map(|(table, it)| {
                let (used, columns) = usage(mirror, table, it);
                columns.into_iter().map(move |column| (table, it, used, column))
            }).filter(|it| mirror.acts_as(it.2.owner)) =>
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(used.schema),
        table_name name = &used.name,
        column_name name = &used.columns[column].name,
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = &it.name,
    },
    relation! {
        constraint_table_usage 13305, Catalog |mirror|
        for (table, it) in mirror.constraints()
            .filter(|(table, it)| !is_check(it) && mirror.acts_as(usage(mirror, table, it).0.owner)) =>
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(usage(mirror, table, it).0.schema),
        table_name name = &usage(mirror, table, it).0.name,
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(table.schema),
        constraint_name name = &it.name,
    },
];

#[derive(Clone, Copy)]
enum Restriction<'a> {
    Named(&'a Constraint),
    NotNull(&'a Column),
}

impl<'a> Restriction<'a> {
    fn name(self, table: &Table) -> Cow<'a, str> {
        match self {
            Self::Named(constraint) => constraint.name.as_str().into(),
            Self::NotNull(column) => {
                format!("{}_{}_{}_not_null", table.schema, table.oid, column.number).into()
            }
        }
    }

    fn kind(self) -> &'static str {
        match self {
            Self::NotNull(_) => "CHECK",
            Self::Named(constraint) => match constraint.rule {
                Rule::PrimaryKey(_) => "PRIMARY KEY",
                Rule::Unique(_) => "UNIQUE",
                Rule::Check(_) => "CHECK",
                Rule::ForeignKey(_) => "FOREIGN KEY",
            },
        }
    }

    fn deferral(self) -> Deferral {
        match self {
            Self::Named(constraint) => deferral(constraint),
            Self::NotNull(_) => Deferral::NotDeferrable,
        }
    }
}

fn restrictions(mirror: &Mirror) -> impl Iterator<Item = (&Table, Restriction<'_>)> {
    let named = (mirror.constraints()).map(|(table, it)| (table, Restriction::Named(it)));
    named.chain(mirror.catalog().tables().flat_map(|table| {
        let columns = table.visible_columns().filter(|(_, it)| it.is_not_null);
        columns.map(|(_, column)| (&**table, Restriction::NotNull(column)))
    }))
}

/// Whether the current role may do more than read the table, and so is shown its constraints.
fn is_restricted_by(mirror: &Mirror, table: &Table) -> bool {
    mirror.shows_oid(
        table.oid,
        Extent::AnyColumn,
        Privileges::all() - Privileges::SELECT,
    )
}

fn is_check(constraint: &Constraint) -> bool {
    matches!(constraint.rule, Rule::Check(_))
}

/// Each column of each key: its place in the key, and its position in the table.
fn keys(mirror: &Mirror) -> impl Iterator<Item = (&Table, &Constraint, usize, usize)> {
    let keys = mirror.constraints().filter(|(_, it)| !is_check(it));
    keys.flat_map(|(table, key)| {
        let columns = constrained_columns(table, key).into_iter().enumerate();
        columns.map(move |(place, column)| (table, key, place, column))
    })
}

/// The constraint to which a foreign key refers, unless that is only an index.
fn referenced<'a>(mirror: &'a Mirror, key: &ForeignKey) -> Option<(&'a Table, &'a Constraint)> {
    let parent = mirror.catalog().table(key.parent)?;
    let mut constraints = parent.constraints.iter();
    let unique = constraints.find(|it| it.index() == Some(key.parent_index))?;
    Some((parent, unique))
}

/// The table and the columns that a constraint uses. For a foreign key, those are its parent's.
fn usage<'a>(mirror: &'a Mirror, table: &'a Table, it: &Constraint) -> (&'a Table, Vec<usize>) {
    let parent = |key: &ForeignKey| {
        let parent = mirror.catalog().table(key.parent)?;
        Some((&**parent, key.parent_columns.clone()))
    };
    (it.foreign_key().and_then(parent)).unwrap_or_else(|| (table, constrained_columns(table, it)))
}
