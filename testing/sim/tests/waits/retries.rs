//! What an unseen retry puts back, and what an error may claim of a request that has committed in part.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Failure, Protocol, Request};

use crate::pair::{Pair, run, tell, tell_catching};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, owner int UNIQUE, n bigint);
    INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)";
const SHOW: &str = "SELECT n FROM t ORDER BY id";
const RIVAL: &str = "BEGIN; UPDATE t SET n = n + 1 WHERE id = 2";
const PAY_ONE: &str = "UPDATE t SET n = n + 100 WHERE owner = 1";
const PAY_TWO: &str = "UPDATE t SET n = n + 100 WHERE owner = 2";
const MOMENT: Duration = Duration::from_millis(100);

fn block(body: &str) -> String {
    format!("DO $$ DECLARE c refcursor; v bigint; BEGIN {body}; END $$")
}

/// The second client's answer to `sql`, which loses a race for the second row.
async fn losing(pair: &mut Pair<'_>, sql: &str) -> String {
    pair.first(RIVAL).await;
    pair.waiting(sql, "COMMIT").await
}

#[test]
fn a_statement_after_a_procedures_commit_is_retried_by_itself() {
    for level in ["DEFAULT", "'read committed'"] {
        tell(SCHEMA, async |pair| {
            (pair.second(&format!("SET default_transaction_isolation = {level}"))).await;
            let payroll = block(&format!("{PAY_ONE}; COMMIT; {PAY_TWO}"));
            assert_eq!(losing(pair, &payroll).await, "DO");
            assert_eq!(pair.first(SHOW).await, "100 101");
        });
    }
}

#[test]
fn a_routines_statement_is_retried_whatever_came_before_it() {
    tell(SCHEMA, async |pair| {
        (pair.second("CREATE SEQUENCE s")).await;
        let body = format!("PERFORM setval('s', 7), pg_advisory_unlock_all(); {PAY_TWO}");
        assert_eq!(losing(pair, &block(&body)).await, "DO");
        assert_eq!(pair.first(SHOW).await, "0 101");
    });
    assert!(base::probe::has_reached(
        "sql: a routine's statement is run again at a later snapshot"
    ));
}

#[test]
fn a_routines_statement_that_is_retried_takes_a_session_lock_once() {
    tell(SCHEMA, async |pair| {
        let body =
            "UPDATE t SET n = n + 100 FROM pg_try_advisory_lock(7) got WHERE got AND owner = 2";
        assert_eq!(losing(pair, &block(body)).await, "DO");
        let unlock = "SELECT pg_advisory_unlock(7), pg_advisory_unlock(7)";
        assert_eq!(pair.second(unlock).await, "t f");
    });
}

#[test]
fn skip_locked_looks_again_after_a_procedures_commit() {
    tell(SCHEMA, async |pair| {
        let drain = block(
            "COMMIT; SELECT id INTO STRICT v FROM t WHERE owner = 2 AND pg_sleep(2 + 0 * id) IS NOT NULL
             LIMIT 1 FOR UPDATE SKIP LOCKED",
        );
        assert_eq!(pair.waiting(&drain, PAY_TWO).await, "DO");
    });
}

#[test]
fn only_a_call_that_has_committed_nothing_is_told_to_run_again() {
    for (ending, answer, left) in [("COMMIT", "40003", "100 1"), ("ROLLBACK", "40001", "0 1")] {
        tell(SCHEMA, async |pair| {
            (pair.second("SET default_transaction_isolation = serializable")).await;
            let body = format!("{PAY_ONE}; {ending}; PERFORM sum(n) FROM t; {PAY_TWO}");
            assert_eq!(losing(pair, &block(&body)).await, answer);
            assert_eq!(pair.first(SHOW).await, left);
            // The next request is judged by itself.
            pair.second("BEGIN; TABLE t").await;
            assert_eq!(losing(pair, PAY_TWO).await, "40001");
        });
    }
}

