//! Folders are copied while all is stopped, and put back after the cluster has gone on.

use simhost::{DiskImage, Stream};
use workload::connection::Connection;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, integers, tell};
use crate::last_copy::{fill, recover};

pub struct Copies(Vec<(&'static str, DiskImage)>);

impl Copies {
    /// Stops `names`, copies their disks and starts them again.
    pub async fn take(cluster: &Cluster<'_>, names: &[&'static str]) -> Self {
        cluster.crash(names);
        let copy = |name: &&'static str| (*name, cluster.machine(name).drive().copy());
        let copies = Self(names.iter().map(copy).collect());
        // A simulated drive goes on hiding what a sieve has once taken, even from a copy that is put back.
        (names.iter()).for_each(|name| cluster.machine(name).drive().put_off_compaction());
        cluster.start(names);
        cluster.healthy().await;
        copies
    }

    pub async fn put_back(&self, cluster: &Cluster<'_>) {
        cluster.sim.sleep(A_WHILE / 10).await;
        let names = Vec::from_iter(self.0.iter().map(|(name, _)| *name));
        cluster.crash(&names);
        for (name, image) in &self.0 {
            cluster.machine(name).drive().restore(image);
            cluster.machine(name).drive().mend();
        }
        cluster.start(&names);
    }
}

async fn run(connection: &mut Connection<Stream>, sql: &str) {
    connection.query(sql).await.unwrap();
}

#[test]
fn a_coordinator_that_outlives_every_folder_gives_no_oid_twice() {
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        let mut old = cluster.connect().await;
        run(&mut old, "CREATE TABLE lost (id int)").await;
        copies.put_back(cluster).await;
        recover(cluster).await;

        let mut new = cluster.connect_through("coordinator-2").await;
        for name in ["a", "b", "c"] {
            run(&mut new, &format!("CREATE TABLE new_{name} (id int)")).await;
        }
        run(&mut old, "CREATE TABLE old AS SELECT 1 id").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
        assert_eq!(integers(&mut new, tables).await, [5]);
    });
}

#[test]
fn nor_does_its_session_give_a_number_that_it_had_cached() {
    const DRAW: &str = "SELECT nextval('s')";
    tell(async |cluster| {
        fill(cluster).await;
        run(&mut cluster.connect().await, "CREATE SEQUENCE s CACHE 10").await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        let mut old = cluster.connect().await;
        assert_eq!(integers(&mut old, DRAW).await, [1]);
        copies.put_back(cluster).await;
        recover(cluster).await;

        let mut new = cluster.connect_through("coordinator-2").await;
        let ten = "SELECT max(nextval('s')) FROM generate_series(1, 10)";
        assert_eq!(integers(&mut new, ten).await, [10]);
        assert!(integers(&mut old, DRAW).await > [10]);
    });
}
