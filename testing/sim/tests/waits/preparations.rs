//! A statement that its transaction has prepared never takes a parameter by a type that another's
//! migration has since taken away.

use crate::pair::tell;

const SCHEMA: &str =
    "CREATE TABLE t (at date, n int); CREATE TABLE other (); CREATE ROLE clerk SUPERUSER;
    CREATE TABLE spare (at timestamp); CREATE VIEW v AS TABLE t";
const RETYPE: &str = "DROP VIEW v; ALTER TABLE t ALTER at TYPE timestamp";
const PREPARE: &str = "PREPARE put AS INSERT INTO t (at) VALUES ($1)";
const EXECUTE: &str = "EXECUTE put('2027-01-02 03:04:05')";

#[test]
fn nothing_that_the_transaction_does_in_between_makes_it_forget_the_preparation() {
    for change in [
        RETYPE,
        "ALTER TABLE t RENAME TO old; ALTER TABLE spare RENAME TO t",
    ] {
        for between in [
            "SELECT 1",
            "CREATE TABLE made ()",
            "LOCK other",
            "ALTER TABLE t ADD own int",
            "ROLLBACK TO early",
            "SELECT 1 / 0",
            "SET LOCAL TimeZone = 'Asia/Tokyo'",
            "SET LOCAL search_path = public, pg_catalog",
            "SET LOCAL ROLE clerk",
        ] {
            for begin in ["BEGIN", "BEGIN; SELECT 1"] {
                tell(SCHEMA, async |pair| {
                    pair.first(&format!("{begin}; SAVEPOINT early; {PREPARE}"))
                        .await;
                    assert_eq!(pair.second(change).await, "ALTER TABLE");
                    if pair.first(between).await == "22012" {
                        pair.first("ROLLBACK TO early").await;
                    }
                    assert_eq!(pair.first(EXECUTE).await, "40001", "{change}; {between}");
                });
            }
        }
    }
}

#[test]
fn its_own_change_leaves_the_statement_its_types_as_in_postgres() {
    for first in ["SELECT 1", "ALTER TABLE t ADD own int"] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {first}; {PREPARE}; {RETYPE}"))
                .await;
            pair.second("CREATE TABLE unrelated ()").await;
            let stored = pair.first(&format!("{EXECUTE}; SELECT at FROM t")).await;
            assert_eq!(stored, "2027-01-02 00:00:00");
        });
    }
}

#[test]
fn a_migration_that_changes_no_parameters_value_fails_nothing() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; PREPARE put AS INSERT INTO t (n) VALUES ($1)")
            .await;
        pair.second("DROP VIEW v; ALTER TABLE t ALTER n TYPE bigint")
            .await;
        assert_eq!(
            pair.first("EXECUTE put(1); COMMIT; SELECT n FROM t").await,
            "1"
        );
    });
}
