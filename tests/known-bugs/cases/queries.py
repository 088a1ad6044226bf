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
