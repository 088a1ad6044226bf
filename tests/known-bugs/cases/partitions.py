"""Partitioned tables, and rows that a statement and its triggers both write."""

import psycopg
from rig import case, expect
from steps import ENTRIES, attempt, routine, users

REFUSE = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'these rows must stay'; END $$"
MEMOS = (
    "CREATE TABLE entries (id int, year int, memo text, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
    "CREATE TABLE entries_30 PARTITION OF entries FOR VALUES IN (30)",
    "INSERT INTO entries VALUES (1, 30, 'kept')",
)


PLANS = (
    "INSERT INTO accounts VALUES (0, 0, 'house'), (1, 100, 'free')",
    routine(
        "buy(account int, plan text) RETURNS text",
        "BEGIN UPDATE accounts SET balance = balance - 5 WHERE id = account; UPDATE accounts SET balance = balance + 5 WHERE id = 0; RETURN plan; END",
    ),
)


NOTING = (
    "CREATE TABLE fired (id int)",
    routine("note() RETURNS trigger", "BEGIN INSERT INTO fired VALUES (NEW.id); RETURN NULL; END"),
    "CREATE TRIGGER note AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION note()",
)


def sum_under_a_lock(db, lock, *, partition_comes_late=True, reads_first=True):
    """What a reader sums once it has the lock, after the lock's last holder has spent all 100. None if it is told to retry."""
    reader, payer = db.session(0), db.session(1)
    payer(
        "DROP TABLE IF EXISTS accounts, entries, entries_new",
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE entries (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id)",
        "CREATE TABLE entries_old PARTITION OF entries FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE entries_new (id int PRIMARY KEY, amount int)",
        "INSERT INTO accounts VALUES (1)",
        "INSERT INTO entries VALUES (1, 100)",
    )
    attach = "ALTER TABLE entries ATTACH PARTITION entries_new FOR VALUES FROM (10) TO (20)"
    if not partition_comes_late:
        payer(attach)
    reader("BEGIN", "SELECT sum(amount) FROM entries" if reads_first else "SELECT 1")
    if partition_comes_late:
        payer(attach)
    payer("BEGIN", lock, "INSERT INTO entries VALUES (11, -100)", "COMMIT")
    try:
        [(total,)] = reader(lock, "SELECT sum(amount) FROM entries")
    except psycopg.errors.SerializationFailure:
        reader("ROLLBACK")
        return None, "40001"
    return total, reader.error("COMMIT")


def table(name, columns, is_partitioned):
    """A table that has a column `id`. Its partitions, if any, part at 10."""
    if not is_partitioned:
        return [f"CREATE TABLE {name} ({columns})"]
    return [
        f"CREATE TABLE {name} ({columns}) PARTITION BY RANGE (id)",
        f"CREATE TABLE {name}_low PARTITION OF {name} FOR VALUES FROM (0) TO (10)",
        f"CREATE TABLE {name}_high PARTITION OF {name} FOR VALUES FROM (10) TO (20)",
    ]


def plain_and_then_partitioned(session):
    for schema in ("plain", "partitioned"):
        session(f"CREATE SCHEMA {schema}", f"SET search_path = {schema}")
        yield schema, schema == "partitioned"


@case("lost")
def an_upsert_does_not_overwrite_what_its_own_function_wrote_to_the_row(db):
    """An upsert gets 27000, as an UPDATE does, if a function in its SET has changed the row."""
    session = db.session()
    session("CREATE TABLE accounts (id int PRIMARY KEY, balance int, plan text)", *PLANS)
    for statement in (
        "UPDATE accounts SET plan = buy(id, 'gold') WHERE id = 1",
        "INSERT INTO accounts VALUES (1, 0, 'gold') ON CONFLICT (id) DO UPDATE SET plan = buy(accounts.id, excluded.plan)",
    ):
        error = session.error(statement)
        rows = session("SELECT * FROM accounts ORDER BY id")
        expect(sum(row[1] for row in rows) == 100, f"{statement.split()[0]} gave {error or 'no error'}, and a total of 100 has become {rows}")


