//! A sequence that is restarted gives no number twice.

use crate::pair::tell;

const SCHEMA: &str = "CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s')); \
                      CREATE TABLE other (id bigint)";

#[test]
fn a_draw_waits_for_a_restart_whatever_its_transaction_has_done() {
    for before in [
        "SELECT 1",
        "CREATE TABLE u (a int)",
        "INSERT INTO other VALUES (0)",
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(&format!("BEGIN; {before}")).await;
            pair.first("BEGIN; ALTER SEQUENCE s RESTART").await;
            assert_eq!(pair.first("SELECT nextval('s')").await, "1");
            assert_eq!(
                pair.waiting("SELECT nextval('s')", "COMMIT").await,
                "2",
                "{before}"
            );
            assert_eq!(pair.second("COMMIT").await, "COMMIT");
        });
    }
}

#[test]
fn a_draw_waits_for_a_new_increment() {
    tell(SCHEMA, async |pair| {
        pair.first("SELECT nextval('s')").await;
        pair.first("BEGIN; ALTER SEQUENCE s INCREMENT 100").await;
        let is_past = pair.waiting("SELECT nextval('s') > 100", "COMMIT").await;
        assert_eq!(is_past, "t");
    });
}

#[test]
fn a_transaction_that_has_changed_the_catalog_draws_from_the_newest_counter() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE u (a int)")
            .await;
        pair.first("ALTER SEQUENCE s RESTART 50").await;
        assert_eq!(pair.second("SELECT nextval('s')").await, "50");
    });
}

#[test]
fn a_restart_waits_for_those_who_have_drawn() {
    for draw in [
        "SELECT nextval('s')",
        "INSERT INTO t DEFAULT VALUES RETURNING id",
    ] {
        tell(SCHEMA, async |pair| {
            assert_eq!(pair.first(&format!("BEGIN; {draw}")).await, "1");
            let finish = "INSERT INTO t DEFAULT VALUES; COMMIT";
            pair.waiting("ALTER SEQUENCE s RESTART 50", finish).await;
            assert_eq!(
                pair.first("SELECT max(id), nextval('s') FROM t").await,
                "2 50"
            );
        });
    }
}

#[test]
fn a_drawer_that_a_restart_did_not_wait_for_neither_draws_again_nor_commits() {
    for next in ["SELECT nextval('s')", "COMMIT", "CREATE TABLE u (a int)"] {
        for restart in [
            "ALTER SEQUENCE s RESTART",
            "BEGIN; ALTER SEQUENCE s RESTART; COMMIT",
        ] {
            tell(SCHEMA, async |pair| {
                pair.second("BEGIN; INSERT INTO other VALUES (nextval('s'))")
                    .await;
                pair.first(restart).await;
                assert_eq!(pair.second(next).await, "40001", "{next}");
            });
        }
    }
}

#[test]
fn a_transaction_may_restart_a_sequence_that_it_has_drawn_from() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; INSERT INTO t DEFAULT VALUES; SAVEPOINT p")
            .await;
        pair.first("ALTER SEQUENCE s RESTART 50").await;
        assert_eq!(pair.first("SELECT nextval('s')").await, "50");
        assert_eq!(pair.first("ROLLBACK TO p; SELECT nextval('s')").await, "2");
        assert_eq!(pair.first("COMMIT").await, "COMMIT");
    });
}

#[test]
fn a_change_of_direction_that_is_rolled_back_repeats_no_number() {
    for (change, drawn) in [("INCREMENT -1", "4 3"), ("RESTART 2", "2 3")] {
        for undo in ["ROLLBACK", "ROLLBACK TO p; COMMIT"] {
            tell(SCHEMA, async |pair| {
                pair.first("SELECT setval('s', 5)").await;
                pair.first(&format!("BEGIN; SAVEPOINT p; ALTER SEQUENCE s {change}"))
                    .await;
                assert_eq!(pair.first("SELECT nextval('s'), nextval('s')").await, drawn);
                assert_eq!(pair.waiting("SELECT nextval('s')", undo).await, "6");
            });
        }
    }
}

