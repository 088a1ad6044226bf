//! Refuses, with 55006, a definition that would change a table beneath a statement of the same session.
//!
//! A routine can run a definition while its caller waits, and the caller then goes on by its old plan. So the
//! catalogs from before and after are compared, whatever the command, and only these differences are let through:
//!
//! | a waiting statement | its table may differ in |
//! |---|---|
//! | writes or fills it | names, comments, privileges, triggers and rules, and the constraints, defaults and columns that a `CASCADE` drops |
//! | reads it, as a cursor does | those, and whatever follows from a change to something else, unless an index is lost |
//!
//! A reader's old plan would still be right. It is refused only what PostgreSQL refuses.
//!
//! The other end of a written table's foreign key is not in use, since checks and actions look their constraint
//! up again. An outer definition is guarded by [`super::under_way`].

use std::collections::BTreeSet;

use catalog::{Acl, Catalog, Object, Oid, Presence, Source, Table, Version};
use catalog_store::Settled;
use types::{SqlError, SqlState};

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
    for old in (alteration.changed.iter()).filter_map(|oid| before.table(*oid)) {
        let mut stores = old.indexes.iter().map(|it| it.id).chain([old.id]);
        let is_written = calls.is_writing(old.id) || calls.definitions.fills(old.oid);
        let is_read =
            stores.any(|it| session_state.stores_in_use.contains(&it) || calls.is_using(it));
        let is_harmless = match after.table(old.oid) {
            _ if !is_written && !is_read => true,
            None => false,
            Some(new) if is_written => {
                suits_writers(old, new, alteration.cascades)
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

/// Whether a write that was planned for `old` leaves the rows and entries that `new` calls for.
pub(super) fn suits_writers(old: &Table, new: &Table, cascades: bool) -> bool {
    let (mut was, is) = (substance(old, new), substance(new, old));
    if cascades {
        (was.constraints).retain(|it| is.constraints.iter().any(|kept| kept.oid == it.oid));
        for (was, is) in was.columns.iter_mut().zip(&is.columns) {
            if is.presence == Presence::Dropped {
                was.clone_from(is);
            } else if is.source == Source::Null {
                was.source = Source::Null;
            }
        }
    }
    was == is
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
