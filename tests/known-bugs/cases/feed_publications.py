"""A change of publications makes no feed skip a commit, or give one that it should not."""

from feeds import feed, open_feed
from rig import case, expect, waiting

ORDERS = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE TABLE other (id int PRIMARY KEY)"
PUBLISH, DROP, INSERT = "CREATE PUBLICATION books FOR TABLE orders", "DROP PUBLICATION books", "INSERT INTO orders VALUES (2)"


def take(names="books", end="NULL"):
    return f"SELECT count(*) FROM pg_logical_slot_get_binary_changes('reader', {end}, NULL, 'proto_version', '1', 'publication_names', '{names}')"


def followed(db, publish=PUBLISH):
    run = db.session()
    run(ORDERS, publish)
    open_feed(run)
    run(take())
    return run


def expect_to_end(run, names="books"):
    states = [run.error(take(names)) for _ in range(2)]
    expect(states == ["42704"] * 2, f"the feed got {states}")


@case("lost")
def a_feed_ends_at_a_commit_between_a_publication_and_its_namesake(db):
    """Its slot has already passed the drop."""
    run = followed(db)
    [(dropped,)] = run(DROP, "SELECT pg_current_wal_lsn()")
    run(INSERT, PUBLISH, take(end=f"'{dropped}'"))
    expect_to_end(run)


@case("lost")
def a_feed_ends_at_a_truncation_between_a_publication_and_its_namesake(db):
    """That leaves no version of a row."""
    run = followed(db)
    run(DROP, "TRUNCATE orders", PUBLISH)
    expect_to_end(run)


@case("lost")
def a_feed_ends_at_a_write_around_which_its_transaction_made_the_publication_anew(db):
    """The write is in no change log."""
    run = followed(db)
    run(f"{DROP}; {INSERT}; {PUBLISH}")
    expect_to_end(run)


@case("lost")
def a_feed_ends_at_a_commit_from_before_the_publication_that_it_has_changed_to(db):
    """The one that it gave up would have given that."""
    run = followed(db)
    run(INSERT, "CREATE PUBLICATION second FOR ALL TABLES")
    expect_to_end(run, "second")


@case("lost")
def a_feed_ends_at_an_outbox_row_between_a_publication_and_its_namesake(db):
    """It leaves no version of a row."""
    run = followed(db)
    run(DROP, f"{INSERT}; DELETE FROM orders WHERE id = 2", PUBLISH)
    expect_to_end(run)


@case("hang", control=False)
def a_feed_goes_on_if_no_absent_publication_was_relied_on(db):
    """While one is away its table is only rewritten, and a further one comes after a write to its table."""
    run = followed(db)
    run(DROP, "CREATE UNLOGGED TABLE scratch AS SELECT 1", PUBLISH, f"{DROP}; ALTER TABLE orders ALTER id TYPE bigint; {PUBLISH}")
    run(DROP, "ALTER TABLE orders ALTER id TYPE int", PUBLISH)
    messages = run("CREATE PUBLICATION more FOR ALL TABLES", INSERT, take("books, more"))
    expect(messages == [(4,)], f"the feed has {messages} messages")


@case("hang", control=False)
def a_feed_may_change_to_a_wider_publication(db):
    """The one that it gave up would not have given the write that it has yet to pass."""
    run = followed(db)
    state = run.error("INSERT INTO other VALUES (1)", "CREATE PUBLICATION second FOR ALL TABLES", take("second"))
    expect(state is None, f"the feed got {state}")


@case("lost")
def a_feed_ends_at_a_commit_before_a_namesake_that_lacks_its_table(db):
    """The table may be added later."""
    run = followed(db)
    run(DROP, INSERT, "CREATE PUBLICATION books")
    expect_to_end(run)


