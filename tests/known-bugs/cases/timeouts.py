"""journal/bugs/bx-timeout-of-a-whole-transaction.md."""

import time

from rig import case, expect


@case("promise")
def a_timeout_stops_a_transaction_that_was_sent_whole_on_time(db):
    """Promise 34. Its timer starts only once it is run a statement at a time (sql/src/session/mod.rs)."""
    holder, waiter = db.session(0), db.session(1)
    write = "UPDATE t SET n = 1 WHERE id = 1"
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    waiter(write, "SET statement_timeout = '4s'", write)
    holder("BEGIN", write)
    began = time.monotonic()
    error = waiter.error(write)
    waited = time.monotonic() - began
    expect(error == "57014" and waited < 4.8, f"a timeout of 4 s gave {error} after {waited:.1f} s")
