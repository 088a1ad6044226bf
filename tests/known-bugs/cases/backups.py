"""A backup gives back what was there, or says that it cannot."""

import contextlib
import http.server
import json
import os
import shutil
import signal
import stat
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psycopg
from rig import case, expect, ledgerline
from steps import another_cluster, must, sql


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


def follow_a_restored_cluster(db, *, begins_early):
    first, second = db.folder.parent / "first", db.folder.parent / "second"
    books = "SELECT count(*), sum(balance)::bigint FROM accounts"
    sql(db, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, note text)")
    for start in range(0, 400_000, 50_000):
        sql(db, f"INSERT INTO accounts SELECT n, 100, repeat('x', 400) FROM generate_series({start + 1}, {start + 50_000}) n")
    must(db.command("backup", "--to", first))
    with another_cluster(db) as new, contextlib.ExitStack() as later:
        restore = subprocess.Popen([db.binary, "restore", "--from", first, "--dir", new.folder], stdout=subprocess.DEVNULL)
        later.callback(restore.kill)
        # It would end within a second, so it is slowed down to make the timing sure. Up to 64 MiB of what is stored has yet to commit.
        while restore.poll() is None:
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.05)
            restore.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            if begins_early and sum(shard["bytes"] for shard in json.loads(must(new.command("status", "--json")))["shards"]) > 80 << 20:
                break
        if begins_early and restore.poll() is not None:
            raise RuntimeError("the restore ended too soon")
        with follower(new, second) as process:
            restore.send_signal(signal.SIGCONT)
            if restore.wait():
                raise RuntimeError("the restore failed")
            [(moment,)], live = sql(new, "SELECT ledgerline.now()"), sql(new, books)
            time.sleep(5)
            if process.poll() is not None:
                return "the follower gave up"
            with another_cluster(db) as third:
                must(third.command("restore", "--from", second, "--as-of", moment))
                copy = sql(third, books)
    expect(copy == live, f"(rows, sum): {live} in the cluster that was followed, {copy} once its backup is restored")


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
        [(moment,)] = sql(db, "INSERT INTO payments SELECT generate_series(1, 100)", "SELECT ledgerline.now()")
        time.sleep(20)
        if process.poll() is not None:
            return "the follower gave up"
        with another_cluster(db) as copy:
            done = copy.command("restore", "--from", place, "--as-of", moment)
            health = db.command("status").stdout.splitlines()[0]
            expect(not done.returncode, f"{health}; the follower still runs, and has said only {process.said()!r}; but {done.stderr}")


def restore_before_damage(db, *, is_idle):
    place = db.folder.parent / "backup"
    sql(db, "CREATE TABLE payments (id int PRIMARY KEY)")
    with follower(db, place):
        sql(db, "INSERT INTO payments SELECT generate_series(1, 100)")
        time.sleep(3)
        [(moment,)] = sql(db, "SELECT ledgerline.now()")
        if not is_idle:
            sql(db, "INSERT INTO payments VALUES (101)")
        time.sleep(5)
        sql(db, "DELETE FROM payments")
        time.sleep(3)
    last = max(place.glob("*/*"), key=lambda file: file.stat().st_mtime)
    last.write_bytes(last.read_bytes()[:-1])
    with another_cluster(db) as copy:
        done = copy.command("restore", "--from", place, "--as-of", moment)
        expect(not done.returncode, f"only a change from five seconds later is damaged, but {done.stderr}")
        expect(sql(copy, "SELECT count(*) FROM payments") == [(100,)], "rows are missing")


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
            return db.session()(*statements)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.3)


def follow_across_a_recovery(db, *options, survivor_lags=True):
    """With five data nodes, shard 2 is on data-3, data-4 and data-5. Shard 0, which has the holds, loses nothing."""
    post = "INSERT INTO payments (reference, amount) SELECT n, 10 FROM generate_series(1, 200) n WHERE n NOT IN (SELECT reference + 0 FROM payments)"
    books = "SELECT count(*), count(DISTINCT reference), sum(amount) FROM payments"
    insist(db, "CREATE TABLE payments (id bigserial PRIMARY KEY, reference int NOT NULL, amount int NOT NULL)")
    with later_follower(db) as process:
        time.sleep(2)
        if survivor_lags:
            db.kill("data-3")
            time.sleep(1)
        insist(db, post)
        time.sleep(3)
        db.kill("data-4", "data-5")
        if survivor_lags:
            with contextlib.suppress(subprocess.TimeoutExpired):
                db.command("local", "restart", "data-3", timeout=4)
        time.sleep(2)
        done = db.command("recover", "--yes", *options)
        if done.returncode:
            raise RuntimeError(done.stderr)
        [(kept, _, _)] = insist(db, books)
        insist(db, post)
        [(moment,)], live = insist(db, "SELECT ledgerline.now()"), insist(db, books)
        time.sleep(3)
        goes_on = process.poll() is None
    if not goes_on:
        return
    with restored(db, "--as-of", moment) as new:
        if new:
            copy = new(books)
            expect(copy == live, f"the recovery kept {kept} payments, and the follower went on. (rows, references, sum): {live} in the cluster, {copy} once restored")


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


@case("lost", control=False, coordinators=1)
def a_following_backup_that_begins_before_a_restore_has_ended_holds_every_restored_row(db):
    """The new cluster's follower is started while its restore is under way. Its backup is called sound, and lacks rows for good.

    A restore writes rows that no definition names yet, and commits the catalog last (crates/services/backup/src/restore/mod.rs).
    `write_snapshot` (snapshot.rs) copies only the storage that its own catalog names, so it leaves out the rows that were written before it.
    The follower then copies the later rows and the catalog. Nothing looks at the restore's claim. To wait, or to refuse, would be right too.
    """
    follow_a_restored_cluster(db, begins_early=True)


