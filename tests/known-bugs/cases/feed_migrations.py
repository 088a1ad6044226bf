"""A copy may have run all the steps of a rewrite's transaction, with or without their USINGs."""

import re

from feeds import expect_alike, subscribed
from rig import case, expect

# What is in brackets is left out by a plain copy.
CENTS = "ALTER TABLE T ALTER amount TYPE bigint [USING amount * 100]"
NEXT_ID = "ALTER TABLE T ALTER id TYPE bigint [USING id + 1]"
NEXT_CODE = "ALTER TABLE T ALTER code TYPE bigint [USING code + 1]"
DATES = "ALTER TABLE T ALTER code TYPE date USING date '2020-01-01' + code"
DROP_KEY, NEW_KEY = "ALTER TABLE T DROP CONSTRAINT T_pkey", "ALTER TABLE T ADD PRIMARY KEY (code)"
# The last two are sent as FULL.
KEYED, WHOLE, LOOSE = "PRIMARY KEY", "NOT NULL PRIMARY KEY", "NOT NULL"


def spelled(steps, table, has_using=True):
    text = re.sub(r"\bT(?=\b|_pkey)", table, "; ".join(steps))
    return re.sub(r"\[(.*?)\]", r"\1" if has_using else "", text)


def migrate(db, *migrations, has_using=True, skips="^$"):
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
            copy(spelled([it for it in steps if not re.search(skips, it)], name, has_using))
            source(spelled(steps, name))
        expect_alike(source, copy, "SELECT")
        wrong = [name for name in tables if source(f"TABLE {name} ORDER BY 1") != copy(f"TABLE {name} ORDER BY 1")]
        expect(not wrong, f"the copies of {wrong} are wrong")


@case("hang")
def a_rewrite_may_precede_a_column_that_is_added_filled_and_required(db):
    """The column is null as the rewrite leaves it."""
    fill = "UPDATE T SET currency = 'EUR'"
    migrate(db, [KEYED, CENTS, "ALTER TABLE T ADD currency text", fill, "ALTER TABLE T ALTER currency SET NOT NULL"])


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


@case("hang")
def a_rewrite_may_precede_another_columns_change_of_type(db):
    """The new type cannot read that column's old values."""
    migrate(db, [KEYED, CENTS, "ALTER TABLE T ALTER code TYPE boolean USING code > 2"], *RETYPED)


@case("hang")
def a_rewritten_column_may_go_on_to_become_the_key(db):
    """Some of its new values are other rows' old ones."""
    migrate(db, *REKEYED)


@case("hang")
def a_copy_may_change_its_key_after_a_rewrite(db):
    """It still finds its rows by the old one."""
    migrate(db, *REKEYED[:3], *REKEYED[4:], skips="KEY|pkey")


@case("hang")
def a_write_may_come_between_a_rewrite_and_a_change_of_type(db):
    """If it goes by rewritten keys, those must be sent before it."""
    migrate(db, *BESIDE_A_DELETE)


@case("hang")
def a_rewrite_may_precede_a_write_that_mends_rows_for_a_new_rule(db):
    """The copy refuses the rows as the rewrite left them."""
    mend, rules = "UPDATE T SET note = ''", ["ALTER note SET NOT NULL", "ADD CHECK (note IS NOT NULL)"]
    migrate(db, *([KEYED, first, mend, f"ALTER TABLE T {rule}"] for first in [CENTS, NEXT_ID] for rule in rules))


@case("wrong")
def two_rewrites_move_no_row_of_a_copy_that_ran_both(db):
    """A row has become what the first rewrite took away."""
    migrate(db, [KEYED, NEXT_ID, "ALTER TABLE T ALTER id TYPE int USING id - 3"], [LOOSE, NEXT_ID, NEXT_CODE])


@case("wrong")
def a_rewrite_may_precede_the_drop_of_all_that_told_its_rows_apart(db):
    """Then one row has become what another was."""
    drop = ["ALTER TABLE T ALTER amount TYPE bigint USING amount * 2", "ALTER TABLE T DROP id", "ALTER TABLE T DROP code"]
    migrate(db, [KEYED, *drop], [LOOSE, *drop])


