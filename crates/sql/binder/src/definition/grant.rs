//! GRANT and REVOKE of privileges on objects that exist.

use base::effort;
use catalog::{
    Acl, Extent, Object, Oid, Privileges, Protection, Relation, Role, Securable, denied_for,
};
use parser::ast::QualifiedName;
use parser::ast::definition::{Behavior, Grant, GrantTarget, Kind, NamedPrivilege, Verb};
use types::{SqlError, SqlState};

use super::editor::{EFFORT_FOR_AN_ENTRY, Editor, SYSTEM_SCHEMAS, effort_to_copy, wrong_kind};
use super::refuse;
use crate::Bound;

/// One change to one list.
#[derive(Clone, Copy)]
pub struct Edit<'a> {
    pub verb: Verb,
    pub privileges: Privileges,
    pub grantees: &'a [Oid],
    pub grantor: Oid,
    /// The owner of the list's object, who always has every grant option.
    pub owner: Oid,
}

impl Editor<'_> {
    pub fn grant(&mut self, grant: &Grant) -> Bound<()> {
        if let Some(grantor) = &grant.grantor
            && self.role(grantor)? != self.user()
        {
            return refuse(
                SqlState::FEATURE_NOT_SUPPORTED,
                "grantor must be current user",
            );
        }
        check_not_built_in(grant)?;
        let targets = match &grant.target {
            GrantTarget::Named(names) => names
                .iter()
                .map(|it| self.securable(grant.kind, it))
                .collect(),
            GrantTarget::AllInSchemas(schemas) => self.all_in(grant.kind, schemas),
            GrantTarget::Routines(names) => names
                .iter()
                .map(|it| self.routine_to_grant_on(it))
                .collect(),
            GrantTarget::AllRoutines(kind, schemas) => {
                self.all_in(grant.kind, schemas).map(|mut all| {
                    let is_procedure = |kind| kind == catalog::RoutineKind::Procedure;
                    let own = |oid: &Oid| {
                        self.catalog()
                            .routine(*oid)
                            .is_some_and(|it| is_procedure(it.kind))
                    };
                    all.retain(|oid| kind.is_none_or(|kind| is_procedure(kind) == own(oid)));
                    all
                })
            }
            GrantTarget::Future { roles, schemas } => {
                return self.grant_by_default(grant, roles, schemas);
            }
        };
        let (targets, grantees) = (targets?, self.grantees(grant)?);
        check_privileges(grant)?;
        targets
            .into_iter()
            .try_for_each(|oid| self.grant_on(oid, grant, &grantees))
    }

    pub fn grantees(&self, grant: &Grant) -> Bound<Vec<Oid>> {
        let grantees = grant.grantees.iter();
        grantees
            .map(|it| it.as_ref().map_or(Ok(Role::PUBLIC), |it| self.role(it)))
            .collect()
    }

    fn securable(&self, kind: Securable, name: &QualifiedName) -> Bound<Oid> {
        match kind {
            Securable::Database => self.find(Kind::Database, name),
            Securable::Schema => self.find(Kind::Schema, name),
            Securable::Type => self.find(Kind::Type, name),
            Securable::Sequence => self.find(Kind::Sequence, name),
            _ => match self.relation(name)? {
                Relation::Index(..) => Err(wrong_kind(&name.name, Kind::Table)),
                relation => Ok(relation.oid()),
            },
        }
    }

    fn all_in(&self, kind: Securable, schemas: &[String]) -> Bound<Vec<Oid>> {
        let schemas = schemas.iter().map(|name| self.usable_schema(name));
        let schemas = schemas.collect::<Bound<Vec<_>>>()?;
        let is_meant = |object: &&Object| {
            object.protection().is_some_and(|it| it.kind == kind)
                && object.schema().is_some_and(|it| schemas.contains(&it))
        };
        Ok(self
            .catalog()
            .objects()
            .filter(is_meant)
            .map(Object::oid)
            .collect())
    }

    fn grant_on(&mut self, oid: Oid, grant: &Grant, grantees: &[Oid]) -> Bound<()> {
        let mut object = self.object(oid);
        let kind = object.protection().expect("it can be granted on").kind;
        let mut wanted: Vec<(Extent, Privileges)> = Vec::new();
        let mut want = |extent, privileges| match wanted.iter_mut().find(|it| it.0 == extent) {
            Some((_, known)) => *known |= privileges,
            None => wanted.push((extent, privileges)),
        };
        for named in &grant.privileges {
            if named.columns.is_empty() {
                want(Extent::Whole, self.applicable(named, &object, kind)?);
            }
            for column in &named.columns {
                effort::progress(effort_to_copy(&object));
                want(
                    column_extent(&object, column)?,
                    privileges_of(named, Securable::Column)?,
                );
            }
        }
        // To revoke a privilege on a table is also to revoke it on each column.
        let whole = wanted
            .iter()
            .find(|it| it.0 == Extent::Whole && !grant.verb.is_grant());
        let of_columns = whole.map_or_else(Privileges::empty, |it| {
            it.1 & Securable::Column.privileges()
        });
        let is_all = grant.privileges.iter().any(|it| it.name.is_none());
        let mut has_an_option = false;
        for (extent, privileges) in wanted.into_iter().filter(|it| !it.1.is_empty()) {
            let done = self.grant_at(&mut object, extent, (grant.verb, privileges), grantees)?;
            has_an_option |= !done.is_empty();
            if done.is_empty() || (done != privileges && !is_all) {
                self.warnings
                    .push(shortfall(grant.verb, done, object.name()));
            }
        }
        let columns = object
            .column_acls()
            .into_iter()
            .filter(|it| !it.2.is_empty() && !of_columns.is_empty());
        for extent in Vec::from_iter(columns.map(|it| Extent::Column(it.0))) {
            self.grant_at(&mut object, extent, (grant.verb, of_columns), grantees)?;
        }
        // A role that can change nothing here must not get the object's lock by trying.
        if has_an_option || object != self.object(oid) {
            self.put(object);
        }
        Ok(())
    }

    /// `ON TABLE` may name a sequence, to which only some of the same privileges apply.
    fn applicable(
        &mut self,
        named: &NamedPrivilege,
        object: &Object,
        kind: Securable,
    ) -> Bound<Privileges> {
        let privileges = privileges_of(named, kind);
        if privileges.is_err() && kind == Securable::Sequence {
            let message = format!(
                "sequence \"{}\" only supports USAGE, SELECT, and UPDATE privileges",
                object.name()
            );
            self.warnings
                .push(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
            return Ok(Privileges::empty());
        }
        privileges
    }

    /// Grants or revokes as much as the current role has the option to, and says how much that was.
    fn grant_at(
        &self,
        object: &mut Object,
        extent: Extent,
        (verb, wanted): (Verb, Privileges),
        grantees: &[Oid],
    ) -> Bound<Privileges> {
        effort::progress(effort_to_copy(object));
        let protection = object.protection().expect("it can be granted on");
        let whole = protection.effective_acl().into_owned();
        let column = object
            .column_acls()
            .into_iter()
            .find(|it| Extent::Column(it.0) == extent);
        let mut acl = column.map_or_else(|| whole.clone(), |it| it.2.clone());
        let both = whole.grants().iter().chain(acl.grants()).copied().collect();
        let (grantor, privileges) = self.best_grantor(protection, &both, wanted);
        let any = if column.is_some() {
            Securable::Column
        } else {
            protection.kind
        }
        .privileges();
        if privileges.is_empty() && !self.rights().has(any, object, extent) {
            return Err(denied_for(object.kind_word(), object.name()));
        }
        let owner = protection.owner;
        self.edit_acl(
            &mut acl,
            Edit {
                verb,
                privileges,
                grantees,
                grantor,
                owner,
            },
        )?;
        match object
            .column_acls_mut()
            .into_iter()
            .find(|it| Extent::Column(it.0) == extent)
        {
            Some((_, column)) => *column = acl,
            None => *object.protection_mut().expect("it can be granted on").1 = Some(acl),
        }
        Ok(privileges)
    }

    /// In whose name the current role can grant the most of `wanted`, and how much that is.
    fn best_grantor(
        &self,
        protection: Protection<'_>,
        acl: &Acl,
        wanted: Privileges,
    ) -> (Oid, Privileges) {
        let rights = self.rights();
        if rights.is_superuser() {
            return (protection.owner, wanted);
        }
        let options = |&role: &Oid| match role == protection.owner {
            true => (role, wanted),
            false => (role, wanted & acl.held_by(|it| it == role).1),
        };
        let candidates = rights.inherited().iter().map(options);
        let best =
            candidates.min_by_key(|(_, options)| std::cmp::Reverse(options.bits().count_ones()));
        best.expect("a role has its own privileges")
    }

    pub fn edit_acl(&self, acl: &mut Acl, edit: Edit<'_>) -> Bound<()> {
        for &grantee in edit.grantees {
            effort::progress(EFFORT_FOR_AN_ENTRY * (1 + acl.grants().len()));
            let mut grant = catalog::Grant::new(grantee, edit.grantor, edit.privileges);
            match edit.verb {
                Verb::Grant => acl.add(grant),
                Verb::GrantWithOption => {
                    grant.options = grant.privileges;
                    self.check_not_circular(acl, grant, edit.owner)?;
                    acl.add(grant);
                }
                Verb::Revoke(behavior) => self.revoke(acl, grant, edit.owner, behavior)?,
                Verb::RevokeOption(behavior) => {
                    std::mem::swap(&mut grant.privileges, &mut grant.options);
                    self.revoke(acl, grant, edit.owner, behavior)?;
                }
            }
        }
        Ok(())
    }

    /// Takes `grant` back, and with it whatever was granted on the strength of its options.
    pub fn revoke(
        &self,
        acl: &mut Acl,
        grant: catalog::Grant,
        owner: Oid,
        behavior: Behavior,
    ) -> Bound<()> {
        let mut ahead = vec![grant];
        while let Some(grant) = ahead.pop() {
            effort::progress(EFFORT_FOR_AN_ENTRY * (1 + acl.grants().len()));
            let lost = acl.subtract(grant) - self.options_in(acl, grant.grantee, owner);
            for passed_on in acl
                .grants()
                .iter()
                .filter(|it| it.grantor == grant.grantee && it.privileges.intersects(lost))
            {
                if behavior == Behavior::Restrict {
                    let error = SqlError::new(
                        SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                        "dependent privileges exist",
                    );
                    return Err(error.with_hint("Use CASCADE to revoke them too."));
                }
                ahead.push(catalog::Grant::new(
                    passed_on.grantee,
                    passed_on.grantor,
                    lost,
                ));
            }
        }
        Ok(())
    }

    /// Options that hold each other up could never be revoked. Nor could one on a column that rests on
    /// its table's, since a revocation cascades only within one list.
    fn check_not_circular(&self, acl: &Acl, grant: catalog::Grant, owner: Oid) -> Bound<()> {
        if grant.grantee == Role::PUBLIC {
            return refuse(
                SqlState::INVALID_GRANT_OPERATION,
                "grant options can only be granted to roles",
            );
        }
        let mut without = acl.clone();
        for held in acl.grants().iter().filter(|it| it.grantee == grant.grantee) {
            self.revoke(&mut without, *held, owner, Behavior::Cascade)?;
        }
        let by_other_means = self.options_in(&without, grant.grantor, owner);
        if !by_other_means.contains(grant.options) {
            let message = "grant options cannot be granted back to your own grantor";
            return refuse(SqlState::INVALID_GRANT_OPERATION, message);
        }
        Ok(())
    }

    fn options_in(&self, acl: &Acl, role: Oid, owner: Oid) -> Privileges {
        let rights = self.catalog().rights(role);
        match rights.acts_as(owner) {
            true => Privileges::all(),
            false => acl.held_by(|it| rights.acts_as(it)).1,
        }
    }
}

