//! Definitions and writers: who waits for whom, who fails, and what a dead coordinator leaves.

use futures_lite::future::{or, zip};
use node::Settings;
use rpc::Method;
use sim::{Protocol, Request};
use simhost::Fate;

use crate::stage::*;

const DEBIT: &str = "UPDATE accounts SET balance = balance - 10 WHERE id = alice";
const AT_MOST_100: &str = "ALTER TABLE accounts ADD CHECK (balance <= 100)";
const MANY: &str = "INSERT INTO accounts SELECT n, n FROM generate_series(1001, 1400) n";

async fn count(teller: &mut Teller, sql: &str) -> i64 {
    teller.run(sql).await.unwrap().integers()[0][0]
}

#[test]
fn a_change_waits_for_an_open_writer_and_then_sees_what_it_wrote() {
    tell(async |bank| {
        let (mut writer, mut owner) = (bank.holder(DEBIT).await, bank.teller().await);
        let change = bank.stalled(SECOND, owner.run(AT_MOST_100)).await;
        writer.add(Bob, 10).await.unwrap();
        writer.run("COMMIT").await.unwrap();
        assert_eq!(state(change.await), "23514");
        bank.promptly(bank.balances()).await;
    });
}

#[test]
fn a_new_writer_waits_for_a_change_and_then_works_under_it() {
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.holder("SELECT 1").await);
        let rewrite = "BEGIN; ALTER TABLE accounts ALTER balance TYPE int USING balance * 2";
        owner.run(rewrite).await.unwrap();
        let debit = bank.stalled(SECOND, writer.run(DEBIT)).await;
        assert_eq!(bank.balances().await, [100, 100], "readers do not wait");
        owner.run("COMMIT").await.unwrap();
        assert_eq!(debit.await.unwrap().count(), 1);
        writer.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [190, 200]);
    });
}

#[test]
fn a_statement_that_was_sent_whole_reads_its_parameters_as_a_change_left_their_columns() {
    // A real cannot hold this number.
    const EXACT: i64 = 16_777_217;
    for level in ["read committed", "repeatable read"] {
        for (begin, returning) in [(None, ""), (None, "RETURNING *"), (Some("BEGIN"), "")] {
            tell(async |bank| {
                let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
                let table = "CREATE TABLE t (n real); INSERT INTO t VALUES (0)";
                owner.run(table).await.unwrap();
                let set = format!("SET default_transaction_isolation = '{level}'");
                writer.run(&set).await.unwrap();
                let widen = "BEGIN; ALTER TABLE t ALTER n TYPE bigint";
                owner.run(widen).await.unwrap();
                let update = Request::new(format!("UPDATE t SET n = $1 {returning}"), [EXACT]);
                let batch = Vec::from_iter(begin.map(Request::from).into_iter().chain([update]));
                let update = writer.client.send(&batch, Protocol::Extended);
                let update = bank.stalled(SECOND, update).await;
                owner.run("COMMIT").await.unwrap();
                update.await.last().unwrap();
                assert_eq!(count(&mut writer, "TABLE t").await, EXACT);
            });
        }
    }
}

