"""A backup gives back what was there, or says that it cannot."""

import contextlib
import http.server
import os
import shutil
import socket
import stat
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psycopg
from rig import case, expect, ledgerline
from steps import another_cluster, must, sql, until


class Bucket(http.server.ThreadingHTTPServer):
    """Enough of S3 for a backup, on loopback. All uploads share `rate` bytes a second. Until `busy_until` it answers 503."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self, rate=None):
        super().__init__(("127.0.0.1", 0), BucketCall)
        self.objects, self.rate, self.line, self.busy_until, self.refusals = {}, rate, threading.Lock(), 0, 0
        self.free_at, self.puts, self.received = 0, 0, 0
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_ALLOW_HTTP="true", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1")
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.server_port}")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def carry(self, count):
        with self.line:
            self.received += count
            self.free_at = end = max(self.free_at, time.time()) + (count / self.rate if self.rate else 0)
        time.sleep(max(0, end - time.time()))


class BucketCall(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, body=b""):
        self.send_response(status)
        for name, value in ("Content-Length", len(body)), ("ETag", '"1"'), ("Last-Modified", self.date_time_string()):
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def is_refused(self):
        if time.time() < self.server.busy_until:
            self.server.refusals += 1
            self.answer(503, b"<Error><Code>SlowDown</Code></Error>")
            return True

    def do_GET(self):
        if not self.is_refused():
            found = self.server.objects.get(self.path)
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>") if found is None else self.answer(200, found)

    def do_PUT(self):
        self.server.puts += 1
        body, length = bytearray(), int(self.headers["Content-Length"])
        while len(body) < length:
            piece = self.rfile.read(min(32768, length - len(body)))
            if not piece:
                raise ConnectionError
            self.server.carry(len(piece))
            body += piece
        if not self.is_refused():
            self.server.objects[self.path] = bytes(body)
            self.answer(200)


@contextlib.contextmanager
def follower(db, place):
    """Runs `backup --follow` until the block ends. The block begins once it follows, or has given up."""
    log = db.folder.parent / "follower.log"
    words = [db.binary, "backup", "--follow", "--to", place, "--dir", db.folder]
    process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log.open("w"), stderr=subprocess.STDOUT)
    process.said = log.read_text
    try:
        deadline = time.monotonic() + 15
        while process.poll() is None and "following" not in process.said() and time.monotonic() < deadline:
            time.sleep(0.1)
        yield process
    finally:
        process.kill()
        process.wait()


def follow_across_restarts(db, *, replaces_the_authority):
    secrets, new, place = db.folder / "secrets", db.folder.parent / "new", db.folder.parent / "backup"
    names = [node["name"] for node in db.nodes()]

    def trust(*certificates):
        for name in [*names, "."]:
            (secrets / name / "ca.crt").write_text("".join(certificates))
        time.sleep(3)

    sql(db, "CREATE TABLE payments (id int PRIMARY KEY)")
    with follower(db, place) as process:
        if replaces_the_authority:
            must(subprocess.run([db.binary, "init", "--secrets-only", "--credentials", new], capture_output=True, text=True))
            before, after = (secrets / "ca.crt").read_text(), (new / "ca.crt").read_text()
            trust(before, after)
            for node in db.nodes("oracle"):
                shutil.copy(new / "authority.pem", secrets / node["name"])
            trust(after, before)
            trust(after)
            for file in ["authority.pem", "password", "superuser.scram"]:
                shutil.copy(new / file, secrets)
        for name in names:
            db.command("node", "may-stop", name, "--wait", 30)
            must(db.restart(name))
        [(moment,)] = insist(db, "INSERT INTO payments SELECT generate_series(1, 100)", "SELECT ledgerline.now()")
        with another_cluster(db) as copy:
            is_restored = until(lambda: not copy.command("restore", "--from", place, "--as-of", moment).returncode, 60, 1)
            expect(is_restored, f"the backup got no further, and its follower said {process.said()!r}")


@contextlib.contextmanager
def later_follower(db):
    """Runs `backup --follow` until the block ends. The block begins once it follows, or has given up."""
    log = db.folder.parent / f"follower-{time.monotonic_ns()}.log"
    words = [db.binary, "backup", "--follow", "--to", db.folder.parent / "backup", "--dir", db.folder]
    process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log.open("w"), stderr=subprocess.STDOUT)
    try:
        deadline = time.monotonic() + 40
        while process.poll() is None and "following" not in log.read_text() and time.monotonic() < deadline:
            time.sleep(0.1)
        yield process
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def restored(db, *options):
    """A session on a new cluster that was filled from the backup, or None if the restore refused."""
    environment = dict(os.environ)
    for name in [name for name in os.environ if name.startswith("LEDGERLINE_") and name != "LEDGERLINE_THREADS"]:
        del os.environ[name]
    try:
        with ledgerline(db.binary, 3, 1, port=0) as new:
            done = new.command("restore", "--from", db.folder.parent / "backup", *options)
            yield None if done.returncode else new.session()
    finally:
        os.environ.update(environment)


def insist(db, *statements):
    deadline = time.monotonic() + 40
    while True:
        try:
            return sql(db, *statements)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.3)


def sequence_set_back_later(db, *, follower_is_down):
    session = db.session()
    session("CREATE TABLE invoices (id serial PRIMARY KEY, amount int)")
    with contextlib.ExitStack() as running:
        running.enter_context(later_follower(db))
        if follower_is_down:
            running.close()
        session("INSERT INTO invoices (amount) SELECT 1 FROM generate_series(1, 100)")
        [(moment,)] = session("SELECT ledgerline.now()")
        time.sleep(6)
        session("DELETE FROM invoices", "SELECT setval('invoices_id_seq', 1, false)")
        if follower_is_down:
            running.enter_context(later_follower(db))
        time.sleep(3)
    with restored(db, "--as-of", moment) as new:
        if new:
            [(rows, highest, drawn)] = new("SELECT count(*), max(id), nextval('invoices_id_seq') FROM invoices")
            expect((rows, highest) == (100, 100) and drawn > highest, f"{rows} rows with ids up to {highest}, and nextval gives {drawn}")


@case("hang", control=False, coordinators=1, seconds=240)
def a_follower_goes_on_once_the_authority_has_been_replaced(db):
    """These are the six steps of security.md."""
    follow_across_restarts(db, replaces_the_authority=True)


@case("wrong", control=False, coordinators=1)
def a_restored_sequence_is_past_its_rows_though_the_follower_was_down_at_that_moment(db):
    """The sequence is set back six seconds after the restored moment, and the follower's first round spans both."""
    sequence_set_back_later(db, follower_is_down=True)


