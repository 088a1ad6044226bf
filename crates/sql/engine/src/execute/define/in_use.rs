//! Refuses to change a table from under a cursor of the same session, as PostgreSQL does.

use catalog::Table;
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
        if stores
            .any(|it| session_state.stores_in_use.contains(&it) || session_state.calls.is_using(it))
            && (after.table(old.oid)).is_none_or(|new| disturbs(&definition.command, old, new))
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
