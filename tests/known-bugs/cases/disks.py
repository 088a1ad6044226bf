"""Disks that fill, rot or fail to read."""

import contextlib
import ctypes
import os
import re
import shutil
import subprocess
import time
from datetime import datetime

from rig import case, expect

DATA = "data-1", "data-2", "data-3"
MIB = 1 << 20
RECVLOGICAL = "/usr/lib/postgresql/15/bin/pg_recvlogical"


@contextlib.contextmanager
def small_disks(db, mebibytes, names=DATA, **settings):
    """Restarts the cluster with those data nodes each on a file system of its own, in a mount namespace that ends with the case."""
    expect(ctypes.CDLL(None).unshare(0x20000) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    os.environ.update({f"LEDGERLINE_{name.upper()}": value for name, value in settings.items()})
    db.command("local", "stop")
    db.pids.clear()
    for name in names:
        folder, copy = db.folder / name, db.folder.parent / name
        shutil.copytree(folder, copy)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "tmpfs", folder], check=True)
        shutil.copytree(copy, folder, dirs_exist_ok=True)
    try:
        db.start()
        yield
    finally:
        for name in names:
            if name in db.pids and name not in db.died():
                db.kill(name)
            db.pids.pop(name, None)
            subprocess.run(["umount", "--lazy", db.folder / name])


