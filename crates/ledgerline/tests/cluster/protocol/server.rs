//! The server under test, which the tests that run at the same time share.

use std::fs::{self, DirEntry};
use std::process::Command;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;

use tokio::runtime::Runtime;

use super::client::Client;
use crate::fixture::{BINARY, TestCluster, eventually};

pub struct Server {
    pub address: String,
    /// `None` for the twin.
    _cluster: Option<TestCluster>,
}

impl Server {
    /// The last test to let go of it stops it, which a plain static would never do.
    pub fn shared() -> Arc<Self> {
        static RUNNING: Mutex<Weak<Server>> = Mutex::new(Weak::new());
        let mut running = RUNNING.lock().unwrap_or_else(PoisonError::into_inner);
        let server = running.upgrade().unwrap_or_else(|| Arc::new(Self::start()));
        *running = Arc::downgrade(&server);
        server
    }

    fn start() -> Self {
        // This shows that the transcripts are PostgreSQL's too, which is no gain to measure. It is
        // off because Ledgerline is then not tested. Set it after writing a transcript. See
        // journal/client-protocol.md.
        if let Ok(address) = std::env::var("PROTOCOL_TWIN") {
            return Self {
                address,
                _cluster: None,
            };
        }
        Self::of(start_cluster())
    }

    /// A server of its own, whose coordinator deals its clients among that many threads.
    pub fn with_threads(threads: usize) -> Self {
        let (cluster, name) = (start_cluster(), "coordinator-1");
        let mut restart = Command::new(BINARY);
        restart
            .args(["local", "restart", name, "--dir"])
            .arg(cluster.dir());
        restart.env("LEDGERLINE_THREADS", threads.to_string());
        assert!(restart.output().unwrap().status.success());
        let tasks = format!("/proc/{}/task", cluster.pid(name).unwrap());
        let further_threads = || {
            let name = |task: DirEntry| fs::read_to_string(task.path().join("comm")).ok();
            let names = fs::read_dir(&tasks).unwrap().flatten().filter_map(name);
            names.filter(|name| name == "clients\n").count()
        };
        let server = Self::of(cluster);
        let _one_for_each = Vec::from_iter((0..threads).map(|_| server.connect()));
        let has_all = || (further_threads() == threads).then_some(());
        Runtime::new()
            .unwrap()
            .block_on(eventually("its threads run", has_all));
        server
    }

    fn of(cluster: TestCluster) -> Self {
        Self {
            address: cluster.sql_addresses().remove(0),
            _cluster: Some(cluster),
        }
    }

    pub fn connect(&self) -> Client {
        Client::connect(&self.address)
    }

    /// Makes `table`, in which accounts 1, 2 and 3 each have a balance of 100, and connects.
    pub fn with_accounts(&self, table: &str) -> Client {
        let mut client = self.connect();
        client.run(&format!(
            "DROP TABLE IF EXISTS {table};
             CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));
             INSERT INTO {table} VALUES (1, 100), (2, 100), (3, 100)"
        ));
        client
    }

    /// Waits until somebody holds the lock on an account, which shows that they have a snapshot.
    pub fn wait_until_locked(&self, table: &str, id: u32) {
        let mut probe = self.connect();
        probe.run("SET statement_timeout = 200");
        let touch = format!("BEGIN; UPDATE {table} SET balance = balance WHERE id = {id}");
        while !probe.query(&touch).contains("57014") {
            probe.run("ROLLBACK");
        }
    }
}

/// On a thread of its own, since the caller may be inside a runtime or not.
fn start_cluster() -> TestCluster {
    let start = || Runtime::new().unwrap().block_on(TestCluster::start());
    thread::spawn(start).join().unwrap()
}
