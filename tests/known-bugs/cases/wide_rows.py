"""Wide rows in the log (promise 11)."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import beside, case, expect


@case("promise", control=False)
def writers_of_wide_rows_hold_up_nobody(db):
    """Limit L2. A serving thread copies a row whole to read it and to store it, which takes long where page faults are slow.
    journal/bugs/ex-wide-rows-in-the-log.md."""
    bystander, waits = db.session(1), []
    bystander("CREATE TABLE wide (id int PRIMARY KEY, n int, body text)", "CREATE TABLE small (id int PRIMARY KEY, n int)")
    bystander("INSERT INTO small SELECT g, 0 FROM generate_series(1, 12) g")
    bystander(*(f"INSERT INTO wide VALUES ({key}, 0, repeat('x', 16000000))" for key in range(12)))
    writers = [beside(db.session().error, *[f"UPDATE wide SET n = n + 1 WHERE id = {key}"] * 4) for key in range(12)]
    while not all(writer.done() for writer in writers):
        began = time.monotonic()
        bystander("UPDATE small SET n = n + 1")
        waits.append(time.monotonic() - began)
    expect(max(waits) < 0.25, f"a writer of other rows waited {max(waits):.2f} s")


@case("promise", control=False)
def a_crowd_of_large_commits_holds_up_nobody(db):
    """Hundreds of sessions at rows of under a megabyte, which are copied likewise. journal/bugs/ex-wide-rows-in-the-log.md."""
    bystander, waits = db.session(1), []
    bystander("CREATE TABLE wide (id int PRIMARY KEY, n int, body text)", "CREATE TABLE small (id int PRIMARY KEY, n int)")
    bystander("INSERT INTO small SELECT g, 0 FROM generate_series(1, 12) g")
    bystander("INSERT INTO wide SELECT g, 0, repeat('x', 450000) FROM generate_series(0, 299) g")
    sessions = [db.session() for _ in range(300)]
    with ThreadPoolExecutor(len(sessions)) as crowd:
        writers = [crowd.submit(it.error, *[f"UPDATE wide SET n = n + 1 WHERE id = {key}"] * 2) for key, it in enumerate(sessions)]
        while not all(writer.done() for writer in writers):
            began = time.monotonic()
            bystander("UPDATE small SET n = n + 1")
            waits.append(time.monotonic() - began)
    expect(max(waits) < 0.25, f"a writer of other rows waited {max(waits):.2f} s")


@case("promise", control=False)
def a_crowd_of_deep_statements_holds_up_nobody(db):
    """Each statement that arrives has a slice before it gives way, however many come at once. journal/bugs/ex-wide-rows-in-the-log.md."""
    bystander, sessions = db.session(), [db.session().connection.pgconn for _ in range(500)]
    with db.frozen("coordinator-1"):
        for number, session in enumerate(sessions):
            session.send_query(f"SELECT {'(SELECT ' * 90}{'abs(' * 400}1{')' * 490} AS c{number}".encode())
            session.flush()
    began = time.monotonic()
    bystander("SELECT 1")
    waited = time.monotonic() - began
    expect(waited < 0.25, f"a session that wants no rows waited {waited:.2f} s")


@case("promise", control=False, coordinators=1)
def a_scan_of_long_arrays_holds_up_nobody(db):
    """A reply is decoded in one step. journal/bugs/ex-scans-of-long-arrays.md."""
    bystander, waits = db.session(), []
    bystander("CREATE TABLE t (id int PRIMARY KEY, a bool[])")
    bystander(*(f"INSERT INTO t VALUES ({key}, array_fill(true, ARRAY[2000000]))" for key in range(8)))
    scan = beside(db.session().error, *["SELECT * FROM t ORDER BY id LIMIT 1"] * 2)
    while not scan.done():
        began = time.monotonic()
        bystander("SELECT 1")
        waits.append(time.monotonic() - began)
    expect(max(waits) < 0.25, f"a session that wants no rows waited {max(waits):.2f} s")
