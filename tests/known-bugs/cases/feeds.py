"""A change feed loses nothing, and invents nothing."""

import contextlib
import os
import struct
import time

from rig import beside, case, expect, postgres
from steps import CHANGES, ENTRIES, whole


@contextlib.contextmanager
def subscribed(db, schema, rows, publication="FOR ALL TABLES", *, copies=True):
    """Sessions on the source and on a subscriber that has taken its first copy."""
    source, before = db.session(), dict(os.environ)
    host, port = db.addresses[0].rsplit(":", 1)
    address = f"host={host} port={port} sslmode=prefer dbname={source.connection.info.dbname} user={before['PGUSER']} password={before.get('PGPASSWORD', 'none')}"
    source(schema, "CREATE TABLE marks (id int PRIMARY KEY)", rows, f"CREATE PUBLICATION books {publication}")
    os.environ.pop("HOME", None)  # The subscriber runs as another user, and must use its own home.
    with postgres(5599) as subscriber:
        copy = subscriber.session()
        os.environ.update(before)
        copy(
            schema,
            "CREATE TABLE marks (id int PRIMARY KEY)",
            "ALTER SYSTEM SET wal_retrieve_retry_interval = 300",
            "SELECT pg_reload_conf()",
        )
        copy(f"CREATE SUBSCRIPTION warehouse CONNECTION '{address}' PUBLICATION books WITH (copy_data = {copies})")
        expect(
            soon(lambda: copy("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)], 30), "the first copy did not end"
        )
        yield source, copy


def expect_alike(source, copy, query, seconds=12):
    """Once a later commit has reached the copy, the query gives the same on both."""
    source("INSERT INTO marks SELECT count(*) FROM marks")
    if not soon(lambda: copy("SELECT count(*) FROM marks") == source("SELECT count(*) FROM marks"), seconds):
        errors = [line.split("ERROR:")[1] for line in copy("SELECT pg_read_file('log')")[0][0].splitlines() if "ERROR:" in line]
        expect(False, f"the subscriber is stuck, after {len(errors)} tries: {errors[-1:]}")
    expect(source(query) == copy(query), f"the source has {source(query)}, and the copy {copy(query)}")


def soon(holds, seconds):
    end = time.time() + seconds
    while not holds() and time.time() < end:
        time.sleep(0.05)
    return holds()


def open_feed(session):
    session("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")


def feed(session):
    """The edits of the publication `books`, each as (I, U or D; the old row or None; the new row or None). Values are text."""
    edits = []
    for (message,) in session(
        "SELECT data FROM pg_logical_slot_get_binary_changes('reader', NULL, NULL, 'proto_version', '1', 'publication_names', 'books')"
    ):
        if message[:1] not in (b"I", b"U", b"D"):
            continue
        at, rows = 5, {}
        while at < len(message):
            which, width = struct.unpack_from(">cH", message, at)
            at, row = at + 3, []
            for _ in range(width):
                if message[at : at + 1] == b"t":
                    (length,) = struct.unpack_from(">I", message, at + 1)
                    row.append(message[at + 5 : at + 5 + length].decode())
                    at += 5 + length
                else:
                    row.append(None)
                    at += 1
            rows[which == b"N"] = tuple(row)
        edits.append((message[:1].decode(), rows.get(False), rows.get(True)))
    return edits


def follow(rows, edits, key):
    """What a copy holds after the edits. Like a subscriber, it passes over an edit whose row it cannot find."""
    copy = {row[:key]: row for row in rows}
    for kind, old, new in edits:
        if kind != "I" and copy.pop((old or new)[:key], None) is None:
            continue
        if new:
            copy[new[:key]] = new
    return sorted(copy.values())


def as_text(rows):
    return sorted(tuple(None if value is None else str(value) for value in row) for row in rows)


@case("lost")
def a_table_that_is_read_after_the_current_lsn_has_every_commit_below_that(db):
    """These are Debezium's steps if its slot exists already. The level is left unnamed on purpose."""
    copier, payer = db.session(), db.session(1)
    payer("CREATE TABLE payments (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('books', 'test_decoding')")
    copier("BEGIN", "SELECT count(*) FROM pg_class")
    payer("INSERT INTO payments VALUES (1)")
    [(position,)] = copier("SELECT pg_current_wal_lsn()")
    copied = copier("SELECT id FROM payments")
    copier("COMMIT", f"SELECT pg_replication_slot_advance('books', '{position}')")
    streamed = copier(f"SELECT data FROM {CHANGES} WHERE data LIKE 'table%'")
    expect(copied or streamed, "payment 1 is neither in the copy nor in the changes after its position")


@case("lost", seconds=50)
def a_feed_carries_an_outbox_row_that_the_next_pipelined_transaction_deletes(db):
    """A committed insert is sent, though the transactions of one pipeline may commit together."""
    s = db.session()
    s("CREATE TABLE outbox (id int PRIMARY KEY, event text)", "SELECT pg_create_logical_replication_slot('f', 'test_decoding')")
    for id in range(20):
        s(whole(f"INSERT INTO outbox VALUES ({id}, 'paid')", f"DELETE FROM outbox WHERE id = {id}"))
    s("INSERT INTO outbox VALUES (99, 'the end')")
    lines = []
    while not any("the end" in line for line in lines):
        lines += [line for (line,) in s("SELECT data FROM pg_logical_slot_get_changes('f', NULL, NULL)")]
        time.sleep(0.2)
    sent = sum("INSERT" in line and "paid" in line for line in lines)
    expect(sent == 20, f"the feed had {sent} of 20 committed inserts")


@case("lost")
def a_feed_sends_a_committed_row_that_the_next_transaction_of_a_pipeline_deletes(db):
    """The same with both transactions in one query string."""
    session = db.session()
    session("CREATE TABLE outbox (id int PRIMARY KEY, event text)", "SELECT pg_create_logical_replication_slot('books', 'test_decoding')")
    for number in range(1, 21):
        session(f"BEGIN; INSERT INTO outbox VALUES ({number}, 'paid'); COMMIT; BEGIN; DELETE FROM outbox WHERE id = {number}; COMMIT")
    [(sent,)] = session(f"SELECT count(*) FROM {CHANGES} WHERE data LIKE '%outbox: INSERT%'")
    expect(sent == 20, f"the feed has {sent} of 20 committed inserts")


@case("lost")
def a_feed_sends_an_outbox_row_that_its_transaction_deletes_again(db):
    """The usual way to keep an outbox empty. The row leaves no version, and its event is sent all the same."""
    session = db.session()
    session(
        "CREATE TABLE payments (id int PRIMARY KEY)",
        "CREATE TABLE outbox (id int PRIMARY KEY, event text)",
        "SELECT pg_create_logical_replication_slot('books', 'test_decoding')",
    )
    session(
        "BEGIN", "INSERT INTO payments VALUES (1)", "INSERT INTO outbox VALUES (1, 'paid')", "DELETE FROM outbox WHERE id = 1", "COMMIT"
    )
    sent = [data for (data,) in session(f"SELECT data FROM {CHANGES} WHERE data LIKE 'table%'")]
    expect(any("outbox: INSERT" in data for data in sent), f"the feed has only {sent}")


@case("lost")
def a_feed_has_the_writes_to_a_partition_that_their_transaction_goes_on_to_drop_or_detach(db):
    """A year is closed in one transaction: its open rows are carried forward, and its partition goes. The deletes are sent."""
    run = db.session()
    run(*ENTRIES, "INSERT INTO entries VALUES (1, 30, 100)", "CREATE PUBLICATION books FOR TABLE entries WITH (publish_via_partition_root)")
    first = as_text(run("TABLE entries"))
    open_feed(run)
    run("BEGIN", "UPDATE entries SET year = 31 WHERE year = 30", "ALTER TABLE entries DETACH PARTITION entries_30", "COMMIT")
    copy, source = follow(first, feed(run), key=2), as_text(run("TABLE entries"))
    expect(copy == source, f"the source has {source}, and its copy {copy}")


@case("lost")
def a_feed_sends_a_value_that_became_null_beside_a_change_of_type(db):
    """The update is sent, though the new type cannot read the old value's text."""
    with subscribed(
        db, "CREATE TABLE limits (id int PRIMARY KEY, amount numeric(10,2))", "INSERT INTO limits VALUES (1, 500), (2, -1)"
    ) as (source, copy):
        copy("ALTER TABLE limits ALTER amount TYPE bigint")
        source("BEGIN", "UPDATE limits SET amount = NULL WHERE amount < 0", "ALTER TABLE limits ALTER amount TYPE bigint", "COMMIT")
        expect_alike(source, copy, "SELECT * FROM limits ORDER BY id")


@case("lost")
def an_update_beside_a_rewrite_finds_its_row_in_a_copy_with_no_key(db):
    """Under REPLICA IDENTITY FULL, the old row of an update is the one that the rewrite left."""
    schema = "CREATE TABLE entries (account int, amount int); ALTER TABLE entries REPLICA IDENTITY FULL"
    with subscribed(db, schema, "INSERT INTO entries VALUES (1, 10), (2, 20)") as (source, copy):
        change = "ALTER TABLE entries ADD currency text DEFAULT 'EUR', ALTER amount TYPE numeric"
        copy(change)
        source("BEGIN", change, "UPDATE entries SET amount = amount * 100", "COMMIT")
        expect_alike(source, copy, "SELECT * FROM entries ORDER BY account")


@case("lost")
def a_feed_keeps_a_row_that_was_renumbered_before_its_table_got_a_key(db):
    """Two old rows have one value of the new key, and the one that was renumbered must still arrive."""
    schema = "CREATE TABLE entries (id int, amount int); ALTER TABLE entries REPLICA IDENTITY FULL"
    with subscribed(db, schema, "INSERT INTO entries VALUES (1, 10), (1, 20), (2, 30)") as (source, copy):
        source("BEGIN", "UPDATE entries SET id = 3 WHERE amount = 20", "ALTER TABLE entries ADD PRIMARY KEY (id)", "COMMIT")
        expect_alike(source, copy, "SELECT * FROM entries ORDER BY id, amount")


@case("hang")
def a_subscriber_goes_on_after_a_label_in_a_primary_key_is_renamed(db):
    """Renaming a label rewrites the table, and sends nothing: a copy knows only one of its names."""
    schema = "CREATE TYPE kind AS ENUM ('checking', 'savings'); CREATE TABLE balances (id int, kind kind, PRIMARY KEY (id, kind))"
    with subscribed(db, schema, "INSERT INTO balances VALUES (1, 'checking'), (1, 'savings')") as (source, copy):
        for side in copy, source:
            side("ALTER TYPE kind RENAME VALUE 'checking' TO 'current'")
        expect_alike(source, copy, "SELECT id, kind::text FROM balances ORDER BY 2")


@case("hang")
def a_subscriber_goes_on_after_a_label_is_renamed_under_identity_full(db):
    """The same with REPLICA IDENTITY FULL."""
    schema = "CREATE TYPE kind AS ENUM ('checking', 'savings'); CREATE TABLE accounts (id int PRIMARY KEY, kind kind); ALTER TABLE accounts REPLICA IDENTITY FULL"
    with subscribed(db, schema, "INSERT INTO accounts VALUES (1, 'checking'), (2, 'savings')") as (source, copy):
        for side in copy, source:
            side("ALTER TYPE kind RENAME VALUE 'checking' TO 'current'")
        expect_alike(source, copy, "SELECT id, kind::text FROM accounts ORDER BY id")


@case("wrong")
def a_feed_that_publishes_no_deletes_does_not_double_a_row_whose_key_changes(db):
    """An archive takes inserts and updates, so a change of primary key must reach it as an update."""
    run = db.session()
    run("CREATE TABLE invoices (number text PRIMARY KEY, amount int)", "INSERT INTO invoices VALUES ('draft-1', 100)")
    run("CREATE PUBLICATION books FOR TABLE invoices WITH (publish = 'insert, update')")
    open_feed(run)
    run("UPDATE invoices SET number = 'final-1'")
    copy = follow([("draft-1", "100")], feed(run), key=1)
    expect(copy == [("final-1", "100")], f"the copy has {copy}")


@case("wrong")
def a_publication_of_inserts_does_not_repeat_its_rows_when_a_key_is_added(db):
    """A rewrite inserts no row, though it stores each under a new key."""
    with subscribed(
        db, "CREATE TABLE entries (amount int)", "INSERT INTO entries VALUES (10), (20)", "FOR ALL TABLES WITH (publish = 'insert')"
    ) as (source, copy):
        source("ALTER TABLE entries ADD PRIMARY KEY (amount)")
        expect_alike(source, copy, "SELECT count(*), sum(amount) FROM entries")


@case("hang")
def a_publication_without_deletes_frees_a_unique_value_before_it_is_taken(db):
    """The update comes before the insert, whose key is lower."""
    rows = "INSERT INTO users SELECT n, 'name' || n FROM generate_series(11, 18) n"
    with subscribed(
        db, "CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE)", rows, "FOR ALL TABLES WITH (publish = 'insert, update')"
    ) as (source, copy):
        for n in range(11, 19):
            source(
                "BEGIN", f"UPDATE users SET name = 'closed{n}' WHERE id = {n}", f"INSERT INTO users VALUES ({n - 10}, 'name{n}')", "COMMIT"
            )
        expect_alike(source, copy, "SELECT * FROM users ORDER BY id")


@case("lost")
def a_feed_does_not_silently_skip_the_commits_before_its_publication_was_renamed(db):
    """Sending the row is right, and so is an error, which PostgreSQL 15 gives."""
    with subscribed(db, "CREATE TABLE entries (id int PRIMARY KEY)", "INSERT INTO entries VALUES (1)") as (source, copy):
        copy("ALTER SUBSCRIPTION warehouse DISABLE")
        soon(lambda: source("SELECT bool_or(active) FROM pg_replication_slots") == [(False,)], 10)
        source("INSERT INTO entries VALUES (2)", "ALTER PUBLICATION books RENAME TO ledger", "INSERT INTO entries VALUES (3)")
        copy("ALTER SUBSCRIPTION warehouse SET PUBLICATION ledger WITH (refresh = false)", "ALTER SUBSCRIPTION warehouse ENABLE")
        soon(lambda: copy("SELECT * FROM entries WHERE id = 3"), 8)
        rows = copy("SELECT * FROM entries ORDER BY id")
        expect(rows != [(1,), (3,)], f"the source has 1, 2 and 3, and the copy {rows}")


@case("wrong")
def a_later_change_to_a_row_has_a_later_lsn(db):
    """A sink may keep each row's version with the highest LSN, though additions to one row commit side by side."""
    session = db.session()
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 0)",
        "CREATE TABLE entries (id bigint PRIMARY KEY)",
        "SELECT pg_create_logical_replication_slot('books', 'test_decoding')",
    )

    def pay(client):
        own = db.session()
        for turn in range(100):
            entries = ", ".join(f"({client * 100000 + turn * 100 + entry})" for entry in range(client))
            own(f"UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO entries VALUES {entries}")

    for paying in [beside(pay, client) for client in range(1, 9)]:
        paying.result()
    changes = session(f"SELECT lsn - '0/0', data FROM {CHANGES} WHERE data LIKE 'table public.accounts%'")
    lsns = sorted((int(data.rsplit(":", 1)[1]), int(lsn)) for lsn, data in changes)
    backwards = [(old, new) for old, new in zip(lsns, lsns[1:], strict=False) if new[1] <= old[1]]
    expect(not backwards, f"{len(backwards)} of {len(lsns)} balances have no higher LSN than the one before, such as {backwards[:1]}")


