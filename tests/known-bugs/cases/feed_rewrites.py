"""A rewrite changes nothing in a copy that ran the same statement, and converts one that left out its USING."""

import contextlib
import itertools

from feeds import expect_alike, feed, open_feed, subscribed
from rig import case, expect

COLUMNS = "id int NOT NULL, code int NOT NULL, amount int"
SHAPES = {
    "keyed": f"CREATE TABLE T ({COLUMNS}, PRIMARY KEY (id))",
    "whole": f"CREATE TABLE T ({COLUMNS}, body json DEFAULT '[]', PRIMARY KEY (id)); ALTER TABLE T REPLICA IDENTITY FULL",
    "coded": f"CREATE TABLE T ({COLUMNS}, PRIMARY KEY (id), UNIQUE (code))",
    "named": f"CREATE TABLE T ({COLUMNS}, PRIMARY KEY (id), UNIQUE (code)); ALTER TABLE T REPLICA IDENTITY USING INDEX T_code_key",
    "loose": f"CREATE TABLE T ({COLUMNS})",
}
USINGS = {"far": "X + 1000", "next": "X + 1", "twice": "X * 2", "some": "X + X % 2 * 1000", "swap": "31 - X"}
ARCHIVE = "FOR ALL TABLES WITH (publish = 'insert, update')"


class Table:
    def __init__(self, shape, columns, using):
        self.name = "_".join([shape, *columns, using])
        self.schema = SHAPES[shape].replace(" T ", f" {self.name} ").replace(" T_", f" {self.name}_")
        # Without a key, one row becomes what another was only if they are alike in all else.
        values = "n, 1, 1" if shape == "loose" else "n, n, n"
        self.rows = f"INSERT INTO {self.name} SELECT {values} FROM generate_series(1, 30) n WHERE n NOT IN (9, 22)"
        self.plain = f"ALTER TABLE {self.name} " + ", ".join(f"ALTER {it} TYPE bigint" for it in columns)
        parts = (f"ALTER {it} TYPE bigint USING {USINGS[using].replace('X', it)}" for it in columns)
        self.same = f"ALTER TABLE {self.name} " + ", ".join(parts)
        # Its unique values go round among the rows that a copy finds, so no order of updates frees each in time.
        identity, other = {"coded": ("id", "code"), "named": ("code", "id")}.get(shape, (None, None))
        self.has_cycle = (columns == [identity] and using in ("next", "twice", "swap")) or (columns == [other] and using == "swap")


TABLES = [Table(*it) for it in itertools.product(SHAPES, [["id"], ["code"], ["amount"], ["id", "code"]], USINGS)]


def catch_up(source, copy):
    expect_alike(source, copy, "SELECT count(*) FROM marks", seconds=90)


@contextlib.contextmanager
def subscribed_to(db, tables, publication="FOR ALL TABLES"):
    """The rows come by the feed, which is quicker than a first copy of each table."""
    with subscribed(db, "; ".join(it.schema for it in tables), "SELECT", publication, copies=False) as (source, copy):
        source(*(it.rows for it in tables))
        catch_up(source, copy)
        yield source, copy


def contents(session, table):
    return sorted(session(f"SELECT it::text FROM {table.name} AS it"))


def expect_untouched(source, copy, tables):
    for table in tables:
        # With no key, PostgreSQL finds only rows whose own columns are null.
        own = "NULL" if table.name.startswith("loose") else "ctid"
        copy(f"ALTER TABLE {table.name} ADD own text DEFAULT 'lost'", f"UPDATE {table.name} SET own = {own}", table.same)
    before = [contents(copy, it) for it in tables]
    source(*(it.same for it in tables))
    catch_up(source, copy)
    changed = [table.name for table, rows in zip(tables, before, strict=True) if contents(copy, table) != rows]
    expect(not changed, f"the feed has changed {changed}")


def expect_converted(source, copy, tables, query="SELECT id, code, amount FROM {} ORDER BY 1, 2, 3"):
    source(*(it.same for it in tables))
    catch_up(source, copy)
    wrong = [it.name for it in tables if source(query.format(it.name)) != copy(query.format(it.name))]
    expect(not wrong, f"the copies of {wrong} are wrong")


@case("lost", seconds=240)
def a_copy_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """That goes for the columns that only it has, too."""
    tables = [it for it in TABLES if not it.has_cycle]
    with subscribed_to(db, tables) as (source, copy):
        expect_untouched(source, copy, tables)


def leave_an_archive_alone(db, tables):
    with subscribed_to(db, tables, ARCHIVE) as (source, copy):
        copy(*(it.rows.replace("NOT IN", "IN") for it in tables))
        expect_untouched(source, copy, tables)


