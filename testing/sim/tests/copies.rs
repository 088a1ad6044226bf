//! What a simulated cluster holds in memory, as this program's allocator counts it.

use std::alloc::System;
use std::pin::pin;
use std::time::Duration;

use base::effort::memory;
use sim::{Cluster, Layout};
use simhost::Sim;

#[global_allocator]
static ALLOCATOR: host::allocator::Counted<System> = host::allocator::Counted(System);

#[test]
fn a_write_that_waits_is_held_once_however_often_it_is_sent() {
    const BYTES: usize = 8 << 20;
    let sim = Sim::new(0);
    let cluster = sim.run(Cluster::start(&sim, &Layout::default()));
    let [mut holder, mut writer] = [0, 0].map(|it| sim.run(cluster.connect(it)).unwrap());
    let table = "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1)";
    sim.run(holder.execute(table)).unwrap();
    sim.run(holder.execute("BEGIN; DELETE FROM t")).unwrap();
    sim.run(writer.execute("BEGIN")).unwrap();
    let update = format!("UPDATE t SET body = '{}' WHERE id = 1", "x".repeat(BYTES));
    let mut update = pin!(writer.execute(&update));
    let mut wait = |seconds| {
        let span = Duration::from_secs(seconds);
        sim.run(async { assert!(sim.host().timeout(span, &mut update).await.is_err()) });
    };
    wait(1);
    let ((), growth_bytes) = memory::growth_of(|| wait(4));
    assert!(growth_bytes < BYTES / 2, "it grew by {growth_bytes} bytes");
    sim.run(holder.execute("ROLLBACK")).unwrap();
    sim.run(update).unwrap();
}
