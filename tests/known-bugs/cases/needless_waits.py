"""Statements that wait where PostgreSQL's do not."""

from rig import Database, case, expect


@case("promise")
def a_lock_of_one_partition_holds_up_no_insert_into_its_sibling(db: Database) -> None:
    """A write through a parent is admitted for all of its partitions (engine/src/catalog/admission.rs), before any row is routed."""
    holder, writer = db.session(0), db.session(1)
    holder(
        "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
        "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)",
        "BEGIN",
        "LOCK p1",
    )
    error = writer.error("SET lock_timeout = '1s'", "INSERT INTO p VALUES (2)")
    expect(error is None, f"the insert got {error}")


@case("promise")
def a_lock_waits_for_no_use_of_its_table_that_has_been_rolled_back(db: Database) -> None:
    user, migration = db.session(0), db.session(1)
    user("CREATE TABLE t (n int)", "BEGIN", "SAVEPOINT s", "INSERT INTO t VALUES (1)", "ROLLBACK TO s")
    error = migration.error("SET lock_timeout = '1s'", "BEGIN", "LOCK t")
    expect(error is None, f"the lock got {error}")
