"""Commits whose rows ride in the oracle's record, and the takeovers that must bring those rows to their shards.

A client cannot tell how its commit was made, so the oracles' metrics count the carried ones. The faults of the family `takeover`
also commit *stranded* batches: a leader that is cut off from its followers can log nothing, so only the oracle has what it acknowledges.
"""

import contextlib
import re
import threading
import time
import urllib.request
from collections.abc import Iterator

from cluster import HTTP_PORT, Cluster, Node
from history import History, Verdicts

# Enough to reach nearly every shard of a small cluster, and few enough to be carried if all fall to one.
BATCH_ROWS = 60
LOOK_SECONDS, RELEASE_SECONDS = 1, 60
METRICS = {"commits": "ledgerline_oracle_carried_commits_total", "held": "ledgerline_oracle_carried_bytes"}
FINAL = {"stranded": f"SELECT id / {BATCH_ROWS}, count(*) FROM stranded GROUP BY 1"}
CREW = []


def setup() -> Iterator[str]:
    yield "CREATE TABLE stranded (id bigint PRIMARY KEY)"


def insert_batch(batch: int) -> tuple[str]:
    return (f"INSERT INTO stranded VALUES {', '.join(f'({batch * BATCH_ROWS + n})' for n in range(BATCH_ROWS))}",)


def read_metrics(oracle: Node) -> dict[str, int] | None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(f"http://{oracle.address}:{HTTP_PORT}/metrics", timeout=LOOK_SECONDS) as answer:
        page = answer.read().decode()
        found = {name: re.search(rf"^{metric} (\S+)", page, re.MULTILINE) for name, metric in METRICS.items()}
        return {name: int(float(it[1])) for name, it in found.items()} if all(found.values()) else None
    return None


class Meter(threading.Thread):
    """Reads each oracle's metrics every second. What a process counted after the last look is lost with it."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster, self.is_over = cluster, threading.Event()

    def look(self) -> list[int | None]:
        """Returns how many bytes of rows each oracle holds."""
        held = []
        for oracle in self.cluster.of("oracle"):
            process = oracle.process
            if metrics := process and read_metrics(oracle):
                self.cluster.record.event("meter", node=oracle.name, pid=process.pid, **metrics)
            held.append(metrics["held"] if metrics else None)
        return held

    def run(self) -> None:
        while not self.is_over.wait(LOOK_SECONDS):
            self.look()

    def finish(self) -> None:
        """Once the clients have ended, waits for the oracles to drop the rows that they hold."""
        self.is_over.set()
        self.join()
        deadline = time.monotonic() + RELEASE_SECONDS
        while any(held := self.look()) and time.monotonic() < deadline:
            time.sleep(0.2)
        self.cluster.record.event("released", held=held)


def count_commits(history: History) -> int:
    return sum({(look["node"], look["pid"]): look["commits"] for look in history.of("meter")}.values())


def check(history: History, verdicts: Verdicts) -> None:
    count = count_commits(history)
    verdicts.work["carried"] += count
    if history.of("run")[0].get("carries"):
        verdicts.expect("carried", count > 0, "the oracles carried no commit, so the run says nothing of carried commits")
        for end in history.of("released"):
            verdicts.expect(
                "carried", not any(end["held"]), f"{RELEASE_SECONDS} s after the last commit, the oracles held {end['held']} bytes", end
            )
    found = dict(history.final("stranded"))
    for batch in history.of("stranded"):
        rows = found.get(batch["batch"], 0)
        what = f"a batch of {BATCH_ROWS} rows that was sent while {batch['leader']} could log nothing"
        if batch["outcome"] == "ok":
            verdicts.expect("takeovers", rows == BATCH_ROWS, f"{what} was acknowledged, and {rows} are there at the end", batch)
        else:
            verdicts.expect("snapshots", rows in (0, BATCH_ROWS), f"{what} ends with {rows}", batch)
