//! The settings that the source's sessions get, and giving those to the cluster's.

use std::collections::BTreeMap;

use anyhow::Result;
use tokio_postgres::Client;

use crate::check::Finding;
use crate::roles;
use crate::sql::{self, identifier, literal};

/// The categories of a server's settings that change no answer. Every other setting is carried, or named.
const UNSEEN: &str = "^(Reporting and Logging|Query Tuning|Resource Usage|Write-Ahead Log|Statistics|Replication|Autovacuum\
    |Connections and Authentication|Lock Management|Developer Options|.*Shared Library Preloading)";
/// These are carried even at PostgreSQL's built-in defaults, since the cluster's differ.
const ALWAYS: &str = "'default_transaction_isolation', 'TimeZone', 'default_text_search_config'";

/// A table's checks and indexes were written for the database's own settings. A value's text reads
/// back the same under any of these, so rows are written under them.
pub const FOR_WRITING: &str = "SET LOCAL TimeZone TO DEFAULT; SET LOCAL DateStyle TO DEFAULT; SET LOCAL search_path TO DEFAULT";
/// Undoes [`FOR_WRITING`], so that a value is printed as the source prints it.
pub const FOR_PRINTING: &str =
    "SET LOCAL TimeZone = 'UTC'; SET LOCAL DateStyle = 'ISO, MDY'; SET LOCAL search_path = ''";

pub struct Setting {
    /// `None` for every role.
    role: Option<String>,
    /// Whether it holds only in this database.
    is_of_database: bool,
    name: String,
    value: String,
}

/// Of two settings that reach one session, the later prevails.
pub struct Settings {
    all: Vec<Setting>,
    /// The variables whose values on the server could not be read.
    hidden: Vec<String>,
}

impl Settings {
    pub async fn of_source(source: &Client) -> Result<Self> {
        let mut settings = Self::of_server(source).await?;
        let stored = "SELECT r.rolname, setdatabase <> 0, split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)
            FROM pg_db_role_setting CROSS JOIN unnest(setconfig) setting LEFT JOIN pg_roles r ON r.oid = setrole
            WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            ORDER BY setrole <> 0, setdatabase";
        for row in sql::rows(source, stored).await? {
            settings.all.push(Setting {
                role: row.optional(0).map(String::from),
                is_of_database: row.is_true(1),
                name: row.text(2).to_owned(),
                value: row.text(3).to_owned(),
            });
        }
        Ok(settings)
    }

    /// This session began with the server's values, except where its role has one of its own.
    async fn of_server(source: &Client) -> Result<Self> {
        let query = format!(
            "BEGIN; RESET ALL;
             SELECT name, is_hidden, CASE WHEN is_hidden THEN boot_val ELSE current_setting(name) END
             FROM pg_settings, LATERAL (SELECT source IN ('user', 'database user', 'client')) own (is_hidden)
             WHERE context IN ('user', 'superuser') AND category !~ '{UNSEEN}' AND name <> 'client_encoding'
               AND source NOT IN ('database', 'global') AND boot_val IS NOT NULL
               AND (is_hidden OR name IN ({ALWAYS}) OR source NOT IN ('default', 'override') AND setting <> boot_val);
             ROLLBACK"
        );
        let (rows, configured) = (sql::rows(source, &query).await?, configured(source).await?);
        let (mut values, mut hidden) = (Vec::new(), Vec::new());
        for row in &rows {
            let name = row.text(0);
            let value = match &configured {
                _ if !row.is_true(1) => None,
                Some(configured) => configured.get(&name.to_lowercase()),
                None => {
                    hidden.push(name.to_owned());
                    None
                }
            };
            values.push((name, value.map_or(row.text(2), |it| it)));
        }
        // An application's own variables, such as `app.tenant`, are not in `pg_settings`.
        let known = sql::texts(source, "SELECT lower(name) FROM pg_settings").await?;
        let custom = (configured.iter().flatten())
            .filter(|(name, _)| name.contains('.') && !known.contains(name));
        values.extend(custom.map(|(name, value)| (&**name, &**value)));
        let setting = |(name, value): (&str, &str)| Setting {
            role: None,
            is_of_database: true,
            name: name.to_owned(),
            value: value.to_owned(),
        };
        let all = values.into_iter().map(setting).collect();
        Ok(Self { all, hidden })
    }

