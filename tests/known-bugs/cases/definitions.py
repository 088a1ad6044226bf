"""A definition keeps the meaning that it had when it was made."""

from rig import case, expect
from steps import attempt, users


@case("wrong")
def a_begin_atomic_body_keeps_its_meaning_when_a_column_is_added(db):
    """A new column does not take the place of a parameter of its name."""
    session = db.session()
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 100), (2, 100)",
        """CREATE PROCEDURE pay(source int, target int, amount int) BEGIN ATOMIC
               UPDATE accounts SET balance = balance - amount WHERE id = source;
               UPDATE accounts SET balance = balance + amount WHERE id = target;
           END""",
    )
    for column in ("origin", "source"):
        session.error(f"ALTER TABLE accounts ADD {column} int")
        session.error("CALL pay(1, 2, 10)")
        balances = [row[0] for row in session("SELECT balance FROM accounts ORDER BY id")]
        expect(sum(balances) == 200, f"with a new column {column}, a transfer has made a total of 200 into {balances}")


@case("wrong", coordinators=1)
def a_standard_body_keeps_to_its_table_when_that_is_renamed(db):
    """A `BEGIN ATOMIC` body follows its table, and not the table's name."""
    session = db.session()
    session(
        "CREATE TABLE rates (percent int)",
        "INSERT INTO rates VALUES (5)",
        "CREATE FUNCTION agreed_rate() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT percent FROM rates; END",
    )
    if session.error("ALTER TABLE rates RENAME TO agreed_rates") == "0A000":
        return
    rate = session("CREATE TABLE rates (percent int)", "INSERT INTO rates VALUES (9)", "SELECT agreed_rate()")
    expect(rate == [(5,)], f"the function gives {rate}, and its table has 5")


@case("wrong")
def a_standard_body_keeps_reading_the_table_that_it_was_made_with(db):
    """A new table that takes a renamed one's name is not read in its place."""
    session = db.session()
    session("CREATE TABLE fees (amount int)", "INSERT INTO fees VALUES (5)")
    session("CREATE FUNCTION total() RETURNS bigint BEGIN ATOMIC SELECT sum(amount) FROM fees; END")
    expect(session("SELECT total()") == [(5,)], "it is wrong even before the renaming")
    if session.error("ALTER TABLE fees RENAME TO old_fees") in ("0A000", "2BP01"):
        return
    session("CREATE TABLE fees (amount int)", "INSERT INTO fees VALUES (900)")
    found = session("SELECT total()")
    expect(found == [(5,)], f"it gave {found}, from the new table")


@case("wrong")
def a_users_aggregate_heeds_distinct(db):
    """With DISTINCT, a user's aggregate is given each value once."""
    session = db.session()
    session(
        "CREATE FUNCTION plus(numeric, numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT $1 + $2'",
        "CREATE AGGREGATE total(numeric) (SFUNC = plus, STYPE = numeric, INITCOND = '0')",
        "CREATE TABLE fees (amount numeric)",
        "INSERT INTO fees VALUES (5), (5), (7)",
    )
    seen = session("SELECT total(amount)::int, sum(DISTINCT amount)::int, total(DISTINCT amount)::int FROM fees")
    expect(seen == [(17, 12, 12)], f"total(amount), sum(DISTINCT amount) and total(DISTINCT amount) of 5, 5 and 7: {seen}")


@case("wrong")
def a_columns_default_follows_the_new_default_of_its_functions_parameter(db):
    """A stored call that leaves an argument out uses the default that the function has now."""
    session = db.session()
    fee = "CREATE OR REPLACE FUNCTION fee(rate int DEFAULT {}) RETURNS int LANGUAGE sql AS 'SELECT 10 * rate'"
    session(fee.format(1), "CREATE TABLE invoices (id int, fee int DEFAULT fee())", fee.format(2))
    seen = session("INSERT INTO invoices VALUES (1, fee()), (2, DEFAULT)", "SELECT fee FROM invoices ORDER BY id")
    expect(seen == [(20,), (20,)], f"fee() written out, and as the column's default: {seen}")


@case("hole")
def a_standard_body_keeps_calling_the_function_that_it_was_made_with(db):
    """A role's later, closer overload never runs in place of the built-in function that a body was made with."""
    admin, clerk = users(db, "clerk")
    admin("CREATE FUNCTION shout(given varchar) RETURNS text SECURITY DEFINER SET search_path = pg_catalog RETURN upper(given)")
    expect(clerk("SELECT shout('a')") == [("A",)], "it is wrong even with no namesake")
    clerk("CREATE FUNCTION public.upper(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'the clerk''s code, as ' || current_user $$")
    found = attempt(clerk, "SELECT shout('a')")
    expect(found in (None, [("A",)]), f"the superuser's function gave {found}")
