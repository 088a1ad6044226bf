"""A routine that is not volatile reads at its transaction's snapshot, whatever calls it, and no grant reaches into that."""

import time

from rig import case, expect, waiting
from steps import users

SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ"
RATES = (
    "CREATE TABLE rates (id int PRIMARY KEY, rate int)",
    "INSERT INTO rates VALUES (1, 100)",
    "CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate FROM rates WHERE id = 1); END'",
    "CREATE TABLE prices (id int PRIMARY KEY, price int)",
    "INSERT INTO prices VALUES (1, 1)",
)
CARDS = (
    "CREATE TABLE customers (id int PRIMARY KEY)",
    "CREATE TABLE cards (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE)",
    "CREATE TABLE holds (card int PRIMARY KEY)",
    """CREATE FUNCTION guard() RETURNS trigger STABLE LANGUAGE plpgsql AS $$
       BEGIN IF EXISTS (SELECT FROM holds WHERE card = OLD.id) THEN RAISE 'held'; END IF; RETURN OLD; END $$""",
    "CREATE TRIGGER guard BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION guard()",
    "INSERT INTO customers VALUES (1)",
    "INSERT INTO cards VALUES (1, 1)",
)


@case("wrong")
def serializable_counts_what_a_stable_trigger_reads_under_a_cascade(db):
    """A card is deleted only if it has no hold, and a hold is placed only on a card that exists."""
    one, other = db.session(0), db.session(1)
    one(*CARDS, SERIALIZABLE, "DELETE FROM customers")
    other.error(SERIALIZABLE, "INSERT INTO holds SELECT id FROM cards", "COMMIT")
    one.error("COMMIT")
    counts = db.session()("SELECT (SELECT count(*) FROM cards), (SELECT count(*) FROM holds)")
    expect(counts != [(0, 1)], "both committed: the card is gone, and has a hold")


@case("wrong")
def a_stable_trigger_under_a_cascade_sees_what_the_parents_last_holder_wrote(db):
    one, other = db.session(0), db.session(1)
    one(*CARDS)
    other("BEGIN", "SELECT FROM customers FOR SHARE", "INSERT INTO holds VALUES (1)")
    deleting = waiting(one, "DELETE FROM customers WHERE id = 1")
    other("COMMIT")
    deleting.exception()
    expect(other("SELECT id FROM cards") == [(1,)], "the card is gone, and has a hold")


@case("wrong")
def serializable_counts_what_a_definitions_stable_function_reads(db):
    one, other = db.session(0), db.session(1)
    one(*RATES, "CREATE DOMAIN amount AS int", "CREATE TABLE bills (total amount)", "INSERT INTO bills VALUES (1)", "CREATE TABLE steps (n int)")
    for definition in (
        "ALTER TABLE prices ADD CHECK (price < rate())",
        "ALTER DOMAIN amount ADD CHECK (VALUE < rate())",
        "ALTER TABLE prices ADD rated int DEFAULT rate()",
        "ALTER TABLE prices ALTER price TYPE bigint USING rate() - 99",
        "CREATE TABLE copied AS SELECT rate()",
    ):
        one("DELETE FROM steps", SERIALIZABLE, definition)
        first = other.error(SERIALIZABLE, "UPDATE rates SET rate = rate + 1 WHERE NOT EXISTS (SELECT FROM steps)", "COMMIT")
        second = one.error("COMMENT ON TABLE prices IS 'a later definition'", "INSERT INTO steps VALUES (1)", "COMMIT")
        expect("40001" in (first, second), f"{definition}: each read what the other wrote, and both committed")
        one("ROLLBACK")
        other("ROLLBACK")


@case("wrong")
def repeatable_read_holds_for_a_stable_function_in_a_definition(db):
    one, other = db.session(0), db.session(1)
    one(*RATES, "CREATE DOMAIN amount AS int", "CREATE TABLE bills (total amount)", "INSERT INTO bills VALUES (120)")
    one(REPEATABLE_READ, "SELECT rate FROM rates")
    other("UPDATE rates SET rate = 150")
    seen = one("ALTER TABLE prices ALTER price TYPE bigint USING price * rate()", "SELECT rate, price FROM rates, prices")
    expect(seen == [(100, 100)], f"one snapshot shows (rate, price) = {seen}")
    error = one.error("ALTER DOMAIN amount ADD CHECK (VALUE < rate())")
    expect(error == "23514", f"120 is not below the snapshot's 100, but the check got {error}")


@case("wrong", control=False)
def a_definitions_stable_function_reads_no_storage_that_is_newer_than_its_snapshot(db):
    """The new table and the new index are both empty as of the snapshot."""
    one, other = db.session(0), db.session(1)
    one(*RATES, "CREATE FUNCTION rated() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id * 100 FROM rates WHERE rate = 100); END'")
    for change in "CREATE INDEX ON rates (rate)", "ALTER TABLE rates ADD noise float DEFAULT random()":
        for definition in "ALTER TABLE prices ADD rate int DEFAULT rated()", "CREATE TEMP TABLE prices AS SELECT rated() AS rate":
            one(REPEATABLE_READ, "SELECT FROM prices")
            other(change)
            if one.error(definition) != "40001":
                found = one("SELECT rate FROM prices")
                expect(found == [(100,)], f"after {change}, {definition} stored {found}")
            one("ROLLBACK")
            other("DROP INDEX IF EXISTS rates_rate_idx", "ALTER TABLE rates DROP IF EXISTS noise")


