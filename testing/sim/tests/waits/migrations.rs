//! A migration beside an open transaction: either it waits, or that transaction gets 40001.

use crate::pair::tell;

const SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
const SCHEMA: &str = "
    CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TABLE t (id int, v int, s state); INSERT INTO t VALUES (1, 1, 'open'), (2, 2, 'open');
    CREATE TABLE spare (LIKE t); CREATE TABLE log (n int); CREATE TABLE apart ();
    CREATE VIEW inner_view AS TABLE t; CREATE VIEW outer_view AS TABLE inner_view;
    CREATE SCHEMA blue; CREATE TABLE blue.u (n int); CREATE SCHEMA green; CREATE TABLE green.u (n int)";
const DEFINE: &str = "CREATE TABLE own (n int)";
const SWAP: &str = "ALTER TABLE t RENAME TO old; ALTER TABLE spare RENAME TO t";
const SWAP_SCHEMAS: &str = "ALTER SCHEMA blue RENAME TO old; ALTER SCHEMA green RENAME TO blue";
const REPLACE_VIEW: &str = "CREATE OR REPLACE VIEW inner_view AS TABLE spare";

#[test]
fn a_transaction_that_has_defined_something_uses_nothing_that_is_newer_than_its_snapshot() {
    for (change, statement) in [
        ("TRUNCATE t", "TABLE t"),
        (SWAP, "TABLE t"),
        ("DROP TABLE spare; CREATE TABLE spare ()", "TABLE spare"),
        ("CREATE TABLE new AS TABLE t", "TABLE new"),
        ("ALTER TYPE state RENAME VALUE 'open' TO 'due'", "TABLE t"),
        ("ALTER TYPE state RENAME TO phase", "SELECT 'open'::phase"),
        (REPLACE_VIEW, "TABLE outer_view"),
        (SWAP_SCHEMAS, "TABLE blue.u"),
        (
            "DROP TABLE blue.u",
            "SET search_path = blue, green; TABLE u",
        ),
        (
            "ALTER TABLE spare ADD PRIMARY KEY (id); ALTER TABLE log ADD FOREIGN KEY (n) REFERENCES spare",
            "INSERT INTO log VALUES (999)",
        ),
    ] {
        for own in [DEFINE, "LOCK apart"] {
            tell(SCHEMA, async |pair| {
                pair.second(SNAPSHOT).await;
                pair.first(change).await;
                assert!(pair.second(own).await.ends_with("TABLE"));
                assert_eq!(pair.second(statement).await, "40001", "{change}; {own}");
            });
        }
    }
}

#[test]
fn it_still_reads_a_table_that_has_only_gained_an_index_or_a_comment() {
    tell(SCHEMA, async |pair| {
        pair.second(SNAPSHOT).await;
        pair.first("CREATE INDEX ON t (v)").await;
        pair.first("COMMENT ON TABLE t IS 'x'; ALTER TYPE state ADD VALUE 'void'")
            .await;
        let copy = "CREATE TABLE copy AS SELECT id FROM t WHERE v = 2 AND s = 'open'::state";
        assert_eq!(pair.second(copy).await, "SELECT 1");
        assert_eq!(pair.second("COMMIT").await, "COMMIT");
    });
}

#[test]
fn its_snapshot_keeps_its_order_when_it_forbids_a_null_that_another_has_since_filled_in() {
    tell(SCHEMA, async |pair| {
        pair.first("INSERT INTO t VALUES (3, NULL); CREATE INDEX ON t (v, id)")
            .await;
        pair.second(SNAPSHOT).await;
        pair.first("UPDATE t SET v = 9 WHERE id = 3").await;
        let forbid = "ALTER TABLE t ALTER v SET NOT NULL";
        assert_eq!(pair.second(forbid).await, "ALTER TABLE");
        let first = "SELECT id FROM t ORDER BY v NULLS FIRST LIMIT 1";
        assert_eq!(pair.second(first).await, "3");
    });
}

#[test]
fn a_write_that_has_missed_a_new_index_is_not_looked_for_in_it() {
    tell(SCHEMA, async |pair| {
        pair.cluster.lose_lock_inquiries();
        let lock = "SELECT pg_advisory_lock(1)";
        pair.first(lock).await;
        pair.second("BEGIN").await;
        // It is planned before the build, and writes nothing until that has ended.
        let insert = "INSERT INTO t SELECT 3, 3 FROM pg_advisory_xact_lock(1)";
        let build = "CREATE INDEX ON t (v); SELECT pg_advisory_unlock(1)";
        assert_eq!(pair.waiting(insert, build).await, "INSERT 0 1");
        assert_eq!(pair.second("SELECT id FROM t WHERE v = 3").await, "40001");
    });
}

