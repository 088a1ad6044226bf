//! Functions and triggers beside another client, and functions that are committed blind.

use futures_lite::future::zip;
use sim::Protocol;

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0));
    INSERT INTO t VALUES (1, 10), (2, 20), (3, NULL)";
const SHOW: &str = "SELECT * FROM t ORDER BY id";

/// Bodies of a function of `k`, which may be run blind, or may seem so at first.
const BODIES: [&str; 17] = [
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO v; RETURN v;",
    "UPDATE t SET n = n - 6 WHERE id = k AND n > 6 RETURNING n INTO STRICT v; RETURN v;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO v; RETURN v + 1;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO v; v := 7; RETURN v;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO sure; RETURN 0;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO digit; RETURN 0;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING * INTO whole; RETURN whole.n;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n, id INTO v, sure; RETURN sure;",
    "UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO v; INSERT INTO t VALUES (k + 10, v); RETURN 0;",
    "UPDATE t SET n = n - 6 WHERE id = k; RETURN 0; EXCEPTION WHEN check_violation THEN RETURN -1;",
    "UPDATE t SET n = n - 6 WHERE id = k; RETURN 1 / (k - 1); EXCEPTION WHEN OTHERS THEN RETURN -1;",
    "UPDATE t SET n = n + 1 WHERE id IN (k, k + 1); GET DIAGNOSTICS v = ROW_COUNT; RETURN v;",
    "UPDATE t SET n = n + 1 WHERE id IN (k, 1) RETURNING n INTO v; RETURN v;",
    "PERFORM FROM t WHERE id = k FOR UPDATE; v := FOUND::int; UPDATE t SET n = n + v WHERE id = 1; RETURN v;",
    "INSERT INTO t VALUES (k, 0) ON CONFLICT DO NOTHING; RETURN FOUND::int;",
    "LOOP UPDATE t SET n = n - 6 WHERE id = k AND n > 6; EXIT WHEN NOT FOUND; END LOOP; RETURN 0;",
    "EXECUTE 'UPDATE t SET n = n + 1 WHERE id = $1 RETURNING n' INTO v USING k; RETURN v;",
];

fn function(body: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION f(k int) RETURNS int LANGUAGE plpgsql AS $$
         DECLARE v int; sure int NOT NULL := 0; digit numeric(1); whole t; BEGIN {body} END $$"
    )
}

/// All that calls of a new function give and leave. A `preamble` that reads keeps them from being blind.
async fn transcript(
    pair: &mut Pair<'_>,
    definition: &str,
    preamble: &str,
    case: usize,
) -> Vec<String> {
    pair.first(&format!("DROP TABLE t; {SCHEMA}")).await;
    assert_eq!(pair.first(definition).await, "CREATE FUNCTION");
    let mut answers = Vec::new();
    for (call, k) in [1, 1, 2, 3, 4, 4].into_iter().enumerate() {
        // A statement is tried blind once it has a plan, and until it has done badly.
        for k in [0, k] {
            let sql = format!("{preamble} SELECT f(nullif({k}, 0)) AS call_{case}_{call}");
            answers.push(pair.first(&sql).await);
        }
        answers.push(pair.first(SHOW).await);
    }
    answers
}

#[test]
fn a_function_does_the_same_blind_as_in_an_ordinary_transaction() {
    let in_sql = "CREATE OR REPLACE FUNCTION f(k int) RETURNS int LANGUAGE sql AS
        'SELECT FROM t WHERE id = k FOR UPDATE; UPDATE t SET n = n - 6 WHERE id = k RETURNING n'";
    let by_output = "CREATE OR REPLACE FUNCTION f(k int, OUT v int) LANGUAGE plpgsql AS
        'BEGIN UPDATE t SET n = n - 6 WHERE id = k RETURNING n INTO v; END'";
    let all = BODIES
        .map(function)
        .into_iter()
        .chain([in_sql, by_output].map(str::to_owned));
    let all = Vec::from_iter(all);
    for bug in ["use-a-late-value-early", "fail-a-routine-from-outside"] {
        tell_catching(bug, SCHEMA, async |pair| {
            for (case, definition) in all.iter().enumerate() {
                let blind = transcript(pair, definition, "", case).await;
                assert_eq!(
                    blind,
                    transcript(pair, definition, "TABLE t;", case).await,
                    "{definition}"
                );
            }
        });
    }
}

