"""Answers to queries."""

from rig import case, expect
from steps import routine


@case("wrong")
def tables_are_ordered_by_their_estimated_rows(db):
    """A catalog's values are of their columns' types."""
    s = db.session()
    s("CREATE TABLE t AS SELECT generate_series(1, 2000) id", "CREATE VIEW v AS TABLE t", "ANALYZE t")
    largest = s("SELECT relname, reltuples FROM pg_class WHERE relname IN ('t', 'v') ORDER BY reltuples DESC")
    sent = s.connection.pgconn.exec_params(b"SELECT reltuples FROM pg_class WHERE relname = 'v'", [], result_format=1).get_value(0, 0)
    queries = "sum(reltuples) FROM pg_class", "relname FROM pg_class WHERE reltuples > '0'", "sum(procost), sum(prorows) FROM pg_proc"
    errors = [s.error(f"SELECT {rest}") for rest in queries]
    figure = f"largest first: {largest}; a real is sent as {sent.hex()}; the queries get {errors}"
    expect(largest[0] == ("t", 2000) and len(sent) == 4 and not any(errors), figure)


@case("promise")
def a_cascade_from_two_parents_lets_one_childs_trigger_change_the_others_child(db):
    """A child's BEFORE trigger may change the child of another parent that the same statement deletes."""
    session = db.session()
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, partner int)",
        routine("unpair() RETURNS trigger", "BEGIN UPDATE entries SET partner = NULL WHERE id = OLD.partner; RETURN OLD; END"),
        "CREATE TRIGGER unpair BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION unpair()",
    )
    for deletion in ("DELETE FROM accounts WHERE id = 1; DELETE FROM accounts WHERE id = 2", "DELETE FROM accounts WHERE id IN (1, 2)"):
        session("INSERT INTO accounts VALUES (1), (2)", "INSERT INTO entries VALUES (1, 1, 2), (2, 2, 1)")
        error = session.error(deletion)
        expect(error is None, f"{deletion} gave {error}")


@case("lost")
def what_is_sent_for_a_domain_is_read_by_its_intervals_fields(db):
    session = db.session()
    session("CREATE DOMAIN days AS interval day", "CREATE DOMAIN length AS interval minute to second")
    session("CREATE TABLE terms (due days, call length, steps days[])")
    with session.connection.cursor().copy("COPY terms FROM STDIN CSV") as copy:
        copy.write("30,1:30,{7}\n")
    for values in "%s, %s, %s", "%s::days, %s::length, %s::days[]":
        session.connection.execute(f"INSERT INTO terms VALUES ({values})", ["30", "1:30", "{7}"])
    session(*["INSERT INTO terms VALUES ('30', '1:30', '{7}')", "INSERT INTO terms VALUES ('30 days', '90 s', '{7}')"] * 3)
    session("PREPARE inferred AS INSERT INTO terms VALUES ($1, $2, $3)", "EXECUTE inferred('30', '1:30', '{7}')")
    rows = session("SELECT DISTINCT due::text, call::text, steps[1]::text FROM terms")
    expect(rows == [("30 days", "00:01:30", "7 days")], rows)


@case("lost")
def so_is_a_parameter_that_is_declared_as_such_a_domain(db):
    session = db.session()
    session("CREATE DOMAIN days AS interval day", "PREPARE declared(days) AS SELECT $1::text")
    [(oid,)] = session("SELECT 'days'::regtype::oid")
    found = session.connection.pgconn.exec_params(b"SELECT $1::text", [b"30"], [oid]).get_value(0, 0), session("EXECUTE declared('30')")
    expect(found == (b"30 days", [("30 days",)]), f"30 was read as {found}")


@case("lost")
def a_parameter_that_is_too_long_for_its_domain_is_refused(db):
    session = db.session()
    session("CREATE DOMAIN code AS varchar(3)")
    for value, sent in (b"$1::code", [b"USDT"]), (b"$1::code[]", [b"{USDT}"]), (b"'{USDT}'::code[]", []):
        result = session.connection.pgconn.exec_params(b"SELECT " + value, sent)
        expect(result.error_field(ord("C")) == b"22001", value)
    expect(session("SELECT 'USDT'::code") == [("USD",)], "a cast of a constant must cut it")


@case("wrong")
def a_binary_xid8_is_kept_or_refused(db):
    result = db.session().connection.pgconn.exec_params(b"SELECT $1::xid8", [b"\xff" * 8], param_formats=[1])
    expect(result.error_field(ord("C")) == b"22P03" or result.get_value(0, 0) == b"18446744073709551615", "it was changed")
