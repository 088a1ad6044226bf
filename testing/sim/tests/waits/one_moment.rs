//! At READ COMMITTED, a locking query that shows a row which is newer than its snapshot is right as of
//! one moment, however many commits it has waited through. Owner 7 always has 200.

use std::time::Duration;

use futures_lite::future::zip;
use node::Settings;

use crate::pair::{tell, tell_with};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, owner int); CREATE INDEX ON t (owner); \
                      CREATE TABLE holds (holder int, account int, PRIMARY KEY (holder, account)); \
                      INSERT INTO t VALUES (1, 100, 7), (2, 100, 7); \
                      INSERT INTO holds VALUES (7, 1), (7, 2)";
const OPEN: &str = "INSERT INTO t VALUES (3, 0, 7); INSERT INTO holds VALUES (7, 3)";

fn pay(from: u32, to: u32) -> String {
    format!("UPDATE t SET n = n - 10 WHERE id = {from}; UPDATE t SET n = n + 10 WHERE id = {to}")
}

/// Makes `commits` after the snapshot of `audit`, and before it locks any row.
fn check(audit: &str, commits: &[&str]) {
    tell(SCHEMA, async |pair| {
        pair.first("SELECT pg_advisory_lock(1)").await;
        pair.second("BEGIN; SELECT 1").await;
        let held_up = format!(
            "WITH gate AS MATERIALIZED (SELECT pg_advisory_xact_lock(1)) \
             SELECT CASE WHEN (SELECT count(*) FROM gate) = 1 THEN ({audit}) END"
        );
        let commits = String::from_iter(commits.iter().map(|it| format!("BEGIN; {it}; COMMIT; ")));
        let release = format!("{commits} SELECT pg_advisory_unlock(1)");
        assert_eq!(
            pair.waiting(&held_up, &release).await,
            "200",
            "{audit}: {commits}"
        );
    });
}

fn sum(rows: &str) -> String {
    format!("SELECT sum(n) FROM (SELECT n FROM t {rows}) t")
}

#[test]
fn it_gives_a_new_row_whose_payer_is_back_at_its_old_value() {
    let fund = "UPDATE t SET n = n - 10 WHERE id = 2; INSERT INTO t VALUES (3, 10, 7)";
    for rows in ["FOR UPDATE", "LIMIT 9 FOR SHARE"] {
        check(&sum(rows), &[&pay(1, 2), fund]);
        check(&sum(rows), &[fund, &pay(1, 2)]);
    }
}

#[test]
fn and_one_that_was_opened_by_one_commit_and_paid_by_another() {
    let close = "DELETE FROM t WHERE id = 1; UPDATE t SET n = 100 WHERE id = 3";
    for audit in [
        &sum("WHERE owner = 7 FOR UPDATE"),
        &sum("WHERE owner = 7 LIMIT 9 FOR SHARE"),
        &sum("JOIN holds ON account = id WHERE holder = 7 FOR UPDATE"),
        &sum("JOIN holds ON account = id WHERE holder = 7 FOR UPDATE OF t"),
    ] {
        check(audit, &[OPEN, &pay(1, 3)]);
        check(audit, &[OPEN, close]);
    }
}

#[test]
fn so_does_a_read_beside_the_locked_row() {
    let rest = "(SELECT sum(n) FROM t WHERE owner = 7 AND id <> 1)";
    let audit = format!("SELECT n + {rest} FROM t WHERE id = 1 FOR UPDATE");
    check(&audit, &[OPEN, &pay(1, 3)]);
}

#[test]
fn it_gives_a_row_that_has_gone_from_one_of_its_keys_to_another() {
    for audit in [
        &sum("JOIN (VALUES (1), (2), (3)) v (k) ON k = id FOR UPDATE OF t"),
        &sum(", unnest(ARRAY[1, 2, 3]) k WHERE k = id LIMIT 9 FOR SHARE OF t"),
        "SELECT sum((SELECT n FROM t WHERE id = k FOR SHARE)) FROM generate_series(1, 3) k",
    ] {
        check(audit, &["UPDATE t SET id = 3 WHERE id = 1"]);
    }
}

