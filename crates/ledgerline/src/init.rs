//! `ledgerline init`: makes a cluster's secrets, enrols its first oracles, and founds it.
//!
//! The authority exists before any node does, and a node believes only that authority, so there is
//! no moment at which a stranger could found the cluster instead.

use std::fs;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use base::{Address, Host};
use host::enrolment::Honoured;
use node::{Admin, InitError, InitOptions};
use tls::{Kind, OperatorFolder, TOKEN_LIFETIME, files};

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
    // Five copies survive the loss of any two data nodes. The default is three because five take two
    // thirds more disk, and twice the leader's traffic. Choose five for a fleet so large that a second
    // node often fails before the first is replaced. See journal/five-copies.md.
    /// How many copies each shard has: 3, or 5 to survive any two data nodes. It cannot be changed later
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = parse_copies)]
    copies: usize,
    /// Stretch the cluster over these regions, separated by commas. The leaders stay in the first that is up
    #[arg(long, value_name = "REGIONS", value_delimiter = ',')]
    regions: Vec<String>,
    /// How long to wait for the nodes [default: 60, or a day if it has just made the token]
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    // It yields the token without waiting for nodes. The gain was not measured. It is off because
    // it founds nothing, so `init` must be run again. Turn it on in a script that starts the nodes
    // itself, or to replace the authority. See journal/transport-security.md.
    /// Only make the secrets. Run it again without this, once the nodes have been started
    #[arg(long)]
    secrets_only: bool,
}

pub fn parse_copies(text: &str) -> Result<usize, InitError> {
    let copies = text.parse().ok();
    let copies = copies.filter(|it| [placement::REPLICAS, placement::MAX_COPIES].contains(it));
    copies.ok_or(InitError::BadCopyCount)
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
    if let Some(operator) = operator.as_ref().filter(|it| it.has_authority()) {
        enrol_founders(operator, &oracles, deadline)?;
    }
    let options = InitOptions {
        data_nodes: args.data_nodes,
        shards: args.shards,
        copies: args.copies,
        timeout: deadline.saturating_duration_since(Instant::now()),
    };
    let regions = args.regions;
    let outcome =
        (args.target).ask(async move |admin| Ok(admin.init_in(&regions, options).await?));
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
    operator.begin_founding()?;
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

/// A plain token earns the authority only in the first founding, and only once every oracle has
/// answered and none knows of a cluster.
fn enrol_founders(
    operator: &OperatorFolder,
    oracles: &[Address],
    deadline: Instant,
) -> anyhow::Result<()> {
    if is_founded(operator, oracles)? == Some(true) {
        return Ok(());
    }
    let visit = |oracles: &[Address], honoured| {
        let (oracles, operator) = (oracles.to_vec(), operator.clone());
        host::run(None, async move |host| {
            visit_founders(&host, oracles, &operator, honoured, deadline).await
        })?
    };
    let found = visit(oracles, Honoured::OraclesTokens)?;
    let showing = |kind| {
        let found = found.iter().filter(|(_, shown)| *shown == kind);
        Vec::from_iter(found.map(|(oracle, _)| oracle.clone()))
    };
    let (certified, waiting) = (showing(Kind::Node), showing(Kind::Joiner));
    if waiting.is_empty() {
        return Ok(());
    }
    if certified.is_empty() || is_founded(operator, &certified)? == Some(false) {
        ensure!(
            operator.is_founding(),
            "the oracle at {} has a plain token, which founds a cluster only within a day of its \
             authority being made, and never from a copy of {}\n\
             hint: if this is a new cluster, start its oracles with the token of \
             `ledgerline token --oracle`",
            waiting[0],
            operator.path().display(),
        );
        visit(&waiting, Honoured::AllTokens)?;
    }
    Ok(())
}

/// Whether the cluster has been founded, unless no oracle says.
fn is_founded(operator: &OperatorFolder, oracles: &[Address]) -> anyhow::Result<Option<bool>> {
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
        Ok(status) => Ok(Some(status.cluster.is_some() || path.exists())),
        // Silence proves nothing: the true oracles may only be down.
        Err(_) if path.exists() => bail!(
            "the cluster of these credentials is already founded, though no oracle answers\n\
             hint: to found a new one with them, delete {}",
            path.display(),
        ),
        Err(_) => Ok(None),
    }
}

/// Visits each of `waiting`, and each oracle that those name, until all have answered. Returns what
/// each has shown.
async fn visit_founders(
    host: &Host,
    mut waiting: Vec<Address>,
    operator: &OperatorFolder,
    honoured: Honoured,
    deadline: Instant,
) -> anyhow::Result<Vec<(Address, Kind)>> {
    let credentials = operator.credentials()?;
    let (mut known, mut found) = (waiting.clone(), Vec::new());
    while !waiting.is_empty() {
        let oracle = waiting.remove(0);
        match host::enrolment::bootstrap(&oracle, operator, &credentials, honoured).await {
            Ok((shown, mut named)) => {
                found.push((oracle, shown));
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
    if found.iter().any(|(_, shown)| honoured.includes(*shown)) {
        // The data nodes that are waiting for certificates must be among those that are counted.
        host.sleep(3 * host::enrolment::PAUSE).await;
    }
    Ok(found)
}
