"""Transactions that get 40001 where PostgreSQL's default level commits them: journal/bugs/jx-needless-conflicts-at-the-default-level.md."""

from rig import Database, Session, case, expect, waiting

ACCOUNTS = "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 2000), 0"
MERGE = "MERGE INTO t USING (VALUES (1)) v (id) ON t.id = v.id WHEN MATCHED AND n >= 0 THEN UPDATE SET n = n + 1"


def read_during(db: Database, change: str) -> None:
    migration, reader = db.session(0), db.session(1)
    migration(*ACCOUNTS, "BEGIN", change)
    read = waiting(reader, "BEGIN", "SELECT n FROM t WHERE id = 1")
    migration("COMMIT")
    read.result()
    error = reader.error("UPDATE t SET n = 1 WHERE id = 1", "COMMIT")
    expect(error is None, f"the write got {error}")


@case("promise")
def a_reader_during_anothers_lock_may_go_on_to_write(db: Database) -> None:
    read_during(db, "LOCK t")


@case("promise")
def a_reader_during_a_rewrite_may_go_on_to_write(db: Database) -> None:
    read_during(db, "ALTER TABLE t ADD COLUMN luck float DEFAULT random()")


def overtaken(db: Database, *reads: str) -> Session:
    """A session whose snapshot is older than row 1, which it has not read."""
    rival, session = db.session(0), db.session(1)
    rival(*ACCOUNTS, f"CREATE FUNCTION bump() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {MERGE}; END $$")
    session("BEGIN", "SELECT n FROM t WHERE id = 2", *reads)
    rival("UPDATE t SET n = 5 WHERE id = 1")
    return session


@case("promise")
def a_statement_that_has_changed_a_row_goes_on_to_a_newer_one(db: Database) -> None:
    first = "UPDATE t SET n = 1 WHERE id = 3 RETURNING n"
    error = overtaken(db).error(f"WITH w AS ({first}) UPDATE t SET n = t.n + 1 FROM w WHERE id = w.n AND t.n + w.n > 0", "COMMIT")
    expect(error is None, f"the statement got {error}")


@case("promise")
def a_merge_in_a_function_takes_a_newer_row(db: Database) -> None:
    error = overtaken(db).error("SELECT bump()", "COMMIT")
    expect(error is None, f"the merge got {error}")


@case("promise")
def a_merge_after_many_reads_takes_a_newer_row(db: Database) -> None:
    session = overtaken(db, *(f"SELECT n FROM t WHERE id = {key}" for key in range(3, 1500)))
    error = session.error(MERGE, "COMMIT")
    expect(error is None, f"the merge got {error}")


@case("promise")
def a_locking_cursor_takes_a_newer_row(db: Database) -> None:
    declare = "DECLARE c CURSOR FOR SELECT n FROM t JOIN generate_series(1, 1) g ON id = g AND n >= g - 1 FOR UPDATE OF t"
    error = overtaken(db).error(declare, "FETCH c", "COMMIT")
    expect(error is None, f"the cursor got {error}")


@case("promise")
def a_tables_size_can_be_asked_after_a_lock_and_an_unrelated_definition(db):
    a, b = db.session(0), db.session(1)
    a(*ACCOUNTS, "BEGIN", "TABLE t")
    b("UPDATE t SET n = 1 WHERE id = 1", "CREATE TABLE unrelated ()")
    code = a.error("SELECT pg_advisory_xact_lock(1)", "SELECT pg_relation_size('t')")
    expect(code is None, f"the question got {code}")
