//! A real local cluster on free ports, which ends with its test however that does.

use std::ops::Deref;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

use local::{Cluster, Security, Shape};
use node::NodeState;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_postgres::Client;
use workload::{Login, Target};

use crate::login::{self, PASSWORD};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");
/// Reached only by a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(120);
const CORES_PER_CLUSTER: usize = 4;
const LOG_LINES_SHOWN: usize = 15;

/// For `cargo test`. Under nextest each test is a process, and `.config/nextest.toml` does this.
static ROOM: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new(cores.div_ceil(CORES_PER_CLUSTER))
});

pub struct TestCluster {
    cluster: Cluster,
    /// Stops the cluster when its input closes, which happens even if the tests are killed.
    undertaker: Child,
    _folder: TempDir,
    _room: SemaphorePermit<'static>,
}

impl TestCluster {
    /// Three data nodes and two coordinators, serving.
    pub async fn start() -> Self {
        let cluster = Self::plan(3).await;
        cluster.cluster.start().unwrap();
        cluster
    }

    /// The same, but open to bare sockets, and with these variables in each node's environment.
    pub async fn start_insecure(variables: &[(&str, &str)]) -> Self {
        Self::start_with(Security::Off, variables).await
    }

    pub async fn start_with(security: Security, variables: &[(&str, &str)]) -> Self {
        let mut cluster = Self::plan_with(3, security).await;
        for (variable, value) in variables {
            cluster.cluster.set_default(variable, value);
        }
        cluster.cluster.start().unwrap();
        cluster
    }

    /// A cluster with two coordinators, none of whose nodes has been started.
    pub async fn plan(data_nodes: usize) -> Self {
        let cluster = Self::plan_with(data_nodes, Security::On).await;
        let operator = cluster.operator().unwrap();
        tls::files::write(&operator.password_path(), PASSWORD).unwrap();
        fs::remove_file(operator.path().join(tls::files::VERIFIER)).unwrap();
        operator.furnish().unwrap();
        cluster
    }

    pub async fn plan_with(data_nodes: usize, security: Security) -> Self {
        let room = room().await;
        let folder = TempDir::new().unwrap();
        let shape = Shape {
            data_nodes,
            coordinators: 2,
            security,
            ..Shape::default()
        };
        let mut cluster = Cluster::create(Path::new(BINARY), folder.path(), shape).unwrap();
        // The documented limits, and several cores, whatever this machine has.
        cluster.set_default("LEDGERLINE_MEMORY", "1GiB");
        cluster.set_default("LEDGERLINE_THREADS", "2");
        cluster.found_with(data_nodes);
        Self {
            cluster,
            undertaker: undertaker(folder.path()),
            _folder: folder,
            _room: room,
        }
    }

    /// The stopped cluster in `dir`, which is within `folder`.
    pub async fn open(dir: &Path, folder: TempDir) -> Self {
        Self {
            _room: room().await,
            cluster: Cluster::open(Path::new(BINARY), dir).unwrap(),
            undertaker: undertaker(dir),
            _folder: folder,
        }
    }

    pub fn sql_port(&self, coordinator: usize) -> u16 {
        self.shape().sql_port.unwrap() + coordinator as u16
    }

    pub async fn connect(&self, coordinator: usize) -> Client {
        Self::connect_to(self.sql_port(coordinator)).await
    }

    pub async fn connect_to(port: u16) -> Client {
        let settings = format!("host=127.0.0.1 port={port} user=ledgerline");
        login::open(&settings).await.unwrap().0
    }

    /// Every coordinator, for a workload.
    pub fn target(&self) -> Target {
        let login = Login::superuser(self.operator().as_ref());
        Target::new(self.sql_addresses(), login.unwrap())
    }

    /// A command for `program`, in a shell that has evaluated `ledgerline local env`.
    pub fn with_environment(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.envs(self.environment().unwrap());
        command
    }

    /// Runs `ledgerline WORDS --dir` on this cluster.
    pub fn command(&self, words: &str) -> Output {
        ledgerline(&format!("{words} --dir {}", self.dir().display()))
    }

    /// The name of the oracle that issues timestamps, once there is one.
    pub async fn primary(&self) -> String {
        eventually("an oracle leads", || self.status().ok()?.oracle.leader).await
    }

    /// Waits until every replica takes its full part, so that any one node may be lost.
    pub async fn heal(&self) {
        self.cluster.start().unwrap();
        let is_up = |node: &node::NodeStatus| node.state == NodeState::Up;
        let all_up = || self.status().ok()?.nodes.iter().all(is_up).then_some(());
        eventually("every node is up", all_up).await;
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        drop(self.undertaker.wait());
        if thread::panicking() {
            for node in self.nodes() {
                let log = fs::read_to_string(&node.log).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
                eprintln!("--- {}\n{}", node.name, last.join("\n"));
            }
        }
    }
}

/// Waits until the machine has room for one more cluster.
pub async fn room() -> SemaphorePermit<'static> {
    ROOM.acquire().await.unwrap()
}

/// A process that stops the local cluster in `dir` once it is waited for, or we are gone.
pub fn undertaker(dir: &Path) -> Child {
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        r#"read -r _; exec "$0" local stop --dir "$1""#,
        BINARY,
    ]);
    shell.arg(dir).process_group(0).stdin(Stdio::piped());
    let shell = shell.stdout(Stdio::null()).stderr(Stdio::null());
    shell.spawn().unwrap()
}

/// Runs the binary to its end.
pub fn ledgerline(words: &str) -> Output {
    let mut command = Command::new(BINARY);
    let command = command.args(words.split(' ')).env("RUST_BACKTRACE", "1");
    command.output().unwrap()
}

/// Waits until `found` returns something.
pub async fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = found() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