#[test]
fn a_blind_function_waits_for_the_locks_that_it_asks_for() {
    tell_catching("leave-out-a-routines-lock", SCHEMA, async |pair| {
        pair.second(&function(
            "PERFORM FROM t WHERE id IN (k, 2) ORDER BY id FOR UPDATE;
            UPDATE t SET n = n + 1 WHERE id = k RETURNING n INTO v; RETURN v;",
        ))
        .await;
        assert_eq!(pair.second("SELECT f(1)").await, "11");
        for (id, answer) in [(1, "12"), (2, "13")] {
            pair.first(&format!(
                "BEGIN; SELECT FROM t WHERE id = {id} FOR KEY SHARE"
            ))
            .await;
            assert_eq!(pair.waiting("SELECT f(1)", "COMMIT").await, answer);
        }
    });
}

#[test]
fn each_statement_of_a_function_has_the_snapshot_that_its_level_gives_it() {
    let body = "PERFORM pg_advisory_xact_lock(1); RETURN (SELECT n FROM t WHERE id = k);";
    for (level, seen) in [
        ("'read committed'", "11"),
        ("DEFAULT", "11"),
        ("'repeatable read'", "10"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(&function(body)).await;
            pair.second(&format!("SET default_transaction_isolation = {level}"))
                .await;
            pair.first("BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE t SET n = 11 WHERE id = 1")
                .await;
            assert_eq!(pair.waiting("SELECT f(1)", "COMMIT").await, seen, "{level}");
        });
    }
}

#[test]
fn a_stable_function_reads_as_its_caller_does() {
    tell(SCHEMA, async |pair| {
        pair.second(
            &function("RETURN (SELECT n FROM t WHERE id = k);")
                .replace("LANGUAGE", "STABLE LANGUAGE"),
        )
        .await;
        pair.first("BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE t SET n = 11 WHERE id = 1")
            .await;
        let sql = "SELECT f(1 + length(pg_advisory_xact_lock(1)::text))";
        assert_eq!(pair.waiting(sql, "COMMIT").await, "10");
    });
}

#[test]
fn a_retry_repeats_neither_a_notice_nor_what_a_trigger_wrote() {
    let trigger = "CREATE TABLE log (n int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            RAISE NOTICE '% %', TG_LEVEL, NEW.n; INSERT INTO log VALUES (NEW.n); RETURN NEW;
        END $$;
        CREATE TRIGGER once BEFORE UPDATE OF id ON t EXECUTE FUNCTION note();
        CREATE TRIGGER each BEFORE UPDATE OF id ON t FOR EACH ROW EXECUTE FUNCTION note()";
    for level in ["'read committed'", "DEFAULT", "serializable"] {
        tell(&format!("{SCHEMA}; {trigger}"), async |pair| {
            let (mut client, host) = (pair.cluster.connect(1).await.unwrap(), pair.cluster.host());
            client
                .execute(&format!("SET default_transaction_isolation = {level}"))
                .await
                .unwrap();
            pair.first("BEGIN; UPDATE t SET n = 11 WHERE id = 1").await;
            let update = ["UPDATE t SET id = id, n = 2 * n WHERE n < 15".into()];
            let release = async {
                host.sleep(std::time::Duration::from_millis(300)).await;
                pair.first("COMMIT").await
            };
            let (replies, _) = zip(client.send(&update, Protocol::Simple), release).await;
            assert_eq!(replies.notices, ["STATEMENT <NULL>", "ROW 22"], "{level}");
            assert_eq!(pair.first("SELECT n FROM log ORDER BY n").await, "22 null");
        });
    }
}

#[test]
fn a_new_trigger_waits_for_writers_and_fires_for_a_statement_that_was_blind() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'").await;
        let update = "UPDATE t SET n = n + 1 WHERE id = 1";
        for sql in [update, update, update, "BEGIN", update] {
            pair.first(sql).await;
        }
        let trigger =
            "CREATE TRIGGER refuse AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION refuse()";
        assert_eq!(pair.waiting(trigger, "COMMIT").await, "CREATE TRIGGER");
        assert_eq!(pair.first(update).await, "P0001");
    });
}
