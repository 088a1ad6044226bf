//! A shard splits while a backup reads it.

use node::SplitOrder;
use rpc::{Label, Method};
use simhost::Fate;

use super::{back_up, client, restored, with_cluster};
use crate::stage::SECOND;

#[test]
fn a_backup_has_each_row_once_though_its_shard_splits_before_it_answers() {
    let repository = with_cluster(async |sim, cluster, operator| {
        client(
            cluster,
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)",
        )
        .await;
        let is_export = |it| matches!(it, Label::Request(Method::Export, _));
        cluster
            .network
            .intercept(move |frame| match rpc::labels(frame.bytes).any(is_export) {
                true => Fate::Hold,
                false => Fate::Deliver,
            });
        let split = async {
            sim.sleep(SECOND).await;
            let order = SplitOrder {
                shard: cluster.shards[0].id,
                at: None,
                onto: Vec::new(),
            };
            cluster.admin().split(&order).await.unwrap();
            sim.wait_until(|| cluster.map().shards().len() > cluster.shards.len())
                .await;
            cluster.network.release();
        };
        futures_lite::future::zip(back_up(&operator), split).await.0
    });
    assert!(base::probe::has_reached(
        "backup: a shard splits while it is exported"
    ));
    assert_eq!(
        restored(&repository, None, "SELECT count(*), sum(id) FROM t"),
        [[100, 5050]]
    );
}
