//! CREATE ROLE, ALTER ROLE and DROP ROLE, and membership.

use std::rc::Rc;

use catalog::{Catalog, Membership, Object, Oid, Role, Verifier, denied};
use parser::ast::definition::{self as ast, CreateRole, GrantRole, Password, RoleOptions, Verb};
use types::time::{Style, Timestamp};
use types::{SqlError, SqlState, Type, Value, wire};

use super::drop::MAX_LISTED;
use super::editor::Editor;
use super::refuse;
use crate::Bound;

impl Editor<'_> {
    pub fn create_role(&mut self, create: &CreateRole) -> Bound<()> {
        let mut role = Role::new(self.new_oid(), &create.name);
        self.apply_options(&mut role, &create.options)?;
        if role.is_superuser || role.replicates || role.bypasses_row_security {
            self.require_superuser("to create superusers, or roles with REPLICATION or BYPASSRLS")?;
        }
        self.require_createrole("permission denied to create role")?;
        self.check_role_name(&role.name)?;
        self.put(role);
        (create.memberships.iter()).try_for_each(|it| self.grant_role(it))
    }

    pub fn alter_role(&mut self, named: &ast::Role, options: &RoleOptions) -> Bound<()> {
        let mut role = Rc::unwrap_or_clone(self.changeable_role(self.role(named)?)?);
        let only_password = RoleOptions {
            password: options.password.clone(),
            ..RoleOptions::default()
        };
        if role.is_superuser || options.is_superuser.is_some() {
            self.require_superuser("to alter superuser roles or change superuser attribute")?;
        } else if role.replicates
            || options.replicates.is_some()
            || options.bypasses_row_security.is_some()
        {
            self.require_superuser(
                "to alter replication roles or change the replication or bypassrls attribute",
            )?;
        } else if role.oid != self.user() || *options != only_password {
            self.require_createrole("permission denied")?;
        }
        self.apply_options(&mut role, options)?;
        if role.oid == Role::LEDGERLINE {
            check_way_in(&role, options)?;
        }
        self.put(role);
        Ok(())
    }

    fn apply_options(&mut self, role: &mut Role, options: &RoleOptions) -> Bound<()> {
        let flags = [
            (&mut role.is_superuser, options.is_superuser),
            (&mut role.inherits, options.inherits),
            (&mut role.creates_roles, options.creates_roles),
            (&mut role.creates_databases, options.creates_databases),
            (&mut role.can_log_in, options.can_log_in),
            (&mut role.replicates, options.replicates),
            (
                &mut role.bypasses_row_security,
                options.bypasses_row_security,
            ),
        ];
        for (flag, given) in flags {
            *flag = given.unwrap_or(*flag);
        }
        role.connection_limit = options.connection_limit.unwrap_or(role.connection_limit);
        if let Some(text) = &options.valid_until {
            role.valid_until = Some(self.moment(text)?);
        }
        if let Some(password) = &options.password {
            role.password = password.as_ref().map_or(Ok(None), |it| self.verifier(it))?;
            role.has_first_password = false;
        }
        Ok(())
    }

    fn moment(&self, text: &str) -> Bound<Timestamp> {
        let style = Style {
            zone: self.names.zone.clone(),
            dates: self.names.dates,
            ..Style::default()
        };
        match wire::parse_in(Type::TimestampTz, text, &style)? {
            Value::TimestampTz(moment) => Ok(moment),
            _ => Err(SqlError::internal("a time was read as something else")),
        }
    }

    /// What to keep of a password. An empty one is no password, however it is given.
    fn verifier(&mut self, Password(text): &Password) -> Bound<Option<Verifier>> {
        let is_hash =
            |hash: &str| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit());
        if text.strip_prefix("md5").is_some_and(is_hash) {
            let hint = "Give the password itself, or its SCRAM-SHA-256 verifier.";
            return Err(SqlError::unsupported("an MD5 password").with_hint(hint));
        }
        if text.len() > Verifier::MAX_PASSWORD_BYTES {
            let most = Verifier::MAX_PASSWORD_BYTES;
            let message = format!("a password cannot be longer than {most} bytes");
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        let verifier =
            Verifier::parse(text).unwrap_or_else(|| Verifier::derive(text, &self.given.salt));
        let (salt_bytes, iterations) = (Verifier::MAX_SALT_BYTES, Verifier::MAX_ITERATIONS);
        if verifier.salt.len() > salt_bytes || verifier.iterations > iterations {
            let message = format!(
                "a verifier cannot have more than {salt_bytes} bytes of salt or {iterations} iterations"
            );
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        let tested = verifier.clone();
        let is_empty = match verifier.iterations > Verifier::ITERATIONS {
            true => base::effort::elsewhere(move || tested.is_of_empty_password()),
            false => tested.is_of_empty_password(),
        };
        if is_empty {
            let notice = "empty string is not a valid password, clearing password";
            self.notices.push(notice.to_owned());
            return Ok(None);
        }
        Ok(Some(verifier))
    }

    /// The role with this OID, unless it is one of the predefined groups.
    pub fn changeable_role(&self, oid: Oid) -> Bound<Rc<Role>> {
        let role = self.known_role(oid);
        check_not_reserved(&role.name).map(|()| role)
    }

    fn known_role(&self, oid: Oid) -> Rc<Role> {
        self.catalog()
            .cluster()
            .role(oid)
            .expect("it was found")
            .clone()
    }

    pub fn check_role_name(&self, name: &str) -> Bound<()> {
        check_not_reserved(name)?;
        match self.catalog().cluster().role_named(name) {
            Some(_) => refuse(
                SqlState::DUPLICATE_OBJECT,
                format!("role \"{name}\" already exists"),
            ),
            None => Ok(()),
        }
    }

    pub fn require_superuser(&self, purpose: &str) -> Bound<()> {
        match self.rights().is_superuser() {
            true => Ok(()),
            false => Err(denied(format!("must be superuser {purpose}"))),
        }
    }

    pub fn require_createrole(&self, refusal: &str) -> Bound<()> {
        match self.rights().has_attribute(|it| it.creates_roles) {
            true => Ok(()),
            false => Err(denied(refusal)),
        }
    }

    /// Requires what it takes to rename, drop or comment on a role, which is `deed`.
    pub fn require_charge_of(&self, role: Oid, deed: &str) -> Bound<()> {
        if self.known_role(role).is_superuser {
            self.require_superuser(&format!("to {deed} superusers"))?;
        }
        self.require_createrole(&format!("permission denied to {deed} role"))
    }

    pub fn rename_role(&mut self, oid: Oid, name: &str) -> Bound<()> {
        let (role, actor) = (self.changeable_role(oid)?, self.names.actor);
        if role.is_built_in() || [actor.session, actor.current].contains(&oid) {
            return Err(SqlError::unsupported(
                "renaming a built-in role or the session's own",
            ));
        }
        self.check_role_name(name)?;
        self.require_charge_of(oid, "rename")?;
        self.put(Role {
            name: name.to_owned(),
            ..Role::clone(&role)
        });
        Ok(())
    }

    /// Drops a role with its settings and its memberships, unless any database still names it.
    pub fn drop_role(&mut self, oid: Oid) -> Bound<()> {
        let (role, actor) = (self.known_role(oid), self.names.actor);
        if [actor.login, actor.session, actor.current].contains(&oid) {
            return refuse(SqlState::OBJECT_IN_USE, "current user cannot be dropped");
        }
        self.require_charge_of(oid, "drop")?;
        if role.is_built_in() {
            let message = format!(
                "cannot drop role {} because it is required by the database system",
                role.name
            );
            return refuse(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message);
        }
        let uses = self.uses_of(oid);
        if !uses.is_empty() {
            let message = format!(
                "role \"{}\" cannot be dropped because some objects depend on it",
                role.name
            );
            return Err(
                SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_detail(uses.join("\n"))
                    .with_hint("Use REASSIGN OWNED and DROP OWNED, in each database."),
            );
        }
        let cluster = self.catalog().cluster().clone();
        for setting in cluster.settings().filter(|it| it.role == Some(oid)) {
            self.remove(setting.oid);
        }
        for member in cluster
            .roles()
            .filter(|it| it.member_of.iter().any(|it| it.group == oid))
        {
            let mut member = Role::clone(member);
            member.member_of.retain(|it| it.group != oid);
            self.put(member);
        }
        self.remove(oid);
        Ok(())
    }

    /// A line for each thing that names a role, as PostgreSQL lists them.
    fn uses_of(&self, role: Oid) -> Vec<String> {
        let catalog = self.catalog();
        let databases = catalog.cluster().databases().cloned().map(Object::Database);
        let here = databases
            .chain(catalog.objects().cloned())
            .filter(|it| it.roles().contains(&role));
        let here = here.take(MAX_LISTED).map(|it| {
            let relation = if it.owner() == Some(role) {
                "owner of"
            } else {
                "privileges for"
            };
            format!("{relation} {} {}", it.kind_word(), it.name())
                .trim_end()
                .to_owned()
        });
        let elsewhere = |other: &Rc<Catalog>| {
            let count = other
                .objects()
                .filter(|it| it.roles().contains(&role))
                .count();
            let name = &catalog.cluster().database(other.database())?.name;
            let objects = if count == 1 { "object" } else { "objects" };
            (count > 0).then(|| format!("{count} {objects} in database {name}"))
        };
        here.chain(self.given.other_databases.iter().filter_map(elsewhere))
            .collect()
    }

    pub fn grant_role(&mut self, grant: &GrantRole) -> Bound<()> {
        // A membership has one grantor, so REVOKE has no use for the name of one.
        let grantor = grant.grantor.as_ref().filter(|_| grant.verb.is_grant());
        let grantor = self.role(grantor.unwrap_or(&ast::Role::Current))?;
        let members = grant.members.iter().map(|it| self.role(it));
        let members = members.collect::<Bound<Vec<_>>>()?;
        for group in &grant.groups {
            let group = self.known_role(self.role(group)?);
            if group.is_superuser {
                self.require_superuser("to alter superusers")?;
            } else if !self.rights().is_admin_of(group.oid) {
                self.require_createrole(&format!(
                    "must have admin option on role \"{}\"",
                    group.name
                ))?;
            }
            if grantor != self.user() {
                self.require_superuser("to set grantor")?;
            }
            for &member in &members {
                let mut member = Role::clone(&self.known_role(member));
                match grant.verb.is_grant() {
                    true => self.add_member(&group, &mut member, grant.verb, grantor)?,
                    false => self.remove_member(&group, &mut member, grant.verb),
                }
                self.put(member);
            }
        }
        Ok(())
    }

    fn add_member(
        &mut self,
        group: &Role,
        member: &mut Role,
        verb: Verb,
        grantor: Oid,
    ) -> Bound<()> {
        let (is_admin, names) = (verb == Verb::GrantWithOption, (&group.name, &member.name));
        if [group.oid, member.oid].contains(&Role::DATABASE_OWNER) {
            let message = "role \"pg_database_owner\" can neither have explicit members nor be one";
            return refuse(SqlState::INVALID_GRANT_OPERATION, message);
        }
        if self.catalog().memberships(group.oid).contains(&member.oid) {
            let message = format!("role \"{}\" is a member of role \"{}\"", names.0, names.1);
            return refuse(SqlState::INVALID_GRANT_OPERATION, message);
        }
        let membership = Membership {
            group: group.oid,
            grantor,
            is_admin,
        };
        match member.member_of.iter_mut().find(|it| it.group == group.oid) {
            None => member.member_of.push(membership),
            Some(old) if is_admin && !old.is_admin => *old = membership,
            Some(_) => (self.notices).push(format!(
                "role \"{}\" is already a member of role \"{}\"",
                names.1, names.0
            )),
        }
        Ok(())
    }

    fn remove_member(&mut self, group: &Role, member: &mut Role, verb: Verb) {
        match (
            member.member_of.iter().position(|it| it.group == group.oid),
            verb,
        ) {
            (Some(place), Verb::RevokeOption(_)) => member.member_of[place].is_admin = false,
            (Some(place), _) => drop(member.member_of.remove(place)),
            (None, _) => {
                let message = format!(
                    "role \"{}\" is not a member of role \"{}\"",
                    member.name, group.name
                );
                self.warnings
                    .push(SqlError::new(SqlState::WARNING, message));
            }
        }
    }
}

fn check_not_reserved(name: &str) -> Bound<()> {
    if name.starts_with("pg_") {
        let message = format!("role name \"{name}\" is reserved");
        let detail = "Role names starting with \"pg_\" are reserved.";
        return Err(SqlError::new(SqlState::RESERVED_NAME, message).with_detail(detail));
    }
    Ok(())
}

/// There is no single-user mode to repair a cluster in, so `ledgerline` stays a superuser that can
/// log in, and its password can be changed but not cleared.
fn check_way_in(role: &Role, options: &RoleOptions) -> Bound<()> {
    let clears_password = options.password.is_some() && role.password.is_none();
    let expires = role.valid_until.is_some_and(|it| it != Timestamp::INFINITY);
    if !role.is_superuser || !role.can_log_in || clears_password || expires {
        let hint = "Give it a long random password, and keep that for emergencies.";
        return Err(SqlError::unsupported("locking out the role \"ledgerline\"").with_hint(hint));
    }
    Ok(())
}
