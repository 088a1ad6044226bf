//! ALTER TABLE .. ALTER COLUMN.

use catalog::{Oid, Source, Table};
use parser::ast::definition::{Behavior, ColumnAction, ColumnSource};
use types::{SqlError, SqlState, Type};

use super::column::check_column_name;
use super::dependency::Part;
use super::editor::Editor;
use super::options;
use super::sequence::check_identity_type;
use crate::Bound;

impl Editor<'_> {
    pub fn alter_column(&mut self, oid: Oid, at: usize, action: &ColumnAction) -> Bound<()> {
        let source = self.table(oid).columns[at].source.clone();
        self.change_table(oid, |editor, table| editor.change_column(table, at, action))?;
        match (action, source) {
            (ColumnAction::DropIdentity { .. }, Source::Identity(_, sequence)) => {
                self.drop_parts(&[Part::whole(sequence)], Behavior::Restrict)
            }
            (ColumnAction::SetType { .. }, _) => self.check_foreign_keys_of(oid),
            _ => Ok(()),
        }
    }

    fn change_column(&mut self, table: &mut Table, at: usize, action: &ColumnAction) -> Bound<()> {
        use ColumnAction::{DropNotNull, Rename, SetDefault, SetNotNull, SetType};
        let key = table.primary_index.as_ref().and_then(|it| it.columns());
        let identity = table.identity_index().and_then(|it| it.columns());
        match (action, &table.columns[at].source) {
            (Rename(name), _) => {
                check_column_name(table, name)?;
                table.columns[at].name.clone_from(name);
            }
            (
                SetType {
                    type_name,
                    collation,
                    using,
                },
                _,
            ) => {
                self.set_type(table, at, type_name, collation.as_deref(), using.as_ref())?;
                table.columns[at].is_reservable &= is_exact_number(table.columns[at].ty);
            }
            (SetDefault(_) | DropNotNull, Source::Identity(..)) => {
                return complain(table, at, SqlState::SYNTAX_ERROR, "is an identity column");
            }
            (SetDefault(_), Source::Generated(_)) => {
                return complain(table, at, SqlState::SYNTAX_ERROR, "is a generated column");
            }
            (SetDefault(Some(value)), _) => {
                self.set_source(table, at, &ColumnSource::Default(value.clone()))?;
            }
            (SetDefault(None), _) => table.columns[at].source = Source::Null,
            (ColumnAction::Advise, _) => {}
            (SetNotNull, _) => table.columns[at].is_not_null = true,
            (DropNotNull, _) if key.is_some_and(|key| key.contains(&at)) => {
                let state = SqlState::INVALID_TABLE_DEFINITION;
                return complain(table, at, state, "is in a primary key");
            }
            (DropNotNull, _) if identity.is_some_and(|it| it.contains(&at)) => {
                let state = SqlState::INVALID_TABLE_DEFINITION;
                return complain(table, at, state, "is in index used as replica identity");
            }
            (DropNotNull, _) => table.columns[at].is_not_null = false,
            (ColumnAction::SetOptions(given), _) => {
                for option in given
                    .iter()
                    .filter(|it| !options::COLUMN_ADVICE.contains(&&*it.name))
                {
                    let is_reservable = options::is_reservable(option)?;
                    if is_reservable {
                        check_reservable(table, at)?;
                    }
                    table.columns[at].is_reservable = is_reservable;
                }
            }
            (ColumnAction::ResetOptions(names), _) => {
                table.columns[at].is_reservable &=
                    !names.iter().any(|it| it == options::RESERVABLE);
            }
            _ => self.change_generation(table, at, action)?,
        }
        Ok(())
    }

    /// The actions on identities and on generated columns.
    fn change_generation(
        &mut self,
        table: &mut Table,
        at: usize,
        action: &ColumnAction,
    ) -> Bound<()> {
        use ColumnAction::{AddIdentity, DropExpression, DropIdentity, SetIdentity};
        let column = &mut table.columns[at];
        if let AddIdentity(..) = action {
            check_identity_type(column.ty)?;
        }
        let complaint = match (action, column.source.clone()) {
            (AddIdentity(..), _) if !column.is_not_null => {
                "must be declared NOT NULL before identity can be added"
            }
            (AddIdentity(when, options), Source::Null) => {
                let source = ColumnSource::Identity(*when, options.clone());
                return self.set_source(table, at, &source);
            }
            (AddIdentity(..), Source::Identity(..)) => "is already an identity column",
            (AddIdentity(..), _) => "already has a default value",
            (SetIdentity(when, options), Source::Identity(old, sequence)) => {
                column.source = Source::Identity(when.unwrap_or(old), sequence);
                return self.configure_sequence(self.sequence(sequence), options);
            }
            (DropIdentity { .. }, Source::Identity(..))
            | (DropExpression { .. }, Source::Generated(_)) => {
                column.source = Source::Null;
                return Ok(());
            }
            (DropExpression { .. }, _) => "is not a stored generated column",
            _ => "is not an identity column",
        };
        let state = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
        match (action, complain(table, at, state, complaint)) {
            (DropIdentity { if_exists: true } | DropExpression { if_exists: true }, Err(error)) => {
                self.notices.push(format!("{}, skipping", error.message));
                Ok(())
            }
            (_, refusal) => refusal,
        }
    }
}

fn check_reservable(table: &Table, at: usize) -> Bound<()> {
    let column = &table.columns[at];
    let complaint = match column.source {
        _ if !is_exact_number(column.ty) => "is not an integer or a numeric",
        _ if column.modifier.is_some_and(|it| it.as_domain().is_some()) => "is of a domain",
        _ if table.key.contains(&at) => "is in a primary key",
        Source::Generated(_) => "is a generated column",
        _ => return Ok(()),
    };
    let complaint = format!("{complaint}, so it cannot be reservable");
    complain(table, at, SqlState::INVALID_TABLE_DEFINITION, &complaint)
}

/// Only these come to the same sum in any order.
fn is_exact_number(ty: Type) -> bool {
    ty.is_integer() || ty == Type::Numeric
}

fn complain(table: &Table, at: usize, state: SqlState, complaint: &str) -> Bound<()> {
    let (column, table) = (&table.columns[at].name, &table.name);
    let message = format!("column \"{column}\" of relation \"{table}\" {complaint}");
    Err(SqlError::new(state, message))
}
