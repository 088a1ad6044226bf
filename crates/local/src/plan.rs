//! Which nodes a local cluster has, and on which ports. Decided once, and kept in its folder.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use base::Address;
use node::Role;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::ports::{self, Reservation};

const PLAN_FILE: &str = "cluster.json";
const ORACLES: usize = 3;

/// What a new cluster is to consist of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub data_nodes: usize,
    pub coordinators: usize,
    /// The first of the coordinators' consecutive SQL ports, or `None` for any that are free.
    pub sql_port: Option<u16>,
    pub wiring: Wiring,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            data_nodes: 3,
            coordinators: 1,
            sql_port: None,
            wiring: Wiring::Direct,
        }
    }
}

/// How the nodes reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Wiring {
    Direct,
    /// Each node advertises a second port, from which the caller must relay to its first.
    Relayed,
}

#[derive(Clone, Debug)]
pub struct LocalNode {
    pub name: String,
    pub role: Role,
    pub dir: PathBuf,
    pub log: PathBuf,
    /// Where it listens for other nodes.
    pub port: u16,
    /// Where other nodes look for it.
    pub advertised_port: u16,
    pub sql_port: Option<u16>,
}

impl LocalNode {
    pub fn address(&self) -> Address {
        loopback(self.port)
    }

    pub fn advertised_address(&self) -> Address {
        loopback(self.advertised_port)
    }

    pub fn sql_address(&self) -> Option<Address> {
        self.sql_port.map(loopback)
    }

    /// Every port that it listens on.
    pub fn ports(&self) -> Vec<u16> {
        std::iter::once(self.port).chain(self.sql_port).collect()
    }
}

fn loopback(port: u16) -> Address {
    format!("127.0.0.1:{port}").as_str().into()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub data_nodes: usize,
    pub coordinators: usize,
    pub sql_port: u16,
    /// The first of the consecutive ports on which the nodes talk to each other.
    pub node_port: u16,
    pub wiring: Wiring,
    /// Once set, `init` is never run again: emptied folders must not become a new cluster.
    pub founded: bool,
}

impl Plan {
    pub fn draw(shape: Shape) -> Result<(Self, Reservation), Error> {
        let nodes = ORACLES
            .saturating_add(shape.data_nodes)
            .saturating_add(shape.coordinators);
        check_size(shape.data_nodes, shape.coordinators, shape.sql_port)?;
        for port in
            (shape.sql_port.iter()).flat_map(|first| (*first..=u16::MAX).take(shape.coordinators))
        {
            ports::check_free(port)?;
        }
        let node_ports = match shape.wiring {
            Wiring::Direct => nodes,
            Wiring::Relayed => 2 * nodes,
        };
        let reservation = Reservation::choose(node_ports + shape.coordinators, shape.sql_port)?;
        let plan = Self {
            data_nodes: shape.data_nodes,
            coordinators: shape.coordinators,
            sql_port: (shape.sql_port).unwrap_or(reservation.first + node_ports as u16),
            node_port: reservation.first,
            wiring: shape.wiring,
            founded: false,
        };
        Ok((plan, reservation))
    }

    pub fn nodes(&self, dir: &Path) -> Vec<LocalNode> {
        let counts = [
            (Role::Oracle, ORACLES),
            (Role::Data, self.data_nodes),
            (Role::Coordinator, self.coordinators),
        ];
        let relay_offset = match self.wiring {
            Wiring::Direct => 0,
            Wiring::Relayed => (ORACLES + self.data_nodes + self.coordinators) as u16,
        };
        let seats = counts.into_iter();
        let seats = seats.flat_map(|(role, count)| (0..count as u16).map(move |at| (role, at)));
        let nodes = seats.zip(self.node_port..).map(|((role, at), port)| {
            let name = format!("{role}-{}", at + 1);
            LocalNode {
                dir: dir.join(&name),
                log: dir.join("logs").join(format!("{name}.log")),
                name,
                role,
                port,
                advertised_port: port + relay_offset,
                sql_port: (role == Role::Coordinator).then(|| self.sql_port + at),
            }
        });
        nodes.collect()
    }

    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(PLAN_FILE);
        let text = fs::read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NoCluster(dir.to_owned()),
            _ => Error::at(&path)(error),
        })?;
        let plan = serde_json::from_slice::<Self>(&text);
        let plan = plan.map_err(|error| Error::at(&path)(error.into()))?;
        check_size(plan.data_nodes, plan.coordinators, Some(plan.sql_port))?;
        Ok(plan)
    }

    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let path = dir.join(PLAN_FILE);
        let replace = || -> io::Result<()> {
            let draft = path.with_extension("draft");
            let mut file = fs::File::create(&draft)?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.sync_all()?;
            fs::rename(draft, &path)
        };
        replace().map_err(Error::at(&path))
    }
}

fn check_size(data_nodes: usize, coordinators: usize, sql_port: Option<u16>) -> Result<(), Error> {
    let fits = |first: u16| first > 0 && usize::from(first) + coordinators <= 1 << 16;
    Err(Error::BadShape(if !(3..=256).contains(&data_nodes) {
        "a local cluster has 3 to 256 data nodes\n\
         hint: each shard is kept on three of them; try --data-nodes 3"
    } else if !(1..=64).contains(&coordinators) {
        "a local cluster has 1 to 64 coordinators\nhint: try --coordinators 1"
    } else if !sql_port.is_none_or(fits) {
        "the coordinators' ports must lie between 1 and 65535\nhint: try --port 5433"
    } else {
        return Ok(());
    }))
}
