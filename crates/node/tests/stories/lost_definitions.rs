//! A shard goes on from a copy that lacks a definition, or a draw of OIDs, which other shards have seen.

use std::time::Duration;

use base::ShardId;
use coordinator::{Interruption, Isolation, TxnError};
use futures_util::future::join;
use node::{ClusterStatus, Later, Loss};
use rpc::{Label, Method};
use simhost::{Fate, Machine, Stream};
use workload::connection::Connection;

use crate::cluster::{
    A_WHILE, Cluster, ORACLES, Recover, assert_ended, integers, tell, tell_catching,
};
use crate::last_copy::RESOLVING;

const DATA: [&str; 5] = ["data-1", "data-2", "data-3", "data-4", "data-5"];
/// Of the five. The table tombstones are at shard 0.
const CATALOG: ShardId = ShardId(3);
const OIDS: ShardId = ShardId(1);
const RETENTION: Duration = Duration::from_secs(10);
/// A coordinator adopts a build 4.5 s after it starts.
const ADOPTING: Duration = Duration::from_secs(5);
const COUNT: &str = "SELECT count(*) FROM t";

/// Founds a cluster in which a table `t` has a hundred rows.
async fn fill(cluster: &Cluster<'_>) -> Connection<Stream> {
    for name in ORACLES {
        let mut config = cluster.config(name);
        config.settings.history.retention = RETENTION;
        drop(cluster.launch(name, config));
    }
    cluster.start(&DATA);
    cluster.sim.sleep(A_WHILE / 10).await;
    cluster.init().await.unwrap();
    let mut connection = cluster.connect().await;
    let fill = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)";
    connection.query(fill).await.unwrap();
    cluster.healthy().await;
    connection
}

/// One copy of `shard` misses all that is done `meanwhile`, and then the other two are lost.
async fn lose_two_copies(
    cluster: &Cluster<'_>,
    shard: ShardId,
    meanwhile: impl Future<Output = ()>,
) {
    let status = cluster.admin().status().await.unwrap();
    let shard = status.shards.iter().find(|it| it.id == shard).unwrap();
    let names = Vec::from_iter(shard.group.replicas.iter().map(String::as_str));
    let (last, lost) = names.split_last().unwrap();
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&[last]);
    cluster.sim.sleep(A_WHILE / 10).await;
    meanwhile.await;
    cluster.crash(lost);
    cluster.start(&[last]);
    cluster.sim.sleep(A_WHILE / 5).await;
}

async fn recover(cluster: &Cluster<'_>) {
    cluster.admin().go_back(|_| true).await.unwrap();
}

async fn recover_keeping_later(cluster: &Cluster<'_>) {
    let plan = cluster
        .admin()
        .recover(Later::Keep(&mut Vec::new()), |_| true)
        .await;
    assert_eq!(plan.unwrap().loss, Some(Loss::InPart));
}

async fn run(connection: &mut Connection<Stream>, sql: &str) {
    connection.query(sql).await.unwrap();
}

#[test]
fn a_coordinator_forgets_a_definition_that_was_lost() {
    let bugs = &["recover-within-an-epoch", "go-by-the-count-of-the-news"];
    tell_catching(bugs, async |cluster| {
        fill(cluster).await;
        let one = cluster.coordinator("coordinator-1").await;
        let other = cluster.coordinator("coordinator-2").await;
        let (mut first, mut second) = (one.connect().await, other.connect().await);
        let create = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int)";
        lose_two_copies(cluster, CATALOG, async {
            run(&mut first, create).await;
            run(&mut first, "SELECT * FROM orders").await;
            run(&mut second, "SELECT * FROM orders").await;
        })
        .await;
        recover(cluster).await;
        one.reconnect(&mut first).await;
        other.reconnect(&mut second).await;
        // The second finds the catalog shorter than it was, and the first finds it as long.
        let refusal = second.query("SELECT * FROM items").await.unwrap_err();
        assert!(refusal.has_code("42P01"), "{refusal}");
        run(&mut second, create).await;
        run(&mut first, "INSERT INTO orders VALUES (1)").await;
        let found = integers(&mut second, "SELECT count(*) FROM orders").await;
        assert_eq!(found, [1]);
    });
}

