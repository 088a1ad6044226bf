"""A copy that has numbered its own rows for a new key never has one twice."""

from feed_migrations import NEXT_ID, spelled
from feeds import expect_alike, soon, subscribed
from rig import case, expect

PAYMENTS = "CREATE TABLE payments (ref int, tenant int NOT NULL, amount int, PRIMARY KEY (ref))"
PARTED = (
    "CREATE TABLE payments (ref int, tenant int, amount int, PRIMARY KEY (ref, tenant)) PARTITION BY LIST (tenant);"
    "CREATE TABLE first PARTITION OF payments FOR VALUES IN (1); CREATE TABLE rest PARTITION OF payments DEFAULT"
)
ROWS = "INSERT INTO payments SELECT n, n % 4, 100 FROM generate_series(1, 40) n"
REKEY = "ALTER TABLE payments DROP CONSTRAINT payments_pkey, ADD id bigserial, ADD PRIMARY KEY ({})"
# Each of these numbers its rows in an order of its own.
SHUFFLE = "UPDATE payments SET amount = amount WHERE ref % 3 = 0"
TAKE_BACK = "ALTER TABLE payments DROP CONSTRAINT payments_pkey, ALTER id DROP NOT NULL; UPDATE payments SET id = NULL"


def rekey(db, schema, published, key, condition="true"):
    """The copy has each payment once, whether or not it has stopped. If it has, the manual's step lets it go on."""
    with subscribed(db, schema, ROWS, f"FOR TABLE marks, {published}") as (source, copy):
        copy(SHUFFLE, REKEY.format(key))
        source(REKEY.format(key), "INSERT INTO marks VALUES (0)")
        has_stopped = "SELECT 1 WHERE pg_read_file('log') LIKE '%replica identity column%'"
        expect(soon(lambda: copy("TABLE marks") or copy(has_stopped), 20), "the subscriber has neither gone on nor stopped")
        total = f"SELECT count(*), count(DISTINCT ref) FROM payments WHERE {condition}"
        expect(source(total) == copy(total), f"the source has {source(total)}, and its copy {copy(total)}")
        if not copy("TABLE marks"):
            copy(TAKE_BACK)
            expect_alike(source, copy, f"SELECT * FROM payments WHERE {condition} ORDER BY ref")


@case("wrong")
def a_serial_in_a_composite_key_doubles_no_row(db):
    rekey(db, PAYMENTS, "payments", "tenant, id")


@case("wrong")
def a_serial_key_of_a_partitioned_table_doubles_no_row(db):
    rekey(db, PARTED, "payments WITH (publish_via_partition_root)", "id, tenant")


@case("wrong")
def a_serial_key_under_a_row_filter_doubles_no_row(db):
    rekey(db, PAYMENTS, "payments WHERE (tenant = 1)", "id", "tenant = 1")


@case("wrong")
def a_serial_in_a_composite_key_overwrites_no_row_of_an_archive(db):
    rekey(db, PAYMENTS, "payments WITH (publish = 'insert, update')", "tenant, id")


@case("hang")
def a_copy_may_number_its_rows_for_a_composite_key(db):
    """Open: no change can name its rows, so it is made to stop."""
    with subscribed(db, PAYMENTS, ROWS) as (source, copy):
        for side in copy, source:
            side(REKEY.format("tenant, id"))
        expect_alike(source, copy, "SELECT count(*) FROM payments", seconds=4)


@case("hang", control=False)
def a_copy_with_a_unique_index_of_its_own_follows_a_shift_of_keys(db):
    """Open: a key that passes to another row is updated in place, in an order that suits only the source's indexes."""
    with subscribed(db, "CREATE TABLE t (id int PRIMARY KEY, code int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 6) n") as (source, copy):
        copy("ALTER TABLE t ADD UNIQUE (code)", spelled([NEXT_ID], "t", has_using=False))
        source(spelled([NEXT_ID], "t"))
        expect_alike(source, copy, "TABLE t ORDER BY 1", seconds=4)


@case("wrong")
def a_lone_serial_key_spares_the_rows_that_a_copy_has_from_elsewhere(db):
    """Open: the copy has numbered those too, and the source's numbers are taken to name the source's rows."""
    with subscribed(db, PAYMENTS, "SELECT") as (source, copy):
        copy("INSERT INTO payments SELECT -n, 9, 100 FROM generate_series(1, 5) n")
        source(ROWS)
        expect_alike(source, copy, "SELECT")
        for side in copy, source:
            side(REKEY.format("id"))
        expect_alike(source, copy, "SELECT")
        [(own, others)] = copy("SELECT count(*) FILTER (WHERE ref < 0), count(*) FILTER (WHERE ref > 0) FROM payments")
        expect((own, others) == (5, 40), f"the copy has {own} of its own 5 rows, and {others} for its source's 40")
