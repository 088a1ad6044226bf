//! What queries cost, what they hold, and what those that lock see of each other.

use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use node::Settings;
use sim::{Client, Cluster, Layout};
use simhost::Sim;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, balance int);
    CREATE TABLE entries (id int PRIMARY KEY, account int NOT NULL, at int NOT NULL, amount int);
    CREATE INDEX ON entries (account, at);
    CREATE TABLE jobs (id int PRIMARY KEY, state text, runs int);
    CREATE INDEX ON jobs (id) WHERE state = 'new';
    INSERT INTO accounts SELECT n, 'a' || n, 100 FROM generate_series(1, 50) n;
    INSERT INTO entries SELECT n, n % 50 + 1, n, n % 7 FROM generate_series(1, 3000) n;
    INSERT INTO jobs SELECT n, 'new', 0 FROM generate_series(1, 60) n";

const SHARDS: usize = 8;

fn tell(settings: Settings, story: impl AsyncFnOnce(&Sim, &Cluster, Client)) {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            shards: SHARDS as _,
            coordinators: 2,
            settings,
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(SCHEMA).await.unwrap();
        story(&sim, &cluster, client).await;
    });
}

/// Its SQLSTATE, or else its values.
async fn run(client: &mut Client, sql: &str) -> String {
    match client.execute(sql).await {
        Err(failure) => failure.state().unwrap().to_owned(),
        Ok(reply) => Vec::from_iter(reply.rows.into_iter().flatten().flatten()).join(" "),
    }
}

/// How many requests it sends to the shards, and in how many round trips.
async fn cost(client: &mut Client, sql: &str) -> (usize, usize) {
    let account = run(client, &format!("EXPLAIN ANALYZE {sql}")).await;
    let figure = |label| {
        let (_, after) = account.split_once(label).expect(&account);
        after.split(' ').next().unwrap().parse().unwrap()
    };
    (figure("Requests: "), figure("Round Trips: "))
}

#[test]
fn what_a_key_leads_to_takes_one_request() {
    tell(Settings::default(), async |_, _, mut db| {
        for sql in [
            "SELECT * FROM accounts WHERE id = 7",
            "SELECT * FROM accounts WHERE id = 7 FOR UPDATE",
            "SELECT id FROM accounts WHERE email = 'a7'",
            "SELECT id, at FROM entries WHERE account = 7 ORDER BY at DESC LIMIT 20",
            "SELECT id FROM entries WHERE account = 7 AND (at, id) < (900, 0) ORDER BY at DESC LIMIT 5",
            "SELECT max(at) FROM entries WHERE account = 7",
            "SELECT count(*) FROM entries WHERE account = 7",
            "UPDATE accounts SET balance = balance + 1 WHERE id = 7 RETURNING balance",
        ] {
            assert_eq!(cost(&mut db, sql).await, (1, 1), "{sql}");
        }
        assert_eq!(
            cost(&mut db, "SELECT sum(amount) FROM entries").await,
            (SHARDS, 1)
        );
    });
}

#[test]
fn a_plan_can_be_had_as_json() {
    tell(Settings::default(), async |_, _, mut db| {
        let sql = "EXPLAIN (ANALYZE, FORMAT JSON) SELECT * FROM accounts WHERE email = 'a7'";
        let plan = run(&mut db, sql).await;
        let index = format!(
            "SELECT '{plan}'::json #>> '{{0, Plan, Plans, 0, Index Name}}'",
            plan = plan.replace('\'', "''")
        );
        assert_eq!(run(&mut db, &index).await, "accounts_email_key");
    });
}

#[test]
fn lookups_go_together() {
    tell(Settings::default(), async |_, _, mut db| {
        for sql in [
            "SELECT * FROM entries WHERE account = 7 ORDER BY at DESC LIMIT 20",
            "SELECT * FROM jobs j LEFT JOIN accounts a ON a.id = j.id ORDER BY j.id LIMIT 40",
            "SELECT (SELECT email FROM accounts WHERE id = j.id) FROM jobs j ORDER BY id LIMIT 40",
        ] {
            let (requests, round_trips) = cost(&mut db, sql).await;
            assert!(
                requests <= 2 * SHARDS && round_trips == 2,
                "{sql}: {requests}, {round_trips}"
            );
        }
    });
}

#[test]
fn many_outer_rows_do_not_cost_a_request_each() {
    tell(Settings::default(), async |_, _, mut db| {
        for sql in [
            "SELECT count(*) FROM generate_series(1, 50000) n LEFT JOIN entries ON account = n",
            "SELECT (SELECT count(*) FROM entries WHERE amount = n) FROM generate_series(1, 50000) n",
        ] {
            let (requests, _) = cost(&mut db, sql).await;
            assert!(requests < 10_000, "{sql}: {requests}");
        }
    });
}

