//! Refuses, with 55006, a definition that would change a table beneath a statement of the same session.
//!
//! A routine can run a definition while its caller waits, and the caller then goes on by its old plan. So the
//! catalogs from before and after are compared, whatever the command, and only these differences are let through:
//!
//! | a waiting statement | its table may differ in |
//! |---|---|
//! | writes or fills it | names, comments, privileges, triggers and rules, the constraints, defaults and columns that a `CASCADE` drops, and its copies of types and routines if no row needs work |
//! | reads it, as a cursor does | those, and whatever follows from a change to something else, unless an index is lost |
//!
//! A reader's old plan would still be right. It is refused only what PostgreSQL refuses.
//!
//! The other end of a written table's foreign key is not in use, since checks and actions look their constraint
//! up again. An outer definition is guarded by [`super::under_way`].

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Acl, Catalog, Object, Oid, Presence, Source, Table, Version};
use catalog_store::Settled;
use types::{Expr, SqlError, SqlState, Value};

use crate::SessionState;

/// `tag` is that of the command that has come to `settled`.
pub fn refuse_if_in_use(
    tag: &str,
    settled: &Settled,
    session_state: &SessionState,
) -> Result<(), SqlError> {
    let (before, alteration) = (&settled.before, &settled.alteration);
    let (after, calls) = (&alteration.catalog, &session_state.calls);
    if let Some(name) = calls.definitions.find_clash(settled) {
        return Err(in_use(tag, &name));
    }
    let is_relation = |it| matches!(it, Object::Table(_) | Object::Sequence(_));
    let is_indirect = alteration.cascades
        || (alteration.changed.iter()).any(|oid| {
            (after.object(*oid).or(before.object(*oid))).is_some_and(|it| !is_relation(it))
        });
    let leeway = Leeway {
        loses_parts: alteration.cascades,
        renews_copies: is_indirect && alteration.work.is_empty(),
    };
    if let Some(table) = find_newly_published(settled, session_state) {
        return Err(in_use(tag, &table.name));
    }
    for old in (alteration.changed.iter()).filter_map(|oid| before.table(*oid)) {
        let mut stores = old.indexes.iter().map(|it| it.id).chain([old.id]);
        let is_written = calls.is_writing(old.id) || calls.definitions.fills(old.oid);
        let is_read =
            stores.any(|it| session_state.stores_in_use.contains(&it) || calls.is_using(it));
        let is_harmless = match after.table(old.oid) {
            _ if !is_written && !is_read => true,
            None => false,
            Some(new) if is_written => {
                suits_writers(old, new, leeway)
                    && !(calls.may_remove_rows_of(old.id) && gains_a_child(new, before, after))
            }
            Some(new) if is_indirect => old.all_indexes().all(|it| new.index(it.oid).is_some()),
            Some(new) => suits_readers(old, new, after),
        };
        if !is_harmless {
            return Err(in_use(tag, &old.name));
        }
    }
    Ok(())
}

pub(super) fn in_use(verb: &str, name: &str) -> SqlError {
    let message = format!(
        "cannot {verb} \"{name}\" because it is being used by active queries in this session"
    );
    SqlError::new(SqlState::OBJECT_IN_USE, message)
}

/// A table that is being written, and whose changes must now be logged. The write's old plan would log none.
fn find_newly_published<'a>(
    settled: &'a Settled,
    session_state: &SessionState,
) -> Option<&'a Rc<Table>> {
    let (before, after, calls) = (
        &settled.before,
        &settled.alteration.catalog,
        &session_state.calls,
    );
    if calls.is_at_top() || !after.may_log_changes() {
        return None;
    }
    let mut written = before.tables().filter(|it| calls.is_writing(it.id));
    written.find(|old| {
        !before.logs_changes_to(old)
            && after
                .table(old.oid)
                .is_some_and(|new| after.logs_changes_to(new))
    })
}

