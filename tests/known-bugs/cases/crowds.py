"""Crowds of sessions that wait for locks or read tables, and nodes with few resources (promises 11, 31 and 52)."""

import collections
import json
import resource
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import case, expect


def split_into(db, count):
    for _ in range(12):
        shards = json.loads(db.command("status", "--json").stdout)["shards"]
        if len(shards) >= count:
            return
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda shard: db.command("split", shard["id"]), shards[: count - len(shards)]))
    raise RuntimeError("the shards did not split")


def sessions(db, count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(db.session, range(count)))


def send(session, statements):
    session.connection.pgconn.send_query(statements.encode())


class Bystander:
    """Updates rows of a table that nobody else uses, and keeps its longest wait."""

    def __init__(self, db):
        self.session, self.longest, self.errors, self.began, self.stopped = db.session(), 0, [], time.time(), False
        self.session("create table other (id int primary key, n int)", "insert into other select g, 0 from generate_series(0, 999) g")
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        for turn in range(100_000):
            self.began = time.time()
            if self.stopped:
                return
            self.errors += filter(None, [self.session.error(f"update other set n = n + 1 where id = {turn % 1000}")])
            self.longest = max(self.longest, time.time() - self.began)
            time.sleep(0.005)

    def stop(self):
        self.stopped = True
        return max(self.longest, time.time() - self.began)


def answers(crowd, seconds):
    """How many of the sessions ended what they were sent in each way."""
    ends, busy, deadline = collections.Counter(), {session.connection.pgconn: "ok" for session in crowd}, time.time() + seconds
    while busy and time.time() < deadline:
        for link in list(busy):
            link.consume_input()
            while not link.is_busy():
                result = link.get_result()
                if result is None:
                    ends[busy.pop(link)] += 1
                    break
                busy[link] = (result.error_field(ord("C")) or busy[link].encode()).decode()
        time.sleep(0.1)
    return dict(ends + collections.Counter({"unanswered": len(busy)}))


@case("hang", control=False, seconds=240, alone=True)
def sessions_that_wait_for_rows_on_many_shards_stall_nobody_else(db):
    """8,000 sessions wait for one batch, on 128 shards. journal/bugs/limits-1-deadlock-detector-starved-the-oracles.md."""
    split_into(db, 128)
    batch = db.session()
    batch("create table accounts (id int primary key, n int)", "insert into accounts select g, 0 from generate_series(0, 8000) g")
    crowd, bystander = sessions(db, 8000), Bystander(db)
    batch("begin", "update accounts set n = n + 1")
    for number, session in enumerate(crowd):
        send(session, f"update accounts set n = n + 1 where id = {number}")
    time.sleep(25)
    failed, longest = batch.error("commit"), bystander.stop()
    figure = f"a bystander waited {longest:.1f} s, with errors {bystander.errors}; the batch's commit got {failed}"
    expect(longest < 1 and not bystander.errors and not failed, figure)


@case("hang", control=False, seconds=180, alone=True)
def a_convoy_of_lock_waits_stalls_nobody_else_and_drains(db):
    """Each of 2,000 transactions waits for the one before it. journal/bugs/limits-1-deadlock-detector-starved-the-oracles.md."""
    head = db.session()
    head("create table accounts (id int primary key, n int)", "insert into accounts select g, 0 from generate_series(0, 2000) g")
    crowd, bystander = sessions(db, 2000), Bystander(db)
    for number, session in enumerate([head, *crowd]):
        session("begin isolation level read committed", f"update accounts set n = n + 1 where id = {number}")
    for number, session in enumerate(crowd):
        send(session, f"update accounts set n = n + 1 where id = {number}; commit")
    time.sleep(4)
    failed = head.error("commit")
    ends, longest = answers(crowd, 45), bystander.stop()
    figure = f"a bystander waited {longest:.1f} s; the head's commit got {failed}; 45 s later the others had {ends}"
    expect(longest < 1 and not failed and ends == {"ok": 2000}, figure)