#[test]
fn a_write_that_is_prepared_during_a_change_takes_the_types_that_it_leaves() {
    const PREPARE: &str = "PREPARE a AS UPDATE t SET n = $1; PREPARE b AS SELECT 1";
    const EXECUTE: &str = "EXECUTE a('16777217')";
    const WIDEN: &str = "BEGIN; ALTER TABLE t ALTER n TYPE bigint";
    const TABLE: &str = "CREATE TABLE t (n real); INSERT INTO t VALUES (0)";
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
        owner.run(TABLE).await.unwrap();
        owner.run(WIDEN).await.unwrap();
        let prepared = bank.stalled(SECOND, writer.run(PREPARE)).await;
        owner.run("COMMIT").await.unwrap();
        prepared.await.unwrap();
        writer.run(EXECUTE).await.unwrap();
        assert_eq!(count(&mut writer, "TABLE t").await, 16_777_217);
    });
    // A change that comes later in its transaction fails it, whatever else that has done since.
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
        owner.run(TABLE).await.unwrap();
        let begin =
            format!("BEGIN ISOLATION LEVEL READ COMMITTED; {PREPARE}; SAVEPOINT s; EXECUTE b");
        writer.run(&begin).await.unwrap();
        owner.run(&format!("{WIDEN}; COMMIT")).await.unwrap();
        assert_eq!(state(writer.run(EXECUTE).await), "40001");
    });
    // Nor does a write store another value that was prepared too late to take them, however often it is run.
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
        owner.run(TABLE).await.unwrap();
        owner.run(WIDEN).await.unwrap();
        let late = format!("BEGIN; TABLE accounts; {PREPARE}; COMMIT");
        let prepared = bank.stalled(SECOND, writer.run(&late)).await;
        owner.run("COMMIT").await.unwrap();
        prepared.await.unwrap();
        assert_eq!(state(writer.run(EXECUTE).await), "0A000");
    });
    // Or by a snapshot from before the change.
    tell(async |bank| {
        let mut owner = bank.teller().await;
        owner.run(TABLE).await.unwrap();
        let mut writer = bank.reader().await;
        owner.run(&format!("{WIDEN}; COMMIT")).await.unwrap();
        writer.run(&format!("{PREPARE}; ROLLBACK")).await.unwrap();
        assert_eq!(state(writer.run(EXECUTE).await), "0A000");
    });
    // One that only reads the table waits too.
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
        owner.run(TABLE).await.unwrap();
        owner.run(WIDEN).await.unwrap();
        let reads = "PREPARE a AS DELETE FROM accounts USING t WHERE n = $1";
        let prepared = bank.stalled(SECOND, writer.run(reads)).await;
        owner
            .run("UPDATE t SET n = 16777217; COMMIT")
            .await
            .unwrap();
        prepared.await.unwrap();
        assert_eq!(writer.run(EXECUTE).await.unwrap().count(), 3);
    });
    // Its own change does not fail it.
    tell(async |bank| {
        let mut writer = bank.holder(TABLE).await;
        let all = format!("{PREPARE}; ALTER TABLE t ALTER n TYPE bigint; {EXECUTE}; COMMIT");
        writer.run(&all).await.unwrap();
    });
}

/// It is planned before a change that begins now, and holds no row until long after.
const LATE_INSERT: &str = "INSERT INTO accounts SELECT 1001, 110 FROM pg_sleep(8)";

#[test]
fn a_writer_that_planned_before_a_change_cannot_commit_after_it() {
    tell_catching(&["commit-under-any-schema"], async |bank| {
        bank.cluster.lose_lock_inquiries();
        let mut writer = bank.reader().await;
        let late = bank.stalled(SECOND, writer.run(LATE_INSERT)).await;
        bank.teller().await.run(AT_MOST_100).await.unwrap();
        late.await.unwrap();
        assert_eq!(state(writer.run("COMMIT").await), "40001");
    });
}

#[test]
fn nor_can_it_commit_once_the_change_has_read_the_table() {
    tell_catching(&["commit-past-a-closed-gate"], async |bank| {
        bank.cluster.lose_lock_inquiries();
        let (mut writer, mut owner) = (bank.reader().await, bank.teller().await);
        let late = bank.stalled(SECOND, writer.run(LATE_INSERT)).await;
        owner.run(&format!("BEGIN; {AT_MOST_100}")).await.unwrap();
        late.await.unwrap();
        assert_eq!(state(writer.run("COMMIT").await), "40001");
        owner.run("COMMIT").await.unwrap();
    });
}

#[test]
fn one_whose_snapshot_is_older_than_the_change_is_told_before_it_writes() {
    tell(async |bank| {
        let mut writer = bank.reader().await;
        bank.teller().await.run(AT_MOST_100).await.unwrap();
        assert!(writer.add(Bob, 10).await.is_err());
    });
}

