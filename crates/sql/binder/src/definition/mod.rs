//! What a definition does to a catalog, as a pure function.
//!
//! Each statement edits a copy of the catalog, and says nothing of locks or rows. Those follow from
//! the difference between the two catalogs: see [`Alteration`].

mod access_change;
mod alter;
mod alter_column;
mod alteration;
mod authority;
mod cluster;
mod column;
mod comment;
mod composite;
mod constraint;
mod copies;
mod default_acl;
mod dependency;
mod domain;
mod drop;
mod editor;
mod enumeration;
mod event_trigger;
mod expression;
mod extension;
mod foreign_key;
mod grant;
mod index;
mod label_spelling;
mod materialized_view;
mod naming;
mod old_null_tests;
mod options;
mod ownership;
mod partition;
mod placement;
mod publication;
mod reindex;
pub mod renewal;
mod retype;
mod role;
mod routine;
mod rule;
mod sequence;
mod storage;
mod stored_labels;
mod table;
mod temporary;
mod temporary_objects;
mod trigger;
mod view;
mod work;

use std::rc::Rc;

use catalog::{Catalog, IndexState, Namespace, Oid};
use parser::ast::definition::{Command, GrantTarget, Kind};
use types::{SqlError, SqlState};

pub use access_change::AccessChange;
pub use alteration::{Alteration, Claim, Hold, names_of};
pub use dependency::depended_on;
pub(crate) use expression::columns_read;
pub(crate) use expression::quote_literal;
pub use temporary_objects::{Ground, TemporaryObjects};
pub use work::Work;

use crate::Bound;
use crate::type_name::name_types;
use editor::Editor;

/// A variable's name and value as they are kept, given its name and the items that it is set to.
pub type AcceptSetting<'a> = &'a dyn Fn(&str, &[String]) -> Bound<(String, String)>;

/// All that a definition's effect depends on.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub names: &'a Namespace,
    /// The latest catalogs of all other databases, if the step [`spans_databases`](Step::spans_databases).
    pub other_databases: &'a [Rc<Catalog>],
    /// For a password that is given in plain text.
    pub salt: [u8; 16],
    /// It may use this one and any that follow.
    pub first_free: Oid,
    /// It may give a temporary object this storage, and any that follows.
    pub first_temporary_storage: base::TableId,
    pub vintage: types::Vintage,
    pub accept_setting: AcceptSetting<'a>,
}

/// One step by which the catalog changes.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    Run(&'a Command),
    /// Likewise, but an index is only declared, for later steps to build beside the table's writers.
    Begin(&'a Command),
    /// Moves such an index on from this state, unless another has.
    Advance(Oid, IndexState),
    /// Removes such an index, unless it is complete.
    Abandon(Oid),
    /// Declares a twin of this index, to be built likewise.
    DeclareTwin(Oid),
    /// Gives an index the storage of its twin, which has been built, and drops the twin.
    Swap {
        index: Oid,
        twin: Oid,
    },
    /// Brings an old definition up to date.
    Renew(renewal::Renewal),
    /// Does to these temporary tables what their `ON COMMIT` says.
    Commit(&'a [Oid]),
}

impl Step<'_> {
    /// Whether it depends on what other databases hold, as dropping a role does.
    pub fn spans_databases(self) -> bool {
        matches!(self, Self::Run(Command::Drop(drop)) if drop.kind == Kind::Role)
    }
}