#[test]
fn a_procedure_stays_serializable_however_that_was_asked_for() {
    let check = "ASSERT current_setting('transaction_isolation') = 'serializable'";
    let call = block(&format!(
        "{check}; {PAY_ONE}; COMMIT; {check}; ROLLBACK; {check}"
    ));
    for (way, reconnects) in [
        ("SET default_transaction_isolation = serializable", false),
        (
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            false,
        ),
        (
            "SELECT set_config('default_transaction_isolation', 'serializable', false)",
            false,
        ),
        (
            "ALTER ROLE CURRENT_USER SET default_transaction_isolation = serializable",
            true,
        ),
    ] {
        tell(SCHEMA, async |pair| {
            let mut client = pair.cluster.connect(0).await.unwrap();
            client.execute(way).await.unwrap();
            if reconnects {
                client = pair.cluster.connect(0).await.unwrap();
                assert_eq!(run(&mut client, &call).await, "DO", "{way}");
                client.execute("RESET ALL").await.unwrap();
            }
            assert_eq!(run(&mut client, &call).await, "DO", "{way}");
        });
    }
}

#[test]
fn each_call_of_a_batch_may_commit() {
    tell(SCHEMA, async |pair| {
        let body = format!("BEGIN {PAY_ONE}; COMMIT; {PAY_TWO}; END");
        pair.first(&format!(
            "CREATE PROCEDURE pay() LANGUAGE plpgsql AS '{body}'"
        ))
        .await;
        let mut client = pair.cluster.connect(0).await.unwrap();
        let first = "UPDATE t SET n = n + 1 WHERE id = 1";
        for (last, state, balances) in [
            ("CALL pay()", None, "301 300"),
            ("SELECT 1 / (n - n) FROM t", Some("22012"), "502 400"),
        ] {
            let batch = [first, "CALL pay()", "CALL pay()", last].map(Request::from);
            let failure = client.send(&batch, Protocol::Prepared).await.failure;
            assert_eq!(failure.as_ref().and_then(Failure::state), state);
            assert_eq!(pair.first(SHOW).await, balances);
        }
        assert_eq!(pair.first("SELECT 1; CALL pay()").await, "2D000");
    });
}

const TOTAL: &str =
    "CREATE FUNCTION total(c refcursor, closes bool) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE item int; sum int := 0; BEGIN
        LOOP FETCH c INTO item; EXIT WHEN NOT FOUND; sum := sum + item; END LOOP;
        IF closes THEN CLOSE c; END IF;
        RETURN sum;
    END $$";

fn settle(dues: &str, closes: bool) -> String {
    block(&format!(
        "OPEN c FOR SELECT {dues} FROM generate_series(100, 300, 100) due; MOVE c;
         UPDATE t SET n = n + owed FROM total(c, {closes}) owed WHERE owner = 2"
    ))
}

#[test]
fn a_retried_statement_finds_each_cursor_as_its_first_run_did() {
    for closes in [false, true] {
        tell(SCHEMA, async |pair| {
            pair.first(TOTAL).await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(losing(pair, &settle("due", closes)).await, "DO");
            assert_eq!(pair.second(SHOW).await, "0 501");
        });
    }
}

#[test]
fn what_a_cursors_query_has_written_is_not_lost_to_a_retry() {
    tell(SCHEMA, async |pair| {
        let charge = "CREATE FUNCTION charge(due int) RETURNS int LANGUAGE sql AS
            'UPDATE t SET n = n - due WHERE id = 1 RETURNING due'";
        pair.first(&format!("{TOTAL}; {charge}")).await;
        assert_eq!(losing(pair, &settle("charge(due)", false)).await, "DO");
        assert_eq!(pair.first(SHOW).await, "-600 501");
    });
}

#[test]
fn a_retry_gives_an_unnamed_cursor_the_same_name() {
    tell(SCHEMA, async |pair| {
        let open = block(&format!(
            "OPEN c FOR SELECT 7; PERFORM sum(n) FROM t; {PAY_TWO}"
        ));
        let whole =
            format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {open}; FETCH \"<unnamed portal 1>\"");
        assert_eq!(losing(pair, &whole).await, "7");
    });
}

const FRESH: &str = "(SELECT count(*) FROM pg_logical_slot_get_changes('books', NULL, NULL)
    WHERE data LIKE 'table public.payments:%')";

async fn make_three_payments(pair: &mut Pair<'_>) {
    (pair.first("CREATE TABLE payments (id int PRIMARY KEY)")).await;
    (pair.first("SELECT pg_create_logical_replication_slot('books', 'test_decoding')")).await;
    (pair.first("INSERT INTO payments VALUES (1), (2), (3)")).await;
}

