//! `ledgerline local`: a whole cluster on this machine.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::bail;
use local::{Cluster, LocalNode, Regions, Security, Shape, Wiring};
use node::{ClusterStatus, NodeStatus, RegionsError, Role};
use serde_json::json;
use workload::Interrupts;

use crate::address::DEFAULT_SQL_PORT;
use crate::foreground::{Foreground, temporary_folder};
use crate::output::{cell, say, table};
use crate::start::role_parser;
use crate::status::{self, Detail};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a new cluster, or whatever is not running of an existing one, and wait until it serves
    Start {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        shape: ShapeArgs,
    },
    /// The same, but stay in the foreground, and stop the cluster on SIGTERM or Ctrl-C
    ///
    /// This suits a container, or an application's CI. It prints "serving SQL on" once clients can
    /// connect. The other `local` commands work meanwhile.
    Run {
        /// The cluster's folder [default: a temporary one, which is removed at the end]
        #[arg(long)]
        dir: Option<PathBuf>,
        #[command(flatten)]
        shape: ShapeArgs,
    },
    /// Add a node to a running cluster. A data node is given its share by itself
    Add {
        #[command(flatten)]
        place: Place,
        /// What the new node does
        #[arg(long, value_parser = role_parser(&["data", "coordinator", "oracle"]))]
        role: Role,
        /// How many to add
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: u8,
        /// Its region, if the cluster has regions [default: the first that has the fewest of that role]
        #[arg(long, value_name = "NAME")]
        region: Option<String>,
    },
    /// Show each node's process, folder and ports
    Status {
        #[command(flatten)]
        place: Place,
        // It gives output that a script can parse. It is off because people read tables more
        // easily. Turn it on in scripts. The gain was not measured, and no journal entry covers it.
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start one node again, on whatever its folder now holds
    Restart {
        #[command(flatten)]
        place: Place,
        /// The node, such as data-2
        name: String,
    },
    /// Print the settings with which psql and these commands reach the cluster, for `eval`
    Env(Place),
    /// End every node, keeping its folder
    Stop(Place),
    /// Delay the links between regions. `local start` runs this in the background
    #[command(hide = true)]
    Relay(Place),
}

#[derive(clap::Args)]
pub struct Place {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct ShapeArgs {
    /// How many data nodes [default: one for each copy, and at least one for each region]
    #[arg(long, value_name = "N")]
    data_nodes: Option<usize>,
    // Five copies survive the loss of any two data nodes. The default is three because five take two
    // thirds more disk, and twice the leader's traffic. Choose five for a fleet so large that a second
    // node often fails before the first is replaced. See journal/five-copies.md.
    /// How many copies each shard has: 3, or 5 to survive any two data nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = crate::init::parse_copies)]
    copies: Option<usize>,
    /// How many coordinators [default: 1, or one for each region]
    #[arg(long, value_name = "M")]
    coordinators: Option<usize>,
    /// The first coordinator's SQL port. The others' follow it. With 0, any that are free [default: 5433]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    // It saves passwords, and about a tenth of the nodes' CPU for a pipelined transfer (178 to 183
    // µs in place of 200, in a debug build). It is off because every user of the machine could then
    // read and change every row. Turn it on for a throwaway cluster, or to time the cost of TLS.
    // See journal/transport-security.md.
    /// Use no certificates, passwords or encryption, so that anyone on this machine may do anything
    #[arg(long)]
    insecure: bool,
    // It lets a container publish the port. It is off because a cluster on a developer's machine
    // should not be open to its network. See journal/packaging.md.
    /// Accept SQL clients at every address of this machine, and not only at 127.0.0.1
    #[arg(long)]
    public: bool,
    /// Deal the nodes among these regions, separated by commas. The leaders stay in the first that is up
    #[arg(long, value_name = "REGIONS", value_delimiter = ',')]
    regions: Vec<String>,
    // It shows what distance will cost an application. It is off because it makes every commit slower, and
    // passes all traffic through one more process. Turn it on to rehearse. See journal/regions.md.
    /// Delay the links between regions, by a round trip in milliseconds for each pair
    ///
    /// With --regions east,central,west, 10,60,70 is east to central, east to west, and central to west.
    #[arg(
        long,
        value_name = "MS,MS,MS",
        value_delimiter = ',',
        requires = "regions"
    )]
    round_trips: Vec<u16>,
}

impl ShapeArgs {
    /// By default each region has a data node and a coordinator, so that any of them could be lost.
    fn new_shape(&self) -> Shape {
        let plain = Shape::default();
        self.shape(Shape {
            data_nodes: plain.data_nodes.max(self.regions.len()),
            coordinators: plain.coordinators.max(self.regions.len()),
            wiring: match self.round_trips.is_empty() {
                true => Wiring::Direct,
                false => Wiring::Delayed,
            },
            ..plain
        })
    }

