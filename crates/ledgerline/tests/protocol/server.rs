//! The server under test, which the tests that run at the same time share.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use local::{Cluster, Shape};
use tempfile::TempDir;

use crate::client::Client;

pub struct Server {
    pub address: String,
    /// `None` for the twin.
    cluster: Option<(Cluster, TempDir)>,
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((cluster, _)) = &self.cluster {
            cluster.stop().unwrap();
        }
    }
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
        if let Ok(address) = std::env::var("PROTOCOL_TWIN") {
            return Self {
                address,
                cluster: None,
            };
        }
        let (binary, dir) = (env!("CARGO_BIN_EXE_ledgerline"), TempDir::new().unwrap());
        let shape = Shape {
            data_nodes: 3,
            coordinators: 1,
            ..Shape::default()
        };
        let cluster = Cluster::create(Path::new(binary), dir.path(), shape).unwrap();
        cluster.start().unwrap();
        let address = cluster.sql_addresses().remove(0);
        Self {
            address,
            cluster: Some((cluster, dir)),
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
