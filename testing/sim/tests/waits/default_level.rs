//! Where no level was named, no read is older than a lock or a collision of its transaction.

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, currency text, balance int, state text);
    CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts, amount int);
    CREATE TABLE owners (id int PRIMARY KEY, name text UNIQUE);
    INSERT INTO accounts VALUES (1, 'EUR', 0, 'open'), (2, 'USD', 0, 'open'), (3, 'GBP', 0, 'shut');
    INSERT INTO entries VALUES (0, 1, 100)";
const SUM: &str = "SELECT sum(amount) FROM entries WHERE account = 1";
const WITHDRAW: &str = "INSERT INTO entries VALUES (1, 1, -100)";
const FOR_UPDATE: &str = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE";
const ADVISE: &str = "SELECT pg_advisory_xact_lock(1)";
/// It takes the snapshot, and its answer rules out an unseen retry.
const BEGIN: &str = "BEGIN; SELECT 1";

/// The first client stays at READ COMMITTED, and the second names no level.
fn tell_unnamed(story: impl AsyncFnOnce(&mut Pair)) {
    tell(SCHEMA, async |pair| {
        pair.second("RESET default_transaction_isolation").await;
        story(pair).await;
    });
}

#[test]
fn a_sum_has_all_that_the_last_holder_of_any_kind_of_lock_committed() {
    let session_lock = "SELECT pg_advisory_lock(1)";
    let locks = [
        (FOR_UPDATE, FOR_UPDATE),
        (FOR_UPDATE, "SELECT id FROM accounts WHERE id = 1 FOR SHARE"),
        (
            FOR_UPDATE,
            "SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE",
        ),
        (
            FOR_UPDATE,
            "SELECT id FROM accounts WHERE currency = 'EUR' FOR UPDATE",
        ),
        (
            FOR_UPDATE,
            "UPDATE accounts SET state = 'busy' WHERE id = 1",
        ),
        (FOR_UPDATE, "INSERT INTO entries VALUES (2, 1, 0)"),
        (
            FOR_UPDATE,
            "SAVEPOINT s; UPDATE accounts SET balance = 1 WHERE id = 1; ROLLBACK TO s",
        ),
        (ADVISE, ADVISE),
        (ADVISE, "SELECT pg_advisory_xact_lock_shared(1)"),
        (ADVISE, session_lock),
        (
            ADVISE,
            "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)",
        ),
        ("LOCK accounts", "LOCK accounts"),
    ];
    for (held, wanted) in locks {
        for begin in [
            "BEGIN",
            BEGIN,
            "BEGIN; SELECT name FROM owners WHERE id = 2",
        ] {
            tell_unnamed(async |pair| {
                pair.second(begin).await;
                pair.first(&format!("BEGIN; {held}")).await;
                pair.waiting(wanted, &format!("{WITHDRAW}; COMMIT")).await;
                assert_eq!(pair.second(SUM).await, "0", "{begin}; {wanted}");
                assert_eq!(pair.second("COMMIT").await, "COMMIT");
            });
        }
    }
}

#[test]
fn so_has_one_after_a_lock_that_was_free_or_was_refused() {
    let refused_under_a_savepoint = format!("SAVEPOINT s; {FOR_UPDATE} NOWAIT");
    let sights: [&[&str]; 5] = [
        &["SELECT id FROM accounts WHERE id = 2 FOR UPDATE"],
        &["SELECT pg_try_advisory_xact_lock(1)"],
        &["SELECT pg_try_advisory_lock(1)"],
        &[&format!("{FOR_UPDATE} SKIP LOCKED")],
        &[&refused_under_a_savepoint, "ROLLBACK TO s"],
    ];
    for statements in sights {
        tell_unnamed(async |pair| {
            pair.second(BEGIN).await;
            pair.first(WITHDRAW).await;
            pair.first(&format!("BEGIN; {FOR_UPDATE}; {ADVISE}")).await;
            for sql in statements {
                pair.second(sql).await;
            }
            assert_eq!(pair.second(SUM).await, "0", "{statements:?}");
        });
    }
}

