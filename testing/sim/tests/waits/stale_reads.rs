//! Where no level was named, a transaction never acts on a read that was out of date when its client asked.
//!
//! In each story the second client has begun before the first withdraws, and then reads the balance, as
//! if it had waited for a lock outside the database.

use std::time::Duration;

use sim::Client;

use crate::pair::{Pair, run, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE people (id int PRIMARY KEY, visits int);
    CREATE TABLE wallets (id int PRIMARY KEY, balance int);
    CREATE TABLE movements (id int PRIMARY KEY, wallet int, amount int);
    CREATE SEQUENCE receipts;
    INSERT INTO people VALUES (1, 0), (2, 0);
    INSERT INTO wallets VALUES (4, 100);
    INSERT INTO movements VALUES (1, 4, 100)";
const BEGIN: &str = "RESET default_transaction_isolation; COMMIT; BEGIN";
const LOAD_USER: &str = "SELECT visits FROM people WHERE id = 1";
/// It changes what [`LOAD_USER`] has read, so that the snapshot cannot move.
const VISIT: &str = "UPDATE people SET visits = visits + 1 WHERE id = 1";
const WITHDRAW: &str =
    "INSERT INTO movements VALUES (2, 4, -100); UPDATE wallets SET balance = 0 WHERE id = 4";
const WITHDRAW_AGAIN: &str = "INSERT INTO movements VALUES (3, 4, -100)";
const SUM: &str = "SELECT sum(amount) FROM movements WHERE wallet = 4";
/// Each gives 100 before the withdrawal, and 0 after it.
const BALANCES: [&str; 5] = [
    SUM,
    "SELECT balance FROM wallets WHERE id = 4",
    "SELECT sum(balance) FROM wallets WHERE id = ANY (ARRAY(SELECT generate_series(1, 40)))",
    "SELECT 100 - 100 * count(*) FROM movements WHERE id = 2",
    "DECLARE c CURSOR FOR SELECT sum(amount) FROM movements; FETCH c",
];

/// Leaves the second client's transaction stale, after it has run `before`.
async fn go_stale(pair: &mut Pair<'_>, before: &str, balance: &str) {
    pair.second(&format!("{BEGIN}; {before}; {LOAD_USER}"))
        .await;
    pair.first(&format!("{VISIT}; {WITHDRAW}")).await;
    assert_eq!(pair.second(balance).await, "100", "{balance}");
}

#[test]
fn a_later_statement_reads_what_was_committed_before_it_if_the_snapshot_can_move() {
    let locked = "SELECT FROM people WHERE id = 2 FOR UPDATE; SELECT count(*) FROM people";
    for before in [LOAD_USER, "SELECT count(*) FROM people", locked] {
        tell_catching("raise-no-fence-on-arrival", SCHEMA, async |pair| {
            for balance in BALANCES {
                pair.second(&format!("{BEGIN}; {before}")).await;
                pair.first(WITHDRAW).await;
                assert_eq!(pair.second(balance).await, "0", "{before}; {balance}");
                assert_eq!(pair.second(WITHDRAW_AGAIN).await, "INSERT 0 1");
                assert_eq!(pair.second("COMMIT").await, "COMMIT");
                pair.first("DELETE FROM movements WHERE id > 1; UPDATE wallets SET balance = 100")
                    .await;
            }
        });
    }
}

#[test]
fn a_stale_transaction_goes_on_reading_its_snapshot_and_may_end_with_commit() {
    tell_catching("answer-a-stale-read-at-its-fence", SCHEMA, async |pair| {
        go_stale(pair, "SELECT", SUM).await;
        for balance in BALANCES {
            assert_eq!(pair.second(balance).await, "100", "{balance}");
        }
        assert_eq!(pair.second(LOAD_USER).await, "0");
        assert_eq!(pair.second("COMMIT").await, "COMMIT");
    });
}

#[test]
fn any_form_of_stale_read_forbids_a_write() {
    for balance in BALANCES {
        tell(SCHEMA, async |pair| {
            go_stale(pair, "SELECT", balance).await;
            assert_eq!(pair.second(WITHDRAW_AGAIN).await, "40001", "{balance}");
        });
    }
}

#[test]
fn a_stale_transaction_can_neither_write_nor_lock_in_any_way() {
    tell_catching("take-a-session-lock-while-stale", SCHEMA, async |pair| {
        go_stale(pair, "SAVEPOINT s", SUM).await;
        for sql in [
            WITHDRAW_AGAIN,
            "UPDATE people SET visits = 7 WHERE id = 2",
            "DELETE FROM people WHERE id = 9",
            "SELECT FROM people WHERE id = 2 FOR KEY SHARE",
            "SELECT pg_advisory_xact_lock(1)",
            "SELECT pg_try_advisory_lock(1)",
            "SELECT setval('receipts', 5)",
            "SELECT nextval('receipts')",
            "LOCK people",
            "TRUNCATE people",
            "CREATE TABLE kept AS TABLE people",
        ] {
            assert_eq!(pair.second(sql).await, "40001", "{sql}");
            assert_eq!(pair.second("ROLLBACK TO s").await, "ROLLBACK");
        }
    });
}

#[test]
fn catching_the_error_does_not_make_a_stale_transaction_fresh() {
    tell_catching("forget-staleness-at-a-savepoint", SCHEMA, async |pair| {
        go_stale(pair, "SAVEPOINT s", SUM).await;
        assert_eq!(pair.second(WITHDRAW_AGAIN).await, "40001");
        pair.second("ROLLBACK TO s").await;
        let handled = format!(
            "DO $$ BEGIN BEGIN {WITHDRAW_AGAIN}; EXCEPTION WHEN OTHERS THEN NULL; END; {WITHDRAW_AGAIN}; END $$"
        );
        assert_eq!(pair.second(&handled).await, "40001");
    });
}

#[test]
fn a_write_that_was_made_before_a_stale_read_is_not_committed() {
    tell_catching("commit-while-stale", SCHEMA, async |pair| {
        let balance = "SELECT balance FROM wallets WHERE id = 4";
        go_stale(pair, WITHDRAW_AGAIN, balance).await;
        assert_eq!(pair.second("COMMIT").await, "40001");
        assert_eq!(pair.first(SUM).await, "0");
    });
}

/// The lock's fence has its timestamp already, so the last read is behind a later arrival fence too.
#[test]
fn a_read_that_is_older_than_a_lock_still_fails_at_once() {
    tell_catching("only-mark-a-read-behind-a-lock", SCHEMA, async |pair| {
        pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
        pair.first(&format!("{VISIT}; {WITHDRAW}")).await;
        let other_read = "SELECT pg_advisory_xact_lock(1); SELECT visits FROM people WHERE id = 2";
        assert_eq!(pair.second(other_read).await, "0");
        assert_eq!(pair.second(SUM).await, "40001");
    });
}

#[test]
fn an_update_that_matches_nothing_is_a_read() {
    for (change, answer) in [("SELECT", "UPDATE 1"), (VISIT, "40001")] {
        for sql in [
            "UPDATE movements SET amount = 0 WHERE id = 2",
            "UPDATE wallets SET balance = 5 WHERE id = 4 AND balance = 0",
        ] {
            tell(SCHEMA, async |pair| {
                pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
                pair.first(&format!("{change}; {WITHDRAW}")).await;
                assert_eq!(pair.second(sql).await, answer, "{change}; {sql}");
            });
        }
    }
}

#[test]
fn a_read_is_fresh_if_its_answer_is_unchanged_or_changes_only_afterwards() {
    tell(SCHEMA, async |pair| {
        pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
        pair.first(&format!("{VISIT}; INSERT INTO movements VALUES (9, 5, 70)"))
            .await;
        assert_eq!(pair.second(SUM).await, "100");
        pair.first(WITHDRAW).await;
        assert_eq!(pair.second(WITHDRAW_AGAIN).await, "INSERT 0 1");
        assert_eq!(pair.second("COMMIT").await, "COMMIT");
    });
}

#[test]
fn an_audits_cursor_does_not_fail_for_a_later_statements_sake() {
    tell_catching("move-under-an-audits-cursor", SCHEMA, async |pair| {
        pair.second(&format!("{BEGIN}; DECLARE c CURSOR FOR {SUM}"))
            .await;
        pair.first(WITHDRAW).await;
        assert_eq!(pair.second(BALANCES[1]).await, "100");
        assert_eq!(pair.second("FETCH c").await, "100");
    });
}

#[test]
fn an_audit_does_not_move_past_the_drop_of_a_table() {
    tell(SCHEMA, async |pair| {
        pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
        pair.first(&format!("{WITHDRAW}; DROP TABLE wallets")).await;
        assert_eq!(pair.second(SUM).await, "100");
        assert_eq!(pair.second(BALANCES[1]).await, "100");
    });
}

#[test]
fn a_read_only_transaction_keeps_its_first_snapshot_unless_it_may_yet_write() {
    for (begin, sum) in [
        ("SET TRANSACTION READ ONLY", "100"),
        ("SAVEPOINT s; SET TRANSACTION READ ONLY", "0"),
        ("SELECT 1; SET TRANSACTION READ ONLY", "0"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(&format!("{BEGIN}; {begin}; {LOAD_USER}")).await;
            pair.first(WITHDRAW).await;
            assert_eq!(pair.second(SUM).await, sum, "{begin}");
        });
    }
}

