"""A primary index is its table's storage, whatever a concurrent reindex does."""

from rig import case, expect, waiting


@case("wrong")
def a_primary_key_made_of_an_index_that_is_being_reindexed_guards_its_children(db):
    """The open insert only keeps the REINDEX from ending first, as a large table would."""
    one, other = db.session(0), db.session(1)
    one("CREATE TABLE t (id int NOT NULL)", "INSERT INTO t VALUES (1)", "CREATE UNIQUE INDEX i ON t (id)")
    other("BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO t VALUES (2)")
    reindexing = waiting(one, "REINDEX INDEX CONCURRENTLY i")
    is_refused = other.error("ALTER TABLE t ADD PRIMARY KEY USING INDEX i", "COMMIT")
    other("ROLLBACK")
    reindexing.exception()
    if is_refused:
        other("ALTER TABLE t ADD PRIMARY KEY USING INDEX i")
    other("CREATE TABLE c (parent int REFERENCES t)", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (3)")
    orphan, child = other.error("INSERT INTO c VALUES (1)"), other.error("INSERT INTO c VALUES (3)")
    expect((orphan, child) == ("23503", None), f"an orphan gets {orphan}, and a child of a new parent gets {child}")
