"""A dump can be taken beside DDL, and loads whole."""

import os
import subprocess
import tempfile
import time

from rig import beside, case, expect


def load_dump(db, *statements):
    """Dumps a database that has these definitions, and loads it into another as the manual does."""
    port = db.addresses[0].rsplit(":", 1)[1]

    def tool(program, *words, **how):
        return subprocess.run([f"/usr/lib/postgresql/15/bin/{program}", "-h", "127.0.0.1", "-p", port, *words], capture_output=True, text=True, **how)

    db.session()("CREATE DATABASE original", "CREATE DATABASE loaded")
    db.session(dbname="original")(*statements)
    done = tool("psql", "-X", "-v", "ON_ERROR_STOP=1", "-d", "loaded", input=tool("pg_dump", "-d", "original", check=True).stdout)
    expect(not done.returncode, f"the dump does not load: {done.stderr}")
    return db.session(dbname="loaded")


@case("promise", coordinators=1)
def a_dump_of_a_standard_body_that_writes_a_view_through_its_trigger_loads(db):
    loaded = load_dump(
        db,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t VALUES (1, 10)",
        "CREATE VIEW v AS SELECT id, n * 2 AS twice FROM t",
        "CREATE FUNCTION halve() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE public.t SET n = NEW.twice / 2 WHERE id = NEW.id; RETURN NEW; END$$",
        "CREATE TRIGGER halve INSTEAD OF UPDATE ON v FOR EACH ROW EXECUTE FUNCTION halve()",
        "CREATE FUNCTION raise(k int) RETURNS void LANGUAGE sql BEGIN ATOMIC UPDATE v SET twice = twice + 2 WHERE id = k; END",
    )
    expect(loaded("SELECT raise(1)", "SELECT n FROM t") == [(11,)], "the function does something else")


@case("promise", coordinators=1)
def a_parallel_dump_survives_the_creation_of_tables_with_foreign_keys(db):
    session, tables = db.session(), [f"t{n}" for n in range(10)]
    for table in tables:
        session(f"CREATE TABLE {table} (id int PRIMARY KEY, body text)", f"INSERT INTO {table} SELECT n, md5(n::text) FROM generate_series(1, 50000) n")
    others = [db.session() for _ in tables]
    with tempfile.TemporaryDirectory() as place:
        words = ["/usr/lib/postgresql/15/bin/pg_dump", "-h", "127.0.0.1", "-p", db.addresses[0].rsplit(":", 1)[1], "-Fd", "--jobs", "2", "-f", place]
        dump = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
        while dump.poll() is None and not any(it.endswith(".gz") for it in os.listdir(place)):
            time.sleep(0.002)
        creations = [beside(other, f"CREATE TABLE child_of_{it} (parent int REFERENCES {it})") for other, it in zip(others, tables, strict=True)]
        said = dump.communicate(timeout=60)[1]
        [it.result() for it in creations]
        expect(not dump.returncode, said)


def client(db, program, *words, text=None):
    host, port = db.addresses[0].rsplit(":", 1)
    return subprocess.run([f"/usr/lib/postgresql/15/bin/{program}", "-h", host, "-p", port, *words], input=text, capture_output=True, text=True)


def two_databases(db, *statements):
    db.session()("CREATE DATABASE source", "CREATE DATABASE target")
    db.session(dbname="source")(*statements)
    return db.session(dbname="target")


def dump_with_a_disabled_trigger(db, partition):
    target = two_databases(
        db,
        "CREATE TABLE payments (year int, amount int) PARTITION BY RANGE (year)",
        f"CREATE TABLE {partition} PARTITION OF payments FOR VALUES FROM (2000) TO (2020)",
        "CREATE FUNCTION take_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := NEW.amount - 1; RETURN NEW; END'",
        "CREATE TRIGGER fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION take_fee()",
        f"ALTER TABLE {partition} DISABLE TRIGGER fee",
    )
    loaded = client(db, "psql", "-Xq", "target", text=client(db, "pg_dump", "source").stdout)
    [(amount,)] = target("INSERT INTO payments VALUES (2010, 100) RETURNING amount")
    expect((amount, loaded.stderr) == (100, ""), f"a payment of 100 is stored as {amount}, and the load said: {loaded.stderr}")


@case("promise")
def a_dump_of_a_trigger_that_is_disabled_on_one_partition_loads(db):
    """The partition's name sorts before its parent's."""
    dump_with_a_disabled_trigger(db, "archive")


@case("promise")
def a_parallel_restore_keeps_the_tables_of_every_publication(db):
    two_databases(db, *(f"CREATE TABLE t{n} (id int)" for n in range(3)), "CREATE PUBLICATION p FOR TABLE t0, t1, t2")
    with tempfile.TemporaryDirectory() as scratch:
        client(db, "pg_dump", "-Fc", "-f", f"{scratch}/dump", "source")
        for attempt in range(10):
            db.session()(f"CREATE DATABASE target{attempt}")
            loaded = client(db, "pg_restore", "--jobs=4", "-d", f"target{attempt}", f"{scratch}/dump")
            [(published,)] = db.session(dbname=f"target{attempt}")("SELECT count(*) FROM pg_publication_tables")
            expect((published, loaded.returncode) == (3, 0), f"in restore {attempt + 1}, {published} of 3 tables are published: {loaded.stderr}")
