"""usage: trial.py LEDGERLINE FOLDER

A blind trial for whoever is on call. Starts a cluster in FOLDER, which must not exist, puts transfers on it, and inflicts five faults,
one at a time, drawn at random. Find each with the console, the logs and the manual, and type its cause and its victim.
The answers are shown after the fifth. journal/operator-trial.md has a run. Needs psycopg 3 and OpenSSL.
"""

import json
import os
import random
import shlex
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import psycopg

ROUNDS = 5
ACCOUNTS = 10_000
# For a fault to show, or for its traces to fade.
SETTLING_SECONDS = 12
LONGEST_SECONDS = 1800

Node = dict[str, Any]


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder

    def local(self, *words: str) -> str:
        return subprocess.check_output([self.binary, "local", *words, "--dir", self.folder], text=True)

    def nodes(self, role: str) -> list[Node]:
        return [node for node in json.loads(self.local("status", "--json"))["nodes"] if node["role"] == role]

    def any(self, role: str) -> Node:
        return random.choice(self.nodes(role))


def connect(coordinator: Node) -> psycopg.Connection:
    return psycopg.connect(port=coordinator["sql_address"].rsplit(":", 1)[1], autocommit=True)


def kill(cluster: Cluster, *victims: Node) -> Iterator[str]:
    for victim in victims:
        os.kill(victim["pid"], signal.SIGKILL)
    yield " and ".join(victim["name"] for victim in victims)
    cluster.local("start")


def freeze(victim: Node) -> Iterator[str]:
    os.kill(victim["pid"], signal.SIGSTOP)
    try:
        yield victim["name"]
    finally:
        os.kill(victim["pid"], signal.SIGCONT)


def repeat(coordinator: Node, statement: str, sessions: int) -> Iterator[str]:
    over = threading.Event()

    def client() -> None:
        with closing(connect(coordinator)) as session:
            while not over.is_set() and not session.closed:
                with suppress(psycopg.OperationalError):
                    session.execute(statement.encode())

    for _ in range(sessions):
        threading.Thread(target=client, daemon=True).start()
    yield f"{coordinator['name']}: {statement}"
    over.set()
    with connect(coordinator) as session:
        session.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query = %s", [statement])


def killed_data_node(cluster: Cluster) -> Iterator[str]:
    yield from kill(cluster, cluster.any("data"))


def frozen_data_node(cluster: Cluster) -> Iterator[str]:
    yield from freeze(cluster.any("data"))


def killed_primary(cluster: Cluster) -> Iterator[str]:
    yield from kill(cluster, next(node for node in cluster.nodes("oracle") if node["primary"]))


def lost_majority(cluster: Cluster) -> Iterator[str]:
    yield from kill(cluster, *random.sample(cluster.nodes(random.choice(["oracle", "data"])), 2))


def killed_coordinator(cluster: Cluster) -> Iterator[str]:
    yield from kill(cluster, cluster.any("coordinator"))


def idle_blocker(cluster: Cluster) -> Iterator[str]:
    coordinator, first = cluster.any("coordinator"), random.randrange(1, ACCOUNTS - 20)
    with closing(connect(coordinator)) as session:
        session.execute("BEGIN")
        session.execute("SELECT FROM accounts WHERE id BETWEEN %s AND %s FOR UPDATE", [first, first + 20])
        yield f"pid {session.info.backend_pid} on {coordinator['name']}"


def hot_account(cluster: Cluster) -> Iterator[str]:
    lock = f"SELECT balance FROM accounts WHERE id = {random.randrange(1, ACCOUNTS)} FOR UPDATE"
    yield from repeat(cluster.any("coordinator"), lock, sessions=12)


def slow_report(cluster: Cluster) -> Iterator[str]:
    report = "SELECT count(*) FROM accounts a, accounts b, generate_series(1, 100) g WHERE a.balance + g < b.balance"
    yield from repeat(cluster.any("coordinator"), report, sessions=1)


def expiring_certificate(cluster: Cluster) -> Iterator[str]:
    """A certificate of the operator's own for SQL clients, which the node cannot renew."""
    name = cluster.any("coordinator")["name"]
    folder, authority = cluster.folder / "secrets" / name, cluster.folder / "secrets/oracle-1/authority.pem"
    first, last = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + days * 86400)) for days in (-88, 2))
    (folder / "issued").write_text("")
    (folder / "ca.cnf").write_text(
        "[own]\ndatabase=issued\nserial=serial\nnew_certs_dir=.\ndefault_md=sha256\ncopy_extensions=copy\npolicy=any\n"
        "[any]\ncommonName=supplied\n"
    )
    for command in [
        "req -newkey rsa:2048 -noenc -keyout sql.key -subj /CN=sql -addext subjectAltName=IP:127.0.0.1 -out request",
        f"ca -batch -notext -config ca.cnf -name own -rand_serial -cert {authority} -keyfile {authority} "
        f"-startdate {first} -enddate {last} -in request -out sql.crt",
    ]:
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)
    yield name
    for file in ["sql.crt", "sql.key"]:
        (folder / file).unlink()


FAULTS = [
    killed_data_node,
    frozen_data_node,
    killed_primary,
    lost_majority,
    killed_coordinator,
    idle_blocker,
    hot_account,
    slow_report,
    expiring_certificate,
]


def main(binary: str, folder: str) -> None:
    cluster, answers = Cluster(binary, Path(folder).resolve()), []
    cluster.folder.mkdir()
    with ExitStack() as stack:
        cluster.local("start", "--coordinators", "2", "--port", "0")
        stack.callback(cluster.local, "stop")
        os.environ.update(word.split("=", 1) for word in shlex.split(cluster.local("env")) if "=" in word)
        quillpay, coordinators = [binary, "workload", "quillpay"], cluster.nodes("coordinator")
        ports = ",".join(node["sql_address"].rsplit(":", 1)[1] for node in coordinators)
        subprocess.run([*quillpay, "load", f"--accounts={ACCOUNTS}"], check=True)
        options = ["--rate=100", "--clients=32", f"--seconds={LONGEST_SECONDS}", f"--port={ports}", f"--records={folder}/records"]
        load = subprocess.Popen([*quillpay, "run", *options], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        stack.callback(load.kill)
        print("The consoles:", *(f"http://{node['http_address']}/" for node in coordinators), flush=True)
        for number, fault in enumerate(random.sample(FAULTS, ROUNDS), 1):
            time.sleep(SETTLING_SECONDS)
            with contextmanager(fault)(cluster) as victim:
                time.sleep(SETTLING_SECONDS)
                guess = input(f"Fault {number} is on. Its cause and its victim? ")
            answers.append(f"{number}. It was {fault.__name__}, {victim}\n   You said {guess}")
    print("", *answers, sep="\n")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
