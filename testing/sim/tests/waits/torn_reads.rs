//! A statement at READ COMMITTED that judges a commit's version of one row sees that commit's other
//! rows too. Accounts 1 and 2 always hold 200.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::zip;
use node::Settings;

use crate::pair::{run, tell, tell_with};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, total int, name text UNIQUE); \
                      CREATE TABLE other (id int PRIMARY KEY, n int); \
                      INSERT INTO t VALUES (1, 100, 0, 'a'), (2, 100, 0, 'b'); \
                      INSERT INTO other VALUES (1, 0)";
const HOLD: &str = "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE";
const TRANSFER: &str = "UPDATE t SET n = n - 10 WHERE id = 1; UPDATE t SET n = n + 10 WHERE id = 2";

/// Each waits for account 1, and gives the sum of both.
const AUDITS: [&str; 16] = [
    "SELECT sum(n) FROM (SELECT n FROM t ORDER BY id FOR SHARE) t",
    "SELECT a.n + b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR KEY SHARE",
    "SELECT a.n + b.n FROM t a, t b WHERE a.id = 2 AND b.id = 1 FOR KEY SHARE",
    "SELECT a.n + b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a",
    "SELECT a.n + b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2 \
     FOR SHARE OF a FOR KEY SHARE OF b",
    "SELECT sum((SELECT n FROM t WHERE id = g FOR KEY SHARE)) FROM generate_series(1, 2) g",
    "SELECT n + (SELECT sum(n) FROM t WHERE id > 1) FROM t WHERE id = 1 FOR UPDATE",
    "WITH a AS (SELECT n FROM t WHERE id = 1 FOR SHARE) SELECT a.n + t.n FROM a, t WHERE name = 'b'",
    "UPDATE t SET total = t.n + b.n FROM t b WHERE t.id = 1 AND b.id = 2 RETURNING t.total",
    "UPDATE t SET total = n + (SELECT n FROM t WHERE id = 2) WHERE id = 1 RETURNING total",
    "UPDATE t SET total = 1 WHERE id = 1 RETURNING n + (SELECT n FROM t WHERE id = 2)",
    "DELETE FROM t USING t b WHERE t.id = 1 AND b.id = 2 RETURNING t.n + b.n",
    "WITH a AS (UPDATE t SET total = 1 WHERE id = 1 RETURNING n) \
     INSERT INTO other SELECT 2, a.n + t.n FROM a, t WHERE id = 2 RETURNING n",
    "INSERT INTO t SELECT 1, n FROM t WHERE id = 2 \
     ON CONFLICT (id) DO UPDATE SET total = t.n + excluded.n RETURNING total",
    "MERGE INTO t USING t b ON t.id = 1 AND b.id = 2 WHEN MATCHED THEN UPDATE SET total = t.n + b.n; \
     SELECT total FROM t WHERE id = 1",
    "CREATE TABLE audit AS \
     SELECT a.n + b.n AS total FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a; TABLE audit",
];

#[test]
fn no_statement_shows_or_stores_half_of_a_transfer() {
    for spill_bytes in [1, Settings::default().shard.spill_bytes] {
        for audit in AUDITS {
            let mut settings = Settings::default();
            settings.shard.spill_bytes = spill_bytes;
            tell_with(settings, SCHEMA, async |pair| {
                pair.first(HOLD).await;
                pair.second("BEGIN; SELECT 1").await;
                let transfer = format!("{TRANSFER}; COMMIT");
                assert_eq!(pair.waiting(audit, &transfer).await, "200", "{audit}");
            });
        }
    }
}

#[test]
fn nor_does_a_change_that_a_shard_works_out() {
    tell(SCHEMA, async |pair| {
        pair.first(HOLD).await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "UPDATE t SET total = n + (SELECT n FROM other WHERE id = 1) WHERE id = 1";
        let transfer = "UPDATE t SET n = 90 WHERE id = 1; UPDATE other SET n = 10; COMMIT";
        assert_eq!(pair.waiting(audit, transfer).await, "UPDATE 1");
        assert_eq!(pair.second("SELECT total FROM t WHERE id = 1").await, "100");
    });
}

