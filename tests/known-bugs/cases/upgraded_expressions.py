"""What release 0.4.1 stored of `formats/expressions.sql` dumps, loads and is evaluated as in PostgreSQL."""

import subprocess
from typing import Any

from rig import case, expect
from steps import must, until
from upgraded_bodies import finalize, open_old
from upgraded_indexes import advice

TESTED_ONCE = ["checked", "by_outputs", "defaulted", "drawn", "omitted", "of_domain", "triggered", "parted"]


def reload(db: Any, database: str) -> Any:
    """Loads a dump of `database` into a new one, and returns a session there."""
    dump = must(subprocess.run(["pg_dump", database], capture_output=True, text=True))
    db.session(dbname=database)(f"CREATE DATABASE {database}_again")
    must(subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", f"{database}_again"], input=dump, capture_output=True, text=True))
    return db.session(dbname=f"{database}_again")


def calls_by(session: Any, statement: str) -> int:
    [(before,)] = session("SELECT nextval('calls')")
    [(after,)] = session(statement, "SELECT nextval('calls')")
    return int(after - before - 1)


def calls_by_inserts(session: Any, tables: list[str]) -> dict[str, int]:
    return {table: calls_by(session, f"INSERT INTO {table} (n) VALUES (1)") for table in tables}


@case("wrong", coordinators=1, control=False)
def a_field_of_an_old_null_is_dumped_as_a_null(db: Any) -> None:
    open_old(db, "expressions-7")
    for session in db.session(dbname="fields"), reload(db, "fields"):
        found = session("INSERT INTO t (id) VALUES (3) RETURNING t::text"), session.error("SELECT 10::small")
        expect(found == ([("(3,a,7,3,,)",)], "23514"), found)


@case("wrong", coordinators=1, control=False)
def an_old_null_test_makes_one_call_once_the_upgrade_is_finalized(db: Any) -> None:
    """Fields that a definition names itself are each still taken from a call of their own."""
    open_old(db, "expressions-7")
    finalize(db)
    session = db.session(dbname="tests")
    until(lambda: "(trio(n) IS NOT NULL)" in str(session("SELECT pg_get_constraintdef(oid) FROM pg_constraint")), 30)
    session("CREATE TABLE spelled (n int CHECK ((duo(n)).x IS NOT NULL AND (duo(n)).y IS NOT NULL))")
    must(db.restart("coordinator-1"))
    wanted = dict.fromkeys(TESTED_ONCE, 1) | {"two_of_three": 2, "spelled": 2}
    for session in reload(db, "tests"), db.session(dbname="tests"):
        found = calls_by_inserts(session, list(wanted))
        expect(found == wanted, found)
        expect(calls_by(session, "SELECT given(), 1::whole") == 2, "a parameter's default or a domain's check calls again")
        expect(session.error("INSERT INTO checked VALUES (NULL)") == "23514", "the check admits a row with a null field")


@case("lost", coordinators=1, control=False)
def finalizing_keeps_the_values_of_a_function_that_has_been_replaced(db: Any) -> None:
    open_old(db, "expressions-7")
    finalize(db)
    session, statement = db.session(dbname="invoices"), "UPDATE public.invoices SET n = n"
    until(lambda: session("TABLE invoices") and advice(db), 30)
    found = advice(db), session("SELECT fee FROM invoices"), session(statement, "SELECT fee FROM invoices")
    expect(found == ({("fee", statement)}, [(2,)], [(3,)]), found)
