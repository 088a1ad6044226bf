//! ALTER DEFAULT PRIVILEGES, and the lists that new objects start with.

use std::rc::Rc;

use catalog::{Acl, DefaultAcl, Oid, Privileges, Securable};
use parser::ast::definition::{Grant, Role};
use types::SqlState;

use super::editor::Editor;
use super::grant::{Edit, privileges_of};
use super::{Claim, refuse};
use crate::Bound;

impl Editor<'_> {
    pub fn grant_by_default(
        &mut self,
        grant: &Grant,
        roles: &[Role],
        schemas: &[String],
    ) -> Bound<()> {
        if grant.privileges.iter().any(|it| !it.columns.is_empty()) {
            return refuse(
                SqlState::INVALID_GRANT_OPERATION,
                "default privileges cannot be set for columns",
            );
        }
        if grant.kind == Securable::Schema && !schemas.is_empty() {
            let message = "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS";
            return refuse(SqlState::INVALID_GRANT_OPERATION, message);
        }
        let grantees = self.grantees(grant)?;
        let privileges = grant
            .privileges
            .iter()
            .map(|it| privileges_of(it, grant.kind));
        let privileges: Privileges = privileges.collect::<Bound<_>>()?;
        let schemas = schemas.iter().map(|name| self.schema_named(name).map(Some));
        let mut schemas = schemas.collect::<Bound<Vec<_>>>()?;
        schemas.extend(schemas.is_empty().then_some(None));
        for role in roles
            .iter()
            .chain(roles.is_empty().then_some(&Role::Current))
        {
            let owner = self.role(role)?;
            self.require_membership(owner)?;
            let edit = Edit {
                verb: grant.verb,
                privileges,
                grantees: &grantees,
                grantor: owner,
                owner,
            };
            for &schema in &schemas {
                let database = self.catalog().database();
                (self.sought).insert(Claim::default_acl(database, owner, schema, grant.kind));
                let unsaid = unsaid(owner, schema, grant.kind);
                let old = self.default_acl(owner, schema, grant.kind).cloned();
                let mut acl = old.as_ref().map_or(&unsaid, |it| &it.acl).clone();
                self.edit_acl(&mut acl, edit)?;
                // OIDs can run out, and this takes no privilege: none is spent on saying nothing.
                if old.is_some() || acl.clone().sorted() != unsaid {
                    let oid = old.map_or_else(|| self.new_oid(), |it| it.oid);
                    self.keep_default_acl(DefaultAcl {
                        oid,
                        role: owner,
                        schema,
                        kind: grant.kind,
                        acl,
                    });
                }
            }
        }
        Ok(())
    }

    /// Stores default privileges, or drops them if they say nothing any more.
    pub fn keep_default_acl(&mut self, mut default: DefaultAcl) {
        default.acl = default.acl.sorted();
        match default.acl == unsaid(default.role, default.schema, default.kind) {
            true => self.remove(default.oid),
            false => self.put(default),
        }
    }

    fn default_acl(
        &self,
        role: Oid,
        schema: Option<Oid>,
        kind: Securable,
    ) -> Option<&Rc<DefaultAcl>> {
        let mut all = self.catalog().default_acls();
        all.find(|it| (it.role, it.schema, it.kind) == (role, schema, kind))
    }

    /// Gives each object that the statement has made the list that its owner's defaults call for.
    pub fn apply_default_acls(&mut self) {
        let new = self
            .touched
            .iter()
            .filter(|oid| self.before().object(**oid).is_none());
        for mut object in Vec::from_iter(new.filter_map(|oid| self.catalog().object(*oid))) {
            let Some((kind, owner)) = object.protection().map(|it| (it.kind, it.owner)) else {
                continue;
            };
            let usual = unsaid(owner, None, kind);
            let anywhere = self
                .default_acl(owner, None, kind)
                .map_or(&usual, |it| &it.acl);
            let here = object
                .schema()
                .and_then(|it| self.default_acl(owner, Some(it), kind));
            let grants = anywhere
                .grants()
                .iter()
                .chain(here.into_iter().flat_map(|it| it.acl.grants()));
            let acl = Acl::from_iter(grants.copied()).sorted();
            if let Some((_, own)) = object.protection_mut().filter(|_| acl != usual) {
                *own = Some(acl);
                self.put(object);
            }
        }
    }
}

/// What default privileges amount to when none have been stated.
fn unsaid(role: Oid, schema: Option<Oid>, kind: Securable) -> Acl {
    match schema {
        None => kind.default_acl(role).sorted(),
        Some(_) => Acl::default(),
    }
}
