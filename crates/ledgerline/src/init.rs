//! `ledgerline init`: makes a cluster's secrets, enrols its first oracles, and founds it.
//!
//! The authority exists before any node does, and a node believes only that authority, so there is
//! no moment at which a stranger could found the cluster instead.

use std::fs;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::bail;
use base::{Address, Host};
use node::{Admin, InitError, InitOptions};
use tls::{Credentials, Kind, OperatorFolder, TOKEN_LIFETIME, files};

use crate::admin::Target;
use crate::output::say;
use crate::status::{self, Detail};

const DEFAULT_WAIT: Duration = Duration::from_secs(60);
const BOOTSTRAP_PAUSE: Duration = Duration::from_millis(200);
/// An oracle that has a certificate may only be slow to say that the cluster is founded.
const STATUS_TRIES: usize = 20;
const TOKEN_FILE: &str = "token";
/// Names the oracles for which the folder's authority was made, one to a line.
const FOUNDERS_FILE: &str = "founders";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Wait for this many data nodes [default: those that are asking to join]
    #[arg(long, value_name = "N")]
    data_nodes: Option<usize>,
    /// How many shards to spread over them [default: one for each]
    #[arg(long, value_name = "N")]
    shards: Option<usize>,
    /// How long to wait for the nodes [default: 60, or a day if it has just made the token]
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Only make the secrets. Run it again without this, once the nodes have been started
    #[arg(long)]
    secrets_only: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (oracles, operator) = args.target.resolve()?;
    let mut wait = DEFAULT_WAIT;
    if let Some(operator) = &operator {
        if !operator.roots_path().exists() {
            make_secrets(operator, &oracles)?;
            wait = TOKEN_LIFETIME;
        }
        check_founders(operator, &oracles)?;
        operator.furnish()?;
    }
    if args.secrets_only {
        return Ok(());
    }
    let wait = args.wait.map_or(wait, |it| Duration::from_secs(it.into()));
    let deadline = Instant::now() + wait;
    if let Some(operator) = operator.clone().filter(OperatorFolder::has_authority)
        && are_founders_awaited(&operator, &oracles)?
    {
        let credentials = operator.credentials()?;
        let enrol = async move |host| {
            enrol_founders(&host, oracles, &operator, &credentials, deadline).await
        };
        host::run(None, enrol)??;
    }
    let options = InitOptions {
        data_nodes: args.data_nodes,
        shards: args.shards,
        patience: deadline.saturating_duration_since(Instant::now()),
    };
    let outcome = (args.target).ask(async move |admin| Ok(admin.init(options).await?));
    let is_founded = (outcome.as_ref().err())
        .is_none_or(|error| error.downcast_ref() == Some(&InitError::AlreadyFounded));
    if let Some(operator) = operator.as_ref().filter(|_| is_founded) {
        operator.note_founded()?;
    }
    let founded = outcome?;
    say(status::render(&founded, Detail::Brief))?;
    operator.map_or(Ok(()), |operator| {
        say(format_args!(
            "\nconnect: PGPASSWORD=$(cat {}) PGSSLMODE=verify-full PGSSLROOTCERT={} \
             psql -h COORDINATOR -p 5433 -U ledgerline",
            operator.password_path().display(),
            operator.roots_path().display(),
        ))
    })
}

fn make_secrets(operator: &OperatorFolder, oracles: &[Address]) -> anyhow::Result<()> {
    let founders: Vec<_> = oracles.iter().map(Address::as_str).collect();
    files::write(&operator.path().join(FOUNDERS_FILE), &founders.join("\n"))?;
    operator.furnish()?;
    let path = operator.path().join(TOKEN_FILE);
    let token = operator.token(Kind::Joiner, TOKEN_LIFETIME)?;
    files::write(&path, &format!("{}\n", token.expose()))?;
    say(format_args!(
        "made the cluster's authority in {}: back it up, and keep it secret\n\
         made a join token, good for a day: copy {} to each machine, and start its node with \
         --token-file",
        operator.path().display(),
        path.display(),
    ))
}

/// Two clusters under one authority would each accept the other's nodes and operators.
fn check_founders(operator: &OperatorFolder, oracles: &[Address]) -> anyhow::Result<()> {
    let path = operator.path().join(FOUNDERS_FILE);
    let is_named = |founder: &str| oracles.iter().any(|it| it.as_str() == founder);
    match fs::read_to_string(&path) {
        Ok(founders) if !founders.lines().any(is_named) => bail!(
            "{} was made for the cluster at {}\n\
             hint: give each cluster its own --credentials; if this is the same one, delete {}",
            operator.path().display(),
            founders.replace('\n', ","),
            path.display(),
        ),
        _ => Ok(()),
    }
}

/// Whether the cluster has yet to be founded. Only until then does a plain token at an oracle's
/// address earn the authority.
fn are_founders_awaited(operator: &OperatorFolder, oracles: &[Address]) -> anyhow::Result<bool> {
    let oracles = oracles.to_vec();
    let status = host::run(Some(operator.credentials()?), async move |host| {
        let admin = Admin::new(&host, &oracles);
        let tries = if admin.await_turn().await {
            STATUS_TRIES
        } else {
            1
        };
        let mut status = admin.status().await;
        for _ in 1..tries {
            if status.is_err() {
                status = admin.status().await;
            }
        }
        status
    })?;
    let path = operator.founded_path();
    match status {
        Ok(status) => Ok(status.cluster.is_none() && !path.exists()),
        // Silence proves nothing: the true oracles may only be down.
        Err(_) if path.exists() => bail!(
            "the cluster of these credentials is already founded, though no oracle answers\n\
             hint: to found a new one with them, delete {}",
            path.display(),
        ),
        Err(_) => Ok(true),
    }
}

/// Visits each of `waiting`, and each oracle that those name, until all have certificates.
async fn enrol_founders(
    host: &Host,
    mut waiting: Vec<Address>,
    operator: &OperatorFolder,
    credentials: &Credentials,
    deadline: Instant,
) -> anyhow::Result<()> {
    let (mut known, mut has_enrolled_one) = (waiting.clone(), false);
    while !waiting.is_empty() {
        let oracle = waiting.remove(0);
        match host::enrolment::bootstrap(&oracle, operator, credentials).await {
            Ok(mut named) => {
                has_enrolled_one |= !named.is_empty();
                named.retain(|it| !known.contains(it));
                known.extend_from_slice(&named);
                waiting.extend(named);
            }
            Err(error)
                if error.kind() == ErrorKind::PermissionDenied
                    && error.raw_os_error().is_none() =>
            {
                bail!(
                    "the node at {oracle} is not given the authority: {error}\n\
                 hint: to refill an oracle, or to found another cluster, start it with the token of \
                 `ledgerline token --oracle`"
                )
            }
            Err(error) if Instant::now() >= deadline => bail!(
                "gave up waiting: the oracle at {oracle} does not answer: {error}; \
                 it is safe to run init again"
            ),
            Err(_) => {
                waiting.push(oracle);
                host.sleep(BOOTSTRAP_PAUSE).await;
            }
        }
    }
    if has_enrolled_one {
        // The data nodes that are waiting for certificates must be among those that are counted.
        host.sleep(3 * host::enrolment::PAUSE).await;
    }
    Ok(())
}