/// Only a plain addition is made beside others, and so shows nothing of its row.
#[test]
fn nor_a_change_to_a_reservable_column() {
    let (update, second) = ("UPDATE t SET n =", "(SELECT n FROM other)");
    let stored = "SELECT n FROM t WHERE id = 1";
    for audit in [
        format!("{update} n - 1 WHERE id = 1 RETURNING n + 1 + {second}"),
        format!(
            "WITH u AS ({update} n - 1 WHERE id = 1 RETURNING n) SELECT n + 1 + {second} FROM u"
        ),
        format!("{update} greatest(n, 0) + {second} WHERE id = 1; {stored}"),
        format!("{update} n + {second} WHERE id = 1 AND n <= 100; {stored}"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("ALTER TABLE t ALTER n SET (reservable = true)")
                .await;
            pair.first("BEGIN; UPDATE t SET n = 90 WHERE id = 1; UPDATE other SET n = 110")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(&audit, "COMMIT").await, "200", "{audit}");
        });
    }
}

/// An error of its own is still given, once it has seen the whole of the transfer.
#[test]
fn nor_does_any_fail_for_half_of_one() {
    let join = "FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a";
    let update = "UPDATE t SET total = n + (SELECT n FROM other)";
    for (audit, answer) in [
        (format!("SELECT 10 / (a.n + b.n - 190) {join}"), "1"),
        (format!("SELECT 10 / (a.n + b.n - 200) {join}"), "22012"),
        (
            format!("CREATE TABLE audit AS SELECT 10 / (a.n + b.n - 190) {join}"),
            "SELECT 1",
        ),
        (format!("{update} + 100 WHERE id = 1"), "UPDATE 1"),
        (format!("{update} + 90 WHERE id = 1"), "23514"),
        (
            format!("WITH u AS ({update} + 100 WHERE id = 1) SELECT 7"),
            "7",
        ),
        (
            "UPDATE t SET total = t.n + b.n FROM t b WHERE t.id = 1 AND b.id = 2".into(),
            "UPDATE 1",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("ALTER TABLE t ADD CHECK (total <> 190)").await;
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let transfer = format!("{TRANSFER}; UPDATE other SET n = 10; COMMIT");
            assert_eq!(pair.waiting(&audit, &transfer).await, answer, "{audit}");
        });
    }
}

/// Half of the transfer would choose row 1, and all of it or none row 2.
#[test]
fn nor_choose_its_rows_by_half_of_one() {
    let chosen = "id IN (SELECT (a.n + b.n - 180) / 10 FROM t a, t b \
                  WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a)";
    for sql in [
        format!("DELETE FROM other WHERE {chosen} RETURNING id"),
        format!("SELECT id FROM other WHERE {chosen} FOR UPDATE"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("INSERT INTO other VALUES (2, 0)").await;
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let transfer = format!("{TRANSFER}; COMMIT");
            assert_eq!(pair.waiting(&sql, &transfer).await, "2", "{sql}");
        });
    }
}

#[test]
fn one_that_finds_an_account_closed_sees_where_its_money_went() {
    let upsert = "INSERT INTO t SELECT 1, n, 0, 'a' FROM other ON CONFLICT";
    for audit in [
        "WITH closed AS (DELETE FROM t WHERE id = 1 RETURNING n) \
         SELECT coalesce(sum(n), 0) + (SELECT n FROM other) FROM closed"
            .to_owned(),
        format!("{upsert} (id) DO UPDATE SET n = t.n + excluded.n RETURNING n"),
        format!("{upsert} (name) DO UPDATE SET n = t.n + excluded.n RETURNING n"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; DELETE FROM t WHERE id = 1; UPDATE other SET n = 100")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(&audit, "COMMIT").await, "100", "{audit}");
        });
    }
}

