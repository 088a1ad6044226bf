"""LOCK TABLE beside a reader: journal/bugs/bx-lock-table-fails-a-reader.md."""

from rig import case, waiting


@case("promise")
def a_lock_on_a_table_fails_no_read_committed_transaction_that_has_read_it(db):
    """The LOCK does not wait for the reader, which then gets 40001 though no definition has changed."""
    reader, locker = db.session(0), db.session(1)
    reader("CREATE TABLE prices (n int)", "CREATE TABLE orders (id int PRIMARY KEY)")
    reader("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT * FROM prices")
    locked = waiting(locker, "BEGIN", "LOCK TABLE prices", "COMMIT")
    reader("INSERT INTO orders VALUES (1)", "COMMIT")
    locked.result()


@case("promise", control=False)
def a_migration_fails_no_read_committed_transaction_that_has_prepared_a_write(db):
    """PostgreSQL has the migration wait. journal/bugs/cx-parameters-read-before-a-migration.md."""
    writer, owner = db.session(0), db.session(1)
    writer("CREATE TABLE prices (n int)")
    writer("BEGIN ISOLATION LEVEL READ COMMITTED", "PREPARE put AS INSERT INTO prices VALUES ($1)")
    owner("ALTER TABLE prices ALTER n TYPE bigint")
    writer("EXECUTE put(1)", "COMMIT")