@case("lost")
def an_upsert_keeps_what_its_before_trigger_wrote_and_its_indexes_stay_true(db):
    """An upsert gets 27000 if its BEFORE trigger has changed the row, so the entries, the row and the index agree."""
    session = db.session()
    session(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, plan text)",
        "CREATE INDEX ON accounts (balance)",
        "CREATE TABLE entries (account int, amount int)",
        routine("post() RETURNS trigger", "BEGIN UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL; END"),
        routine("charge() RETURNS trigger", "BEGIN INSERT INTO entries VALUES (NEW.id, -5); RETURN NEW; END"),
        "CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post()",
        "CREATE TRIGGER charge BEFORE UPDATE OF plan ON accounts FOR EACH ROW EXECUTE FUNCTION charge()",
        "INSERT INTO accounts VALUES (1, 0, 'free')",
        "INSERT INTO entries VALUES (1, 100)",
    )
    for statement in ("UPDATE accounts SET plan = 'gold'", "INSERT INTO accounts VALUES (1, 0, 'gold') ON CONFLICT (id) DO UPDATE SET plan = excluded.plan"):
        error = session.error(statement)
        queries = ("SELECT sum(amount) FROM entries", "SELECT balance FROM accounts WHERE id = 1", "SELECT balance FROM accounts WHERE balance IN (95, 100)")
        seen = [session(query) for query in queries]
        expect(seen[0] == seen[1] == seen[2], f"{statement.split()[0]} gave {error or 'no error'}. By the entries, the row and the index, the balance is {seen}")


@case("lost")
def an_update_of_a_partitioned_table_does_not_overwrite_what_its_own_function_wrote(db):
    """A routine's changes are watched for in every partition, from the start of the statement."""
    session = db.session()
    for kind, is_partitioned in plain_and_then_partitioned(session):
        session(*table("accounts", "id int PRIMARY KEY, balance int, plan text", is_partitioned), *PLANS)
        error = session.error("UPDATE accounts SET plan = buy(id, 'gold') WHERE id = 1")
        rows = session("SELECT * FROM accounts ORDER BY id")
        expect(sum(row[1] for row in rows) == 100, f"a {kind} table gave {error or 'no error'}, and a total of 100 has become {rows}")


@case("wrong")
def a_trigger_that_is_dropped_from_a_partitioned_table_fires_no_more(db):
    """DROP TRIGGER takes each partition's copy too, so a replaced posting trigger posts once."""
    session = db.session()
    for kind, is_partitioned in plain_and_then_partitioned(session):
        session(
            *table("entries", "id int PRIMARY KEY, account int, amount int", is_partitioned),
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts VALUES (1, 0)",
            routine("post() RETURNS trigger", "BEGIN UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL; END"),
            "CREATE TRIGGER post_v1 AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post()",
            "DROP TRIGGER post_v1 ON entries",
            "CREATE TRIGGER post_v2 AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.amount <> 0) EXECUTE FUNCTION post()",
            "INSERT INTO entries VALUES (1, 1, 100)",
        )
        [(balance,)] = session("SELECT balance FROM accounts")
        expect(balance == 100, f"one entry of 100 in a {kind} table has made the balance {balance}")


@case("wrong")
def a_detached_partition_with_partitions_of_its_own_loses_its_old_parents_triggers(db):
    """DETACH takes the parent's triggers from every level of the table that leaves."""
    session = db.session()
    session(
        "CREATE TABLE entries (id int) PARTITION BY LIST (id)",
        "CREATE TABLE flat PARTITION OF entries FOR VALUES IN (1)",
        "CREATE TABLE nested PARTITION OF entries FOR VALUES IN (2) PARTITION BY LIST (id)",
        "CREATE TABLE leaf PARTITION OF nested DEFAULT",
        *NOTING,
    )
    for number, name in enumerate(("flat", "nested"), 1):
        session(f"ALTER TABLE entries DETACH PARTITION {name}", f"INSERT INTO {name} VALUES ({number})")
        expect(not session("SELECT * FROM fired"), f"the {name} partition still fires the trigger of the table that it has left")


@case("lost")
def enabling_a_partitioned_tables_trigger_enables_it_on_every_partition(db):
    """ENABLE TRIGGER reaches each partition, though the parent's own was enabled already."""
    session = db.session()
    session(*table("entries", "id int", True), *NOTING)
    for number, disabled in enumerate(("entries", "entries_low")):
        session(f"ALTER TABLE {disabled} DISABLE TRIGGER note", "ALTER TABLE entries ENABLE TRIGGER note", f"INSERT INTO entries VALUES ({number})")
        expect(session(f"SELECT * FROM fired WHERE id = {number}"), f"a trigger that was disabled on {disabled}, and then enabled on entries, does not fire")