pub fn define(step: Step<'_>, circumstances: Circumstances<'_>) -> Bound<Alteration> {
    let mut editor = Editor::new(circumstances);
    let outcome = match step {
        Step::Begin(Command::CreateIndex(it)) => editor.create_index(it, IndexState::DeleteOnly),
        Step::Begin(Command::Reindex(it)) => editor.begin_reindex(it),
        Step::DeclareTwin(index) => editor.declare_twin(index),
        Step::Swap { index, twin } => editor.swap_with_twin(index, twin),
        Step::Run(command) | Step::Begin(command) => {
            editor.keeping_bodies(command, |it| it.run(command))
        }
        Step::Advance(index, from) => {
            editor.advance_index(index, from);
            Ok(())
        }
        Step::Abandon(index) => {
            editor.abandon_index(index);
            Ok(())
        }
        Step::Renew(renewal) => editor.renew(renewal),
        Step::Commit(tables) => editor.act_on_commit(tables),
    };
    outcome.map_err(|error| name_types(&editor.names, error))?;
    editor.settle_partitions()?;
    let revokes = matches!(step, Step::Run(command) if is_meant_to_revoke(command));
    editor.rebuild_outdated_indexes(revokes);
    editor.check_temporary()?;
    editor.check_row_types()?;
    editor.require_for_outcome()?;
    editor.hold_indexes_depended_on()?;
    editor.apply_default_acls();
    let mut alteration = editor.finish(revokes);
    alteration.check_invariants(&circumstances.names.catalog)?;
    authority::require_to_rebuild(&alteration, circumstances.names)?;
    alteration.only_removes = matches!(step, Step::Run(command) if only_removes(command));
    Ok(alteration)
}

fn only_removes(command: &Command) -> bool {
    match command {
        Command::Grant(it) => !it.verb.is_grant(),
        // Whatever it gives takes the place of something, and has a small bound.
        Command::AlterRole(..) => true,
        Command::Drop(_) | Command::Truncate(_) | Command::DiscardTemporary => true,
        _ => is_meant_to_revoke(command),
    }
}

/// A change of owner is left out, since a dump has one for each object, and most change nothing.
fn is_meant_to_revoke(command: &Command) -> bool {
    match command {
        Command::Grant(it) => {
            !it.verb.is_grant() && !matches!(it.target, GrantTarget::Future { .. })
        }
        Command::GrantRole(it) => !it.verb.is_grant(),
        Command::AlterRole(_, it) => [
            it.is_superuser,
            it.inherits,
            it.creates_roles,
            it.creates_databases,
            it.can_log_in,
        ]
        .contains(&Some(false)),
        Command::Drop(it) => it.kind == Kind::Role,
        Command::DropOwned(..) | Command::ReassignOwned(..) => true,
        _ => false,
    }
}

impl Editor<'_> {
    fn run(&mut self, command: &Command) -> Bound<()> {
        match command {
            Command::CreateDatabase(create) => self.create_database(create),
            Command::Configure(it) => self.configure(it),
            Command::CreateSchema(it) => self.create_schema(it),
            Command::CreateExtension(it) => self.create_extension(it),
            Command::CreateTable(it) => self.create_table(it),
            Command::CreateIndex(it) => self.create_index(it, IndexState::Ready),
            Command::CreateSequence(it) => self.create_sequence(it),
            Command::CreateView(it) => self.create_view(it),
            Command::CreateMaterializedView(it) => self.create_materialized_view(it),
            Command::Refresh(it) => self.refresh(it),
            Command::CreateEnum(name, labels) => self.create_enum(name, labels),
            Command::CreateComposite(name, attributes) => self.create_composite(name, attributes),
            Command::CreateDomain(name, definition) => self.create_domain(name, definition),
            Command::Alter(it) => self.alter(it),
            Command::Drop(it) => self.drop(it),
            Command::Comment(it) => self.comment(it),
            Command::Routine(it) => self.run_on_routine(it),
            Command::Trigger(it) => self.run_on_trigger(it),
            Command::Rule(it) => self.run_on_rule(it),
            Command::CreateEventTrigger(it) => self.create_event_trigger(it),
            Command::Publish(it) => self.publish(it),
            Command::Truncate(it) => self.truncate(it),
            Command::Reindex(it) => self.reindex(it),
            Command::Lock(it) => self.lock(it),
            Command::DiscardTemporary => self.discard_temporary(),
            Command::CreateRole(it) => self.create_role(it),
            Command::AlterRole(role, options) => self.alter_role(role, options),
            Command::GrantRole(it) => self.grant_role(it),
            Command::Grant(it) => self.grant(it),
            Command::DropOwned(roles, behavior) => self.drop_owned(roles, *behavior),
            Command::ReassignOwned(roles, to) => self.reassign_owned(roles, to),
        }
    }
}

fn refuse<T>(state: SqlState, message: impl Into<String>) -> Bound<T> {
    Err(SqlError::new(state, message))
}