#[test]
fn an_insert_that_may_do_nothing_sees_all_of_the_commit_that_decided_that() {
    let closing = "DELETE FROM t WHERE id = 1; UPDATE other SET n = 100";
    let opening = "INSERT INTO t VALUES (3, 10, 0, 'c'); UPDATE other SET n = -10";
    for arbiter in ["(id)", "(name)", ""] {
        let rest = format!("ON CONFLICT {arbiter} DO NOTHING RETURNING n");
        let reopen = format!("INSERT INTO t SELECT 1, n, 0, 'a' FROM other {rest}");
        let open = format!("WITH new AS (INSERT INTO t VALUES (3, 7, 0, 'c') {rest}) TABLE new");
        let find = format!("{open} UNION ALL SELECT n FROM t WHERE name = 'c'");
        let audit = format!("{open} UNION ALL SELECT n FROM other");
        for (change, sql, answer) in [
            (closing, reopen, "100"),
            (opening, find, "10"),
            (opening, audit, "-10"),
        ] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("BEGIN; {change}")).await;
                pair.second("BEGIN; SELECT 1").await;
                assert_eq!(pair.waiting(&sql, "COMMIT").await, answer, "{sql}");
            });
        }
    }
}

/// It locks no such row, and so could lose that race every time.
#[test]
fn but_it_does_not_begin_again_for_a_change_to_the_row_in_its_way() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE t SET n = 90 WHERE id = 1").await;
        pair.second("BEGIN; SELECT 1").await;
        let find = "WITH new AS (INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING RETURNING n) \
                    TABLE new UNION ALL SELECT n FROM t WHERE id = 1";
        assert_eq!(pair.waiting(find, "COMMIT").await, "100");
    });
}

#[test]
fn a_cursor_gets_no_error_from_half_of_a_transfer() {
    let debit = "UPDATE t SET n = 90 WHERE id = 1";
    for (change, answer) in [(TRANSFER, "1"), (debit, "22012")] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            let declare = "BEGIN; DECLARE c CURSOR FOR SELECT 10 / (a.n + b.n - 190) \
                           FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a";
            pair.waiting(declare, &format!("{change}; COMMIT")).await;
            assert_eq!(pair.second("FETCH c").await, answer);
        });
    }
}

#[test]
fn one_that_begins_again_has_the_currval_that_it_began_with() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE SEQUENCE s").await;
        pair.first(HOLD).await;
        pair.second("BEGIN; SELECT nextval('s')").await;
        let audit = "SELECT currval('s'), nextval('s') > 0, a.n + b.n FROM t a, t b \
                     WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a";
        let transfer = format!("{TRANSFER}; COMMIT");
        assert_eq!(pair.waiting(audit, &transfer).await, "1 t 200");
    });
}

#[test]
fn and_gives_back_the_locks_that_it_took_for_its_session() {
    for function in ["pg_advisory_lock", "pg_try_advisory_lock"] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT pg_advisory_lock(2)").await;
            let audit = format!(
                "SELECT a.n + b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2 \
                 AND {function}(b.id)::text || {function}(b.n)::text IS NOT NULL FOR UPDATE OF a"
            );
            let transfer = format!("{TRANSFER}; COMMIT");
            assert_eq!(pair.waiting(&audit, &transfer).await, "200");
            let unlock =
                "SELECT pg_advisory_unlock(key) FROM unnest('{2,2,2,100,110,110}'::int[]) key";
            assert_eq!(pair.second(unlock).await, "t t f f t f");
            assert_eq!(pair.first("SELECT pg_try_advisory_lock(100)").await, "t");
        });
    }
}

