//! What all databases share: the list of them, the roles, and the settings that a connection starts with.

use std::rc::Rc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use types::Locale;

use crate::{Acl, Oid, Role};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    pub comment: Option<String>,
    /// As it was spelled. It decides nothing, since every locale here sorts text by its bytes.
    #[serde(default = "unstated_locale")]
    pub lc_collate: String,
    /// As it was spelled. It never changes, since indexes and checks depend on it.
    #[serde(default = "unstated_locale")]
    pub lc_ctype: String,
}

/// That of a database which was stored before there was a choice.
fn unstated_locale() -> String {
    Locale::C.name().to_owned()
}

/// What `ALTER DATABASE` or `ALTER ROLE` has `SET`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    pub oid: Oid,
    /// `None` for every database.
    pub database: Option<Oid>,
    /// `None` for every role.
    pub role: Option<Oid>,
    pub name: String,
    pub value: String,
    /// Whether a superuser is known to have stored it. It is recorded from cluster version 9 on, and only
    /// for a setting that would otherwise be [in doubt](Self::is_in_doubt).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_by_superuser: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Cluster {
    pub(crate) databases: OrdMap<Oid, Rc<Database>>,
    pub(crate) roles: OrdMap<Oid, Rc<Role>>,
    pub(crate) settings: OrdMap<Oid, Rc<Setting>>,
}

impl Database {
    pub const POSTGRES: Oid = Oid(5);
    pub const LEDGERLINE: Oid = Oid(6);
}

impl Cluster {
    /// As it is until something is stored. Its two databases have `locale`.
    pub(crate) fn founded(locale: Locale) -> Self {
        let first = [
            (Database::POSTGRES, "postgres", Role::POSTGRES),
            (Database::LEDGERLINE, "ledgerline", Role::LEDGERLINE),
        ];
        let databases = first.into_iter().map(|(oid, name, owner)| {
            let database = Database {
                oid,
                name: name.to_owned(),
                owner,
                acl: None,
                comment: None,
                lc_collate: locale.name().to_owned(),
                lc_ctype: locale.name().to_owned(),
            };
            (oid, Rc::new(database))
        });
        Self {
            databases: databases.collect(),
            roles: (Role::built_in().into_iter().map(|it| (it.oid, Rc::new(it)))).collect(),
            settings: OrdMap::new(),
        }
    }

    pub fn databases(&self) -> impl Iterator<Item = &Rc<Database>> {
        self.databases.values()
    }

    pub fn database(&self, oid: Oid) -> Option<&Rc<Database>> {
        self.databases.get(&oid)
    }

    pub fn database_named(&self, name: &str) -> Option<&Rc<Database>> {
        self.databases().find(|database| database.name == name)
    }

    pub fn roles(&self) -> impl Iterator<Item = &Rc<Role>> {
        self.roles.values()
    }

    pub fn role(&self, oid: Oid) -> Option<&Rc<Role>> {
        self.roles.get(&oid)
    }

    pub fn role_named(&self, name: &str) -> Option<&Rc<Role>> {
        self.roles().find(|role| role.name == name)
    }

    /// A role's name. One that has been dropped is shown by its number.
    pub fn role_name(&self, oid: Oid) -> String {
        self.role(oid)
            .map_or_else(|| oid.to_string(), |it| it.name.clone())
    }

    pub fn settings(&self) -> impl Iterator<Item = &Rc<Setting>> {
        self.settings.values()
    }

    /// What a connection starts with. Of two for one variable, the later prevails.
    pub fn settings_for(&self, database: Oid, role: Oid) -> Vec<&Rc<Setting>> {
        let applies = |setting: &&Rc<Setting>| {
            setting.database.is_none_or(|it| it == database)
                && setting.role.is_none_or(|it| it == role)
        };
        let mut settings: Vec<_> = self.settings().filter(applies).collect();
        settings.sort_by_key(|setting| (setting.role.is_some(), setting.database.is_some()));
        settings
    }
}

impl Setting {
    /// A role that could change this one could hide its statements from the log, or fill that.
    pub const SLOW_STATEMENT: &str = "log_min_duration_statement";
    pub const LOG_STATEMENT: &str = "log_statement";
    pub const AUDITED_KINDS: &str = "pgaudit.log";
    pub const LOG_LITERALS: &str = "ledgerline.log_literals";
    /// A role that could change this one could get past triggers and foreign keys.
    pub const REPLICATION_ROLE: &str = "session_replication_role";

    /// Whether `variable` governs the audit log. Coordinators from before cluster version 8 know none of those.
    pub fn is_for_audit(variable: &str) -> bool {
        let all = [Self::LOG_STATEMENT, Self::AUDITED_KINDS, Self::LOG_LITERALS];
        all.iter().any(|it| variable.eq_ignore_ascii_case(it))
    }

    /// Whether it governs the audit log, and may have been stored by an ordinary role before its name was reserved.
    pub fn is_in_doubt(&self) -> bool {
        let was_open_to_all = Self::is_for_audit(&self.name) && self.name.contains('.');
        was_open_to_all && self.role.or(self.database).is_some() && !self.is_by_superuser
    }

    /// Whether only a superuser may set `variable`.
    pub fn is_reserved(variable: &str) -> bool {
        variable.eq_ignore_ascii_case(Self::SLOW_STATEMENT)
            || variable.eq_ignore_ascii_case(Self::REPLICATION_ROLE)
            || Self::is_for_audit(variable)
    }

    /// Fails with 42501 if only a superuser may set `variable`, and the role is none.
    pub fn check_setter(variable: &str, is_superuser: bool) -> Result<(), types::SqlError> {
        match is_superuser || !Self::is_reserved(variable) {
            true => Ok(()),
            false => Err(crate::denied(format!(
                "permission denied to set parameter \"{variable}\""
            ))),
        }
    }
}
