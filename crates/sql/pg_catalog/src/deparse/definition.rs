//! The definitions of defaults, indexes and constraints.

use catalog::{
    Column, Constraint, Deferral, ForeignKey, Index, IndexKey, Match, ReferentialAction, Relation,
    Rule, Source, Table, Uniqueness,
};
use types::identifier::quote;
use types::{Direction, Expr, Modifier, Nulls, Operation, Type};

use super::{Layout, list};
use crate::Mirror;
use crate::class::Class;
use crate::pg_catalog::indexes::{self, constrained_columns};

impl Mirror {
    /// The expression of a column's DEFAULT or GENERATED clause.
    pub(crate) fn default_of(
        &self,
        table: &Table,
        column: &Column,
        layout: Layout,
    ) -> Option<String> {
        let (Source::Default(value) | Source::Generated(value)) = &column.source else {
            return None;
        };
        Some(
            self.printer(table, layout)
                .assigned(value, (column.ty, column.modifier)),
        )
    }

    pub(crate) fn index_definition(&self, table: &Table, index: &Index, layout: Layout) -> String {
        let unique = if index.is_unique() { "UNIQUE " } else { "" };
        let table_name = match layout {
            Layout::Exact => self.qualified(table.schema, &table.name),
            Layout::Pretty => self.table_name(table),
        };
        let table_name = table
            .partitioning
            .as_ref()
            .map_or("", |_| "ONLY ")
            .to_owned()
            + &table_name;
        let (name, method) = (quote(&index.name), indexes::method(index.method).1);
        let keys = list((index.keys.iter()).map(|key| {
            self.index_key(table, key, layout)
                + &order(
                    table,
                    key,
                    index
                        .extension_for(key)
                        .and_then(|it| self.extension_qualifier(it)),
                )
        }));
        let mut text =
            format!("CREATE {unique}INDEX {name} ON {table_name} USING {method} ({keys})");
        text += &included(table, index);
        if index.uniqueness == Uniqueness::NullsNotDistinct {
            text += " NULLS NOT DISTINCT";
        }
        if !index.options.is_empty() {
            let options = index.options.iter().filter_map(|it| it.split_once('='));
            let options = options.map(|(name, value)| format!("{name}='{value}'"));
            text += &format!(" WITH ({})", list(options));
        }
        if let Some(predicate) = &index.predicate {
            let predicate = self.printer(table, layout).whole(predicate, Type::Boolean);
            text += &format!(" WHERE {predicate}");
        }
        text
    }

    /// One of an index's columns, counted from 0.
    pub(crate) fn index_column(
        &self,
        table: &Table,
        index: &Index,
        place: usize,
        layout: Layout,
    ) -> Option<String> {
        match place.checked_sub(index.keys.len()) {
            None => Some(self.index_key(table, &index.keys[place], layout)),
            Some(place) => Some(names(table, index.included.get(place..=place)?)),
        }
    }

    pub(crate) fn index_key(&self, table: &Table, key: &IndexKey, layout: Layout) -> String {
        self.printer(table, layout).index_key(&key.value, key.ty)
    }

    pub(crate) fn constraint_definition(
        &self,
        table: &Table,
        constraint: &Constraint,
        layout: Layout,
    ) -> String {
        let columns = names(table, &constrained_columns(table, constraint));
        let index = constraint.index().and_then(|oid| table.index(oid));
        let mut text = match (&constraint.rule, index.map(|index| index.uniqueness)) {
            (Rule::PrimaryKey(_), _) => format!("PRIMARY KEY ({columns})"),
            (Rule::Unique(_), Some(Uniqueness::NullsNotDistinct)) => {
                format!("UNIQUE NULLS NOT DISTINCT ({columns})")
            }
            (Rule::Unique(_), _) => format!("UNIQUE ({columns})"),
            (Rule::Check(condition), _) => {
                let condition = self.printer(table, layout).whole(condition, Type::Boolean);
                format!("CHECK ({condition})")
            }
            (Rule::ForeignKey(key), _) => {
                format!("FOREIGN KEY ({columns}) {}", self.references(table, key))
            }
        };
        text.extend(index.map(|index| included(table, index)));
        if constraint.is_no_inherit {
            text += " NO INHERIT";
        }
        if !constraint.is_validated {
            text += " NOT VALID";
        }
        text
    }