@case("promise", control=False, seconds=420)
def a_backup_to_a_bucket_succeeds_on_a_line_that_is_slow_but_steady(db):
    """Each of the three chunks takes most of a minute to send."""
    s = db.session()
    s("CREATE EXTENSION pgcrypto", "CREATE TABLE t (id int PRIMARY KEY, noise bytea)")
    for low in range(0, 12000, 4000):
        s(f"INSERT INTO t SELECT n, gen_random_bytes(1000) FROM generate_series({low}, {low} + 3999) n")
    shards = s("SELECT count(*) FROM ledgerline.shards")[0][0]
    bucket, began = Bucket(rate=1_250_000 * min(shards, 16) // 16), time.time()
    done = db.command("backup", "--to", "s3://bucket/one", timeout=400)
    expect(not done.returncode, f"{shards} shards, {bucket.rate} B/s: after {time.time() - began:.0f} s, {bucket.puts} puts and {bucket.received >> 20} MiB: {done.stderr}")


@case("promise", control=False)
def a_following_backup_outlasts_a_minute_in_which_its_bucket_asks_it_to_slow_down(db):
    bucket = Bucket()
    words = [db.binary, "backup", "--to", "s3://bucket/one", "--follow", "--dir", db.folder]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as follower:
        try:
            first = follower.stdout.readline()
            if "following" not in first:
                raise RuntimeError(first)
            began = time.time()
            bucket.busy_until = began + 60
            with contextlib.suppress(subprocess.TimeoutExpired):
                follower.wait(60)
                expect(False, f"it ended after {time.time() - began:.1f} s and {bucket.refusals} refusals: {follower.stdout.read()}")
            manifest = bucket.objects["/bucket/one/manifest"]
            expect(until(lambda: bucket.objects["/bucket/one/manifest"] != manifest, 40), "it never went on")
        finally:
            follower.kill()


@case("hole", control=False)
def a_backup_in_a_folder_that_was_there_already_is_readable_by_its_owner_alone(db):
    db.session()("CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('4929-7713-0586-2241')")
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as place:
        os.chmod(place, 0o755)
        must(db.command("backup", "--to", place))
        found = subprocess.run(["grep", "-rl", "4929-7713-0586-2241", place], user="nobody", group="nogroup", extra_groups=[], cwd="/", capture_output=True, text=True)
        modes = sorted({stat.filemode(path.stat().st_mode) for path in Path(place).rglob("*")})
        expect(not found.stdout, f"the user nobody read the card's number; the modes are {modes}")


def expect_no_follower_to_cross_a_recovery(db, *options):
    """With five data nodes, shard 2 is on data-3, data-4 and data-5. Shard 0, which has the holds, loses nothing."""
    insist(db, "CREATE TABLE payments (id int PRIMARY KEY)")
    with later_follower(db):
        pass
    time.sleep(2)
    db.kill("data-3")
    insist(db, "INSERT INTO payments SELECT generate_series(1, 200) ON CONFLICT DO NOTHING")
    db.kill("data-4", "data-5")
    with contextlib.suppress(subprocess.TimeoutExpired):
        db.command("local", "restart", "data-3", timeout=10)
    must(db.command("recover", "--yes", *options))
    done = db.command("backup", "--follow", "--to", db.folder.parent / "backup", timeout=40)
    expect("begin a new backup" in done.stderr, f"the follower said {done.stderr}")


@case("wrong", control=False, data_nodes=5, coordinators=1, seconds=240)
def a_follower_that_was_down_claims_no_moment_that_recover_discarded(db):
    expect_no_follower_to_cross_a_recovery(db)


@case("wrong", control=False, data_nodes=5, coordinators=1, seconds=240)
def a_follower_does_not_go_on_across_recover_keep_later(db):
    expect_no_follower_to_cross_a_recovery(db, "--keep-later")


class ResettingCall(BucketCall):
    def do_PUT(self):
        if not (self.server.resets and self.path.endswith("/manifest")):
            return super().do_PUT()
        self.server.resets -= 1
        self.rfile.read(int(self.headers["Content-Length"]))
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close_connection = True
        self.rfile.close()
        self.connection.close()


@case("promise", control=False, coordinators=1)
def a_follower_outlasts_a_reset_of_its_manifests_upload(db):
    bucket = Bucket()
    bucket.RequestHandlerClass, bucket.resets = ResettingCall, 1
    with follower(db, "s3://bucket/one") as process:
        until(lambda: "following" in process.said() or process.poll() is not None, 60)
        expect(bucket.resets == 0 and "following" in process.said(), f"it said: {process.said()}")


class StallingCall(BucketCall):
    """Answers the first upload of each file as S3 answers one that has stalled."""

    def is_refused(self):
        if self.command == "PUT" and self.path not in self.server.stalled:
            self.server.stalled.add(self.path)
            self.answer(400, b"<Error><Code>RequestTimeout</Code></Error>")
            return True


@case("promise", control=False, coordinators=1)
def a_backup_repeats_an_upload_that_s3_has_timed_out(db):
    bucket = Bucket()
    bucket.RequestHandlerClass, bucket.stalled = StallingCall, set()
    db.session()("CREATE TABLE t AS SELECT 1 AS n")
    done = db.command("backup", "--to", "s3://bucket/one")
    expect(done.returncode == 0, f"it said: {done.stderr}")
    expect(len(bucket.stalled) > 1 and bucket.stalled == bucket.objects.keys(), f"of {bucket.stalled} it stored {list(bucket.objects)}")


class MismatchingCall(BucketCall):
    """No If-Match succeeds, as when a proxy has weakened the store's ETags."""

    def is_refused(self):
        if "If-Match" in self.headers:
            self.server.refusals += 1
            self.answer(412, b"<Error><Code>PreconditionFailed</Code></Error>")
            return True


@case("hang", control=False, coordinators=1)
def a_follower_ends_with_a_hint_if_its_stores_etags_never_match(db):
    bucket = Bucket()
    bucket.RequestHandlerClass = MismatchingCall
    with follower(db, "s3://bucket/one") as process:
        until(lambda: process.poll() is not None, 25)
        expect(process.poll() == 1 and "AWS_CONDITIONAL_PUT=disabled" in process.said(), f"it said: {process.said()}")
        expect(bucket.refusals < 20, f"it tried {bucket.refusals} times")