@case("wrong", control=False, data_nodes=5, coordinators=1)
def a_backup_that_follows_across_recover_keep_later_holds_what_the_cluster_held(db):
    """`recover --keep-later` loses commits that a follower has copied, and the follower goes on as if nothing were lost.

    Every later moment then restores with the lost rows beside those that were posted again. The follower should stop and ask for a new backup.
    `Fence::lift` (crates/node/src/admin/recover/fence.rs) sets only `written_off`, and `read_changes` (crates/txn/shard/src/changes/read.rs)
    looks only at the gaps. The note that `advance_hold` checks (crates/services/backup/src/hold.rs) is at slot 0, and shows no other shard's loss.
    """
    follow_across_a_recovery(db, "--keep-later")


@case("hang", control=False, coordinators=1)
def a_follower_goes_on_or_ends_once_the_authority_has_been_replaced(db):
    """After the six steps of security.md, `backup --follow` copies nothing more. It says nothing and never ends, so no supervisor restarts it.

    `OperatorFolder::credentials` (crates/platform/tls/src/operator.rs) reads the folder once, so every new connection fails its handshake.
    `Job::follow` (crates/services/backup/src/follow.rs) takes that for an outage, and waits for ever. The warning in `Credentials::call` goes to
    no log in a command. The certificate that a command makes for itself lasts 30 days, and is never renewed either.
    """
    follow_across_restarts(db, replaces_the_authority=True)


@case("wrong", control=False, coordinators=1)
def a_restored_sequence_is_past_its_rows_though_the_follower_was_down_at_that_moment(db):
    """The sequence is set back six seconds after the restored moment, and the manual excuses only the next second.

    `Sequences::look` (crates/services/backup/src/sequences.rs) notes where a sequence stands now, but a follower's first round spans its whole
    outage. `Reading::finish` (check.rs) chooses between the positions before and after that round, and both are behind the rows.
    """
    sequence_set_back_later(db, follower_is_down=True)


@case("promise", control=False, seconds=420)
def a_backup_to_a_bucket_succeeds_on_a_line_that_is_slow_but_steady(db):
    """Location::open keeps object_store's default of 30 s for a whole request, body and all, and a snapshot sends up to sixteen chunks
    of 4 MiB at once (Settings::default). On a line that carries less than that in 30 s, all of them are cut off, and begun again."""
    s = db.session()
    s("CREATE EXTENSION pgcrypto", "CREATE TABLE t (id int PRIMARY KEY, noise bytea)")
    for low in range(0, 80000, 10000):
        s(f"INSERT INTO t SELECT n, gen_random_bytes(1000) FROM generate_series({low}, {low} + 9999) n")
    shards = s("SELECT count(*) FROM ledgerline.shards")[0][0]
    bucket, began = Bucket(rate=1_250_000 * min(shards, 16) // 16), time.time()
    done = db.command("backup", "--to", "s3://bucket/one", timeout=400)
    expect(not done.returncode, f"{shards} shards, {bucket.rate} B/s: after {time.time() - began:.0f} s, {bucket.puts} puts and {bucket.received >> 20} MiB: {done.stderr}")


@case("promise", control=False)
def a_following_backup_outlasts_twenty_seconds_in_which_its_bucket_asks_it_to_slow_down(db):
    """Location::open keeps object_store's default of ten retries, whose pauses begin at 0.1 s and are drawn at random, so that
    they are spent in a few seconds. Job::insist repeats only the cluster's errors, and never the repository's."""
    bucket = Bucket()
    words = [db.binary, "backup", "--to", "s3://bucket/one", "--follow", "--dir", db.folder]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as follower:
        try:
            first = follower.stdout.readline()
            if "following" not in first:
                raise RuntimeError(first)
            began = time.time()
            bucket.busy_until = began + 20
            with contextlib.suppress(subprocess.TimeoutExpired):
                follower.wait(25)
                expect(False, f"it ended after {time.time() - began:.1f} s and {bucket.refusals} refusals: {follower.stdout.read()}")
        finally:
            follower.kill()


@case("promise", control=False, coordinators=1)
def a_quiet_moment_is_restored_though_the_next_changes_are_damaged(db):
    """A round with no changes writes no chunk (`make_a_round`, crates/services/backup/src/follow.rs), so only the next chunk says that it was quiet.

    `check` (check.rs) therefore needs that chunk for every moment of the quiet spell. The error does not say which moments can still be restored.
    """
    restore_before_damage(db, is_idle=True)


@case("hole", control=False)
def a_backup_in_a_folder_that_was_there_already_is_readable_by_its_owner_alone(db):
    """Location::create (ledgerline/src/backup/location.rs) gives mode 700 only to a folder that it makes. object_store makes
    its own files and folders with 666 and 777 less the umask, and only `start` sets a umask. So after a plain mkdir, or on a
    mounted volume, any user of the machine can read every row and every password verifier."""
    db.session()("CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('4929-7713-0586-2241')")
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as place:
        os.chmod(place, 0o755)
        done = db.command("backup", "--to", place)
        if done.returncode:
            return
        found = subprocess.run(["grep", "-rl", "4929-7713-0586-2241", place], user="nobody", group="nogroup", extra_groups=[], cwd="/", capture_output=True, text=True)
        modes = sorted({stat.filemode(path.stat().st_mode) for path in Path(place).rglob("*")})
        expect(not found.stdout, f"the user nobody read the card's number; the modes are {modes}")
