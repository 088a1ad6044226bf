"""A statement that gets 40001 leaves its session's advisory locks and held cursors as it found them."""

from rig import beside, case, expect
from steps import until

BODY = """$$ DECLARE seen int; BEGIN
    {before}
    PERFORM pg_advisory_lock(1);
    SELECT n INTO seen FROM counts;
    PERFORM pg_advisory_xact_lock(9);
    UPDATE counts SET n = seen + 1;
    PERFORM pg_advisory_unlock(1);
END $$"""


def overtake(rival, write):
    expect(until(lambda: rival("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"), 60), "the call never waited")
    rival(write, "SELECT pg_advisory_unlock(9)")


def lose_a_race(db, kind, call, before="", held=0):
    """The routine reads, waits at lock 9 while its row changes, and is run again if it gets 40001."""
    rival, caller = db.session(0), db.session(1)
    rival("CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts VALUES (1, 0)")
    rival(f"CREATE {kind} LANGUAGE plpgsql AS {BODY.format(before=before)}")
    caller("SET default_transaction_isolation = 'repeatable read'", *["SELECT pg_advisory_lock(1)"] * held)
    rival("SELECT pg_advisory_lock(9)")
    running = beside(caller.error, call)
    overtake(rival, "UPDATE counts SET n = n + 1")
    code = running.result()
    expect(code in (None, "40001"), f"the call got {code}")
    if code:
        caller("ROLLBACK", call)
    expect(rival("SELECT n FROM counts") == [(2,)], "the call did not take effect once")
    holds = sum(caller("SELECT pg_advisory_unlock(1)")[0][0] for _ in range(held + 2))
    expect(holds == held, f"the lock was held {holds} times, and not {held}")


@case("hang", control=False)
def a_call_that_loses_a_race_keeps_no_session_lock(db):
    lose_a_race(db, "PROCEDURE work()", "CALL work()")


@case("hang", control=False)
def nor_does_a_function_that_has_released_an_earlier_one(db):
    earlier = "PERFORM pg_advisory_lock(2); PERFORM pg_advisory_unlock(2);"
    lose_a_race(db, "FUNCTION work() RETURNS void", "SELECT work()", before=earlier)


@case("hang", control=False)
def a_lock_from_before_a_lost_race_stays_held(db):
    again = "PERFORM pg_advisory_unlock(1); PERFORM pg_advisory_lock(1);"
    lose_a_race(db, "FUNCTION work() RETURNS void", "SELECT work()", before=again, held=1)


@case("hang", control=False)
def a_cursor_that_loses_a_race_keeps_no_session_lock(db):
    lose_a_race(db, "FUNCTION work() RETURNS void", "BEGIN; DECLARE c CURSOR FOR SELECT work(); FETCH c; COMMIT")


@case("promise")
def a_serialization_failure_undoes_no_lock_and_no_fetch_of_an_earlier_statement(db):
    """As in PostgreSQL, that is so even if they came in the same query string."""
    rival, worker = db.session(0), db.session(1)
    rival("CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts VALUES (1, 0)")
    worker("DECLARE dues CURSOR WITH HOLD FOR VALUES (1), (10), (100)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT n FROM counts")
    rival("UPDATE counts SET n = 1")
    code = worker.error("SELECT pg_advisory_lock(1); FETCH dues; UPDATE counts SET n = 2")
    expect(code == "40001", f"the update got {code}")
    found = worker("ROLLBACK", "SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"), worker("FETCH dues")
    expect(found == ([(True, False)], [(10,)]), f"two unlocks and the next row gave {found}")


def pay_dues(db, *transaction):
    """Its first run pays from a held cursor, waits at lock 9 while the row that it has read changes, and gets 40001."""
    rival, payer = db.session(0), db.session(1)
    rival("CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts VALUES (1, 0), (2, 0)")
    rival("""CREATE FUNCTION pay(dues refcursor, payee int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE due int; seen int; BEGIN
        FETCH dues INTO due;
        SELECT n INTO seen FROM counts WHERE id = payee;
        PERFORM pg_advisory_xact_lock(9) WHERE payee = 1;
        UPDATE counts SET n = seen + due WHERE id = payee;
    END $$""")
    payer("SET default_transaction_isolation = 'repeatable read'", "DECLARE dues CURSOR WITH HOLD FOR VALUES (1), (10), (100), (1000), (10000)")
    payer("SELECT pay('dues', 2)")
    rival("SELECT pg_advisory_lock(9)")
    running = beside(payer.error, *transaction)
    overtake(rival, "UPDATE counts SET n = n WHERE id = 1")
    expect(running.result() == "40001", f"the first run got {running.result()}")
    payer("ROLLBACK", *transaction)
    return rival("SELECT n FROM counts ORDER BY id"), payer("FETCH dues")


@case("wrong", control=False)
def a_call_that_loses_a_race_puts_back_a_held_cursors_row(db):
    found = pay_dues(db, "SELECT pay('dues', 1)")
    expect(found == ([(10,), (1,)], [(100,)]), f"the balances and the next due are {found}")


@case("wrong", control=False)
def a_held_cursor_keeps_the_fetch_of_a_call_that_has_been_answered(db):
    """Its client may have acted on that answer, so 10 is not given again."""
    found = pay_dues(db, "BEGIN", "SELECT pay('dues', 2)", "SELECT pay('dues', 1)", "COMMIT")
    expect(found == ([(1000,), (101,)], [(10000,)]), f"the balances and the next due are {found}")


@case("wrong", control=False)
def a_held_cursor_gets_back_the_rows_of_a_whole_request(db):
    found = pay_dues(db, "BEGIN; SELECT pay('dues', 2); SELECT pay('dues', 1); COMMIT")
    expect(found == ([(100,), (11,)], [(1000,)]), f"the balances and the next due are {found}")
