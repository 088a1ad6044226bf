"""Wide rows in the log (promise 11)."""

import json
import os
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


@case("promise", control=False, coordinators=1, seconds=400)
def long_arrays_on_many_shards_can_be_indexed_and_read_in_order(db):
    """A row from each shard would overrun the coordinator, were they all decoded at once. journal/bugs/ex-scans-of-long-arrays.md."""
    for _ in range(3):
        for shard in json.loads(db.command("status", "--json").stdout)["shards"]:
            done = db.command("split", shard["id"])
            expect(done.returncode == 0, done.stderr)
    os.environ["LEDGERLINE_MEMORY"] = "512MiB"
    db.restart("coordinator-1")
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, n int, a bool[])")
    long = "array_fill(true, ARRAY[1200000])"
    session(*(f"INSERT INTO t VALUES ({key}, {key}, {long})" for key in range(40)))
    first = session("SELECT id, cardinality(a) FROM (SELECT * FROM t ORDER BY id LIMIT 1) s")
    expect(first == [(0, 1200000)], f"the first row is {first}")
    session("CREATE INDEX ON t (n)")
    found = session("SELECT id FROM t WHERE n = 7")
    expect(found == [(7,)], f"the index finds {found}")


@case("promise")
def a_loop_of_wide_inserts_needs_no_more_memory_than_one(db):
    """The keys are taken already, so that no disk fills. journal/bugs/shortcuts-7-batch-of-wide-inserts.md."""
    sql = db.session()
    sql("CREATE TABLE blobs (id int PRIMARY KEY, body text)", "INSERT INTO blobs SELECT generate_series(1, 400), ''")
    insert = "INSERT INTO blobs VALUES (n, repeat('x', 4000000)) ON CONFLICT DO NOTHING"
    error = sql.error(f"DO $$ BEGIN FOR n IN 1..400 LOOP {insert}; END LOOP; END $$")
    expect(error is None, f"400 inserts of 4 MB in a loop got {error}")
