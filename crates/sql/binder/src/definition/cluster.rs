//! Databases, their settings, and their schemas.

use catalog::{Database, Oid, Privileges, Schema, Setting};
use parser::ast::QualifiedName;
use parser::ast::definition::{Configure, CreateDatabase, CreateSchema, Kind, Role};
use types::{Locale, SqlError, SqlState};

use super::editor::Editor;
use super::{Claim, refuse};
use crate::Bound;

/// The most that is stored for one role in all databases, or for one database for all roles.
const MAX_SETTINGS_BYTES: usize = 64 << 10;
/// About what a setting costs in memory beyond its text.
const SETTING_OVERHEAD_BYTES: usize = 128;

impl Editor<'_> {
    pub fn create_database(&mut self, create: &CreateDatabase) -> Bound<()> {
        let name = &create.name;
        let owner = self.role(create.owner.as_ref().unwrap_or(&Role::Current))?;
        self.require_createdb("create")?;
        self.require_membership(owner)?;
        self.check_database_name(name)?;
        let database = Database {
            oid: self.new_oid(),
            name: name.to_owned(),
            owner,
            acl: None,
            comment: None,
            lc_collate: locale_name(create.lc_collate.as_deref())?,
            lc_ctype: locale_name(create.lc_ctype.as_deref())?,
        };
        self.put(database);
        Ok(())
    }

    pub fn check_database_name(&self, name: &str) -> Bound<()> {
        let is_template = matches!(name, "template0" | "template1");
        if is_template || self.catalog().cluster().database_named(name).is_some() {
            let message = format!("database \"{name}\" already exists");
            return refuse(SqlState::DUPLICATE_DATABASE, message);
        }
        Ok(())
    }

    /// The catalog must be that database's own.
    pub fn drop_database(&mut self, database: Oid) -> Bound<()> {
        let before = self.before();
        if database != before.database() {
            let message = "the database was replaced while it was being dropped";
            return refuse(SqlState::OBJECT_IN_USE, message);
        }
        let settings = before.cluster().settings();
        let settings = settings.filter(|it| it.database == Some(database));
        let objects = before.objects().map(|it| it.oid());
        for oid in objects.chain(settings.map(|it| it.oid)).chain([database]) {
            self.remove(oid);
        }
        Ok(())
    }

    /// An older coordinator would refuse to log in a role that had such a setting, or would not audit it.
    pub(super) fn check_setting_can_be_stored(&self, name: &str) -> Bound<()> {
        let lower = name.to_ascii_lowercase();
        let is_new =
            lower == Setting::REPLICATION_ROLE || lower.starts_with("tcp_") && !lower.contains('.');
        match is_new || Setting::is_for_audit(name) {
            true => (self.names)
                .require_version(base::ClusterVersion::V8, format_args!("storing \"{name}\"")),
            false => Ok(()),
        }
    }

    pub fn configure(&mut self, configure: &Configure) -> Bound<()> {
        let named = |name: &String| {
            let (schema, name) = (None, name.clone());
            self.find(Kind::Database, &QualifiedName { schema, name })
        };
        let database = configure.database.as_ref().map(named).transpose()?;
        let role = configure
            .role
            .as_ref()
            .map(|role| self.role(role))
            .transpose()?;
        self.check_may_configure(database, role)?;
        self.sought.insert(Claim::settings_of(role.or(database)));
        let variable = configure.variable.as_deref();
        let is_superuser = self.rights().is_superuser();
        variable.map_or(Ok(()), |it| Setting::check_setter(it, is_superuser))?;
        for old in self.before().cluster().settings() {
            if (old.database, &old.role) == (database, &role)
                && variable.is_none_or(|name| name.eq_ignore_ascii_case(&old.name))
                && Setting::check_setter(&old.name, is_superuser).is_ok()
            {
                self.remove(old.oid);
            }
        }
        if let (Some(name), Some(values)) = (variable, &configure.values) {
            self.check_setting_can_be_stored(name)?;
            let (name, value) = (self.given.accept_setting)(name, values)?;
            let oid = self.new_oid();
            let mut setting = Setting {
                oid,
                database,
                role,
                name,
                value,
                is_by_superuser: false,
            };
            if setting.is_in_doubt() {
                setting.is_by_superuser =
                    is_superuser && self.names.cluster_version >= base::ClusterVersion::V9;
            }
            if setting.is_in_doubt() {
                self.notices.push(format!(
                    "\"{}\" can only add statements to the audit log, or hide literals, \
                     until it is set again after the upgrade is finalized",
                    setting.name
                ));
            }
            self.put(setting);
            self.bound_settings(database, role)?;
        }
        Ok(())
    }

    /// Every coordinator keeps all stored settings in memory, and any role may store its own.
    fn bound_settings(&self, database: Option<Oid>, role: Option<Oid>) -> Bound<()> {
        let holder = role.or(database);
        let settings = self.catalog().cluster().settings();
        let own = settings.filter(|it| it.role.or(it.database) == holder);
        let sizes = own.map(|it| SETTING_OVERHEAD_BYTES + it.name.len() + it.value.len());
        if sizes.sum::<usize>() > MAX_SETTINGS_BYTES {
            let kib = MAX_SETTINGS_BYTES >> 10;
            let message =
                format!("the stored settings of a role or a database cannot exceed {kib} KiB");
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        Ok(())
    }

    fn check_may_configure(&self, database: Option<Oid>, role: Option<Oid>) -> Bound<()> {
        match (
            role.map(|it| self.changeable_role(it)).transpose()?,
            database,
        ) {
            (Some(role), _) if role.is_superuser => self.require_superuser("to alter superusers"),
            (Some(role), _) if role.oid == self.user() => Ok(()),
            (Some(_), _) => self.require_createrole("permission denied"),
            (None, Some(database)) => self.require_ownership(database),
            (None, None) => self.require_superuser("to alter settings globally"),
        }
    }

    pub fn create_schema(&mut self, create: &CreateSchema) -> Bound<()> {
        let owner = self.role(&create.owner)?;
        self.require(Privileges::CREATE, self.catalog().database())?;
        self.require_membership(owner)?;
        let name = create
            .name
            .clone()
            .unwrap_or_else(|| self.catalog().cluster().role_name(owner));
        let checked = self.check_schema_name(&name);
        if self.excuse(create.if_not_exists, checked)?.is_some() {
            let oid = self.new_oid();
            self.put(Schema {
                oid,
                name,
                owner,
                acl: None,
                comment: None,
            });
        }
        Ok(())
    }
}

/// How `pg_database` shows the locale that CREATE DATABASE was given, or else the default.
fn locale_name(written: Option<&str>) -> Bound<String> {
    let name = written.unwrap_or(Locale::Utf8.name());
    match Locale::named(name) {
        Some(Locale::C) => Ok(Locale::C.name().to_owned()),
        Some(Locale::Utf8) => Ok(name.to_owned()),
        None => Err(SqlError::unsupported(format!("the locale \"{name}\""))
            .with_hint("Text is always sorted by its bytes. Use \"C.UTF-8\" or \"C\".")),
    }
}
