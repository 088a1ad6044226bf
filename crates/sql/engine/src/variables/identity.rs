//! The variables `session_authorization` and `role`, which say who the session is. They roll back
//! like any others, but only a catalog can say which values they may take.

use std::rc::Rc;

use catalog::{Actor, Catalog, Role, denied};
use parser::ast::SetScope;
use types::SqlError;

use super::{Values, Variables, table};

/// Which of a session's roles is being changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Identity {
    SessionUser,
    CurrentUser,
}

/// The value of `role` while the current user is the session's.
const NO_ROLE: &str = "none";

impl Identity {
    /// The one that the variable of this name governs, if it governs either.
    pub fn set_by(variable: &str) -> Option<Self> {
        let all = [
            (table::USER.name, Self::SessionUser),
            (table::ROLE.name, Self::CurrentUser),
        ];
        all.into_iter()
            .find(|it| it.0.eq_ignore_ascii_case(variable))
            .map(|it| it.1)
    }
}

/// All of a session's values that follow from its roles.
#[derive(Clone)]
struct Standing {
    actor: Actor,
    session_user: String,
    role: String,
    /// Whether the session user, and whether the current one, was a superuser when it was taken.
    /// As in PostgreSQL, `is_superuser` shows this. Nothing is judged by it.
    are_superusers: [bool; 2],
}

impl Standing {
    fn of(values: &Values) -> Self {
        Self {
            actor: values.actor,
            session_user: values.get(&table::USER).to_owned(),
            role: values.get(&table::ROLE).to_owned(),
            are_superusers: values.are_superusers,
        }
    }

    /// That of a session which logged in as `login`, and is now `user`.
    fn as_user(login: catalog::Oid, user: &Role) -> Self {
        Self {
            actor: Actor {
                login,
                ..Actor::new(user.oid)
            },
            session_user: user.name.clone(),
            role: NO_ROLE.to_owned(),
            are_superusers: [user.is_superuser; 2],
        }
    }

    fn without_role(mut self) -> Self {
        (self.actor.current, self.role) = (self.actor.session, NO_ROLE.to_owned());
        self.are_superusers[1] = self.are_superusers[0];
        self
    }

    fn changed(
        mut self,
        identity: Identity,
        name: &str,
        catalog: &Catalog,
    ) -> Result<Self, SqlError> {
        if (identity, name) == (Identity::CurrentUser, NO_ROLE) {
            return Ok(self.without_role());
        }
        let missing = || SqlError::invalid_parameter(format!("role \"{name}\" does not exist"));
        let (role, Actor { login, session, .. }) = (
            catalog.cluster().role_named(name).ok_or_else(missing)?,
            self.actor,
        );
        match identity {
            Identity::SessionUser if role.oid == login || catalog.rights(login).is_superuser() => {
                Ok(Self::as_user(login, role))
            }
            Identity::SessionUser => Err(denied("permission denied to set session authorization")),
            Identity::CurrentUser if catalog.rights(session).is_member_of(role.oid) => {
                (self.actor.current, self.role) = (role.oid, role.name.clone());
                self.are_superusers[1] = role.is_superuser;
                Ok(self)
            }
            Identity::CurrentUser => {
                Err(denied(format!("permission denied to set role \"{name}\"")))
            }
        }
    }

    fn put_in(&self, values: &mut Values) -> Result<(), SqlError> {
        (values.actor, values.are_superusers) = (self.actor, self.are_superusers);
        values.set(table::USER.name, &self.session_user)?;
        values.set(table::ROLE.name, &self.role)?;
        values.set(
            table::IS_SUPERUSER.name,
            if self.are_superusers[1] { "on" } else { "off" },
        )
    }
}

impl Variables {
    /// Those of a session that logs in as `role`, with the `stored` settings of its database and its
    /// role, and over those the client's `parameters`.
    pub fn log_in(
        role: &Role,
        stored: &[(String, String)],
        parameters: &[(String, String)],
        catalog: &Catalog,
    ) -> Result<Self, SqlError> {
        let mut standing = Standing::as_user(role.oid, role);
        let mut others = Vec::new();
        for (place, (name, text)) in stored.iter().chain(parameters).enumerate() {
            let Some(identity) = Identity::set_by(name) else {
                catalog::Setting::check_setter(name, role.is_superuser || place < stored.len())?;
                others.push((name.clone(), text.clone()));
                continue;
            };
            match standing.clone().changed(identity, text, catalog) {
                Ok(changed) => standing = changed,
                // As in PostgreSQL, a stored role that can no longer be taken locks nobody out.
                Err(_) if place < stored.len() => {}
                Err(error) => return Err(error),
            }
        }
        let mut values = Values::new(&others)?;
        let reserved = stored
            .iter()
            .filter(|it| catalog::Setting::is_reserved(&it.0));
        let reserved = Vec::from_iter(reserved.cloned());
        if !reserved.is_empty() {
            values.always_audited = Values::new(&reserved)?.audited;
        }
        if let Some(database) = catalog.cluster().database(catalog.database()) {
            values.set(table::LC_COLLATE.name, &database.lc_collate)?;
            values.set(table::LC_CTYPE.name, &database.lc_ctype)?;
        }
        standing.put_in(&mut values)?;
        Ok(Self::starting_from(values))
    }

    pub fn actor(&self) -> Actor {
        self.current.borrow().actor
    }

    /// The name that the current role, or the session's, had when the session took it.
    pub fn name_of(&self, role: catalog::Oid) -> String {
        let values = self.current.borrow();
        match role == values.actor.current {
            true => values.role_name().to_owned(),
            false => values.get(&table::USER).to_owned(),
        }
    }

    /// Takes the role called `name`, if `catalog` allows that.
    pub fn assume(
        &self,
        identity: Identity,
        name: &str,
        scope: SetScope,
        catalog: &Catalog,
    ) -> Result<(), SqlError> {
        let standing = Standing::of(&self.current.borrow());
        self.take(&standing.changed(identity, name, catalog)?, scope)
    }

    /// Goes back to the role with which the session began.
    pub fn reset_identity(&self, identity: Identity, scope: SetScope) -> Result<(), SqlError> {
        let (first, now) = (
            Standing::of(&self.initial),
            Standing::of(&self.current.borrow()),
        );
        match identity == Identity::CurrentUser && now.actor.session != first.actor.session {
            true => self.take(&now.without_role(), scope),
            false => self.take(&first, scope),
        }
    }

    fn take(&self, standing: &Standing, scope: SetScope) -> Result<(), SqlError> {
        if self.actor().invoker.is_some() {
            return Err(denied(
                "cannot set parameter \"role\" within security-definer function",
            ));
        }
        if scope == SetScope::Session {
            standing.put_in(Rc::make_mut(&mut self.lasting.borrow_mut()))?;
        }
        standing.put_in(Rc::make_mut(&mut self.current.borrow_mut()))
    }

    /// `RESET ALL`, which leaves the session's roles as they are.
    pub fn reset_all_but_identity(&mut self) -> Result<(), SqlError> {
        let [lasting, current] =
            [&self.lasting, &self.current].map(|it| Standing::of(&it.borrow()));
        self.reset_all();
        self.take(&lasting, SetScope::Session)?;
        self.take(&current, SetScope::Local)
    }
}

impl Values {
    pub(super) fn role_name(&self) -> &str {
        match self.get(&table::ROLE) {
            _ if let Some(definer) = &self.definer => definer,
            NO_ROLE => self.get(&table::USER),
            role => role,
        }
    }
}