#[test]
fn workers_that_skip_what_is_locked_do_each_job_once_and_side_by_side() {
    let work = Duration::from_millis(200);
    tell(Settings::default(), async |sim, cluster, mut db| {
        let take =
            "SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        let worker = async |number: usize| {
            let mut db = cluster.connect(number % 2).await.unwrap();
            loop {
                let id = run(
                    &mut db,
                    &format!("BEGIN ISOLATION LEVEL READ COMMITTED; {take}"),
                )
                .await;
                if id.is_empty() {
                    return;
                }
                sim.sleep(work).await;
                let done =
                    format!("UPDATE jobs SET state = 'done', runs = runs + 1 WHERE id = {id}");
                assert_eq!(run(&mut db, &format!("{done}; COMMIT")).await, "");
            }
        };
        let start = sim.host().now();
        join_all((0..6).map(worker)).await;
        assert!(sim.host().now() - start < work * 30, "they took turns");
        assert_eq!(
            run(&mut db, "SELECT min(runs), max(runs) FROM jobs").await,
            "1 1"
        );
    });
}

#[test]
fn a_limit_locks_no_row_too_many_and_a_cursor_only_those_that_it_has_fetched() {
    tell(Settings::default(), async |_, cluster, mut db| {
        let mut other = cluster.connect(1).await.unwrap();
        let first_free = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        run(
            &mut db,
            "BEGIN; SELECT * FROM jobs ORDER BY id LIMIT 2 OFFSET 1 FOR UPDATE",
        )
        .await;
        assert_eq!(run(&mut other, first_free).await, "4");
        run(
            &mut db,
            "DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE",
        )
        .await;
        run(&mut db, "FETCH 4 FROM c; FETCH 1 FROM c").await;
        assert_eq!(run(&mut other, first_free).await, "6");
    });
}

#[test]
fn a_row_that_was_waited_for_must_still_meet_its_conditions_and_its_partners() {
    tell(Settings::default(), async |sim, cluster, mut db| {
        let mut other = cluster.connect(1).await.unwrap();
        let change = "BEGIN; UPDATE accounts SET balance = id - 1 WHERE id IN (1, 2, 3)";
        run(
            &mut other,
            &format!("{change}; DELETE FROM accounts WHERE id = 2"),
        )
        .await;
        let locking = "BEGIN ISOLATION LEVEL READ COMMITTED;
            SELECT a.id, a.balance FROM accounts a JOIN jobs j ON j.id = a.id AND a.balance > j.runs
            ORDER BY a.id LIMIT 2 FOR UPDATE OF a";
        let committing = async {
            sim.sleep(Duration::from_millis(500)).await;
            run(&mut other, "COMMIT").await
        };
        assert_eq!(zip(run(&mut db, locking), committing).await.0, "3 2 4 100");
    });
}

