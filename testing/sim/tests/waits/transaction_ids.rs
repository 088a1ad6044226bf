//! Polling an outbox by `pg_current_snapshot()` passes over no commit, however late that comes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use sim::Cluster;

use crate::pair::{run, tell, tell_catching, tell_with};

const SCHEMA: &str =
    "CREATE TABLE outbox (id int PRIMARY KEY, writer xid8 NOT NULL DEFAULT pg_current_xact_id())";
const POLL: &str = "SELECT id FROM outbox WHERE writer < pg_snapshot_xmin(pg_current_snapshot()) ORDER BY writer, id";

#[test]
fn an_open_transaction_holds_the_poll_back_at_every_level_until_it_ends() {
    for level in [
        "",
        "ISOLATION LEVEL READ COMMITTED",
        "ISOLATION LEVEL REPEATABLE READ",
        "ISOLATION LEVEL SERIALIZABLE",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!(
                "RESET default_transaction_isolation; BEGIN {level}"
            ))
            .await;
            // Its id outlives the savepoint under which it was given.
            pair.first("SAVEPOINT early").await;
            let xid = pair.first("SELECT pg_current_xact_id()").await;
            pair.first("ROLLBACK TO early").await;
            pair.second("INSERT INTO outbox VALUES (2)").await;
            for _ in 0..8 {
                assert_eq!(pair.second(POLL).await, "SELECT 0");
                pair.cluster.host().sleep(Duration::from_secs(4)).await;
            }
            assert_eq!(
                pair.second("SELECT pg_snapshot_xip(pg_current_snapshot())")
                    .await,
                xid
            );
            assert_eq!(
                pair.first("INSERT INTO outbox VALUES (1) RETURNING writer")
                    .await,
                xid
            );
            assert_eq!(pair.first("COMMIT").await, "COMMIT", "{level}");
            assert_eq!(pair.second(POLL).await, "1 2");

            pair.first("BEGIN; INSERT INTO outbox VALUES (3)").await;
            pair.second("INSERT INTO outbox VALUES (4)").await;
            pair.first("ROLLBACK").await;
            pair.cluster.host().sleep(Duration::from_millis(200)).await;
            assert_eq!(pair.second(POLL).await, "1 2 4");
        });
    }
}

/// The first client's coordinator is cut off, and so seems dead. The poll then passes its id, so it must not commit.
#[test]
fn a_transaction_whose_id_was_given_up_for_dead_cannot_commit() {
    tell_catching("commit-after-the-id-was-given-up", SCHEMA, async |pair| {
        pair.first("BEGIN; SELECT pg_current_xact_id()").await;
        pair.second("INSERT INTO outbox VALUES (2)").await;
        pair.cluster.isolate(&pair.cluster.coordinators[0]);
        for _ in 0..20 {
            pair.cluster.host().sleep(Duration::from_secs(1)).await;
            pair.second(POLL).await;
        }
        assert_eq!(pair.second(POLL).await, "2");
        pair.cluster.heal();
        pair.cluster.host().sleep(Duration::from_secs(5)).await;
        assert_eq!(
            pair.first("INSERT INTO outbox VALUES (1)").await,
            "INSERT 0 1"
        );
        assert_eq!(pair.first("COMMIT").await, "40001");
        assert_eq!(pair.second(POLL).await, "2");
    });
}

/// Inserts a row for each of `ids`, in transactions of uneven lengths. Any may fail.
async fn write(cluster: &Cluster, ids: impl Iterator<Item = u64>) {
    let host = cluster.host();
    for id in ids {
        host.sleep(host.jitter(Duration::from_millis(40))).await;
        let Ok(mut client) = cluster.connect(0).await else {
            continue;
        };
        if client
            .execute(&format!("BEGIN; INSERT INTO outbox VALUES ({id})"))
            .await
            .is_ok()
        {
            host.sleep(Duration::from_millis(id % 3 * (host.random() % 60)))
                .await;
            drop(
                client
                    .execute(if id % 7 == 0 { "ROLLBACK" } else { "COMMIT" })
                    .await,
            );
        }
    }
}

