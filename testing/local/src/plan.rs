//! Which nodes a local cluster has, and on which ports. Kept in its folder.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::ops::RangeFrom;
use std::path::{Path, PathBuf};

use base::Address;
use node::Role;
use serde::{Deserialize, Serialize};

use crate::ports::{self, Reservation};
use crate::{Error, Regions};

const PLAN_FILE: &str = "cluster.json";
const ORACLES: usize = 3;

/// What a new cluster is to consist of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub data_nodes: usize,
    /// Of each shard.
    pub copies: usize,
    pub coordinators: usize,
    /// The first of the coordinators' consecutive SQL ports, or `None` for any that are free.
    pub sql_port: Option<u16>,
    /// Whether the SQL ports are open at every address, and not only on loopback.
    pub is_public: bool,
    pub wiring: Wiring,
    pub security: Security,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            data_nodes: 3,
            copies: 3,
            coordinators: 1,
            sql_port: None,
            is_public: false,
            wiring: Wiring::Direct,
            security: Security::On,
        }
    }
}

/// Whether the cluster asks for certificates and passwords.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Security {
    #[default]
    On,
    Off,
}

/// How the nodes reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Wiring {
    Direct,
    /// Each node advertises a second port, from which the caller must relay to its first.
    Relayed,
    /// The same, but a background process of the cluster relays, and delays the links between regions.
    Delayed,
}

#[derive(Clone, Debug)]
pub struct LocalNode {
    pub name: String,
    pub role: Role,
    /// `REGION/NUMBER`, if the cluster has regions.
    pub zone: Option<String>,
    pub dir: PathBuf,
    pub log: PathBuf,
    /// Where it listens for other nodes.
    pub port: u16,
    /// Where other nodes look for it.
    pub advertised_port: u16,
    pub sql_port: Option<u16>,
    pub http_port: Option<u16>,
}

impl LocalNode {
    pub fn region(&self) -> Option<&str> {
        region_of(&self.zone)
    }

    pub fn address(&self) -> Address {
        loopback(self.port)
    }

    pub fn advertised_address(&self) -> Address {
        loopback(self.advertised_port)
    }

    pub fn sql_address(&self) -> Option<Address> {
        self.sql_port.map(loopback)
    }

    pub fn http_address(&self) -> Option<Address> {
        self.http_port.map(loopback)
    }

    /// The ports on which it listens for nodes and for SQL clients.
    pub fn ports(&self) -> Vec<u16> {
        std::iter::once(self.port).chain(self.sql_port).collect()
    }
}

fn region_of(zone: &Option<String>) -> Option<&str> {
    Some(zone.as_ref()?.split_once('/')?.0)
}

fn loopback(port: u16) -> Address {
    format!("127.0.0.1:{port}").as_str().into()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    seats: Vec<Seat>,
    wiring: Wiring,
    #[serde(default)]
    security: Security,
    #[serde(default)]
    is_public: bool,
    /// `None` if an earlier release planned it.
    copies: Option<usize>,
    #[serde(default)]
    pub regions: Regions,
    /// Once set, `init` is never run again: emptied folders must not become a new cluster.
    pub founded: bool,
}

/// A [`LocalNode`], wherever the cluster's folder is.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Seat {
    role: Role,
    number: usize,
    zone: Option<String>,
    port: u16,
    advertised_port: u16,
    sql_port: Option<u16>,
    /// `None` if an earlier release planned it.
    http_port: Option<u16>,
    /// It is kept in the plan, so that no newcomer is given its folder.
    removed: bool,
}

impl Seat {
    fn name(&self) -> String {
        format!("{}-{}", self.role, self.number)
    }
}

impl Plan {
    pub fn draw(shape: Shape, regions: &Regions) -> Result<(Self, Reservation), Error> {
        check_size(shape)?;
        let sql_ports = |first: u16| (first..=u16::MAX).take(shape.coordinators);
        (shape.sql_port.into_iter().flat_map(sql_ports)).try_for_each(ports::check_free)?;
        let mut plan = Self {
            seats: Vec::new(),
            wiring: shape.wiring,
            security: shape.security,
            is_public: shape.is_public,
            copies: Some(shape.copies),
            regions: regions.clone(),
            founded: false,
        };
        let node_ports = plan.ports_for(ORACLES + shape.data_nodes + shape.coordinators);
        let count = node_ports + shape.coordinators;
        let reservation = Reservation::choose(count, shape.sql_port, &[])?;
        let mut ports = reservation.first..;
        let first_sql_port = (shape.sql_port).unwrap_or(reservation.first + node_ports as u16);
        let regions = regions.names();
        (0..ORACLES).for_each(|_| plan.seat(Role::Oracle, regions, &mut ports, None));
        (0..shape.data_nodes).for_each(|_| plan.seat(Role::Data, regions, &mut ports, None));
        for sql_port in sql_ports(first_sql_port) {
            plan.seat(Role::Coordinator, regions, &mut ports, Some(sql_port));
        }
        Ok((plan, reservation))
    }

