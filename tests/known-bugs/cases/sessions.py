"""A session remembers what it has committed, so it must end when that is discarded or in doubt."""

import time

from rig import case, expect
from steps import discarded, insist


def listener(db):
    session = db.session()
    session.heard = []
    session.connection.add_notify_handler(lambda notification: session.heard.append(notification.payload))
    session("LISTEN jobs")
    return session


@case("lost", control=False, data_nodes=5, coordinators=1)
def a_recovery_that_discards_commits_ends_sessions_and_new_listeners_hear_everything(db):
    """The queue's end goes back, and so do the rows of a temporary table."""
    old, stager = listener(db), db.session()
    stager("CREATE TABLE customers (id int PRIMARY KEY)", "INSERT INTO customers SELECT generate_series(1, 100)")
    with discarded(db):
        stager("CREATE TEMP TABLE keep AS SELECT id FROM customers WHERE id <= 90", "UPDATE customers SET id = id")
        stager(*(f"NOTIFY jobs, 'before {number}'" for number in range(20)))
        old("SELECT 1")
    error = stager.error("DELETE FROM customers WHERE id NOT IN (SELECT id FROM keep)")
    [(left,)] = insist(db, "SELECT count(*) FROM customers")
    expect(stager.connection.closed and left == 100, f"the DELETE got {error}, and {left} of 100 rows are left")

    new, due = listener(db), [f"after {number}" for number in range(30)]
    db.session()(*(f"NOTIFY jobs, '{payload}'" for payload in due))
    time.sleep(1)
    new("SELECT 1")
    expect(new.heard == due, f"a new listener heard {len(new.heard)} of 30 notifications")
    expect(old.error("SELECT 1") and old.connection.closed, "the old listener is still connected")


@case("wrong", coordinators=1)
def a_listener_that_is_disconnected_is_not_told_that_its_commit_left_no_trace(db):
    """More notifications arrive during its transaction than may wait for one session."""
    worker, other = db.session(), db.session()
    other("CREATE TABLE payments (id serial PRIMARY KEY)")
    worker("LISTEN jobs", "BEGIN", "INSERT INTO payments DEFAULT VALUES")
    for lot in range(4):
        other(f"SELECT count(pg_notify('jobs', n || '.{lot}' || repeat('x', 7900))) FROM generate_series(1, 2600) n")
    time.sleep(3)
    code = worker.error("COMMIT")
    [(rows,)] = other("SELECT count(*) FROM payments")
    expect((code, rows) == (None, 1), f"COMMIT raised {code}, and there are {rows} payments")