#[test]
fn a_locking_query_leaves_out_no_account_that_the_transfer_opened_or_made_match() {
    let opening = "UPDATE t SET n = 90 WHERE id = 1; INSERT INTO t VALUES (3, 10, 0); COMMIT";
    let filling = "UPDATE t SET n = n + 20 * id - 30; COMMIT";
    for (chosen, transfer) in [
        ("true FOR SHARE", opening),
        ("true FOR KEY SHARE", opening),
        ("id IN (1, 2, 3) FOR UPDATE", opening),
        ("id = 1 OR n > 100 FOR SHARE", filling),
        ("name < 'c' AND (id = 1 OR n > 100) FOR SHARE", filling),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let audit = format!("SELECT sum(n) FROM (SELECT n FROM t WHERE {chosen}) t");
            assert_eq!(pair.waiting(&audit, transfer).await, "200", "{audit}");
        });
    }
}

#[test]
fn nor_one_that_was_opened_in_place_of_one_that_it_finds_closed() {
    for chosen in [
        "true FOR SHARE",
        "true FOR KEY SHARE",
        "id IN (1, 2, 3) FOR UPDATE",
        "name IN ('a', 'b', 'c') FOR UPDATE",
    ] {
        for opened in ["3, 100, 0, 'c'", "1, 100, 0, 'a'"] {
            tell(SCHEMA, async |pair| {
                pair.first(HOLD).await;
                pair.second("BEGIN; SELECT 1").await;
                let audit = format!("SELECT sum(n) FROM (SELECT n FROM t WHERE {chosen}) t");
                let transfer =
                    format!("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES ({opened}); COMMIT");
                assert_eq!(pair.waiting(&audit, &transfer).await, "200", "{audit}");
            });
        }
    }
}

/// Some ORMs put a LIMIT on every query for one row.
#[test]
fn nor_does_one_whose_limit_is_not_reached() {
    let sum = |chosen| format!("SELECT sum(n) FROM (SELECT n FROM t WHERE {chosen}) t");
    let reopen = |row| format!("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES ({row})");
    let (elsewhere, in_place) = (reopen("3, 100, 0, 'c'"), reopen("1, 100, 0, 'a'"));
    let opening = "UPDATE t SET n = 90 WHERE id = 1; INSERT INTO t VALUES (3, 10, 0)".to_owned();
    let exists = "SELECT EXISTS (SELECT FROM t WHERE id = 1 FOR UPDATE)".to_owned();
    for (audit, change, answer) in [
        (sum("true LIMIT 9 FOR SHARE"), &elsewhere, "200"),
        (sum("true LIMIT 9 FOR KEY SHARE"), &elsewhere, "200"),
        (sum("true ORDER BY n LIMIT 9 FOR SHARE"), &opening, "200"),
        (sum("true ORDER BY id LIMIT 2 FOR SHARE"), &elsewhere, "200"),
        (sum("id IN (1, 2, 3) LIMIT 9 FOR UPDATE"), &opening, "200"),
        (sum("name < 'd' LIMIT 21 FOR UPDATE"), &elsewhere, "200"),
        (sum("id = 1 LIMIT 1 FOR UPDATE"), &in_place, "100"),
        (sum("name = 'a' LIMIT 1 FOR UPDATE"), &in_place, "100"),
        (exists, &in_place, "t"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let change = format!("{change}; COMMIT");
            assert_eq!(pair.waiting(&audit, &change).await, answer, "{audit}");
        });
    }
}

#[test]
fn a_worker_draws_no_number_for_a_job_that_it_loses() {
    let job = "SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE";
    for claim in [
        format!("SELECT id, nextval('s') FROM ({job}) t"),
        format!("DELETE FROM t WHERE id IN ({job}) RETURNING id, nextval('s')"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s").await;
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let done = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, 100); COMMIT";
            assert_eq!(pair.waiting(&claim, done).await, "2 1", "{claim}");
        });
    }
}