/// The writer's snapshot cannot move, since it has been shown its timestamp.
#[test]
fn a_missing_table_is_a_conflict_only_if_that_table_has_been_created_since() {
    for (created, expected) in [("another", "42P01"), ("wanted", "40001")] {
        tell(SCHEMA, async |pair| {
            pair.second("RESET default_transaction_isolation").await;
            pair.second("BEGIN; SELECT ledgerline.snapshot_timestamp()")
                .await;
            pair.second("INSERT INTO t VALUES (9, 9)").await;
            pair.first(&format!("CREATE TABLE {created} (id serial PRIMARY KEY)"))
                .await;
            assert_eq!(pair.second("INSERT INTO wanted VALUES (1)").await, expected);
        });
    }
}

#[test]
fn an_index_that_has_gone_is_not_said_to_be_of_the_wrong_kind() {
    for change in ["DROP INDEX i", "TRUNCATE t"] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE INDEX i ON t (v)").await;
            pair.second(SNAPSHOT).await;
            pair.first(change).await;
            pair.second(DEFINE).await;
            let all = "SELECT ledgerline.check_index(indexrelid::regclass) FROM pg_index";
            assert_eq!(pair.second(all).await, "40001", "{change}");
        });
    }
    tell(SCHEMA, async |pair| {
        pair.first("CREATE INDEX i ON t (v)").await;
        let oid = pair.second("SELECT 'i'::regclass::oid").await;
        pair.first("DROP INDEX i").await;
        let check = format!("SELECT ledgerline.check_index({oid}::regclass)");
        assert_eq!(pair.second(&check).await, "42P01");
        let table = "SELECT ledgerline.check_index('t')";
        assert_eq!(pair.second(table).await, "42809");
    });
}

#[test]
fn a_check_is_made_again_under_a_wider_type_though_no_row_is_rewritten() {
    let schema = "CREATE TABLE t (v int CHECK (length(to_hex(v)) <= 8)); INSERT INTO t VALUES (-1)";
    tell(schema, async |pair| {
        let widen = "ALTER TABLE t ALTER v TYPE bigint";
        assert_eq!(pair.first(widen).await, "23514");
        pair.first("UPDATE t SET v = 1").await;
        assert_eq!(pair.first(widen).await, "ALTER TABLE");
    });
}

#[test]
fn a_parents_key_is_not_converted_under_a_deferred_check() {
    let schema = "CREATE TABLE parent (id int PRIMARY KEY, v int);
        CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED)";
    let pending = "BEGIN; INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1)";
    for (change, answer) in [
        ("ALTER TABLE parent ALTER id TYPE numeric", "55006"),
        ("ALTER TABLE parent ALTER id TYPE bigint", "COMMIT"),
        ("ALTER TABLE parent ALTER v TYPE numeric", "COMMIT"),
    ] {
        tell(schema, async |pair| {
            let migration = format!("{pending}; {change}; COMMIT");
            assert_eq!(pair.first(&migration).await, answer, "{change}");
        });
    }
}

const VIEWS: &str =
    "CREATE VIEW front AS SELECT 1 AS n FROM blue.u; CREATE VIEW facade AS TABLE front";

#[test]
fn a_migration_that_swaps_nothing_renames_a_column_or_replaces_a_view_beside_writers() {
    for change in [
        "ALTER TABLE blue.u RENAME n TO amount",
        "CREATE VIEW back AS TABLE blue.u; CREATE OR REPLACE VIEW front AS SELECT 1 AS n FROM back",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(VIEWS).await;
            pair.second(SNAPSHOT).await;
            pair.first("INSERT INTO blue.u VALUES (3)").await;
            let migration = format!("UPDATE blue.u SET n = 0 WHERE n IS NULL; {change}; COMMIT");
            assert_eq!(pair.second(&migration).await, "COMMIT", "{change}");
        });
    }
}

#[test]
fn a_migration_puts_no_copy_that_has_missed_a_row_in_the_place_of_a_column_a_view_or_a_schema() {
    let column = "ALTER TABLE blue.u ADD m int; UPDATE blue.u SET m = n";
    let table = "LOCK blue.u; INSERT INTO green.u TABLE blue.u";
    for (copy, swap) in [
        (
            column,
            "ALTER TABLE blue.u RENAME n TO old; ALTER TABLE blue.u RENAME m TO n",
        ),
        (column, "ALTER TABLE blue.u ALTER n TYPE text USING m"),
        (table, "ALTER SCHEMA blue RENAME TO old"),
        (
            table,
            "CREATE OR REPLACE VIEW front AS SELECT 1 AS n FROM green.u",
        ),
        (
            table,
            "CREATE OR REPLACE VIEW facade AS SELECT 1 AS n FROM green.u",
        ),
    ] {
        for (rival, is_refused) in [("blue.u", true), ("log", false)] {
            tell(SCHEMA, async |pair| {
                pair.first(VIEWS).await;
                pair.second(SNAPSHOT).await;
                pair.first(&format!("INSERT INTO {rival} VALUES (3)")).await;
                assert!(pair.second(copy).await.ends_with(" 0"));
                assert_eq!(pair.second(swap).await == "40001", is_refused, "{swap}");
                assert_eq!(pair.second("COMMIT").await == "COMMIT", !is_refused);
            });
        }
    }
}

