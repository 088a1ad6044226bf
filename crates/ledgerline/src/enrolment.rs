//! The part of `ledgerline start` that finds a node's certificate, or gets it one.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{env, fs};

use anyhow::bail;
use base::Address;
use node::{Config, Node, Role};
use tls::enrolment::{Applicant, Standing};
use tls::{Credentials, NODE_LIFETIME, Token, files};

use crate::{address, credentials, hba_file, period};

/// Read outside of clap, which would show its value in `--help`.
const TOKEN_VARIABLE: &str = "LEDGERLINE_TOKEN";

#[derive(clap::Args)]
#[group(id = "security")]
#[command(next_help_heading = "Security")]
pub struct Args {
    /// A file with a join token, which only a first start needs [default: $LEDGERLINE_TOKEN]
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Where its certificates are [default: DIR/certs, or with no --dir ~/.ledgerline/nodes/NAME]
    #[arg(long, value_name = "FOLDER", env = "LEDGERLINE_CERTS_DIR")]
    certs_dir: Option<PathBuf>,
    /// Further names by which SQL clients reach it, such as a load balancer's
    #[arg(
        long,
        value_name = "HOSTS",
        env = "LEDGERLINE_HOST_NAMES",
        value_delimiter = ','
    )]
    host_names: Vec<String>,
    // It confines roles to addresses, and lets clients log in by certificate. It is unset because only
    // the operator knows the network. Set it wherever a password alone is not enough. See journal/go-live.md.
    /// For coordinators: who may log in, from where and how, written as PostgreSQL's pg_hba.conf [default: anybody with a password]
    #[arg(
        long,
        value_name = "FILE",
        env = "LEDGERLINE_HBA_FILE",
        conflicts_with = "insecure"
    )]
    hba_file: Option<PathBuf>,
    /// For oracles: how long the certificates that they issue last [default: 90 days]
    #[arg(long, value_name = "TIME", env = "LEDGERLINE_CERTIFICATE_LIFETIME", value_parser = period::parse)]
    certificate_lifetime: Option<Duration>,
    // It saves handing out tokens and passwords, and some CPU. In a debug build on a busy machine,
    // a pipelined transfer cost the nodes 178 to 183 µs in place of 200, one sent a statement at a
    // time cost no less, and an idle connection took 7.1 KiB in place of 11.2. The gain in
    // throughput was not measured. It is off because anyone who reaches a port could then read and
    // change every row. Turn it on only for tests, on a network that nobody else reaches. See
    // journal/transport-security.md.
    /// Use no certificates, passwords or encryption: whoever reaches a port may do anything
    #[arg(long)]
    insecure: bool,
}

/// A node that has a certificate.
pub struct Enrolled {
    pub credentials: Credentials,
    applicant: Applicant,
    authenticator: OnceLock<Arc<pgwire::Authenticator>>,
}

impl Args {
    /// Waits for as long as the node lacks a certificate. Returns `None` for an insecure node.
    pub fn enrol(&self, config: &Config, dir: Option<&Path>) -> anyhow::Result<Option<Enrolled>> {
        if self.insecure {
            tracing::warn!("running with --insecure: whoever reaches a port may do anything");
            return Ok(None);
        }
        let applicant = self.applicant(config, dir)?;
        let lifetime = self.certificate_lifetime.unwrap_or(NODE_LIFETIME);
        self.check_cluster(&applicant, config.role)?;
        let standing = applicant.standing()?;
        if let Some(token) = self.token_to_use(&applicant, standing)? {
            let token = token.credentials()?;
            let (node, oracles) = (applicant.clone(), config.join.clone());
            let listen = config.listen.clone();
            host::run(None, async move |_| {
                host::enrolment::enrol(&node, &token, &oracles, &listen).await
            })??;
            tracing::info!(folder = %applicant.folder.display(), "enrolled");
        }
        if applicant.has_authority() && standing != Standing::Foreign {
            applicant.help_itself(&applicant.folder, lifetime)?;
        }
        let enrolled = Enrolled {
            credentials: Credentials::of_node(&applicant.folder, lifetime)?,
            applicant,
            authenticator: OnceLock::new(),
        };
        if let (Some(path), Role::Coordinator) = (&self.hba_file, config.role) {
            hba_file::follow(path.clone(), enrolled.authenticator())?;
        }
        Ok(Some(enrolled))
    }

    /// The token with which to get a certificate, if the node needs one that no renewal gives.
    fn token_to_use(
        &self,
        applicant: &Applicant,
        standing: Standing,
    ) -> anyhow::Result<Option<Token>> {
        if applicant.has_authority() {
            return Ok(None);
        }
        if matches!(standing, Standing::Missing | Standing::Expired) {
            return self.valid_token(applicant).map(Some);
        }
        if !applicant.lacks_a_host()? {
            return Ok(None);
        }
        let token = self.valid_token(applicant).ok();
        if token.is_none() {
            tracing::warn!(
                hosts = ?applicant.hosts,
                "this node's certificate does not name all of its hosts, and will not until it is started with a join token"
            );
        }
        Ok(token)
    }