#[test]
fn nor_does_a_query_for_rows_that_are_stale() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE SEQUENCE s").await;
        pair.first(HOLD).await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "SELECT n, nextval('s') FROM (SELECT n FROM t ORDER BY id FOR UPDATE) t";
        let transfer = format!("{TRANSFER}; COMMIT");
        assert_eq!(pair.waiting(audit, &transfer).await, "90 1 110 2");
    });
}

#[test]
fn a_row_that_goes_from_one_of_its_searches_to_another_is_in_one() {
    tell(SCHEMA, async |pair| {
        pair.first(HOLD).await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "SELECT sum((SELECT sum(n) FROM (SELECT n FROM t WHERE total = g FOR SHARE) t)) \
                     FROM generate_series(0, 1) g";
        let change = "UPDATE t SET total = 1 WHERE id = 1; COMMIT";
        assert_eq!(pair.waiting(audit, change).await, "200");
    });
}

#[test]
fn a_subquery_that_only_chooses_the_rows_chooses_again() {
    let chosen = "id = (SELECT id FROM t ORDER BY n DESC, id LIMIT 1)";
    for sql in [
        format!("UPDATE t SET total = n WHERE {chosen} RETURNING total"),
        format!("SELECT n FROM t WHERE {chosen} FOR UPDATE"),
        format!(
            "DELETE FROM t WHERE {} RETURNING n",
            chosen.replace('=', "IN")
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let transfer = format!("{TRANSFER}; COMMIT");
            assert_eq!(pair.waiting(&sql, &transfer).await, "110", "{sql}");
        });
    }
}

/// Writers take turns at the accounts, so they have changed again whenever the audit gets one.
#[test]
fn a_hot_row_starves_none_of_them() {
    for audit in AUDITS {
        tell(SCHEMA, async |pair| {
            let (cluster, is_over) = (pair.cluster, Cell::new(false));
            let transfer = format!("{HOLD}; {TRANSFER}; SELECT pg_sleep(0.02); COMMIT");
            let writer = async || {
                let mut client = cluster.connect(0).await.unwrap();
                let level = "SET default_transaction_isolation = 'read committed'";
                client.execute(level).await.unwrap();
                while !is_over.get() {
                    client.execute(&transfer).await.unwrap();
                }
            };
            let auditor = async {
                pair.second("BEGIN; SELECT pg_sleep(0.2)").await;
                assert_eq!(pair.second(audit).await, "200", "{audit}");
                is_over.set(true);
                pair.second("ROLLBACK").await;
            };
            zip(auditor, zip(writer(), writer())).await;
        });
    }
}

/// It is so slow that some of [`outrun`]'s commits always come between its snapshot and its locks.
fn slow_sum(chosen: &str) -> String {
    format!(
        "SELECT sum(n) FROM (SELECT n FROM t \
         WHERE {chosen} AND (SELECT pg_sleep(0.2)) IS NOT NULL ORDER BY id FOR SHARE) t"
    )
}

/// The answer to `audit`, beside a client that makes up to `rounds` commits on end.
/// Each does what `change` gives for its number, from 1 up.
fn outrun(audit: &str, rounds: i64, change: impl Fn(i64) -> String) -> String {
    let mut answer = String::new();
    tell(SCHEMA, async |pair| {
        let (cluster, is_over) = (pair.cluster, Cell::new(false));
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED";
        let writer = async {
            let mut client = cluster.connect(0).await.unwrap();
            for round in (1..=rounds).take_while(|_| !is_over.get()) {
                let sql = format!("{begin}; {}; SELECT pg_sleep(0.08); COMMIT", change(round));
                client.execute(&sql).await.unwrap();
            }
        };
        let auditor = async {
            let mut client = cluster.connect(1).await.unwrap();
            run(&mut client, &format!("{begin}; SELECT 1")).await;
            answer = run(&mut client, audit).await;
            is_over.set(true);
            run(&mut client, "ROLLBACK").await;
        };
        zip(auditor, writer).await;
    });
    answer
}

