"""Values must pass their types' checks, and reach clients and triggers whole."""

import struct
from decimal import Decimal

from rig import case, expect
from steps import routine

WALLETS = (
    "CREATE DOMAIN cash AS numeric(12, 2) CHECK (VALUE >= 0)",
    "CREATE TABLE wallets (id int PRIMARY KEY, price numeric(12, 2), balance cash, currency varchar(3))",
)


@case("wrong")
def a_row_that_a_before_trigger_returns_is_held_to_its_columns_types(db):
    """A row that a trigger returns goes through its columns' scales, lengths and domains, or is refused, as in PostgreSQL."""
    session = db.session()
    session(*WALLETS)
    bodies = [
        "BEGIN NEW.price := NEW.price / 3; NEW.balance := NEW.balance - 300; NEW.currency := NEW.currency || '-old'; RETURN NEW; END",
        "BEGIN RETURN ROW(NEW.id, NEW.price / 3, NEW.balance - 300, (NEW.currency || '-old')::varchar); END",
        "DECLARE w record; BEGIN SELECT NEW.* INTO w; w.price := w.price / 3; w.balance := w.balance - 300; RETURN w; END",
    ]
    for number, body in enumerate(bodies):
        session(routine("adjust() RETURNS trigger", body), "CREATE OR REPLACE TRIGGER adjust BEFORE INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION adjust()")
        session.error(f"INSERT INTO wallets VALUES ({number}, 100, 100, 'USD')")
    unfit = session("SELECT wallets::text FROM wallets WHERE scale(price) <> 2 OR balance < 0 OR length(currency) > 3 ORDER BY id")
    expect(not unfit, f"stored as (int, numeric(12, 2), a domain that is never negative, varchar(3)): {unfit}")


@case("wrong")
def a_field_of_a_record_keeps_its_columns_scale_and_domain(db):
    """An assignment to a field of a `record` rounds and checks, as with a variable of the table's own row type."""
    session = db.session()
    session(*WALLETS, "INSERT INTO wallets VALUES (1, 100, 100, 'USD')")
    for declared in ("wallets%ROWTYPE", "record"):
        loop = f"DECLARE w {declared}; BEGIN FOR w IN SELECT * FROM wallets LOOP {{}} END LOOP; END"
        session(routine("last_instalment() RETURNS numeric", loop.format("w.price := w.price / 3; RETURN round(100 - 2 * w.price, 2);")))
        session(routine("overdraw() RETURNS numeric", loop.format("w.balance := w.balance - 300; RETURN w.balance;")))
        seen = session("SELECT last_instalment()::text")[0][0], session.error("SELECT overdraw()")
        expect(seen == ("33.34", "23514"), f"with a {declared}, the last of three instalments of 100, and the error of an overdraft: {seen}")


@case("wrong")
def return_query_gives_no_value_that_its_functions_result_type_forbids(db):
    """RETURN QUERY converts its rows to its function's result type, or refuses them, as PostgreSQL does."""
    session = db.session()
    session(*WALLETS, "INSERT INTO wallets VALUES (1, 100, 100, 'USD')")
    query = "SELECT id, price / 3, balance - 300, currency FROM wallets"
    for body in (f"DECLARE w wallets; BEGIN FOR w IN {query} LOOP RETURN NEXT w; END LOOP; END", f"BEGIN RETURN QUERY {query}; END"):
        session(routine("adjusted() RETURNS SETOF wallets", body))
        rows = [] if session.error("SELECT adjusted()") else session("SELECT adjusted()::text")
        expect(not rows, f"returned as (int, numeric(12, 2), a domain that is never negative, varchar(3)): {rows}")


