//! `ledgerline regions`.

use std::time::Duration;

use crate::admin::Target;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put regions first, and move the leaders to the first that is up
    ///
    /// No transaction fails for it, and the move goes on if this command is interrupted. A cluster that has no
    /// regions yet must be given all of them.
    Prefer {
        #[command(flatten)]
        target: Target,
        /// In order, separated by commas. Any that are left out follow, in the order that they had
        #[arg(
            value_name = "REGIONS",
            value_delimiter = ',',
            num_args = 1,
            required = true
        )]
        regions: Vec<String>,
        /// How long to wait for the leaders to move
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        wait: u32,
    },
    /// Let nodes join in a new region, or take back one that was given up. It is preferred last
    Add(Named),
    /// Rebuild a region's replicas in the other regions
    ///
    /// Do this only for a region that is gone for good. With two regions left, one has a majority of each
    /// shard, and its loss would stop the cluster and could lose commits.
    GiveUp(Named),
}

#[derive(clap::Args)]
pub struct Named {
    #[command(flatten)]
    target: Target,
    /// The region, as `ledgerline status` names it
    region: String,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let regions = match command {
        Command::Prefer {
            target,
            regions,
            wait,
        } => target.ask(async move |admin| {
            let regions = admin.prefer_regions(&regions).await?;
            admin
                .await_leaders_in_region(&regions, Duration::from_secs(wait.into()))
                .await?;
            Ok(regions)
        }),
        Command::Add(Named { target, region }) => {
            target.ask(async move |admin| Ok(admin.add_region(&region).await?))
        }
        Command::GiveUp(Named { target, region }) => {
            target.ask(async move |admin| Ok(admin.give_up_region(&region).await?))
        }
    }?;
    say(format_args!(
        "the regions are now, in order of preference: {}",
        regions.join(", ")
    ))
}