def free(db, names=DATA):
    """In MiB."""
    return [shutil.disk_usage(db.folder / name).free // MIB for name in names]


def add_rows(session, first, count=2000):
    """Rows of 1 kB that do not compress. Returns the error, if any."""
    body = "(SELECT string_agg(md5(id::text || n), '') FROM generate_series(1, 4) n)"
    return session.error(f"INSERT INTO t SELECT id, 0, repeat({body}, 8) FROM generate_series({first}, {first + count - 1}) id")


def fill(db):
    """Adds rows until the cluster refuses more, and lets the disks settle. Returns a session, and how many there are."""
    s, rows = db.session(), 0
    s("CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    while not (error := add_rows(s, rows)):
        rows += 2000
        time.sleep(0.03)
    time.sleep(3)
    if error != "53100" or db.died():
        raise RuntimeError(f"the filling ended with {error}, and {db.died()} died")
    return s, rows


def consumer(db, slot, file=os.devnull):
    host, port = db.addresses[0].rsplit(":", 1)
    words = ["-h", host, "-p", port, "-d", os.environ["PGDATABASE"], "--slot", slot, "--start", "--no-loop", "--fsync-interval=0", "--file", file]
    return subprocess.Popen([RECVLOGICAL, *words], stderr=subprocess.PIPE, text=True)


def stores(db):
    """In MiB."""
    sizes = (subprocess.run(["du", "-sm", db.folder / name / "store"], capture_output=True, text=True) for name in DATA)
    return [int(done.stdout.split()[0]) for done in sizes]


@case("crash", control=False)
def feed_consumers_that_come_back_fill_no_disk(db, order=reversed):
    """Six consumers stop one after another, 270 MB are written, and they come back within the minute, the last to stop first. The disks
    are half empty and the cluster is healthy. For each consumer that is further behind than those before it, Replica::backlog
    (txn/shard/src/changes/backlog.rs) has the leader write one more whole copy of the changes since then, up to eight a shard.
    Replica::fill waits only for room in memory, and never looks at the disk or its reserve. When a node halts, the next leader does the
    same. A consumer may be made to wait, or be refused."""
    with small_disks(db, 1024):
        s, slots = db.session(), [f"slot{n}" for n in range(6)]
        s("CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
        for batch in range(130):
            if batch < len(slots):
                s(f"SELECT pg_create_logical_replication_slot('{slots[batch]}', 'test_decoding')")
            while add_rows(s, 2000 * batch) == "53100":
                time.sleep(1)
            time.sleep(0.03)
        time.sleep(5)
        before, consumers = free(db), []
        try:
            for slot in order(slots):
                consumers.append(consumer(db, slot))
                time.sleep(0.3)
            time.sleep(20)
        finally:
            for process in consumers:
                process.kill()
        expect(not db.died(), f"with {before} MiB free, the consumers halted {db.died()} with {free(db)} MiB free")
        error = s.error("INSERT INTO t VALUES (-1, 0, '')")
        expect(not error, f"with {before} MiB free, the consumers left {free(db)}, and an INSERT gets {error}")


@case("hang", control=False, seconds=180)
def the_disk_that_feeds_took_to_catch_up_comes_back(db, slots=("first", "second", "third")):
    """A backlog is written to Space::Local, and sweep_litter (txn/shard/src/changes/backlog.rs) later deletes its keys. But sifter::go_round
    (platform/disk/src/store/sifter.rs) compacts only Space::REPLICATED, so on a quiet node the files stay. If they have taken a disk below its
    reserve, every write gets 53100, and so the node stays quiet. With no consumer, the stores are no larger than their rows."""
    os.environ["LEDGERLINE_RETENTION"] = "10s"
    db.command("local", "stop")
    db.pids.clear()
    db.start()
    s = db.session()
    s("CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    for batch in range(88):
        if batch < len(slots):
            s(f"SELECT pg_create_logical_replication_slot('{slots[batch]}', 'test_decoding')")
        expect(not add_rows(s, 2000 * batch), "the rows could not be added")
    for slot in reversed(slots):
        s(f"SELECT count(*) FROM pg_logical_slot_get_changes('{slot}', NULL, NULL)", f"SELECT pg_drop_replication_slot('{slot}')")
    deadline = time.time() + 60
    time.sleep(10)
    while max(stores(db)) > 250 and time.time() < deadline:
        time.sleep(2)
    expect(max(stores(db)) <= 250, f"the rows take 180 MiB, and a minute after the last slot was dropped the stores take {stores(db)}")


@case("crash", control=False)
def a_large_delete_on_nearly_full_disks_stops_no_node(db):
    """The hint of 53100 says to delete rows. One DELETE of nine rows in ten then fills all three disks, and every data node halts.
    check_deletion (sql/engine/src/room.rs) lets it go on until a quarter of the reserve is free, here 85 MiB. Headroom::room
    (placement/src/room.rs) goes by the file system alone, and counts nothing for what the store has taken and has yet to flush, which
    may be twice 256 MiB (disk/src/store/options.rs). The DELETE may succeed or get 53100. In paced batches of 2,000 rows it succeeds."""
    with small_disks(db, 1024):
        s, rows = fill(db)
        before = free(db)
        error = s.error("DELETE FROM t WHERE id % 10 > 0")
        time.sleep(20)
        expect(not db.died(), f"with {before} MiB free, a DELETE among {rows} rows got {error}, and halted {db.died()} with {free(db)} MiB free")
        expect(error in (None, "53100"), error)


@case("promise", control=False, seconds=240)
def a_follower_keeps_up_with_batches_into_a_large_table(db, key="uuid DEFAULT gen_random_uuid()"):
    """A commit of over about 1 MiB a shard is kept only as the span from its least key to its greatest, and Replica::read_spill
    (txn/shard/src/changes/read.rs) walks all of that span for it. With random keys, each such commit costs every feed and every following
    backup a walk of the whole table. So they fall ever further behind. With rising keys they keep up."""
    s, place = db.session(), db.folder.parent / "backup"
    s(f"CREATE TABLE t (id {key} PRIMARY KEY, body text)", *["INSERT INTO t (body) SELECT '' FROM generate_series(1, 1000000)"] * 8)
    follower = subprocess.Popen([db.binary, "backup", "--dir", db.folder, "--to", place, "--follow"], stdout=subprocess.PIPE, text=True)
    try:
        expect(any("following" in line for line in follower.stdout), "the follower ended")
        began = time.time()
        for batch in range(60):
            s("INSERT INTO t (body) SELECT repeat('x', 1000) FROM generate_series(1, 6000)")
            time.sleep(max(0, began + batch / 3 - time.time()))
        ended = time.time()
    finally:
        follower.kill()
    covered = re.search(r"covers .* to (\S+ \S{8})", db.command("backup", "--to", place, "--check").stdout)[1]
    behind = ended - datetime.fromisoformat(f"{covered}+00:00").timestamp()
    expect(behind < 5, f"after {ended - began:.0f} s of batches, the backup is {behind:.0f} s behind")