#[test]
fn create_table_as_does_not_copy_storage_that_is_newer_than_its_snapshot() {
    tell(SCHEMA, async |pair| {
        pair.second(SNAPSHOT).await;
        pair.first("ALTER TABLE t ADD PRIMARY KEY (id)").await;
        assert_eq!(pair.second("CREATE TABLE copy AS TABLE t").await, "40001");
    });
}

#[test]
fn a_transaction_does_not_use_the_newer_rows_that_its_own_rewrite_has_copied() {
    for (rival, next, answer) in [
        ("UPDATE t SET v = 0", "UPDATE t SET v = 11", "40001"),
        ("DELETE FROM t WHERE id = 1", "TABLE t", "40001"),
        ("UPDATE t SET v = 0", "COMMIT", "COMMIT"),
        (
            "INSERT INTO log VALUES (1)",
            "UPDATE t SET v = 11",
            "UPDATE 2",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(SNAPSHOT).await;
            pair.first(rival).await;
            let rewrite = "ALTER TABLE t ADD PRIMARY KEY (id)";
            assert_eq!(pair.second(rewrite).await, "ALTER TABLE");
            assert_eq!(pair.second(next).await, answer, "{rival}; {next}");
        });
    }
}

#[test]
fn a_migration_destroys_no_row_that_its_copy_has_missed() {
    let copy = "LOCK t; INSERT INTO spare TABLE t";
    for (migration, last) in [
        (copy, "TRUNCATE t"),
        (copy, "DROP TABLE t CASCADE"),
        (copy, SWAP),
        (copy, "ALTER TABLE t SET SCHEMA blue"),
        (
            "ALTER TABLE t ADD w int; UPDATE t SET w = v",
            "ALTER TABLE t DROP v CASCADE",
        ),
    ] {
        for (rival, is_refused) in [("t", true), ("log", false)] {
            tell(SCHEMA, async |pair| {
                pair.second(SNAPSHOT).await;
                pair.first(&format!("INSERT INTO {rival} VALUES (3)")).await;
                assert!(pair.second(migration).await.ends_with(" 2"));
                let answer = pair.second(&format!("{last}; COMMIT")).await;
                assert_eq!(
                    answer,
                    if is_refused { "40001" } else { "COMMIT" },
                    "{last}"
                );
            });
        }
    }
}

#[test]
fn the_system_catalogs_show_the_snapshot_and_the_transactions_own_changes() {
    let list = "SELECT relname FROM pg_class WHERE relname IN ('new', 'own', 'apart') ORDER BY 1";
    for (own, answer) in [
        (DEFINE, "apart own"),
        ("CREATE VIEW own AS TABLE new", "40001"),
        ("CREATE TABLE apart ()", "40001"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(SNAPSHOT).await;
            pair.first("CREATE TABLE new (); DROP TABLE apart").await;
            pair.second(own).await;
            assert_eq!(pair.second(list).await, answer, "{own}");
        });
    }
}

#[test]
fn so_do_they_when_a_table_is_created_from_them() {
    let copy = "CREATE TABLE own AS SELECT relname FROM pg_class \
                WHERE relname IN ('new', 'own', 'apart'); TABLE own";
    tell(SCHEMA, async |pair| {
        pair.second(SNAPSHOT).await;
        pair.first("CREATE TABLE new (); DROP TABLE apart").await;
        assert_eq!(pair.second(copy).await, "apart");
        let own = "SELECT relname FROM pg_class WHERE relname IN ('new', 'own')";
        assert_eq!(pair.second(own).await, "own");
    });
}

#[test]
fn a_table_whose_columns_have_been_copied_keeps_them_until_its_rows_are_too() {
    for shape in ["(LIKE t)", "AS TABLE t WITH NO DATA"] {
        let schema = "CREATE TABLE t (id int, v int, w int); INSERT INTO t VALUES (1, 2, 3)";
        tell(schema, async |pair| {
            pair.first(&format!("BEGIN; CREATE TABLE new {shape}"))
                .await;
            let copy = "INSERT INTO new TABLE t; COMMIT";
            pair.waiting("ALTER TABLE t DROP v", copy).await;
            assert_eq!(pair.first("TABLE new").await, "1 2 3", "{shape}");
        });
    }
}