#[test]
fn a_snapshot_that_has_been_read_stays_without_a_lock() {
    tell_unnamed(async |pair| {
        assert_eq!(pair.second(&format!("BEGIN; {SUM}")).await, "100");
        pair.first(WITHDRAW).await;
        assert_eq!(pair.second(SUM).await, "100");
    });
}

#[test]
fn a_level_that_was_named_keeps_its_snapshot() {
    let namings = [
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "SET default_transaction_isolation = 'repeatable read'; COMMIT; BEGIN",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ; COMMIT; BEGIN",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; COMMIT AND CHAIN",
        "BEGIN; SET TRANSACTION SNAPSHOT '0 seconds ago'",
    ];
    for naming in namings {
        tell_unnamed(async |pair| {
            pair.second(naming).await;
            pair.first(&format!("BEGIN; {FOR_UPDATE}")).await;
            pair.waiting(FOR_UPDATE, &format!("{WITHDRAW}; COMMIT"))
                .await;
            assert_eq!(pair.second(SUM).await, "100", "{naming}");
        });
    }
}

#[test]
fn a_lock_and_a_read_in_one_statement_count_in_either_order() {
    let statements = [
        format!("WITH l AS ({FOR_UPDATE}) SELECT ({SUM}) FROM l"),
        format!("SELECT ({SUM}) FROM accounts WHERE id = 1 FOR UPDATE"),
        format!("SELECT amount FROM (SELECT ({SUM}) AS amount, pg_advisory_xact_lock(1)) s"),
        "SELECT greatest(amount, 0) FROM accounts a, \
         (SELECT amount FROM entries ORDER BY id DESC LIMIT 1) e WHERE a.id = 1 FOR UPDATE OF a"
            .to_owned(),
    ];
    for sql in statements {
        // Alone, it can be run again unseen.
        for (begin, answers) in [("SELECT 1", &["0"][..]), (BEGIN, &["0", "40001"])] {
            tell_unnamed(async |pair| {
                pair.second(begin).await;
                pair.first(&format!("BEGIN; {FOR_UPDATE}; {ADVISE}")).await;
                let answer = pair.waiting(&sql, &format!("{WITHDRAW}; COMMIT")).await;
                assert!(answers.contains(&&*answer), "{begin}; {sql}: {answer}");
            });
        }
    }
}

#[test]
fn no_error_comes_of_a_read_that_is_older_than_its_statements_lock() {
    let query = format!(
        "WITH s AS MATERIALIZED ({SUM}) SELECT 100 / (sum + length(pg_advisory_xact_lock(sum / sum)::text) - 100) AS it FROM s"
    );
    for sql in [
        query.clone(),
        format!("DECLARE c CURSOR FOR {query}; FETCH c"),
        format!("CREATE TABLE kept AS {query}; TABLE kept"),
    ] {
        tell_unnamed(async |pair| {
            pair.second(BEGIN).await;
            pair.first(&format!("BEGIN; {ADVISE}")).await;
            let deposit = "INSERT INTO entries VALUES (1, 1, 100); COMMIT";
            let answer = pair.waiting(&sql, deposit).await;
            assert!(["1", "40001"].contains(&&*answer), "{sql}: {answer}");
        });
    }
}