#[test]
fn a_slots_changes_are_taken_once_whatever_becomes_of_a_statement() {
    let poll = format!("UPDATE t SET n = n + 100 * count FROM {FRESH} fresh WHERE owner = 2");
    let advance = "SELECT pg_replication_slot_advance('books', pg_current_wal_lsn())";
    let seen = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t";
    for (before, answer) in [
        ("SELECT 1", "UPDATE 1"),
        (
            "SET default_transaction_isolation = serializable",
            "UPDATE 1",
        ),
        (seen, "40001"),
        (&format!("{seen}; SELECT {FRESH}"), "40001"),
        (&format!("{seen}; {advance}"), "40001"),
    ] {
        tell(SCHEMA, async |pair| {
            make_three_payments(pair).await;
            pair.second(before).await;
            assert_eq!(losing(pair, &poll).await, answer, "{before}");
            pair.second("ROLLBACK").await;
            assert_eq!(pair.second(&poll).await, "UPDATE 1");
            assert_eq!(pair.first(&poll).await, "UPDATE 1");
            assert_eq!(pair.first(SHOW).await, "0 301", "{before}");
        });
    }
}

#[test]
fn after_an_error_under_a_savepoint_only_a_commit_moves_a_slot() {
    for (end, left) in [("ROLLBACK", "3"), ("COMMIT", "0")] {
        tell(SCHEMA, async |pair| {
            make_three_payments(pair).await;
            let take = format!("SELECT {FRESH}");
            pair.second(&format!("BEGIN; {take}; SAVEPOINT s")).await;
            assert_eq!(pair.second("SELECT 1 / 0").await, "22012");
            pair.second("ROLLBACK TO s").await;
            assert_eq!(pair.second(end).await, end);
            assert_eq!(pair.second(&take).await, left);
        });
    }
}

#[test]
fn a_lock_timeout_does_not_start_again_at_a_handover() {
    tell(SCHEMA, async |pair| {
        let (host, mut client) = (pair.cluster.host(), pair.cluster.connect(1).await.unwrap());
        pair.first(RIVAL).await;
        client
            .execute("SET lock_timeout = '60s'; BEGIN")
            .await
            .unwrap();
        let began = host.now();
        let waiter = async { (run(&mut client, PAY_TWO).await, host.now() - began) };
        let restart = async {
            host.sleep(100 * MOMENT).await;
            pair.hand_over_every_shard().await;
        };
        let ((answer, waited), ()) = zip(waiter, restart).await;
        assert_eq!((&answer[..], waited.as_secs()), ("55P03", 60));
    });
}

#[test]
fn a_queue_whose_coordinator_has_no_oracle_holds_its_row_for_one_failover() {
    tell_catching("wait-afresh-for-a-lost-oracle", SCHEMA, async |pair| {
        let (cluster, host) = (pair.cluster, pair.cluster.host());
        let claim = "UPDATE t SET n = 5 WHERE id = 2";
        pair.first(&format!("BEGIN; {claim}")).await;
        let queue = async |_| {
            let mut client = cluster.connect(1).await.unwrap();
            client.execute("BEGIN").await.unwrap();
            client
                .execute("SELECT n FROM t WHERE id = 1")
                .await
                .unwrap();
            assert_eq!(run(&mut client, &format!("{claim}; COMMIT")).await, "40001");
        };
        let outsider = async {
            host.sleep(10 * MOMENT).await;
            for oracle in cluster.oracles.iter() {
                cluster.network.cut(oracle, &cluster.coordinators[1]);
            }
            cluster.forbid_detours();
            pair.first("COMMIT; BEGIN; SELECT 1").await;
            let began = host.now();
            assert_eq!(pair.first(claim).await, "UPDATE 1");
            let waited = host.now() - began;
            assert!((15 * MOMENT..35 * MOMENT).contains(&waited), "{waited:?}");
        };
        zip(futures_util::future::join_all((0..4).map(queue)), outsider).await;
    });
}

