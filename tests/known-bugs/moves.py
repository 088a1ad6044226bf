"""The steps that the cases of `ledgerline import` share. Their source is a real PostgreSQL 15."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from rig import case, expect, postgres
from steps import until

SOURCE_PORT = 5598


def importing(harm, **options):
    return case(harm, control=False, coordinators=1, **{"seconds": 180, **options})


def as_postgres(program, *words):
    done = subprocess.run([program, *map(str, words)], user="postgres", cwd="/", env={"PATH": "/usr/lib/postgresql/15/bin:/bin"}, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{program}: {done.stderr}")


class Move:
    """The import of the source's database `shop` into the cluster's database `name`."""

    def __init__(self, db, server, name="shop"):
        self.db, self.server, self.name, self.runner = db, server, name, None
        self.words = ["--from", f"postgresql://postgres@127.0.0.1:{SOURCE_PORT}/shop", "--database", name]

    def old(self, user="postgres", **options):
        return self.server.session(user=user, dbname="shop", sslmode="disable", **options)

    def new(self, coordinator=0, **options):
        return self.db.session(coordinator, dbname=self.name, **options)

    def attempt(self, *words):
        return self.db.command("import", *words, *self.words)

    def __call__(self, *words):
        done = self.attempt(*words)
        expect(done.returncode == 0, f"import {' '.join(words)} failed: {done.stderr[-300:]}")
        return done.stdout + done.stderr

    def refusal(self, *words):
        """What a command says as it fails."""
        done = self.attempt(*words)
        expect(done.returncode, f"import {' '.join(words)} succeeded: {done.stdout[-300:]}")
        return done.stderr

    def start(self):
        self.log = tempfile.TemporaryFile("w+")
        words = [self.db.binary, "import", "run", *self.words, "--dir", str(self.db.folder)]
        self.runner = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log)

    def said(self):
        self.log.seek(0)
        return self.log.read()

    def follow(self):
        self.start()
        until(lambda: "following the source" in self.said() or self.runner.poll() is not None, 90)
        expect("following the source" in self.said(), f"import run did not get to following: {self.said()[-300:]}")

    def stop(self):
        if self.runner:
            self.runner.kill()
            self.runner.wait()


@contextlib.contextmanager
def moving(db, *schema, locale=""):
    """A PostgreSQL whose database `shop` has the schema and a role `app`, and an import that has not begun."""
    before = dict(os.environ)
    os.environ.pop("HOME", None)  # The source runs as another user, and must use its own home.
    for name in [name for name in os.environ if name.startswith("PG")]:
        del os.environ[name]
    with postgres(SOURCE_PORT) as server:
        server.session()(f"CREATE DATABASE shop {locale}", "CREATE ROLE app LOGIN PASSWORD 'app'")
        server.session()("ALTER SYSTEM SET wal_retrieve_retry_interval = 300", "SELECT pg_reload_conf()")
        os.environ.update(before)
        move = Move(db, server)
        move.old()(*schema)
        try:
            yield move
        finally:
            move.stop()


@contextlib.contextmanager
def replaced_source(move, keeps_slots=False, is_behind=True, is_promoted=True):
    """After the block, a standby or a restored disk takes the source's place and address. If it `is_behind`, it lacks what the block has committed."""
    folder = Path(move.old()("SHOW data_directory")[0][0])

    def copy():
        move.old()("ALTER SYSTEM SET wal_keep_size = 256", "SELECT pg_reload_conf()")
        as_postgres("pg_basebackup", "-h", "127.0.0.1", "-p", SOURCE_PORT, "-D", standby, "--checkpoint=fast", "--no-sync")
        if keeps_slots:
            as_postgres("cp", "-r", folder / "pg_replslot", folder / "pg_wal", standby)

    with tempfile.TemporaryDirectory(prefix="bug-") as standby:
        shutil.chown(standby, "postgres")
        if is_behind:
            copy()
        yield
        if not is_behind:
            copy()
        as_postgres("pg_ctl", "-D", folder, "-m", "immediate", "stop")
        shutil.move(folder / "postmaster.opts", standby)
        Path(standby, f".s.PGSQL.{SOURCE_PORT}.lock").unlink()
        shutil.rmtree(folder)
        if is_promoted:
            as_postgres("touch", f"{standby}/standby.signal")
        subprocess.run(["cp", "-a", standby, folder], check=True)
    as_postgres("pg_ctl", "-D", folder, "-l", folder / "log", "-w", "restart")
    if is_promoted:
        as_postgres("pg_ctl", "-D", folder, "-w", "promote")