@case("lost", seconds=240)
def an_archive_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """It has rows that the source has deleted, whose new keys are the old ones of others."""
    leave_an_archive_alone(db, [it for it in TABLES if not it.name.startswith("loose_id")])


@case("lost", control=False, seconds=240)
def a_copy_that_left_out_the_using_is_converted(db):
    """So is one whose unique values go round."""
    with subscribed_to(db, TABLES) as (source, copy):
        copy(*(it.plain for it in TABLES))
        expect_converted(source, copy, TABLES)


def follow_some_rows(db, first):
    same, plain = ([Table(shape, ["id"], using) for using in USINGS] for shape in ["keyed", "whole"])
    publication = "FOR TABLE marks, " + ", ".join(f"{it.name} WHERE (code % 3 = 1)" for it in same + plain)
    with subscribed_to(db, same + plain, publication) as (source, copy):
        source(first)
        copy(*(it.same for it in same), *(it.plain for it in plain))
        expect_converted(source, copy, same + plain, "SELECT id, code, amount FROM {} WHERE code % 3 = 1 ORDER BY 1")


@case("wrong", control=False, seconds=240)
def a_copy_of_some_rows_follows_a_rewrite(db):
    """A row that is published takes the key of one that is not."""
    follow_some_rows(db, "SELECT")


@case("wrong", control=False, seconds=240)
def a_copy_of_some_rows_follows_a_rewrite_beside_a_publication_of_all(db):
    """For that one, each key must be updated in place."""
    follow_some_rows(db, "CREATE PUBLICATION everything FOR ALL TABLES")


@case("lost")
def a_copy_is_told_nothing_of_columns_that_are_not_published(db):
    """Their unique values go round."""
    table = Table("coded", ["code"], "swap")
    table.schema = table.schema.replace("code int NOT NULL", "code int")
    with subscribed_to(db, [table], f"FOR TABLE marks, {table.name} (id, amount)") as (source, copy):
        expect_untouched(source, copy, [table])


def keep_the_count(db, publication):
    schema = "CREATE TABLE same (n int); CREATE TABLE plain (n int)"
    rows = "INSERT INTO same VALUES (0), (1), (1), (10), (10), (10); INSERT INTO plain TABLE same"
    with subscribed(db, schema, rows, publication) as (source, copy):
        copy("ALTER TABLE same ALTER n TYPE bigint USING n * 10", "ALTER TABLE plain ALTER n TYPE bigint")
        source(*(f"ALTER TABLE {it} ALTER n TYPE bigint USING n * 10" for it in ["same", "plain"]))
        expect_alike(source, copy, "SELECT array(TABLE same ORDER BY 1), array(TABLE plain ORDER BY 1)")


@case("wrong", control=False)
def equal_rows_keep_their_count_through_a_rewrite(db):
    """Three rows were 10, and two others become 10."""
    keep_the_count(db, "FOR ALL TABLES")


@case("wrong", control=False)
def equal_rows_are_converted_in_an_archive(db):
    """That takes nothing but updates."""
    keep_the_count(db, ARCHIVE)


@case("hang")
def a_copy_that_numbered_its_rows_itself_takes_the_sources_unique_numbers(db):
    """Each server numbers the rows in the order in which it stores them."""
    with subscribed(db, "CREATE TABLE users (id int PRIMARY KEY)", "INSERT INTO users SELECT generate_series(30, 1, -1)") as (source, copy):
        copy("ALTER TABLE users ADD own int", "UPDATE users SET own = id", "UPDATE users SET id = id WHERE id % 2 = 0")
        for side in copy, source:
            side("ALTER TABLE users ADD number bigserial UNIQUE")
        expect_alike(source, copy, "SELECT count(DISTINCT number) FROM users")
        kept = copy("SELECT count(*) FROM users WHERE own = id")
        expect(kept == [(30,)], f"{kept} rows have kept their own values")


@case("wrong", control=False)
def an_archive_gets_the_sources_new_keys(db):
    """One copy has numbered its rows in another order, and the other not at all."""
    schema = "CREATE TABLE same (n int); CREATE TABLE plain (n int)"
    with subscribed(db, schema, "INSERT INTO same SELECT generate_series(1, 30); INSERT INTO plain TABLE same", ARCHIVE) as (source, copy):
        copy("UPDATE same SET n = 31 - n", "ALTER TABLE same ADD id bigserial PRIMARY KEY", "ALTER TABLE plain ADD id bigint")
        source(*(f"ALTER TABLE {it} ADD id bigserial PRIMARY KEY" for it in ["same", "plain"]))
        expect_alike(source, copy, "(TABLE same ORDER BY n) UNION ALL (TABLE plain ORDER BY n)")


