//! What an operator sees of waits and of work, from another coordinator, and how it ends a blocker.

use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Protocol, Request};

use crate::pair::{Pair, run, tell};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner text);
    CREATE INDEX ON accounts (owner);
    INSERT INTO accounts SELECT n, 100, 'owner ' || n FROM generate_series(1, 50) n";
const BLOCKED: &str = "SELECT blocker.application_name, blocker.state, waiter.wait_event
    FROM pg_stat_activity waiter JOIN pg_stat_activity blocker ON blocker.pid = ANY (pg_blocking_pids(waiter.pid))";
/// The usual query of PostgreSQL's users, from before there was a function for it.
const BLOCKED_BY_LOCKS: &str = "SELECT DISTINCT a.application_name FROM pg_locks w
    JOIN pg_locks h ON h.locktype = w.locktype AND h.pid <> w.pid AND h.granted
        AND h.relation IS NOT DISTINCT FROM w.relation AND h.objid IS NOT DISTINCT FROM w.objid
        AND h.transactionid IS NOT DISTINCT FROM w.transactionid
    JOIN pg_stat_activity a ON a.pid = h.pid WHERE NOT w.granted";
const END_BLOCKERS: &str = "SELECT pg_terminate_backend(pid, 5000)
    FROM (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity) blockers (pid)";

async fn session(pair: &Pair<'_>, sql: &str) -> Client {
    let mut client = pair.cluster.connect(0).await.unwrap();
    client.execute(sql).await.unwrap();
    client
}

#[test]
fn a_blocker_of_any_kind_is_found_and_ended_from_another_coordinator() {
    let update = "UPDATE accounts SET balance = 0 WHERE id = 7";
    let kinds = [
        (update, update, "transactionid"),
        ("SELECT FROM accounts FOR SHARE", update, "transactionid"),
        (
            "SELECT pg_advisory_lock(5)",
            "SELECT pg_advisory_lock(5)",
            "advisory",
        ),
        ("LOCK accounts", update, "relation"),
        (update, "ALTER TABLE accounts DROP owner", "relation"),
    ];
    for (hold, want, event) in kinds {
        tell(SCHEMA, async |pair| {
            let mut blocker = session(
                pair,
                &format!("SET application_name = batch; BEGIN; {hold}"),
            )
            .await;
            let mut waiter =
                session(pair, "SET default_transaction_isolation = 'read committed'").await;
            let operator = async {
                pair.cluster.host().sleep(Duration::from_secs(6)).await;
                assert_eq!(
                    pair.second(BLOCKED).await,
                    format!("batch idle in transaction {event}"),
                    "{hold}"
                );
                assert_eq!(pair.second(BLOCKED_BY_LOCKS).await, "batch", "{hold}");
                let table = pair
                    .second("SELECT DISTINCT relname FROM ledgerline.lock_waits")
                    .await;
                assert_eq!(
                    table,
                    if event == "advisory" {
                        "null"
                    } else {
                        "accounts"
                    },
                    "{hold}"
                );
                assert_eq!(pair.second(END_BLOCKERS).await, "t");
            };
            zip(waiter.execute(want), operator).await.0.unwrap();
            assert_eq!(blocker.last_words().await, "57P01");
            assert_eq!(pair.second(BLOCKED).await, "SELECT 0");
        });
    }
}

/// A lone `UPDATE` takes the fast path, where it is committed on another thread and not by its session.
#[test]
fn a_session_on_the_fast_path_is_shown_as_blocked_at_once() {
    let update = "UPDATE accounts SET balance = balance + 1 WHERE id = 7";
    let kinds = [
        (update, "transactionid"),
        ("LOCK accounts", "relation"),
        ("ALTER TABLE accounts DROP owner", "relation"),
    ];
    for (hold, event) in kinds {
        tell(SCHEMA, async |pair| {
            let mut waiter = session(pair, update).await;
            let hold = format!("SET application_name = batch; BEGIN; {hold}");
            let mut blocker = session(pair, &hold).await;
            let operator = async {
                pair.cluster.host().sleep(Duration::from_millis(300)).await;
                let expected = format!("batch idle in transaction {event}");
                assert_eq!(pair.second(BLOCKED).await, expected, "{hold}");
                let nameless = "SELECT count(*) FROM ledgerline.lock_waits WHERE pid IS NULL";
                assert_eq!(pair.second(nameless).await, "0", "{hold}");
                blocker.execute("ROLLBACK").await.unwrap();
            };
            zip(waiter.execute(update), operator).await.0.unwrap();
            assert_eq!(pair.second(BLOCKED).await, "SELECT 0");
        });
    }
}

