"""A cursor that is open across its own transaction's `RENAME VALUE` gives the label's present name."""

from rig import case, expect

BILLS = ("CREATE TYPE state AS ENUM ('open')", "CREATE TABLE bills (state state)", "INSERT INTO bills VALUES ('open')")
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'due'"


@case("wrong", coordinators=1)
def a_cursor_casts_a_renamed_label_to_its_present_name(db):
    found = db.session()(*BILLS, "BEGIN", "DECLARE c CURSOR FOR SELECT state::text FROM bills", RENAME, "FETCH c")
    expect(found == [("due",)], f"it gave {found}")


@case("wrong", coordinators=1)
def a_routines_fetch_gives_a_renamed_label_its_present_name(db):
    body = f"DECLARE c CURSOR FOR SELECT state FROM bills; s state; BEGIN OPEN c; {RENAME}; FETCH c INTO s; RETURN s::text; END"
    found = db.session()(*BILLS, f"CREATE FUNCTION fetched() RETURNS text LANGUAGE plpgsql AS $${body}$$", "SELECT fetched()")
    expect(found == [("due",)], f"it gave {found}")
