"""journal/bugs/bx-rollback-past-its-undo-log.md."""

from rig import case, expect


@case("promise")
def a_rollback_to_a_savepoint_undoes_any_amount(db):
    """Promise 27. A shard keeps 32 MiB for that (shard/src/journal.rs): some 250,000 changes, or fewer of wide rows that are its own."""
    session = db.session()
    session("CREATE TABLE t (tenant int, id int, n int, body text, PRIMARY KEY (tenant, id))", "BEGIN")
    session("INSERT INTO t SELECT 1, g, 0, repeat('x', 20000) FROM generate_series(1, 200) g")
    for _ in range(10):
        session("SAVEPOINT s", "UPDATE t SET n = n + 1")
    error = session.error(*["RELEASE s"] * 9, "ROLLBACK TO s")
    expect(error is None, f"ROLLBACK TO gave {error}")
    expect(session("SELECT count(*), sum(n) FROM t") == [(200, 0)], "the rows are not as they were")
