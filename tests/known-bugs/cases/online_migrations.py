"""A migration, a report or an outbox's relay holds up and fails nobody needlessly."""

import time

from rig import case, expect, waiting

COMMITTED = "SET default_transaction_isolation = 'read committed'"
MONTHS = (
    "CREATE TABLE entries (id int, month int, amount int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)",
    "CREATE TABLE january PARTITION OF entries FOR VALUES IN (1)",
    "CREATE TABLE february PARTITION OF entries FOR VALUES IN (2)",
    "INSERT INTO entries VALUES (1, 1, 10)",
)


@case("hang")
def detaching_concurrently_lets_other_partitions_be_written(db):
    keeper, slow, other = db.session(0), db.session(1), db.session(0)
    keeper(*MONTHS)
    slow("BEGIN", "INSERT INTO entries VALUES (2, 2, 10)")
    detached = waiting(keeper, "ALTER TABLE entries DETACH PARTITION january CONCURRENTLY")
    time.sleep(1)
    code = other.error("SET statement_timeout = '5s'", "INSERT INTO entries VALUES (3, 2, 10)")
    slow("COMMIT")
    detached.result(20)
    expect(code is None, f"an insert for another partition waited 5 s, and got {code}")


@case("hang")
def locking_only_a_parent_leaves_its_partitions_alone(db):
    keeper, writer = db.session(0), db.session(1)
    keeper(*MONTHS, "BEGIN", "LOCK TABLE ONLY entries IN EXCLUSIVE MODE")
    code = writer.error("SET statement_timeout = '5s'", "UPDATE january SET amount = 11 WHERE id = 1")
    expect(code is None, f"an update of a partition by name waited 5 s, and got {code}")


@case("promise")
def indexing_an_old_partition_concurrently_fails_no_writer(db):
    keeper, writer = db.session(0), db.session(1)
    keeper(*MONTHS)
    writer(COMMITTED, "BEGIN", "INSERT INTO entries VALUES (2, 2, 10)")
    built = waiting(keeper, "CREATE INDEX CONCURRENTLY ON january (amount)")
    time.sleep(2)
    code = writer.error("COMMIT")
    built.result(20)
    expect(code is None, f"a READ COMMITTED insert into another partition got {code} at its commit")


@case("promise")
def a_read_only_serializable_report_with_a_scratch_table_commits(db):
    report, mover = db.session(0), db.session(1)
    report("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)", "CREATE TEMP TABLE scratch (total bigint)")
    report("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", "INSERT INTO scratch SELECT sum(balance) FROM accounts")
    mover("UPDATE accounts SET balance = 90")
    code = report.error("COMMIT")
    expect(code is None, f"a READ ONLY DEFERRABLE transaction got {code}")


@case("promise")
def a_read_only_report_updates_its_scratch_table_by_a_join(db):
    report = db.session()
    report("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)")
    report("CREATE TEMP TABLE scratch (id int, balance int)", "INSERT INTO scratch VALUES (1, 0)", "BEGIN READ ONLY")
    code = report.error("UPDATE scratch s SET balance = a.balance FROM accounts a WHERE a.id = s.id")
    expect(code is None, f"it got {code}")


@case("promise")
def an_indexed_outboxs_relay_is_not_failed_by_rows_past_its_horizon(db):
    """With no level named. The new row is past the horizon, so it is in neither the poll's range nor its result."""
    relay, writer = db.session(0), db.session(1)
    relay(
        "CREATE TABLE outbox (id bigserial PRIMARY KEY, writer xid8 NOT NULL DEFAULT pg_current_xact_id(), body int)",
        "CREATE INDEX ON outbox (writer, id)",
        "CREATE TABLE progress (relay int PRIMARY KEY, writer xid8, id bigint)",
    )
    for _ in range(20):
        writer("INSERT INTO outbox (body) SELECT generate_series(1, 100)")
    relay("INSERT INTO progress SELECT 1, writer, id - 5 FROM outbox ORDER BY id DESC LIMIT 1", "ANALYZE outbox")
    [(last, number)] = relay("BEGIN", "SELECT writer::text, id FROM progress WHERE relay = 1 FOR UPDATE")
    writer("INSERT INTO outbox (body) VALUES (0)")
    poll = f"SELECT * FROM outbox WHERE (writer, id) > ('{last}', {number}) AND writer < pg_snapshot_xmin(pg_current_snapshot()) ORDER BY writer, id LIMIT 100"
    code = relay.error(poll, "UPDATE progress SET id = id + 5 WHERE relay = 1", "COMMIT")
    expect(code is None, f"the only relay, which locked first and read by an indexed column, got {code}")
