"""Transactions that notify, and sessions that listen for some seconds each."""

import time
from bisect import bisect_right
from collections.abc import Iterator
from itertools import pairwise

from client import Client
from history import History, Verdicts

FINAL = {"announcements": "SELECT op FROM announcements"}


def setup() -> Iterator[str]:
    yield "CREATE TABLE announcements (op bigint PRIMARY KEY)"


def announce(client: Client) -> None:
    with client.op("announcement", wrote=True) as op:
        notify = f"NOTIFY news, '{op['id']}'"
        unheard = client.pick([], [f"SELECT pg_notify('news', '{op['id']}')"], ["SAVEPOINT s", "NOTIFY news, '-1'", "ROLLBACK TO s"])
        statements = ["BEGIN", ("INSERT INTO announcements VALUES (%s)", op["id"]), notify, *unheard]
        if client.chance(0.1):
            op.run(False, *statements)
            op.roll_back()
        op.run(client.chance(0.5), *statements, "COMMIT")


def listen(client: Client) -> None:
    """`asked` is when it sent the last query that was answered. It must have heard all that had committed by then."""
    with client.op("listening", payloads=[]) as op:
        op("LISTEN news")
        op["since"] = op["asked"] = op.session.heard
        for _ in range(client.pick(2, 10, 40)):
            time.sleep(0 if client.shift.is_resting.value else 0.4)
            op("SELECT 1")
            op["asked"] = op.last_sent
            while notification := op.session.wire.notifies():
                op["payloads"].append(int(notification.extra))
    op.session.close()


CREW = [(announce, 2, 0.1), (listen, 2, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    there, announcements = {id for (id,) in history.final("announcements")}, history.of("announcement")
    for op in announcements:
        verdicts.fate(op, op["id"] in there, "a transaction that notified")
    sent = [op["sent"] for op in announcements]
    for op in history.of("listening"):
        if "since" not in op:
            continue
        heard = op["payloads"]
        meanwhile = announcements[bisect_right(sent, op["since"]) : bisect_right(sent, op["asked"])]
        missed = {it["id"] for it in meanwhile if it["outcome"] == "ok" and it["done"] < op["asked"]} - set(heard)
        verdicts.expect("notified", not missed, f"a listener missed {missed}", op)
        verdicts.expect("notified", len(there.intersection(heard)) == len(heard), "a listener heard one twice, or one that did not commit", op)
        bounds = [history.commit_bounds(history.ops[id]) for id in heard if id in there]
        verdicts.expect("notified", all(earlier[0] < later[1] for earlier, later in pairwise(bounds)), "a listener heard commits out of order", op)
