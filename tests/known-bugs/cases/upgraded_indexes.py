"""Indexes, generated columns, defaults and checks that were stored below cluster version 7 are renewed by themselves."""

import re
import subprocess

from rig import case, expect
from steps import must, until
from upgraded_bodies import finalize, open_old, unpack

# The functions f0 to f11 of `formats/old-definitions.sql` were true in 0.4.0, and are false in PostgreSQL.
MISTAKES = range(12)
UPDATE = "UPDATE public.generated SET n = n"


def expect_rebuilt_indexes(db):
    """Its first statement is a write, which waits. Each index had an entry for the row, and now has none."""
    session = db.session(dbname="mistakes")
    session("BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO t VALUES (2), (3)", "DELETE FROM t WHERE n = 1", "COMMIT")
    for at in MISTAKES:
        expect(session(f"SELECT ledgerline.check_index('i{at}')") == [(0,)], f"index i{at} has entries by the old rules")


def generated(db):
    [(_, *values)] = db.session(dbname="mistakes")("SELECT * FROM generated WHERE n = 1")
    return values


def advice(db):
    """Each generated column that the coordinators' logs name, with the statement that computes it again."""
    logs = "".join(db.log(it["name"]) for it in db.nodes("coordinator"))
    return set(re.findall(r"generated column (\S+) .* run: (UPDATE \S+ SET \S+ = \S+)", logs))


def expect_named_values(db):
    """Each column that holds a wrong value keeps it, and is named with a statement that corrects it."""
    columns = [f"g{at}" for at in range(11)] + ["called"]
    wanted = {(it, UPDATE) for it in columns}
    expect(all(generated(db)), f"the columns have {generated(db)}")
    until(lambda: wanted <= advice(db), 30)
    expect(wanted <= advice(db), f"the logs lack {wanted - advice(db)}")
    expect(all(generated(db)), f"the columns have {generated(db)}")
    db.session(dbname="mistakes")(UPDATE)
    expect(not any(generated(db)), f"the columns have {generated(db)} after the update")


@case("wrong", coordinators=1, control=False)
def indexes_are_rebuilt_before_finalizing_and_wrong_generated_values_are_named_after(db):
    """From a finalized 0.4.1."""
    open_old(db)
    expect_rebuilt_indexes(db)
    expect(all(generated(db)), "a stored value has changed before finalizing")
    expect(db.session(dbname="mistakes")("INSERT INTO generated VALUES (2) RETURNING g0 = f0(n)") == [(True,)], "a new row differs from the call")
    finalize(db)
    expect_named_values(db)


@case("wrong", coordinators=1, control=False)
def data_directories_of_version_6_are_renewed_too(db):
    open_old(db, "definitions-6")
    finalize(db)
    expect_rebuilt_indexes(db)
    expect_named_values(db)


@case("wrong", control=False)
def a_backup_of_version_6_is_renewed_once_it_is_restored(db):
    must(db.command("restore", "--from", unpack(db, "definitions-6") / "backup"))
    db.session(1, dbname="mistakes")("TABLE t")
    expect_rebuilt_indexes(db)
    expect_named_values(db)


@case("wrong", coordinators=1, control=False)
def old_calls_heed_the_domains_of_polymorphic_arguments(db):
    """In a default, a check, a generated column, a domain and a parameter. `times` rounds to the cent only if it is given the domain."""
    open_old(db)
    session = db.session(dbname="calls")
    found = session("INSERT INTO fees DEFAULT VALUES RETURNING fee::text"), session.error("INSERT INTO fees VALUES (0, 1)")
    expect(found == ([("0.13",)], None), f"the default and the check gave {found}")
    found = session("INSERT INTO bills VALUES (100, 0.33333) RETURNING fee::text"), session.error("INSERT INTO bills VALUES (100, -1)")
    expect(found == ([("33.33",)], "23514"), f"the generated column gave {found}")
    renewed = ([("0.13",)], None, [("0.13",)])

    def look():
        return session("INSERT INTO shares DEFAULT VALUES RETURNING part::text"), session.error("SELECT 1::share"), session("SELECT tip()::text")

    until(lambda: look() == renewed, 30)
    expect(look() == renewed, f"the domain's default, its check and the parameter gave {look()}")


