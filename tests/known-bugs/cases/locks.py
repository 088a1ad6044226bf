"""Waits that must end."""

import itertools
import threading
import time
from concurrent.futures import wait

from rig import beside, case, expect
from steps import whole

DEPOSIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 7"


def numbered(*accounts):
    updates = "".join(f"UPDATE accounts SET balance = balance + 1 WHERE id = {id}; " for id in accounts)
    return updates + "INSERT INTO entries (amount) VALUES (1)"


def make_books(session):
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
        "INSERT INTO accounts VALUES (1, 0), (2, 0)",
        "CREATE TABLE entries (id bigserial PRIMARY KEY, amount int)",
    )


def repeat(session, text, until):
    """Sends it until that time or the first error, and returns the error."""
    while time.time() < until:
        if error := session.error(text):
            session("ROLLBACK")
            return error


def make_accounts(session):
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance bigint)",
        "INSERT INTO accounts SELECT n, n / 20, 100 FROM generate_series(0, 39) AS n",
    )


def beside_a_crowd(db, load, *statements):
    """The error of `statements` and the seconds that they took, at the worst of twenty tries, while four clients repeat `load`."""
    session, is_over = db.session(), threading.Event()
    make_accounts(session)

    def repeat(client):
        while not is_over.is_set():
            client(*load)

    crowd = [beside(repeat, db.session(n)) for n in range(4)]
    time.sleep(0.5)
    error, longest = None, 0
    for _ in range(20):
        began = time.time()
        error = session.error(*statements)
        longest = max(longest, time.time() - began)
        if error:
            break
    is_over.set()
    wait(crowd, 5)
    return error, longest


def rename_a_busy_parent(db, *statements):
    """The error of `statements` and the seconds that they took, while six clients insert children."""
    session, is_over, ids = db.session(), threading.Event(), itertools.count()
    session(
        "CREATE TABLE branches (id int PRIMARY KEY, code int UNIQUE)",
        "CREATE TABLE entries (id bigint PRIMARY KEY, branch int REFERENCES branches (code) ON UPDATE CASCADE ON DELETE CASCADE)",
        "CREATE INDEX ON entries (branch)",
        "INSERT INTO branches VALUES (1, 1)",
    )

    def repeat(client):
        while not is_over.is_set():
            client.error(f"INSERT INTO entries VALUES ({next(ids)}, 1)")

    crowd = [beside(repeat, db.session(n)) for n in range(6)]
    time.sleep(0.5)
    began = time.time()
    error = session.error(*statements)
    seconds = time.time() - began
    is_over.set()
    wait(crowd, 5)
    return error, seconds


@case("promise", seconds=50)
def transactions_that_each_lock_one_row_deadlock_with_nobody(db):
    """Session::draw_for (sql/engine/src/session/templates.rs) gives a wave the rows of a whole group, and
    lock_for_a_wave (txn/coordinator/src/blind/waves.rs) holds one transaction's row while it queues for the next one's.
    The only client that ever holds two rows is then told of a deadlock."""
    s = db.session()
    make_books(s)
    crowd, until = [db.session() for _ in range(12)], time.time() + 10
    crowd = [beside(repeat, it, whole(numbered(2), numbered(1)), until) for it in crowd]
    errors = []
    while time.time() < until:
        locks = (f"SELECT balance FROM accounts WHERE id = {id} FOR UPDATE" for id in (1, 2))
        errors.append(s.error("BEGIN ISOLATION LEVEL READ COMMITTED", *locks))
        s("ROLLBACK")
    failed = [it for it in errors + [it.result() for it in crowd] if it]
    expect(not failed, f"{len(failed)} of {len(errors)} failed: {set(failed)}")


@case("promise", seconds=50)
def transactions_that_have_timed_out_leave_no_row_locked(db):
    """lead_waves (txn/coordinator/src/blind/waves.rs) does not notice that all who waited for a wave have gone.
    Its proxy keeps the first row while it queues for the second, for up to LOCK_TIMEOUT, which is 8 s."""
    holder, other = db.session(), db.session()
    make_books(holder)
    crowd = [db.session(options="-c statement_timeout=1000") for _ in range(12)]
    crowd = [beside(repeat, it, whole(numbered(1, 2)), time.time() + 20) for it in crowd]
    time.sleep(2)
    holder("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM accounts WHERE id = 2 FOR UPDATE")
    errors = {it.result() for it in crowd}
    began = time.time()
    other("UPDATE accounts SET balance = 0 WHERE id = 1")
    waited = time.time() - began
    expect(waited < 3, f"all had rolled back after {errors}, yet account 1 stayed locked for {waited:.1f} s")


