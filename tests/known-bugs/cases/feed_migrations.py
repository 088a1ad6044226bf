"""A subscriber that has first run all the steps of a migration ends equal to its source, whatever those steps rewrite."""

import re

from feeds import expect_alike, subscribed
from rig import case, expect

CENTS = "ALTER TABLE T ALTER amount TYPE bigint USING amount * 100"
NEXT_ID = "ALTER TABLE T ALTER id TYPE bigint USING id + 1"
NEXT_CODE = "ALTER TABLE T ALTER code TYPE bigint USING code + 1"
DATES = "ALTER TABLE T ALTER code TYPE date USING date '2020-01-01' + code"
DROP_KEY, NEW_KEY = "ALTER TABLE T DROP CONSTRAINT T_pkey", "ALTER TABLE T ADD PRIMARY KEY (code)"
# The last two are sent as FULL.
KEYED, WHOLE, LOOSE = "PRIMARY KEY", "NOT NULL PRIMARY KEY", "NOT NULL"


def spelled(steps, table):
    return re.sub(r"\bT(?=\b|_pkey)", table, "; ".join(steps))


def migrate(db, *migrations, skips="^$"):
    """Each migration is a kind of key and some steps, and has a table of its own. The copy runs all steps that it does not skip."""
    tables = {f"t{n}": it for n, it in enumerate(migrations)}
    schema = "; ".join(
        f"CREATE TABLE {name} (id int {key}, code int NOT NULL, amount int, note text)"
        + f"; ALTER TABLE {name} REPLICA IDENTITY FULL" * key.startswith(LOOSE)
        for name, (key, *_) in tables.items()
    )
    with subscribed(db, schema, "SELECT", copies=False) as (source, copy):
        source(*(f"INSERT INTO {name} SELECT n, n, n FROM generate_series(1, 6) n" for name in tables))
        expect_alike(source, copy, "SELECT")
        for name, (_, *steps) in tables.items():
            copy(spelled([it for it in steps if not re.search(skips, it)], name))
            source(spelled(steps, name))
        expect_alike(source, copy, "SELECT")
        wrong = [name for name in tables if source(f"TABLE {name} ORDER BY 1") != copy(f"TABLE {name} ORDER BY 1")]
        expect(not wrong, f"the copies of {wrong} are wrong")


RETYPED = [[key, first, DATES] for key in [KEYED, LOOSE] for first in [CENTS, NEXT_ID]]
REKEYED = [
    [KEYED, NEXT_CODE, f"{DROP_KEY}, ADD PRIMARY KEY (code)"],
    [KEYED, NEXT_CODE, DROP_KEY, NEW_KEY],
    [KEYED, DROP_KEY, NEXT_CODE, NEW_KEY],
    [KEYED, f"{NEXT_CODE}, DROP CONSTRAINT T_pkey, ADD PRIMARY KEY (code)"],
    [KEYED, NEXT_ID, DROP_KEY, NEW_KEY],
    [KEYED, NEXT_ID, DROP_KEY],
    [KEYED, CENTS, DROP_KEY, NEW_KEY],
    [LOOSE, NEXT_CODE, NEW_KEY],
    [KEYED, NEXT_CODE, "ALTER TABLE T ADD UNIQUE (code)"],
]
BESIDE_A_DELETE = [[KEYED, first, "DELETE FROM T WHERE code = 3", DATES] for first in [CENTS, NEXT_ID]]

CODED = "PRIMARY KEY, UNIQUE (code)"
REVERSE, SMALL = "ALTER TABLE T ALTER code TYPE bigint USING 7 - code", "ALTER TABLE T ADD CHECK (code < 100)"
FILL = ["UPDATE T SET note = ''", "ALTER TABLE T ALTER note SET NOT NULL"]

HALVES = "ALTER TABLE T ALTER amount TYPE bigint USING amount / 2"
VOID = "ALTER TABLE T ALTER code DROP NOT NULL, ALTER code TYPE bigint USING nullif(code - 1, 0)"
FIRSTS = [[CODED, it] for it in [NEXT_CODE, REVERSE, NEXT_ID]] + [[WHOLE, CENTS], [WHOLE, NEXT_ID], [f"{LOOSE} {CODED}", REVERSE]]
FILLS = [
    FILL,
    ["UPDATE T SET amount = 3 WHERE amount > 3", "ALTER TABLE T ADD CHECK (amount <= 3)"],
    ["UPDATE T SET note = ''", "ALTER TABLE T ADD CHECK (note IS NOT NULL) NOT VALID"],
    ["ALTER TABLE T ADD unit text", "UPDATE T SET note = '', unit = 'EUR'", "ALTER TABLE T ALTER note SET NOT NULL"],
]
BACKFILLS = [[*first, *fill] for first in FIRSTS for fill in FILLS] + [
    [CODED, VOID, "UPDATE T SET code = 50 WHERE code IS NULL", "ALTER TABLE T ALTER code SET NOT NULL"],
    [WHOLE, HALVES, "UPDATE T SET amount = -id", "ALTER TABLE T ADD UNIQUE (amount)"],
]
PURGES = [[WHOLE, CENTS, "DELETE FROM T WHERE amount > 400", "ALTER TABLE T ADD CHECK (amount <= 400)"]]