    fn shape(&self, default: Shape) -> Shape {
        Shape {
            data_nodes: (self.data_nodes)
                .unwrap_or(default.data_nodes.max(self.copies.unwrap_or(0))),
            copies: self.copies.unwrap_or(default.copies),
            coordinators: self.coordinators.unwrap_or(default.coordinators),
            sql_port: match self.port {
                Some(0) => default.sql_port,
                port => port.or(default.sql_port).or(Some(DEFAULT_SQL_PORT)),
            },
            is_public: self.public || default.is_public,
            wiring: default.wiring,
            security: match self.insecure {
                true => Security::Off,
                false => default.security,
            },
        }
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Start { place, shape } => start(&place.dir, &shape),
        Command::Run { dir, shape } => run_in_foreground(dir, &shape),
        Command::Add {
            place,
            role,
            count,
            region,
        } => (0..count).try_for_each(|_| add(&place.dir, role, region.as_ref())),
        Command::Relay(place) => Ok(open(&place.dir)?.relay()?),
        Command::Status { place, json: true } => say(status_json(&open(&place.dir)?)),
        Command::Status { place, .. } => say(status_text(&open(&place.dir)?)),
        Command::Restart { place, name } => match open(&place.dir)?.restart(&name)? {
            None => say(format_args!("{name} is up")),
            Some(reason) => say(format_args!(
                "{name} is running, and waits for now\n{reason}"
            )),
        },
        Command::Env(place) => say(exports(&open(&place.dir)?)?),
        Command::Stop(place) => {
            open(&place.dir)?.shut_down()?;
            say("stopped")
        }
    }
}

pub fn open(dir: &Path) -> Result<Cluster, local::Error> {
    Cluster::open(&env::current_exe()?, dir)
}

fn open_or_create(dir: &Path, args: &ShapeArgs) -> anyhow::Result<Cluster> {
    let regions = Regions::new(args.regions.clone(), args.round_trips.clone())?;
    let cluster = match open(dir) {
        Err(local::Error::NoCluster(_)) => {
            let created = Cluster::create_in(&env::current_exe()?, dir, args.new_shape(), &regions);
            // Another `local start` may have created it meanwhile.
            created.or_else(|error| open(dir).map_err(|_| error))?
        }
        existing => existing?,
    };
    let (dir, shape) = (dir.display(), cluster.shape());
    if args.insecure && shape.security == Security::On {
        bail!("{dir} holds a secure cluster\nhint: leave out --insecure, or give another --dir");
    }
    if args.public && !shape.is_public {
        bail!("{dir} holds a private cluster\nhint: leave out --public, or give another --dir");
    }
    let planned = cluster.regions();
    if (!args.regions.is_empty() && args.regions != planned.names())
        || (!args.round_trips.is_empty() && args.round_trips != planned.round_trips_ms())
    {
        bail!(
            "{dir} holds a cluster that was not made with these regions and round trips\n\
             hint: leave those flags out to restart it, or give a new cluster another --dir"
        );
    }
    if args.shape(shape) != shape {
        bail!(
            "{dir} holds a cluster with --data-nodes {} --coordinators {} --port {} --copies {}\n\
             hint: leave those flags out to restart it, or give a new cluster another --dir",
            shape.data_nodes,
            shape.coordinators,
            cell(shape.sql_port),
            shape.copies,
        );
    }
    Ok(cluster)
}

fn start(dir: &Path, args: &ShapeArgs) -> anyhow::Result<()> {
    let cluster = open_or_create(dir, args)?;
    cluster.start()?;
    let stop = format!("ledgerline local stop --dir {}", dir.display());
    announce(&cluster, dir, &stop)
}

#[tokio::main(flavor = "current_thread")]
async fn run_in_foreground(dir: Option<PathBuf>, args: &ShapeArgs) -> anyhow::Result<()> {
    let mut interrupts = Interrupts::catch()?;
    let (dir, temporary) = match dir {
        Some(dir) => (dir, None),
        None => temporary_folder("ledgerline-").map(|it| (it.path().to_owned(), Some(it)))?,
    };
    let mut nodes = Foreground::new(open_or_create(&dir, args)?, temporary);
    say(format_args!("starting a cluster in {}", dir.display()))?;
    if let Some(started) = interrupts.race(nodes.start()).await {
        started?;
        announce(&nodes.cluster, &dir, "Ctrl-C, or SIGTERM")?;
        interrupts.race(nodes.watch()).await.transpose()?;
        nodes.shut_down()?;
    } else {
        drop(nodes);
    }
    say("The cluster is stopped.")
}

