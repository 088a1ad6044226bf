"""Writers that wait for a row with very large values (promises 11 and 43)."""

import time
from pathlib import Path

from rig import beside, case, expect


@case("crash", control=False)
def waiting_writers_keep_a_data_node_within_twice_its_memory(db):
    """It shows only now and then. journal/bugs/e6-uncounted-memory-at-data-nodes.md."""
    holder, values = db.session(), ", ".join(f"{column} = (SELECT repeat('{column}', 15000000))" for column in "abcd")
    holder("CREATE TABLE t (id int PRIMARY KEY, a text, b text, c text, d text)", "INSERT INTO t VALUES (1)", "BEGIN", "DELETE FROM t")
    waiters = []
    for session in [db.session(number) for number in range(44)]:
        waiters.append(beside(session.error, "SET statement_timeout = '15s'", f"UPDATE t SET {values} WHERE id = 1"))
        time.sleep(0.2)
    for waiter in waiters:
        waiter.result()
    peaks = {name: int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for name, pid in db.pids.items()}
    expect(max(peaks.values()) <= 2048, f"the peaks in MiB were {peaks}")