#[test]
fn a_cancel_ends_only_the_statement_and_a_termination_the_session_too() {
    tell(SCHEMA, async |pair| {
        let mut sleeper = session(pair, "SELECT").await;
        for (function, state) in [("cancel", "57014"), ("terminate", "57P01")] {
            let operator = async {
                pair.cluster.host().sleep(Duration::from_secs(1)).await;
                let signal = format!(
                    "SELECT pg_{function}_backend(pid) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(99)'"
                );
                assert_eq!(pair.second(&signal).await, "t");
            };
            assert_eq!(
                zip(run(&mut sleeper, "SELECT pg_sleep(99)"), operator)
                    .await
                    .0,
                state
            );
        }
        assert_eq!(
            pair.second("SELECT count(*), pg_cancel_backend(1) FROM pg_stat_activity")
                .await,
            "2 f"
        );
    });
}

#[test]
fn a_role_sees_and_signals_only_what_it_has_been_allowed_to() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE ROLE app LOGIN; CREATE ROLE other LOGIN")
            .await;
        let mut app = pair.cluster.log_in(0, "app", "ledgerline").await.unwrap();
        let mut other = pair.cluster.log_in(1, "other", "ledgerline").await.unwrap();
        run(&mut app, "SELECT 'a secret'").await;
        let look = "SELECT query, state FROM pg_stat_activity WHERE usename = 'app'";
        let recall = "SELECT query FROM pg_stat_statements WHERE userid = 'app'::regrole";
        let cancel = |role| {
            format!(
                "SELECT DISTINCT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = '{role}'"
            )
        };
        assert_eq!(run(&mut other, look).await, "<insufficient privilege> null");
        assert_eq!(run(&mut other, recall).await, "<insufficient privilege>");
        for refused in [
            &cancel("app"),
            "TABLE ledgerline.lock_waits",
            "SELECT pg_stat_statements_reset()",
            "SET log_min_duration_statement = 0",
            "ALTER ROLE other SET log_min_duration_statement = -1",
        ] {
            assert_eq!(run(&mut other, refused).await, "42501", "{refused}");
        }
        pair.first("GRANT pg_monitor, pg_signal_backend TO other")
            .await;
        assert_eq!(run(&mut other, look).await, "SELECT 'a secret' idle");
        assert_eq!(run(&mut other, recall).await, "SELECT $1");
        assert_eq!(run(&mut other, &cancel("app")).await, "t");
        assert_eq!(run(&mut other, &cancel("ledgerline")).await, "42501");
    });
}

#[test]
fn a_key_that_is_waited_for_is_named_only_to_a_role_that_may_read_its_table() {
    tell(SCHEMA, async |pair| {
        let update = "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 7";
        pair.first("CREATE ROLE watcher IN ROLE pg_monitor").await;
        pair.first(update).await;
        let mut waiter = session(pair, "SELECT").await;
        let operator = async {
            pair.cluster.host().sleep(Duration::from_secs(1)).await;
            for (role, key) in [("none", "(id)=(7)"), ("watcher", "null")] {
                for view in ["lock_waits", "hot_keys"] {
                    let look =
                        format!("SET ROLE {role}; SELECT relname, key FROM ledgerline.{view}");
                    assert_eq!(pair.second(&look).await, format!("accounts {key}"));
                }
            }
            pair.first("ROLLBACK").await;
        };
        zip(waiter.execute(update), operator).await.0.unwrap();
    });
}