@case("promise")
def a_partition_keeps_the_row_trigger_that_it_has_from_its_parent(db):
    """An inherited trigger can be neither dropped nor replaced on the partition."""
    run = db.session()
    run(*ENTRIES, REFUSE, "INSERT INTO entries VALUES (1, 30, 100), (2, 31, 100)")
    run("CREATE TRIGGER append_only BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION refuse()")
    run.error("DROP TRIGGER append_only ON entries_30")
    run.error("CREATE OR REPLACE TRIGGER append_only BEFORE UPDATE ON entries_31 FOR EACH ROW EXECUTE FUNCTION refuse()")
    outcomes = [run.error(f"DELETE FROM entries WHERE year = {year}") for year in (30, 31)]
    expect(outcomes == ["P0001", "P0001"], f"deletes through the parent gave {outcomes}")


@case("wrong")
def old_rows_of_a_partitioned_table_get_the_default_that_their_column_was_added_with(db):
    """One ALTER TABLE can give old rows one value and future rows another, in partitions as in a plain table."""
    run = db.session()
    run(*ENTRIES, "CREATE TABLE plain (LIKE entries)", "INSERT INTO entries VALUES (1, 30, 5)", "INSERT INTO plain VALUES (1, 30, 5)")
    for table in ("plain", "entries"):
        run(f"ALTER TABLE {table} ADD state text NOT NULL DEFAULT 'paid', ALTER state SET DEFAULT 'due'")
        run(f"ALTER TABLE {table} ADD fee int, ALTER fee SET DEFAULT 25")
        rows = run(f"SELECT state, fee FROM {table}")
        expect(rows == [("paid", None)], f"the old row of {table} has {rows}")


@case("lost")
def a_cascade_into_a_partitioned_table_fires_its_statement_triggers(db):
    """A foreign key's action fires the statement triggers of the table on which the key was declared."""
    run = db.session()
    run(*ENTRIES, REFUSE, "CREATE TABLE plain (LIKE entries)", "CREATE TABLE accounts (id int PRIMARY KEY)")
    for account, table in enumerate(("plain", "entries")):
        run(f"ALTER TABLE {table} ADD CONSTRAINT owner FOREIGN KEY (id) REFERENCES accounts ON DELETE CASCADE")
        run(f"CREATE TRIGGER append_only BEFORE UPDATE OR DELETE ON {table} FOR EACH STATEMENT EXECUTE FUNCTION refuse()")
        run(f"INSERT INTO accounts VALUES ({account})", f"INSERT INTO {table} VALUES ({account}, 30, 100)")
        outcome, rows = run.error(f"DELETE FROM accounts WHERE id = {account}"), run(f"TABLE {table}")
        expect(len(rows) == 1, f"the DELETE gave {outcome}, and {table} has {rows}")
        run(f"ALTER TABLE {table} DROP CONSTRAINT owner")


@case("lost")
def truncating_a_parent_fires_the_truncate_triggers_of_its_partitions(db):
    """TRUNCATE fires the triggers of every table that it empties."""
    run = db.session()
    run(*ENTRIES, REFUSE, "INSERT INTO entries VALUES (1, 30, 100)", "CREATE TRIGGER closed BEFORE TRUNCATE ON entries_30 EXECUTE FUNCTION refuse()")
    expect(run.error("TRUNCATE entries_30") == "P0001", "the trigger does not guard its own table")
    outcome, rows = run.error("TRUNCATE entries"), run("TABLE entries_30")
    expect(rows == [(1, 30, 100)], f"TRUNCATE gave {outcome}, and the guarded partition has {rows}")


@case("wrong")
def a_constraint_that_is_added_to_only_a_partitioned_table_is_refused_or_enforced(db):
    """No check or foreign key shows as valid on a parent while its partitions lack it."""
    run = db.session()
    run(*ENTRIES, "CREATE TABLE accounts (id int PRIMARY KEY)")
    unenforced = []
    for rule, row in (("FOREIGN KEY (id) REFERENCES accounts", "(99, 30, 5)"), ("CHECK (amount > 0)", "(98, 30, -5)")):
        if not run.error(f"ALTER TABLE ONLY entries ADD {rule}") and not run.error(f"INSERT INTO entries VALUES {row}"):
            unenforced.append(f"{row} under {rule}")
    expect(not unenforced, f"stored {unenforced}")