#[test]
fn a_lock_that_a_function_takes_counts_for_its_callers_later_reads() {
    let statements = [
        format!("SELECT ({SUM}) FROM lock_it()"),
        "SELECT (SELECT sum(amount) FROM entries WHERE account = it) FROM lock_it() it".to_owned(),
        format!("WITH l AS MATERIALIZED (SELECT lock_it()) SELECT ({SUM}) FROM l"),
        "SELECT lock_it() * total()".to_owned(),
        "SELECT total() FROM lock_it()".to_owned(),
        "SELECT wrapped() * total()".to_owned(),
        format!("INSERT INTO owners SELECT ({SUM}) FROM lock_it() RETURNING id"),
    ];
    for lock in [FOR_UPDATE, ADVISE, "LOCK accounts"] {
        let functions = format!(
            "CREATE FUNCTION lock_it() RETURNS int LANGUAGE sql AS '{lock}; SELECT 1';
            CREATE FUNCTION wrapped() RETURNS int STABLE LANGUAGE sql AS 'SELECT lock_it()';
            CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS '{SUM}'"
        );
        for sql in &statements {
            for (begin, answers) in [("SELECT 1", &["0"][..]), (BEGIN, &["0", "40001"])] {
                tell_unnamed(async |pair| {
                    pair.first(&functions).await;
                    pair.second(begin).await;
                    pair.first(&format!("BEGIN; {FOR_UPDATE}; {ADVISE}")).await;
                    let answer = pair.waiting(sql, &format!("{WITHDRAW}; COMMIT")).await;
                    assert!(
                        answers.contains(&&*answer),
                        "{lock}; {begin}; {sql}: {answer}"
                    );
                });
            }
        }
    }
}

#[test]
fn but_not_for_its_search_for_what_to_lock() {
    tell_unnamed(async |pair| {
        let lock = "'SELECT id FROM accounts WHERE id = $1 FOR UPDATE'";
        pair.first(&format!(
            "CREATE FUNCTION lock_it(int) RETURNS int LANGUAGE sql AS {lock}"
        ))
        .await;
        pair.second(BEGIN).await;
        pair.first(&format!("BEGIN; {FOR_UPDATE}")).await;
        let search = "SELECT lock_it(account) FROM entries";
        assert_eq!(
            pair.waiting(search, &format!("{WITHDRAW}; COMMIT")).await,
            "1"
        );
    });
}

#[test]
fn a_statement_that_fails_for_its_reads_keeps_no_session_lock() {
    let sql = "SELECT balance, pg_advisory_lock(1) FROM accounts WHERE id = 1";
    let pay = "UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT";
    for (begin, answer, end) in [
        (BEGIN, "40001", "ROLLBACK"),
        ("SELECT 1", "5 ", "SELECT pg_advisory_unlock(1)"),
    ] {
        tell_unnamed(async |pair| {
            pair.second(begin).await;
            pair.first(&format!("BEGIN; {ADVISE}")).await;
            assert_eq!(pair.waiting(sql, pay).await, answer);
            pair.second(end).await;
            assert_eq!(pair.first("SELECT pg_try_advisory_lock(1)").await, "t");
        });
    }
}

#[test]
fn a_write_finds_the_rows_that_the_last_holder_made_or_changed() {
    let work = "INSERT INTO accounts VALUES (4, 'CHF', 0, 'open'); \
                UPDATE accounts SET state = 'open' WHERE id = 3; COMMIT";
    for (sql, answer) in [
        ("UPDATE accounts SET balance = 1 WHERE id = 4", "UPDATE 1"),
        (
            "UPDATE accounts SET balance = 1 WHERE id = 3 AND state = 'open'",
            "UPDATE 1",
        ),
        (
            "UPDATE accounts SET balance = 1 WHERE state = 'open'",
            "UPDATE 4",
        ),
        (
            "DELETE FROM accounts WHERE id IN (3, 4, 5) AND state = 'open'",
            "DELETE 2",
        ),
        (
            "SELECT currency FROM accounts WHERE id = 4 FOR UPDATE",
            "CHF",
        ),
        (
            "SELECT currency FROM accounts WHERE id = 4 FOR KEY SHARE",
            "CHF",
        ),
        (
            "INSERT INTO owners SELECT id, currency FROM accounts",
            "INSERT 0 4",
        ),
        ("CREATE TABLE kept AS SELECT * FROM accounts", "SELECT 4"),
        (
            "DECLARE c CURSOR FOR SELECT count(*) FROM accounts; FETCH c",
            "4",
        ),
    ] {
        tell_unnamed(async |pair| {
            pair.second(BEGIN).await;
            pair.first(&format!("BEGIN; {ADVISE}")).await;
            pair.waiting(ADVISE, work).await;
            assert_eq!(pair.second(sql).await, answer, "{sql}");
        });
    }
}

