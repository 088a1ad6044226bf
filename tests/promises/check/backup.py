"""A backup that follows the whole run, and is killed now and then. At the end it is restored into new clusters, as of several moments.

At each moment every workload's final queries were read from the source and boiled down to a digest. A restored cluster must give the same.
"""

import contextlib
import os
import random
import shlex
import shutil
import subprocess
import threading
import time

import psycopg
from client import answer, send
from cluster import Cluster, addresses
from faults import until
from history import History, Verdicts

RESTORE_SECONDS, CATCH_UP_SECONDS, MOMENT_SECONDS, EARLIER_MOMENTS = 600, 120, 10, 2
# Columns whose sequences must go on past every restored row.
NUMBERED = {"wallet_outbox": "id", "wallet_postings": "id", "escrow_mv": "seq", "counted_mv": "seq", "fired_mv": "seq"}
INDEXES = """SELECT ledgerline.check_index(indexrelid::regclass) FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
    WHERE relkind = 'i' AND indisvalid AND NOT indisprimary AND relname ~ '^(steady|drafts|jars|staff|tills|wallet)_'"""


class Follower:
    def __init__(self, cluster: Cluster, seed: int, queries: dict[str, str]) -> None:
        self.cluster, self.random, self.moments = cluster, random.Random(seed), list[int]()
        self.folder, self.log = cluster.folder / "disks" / "backup", cluster.folder / "logs" / "backup.log"
        self.digests = {name: f"SELECT count(*), sum(hashtext(it::text)) FROM ({sql}) AS it" for name, sql in queries.items()}
        self.is_ending, self.is_over = threading.Event(), threading.Event()
        self.keeper, self.reader = (threading.Thread(target=it, daemon=True) for it in (self.keep_following, self.keep_reading))

    def start(self) -> None:
        """Waits for the first snapshot, since one that is interrupted counts as no backup."""
        self.log.touch()
        self.keeper.start()
        until(self.is_following, CATCH_UP_SECONDS)
        self.reader.start()

    def is_following(self) -> bool:
        return "following" in self.log.read_text()

    def keep_following(self) -> None:
        cluster = self.cluster
        while not self.is_over.wait(1):
            words = [cluster.binary, "backup", "--to", self.folder, "--follow"]
            words += ["--join", addresses(cluster.of("oracle")), "--credentials", cluster.admin]
            with open(self.log, "a") as log, subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
                while process.poll() is None and not self.is_over.wait(1):
                    if self.random.random() < 0.03 and self.is_following() and not self.is_ending.is_set():
                        break
                cluster.note(f"the backup's follower {'is killed' if process.poll() is None else 'has ended'}")
                process.kill()

    def keep_reading(self) -> None:
        while not self.is_ending.wait(MOMENT_SECONDS):
            self.read_moment()

    def read_moment(self) -> bool:
        if answers := send("BEGIN READ ONLY", "SELECT ledgerline.snapshot_timestamp()", *self.digests.values(), "COMMIT"):
            self.moments.append(answers[1][0][0])
            self.cluster.record.event("moment", moment=self.moments[-1], digests=dict(zip(self.digests, answers[2:-1], strict=True)))
        return bool(answers)

    def finish(self) -> None:
        """The last moment is restored while the follower still runs, and the others once it has been killed."""
        self.is_ending.set()
        self.reader.join()
        earlier = self.random.sample(self.moments, min(len(self.moments), EARLIER_MOMENTS))
        if until(self.read_moment, 30, pause=3):
            self.restore(self.moments[-1], CATCH_UP_SECONDS)
        self.is_over.set()
        self.keeper.join()
        for moment in earlier:
            self.restore(moment, 0)

    def restore(self, moment: int, patience: int) -> None:
        folder, deadline = self.cluster.folder / "disks" / "restored", time.monotonic() + patience

        def command(*words: object) -> str:
            line, environment = [self.cluster.binary, *map(str, words), "--dir", folder], {"LEDGERLINE_THREADS": "2", **os.environ}
            return subprocess.run(line, check=True, capture_output=True, text=True, timeout=RESTORE_SECONDS, env=environment).stdout

        try:
            command("local", "start", "--port", 0, "--coordinators", 1, "--data-nodes", self.random.choice((3, 4)))
            while True:
                try:
                    command("restore", "--from", self.folder, "--as-of", moment)
                    break
                except subprocess.CalledProcessError as refusal:
                    if "covers" not in refusal.stderr or time.monotonic() > deadline:
                        raise
                    time.sleep(1)
            words = shlex.split(command("local", "env"), comments=True)
            self.reconcile(moment, dict(word.rstrip(";").split("=", 1) for word in words if "=" in word))
        except (subprocess.SubprocessError, psycopg.Error) as error:
            self.cluster.record.event("restore", moment=moment, trouble=f"{error} {getattr(error, 'stderr', '')}")
        with contextlib.suppress(subprocess.SubprocessError):
            command("local", "stop")
        shutil.rmtree(folder, ignore_errors=True)

    def reconcile(self, moment: int, settings: dict[str, str]) -> None:
        host, port, password, authority = (settings[f"PG{it}"] for it in ("HOST", "PORT", "PASSWORD", "SSLROOTCERT"))
        with psycopg.connect(host=host, port=port, password=password, sslrootcert=authority, autocommit=True) as copy:
            digests = {name: answer(copy.execute(sql.encode()).pgresult) for name, sql in self.digests.items()}
            lag = "SELECT max({1}) >= nextval(pg_get_serial_sequence('{0}', '{1}')) FROM {0}"
            behind = [it[0] for it in NUMBERED.items() if copy.execute(lag.format(*it).encode()).fetchall()[0][0]]
            copy.execute(INDEXES.encode())
        self.cluster.record.event("restore", moment=moment, trouble=None, digests=digests, behind=behind)


def check(history: History, verdicts: Verdicts) -> None:
    due = {it["moment"]: it["digests"] for it in history.of("moment")}
    for restore in history.of("restore"):
        what = f"restored as of {restore['moment']}"
        if verdicts.expect("restores", not restore["trouble"], f"the backup was not {what}: {restore['trouble']}", restore):
            odd = {name: (found, due[restore["moment"]][name]) for name, found in restore["digests"].items()}
            odd = {name: pair for name, pair in odd.items() if pair[0] != pair[1]}
            verdicts.expect("restores", not odd, f"{what}, these differ from their source: {odd}", restore)
            verdicts.expect("restores", not restore["behind"], f"{what}, sequences are behind the rows of {restore['behind']}", restore)