#[test]
fn a_table_whose_truncation_was_lost_keeps_its_rows_however_long_the_shard_was_down() {
    let bugs = &["heed-a-void-table-tombstone", "purge-while-a-shard-is-down"];
    tell_catching(bugs, async |cluster| {
        let mut connection = fill(cluster).await;
        // So that history does not wait for the shard.
        for name in ORACLES {
            let mut config = cluster.config(name);
            let history = &mut config.settings.history;
            (history.retention, history.longest_snapshot) = (RETENTION, RETENTION);
            drop(cluster.launch(name, config));
        }
        cluster.healthy().await;
        lose_two_copies(cluster, CATALOG, run(&mut connection, "TRUNCATE t")).await;
        cluster.sim.sleep(3 * RETENTION).await;
        recover_keeping_later(cluster).await;
        let mut connection = cluster.connect().await;
        run(
            &mut connection,
            "INSERT INTO t SELECT generate_series(101, 200)",
        )
        .await;
        cluster.sim.sleep(3 * RETENTION).await;
        assert_eq!(integers(&mut connection, COUNT).await, [200]);
    });
}

/// By then the other shards have purged the table, and the oracle forgotten how every transaction ended.
#[test]
fn a_copy_that_is_stale_beyond_the_retention_serves_and_loses_only_its_own_changes() {
    for shard in [CATALOG, OIDS, ShardId(0)] {
        tell(async |cluster| {
            let mut connection = fill(cluster).await;
            let create = "CREATE TABLE u (id int PRIMARY KEY, n int); \
                          INSERT INTO u SELECT generate_series(1, 100), 0";
            run(&mut connection, create).await;
            // The copy is left with prepared rows.
            lose_every_message(cluster, Method::Finish);
            run(&mut connection, "UPDATE u SET n = 1").await;
            lose_two_copies(cluster, shard, async {
                cluster.sim.network().release();
                run(&mut connection, "UPDATE u SET n = 2; TRUNCATE t").await;
                for _ in 0..5 {
                    cluster.sim.sleep(RETENTION).await;
                    run(&mut connection, "UPDATE u SET n = 2").await;
                }
            })
            .await;
            recover_keeping_later(cluster).await;
            let mut connection = cluster.connect().await;
            let rows = "SELECT count(*), count(*) FILTER (WHERE n = 2) FROM u";
            let [all, kept] = integers(&mut connection, rows).await;
            assert!(all == 100 && (60..100).contains(&kept), "{all} {kept}");
            let anew =
                "UPDATE u SET n = 2; DELETE FROM t; INSERT INTO t SELECT generate_series(1, 100)";
            run(&mut connection, anew).await;
            cluster.sim.sleep(3 * RETENTION).await;
            assert_eq!(integers(&mut connection, rows).await, [100, 100]);
            assert_eq!(integers(&mut connection, COUNT).await, [100]);
        });
    }
}

