"""Promise 46: dumps that cannot be restored."""

import subprocess

from rig import case, expect

PROGRAMS = "/usr/lib/postgresql/15/bin"


def expect_restored(db, table, *statements, options=()):
    """Dumps what the statements make, and compares the number of rows in `table` with that in its copy."""
    db.session()("CREATE DATABASE original", "CREATE DATABASE restored")
    original, count = db.session(dbname="original"), f"SELECT count(*) FROM {table}"
    original(*statements)
    host, port = db.addresses[0].rsplit(":", 1)
    server = ["--host", host, "--port", port]
    dump = subprocess.run([f"{PROGRAMS}/pg_dump", *server, *options, "original"], capture_output=True, check=True).stdout
    restore = subprocess.run([f"{PROGRAMS}/psql", "-X", *server, "-v", "ON_ERROR_STOP=1", "restored"], input=dump, capture_output=True)
    expect(restore.returncode == 0, f"the restore failed: {restore.stderr[:150].decode(errors='replace')}")
    expect(db.session(dbname="restored")(count) == original(count), "rows are missing")


@case("promise", coordinators=1)
def a_dump_restores_a_row_that_an_added_column_made_too_big(db):
    """journal/bugs/dx-dumps-that-do-not-restore.md."""
    table = ["CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, repeat('x', 16777000))"]
    expect_restored(db, "t", *table, "ALTER TABLE t ADD more text DEFAULT repeat('y', 300)")


@case("promise", coordinators=1)
def a_dump_restores_a_wide_row_as_an_insert(db):
    """journal/bugs/dx-dumps-that-do-not-restore.md."""
    table = ["CREATE TABLE t (id int PRIMARY KEY, body bytea)", "INSERT INTO t VALUES (1, convert_to(repeat('x', 8500000), 'UTF8'))"]
    expect_restored(db, "t", *table, options=["--inserts"])


@case("promise", control=False, coordinators=1)
def a_dump_restores_a_row_of_very_many_tiny_numbers(db):
    """journal/bugs/dx-dumps-that-do-not-restore.md."""
    expect_restored(db, "t", "CREATE TABLE t (a numeric[])", "INSERT INTO t VALUES (array_fill(1e-16383, ARRAY[60000]))")
