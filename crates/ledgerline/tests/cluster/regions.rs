//! A local cluster that is stretched over three regions, with delays between them.

use std::time::{Duration, Instant};

use local::Cluster;
use serde_json::Value;

use crate::commands::printed;
use crate::demo::Running;
use crate::fixture::{BINARY, ledgerline};
use crate::foreground::{await_serving, psql_at};

/// The timings are lower bounds, which a busy machine cannot break.
#[tokio::test]
async fn a_stretched_local_cluster_pays_for_distance_and_survives_its_preferred_region() {
    let words = "local run --port 0 --regions east,central,west --round-trips 40,60,60";
    let mut run = Running::start(words).await;
    let (port, dir) = await_serving(&mut run);
    let add = |region| {
        ledgerline(&format!(
            "local add --role data --region {region} --dir {dir}"
        ))
    };
    assert!(!add("north").status.success());
    printed(add("west"));
    let status = printed(ledgerline(&format!("local status --json --dir {dir}")));
    let status: Value = serde_json::from_str(&status).unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    let zones = Vec::from_iter(nodes.iter().map(|it| it["zone"].as_str().unwrap()));
    let dealt = "east/1 central/1 west/1";
    assert_eq!(zones.join(" "), format!("{dealt} {dealt} west/2 {dealt}"));

    psql_at(&dir, port, "CREATE TABLE t (id int PRIMARY KEY)");
    let inserts = Vec::from_iter((0..10).map(|id| format!("INSERT INTO t VALUES ({id}); COMMIT")));
    let began = Instant::now();
    psql_at(&dir, port, &inserts.join(";"));
    assert!(began.elapsed() >= 10 * Duration::from_millis(38));

    let cluster = Cluster::open(BINARY.as_ref(), dir.as_ref()).unwrap();
    for node in cluster
        .nodes()
        .iter()
        .filter(|it| it.region() == Some("east"))
    {
        cluster.kill(&node.name).unwrap();
    }
    let sql = "INSERT INTO t VALUES (10); COMMIT; SELECT count(*) FROM t";
    assert_eq!(psql_at(&dir, port + 1, sql), "11\n");
    run.signal("TERM");
    run.expect_clean_end();
}