REWRITE, OUTBOX = "ALTER TABLE orders ALTER id TYPE bigint USING id + 0", f"{INSERT}; DELETE FROM orders WHERE id = 2"
GAPS = [
    [DROP, f"{REWRITE}; {INSERT}", PUBLISH],
    [DROP, f"{REWRITE}; DELETE FROM orders", PUBLISH],
    [DROP, f"{INSERT}; {PUBLISH}"],
    [f"{DROP}; DELETE FROM orders WHERE id IN (1, 99); {PUBLISH}"],
    [DROP, f"{INSERT}; DROP TABLE orders", "CREATE PUBLICATION books"],
    [DROP, "CREATE TABLE third AS SELECT 1; CREATE PUBLICATION books FOR ALL TABLES"],
    [DROP, "INSERT INTO other VALUES (1)", PUBLISH],
    [DROP, "BEGIN", INSERT, "SAVEPOINT s", REWRITE, "ROLLBACK TO s", "DELETE FROM orders WHERE id = 2", "COMMIT", PUBLISH],
    [DROP, f"DO $$ BEGIN {OUTBOX}; COMMIT; END $$", PUBLISH],
    ["CREATE PUBLICATION second", DROP, f"ALTER TABLE other ADD note text; {INSERT}", PUBLISH],
    ["CREATE PUBLICATION second", DROP, INSERT, "ALTER PUBLICATION second RENAME TO books"],
    ["ALTER PUBLICATION books RENAME TO second", "ALTER PUBLICATION second DROP TABLE orders", OUTBOX, PUBLISH],
]


@case("lost", seconds=90)
def a_feed_ends_at_any_write_while_its_publication_is_absent(db):
    """Whatever else its transaction does, and whichever table it writes."""
    run, skipped = db.session(), []
    for steps in GAPS:
        followed(db)(*steps)
        if run.error(take()) != "42704":
            skipped.append(steps)
        run("SELECT pg_drop_replication_slot('reader')", "DROP PUBLICATION IF EXISTS books, second")
        run("DROP TABLE IF EXISTS orders, other, third")
    expect(not skipped, f"the feed went past {len(skipped)}: {skipped}")


@case("hang")
def a_feed_goes_on_if_nothing_is_committed_while_its_publication_is_absent(db):
    """Afterwards, rows come and go in a table that it lacks."""
    run = followed(db)
    run(DROP, "BEGIN", "SAVEPOINT s", OUTBOX, "ROLLBACK TO s", REWRITE, "COMMIT", "SELECT FROM orders FOR UPDATE", PUBLISH)
    run(f"INSERT INTO other VALUES (1); DELETE FROM other; {OUTBOX}")
    kinds = [kind for kind, _, _ in feed(run)]
    expect(kinds == ["I", "D"], f"the feed has {kinds}")


NO_WRITES = [
    "DELETE FROM orders WHERE id = 99",
    "DELETE FROM other WHERE id = 99",
    "DELETE FROM other",
    "UPDATE other SET note = '' WHERE id = 99",
    "UPDATE other SET note = '' WHERE note IS NULL",
    "UPDATE other SET id = 5 WHERE id = 99",
    "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING",
    "INSERT INTO orders VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false",
    "MERGE INTO orders USING other ON true WHEN MATCHED THEN DELETE",
]


@case("hang")
def a_feed_goes_on_past_a_statement_that_changes_no_row_while_its_publication_is_absent(db):
    """Its transaction replaces the publication, or only changes some definition."""
    run = followed(db)
    run("ALTER TABLE other ADD note text")
    for statement in NO_WRITES:
        run(f"{DROP}; {statement}; {PUBLISH}", DROP, f"{statement}; CREATE VIEW v AS SELECT 1", PUBLISH)
        expect(not run.error("DROP VIEW v", take()), f"the feed ended at: {statement}")


def delete_across(db, publish, change):
    """The kinds of edit that the feed has, if the delete's transaction commits."""
    admin, writer = followed(db, f"{PUBLISH} WITH (publish = '{publish}')"), db.session()
    writer("BEGIN", "DELETE FROM orders")
    admin(f"ALTER PUBLICATION books {change}")
    state = writer.error("COMMIT")
    return state or [kind for kind, _, _ in feed(admin)]


