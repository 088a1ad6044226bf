"""Sessions that each fill a temporary table of the same name."""

import time
from collections import defaultdict
from collections.abc import Iterator

from client import Client
from history import History, Verdicts

BATCH_ROWS, MOST_BATCHES = 20, 30
FINAL: dict[str, str] = {}


def setup() -> Iterator[str]:
    yield from ()


def fill(client: Client) -> None:
    with client.op("scratch-table") as table:
        table("CREATE TEMP TABLE scratch (op bigint, n int, PRIMARY KEY (n, op))")
    for _ in range(client.random.randint(1, MOST_BATCHES) if table["outcome"] == "ok" else 0):
        if table.session.connection.closed or client.shift.is_resting.value:
            break
        if client.chance(0.5):
            with client.op("scratch-write", table=table["id"]) as op:
                op.run(False, "BEGIN", (f"INSERT INTO scratch SELECT %s::bigint, generate_series(1, {BATCH_ROWS})", op["id"]))
                op("COMMIT") if client.chance(0.8) else op.roll_back()
        else:
            with client.op("scratch-read", table=table["id"]) as op:
                op["batches"] = op("SELECT op, count(*) FROM scratch GROUP BY op")
        time.sleep(0.2)
    table.session.close()


CREW = [(fill, 2, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    writes = defaultdict(list)
    for op in history.of("scratch-write"):
        writes[op["table"]].append(op)
    for op in history.of("scratch-read"):
        if "batches" in op:
            earlier = [it for it in writes[op["table"]] if it["sent"] < op["sent"]]
            least, most = ({(it["id"], BATCH_ROWS) for it in earlier if it["outcome"] in outcomes} for outcomes in (["ok"], ["ok", "unknown"]))
            verdicts.expect("temporary", least <= set(map(tuple, op["batches"])) <= most, f"a temporary table had {op['batches']}, and was given {least}", op)