#[test]
fn changes_to_one_table_neither_fail_nor_hold_up_the_writers_of_another() {
    tell(async |bank| {
        let (mut writer, mut owner) = (bank.reader().await, bank.teller().await);
        writer.add(Alice, -10).await.unwrap();
        owner.run("CREATE TABLE other (id int)").await.unwrap();
        owner.run("CREATE INDEX ON other (id)").await.unwrap();
        owner.run("BEGIN; TRUNCATE other").await.unwrap();
        bank.promptly(writer.add(Bob, 10)).await.unwrap();
        bank.promptly(writer.run("COMMIT")).await.unwrap();
        bank.promptly(writer.run("CREATE TABLE third (id int)"))
            .await
            .unwrap();
    });
}

#[test]
fn two_who_create_one_table_take_turns() {
    tell(async |bank| {
        let (mut first, mut second) = (bank.teller().await, bank.reader().await);
        let create = "CREATE TABLE IF NOT EXISTS once (id int)";
        first.run(&format!("BEGIN; {create}")).await.unwrap();
        let again = bank.stalled(SECOND, second.run(create)).await;
        first.run("COMMIT").await.unwrap();
        again.await.unwrap();
        assert_eq!(
            state(second.run("CREATE TABLE once (id int)").await),
            "42P07"
        );
    });
}

#[test]
fn a_wait_for_writers_can_time_out_or_be_a_deadlock() {
    tell(async |bank| {
        let mut owner = bank.teller().await;
        owner.run("CREATE TABLE other (id int)").await.unwrap();
        let mut writer = bank.holder(DEBIT).await;
        let impatient = "SET lock_timeout = 100; TRUNCATE accounts";
        assert_eq!(state(owner.run(impatient).await), "55P03");

        owner.run("BEGIN; TRUNCATE other").await.unwrap();
        let both = zip(
            writer.run("INSERT INTO other VALUES (1)"),
            owner.run("TRUNCATE accounts"),
        );
        let (inserted, truncated) = bank.within(200 * MILLISECOND, both).await;
        assert_eq!(
            (inserted.unwrap().count(), &*state(truncated)),
            (1, "40P01")
        );
        let branch = "txn: a wait for a table's writers is a deadlock";
        assert!(base::probe::has_reached(branch));
    });
}

#[test]
fn a_writer_whose_row_came_after_a_gate_had_closed_does_not_queue_behind_the_next_keeper() {
    let slow = "BEGIN ISOLATION LEVEL READ COMMITTED; \
                INSERT INTO accounts SELECT 1001, 0 FROM pg_sleep(6)";
    for next in [DEBIT, "INSERT INTO other VALUES (1)"] {
        for ending in ["ROLLBACK", "ROLLBACK TO s"] {
            tell_catching(&["queue-behind-the-next-keeper"], async |bank| {
                bank.cluster.lose_lock_inquiries();
                let mut first = bank.holder("CREATE TABLE other (id int); COMMIT").await;
                let (mut second, mut writer) = (bank.holder("SELECT 1").await, bank.teller().await);
                let late = bank.stalled(SECOND / 2, writer.run(slow)).await;
                first
                    .run("BEGIN; SAVEPOINT s; LOCK accounts")
                    .await
                    .unwrap();
                bank.cluster.network.release();
                late.await.unwrap();

                let queued = bank.stalled(SECOND, second.run("LOCK accounts")).await;
                let going_on = bank.stalled(SECOND, writer.run(next)).await;
                first.run(ending).await.unwrap();
                going_on.await.unwrap();
                let queued = bank.stalled(SECOND, queued).await;
                writer.run("COMMIT").await.unwrap();
                queued.await.unwrap();
                let late_rows = "SELECT count(*) FROM accounts WHERE id = 1001";
                assert_eq!(count(&mut second, late_rows).await, 1);
            });
        }
    }
}

#[test]
fn the_gate_of_a_dead_coordinator_is_taken_away_by_the_next_writer() {
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.holder("SELECT 1").await);
        owner.run("BEGIN; TRUNCATE accounts").await.unwrap();
        bank.cluster.coordinators[0].crash();
        bank.within(5 * SECOND, writer.run(DEBIT)).await.unwrap();
        writer.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 100]);
    });
}

