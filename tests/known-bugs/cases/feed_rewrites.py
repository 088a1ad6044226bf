"""A feed sends nothing for a table rewrite, as in PostgreSQL. A subscriber runs the same statement."""

import contextlib
import itertools

from feeds import expect_alike, subscribed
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
        parts = (f"ALTER {it} TYPE bigint USING {USINGS[using].replace('X', it)}" for it in columns)
        self.same = f"ALTER TABLE {self.name} " + ", ".join(parts)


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


@case("lost", seconds=240)
def a_copy_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """That goes for the columns that only it has, too."""
    with subscribed_to(db, TABLES) as (source, copy):
        expect_untouched(source, copy, TABLES)


@case("lost", seconds=240)
def an_archive_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """It has rows that the source has deleted, whose new keys are the old ones of others."""
    with subscribed_to(db, TABLES, ARCHIVE) as (source, copy):
        copy(*(it.rows.replace("NOT IN", "IN") for it in TABLES))
        expect_untouched(source, copy, TABLES)


SEQUELS = [
    "ALTER TABLE {0} RENAME amount TO cents",
    "ALTER TABLE {0} DROP note",
    "ALTER TABLE {0} ADD currency text DEFAULT 'EUR'",
    "ALTER TABLE {0} DROP id, ADD PRIMARY KEY (note)",
    "ALTER TABLE {0} RENAME TO {0}_old; CREATE TABLE {0} (id int PRIMARY KEY)",
    "DROP TABLE {0}; CREATE TABLE {0} (id int PRIMARY KEY)",
]


@case("hang")
def a_copy_may_have_run_all_of_a_rewrites_transaction(db):
    """That goes on to rename, drop or add something."""
    tables = {f"t{n}": it for n, it in enumerate(itertools.product(["PRIMARY KEY", ""], SEQUELS))}
    schema = "; ".join(f"CREATE TABLE {name} (id int {key}, note text, amount int)" for name, (key, _) in tables.items())
    with subscribed(db, schema, "SELECT", copies=False) as (source, copy):
        source(*(f"INSERT INTO {name} VALUES (1, 'a', 5), (2, 'b', 7)" for name in tables))
        catch_up(source, copy)
        for side in copy, source:
            for name, (_, sequel) in tables.items():
                side(f"ALTER TABLE {name} ALTER amount TYPE bigint USING amount * 100; {sequel.format(name)}")
        expect_alike(source, copy, "SELECT " + ", ".join(f"array(SELECT it::text FROM {name} AS it ORDER BY 1)" for name in tables))


@case("lost", seconds=240)
def a_copy_of_some_rows_that_ran_the_same_rewrite_is_left_as_it_is(db):
    """A row that is published takes the key of one that is not."""
    tables = [Table(shape, ["id"], using) for shape in ["keyed", "coded"] for using in USINGS]
    publication = "FOR TABLE marks, " + ", ".join(f"{it.name} WHERE (amount % 3 > 0)" for it in tables)
    with subscribed_to(db, tables, publication) as (source, copy):
        expect_untouched(source, copy, tables)


@case("lost")
def a_copy_of_a_keyless_log_with_json_keeps_the_rows_that_it_has_from_elsewhere(db):
    """PostgreSQL could neither update nor delete such a row."""
    with subscribed(db, "CREATE TABLE events (amount int, body json)", "INSERT INTO events VALUES (1, '{}')") as (source, copy):
        copy("INSERT INTO events VALUES (7, '[]')")
        for side in copy, source:
            side("ALTER TABLE events ALTER amount TYPE bigint USING amount * 100")
        catch_up(source, copy)
        amounts = copy("SELECT amount FROM events ORDER BY 1")
        expect(amounts == [(100,), (700,)], f"the copy has {amounts}")


@case("wrong")
def a_copy_may_run_the_same_rewrite_after_its_source(db):
    """It converts each value once."""
    change = "ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100"
    with subscribed(db, "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 1)") as (source, copy):
        source(change)
        catch_up(source, copy)
        amounts = copy(change, "SELECT amount FROM fees")
        expect(amounts == [(100,)], f"the copy has {amounts}")


@case("hang")
def a_copy_may_run_two_migrations_before_its_source_runs_the_first(db):
    """The second renames the column that the first rewrites."""
    with subscribed(db, "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 1)") as (source, copy):
        for side in copy, source:
            side("ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100", "ALTER TABLE fees RENAME amount TO cents")
        expect_alike(source, copy, "TABLE fees")


@case("wrong")
def an_update_after_a_rewrite_sends_the_new_values(db):
    """That is the manual's step for a subscriber that cannot run the USING."""
    with subscribed(db, "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "INSERT INTO fees VALUES (1, 5)") as (source, copy):
        copy("ALTER TABLE fees ALTER amount TYPE bigint")
        source("ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100; UPDATE fees SET amount = amount")
        expect_alike(source, copy, "TABLE fees")


@case("wrong")
def a_subscriber_never_numbers_its_rows_otherwise_than_its_source(db):
    """Two PostgreSQLs number them alike. Ledgerline cannot, so it refuses, and the manual's steps give the same key."""
    schema = "CREATE TABLE t (n int); ALTER TABLE t REPLICA IDENTITY FULL"
    with subscribed(db, schema, "INSERT INTO t SELECT generate_series(1, 40)") as (source, copy):
        add = "ALTER TABLE t ADD id bigserial PRIMARY KEY"
        if state := source.error(add):
            expect(state == "0A000", f"the source got {state}")
            for side in copy, source:
                side("ALTER TABLE t ADD id bigint")
            source("CREATE SEQUENCE t_id_seq OWNED BY t.id", "ALTER TABLE t ALTER id SET DEFAULT nextval('t_id_seq')")
            source("UPDATE t SET id = DEFAULT WHERE id IS NULL")
            catch_up(source, copy)
            for side in source, copy:
                side("ALTER TABLE t ADD PRIMARY KEY (id)")
        else:
            copy(add)
        source("ALTER TABLE t REPLICA IDENTITY DEFAULT", "UPDATE t SET n = -n WHERE n % 2 = 0")
        expect_alike(source, copy, "TABLE t ORDER BY n")


@case("wrong", control=False)
def a_rewrite_warns_only_if_it_changes_published_values(db):
    run, warnings = db.session(), []
    run.connection.add_notice_handler(lambda it: warnings.append(it.message_primary))
    run("CREATE TABLE fees (id int, amount int)", "INSERT INTO fees VALUES (1, 1)", "CREATE TABLE private AS TABLE fees")
    run("CREATE TABLE empty (LIKE fees)", "CREATE PUBLICATION books FOR TABLE fees, empty", "ALTER TABLE fees ADD PRIMARY KEY (id)")
    run(*(f"ALTER TABLE {name} ALTER amount TYPE bigint USING amount + 1" for name in ["private", "empty", "fees"]))
    expect(warnings == ['the rewritten rows of published table "fees" are not sent to its subscribers'], f"the warnings are {warnings}")


@case("wrong", control=False)
def rows_are_not_numbered_under_a_publication_that_was_made_meanwhile(db):
    admin, migrator = db.session(), db.session()
    admin("CREATE TABLE t AS SELECT generate_series(1, 5) AS n")
    migrator("BEGIN", "ALTER TABLE t ADD id bigserial PRIMARY KEY")
    admin("CREATE PUBLICATION books FOR ALL TABLES")
    state = migrator.error("COMMIT")
    expect(state == "40001", f"the commit got {state}")