#[test]
fn a_key_that_was_seen_to_be_absent_is_a_conflict_only_where_its_client_could_go_on() {
    let (look, save) = ("SELECT id FROM owners WHERE name = 'a'", "SAVEPOINT s");
    let create = "INSERT INTO owners VALUES (1, 'a')";
    for (before, is_own, answer) in [
        (format!("{look}; {save}"), false, "40001"),
        (format!("{look}; {create}; {save}"), true, "23505"),
        (look.to_owned(), false, "23505"),
        (format!("SELECT 1; {save}"), false, "23505"),
    ] {
        tell_unnamed(async |pair| {
            pair.second(&format!("BEGIN; {before}")).await;
            if !is_own {
                pair.first(create).await;
            }
            assert_eq!(
                pair.second("INSERT INTO owners VALUES (2, 'a')").await,
                answer,
                "{before}"
            );
        });
    }
}

#[test]
fn get_or_create_finds_the_row_that_it_collided_with() {
    let find = "SELECT id FROM owners WHERE name = 'a'";
    let attempts: [&[&str]; 3] = [
        &["INSERT INTO owners VALUES (2, 'a') ON CONFLICT DO NOTHING"],
        &[
            "SAVEPOINT s; INSERT INTO owners VALUES (2, 'a')",
            "ROLLBACK TO s",
        ],
        &[
            "SAVEPOINT s; INSERT INTO owners VALUES (1, 'b')",
            "ROLLBACK TO s",
        ],
    ];
    // One that has been told that there is no such row cannot be told otherwise.
    for (looks_first, expected) in [(false, "1"), (true, "40001")] {
        for attempt in attempts {
            tell_unnamed(async |pair| {
                pair.second(BEGIN).await;
                if looks_first {
                    assert_eq!(pair.second(find).await, "SELECT 0");
                }
                pair.first("INSERT INTO owners VALUES (1, 'a')").await;
                let mut answer = String::new();
                for sql in attempt.iter().chain([&find]) {
                    if answer != "40001" {
                        answer = pair.second(sql).await;
                    }
                }
                assert_eq!(answer, expected, "{attempt:?}");
            });
        }
    }
}

/// What the sum gives after `read`, another's `change` and withdrawal, and a lock.
fn sum_after(read: &str, change: &str, expected: &str) {
    tell_unnamed(async |pair| {
        pair.second(&format!("BEGIN; {read}")).await;
        pair.first(&format!("{change}; {WITHDRAW}")).await;
        pair.second(ADVISE).await;
        assert_eq!(pair.second(SUM).await, expected, "{read}, and {change}");
    });
}