@case("promise", seconds=80)
def an_upsert_gets_its_turn_at_a_busy_row(db):
    """An upsert that is granted its row, and finds it newer than its snapshot, is told to move the snapshot and come again.
    An UPDATE keeps the row's lock meanwhile. But Writer::change (txn/shard/src/verbs/change.rs) keeps it only for a change
    that `names_a_row`, which InsertOrFind does not. So the upsert goes to the back of the queue, and the row is newer again
    at each turn: 64 times in each run, and run after run for 10 s."""
    upsert = "INSERT INTO accounts VALUES (7, 0, 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1"
    error, seconds = beside_a_crowd(db, ["BEGIN", DEPOSIT, "COMMIT"], "BEGIN", upsert, "COMMIT")
    expect(not error and seconds < 3, f"beside four clients that update its row, an upsert took {seconds:.1f} s and got {error}")


@case("promise", seconds=80)
def an_insert_does_nothing_promptly_if_its_key_is_that_of_a_busy_row(db):
    """Writer::is_conflict (txn/shard/src/verbs/change.rs) takes any version above the snapshot for a conflict of
    ON CONFLICT DO NOTHING, though the row was there all along, and no lock is kept while the snapshot is moved.
    Under a stream of additions it waits for them to drain, and so always finds a newer version."""
    error, seconds = beside_a_crowd(db, [DEPOSIT], "INSERT INTO accounts VALUES (7, 0, 0) ON CONFLICT DO NOTHING")
    expect(not error and seconds < 3, f"beside four clients that add to its row, it took {seconds:.1f} s and got {error}")


@case("promise", seconds=80)
def a_parent_that_keeps_getting_children_can_change_its_key(db):
    """The cascade meets a child that is newer than its snapshot, so the statement is run again while its first run keeps the
    parent. Locks::take_over (txn/shard/src/locks/mod.rs) then strips the first run of all that it holds of the row, and gives
    the second only the weaker lock that it asks for first. The waiting children get in, and every run loses in the same way."""
    error, seconds = rename_a_busy_parent(db, "UPDATE branches SET code = 2 WHERE id = 1")
    expect(not error and seconds < 5, f"beside six clients that insert children, it took {seconds:.1f} s and got {error}")


@case("promise", seconds=80)
def a_whole_transaction_that_locks_a_table_gets_its_turn_at_a_busy_row(db):
    """After LOCK or a definition the snapshot cannot move, so a busy row is a conflict, and the transaction is run again unseen.
    Its first run keeps the row for 250 ms, for the second to take over. But the first run also keeps the row of its gate,
    and the second puts up a gate by commit_apart (sql/engine/src/catalog/gate.rs), in a transaction that is nobody's retry.
    That waits out the 250 ms, so the row is let go, and every run loses in the same way. The locked table's writers wait meanwhile."""
    db.session()("CREATE TABLE notes (id int PRIMARY KEY)")
    error, seconds = beside_a_crowd(db, [DEPOSIT], f"BEGIN; LOCK notes; {DEPOSIT}; COMMIT")
    expect(not error and seconds < 5, f"beside four clients that add to its row, it took {seconds:.1f} s and got {error}")


@case("promise", seconds=50)
def making_sure_that_a_row_exists_is_no_conflict_with_its_balance(db):
    """At the default level only the columns that were read count as conflicts. But Transaction::note_write
    (txn/coordinator/src/transaction.rs) notes every column of the row that ON CONFLICT DO NOTHING has met, since the shard
    sent that row back. The client was told only that its key exists."""
    one, other = db.session(), db.session()
    make_accounts(one)
    one("BEGIN", "INSERT INTO accounts VALUES (7, 0, 0) ON CONFLICT DO NOTHING")
    other(DEPOSIT)
    error = one.error(DEPOSIT, "COMMIT")
    expect(not error, f"a transaction that had read no column of the row got {error}")