@case("hang", control=False, seconds=300)
def a_published_table_may_shift_more_keys_than_fit_in_memory(db):
    """Its old and new rows take 600 MB. All but two make a chain, and those exchange their keys."""
    run = db.session()
    run("CREATE TABLE seats (id int PRIMARY KEY, origin int, padding text)")
    for first in range(1, 3001, 500):
        run(f"INSERT INTO seats SELECT n, n, repeat('x', 100000) FROM generate_series({first}, {first + 499}) n")
    before = as_text(run("SELECT id, origin FROM seats"))
    run("CREATE PUBLICATION books FOR TABLE seats (id, origin)")
    open_feed(run)
    run("UPDATE seats SET id = CASE WHEN id < 3 THEN 3 - id ELSE id + 1 END")
    edits = feed(run)
    kinds = [kind for kind, _, _ in edits if kind != "U"]
    expect(kinds == ["D", "I"], f"beside updates, the feed has {kinds[:9]}")
    expect(follow(before, edits, key=1) == as_text(run("SELECT id, origin FROM seats")), "the copy is wrong")


@case("wrong")
def a_database_takes_its_slots_with_it(db):
    """They would keep old versions of every other database's tables."""
    owner = db.session()
    owner("CREATE DATABASE doomed", "SELECT pg_create_logical_replication_slot('kept', 'pgoutput')")
    visitor = db.session(dbname="doomed")
    visitor("SELECT pg_create_logical_replication_slot('gone', 'test_decoding')")
    visitor.connection.close()
    slots = owner("DROP DATABASE doomed WITH (FORCE)", "SELECT slot_name FROM pg_replication_slots")
    expect(slots == [("kept",)], f"the slots are {slots}")


