"""A replication slot is made whole or not at all, and gives each change to one commit."""

import time

from rig import case, expect
from steps import insist

CREATE = "SELECT pg_create_logical_replication_slot('s', 'test_decoding')::text"
DROP = "SELECT pg_drop_replication_slot('s')::text"
SEND = "INSERT INTO outbox VALUES (1); DELETE FROM outbox"
TAKE = "SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table public.outbox: INSERT%'"
SCHEMA = "CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE sink (line text)"


@case("wrong", control=False)
def a_consumer_whose_coordinator_pauses_does_not_commit_what_another_has_taken(db):
    paused, rival = db.session(0), db.session(1)
    rival(SCHEMA, CREATE)
    for work in ["INSERT INTO sink VALUES ('again')", "SELECT 1"]:
        rival("DELETE FROM sink", SEND)
        expect(len(paused("BEGIN", TAKE)) == 1, "the first consumer was not given just the new row")
        with db.frozen("coordinator-1"):
            rival(f"INSERT INTO sink {TAKE}")
        error = paused.error(work, "COMMIT")
        expect(error == "40001" and len(rival("TABLE sink")) == 1, f"COMMIT gave {error}, and the sink has {rival('TABLE sink')}")


@case("lost", control=False)
def a_slot_is_neither_made_nor_dropped_by_a_call_that_times_out(db):
    """Here `57014` leaves no trace. PostgreSQL's may come just after the call has taken effect."""
    hasty, other = db.session(), db.session(1)
    other(SCHEMA)

    def succeeds(statement, milliseconds):
        error = hasty.error(f"SET statement_timeout = {milliseconds}", statement)
        while hasty.error("SET statement_timeout = 0") == "57014":
            pass
        return not error

    for milliseconds in [1, 2, 3, 4, 5, 7, 10, 15, 20, 30] * 3:
        retried = None if succeeds(CREATE, milliseconds) else other.error(CREATE)
        expect(other(SEND, TAKE), "the slot missed a later row of the outbox")
        expect(not retried, f"a creation timed out, and its retry got {retried}")
        retried = None if succeeds(DROP, milliseconds) else other.error(DROP)
        expect(not retried, f"a drop timed out, and its retry got {retried}")


@case("hang", control=False)
def a_recovery_that_loses_nothing_stops_no_consumer(db):
    db.session()(SCHEMA, CREATE, SEND)
    time.sleep(4)
    db.kill("data-1", "data-2")
    time.sleep(3)
    done = db.command("recover", "--yes")
    expect("no commit is lost" in done.stdout, done.stdout + done.stderr)
    insist(db, "TABLE outbox")
    error = db.session().error(TAKE.replace("_get_", "_peek_"))
    expect(not error, f"the consumer got {error}")
    expect(len(db.session()(TAKE)) == 1, "the consumer missed a row")