/// What a table may undergo beneath a write, because the definition is of something else.
#[derive(Clone, Copy, Default)]
pub(super) struct Leeway {
    /// A `CASCADE` may take its constraints, defaults and columns.
    loses_parts: bool,
    /// Its expressions may follow a type or a routine. No stored row is checked for that, so the write's
    /// rows are as good as those that were there before.
    renews_copies: bool,
}

/// Whether a write that was planned for `old` leaves the rows and entries that `new` calls for.
pub(super) fn suits_writers(old: &Table, new: &Table, leeway: Leeway) -> bool {
    let (mut was, is) = (substance(old, new), substance(new, old));
    if leeway.loses_parts {
        (was.constraints).retain(|it| is.constraints.iter().any(|kept| kept.oid == it.oid));
        for (was, is) in was.columns.iter_mut().zip(&is.columns) {
            if is.presence == Presence::Dropped {
                was.clone_from(is);
            } else if is.source == Source::Null {
                was.source = Source::Null;
            }
        }
    }
    match leeway.renews_copies {
        true => without_expressions(was) == without_expressions(is),
        false => was == is,
    }
}

fn without_expressions(mut table: Table) -> Object {
    (table.columns.iter_mut()).for_each(|it| it.domain_default = None);
    let mut table = Object::Table(table.into());
    (table.expressions_mut().into_iter()).for_each(|it| *it = Expr::Constant(Value::Null));
    table
}

/// As in PostgreSQL, a partition that is not itself being read may be dropped, and a default one may gain a sibling.
fn suits_readers(old: &Table, new: &Table, after: &Catalog) -> bool {
    let (mut was, is) = (substance(old, new), substance(new, old));
    if let Some(partitioning) = &mut was.partitioning {
        (partitioning.partitions).retain(|(_, oid)| after.table(*oid).is_some());
    }
    if let Some((was, is)) = was.partition.as_mut().zip(is.partition.as_ref()) {
        was.conditions.clone_from(&is.conditions);
    }
    was == is
}

/// Whether a new foreign key refers to `table`. A write that was planned before would leave its children orphans.
fn gains_a_child(table: &Table, before: &Catalog, after: &Catalog) -> bool {
    let mut keys = after.referrers_of_rows(table);
    keys.any(|(child, key, _)| !child.inherits(key.oid) && before.constraint(key.oid).is_none())
}

/// `table`, less all that may differ from `other` beneath any statement. A field that is not named here counts.
fn substance(table: &Table, other: &Table) -> Table {
    let mut table = Table {
        schema: Oid(0),
        name: String::new(),
        owner: Oid(0),
        acl: None,
        comment: None,
        version: Version::default(),
        oldest_writer: Version::default(),
        oldest_reader: Version::default(),
        extended: None,
        is_renewed: false,
        // A refresh that empties or fills it gives it new storage too.
        materialized: None,
        // These follow from the rest.
        row_rules: Default::default(),
        padding: Default::default(),
        ..table.clone()
    };
    for column in &mut table.columns {
        (column.name, column.comment, column.acl) = (String::new(), None, Acl::default());
    }
    for constraint in &mut table.constraints {
        (constraint.name, constraint.comment) = (String::new(), None);
    }
    for index in table.all_indexes_mut() {
        (index.name, index.comment, index.personal_schemas) = (String::new(), None, None);
    }
    // As in PostgreSQL, a statement keeps the triggers and rules that it began with, but none may be turned on or off.
    let triggers = other.triggers.iter().map(|it| (it.oid, it.firing));
    let others =
        Vec::from_iter(triggers.chain(other.rewrite_rules.iter().map(|it| (it.oid, it.firing))));
    let is_switched = |oid, firing| others.iter().any(|it| it.0 == oid && it.1 != firing);
    table.triggers.retain(|it| is_switched(it.oid, it.firing));
    (table.rewrite_rules).retain(|it| is_switched(it.oid, it.firing));
    let indexes = BTreeSet::from_iter(table.all_indexes().map(|it| it.oid));
    if let Some(partition) = &mut table.partition {
        partition.inherited.retain(|(own, _)| indexes.contains(own));
    }
    table
}