@case("wrong")
def a_polymorphic_function_holds_its_result_to_the_domain_that_it_was_given(db):
    """`anyelement` stands for the domain of its argument, so the result is rounded and checked."""
    session = db.session()
    session(*WALLETS, "INSERT INTO wallets VALUES (1, 100, 100, 'USD')")
    for ty in ("cash", "anyelement"):
        session(routine(f"times_{ty}(amount {ty}, factor numeric) RETURNS {ty}", "BEGIN RETURN amount * factor; END"))
        seen = session(f"SELECT times_{ty}(balance, 0.33333) FROM wallets")[0][0], session.error(f"SELECT times_{ty}(balance, -1) FROM wallets")
        expect(seen == (Decimal("33.33"), "23514"), f"declared as {ty}, a third of 100.00, and the error of a negative result: {seen}")


def types_in_row(value):
    """The type and the bytes of each field of a binary row."""
    at, fields = 4, []
    while at < len(value):
        oid, length = struct.unpack_from(">Ii", value, at)
        fields.append((oid, value[at + 8 : at + 8 + max(length, 0)]))
        at += 8 + max(length, 0)
    return fields


@case("promise")
def a_binary_row_names_the_types_that_the_catalog_gives_its_fields(db):
    """asyncpg compares the two. It holds at any depth, in any encoding, and for a cursor that is held."""
    session = db.session(client_encoding="LATIN1")
    session(
        "CREATE DOMAIN amount AS numeric(19, 4); CREATE DOMAIN word AS text",
        "CREATE TYPE priced AS (value amount, name word, earlier amount[], missing amount, plain int)",
        "CREATE TABLE offers (price priced); INSERT INTO offers VALUES (ROW(1.5, 'é', '{2}', NULL, 3))",
        "DECLARE held CURSOR WITH HOLD FOR SELECT price FROM offers",
    )
    listed = [it for (it,) in session("SELECT atttypid::int FROM pg_attribute WHERE attrelid = 'priced'::regclass AND attnum > 0 ORDER BY attnum")]
    ways = {
        "SELECT price FROM offers": lambda it: it,
        "FETCH held": lambda it: it,
        "SELECT offers FROM offers": lambda it: types_in_row(it)[0][1],
        "SELECT ROW(1, price) FROM offers": lambda it: types_in_row(it)[1][1],
        "SELECT ARRAY[NULL, price] FROM offers": lambda it: it[28:],
    }
    for query, unwrap in ways.items():
        fields = types_in_row(unwrap(session.connection.pgconn.exec_params(query.encode(), [], result_format=1).get_value(0, 0)))
        expect([it[0] for it in fields] == listed, f"{query} gives {fields}, and pg_attribute {listed}")
        expect(fields[1][1] == b"\xe9" and fields[2][1][8:12] == listed[0].to_bytes(4, "big"), fields)


@case("promise", seconds=600)
def an_after_trigger_lets_a_large_update_through(db):
    """Firings that would fill a statement's memory go to disk, and keep their rows and their order among those that stay."""
    session = db.session()
    session(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text); CREATE SEQUENCE turn; CREATE TABLE log (turn int, name name, id int, sound bool)",
        "INSERT INTO t SELECT generate_series(1, 2800), 0, repeat('x', 100000)",
        """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
           INSERT INTO log VALUES (nextval('turn'), TG_NAME, NEW.id, (OLD.n, NEW.n, length(NEW.body)) = (0, NEW.id, 100000)); RETURN NULL; END $$""",
        "CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()",
        "CREATE CONSTRAINT TRIGGER b AFTER UPDATE ON t DEFERRABLE FOR EACH ROW WHEN (NEW.id % 100 = 0) EXECUTE FUNCTION note()",
        "CREATE TRIGGER c AFTER UPDATE ON t EXECUTE FUNCTION note()",
        "UPDATE t SET n = id",
    )
    fired = session("SELECT name, id, sound FROM log ORDER BY turn")
    ids = [it[1] for it in fired if it[0] == "a"]
    expect(sorted(ids) == list(range(1, 2801)), f"{len(ids)} rows fired")
    in_order = [(name, it, True) for it in ids for name in ("a" if it % 100 else "ab")]
    expect(fired == [*in_order, ("c", None, None)], "the firings came in another order, or with other rows")
