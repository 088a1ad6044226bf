//! Gives a routine's definition its line in the audit log, whether or not it can be bound.

use catalog_store::Settled;
use parser::ast::definition::{Command, Definition};

use crate::{Cause, Failure, SessionState};

/// A definition that is being bound. If this is dropped first, as by a refusal or a cancellation, the
/// definition is logged with its names as they were written.
pub struct DefinitionAttempt<'a> {
    definition: &'a Definition,
    session_state: &'a SessionState,
    /// Whether it is in an audited session's routine, and still needs its line.
    needs_line: bool,
}

impl<'a> DefinitionAttempt<'a> {
    pub fn begin(definition: &'a Definition, session_state: &'a SessionState) -> Self {
        Self {
            definition,
            session_state,
            needs_line: session_state.is_audited() && !session_state.calls.is_at_top(),
        }
    }

    /// Passes on the outcome of a step. After a failure that is no fault of the definition's, the line is left to the retry.
    pub fn observe<T>(&mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        outcome.inspect_err(|failure| self.needs_line &= failure.cause == Cause::Refused)
    }

    pub fn log_as_bound(mut self, settled: &Settled) {
        self.log(|definition| super::objects_of(definition, settled));
    }

    fn log(&mut self, objects: impl FnOnce(&Definition) -> Vec<String>) {
        let (definition, state) = (self.definition, self.session_state);
        if std::mem::take(&mut self.needs_line)
            && let Some(kinds) = state.audited_kinds_of_definition(definition)
        {
            state.audit_objects(kinds, definition.tag, &objects(definition));
        }
    }
}

impl Drop for DefinitionAttempt<'_> {
    fn drop(&mut self) {
        self.log(names_as_written);
    }
}

/// What a definition would have created, changed, locked or dropped. A refusal has a line of its own, which names any other object.
fn names_as_written(definition: &Definition) -> Vec<String> {
    let names = match &definition.command {
        Command::Drop(it) => &it.names[..],
        Command::Truncate(it) => &it.tables,
        Command::Lock(it) => &it.tables,
        Command::Alter(it) => std::slice::from_ref(&it.name),
        Command::Comment(it) => std::slice::from_ref(&it.name),
        Command::CreateIndex(it) => std::slice::from_ref(&it.table),
        Command::CreateTable(it) => std::slice::from_ref(&it.name),
        Command::CreateView(it) => std::slice::from_ref(&it.name),
        Command::CreateMaterializedView(it) => std::slice::from_ref(&it.view.name),
        Command::CreateSequence(it) => std::slice::from_ref(&it.name),
        Command::Refresh(it) => std::slice::from_ref(&it.name),
        Command::Reindex(it) => std::slice::from_ref(&it.name),
        Command::Configure(it) => return Vec::from_iter(it.variable.clone()),
        _ => &[],
    };
    names.iter().map(ToString::to_string).collect()
}
