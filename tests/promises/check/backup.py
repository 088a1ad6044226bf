"""A backup that follows the whole run, and is killed now and then. At the end it is restored, as of two moments, into new clusters."""

import contextlib
import random
import shlex
import shutil
import subprocess
import threading
from typing import Any

import psycopg
from client import answer
from cluster import Cluster, addresses
from history import History, Verdicts

RESTORE_SECONDS = 600


class Follower(threading.Thread):
    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__(daemon=True)
        self.cluster, self.random, self.is_over = cluster, random.Random(seed), threading.Event()
        self.folder = cluster.folder / "disks" / "backup"

    def run(self) -> None:
        cluster, log = self.cluster, self.cluster.folder / "logs" / "backup.log"
        while not self.is_over.wait(1):
            words = [cluster.binary, "backup", "--to", self.folder, "--follow", "--join", addresses(cluster.of("oracle")), "--credentials", cluster.admin]
            with open(log, "a") as file, subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=file) as process:
                # A first snapshot that is interrupted counts as no backup.
                while process.poll() is None and not self.is_over.wait(1) and (self.random.random() > 0.03 or "following" not in log.read_text()):
                    pass
                cluster.note(f"the backup's follower {'is killed' if process.poll() is None else 'has ended'}")
                process.kill()

    def restore(self, moment: int, queries: dict[str, str], due: dict[str, Any]) -> None:
        """Records which of `queries` answer otherwise than they did at that moment."""
        folder = self.cluster.folder / "disks" / "restored"

        def command(*words: object) -> str:
            line = [self.cluster.binary, *map(str, words), "--dir", folder]
            return subprocess.run(line, check=True, capture_output=True, text=True, timeout=RESTORE_SECONDS).stdout

        try:
            command("local", "start", "--port", 0)
            command("restore", "--from", self.folder, "--as-of", moment)
            settings = dict(word.rstrip(";").split("=", 1) for word in shlex.split(command("local", "env"), comments=True) if "=" in word)
            with psycopg.connect(host=settings["PGHOST"], port=settings["PGPORT"], password=settings["PGPASSWORD"], sslrootcert=settings["PGSSLROOTCERT"]) as copy:
                found = {name: answer(copy.execute(sql.encode()).pgresult) for name, sql in queries.items()}
            troubles = [f"{name} differs" for name in queries if sorted(map(str, found[name])) != sorted(map(str, due[name]))]
        except (subprocess.SubprocessError, psycopg.Error) as error:
            troubles = [f"{error} {getattr(error, 'stderr', '')}"]
        self.cluster.record.event("restore", moment=moment, rows=sum(map(len, due.values())), troubles=troubles)
        with contextlib.suppress(subprocess.SubprocessError):
            command("local", "stop")
        shutil.rmtree(folder, ignore_errors=True)


def check(history: History, verdicts: Verdicts) -> None:
    for restore in history.of("restore"):
        verdicts.expect("restores", not restore["troubles"], f"restored as of {restore['moment']}: {restore['troubles']}", restore)
