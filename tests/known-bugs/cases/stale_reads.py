"""Programs that take turns under a lock outside the database, at each server's default level: journal/stale-reads.md."""

import psycopg
from rig import case, expect

SUM = "SELECT sum(amount) FROM movements WHERE wallet = 4"


def open_wallet(db):
    setup = db.session()
    setup(
        "CREATE TABLE people (id int PRIMARY KEY, visits int); INSERT INTO people VALUES (1, 0)",
        "CREATE TABLE movements (id int PRIMARY KEY, wallet int, amount int); INSERT INTO movements VALUES (1, 4, 100)",
    )
    return setup


def balance_after_two_withdrawals(db, meanwhile):
    """Both requests load their user first. Then each checks the balance and withdraws it all, in turn."""
    setup, requests = open_wallet(db), [db.session(0), db.session(1)]
    for request in requests:
        request("BEGIN", "SELECT * FROM people WHERE id = 1")
    for number, request in enumerate(requests, 2):
        if request(SUM)[0][0] >= 100:
            request.error(f"INSERT INTO movements VALUES ({number}, 4, -100)")
        request.error("COMMIT")
        setup(meanwhile)
    return setup(SUM)[0][0]


@case("wrong")
def withdrawals_that_take_turns_do_not_overdraw(db):
    balance = balance_after_two_withdrawals(db, "SELECT")
    expect(balance == 0, f"the wallet holds {balance}")


@case("wrong")
def withdrawals_that_take_turns_do_not_overdraw_when_the_snapshot_cannot_move(db):
    balance = balance_after_two_withdrawals(db, "UPDATE people SET visits = visits + 1")
    expect(balance == 0, f"the wallet holds {balance}")


def hint_of(session, statement):
    try:
        session(statement)
    except psycopg.errors.SerializationFailure as error:
        return error.diag.message_hint or ""
    raise AssertionError(f"{statement} did not fail")


@case("promise", control=False)
def a_serialization_failure_at_the_default_level_says_how_to_set_read_committed(db):
    setup, teller = open_wallet(db), db.session(1)
    visit = "UPDATE people SET visits = visits + 1 WHERE id = 1"
    teller("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE people")
    setup(visit)
    expect("ALTER DATABASE" not in hint_of(teller, visit), "a level that was named got the hint")
    teller("ROLLBACK", "BEGIN", "INSERT INTO movements VALUES (2, 4, 0)", "TABLE people")
    setup(visit)
    teller("TABLE people")
    at_commit = hint_of(teller, "COMMIT")
    teller("BEGIN", "TABLE people")
    setup(visit)
    hints = [at_commit, hint_of(teller, visit)]
    expect(all("READ COMMITTED, run: ALTER DATABASE" in hint for hint in hints), hints)
    setup(at_commit.split("run: ")[1])
    level = db.session()("SHOW transaction_isolation")
    expect(level == [("read committed",)], level)
