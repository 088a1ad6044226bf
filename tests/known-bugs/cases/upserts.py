"""Needless errors of upserts."""

from rig import case, expect


@case("promise")
def an_upsert_that_reads_its_table_may_propose_a_key_that_it_vacated(db):
    """`claim` in sql/src/execute/write/upsert.rs meets the old row, since the change to it is held back."""
    s = db.session()
    s("CREATE TABLE t (a int PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (3)")
    error = s.error("INSERT INTO t SELECT * FROM (VALUES (3), (3)) v WHERE (SELECT count(*) FROM t) > 0 ON CONFLICT (a) DO UPDATE SET a = t.a + 10")
    expect(error is None, error)
    expect(s("SELECT a FROM t ORDER BY a") == [(3,), (13,)], "other rows")


@case("promise")
def an_upsert_by_a_unique_column_may_propose_a_primary_key_that_it_vacated(db):
    """`accept` in sql/src/execute/write/upsert.rs notes the later row's key before `resolve` moves the earlier row."""
    s = db.session()
    s("CREATE TABLE t (a int PRIMARY KEY, b int UNIQUE)", "INSERT INTO t VALUES (5, 1)")
    error = s.error("INSERT INTO t VALUES (4, 1), (5, 2) ON CONFLICT (b) DO UPDATE SET a = t.a + 10")
    expect(error is None, error)
    expect(s("SELECT * FROM t ORDER BY a") == [(5, 2), (15, 1)], "other rows")