@case("wrong", control=False)
def a_rewrite_is_sent_with_a_column_that_is_no_longer_generated(db):
    """The copy has worked that out from its old values."""
    add, drop = "ALTER TABLE T ADD g bigint GENERATED ALWAYS AS (amount * 2) STORED", "ALTER TABLE T ALTER g DROP EXPRESSION"
    steps = [add, NEXT_ID, drop], [CENTS, add, drop], [CENTS, add]
    purged = [KEYED, add, NEXT_ID, "DELETE FROM T WHERE code = 3", drop]
    migrate(db, *([KEYED, *it] for it in steps), [LOOSE, *steps[1]], purged, has_using=False, skips="^DELETE")


@case("wrong", control=False)
def a_column_may_be_generated_once_after_a_write_by_rewritten_keys(db):
    """The new keys are sent before the write, without that column."""
    add, drop = "ALTER TABLE T ADD g bigint GENERATED ALWAYS AS (amount * 2) STORED", "ALTER TABLE T ALTER g DROP EXPRESSION"
    function = "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 * 2; END $$"
    first, second = (f"DELETE FROM T WHERE code = {n}" for n in [3, 5])
    called = [KEYED, function, NEXT_ID, first, add.replace("amount * 2", "twice(amount)"), drop]
    others = [KEYED, NEXT_ID, first, add, drop], [KEYED, NEXT_ID, first, add, second, drop], [WHOLE, CENTS, first, add, second, drop]
    migrate(db, called, *others, has_using=False, skips="^DELETE")


@case("wrong", control=False)
def a_copy_that_left_out_the_using_follows_a_change_to_a_domain(db):
    """It finds its rows by that column."""
    change = "ALTER TABLE T ALTER id TYPE number [USING id + 100]"
    migrate(db, [KEYED, "CREATE DOMAIN number AS bigint CHECK (VALUE > 0)", change], [LOOSE, change], has_using=False)


