//! `ledgerline node`: seeing a cluster's nodes, and taking them out of it.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use node::{Progress, Spread};

use crate::admin::Target;
use crate::output::{counted, say};
use crate::status;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show every node, with what it holds and how busy it is
    List {
        #[command(flatten)]
        target: Target,
        // It gives output that a script can parse. It is off because people read tables more
        // easily. Turn it on in scripts. The gain was not measured, and no journal entry covers it.
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Succeed if stopping a node now would interrupt nothing
    ///
    /// That is so when the other replicas of all that it holds are up to date. For a rolling
    /// restart, take each node in turn: run this with --wait, send the node SIGTERM, and start it
    /// again once it has ended.
    MayStop {
        #[command(flatten)]
        node: Named,
        /// How long to wait for that
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        wait: u32,
    },
    /// Move everything off a data node, and give it nothing more
    ///
    /// Each shard keeps three copies throughout. The drain goes on if this command is interrupted.
    Drain {
        #[command(flatten)]
        leaver: Leaver,
        // It frees the caller while the copies move. It is off because a command that has returned
        // is taken to mean that the node is empty. Turn it on if something else watches `status`
        // before the node is stopped. The gain was not measured, and no journal entry covers it.
        /// Return once the drain has begun
        #[arg(long)]
        no_wait: bool,
    },
    /// Call off a drain, so that the node is given its share again
    Undrain(Named),
    /// Take a node out of the cluster for good, draining it first if need be
    ///
    /// The node may be running or dead. If it is running, it stops. A new node may then use its
    /// name and address. An oracle is replaced by a spare: first start a fourth, with --join.
    Remove(Leaver),
}

#[derive(clap::Args)]
pub struct Named {
    #[command(flatten)]
    target: Target,
    /// The node, as `ledgerline node list` names it
    name: String,
}

#[derive(clap::Args)]
pub struct Leaver {
    #[command(flatten)]
    node: Named,
    // It lets a node leave when too few machines or zones would remain. It is off because one
    // failure could then take two of a shard's three copies. Turn it on to shrink a test cluster,
    // or while a lost zone cannot be replaced. The gain was not measured, and no journal entry
    // covers it.
    /// Go on even if copies of a shard must then share a machine or a zone
    #[arg(long)]
    force: bool,
}

impl Leaver {
    fn spread(&self) -> Spread {
        if self.force {
            Spread::Forgo
        } else {
            Spread::Keep
        }
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::List { target, json } => {
            let nodes = target.ask(async |admin| Ok(admin.status().await?))?.nodes;
            say(match json {
                true => serde_json::to_string_pretty(&nodes)?,
                false => status::node_table(nodes.iter()),
            })
        }
        Command::MayStop { node, wait } => say(node.target.ask(async move |admin| {
            let timeout = Duration::from_secs(wait.into());
            admin.may_stop(&node.name, timeout).await?;
            Ok(format!("{} may be stopped", node.name))
        })?),
        Command::Drain { leaver, no_wait } => {
            let (spread, Named { target, name }) = (leaver.spread(), leaver.node);
            say(target.ask(async move |admin| {
                let drain = admin.drain(&name, spread).await?;
                if no_wait {
                    return Ok(format!("{name} is being drained"));
                }
                drain.finish(narrate(&name)).await?;
                Ok(format!(
                    "{name} is drained, and may be stopped\n\n  \
                     remove it for good:  ledgerline node remove {name}\n  \
                     or use it again:     ledgerline node undrain {name}"
                ))
            })?)
        }
        Command::Undrain(Named { target, name }) => say(target.ask(async move |admin| {
            admin.undrain(&name).await?;
            Ok(format!("{name} will be given its share again"))
        })?),
        Command::Remove(leaver) => remove(leaver),
    }
}

fn remove(leaver: Leaver) -> anyhow::Result<()> {
    let (spread, Named { target, name }) = (leaver.spread(), leaver.node);
    let dir = target.dir.clone();
    let name = target.ask(async move |admin| {
        admin.remove(&name, spread, narrate(&name)).await?;
        Ok(name)
    })?;
    if let Some(mut cluster) = dir.as_deref().map(crate::local::open).transpose()?
        && cluster.node(&name).is_ok()
    {
        cluster.forget(&name)?;
    }
    say(format_args!(
        "{name} is removed, and its folder may be deleted"
    ))
}

/// Prints a line whenever a replica has left, or something has got in the way.
fn narrate(name: &str) -> impl FnMut(&Progress) {
    let mut last = None;
    move |progress| {
        let news = Some((progress.replicas, progress.obstacle.clone()));
        if news == last {
            return;
        }
        last = news;
        let (replicas, size) = (
            counted(progress.replicas, "replica"),
            ByteSize(progress.bytes),
        );
        let obstacle = progress
            .obstacle
            .iter()
            .map(|it| format!("\nwaiting: {it}"));
        let obstacle: String = obstacle.collect();
        // The drain goes on, whether or not anyone can be told.
        let _ = writeln!(
            io::stderr(),
            "draining {name}: {replicas} ({size}) to go{obstacle}"
        );
    }
}