#[test]
fn definitions_that_have_changed_make_a_read_stale() {
    let schema = format!(
        "{SCHEMA}; CREATE TABLE fees (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_fees PARTITION OF fees FOR VALUES FROM (0) TO (10)"
    );
    let partition = "CREATE TABLE new_fees PARTITION OF fees FOR VALUES FROM (10) TO (20); \
                     INSERT INTO fees VALUES (15)";
    for (definition, read, old) in [
        (partition, "SELECT count(*) FROM fees", "0"),
        (partition, "SELECT to_regclass('new_fees')", "null"),
        ("TRUNCATE wallets", BALANCES[1], "100"),
    ] {
        tell(&schema, async |pair| {
            pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
            pair.first(definition).await;
            assert_eq!(pair.second(read).await, old, "{read}");
            assert_eq!(pair.second(WITHDRAW_AGAIN).await, "40001", "{read}");
        });
    }
}

/// The client learns that a table is missing, though it was created before the statement was sent.
#[test]
fn an_error_that_a_later_definition_would_have_prevented_is_a_stale_read() {
    let look =
        "BEGIN PERFORM FROM paid; RETURN 1; EXCEPTION WHEN undefined_table THEN RETURN 0; END";
    let schema = format!(
        "{SCHEMA}; CREATE FUNCTION look() RETURNS int LANGUAGE plpgsql AS '{look}';
        CREATE FUNCTION stable_look() RETURNS int STABLE LANGUAGE plpgsql AS '{look}'"
    );
    for (read, answer, is_parsed) in [
        ("TABLE paid", "42P01", false),
        ("TABLE paid", "42P01", true),
        ("SELECT look()", "0", false),
        ("SELECT stable_look()", "0", false),
    ] {
        tell(&schema, async |pair| {
            for (definition, verdict) in [
                ("CREATE TABLE other ()", "INSERT 0 1"),
                ("CREATE TABLE paid ()", "40001"),
            ] {
                pair.second(&format!("{BEGIN}; {LOAD_USER}; SAVEPOINT s"))
                    .await;
                pair.first(definition).await;
                let found = match is_parsed {
                    true => pair.second_parses(read).await,
                    false => pair.second(read).await,
                };
                assert_eq!(found, answer, "{read}");
                pair.second("ROLLBACK TO s").await;
                assert_eq!(pair.second(WITHDRAW_AGAIN).await, verdict, "{read}");
                pair.second("ROLLBACK").await;
            }
        });
    }
}