/// Each poll takes the rows that had not ended in the last poll's snapshot, as PgQ does, and checks
/// that its own snapshot accounts for all of them. The writers' coordinator and a data node are killed.
#[test]
fn a_consumer_gets_each_committed_row_once_while_nodes_die() {
    tell(SCHEMA, async |pair| {
        let (cluster, host, is_done) = (pair.cluster, pair.cluster.host(), Cell::new(false));
        let faults = async {
            for victim in [
                &cluster.coordinators[0],
                &cluster.data_nodes[0],
                &cluster.coordinators[0],
            ] {
                host.sleep(Duration::from_millis(900)).await;
                victim.crash();
                victim.start();
            }
        };
        let work = async {
            zip(
                join_all((0..6).map(|it| write(cluster, it * 100..it * 100 + 80))),
                faults,
            )
            .await;
            host.sleep(Duration::from_secs(20)).await;
            is_done.set(true);
        };
        let (mut consumer, mut taken) = (cluster.connect(1).await.unwrap(), BTreeSet::new());
        let poll = async {
            let mut last = "1:1:".to_owned();
            while !is_done.get() {
                host.sleep(Duration::from_millis(15)).await;
                let batch = format!(
                    "SELECT pg_current_snapshot(), string_agg(id::text, ','), bool_and(pg_visible_in_snapshot(writer, pg_current_snapshot())) \
                     FROM outbox WHERE NOT pg_visible_in_snapshot(writer, '{last}')"
                );
                if let [snapshot, ids, have_ended] =
                    Vec::from_iter(run(&mut consumer, &batch).await.split(' '))[..]
                {
                    assert_ne!(
                        have_ended, "f",
                        "{snapshot} shows the rows of an open transaction"
                    );
                    for id in ids.split(',').filter(|it| *it != "null") {
                        assert!(taken.insert(id.parse::<u64>().unwrap()), "{id} came twice");
                    }
                    last = snapshot.to_owned();
                }
            }
        };
        zip(work, poll).await;
        assert!(taken.len() > 100, "{taken:?}");
        let taken = Vec::from_iter(taken.iter().map(ToString::to_string)).join(" ");
        assert_eq!(
            pair.second("SELECT id FROM outbox ORDER BY id").await,
            taken
        );
        assert_eq!(
            pair.second("SELECT pg_snapshot_xip(pg_current_snapshot())")
                .await,
            "SELECT 0"
        );
    });
}

/// A thread's first registration allows too little time, so the poller's snapshots pass its id before it shows.
#[test]
fn no_id_is_given_out_that_a_snapshot_has_already_called_ended() {
    tell_catching("give-out-an-id-that-has-passed", SCHEMA, async |pair| {
        let (cluster, mut pollers) = (pair.cluster, Vec::new());
        let mut writer = cluster.connect(0).await.unwrap();
        run(&mut writer, "SELECT 1").await;
        for _ in 0..100 {
            let mut poller = cluster.connect(1).await.unwrap();
            run(&mut poller, XMIN).await;
            pollers.push(poller);
        }
        let write = async {
            let xid = run(&mut writer, "BEGIN; SELECT pg_current_xact_id()").await;
            xid.parse::<u64>().unwrap()
        };
        // Answers take turns, so each poller asks once, and their snapshots cover the registration closely.
        let polls = pollers.iter_mut().zip(0..).map(async |(poller, turn)| {
            cluster
                .host()
                .sleep(Duration::from_micros(100 * turn))
                .await;
            run(poller, XMIN).await.parse().unwrap()
        });
        let (xid, horizons) = zip(write, join_all(polls)).await;
        assert!(
            horizons.iter().all(|horizon: &u64| *horizon <= xid),
            "{xid}, {horizons:?}"
        );
    });
}

/// One coordinator is far from the oracles, so its ids lead their registrations by much more than the other's.
#[test]
fn an_id_is_above_every_id_that_was_given_out_before_it_was_asked_for() {
    tell_catching("give-out-an-id-before-its-time", SCHEMA, async |pair| {
        let cluster = pair.cluster;
        for other in cluster.data_nodes.iter() {
            let round_trip = Duration::from_millis(40);
            (cluster.network).set_distance(&cluster.coordinators[0], other, round_trip);
        }
        for _ in 0..10 {
            let earlier = pair.first("BEGIN; SELECT txid_current()").await;
            let later = pair.second("SELECT txid_current()").await;
            assert!(earlier.parse::<u64>().unwrap() < later.parse().unwrap());
            pair.first("COMMIT").await;
        }
    });
}

const EVENTS: &str = "CREATE TABLE events (position bigserial PRIMARY KEY, writer int)";
const XMAX: &str = "SELECT pg_snapshot_xmax(pg_current_snapshot())";

