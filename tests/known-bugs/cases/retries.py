"""Unseen retries, and what an error says about the request that it ends."""

import threading
import time
from concurrent.futures import wait

import psycopg
from rig import beside, case, expect, waiting
from steps import CHANGES


def pay_through_an_outage(db, ending):
    """Has clients call a procedure until two oracles stall. Returns the payments that got 40001, and those of them that were made."""
    session, is_over = db.session(), threading.Event()
    session(
        "CREATE TABLE payments (id bigint PRIMARY KEY)",
        f"CREATE PROCEDURE pay(request bigint) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO payments VALUES (request); {ending} END $$",
    )

    def pay(client, request):
        while not is_over.is_set():
            request += 1
            if error := client.error(f"CALL pay({request})"):
                return request if error == "40001" else None

    clients = [beside(pay, db.session(n), n * 10**6) for n in range(60)]
    time.sleep(1)
    with db.frozen("oracle-1", "oracle-2"):
        is_over.set()
        wait(clients, 13)
    refused = {client.result() for client in clients} - {None}
    while session.error("SELECT FROM payments"):
        time.sleep(0.5)
    made = refused & {id for (id,) in session("SELECT id FROM payments")}
    session("DROP TABLE payments", "DROP PROCEDURE pay")
    return refused, made


@case("wrong")
def a_procedure_that_commits_pays_nobody_twice_beside_a_plain_update(db):
    """After a procedure's COMMIT the level is READ COMMITTED, so that each statement can be retried by itself. But none is:
    `Effect::EndedTransaction` (engine/src/effects.rs) forbids statement retries, and only a client's next statement clears that, so
    `run_with_restarts` (execute/routine/restart.rs) gives up at the first newer row. The client gets 40001, which the manual
    says left no trace and should be run again, though the earlier payments have committed."""
    payroll, shop = db.session(), db.session(1)
    payroll("CREATE TABLE accounts (id int PRIMARY KEY, owner text UNIQUE, balance int)", "INSERT INTO accounts VALUES (1, 'ann', 0), (2, 'bob', 0)",
            """CREATE PROCEDURE pay_wages() LANGUAGE plpgsql AS $$ DECLARE who text; BEGIN
                 FOREACH who IN ARRAY ARRAY['ann', 'bob'] LOOP
                   UPDATE accounts SET balance = balance + 1000 WHERE owner = who;
                   COMMIT;
                 END LOOP; END $$""")
    shop("BEGIN", "UPDATE accounts SET balance = balance + 1 WHERE id = 2")
    call = waiting(payroll.error, "CALL pay_wages()")
    shop("COMMIT")
    if call.result() == "40001":
        payroll("CALL pay_wages()")
    balances = payroll("SELECT owner, balance FROM accounts ORDER BY id")
    expect(balances == [("ann", 1000), ("bob", 1001)], f"the first call got {call.result()}, and the balances ended as {balances}")


@case("wrong", control=False, seconds=240)
def a_call_that_has_committed_all_its_work_is_not_told_to_run_again(db):
    """After a procedure's COMMIT, end_transaction (sql/engine/src/execute/routine/procedure.rs) at once asks the oracle
    for the next transaction's snapshot, though the procedure has nothing left to do. If no oracle answers, the CALL gets
    40001, which says that it left no trace and should be run again. A client that obeys pays twice."""
    for _ in range(8):
        refused, made = pay_through_an_outage(db, "COMMIT;")
        expect(not made, f"{len(made)} of the {len(refused)} calls that got 40001 had committed their payments")