SEQUELS = [
    "ALTER TABLE {0} RENAME amount TO cents",
    "ALTER TABLE {0} DROP note",
    "ALTER TABLE {0} ADD currency text DEFAULT 'EUR'",
    "ALTER TABLE {0} DROP id, ADD PRIMARY KEY (note)",
    "ALTER TABLE {0} RENAME TO {0}_old; CREATE TABLE {0} (id int PRIMARY KEY)",
    "DROP TABLE {0}; CREATE TABLE {0} (id int PRIMARY KEY)",
]


def migrate_further(db, using_on_copy):
    tables = {f"t{n}": it for n, it in enumerate(itertools.product(["PRIMARY KEY", ""], SEQUELS))}
    schema = "; ".join(f"CREATE TABLE {name} (id int {key}, note text, amount int)" for name, (key, _) in tables.items())
    with subscribed(db, schema, "SELECT", copies=False) as (source, copy):
        source(*(f"INSERT INTO {name} VALUES (1, 'a', 5), (2, 'b', 7)" for name in tables))
        catch_up(source, copy)
        for side, using in (copy, using_on_copy), (source, "USING amount * 100"):
            side(*(f"ALTER TABLE {name} ALTER amount TYPE bigint {using}; {sequel.format(name)}" for name, (_, sequel) in tables.items()))
        expect_alike(source, copy, "SELECT " + ", ".join(f"array(SELECT it::text FROM {name} AS it ORDER BY 1)" for name in tables))


@case("hang")
def a_copy_may_have_run_all_of_a_rewrites_transaction(db):
    """That goes on to rename, drop or add something."""
    migrate_further(db, "USING amount * 100")


@case("hang", control=False)
def a_copy_is_converted_though_it_has_run_the_rest_of_a_rewrites_transaction(db):
    """It has left out only the USING."""
    migrate_further(db, "")


@case("wrong", control=False)
def a_rewrite_warns_of_a_publication_that_cannot_carry_it(db):
    """An archive is sent new amounts, but no new keys."""
    run, warnings = db.session(), []
    run.connection.add_notice_handler(lambda it: warnings.append(it.message_primary))
    run("CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 1)")
    run(f"CREATE PUBLICATION archive {ARCHIVE}", "CREATE PUBLICATION mirror FOR ALL TABLES")
    run("ALTER TABLE fees ALTER amount TYPE bigint USING amount + 1", "ALTER TABLE fees ALTER id TYPE bigint USING id + 1")
    expect(warnings == ['publication "archive" cannot carry the new values of table "fees"'], f"the warnings are {warnings}")


@case("lost")
def a_copy_keeps_its_own_columns_though_unique_values_go_round(db):
    """One row of each cycle waits at a spare value."""
    tables = [it for it in TABLES if it.has_cycle]
    with subscribed_to(db, tables) as (source, copy):
        expect_untouched(source, copy, tables)


SPARES = {
    "nullable": ("int", "n"),
    "short": ("smallint NOT NULL CHECK (code > 0)", "n"),
    "exact": ("numeric(8, 2) NOT NULL", "n"),
    "address": ("varchar(40) NOT NULL CHECK (code LIKE '%@%')", "n || '@example.com'"),
    "token": ("uuid NOT NULL", "md5(n::text)::uuid"),
    "day": ("date NOT NULL", "date '2020-01-01' + n"),
    "full": ("int NOT NULL CHECK (code BETWEEN 1 AND 6)", "n"),
}


@case("lost", control=False)
def spare_values_fit_their_columns(db):
    """Each table's unique values are reversed. The last has no spare value, so some of its rows are deleted and inserted."""
    tables = {f"{side}_{kind}": it for side in ["same", "plain"] for kind, it in SPARES.items()}
    schema = "; ".join(f"CREATE TABLE {name} (n int PRIMARY KEY, code {column} UNIQUE)" for name, (column, _) in tables.items())
    with subscribed(db, schema, "SELECT", copies=False) as (source, copy):
        source(*(f"INSERT INTO {name} SELECT 7 - n, {value} FROM generate_series(1, 6) n" for name, (_, value) in tables.items()))
        catch_up(source, copy)
        for name, (column, value) in tables.items():
            plain = f"ALTER TABLE {name} ALTER code TYPE {column.split(' NOT')[0]}"
            copy(f"ALTER TABLE {name} ADD own int", f"UPDATE {name} SET own = n", plain + f" USING {value}" * name.startswith("same"))
            source(f"{plain} USING {value}")
        expect_alike(source, copy, "SELECT " + ", ".join(f"array(SELECT code FROM {name} ORDER BY n)" for name in tables))
        wiped = [name for name in tables if copy(f"SELECT n FROM {name} WHERE own IS DISTINCT FROM n") and "full" not in name]
        expect(not wiped, f"{wiped} have lost their own values")