    /// Plans one more node in one of `regions`, and returns its name. A coordinator's SQL port follows the others', if
    /// that one is free.
    pub fn add(&mut self, role: Role, regions: &[String]) -> Result<(String, Reservation), Error> {
        let ports_of = |seat: &Seat| {
            [
                Some(seat.port),
                Some(seat.advertised_port),
                seat.sql_port,
                seat.http_port,
            ]
        };
        let own: Vec<_> = self.seats.iter().flat_map(ports_of).flatten().collect();
        let last_sql_port = self.seats.iter().filter_map(|seat| seat.sql_port).max();
        let reservation = Reservation::choose(self.ports_for(1) + 1, last_sql_port, &own)?;
        let following = last_sql_port.and_then(|port| port.checked_add(1));
        let following = following.filter(|it| !own.contains(it) && ports::is_unclaimed(*it));
        let sql_port = (role == Role::Coordinator).then(|| following.unwrap_or(reservation.first));
        self.seat(role, regions, &mut (reservation.first + 1..), sql_port);
        check_size(self.shape())?;
        Ok((self.seats[self.seats.len() - 1].name(), reservation))
    }

    pub fn remove(&mut self, name: &str) {
        let seats = self.seats.iter_mut().filter(|seat| seat.name() == name);
        seats.for_each(|seat| seat.removed = true);
    }

    fn ports_for(&self, nodes: usize) -> usize {
        match self.wiring {
            Wiring::Direct => 2 * nodes,
            Wiring::Relayed | Wiring::Delayed => 3 * nodes,
        }
    }

    /// The node goes to the first of `regions` that has the fewest of its role.
    fn seat(
        &mut self,
        role: Role,
        regions: &[String],
        ports: &mut RangeFrom<u16>,
        sql_port: Option<u16>,
    ) {
        let peers_in = |region: &str| {
            let is_peer = |it: &&Seat| it.role == role && region_of(&it.zone) == Some(region);
            self.present().filter(is_peer).count()
        };
        let region = regions.iter().min_by_key(|it| peers_in(it));
        let zone = region.map(|it| format!("{it}/{}", peers_in(it) + 1));
        let port = ports.start;
        ports.start += self.ports_for(1) as u16;
        self.seats.push(Seat {
            role,
            number: self.seats.iter().filter(|seat| seat.role == role).count() + 1,
            zone,
            port,
            advertised_port: ports.start - 2,
            sql_port,
            http_port: Some(ports.start - 1),
            removed: false,
        });
    }

    fn present(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| !seat.removed)
    }

    pub fn shape(&self) -> Shape {
        let count = |role| self.present().filter(|seat| seat.role == role).count();
        Shape {
            data_nodes: count(Role::Data),
            copies: self.copies.unwrap_or(Shape::default().copies),
            coordinators: count(Role::Coordinator),
            sql_port: self.present().find_map(|seat| seat.sql_port),
            is_public: self.is_public,
            wiring: self.wiring,
            security: self.security,
        }
    }

    /// In order of role, and then of age.
    pub fn nodes(&self, dir: &Path) -> Vec<LocalNode> {
        let nodes = self.present().map(|seat| LocalNode {
            name: seat.name(),
            role: seat.role,
            zone: seat.zone.clone(),
            dir: dir.join(seat.name()),
            log: dir.join("logs").join(format!("{}.log", seat.name())),
            port: seat.port,
            advertised_port: seat.advertised_port,
            sql_port: seat.sql_port,
            http_port: seat.http_port,
        });
        let mut nodes: Vec<_> = nodes.collect();
        nodes.sort_by_key(|node| node.role);
        nodes
    }

    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(PLAN_FILE);
        let text = fs::read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NoCluster(dir.to_owned()),
            _ => Error::at(&path)(error),
        })?;
        serde_json::from_slice(&text).map_err(|error| Error::at(&path)(error.into()))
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

fn check_size(shape: Shape) -> Result<(), Error> {
    let (data_nodes, coordinators) = (shape.data_nodes, shape.coordinators);
    let fits = |first: u16| first > 0 && usize::from(first) + coordinators <= 1 << 16;
    Err(Error::BadShape(if !(3..=256).contains(&data_nodes) {
        "a local cluster has 3 to 256 data nodes\n\
         hint: each shard is kept on three of them; try --data-nodes 3"
    } else if data_nodes < shape.copies {
        "each copy of a shard needs a data node of its own\nhint: try --data-nodes 5"
    } else if !(1..=64).contains(&coordinators) {
        "a local cluster has 1 to 64 coordinators\nhint: try --coordinators 1"
    } else if !shape.sql_port.is_none_or(fits) {
        "the coordinators' ports must lie between 1 and 65535\nhint: try --port 5433"
    } else {
        return Ok(());
    }))
}