@case("wrong")
def a_copy_that_runs_the_same_rewrites_stays_equal(db):
    """That is how a subscriber of PostgreSQL is migrated. Some new values are other rows' old ones."""
    schema = "CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE loose (n int); ALTER TABLE loose REPLICA IDENTITY FULL; CREATE TABLE bare (n int)"
    rows = "INSERT INTO keyed VALUES (0), (1), (10); INSERT INTO loose VALUES (0), (1), (1), (10); INSERT INTO bare VALUES (5), (6), (7)"
    with subscribed(db, schema, rows) as (source, copy):
        for side in copy, source:
            side("ALTER TABLE keyed ALTER id TYPE bigint USING id * 10", "ALTER TABLE loose ALTER n TYPE bigint USING n * 10")
            side("ALTER TABLE bare ADD PRIMARY KEY (n)")
        expect_alike(
            source,
            copy,
            "SELECT array(TABLE keyed ORDER BY 1), array(TABLE loose ORDER BY 1), array(SELECT bare::text FROM bare ORDER BY 1)",
        )


@case("wrong")
def a_long_pipeline_is_sent_as_its_transactions_in_their_order(db):
    """Their keys are in the other order. Until there is a slot they commit in groups."""
    session = db.session()
    session("CREATE TABLE outbox (id int PRIMARY KEY)")
    pipeline = "".join(
        f"BEGIN; INSERT INTO outbox VALUES ({-n}); COMMIT; BEGIN; DELETE FROM outbox WHERE id = {n}; COMMIT;" for n in range(1, 71)
    )
    for statement in "SELECT 1", "SELECT 1", "SELECT pg_create_logical_replication_slot('books', 'test_decoding')":
        session("DELETE FROM outbox", "INSERT INTO outbox SELECT generate_series(1, 70)", statement, pipeline)
    sent = session(f"SELECT split_part(data, ']:', 2)::int, xid::text FROM {CHANGES} WHERE data LIKE '%INSERT%'")
    expect([id for id, _ in sent] == list(range(-1, -71, -1)) and len({xid for _, xid in sent}) == 70, f"the feed begins {sent[:9]}")


