"""Values must pass their types' checks, and reach clients and triggers whole."""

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


@case("promise")
def a_binary_row_names_the_types_that_the_catalog_gives_its_fields(db):
    """`record_bytes` (types/src/wire/binary.rs) labels a field of a domain with the base type, while pg_attribute has the domain.
    asyncpg compares the two, so it can never read such a composite value or whole row: OutdatedSchemaCacheError."""
    session = db.session()
    session("CREATE DOMAIN amount AS numeric(19, 4)", "CREATE TYPE priced AS (value amount, currency text)")
    [(listed,)] = session("SELECT atttypid::int FROM pg_attribute WHERE attrelid = 'priced'::regclass AND attname = 'value'")
    value = session.connection.pgconn.exec_params(b"SELECT ROW(1.5, 'EUR')::priced", [], result_format=1).get_value(0, 0)
    sent = int.from_bytes(value[4:8], "big")
    expect(sent == listed, f"the value says type {sent}, and pg_attribute {listed}")


@case("promise")
def an_after_trigger_lets_a_large_update_through(db, timing="AFTER"):
    """Context::fire_later (sql/engine/src/execute/trigger.rs) keeps the whole old and new row of each firing in memory until the statement
    ends. So with any AFTER ... FOR EACH ROW trigger, an UPDATE of 250 MB gets 53200 at the default --memory of one thread. limits.md says that
    UPDATE streams, and does not list these among what a statement holds. With a BEFORE trigger it succeeds."""
    s = db.session()
    s("CREATE TABLE t (id int PRIMARY KEY, n int, body text)", "INSERT INTO t SELECT generate_series(1, 250000), 0, repeat('x', 1000)")
    s("CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$")
    s(f"CREATE TRIGGER idle {timing} UPDATE ON t FOR EACH ROW EXECUTE FUNCTION idle()", "UPDATE t SET n = 1")
