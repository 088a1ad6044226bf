"""Steps that the cases of several files take."""

import contextlib
import json
import os
import shlex
import subprocess
import time
from pathlib import Path

import psycopg
from rig import ledgerline

CHANGES = "pg_logical_slot_get_changes('books', NULL, NULL)"
ENTRIES = (
    "CREATE TABLE entries (id int, year int, amount int, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
    "CREATE TABLE entries_30 PARTITION OF entries FOR VALUES IN (30)",
    "CREATE TABLE entries_31 PARTITION OF entries FOR VALUES IN (31)",
)


def whole(*transactions):
    return "".join(f"BEGIN; {transaction}; COMMIT;" for transaction in transactions)


def users(db, *names):
    """A superuser's session, and then one for each new role. Those may create objects in `public`, and nothing more."""
    admin = db.session()
    for name in names:
        admin(f"CREATE USER {name} PASSWORD 'for-this-case'", f"GRANT CREATE ON SCHEMA public TO {name}")
    return admin, *(db.session(user=name, password="for-this-case") for name in names)


def attempt(session, *statements):
    """The rows of the last statement, or None if any is refused, as forbidden or as unsupported."""
    try:
        return session(*statements) or []
    except (psycopg.errors.InsufficientPrivilege, psycopg.errors.FeatureNotSupported):
        return None


def until(found, seconds, pause=0.05):
    deadline = time.monotonic() + seconds
    while not (value := found()) and time.monotonic() < deadline:
        time.sleep(pause)
    return value


def answer(db, statement, seconds=3, coordinator=0):
    """The rows, or None after any error."""
    try:
        return db.session(coordinator, connect_timeout=seconds)(f"SET statement_timeout = '{seconds}s'", statement)
    except psycopg.Error:
        return None


def bank(db, rows=200):
    session = db.session()
    session("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", f"INSERT INTO accounts SELECT generate_series(1, {rows}), 0")
    return session


@contextlib.contextmanager
def another_cluster(db):
    """A second cluster. The environment goes on naming the first, so reach this one by `sql`."""
    environment = dict(os.environ)
    for name in [name for name in os.environ if name.startswith("LEDGERLINE_") and name != "LEDGERLINE_THREADS"]:
        del os.environ[name]
    with ledgerline(db.binary, 3, 1, port=0) as new:
        os.environ.update(environment)
        yield new


def sql(db, *statements):
    own = dict(word.split("=", 1) for word in shlex.split(db.command("local", "env").stdout) if "=" in word)
    return db.session(password=own["PGPASSWORD"], sslrootcert=own["PGSSLROOTCERT"])(*statements)


def must(done):
    if done.returncode:
        raise RuntimeError(done.stderr)
    return done.stdout


@contextlib.contextmanager
def launcher(db):
    """Starts nodes again as they were started, each alone and with no wait for the rest."""

    def parts(name, file):
        return [os.fsdecode(it) for it in Path(f"/proc/{db.pids[name]}/{file}").read_bytes().split(b"\0") if it]

    recipes = {name: (parts(name, "cmdline"), dict(it.split("=", 1) for it in parts(name, "environ"))) for name in db.pids}

    def launch(*names, **options):
        for name in names:
            words, environment = recipes[name]
            with open(db.folder / "logs" / f"{name}.log", "a") as log:
                launch.running[name] = subprocess.Popen(words, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options)

    launch.running = {}
    try:
        yield launch
    finally:
        for process in launch.running.values():
            process.kill()
            process.wait()


def routine(head, body):
    return f"CREATE OR REPLACE FUNCTION {head} LANGUAGE plpgsql AS $$ {body} $$"


def insist(db, *statements, seconds=40):
    """The rows of the last statement, once the cluster serves."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return db.session()(*statements)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.3)


@contextlib.contextmanager
def missed_by(db, survivor, *, lost):
    """Whatever commits within this is missed by `survivor`, which starts again once the `lost` nodes have died."""
    time.sleep(3)
    db.kill(survivor)
    time.sleep(2)
    yield
    time.sleep(2)
    db.kill(*lost)
    with contextlib.suppress(subprocess.TimeoutExpired):
        db.command("local", "restart", survivor, timeout=4)


@contextlib.contextmanager
def discarded(db):
    """`recover` discards whatever commits within this. Of five data nodes, these three hold shard 2."""
    with missed_by(db, "data-3", lost=["data-4", "data-5"]):
        yield
    done = db.command("recover", "--yes")
    if done.returncode or not list(db.folder.glob("discarded-*.jsonl")):
        raise RuntimeError(f"the set-up failed: {done.stdout} {done.stderr}")


def said(done):
    """All that a command printed, on one line."""
    return " ".join((done.stdout + done.stderr).split())


def status(db):
    return json.loads(db.command("status", "--json").stdout)


def crash_the_primary_oracle(db, times):
    for _ in range(times):
        insist(db, "SELECT ledgerline.now()")
        primary = status(db)["oracle"]["leader"]
        db.kill(primary)
        db.restart(primary)
        db.command("node", "may-stop", primary, "--wait", 20)


def recover_from_a_copy_that_missed(db, work, *options, survivor_lags=True):
    """The forced recovery of the manual. data-3 is down during `work`, and is then all that is left."""
    time.sleep(1.5)
    if survivor_lags:
        db.kill("data-3")
        time.sleep(1)
    work()
    time.sleep(1.5)
    db.kill("data-1", "data-2")
    if survivor_lags:
        with contextlib.suppress(subprocess.TimeoutExpired):
            db.command("local", "restart", "data-3", timeout=4)
        db.pids["data-3"] = next(node["pid"] for node in db.nodes() if node["name"] == "data-3")
    time.sleep(2)
    return must(db.command("recover", "--yes", *options))
