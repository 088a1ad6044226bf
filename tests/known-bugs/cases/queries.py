"""Answers to queries."""

from rig import case, expect
from steps import routine


@case("wrong")
def tables_are_ordered_by_their_estimated_rows(db):
    """pg_class.reltuples, and pg_proc's procost and prorows, are described as real. But their literals, as in `reltuples float4 = -1.0`
    (sql/pg_catalog/src/pg_catalog/classes.rs and routines.rs), are f64, while a table's count is a true real. Every double sorts after every
    real, so -1 is the greatest. sum(), or a comparison with another real, gets XX000. A binary result has eight bytes for a type of four."""
    s = db.session()
    s("CREATE TABLE t AS SELECT generate_series(1, 2000) id", "CREATE VIEW v AS TABLE t", "ANALYZE t")
    largest = s("SELECT relname, reltuples FROM pg_class WHERE relname IN ('t', 'v') ORDER BY reltuples DESC")
    sent = s.connection.pgconn.exec_params(b"SELECT reltuples FROM pg_class WHERE relname = 'v'", [], result_format=1).get_value(0, 0)
    queries = "sum(reltuples) FROM pg_class", "relname FROM pg_class WHERE reltuples > '0'", "sum(procost), sum(prorows) FROM pg_proc"
    errors = [s.error(f"SELECT {rest}") for rest in queries]
    figure = f"largest first: {largest}; a real is sent as {sent.hex()}; the queries get {errors}"
    expect(largest[0] == ("t", 2000) and len(sent) == 4 and not any(errors), figure)


@case("wrong", coordinators=1, seconds=60)
def a_subquery_in_from_works_out_no_column_of_a_row_that_the_join_drops(db):
    """The planner computes a subquery's select list below the join, where PostgreSQL pulls it up above."""
    session = db.session()
    session("CREATE TABLE fields (id int PRIMARY KEY, kind int, value text)", "CREATE TABLE kinds (id int PRIMARY KEY, name text)")
    session("INSERT INTO kinds VALUES (1, 'number'), (2, 'word')", "INSERT INTO fields VALUES (1, 1, '42'), (2, 2, 'abc')")
    session("CREATE VIEW numbers AS SELECT kind, value::int AS n FROM fields")
    sources = ["(SELECT kind, value::int AS n FROM fields)", "numbers"]
    errors = [session.error(f"SELECT f.n FROM {it} f JOIN kinds k ON k.id = f.kind WHERE k.name = 'number'") for it in sources]
    expect(errors == [None, None], f"a subquery and a view gave {errors}")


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


@case("promise", coordinators=1, seconds=60)
def the_statistics_are_there_when_analyze_returns(db):
    """A known issue: straight after a large load, ANALYZE returns before the statistics cover it."""
    session = db.session()
    for table in ("first", "second", "third"):
        session(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} SELECT g, g % 10 FROM generate_series(1, 300000) g", f"ANALYZE {table}")
        found = session(f"SELECT reltuples, (SELECT count(*) FROM pg_stats WHERE tablename = '{table}') FROM pg_class WHERE relname = '{table}'")[0]
        expect(found[0] > 200000 and found[1] == 2, f"after ANALYZE of 300,000 rows, reltuples and the rows of pg_stats are {found}")
