"""A copy with no key finds a row by all of its values, though it has run the later steps of the write's transaction."""

import psycopg
from feed_migrations import CENTS, NEXT_CODE, NEXT_ID, spelled
from feeds import expect_alike, feed, open_feed, subscribed
from rig import case, expect

TABLE = "CREATE TABLE T (id int PRIMARY KEY, code int, amount int, note text); ALTER TABLE T REPLICA IDENTITY FULL"
ROWS, DROP_KEY = "INSERT INTO T SELECT n, n, n, n FROM generate_series(1, 6) n", "ALTER TABLE T DROP CONSTRAINT T_pkey"
TRIPLE = "CREATE FUNCTION triple(bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN $1 * 3; END $$"
UPDATE, DELETE, INSERT = "UPDATE T SET code = code + 100", "DELETE FROM T WHERE code = 3", "INSERT INTO T VALUES (50, 50, 50, 50)"
WRITES = [UPDATE, "UPDATE T SET amount = amount + 1, id = id + 10 WHERE code > 4; UPDATE T SET amount = 0 WHERE code = 5", DELETE, INSERT]
DOUBLE, CALL = "ALTER TABLE T ALTER amount TYPE numeric [USING amount * 2]", "ALTER TABLE T ALTER amount TYPE numeric [USING triple(amount)]"
ADDITIONS = [
    "ALTER TABLE T ADD unit int DEFAULT 5",
    "ALTER TABLE T ADD twice bigint GENERATED ALWAYS AS (amount * 2) STORED; ALTER TABLE T ALTER twice DROP EXPRESSION",
]
USINGS = [
    DOUBLE,
    "ALTER TABLE T ALTER note TYPE int USING note::int [* 10]",
    "ALTER TABLE T ALTER code TYPE jsonb USING to_jsonb(code * 10)",
    f"{DOUBLE}, ADD unit int DEFAULT 5; {NEXT_CODE}",
]
MIGRATIONS = [[*first, write, last] for first in [[], [CENTS]] for write in WRITES for last in ADDITIONS + USINGS] + [[CENTS, UPDATE, CALL]]


def migrate(db, migrations, *, has_using, keyless):
    """The table is without its key on the sides that are named."""
    tables = {f"t{n}": it for n, it in enumerate(migrations)}
    with subscribed(db, "; ".join([TRIPLE, *(spelled([TABLE], it) for it in tables)]), "SELECT", copies=False) as (source, copy):
        for side in keyless:
            {"source": source, "copy": copy}[side]("; ".join(spelled([DROP_KEY], it) for it in tables))
        source("; ".join(spelled([ROWS], it) for it in tables))
        expect_alike(source, copy, "SELECT")
        for name, steps in tables.items():
            copy(spelled([it for it in steps if it.startswith("ALTER")], name, has_using))
            source(spelled(steps, name))
        expect_alike(source, copy, "SELECT")
        wrong = [steps for name, steps in tables.items() if source(f"TABLE {name} ORDER BY 1") != copy(f"TABLE {name} ORDER BY 1")]
        expect(not wrong, f"{len(wrong)} copies are wrong: {wrong}")


@case("wrong", control=False)
def a_keyless_copy_that_ran_a_later_using_misses_no_write(db):
    """It has none of the write's old rows."""
    migrate(db, MIGRATIONS, has_using=True, keyless=["copy"])


@case("wrong", control=False)
def a_keyless_copy_that_left_out_a_later_using_misses_no_write(db):
    """It has the columns that later steps add."""
    migrate(db, MIGRATIONS, has_using=False, keyless=["copy"])


@case("wrong", control=False)
def a_copy_with_a_key_is_not_harmed_by_what_a_keyless_one_needs(db):
    """It is sent some writes twice."""
    migrate(db, MIGRATIONS, has_using=True, keyless=[])


@case("wrong", control=False)
def a_write_to_a_keyless_table_may_precede_a_column_with_a_default(db):
    """A USING that changes no written row, or only casts it, ends nothing."""
    added = [[*first, write, last] for first in [[], [CENTS]] for write in WRITES for last in ADDITIONS]
    casts = ["ALTER note TYPE int USING note::int", "ALTER note TYPE int USING nullif(note, '')::int", "ALTER amount TYPE int [USING least(amount, 4)]"]
    migrate(db, added + [[DELETE, f"ALTER TABLE T {it}"] for it in casts], has_using=False, keyless=["source", "copy"])


UNSENDABLE = [
    *([DROP_KEY, [*first, write, DOUBLE], "no key tells"] for first in [[], [CENTS]] for write in [UPDATE, DELETE, INSERT]),
    ["SELECT", [UPDATE, NEXT_ID], "no key tells"],
    ["ALTER TABLE T REPLICA IDENTITY DEFAULT", [DELETE, NEXT_ID], "no key tells"],
    ["SELECT", [DELETE, CALL], "cannot call"],
    ["SELECT", [UPDATE, "UPDATE T SET amount = 0", CALL], "cannot call"],
    ["SELECT", [UPDATE, CALL, "UPDATE T SET amount = 0"], "cannot call"],
]


@case("wrong", control=False)
def a_feed_ends_where_an_altered_copy_could_miss_a_write(db):
    """Its error names the table and the cause."""
    run = db.session()
    run(TRIPLE, "CREATE PUBLICATION books FOR ALL TABLES")
    for n, (first, steps, cause) in enumerate(UNSENDABLE):
        run(spelled([TABLE, ROWS, first], f"t{n}"))
        open_feed(run)
        run(spelled(steps, f"t{n}"))
        try:
            outcome = f"{len(feed(run))} changes"
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            outcome = str(error)
        expect(f'table "t{n}"' in outcome and cause in outcome, f"{steps} gave {outcome}")
        run("SELECT pg_drop_replication_slot('reader')")


@case("hang")
def a_feed_of_whole_rows_gives_the_writes_of_a_usual_migration_once(db):
    """Its USINGs only cast, or its table is new. The table has no key."""
    run = db.session()
    run("CREATE TYPE old AS ENUM ('a', 'b', 'c'); CREATE TYPE new AS ENUM ('b', 'c'); CREATE PUBLICATION books FOR ALL TABLES")
    run("CREATE TABLE t (state old, day text, at timestamp, data text); ALTER TABLE t REPLICA IDENTITY FULL")
    run("INSERT INTO t SELECT it, '2020-01-01', '2020-01-01', '{}' FROM unnest('{a, b}'::old[]) it")
    open_feed(run)
    steps = "state TYPE new USING state::text::new", "day TYPE date USING day::date", "at TYPE timestamptz", "data TYPE jsonb USING data::jsonb"
    run("UPDATE t SET state = 'c'; " + "; ".join(f"ALTER TABLE t ALTER {it}" for it in steps))
    run("CREATE TABLE u (a int); INSERT INTO u VALUES (1); ALTER TABLE u ALTER a TYPE int USING a + 1")
    edits = [(kind, new[0]) for kind, _, new in feed(run)]
    expect(edits[:3] == [("U", "c"), ("U", "c"), ("I", "1")], f"the feed has {edits}")