#[test]
fn counts_add_up_over_coordinators_and_a_call_that_is_run_again_unseen_counts_once() {
    tell(SCHEMA, async |pair| {
        pair.first("SELECT pg_stat_reset()").await;
        for place in 0..2 {
            let mut client = pair.cluster.connect(place).await.unwrap();
            // There is no account 99, which loses the bet of a blind transaction.
            for id in [1, 2, 3, 99] {
                let debit = Request::new(
                    "UPDATE accounts SET balance = balance - 1 WHERE id = $1",
                    [id],
                );
                let whole = [Request::new("BEGIN", []), debit, Request::new("COMMIT", [])];
                client
                    .send(&whole, Protocol::Prepared)
                    .await
                    .last()
                    .unwrap();
            }
            run(
                &mut client,
                &format!("SELECT id FROM accounts WHERE owner = 'owner {place}1'"),
            )
            .await;
            run(&mut client, "SELECT sum(balance) / 0 FROM accounts").await;
            run(
                &mut client,
                "BEGIN; SELECT count(*) FROM accounts WHERE balance > 0; ROLLBACK",
            )
            .await;
        }
        let database = "SELECT xact_commit, xact_rollback, tup_updated FROM pg_stat_database WHERE datname = current_database()";
        assert_eq!(pair.first(database).await, "11 4 6");
        let statements = "SELECT query, calls, rows FROM pg_stat_statements WHERE query LIKE 'UPDATE%' OR query = 'BEGIN' ORDER BY 1";
        assert_eq!(
            pair.first(statements).await,
            "BEGIN 10 0 UPDATE accounts SET balance = balance - $2 WHERE id = $1 8 6"
        );
        let paths = "SELECT fast_path_calls > 0, round_trips >= calls - fast_path_calls FROM ledgerline.statements WHERE query LIKE 'UPDATE%'";
        assert_eq!(pair.first(paths).await, "t t");
        assert_eq!(
            pair.first("SELECT seq_scan, idx_scan, n_tup_upd FROM pg_stat_user_tables")
                .await,
            "2 10 6"
        );
        assert_eq!(
            pair.first("SELECT idx_scan FROM pg_stat_user_indexes ORDER BY indexrelname")
                .await,
            "2 8"
        );
    });
}

#[test]
fn sizes_follow_the_rows() {
    tell(SCHEMA, async |pair| {
        let sizes =
            "SELECT pg_relation_size('accounts') / 100000, pg_relation_size('accounts_pkey'),
            pg_indexes_size('accounts') = pg_relation_size('accounts_owner_idx'),
            pg_total_relation_size('accounts') = pg_database_size(current_database())";
        assert_eq!(pair.first(sizes).await, "0 0 t t");
        pair.first(
            "INSERT INTO accounts SELECT n, 0, repeat('x', 1000) FROM generate_series(101, 400) n",
        )
        .await;
        pair.cluster.host().sleep(Duration::from_secs(1)).await;
        assert_eq!(pair.second(sizes).await, "3 0 t t");
    });
}

#[test]
fn a_statement_that_leaves_the_fast_path_says_why() {
    let pay = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let cases: [(&[&str], &str, &str); _] = [
        (&[pay, "SELECT balance FROM accounts WHERE id = 1"], "", ""),
        (&["BEGIN", pay, "COMMIT"], "UPDATE", "one round trip"),
        (
            &[&format!(
                "BEGIN; {pay}; SELECT count(*) FROM accounts; COMMIT"
            )],
            "SELECT",
            "is a query",
        ),
        (
            &[&format!("BEGIN; {pay}; SAVEPOINT s; COMMIT")],
            "SAVEPOINT",
            "comes between",
        ),
        (
            &[&format!("BEGIN; {pay}000; COMMIT")],
            "COMMIT",
            "was missing",
        ),
        (
            &["INSERT INTO accounts SELECT max(id) + 1 FROM accounts"],
            "INSERT",
            "rows of a query",
        ),
    ];
    for (requests, culprit, words) in cases {
        tell(SCHEMA, async |pair| {
            let mut client = session(pair, "SELECT pg_stat_statements_reset()").await;
            for request in requests.repeat(3) {
                client.execute(request).await.unwrap();
            }
            let reasons = format!(
                "SELECT slow_path_reason FROM ledgerline.statements WHERE query LIKE '{culprit}%' AND slow_path_reason IS NOT NULL"
            );
            let found = pair.second(&reasons).await;
            assert!(
                found.contains(words) && words.is_empty() == (found == "SELECT 0"),
                "{requests:?}: {found}"
            );
        });
    }
}

#[test]
fn a_read_that_goes_beside_its_timestamp_counts_its_round_trip() {
    tell(SCHEMA, async |pair| {
        for _ in 0..5 {
            pair.second("SELECT balance FROM accounts WHERE id = 7")
                .await;
        }
        let trips = "SELECT calls, round_trips >= calls FROM ledgerline.statements WHERE query LIKE 'SELECT balance%'";
        assert_eq!(pair.first(trips).await, "5 t");
    });
}
