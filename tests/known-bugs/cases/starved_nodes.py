"""A node that loses much of its time gives up its leads, and a handover is no outage."""

import contextlib
import json
import os
import signal
import statistics
import subprocess
import threading
import time

from rig import beside, case, expect


@contextlib.contextmanager
def _writing(db):
    """Yields the times at which commits end. Each changes rows of every shard."""
    session, ends, is_over = db.session(), [], threading.Event()
    session("CREATE TABLE fleet_rows (id int PRIMARY KEY, n bigint NOT NULL)", "INSERT INTO fleet_rows SELECT g, 0 FROM generate_series(1, 40) g")

    def write():
        while not is_over.wait(0.005):
            if not session.error("UPDATE fleet_rows SET n = n + 1"):
                ends.append(time.monotonic())

    writer = beside(write)
    try:
        yield ends
    finally:
        is_over.set()
        writer.result(30)


def _longest_gap(ends, since, until):
    times = [since, *(it for it in ends if since < it < until), until]
    return max(later - earlier for earlier, later in zip(times, times[1:], strict=False))


def _starve_until_slow(db, name, run_seconds, stop_seconds):
    deadline = time.monotonic() + 30
    while "this node is slow" not in db.log(name):
        expect(time.monotonic() < deadline, f"SETUP: {name} never found itself slow")
        with db.frozen(name):
            time.sleep(stop_seconds)
        time.sleep(run_seconds)


def _gap_after_a_crash(db, were_slow):
    with _writing(db) as ends:
        for name in were_slow:
            _starve_until_slow(db, name, 0.003, 0.17)
        time.sleep(11)  # Every node is quick again, and the wariness of stalls has passed.
        began = time.monotonic()
        os.kill(db.pids.pop("data-1"), signal.SIGKILL)
        time.sleep(3)
        return _longest_gap(ends, began, time.monotonic())


@case("promise", control=False, coordinators=1, alone=True)
def a_crash_is_mended_in_time_though_the_survivors_were_lately_slow(db):
    """Commits resume within 300 ms of a data node's crash. This allows 500."""
    gap = _gap_after_a_crash(db, ["data-2", "data-3"])
    expect(gap < 0.5, f"no commit for {gap * 1000:.0f} ms after the crash, though both survivors had been quick for 11 s")


@case("promise", control=False, coordinators=1, data_nodes=12, alone=True)
def a_planned_handover_does_not_make_the_cluster_unavailable(db):
    """`unavailable` means that some shard does not serve."""
    looks, is_over = [], threading.Event()

    def watch():
        while not is_over.wait(0.01):
            asked = time.monotonic()
            status = db.command("status", "--json").stdout
            looks.append((asked, time.monotonic(), json.loads(status)["health"]))

    with _writing(db) as ends:
        watcher = beside(watch)
        for number in range(1, 13):
            os.kill(db.pids[f"data-{number}"], signal.SIGTERM)
            time.sleep(1.5)
            db.restart(f"data-{number}")
            time.sleep(4)
        is_over.set()
        watcher.result(30)
    # A look is false only if a commit at every shard began and ended between the look before it, which said so too, and itself.
    false = []
    for (_, said, before), (asked, _, health) in zip(looks, looks[2:], strict=False):
        if before == health == "unavailable" and sum(said < it < asked for it in ends) >= 2:
            false.append(asked)
    expect(not false, f"{len(false)} of {len(looks)} looks at status said unavailable, while commits at every shard went on")


def _p99_beside_a_starved(db, choose):
    """The median second's p99 at 1,000 transfers a second: before, and from 6 s after the node began to lose half of its time."""
    workload = [db.binary, "workload", "quillpay"]
    hosts = ["--host", db.addresses[0]]
    subprocess.run([*workload, "load", "--accounts", "100000", *hosts], check=True, capture_output=True)
    name, began = choose(json.loads(db.command("status", "--json").stdout)), int(time.time()) + 4
    words = ["run", "--json", "--rate", "1000", "--clients", "200", "--seconds", "22", "--start-at", str(began), "--records", db.folder / "records"]
    run = subprocess.Popen([*workload, *words, *hosts, "--audit-seconds", "60"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(began + 7 - time.time())
    while time.time() < began + 22:
        with db.frozen(name):
            time.sleep(0.06)
        time.sleep(0.06)
    tails = [it["latency"]["p99_ms"] for it in json.loads(run.communicate()[0])["timeline"]]
    usual, later = statistics.median(tails[1:7]), statistics.median(tails[13:22])
    has_noticed = "this node is slow" in db.log(name)
    expect(later <= 2 * usual + 10, f"p99 went from {usual:.0f} ms to {later:.0f} and stayed; {name} found itself slow: {has_noticed}")


@case("promise", control=False, coordinators=1, alone=True)
def a_primary_that_loses_half_of_its_time_gives_up_its_lead(db):
    """Within 5 s the p99 is at most twice its usual."""
    _p99_beside_a_starved(db, lambda status: status["oracle"]["leader"])


@case("promise", control=False, coordinators=1, alone=True)
def a_data_node_that_loses_half_of_its_time_gives_up_its_lead(db):
    """Within 5 s the p99 is at most twice its usual, even in a cluster of under 24 data nodes."""
    _p99_beside_a_starved(db, lambda _status: "data-1")
