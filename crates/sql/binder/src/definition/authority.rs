//! Whether the current role may make a change. A definition is always worked out from the latest
//! catalog, so it is refused on the spot, before it has locked anything.

use std::collections::BTreeSet;

use catalog::{Catalog, Extent, Object, Oid, Privileges, Relation, Rights, denied};
use parser::ast::definition::Role;
use types::{SqlError, SqlState};

use super::dependency::{Part, dependencies};
use super::editor::{Editor, kind_of};
use crate::Bound;

impl<'a> Editor<'a> {
    pub fn user(&self) -> Oid {
        self.names.actor.current
    }

    /// Those that the current role had when the statement began.
    pub fn rights(&self) -> Rights<'a> {
        self.before().rights(self.user())
    }

    pub fn role(&self, role: &Role) -> Bound<Oid> {
        match role {
            Role::Named(name) => self.role_named(name),
            Role::Current => Ok(self.user()),
            Role::Session => Ok(self.names.actor.session),
        }
    }

    pub fn role_named(&self, name: &str) -> Bound<Oid> {
        let found = self.catalog().cluster().role_named(name);
        let missing = || {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("role \"{name}\" does not exist"),
            )
        };
        found.map(|it| it.oid).ok_or_else(missing)
    }

    pub fn object(&self, oid: Oid) -> Object {
        self.catalog().object(oid).expect("references are whole")
    }

    /// Requires at least one of `any_of` on the whole of an object.
    pub fn require(&self, any_of: Privileges, oid: Oid) -> Bound<()> {
        self.rights()
            .require(any_of, &self.object(oid), Extent::Whole)
    }

    /// Requires the privileges of an object's owner. An index has its table's.
    pub fn require_ownership(&self, oid: Oid) -> Bound<()> {
        let (object, kind, name) = match self.catalog().relation(oid) {
            Some(it @ Relation::Index(table, _)) => (
                self.object(table.oid),
                kind_of(it).word(),
                it.name().to_owned(),
            ),
            _ => {
                let object = self.object(oid);
                (object.clone(), object.kind_word(), object.name().to_owned())
            }
        };
        match object
            .owner()
            .is_some_and(|owner| self.rights().acts_as(owner))
        {
            true => Ok(()),
            false => Err(denied(format!("must be owner of {kind} {name}"))),
        }
    }

    pub fn require_membership(&self, role: Oid) -> Bound<()> {
        if self.rights().is_member_of(role) {
            return Ok(());
        }
        let name = self.catalog().cluster().role_name(role);
        Err(denied(format!("must be member of role \"{name}\"")))
    }

    /// Requires the attribute CREATEDB, in order to do `deed` to a database.
    pub fn require_createdb(&self, deed: &str) -> Bound<()> {
        match self.rights().has_attribute(|it| it.creates_databases) {
            true => Ok(()),
            false => Err(denied(format!("permission denied to {deed} database"))),
        }
    }

    /// Requires CREATE wherever the statement has made a relation, and USAGE on the type of each
    /// column that it has made or retyped, and on each that a new stored expression mentions. Many
    /// clauses can do these, so this goes by the outcome.
    pub fn require_for_outcome(&self) -> Bound<()> {
        for object in self
            .touched
            .iter()
            .filter_map(|oid| self.catalog().object(*oid))
        {
            if let Object::Table(table) = &object {
                self.require_to_compute(table)?;
            }
            for relation in Relation::all_in(&object) {
                if self.before().relation(relation.oid()).is_none() && !object.is_temporary() {
                    self.require(Privileges::CREATE, relation.schema())?;
                }
            }
            let known = self.before().object(object.oid());
            let known = known
                .map(|it| column_types(self.before(), &it))
                .unwrap_or_default();
            for (place, used) in column_types(self.catalog(), &object)
                .into_iter()
                .enumerate()
            {
                if let Some(used) = used.filter(|_| known.get(place) != Some(&used)) {
                    self.require(Privileges::USAGE, used)?;
                }
            }
            let known = self.before().object(object.oid());
            let known = known.map(|it| types_relied_on(self.before(), &it));
            let used = types_relied_on(self.catalog(), &object);
            for (_, used) in used.difference(&known.unwrap_or_default()) {
                self.require(Privileges::USAGE, *used)?;
            }
        }
        Ok(())
    }

    /// Requires `EXECUTE` on the routines to which the statement hands the rows that `table` has.
    fn require_to_compute(&self, table: &std::rc::Rc<catalog::Table>) -> Bound<()> {
        let (catalog, Some(old)) = (self.catalog(), self.before().table(table.oid)) else {
            return Ok(());
        };
        // Whoever only owns a type of its columns chooses none of its values.
        let is_converted = self
            .conversions
            .get(&table.oid)
            .is_some_and(|it| it.must_rewrite)
            && self.rights().acts_as(table.owner);
        let mut routines = match is_converted {
            true => catalog.routines_run_by_write(table, None),
            false => Default::default(),
        };
        let added =
            (table.indexes.iter()).filter(|new| old.indexes.iter().all(|it| it.oid != new.oid));
        for expr in added.flat_map(catalog::Index::expressions) {
            routines.extend(catalog.routines_in(expr).iter().map(|it| it.oid));
        }
        (routines.into_iter()).try_for_each(|it| self.require(Privileges::EXECUTE, it))
    }
}

