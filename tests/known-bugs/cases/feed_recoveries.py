"""A change feed's consumer is told of every recovery that may have lost commits which it was given."""

import contextlib
import os
import re
import shutil
import subprocess
import time

from rig import case, expect
from steps import CHANGES, insist, must, recover_from_a_copy_that_missed

ACKNOWLEDGE = "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots"
PEEK = "SELECT lsn::text, data FROM pg_logical_slot_peek_changes('books', NULL, NULL)"


@contextlib.contextmanager
def consumer(db, *options):
    program = shutil.which("pg_recvlogical") or "/usr/lib/postgresql/15/bin/pg_recvlogical"
    words = ["--dbname", os.environ["PGDATABASE"], "--slot", "books", "--start", "--no-loop", "-F1", "-s1"]
    process = subprocess.Popen([program, *words, "--file", db.folder / "changes", *options], stderr=subprocess.PIPE, text=True)
    try:
        yield process
    finally:
        process.kill()


def create_a_slot(db):
    db.session()("CREATE TABLE payments (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('books', 'test_decoding')")


def pay(db, number):
    insist(db, f"INSERT INTO payments VALUES ({number}) ON CONFLICT DO NOTHING")


def resume(db, lsn):
    """Reads on to the present, and returns the error."""
    [(end,)] = insist(db, "SELECT pg_current_wal_lsn()::text")
    with consumer(db, "--startpos", lsn, "--endpos", end) as process:
        return process.communicate(timeout=40)[1]


def given(db):
    return re.findall(r"id\[integer\]:(\d+)", (db.folder / "changes").read_text())


@case("wrong", control=False)
def a_slot_gives_nothing_after_discarded_commits_until_it_is_advanced_and_then_goes_on(db):
    """Payment 1 is sent, confirmed and discarded while the consumer is connected. Payment 2 follows the recovery."""
    create_a_slot(db)
    with consumer(db) as process:
        recover_from_a_copy_that_missed(db, lambda: (pay(db, 1), time.sleep(3.5)))
        process.communicate(timeout=30)
    pay(db, 2)
    [(position,)] = insist(db, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots")
    error = resume(db, position)
    cuts = re.findall(r"discarded the commits after (\w+/\w+)", error)
    expect(cuts and given(db) == ["1"], f"the consumer has payments {given(db)}, and its error is: {error}")
    code = db.session().error(f"SELECT * FROM {CHANGES}")
    expect(code == "55000", f"reading the slot in SQL got {code}")

    insist(db, ACKNOWLEDGE)
    error = resume(db, cuts[0])
    expect(given(db) == ["1", "2"], f"the consumer has payments {given(db)} after the advance, and its error is: {error}")


@case("wrong", control=False)
def a_feed_that_has_sent_a_lost_commit_ends_though_the_oracles_were_recovered_with_the_shards(db):
    """data-3 and oracle-3 are all that is left, and both were down while payment 1 was made."""
    create_a_slot(db)
    with consumer(db) as process:
        time.sleep(3)
        db.kill("oracle-3", "data-3")
        time.sleep(1)
        pay(db, 1)
        time.sleep(3)
        [(reached,)] = insist(db, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots")
        db.kill("data-1", "data-2", "oracle-1", "oracle-2")
        for name in "oracle-3", "data-3":
            with contextlib.suppress(subprocess.TimeoutExpired):
                db.command("local", "restart", name, timeout=3)
        time.sleep(2)
        must(db.command("recover", "--yes"))
        pay(db, 2)
        process.communicate(timeout=30)
    error = resume(db, reached)
    expect("recover" in error and "2" not in given(db), f"the consumer has payments {given(db)}, and its error is: {error}")


def peek_at_a_payment_that_is_then_discarded(db):
    """Returns the LSN of its commit."""
    create_a_slot(db)
    peeked = []
    recover_from_a_copy_that_missed(db, lambda: (pay(db, 1), peeked.extend(insist(db, PEEK))))
    pay(db, 2)
    return peeked[-1][0]


@case("wrong", control=False)
def a_slot_still_tells_of_discarded_commits_after_an_advance_that_failed(db):
    peek_at_a_payment_that_is_then_discarded(db)
    session = db.session()
    expect(session.error("BEGIN", ACKNOWLEDGE, "SELECT 1 / 0") == "22012", "set-up: the transaction did not fail as planned")
    session("ROLLBACK")
    time.sleep(1.5)
    expect(session.error(PEEK) == "55000", "no advance has committed, and the consumer reads on with no error")


@case("wrong", control=False)
def a_consumers_routine_advance_neither_hides_a_loss_nor_destroys_its_slot(db):
    discarded, session = peek_at_a_payment_that_is_then_discarded(db), db.session()
    advance = "SELECT pg_replication_slot_advance('books', {})".format
    codes = [session.error(it) for it in (advance(f"'{discarded}'"), advance("pg_current_wal_lsn()"), PEEK)]
    expect(codes == ["55000"] * 3, f"two advances and a peek got {codes}")
    session(ACKNOWLEDGE)
    expect(session.error(advance(f"'{discarded}'")) == "55000", "the slot was advanced to a discarded commit")
    changes = re.findall(r"id\[integer\]:(\d+)", str(session(PEEK)))
    expect(changes == ["2"], f"once the loss is acknowledged, the slot gives payments {changes}")
