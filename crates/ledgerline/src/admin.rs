//! `ledgerline init`, `status`, `split` and `vouch`: an operator's requests to a running cluster.

use std::path::PathBuf;
use std::time::Duration;

use base::{Address, ShardId, Slot};
use node::{Admin, InitOptions, SplitOrder};

use crate::output::say;
use crate::status::Detail;
use crate::{address, status};

/// Which cluster a command is for.
#[derive(clap::Args)]
pub struct Target {
    /// One or more of the cluster's oracles, separated by commas
    #[arg(long, value_name = "HOST:PORT", env = "LEDGERLINE_JOIN", default_value = address::DEFAULT, value_delimiter = ',', value_parser = address::parse)]
    join: Vec<Address>,
    /// The folder of a local cluster, instead of --join
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

impl Target {
    pub fn ask<T: Send + 'static>(
        self,
        request: impl AsyncFnOnce(Admin) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let oracles = match &self.dir {
            Some(dir) => crate::local::open(dir)?.oracle_addresses(),
            None => self.join,
        };
        host::run(async move |host| request(Admin::new(&host, &oracles)).await)?
    }
}

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    target: Target,
    /// Wait for this many data nodes [default: those that are asking to join]
    #[arg(long, value_name = "N")]
    data_nodes: Option<usize>,
    /// How many shards to spread over them [default: one for each]
    #[arg(long, value_name = "N")]
    shards: Option<usize>,
    /// How long to wait for the nodes
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
}

pub fn init(args: InitArgs) -> anyhow::Result<()> {
    let options = InitOptions {
        data_nodes: args.data_nodes,
        shards: args.shards,
        patience: Duration::from_secs(args.wait.into()),
    };
    let founded = (args.target).ask(async move |admin| Ok(admin.init(options).await?))?;
    say(status::render(&founded, Detail::Brief))
}

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    target: Target,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// List every node and shard, however many there are
    #[arg(long)]
    all: bool,
}

pub fn status(args: StatusArgs) -> anyhow::Result<()> {
    let status = args.target.ask(async |admin| Ok(admin.status().await?))?;
    if args.json {
        return say(serde_json::to_string_pretty(&status)?);
    }
    let detail = if args.all {
        Detail::Full
    } else {
        Detail::Brief
    };
    say(status::render(&status, detail))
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
        let heir = admin.split(&SplitOrder { shard, at, onto }).await?;
        admin.await_heir(heir).await?;
        Ok(format!(
            "shard {shard} has split, and shard {heir} is its heir"
        ))
    })?)
}

#[derive(clap::Args)]
pub struct VouchArgs {
    #[command(flatten)]
    target: Target,
    /// The node, as `ledgerline status` names it
    name: String,
}

pub fn vouch(VouchArgs { target, name }: VouchArgs) -> anyhow::Result<()> {
    say(target.ask(async move |admin| {
        let freed = admin.vouch(&name).await?;
        Ok(format!(
            "vouched for {name}: {freed} of its replicas may go on"
        ))
    })?)
}
