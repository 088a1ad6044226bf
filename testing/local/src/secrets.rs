//! A local cluster's credentials. The authority is at hand, so nodes need no token.
//!
//! They are kept apart from the nodes' folders, which may be emptied or replaced.

use std::process::Command;

use base::Address;
use node::Role;
use tls::enrolment::{Applicant, Standing};
use tls::{Credentials, Kind, NODE_LIFETIME, OperatorFolder, TOKEN_LIFETIME};

use crate::cluster::lock;
use crate::{Cluster, Error, LocalNode, Security};

const HOST: &str = "127.0.0.1";

impl Cluster {
    /// Where its secrets are, unless it is insecure.
    pub fn operator(&self) -> Option<OperatorFolder> {
        let is_secure = self.shape().security == Security::On;
        is_secure.then(|| OperatorFolder::at(&self.dir().join("secrets")))
    }

    /// What a command shows to its nodes.
    pub fn credentials(&self) -> Result<Option<Credentials>, Error> {
        let Some(operator) = self.operator() else {
            return Ok(None);
        };
        if !operator.roots_path().exists() {
            // Whoever is creating the cluster holds the lock until its secrets are made.
            let _lock = lock(self.dir())?;
            operator.furnish()?;
        }
        Ok(Some(operator.credentials()?))
    }

    /// The variables with which SQL clients and `ledgerline` commands reach it. All are always
    /// given, so that none lingers from another cluster.
    pub fn environment(&self) -> Result<Vec<(&'static str, String)>, Error> {
        let oracles = self.oracle_addresses();
        let oracles: Vec<_> = oracles.iter().map(Address::as_str).collect();
        let port = self.shape().sql_port.unwrap_or_default();
        let operator = OperatorFolder::at(&self.dir().join("secrets"));
        let is_insecure = self.shape().security == Security::Off;
        let (mode, password, token) = match is_insecure {
            true => ("disable", String::new(), String::new()),
            false => {
                let token = operator.token(Kind::OracleJoiner, TOKEN_LIFETIME)?;
                ("verify-full", operator.password()?, token.expose())
            }
        };
        Ok(vec![
            ("PGHOST", HOST.into()),
            ("PGPORT", port.to_string()),
            ("PGUSER", "ledgerline".into()),
            ("PGDATABASE", "ledgerline".into()),
            ("PGPASSWORD", password),
            ("PGSSLMODE", mode.into()),
            ("PGSSLROOTCERT", operator.roots_path().display().to_string()),
            ("LEDGERLINE_JOIN", oracles.join(",")),
            (
                "LEDGERLINE_CREDENTIALS",
                operator.path().display().to_string(),
            ),
            ("LEDGERLINE_TOKEN", token),
            ("LEDGERLINE_CLUSTER_IS_INSECURE", is_insecure.to_string()),
        ])
    }

    /// Sees that `node` has a certificate, and tells the `command` that starts it where that is.
    pub(crate) fn equip(&self, node: &LocalNode, command: &mut Command) -> Result<(), Error> {
        command
            .env_remove("LEDGERLINE_TOKEN")
            .env_remove("PGPASSWORD");
        let Some(operator) = self.operator() else {
            command.arg("--insecure");
            return Ok(());
        };
        // Its oracles are given the authority here, and never by `init`.
        if !operator.founded_path().exists() {
            operator.note_founded()?;
        }
        let applicant = Applicant {
            folder: operator.path().join(&node.name),
            name: node.name.clone(),
            hosts: Applicant::hosts_of([HOST]),
            as_oracle: (node.role == Role::Oracle).then(Vec::new),
        };
        if matches!(applicant.standing()?, Standing::Missing | Standing::Expired) {
            applicant.help_itself(operator.path(), NODE_LIFETIME)?;
        }
        command.arg("--certs-dir").arg(applicant.folder);
        Ok(())
    }
}