/// What is built in has no list to change.
fn check_not_built_in(grant: &Grant) -> Bound<()> {
    let schemas: Vec<&String> = match &grant.target {
        GrantTarget::Named(names) if grant.kind == Securable::Schema => {
            names.iter().map(|it| &it.name).collect()
        }
        GrantTarget::Named(names) => names.iter().flat_map(|it| &it.schema).collect(),
        GrantTarget::Routines(names) => names.iter().flat_map(|it| &it.name.schema).collect(),
        GrantTarget::AllRoutines(_, schemas)
        | GrantTarget::AllInSchemas(schemas)
        | GrantTarget::Future { schemas, .. } => schemas.iter().collect(),
    };
    match schemas.into_iter().find(|it| SYSTEM_SCHEMAS.contains(&it.as_str())) {
        None => Ok(()),
        Some(schema) => Err(SqlError::unsupported(format!("changing the privileges of schema {schema}"))
            .with_hint("Every role may read the catalogs. Grant pg_monitor for the views in schema ledgerline.")),
    }
}

/// Refuses a privilege that could apply to nothing of the statement's kind.
fn check_privileges(grant: &Grant) -> Bound<()> {
    for named in &grant.privileges {
        match grant.kind {
            Securable::Table if privileges_of(named, Securable::Sequence).is_ok() => {}
            kind if kind == Securable::Table || named.columns.is_empty() => {
                privileges_of(named, kind)?;
            }
            _ => {
                return refuse(
                    SqlState::INVALID_GRANT_OPERATION,
                    "column privileges are only valid for relations",
                );
            }
        }
    }
    Ok(())
}

