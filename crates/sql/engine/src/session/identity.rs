//! Who a session is: the role that it logs in as, `SET ROLE` and `SET SESSION AUTHORIZATION`.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Actor, Catalog, Database, Oid, Role};
use parser::ast::{SessionStatement, SetScope};
use types::{SqlError, SqlState};

use super::Session;
use crate::variables::{Identity, Variables};
use crate::{Engine, Failure};

/// What a session's right to be connected rests on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Login {
    role: Oid,
    database: Oid,
}

impl Engine {
    /// Those of `logins` that would now be refused, whatever their passwords.
    pub async fn revoked_among(
        &self,
        mut logins: BTreeSet<Login>,
    ) -> Result<BTreeSet<Login>, SqlError> {
        if !logins.is_empty() {
            let shared = self.executor().catalogs.for_login().await?;
            logins.retain(|it| {
                let catalog = shared.cluster_only(it.database);
                Actor::new(it.role).check(&catalog).is_err()
            });
        }
        Ok(logins)
    }

    /// Whom a client that is asked for no password logs in as. Until someone has created a role, a
    /// name that is unknown means `ledgerline`, since psql sends that of the system's user.
    pub async fn trusted_user(&self, name: &str) -> Result<String, SqlError> {
        let catalog = self.executor().catalogs.for_login().await?;
        let cluster = catalog.cluster();
        Ok(
            match cluster.role_named(name).is_none() && cluster.roles().all(|it| it.is_built_in()) {
                true => cluster.role_name(Role::LEDGERLINE),
                false => name.to_owned(),
            },
        )
    }
}

/// The role and the database of a new session, and its variables, if `user` may connect to it.
pub fn admit(
    shared: &Catalog,
    user: &str,
    database: &str,
    parameters: &[(String, String)],
) -> Result<(Rc<Role>, Database, Variables), SqlError> {
    let refusal = |problem| {
        SqlError::new(
            SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
            format!("role \"{user}\" {problem}"),
        )
    };
    let cluster = shared.cluster();
    let role = cluster
        .role_named(user)
        .ok_or_else(|| refusal("does not exist"))?;
    if !role.can_log_in {
        return Err(refusal("is not permitted to log in"));
    }
    let Some(database) = cluster.database_named(database) else {
        let message = format!("database \"{database}\" does not exist");
        return Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, message));
    };
    let catalog = shared.cluster_only(database.oid);
    Actor::new(role.oid).check(&catalog)?;
    let stored = crate::audit::heeded(&cluster.settings_for(database.oid, role.oid));
    let variables = Variables::log_in(role, &stored, parameters, &catalog)?;
    Ok((role.clone(), Database::clone(database), variables))
}

/// `SET ROLE`, `SET SESSION AUTHORIZATION`, or the `RESET` of either.
pub struct IdentityChange<'a> {
    identity: Identity,
    /// `None` goes back to the role that the session began with.
    name: Option<&'a [String]>,
    scope: SetScope,
    tag: &'static str,
}

impl<'a> IdentityChange<'a> {
    pub fn of(statement: &'a SessionStatement) -> Option<Self> {
        let (variable, name, scope, tag) = match statement {
            SessionStatement::Set {
                name,
                values,
                scope,
            } => (name, values.as_deref(), *scope, "SET"),
            SessionStatement::Reset(name) => (name, None, SetScope::Session, "RESET"),
            _ => return None,
        };
        Some(Self {
            identity: Identity::set_by(variable)?,
            name,
            scope,
            tag,
        })
    }

    pub fn names_a_role(&self) -> bool {
        self.name.is_some()
    }
}

impl Session {
    /// The role that logged in, as it then was.
    pub fn login_role(&self) -> &Role {
        &self.session_state.login
    }

    /// `None` for `ledgerline`, which cannot be locked out.
    pub fn revocable_login(&self) -> Option<Login> {
        let (role, database) = (
            self.session_state.login.oid,
            self.session_state.database_oid,
        );
        (role != Role::LEDGERLINE).then_some(Login { role, database })
    }

    /// Takes another role, by today's memberships, and returns the statement's tag.
    pub(super) async fn assume(
        &mut self,
        change: IdentityChange<'_>,
    ) -> Result<&'static str, Failure> {
        let variables = &self.session_state.variables;
        match change.name {
            None => variables.reset_identity(change.identity, change.scope)?,
            Some(name) => {
                let catalog = self.todays_catalog().await?;
                variables.assume(change.identity, &name.join(", "), change.scope, &catalog)?;
            }
        }
        Ok(change.tag)
    }

    /// Fails unless the current role, as it is today, may set `variable`.
    pub(super) async fn check_setter(&self, variable: &str) -> Result<(), Failure> {
        let catalog = self.todays_catalog().await?;
        let rights = catalog.rights(self.session_state.variables.actor().current);
        Ok(catalog::Setting::check_setter(
            variable,
            rights.is_superuser(),
        )?)
    }

    pub(super) async fn todays_catalog(&self) -> Result<Rc<Catalog>, Failure> {
        let catalogs = &self.engine.executor().catalogs;
        let (latest, _) = catalogs.latest(self.session_state.database_oid).await?;
        Ok(self.session_state.draft.borrow().over(&latest))
    }

    /// That in which its client speaks.
    pub fn encoding(&self) -> types::wire::Encoding {
        self.session_state.variables.encoding()
    }

    /// Readies an error for the client, before the session [`fail`](Self::fail)s.
    pub fn review(&self, error: &mut SqlError) {
        self.session_state.review(error);
    }
}