    fn applicant(&self, config: &Config, dir: Option<&Path>) -> anyhow::Result<Applicant> {
        let folder = match (&self.certs_dir, dir) {
            (Some(folder), _) => folder.clone(),
            (None, Some(dir)) => dir.join(disk::CERTIFICATES),
            (None, None) => {
                let name = config.name.replace(['/', '.'], "_");
                credentials::home("--dir")?.join("nodes").join(name)
            }
        };
        let addresses = [&config.advertise].into_iter().chain(&config.sql_address);
        let hosts = addresses.map(|it| address::split(it).0);
        let oracles = || config.join.iter().map(Address::to_string).collect();
        Ok(Applicant {
            folder,
            name: config.name.clone(),
            hosts: Applicant::hosts_of(hosts.chain(self.host_names.iter().map(String::as_str))),
            as_oracle: (config.role == Role::Oracle).then(oracles),
        })
    }

    /// A coordinator keeps nothing, so a token may move it to another cluster. A token that cannot
    /// be read is no obstacle to a node that does not need one.
    fn check_cluster(&self, applicant: &Applicant, role: Role) -> anyhow::Result<()> {
        let Some(token) = self.token().ok().flatten().filter(|it| !it.has_expired()) else {
            return Ok(());
        };
        match applicant.standing()? {
            Standing::Missing | Standing::Foreign => Ok(()),
            _ if !applicant.distrusts(&token)? => Ok(()),
            _ if applicant.has_outlived(&token)? => {
                tracing::info!("ignoring the join token, whose authority has been replaced");
                Ok(())
            }
            _ if role == Role::Coordinator && !applicant.has_authority() => Ok(fs::remove_file(
                applicant.folder.join(files::NODE.certificate),
            )?),
            _ => bail!(
                "{} belongs to another cluster than the join token does\n\
                 hint: check --dir, or leave out the token",
                applicant.folder.display()
            ),
        }
    }

    fn token(&self) -> Result<Option<Token>, tls::Error> {
        let text = match &self.token_file {
            Some(path) => files::read_secret(path)?,
            None => env::var(TOKEN_VARIABLE).unwrap_or_default(),
        };
        (!text.is_empty()).then(|| Token::parse(&text)).transpose()
    }

    fn valid_token(&self, applicant: &Applicant) -> anyhow::Result<Token> {
        match self.token()? {
            Some(token) if token.has_expired() => Err(tls::Error::ExpiredToken.into()),
            Some(token) if applicant.has_outlived(&token)? => bail!(
                "the join token is of an authority that has been replaced\n\
                 hint: make another: ledgerline token"
            ),
            Some(token) => Ok(token),
            None => bail!(
                "{} holds no valid certificate, and there is no join token to get one with\n\
                 hint: give --token-file or {TOKEN_VARIABLE} the token that `ledgerline init` or \
                 `ledgerline token` makes; or, on a network that you trust, run with --insecure",
                applicant.folder.display()
            ),
        }
    }
}

impl Enrolled {
    /// Renews at the oracles that the map names, once the node has `started`, and at its `seeds`.
    pub fn keep_fresh(
        &self,
        seeds: Vec<Address>,
        started: Rc<OnceCell<Node>>,
    ) -> impl Future<Output = ()> + use<> {
        let oracles = move || {
            let map = started.get().and_then(Node::map);
            [map.map_or(Vec::new(), |map| map.oracles()), seeds.clone()].concat()
        };
        host::enrolment::keep_fresh(self.applicant.clone(), self.credentials.clone(), oracles)
    }

    /// What a node does once it has been removed, so that its folder no longer holds the authority.
    pub fn farewell(&self) -> impl FnOnce() + use<> {
        let applicant = self.applicant.clone();
        move || {
            if let Err(error) = applicant.give_up_authority() {
                tracing::warn!(%error, "cannot delete this node's copy of the authority's key");
            }
        }
    }

    /// What a coordinator checks its clients' passwords with, on any of its ports.
    pub fn authenticator(&self) -> Arc<pgwire::Authenticator> {
        self.authenticator
            .get_or_init(|| self.read_authenticator().into())
            .clone()
    }

    fn read_authenticator(&self) -> pgwire::Authenticator {
        let read = |name| files::read_secret(&self.applicant.folder.join(name));
        let first = read(files::VERIFIER).inspect_err(|error| {
            tracing::warn!("the superuser's first password will not be accepted: {error}");
        });
        let first = first.unwrap_or_default();
        let mut lines = first.split_whitespace();
        let (verifier, decoy_key) = (lines.next(), lines.next().map(str::to_owned));
        let decoy_key = decoy_key.or_else(|| read(files::NODE.key).ok());
        pgwire::Authenticator::new(verifier, decoy_key.unwrap_or_default().as_bytes())
    }
}