@case("lost", seconds=240)
def a_copy_of_some_rows_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """A row that is published takes the key of one that is not."""
    tables = [Table(shape, ["id"], using) for shape in ["keyed", "coded"] for using in USINGS]
    publication = "FOR TABLE marks, " + ", ".join(f"{it.name} WHERE (amount % 3 > 0)" for it in tables)
    with subscribed_to(db, tables, publication) as (source, copy):
        expect_untouched(source, copy, tables)


@case("lost", control=False, seconds=300)
def rows_that_are_too_many_to_order_keep_their_own_columns(db):
    """Each takes the next one's unique value, and their updates take 140 MB."""
    with subscribed(db, "CREATE TABLE t (id int PRIMARY KEY, code int NOT NULL UNIQUE, padding text)", "SELECT") as (source, copy):
        source("INSERT INTO t SELECT n, n, repeat('x', 100000) FROM generate_series(1, 700) n")
        catch_up(source, copy)
        copy("ALTER TABLE t ALTER code TYPE bigint, ADD own int", "UPDATE t SET own = id")
        source("ALTER TABLE t ALTER code TYPE bigint USING code + 1")
        catch_up(source, copy)
        right = copy("SELECT count(*) FROM t WHERE own = id AND code = id + 1")
        expect(right == [(700,)], f"{right} rows are right")


EQUAL_ROWS = "(0), (1), (1), (10), (10), (10)"
TENFOLD = "ALTER n TYPE bigint USING n * 10"


@case("wrong")
def equal_rows_with_columns_of_their_own_are_not_doubled(db):
    """No delete could find them."""
    with subscribed(db, "CREATE TABLE t (n int)", f"INSERT INTO t VALUES {EQUAL_ROWS}") as (source, copy):
        copy(f"ALTER TABLE t {TENFOLD}, ADD own int DEFAULT 7")
        source(f"ALTER TABLE t {TENFOLD}")
        expect_alike(source, copy, "SELECT n FROM t ORDER BY n")


@case("lost", control=False)
def a_feed_without_deletes_has_the_new_values_of_a_keyless_log_with_json(db):
    """A subscriber that ran the same must pass over them. Where it would compare json, the old row has none."""
    schema = "CREATE TABLE late (n int, body json); CREATE TABLE early (body json, n int)"
    with subscribed(db, schema, "INSERT INTO late VALUES (1, '{}'); INSERT INTO early VALUES ('[]', 2)", ARCHIVE) as (source, copy):
        open_feed(source)
        for side in copy, source:
            side(f"ALTER TABLE late {TENFOLD}", f"ALTER TABLE early {TENFOLD}")
        edits = feed(source)
        expect(edits == [("U", ("1", "{}"), ("10", "{}")), ("U", (None, "2"), ("[]", "20"))], f"the feed has {edits}")
        expect_alike(source, copy, "SELECT late::text, early::text FROM late, early")


@case("lost")
def a_copy_of_a_keyless_log_with_json_keeps_the_rows_that_it_has_from_elsewhere(db):
    """Open: only a TRUNCATE can rid a copy that left out the USING of its old rows."""
    with subscribed(db, "CREATE TABLE events (amount int, body json)", "INSERT INTO events VALUES (1, '{}')") as (source, copy):
        copy("INSERT INTO events VALUES (7, '[]')")
        for side in copy, source:
            side("ALTER TABLE events ALTER amount TYPE bigint USING amount * 100")
        catch_up(source, copy)
        amounts = copy("SELECT amount FROM events ORDER BY 1")
        expect(amounts == [(100,), (700,)], f"the copy has {amounts}")


@case("wrong")
def a_copy_may_run_the_same_rewrite_after_its_source(db):
    """Open: by then it has been sent the new values, which a copy that never runs the USING needs."""
    change = "ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100"
    with subscribed(db, "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 1)") as (source, copy):
        source(change)
        catch_up(source, copy)
        amounts = copy(change, "SELECT amount FROM fees")
        expect(amounts == [(100,)], f"the copy has {amounts}")


@case("wrong")
def a_keyless_archive_keeps_a_row_that_has_become_what_another_was(db):
    """Open: the update that converts the other row in a copy that left out the USING finds this one."""
    leave_an_archive_alone(db, [Table("loose", ["id"], "next")])


@case("hang")
def a_copy_may_run_two_migrations_before_its_source_runs_the_first(db):
    """Open: the first one's updates name a column that the second renames."""
    with subscribed(db, "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 1)") as (source, copy):
        for side in copy, source:
            side("ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100", "ALTER TABLE fees RENAME amount TO cents")
        expect_alike(source, copy, "TABLE fees")