fn has_xmin_passed(mark: &str) -> String {
    format!("SELECT pg_snapshot_xmin(pg_current_snapshot()) >= '{mark}'")
}

/// The writer's coordinator says nothing to the reader's, and its shards change leaders.
#[test]
fn a_writer_that_has_no_id_holds_xmin_back_until_it_ends() {
    tell(EVENTS, async |pair| {
        let cluster = pair.cluster;
        (cluster.network).cut(&cluster.coordinators[0], &cluster.coordinators[1]);
        pair.first("BEGIN; INSERT INTO events (writer) VALUES (1)")
            .await;
        let has_passed = has_xmin_passed(&pair.second(XMAX).await);
        assert_eq!(pair.second(&has_passed).await, "f");
        pair.hand_over_every_shard().await;
        assert_eq!(pair.second(&has_passed).await, "f");
        assert_eq!(pair.first("COMMIT").await, "COMMIT");
        assert_eq!(pair.second(&has_passed).await, "t");
    });
}

#[test]
fn readers_and_advisory_locks_do_not_hold_xmin_back() {
    tell(EVENTS, async |pair| {
        pair.first("INSERT INTO events (writer) VALUES (1)").await;
        pair.first("SELECT pg_advisory_lock(1)").await;
        pair.first("BEGIN; SELECT count(*), pg_advisory_xact_lock(2) FROM events")
            .await;
        let has_passed = has_xmin_passed(&pair.second(XMAX).await);
        assert_eq!(pair.second(&has_passed).await, "t");
    });
}

#[test]
fn a_writer_holds_back_the_xmin_of_a_snapshot_that_is_older_than_its_commit() {
    let bug = "forget-writers-that-commit-after-a-snapshot";
    tell_catching(bug, EVENTS, async |pair| {
        pair.first("BEGIN; INSERT INTO events VALUES (1, 1)").await;
        let has_passed = has_xmin_passed(&pair.second(XMAX).await);
        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            .await;
        pair.first("COMMIT").await;
        pair.cluster.host().sleep(Duration::from_secs(1)).await;
        assert_eq!(pair.second(&has_passed).await, "f");
    });
}

/// Some inserts dawdle between drawing their numbers and writing their rows. The reader notes the highest
/// position, and reads up to it in the very statement that sees `xmin` pass.
#[test]
fn a_reader_that_waits_for_xmin_to_pass_skips_no_position() {
    tell_catching("ask-no-coordinator-for-draws", EVENTS, async |pair| {
        let (cluster, host, is_done) = (pair.cluster, pair.cluster.host(), Cell::new(false));
        let insert = async |writer: usize| {
            let mut client = cluster.connect(writer % 2).await.unwrap();
            let insert = match writer {
                0 => {
                    "DO $$ DECLARE drawn bigint := nextval('events_position_seq'); \
                      BEGIN PERFORM pg_sleep(0.1); INSERT INTO events VALUES (drawn, 0); END $$"
                }
                _ => "INSERT INTO events (writer) VALUES (1)",
            };
            while !is_done.get() {
                client.execute(insert).await.unwrap();
                host.sleep(host.jitter(Duration::from_millis(30))).await;
            }
        };
        let read = async {
            let mut counts = Vec::new();
            for _ in 0..20 {
                let noted = "SELECT coalesce(max(position), 0), pg_snapshot_xmax(pg_current_snapshot()) FROM events";
                let noted = pair.second(noted).await;
                let (highest, mark) = noted.split_once(' ').unwrap();
                let count = format!("SELECT count(*) FROM events WHERE position <= {highest}");
                let guarded = format!("{count} HAVING ({})", has_xmin_passed(mark));
                let mut seen = pair.second(&guarded).await;
                while seen == "SELECT 0" {
                    seen = pair.second(&guarded).await;
                }
                counts.push((count, seen));
            }
            is_done.set(true);
            counts
        };
        let (counts, _) = zip(read, join_all((0..4).map(insert))).await;
        for (count, seen) in counts {
            assert_eq!(pair.second(&count).await, seen, "{count}");
        }
    });
}

const XMIN: &str = "SELECT pg_snapshot_xmin(pg_current_snapshot())";