#[test]
fn a_locking_audit_outlasts_many_races_with_new_rows_and_never_starves() {
    let reopen = |round: i64| {
        let (old, new) = (2 - round, 1 - round);
        format!("DELETE FROM t WHERE id = {old}; INSERT INTO t VALUES ({new}, 100, 0)")
    };
    let sum = slow_sum("total = 0");
    let stored = format!("INSERT INTO other SELECT 2, ({sum}) RETURNING n");
    for audit in [&sum, &stored] {
        assert_eq!(outrun(audit, 100, reopen), "200", "{audit}");
    }
    assert_eq!(outrun(&sum, i64::MAX, reopen), "200");
}

/// It cannot get ahead of a writer that moves on to the next row, but it comes to hold them all.
#[test]
fn it_wins_against_rows_that_keep_coming_to_match() {
    let pass_on = |round: i64| {
        let (from, to) = (10 + (round - 1) % 100, 10 + round % 100);
        let first = "UPDATE t SET n = 0 WHERE id = 1; \
                     INSERT INTO t SELECT g, 100, 1 FROM generate_series(10, 109) g;";
        format!(
            "{} UPDATE t SET total = 0 WHERE id = {to}; UPDATE t SET total = 1 WHERE id = {from}",
            if round == 1 { first } else { "" }
        )
    };
    assert_eq!(outrun(&slow_sum("total = 0"), i64::MAX, pass_on), "200");
}

#[test]
fn and_against_rows_that_keep_taking_the_same_key() {
    let replace = |_| "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 100)".to_owned();
    for (chosen, sum) in [("true", "200"), ("id = 1", "100")] {
        assert_eq!(
            outrun(&slow_sum(chosen), i64::MAX, replace),
            sum,
            "{chosen}"
        );
    }
}

/// Each commit only looks as if it left a gap: the job that it takes was new, and its receipt is not wanted.
#[test]
fn nor_does_it_fail_for_new_rows_that_it_does_not_want() {
    let take = |round: i64| {
        let (job, next, receipt) = (2 - round, 1 - round, 10 + round);
        format!(
            "INSERT INTO t VALUES ({next}, 0, 0); COMMIT; BEGIN; DELETE FROM t WHERE id = {job}; \
             INSERT INTO t VALUES ({receipt}, 0, 1)"
        )
    };
    assert_eq!(outrun(&slow_sum("total = 0"), i64::MAX, take), "100");
}

/// Each takes the advisory lock and then the row, so none may be told of a deadlock.
#[test]
fn one_that_begins_again_takes_its_advisory_lock_before_its_rows() {
    tell(SCHEMA, async |pair| {
        let (cluster, is_over) = (pair.cluster, Cell::new(false));
        let writer = async || {
            let mut client = cluster.connect(0).await.unwrap();
            while !is_over.get() {
                for step in [
                    "BEGIN ISOLATION LEVEL READ COMMITTED",
                    "SELECT pg_advisory_xact_lock(7), pg_sleep(0.02)",
                    TRANSFER,
                    "COMMIT",
                ] {
                    client.execute(step).await.unwrap();
                }
            }
        };
        let auditor = async {
            pair.second("BEGIN; SELECT pg_sleep(0.2)").await;
            let audit = "SELECT n + (SELECT n FROM t WHERE id = 2) FROM t \
                         WHERE id = 1 AND (SELECT pg_advisory_xact_lock(7)) IS NOT NULL FOR UPDATE";
            assert_eq!(pair.second(audit).await, "200");
            is_over.set(true);
            pair.second("ROLLBACK").await;
        };
        zip(auditor, zip(writer(), writer())).await;
    });
}