#[test]
fn a_decline_with_any_code_gives_way_to_the_loss_of_any_lock() {
    for (lock, code, answer) in [
        ("pg_advisory_xact_lock(1)", "QP001", "40001"),
        ("pg_advisory_xact_lock(1)", "42501", "40001"),
        ("pg_advisory_lock(1)", "P0001", "08006"),
    ] {
        tell(SCHEMA, async |pair| {
            let (cluster, lock) = (pair.cluster, format!("BEGIN; SELECT {lock}"));
            pair.second(&lock).await;
            cluster.coordinators[1].pause();
            pair.first(&format!("{lock}; {PAY_ONE}; COMMIT")).await;
            let decline = format!(
                "IF (SELECT n FROM t WHERE id = 1) > 0 THEN RAISE 'no' USING ERRCODE = '{code}'; END IF"
            );
            let resume = async {
                cluster.host().sleep(MOMENT).await;
                cluster.coordinators[1].resume();
            };
            assert_eq!(zip(pair.second(&block(&decline)), resume).await.0, answer);
        });
    }
}

#[test]
fn a_transaction_is_given_no_change_twice_and_its_own_rollback_brings_none_back() {
    tell(SCHEMA, async |pair| {
        make_three_payments(pair).await;
        pair.second("BEGIN; SAVEPOINT s").await;
        assert_eq!(
            pair.second(&format!("SELECT 1 / ({FRESH} - 3)")).await,
            "22012"
        );
        let twice = format!("SELECT {FRESH} + 1 * {}", FRESH.replace("(*)", "(lsn)"));
        assert_eq!(pair.second(&format!("ROLLBACK TO s; {twice}")).await, "3");
        assert_eq!(pair.second(&twice).await, "0");
        assert_eq!(pair.first(&twice).await, "55006");
        pair.second("ROLLBACK").await;
        let last = format!("SELECT {FRESH}, pg_drop_replication_slot('books')");
        assert_eq!(pair.first(&last).await, "0 ");
    });
}

#[test]
fn no_handler_swallows_an_outage_that_a_slots_function_meets() {
    tell(SCHEMA, async |pair| {
        make_three_payments(pair).await;
        let (cluster, host) = (pair.cluster, pair.cluster.host());
        let mut client = cluster.connect(0).await.unwrap();
        let level = "SET default_transaction_isolation = 'repeatable read'";
        client.execute(level).await.unwrap();
        let poll = block(&format!(
            "PERFORM pg_sleep(1); UPDATE t SET n = {FRESH} WHERE id = 1; EXCEPTION WHEN OTHERS THEN NULL"
        ));
        let outage = async {
            host.sleep(9 * MOMENT).await;
            cluster.oracles.iter().for_each(|it| it.pause());
            host.sleep(150 * MOMENT).await;
            cluster.heal();
        };
        assert_eq!(zip(run(&mut client, &poll), outage).await.0, "DO");
        assert_eq!(pair.first(SHOW).await, "3 0");
    });
}

#[test]
fn an_error_at_a_sync_arrives_whole_behind_a_deferred_triggers_notice() {
    let trigger = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN RAISE NOTICE 'checking'; RAISE EXCEPTION 'no'; END $$;
        CREATE CONSTRAINT TRIGGER refuse AFTER INSERT ON t INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION refuse()";
    tell(&format!("{SCHEMA}; {trigger}"), async |pair| {
        let mut client = pair.cluster.connect(0).await.unwrap();
        let insert = [Request::new("INSERT INTO t VALUES ($1) RETURNING id", [3])];
        let sending = client.send(&insert, Protocol::Extended);
        let replies = (pair.cluster.host().timeout(10 * MOMENT, sending).await).unwrap();
        assert_eq!(replies.notices, ["checking"]);
        assert_eq!(replies.succeeded, []);
        assert_eq!(replies.failure.unwrap().state(), Some("P0001"));
    });
}

#[test]
fn a_number_that_an_error_has_shown_is_not_drawn_again() {
    tell(
        "CREATE TABLE entries (id serial PRIMARY KEY, n int)",
        async |pair| {
            let insert = "INSERT INTO entries (n) VALUES (1)";
            pair.first("INSERT INTO entries VALUES (6)").await;
            for id in 1..=8 {
                let answer = if id == 6 { "23505" } else { "INSERT 0 1" };
                assert_eq!(pair.first(insert).await, answer, "{id}");
            }
        },
    );
}

