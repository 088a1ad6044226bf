"""journal/bugs/ax-what-a-needless-leap-costs.md."""

import os
import time

from rig import Cluster, case, expect

ORACLES = "oracle-1", "oracle-2", "oracle-3"
MIB = 1 << 20


def stored_mib(db: Cluster) -> int:
    return int(db.session()("SELECT sum(bytes) FROM ledgerline.shards")[0][0]) // MIB


@case("promise", control=False)
def a_table_dropped_just_before_recover_keep_later_gives_up_its_space(db: Cluster) -> None:
    session = db.session()
    session("CREATE TABLE t AS SELECT g AS id, gen_random_uuid() || repeat('x', 1000) AS body FROM generate_series(1, 20000) g")
    session("CREATE TABLE u (id int PRIMARY KEY)", "DROP TABLE t")
    time.sleep(2)
    # The last copy must be behind. Without these two lines the space is given up.
    db.kill("data-3")
    session("INSERT INTO u VALUES (1)")
    db.kill("data-1", "data-2")
    db.restart("data-3")
    db.command("recover", "--yes", "--keep-later").check_returncode()

    os.environ["LEDGERLINE_RETENTION"] = "2s"
    for oracle in ORACLES:
        db.restart(oracle).check_returncode()
    deadline = time.monotonic() + 45
    while (left := stored_mib(db)) and time.monotonic() < deadline:
        time.sleep(1)
    expect(not left, f"its shards still store {left} MiB")