/// Each in turn could take the hot row again, and then wait for the key that the other has inserted.
#[test]
fn two_that_insert_one_key_do_not_give_way_to_each_other_for_ever() {
    tell(SCHEMA, async |pair| {
        let (cluster, is_over) = (pair.cluster, Cell::new(false));
        let (host, begin) = (cluster.host(), "BEGIN ISOLATION LEVEL READ COMMITTED");
        let writer = async || {
            let mut client = cluster.connect(0).await.unwrap();
            let transfer = format!("{begin}; SELECT 1; {TRANSFER}; SELECT pg_sleep(0.01); COMMIT");
            while !is_over.get() {
                client.execute(&transfer).await.unwrap();
            }
        };
        let request = async |key: usize| {
            let mut client = cluster.connect(key % 2).await.unwrap();
            let sql = format!(
                "WITH new AS (INSERT INTO other VALUES ({key}) ON CONFLICT DO NOTHING RETURNING id) \
                 UPDATE t SET total = n + (SELECT n FROM t WHERE id = 2) \
                 WHERE id = 1 AND EXISTS (TABLE new)"
            );
            for step in [begin, "SELECT pg_sleep(0.1)", &sql, "COMMIT"] {
                client.execute(step).await.unwrap();
            }
        };
        let requests = async {
            for key in 2..22 {
                let start = host.now();
                zip(request(key), zip(request(key), request(key))).await;
                assert!(host.now() < start + Duration::from_secs(3), "{key}");
            }
            is_over.set(true);
        };
        zip(requests, zip(writer(), writer())).await;
        assert_eq!(pair.first("SELECT sum(total) FROM t").await, "200");
    });
}

/// All lock in the order of the keys. But a row that has come to match lies before a statement's spares.
#[test]
fn locks_that_are_taken_again_fail_nobody_with_a_deadlock() {
    tell(SCHEMA, async |pair| {
        let cluster = pair.cluster;
        pair.first("INSERT INTO t SELECT g, 0, g % 2 FROM generate_series(3, 8) g")
            .await;
        let client = async |statements: &dyn Fn(usize) -> String| {
            let mut client = cluster.connect(0).await.unwrap();
            for round in 0..40 {
                let begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1";
                for step in [begin, &statements(round), "COMMIT"] {
                    client.execute(step).await.unwrap();
                }
            }
        };
        let toggle = |stride: usize| {
            move |round: usize| {
                let ids = format!("{}, {}", 1 + round % 4, 5 + round * stride % 4);
                format!(
                    "SELECT FROM t WHERE id IN ({ids}) ORDER BY id FOR UPDATE; \
                     UPDATE t SET total = 1 - total WHERE id IN ({ids})"
                )
            }
        };
        let audit = |_| "SELECT * FROM t WHERE total = 1 ORDER BY id FOR UPDATE".to_owned();
        let (one, two, three) = (toggle(1), toggle(2), toggle(3));
        let writers = zip(client(&one), zip(client(&two), client(&three)));
        zip(writers, zip(client(&audit), client(&audit))).await;
    });
}

#[test]
fn nor_a_change_that_passes_it_over() {
    tell(SCHEMA, async |pair| {
        let (cluster, is_over) = (pair.cluster, Cell::new(false));
        let writer = async {
            let mut client = cluster.connect(0).await.unwrap();
            let transfer = "UPDATE t SET n = n - 1 WHERE id = 1; UPDATE other SET n = n + 1";
            while !is_over.get() {
                client.execute(transfer).await.unwrap();
            }
        };
        let changer = async {
            let sql = "BEGIN; UPDATE t SET total = \
                       (SELECT n FROM other WHERE pg_sleep(0.1) IS NOT NULL) WHERE id = 1 AND n > 100";
            assert_eq!(pair.second(sql).await, "UPDATE 0");
            is_over.set(true);
        };
        zip(changer, writer).await;
    });
}