pub fn lose_every_message(cluster: &Cluster<'_>, lost: Method) {
    cluster.sim.network().intercept(move |frame| {
        match rpc::labels(frame.bytes).any(|it| it == Label::Message(lost)) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
}

#[test]
fn a_new_table_gets_no_oid_that_the_last_copy_of_the_counter_had_not_seen_drawn() {
    tell_catching(&["recover-without-counting"], async |cluster| {
        fill(cluster).await;
        // Each coordinator that starts draws a block.
        lose_two_copies(cluster, OIDS, async {
            for name in ["a", "b"] {
                let create = format!("CREATE TABLE {name} AS SELECT generate_series(1, 100) id");
                run(&mut cluster.connect().await, &create).await;
            }
        })
        .await;
        recover_keeping_later(cluster).await;
        let mut connection = cluster.connect().await;
        run(&mut connection, "CREATE TABLE c (id int)").await;
        let tables = "SELECT count(*), (SELECT count(*) FROM c) FROM pg_tables \
                      WHERE tablename IN ('a', 'b', 'c')";
        assert_eq!(integers(&mut connection, tables).await, [3, 0]);
    });
}

/// There are enough sequences that some are at the shard, both with a row in its last copy and without.
#[test]
fn no_sequence_repeats_a_number_that_its_last_copy_had_missed_and_new_ones_skip_none() {
    const SEQUENCES: usize = 40;
    async fn draw(connection: &mut Connection<Stream>, name: &str, number: usize) -> i64 {
        let many = format!("SELECT max(nextval('{name}{number}')) FROM generate_series(1, 50)");
        integers::<1>(connection, &many).await[0]
    }
    tell_catching(&["recover-without-counting"], async |cluster| {
        let mut connection = fill(cluster).await;
        for number in 0..SEQUENCES {
            run(&mut connection, &format!("CREATE SEQUENCE old{number}")).await;
            if number % 2 == 0 {
                draw(&mut connection, "old", number).await;
            }
        }
        let mut given = Vec::new();
        lose_two_copies(cluster, OIDS, async {
            for number in 0..SEQUENCES {
                given.push(draw(&mut connection, "old", number).await);
            }
        })
        .await;
        recover(cluster).await;
        let mut connection = cluster.connect().await;
        for (number, last) in given.iter_mut().enumerate() {
            let next = draw(&mut connection, "old", number).await;
            assert!(next >= *last + 50, "{next} after {last}");
            run(&mut connection, &format!("CREATE SEQUENCE new{number}")).await;
            assert_eq!(draw(&mut connection, "new", number).await, 50);
            *last = next;
        }
        // They leave memory meanwhile, and do not leap again.
        cluster.sim.sleep(A_WHILE / 5).await;
        for (number, last) in given.into_iter().enumerate() {
            assert_eq!(draw(&mut connection, "old", number).await, last + 50);
            run(
                &mut connection,
                &format!("ALTER SEQUENCE old{number} RESTART"),
            )
            .await;
            assert_eq!(draw(&mut connection, "old", number).await, 50);
        }
    });
}

/// The shard goes on before the oracle, whose recovery starts the new epoch. So the lost must not get back in.
#[test]
fn a_lost_truncation_is_void_though_an_oracle_returns_in_the_middle_of_the_recovery() {
    tell(async |cluster| {
        let mut connection = fill(cluster).await;
        lose_two_copies(cluster, CATALOG, run(&mut connection, "TRUNCATE t")).await;
        cluster.crash(&["oracle-1", "oracle-2", "coordinator-1"]);
        cluster.settled().await;
        let come_back = async {
            let is_led = |it: &ClusterStatus| {
                let shard = it.shards.iter().find(|it| it.id == CATALOG);
                it.map.leader.is_some() && shard.is_some_and(|it| it.group.leader.is_some())
            };
            cluster.status_when(is_led).await;
            for name in &ORACLES[..2] {
                cluster.refusal(name, cluster.config(name)).await;
                cluster.crash(&[name]);
            }
        };
        join(recover(cluster), come_back).await;
        let mut connection = cluster.connect().await;
        cluster.sim.sleep(12 * RETENTION).await;
        assert_eq!(integers(&mut connection, COUNT).await, [100]);
    });
}

/// Once the coordinator has sent `commits` more decisions, its requests for timestamps are lost, and `befall` it.
fn stall_between_transactions(cluster: &Cluster<'_>, mut commits: usize, befall: fn(&Machine)) {
    let coordinator = cluster.machine("coordinator-1");
    cluster.sim.network().intercept(move |frame| {
        let asks = |method| {
            let is_asked = |it| matches!(it, Label::Request(asked, _) if asked.plain() == method);
            frame.from == coordinator.name() && rpc::labels(frame.bytes).any(is_asked)
        };
        if asks(Method::LogDecisions) {
            commits = commits.saturating_sub(1);
        } else if commits == 0 && (asks(Method::Timestamps) || asks(Method::UnconfirmedTimestamps))
        {
            befall(&coordinator);
            return Fate::Lose;
        }
        Fate::Deliver
    });
}

#[test]
fn an_index_is_whole_whichever_step_of_its_statements_build_is_discarded() {
    tell(async |cluster| discard_a_step_of_a_build(cluster, false).await);
}

/// The recovery ends a statement's session. But an adopter lives on, and must not rest its next step on one that was discarded.
#[test]
fn an_index_is_whole_whichever_step_of_its_adopters_build_is_discarded() {
    tell_catching(&["build-on-what-was-discarded"], async |cluster| {
        discard_a_step_of_a_build(cluster, true).await;
    });
}

async fn discard_a_step_of_a_build(cluster: &Cluster<'_>, is_adopted: bool) {
    const BUILD: &str = "CREATE INDEX i ON u (n)";
    let (coordinator, network) = (cluster.machine("coordinator-1"), cluster.sim.network());
    fill(cluster).await;
    let mut builder = cluster.coordinator("coordinator-1").await;
    let mut connection = builder.connect().await;
    let create = "CREATE TABLE u (id int PRIMARY KEY, n int); \
                  INSERT INTO u SELECT id, id FROM generate_series(1, 100) id";
    run(&mut connection, create).await;
    if is_adopted {
        stall_between_transactions(cluster, 1, |_| {});
        let host = cluster.sim.host();
        let begun = host.timeout(A_WHILE / 20, connection.query(BUILD));
        assert!(begun.await.is_err());
        cluster.crash(&["coordinator-1"]);
        network.release();
        builder = cluster.coordinator("coordinator-1").await;
        connection = builder.connect().await;
        run(&mut connection, "TABLE u").await;
    }
    // Its seeds go through the steps.
    stall_between_transactions(cluster, 1 + cluster.sim.seed() as usize % 4, |_| {});
    if is_adopted {
        // The second coordinator starts only afterwards, and is gone before it could adopt the build itself.
        cluster.sim.sleep(ADOPTING).await;
    }
    let mut other = cluster.connect_through("coordinator-2").await;
    let disaster = async {
        if !is_adopted {
            cluster.sim.sleep(A_WHILE / 10).await;
        }
        lose_two_copies(cluster, ShardId(0), async {
            // So that the copy is behind, wherever the entries go.
            run(&mut other, "DELETE FROM t").await;
            cluster.crash(&["coordinator-2"]);
            // An adopter that begins again first counts its adoption.
            let extra = usize::from(is_adopted) * (cluster.sim.seed() as usize / 4 % 4);
            stall_between_transactions(cluster, 1 + extra, Machine::pause);
            cluster.sim.sleep(A_WHILE / 10).await;
        })
        .await;
        recover(cluster).await;
        network.release();
        coordinator.resume();
    };
    let statement = async {
        if !is_adopted {
            let _built_or_not = connection.query(BUILD).await;
        }
    };
    join(statement, disaster).await;
    cluster.sim.sleep(2 * A_WHILE).await;
    builder.reconnect(&mut connection).await;
    run(&mut connection, "CREATE INDEX IF NOT EXISTS i ON u (n)").await;
    let entries = integers(&mut connection, "SELECT ledgerline.check_index('i')").await;
    assert_eq!(entries, [100]);
}

#[test]
fn a_transaction_that_has_read_what_was_discarded_goes_no_further() {
    tell_catching(&["renew-a-discarded-snapshot"], async |cluster| {
        let mut connection = fill(cluster).await;
        // A session is ended. A backup's or a background task's transaction must notice by itself.
        let (access, mut sessionless) = (cluster.admin().access().await.unwrap(), None);
        lose_two_copies(cluster, ShardId(0), async {
            run(&mut connection, "DELETE FROM t").await;
            run(&mut connection, "BEGIN ISOLATION LEVEL READ COMMITTED").await;
            assert_eq!(integers(&mut connection, COUNT).await, [0]);
            let txn = sessionless.insert(access.coordinator.begin().await.unwrap());
            txn.isolate(Isolation::ReadCommitted);
        })
        .await;
        recover(cluster).await;
        cluster.sim.sleep(A_WHILE).await;
        assert_ended(&mut connection, "INSERT INTO t VALUES (0); COMMIT").await;
        let refusal = sessionless.unwrap().refresh().await.unwrap_err();
        assert!(
            matches!(refusal, TxnError::Interrupted(Interruption::Recovered)),
            "{refusal}"
        );
    });
}

/// How many of the running nodes store any version of a user's row.
fn nodes_with_rows(cluster: &Cluster<'_>) -> usize {
    let has_rows = |machine: &Machine| {
        let store = machine.drive().inspect();
        let versions = |shard| shard::inspect::versions(&*store, ShardId(shard).into()).unwrap();
        let mut all = (0..DATA.len() as u32).flat_map(versions);
        machine.is_up() && all.any(|(key, _)| key.table() >= engine::Image::FIRST_USER_TABLE)
    };
    let machines = DATA.iter().map(|name| cluster.machine(name));
    machines.filter(has_rows).count()
}

async fn drop_a_table_before_a_recovery(cluster: &Cluster<'_>, later: Later<'_>) {
    let mut connection = fill(cluster).await;
    run(&mut connection, "DROP TABLE t").await;
    let lost = run(&mut connection, "CREATE TABLE u (id int PRIMARY KEY)");
    lose_two_copies(cluster, CATALOG, lost).await;
    cluster.admin().recover(later, |_| true).await.unwrap();
    assert!(nodes_with_rows(cluster) > 0);
    cluster.sim.sleep(12 * RETENTION).await;
    assert_eq!(nodes_with_rows(cluster), 0, "the table kept its space");
}

#[test]
fn a_table_that_was_dropped_just_before_a_recovery_gives_up_its_space() {
    tell_catching(&["void-every-table-tombstone"], async |cluster| {
        drop_a_table_before_a_recovery(cluster, Later::Discard(&mut Vec::new())).await;
    });
}

#[test]
fn a_table_whose_drop_is_discarded_keeps_its_rows() {
    tell(async |cluster| {
        let mut connection = fill(cluster).await;
        let behind = cluster.sim.random().pick(&[CATALOG, ShardId(0)]);
        lose_two_copies(cluster, behind, run(&mut connection, "DROP TABLE t")).await;
        recover(cluster).await;
        cluster.sim.sleep(12 * RETENTION).await;
        assert_eq!(integers(&mut cluster.connect().await, COUNT).await, [100]);
    });
}

/// The shards hear of the drop, and stop counting the table, before the recovery brings it back.
#[test]
fn a_table_whose_drop_or_truncation_is_discarded_has_its_size_again() {
    const SIZE: &str = "SELECT pg_table_size('u')";
    const TOTAL: &str = "SELECT sum(bytes)::bigint FROM ledgerline.shards";
    tell_catching(&["forget-a-size-at-the-drop"], async |cluster| {
        let mut connection = fill(cluster).await;
        let create = "CREATE TABLE u AS SELECT generate_series(1, 200) id, repeat('x', 1000)";
        run(&mut connection, create).await;
        cluster.sim.sleep(2 * RESOLVING).await;
        let [size] = integers(&mut connection, SIZE).await;
        lose_two_copies(cluster, CATALOG, async {
            let statement = cluster.sim.random().pick(&["DROP TABLE u", "TRUNCATE u"]);
            run(&mut connection, statement).await;
            cluster.sim.sleep(3 * RESOLVING).await;
            assert!(integers(&mut connection, TOTAL).await < [size / 2]);
        })
        .await;
        recover(cluster).await;
        cluster.sim.sleep(3 * RETENTION).await;
        let mut connection = cluster.connect().await;
        // A size is an estimate, which a split rounds.
        let [after] = integers(&mut connection, SIZE).await;
        assert!((after - size).abs() < size / 1000, "{after} for {size}");
        assert!(integers(&mut connection, TOTAL).await >= [after]);

        run(&mut connection, "DROP TABLE u").await;
        cluster.sim.sleep(12 * RETENTION).await;
        assert!(integers(&mut connection, TOTAL).await < [size / 2]);
    });
}

#[test]
fn a_table_that_was_dropped_before_a_recovery_that_keeps_later_commits_gives_up_its_space() {
    tell(async |cluster| {
        drop_a_table_before_a_recovery(cluster, Later::Keep(&mut Vec::new())).await
    });
}

#[test]
fn so_does_one_whose_table_tombstone_that_recovery_has_lost() {
    tell_catching(&["reclaim-only-by-tombstones"], async |cluster| {
        let mut connection = fill(cluster).await;
        lose_two_copies(cluster, ShardId(0), async {
            run(&mut connection, "DROP TABLE t").await;
            cluster.sim.sleep(RESOLVING).await;
        })
        .await;
        recover_keeping_later(cluster).await;
        assert!(nodes_with_rows(cluster) > 0);
        cluster.sim.sleep(12 * RETENTION).await;
        assert_eq!(nodes_with_rows(cluster), 0, "the table kept its space");
    });
}
