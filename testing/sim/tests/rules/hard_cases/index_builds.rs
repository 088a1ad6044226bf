//! Indexes are built one after another while the cluster is restarted, drained, split and killed.

use std::cell::Cell;

use futures_lite::future::{or, zip};
use node::{SplitOrder, Spread};
use sim::{Balancing, Cluster, Layout};
use simhost::Sim;

use super::under_load_on;
use crate::stage::{MILLISECOND, SECOND};

const ROWS: i64 = 3000;

async fn operate(sim: &Sim, cluster: &Cluster) {
    let (admin, host) = (cluster.admin(), cluster.host());
    for member in cluster.data_nodes.iter().chain(&*cluster.oracles) {
        admin.may_stop(member.name(), 30 * SECOND).await.unwrap();
        member.terminate(&host).await;
        member.start();
    }
    cluster.caught_up().await;
    let drain = admin
        .drain(cluster.data_nodes[0].name(), Spread::Keep)
        .await;
    drain.unwrap().finish(|_| {}).await.unwrap();
    cluster.at_rest().await;
    let (shard, at, onto) = (cluster.map().shards()[0].id, None, Vec::new());
    let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
    admin.await_child(child).await.unwrap();
    for member in cluster.data_nodes[1..].iter().chain(&*cluster.oracles) {
        member.crash();
        sim.sleep(300 * MILLISECOND).await;
        member.start();
        cluster.caught_up().await;
    }
}

/// Changes the indexed column, mostly in a few rows. A fault may fail any one change.
async fn keep_writing(sim: &Sim, cluster: &Cluster) {
    let mut writer = cluster.connect(1).await.unwrap();
    for turn in 0_i64.. {
        let id = 1 + if turn % 2 == 0 {
            turn % 10
        } else {
            turn * 7919 % ROWS
        };
        let _ = writer
            .execute(&format!("UPDATE notes SET n = n + {ROWS} WHERE id = {id}"))
            .await;
        sim.sleep(5 * MILLISECOND).await;
    }
}

#[test]
fn each_build_ends_soon_and_matches_its_table() {
    let settings = placement::Settings {
        calm: 100 * MILLISECOND,
        ..Default::default()
    };
    let mut layout = Layout {
        data_nodes: 4,
        balancing: Some(Balancing {
            spares: 0,
            zones: 1,
            settings,
        }),
        ..Layout::default()
    };
    (
        layout.settings.sql.max_batch_rows,
        layout.settings.shard.page_rows,
    ) = (32, 16);
    under_load_on(&layout, &[], async |sim, trial| {
        let (cluster, is_over) = (&trial.cluster, Cell::new(false));
        let mut owner = cluster.connect(0).await.unwrap();
        let load = format!(
            "CREATE TABLE notes (id bigint PRIMARY KEY, n bigint);
             INSERT INTO notes SELECT n, n FROM generate_series(1, {ROWS}) n"
        );
        owner.execute(&load).await.unwrap();
        cluster.coordinators[0].slow_network(5 * MILLISECOND);
        let operating = async {
            or(operate(sim, cluster), keep_writing(sim, cluster)).await;
            is_over.set(true);
        };
        let building = async {
            let mut built = 0;
            while !is_over.get() {
                let unique = ["", "UNIQUE"][built % 2];
                let build = format!("CREATE {unique} INDEX by_n_{built} ON notes (n)");
                let answer = sim.host().timeout(20 * SECOND, owner.execute(&build)).await;
                answer.expect("the build took too long").unwrap();
                built += 1;
            }
            built
        };
        let (_, built) = zip(operating, building).await;
        cluster.coordinators[0].slow_network(std::time::Duration::ZERO);
        for index in 0..built {
            let check = format!("SELECT ledgerline.check_index('by_n_{index}')");
            assert_eq!(owner.integer(&check).await, Ok(ROWS));
        }
    });
}