#[test]
fn one_that_passes_a_row_over_for_a_commit_sees_the_rest_of_that() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE t SET n = 90 WHERE id = 1; UPDATE other SET n = 10")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let sql = "UPDATE t SET total = (SELECT n FROM other) \
                   WHERE id IN (1, 2) AND n >= 100 RETURNING id, total";
        assert_eq!(pair.waiting(sql, "COMMIT").await, "2 10");
    });
}

const JOIN: &str = "BEGIN; DECLARE c CURSOR FOR \
                    SELECT t.n, other.n FROM t, other ORDER BY t.id FOR UPDATE OF t";

#[test]
fn a_cursor_goes_on_past_commits_to_rows_that_it_only_reads() {
    tell(SCHEMA, async |pair| {
        pair.second(JOIN).await;
        pair.first("UPDATE other SET n = 1").await;
        assert_eq!(pair.second("FETCH c").await, "100 0");
        pair.first("UPDATE other SET n = 2").await;
        assert_eq!(pair.second("FETCH c").await, "100 0");
    });
}

#[test]
fn a_change_to_a_column_that_was_not_read_tears_nothing() {
    let cursor = |query| format!("DECLARE c CURSOR FOR {query}; FETCH ALL c");
    for audit in [
        cursor("SELECT a.n + b.total FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a"),
        cursor("SELECT n + (SELECT sum(total) FROM t) FROM t WHERE id = 1 FOR UPDATE"),
        cursor(
            "SELECT a.n FROM t a JOIN t b ON b.total = a.total \
             WHERE a.id = 1 AND b.name = 'b' FOR SHARE OF a",
        ),
        "SELECT a.n + b.total FROM t a, t b \
         WHERE a.id = 1 AND b.id = 2 AND pg_try_advisory_lock(b.id) FOR UPDATE OF a"
            .to_owned(),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let transfer = format!("{TRANSFER}; COMMIT");
            assert_eq!(pair.waiting(&audit, &transfer).await, "90", "{audit}");
        });
    }
}

/// Account 2 ends as it was, so only the rest of the second commit shows that there was one.
#[test]
fn a_cursor_shows_a_change_that_another_commit_has_undone_with_all_of_both() {
    let onward = "UPDATE t SET n = n - 10 WHERE id = 2; UPDATE other SET n = 10";
    for [first, second] in [[TRANSFER, onward], [onward, TRANSFER]] {
        tell(SCHEMA, async |pair| {
            pair.first("SELECT pg_advisory_lock(1)").await;
            let declare = "BEGIN; DECLARE c CURSOR FOR SELECT a.n + b.n + other.n FROM t a, t b, other \
                           WHERE a.id = 1 AND b.id = 2 AND (SELECT pg_advisory_xact_lock(1)) IS NOT NULL \
                           FOR UPDATE OF a";
            let commits = format!(
                "BEGIN; {first}; COMMIT; BEGIN; {second}; COMMIT; SELECT pg_advisory_unlock(1)"
            );
            pair.waiting(declare, &commits).await;
            assert_eq!(pair.second("FETCH c").await, "200");
        });
    }
}

#[test]
fn a_cursor_shows_no_half_of_one_in_its_later_rows() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE t SET n = 90 WHERE id = 2; UPDATE other SET n = 10")
            .await;
        pair.waiting(JOIN, "COMMIT").await;
        assert_eq!(pair.second("FETCH c").await, "100 10");
        assert_eq!(pair.second("FETCH c").await, "90 10");
    });
}

#[test]
fn a_cursor_for_key_share_judges_what_a_holder_of_for_update_has_left() {
    for (change, answer) in [
        ("n = 90 WHERE id = 1", "90 100"),
        ("n = 90, name = 'x' WHERE id = 1", "90 100"),
        ("n = n + 20 * id - 30", "90 110"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("{HOLD}; UPDATE t SET {change}")).await;
            let declare = "BEGIN; DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id FOR KEY SHARE";
            pair.waiting(declare, "COMMIT").await;
            assert_eq!(pair.second("FETCH ALL c").await, answer);
        });
    }
}