@case("wrong")
def the_default_level_stores_no_row_that_lacks_a_column_added_before_its_statement(db):
    one, other = db.session(0), db.session(1)
    one("CREATE TABLE bills (id int PRIMARY KEY)", "INSERT INTO bills VALUES (1)", "CREATE TABLE archive (bill jsonb)", "CREATE TABLE marks (n int)")
    archive = "INSERT INTO archive SELECT to_jsonb(bills) FROM bills"
    one("BEGIN", "SELECT FROM archive")
    other("ALTER TABLE bills ADD fee int DEFAULT 5")
    # Its coordinator has heard of the change, so the snapshot moves.
    db.session(0)("SELECT FROM marks")
    stored = one(archive, "COMMIT", "DELETE FROM archive RETURNING bill")
    expect(stored == [({"id": 1, "fee": 5},)], f"it stored {stored}")
    # This time the snapshot cannot move, since what it has read has changed.
    one("BEGIN", "SELECT FROM marks")
    other("INSERT INTO marks VALUES (1)", "ALTER TABLE bills ADD tax int DEFAULT 2")
    if one.error(archive, "COMMIT") != "40001":
        stored = one("SELECT bill FROM archive")
        expect(stored == [({"id": 1, "fee": 5, "tax": 2},)], f"it stored {stored}")


@case("wrong")
def the_default_level_counts_the_columns_of_a_row_type_and_of_a_natural_join(db):
    one, other = db.session(0), db.session(1)
    one("CREATE TABLE bills (id int)", "INSERT INTO bills VALUES (1)", "CREATE TABLE fees (id int, fee int)", "INSERT INTO fees VALUES (1, 9)", "CREATE TABLE notes (note text)")
    for query, right in (("SELECT jsonb_populate_record(NULL::bills, '{\"fee\": 1}')::text", "(,1)"), ("SELECT count(*) FROM bills NATURAL JOIN fees", "0")):
        one("BEGIN", "SELECT FROM notes")
        other("ALTER TABLE bills ADD fee int")
        if one.error(f"INSERT INTO notes {query}", "COMMIT") != "40001":
            stored = one("DELETE FROM notes RETURNING note")
            expect(stored == [(right,)], f"{query} stored {stored}")
        one("ROLLBACK", "ALTER TABLE bills DROP fee")


def masked_card(db, *grants):
    """An analyst's session, and the statements that put it in a snapshot from before the card was masked and `grants` were made."""
    admin, analyst = users(db, "analyst")
    admin("CREATE ROLE analysts", "GRANT CREATE ON SCHEMA public TO analysts", "CREATE TABLE cards (number text)", "INSERT INTO cards VALUES ('4111')", "GRANT SELECT ON cards TO analysts")
    analyst(
        "CREATE FUNCTION number() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT number FROM public.cards); END'",
        "CREATE VIEW shown AS TABLE cards",
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE)",
        "CREATE FUNCTION tell() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN RAISE USING MESSAGE = number(); END'",
        "CREATE TRIGGER tell BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION tell()",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    )
    admin("CREATE MATERIALIZED VIEW kept AS TABLE cards WITH NO DATA", "ALTER MATERIALIZED VIEW kept OWNER TO analysts", "GRANT SELECT ON kept TO analyst")
    [(before,)] = admin("SELECT ledgerline.now()")
    time.sleep(0.1)
    admin("UPDATE cards SET number = 'masked'", *grants)
    return analyst, (REPEATABLE_READ, f"SET TRANSACTION SNAPSHOT '{before}'")


def expect_refused(session, past, *attempts):
    for attempt in attempts:
        error = session.error(*past, *attempt)
        expect(error in ("42501", "40001"), f"{attempt} got {error}")
        session("ROLLBACK")


@case("hole", control=False, coordinators=1)
def a_grant_does_not_reach_into_history_by_a_definitions_function(db):
    analyst, past = masked_card(db, "GRANT SELECT ON cards TO analyst")
    expect_refused(
        analyst,
        past,
        ["TABLE cards"],
        ["CREATE TEMP TABLE copied AS SELECT number()"],
        ["ALTER TABLE parent ADD number text DEFAULT number()"],
        ["ALTER TABLE child ADD CHECK (number() IS NOT NULL)"],
        ["DECLARE c CURSOR FOR SELECT number()", "CREATE TEMP TABLE later ()", "FETCH c"],
    )
    expect(analyst("CREATE TEMP TABLE copied AS SELECT number()", "TABLE copied") == [("masked",)], "the present is refused too")


@case("hole", control=False, coordinators=1)
def a_membership_does_not_reach_into_history_by_what_the_group_owns(db):
    analyst, past = masked_card(db, "GRANT analysts TO analyst")
    definer = "CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE cards'"
    expect_refused(
        analyst,
        past,
        [definer, "ALTER FUNCTION peek OWNER TO analysts", "SELECT peek()"],
        ["SET LOCAL ROLE analysts", definer, "RESET ROLE", "SELECT peek()"],
        ["ALTER VIEW shown OWNER TO analysts", "TABLE shown"],
        ["REFRESH MATERIALIZED VIEW kept"],
    )
    # These are given to the group in the present, and only used in the past.
    analyst("ALTER VIEW shown OWNER TO analysts", "GRANT SELECT ON shown TO analyst", "ALTER TABLE child OWNER TO analysts")
    expect_refused(analyst, past, ["CREATE TEMP TABLE later ()", "TABLE shown"], ["DELETE FROM parent"])
    expect(analyst("TABLE shown") == [("masked",)], "the present is refused too")