    pub(crate) fn domain_check_definition(
        &self,
        check: &Constraint,
        layout: Layout,
    ) -> Option<String> {
        let condition = self
            .printer_over(&[], layout)
            .whole(check.condition()?, Type::Boolean);
        Some(format!(
            "CHECK ({condition}){}",
            if check.is_validated { "" } else { " NOT VALID" }
        ))
    }

    fn references(&self, table: &Table, key: &ForeignKey) -> String {
        let mut text = "REFERENCES ".to_owned();
        if let Some(parent) = self.catalog().table(key.parent) {
            let columns = names(parent, &key.parent_columns);
            text += &format!("{}({columns})", self.table_name(parent));
        }
        if key.matching == Match::Full {
            text += " MATCH FULL";
        }
        for (event, action) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
            if action != ReferentialAction::NoAction {
                text += &format!(" ON {event} {}", action_name(action));
            }
        }
        if !key.set_on_delete.is_empty() {
            text += &format!(" ({})", names(table, &key.set_on_delete));
        }
        text + match key.deferral {
            Deferral::NotDeferrable => "",
            Deferral::InitiallyImmediate => " DEFERRABLE",
            Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
        }
    }

    fn table_name(&self, table: &Table) -> String {
        let relation: Option<Relation<'_>> = self.catalog().relation(table.oid);
        relation.map_or_else(String::new, |it| self.class_name(Class::Made(it)))
    }
}

pub fn action_name(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "NO ACTION",
        ReferentialAction::Restrict => "RESTRICT",
        ReferentialAction::Cascade => "CASCADE",
        ReferentialAction::SetNull => "SET NULL",
        ReferentialAction::SetDefault => "SET DEFAULT",
    }
}

/// The name and the type of each of an index's columns.
pub fn index_columns<'a>(
    table: &'a Table,
    index: &'a Index,
) -> impl Iterator<Item = (&'a str, Type, Option<Modifier>)> {
    let column = |position: usize| {
        let column = &table.columns[position];
        (column.name.as_str(), column.ty, column.modifier)
    };
    let keys = index.keys.iter().map(move |key| match key.value {
        Expr::Column(position) => column(position),
        Expr::Apply(Operation::Function(it, _), _) if !it.is_operator() => {
            (it.name(), key.ty, None)
        }
        _ => ("expr", key.ty, None),
    });
    keys.chain(index.included.iter().copied().map(column))
}

fn names(table: &Table, columns: &[usize]) -> String {
    list(columns.iter().map(|&it| quote(&table.columns[it].name)))
}

fn included(table: &Table, index: &Index) -> String {
    match &index.included[..] {
        [] => String::new(),
        columns => format!(" INCLUDE ({})", names(table, columns)),
    }
}

/// All that follows a key's value, where it is not the default. `schema` is that of its operator class, if it needs one.
fn order(table: &Table, key: &IndexKey, schema: Option<String>) -> String {
    let inherited = key
        .column()
        .and_then(|it| table.columns[it].collation.as_ref());
    let collation = key.collation.iter().filter(|it| Some(*it) != inherited);
    let collation = collation.map(|name| format!(" COLLATE {}", quote(name)));
    let (class, schema) = (
        key.operator_class.iter(),
        schema.map_or(String::new(), |it| it + "."),
    );
    collation
        .chain(class.map(|class| format!(" {schema}{class}")))
        .collect::<String>()
        + match (key.direction, key.nulls) {
            (Direction::Ascending, Nulls::Last) => "",
            (Direction::Ascending, Nulls::First) => " NULLS FIRST",
            (Direction::Descending, Nulls::First) => " DESC",
            (Direction::Descending, Nulls::Last) => " DESC NULLS LAST",
        }
}