@case("wrong", coordinators=1, control=False)
def queries_and_upserts_use_renewed_indexes(db):
    open_old(db)
    session = db.session(dbname="calls")
    expect(session("SELECT id FROM people WHERE norm(alias) = norm('JOSÉ')") == [(1,)], "the old index misses the row")
    found = session("INSERT INTO users VALUES ('a') ON CONFLICT (nvl(address, '')) DO NOTHING", "SELECT count(*) FROM users")
    expect(found == [(1,)], "the upsert has missed its row")
    session("INSERT INTO parts VALUES (9, 1)")
    for query, index in [("users WHERE nvl(address, spare) = 'a'", "by_address"), ("parts WHERE times(amount, 0.125) = 0.13", "parts_0_expr_idx")]:
        plan = session(f"EXPLAIN SELECT FROM {query}")
        expect(index in str(plan), f"the index is not read: {plan}")
    expect(session("SELECT id FROM parts WHERE times(amount, 0.125) = 0.13 ORDER BY id") == [(1,), (9,)], "the partitions' index misses a row")


@case("wrong", coordinators=1, control=False)
def an_old_index_misses_no_row_after_a_grant_from_another_database(db):
    """The grant changes which `rate()` its function finds. The unique index must not admit the duplicate either."""
    open_old(db)
    db.session(dbname="postgres")("GRANT staff TO app")
    session = db.session(dbname="granted")
    found = session("SELECT id FROM bills WHERE bucket(amount) = 30"), session.error("INSERT INTO bills VALUES (2, 10)")
    expect(found == ([(1,)], "23505"), f"the lookup and the insert of a duplicate gave {found}")


@case("promise", coordinators=1, control=False)
def a_duplicate_stops_only_its_own_tables_renewal_and_is_named(db):
    open_old(db)
    finalize(db)
    session = db.session(dbname="duplicates")
    found = [session.error(f"INSERT INTO {table} VALUES ({n})") for table, n in [("indexed", 40), ("sound", 40), ("sound", 8)]]
    expect(found == ["55000", None, "23505"], found)
    expect(session("SELECT n FROM indexed WHERE eighth(n) = 1 ORDER BY n") == [(8,), (9,)], "a query has read the old index")
    session("DROP INDEX by_eighth", "DELETE FROM indexed WHERE n = 9", "CREATE UNIQUE INDEX ON indexed (eighth(n))", "INSERT INTO indexed VALUES (40)")

    def is_named():
        errors = [it for it in db.log("coordinator-1").splitlines() if "23505" in it]
        return any("by_eighth" in it for it in errors) and ("part", UPDATE) in advice(db)

    until(is_named, 30)
    expect(is_named(), db.log("coordinator-1")[-600:])
    expect(session("INSERT INTO generated VALUES (40)", "SELECT count(*) FROM generated") == [(3,)], "the table has lost a row")


@case("lost", coordinators=1, control=False)
def generated_values_outlast_a_change_to_their_function(db):
    """As in PostgreSQL. An old column whose function the old rules got right is left alone, and so is any new column."""
    open_old(db)
    finalize(db)
    fee = "CREATE OR REPLACE FUNCTION new_fee(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN RETURN n * {}; END'".format
    table = "CREATE TABLE new_bills (n int, fee int GENERATED ALWAYS AS (new_fee(n)) STORED); INSERT INTO new_bills VALUES (1)"
    db.session(dbname="replaced")(f"{fee(2)}; {table}; {fee(3)}")
    must(db.restart("coordinator-1"))
    # One thread finishes tables in the order in which it has loaded them.
    db.session(dbname="replaced")("TABLE bills")
    until(lambda: generated(db) and advice(db), 30)
    found = db.session(dbname="replaced")("SELECT bills.fee, new_bills.fee FROM bills, new_bills")
    expect(found == [(2, 2)], found)


@case("promise", coordinators=1, control=False)
def an_old_default_that_left_an_argument_out_shows_the_value_that_it_keeps(db):
    """Below version 7, `fee()` and `fee(2)` were stored alike. journal/bugs/jx-old-call-does-not-say-what-it-left-out.md."""
    open_old(db)
    session, warnings = db.session(dbname="calls"), []
    session.connection.add_notice_handler(lambda it: warnings.append(it.message_primary))
    session("CREATE OR REPLACE FUNCTION fee(percent int DEFAULT 5) RETURNS int LANGUAGE sql AS 'SELECT percent'")
    found = session("INSERT INTO charges (id) VALUES (1) RETURNING fee")
    dump = must(subprocess.run(["pg_dump", "--schema-only", "--table=charges", "calls"], capture_output=True, text=True))
    expect(found == [(2,)] and "fee(2)" in dump and "keeps that value" in str(warnings), (found, warnings, dump))
