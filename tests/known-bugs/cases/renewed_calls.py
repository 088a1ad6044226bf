"""A stored call of a polymorphic function keeps a cast from a domain to its base type."""

from rig import case, expect

TIMES = (
    "CREATE DOMAIN cash AS numeric(10, 2) CHECK (VALUE >= 0)",
    "CREATE FUNCTION times(anyelement, numeric) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * $2; END'",
)


@case("wrong", coordinators=1)
def a_generated_column_keeps_a_cast_from_a_domain_to_its_base(db):
    found = db.session()(*TIMES, "CREATE TABLE t (amount cash, interest numeric GENERATED ALWAYS AS (times(amount::numeric, 0.004)) STORED)",
                         "INSERT INTO t VALUES (1)", "SELECT interest::text, times(amount::numeric, 0.004)::text FROM t")
    expect(found == [("0.00400", "0.00400")], f"the column and its own expression give {found}")


@case("wrong", coordinators=1)
def reindex_keeps_a_cast_from_a_domain_to_its_base(db):
    session = db.session()
    session(*TIMES, "CREATE TABLE t (amount cash)", "CREATE UNIQUE INDEX i ON t (times(amount::numeric, 0.001))", "INSERT INTO t VALUES (1)", "REINDEX TABLE t")
    found = session("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING", "SELECT count(*) FROM t")
    expect(found == [(2,)], "a row with another key was dropped as a duplicate")


@case("wrong", coordinators=1)
def a_printed_check_keeps_a_cast_from_a_domain_to_its_base(db):
    session = db.session()
    session(*TIMES, "CREATE TABLE t (amount cash CONSTRAINT c CHECK (times(amount::numeric, 0.004) > 0))", "INSERT INTO t VALUES (1)")
    [(printed,)] = session("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'c'")
    expect(not session.error(f"CREATE TABLE loaded (amount cash {printed})", "INSERT INTO loaded TABLE t"), f"its own rows do not load under {printed}")


@case("wrong", coordinators=1)
def a_generated_column_keeps_such_a_cast_wherever_it_stands(db):
    session = db.session()
    session(*TIMES, "CREATE TYPE pair AS (a cash)", "CREATE FUNCTION own(cash) RETURNS cash IMMUTABLE RETURN $1")
    session("CREATE FUNCTION head(VARIADIC anyarray) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT $1[1]'")
    for argument in (
        *("amount", "coalesce(amount::numeric, amount)", "greatest(amount, amount)::numeric", "(p).a::numeric", "own(amount)::numeric"),
        *("times(amount, 1)::numeric", "(ARRAY[amount::numeric])[1]", "(amount + 1)::cash::numeric", "head(amount::numeric, amount::numeric)"),
    ):
        call = f"times({argument}, 0.004)"
        session("BEGIN", f"CREATE TABLE t (amount cash, p pair, interest numeric GENERATED ALWAYS AS ({call}) STORED)")
        [(stored, called)] = session(f"INSERT INTO t VALUES (1, ROW(1)) RETURNING interest::text, {call}::text")
        expect(stored == called, f"{call} gives {called}, and stores {stored}")
        session("ROLLBACK")
