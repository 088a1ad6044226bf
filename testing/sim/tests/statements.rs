//! Statements at the edges: larger than their bounds, and racing with changes to the schema.

use futures_lite::future::zip;
use node::Settings;
use rpc::{Label, Method};
use sim::{Client, Cluster, Failure, Layout, Protocol, Reply, Request};
use simhost::{Fate, Sim};

/// Tells a story of two clients, each on its own coordinator.
fn tell(settings: Settings, story: impl AsyncFnOnce(&mut Client, &mut Client)) {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(
            &sim,
            &Layout {
                settings,
                ..Layout::default()
            },
        )
        .await;
        let mut first = cluster.connect(0).await.unwrap();
        let mut second = cluster.connect(1).await.unwrap();
        story(&mut first, &mut second).await;
    });
}

async fn run(client: &mut Client, sql: &str) -> Vec<Vec<i64>> {
    client.execute(sql).await.unwrap().integers()
}

async fn run_prepared(client: &mut Client, sql: &str, parameter: i64) -> Result<Reply, Failure> {
    let request = Request::new(sql, [parameter]);
    client.send(&[request], Protocol::Prepared).await.last()
}

fn state(result: Result<Reply, Failure>) -> String {
    result.unwrap_err().state().unwrap().to_owned()
}

/// Creates the table `t`, with the ids from 1 to 100.
async fn fill(client: &mut Client) {
    let rows: Vec<_> = (1..=100).map(|id| format!("({id}, 0)")).collect();
    run(client, "CREATE TABLE t (id bigint PRIMARY KEY, n bigint)").await;
    run(client, &format!("INSERT INTO t VALUES {}", rows.join(", "))).await;
}

#[test]
fn answers_do_not_depend_on_where_batches_and_pages_end() {
    let mut settings = Settings::default();
    settings.sql.max_batch_rows = 7;
    settings.shard.page_bytes = 1;
    tell(settings, async |db, _| {
        fill(db).await;
        let moved = run(db, "UPDATE t SET id = id + 1, n = id RETURNING n").await;
        assert_eq!(moved, Vec::from_iter((1..=100).map(|n| vec![n])));
        let by_key = "SELECT sum(n) FROM t WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)";
        assert_eq!(run(db, by_key).await, [[55]]);
        let sorted = "SELECT n FROM t ORDER BY n DESC LIMIT 3 OFFSET 13";
        assert_eq!(run(db, sorted).await, [[87], [86], [85]]);
        assert_eq!(
            run(db, "SELECT n FROM t LIMIT 30 OFFSET 80").await.len(),
            20
        );
    });
}

#[test]
fn a_statement_that_must_hold_too_much_fails_alone() {
    let mut settings = Settings::default();
    settings.sql.max_held_bytes = 2_000;
    tell(settings, async |db, _| {
        fill(db).await;
        for sql in [
            "SELECT array_agg(id ORDER BY n) FROM t",
            "SELECT count(*) OVER (), id FROM t",
            "UPDATE t SET id = id + 100",
        ] {
            assert_eq!(state(db.execute(sql).await), "53200", "{sql}");
        }
        assert_eq!(run(db, "SELECT id FROM t").await.len(), 100);
        assert_eq!(
            run(db, "SELECT id FROM t ORDER BY -id LIMIT 1").await,
            [[100]]
        );
        let in_order = run(db, "SELECT id FROM t ORDER BY id").await;
        assert_eq!(in_order.concat(), Vec::from_iter(1..=100));
        assert_eq!(db.execute("DELETE FROM t").await.unwrap().count(), 100);
    });
}

#[test]
fn statements_share_a_coordinators_memory_and_leave_room_for_small_ones() {
    let mut settings = Settings::default();
    settings.sql.max_all_held_bytes = 1_500_000;
    tell(settings, async |db, _| {
        let held = "SELECT *, count(*) OVER () FROM (SELECT repeat('x', 10000) || id FROM t OFFSET 0) wide";
        let declare = |name| format!("DECLARE {name} CURSOR FOR {held}; MOVE 1 IN {name}");
        fill(db).await;
        run(
            db,
            &format!("BEGIN; {}; CLOSE a; {}", declare("a"), declare("b")),
        )
        .await;
        assert_eq!(run(db, "SELECT id FROM t ORDER BY n").await.len(), 100);
        run(db, &format!("DECLARE c CURSOR FOR {held}")).await;
        assert_eq!(state(db.execute("MOVE 1 IN c").await), "53200");
        run(db, &format!("ROLLBACK; BEGIN; {}", declare("d"))).await;
    });
}

