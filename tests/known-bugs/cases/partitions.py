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
    """`begin_reentrant` (sql/engine/src/execute/write/row.rs) watches for a routine's changes only under UPDATE, DELETE and MERGE.
    `resolve` (write/upsert.rs) builds the new row from the copy that it read before SET and WHERE were evaluated, and so puts back the
    old value of every column, even those that it does not assign. PostgreSQL refuses with 27000, as a plain UPDATE does here."""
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
    """As with a function in SET, `begin_reentrant` (sql/engine/src/execute/write/row.rs) starts no watch for an upsert. The trigger's
    change to the row is overwritten. Its change to the index is not, since the upsert takes that column for unchanged."""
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
    """A partition's watch for such changes starts in `Leaves::writer_for` (sql/engine/src/execute/write/partitions.rs), when its first
    row has been read and that row's SET worked out. What a routine has written before then goes unseen, and is overwritten.
    PostgreSQL refuses with 27000, as a plain table does here."""
    session = db.session()
    for kind, is_partitioned in plain_and_then_partitioned(session):
        session(*table("accounts", "id int PRIMARY KEY, balance int, plan text", is_partitioned), *PLANS)
        error = session.error("UPDATE accounts SET plan = buy(id, 'gold') WHERE id = 1")
        rows = session("SELECT * FROM accounts ORDER BY id")
        expect(sum(row[1] for row in rows) == 100, f"a {kind} table gave {error or 'no error'}, and a total of 100 has become {rows}")


@case("wrong")
def a_trigger_that_is_dropped_from_a_partitioned_table_fires_no_more(db):
    """`run_on_trigger` (sql/binder/src/definition/trigger.rs) removes the parent's trigger alone, and `inherit_parts`
    (definition/partition/inherit.rs) passes on only what is new or changed. Each partition keeps its copy, and those are the ones
    that fire. So a migration that replaces a posting trigger by its next version has every entry posted twice."""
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
    """`detach_partition` (sql/binder/src/definition/partition/mod.rs) removes them from the detached table alone. As with DROP TRIGGER,
    nothing passes a removal down to the partitions that hold the rows."""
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
    """`inherit_parts` (sql/binder/src/definition/partition/inherit.rs) passes a trigger down only if the parent's own has changed. If it
    was disabled on one partition, as for a load, ENABLE TRIGGER on the parent succeeds and does nothing."""
    session = db.session()
    session(*table("entries", "id int", True), *NOTING)
    for number, disabled in enumerate(("entries", "entries_low")):
        session(f"ALTER TABLE {disabled} DISABLE TRIGGER note", "ALTER TABLE entries ENABLE TRIGGER note", f"INSERT INTO entries VALUES ({number})")
        expect(session(f"SELECT * FROM fired WHERE id = {number}"), f"a trigger that was disabled on {disabled}, and then enabled on entries, does not fire")


@case("promise")
def a_partition_keeps_the_row_trigger_that_it_has_from_its_parent(db):
    """DROP TRIGGER and CREATE OR REPLACE TRIGGER on a partition take its parent's trigger away, while the parent still shows it.

    Neither asks whether the trigger is inherited (`run_on_trigger`, binder/src/definition/trigger.rs), though `add_inheritance` ties it to the parent's.
    """
    run = db.session()
    run(*ENTRIES, REFUSE, "INSERT INTO entries VALUES (1, 30, 100), (2, 31, 100)")
    run("CREATE TRIGGER append_only BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION refuse()")
    run.error("DROP TRIGGER append_only ON entries_30")
    run.error("CREATE OR REPLACE TRIGGER append_only BEFORE UPDATE ON entries_31 FOR EACH ROW EXECUTE FUNCTION refuse()")
    outcomes = [run.error(f"DELETE FROM entries WHERE year = {year}") for year in (30, 31)]
    expect(outcomes == ["P0001", "P0001"], f"deletes through the parent gave {outcomes}")


@case("wrong")
def old_rows_of_a_partitioned_table_get_the_default_that_their_column_was_added_with(db):
    """One ALTER TABLE gives old rows one value and future rows another. On a partitioned table the old rows get the future one.

    `inherit_columns` (binder/src/definition/partition/inherit.rs) runs once, after all the statement's actions. It copies the
    parent's final default to each partition, and only then calls `fill_column`. A plain table is filled as the column is added.
    """
    run = db.session()
    run(*ENTRIES, "CREATE TABLE plain (LIKE entries)", "INSERT INTO entries VALUES (1, 30, 5)", "INSERT INTO plain VALUES (1, 30, 5)")
    for table in ("plain", "entries"):
        run(f"ALTER TABLE {table} ADD state text NOT NULL DEFAULT 'paid', ALTER state SET DEFAULT 'due'")
        run(f"ALTER TABLE {table} ADD fee int, ALTER fee SET DEFAULT 25")
        rows = run(f"SELECT state, fee FROM {table}")
        expect(rows == [("paid", None)], f"the old row of {table} has {rows}")