@case("lost")
def a_delete_is_not_sent_for_deletes_being_published_before_its_commit(db):
    """It would empty an archive."""
    outcome = delete_across(db, "insert", "SET (publish = 'insert, delete')")
    expect(outcome in ("40001", []), f"the outcome is {outcome}")


@case("lost")
def a_delete_is_sent_though_its_table_leaves_the_publication_before_its_commit(db):
    """It was published when it was made."""
    outcome = delete_across(db, "insert, delete", "DROP TABLE orders")
    expect(outcome in ("40001", ["D"]), f"the outcome is {outcome}")


@case("hang")
def a_delete_commits_though_another_table_joins_its_publication(db):
    """Its own table is given as before."""
    outcome = delete_across(db, "insert, delete", "SET TABLE other, orders")
    expect(outcome == ["D"], f"the outcome is {outcome}")


@case("wrong")
def a_logged_table_is_sent_once_beside_large_net_changes(db):
    """Those take over 4 MiB, so the commit is read again."""
    admin, loader = followed(db, f"{PUBLISH}; ALTER TABLE other ADD line text"), db.session()
    loader("BEGIN", "INSERT INTO other SELECT n, repeat('x', 10000) FROM generate_series(1, 500) n", INSERT)
    added = waiting(admin, "ALTER PUBLICATION books ADD TABLE other")
    loader("COMMIT")
    added.result()
    orders = [new for _, _, new in feed(admin) if len(new) == 1]
    expect(orders == [("2",)], f"the feed has the orders {orders}")


@case("wrong")
def a_partition_with_full_identity_sends_its_old_rows_under_its_roots_name(db):
    """The root goes by its key."""
    run = db.session()
    run("CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id)")
    run("CREATE TABLE leaf PARTITION OF accounts DEFAULT", "ALTER TABLE leaf REPLICA IDENTITY FULL", "INSERT INTO accounts VALUES (1, 100)")
    run("CREATE PUBLICATION books FOR TABLE accounts WITH (publish_via_partition_root)")
    open_feed(run)
    run("UPDATE accounts SET balance = 70 WHERE id = 1", "DELETE FROM accounts")
    rows = [old for _, old, _ in feed(run)]
    expect(rows == [("1", "100"), ("1", "70")], f"the old rows were {rows}")


FULL_LEAF = (
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);"
    "CREATE TABLE leaf PARTITION OF accounts DEFAULT; ALTER TABLE leaf REPLICA IDENTITY FULL; INSERT INTO accounts VALUES (1, 100), (2, 200)"
)


@case("wrong", control=False)
def a_partition_with_full_identity_sends_its_old_rows_though_it_is_published_beside_a_writer(db):
    """The write is in no change log."""
    admin, payer = db.session(), db.session()
    admin(FULL_LEAF, "CREATE PUBLICATION books WITH (publish_via_partition_root)")
    open_feed(admin)
    payer("BEGIN", "UPDATE accounts SET balance = 70 WHERE id = 1")
    admin("ALTER PUBLICATION books ADD TABLE accounts")
    payer("COMMIT")
    edits = feed(admin)
    expect(edits == [("U", ("1", "100"), ("1", "70"))], f"the feed has {edits}")


@case("hang", control=False)
def a_partition_with_full_identity_may_swap_unique_values_in_a_feed_without_deletes(db):
    """No key changes."""
    run = db.session()
    run(FULL_LEAF, "ALTER TABLE leaf ADD UNIQUE (balance)")
    run("CREATE PUBLICATION books FOR TABLE accounts WITH (publish_via_partition_root, publish = 'insert, update')")
    open_feed(run)
    run("UPDATE accounts SET balance = 300 - balance")
    rows = sorted(new for _, _, new in feed(run))
    expect(rows == [("1", "200"), ("2", "100")], f"the new rows were {rows}")