@case("wrong")
def rewrites_are_sent_as_one_though_another_table_is_published_between_them(db):
    """The first alone would move a row of the copy."""
    with subscribed(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", "FOR TABLE marks, t") as (source, copy):
        first, second = "ALTER TABLE t ALTER id TYPE bigint USING id + 1", "ALTER TABLE t ALTER id TYPE int USING id * 2 - 3"
        copy(first, second)
        source(f"{first}; CREATE TABLE other (); ALTER PUBLICATION books ADD TABLE other; {second}")
        expect_alike(source, copy, "TABLE t ORDER BY 1")


CODED = "PRIMARY KEY, UNIQUE (code)"
REVERSE, SMALL = "ALTER TABLE T ALTER code TYPE bigint [USING 7 - code]", "ALTER TABLE T ADD CHECK (code < 100)"
FILL = ["UPDATE T SET note = ''", "ALTER TABLE T ALTER note SET NOT NULL"]


@case("hang", control=False, seconds=90)
def a_later_rule_keeps_no_unique_value_from_being_freed(db):
    """It refuses a spare value, or the rows as the rewrite left them."""
    insert, narrow = "INSERT INTO T VALUES (50, 50)", "ALTER TABLE T ALTER code TYPE smallint"
    steps = [REVERSE, SMALL], [REVERSE, insert, SMALL], [NEXT_ID, insert, SMALL], [REVERSE, insert, narrow], [NEXT_CODE, *FILL]
    migrate(db, *([CODED, *it] for it in steps), has_using=False, skips="^INSERT|note")


@case("hang")
def a_copy_may_require_what_a_write_filled_after_a_rewrite_of_unique_values(db):
    """A copy that left out the USING needs those rows before the write, and this one refuses them as they were then."""
    migrate(db, [CODED, NEXT_CODE, *FILL], *BACKFILLS, *PURGES, [LOOSE, CENTS, *FILL, NEW_KEY])


HALVES = "ALTER TABLE T ALTER amount TYPE bigint [USING amount / 2]"
VOID = "ALTER TABLE T ALTER code DROP NOT NULL, ALTER code TYPE bigint [USING nullif(code - 1, 0)]"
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


@case("hang")
def a_write_may_pass_on_a_rewritten_unique_value_before_a_new_rule(db):
    """A row's last value is still another's when the rewrite is sent."""
    migrate(db, *PASSED_ON, skips="^UPDATE|^DELETE|<> 7")


@case("hang", control=False)
def a_copy_that_left_out_the_using_follows_a_unique_value_that_is_passed_on(db):
    """There a row's last value may also be another's first."""
    migrate(db, *PASSED_ON, has_using=False, skips="^UPDATE|^DELETE|<> 7")


@case("hang", control=False, seconds=90)
def a_copy_that_left_out_the_using_may_require_what_a_write_filled(db):
    """It has filled its own rows, so as to add the rule."""
    migrate(db, *BACKFILLS, *PURGES, has_using=False)


@case("wrong", control=False, seconds=90)
def a_copy_that_left_out_the_using_may_add_its_rules_afterwards(db):
    """The last has no key, so it finds a row only by the values that it was sent."""
    keyless = ([LOOSE, CENTS, *it, NEW_KEY] for it in FILLS)
    migrate(db, *BACKFILLS, *PURGES, *keyless, has_using=False, skips="^UPDATE|^DELETE|SET NOT|CHECK|UNIQUE|KEY")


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


@case("hang", control=False)
def a_copy_that_left_out_the_using_follows_a_write_before_a_new_unique_index(db):
    """The write has a new value, which another row of the copy still has as its old one."""
    migrate(db, *INDEXED, has_using=False, skips="^UPDATE|^DELETE")


@case("hang", control=False)
def a_copy_that_left_out_the_using_follows_a_purge_before_a_new_unique_index(db):
    """Open: the write has a new value, which the copy still has in a row that is yet to be deleted."""
    migrate(db, [KEYED, NEXT_CODE, NOTE, PURGE, UNIQUE], has_using=False, skips="^UPDATE|^DELETE")


@case("hang")
def a_copy_of_whole_rows_may_require_what_a_write_filled_beside_a_new_key(db):
    """Open: nothing says which of the commit's rows a rewritten one has become."""
    migrate(db, [WHOLE, CENTS, FILL[0], "UPDATE T SET id = 90 WHERE id = 2", FILL[1]], skips="= 90")


@case("hang")
def a_copy_that_ran_the_using_follows_a_write_before_a_new_unique_index(db):
    """What the other kind of copy needs must do this one no harm."""
    migrate(db, *INDEXED, skips="^UPDATE|^DELETE")


@case("hang")
def a_write_by_rewritten_keys_may_precede_a_change_of_type_by_a_function(db):
    """The new keys must come before the write, and a feed cannot call the function on those rows."""
    function = "CREATE FUNCTION day(int) RETURNS date LANGUAGE plpgsql AS $$ BEGIN RETURN date '2020-01-01' + $1; END $$"
    steps = "DELETE FROM T WHERE code = 3", "ALTER TABLE T ALTER code TYPE date USING day(code::int)"
    migrate(db, [KEYED, function, NEXT_ID, *steps], [CODED, NEXT_CODE, *steps], [CODED, REVERSE, *steps])


@case("hang")
def a_write_may_mend_the_text_that_a_later_type_cannot_read(db):
    """The cast of a text to a date needs a session."""
    first = f"{NEXT_CODE}, ALTER note TYPE text USING 'unknown'"
    migrate(db, [CODED, first, "UPDATE T SET note = '2020-01-01'", "ALTER TABLE T ALTER note TYPE date USING note::date"])


@case("wrong", control=False, seconds=90)
def a_copy_that_left_out_each_using_follows_a_migration(db):
    """The last has a rewrite that is rolled back."""
    undone = [KEYED, "BEGIN", CENTS, "SAVEPOINT s", NEXT_ID, "ROLLBACK TO s", DATES, "COMMIT"]
    migrate(db, *RETYPED, *REKEYED, *BESIDE_A_DELETE, undone, has_using=False, skips="^DELETE")


@case("wrong", control=False, seconds=90)
def a_copy_that_left_out_each_using_may_change_its_key_afterwards(db):
    """That is what the manual of 0.4.0 said to do."""
    migrate(db, *REKEYED, has_using=False, skips="KEY|pkey")


@case("wrong", control=False)
def a_keyless_copy_that_ran_the_using_is_given_drawn_values(db):
    """It has run one step as the source did, and the other plainly."""
    with subscribed(db, "CREATE TABLE t (amount int)", "INSERT INTO t VALUES (1), (1), (2)") as (source, copy):
        copy(spelled([CENTS, "ALTER TABLE T ADD token uuid"], "t"))
        source(spelled([f"{CENTS}, ADD token uuid DEFAULT gen_random_uuid()"], "t"))
        expect_alike(source, copy, "TABLE t ORDER BY token")