@case("promise", control=False, seconds=600, alone=True)
def many_who_wait_for_a_row_that_many_share_cost_nobody_their_locks(db):
    """9,000 sessions share a parent row, which 9,000 others want. journal/bugs/limits-5-holders-listed-for-each-waiter.md."""
    owner = db.session()
    owner("create table parent (id int primary key, n int)", "insert into parent values (0, 0)")
    owner("create table child (id int primary key, parent int references parent)")
    crowd, bystander = sessions(db, 18_000), Bystander(db)
    sharers, writers = crowd[:9000], crowd[9000:]
    for number, session in enumerate(sharers):
        session("begin isolation level read committed", f"insert into child values ({number}, 0)")
    for session in writers:
        send(session, "begin isolation level read committed; select from parent where id = 0 for update; commit")
    time.sleep(10)
    for session in sharers:
        send(session, "commit")
    ends, longest = answers(sharers, 30), bystander.stop()
    expect(longest < 1 and ends == {"ok": 9000}, f"a bystander waited {longest:.1f} s; the inserts ended as {ends}")


@case("crash", control=False, seconds=300, alone=True)
def data_nodes_that_may_open_1024_files_survive_plain_updates(db):
    """Each flush makes a segment for each shard. journal/bugs/limits-3-a-file-for-each-segment.md."""
    split_into(db, 16)
    session = db.session()
    session("create table t (id int primary key, n int, pad text)")
    session("insert into t select g, 0, repeat(md5(g::text), 30) from generate_series(1, 20000) g")
    for name in ("data-1", "data-2", "data-3"):
        resource.prlimit(db.pids[name], resource.RLIMIT_NOFILE, (1024, 1024))
    for turn in range(110):
        failed = session.error("update t set n = n + 1")
        expect(not failed or not db.died(), f"update {turn} got {failed}, and these have halted: {db.died()}")


def check_peaks(db, most_mib):
    def peak_mib(pid):
        status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        return (int(status["VmHWM"].split()[0]) - int(status["RssFile"].split()[0])) >> 10

    peaks = {name: peak_mib(pid) for name, pid in db.pids.items()}
    expect(max(peaks.values()) <= most_mib, f"peaks in MiB: {peaks}")


def accounts_on_64_shards(db, rows):
    split_into(db, 64)
    db.session()("create table accounts (id bigint primary key, balance bigint)", f"insert into accounts select g, g from generate_series(1, {rows}) g")


def export(db, query):
    words = ["psql", "-X", "-p", db.addresses[0].rsplit(":", 1)[1], "-c", f"copy ({query}) to stdout"]
    return subprocess.run(words, capture_output=True, check=False).stdout.count(b"\n")


@case("promise", control=False, seconds=600, alone=True)
def many_exports_at_once_all_succeed_within_memory(db):
    """Each node has 1 GiB. journal/bugs/limits-4-pages-of-scans-were-not-counted.md."""
    accounts_on_64_shards(db, 600_000)
    queries = ["select * from accounts", "select * from accounts order by id"] * 50
    with ThreadPoolExecutor(len(queries)) as pool:
        counts = collections.Counter(pool.map(lambda query: export(db, query), queries))
    expect(counts == {600_000: 100}, f"the exports gave these numbers of rows: {dict(counts)}")
    check_peaks(db, 1.75 * 1024)


@case("promise", control=False, seconds=600, alone=True)
def clients_that_do_not_read_their_scans_starve_nobody_and_stay_within_memory(db):
    """Each node has 1 GiB. journal/bugs/limits-4-pages-of-scans-were-not-counted.md."""
    accounts_on_64_shards(db, 600_000)
    crowd = sessions(db, 1000)
    for session in crowd:
        send(session, "select id, repeat('x', 500) from accounts")
    time.sleep(20)
    count = export(db, "select * from accounts")
    expect(count == 600_000, f"an export beside them gave {count} rows")
    check_peaks(db, 1.75 * 1024)
