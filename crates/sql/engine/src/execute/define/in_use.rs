//! Refuses to change a table from under a cursor of the same session, as PostgreSQL does.
//!
//! Nor may a routine change how a table is stored while its caller writes that table. The caller would go
//! on by its old plan, so its rows or their entries would be lost.

use catalog::{Index, Table};
use catalog_store::Settled;
use parser::ast::definition::{Action, ColumnAction, Command, Definition, Kind};
use types::{SqlError, SqlState};

use crate::SessionState;

pub fn refuse_if_under_a_cursor(
    definition: &Definition,
    settled: &Settled,
    session_state: &SessionState,
) -> Result<(), SqlError> {
    let (before, after) = (&settled.before, &settled.alteration.catalog);
    for old in (settled.alteration.changed.iter()).filter_map(|oid| before.table(*oid)) {
        let mut stores = old.indexes.iter().map(|it| it.id).chain([old.id]);
        let (calls, new) = (&session_state.calls, after.table(old.oid));
        let is_used =
            stores.any(|it| session_state.stores_in_use.contains(&it) || calls.is_using(it));
        if is_used && new.is_none_or(|new| disturbs(&definition.command, old, new))
            || calls.is_writing(old.id) && new.is_some_and(|new| is_stored_otherwise(old, new))
        {
            let message = format!(
                "cannot {} \"{}\" because it is being used by active queries in this session",
                definition.tag, old.name
            );
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
        }
    }
    Ok(())
}

/// A change to a type or a function can do that, without naming the table.
fn is_stored_otherwise(old: &Table, new: &Table) -> bool {
    let is_rebuilt = |index: &Index| new.index(index.oid).is_some_and(|it| it.id != index.id);
    !new.reads_rows_as(old) || old.indexes.iter().any(is_rebuilt)
}

/// A new name, a comment, a grant or a lock does not, nor does becoming another table's parent.
fn disturbs(command: &Command, old: &Table, new: &Table) -> bool {
    match command {
        Command::Alter(alter) => {
            let only_names = |it: &Action| {
                matches!(
                    it,
                    Action::Rename(_)
                        | Action::SetSchema(_)
                        | Action::Column(_, ColumnAction::Rename(_))
                        | Action::RenameConstraint(..)
                )
            };
            alter.kind == Kind::Table
                && alter.name.name == old.name
                && !alter.actions.iter().all(only_names)
        }
        Command::CreateIndex(_)
        | Command::Reindex(..)
        | Command::Truncate(_)
        | Command::Refresh(_) => true,
        Command::Drop(_) => new.indexes.len() < old.indexes.len(),
        _ => false,
    }
}