#[test]
fn a_cursor_reads_only_a_little_ahead_of_its_client() {
    let mut settings = Settings::default();
    settings.shard.page_rows = 3;
    settings.sql.max_held_bytes = 2_000;
    tell(settings, async |db, other| {
        fill(db).await;
        run(db, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t").await;
        let mut rows = Vec::new();
        for _ in 0..10 {
            rows.extend(run(db, "FETCH 10 FROM c").await);
            run(db, "UPDATE t SET n = n + 1 WHERE id > 1").await;
            run(other, "UPDATE t SET n = n + 1 WHERE id = 1").await;
        }
        rows.sort();
        assert_eq!(rows, Vec::from_iter((1..=100).map(|id| vec![id, 0])));
    });
}

#[test]
fn a_prepared_statement_follows_its_table_until_its_result_would_change() {
    tell(Settings::default(), async |db, other| {
        let query = "SELECT n FROM t WHERE id = $1";
        fill(db).await;
        assert_eq!(run_prepared(db, query, 1).await.unwrap().integers(), [[0]]);

        run(
            other,
            "DROP TABLE t; CREATE TABLE t (n bigint, id numeric PRIMARY KEY)",
        )
        .await;
        run(other, "INSERT INTO t VALUES (7, 1)").await;
        assert_eq!(run_prepared(db, query, 1).await.unwrap().integers(), [[7]]);

        run(
            other,
            "DROP TABLE t; CREATE TABLE t (id bigint PRIMARY KEY, n text)",
        )
        .await;
        assert_eq!(state(run_prepared(db, query, 1).await), "0A000");
    });
}

#[test]
fn a_transaction_keeps_the_schema_of_its_snapshot() {
    tell(Settings::default(), async |db, other| {
        fill(db).await;
        run(db, "BEGIN; SELECT 1").await;
        run(
            other,
            "DROP TABLE t; CREATE TABLE t (id bigint PRIMARY KEY)",
        )
        .await;
        assert_eq!(run(db, "SELECT count(n) FROM t").await, [[100]]);
        assert_eq!(state(db.execute("DROP TABLE t").await), "40001");
        run(db, "ROLLBACK").await;
        assert_eq!(state(db.execute("SELECT count(n) FROM t").await), "42703");
    });
}

#[test]
fn of_two_who_create_a_table_at_once_one_finds_that_it_exists() {
    tell(Settings::default(), async |db, other| {
        let create = "CREATE TABLE t (id bigint PRIMARY KEY)";
        let results = futures_lite::future::zip(db.execute(create), other.execute(create)).await;
        let ((Ok(_), lost) | (lost, Ok(_))) = results else {
            panic!("both failed: {results:?}")
        };
        assert_eq!(state(lost), "42P07");
    });
}

#[test]
fn rows_that_together_overflow_a_frame_can_be_returned_up_to_a_bound() {
    tell(Settings::default(), async |db, _| {
        run(
            db,
            "CREATE TABLE t (a int, b int, c text, PRIMARY KEY (a, b))",
        )
        .await;
        for b in 0..9 {
            run(
                db,
                &format!("INSERT INTO t VALUES (1, {b}, repeat('x', 8000000))"),
            )
            .await;
        }
        let copy = "INSERT INTO t SELECT a, b + 9, c FROM t";
        let returned = db.execute("BEGIN; DELETE FROM t RETURNING c").await;
        let texts = returned.unwrap().rows.into_iter().flatten().flatten();
        assert_eq!(Vec::from_iter(texts.map(|it| it.len())), [8_000_000; 9]);
        run(db, &format!("ROLLBACK; {copy}")).await;
        let too_many = db.execute("DELETE FROM t RETURNING c").await;
        assert_eq!(state(too_many), "54000");
        run(db, "BEGIN; DELETE FROM t").await;
        assert_eq!(run(db, "SELECT count(*) FROM t").await, [[0]]);
    });
}

#[test]
fn large_transactions_that_together_overflow_a_nodes_memory_all_commit() {
    let mut settings = Settings::default();
    settings.shard.max_locked_bytes = 1 << 20;
    tell(settings, async |db, other| {
        // A first column in common puts all the rows in one shard.
        let insert = |b, bytes| format!("INSERT INTO t VALUES (1, {b}, repeat('x', {bytes}))");
        run(
            db,
            "CREATE TABLE t (a int, b int, c text, PRIMARY KEY (a, b))",
        )
        .await;
        run(db, &format!("BEGIN; {}", insert(1, 1_040_000))).await;
        run(other, &insert(2, 500_000)).await;
        run(other, &insert(3, 50_000)).await;
        run(db, "COMMIT").await;
        let total = run(db, "SELECT sum(length(c)) FROM t").await;
        assert_eq!(total, [[1_590_000]]);
    });
}

/// With several names, some table's definition is on another shard than its table tombstone.
#[test]
fn a_drop_that_is_overtaken_between_its_two_writes_is_told_to_retry() {
    for name in ["a", "b", "c", "d"] {
        let sim = Sim::new(0);
        sim.run(async {
            let cluster = Cluster::start(&sim, &Layout::default()).await;
            let mut slow = cluster.connect(0).await.unwrap();
            let mut quick = cluster.connect(1).await.unwrap();
            let create = format!("CREATE TABLE {name} (id bigint PRIMARY KEY)");
            run(&mut slow, &create).await;
            run(&mut slow, "BEGIN; SELECT ledgerline.snapshot_timestamp()").await;

            // Its coordinator falls silent at the second write, and so loses the first one's lock.
            let (network, mut writes) = (sim.network(), 0);
            network.intercept(move |frame| {
                let is_write = |label| matches!(label, Label::Request(Method::Write, _));
                let is_slow = frame.from == "coordinator-1";
                writes += usize::from(is_slow && rpc::labels(frame.bytes).any(is_write));
                match is_slow && writes >= 2 {
                    true => Fate::Hold,
                    false => Fate::Deliver,
                }
            });
            let drop = format!("DROP TABLE {name}");
            let overtake = async {
                sim.wait_until(|| network.frames_held() > 0).await;
                run(&mut quick, &drop).await;
                network.release();
            };
            let (outcome, ()) = zip(slow.execute(&drop), overtake).await;
            assert_eq!(state(outcome), "40001");
        });
    }
}