ACCOUNTS = "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL); INSERT INTO accounts VALUES (1, 100), (2, 100)"
BALANCES = "SELECT id::text, balance::text FROM accounts ORDER BY id"
DEBIT, CREDIT = "UPDATE accounts SET balance = balance - 10 WHERE id = 1", "UPDATE accounts SET balance = balance + 10 WHERE id = 2"
PUBLISH = "CREATE PUBLICATION books FOR TABLE accounts"
DECODE = "SELECT pg_create_logical_replication_slot('books', 'test_decoding')"
READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"


def expect_sent_or_refused(admin, writer):
    """A copy that is taken just before the writer's COMMIT is equal to its source after it."""
    first = admin(BALANCES)
    state = writer.error("COMMIT")
    expect(state in (None, "40001"), f"the commit got {state}")
    copy = follow(first, feed(admin), key=1)
    expect(copy == admin(BALANCES), f"the source has {admin(BALANCES)}, and the copy {copy}")


@case("lost", control=False)
def a_transfer_is_whole_though_its_publication_was_made_anew(db):
    """Its debit is logged, and its credit is not."""
    admin, payer = db.session(), db.session()
    admin(ACCOUNTS, PUBLISH)
    open_feed(admin)
    for begin in "BEGIN", READ_COMMITTED:
        payer(begin, DEBIT)
        admin("DROP PUBLICATION books")
        payer(CREDIT)
        admin(PUBLISH)
        expect_sent_or_refused(admin, payer)