@case("lost")
def dropping_a_column_from_only_a_parent_leaves_its_partitions_values(db):
    """`ALTER TABLE ONLY parent DROP COLUMN` is refused."""
    run = db.session()
    run(*ENTRIES, "INSERT INTO entries VALUES (1, 30, 100)")
    outcome, rows = run.error("ALTER TABLE ONLY entries DROP COLUMN amount"), run("TABLE entries_30")
    expect(rows == [(1, 30, 100)], f"it gave {outcome}, and the partition has {rows}")


@case("wrong")
def on_conflict_relies_on_no_unique_index_that_the_partitions_lack(db):
    """An index that is made ON ONLY a parent is no arbiter until each partition's is attached."""
    run = db.session()
    run("CREATE TABLE payouts (request int, year int) PARTITION BY LIST (year)", "CREATE TABLE payouts_30 PARTITION OF payouts FOR VALUES IN (30)")
    run("CREATE UNIQUE INDEX once ON ONLY payouts (request, year)")
    for _ in range(3):
        run.error("INSERT INTO payouts VALUES (7, 30) ON CONFLICT (request, year) DO NOTHING")
    [(count,)] = run("SELECT count(*) FROM payouts")
    expect(count <= 1, f"one request was stored {count} times")


@case("wrong")
def a_read_after_a_lock_sees_what_its_last_holder_put_in_a_new_partition(db):
    """With no level named, no read may be older than a lock, and nor may its list of partitions: the snapshot moves, or the read gets 40001."""
    total, error = sum_under_a_lock(db, "SELECT pg_advisory_xact_lock(1)")
    expect(total in (0, None), f"the sum under the lock was {total}, not 0, and COMMIT gave {error or 'no error'}")


@case("wrong")
def copy_into_a_partitioned_table_works_out_each_default_after_the_rows_before(db):
    """A volatile default that reads the table sees the rows that COPY has stored so far."""
    session = db.session()
    session("CREATE TABLE invoices (year int, amount int, number int) PARTITION BY LIST (year)",
            "CREATE TABLE invoices_2030 PARTITION OF invoices FOR VALUES IN (2030)",
            "CREATE FUNCTION next_number() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT coalesce(max(number), 0) + 1 FROM invoices); END'",
            "ALTER TABLE invoices ALTER number SET DEFAULT next_number()")
    with session.connection.cursor().copy("COPY invoices (year, amount) FROM STDIN") as copy:
        copy.write("2030\t10\n2030\t20\n2030\t30\n")
    numbers = session("SELECT number FROM invoices ORDER BY amount")
    expect(numbers == [(1,), (2,), (3,)], f"the invoices have the numbers {numbers}")


@case("hole")
def altering_a_parent_needs_the_ownership_of_its_partitions(db):
    """A parent's owner cannot change the columns, defaults or checks of another role's partition."""
    admin, clerk, _ = users(db, "clerk", "archivist")
    clerk(*MEMOS)
    admin("ALTER TABLE entries_30 OWNER TO archivist")
    expect(clerk.error("ALTER TABLE entries_30 ADD CHECK (id > 0)") == "42501", "the partition is open to a direct ALTER")
    allowed = []
    for action in ("ADD extra int", "DROP memo", "RENAME memo TO note", "ADD CHECK (id > 0)", "ALTER memo SET DEFAULT 'x'", "ALTER memo TYPE varchar(9) USING 'gone'"):
        if attempt(clerk, "BEGIN", f"ALTER TABLE entries {action}") is not None:
            allowed.append(action)
        clerk("ROLLBACK")
    expect(not allowed, f"these reached the archivist's partition: {allowed}")


@case("hole")
def a_trigger_on_a_parent_needs_the_privilege_on_its_partitions(db):
    """A row trigger on a parent takes TRIGGER on each partition, where its code will run."""
    admin, clerk = users(db, "clerk")
    admin(*MEMOS, "GRANT TRIGGER ON entries TO clerk")
    clerk("CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$")
    create = "CREATE TRIGGER watch BEFORE INSERT ON {} FOR EACH ROW EXECUTE FUNCTION watch()".format
    expect(clerk.error(create("entries_30")) == "42501", "the partition is open to a direct CREATE TRIGGER")
    attempt(clerk, create("entries"))
    found = admin("SELECT tgname FROM pg_trigger WHERE tgrelid = 'entries_30'::regclass")
    expect(not found, f"the partition has the clerk's trigger {found}")
