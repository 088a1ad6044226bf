"""Savepoints across a rolling restart (promise 58)."""

from rig import case, expect


@case("promise", control=False)
def a_rolling_restart_leaves_every_savepoint_usable(db):
    """A node that holds over 192 MiB of locks and journals forgets the longest journals as it hands over.
    journal/bugs/bx-journal-forgotten-at-a-handover.md."""
    writers = [db.session() for _ in range(8)]
    writers[0]("CREATE TABLE t (tenant int, writer int, id int, body text, PRIMARY KEY (tenant, writer, id))")
    for number, writer in enumerate(writers):
        writer("BEGIN", f"INSERT INTO t SELECT 1, {number}, g, repeat('a', 100000) FROM generate_series(1, 270) g")
        writer("SAVEPOINT s", f"UPDATE t SET body = '' WHERE tenant = 1 AND writer = {number}")
    for node in db.nodes("data"):
        db.restart(node["name"])
    errors = [writer.error("ROLLBACK TO s") for writer in writers]
    expect(not any(errors), f"ROLLBACK TO gave {errors}")