@case("lost", control=False)
def a_transfer_commits_and_is_whole_though_its_table_was_first_published_meanwhile(db):
    """Neither of its writes is logged, so it is sent as its net changes."""
    admin, payer = db.session(), db.session()
    admin(ACCOUNTS)
    payer(READ_COMMITTED, DEBIT)
    admin(PUBLISH)
    open_feed(admin)
    payer(CREDIT, "COMMIT")
    rows = sorted(new for _, _, new in feed(admin))
    expect(rows == [("1", "90"), ("2", "110")], f"the feed has {rows}")


def transfer_across_a_new_slot(db, first_statement):
    admin, payer = db.session(), db.session()
    admin(ACCOUNTS, DECODE)
    payer(READ_COMMITTED, first_statement, DEBIT)
    admin("SELECT pg_drop_replication_slot('books')")
    payer(CREDIT)
    admin(DECODE)
    state = payer.error("COMMIT")
    lines = admin(f"SELECT data FROM {CHANGES} WHERE data ~ 'UPDATE'")
    expect((state, len(lines)) in [(None, 2), ("40001", 0)], f"the commit got {state}, and the feed has {lines}")


@case("lost", control=False)
def a_transfer_is_whole_though_its_slot_was_made_anew(db):
    """No table is logged between the two slots."""
    transfer_across_a_new_slot(db, "SELECT 1")


