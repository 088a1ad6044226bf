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
