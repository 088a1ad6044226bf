//! Whether a statement may run: a pure function of what it needs, who runs it, and a catalog.
//!
//! Needs name objects and never roles, so they can be judged again under a later catalog than the
//! one that the statement was bound in. That is how a revocation reaches an open transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use types::SqlError;

use crate::{
    Catalog, Depth, Extent, Meaning, Object, Oid, Privileges, Role, Securable, View, denied,
    denied_for,
};

/// The three roles of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Actor {
    /// The role that logged in.
    pub login: Oid,
    /// `session_user`, which `SET SESSION AUTHORIZATION` changes.
    pub session: Oid,
    /// `current_user`, which `SET ROLE` changes. Its privileges are the ones that count.
    pub current: Oid,
    /// Inside a `SECURITY DEFINER` routine, whose owner is then `current`: the session's own role.
    pub invoker: Option<Oid>,
}

/// The superuser `ledgerline`, which cannot be demoted.
impl Default for Actor {
    fn default() -> Self {
        Self::new(Role::LEDGERLINE)
    }
}

impl Actor {
    /// A session that has just logged in as `role`.
    pub fn new(role: Oid) -> Self {
        Self {
            login: role,
            session: role,
            current: role,
            invoker: None,
        }
    }

    /// The same session, inside a routine that has the rights of `role`.
    pub fn acting_as(self, role: Oid) -> Self {
        Self {
            current: role,
            invoker: self.invoker.or(Some(self.current)),
            ..self
        }
    }

    /// The same as [`check`](Self::check), for a session of `database`, whichever `catalog` is of.
    pub fn check_in(self, database: Oid, catalog: &Catalog) -> Result<(), SqlError> {
        match database == catalog.database() {
            true => self.check(catalog),
            false => self.check(&catalog.cluster_only(database)),
        }
    }

    /// Fails unless a new session could log in and take these roles.
    pub fn check(self, catalog: &Catalog) -> Result<(), SqlError> {
        let role = |oid| {
            let found = catalog.cluster().role(oid);
            found.ok_or_else(|| denied("permission denied: this session's role has been dropped"))
        };
        let own = self.invoker.unwrap_or(self.current);
        let (login, _, current) = (role(self.login)?, role(self.session)?, role(own)?);
        if !login.can_log_in {
            return Err(denied(format!(
                "role \"{}\" is not permitted to log in",
                login.name
            )));
        }
        if let Some(database) = catalog.cluster().database(catalog.database())
            && !(catalog.rights(self.login)).has(
                Privileges::CONNECT,
                &Object::Database(database.clone()),
                Extent::Whole,
            )
        {
            let error = denied_for("database", &format!("\"{}\"", database.name));
            return Err(error.with_detail("User does not have CONNECT privilege."));
        }
        if self.session != self.login && !login.is_superuser {
            return Err(denied("permission denied to set session authorization"));
        }
        if !catalog.rights(self.session).is_member_of(own) {
            return Err(denied(format!(
                "permission denied to set role \"{}\"",
                current.name
            )));
        }
        Ok(())
    }
}

/// One thing that a statement must be allowed to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    /// The view whose owner must be allowed it, or `None` if the current role must.
    pub via: Option<Oid>,
    pub what: Use,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// A privilege on some part of an object in the catalog.
    Object(Oid, Privileges, Extent),
    /// Reading the system relation of this name, which is reserved to superusers and these roles.
    Reserved(&'static str, &'static [Oid]),
    /// Having the rights of `owner` inside `routine`.
    OwnersRights { routine: Oid, owner: Oid },
    /// Reading a materialized view that had no data when the statement was bound, which nobody may do.
    Unpopulated(Oid),
}

/// All that a statement must be allowed to do, and all that it was bound by.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    pub uses: BTreeSet<Need>,
    /// The views that it was bound through, as they then were.
    pub views: Vec<Rc<View>>,
    /// Every object that the binder found for it, with what that then meant.
    pub resolved: BTreeMap<Oid, Rc<Meaning>>,
    /// Whether it has a `*` or a whole row, and so would show a column that is added.
    pub lists_columns: bool,
    pub labels: LabelUse,
}

/// What a statement would do differently if an enum gained a label.
#[derive(Clone, Debug, Default)]
pub struct LabelUse {
    /// The enums whose labels its plan holds, if only to convert text.
    pub enums: Vec<Oid>,
    /// Whether it calls `enum_range` or its like.
    pub are_listed: bool,
}