#[test]
fn the_snapshot_does_not_move_past_a_change_to_anything_that_was_read() {
    let shut = "UPDATE accounts SET state = 'shut' WHERE id = 2";
    let open = "INSERT INTO accounts VALUES (4, 'CHF', 0, 'open')";
    for (read, change) in [
        ("SELECT state FROM accounts WHERE id = 2", shut),
        ("SELECT * FROM accounts WHERE id = 2", shut),
        ("SELECT a FROM accounts a WHERE id = 2", shut),
        (
            "SELECT currency FROM accounts WHERE id = 2 AND state = 'open'",
            shut,
        ),
        ("SELECT count(*) FROM accounts WHERE state = 'open'", shut),
        (
            "SELECT count(*) FILTER (WHERE state = 'open') FROM accounts",
            shut,
        ),
        (
            "SELECT id FROM accounts ORDER BY state, id DESC LIMIT 1",
            shut,
        ),
        (
            "SELECT a.id FROM accounts a JOIN accounts b USING (state) WHERE b.id = 1",
            shut,
        ),
        (
            "UPDATE accounts SET balance = 1 WHERE id = 2 AND state = 'shut'",
            shut,
        ),
        ("SELECT currency FROM accounts WHERE id = 4", open),
        ("SELECT count(*) FROM accounts WHERE id > 3", open),
        ("DELETE FROM accounts WHERE id = 4", open),
        (
            "SELECT 1 FROM accounts WHERE id = 2",
            "DELETE FROM accounts WHERE id = 2",
        ),
        (
            "SELECT count(*) FROM accounts",
            "DELETE FROM accounts WHERE id = 2",
        ),
        (
            "SAVEPOINT s; SELECT state FROM accounts WHERE id = 2 FOR UPDATE; ROLLBACK TO s",
            shut,
        ),
        ("SELECT pg_export_snapshot()", shut),
        ("SELECT count(*) FROM owners", "TRUNCATE owners"),
    ] {
        sum_after(read, change, "40001");
    }
}

#[test]
fn it_does_move_past_changes_to_other_columns() {
    let pay = "UPDATE accounts SET balance = balance + 5 WHERE id = 2";
    for read in [
        "SELECT currency FROM accounts WHERE id = 2",
        "SELECT balance FROM accounts WHERE id = 1; SELECT currency FROM accounts WHERE id = 2",
        "SELECT count(DISTINCT currency) FROM accounts WHERE state = 'open'",
        "UPDATE accounts SET balance = 1 WHERE id = 2 AND state = 'shut'",
    ] {
        sum_after(read, pay, "0");
    }
}

