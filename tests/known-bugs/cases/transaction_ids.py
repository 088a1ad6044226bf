"""Readers that go by `pg_snapshot_xmin`."""

import time
from itertools import pairwise

from rig import beside, case, expect
from upgraded_bodies import open_old

XMIN = "SELECT pg_snapshot_xmin(pg_current_snapshot())::text"


@case("wrong")
def a_poller_that_reads_from_its_last_xmin_to_the_present_one_is_given_each_row_once(db):
    """An unrelated transaction reads, and writes later. journal/bugs/times-1-xmin-went-back.md."""
    poller, other = db.session(), db.session(1)
    poller("CREATE TABLE outbox (id int PRIMARY KEY, writer xid8 NOT NULL DEFAULT pg_current_xact_id())", "CREATE TABLE unrelated (id int PRIMARY KEY)")
    marks, delivered = ["0"], []

    def poll():
        marks.append(poller(XMIN)[0][0])
        delivered.extend(id for (id,) in poller(f"SELECT id FROM outbox WHERE writer >= '{marks[-2]}' AND writer < '{marks[-1]}'"))

    other("BEGIN", "SELECT count(*) FROM unrelated")
    poller("INSERT INTO outbox VALUES (1)")
    poll()
    other("INSERT INTO unrelated VALUES (1)")
    poll()
    other("COMMIT")
    poll()
    expect(delivered == [1], f"the poller was given {delivered}")


@case("wrong", coordinators=1)
def xmin_does_not_go_back_beside_single_inserts_that_draw_a_number(db):
    """No transaction is open for longer than one INSERT."""
    poller, writer = db.session(), db.session()
    poller("CREATE TABLE numbered (id bigserial PRIMARY KEY)")

    def write():
        for _ in range(12):
            time.sleep(0.5)
            writer("INSERT INTO numbered DEFAULT VALUES")

    writing, marks = beside(write), []
    while not writing.done():
        marks.append(int(poller(XMIN)[0][0]))
    writing.result()
    steps = [(earlier - later) / 1e9 for earlier, later in pairwise(marks) if earlier > later]
    expect(not steps, f"xmin went back {len(steps)} times, by up to {max(steps, default=0):.3f} s, and as low as {min(marks)}")


@case("lost")
def xmin_waits_for_a_writer_that_is_run_again_unseen_with_the_same_number(db):
    """The reader notes the sequence's last value and xmax, and reads up to that value once xmin has passed. PostgreSQL gives the writer 40001."""
    reader, rival, writer = db.session(), db.session(), db.session(1)
    reader("CREATE TABLE events (position bigserial PRIMARY KEY)", "CREATE TABLE heads (id int PRIMARY KEY, at bigint)", "INSERT INTO heads VALUES (1, 0)")
    append = "WITH new AS (INSERT INTO events DEFAULT VALUES RETURNING position) UPDATE heads SET at = (SELECT position FROM new) WHERE id = 1"
    for _ in range(3):
        rival("BEGIN", "UPDATE heads SET at = at * 2 WHERE id = 1 RETURNING at")
        writer("BEGIN ISOLATION LEVEL SERIALIZABLE")
        appending = beside(writer.error, append)
        time.sleep(0.3)
        [(last,)] = reader("SELECT last_value FROM events_position_seq")
        [(xmax,)] = reader("SELECT pg_snapshot_xmax(pg_current_snapshot())::text")
        rival("COMMIT")
        appending.result()
        time.sleep(0.1)
        has_passed = int(reader(XMIN)[0][0]) >= int(xmax)
        upto = f"SELECT position FROM events WHERE position <= {last} ORDER BY position"
        read = reader(upto)
        writer.error("COMMIT")
        expect(not has_passed or read == reader(upto), f"xmin had passed and the reader saw {read} up to {last}, where there is now {reader(upto)}")


@case("wrong", coordinators=1, control=False)
def xmin_does_not_go_back_as_an_upgrade_is_finalized(db):
    """journal/bugs/xmin-goes-back-once-at-finalize.md."""
    open_old(db, "overflow-8")
    poller, other = db.session(), db.session()
    poller("CREATE TABLE unrelated (id int PRIMARY KEY)")
    other("BEGIN", "INSERT INTO unrelated VALUES (1) RETURNING id")
    before = int(poller(XMIN)[0][0])
    while db.command("upgrade", "finalize").returncode:
        time.sleep(0.5)
    time.sleep(3)
    expect(int(poller(XMIN)[0][0]) >= before, "xmin went back")
