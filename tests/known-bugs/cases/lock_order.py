"""Locks that are taken out of order: journal/bugs/bx-order-of-locks-across-a-split.md."""

import time

from rig import case, expect, waiting

READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"


@case("promise", control=False)
def a_query_that_waits_through_a_split_takes_no_later_row_meanwhile(db):
    """Its write is sent again to both halves at once."""
    holder, waiter, other = db.session(0), db.session(1), db.session(0)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 200), 0")

    def free():
        return [id for (id,) in other("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED")]

    # A large update takes the rows of all the other shards while it waits, which shows those of the first row's.
    holder(READ_COMMITTED, "SELECT FROM t WHERE id = 1 FOR UPDATE")
    waiter(READ_COMMITTED, "SELECT 1")
    update = waiting(waiter, "UPDATE t SET n = 1")
    later = free()
    holder("ROLLBACK")
    update.result()
    waiter("ROLLBACK")

    holder(READ_COMMITTED, "SELECT FROM t WHERE id = 1 FOR UPDATE")
    waiter(READ_COMMITTED, "SELECT 1")
    query = waiting(waiter, f"SELECT FROM t WHERE id IN {(1, *later)} ORDER BY id FOR UPDATE")
    for shard, *_ in other("SELECT * FROM ledgerline.shards"):
        db.command("split", shard)
    time.sleep(1)
    taken = sorted(set(later) - set(free()))
    holder("ROLLBACK")
    query.result()
    expect(not taken, f"it took {len(taken)} rows ahead of the first")
