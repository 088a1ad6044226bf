//! Roles, which are both users and groups. All databases share them.

use serde::{Deserialize, Serialize};
use types::time::Timestamp;

use crate::{Oid, Verifier};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub is_superuser: bool,
    /// Whether it has the privileges of the roles that it is a member of, without `SET ROLE`.
    pub inherits: bool,
    pub creates_roles: bool,
    pub creates_databases: bool,
    pub can_log_in: bool,
    /// Whether it may use replication slots.
    pub replicates: bool,
    /// Kept as declared. There is no row security for it to bypass.
    pub bypasses_row_security: bool,
    pub connection_limit: Option<u32>,
    /// A role that has none cannot log in where a password is asked for.
    pub password: Option<Verifier>,
    /// Whether the password that the cluster began with stands in for its own. That is so for a
    /// built-in superuser until its password is set or cleared, and only while `ledgerline` has it too.
    pub has_first_password: bool,
    /// When its password expires.
    pub valid_until: Option<Timestamp>,
    pub member_of: Vec<Membership>,
    pub comment: Option<String>,
}

/// A role's direct membership of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub group: Oid,
    /// Only a record: this role may since have been dropped.
    pub grantor: Oid,
    /// Whether the member may add and remove members.
    pub is_admin: bool,
}

impl Role {
    /// Stands for every role, where a privilege is granted.
    pub const PUBLIC: Oid = Oid(0);
    /// The superuser `ledgerline`, as whom an operator first logs in.
    pub const LEDGERLINE: Oid = Oid(9);
    /// The superuser `postgres`, which owns what is built in, as dumps and tools expect.
    pub const POSTGRES: Oid = Oid(10);
    /// Its one member is whoever owns the current database.
    pub const DATABASE_OWNER: Oid = Oid(6171);
    pub const READ_ALL_DATA: Oid = Oid(6181);
    pub const WRITE_ALL_DATA: Oid = Oid(6182);
    pub const MONITOR: Oid = Oid(3373);
    pub const READ_ALL_SETTINGS: Oid = Oid(3374);
    pub const READ_ALL_STATS: Oid = Oid(3375);
    pub const SIGNAL_BACKEND: Oid = Oid(4200);

    /// The role that `CREATE ROLE` makes when it is given no options.
    pub fn new(oid: Oid, name: &str) -> Self {
        Self {
            oid,
            name: name.to_owned(),
            is_superuser: false,
            inherits: true,
            creates_roles: false,
            creates_databases: false,
            can_log_in: false,
            replicates: false,
            bypasses_row_security: false,
            connection_limit: None,
            password: None,
            has_first_password: false,
            valid_until: None,
            member_of: Vec::new(),
            comment: None,
        }
    }

    /// The roles of a new cluster. None of them has a password.
    pub(crate) fn built_in() -> Vec<Self> {
        let superuser = |oid, name| Self {
            is_superuser: true,
            creates_roles: true,
            creates_databases: true,
            can_log_in: true,
            replicates: true,
            bypasses_row_security: true,
            has_first_password: true,
            ..Self::new(oid, name)
        };
        let monitored = [Self::READ_ALL_SETTINGS, Self::READ_ALL_STATS].map(|group| Membership {
            group,
            grantor: Self::POSTGRES,
            is_admin: false,
        });
        vec![
            superuser(Self::LEDGERLINE, "ledgerline"),
            superuser(Self::POSTGRES, "postgres"),
            Self::new(Self::DATABASE_OWNER, "pg_database_owner"),
            Self::new(Self::READ_ALL_DATA, "pg_read_all_data"),
            Self::new(Self::WRITE_ALL_DATA, "pg_write_all_data"),
            Self::new(Self::READ_ALL_SETTINGS, "pg_read_all_settings"),
            Self::new(Self::READ_ALL_STATS, "pg_read_all_stats"),
            Self::new(Self::SIGNAL_BACKEND, "pg_signal_backend"),
            // These govern nothing that Ledgerline has, but dumps and providers' scripts grant them.
            Self::new(Oid(3377), "pg_stat_scan_tables"),
            Self::new(Oid(4544), "pg_checkpoint"),
            Self::new(Oid(4569), "pg_read_server_files"),
            Self::new(Oid(4570), "pg_write_server_files"),
            Self::new(Oid(4571), "pg_execute_server_program"),
            Self {
                member_of: monitored.into(),
                ..Self::new(Self::MONITOR, "pg_monitor")
            },
        ]
    }

    pub fn is_built_in(&self) -> bool {
        self.oid < Oid::FIRST_FREE
    }

    /// Whether it lacks an attribute, a membership or an admin option that it had as `old`.
    pub fn has_lost_from(&self, old: &Self) -> bool {
        let attributes = |it: &Self| {
            [
                it.is_superuser,
                it.inherits,
                it.can_log_in,
                it.creates_roles,
                it.creates_databases,
                it.bypasses_row_security,
            ]
        };
        let is_kept = |had: &Membership| {
            (self.member_of.iter()).any(|it| it.group == had.group && it.is_admin >= had.is_admin)
        };
        let mut attributes = attributes(old).into_iter().zip(attributes(self));
        attributes.any(|(had, has)| had && !has) || !old.member_of.iter().all(is_kept)
    }

    /// The verifier against which a login at `now` is checked, unless it has expired.
    pub fn password_at(&self, now: Timestamp) -> Option<&Verifier> {
        let is_valid = self.valid_until.is_none_or(|end| now <= end);
        self.password.as_ref().filter(|_| is_valid)
    }
}
