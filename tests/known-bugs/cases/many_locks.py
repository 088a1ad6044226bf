"""Transactions that lock tens of millions of rows: journal/bugs/bx-locks-fill-a-node.md."""

import os

from rig import case, expect


@case("promise", control=False, seconds=400)
def a_transaction_may_write_the_children_of_any_number_of_parents(db):
    """Promise 41. Each child locks its parent, and a hash of each lock stays in memory (shard/src/footprint.rs, `check_locks`).
    The data nodes are given little memory, so that the bound comes sooner."""
    os.environ["LEDGERLINE_MEMORY"] = "256MiB"
    for node in db.nodes("data"):
        db.restart(node["name"])
    session, rows = db.session(), "SELECT 1, generate_series(1, 5000000)"
    session("CREATE TABLE parent (o int, n int, PRIMARY KEY (o, n))", f"INSERT INTO parent {rows}")
    session("CREATE TABLE child (o int, n int, PRIMARY KEY (o, n), FOREIGN KEY (o, n) REFERENCES parent)")
    error = session.error(f"INSERT INTO child {rows}")
    expect(not error, f"inserting the children failed with {error}")
