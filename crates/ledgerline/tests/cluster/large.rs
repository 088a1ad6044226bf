//! Statements whose rows leave the shards' memory before they commit.

use std::pin::pin;

use bytes::Bytes;
use futures_util::SinkExt;
use tokio_postgres::Client;

use crate::fixture::TestCluster;

/// Enough for each shard to spill many times.
const ROWS: i64 = 200_000;

async fn copy_in(client: &Client) -> u64 {
    let rows: String = (1..=ROWS).map(|id| format!("{id}\t1\n")).collect();
    let mut sink = pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    sink.send(Bytes::from(rows)).await.unwrap();
    sink.finish().await.unwrap()
}

async fn sum(client: &Client) -> i64 {
    let query = "SELECT coalesce(sum(n), 0)::bigint FROM t";
    client.query_one(query, &[]).await.unwrap().get(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn large_statements_are_whole_or_leave_no_trace_when_every_data_node_is_killed() {
    let cluster = TestCluster::start().await;
    let (mut writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    let kill_all = async || {
        for name in ["data-1", "data-2", "data-3"] {
            cluster.kill(name).unwrap();
        }
        cluster.heal().await;
    };
    let begin = "CREATE TABLE t (id bigint PRIMARY KEY, n bigint); COMMIT; BEGIN";
    writer.batch_execute(begin).await.unwrap();
    copy_in(&writer).await;
    assert_eq!((sum(&writer).await, sum(&reader).await), (ROWS, 0));
    kill_all().await;
    let lost = writer.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(lost.code().unwrap().code(), "40001");

    assert_eq!(copy_in(&writer).await, ROWS as u64);
    let undone = "BEGIN; DELETE FROM t; ROLLBACK; UPDATE t SET n = n + 1";
    writer.batch_execute(undone).await.unwrap();
    kill_all().await;
    assert_eq!(sum(&reader).await, 2 * ROWS);

    let block = writer.transaction().await.unwrap();
    let portal = block
        .bind("SELECT id FROM t ORDER BY id", &[])
        .await
        .unwrap();
    for first in (1..=ROWS).step_by(10_000) {
        let rows = block.query_portal(&portal, 10_000).await.unwrap();
        assert!(
            rows.iter()
                .map(|row| row.get::<_, i64>(0))
                .eq(first..first + 10_000)
        );
    }
}
