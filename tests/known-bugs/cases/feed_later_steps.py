"""A write is sent as PostgreSQL sends it, whatever the later steps of its transaction do to its table."""

from feed_migrations import spelled
from feeds import expect_alike, feed, open_feed, subscribed
from rig import case, expect

KEYLESS = "CREATE TABLE T (id int, code int, amount int, note text); ALTER TABLE T REPLICA IDENTITY FULL"
ROWS, KEY = "INSERT INTO T SELECT n, n, 100, n FROM generate_series(1, 6) n", "ALTER TABLE T ADD PRIMARY KEY (id)"
UPDATE, DELETE = "UPDATE T SET code = code + 100", "DELETE FROM T WHERE id = 3"
INSERT = "INSERT INTO T VALUES (50, 50, 50, '50'), (51, 51, 51, '51')"
DOUBLE = "ALTER TABLE T ALTER amount TYPE numeric USING amount * 2"
GENERATE = "ALTER TABLE T ADD twice bigint GENERATED ALWAYS AS (amount * 2) STORED; ALTER TABLE T ALTER twice DROP EXPRESSION"


def follow(db, schema, *migrations):
    """Each migration has a table of its own, and is what its copy runs first and then what its source runs."""
    tables = {f"t{n}": it for n, it in enumerate(migrations)}
    with subscribed(db, "; ".join(spelled(schema, it) for it in tables), "SELECT", copies=False) as (source, copy):
        source(*(spelled([ROWS], it) for it in tables))
        expect_alike(source, copy, "SELECT")
        for name, (first, steps) in tables.items():
            copy(spelled([first], name))
            source(spelled(steps, name))
        for name in tables:
            expect_alike(source, copy, f"SELECT id, code, amount FROM {name} ORDER BY 1")


@case("hang")
def a_write_may_precede_a_second_use_of_a_columns_name(db):
    """No relation has two columns of one name."""
    again = "ALTER TABLE T DROP note; ALTER TABLE T ADD note text DEFAULT 'none'"
    aside = "ALTER TABLE T RENAME note TO old_note; ALTER TABLE T ADD note text DEFAULT 'none'"
    swap = "ALTER TABLE T DROP note; ALTER TABLE T RENAME twice TO note"
    filled = f"ALTER TABLE T ADD twice text DEFAULT ''; UPDATE T SET twice = note; {swap}"
    firsts = {again: again, aside: aside, filled: "ALTER TABLE T ADD twice text", f"{GENERATE}; {swap}": "SELECT"}
    follow(db, [KEYLESS, KEY], *((first, [UPDATE, steps]) for steps, first in firsts.items()))


@case("hang")
def a_write_does_not_carry_the_placeholder_of_a_later_column(db):
    """The copy's rule would refuse that."""
    unique = ["ALTER TABLE T ADD ref text NOT NULL DEFAULT ''", "UPDATE T SET ref = 'r' || id", "ALTER TABLE T ADD UNIQUE (ref)"]
    checked = ["ALTER TABLE T ADD unit int NOT NULL DEFAULT 0", "UPDATE T SET unit = 1", "ALTER TABLE T ADD CHECK (unit > 0)"]
    firsts = [("ALTER TABLE T ADD ref text UNIQUE", unique), ("ALTER TABLE T ADD unit int NOT NULL DEFAULT 1 CHECK (unit > 0)", checked)]
    follow(db, [KEYLESS, KEY], *((first, [write, *steps]) for first, steps in firsts for write in [INSERT, UPDATE]))


@case("wrong")
def a_keyless_copy_may_add_a_later_column_without_its_default(db):
    """It finds the earlier writes' rows by their nulls there."""
    add = "ALTER TABLE T ADD seen timestamptz"
    follow(db, [KEYLESS], *((add, [UPDATE, DELETE, f"{add} DEFAULT {it}"]) for it in ["now()", "'2020-01-01'"]))


@case("hang")
def a_write_before_a_using_is_sent_once_as_it_was_made(db):
    """The rewrite that follows it does not change its old row."""
    run = db.session()
    run("CREATE FUNCTION triple(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN $1 * 3; END $$", "CREATE PUBLICATION books FOR ALL TABLES")
    usings = [DOUBLE, "ALTER TABLE T ALTER amount TYPE int USING triple(amount)", "ALTER TABLE T ALTER id TYPE int USING id + 10"]
    for n, (key, using) in enumerate((key, it) for key in ["SELECT", KEY] for it in usings):
        run(spelled([KEYLESS, key, ROWS], f"t{n}"))
        open_feed(run)
        run(spelled([DELETE, using], f"t{n}"))
        deletes = [old for kind, old, _ in feed(run) if kind == "D"]
        expect(deletes == [("3", "3", "100", "3")], f"after {key} and {using}, the feed deletes {deletes}")
        run("SELECT pg_drop_replication_slot('reader')")