@case("wrong")
def a_retried_statement_does_not_find_its_cursor_used_up(db):
    """A statement that meets a newer row at READ COMMITTED is run again unseen. `SessionState::restore` (engine/src/session/restore.rs)
    closes the cursors that its first run opened, but neither puts back nor notes as an `Effect` those that it only moved.
    So the second run goes on from where the first left the cursor, and here credits nothing, with no error."""
    session, other = db.session(), db.session(1)
    session("CREATE TABLE accounts (id int PRIMARY KEY, owner text UNIQUE, balance int)", "INSERT INTO accounts VALUES (1, 'bob', 0)",
            "CREATE TABLE dues (amount int)", "INSERT INTO dues VALUES (100), (200)",
            """CREATE FUNCTION total(items refcursor) RETURNS int LANGUAGE plpgsql AS $$ DECLARE item int; sum int := 0; BEGIN
                 LOOP FETCH items INTO item; EXIT WHEN NOT FOUND; sum := sum + item; END LOOP;
                 RETURN sum; END $$""",
            """CREATE FUNCTION settle() RETURNS void LANGUAGE plpgsql AS $$ DECLARE items refcursor; BEGIN
                 OPEN items FOR SELECT amount FROM dues;
                 UPDATE accounts SET balance = balance + owed FROM total(items) AS owed WHERE owner = 'bob';
                 END $$""",
            "SET default_transaction_isolation = 'read committed'")
    other("BEGIN", "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    call = waiting(session.error, "SELECT settle()")
    other("COMMIT")
    if call.result() == "40001":
        session("SELECT settle()")
    [(balance,)] = session("SELECT balance FROM accounts")
    expect(balance == 301, f"after a deposit of 1 and dues of 300 (error: {call.result()}), the balance is {balance}")


@case("lost")
def changes_that_a_statement_takes_from_a_slot_are_not_lost_to_a_conflict(db):
    """`replication_rows` (engine/src/execute/services/replication.rs) moves the slot at once and notes `Effect::ChangedSlot`, which
    forbids the retry that READ COMMITTED rests on. A plain update of the same row then fails the statement with 40001. That
    promises no trace, but the changes are gone for good, and the rerun finds none. PostgreSQL waits, and goes on."""
    poller, other = db.session(), db.session(1)
    poller("CREATE TABLE payments (id int PRIMARY KEY)", "CREATE TABLE totals (id int PRIMARY KEY, payments bigint, note text)",
           "INSERT INTO totals VALUES (1, 0, '')", "SELECT pg_create_logical_replication_slot('books', 'test_decoding')",
           "INSERT INTO payments VALUES (1), (2), (3)", "SET default_transaction_isolation = 'read committed'")
    poll = f"""UPDATE totals SET payments = payments + fresh.count
               FROM (SELECT count(*) FROM {CHANGES} WHERE data LIKE 'table public.payments:%') fresh WHERE id = 1"""
    other("BEGIN", "UPDATE totals SET note = 'seen' WHERE id = 1")
    first = waiting(poller.error, poll)
    time.sleep(1)
    other("COMMIT")
    error = first.result()
    counted = poller(poll, "SELECT payments FROM totals")
    expect(counted == [(3,)], f"the first poll got {error}, and after a second, {counted[0][0]} of 3 payments are counted")


@case("wrong", seconds=50)
def a_number_that_a_failed_insert_has_shown_is_not_drawn_again(db):
    """When a transaction that follows templates fails on a constraint, Session::commit_pipeline
    (sql/engine/src/session/templates.rs) has its error replayed, and SpeculationState::answer then gives its numbers back
    as if nobody had seen them. SpeculationState::commit has a guard for this, `BlindError::Round(..) if has_drawn`,
    which the templates' path lacks."""
    s = db.session()
    s("CREATE TABLE entries (id serial PRIMARY KEY, amount int)")
    insert = "INSERT INTO entries (amount) VALUES (%s)"
    for _ in range(5):
        s.connection.execute(insert, [1])
    s("INSERT INTO entries VALUES (6, 1)")
    errors = []
    for _ in range(3):
        try:
            s.connection.execute(insert, [1])
        except psycopg.errors.UniqueViolation as error:
            errors.append(error.diag.message_detail)
    expect(len(errors) == 1, f"the sequence gave one number again and again: {errors}")


@case("hang")
def a_deferred_triggers_error_arrives_whole_behind_its_notice(db):
    """When the commit at a Sync fails, `Connection::fail` (pgwire/src/connection/mod.rs) takes back the tag of an INSERT ... RETURNING
    by cutting `tag_bytes` off the end of the output. But `check_deferred` has put the trigger's notice there since, so it is the notice
    that loses its end, and the stream is out of step. libpq drops the connection; asyncpg and node-postgres wait for ever."""
    session = db.session()
    session("CREATE TABLE legs (id serial PRIMARY KEY, amount int)",
            """CREATE FUNCTION check_legs() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 RAISE NOTICE 'checking leg %', NEW.id;
                 IF (SELECT sum(amount) FROM legs) <> 0 THEN RAISE EXCEPTION 'the legs do not balance'; END IF;
                 RETURN NULL; END $$""",
            "CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON legs DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_legs()")
    try:
        session.connection.execute("INSERT INTO legs (amount) VALUES (%s) RETURNING id", [5])
        expect(False, "the unbalanced leg was accepted")
    except psycopg.Error as error:
        expect(error.sqlstate == "P0001", f"the client got: {error}")