#[test]
fn a_trigger_that_runs_at_commit_reads_what_was_committed_before() {
    let check = format!(
        "{SCHEMA}; CREATE FUNCTION covered() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT balance FROM wallets WHERE id = 4) < 100 THEN RAISE 'overdrawn'; END IF;
            RETURN NEW; END $$;
        CREATE CONSTRAINT TRIGGER covered AFTER INSERT ON people INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION covered()"
    );
    tell(&check, async |pair| {
        let insert = format!("{BEGIN}; INSERT INTO people VALUES (3, 0); {LOAD_USER}");
        pair.second(&insert).await;
        pair.first(WITHDRAW).await;
        assert_eq!(pair.second("COMMIT").await, "P0001");
    });
}

/// Sends `sql`, and leaves its answer unread.
async fn send_ahead(pair: &Pair<'_>, client: &mut Client, sql: &str) {
    let (host, patience) = (pair.cluster.host(), Duration::from_millis(100));
    assert!(host.timeout(patience, client.execute(sql)).await.is_err());
}

/// Each call gets the answer to the call before it.
#[test]
fn a_statement_that_is_sent_before_any_answer_has_come_is_fresh_too() {
    tell_catching("raise-no-fence-on-arrival", SCHEMA, async |pair| {
        let mut client = pair.cluster.connect(1).await.unwrap();
        let begin = format!("BEGIN; SELECT pg_sleep(1); {LOAD_USER}");
        send_ahead(pair, &mut client, &begin).await;
        pair.first(WITHDRAW).await;
        assert_eq!(run(&mut client, SUM).await, "0", "the user's visits");
        assert_eq!(run(&mut client, "COMMIT").await, "0", "the sum");
    });
}

/// A read that took the row for unchanged would leave the snapshot behind it, and the update would fail.
#[test]
fn a_row_that_was_changed_and_changed_back_can_be_read_and_then_updated() {
    for before in ["SELECT", "SELECT pg_advisory_xact_lock(1)"] {
        tell(SCHEMA, async |pair| {
            pair.second(&format!("{BEGIN}; {LOAD_USER}")).await;
            pair.first("UPDATE wallets SET balance = 0").await;
            pair.first("UPDATE wallets SET balance = 100").await;
            // This renews the shard's lease, without which it could vouch for no row.
            assert_eq!(pair.first(BALANCES[1]).await, "100");
            let read = format!("{before}; {}", BALANCES[1]);
            assert_eq!(pair.second(&read).await, "100");
            let withdraw = "UPDATE wallets SET balance = 0 WHERE id = 4";
            assert_eq!(pair.second(withdraw).await, "UPDATE 1", "{before}");
            assert_eq!(pair.second("COMMIT").await, "COMMIT");
        });
    }
}
