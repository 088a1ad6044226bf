"""What `status` says of the cluster is true."""

import contextlib
import json
import os
import shlex
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, beside, case, expect
from steps import must


def persist(session, *statements, seconds=40):
    """Repeats statements on one connection, for as long as they get errors that are worth a retry."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return session(*statements)
        except psycopg.OperationalError as error:
            if error.sqlstate not in ("40001", "40003") or time.monotonic() > deadline:
                raise
            time.sleep(0.3)


@contextlib.contextmanager
def stretched(db, *, small):
    """Three regions in place of the rig's cluster. The node `small` has a disk of 1 GiB."""
    db.kill(*list(db.pids))
    for name in [name for name in os.environ if name.startswith("LEDGERLINE_") and name not in ("LEDGERLINE_THREADS", "LEDGERLINE_MEMORY")]:
        del os.environ[name]
    new = Cluster(db.binary, db.folder.parent / "stretched")
    disk, aside = new.folder / small, db.folder.parent / "aside"
    try:
        new.start("--regions", "east,central,west", "--port", 0)
        must(new.command("local", "stop"))
        disk.rename(aside), disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", disk], check=True)
        subprocess.run(["cp", "-a", f"{aside}/.", disk], check=True)
        new.pids.clear()
        new.start()
        os.environ.update(word.split("=", 1) for word in shlex.split(new.command("local", "env").stdout) if "=" in word)
        yield new
    finally:
        new.pids = {it["name"]: it["pid"] for it in new.nodes() if it["pid"]}
        new.kill(*list(new.pids))
        subprocess.run(["umount", "-l", disk])


def lose_east_on_the_word_of_status(db, *, free_mebibytes):
    with stretched(db, small="data-3") as new:
        disk = new.folder / "data-3"
        with open(disk / "other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (free_mebibytes << 20))
        time.sleep(4)
        new.session()("CREATE TABLE bulk AS SELECT n AS id, repeat(md5(n::text), 300) FROM generate_series(1, 8000) n")
        time.sleep(10)
        regions = json.loads(must(new.command("status", "--json")))["regions"]
        if not next(it["can_be_lost"] for it in regions if it["name"] == "east"):
            return
        new.kill("oracle-1", "data-1", "coordinator-1")
        try:
            persist(new.session(1), "SELECT count(*) FROM bulk", seconds=20)
        except psycopg.OperationalError:
            expect(False, f"status said that east could be lost. 20 s after it was, nothing can be read: {new.command('status').stdout.splitlines()[0]}")


@case("promise", control=False, coordinators=1, alone=True)
def a_region_that_status_says_could_be_lost_can_be(db):
    lose_east_on_the_word_of_status(db, free_mebibytes=25)


def watch_status(db, names):
    session, ends = db.session(), []
    session("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT n, 0 FROM generate_series(1, 30) n")

    def write():
        longest = 0
        while not ends:
            began = time.monotonic()
            session("UPDATE t SET n = n + 1")
            longest = max(longest, time.monotonic() - began)
        return longest

    def poll():
        codes = []
        while not ends:
            codes.append(db.command("status").returncode)
        return codes

    writer, poller = beside(write), beside(poll)
    try:
        for name in names:
            must(db.command("node", "may-stop", name, "--wait", 60))
            db.restart(name)
        time.sleep(5)
    finally:
        ends.append(True)
    codes, longest = poller.result(), writer.result()
    expect(not any(codes), f"{sum(codes)} of {len(codes)} runs of status said `unavailable`. No write failed, and the slowest took {longest:.2f} s")


@case("promise", control=False, coordinators=1, alone=True)
def status_does_not_say_unavailable_while_nodes_are_restarted_in_turn(db):
    watch_status(db, ["data-1", "data-2", "data-3"] * 4)