impl LabelUse {
    /// Whether `error` may be for want of a label.
    pub fn may_explain(&self, error: &SqlError) -> bool {
        !self.enums.is_empty() && error.state == types::SqlState::INVALID_TEXT_REPRESENTATION
    }
}

impl Needs {
    /// Adds the needs of a query that becomes a part of its statement.
    pub fn absorb(&mut self, part: &Self) {
        let Self {
            uses,
            views,
            resolved,
            lists_columns,
            labels: LabelUse { enums, are_listed },
        } = part;
        self.uses.extend(uses);
        for view in views {
            if self.views.iter().all(|it| it.oid != view.oid) {
                self.views.push(view.clone());
            }
        }
        for (oid, meaning) in resolved {
            let known = self.resolved.entry(*oid).or_insert_with(|| meaning.clone());
            if known.depth() < meaning.depth() {
                *known = meaning.clone();
            }
        }
        self.lists_columns |= lists_columns;
        self.labels.enums.extend(enums);
        self.labels.are_listed |= are_listed;
    }

    /// Every object on whose definition the statement rests.
    pub fn objects(&self) -> impl Iterator<Item = Oid> {
        let all = self.resolved.iter();
        let read = all.filter(|(_, it)| it.depth() == Depth::Definition);
        read.map(|(oid, _)| *oid)
    }