    /// Stores them for the database `name`, in the caller's transaction. Returns what could not be carried over.
    pub async fn store(&self, name: &str, cluster: &Client) -> Result<Vec<Finding>> {
        let (name, made) = (identifier(name), roles::made(cluster).await?);
        let mut statements = vec![format!("ALTER DATABASE {name} RESET ALL")];
        for role in made.iter().map(|it| identifier(it)) {
            statements.push(format!(
                "ALTER ROLE {role} RESET ALL; ALTER ROLE {role} IN DATABASE {name} RESET ALL"
            ));
        }
        for setting in self.all.iter().filter(|it| !it.is_built_into_cluster()) {
            let subject = match &setting.role {
                None => format!("DATABASE {name}"),
                Some(role) if setting.is_of_database => {
                    format!("ROLE {} IN DATABASE {name}", identifier(role))
                }
                Some(role) if made.contains(role) => format!("ROLE {}", identifier(role)),
                Some(_) => continue,
            };
            let statement = format!("ALTER {subject} SET {}", setting.assignment());
            statements.retain(|it| *it != statement);
            statements.push(statement);
        }
        let mut findings = Vec::from_iter(Finding::warning_of(
            &self.hidden,
            "the role in --from has its own values for these settings, so the server's cannot be read",
            "The cluster gets PostgreSQL's defaults. Use a superuser, or set them with ALTER DATABASE on the source.",
        ));
        for statement in statements {
            let refusal = sql::attempt(cluster, &statement).await?;
            findings.extend(refusal.map(|it| Finding::left_out(&statement, &it)));
        }
        Ok(findings)
    }

    /// Makes the open transaction of either side compute what a session of `role` would.
    pub async fn assume(&self, role: &str, side: &Client) -> Result<()> {
        let defaults = format!(
            "{FOR_WRITING}; SET LOCAL IntervalStyle TO DEFAULT; SET LOCAL extra_float_digits TO DEFAULT;
             SET LOCAL bytea_output TO DEFAULT; SET LOCAL array_nulls TO DEFAULT; SET LOCAL row_security = on"
        );
        side.batch_execute(&defaults).await?;
        let reaches = |it: &&Setting| it.role.as_deref().is_none_or(|it| it == role);
        for setting in self.all.iter().filter(reaches) {
            if !setting.is_about_the_session() {
                let statement = format!("SET LOCAL {}", setting.assignment());
                let _check_has_named_it = sql::attempt(side, &statement).await?;
            }
        }
        Ok(())
    }
}

impl Setting {
    fn assignment(&self) -> String {
        let value = match &*self.name {
            "search_path" => sql::list(path(&self.value).iter().map(|it| literal(it)), ", "),
            _ => literal(&self.value),
        };
        let variable = sql::list(self.name.split('.').map(identifier), ".");
        format!("{variable} = {value}")
    }

    /// Whether the cluster has no such variable, and always acts as if it had this value.
    fn is_built_into_cluster(&self) -> bool {
        self.name == "default_text_search_config"
            && self.value.trim_start_matches("pg_catalog.") == "english"
    }

    /// Whether it says who a session is, how it talks or when it gives up, which the importer decides for itself.
    fn is_about_the_session(&self) -> bool {
        let name = &*self.name;
        !name.contains('.')
            && (name.ends_with("_timeout")
                || name.starts_with("session_")
                || ["role", "client_encoding"].contains(&name))
    }
}

/// What the server's files and then its command line set, by names in lower case. Only a superuser can read those.
async fn configured(source: &Client) -> Result<Option<BTreeMap<String, String>>> {
    if !sql::is_superuser(source).await? {
        return Ok(None);
    }
    let query = r#"SELECT name, setting FROM pg_file_settings WHERE error IS NULL ORDER BY seqno;
        SELECT replace(option[1], '-', '_'), option[2]
        FROM regexp_matches(pg_read_file('postmaster.opts'), '"(?:-c|--)?(\w[\w.-]*)=([^"]*)"', 'g') option"#;
    let rows = sql::rows(source, query).await?;
    let pair = |row: &sql::Row| (row.text(0).to_lowercase(), row.text(1).to_owned());
    Ok(Some(rows.iter().map(pair).collect()))
}

/// The schemas of a search path such as `"$user", public`.
fn path(list: &str) -> Vec<String> {
    let mut is_quoted = false;
    let ends_name = |c| {
        is_quoted ^= c == '"';
        c == ',' && !is_quoted
    };
    let name = |text: &str| match text.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => text.to_ascii_lowercase(),
    };
    list.split(ends_name).map(str::trim).map(name).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_search_path_is_split_outside_quotes() {
        assert_eq!(
            super::path(r#""$user", Public,"a, ""b""""#),
            ["$user", "public", "a, \"b\""]
        );
    }
}