#[test]
fn a_stopping_coordinator_lets_a_driver_tidy_up_after_its_commit() {
    tell(SCHEMA, async |pair| {
        let (host, mut client) = (pair.cluster.host(), pair.cluster.connect(1).await.unwrap());
        client.execute("PREPARE old AS SELECT 1").await.unwrap();
        client.execute(PAY_ONE).await.unwrap();
        let driver = async {
            host.sleep(MOMENT).await;
            assert_eq!(run(&mut client, "DEALLOCATE old").await, "DEALLOCATE");
            let reset = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";
            assert_eq!(run(&mut client, reset).await, "RESET");
            assert_eq!(run(&mut client, PAY_ONE).await, "57P01");
        };
        zip(pair.cluster.coordinators[1].terminate(&host), driver).await;
        assert_eq!(pair.first(SHOW).await, "100 0");
    });
}

#[test]
fn nor_is_a_driver_that_stalls_before_it_tidies_up_told_to_run_its_call_again() {
    for (before, after, words) in [
        ("PREPARE _pg3_0 AS SELECT 1", None, ""),
        ("RESET ALL", None, ""),
        ("PREPARE _pg3_0 AS SELECT 1", Some(SHOW), "57P01"),
        ("PREPARE old AS SELECT 1", None, "57P01"),
    ] {
        for stall in [MOMENT, 30 * MOMENT] {
            tell(SCHEMA, async |pair| {
                let (host, mut client) =
                    (pair.cluster.host(), pair.cluster.connect(1).await.unwrap());
                for sql in [before, PAY_ONE].into_iter().chain(after) {
                    client.execute(sql).await.unwrap();
                }
                host.sleep(stall).await;
                let stop = pair.cluster.coordinators[1].terminate(&host);
                assert_eq!(zip(stop, client.last_words()).await.1, words, "{before}");
            });
        }
    }
}

#[test]
fn a_transaction_that_is_sent_whole_times_out_on_time() {
    let pay = |id| format!("UPDATE t SET n = 5 WHERE id = {id}");
    for (timeout, state) in [("statement_timeout", "57014"), ("lock_timeout", "55P03")] {
        for sql in [pay(2), format!("BEGIN; {}; {}; COMMIT", pay(1), pay(2))] {
            tell(SCHEMA, async |pair| {
                pair.second(&format!("SET {timeout} = '4s'")).await;
                pair.second(&sql).await;
                pair.first(RIVAL).await;
                let began = pair.cluster.host().now();
                assert_eq!(pair.second(&sql).await, state);
                let waited = pair.cluster.host().now() - began;
                assert!((40 * MOMENT..41 * MOMENT).contains(&waited), "{waited:?}");
            });
        }
    }
}

#[test]
fn so_does_one_whose_shards_do_not_answer() {
    let pay = |id| format!("UPDATE t SET n = 5 WHERE id = {id}");
    for sql in [pay(2), format!("BEGIN; {}; {}; COMMIT", pay(1), pay(2))] {
        // It is first speculated, and later follows templates.
        for earlier_runs in [1, 8] {
            tell(SCHEMA, async |pair| {
                pair.second("SET statement_timeout = '4s'").await;
                for _ in 0..earlier_runs {
                    pair.second(&sql).await;
                }
                (pair.cluster.data_nodes.iter()).for_each(|it| pair.cluster.isolate(it));
                let began = pair.cluster.host().now();
                assert_eq!(pair.second(&sql).await, "57014");
                let waited = pair.cluster.host().now() - began;
                assert!((40 * MOMENT..41 * MOMENT).contains(&waited), "{waited:?}");
            });
        }
    }
}

#[test]
fn a_session_that_is_terminated_is_not_told_to_repeat_its_commit() {
    tell(SCHEMA, async |pair| {
        let pid = pair.second("SELECT pg_backend_pid()").await;
        pair.second(PAY_ONE).await;
        let terminate = format!("SELECT pg_terminate_backend({pid}, 500)");
        assert_eq!(pair.first(&terminate).await, "t");
        assert_eq!(pair.second("DEALLOCATE ALL").await, "DEALLOCATE ALL");
        assert_eq!(
            pair.second("SELECT pg_advisory_unlock_all()").await,
            "40003"
        );
    });
}