@case("lost")
def a_cascade_into_a_partitioned_table_fires_its_statement_triggers(db):
    """A journal is made append-only by a statement trigger. ON DELETE CASCADE deletes its rows all the same, if it is partitioned.

    `Target::new` (planner/src/write/target.rs) leaves out a partitioned child, and acts on each partition as a table of its own.
    So the parent's statement triggers do not fire, and those of the partitions do, which is the reverse of PostgreSQL.
    """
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
    """A closed year is guarded by a BEFORE TRUNCATE trigger. TRUNCATE of the parent empties that year, and the trigger does not fire.

    The tables whose triggers fire (`emptied_by`, engine/src/execute/trigger.rs) are gathered apart from those that are emptied
    (binder/src/definition/storage.rs), and without their partitions.
    """
    run = db.session()
    run(*ENTRIES, REFUSE, "INSERT INTO entries VALUES (1, 30, 100)", "CREATE TRIGGER closed BEFORE TRUNCATE ON entries_30 EXECUTE FUNCTION refuse()")
    expect(run.error("TRUNCATE entries_30") == "P0001", "the trigger does not guard its own table")
    outcome, rows = run.error("TRUNCATE entries"), run("TABLE entries_30")
    expect(rows == [(1, 30, 100)], f"TRUNCATE gave {outcome}, and the guarded partition has {rows}")


@case("wrong")
def a_constraint_that_is_added_to_only_a_partitioned_table_is_refused_or_enforced(db):
    """`ALTER TABLE ONLY parent ADD FOREIGN KEY` or `CHECK` succeeds, and shows as validated, but no row is ever held to it.

    `settle_tree` (binder/src/definition/partition/mod.rs) skips `inherit_parts` under ONLY, which is right for keys and indexes alone.
    """
    run = db.session()
    run(*ENTRIES, "CREATE TABLE accounts (id int PRIMARY KEY)")
    unenforced = []
    for rule, row in (("FOREIGN KEY (id) REFERENCES accounts", "(99, 30, 5)"), ("CHECK (amount > 0)", "(98, 30, -5)")):
        if not run.error(f"ALTER TABLE ONLY entries ADD {rule}") and not run.error(f"INSERT INTO entries VALUES {row}"):
            unenforced.append(f"{row} under {rule}")
    expect(not unenforced, f"stored {unenforced}")


@case("lost")
def dropping_a_column_from_only_a_parent_leaves_its_partitions_values(db):
    """PostgreSQL refuses `ALTER TABLE ONLY parent DROP COLUMN`. Here it drops the column from every partition.

    The drop follows the ties of `add_inheritance` (binder/src/definition/dependency.rs), which know nothing of ONLY.
    """
    run = db.session()
    run(*ENTRIES, "INSERT INTO entries VALUES (1, 30, 100)")
    outcome, rows = run.error("ALTER TABLE ONLY entries DROP COLUMN amount"), run("TABLE entries_30")
    expect(rows == [(1, 30, 100)], f"it gave {outcome}, and the partition has {rows}")


@case("wrong")
def on_conflict_relies_on_no_unique_index_that_the_partitions_lack(db):
    """An index that is made ON ONLY a parent is invalid until each partition's is attached. It is taken as an arbiter all the same.

    `Upsert::for_leaf` (planner/src/write/routing.rs) then finds no arbiter in the partition, and inserts every repeat.
    """
    run = db.session()
    run("CREATE TABLE payouts (request int, year int) PARTITION BY LIST (year)", "CREATE TABLE payouts_30 PARTITION OF payouts FOR VALUES IN (30)")
    run("CREATE UNIQUE INDEX once ON ONLY payouts (request, year)")
    for _ in range(3):
        run.error("INSERT INTO payouts VALUES (7, 30) ON CONFLICT (request, year) DO NOTHING")
    [(count,)] = run("SELECT count(*) FROM payouts")
    expect(count <= 1, f"one request was stored {count} times")


@case("wrong")
def a_read_after_a_lock_sees_what_its_last_holder_put_in_a_new_partition(db):
    """With no level named, no read may be older than a lock: the snapshot moves, or the read gets 40001.

    A reader that has used the parent cannot move into the epoch of the ATTACH, so its next statement is planned with the old
    list of partitions (`advance_snapshot`, sql/engine/src/session/snapshot.rs). `read_behind_fence` (txn/coordinator/src/fence.rs)
    then checks only the spans that this plan reads. The new partition is not among them, so the old sum passes as unchanged.
    """
    total, error = sum_under_a_lock(db, "SELECT pg_advisory_xact_lock(1)")
    expect(total in (0, None), f"the sum under the lock was {total}, not 0, and COMMIT gave {error or 'no error'}")


@case("wrong")
def copy_into_a_partitioned_table_works_out_each_default_after_the_rows_before(db):
    """`insert_each` (engine/src/execute/write/load.rs) evaluates the defaults of a whole batch before it routes any row. So a volatile
    default that reads the table, as for gapless numbers, gives every row the same value. A plain table, and INSERT, are right."""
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
    """The parent's owner changes the columns, defaults and checks of a partition that is another role's.

    `settle_tree` (binder/src/definition/partition/mod.rs) hands a parent's changes down, and never calls `require_ownership` for a partition.
    """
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
    """TRIGGER on the parent alone puts a role's code on each partition, where it runs as whoever writes there.

    `create_trigger` (binder/src/definition/trigger.rs) checks the named table, and `inherit_parts` (partition/inherit.rs) copies with no check.
    """
    admin, clerk = users(db, "clerk")
    admin(*MEMOS, "GRANT TRIGGER ON entries TO clerk")
    clerk("CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$")
    create = "CREATE TRIGGER watch BEFORE INSERT ON {} FOR EACH ROW EXECUTE FUNCTION watch()".format
    expect(clerk.error(create("entries_30")) == "42501", "the partition is open to a direct CREATE TRIGGER")
    attempt(clerk, create("entries"))
    found = admin("SELECT tgname FROM pg_trigger WHERE tgrelid = 'entries_30'::regclass")
    expect(not found, f"the partition has the clerk's trigger {found}")