/// A routine that is run on a table's rows can tell of them by whether it fails. So whoever has an index on
/// routines built, as by a change to anything that those could find, must be allowed to read its table.
pub(super) fn require_to_rebuild(
    alteration: &super::Alteration,
    names: &catalog::Namespace,
) -> Bound<()> {
    for work in &alteration.work {
        if let super::Work::Build { index } | super::Work::Rebuild { index } = work
            && let Some(Relation::Index(table, index)) = alteration.catalog.relation(*index)
            && index.expressions().any(catalog::calls_a_routine)
            && !may_read(names, table)
        {
            let detail = format!(
                "This would build index \"{}\" again, and so run its function on every row.",
                index.name
            );
            return Err(catalog::denied_for("table", &table.name)
                .with_detail(detail)
                .with_hint("That takes SELECT on the table. Have its owner or a superuser make the change."));
        }
    }
    Ok(())
}

/// Whether the current role owns `table` or may read all of it, if only through the root of its partitions.
pub(super) fn may_read(names: &catalog::Namespace, table: &catalog::Table) -> bool {
    let rights = names.catalog.rights(names.actor.current);
    let mut ways = [table.oid, table.root()]
        .into_iter()
        .filter_map(|it| names.catalog.object(it));
    ways.any(|it| {
        it.owner().is_some_and(|owner| rights.acts_as(owner))
            || rights.has(Privileges::SELECT, &it, catalog::Extent::Whole)
    })
}

/// The user type, if any, of each column of a table or a view.
fn column_types(catalog: &Catalog, object: &Object) -> Vec<Option<Oid>> {
    let named = |ty, modifier| Some(catalog.user_type(catalog.type_owner(ty, modifier)?)?.oid);
    match object {
        Object::Table(table) => table
            .columns
            .iter()
            .map(|it| named(it.ty, it.modifier))
            .collect(),
        Object::View(view) => view
            .columns
            .iter()
            .map(|it| named(it.ty, it.modifier))
            .collect(),
        _ => Vec::new(),
    }
}

/// Each part of `object` that stands in the way of dropping a user type, with that type.
fn types_relied_on(catalog: &Catalog, object: &Object) -> BTreeSet<(Part, Oid)> {
    let all = dependencies(catalog, object).into_iter();
    let on_enums = all.filter(|it| catalog.user_type(it.on.object).is_some());
    on_enums.map(|it| (it.of, it.on.object)).collect()
}
