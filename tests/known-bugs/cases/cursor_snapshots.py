"""A cursor shows no commit that followed its opening: journal/bugs/unread-cursor-shows-later-commits.md."""

from rig import Database, case, expect

QUERY = "SELECT n FROM t"


def fetch_after_a_lock(db: Database, opening: str) -> None:
    reader, rival = db.session(0), db.session(1)
    reader("CREATE TABLE t AS SELECT 0 n", "CREATE TABLE other ()", "BEGIN", opening)
    rival("UPDATE t SET n = 5")
    rows = reader("SELECT pg_advisory_xact_lock(1)", "SELECT count(*) FROM other", "FETCH c")
    expect(rows == [(0,)], f"the cursor gave {rows}")


@case("promise")
def a_declared_cursor_shows_no_later_commit(db: Database) -> None:
    fetch_after_a_lock(db, f"DECLARE c CURSOR FOR {QUERY}")


@case("promise")
def nor_does_a_cursor_that_a_routine_has_opened(db: Database) -> None:
    fetch_after_a_lock(db, f"DO $$ DECLARE c refcursor = 'c'; BEGIN OPEN c FOR {QUERY}; END $$")


@case("promise")
def a_read_after_a_lock_is_served_beside_a_cursor_on_another_table(db: Database) -> None:
    reader, rival = db.session(0), db.session(1)
    reader("CREATE TABLE t AS SELECT 0 n", "CREATE TABLE other AS SELECT 1", "BEGIN", "DECLARE c CURSOR FOR TABLE other")
    rival("UPDATE t SET n = 5")
    error = reader.error("SELECT pg_advisory_xact_lock(1)", QUERY)
    expect(error is None, f"the read got {error}")


@case("promise")
def an_open_cursor_keeps_the_snapshot_from_moving(db: Database) -> None:
    """journal/bugs/open-cursor-lets-the-snapshot-move.md"""
    reader, rival = db.session(0), db.session(1)
    reader("CREATE TABLE t AS SELECT 0 n", "CREATE TABLE busy (id int PRIMARY KEY, n int)", "INSERT INTO busy VALUES (1, 0)")
    reader("BEGIN", f"DECLARE c CURSOR FOR {QUERY}")
    rival("UPDATE t SET n = 5", "UPDATE busy SET n = 5")
    if reader.error("UPDATE busy SET n = n + 1 WHERE id = 1") != "40001":
        error = reader.error("FETCH c")
        expect(error is None, f"the fetch got {error}")


def jobs_fetched_after(db, change):
    """A worker declares its cursor, and then counts itself in a row that has changed meanwhile."""
    worker, rival = db.session(0), db.session(1)
    rival("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3); CREATE TABLE runs (id int PRIMARY KEY, n int); INSERT INTO runs VALUES (1, 0)")
    worker("BEGIN", "DECLARE queue CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED")
    rival(f"{change}; UPDATE runs SET n = n + 1 WHERE id = 1")
    return [job for (job,) in worker("UPDATE runs SET n = n + 1 WHERE id = 1", "FETCH ALL queue")]


@case("promise")
def a_queues_cursor_passes_over_a_job_that_another_has_done(db):
    jobs = jobs_fetched_after(db, "DELETE FROM jobs WHERE id = 2")
    expect(jobs == [1, 3], f"the cursor gave {jobs}")


@case("wrong")
def a_queues_cursor_gives_no_job_that_followed_its_opening(db):
    """journal/bugs/unread-cursor-shows-later-commits.md."""
    jobs = jobs_fetched_after(db, "INSERT INTO jobs VALUES (4)")
    expect(jobs == [1, 2, 3], f"the cursor gave {jobs}")


@case("wrong")
def a_queues_cursor_leaves_to_others_the_jobs_that_became_ready_after_its_opening(db):
    worker, rival = db.session(0), db.session(1)
    ready = "SELECT id FROM jobs WHERE is_ready ORDER BY id FOR UPDATE SKIP LOCKED"
    rival("CREATE TABLE jobs (id int PRIMARY KEY, is_ready bool); INSERT INTO jobs VALUES (1, true), (2, false)")
    rival("CREATE TABLE runs (id int PRIMARY KEY, n int); INSERT INTO runs VALUES (1, 0)")
    worker("BEGIN", f"DECLARE queue CURSOR FOR {ready}")
    rival("UPDATE jobs SET is_ready = true WHERE id = 2; INSERT INTO jobs VALUES (3, true); UPDATE runs SET n = 1 WHERE id = 1")
    taken = worker("UPDATE runs SET n = n + 1 WHERE id = 1", "FETCH ALL queue"), rival(ready)
    expect(taken == ([(1,)], [(2,), (3,)]), f"the cursor and its rival took {taken}")
