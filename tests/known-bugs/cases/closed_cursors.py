"""A cursor that its client has closed is closed for routines too, though its connection keeps it for a retry."""

from rig import case, expect


@case("wrong", coordinators=1)
def a_function_cannot_fetch_from_a_held_cursor_that_its_client_has_closed(db):
    session = db.session()
    session(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE FUNCTION next_of(rows refcursor) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FETCH rows INTO n; RETURN n; END $$",
    )
    for close in ("CLOSE held", "CLOSE ALL"):
        session("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 50)")
        error = session.error(f"SELECT * FROM t; {close}; SELECT next_of('held')")
        expect(error == "34000", f"a fetch after {close} gave {error or 'a row'}")
