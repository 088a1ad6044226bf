//! ALTER TABLE .. ALTER COLUMN.

use schema::{Oid, Source, Table};
use syntax::ast::definition::{Behavior, ColumnAction, ColumnSource};
use value::{SqlError, SqlState};

use super::column::check_column_name;
use super::dependency::Part;
use super::editor::Editor;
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
        use ColumnAction::{
            AddIdentity, DropExpression, DropIdentity, DropNotNull, Rename, SetDefault,
            SetIdentity, SetNotNull, SetType,
        };
        let subject = format!(
            "column \"{}\" of relation \"{}\"",
            table.columns[at].name, table.name
        );
        let complain =
            |state, complaint| Err(SqlError::new(state, format!("{subject} {complaint}")));
        let unready = |complaint| complain(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, complaint);
        let is_in_key = (table.primary_index.iter())
            .any(|it| it.keys.iter().any(|key| key.column() == Some(at)));
        let column = &mut table.columns[at];
        if let AddIdentity(..) = action {
            check_identity_type(column.ty)?;
        }
        match (action, column.source.clone()) {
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
            }
            (SetDefault(_) | DropNotNull, Source::Identity(..)) => {
                return complain(SqlState::SYNTAX_ERROR, "is an identity column");
            }
            (SetDefault(_), Source::Generated(_)) => {
                return complain(SqlState::SYNTAX_ERROR, "is a generated column");
            }
            (SetDefault(Some(value)), _) => {
                self.set_source(table, at, &ColumnSource::Default(value.clone()))?
            }
            (SetNotNull, _) => column.is_not_null = true,
            (DropNotNull, _) if is_in_key => {
                return complain(SqlState::INVALID_TABLE_DEFINITION, "is in a primary key");
            }
            (DropNotNull, _) => column.is_not_null = false,
            (AddIdentity(..), _) if !column.is_not_null => {
                return unready("must be declared NOT NULL before identity can be added");
            }
            (AddIdentity(when, options), Source::Null) => {
                self.set_source(table, at, &ColumnSource::Identity(*when, options.clone()))?;
            }
            (AddIdentity(..), Source::Identity(..)) => {
                return unready("is already an identity column");
            }
            (AddIdentity(..), _) => return unready("already has a default value"),
            (SetIdentity(when, options), Source::Identity(old, sequence)) => {
                column.source = Source::Identity(when.unwrap_or(old), sequence);
                self.configure_sequence(self.sequence(sequence), options)?;
            }
            (SetDefault(None), _)
            | (DropIdentity { .. }, Source::Identity(..))
            | (DropExpression { .. }, Source::Generated(_)) => column.source = Source::Null,
            (DropIdentity { if_exists: true } | DropExpression { if_exists: true }, _) => {
                self.notices.push(format!(
                    "{subject} has nothing of the kind to drop, skipping"
                ));
            }
            (SetIdentity(..) | DropIdentity { .. }, _) => {
                return unready("is not an identity column");
            }
            (DropExpression { .. }, _) => return unready("is not a stored generated column"),
        }
        Ok(())
    }
}