#[test]
fn it_chooses_its_rows_as_of_the_commits_that_it_shows() {
    let held = "SELECT account FROM holds WHERE holder = 7";
    let fund = format!("{OPEN}; {}", pay(1, 3));
    let reopen = format!(
        "{OPEN}; UPDATE t SET n = 100 WHERE id = 3; \
         DELETE FROM t WHERE id = 1; DELETE FROM holds WHERE account = 1"
    );
    let sell = "UPDATE t SET n = 200 WHERE id = 1; UPDATE holds SET holder = 8 WHERE account = 2";
    for rows in [
        format!("WHERE id IN ({held}) FOR UPDATE"),
        format!("WHERE id IN ({held}) ORDER BY id LIMIT 9 FOR SHARE"),
        format!("WHERE id = ANY (ARRAY({held})) FOR UPDATE"),
        format!("WHERE EXISTS ({held} AND account = id) FOR UPDATE"),
        "WHERE id NOT IN (SELECT account FROM holds WHERE holder = 8) FOR UPDATE".into(),
        "JOIN holds ON account = id WHERE holder = 7 FOR UPDATE OF t".into(),
    ] {
        for commit in [&fund, &reopen, sell] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("BEGIN; {commit}")).await;
                pair.second("BEGIN; SELECT 1").await;
                let answer = pair.waiting(&sum(&rows), "COMMIT").await;
                assert_eq!(answer, "200", "{rows}: {commit}");
            });
        }
    }
}

#[test]
fn a_row_that_has_changed_partners_is_joined_to_its_new_one() {
    let owners = "(VALUES (7), (8)) v (k)";
    for rows in [
        format!("JOIN {owners} ON k = owner + 0 FOR UPDATE OF t"),
        format!("JOIN {owners} ON k = owner FOR UPDATE OF t"),
        "JOIN holds ON account = owner - 6 WHERE id IN (1, 2) FOR UPDATE OF t".into(),
        "JOIN holds ON holder = 7 AND account = owner - 6 FOR UPDATE".into(),
    ] {
        check(&sum(&rows), &["UPDATE t SET owner = 8 WHERE id = 1"]);
    }
}

/// Another held the job that has gone, so it is skipped. The next will do.
#[test]
fn a_worker_that_skips_does_not_begin_again_if_it_gets_its_job() {
    let gate = "(SELECT pg_advisory_xact_lock(1)) IS NOT NULL";
    for (shown, chosen) in [
        ("id", "WHERE id IN (SELECT account FROM holds) AND"),
        ("id + holder - 7", "JOIN holds ON account = id WHERE"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s; SELECT pg_advisory_lock(1)")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            let lock = "LIMIT 1 FOR UPDATE OF t SKIP LOCKED";
            let job = format!("SELECT {shown} FROM t {chosen} {gate} ORDER BY id {lock}");
            let claim = format!("SELECT *, nextval('s') FROM ({job}) t");
            let rivals = format!(
                "BEGIN; {OPEN}; COMMIT; BEGIN; DELETE FROM t WHERE id = 1; COMMIT; \
                 SELECT pg_advisory_unlock(1)"
            );
            assert_eq!(pair.waiting(&claim, &rivals).await, "2 1", "{claim}");
        });
    }
}

#[test]
fn and_so_is_one_whose_old_partner_has_gone() {
    let moves = "UPDATE t SET owner = 8 WHERE id = 1; DELETE FROM holds WHERE account = 1";
    let rows = "JOIN holds ON holder = 7 AND account = owner - 6 WHERE id = 1 FOR UPDATE";
    check(&format!("SELECT 100 + ({})", sum(rows)), &[moves]);
}

#[test]
fn a_row_that_keeps_its_partner_is_joined_to_a_further_one() {
    for join in ["JOIN", "LEFT JOIN"] {
        let rows = format!("{join} (VALUES (7), (8)) v (k) ON k <= owner WHERE id = 1");
        let audit = sum(&format!("{rows} FOR UPDATE OF t"));
        check(&audit, &["UPDATE t SET owner = 8 WHERE id = 1"]);
    }
}

#[test]
fn it_gives_a_row_that_has_gone_from_one_search_by_key_to_another() {
    let of = |keys: &str, owner: &str| sum(&format!("WHERE {keys} AND owner = {owner} FOR SHARE"));
    let named = "id IN (1, 2)";
    for audit in [
        format!(
            "SELECT ({}) + coalesce(({}), 0)",
            of(named, "7"),
            of(named, "8")
        ),
        format!(
            "SELECT ({}) + coalesce(({}), 0)",
            of("id > 0", "7 + 0 * n"),
            of(named, "8")
        ),
        format!(
            "SELECT sum(({})) FROM generate_series(7, 8) k",
            of(named, "k")
        ),
    ] {
        check(&audit, &["UPDATE t SET owner = 8 WHERE id = 1"]);
    }
}

#[test]
fn it_gives_a_new_row_whose_payer_is_shown_by_a_write_beside_it() {
    let others = sum("WHERE id > 1 FOR SHARE");
    for audit in [
        format!(
            "WITH u AS (UPDATE t SET owner = 9 WHERE id = 1 RETURNING n) SELECT (TABLE u) + ({others})"
        ),
        format!(
            "INSERT INTO t SELECT 1, ({others}), 0 \
             ON CONFLICT (id) DO UPDATE SET owner = t.n + excluded.n RETURNING owner"
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; UPDATE t SET n = 90 WHERE id = 1; INSERT INTO t VALUES (3, 10, 7)")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(&audit, "COMMIT").await, "200", "{audit}");
        });
    }
}