#[test]
fn xmin_does_not_go_back_when_an_older_transaction_first_writes() {
    tell_catching("keep-no-floor-under-xmin", EVENTS, async |pair| {
        pair.first("BEGIN; SELECT count(*) FROM events").await;
        let has_passed = has_xmin_passed(&pair.second(XMIN).await);
        pair.first("INSERT INTO events VALUES (1, 1)").await;
        assert_eq!(pair.second(&has_passed).await, "t");
        pair.hand_over_every_shard().await;
        assert_eq!(pair.second(&has_passed).await, "t");
    });
}

#[test]
fn a_writers_own_poll_does_not_let_xmin_pass_it() {
    tell(EVENTS, async |pair| {
        pair.first("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO events VALUES (1, 1)")
            .await;
        let has_passed = has_xmin_passed(&pair.second(XMAX).await);
        assert_eq!(pair.first(&has_passed).await, "f");
        assert_eq!(pair.second(&has_passed).await, "f");
    });
}

/// Each answer must reach the highest that any poller had been given when it was asked for.
#[test]
fn xmin_never_goes_back_at_any_coordinator_under_load_while_leaders_change() {
    tell_catching("keep-no-floor-under-xmin", EVENTS, async |pair| {
        let (cluster, host, is_done) = (pair.cluster, pair.cluster.host(), Cell::new(false));
        let (highest, rises) = (Cell::new(0_u64), Cell::new(0));
        let insert = async |writer: usize| {
            let mut client = cluster.connect(writer % 2).await.unwrap();
            while !is_done.get() {
                if writer < 2 {
                    drop(client.execute("BEGIN; SELECT 1 FROM events LIMIT 1").await);
                }
                for step in ["INSERT INTO events (writer) VALUES (1)", "COMMIT"] {
                    host.sleep(host.jitter(Duration::from_millis(60))).await;
                    drop(client.execute(step).await);
                }
            }
        };
        let poll = async |poller: usize| {
            let mut client = cluster.connect(poller % 2).await.unwrap();
            while !is_done.get() {
                let before = highest.get();
                if let Ok(xmin) = run(&mut client, XMIN).await.parse::<u64>()
                    // Anything of five digits is an error's code.
                    && !(10_000..100_000).contains(&xmin)
                {
                    assert!(xmin >= before, "{xmin} came after {before}");
                    rises.update(|rises| rises + u32::from(xmin > highest.get()));
                    highest.update(|highest| highest.max(xmin));
                }
                host.sleep(host.jitter(Duration::from_millis(20))).await;
            }
        };
        let faults = async {
            host.sleep(Duration::from_secs(1)).await;
            pair.hand_over_every_shard().await;
            for victim in cluster.data_nodes.iter().take(2) {
                victim.crash();
                victim.start();
                host.sleep(Duration::from_secs(3)).await;
            }
            is_done.set(true);
        };
        let clients = zip(join_all((0..4).map(insert)), join_all((0..4).map(poll)));
        zip(clients, faults).await;
        assert!(rises.get() > 10, "it rose only {} times", rises.get());
    });
}

#[test]
fn a_poller_that_locks_first_sees_a_row_that_arrived_after_its_lock_was_asked_for() {
    tell(SCHEMA, async |pair| {
        pair.first("RESET default_transaction_isolation").await;
        pair.first("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
        pair.second("INSERT INTO outbox VALUES (2)").await;
        assert_eq!(pair.first(POLL).await, "2");
    });
}

#[test]
fn before_the_upgrade_is_finalized_an_id_is_only_a_number_and_there_are_no_snapshots() {
    let mut settings = node::Settings::default();
    settings.placement.versions = base::VersionRange::new(7, 7);
    tell_with(settings, SCHEMA, async |pair| {
        assert_eq!(
            pair.first("INSERT INTO outbox VALUES (1), (2)").await,
            "INSERT 0 2"
        );
        assert_eq!(
            pair.second("SELECT count(DISTINCT writer) FROM outbox")
                .await,
            "1"
        );
        for statement in [
            POLL,
            "CREATE TABLE seen (at pg_snapshot)",
            "ALTER ROLE ALL SET log_statement = 'ddl'",
        ] {
            assert_eq!(pair.second(statement).await, "0A000", "{statement}");
        }
        assert_eq!(
            pair.first("CREATE INDEX ON outbox (writer)").await,
            "CREATE INDEX"
        );
        assert_eq!(
            pair.first("REINDEX TABLE CONCURRENTLY outbox").await,
            "REINDEX"
        );
        let stored = pair.cluster.versions();
        assert!(
            stored
                .into_iter()
                .all(|(key, _)| key.table() != base::TableId::TRANSACTION_IDS)
        );
    });
}