#[test]
fn those_who_lock_in_one_order_never_deadlock_whichever_shards_their_rows_are_on() {
    tell(Settings::default(), async |_, cluster, _| {
        let locker = async |number: usize| {
            let mut db = cluster.connect(number % 2).await.unwrap();
            for round in 0..20 {
                let ids =
                    [number + 1, (number + round) % 7 + 1, round % 5 + 1].map(|it| it.to_string());
                run(&mut db, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1").await;
                let lock = format!(
                    "SELECT FROM accounts WHERE id IN ({}) ORDER BY id FOR UPDATE",
                    ids.join(", ")
                );
                assert_eq!(run(&mut db, &lock).await, "");
                run(&mut db, "COMMIT").await;
            }
        };
        join_all((0..6).map(locker)).await;
    });
}

#[test]
fn whatever_holds_rows_counts_them_and_whatever_streams_or_spills_need_not() {
    let mut settings = Settings::default();
    settings.sql.max_held_bytes = 1 << 20;
    tell(settings, async |_, _, mut db| {
        let with =
            "WITH RECURSIVE many AS NOT MATERIALIZED (SELECT generate_series(1, 100000) AS n)";
        for sql in [
            " SELECT max(t) FROM (SELECT repeat('x', 1000000 + n) AS t FROM many) t",
            " SELECT max(c) FROM (SELECT count(*) OVER () AS c FROM many) t",
            " SELECT count(*) FROM many a JOIN many b ON a.n * 0 = b.n * 0",
            " SELECT array_length(array_agg(n), 1) FROM many GROUP BY n * 0",
            " SELECT 0 NOT IN (TABLE many)",
            " SELECT 0 > ANY (TABLE many)",
            " SELECT array_length(array_agg(n), 1) FROM many",
            ", kept AS MATERIALIZED (TABLE many) SELECT count(*) FROM kept",
            ", up(n) AS (SELECT 1 UNION SELECT n + 1 FROM up) SELECT count(*) FROM up",
        ] {
            assert_eq!(
                run(&mut db, &format!("{with}{sql}")).await,
                "53200",
                "{sql}"
            );
        }
        for sql in [
            " SELECT count(*) FROM many LEFT JOIN accounts ON id = n % 100",
            " SELECT n FROM many ORDER BY -n LIMIT 1",
            " SELECT count(*) FROM many a FULL JOIN many b USING (n)",
            " SELECT count(*) FROM (SELECT DISTINCT n FROM many) t",
            " SELECT count(*) FROM (SELECT n FROM many GROUP BY n) t",
            " SELECT count(*) FROM (TABLE many INTERSECT ALL TABLE many) t",
            " SELECT max(c) FROM (SELECT count(*) OVER (ORDER BY n) AS c FROM many) t",
            " SELECT max(c) FROM (SELECT max(n) OVER (ORDER BY n ROWS 99 PRECEDING) AS c FROM many) t",
            ", up(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up WHERE n < 100000) SELECT max(n) FROM up",
        ] {
            assert_eq!(
                run(&mut db, &format!("{with}{sql}")).await,
                "100000",
                "{sql}"
            );
        }
    });
}

#[test]
fn a_simple_function_costs_what_its_body_would() {
    tell(Settings::default(), async |_, _, mut db| {
        let functions = "
            CREATE FUNCTION tenant() RETURNS int LANGUAGE sql STABLE AS $$SELECT current_setting('app.tenant')::int$$;
            CREATE FUNCTION is_large(amount int) RETURNS bool LANGUAGE sql AS 'SELECT amount > 5';
            CREATE FUNCTION either(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)';
            CREATE FUNCTION entries_after(int) RETURNS SETOF entries LANGUAGE sql STABLE AS 'SELECT * FROM entries WHERE at > $1';
            SET app.tenant = 7";
        db.execute(functions).await.unwrap();
        for (call, body) in [
            (
                "SELECT count(*) FROM entries WHERE account = tenant()",
                "SELECT count(*) FROM entries WHERE account = 7",
            ),
            (
                "SELECT count(*) FROM entries WHERE is_large(amount)",
                "SELECT count(*) FROM entries WHERE amount > 5",
            ),
            (
                "SELECT either((SELECT email FROM accounts WHERE id = jobs.id), 'none') FROM jobs",
                "SELECT coalesce((SELECT email FROM accounts WHERE id = jobs.id), 'none') FROM jobs",
            ),
            (
                "SELECT amount FROM entries_after(5) WHERE id = 9",
                "SELECT amount FROM entries WHERE at > 5 AND id = 9",
            ),
        ] {
            assert_eq!(
                cost(&mut db, call).await,
                cost(&mut db, body).await,
                "{call}"
            );
        }
    });
}

#[test]
fn a_function_that_reads_a_row_by_its_key_takes_one_request_for_each_call() {
    tell(Settings::default(), async |_, _, mut db| {
        let function = "CREATE FUNCTION email_of(int) RETURNS text LANGUAGE sql STABLE AS 'SELECT email FROM accounts WHERE id = $1'";
        db.execute(function).await.unwrap();
        let (requests, round_trips) = cost(&mut db, "SELECT email_of(id) FROM jobs").await;
        assert_eq!((requests, round_trips), (SHARDS + 60, 1 + 60));
    });
}

#[test]
fn a_first_page_of_groups_reads_only_its_own_rows() {
    tell(Settings::default(), async |_, _, mut db| {
        db.execute("ANALYZE").await.unwrap();
        let page = "SELECT id, count(*) FROM entries GROUP BY id ORDER BY id LIMIT 5";
        let account = run(&mut db, &format!("EXPLAIN ANALYZE {page}")).await;
        assert!(account.contains("(rows=6 loops=1"), "{account}");
        assert_eq!(cost(&mut db, page).await, (SHARDS, 1));
    });
}

#[test]
fn a_join_on_a_range_searches_sorted_rows() {
    tell(Settings::default(), async |_, _, mut db| {
        let join = "SELECT count(*) FROM jobs JOIN entries ON at >= jobs.id * 50 AND at < jobs.id * 50 + 3";
        let plan = run(&mut db, &format!("EXPLAIN {join}")).await;
        assert!(plan.contains("Range"), "{plan}");
        assert_eq!(run(&mut db, join).await, "178");
    });
}

#[test]
fn the_shards_count_the_rows_of_a_deep_offset() {
    tell(Settings::default(), async |_, _, mut db| {
        let more = "INSERT INTO entries SELECT n, 1, n, 0 FROM generate_series(3001, 20000) n";
        db.execute(more).await.unwrap();
        let page = "SELECT id FROM entries ORDER BY id LIMIT 2 OFFSET 19000";
        assert_eq!(run(&mut db, page).await, "19001 19002");
        let account = run(&mut db, &format!("EXPLAIN ANALYZE {page}")).await;
        assert!(!account.contains("(rows=19002"), "{account}");
        assert!(cost(&mut db, page).await.1 <= 5, "{account}");
    });
}