#[test]
fn reading_a_payees_currency_is_no_conflict_with_its_balance() {
    let pay = "UPDATE accounts SET balance = balance + 5 WHERE id = 2 RETURNING balance";
    for (begin, column, answer) in [
        ("BEGIN", "currency", "10"),
        ("BEGIN", "balance", "40001"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ", "currency", "40001"),
    ] {
        tell_unnamed(async |pair| {
            pair.second(&format!(
                "{begin}; SELECT {column} FROM accounts WHERE id = 2"
            ))
            .await;
            pair.first(&format!("BEGIN; {pay}")).await;
            assert_eq!(
                pair.waiting(pay, "COMMIT").await,
                answer,
                "{begin}, {column}"
            );
        });
    }
}

#[test]
fn a_snapshot_that_cannot_move_still_gives_what_has_not_changed() {
    tell_unnamed(async |pair| {
        assert_eq!(pair.second(&format!("BEGIN; {SUM}")).await, "100");
        pair.first(WITHDRAW).await;
        pair.first("UPDATE accounts SET balance = 5 WHERE id = 2")
            .await;
        pair.second(ADVISE).await;
        assert_eq!(
            pair.second("SELECT min(currency) FROM accounts").await,
            "EUR"
        );
        assert_eq!(
            pair.second("SELECT state FROM accounts WHERE id = 2").await,
            "open"
        );
        assert_eq!(
            pair.second("SELECT balance FROM accounts WHERE id = 2")
                .await,
            "40001"
        );
    });
}

#[test]
fn an_open_cursor_keeps_its_snapshot() {
    tell_unnamed(async |pair| {
        pair.second("BEGIN; DECLARE c CURSOR FOR SELECT amount FROM entries; FETCH c")
            .await;
        pair.first(WITHDRAW).await;
        pair.second(ADVISE).await;
        assert_eq!(pair.second("FETCH c").await, "FETCH 0");
        assert_eq!(pair.second(SUM).await, "40001");
    });
}

#[test]
fn a_statement_may_store_the_sum_of_a_table_that_changes_while_it_waits() {
    tell_unnamed(async |pair| {
        pair.second(BEGIN).await;
        pair.first(&format!("BEGIN; {FOR_UPDATE}")).await;
        let store = format!("UPDATE accounts SET balance = ({SUM}) WHERE id = 1 RETURNING balance");
        assert_eq!(
            pair.waiting(&store, &format!("{WITHDRAW}; COMMIT")).await,
            "100"
        );
    });
}

#[test]
fn a_migration_goes_on_to_read_a_table_that_keeps_changing() {
    for definition in [
        "CREATE TABLE totals (amount int)",
        "ALTER TABLE owners ADD COLUMN born date",
        "CREATE INDEX ON owners (name, id)",
        "LOCK owners",
    ] {
        tell_unnamed(async |pair| {
            pair.second("BEGIN; SELECT currency FROM accounts WHERE id = 1")
                .await;
            pair.second(definition).await;
            pair.first(WITHDRAW).await;
            assert_eq!(pair.second(SUM).await, "0", "{definition}");
            assert_eq!(pair.second("COMMIT").await, "COMMIT");
        });
    }
}

#[test]
fn a_read_behind_a_lock_heeds_the_last_holders_definitions() {
    for (definition, sum) in [
        ("TRUNCATE entries", "null"),
        ("ALTER TABLE entries ALTER amount TYPE bigint USING 7", "7"),
        (
            "INSERT INTO entries VALUES (1, 1, -100); ALTER TABLE entries ADD note text",
            "0",
        ),
    ] {
        tell_unnamed(async |pair| {
            pair.second(BEGIN).await;
            pair.first(&format!("BEGIN; {ADVISE}")).await;
            pair.waiting(ADVISE, &format!("{definition}; COMMIT")).await;
            let answer = pair.second(SUM).await;
            assert!([sum, "40001"].contains(&&*answer), "{definition}: {answer}");
        });
    }
}

const MERGE: &str = "MERGE INTO accounts a USING (VALUES (1)) v (id) ON a.id = v.id \
                     WHEN MATCHED THEN UPDATE SET balance = balance + 1 \
                     WHEN NOT MATCHED THEN INSERT VALUES (v.id, 'EUR', 1, 'open')";
const PAY: &str = "UPDATE accounts SET balance = balance + 10 WHERE id IN (1, 2)";

#[test]
fn a_statement_that_reads_a_row_before_it_locks_it_goes_by_the_last_holders_version() {
    let close = "DELETE FROM entries; DELETE FROM accounts WHERE id = 1";
    let merge = &format!("{MERGE}; SELECT balance FROM accounts WHERE id = 1")[..];
    let key_share = "SELECT currency FROM accounts WHERE id = 1 FOR KEY SHARE";
    let if_open = "SELECT balance FROM accounts WHERE id = 1 AND state = 'open' FOR UPDATE";
    let join = "UPDATE accounts SET state = 'empty' FROM entries e \
                WHERE accounts.id = account AND balance = 0";
    for (change, sql, answer) in [
        (PAY, merge, "11"),
        (close, merge, "1"),
        (PAY, key_share, "EUR"),
        (close, key_share, "SELECT 0"),
        (PAY, if_open, "10"),
        (PAY, join, "UPDATE 0"),
    ] {
        for before in ["SELECT currency FROM accounts WHERE id = 2", ADVISE] {
            tell_unnamed(async |pair| {
                pair.second(&format!("{BEGIN}; {before}")).await;
                pair.first(&format!("BEGIN; {FOR_UPDATE}; {change}")).await;
                assert_eq!(pair.waiting(sql, "COMMIT").await, answer, "{before}; {sql}");
                let total = "SELECT sum(balance) FROM accounts WHERE id > 1";
                assert_eq!(pair.second(total).await, pair.first(total).await, "{sql}");
                assert_eq!(pair.second("COMMIT").await, "COMMIT");
            });
        }
    }
}

#[test]
fn no_statement_is_run_again_past_a_change_to_what_an_earlier_one_has_read() {
    tell_catching("forget-earlier-statements-reads", SCHEMA, async |pair| {
        pair.second("RESET default_transaction_isolation").await;
        pair.second("BEGIN; SELECT balance FROM accounts WHERE id = 2")
            .await;
        pair.first(&format!("BEGIN; {PAY}")).await;
        assert_eq!(pair.waiting(MERGE, "COMMIT").await, "40001");
    });
}

#[test]
fn nor_is_one_that_has_changed_a_row_or_whose_level_was_named() {
    let logged = "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS \
                  'BEGIN UPDATE entries SET amount = amount + 1 WHERE id = 0; RETURN NULL; END'; \
                  CREATE TRIGGER note BEFORE INSERT ON accounts EXECUTE FUNCTION note()";
    let named = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    for (schema, begin) in [(logged, BEGIN), ("SELECT 1", named)] {
        tell_unnamed(async |pair| {
            pair.first(schema).await;
            pair.second(begin).await;
            pair.first(&format!("BEGIN; {PAY}")).await;
            assert_eq!(pair.waiting(MERGE, "COMMIT").await, "40001", "{begin}");
        });
    }
}

#[test]
fn a_writer_moves_on_to_a_table_that_a_new_column_has_rewritten() {
    for column in ["float8 DEFAULT random()", "serial"] {
        for (meanwhile, answer) in [("SELECT 1", "2"), (PAY, "40001")] {
            tell_unnamed(async |pair| {
                pair.second("BEGIN; SELECT balance FROM accounts WHERE id = 2")
                    .await;
                pair.first(meanwhile).await;
                pair.first(&format!("BEGIN; ALTER TABLE entries ADD note {column}"))
                    .await;
                let post = format!("{WITHDRAW}; COMMIT; SELECT count(note) FROM entries");
                assert_eq!(pair.waiting(&post, "COMMIT").await, answer, "{column}");
            });
        }
    }
}

#[test]
fn a_size_after_a_lock_minds_only_the_definitions_that_it_rests_on() {
    let index = "CREATE INDEX ON owners (name, id)";
    for (size, definition, answer) in [
        ("pg_relation_size('owners')", index, "t"),
        ("pg_total_relation_size('entries')", index, "t"),
        ("pg_database_size(current_database())", index, "t"),
        ("pg_indexes_size('owners')", index, "40001"),
        ("pg_relation_size('owners')", "TRUNCATE owners", "40001"),
        (
            "pg_database_size('other')",
            "CREATE DATABASE other",
            "40001",
        ),
    ] {
        tell_unnamed(async |pair| {
            pair.second("BEGIN; TABLE accounts").await;
            pair.first(PAY).await;
            pair.first(definition).await;
            let question = format!("{ADVISE}; SELECT {size} >= 0");
            assert_eq!(pair.second(&question).await, answer, "{size}");
        });
    }
}

#[test]
fn a_cursor_shows_no_commit_that_followed_its_declaration() {
    let pay = "UPDATE accounts SET balance = balance + 1 WHERE id = 2";
    let read = &format!("{ADVISE}; SELECT count(*) FROM owners")[..];
    for query in [
        "balance FROM accounts WHERE id = 1",
        "max(balance) FROM accounts WHERE id < 2",
    ] {
        for (before, between, answer) in [
            ("SELECT", read, "0"),
            (ADVISE, "SELECT", "0"),
            ("SELECT", pay, "40001"),
            ("SELECT", &format!("FETCH ALL c; {pay}"), "FETCH 0"),
        ] {
            tell_unnamed(async |pair| {
                (pair.second(&format!(
                    "BEGIN; {before}; DECLARE c CURSOR FOR SELECT {query}"
                )))
                .await;
                let rival = if answer == "FETCH 0" { pay } else { PAY };
                pair.first(rival).await;
                let fetch = format!("{between}; FETCH c");
                assert_eq!(
                    pair.second(&fetch).await,
                    answer,
                    "{before}; {query}; {fetch}"
                );
            });
        }
    }
}