fn announce(cluster: &Cluster, dir: &Path, how_to_stop: &str) -> anyhow::Result<()> {
    let (dir, shape) = (dir.display(), cluster.shape());
    let console = cluster
        .console()
        .map_or(String::new(), |it| format!("watch:    {it}\n  "));
    say(format_args!(
        "serving SQL on {}{}{}\n\n  \
         connect:  eval \"$(ledgerline local env --dir {dir})\" && psql\n  \
         inspect:  ledgerline status --dir {dir}\n  \
         {console}\
         stop:     {how_to_stop}",
        cluster.sql_addresses().join(" and "),
        match shape.is_public {
            true => ", and at every other address of this machine",
            false => "",
        },
        match shape.security {
            Security::On => "",
            Security::Off => ", to anyone, with no password and no encryption",
        },
    ))
}

fn add(dir: &Path, role: Role, region: Option<&String>) -> anyhow::Result<()> {
    let mut cluster = open(dir)?;
    let Some(status) = cluster.status().ok().filter(|it| it.established) else {
        let dir = dir.display();
        bail!(
            "the cluster in {dir} is not running\n\
             hint: start it first: ledgerline local start --dir {dir}"
        );
    };
    let listed = status.regions.into_iter().map(|it| it.name);
    let regions = Vec::from_iter(listed.filter(|name| region.is_none_or(|it| it == name)));
    if let Some(region) = region.filter(|_| regions.is_empty()) {
        return Err(RegionsError::NoSuchRegion(region.clone()).into());
    }
    let node = cluster.add_in(role, &regions)?;
    let name = &node.name;
    say(match (cluster.restart(name)?, node.sql_address()) {
        (Some(reason), _) => format!("{name} is running, and waits for now\n{reason}"),
        (None, Some(address)) => format!("{name} has joined, and serves SQL on {address}"),
        (None, None) if role == Role::Oracle => {
            format!("{name} has joined, and will replace the next oracle that is removed")
        }
        (None, None) => format!("{name} has joined, and will be given its share"),
    })
}

fn exports(cluster: &Cluster) -> anyhow::Result<String> {
    let export = |(name, value): (_, String)| format!("export {name}={}", shell_word(&value));
    let lines: Vec<_> = cluster.environment()?.into_iter().map(export).collect();
    Ok(lines.join("\n"))
}

fn shell_word(text: &str) -> String {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "_-.,:/".contains(it);
    match !text.is_empty() && text.chars().all(is_plain) {
        true => text.to_owned(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

/// One node, as the machine and as the oracles see it.
struct Seen<'a> {
    node: &'a LocalNode,
    pid: Option<u32>,
    /// Absent if the node is not running, whatever the oracles remember of it.
    status: Option<&'a NodeStatus>,
}

impl<'a> Seen<'a> {
    fn all(cluster: &'a Cluster, status: Option<&'a ClusterStatus>) -> impl Iterator<Item = Self> {
        cluster.nodes().iter().map(move |node| {
            let pid = cluster.pid(&node.name);
            let mut statuses = status.iter().flat_map(|status| &status.nodes);
            let status = pid.and(statuses.find(|status| status.name == node.name));
            Self { node, pid, status }
        })
    }

    fn is_primary(&self) -> bool {
        self.status.is_some_and(|status| status.primary)
    }
}

fn status_json(cluster: &Cluster) -> String {
    let status = cluster.status().ok();
    let nodes = Seen::all(cluster, status.as_ref()).map(|seen| {
        json!({
            "name": seen.node.name,
            "role": seen.node.role,
            "zone": seen.node.zone,
            "pid": seen.pid,
            "dir": seen.node.dir.to_string_lossy(),
            "ports": seen.node.ports(),
            "sql_address": seen.node.sql_address(),
            "http_address": seen.node.http_address(),
            "primary": seen.is_primary(),
        })
    });
    format!("{:#}", json!({ "nodes": nodes.collect::<Vec<_>>() }))
}

fn status_text(cluster: &Cluster) -> String {
    let status = cluster.status().ok();
    let rows = Seen::all(cluster, status.as_ref()).map(|seen| {
        let primary = if seen.is_primary() { " (primary)" } else { "" };
        let state = match (seen.pid, seen.status) {
            (None, _) => "stopped".to_owned(),
            (_, None) => "running".to_owned(),
            (_, Some(status)) => status.state.to_string(),
        };
        [
            seen.node.name.clone(),
            format!("{}{primary}", seen.node.role),
            state,
            cell(seen.pid),
            seen.node.address().to_string(),
            cell(seen.node.sql_address()),
        ]
    });
    let header = ["NODE", "ROLE", "STATE", "PID", "ADDRESS", "SQL"];
    let mut parts = vec![table(header, rows)];
    if let Some(notes) = (status.as_ref()).and_then(|it| status::notes(it, Detail::Brief)) {
        // Scripts find a node's row by its first word, with which a remark could begin too.
        parts.push(Vec::from_iter(notes.lines().map(|it| format!("note: {it}"))).join("\n"));
    }
    parts.push(format!(
        "logs are in {}",
        cluster.dir().join("logs").display()
    ));
    parts.join("\n\n")
}