    pub fn check(&self, role: Oid, catalog: &Catalog) -> Result<(), SqlError> {
        let own = catalog.rights(role);
        if !self.are_current(catalog) && !own.acts_as(Role::READ_ALL_DATA) {
            return Err(denied(
                "permission denied for a relation or a column that has been dropped or replaced",
            ));
        }
        let uses = Vec::from_iter(&self.uses);
        for alike in uses.chunk_by(|a, b| a.via == b.via) {
            let as_bound =
                |oid: Oid| (self.views.iter()).find(|it| it.oid == oid && oid.is_temporary());
            let view = (alike[0].via).and_then(|oid| catalog.view(oid).or_else(|| as_bound(oid)));
            let rights = catalog.rights(view.map_or(role, |view| view.owner));
            for need in alike {
                match need.what {
                    Use::Object(oid, privilege, extent) => match catalog.object(oid) {
                        Some(object) => rights.require(privilege, &object, extent)?,
                        // Only its own session can have dropped a temporary one, after it was judged.
                        None if rights.is_superuser() || oid.is_temporary() => {}
                        None if (rights.implied(Securable::Table) | Privileges::USAGE)
                            .contains(privilege) => {}
                        None => return Err(denied("permission denied for a dropped relation")),
                    },
                    Use::Reserved(_, groups) if rights.acts_as_any(groups) => {}
                    Use::Reserved(name, _) => return Err(denied_for("table", name)),
                    Use::Unpopulated(oid) => return Err(unpopulated(oid, catalog)),
                    Use::OwnersRights { routine, owner } if catalog.lends(routine, owner) => {}
                    Use::OwnersRights { .. } => {
                        return Err(denied("permission denied for a routine that has changed"));
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether `catalog` still has every object and column that is named, and each view as it was bound. A
    /// privilege on a view that has been narrowed must not open up what the view used to show.
    pub fn are_current(&self, catalog: &Catalog) -> bool {
        let exists = |need: &Need| match need.what {
            Use::Object(oid, ..) if oid.is_temporary() => true,
            Use::Object(oid, _, Extent::Column(number)) if let Some(table) = catalog.table(oid) => {
                let is_system_column = number < 0;
                is_system_column || table.visible_columns().any(|(_, it)| it.number == number)
            }
            Use::Object(oid, ..) => catalog.object(oid).is_some(),
            Use::Reserved(..) | Use::Unpopulated(_) => true,
            Use::OwnersRights { routine, owner } => catalog.lends(routine, owner),
        };
        let is_same = |then: &Rc<View>| {
            let now = catalog.query_of(then.oid);
            then.oid.is_temporary()
                || now.is_some_and(|now| now.query == then.query && now.sources == then.sources)
        };
        self.uses.iter().all(exists) && self.views.iter().all(is_same)
    }
}

/// A statement's needs and its actor, with the verdict under the catalog that it was bound in.
pub struct Permit {
    terms: Rc<Terms>,
    catalog: Rc<Catalog>,
}

/// What a transaction keeps of a permit until it commits. That does not keep the catalog alive.
pub struct Terms {
    actor: Actor,
    needs: Needs,
    judged_by: Weak<Catalog>,
    verdict: Result<(), SqlError>,
}

impl Permit {
    pub fn new(actor: Actor, needs: Needs, catalog: Rc<Catalog>) -> Self {
        let terms = Rc::new(Terms {
            verdict: judge(actor, &needs, &catalog),
            judged_by: Rc::downgrade(&catalog),
            actor,
            needs,
        });
        Self { terms, catalog }
    }

    /// The catalog that the statement was bound in.
    pub fn catalog(&self) -> &Rc<Catalog> {
        &self.catalog
    }

    pub fn terms(&self) -> &Rc<Terms> {
        &self.terms
    }

    pub fn needs(&self) -> &Needs {
        self.terms.needs()
    }

    pub fn check(&self, catalog: &Rc<Catalog>) -> Result<(), SqlError> {
        self.terms.check(catalog)
    }
}

impl Terms {
    pub fn needs(&self) -> &Needs {
        &self.needs
    }

    /// Whether the statement may run under `catalog`. Under its own, this costs one comparison.
    pub fn check(&self, catalog: &Rc<Catalog>) -> Result<(), SqlError> {
        match Rc::as_ptr(catalog) == self.judged_by.as_ptr() {
            true => self.verdict.clone(),
            false => judge(self.actor, &self.needs, catalog),
        }
    }

    /// Fails unless what the statement reads, and `now` allows, was allowed under `then` too. Rows
    /// of that time may hold what was erased before a later grant.
    pub fn check_past(&self, then: &Catalog, now: &Catalog) -> Result<(), SqlError> {
        let Self { actor, needs, .. } = self;
        let reads = |need: &Need| match need.what {
            Use::Object(oid, Privileges::EXECUTE, _) => then.lends_rights(oid),
            Use::Object(_, privilege, _) => privilege == Privileges::SELECT,
            Use::Reserved(..) | Use::Unpopulated(_) => true,
            Use::OwnersRights { .. } => false,
        };
        // A superuser can become any role that there was.
        if !needs.uses.iter().any(reads) || now.rights(actor.current).is_superuser() {
            return Ok(());
        }
        if then.cluster().role(actor.current).is_none() {
            let name = now.cluster().role_name(actor.current);
            return Err(denied(format!("permission denied for role {name}")));
        }
        if !now.rights(actor.login).is_superuser() {
            actor.check(then)?;
        }
        for need in &needs.uses {
            let view = needs.views.iter().find(|it| Some(it.oid) == need.via);
            // A view lends the past only the rights of whoever owned it then.
            let view = view.map(|it| then.view(it.oid).unwrap_or(it));
            let rights = then.rights(view.map_or(actor.current, |it| it.owner));
            match need.what {
                Use::Object(oid, privilege, extent)
                    if privilege == Privileges::USAGE || reads(need) =>
                {
                    if let Some(object) = then.object(oid) {
                        rights.require(privilege, &object, extent)?;
                    }
                }
                Use::Object(..) | Use::OwnersRights { .. } | Use::Unpopulated(_) => {}
                Use::Reserved(_, groups) if rights.acts_as_any(groups) => {}
                Use::Reserved(name, _) => return Err(denied_for("table", name)),
            }
        }
        Ok(())
    }

    /// Whether any catalog would give both the same verdict.
    pub fn is_like(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.needs, &other.needs);
        std::ptr::eq(self, other)
            || (self.actor == other.actor && own.uses == theirs.uses && own.views == theirs.views)
    }
}

impl Catalog {
    fn lends(&self, routine: Oid, owner: Oid) -> bool {
        self.routine(routine).and_then(|it| it.lender()) == Some(owner)
    }

    /// Whether a call of `routine` may read by another role's rights, with no further check of the caller's.
    pub fn lends_rights(&self, routine: Oid) -> bool {
        self.routine(routine).is_some_and(|it| match it.body {
            crate::Body::Aggregate(_) => (self.used_by(it).filter_map(|it| self.routine(it)))
                .any(|it| it.traits.is_security_definer),
            _ => it.traits.is_security_definer,
        })
    }
}

fn unpopulated(view: Oid, catalog: &Catalog) -> SqlError {
    let name = catalog.table(view).map_or("", |it| &it.name);
    let message = format!("materialized view \"{name}\" has not been populated");
    SqlError::new(types::SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Use the REFRESH MATERIALIZED VIEW command.")
}

fn judge(actor: Actor, needs: &Needs, catalog: &Catalog) -> Result<(), SqlError> {
    actor.check(catalog)?;
    needs.check(actor.current, catalog)
}