#[test]
fn a_change_of_direction_goes_on_from_where_the_sequence_stood() {
    for (is_called, next) in [(true, "4"), (false, "5")] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("SELECT setval('s', 5, {is_called})"))
                .await;
            assert_eq!(
                pair.first("ALTER SEQUENCE s INCREMENT -1 MAXVALUE 4").await,
                "22023"
            );
            pair.first("ALTER SEQUENCE s INCREMENT -1").await;
            assert_eq!(pair.second("SELECT nextval('s')").await, next);
        });
    }
}

#[test]
fn a_cycle_that_is_rolled_back_repeats_no_number() {
    tell(SCHEMA, async |pair| {
        pair.first("SELECT setval('s', 5)").await;
        pair.first("BEGIN; ALTER SEQUENCE s MAXVALUE 5 CYCLE").await;
        assert_eq!(pair.first("SELECT nextval('s')").await, "1");
        assert_eq!(pair.first("ROLLBACK; SELECT nextval('s')").await, "6");
        pair.first("BEGIN; ALTER SEQUENCE s MAXVALUE 6 CYCLE RESTART 6")
            .await;
        assert_eq!(pair.first("SELECT nextval('s'), nextval('s')").await, "6 1");
        pair.first("ROLLBACK; ALTER SEQUENCE s MAXVALUE 6 CYCLE")
            .await;
        assert_eq!(pair.second("SELECT nextval('s')").await, "1");
    });
}

#[test]
fn a_draw_under_an_old_definition_does_not_send_the_counter_round() {
    tell("CREATE SEQUENCE s MAXVALUE 5 CYCLE", async |pair| {
        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            .await;
        pair.first("ALTER SEQUENCE s NO CYCLE NO MAXVALUE").await;
        pair.first("SELECT nextval('s') FROM generate_series(1, 8)")
            .await;
        assert_eq!(pair.second("SELECT nextval('s')").await, "9");
        assert_eq!(pair.first("SELECT nextval('s')").await, "10");
    });
}

#[test]
fn a_number_does_not_commit_once_another_sequence_can_take_the_name() {
    for change in ["DROP SEQUENCE s", "ALTER SEQUENCE s RENAME TO old"] {
        for ending in ["COMMIT", "SELECT 1"] {
            let schema = "CREATE SEQUENCE s; CREATE TABLE other (id bigint)";
            tell(schema, async |pair| {
                pair.second("BEGIN; INSERT INTO other VALUES (nextval('s'))")
                    .await;
                pair.first(&format!("BEGIN; {change}; CREATE SEQUENCE s; {ending}"))
                    .await;
                assert_eq!(pair.second("COMMIT").await, "40001", "{change}; {ending}");
            });
        }
    }
}

#[test]
fn an_alter_that_changes_nothing_still_reserves_a_block_of_numbers() {
    tell(SCHEMA, async |pair| {
        let reserve = "BEGIN; ALTER SEQUENCE s INCREMENT BY 1; SELECT nextval('s')";
        assert_eq!(pair.first(reserve).await, "1");
        let release = "SELECT setval('s', 100); COMMIT";
        assert_eq!(pair.waiting("SELECT nextval('s')", release).await, "101");
    });
}

#[test]
fn an_older_snapshot_is_told_where_an_altered_sequence_stands_now() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            .await;
        pair.first("ALTER SEQUENCE s CACHE 1").await;
        pair.first("SELECT setval('s', 50)").await;
        for relation in ["s", "pg_sequences"] {
            let look = format!("SELECT last_value FROM {relation}");
            assert_eq!(pair.second(&look).await, "50", "{relation}");
        }
        let own = "COMMIT; BEGIN; ALTER SEQUENCE s RESTART 7; SELECT last_value FROM s";
        assert_eq!(pair.second(own).await, "7");
    });
}
