//! Counts the frames that a fleet of any size sends under a steady load of transfers.
//!
//! Simulated machines have no limits, so this shows what a fleet would ask of its network, and not
//! whether it would get it. A client's own request and reply are not counted, nor are TCP's bare
//! acknowledgements.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use rpc::{Label, Method};
use simhost::{Conditions, Fate, Frame, Sim};

use crate::{Client, Cluster, Layout, Protocol, Request};

const DATA_NODES_TO_A_COORDINATOR: usize = 8;
const ACCOUNTS_TO_A_COORDINATOR: usize = 4000;
/// There are enough clients for every transfer to take this long.
const SLOWEST: Duration = Duration::from_millis(50);
const WARM_UP: Duration = Duration::from_millis(300);
/// Each of Raft's heartbeats comes round in this time.
const COUNTED: Duration = Duration::from_millis(100);

/// A cluster with a coordinator to every eight data nodes, on a network whose round trip is about 3 ms.
#[derive(Clone, Copy)]
pub struct Fleet {
    pub data_nodes: usize,
    /// Transfers a second.
    pub rate: u32,
    pub direct_peers: usize,
}

#[derive(Default)]
pub struct Packets {
    latencies: Vec<Duration>,
    by_kind: BTreeMap<String, usize>,
    /// Sent and received, by machine.
    handled: BTreeMap<String, usize>,
    /// Requests to log decisions.
    batches: usize,
}

impl Fleet {
    pub fn count_packets(self) -> Packets {
        let sim = Sim::new(0);
        sim.run(async {
            let (cluster, clients) = self.start(&sim).await;
            cluster.network.set_conditions(Conditions {
                latency: Duration::from_millis(1)..=Duration::from_millis(2),
                ..Conditions::default()
            });
            self.transfer(&sim, &cluster, clients).await
        })
    }

    async fn start(self, sim: &Sim) -> (Cluster, Vec<Client>) {
        let coordinators = self.data_nodes.div_ceil(DATA_NODES_TO_A_COORDINATOR);
        let mut layout = Layout {
            data_nodes: self.data_nodes,
            shards: self.data_nodes,
            coordinators,
            ..Layout::default()
        };
        layout.settings.direct_peers = self.direct_peers;
        let cluster = Cluster::start(sim, &layout).await;
        let connect = async |it| cluster.connect(it % coordinators).await.expect("it is up");
        let count = (SLOWEST * self.rate).as_secs() as usize;
        let mut clients = join_all((0..count.max(coordinators)).map(&connect)).await;
        let schema = include_str!("../../../bench/quillpay/schema.sql");
        clients[0].execute(schema).await.expect("nothing fails");
        for (place, client) in clients[..coordinators].iter_mut().enumerate() {
            let [first, end] = [place, place + 1].map(|it| it * ACCOUNTS_TO_A_COORDINATOR);
            let open =
                format!("INSERT INTO accounts SELECT generate_series({first}, {end} - 1), 9999");
            client.execute(&open).await.expect("nothing fails");
        }
        (cluster, clients)
    }

    async fn transfer(self, sim: &Sim, cluster: &Cluster, clients: Vec<Client>) -> Packets {
        let (began, last_id, packets) =
            (sim.now(), Cell::new(0), Rc::<RefCell<Packets>>::default());
        let counted = began + WARM_UP..began + WARM_UP + COUNTED;
        let accounts = cluster.coordinators.len() * ACCOUNTS_TO_A_COORDINATOR;
        let send = async |mut client: Client| {
            while sim.now() < counted.end {
                let id = last_id.replace(last_id.get() + 1);
                let due = began + Duration::from_secs(id) / self.rate;
                sim.sleep(due.saturating_sub(sim.now())).await;
                let (sent, parties) = (sim.now(), [(); 2].map(|()| sim.random().below(accounts)));
                let replies = client
                    .send(&transfer(id, parties), Protocol::Prepared)
                    .await;
                replies.last().expect("nothing fails");
                if counted.contains(&sim.now()) {
                    packets.borrow_mut().latencies.push(sim.now() - sent);
                }
            }
        };
        let count = async {
            sim.sleep(WARM_UP).await;
            let packets = packets.clone();
            cluster.network.intercept(move |frame| {
                packets.borrow_mut().add(frame);
                Fate::Deliver
            });
            sim.sleep(COUNTED).await;
            cluster.network.release();
        };
        join(join_all(clients.into_iter().map(&send)), count).await;
        packets.borrow_mut().latencies.sort();
        packets.take()
    }
}

