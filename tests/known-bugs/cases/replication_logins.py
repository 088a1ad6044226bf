"""What a consumer may say as it logs in."""

import time

import psycopg
from feeds import open_feed, soon
from rig import case, expect


@case("promise", coordinators=1)
def replication_is_turned_off_by_any_spelling_of_false(db):
    for spelling in "False", "OFF", "No", "f", "n", "0":
        expect(db.session(replication=spelling)("SELECT 1") == [(1,)], f"replication={spelling} gave no session")
    try:
        db.session(replication="perhaps")
    except psycopg.OperationalError as error:
        expect('invalid value for parameter "replication"' in str(error), f"it said: {error}")
    else:
        expect(False, "replication=perhaps gave a session")


@case("promise", coordinators=1)
def a_silent_consumer_is_dropped_after_its_own_wal_sender_timeout(db):
    """Zero means never. The setting of memory is only accepted."""
    admin, active = db.session(), "SELECT active FROM pg_replication_slots"
    admin("CREATE PUBLICATION books")
    open_feed(admin)
    for timeout, is_dropped in ("2s", True), ("0", False):
        options = f"-c wal_sender_timeout={timeout} -c logical_decoding_work_mem=256MB"
        consumer = db.session(replication="database", options=options).connection.pgconn
        consumer.send_query(b"START_REPLICATION SLOT reader LOGICAL 0/0 (proto_version '1', publication_names 'books')")
        expect(soon(lambda: admin(active) == [(True,)], 10), "set-up: the feed did not start")
        if is_dropped:
            expect(soon(lambda: admin(active) == [(False,)], 15), "the consumer outlasted its timeout")
        else:
            time.sleep(3)
            expect(admin(active) == [(True,)], "a consumer with no timeout was dropped")