PASSES = [
    ["UPDATE T SET code = 90 WHERE code = 3", "UPDATE T SET code = 3 WHERE code = 5"],
    ["UPDATE T SET code = 90 WHERE code = 3", "UPDATE T SET code = 91 WHERE code = 90", "UPDATE T SET code = 90 WHERE code = 5"],
    ["DELETE FROM T WHERE code = 2", "UPDATE T SET code = 2 WHERE code = 7"],
    ["UPDATE T SET code = 1 WHERE code = 7"],
]
DOUBTS = ["ALTER TABLE T ADD CHECK (code > 0) NOT VALID", "ALTER TABLE T ADD UNIQUE (id, code)"]
PASSED_ON = [[CODED, NEXT_CODE, *writes, rule] for writes in PASSES for rule in DOUBTS]
# The copy adds this rule afterwards.
PASSED_ON += [[CODED, NEXT_CODE, *writes, "ALTER TABLE T ADD CHECK (code <> 7)"] for writes in PASSES[2:]]

NOTE, UNIQUE, PURGE = "UPDATE T SET note = '' WHERE amount % 2 = 1", "ALTER TABLE T ADD UNIQUE (code)", "DELETE FROM T WHERE amount = 4"
SLUG = ["ALTER TABLE T ADD slug text", "UPDATE T SET slug = id", "ALTER TABLE T ADD UNIQUE (slug)"]
SECOND = "ALTER TABLE T ADD UNIQUE (amount)"
AROUND_AN_INDEX = [
    [NOTE, UNIQUE],
    [NOTE, SMALL, UNIQUE, SECOND],
    [*SLUG, UNIQUE],
    [NOTE, UNIQUE, PURGE, "ALTER TABLE T ALTER amount TYPE numeric"],
]
INDEXED = [
    [*first, *rest] for first in [[KEYED, NEXT_CODE], [KEYED, REVERSE], [KEYED, NEXT_ID], [WHOLE, REVERSE]] for rest in AROUND_AN_INDEX
] + [[KEYED, NEXT_CODE, PURGE, NOTE, UNIQUE]]


@case("wrong")
def a_subscriber_follows_several_rewrites_in_one_transaction(db):
    """They change types and keys, and some rows become what others were."""
    merged = ["ALTER TABLE T ALTER amount TYPE bigint USING amount * 2", "ALTER TABLE T DROP id", "ALTER TABLE T DROP code"]
    twice = [KEYED, NEXT_ID, "ALTER TABLE T ALTER id TYPE int USING id - 3"], [LOOSE, NEXT_ID, NEXT_CODE]
    flags = [KEYED, CENTS, "ALTER TABLE T ALTER code TYPE boolean USING code > 2"]
    migrate(db, flags, *RETYPED, *REKEYED, *twice, [KEYED, *merged], [LOOSE, *merged])


@case("hang")
def a_subscriber_may_change_its_key_after_a_rewrite(db):
    """It still finds its rows by the old one."""
    migrate(db, *REKEYED[:3], *REKEYED[4:], skips="KEY|pkey")


@case("hang", seconds=90)
def a_subscriber_may_run_a_migrations_writes_and_add_its_constraints_first(db):
    """The writes come between a rewrite and a constraint that only they make true, or a type that can read only their values."""
    added = [KEYED, CENTS, "ALTER TABLE T ADD currency text", "UPDATE T SET currency = 'EUR'", "ALTER TABLE T ALTER currency SET NOT NULL"]
    unknown = f"{NEXT_CODE}, ALTER note TYPE text USING 'unknown'"
    dated = [CODED, unknown, "UPDATE T SET note = '2020-01-01'", "ALTER TABLE T ALTER note TYPE date USING note::date"]
    moved = [WHOLE, CENTS, FILL[0], "UPDATE T SET id = 90 WHERE id = 2", FILL[1]]
    keyed = [[KEYED, first, *FILL] for first in [CENTS, NEXT_ID]]
    migrate(db, added, dated, moved, *keyed, *BESIDE_A_DELETE, *BACKFILLS, *PURGES, [LOOSE, CENTS, *FILL, NEW_KEY], skips="= 90")


@case("hang", seconds=90)
def a_subscriber_is_sent_the_writes_between_a_rewrite_and_a_new_constraint(db):
    """It has run only the definitions. Some writes pass a rewritten unique value from one row to another."""
    migrate(db, *PASSED_ON, *INDEXED, skips="^UPDATE|^DELETE|<> 7")
