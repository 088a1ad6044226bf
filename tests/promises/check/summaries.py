"""A materialized view of the daybook, which is refreshed in both ways while it is read."""

from bisect import bisect_left
from collections.abc import Iterator

from client import Client
from history import History, Verdicts

FINAL: dict[str, str] = {}


def setup() -> Iterator[str]:
    yield "CREATE MATERIALIZED VIEW summary AS SELECT till, count(*) AS legs, sum(cents) AS cents FROM daybook GROUP BY till"
    yield "CREATE UNIQUE INDEX ON summary (till)"


def refresh(client: Client) -> None:
    with client.op("refresh") as op:
        op(f"REFRESH MATERIALIZED VIEW {client.pick('', 'CONCURRENTLY ')}summary")


def read(client: Client) -> None:
    with client.op("summary") as op:
        ((op["legs"], op["cents"]),) = op("SELECT coalesce(sum(legs), 0), coalesce(sum(cents), 0) FROM summary")


CREW = [(refresh, 1, 1.5), (read, 1, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    """The view has all that was acknowledged before its last refresh began, and nothing that was sent after it was read."""
    postings = [history.ops[id] for id, _ in history.final("daybook")]
    sent, acknowledged = sorted(op["sent"] for op in postings), sorted(op["done"] for op in postings if op["outcome"] == "ok")
    refreshes = [op for op in history.of("refresh") if op["outcome"] == "ok"]
    began, ended = [0, *(op["sent"] for op in refreshes)], [op["done"] for op in refreshes]
    for op in history.of("summary"):
        if "legs" in op:
            least, most = 2 * bisect_left(acknowledged, began[bisect_left(ended, op["sent"])]), 2 * bisect_left(sent, op["done"])
            is_sound = op["cents"] == 0 and least <= op["legs"] <= most
            verdicts.expect("summaries", is_sound, f"a view summed {op['legs']} legs to {op['cents']}, where {least} to {most} were due", op)