/// Sends `requests`, which lose a race for the second row while a migration waits for their first run.
async fn losing_beside_a_migration(
    pair: &mut Pair<'_>,
    client: &mut Client,
    requests: &[Request],
) -> Option<Failure> {
    let host = pair.cluster.host();
    pair.first(RIVAL).await;
    let migration = async {
        host.sleep(MOMENT).await;
        let altered = pair.waiting("ALTER TABLE t ADD note text", "COMMIT").await;
        assert_eq!(altered, "ALTER TABLE");
    };
    let both = zip(client.send(requests, Protocol::Extended), migration);
    let (replies, ()) = (host.timeout(30 * MOMENT, both).await).expect("both are answered");
    replies.failure
}

#[test]
fn a_migration_that_has_lost_its_gate_does_not_wait_for_a_lull() {
    tell_catching("outwait-without-a-gate", SCHEMA, async |pair| {
        let (cluster, host, is_over) = (pair.cluster, pair.cluster.host(), Cell::new(false));
        let write = |id| format!("BEGIN; UPDATE t SET n = n + 1 WHERE id = {id}");
        pair.first(&write(1)).await;
        let migration = async {
            let mut client = cluster.connect(1).await.unwrap();
            let altered = host.timeout(
                100 * MOMENT,
                run(&mut client, "ALTER TABLE t ADD note text"),
            );
            assert_eq!(altered.await.expect("it ends"), "ALTER TABLE");
            is_over.set(true);
        };
        let keep_writing = async |id: u32| {
            let mut client = cluster.connect(0).await.unwrap();
            client
                .execute("SET default_transaction_isolation = 'read committed'")
                .await
                .unwrap();
            host.sleep((40 + 2 * id) * MOMENT).await;
            while !is_over.get() {
                client.execute(&write(id)).await.unwrap();
                host.sleep(4 * MOMENT).await;
                client.execute("COMMIT").await.unwrap();
            }
        };
        let freeze = async {
            host.sleep(5 * MOMENT).await;
            cluster.coordinators[1].pause();
            host.sleep(45 * MOMENT).await;
            cluster.coordinators[1].resume();
            pair.first("COMMIT").await;
        };
        zip(
            zip(migration, freeze),
            zip(keep_writing(2), keep_writing(3)),
        )
        .await;
    });
}

#[test]
fn a_retry_that_waits_for_a_migration_does_not_hold_it_up() {
    tell(SCHEMA, async |pair| {
        let mut client = pair.cluster.connect(0).await.unwrap();
        let payroll = [PAY_ONE, SHOW, PAY_TWO].map(Request::from);
        assert_eq!(
            losing_beside_a_migration(pair, &mut client, &payroll).await,
            None
        );
        assert_eq!(pair.first(SHOW).await, "100 101");
    });
}

#[test]
fn a_first_runs_locks_do_not_outlive_a_retry_that_fails_under_a_savepoint() {
    tell(SCHEMA, async |pair| {
        let mut client = pair.cluster.connect(0).await.unwrap();
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s";
        client.execute(begin).await.unwrap();
        let interest = ["UPDATE t SET n = (SELECT sum(n) FROM t)".into()];
        let (cluster, cancel) = (pair.cluster, client.canceller());
        let cancel_the_retry = async {
            cluster.host().sleep(12 * MOMENT).await;
            cancel(cluster.dial(0).unwrap()).await;
        };
        let losing = losing_beside_a_migration(pair, &mut client, &interest);
        let (failure, ()) = zip(losing, cancel_the_retry).await;
        assert_eq!(failure.unwrap().state(), Some("57014"));
        client.execute("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!(pair.first("UPDATE t SET n = 0").await, "UPDATE 2");
    });
}

#[test]
fn a_client_that_hangs_up_while_its_parse_waits_loses_its_locks() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE TABLE notes (id int)").await;
        pair.first("BEGIN; ALTER TABLE notes ADD body text").await;
        let mut leaver = pair.cluster.connect(0).await.unwrap();
        leaver.execute(RIVAL).await.unwrap();
        let parsing = leaver.parse_only("INSERT INTO notes VALUES ($1)");
        assert!(pair.cluster.host().timeout(MOMENT, parsing).await.is_err());
        drop(leaver);
        assert_eq!(pair.second(PAY_TWO).await, "UPDATE 1");
    });
}