/// What `named` means on something of this kind.
pub fn privileges_of(named: &NamedPrivilege, kind: Securable) -> Bound<Privileges> {
    let Some(name) = &named.name else {
        return Ok(kind.privileges());
    };
    match Privileges::named(name) {
        Some(privilege) if kind.privileges().contains(privilege) => Ok(privilege),
        Some(_) => {
            let (name, kind) = (name.to_uppercase(), format!("{kind:?}").to_lowercase());
            refuse(
                SqlState::INVALID_GRANT_OPERATION,
                format!("invalid privilege type {name} for {kind}"),
            )
        }
        None => refuse(
            SqlState::SYNTAX_ERROR,
            format!("unrecognized privilege type \"{name}\""),
        ),
    }
}

fn column_extent(object: &Object, name: &str) -> Bound<Extent> {
    let found = object.column_acls().into_iter().find(|it| it.1 == name);
    found.map(|it| Extent::Column(it.0)).ok_or_else(|| {
        let message = format!(
            "column \"{name}\" of relation \"{}\" does not exist",
            object.name()
        );
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

/// The warning that only `done` could be granted or revoked, which is less than was asked.
fn shortfall(verb: Verb, done: Privileges, name: &str) -> SqlError {
    let amount = if done.is_empty() { "no" } else { "not all" };
    let (state, outcome) = match verb.is_grant() {
        true => (SqlState::PRIVILEGE_NOT_GRANTED, "were granted"),
        false => (SqlState::PRIVILEGE_NOT_REVOKED, "could be revoked"),
    };
    SqlError::new(
        state,
        format!("{amount} privileges {outcome} for \"{name}\""),
    )
}