@case("lost", control=False)
def a_transfer_beside_a_definition_is_whole_though_its_slot_was_made_anew(db):
    """The catalog at its commit publishes just what the one at its start did."""
    transfer_across_a_new_slot(db, "CREATE TABLE other (id int)")


@case("lost", control=False)
def a_row_is_sent_though_its_parent_moved_to_a_published_schema_meanwhile(db):
    """No publication changes, and the partition is published all the same."""
    admin, writer = db.session(), db.session()
    admin("CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id)")
    admin("CREATE TABLE low PARTITION OF accounts DEFAULT")
    admin("CREATE SCHEMA shown", "CREATE PUBLICATION books FOR TABLES IN SCHEMA shown", "SET search_path = shown, public")
    open_feed(admin)
    writer(READ_COMMITTED, "CREATE TABLE other (id int)", "INSERT INTO low VALUES (1, 100)")
    admin("ALTER TABLE accounts SET SCHEMA shown")
    expect_sent_or_refused(admin, writer)


@case("lost", control=False)
def a_row_is_sent_though_its_table_was_made_before_the_first_publication(db):
    """The table's definition is logged only with the next one, which is after the row."""
    admin, writer = db.session(), db.session()
    open_feed(admin)
    writer(READ_COMMITTED, "CREATE TABLE entries (id int PRIMARY KEY)")
    admin("CREATE PUBLICATION books FOR ALL TABLES")
    state = writer.error("INSERT INTO entries VALUES (1)", "CREATE TABLE other (id int)", "COMMIT")
    edits = feed(admin)
    expect((state, edits) in [(None, [("I", None, ("1",))]), ("40001", [])], f"it got {state}, and the feed has {edits}")


def add_after_publishing(db, write, id, setup="SELECT 1"):
    run = db.session()
    run(ACCOUNTS, "ALTER TABLE accounts ALTER balance SET (reservable = true)", "CREATE PUBLICATION books", setup)
    open_feed(run)
    run("BEGIN", write, "ALTER PUBLICATION books ADD TABLE accounts")
    run(f"UPDATE accounts SET balance = balance + 1 WHERE id = {id}", "COMMIT")
    edits = feed(run)
    expect(edits == [("U", None, (str(id), "501"))], f"the balance is 501, and the feed has {edits}")


@case("wrong", control=False)
def an_addition_after_publishing_is_sent_with_the_true_balance(db):
    """Its transaction's earlier write to the row is not in the log."""
    add_after_publishing(db, "UPDATE accounts SET balance = 500", 1)


@case("wrong", control=False)
def an_addition_after_publishing_again_is_sent_with_the_true_balance(db):
    """The earlier write is in the log, for another publication."""
    add_after_publishing(db, "UPDATE accounts SET balance = 500", 1, "CREATE PUBLICATION other FOR TABLE accounts")


@case("hang", control=False)
def an_addition_after_publishing_finds_a_row_that_its_transaction_inserted(db):
    """The row has no version from before the commit."""
    add_after_publishing(db, "INSERT INTO accounts VALUES (3, 500)", 3)


@case("wrong")
def a_snapshot_describes_an_array_of_a_domain_as_its_feed_does(db):
    """Under the base's array type, JDBC gives numbers where Debezium expects text, and that takes them for null."""
    run = db.session(application_name="Debezium General")
    run("CREATE DOMAIN cents AS int", "CREATE TABLE bills (parts cents[])")
    [(announced,)] = run("SELECT atttypid FROM pg_attribute WHERE attrelid = 'bills'::regclass AND attname = 'parts'")
    described = run.connection.execute("SELECT parts FROM bills").description[0].type_code
    expect(described == announced, f"the column is described as type {described}")


@case("wrong", control=False)
def other_clients_are_given_an_array_of_a_domain_as_a_list(db):
    """The manual promises them the base type."""
    rows = db.session()("CREATE DOMAIN cents AS int", "SELECT '{1, 2}'::cents[]")
    expect(rows == [([1, 2],)], f"the driver gives {rows}")
