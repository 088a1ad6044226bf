"""Foreign keys act in their place among a row's AFTER triggers, as if their names began with `RI_`."""

from rig import case, expect


def orders(db, action="ON DELETE CASCADE"):
    """Two orders with two lines each. `note()` logs its trigger's name, and how many rows a table has."""
    session = db.session()
    session(
        "CREATE TABLE orders (id int PRIMARY KEY)",
        f"CREATE TABLE lines (id int PRIMARY KEY, of int REFERENCES orders {action})",
        "CREATE TABLE log (n serial PRIMARY KEY, entry text)",
        """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             EXECUTE format('INSERT INTO log (entry) SELECT %L || count(*) FROM %s', TG_NAME || ' ', TG_ARGV[0]); RETURN NULL; END $$""",
        "INSERT INTO orders VALUES (1), (2)",
        "INSERT INTO lines VALUES (1, 1), (2, 1), (3, 2), (4, 2)",
    )
    return session


def noting(name, table, counted, event="DELETE", level="ROW"):
    return f"CREATE TRIGGER \"{name}\" AFTER {event} ON {table} FOR EACH {level} EXECUTE FUNCTION note('{counted}')"


def expect_log(session, wanted):
    found = ", ".join(entry for (entry,) in session("SELECT entry FROM log ORDER BY n"))
    expect(found == wanted, f"the triggers saw {found}")


@case("wrong", coordinators=1)
def a_cascade_comes_between_the_triggers_that_sort_before_and_after_it(db):
    session = orders(db)
    session(noting("Archive", "orders", "lines"), noting("tally", "orders", "lines"), noting("end", "orders", "lines", level="STATEMENT"))
    session("DELETE FROM orders")
    expect_log(session, "Archive 4, tally 2, Archive 2, tally 0, end 0")


@case("wrong", coordinators=1)
def a_childs_trigger_that_sorts_first_sees_the_grandchildren(db):
    session = orders(db)
    session("CREATE TABLE parts (of int REFERENCES lines ON DELETE CASCADE)", "INSERT INTO parts VALUES (1), (2), (3)")
    session(noting("Archive", "lines", "parts"), noting("tally", "orders", "parts"), noting("end", "lines", "parts", level="STATEMENT"))
    session("DELETE FROM orders WHERE id = 1")
    expect_log(session, "tally 3, Archive 3, Archive 2, end 1")


@case("wrong", coordinators=1)
def a_trigger_that_sorts_first_sees_the_children_before_they_follow_their_parent(db):
    session = orders(db, "ON UPDATE CASCADE")
    session(noting("Archive", "orders", "lines WHERE of < 10", "UPDATE"), "UPDATE orders SET id = id + 10")
    expect_log(session, "Archive 4, Archive 2")
    found = session("SELECT of FROM lines ORDER BY id")
    expect(found == [(11,), (11,), (12,), (12,)], found)


@case("wrong", coordinators=1)
def only_a_trigger_that_sorts_first_can_satisfy_a_foreign_key(db):
    session = orders(db, "")
    session(
        "CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (NEW.of); RETURN NULL; END'",
        "CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM lines WHERE of = OLD.id; RETURN NULL; END'",
        "CREATE TRIGGER adopt AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION adopt()",
        "CREATE TRIGGER clear AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION clear()",
        noting("Audit", "lines", "lines", "INSERT"),
        noting("Audit", "orders", "lines"),
    )
    writes = "INSERT INTO lines VALUES (5, 5), (6, 6)", "DELETE FROM orders WHERE id < 3"
    errors = [session.error(it) for it in ("INSERT INTO lines VALUES (5, 5)", writes[1])]
    expect(errors == ["23503", "23503"], f"triggers that sort last gave {errors}")
    session('ALTER TRIGGER adopt ON lines RENAME TO "Adopt"', 'ALTER TRIGGER clear ON orders RENAME TO "Clear"', *writes)
    found = session("SELECT id FROM orders ORDER BY id")
    expect(found == [(5,), (6,)], found)


@case("wrong", coordinators=1)
def a_trigger_that_sorts_last_sees_the_children_of_its_statements_later_rows(db):
    session = orders(db)
    session(noting("tally", "orders", "lines"), "DELETE FROM orders")
    expect_log(session, "tally 2, tally 0")