fn transfer(id: u64, parties: [usize; 2]) -> [Request; 5] {
    let (id, [payer, payee]) = (id as i64, parties.map(|it| it as i64));
    let add = "UPDATE accounts SET balance = balance + $1 WHERE id = $2";
    [
        Request::new("BEGIN", [0_i64; 0]),
        Request::new(
            "INSERT INTO transfers VALUES ($1, $2, $3, 1)",
            [id, payer, payee],
        ),
        Request::new(add, [-1, payer]),
        Request::new(add, [1, payee]),
        Request::new("COMMIT", [0_i64; 0]),
    ]
}

fn role_of(machine: &str) -> &str {
    machine.split_once('-').map_or(machine, |(role, _)| role)
}

impl Packets {
    fn add(&mut self, frame: &Frame<'_>) {
        let methods = Vec::from_iter(rpc::labels(frame.bytes).filter_map(|label| match label {
            Label::Message(method) | Label::Request(method, _) => Some(method),
            _ => None,
        }));
        let what = match methods.first() {
            None => "replies and pings",
            Some(Method::Raft) => "Raft",
            Some(Method::Heartbeat | Method::MapNews | Method::Pulse) => "the map and health",
            Some(_) => "requests",
        };
        let kind = format!("{} to {}: {what}", role_of(frame.from), role_of(frame.to));
        *self.by_kind.entry(kind).or_default() += 1;
        for machine in [frame.from, frame.to] {
            *self.handled.entry(machine.into()).or_default() += 1;
        }
        self.batches += (methods.iter())
            .filter(|it| it.plain() == Method::LogDecisions)
            .count();
    }

    pub fn for_each_transfer(&self) -> f64 {
        self.by_kind.values().sum::<usize>() as f64 / self.latencies.len() as f64
    }

    /// The most frames that one machine of this role sent and received in a second.
    fn at_busiest(&self, role: &str) -> f64 {
        let of_role = self
            .handled
            .iter()
            .filter(|(name, _)| role_of(name) == role);
        each_second(of_role.map(|(_, count)| *count).max().unwrap_or(0))
    }

    /// Frames a second from all machines of one role to those of another.
    pub fn between(&self, from: &str, to: &str) -> f64 {
        let route = format!("{from} to {to}");
        let kinds = self.by_kind.iter().filter(|it| it.0.starts_with(&route));
        each_second(kinds.map(|it| it.1).sum())
    }

    pub fn transfers_each_second(&self) -> f64 {
        each_second(self.latencies.len())
    }

    pub fn latency(&self, percentile: usize) -> Duration {
        self.latencies[self.latencies.len() * percentile / 100]
    }
}

fn each_second(count: usize) -> f64 {
    count as f64 / COUNTED.as_secs_f64()
}

impl fmt::Display for Packets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rate, [p50, p99]) = (
            self.transfers_each_second(),
            [50, 99].map(|it| self.latency(it)),
        );
        writeln!(f, "{rate:9.0}/s transfers, p50 {p50:.0?}, p99 {p99:.0?}")?;
        for (kind, &count) in &self.by_kind {
            writeln!(f, "{:9.0}/s frames from {kind}", each_second(count))?;
        }
        for role in ["coordinator", "data", "oracle"] {
            writeln!(
                f,
                "{:9.0}/s frames in and out of the busiest {role} machine",
                self.at_busiest(role)
            )?;
        }
        writeln!(
            f,
            "{:9.0}/s batches of decisions",
            each_second(self.batches)
        )?;
        write!(
            f,
            "{:11.2} frames for each transfer",
            self.for_each_transfer()
        )
    }
}
