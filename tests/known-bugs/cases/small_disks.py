"""Data nodes whose disks are small file systems of their own."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from rig import Cluster, Session, case, expect
from steps import insist


def move_to_small_disks(db):
    """Gives each data node a tmpfs of 1 GiB, which ends with the case's namespace. Returns their folders."""
    folders = [db.folder / node["name"] for node in db.nodes("data")]
    db.command("local", "stop").check_returncode()
    db.pids.clear()
    for folder in folders:
        disk = tempfile.mkdtemp()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", disk], check=True)
        subprocess.run(["cp", "-a", f"{folder}/.", disk], check=True)
        shutil.rmtree(folder)
        folder.symlink_to(disk)
    db.start().check_returncode()
    return folders


@case("promise", control=False, coordinators=1)
def a_large_lock_works_in_the_last_of_the_reserve(db):
    folders, session = move_to_small_disks(db), db.session()
    session("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))", "INSERT INTO t SELECT 1, generate_series(1, 80000)")
    for folder in folders:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(folder).free - (80 << 20)), folder / "other-files"], check=True)
    while session.error("BEGIN", "DELETE FROM t WHERE a = 1 AND b = 1", "ROLLBACK") != "53100":
        session("ROLLBACK")
        time.sleep(0.1)
    session("ROLLBACK")
    lock = "SELECT count(*) FROM (SELECT FROM t WHERE b <= {} FOR UPDATE) locked".format
    session("BEGIN ISOLATION LEVEL READ COMMITTED", lock(10), lock(30000), "COMMIT")
    error = session.error(lock(80000))
    expect(not error, f"a lock of 80,000 rows got {error}")


def free_mib(folder: Path) -> int:
    return shutil.disk_usage(folder).free >> 20


@contextlib.contextmanager
def keeping_free(folders: list[Path], floor_mib: int) -> Iterator[None]:
    """Fails if any of the disks has less free at any moment."""
    least_mib, done = [free_mib(folders[0])], threading.Event()

    def watch() -> None:
        while not done.wait(0.01):
            least_mib[0] = min(least_mib[0], *map(free_mib, folders))

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        done.set()
    expect(least_mib[0] >= floor_mib, f"a disk had only {least_mib[0]} MiB free")


def once_there_is_room(session: Session, statement: str) -> None:
    """Runs the statement again while the disks are full, or if it outlasts the longest snapshot."""
    deadline = time.monotonic() + 30
    while (error := session.error(statement)) in ("53100", "72000", "40001") and time.monotonic() < deadline:
        time.sleep(0.2)
    expect(not error, f"{statement} got {error}")


@case("promise", control=False, coordinators=1, seconds=600)
def the_log_for_an_absent_replica_leaves_a_small_disk_its_room(db: Cluster) -> None:
    """A table of 5 MB is rewritten until more has been logged than a disk holds."""
    # Old versions are otherwise kept for the absent replica too, and would take the room.
    os.environ.update(LEDGERLINE_RETENTION="2s", LEDGERLINE_LONGEST_SNAPSHOT="5s")
    folders, session = move_to_small_disks(db), db.session()
    once_there_is_room(session, "CREATE TABLE t (id int PRIMARY KEY, n int, note text)")
    once_there_is_room(session, "INSERT INTO t SELECT g, 0, repeat(md5(g::text), 625) FROM generate_series(1, 250) g")
    db.kill("data-3")
    with keeping_free(folders, floor_mib=40):
        for _ in range(240):
            once_there_is_room(session, "UPDATE t SET n = n + 1")
        db.restart("data-3").check_returncode()
        while "is healthy" not in db.command("status").stdout:
            time.sleep(0.5)
    once_there_is_room(session, "DO $$ BEGIN ASSERT (SELECT sum(n) FROM t) = 250 * 240; END $$")


@case("promise", control=False, coordinators=1, seconds=300)
def compactions_do_not_fill_a_disk_that_has_less_free_than_its_store_takes(db: Cluster) -> None:
    """After a load in order of key, each small flush spans the whole store, and could have all of it rewritten."""
    folders, session, rows = move_to_small_disks(db), db.session(), 0
    note = "(SELECT string_agg(md5(g || '.' || part), '') FROM generate_series(1, 32) part)"
    session("CREATE TABLE t (id int PRIMARY KEY, note text)",
            f"CREATE TABLE notes AS SELECT g, {note} AS note FROM generate_series(1, 2000) g")
    while not (error := session.error(f"INSERT INTO t SELECT {rows} + g, note FROM notes")):
        rows += 2000
    expect(error == "53100" and rows > 200_000, f"after {rows} rows, an insert got {error}")
    for folder in folders:
        subprocess.run(["fallocate", "-l", f"{free_mib(folder) - 200}MiB", folder / "other-files"], check=True)
    with keeping_free(folders, floor_mib=40):
        for remainder, name in enumerate(["data-1", "data-2", "data-3"] * 2):
            once_there_is_room(session, f"DELETE FROM t WHERE id % 100 = {remainder}")
            db.restart(name).check_returncode()
        time.sleep(15)
    expect(session("SELECT count(*) FROM t") == [(rows // 100 * 94,)], "rows were lost")


@case("crash", control=False, data_nodes=4, coordinators=1, seconds=400, alone=True)
def recover_fills_no_disk_as_it_takes_changes_back(db: Cluster) -> None:
    """The cluster is full. While data-3 is away, rows are deleted in batches to make room, and `recover` discards that."""
    move_to_small_disks(db)
    session, others = db.session(), ["data-1", "data-2", "data-4"]
    session("CREATE TABLE t (id int PRIMARY KEY, body text)")
    body = "(SELECT string_agg(md5(id::text || n), '') FROM generate_series(1, 30) n)"
    for first in range(0, 1000000, 5000):
        if session.error(f"INSERT INTO t SELECT id, {body} FROM generate_series({first}, {first + 4999}) id") == "53100":
            break
    [(rows,)] = session("SELECT count(*) FROM t")
    time.sleep(1.5)
    db.kill("data-3")
    time.sleep(1)
    for first in range(0, rows, 5000):
        if session.error(f"DELETE FROM t WHERE id BETWEEN {first} AND {first + 4999}") == "53100":
            break
    time.sleep(1.5)
    survivor = min(others, key=lambda name: free_mib(db.folder / name))
    db.kill(*(name for name in others if name != survivor))
    with contextlib.suppress(subprocess.TimeoutExpired):
        db.command("local", "restart", "data-3", timeout=4)
    db.pids["data-3"] = next(node["pid"] for node in db.nodes() if node["name"] == "data-3")
    time.sleep(2)
    done = db.command("recover", "--yes", timeout=180)
    expect(not done.returncode, f"recover said {done.stderr}")
    expect(insist(db, "SELECT count(*) FROM t") == [(rows,)], "the table is not as it was")