#[test]
fn no_write_commits_once_what_it_rests_on_has_changed_or_is_being_changed() {
    for (used, change) in [
        ("INSERT INTO outer_view VALUES (3)", REPLACE_VIEW),
        ("TABLE outer_view", REPLACE_VIEW),
        ("TABLE t", SWAP),
        ("TABLE t", "ALTER TABLE t DROP s CASCADE"),
        ("TABLE t", "LOCK t"),
    ] {
        for (level, write) in LEVELS.into_iter().zip([
            "INSERT INTO log VALUES (1)",
            "INSERT INTO log VALUES (1)",
            DEFINE,
        ]) {
            for ending in ["COMMIT", "SELECT 1"] {
                tell(SCHEMA, async |pair| {
                    pair.cluster.lose_lock_inquiries();
                    pair.second(&format!("BEGIN ISOLATION LEVEL {level}; {used}; {write}"))
                        .await;
                    pair.first(&format!("BEGIN; {change}; {ending}")).await;
                    let answer = pair.second("COMMIT").await;
                    assert_eq!(answer, "40001", "{level}: {used}; {change}; {ending}");
                });
            }
        }
    }
}

#[test]
fn no_write_commits_in_a_table_that_its_name_no_longer_leads_to() {
    for (write, change) in [
        ("INSERT INTO blue.u VALUES (1)", SWAP_SCHEMAS),
        (
            "SET search_path = blue, public; INSERT INTO log VALUES (1)",
            "CREATE TABLE blue.log (n int)",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(SNAPSHOT).await;
            pair.first(change).await;
            assert_eq!(pair.second(write).await, "INSERT 0 1");
            assert_eq!(pair.second("COMMIT").await, "40001", "{change}");
        });
    }
}

#[test]
fn a_writer_waits_to_read_what_another_has_locked_against_readers() {
    for copy in [
        "INSERT INTO log SELECT count(*) FROM t RETURNING n",
        "INSERT INTO log VALUES (9); SELECT count(*) FROM t",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; LOCK t; DELETE FROM t").await;
            assert_eq!(pair.second("SELECT count(*) FROM t").await, "2");
            assert_eq!(pair.waiting(copy, "COMMIT").await, "0");
        });
    }
}

#[test]
fn a_reader_commits_its_writes_beside_what_would_not_wait_for_it_in_postgres() {
    for change in [
        "LOCK t IN EXCLUSIVE MODE",
        "CREATE UNIQUE INDEX ON t (id)",
        "GRANT SELECT ON t, inner_view TO PUBLIC",
        "CREATE TABLE blue.t ()",
        "ALTER TABLE t ADD extra int; ROLLBACK; BEGIN",
    ] {
        tell(SCHEMA, async |pair| {
            pair.second("BEGIN; TABLE outer_view").await;
            pair.first(&format!("BEGIN; {change}; COMMIT")).await;
            let write = "INSERT INTO log VALUES (1); COMMIT";
            assert_eq!(pair.second(write).await, "COMMIT", "{change}");
        });
    }
}

#[test]
fn nobody_locks_a_row_in_a_tables_old_storage() {
    tell(SCHEMA, async |pair| {
        pair.second(SNAPSHOT).await;
        pair.first("ALTER TABLE t ADD PRIMARY KEY (id)").await;
        pair.first("BEGIN; SELECT FROM t FOR UPDATE").await;
        let claim = "SELECT FROM t FOR UPDATE SKIP LOCKED";
        assert_eq!(pair.second(claim).await, "40001");
    });
}

#[test]
fn one_who_did_so_unawares_is_told_at_its_commit() {
    tell(SCHEMA, async |pair| {
        pair.cluster.lose_lock_inquiries();
        let lock = "SELECT pg_advisory_lock(1)";
        pair.first(lock).await;
        pair.second(SNAPSHOT).await;
        // It is planned before the rewrite, and locks no row of the table until that has ended.
        let claim = "SELECT id FROM t WHERE id = 1 AND (SELECT pg_advisory_xact_lock(1)) IS NOT NULL FOR UPDATE";
        let rewrite = "ALTER TABLE t ADD PRIMARY KEY (id); COMMIT; SELECT pg_advisory_unlock(1)";
        assert_eq!(pair.waiting(claim, rewrite).await, "1");
        assert_eq!(pair.second("COMMIT").await, "40001");
    });
}