#[test]
fn an_addition_to_a_reservable_column_stores_no_half_of_a_transfer() {
    tell(SCHEMA, async |pair| {
        pair.first("ALTER TABLE t ALTER n SET (reservable = true)")
            .await;
        pair.first("CREATE TABLE other AS SELECT 100 AS n").await;
        pair.first("BEGIN; UPDATE t SET n = 70 WHERE id = 1; UPDATE other SET n = 130")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let add = "UPDATE t SET n = n + (SELECT n FROM other) WHERE id = 1; \
                   SELECT n FROM t WHERE id = 1";
        assert_eq!(pair.waiting(add, "COMMIT").await, "200");
    });
}

#[test]
fn nor_does_it_break_a_check_for_half_of_one() {
    tell(SCHEMA, async |pair| {
        pair.first("ALTER TABLE t ALTER n SET (reservable = true), ADD CHECK (n >= 0)")
            .await;
        pair.first("CREATE TABLE other AS SELECT 100 AS n").await;
        pair.first("BEGIN; UPDATE t SET n = 10 WHERE id = 1; UPDATE other SET n = 10")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let take = "UPDATE t SET n = n - (SELECT n FROM other) WHERE id = 1; \
                    SELECT n FROM t WHERE id = 1";
        assert_eq!(pair.waiting(take, "COMMIT").await, "0");
    });
}

#[test]
fn a_worker_that_loses_the_job_which_it_picked_gets_the_next() {
    for first in [
        "SELECT id FROM t WHERE owner = 7 ORDER BY id LIMIT 1",
        "SELECT min(id) FROM t WHERE owner = 7",
        "SELECT DISTINCT ON (owner) id FROM t WHERE owner = 7 ORDER BY owner, id",
        "SELECT id FROM t a WHERE owner = 7 AND NOT EXISTS (SELECT FROM t WHERE owner = 7 AND id < a.id)",
    ] {
        let job = format!("WHERE id = ({first}) AND owner = 7");
        for (claim, answer) in [
            (format!("UPDATE t SET owner = 9 {job} RETURNING id"), "2"),
            (format!("DELETE FROM t {job} RETURNING id"), "2"),
            (format!("SELECT id FROM t {job} FOR UPDATE"), "2"),
        ] {
            tell(SCHEMA, async |pair| {
                pair.first("BEGIN; UPDATE t SET owner = 8 WHERE id = 1")
                    .await;
                pair.second("BEGIN; SELECT 1").await;
                assert_eq!(pair.waiting(&claim, "COMMIT").await, answer, "{claim}");
            });
        }
    }
}

#[test]
fn a_change_whose_undo_outgrows_memory_is_retried_like_any_other() {
    for change in [
        "UPDATE wide SET n = n + 1 WHERE id IN (SELECT id FROM chosen)",
        "UPDATE wide SET n = n + (SELECT count(*) FROM chosen)",
    ] {
        let mut settings = Settings::default();
        settings.shard.max_note_bytes = 16 << 10;
        let schema = "CREATE TABLE wide (id int PRIMARY KEY, n int, body text); \
                      CREATE TABLE chosen (id int PRIMARY KEY); INSERT INTO wide VALUES (0, 0, ''); \
                      INSERT INTO chosen SELECT generate_series(0, 400)";
        tell_with(settings, schema, async |pair| {
            let load =
                "INSERT INTO wide SELECT i, 0, repeat('x', 2000) FROM generate_series(1, 400) i";
            pair.second(&format!("BEGIN; {load}")).await;
            let mut third = pair.cluster.connect(0).await.unwrap();
            pair.first("BEGIN; UPDATE wide SET n = 1 WHERE id = 0")
                .await;
            let host = pair.cluster.host();
            let insert = async {
                host.sleep(Duration::from_millis(500)).await;
                third.execute("INSERT INTO chosen VALUES (999)").await
            };
            let (answer, inserted) = zip(pair.waiting(change, "COMMIT"), insert).await;
            inserted.unwrap();
            assert_eq!(answer, "UPDATE 401", "{change}");
        });
    }
}

#[test]
fn a_query_that_chooses_by_its_own_table_chooses_again_if_it_gives_a_newer_row() {
    tell(SCHEMA, async |pair| {
        let pay = "BEGIN; UPDATE t SET n = n - 7 WHERE id = 1; INSERT INTO t VALUES (9, 7, 7)";
        pair.first(pay).await;
        pair.second("BEGIN; SELECT 1").await;
        let sum = "SELECT sum(n) FROM (SELECT n FROM t \
                   WHERE id = ANY (ARRAY(SELECT id FROM t WHERE owner = 7)) FOR UPDATE) s";
        assert_eq!(pair.waiting(sum, "COMMIT").await, "200");
    });
}
