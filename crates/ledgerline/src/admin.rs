//! `ledgerline status`, `split` and `vouch`: an operator's requests to a running cluster.

use std::path::PathBuf;

use base::{Address, ShardId, Slot};
use node::{Admin, SplitOrder, Unavailable};
use tls::{Credentials, OperatorFolder};

use crate::credentials::FolderArgs;
use crate::output::say;
use crate::status::Detail;
use crate::{address, lags, status};

/// Which cluster a command is for.
#[derive(clap::Args)]
pub struct Target {
    /// One or more of the cluster's oracles, separated by commas
    #[arg(long, value_name = "HOST:PORT", env = "LEDGERLINE_JOIN", default_value = address::DEFAULT, value_delimiter = ',', value_parser = address::parse)]
    join: Vec<Address>,
    /// The folder of a local cluster, instead of --join
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    credentials: FolderArgs,
    // It lets a command reach a cluster that has no certificates, and has no gain of its own to
    // measure. It is off because the command could not tell the cluster from an impostor. Turn it
    // on only if the nodes were started with it. See journal/transport-security.md.
    /// Use no credentials and no encryption, for a cluster that was started so
    #[arg(long, env = "LEDGERLINE_CLUSTER_IS_INSECURE")]
    insecure: bool,
}

impl Target {
    /// The oracles, and the operator's folder unless the cluster is insecure.
    pub fn resolve(&self) -> anyhow::Result<(Vec<Address>, Option<OperatorFolder>)> {
        if let Some(dir) = &self.dir {
            let cluster = crate::local::open(dir)?;
            let operator = cluster.operator().filter(|_| !self.insecure);
            return Ok((cluster.oracle_addresses(), operator));
        }
        let operator = (!self.insecure).then(|| self.credentials.folder());
        Ok((self.join.clone(), operator.transpose()?))
    }

    pub fn ask<T: Send + 'static>(
        self,
        request: impl AsyncFnOnce(Admin) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (oracles, operator) = self.resolve()?;
        let credentials = operator.map(|it| it.credentials()).transpose()?;
        let ask = async move |host| {
            let admin = Admin::new(&host, &oracles);
            admin.await_turn().await;
            request(admin).await
        };
        host::run(credentials.clone(), ask)?.map_err(|error| explain(error, credentials.as_ref()))
    }
}

/// Adds what credentials may have to do with a failure.
fn explain(error: anyhow::Error, credentials: Option<&Credentials>) -> anyhow::Error {
    let is_unanswered = error.to_string() == Unavailable.to_string();
    let hint = match credentials.map(Credentials::last_failure) {
        Some(Some(failure)) => format!("a node and these credentials do not agree: {failure}"),
        Some(None) if is_unanswered => "an oracle answers only once `init` has enrolled it, and an insecure one only to --insecure".into(),
        None if is_unanswered => "a secure cluster does not answer --insecure".into(),
        _ => return error,
    };
    anyhow::anyhow!("{error:#}\nnote: {hint}")
}

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    target: Target,
    // It gives output that a script can parse. It is off because people read tables more easily.
    // Turn it on in scripts. The gain was not measured, and no journal entry covers it.
    /// Print JSON, and succeed whatever its `health` says
    #[arg(long)]
    json: bool,
    // It shows the rows that a large cluster's summary leaves out. It is off because they would
    // bury what needs attention. Turn it on to look for one node or shard. The gain was not
    // measured, and no journal entry covers it.
    /// List every node and shard, however many there are
    #[arg(long)]
    all: bool,
}

pub fn status(args: StatusArgs) -> anyhow::Result<()> {
    let (status, lags) = args.target.ask(async |admin| {
        let status = admin.status().await?;
        let lags = match status.health().is_available() {
            true => lags::read(&admin).await,
            false => None,
        };
        Ok((status, lags))
    })?;
    if args.json {
        let mut document = serde_json::to_value(&status)?;
        document["health"] = serde_json::to_value(status.health())?;
        document["lags"] = lags.as_ref().map(lags::to_json).into();
        return say(format_args!("{document:#}"));
    }
    let detail = if args.all {
        Detail::Full
    } else {
        Detail::Brief
    };
    say(status::render(&status, detail))?;
    if status.health().is_available() {
        say(format_args!("\n{}", lags::render(lags.as_ref())))?;
    }
    anyhow::ensure!(
        status.health() != node::Health::Unavailable,
        "the cluster is unavailable"
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct SplitArgs {
    #[command(flatten)]
    target: Target,
    /// The shard, as `ledgerline status` numbers it
    shard: u32,
    /// The first slot that it gives up [default: it gives up half]
    #[arg(long, value_name = "SLOT")]
    at: Option<u32>,
    /// The three data nodes that take those slots, their leader first [default: the shard's own]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    onto: Vec<String>,
}

pub fn split(args: SplitArgs) -> anyhow::Result<()> {
    let (shard, at, onto) = (ShardId(args.shard), args.at.map(Slot), args.onto);
    say(args.target.ask(async move |admin| {
        let child = admin.split(&SplitOrder { shard, at, onto }).await?;
        admin.await_child(child).await?;
        Ok(format!(
            "shard {shard} has split into shards {shard} and {child}"
        ))
    })?)
}

#[derive(clap::Args)]
pub struct VouchArgs {
    #[command(flatten)]
    target: Target,
    /// The node, as `ledgerline status` names it
    #[arg(required_unless_present = "all")]
    name: Option<String>,
    // It makes one command of what took four, in an order that nothing told. The time saved was not
    // measured. It is off because vouching for a disk that was put back can lose commits, and this
    // vouches for them all. Turn it on after a power cut from which a machine did not return, if no
    // disk was replaced or put back. See journal/last-copy.md.
    /// Every node that is running now, as after a power cut from which one machine did not return
    #[arg(long, conflicts_with = "name")]
    all: bool,
}

pub fn vouch(VouchArgs { target, name, .. }: VouchArgs) -> anyhow::Result<()> {
    say(target.ask(async move |admin| {
        let Some(name) = name else {
            return Ok(match &admin.vouch_for_all().await?[..] {
                [] => "every group has a leader, and no node needed vouching for".to_owned(),
                names => format!("vouched for {}: every group has a leader", names.join(", ")),
            });
        };
        let freed = admin.vouch(&name).await?;
        Ok(format!(
            "vouched for {name}: {freed} of its replicas may go on"
        ))
    })?)
}