#[test]
fn a_change_fails_if_one_that_lost_its_locks_has_written_over_its_gate() {
    tell(async |bank| {
        let (frozen, running) = (&bank.cluster.coordinators[0], &bank.cluster.coordinators[1]);
        let mut blocker = bank.holder("LOCK accounts").await;
        let (mut earlier, mut keeper) = (bank.teller().await, bank.holder("SELECT 1").await);
        earlier.run("BEGIN; SELECT 1").await.unwrap();
        // The earlier is granted the table's definition while it is frozen, and then loses it.
        let late = bank.stalled(SECOND, earlier.run("TRUNCATE accounts")).await;
        frozen.pause();
        blocker.run("ROLLBACK").await.unwrap();
        bank.sim.sleep(5 * SECOND).await;

        // The keeper commits its gate, open and then closed, and is slow to hear of the second.
        let mut decisions = 0;
        tap(&bank.cluster, running, move |passages| {
            let is_decision = passages.contains(&Passage::Answered(Method::LogDecisions));
            decisions += usize::from(is_decision);
            match is_decision && decisions > 1 {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let change = bank
            .stalled(100 * MILLISECOND, keeper.run(AT_MOST_100))
            .await;
        frozen.resume();
        let late = bank.stalled(100 * MILLISECOND, late).await;
        bank.cluster.network.release();
        let (late, change) = zip(late, change).await;
        assert_eq!([state(late), state(change)], ["40001", "40001"]);
        let branch = "sql: a gate is taken away from its keeper";
        assert!(base::probe::has_reached(branch));

        // Neither has left a gate behind, nor made its change.
        keeper.run("ROLLBACK").await.unwrap();
        earlier.run("ROLLBACK").await.unwrap();
        let transfer = earlier.transfer(&[(Alice, -10), (Bob, 10)]);
        bank.within(SECOND, transfer).await.unwrap();
        assert_eq!(state(keeper.run(AT_MOST_100).await), "23514");
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

fn in_small_steps() -> Settings {
    let mut settings = Settings::default();
    settings.sql.max_batch_rows = 4;
    settings.shard.page_rows = 16;
    settings
}

#[test]
fn transfers_go_on_while_an_index_is_built_on_what_they_change() {
    tell_with(in_small_steps(), &[], async |bank| {
        let (mut owner, mut teller) = (bank.teller().await, bank.holder("COMMIT").await);
        owner.run(MANY).await.unwrap();
        let mut transfers = 0;
        let transferring = async {
            loop {
                let transfer = teller.transfer(&[(Alice, -1), (Bob, 1)]);
                bank.within(60 * MILLISECOND, transfer).await.unwrap();
                transfers += 1;
            }
        };
        let build = owner.run("CREATE INDEX by_balance ON accounts (balance)");
        or(build, transferring).await.unwrap();
        assert!(transfers >= 10, "only {transfers}");
        assert_eq!(
            count(&mut owner, "SELECT ledgerline.check_index('by_balance')").await,
            403
        );
    });
}

#[test]
fn a_build_outlives_its_coordinator_at_whatever_point_that_dies() {
    for pause in [0, 10, 25, 50, 100, 200] {
        tell_with(in_small_steps(), &[], async |bank| {
            let (mut owner, mut watcher) = (bank.teller().await, bank.holder("COMMIT").await);
            owner.run(MANY).await.unwrap();
            let build = owner.run("CREATE INDEX by_balance ON accounts (balance)");
            let unfinished = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
            let crash = async {
                while count(&mut watcher, unfinished).await == 0 {}
                bank.sim.sleep(pause * MILLISECOND).await;
                bank.cluster.coordinators[0].crash();
            };
            or(async { panic!("it ended: {:?}", build.await) }, crash).await;
            assert_eq!(count(&mut watcher, unfinished).await, 1, "after {pause}");
            watcher.run(DEBIT).await.unwrap();
            bank.sim.sleep(10 * SECOND).await;
            assert_eq!(
                count(&mut watcher, "SELECT ledgerline.check_index('by_balance')").await,
                403
            );
        });
    }
}

#[test]
fn an_index_that_fails_or_is_cancelled_leaves_nothing_behind() {
    tell_with(in_small_steps(), &[], async |bank| {
        let mut owner = bank.teller().await;
        owner.run(MANY).await.unwrap();
        let twins = "CREATE UNIQUE INDEX ON accounts (balance) WHERE id > 1000";
        owner
            .run("UPDATE accounts SET balance = 1001 WHERE id = 1400")
            .await
            .unwrap();
        assert_eq!(state(owner.run(twins).await), "23505");
        owner.run("SET statement_timeout = 100").await.unwrap();
        assert_eq!(
            state(owner.run("CREATE INDEX ON accounts (balance)").await),
            "57014"
        );
        bank.sim.sleep(SECOND).await;
        assert_eq!(count(&mut owner, "SELECT count(*) FROM pg_index").await, 1);
        let stored = bank.cluster.versions().into_iter().map(|it| it.0.table());
        for table in stored.filter(|it| *it > bank.key(Alice).table()) {
            assert!(
                bank.cluster.has_table_tombstone(table),
                "{table} will never be reclaimed"
            );
        }
    });
}

#[test]
fn a_statement_that_commits_by_itself_has_no_effect_if_it_times_out() {
    let databases = "SELECT count(*) FROM pg_database WHERE datname = 'shop'";
    let indexes = "SELECT count(*) FROM pg_class WHERE relname = 'by_balance'";
    tell(async |bank| {
        let (mut owner, mut watcher) = (bank.teller().await, bank.holder("COMMIT").await);
        for (statement, look) in [
            ("CREATE DATABASE shop", databases),
            ("DROP DATABASE shop", databases),
            ("CREATE INDEX by_balance ON accounts (balance)", indexes),
        ] {
            let before = count(&mut watcher, look).await;
            for timeout_ms in 1.. {
                let hurry = format!("SET statement_timeout = {timeout_ms}");
                owner.run(&hurry).await.unwrap();
                let Err(failure) = owner.run(statement).await else {
                    break;
                };
                assert_eq!(failure.state(), Some("57014"));
                for pause in [0, 200] {
                    bank.sim.sleep(pause * MILLISECOND).await;
                    let after = count(&mut watcher, look).await;
                    assert_eq!(after, before, "{statement} in {timeout_ms} ms");
                }
            }
            assert_ne!(count(&mut watcher, look).await, before);
        }
    });
}

#[test]
fn if_not_exists_waits_until_the_index_that_it_finds_is_built() {
    let create = "CREATE UNIQUE INDEX IF NOT EXISTS one_each ON accounts (balance) WHERE id > 1000";
    let twins = "INSERT INTO accounts VALUES (1001, 5), (1002, 5)";
    tell(async |bank| {
        let (mut first, mut second) = (bank.teller().await, bank.holder("COMMIT").await);
        let mut writer = bank.holder(DEBIT).await;
        let built = bank.stalled(SECOND, first.run(create)).await;
        assert_eq!(state(bank.reader().await.run(create).await), "40001");
        let found = bank.stalled(SECOND, second.run(create)).await;
        writer.run("COMMIT").await.unwrap();
        found.await.unwrap();
        assert_eq!(state(second.run(twins).await), "23505");
        built.await.unwrap();
    });
}

#[test]
fn do_nothing_passes_over_a_duplicate_in_an_index_that_is_being_built() {
    tell(async |bank| {
        let (mut owner, mut first) = (bank.teller().await, bank.holder(DEBIT).await);
        let create = "CREATE UNIQUE INDEX ON accounts (balance) WHERE id > 1000";
        let built = bank.stalled(SECOND, owner.run(create)).await;
        // Each of two writers holds the build at one of its steps.
        let mut second = bank
            .holder("SELECT FROM accounts WHERE id = bob FOR UPDATE")
            .await;
        first.run("COMMIT").await.unwrap();
        bank.sim.sleep(SECOND).await;
        let twins = "INSERT INTO accounts VALUES (1001, 5), (1002, 5) ON CONFLICT DO NOTHING";
        assert_eq!(first.run(twins).await.unwrap().count(), 1);
        second.run("COMMIT").await.unwrap();
        built.await.unwrap();
    });
}

#[test]
fn a_build_waits_as_its_session_would() {
    let create = "CREATE INDEX ON accounts (balance)";
    tell(async |bank| {
        let (mut owner, mut writer) = (bank.teller().await, bank.holder(DEBIT).await);
        owner.run("SET lock_timeout = 200").await.unwrap();
        assert_eq!(state(bank.within(SECOND, owner.run(create)).await), "55P03");
        assert_eq!(count(&mut owner, "SELECT count(*) FROM pg_index").await, 1);

        let lock = "RESET lock_timeout; SELECT pg_advisory_lock(1)";
        owner.run(lock).await.unwrap();
        let _waiting = (bank.stalled(SECOND, writer.run("SELECT pg_advisory_xact_lock(1)"))).await;
        assert_eq!(state(bank.within(SECOND, owner.run(create)).await), "40P01");
    });
}

#[test]
fn an_index_that_has_timed_out_behind_a_lock_is_not_finished_by_another_coordinator() {
    for (timeout, error) in [("statement_timeout", "57014"), ("lock_timeout", "55P03")] {
        tell(async |bank| {
            let (mut owner, mut writer) = (bank.teller().await, bank.holder(DEBIT).await);
            owner.run(&format!("SET {timeout} = '2s'")).await.unwrap();
            let build = owner.run("CREATE INDEX ON accounts (balance)");
            let build = bank.stalled(SECOND, build).await;
            writer.run("LOCK accounts").await.unwrap();
            assert_eq!(state(bank.within(2 * SECOND, build).await), error);
            bank.cluster.coordinators[0].crash();
            bank.sim.sleep(5 * SECOND).await;
            writer.run("COMMIT").await.unwrap();
            bank.sim.sleep(10 * SECOND).await;
            assert_eq!(count(&mut writer, "SELECT count(*) FROM pg_index").await, 1);
        });
    }
    assert!(base::probe::has_reached(
        "sql: an index that cannot be removed at once is disowned"
    ));
}

#[test]
fn a_connection_starts_with_the_settings_of_its_database_and_over_those_its_role() {
    tell(async |bank| {
        let (mut owner, level) = (bank.teller().await, "default_transaction_isolation");
        let shown = async || {
            let mut client = bank.teller().await.client;
            let reply = client.execute(&format!("SHOW {level}")).await.unwrap();
            reply.rows[0][0].clone().unwrap()
        };
        for (change, expected) in [
            (
                format!("ALTER DATABASE postgres SET {level} = serializable"),
                "repeatable read",
            ),
            (
                format!("ALTER ROLE ledgerline SET {level} = serializable"),
                "serializable",
            ),
            (
                format!("ALTER DATABASE ledgerline SET {level} = 'read committed'"),
                "serializable",
            ),
            (
                "ALTER ROLE CURRENT_USER RESET ALL".to_owned(),
                "read committed",
            ),
        ] {
            owner.run(&change).await.unwrap();
            assert_eq!(shown().await, expected, "after {change}");
        }
    });
}

#[test]
fn a_deadlock_through_a_wait_for_writers_is_found_beside_a_frozen_oracle_and_a_slow_coordinator() {
    for delay in [60, 100, 150, 200].map(|it| it * MILLISECOND) {
        tell(async |bank| {
            let (mut owner, mut writer) = (bank.teller().await, bank.teller().await);
            owner
                .run("CREATE TABLE other AS SELECT 0 AS n")
                .await
                .unwrap();
            let _bystander = bank.holder("INSERT INTO other VALUES (1)").await;
            let (begin, update) = (
                "BEGIN ISOLATION LEVEL READ COMMITTED",
                "UPDATE other SET n = 2",
            );
            owner.run(&format!("{begin}; {update}")).await.unwrap();
            writer.run(&format!("{begin}; {DEBIT}")).await.unwrap();
            bank.cluster
                .oracles
                .iter()
                .find(|it| !it.leads())
                .unwrap()
                .pause();
            bank.cluster.coordinators[1].slow_network(delay);

            let truncated = bank
                .stalled(2 * SECOND, owner.run("TRUNCATE accounts"))
                .await;
            assert_eq!(
                state(bank.within(2 * SECOND, writer.run(update)).await),
                "40P01"
            );
            truncated.await.unwrap();
        });
    }
}
