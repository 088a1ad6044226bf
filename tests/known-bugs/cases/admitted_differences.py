"""The differences in docs/reference/privileges.md give no role a value or a right that PostgreSQL keeps from it."""

from definers import CARD
from rig import case, expect
from steps import attempt, users


def cards(db):
    admin, bank, clerk = users(db, "bank", "clerk")
    bank("CREATE TABLE cards (id int PRIMARY KEY, number text)", f"INSERT INTO cards VALUES (1, 'none'), (2, '{CARD}')")
    return admin, bank, clerk


def all_refused(session, *statements):
    allowed = [it for it in statements if attempt(session, it) is not None]
    expect(not allowed, allowed)


@case("hole", coordinators=1)
def a_right_to_one_field_of_a_row_shows_no_other(db):
    _, bank, clerk = cards(db)
    bank("GRANT SELECT (id), UPDATE (id) ON cards TO clerk")
    clerk("CREATE FUNCTION shown(c cards) RETURNS text RETURN c.number", "CREATE FUNCTION same(c cards) RETURNS cards LANGUAGE plpgsql AS 'BEGIN RETURN c; END'")
    forms = ("(c).number", "(c).*", "(c.*).number", "number(c)", "c", "(c).shown", "c.shown", "(same(c)).id", "to_jsonb(c)", "(c::cards).number", "((SELECT c)).number")
    for form in forms:
        errors = clerk.error(f"SELECT (c).id, {form} FROM cards c"), clerk.error(f"UPDATE cards c SET id = id RETURNING (c).id, {form}")
        expect(all(errors), f"{form}: {errors}")
    all_refused(clerk, "SELECT (c).id FROM cards c WHERE (c).number > ''", "SELECT (c).id FROM cards c ORDER BY c")


@case("hole", coordinators=1)
def a_closed_schema_shows_names_and_nothing_more(db):
    admin, _, clerk = cards(db)
    admin("CREATE SCHEMA vault; CREATE TYPE vault.kind AS ENUM ('gold'); ALTER TABLE cards SET SCHEMA vault; GRANT ALL ON vault.cards TO clerk")
    names = clerk("SELECT typname FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = 'vault' AND typelem = 0 ORDER BY 1")
    expect(names == [("cards",), ("kind",)], names)
    all_refused(clerk, "TABLE vault.cards", "SELECT 'gold'::vault.kind", "DELETE FROM vault.cards")


@case("hole", coordinators=1)
def a_barrier_or_a_policy_is_kept_or_refused_and_never_ignored(db):
    _, bank, clerk = cards(db)
    clerk("CREATE FUNCTION tell(t text) RETURNS bool COST 0.0001 LANGUAGE plpgsql AS $$ BEGIN ASSERT t = 'none'; RETURN true; END $$")
    if attempt(bank, "CREATE VIEW v WITH (security_barrier) AS SELECT * FROM cards WHERE id + 0 = 1", "GRANT SELECT ON v TO clerk") is not None:
        clerk("SELECT FROM v WHERE tell(number)")
    if attempt(bank, "CREATE VIEW w WITH (security_invoker) AS TABLE cards", "GRANT SELECT ON w TO clerk") is not None:
        all_refused(clerk, "TABLE w")
    if attempt(bank, "ALTER TABLE cards ENABLE ROW LEVEL SECURITY", "GRANT SELECT ON cards TO clerk") is not None:
        expect(clerk("TABLE cards") == [], "row security was ignored")


@case("hole", coordinators=1)
def a_cursor_that_a_definer_has_fetched_lends_its_caller_no_right(db):
    _, bank, clerk = cards(db)
    bank("CREATE FUNCTION skip(c refcursor) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN MOVE c; END'")
    clerk("CREATE FUNCTION peek() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(number) FROM cards); END'")
    query = "SELECT CASE n WHEN 2 THEN peek() END FROM generate_series(1, 2) n"
    for opening in (f"DECLARE c CURSOR FOR {query}", f"DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR {query}; END $$"):
        clerk("BEGIN", opening)
        found = attempt(clerk, "SELECT skip('c')", "FETCH c")
        expect(found is None, f"{opening}: {found}")
        clerk("ROLLBACK")


@case("hole", coordinators=1)
def a_foreign_key_acts_with_no_more_than_its_owner_could_grant_itself(db):
    admin, bank, clerk = cards(db)
    bank("GRANT REFERENCES ON cards TO clerk")
    clerk("CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(id) FROM cards); END'")
    clerk("CREATE TABLE uses (card int DEFAULT peek() REFERENCES cards ON DELETE SET DEFAULT)", "INSERT INTO uses VALUES (1)")
    all_refused(admin, "DELETE FROM cards WHERE id = 1")
    clerk("REVOKE ALL ON uses FROM clerk")
    all_refused(admin, "DELETE FROM cards WHERE id = 1")
