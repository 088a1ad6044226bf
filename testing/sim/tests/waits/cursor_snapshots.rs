//! No cursor shows a commit that followed its opening, and none fails its transaction for other commits.

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int, other int);
    CREATE TABLE busy (id int PRIMARY KEY, n int);
    CREATE TABLE quiet (n int);
    INSERT INTO t VALUES (1, 0, 0), (2, 0, 0);
    INSERT INTO busy VALUES (1, 0);
    CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(n) FROM t';
    CREATE FUNCTION take() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE c refcursor; found_id int; amount int;
        BEGIN
            OPEN c FOR WITH locked AS (SELECT id FROM busy WHERE id = 1 FOR UPDATE)
                SELECT id, (SELECT n FROM t WHERE t.id = locked.id) FROM locked;
            FETCH c INTO found_id, amount;
            RETURN amount;
        END $$";
const DEFAULT: &str = "RESET default_transaction_isolation";
const QUERIES: [&str; 3] = [
    "SELECT n FROM t WHERE id = 1",
    "SELECT max(n) FROM t",
    "SELECT total()",
];
const CHANGE: &str = "UPDATE t SET n = 5 WHERE id = 1";
const BUMP: &str = "UPDATE busy SET n = n + 1 WHERE id = 1";
const ADVISE: &str = "SELECT pg_advisory_xact_lock(1)";

/// Each way to open the cursor `c`.
fn openings(query: &str) -> [String; 2] {
    [
        format!("DECLARE c CURSOR FOR {query}"),
        format!("DO $$ DECLARE c refcursor = 'c'; BEGIN OPEN c FOR {query}; END $$"),
    ]
}

/// For each opening, takes the steps in turn, and checks the answer to the last. A step is a statement
/// of the rival's, which may be empty, and then one of the cursor's transaction.
async fn check(pair: &mut Pair<'_>, query: &str, steps: &[(&str, &str)], answer: &str) {
    for opening in openings(query) {
        let mut last = String::new();
        pair.second(DEFAULT).await;
        for (rivals, own) in steps {
            pair.first(&format!("SELECT; {rivals}")).await;
            last = pair.second(&own.replace("{open}", &opening)).await;
        }
        assert_eq!(last, answer, "{opening}; {steps:?}");
        pair.second("ROLLBACK").await;
        let reset = "DELETE FROM t WHERE id > 2; UPDATE t SET n = 0; UPDATE busy SET n = 0";
        pair.first(reset).await;
    }
}

#[test]
fn a_lock_shows_a_cursor_no_later_commit() {
    tell(SCHEMA, async |pair| {
        for query in QUERIES {
            for lock in [ADVISE, "LOCK quiet"] {
                let fetch = format!("{lock}; TABLE quiet; FETCH c");
                check(pair, query, &[("", "BEGIN; {open}"), (CHANGE, &fetch)], "0").await;
                let open = format!("BEGIN; {lock}; {{open}}");
                check(pair, query, &[("", &open), (CHANGE, "FETCH c")], "0").await;
            }
        }
    });
}

#[test]
fn a_cursor_whose_rows_the_snapshot_has_left_behind_gets_a_conflict() {
    tell_catching("show-a-cursor-later-commits", SCHEMA, async |pair| {
        let rival = format!("{CHANGE}; {BUMP}");
        for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
            for own in [BUMP, "UPDATE t SET other = 1 WHERE id = 1"] {
                let (open, fetch) = (format!("{begin}; {{open}}"), format!("{own}; FETCH c"));
                for query in QUERIES {
                    check(pair, query, &[("", &open), (&rival, &fetch)], "40001").await;
                }
            }
        }
    });
}

#[test]
fn a_cursor_minds_no_commit_that_it_would_not_show_or_may() {
    tell(SCHEMA, async |pair| {
        let (open, fetch) = (("", "BEGIN; {open}"), "FETCH c");
        let elsewhere = format!("UPDATE t SET other = other + 1; {BUMP}");
        for own in [
            BUMP,
            &format!("{ADVISE}; TABLE busy"),
            "LOCK busy; TABLE busy",
        ] {
            for query in QUERIES {
                check(pair, query, &[open, (&elsewhere, own), ("", fetch)], "0").await;
                let earlier = [("", "BEGIN; SELECT"), (CHANGE, "{open}")];
                let steps = [&earlier[..], &[(BUMP, own), ("", fetch)]].concat();
                check(pair, query, &steps, "5").await;
            }
            let whole = "SELECT id, n, other * 0 FROM t WHERE id = 1";
            check(pair, whole, &[open, (BUMP, own), (CHANGE, fetch)], "1 0 0").await;
        }
    });
}

#[test]
fn a_locking_cursor_takes_newer_values_at_the_default_level_but_no_new_row() {
    let insert = "INSERT INTO t VALUES (3, 7, 0)";
    let (one, three) = (
        "SELECT n FROM t WHERE id = 1 FOR UPDATE",
        "SELECT n FROM t WHERE id = 3 FOR UPDATE",
    );
    let all = "SELECT n FROM t ORDER BY id FOR UPDATE";
    tell(SCHEMA, async |pair| {
        let (open, fetch) = (("", "BEGIN; {open}"), "FETCH ALL c");
        check(pair, one, &[open, (CHANGE, fetch)], "5").await;
        let named = ("", "BEGIN ISOLATION LEVEL REPEATABLE READ; {open}");
        check(pair, one, &[named, (CHANGE, fetch)], "40001").await;
        let lock_and_fetch = format!("{ADVISE}; TABLE quiet; {fetch}");
        check(pair, all, &[open, (CHANGE, &lock_and_fetch)], "5 0").await;
        for query in [three, all] {
            let steps = [open, (insert, "SELECT"), (BUMP, BUMP), ("", fetch)];
            check(pair, query, &steps, "40001").await;
        }
    });
}

#[test]
fn a_routine_that_opens_and_fetches_at_once_reads_what_its_lock_has_waited_for() {
    tell(SCHEMA, async |pair| {
        pair.second(DEFAULT).await;
        pair.second("BEGIN; SELECT").await;
        pair.first(&format!("BEGIN; {BUMP}; {CHANGE}")).await;
        assert_eq!(pair.waiting("SELECT take()", "COMMIT").await, "5");
    });
}

#[test]
fn a_write_after_a_lock_takes_newer_rows_beside_a_cursor() {
    tell(SCHEMA, async |pair| {
        let write = format!("{ADVISE}; UPDATE busy SET n = n + 1 WHERE id < 9; FETCH c");
        for (open, answer) in [
            ("BEGIN; {open}", "0"),
            ("BEGIN; {open}; FETCH c", "FETCH 0"),
        ] {
            check(pair, QUERIES[0], &[("", open), (BUMP, &write)], answer).await;
        }
    });
}
