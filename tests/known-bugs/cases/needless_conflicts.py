"""A transaction that has lost no race gets no 40001."""

from rig import case, expect, waiting

SCHEMA = ("CREATE TABLE t (id int PRIMARY KEY, v int, u int UNIQUE)", "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)", "CREATE TABLE other (a int)")


def after_a_key_changed_hands(db):
    """A session whose snapshot has moved once, and is older than a unique key's present owner."""
    a, b = db.session(), db.session(1)
    a(*SCHEMA, "BEGIN", "SELECT * FROM other")
    b("UPDATE t SET v = 7 WHERE id = 3")
    a("UPDATE t SET v = v + 1 WHERE id = 3")
    b("DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (11, 11, 1)")
    return a


@case("promise")
def get_or_create_finds_the_row_that_took_over_a_key(db):
    """`is_conflict` in crates/txn/shard/src/verbs/change.rs takes a unique entry for unchanged because there was one before."""
    rows = after_a_key_changed_hands(db)("INSERT INTO t VALUES (21, 0, 1) ON CONFLICT (u) DO NOTHING", "SELECT id FROM t WHERE u = 1")
    expect(rows == [(11,)], rows)


@case("promise")
def an_upsert_finds_the_row_that_took_over_a_key(db):
    """`as_seen` in crates/txn/shard/src/verbs/change.rs gives the snapshot's entry, which leads to the deleted row."""
    rows = after_a_key_changed_hands(db)("INSERT INTO t VALUES (21, 0, 1) ON CONFLICT (u) DO UPDATE SET v = t.v + 1 RETURNING id")
    expect(rows == [(11,)], rows)


@case("promise")
def adding_a_column_elsewhere_fails_no_audited_transfer(db):
    """For a statement that reads definitions after a lock, crates/sql/engine/src/catalog/fence.rs compares whole catalogs."""
    a, b = db.session(), db.session(1)
    a(
        *SCHEMA,
        "CREATE TABLE audit (what text)",
        """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN INSERT INTO audit SELECT attname FROM pg_attribute WHERE attrelid = TG_RELID AND attnum = 1; RETURN NULL; END'""",
        "CREATE TRIGGER audit AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audit()",
    )
    a("BEGIN", "SELECT v FROM t WHERE id = 2")
    b("UPDATE t SET v = 9 WHERE id = 2", "ALTER TABLE other ADD b int")
    a("SELECT v FROM t WHERE id = 1 FOR UPDATE", "UPDATE t SET v = 0 WHERE id = 1", "COMMIT")


@case("promise")
def read_committed_needs_no_retry_for_a_cursor_with_a_clock(db):
    """crates/sql/engine/src/execute/routine/open_cursor.rs counts any volatile call among `lasting_reads`."""
    a, b = db.session(), db.session(1)
    a(*SCHEMA, "CREATE FUNCTION next_of(c refcursor) RETURNS int LANGUAGE plpgsql AS 'DECLARE i int; BEGIN FETCH c INTO i; RETURN i; END'")
    a("BEGIN ISOLATION LEVEL READ COMMITTED", "DO $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT id, clock_timestamp() FROM t ORDER BY 1; END$$")
    b("BEGIN", "UPDATE t SET v = 10 WHERE id = 2")
    answer = waiting(a, "UPDATE t SET v = v + x FROM (SELECT next_of('c') x OFFSET 0) s WHERE u + 0 = 2 RETURNING v")
    b("COMMIT")
    expect(answer.result() == [(11,)], answer.result())
