"""Transactions that insert a row and notify of it, and listeners that come and go.

The rows say which notifications were due, and their commit timestamps say in what order. A listener that has heard one
must have heard every earlier one since its LISTEN. It ends by waiting for a last one, so that it cannot miss the rest unnoticed.
"""

import time
from bisect import bisect_right
from collections.abc import Iterator

import psycopg

from client import HUNG_SECONDS, LEVELS, Client, Failed, Op, now
from history import History, Verdicts

FORMS = ("whole", "interactive", "twice", "function", "savepoint", "rollback")
# The payload of a notification that a rollback to a savepoint has taken back.
UNDONE = 0
FINAL = {"notices": "SELECT op FROM notices"}


def setup() -> Iterator[str]:
    yield "CREATE TABLE notices (op bigint PRIMARY KEY)"


def notify(client: Client, form: str | None = None, elsewhere: bool = False) -> Op:
    form = form or client.pick(*FORMS)
    with client.op("notice", elsewhere, form=form, wrote=True) as op:
        plain = f"NOTIFY notices, '{op['id']}'"
        steps = {
            "twice": [plain, plain],
            "function": [("SELECT pg_notify('notices', %s)", str(op["id"]))],
            "savepoint": ["SAVEPOINT s", f"NOTIFY notices, '{UNDONE}'", "ROLLBACK TO s", plain],
        }.get(form, [plain])
        begin = client.pick("BEGIN", *(f"BEGIN ISOLATION LEVEL {it}" for it in LEVELS))
        statements = [begin, ("INSERT INTO notices VALUES (%s)", op["id"]), *steps]
        if form == "rollback":
            op.run(False, *statements)
            op.roll_back()
        op.run(form == "whole", *statements, "COMMIT")
    return op


def hear(op: Op) -> None:
    while notification := op.session.wire.notifies():
        op["payloads"].append(int(notification.extra))


def await_notification(op: Op, payload: int) -> None:
    session = op.session
    session.deadline = time.monotonic() + HUNG_SECONDS
    try:
        while hear(op) or payload not in op["payloads"]:
            session.wait([])
    except psycopg.OperationalError as error:
        raise Failed("lost", str(error)) from None


def listen(client: Client) -> None:
    """Some listeners stay idle, and some run transactions, between which they are to hear."""
    with client.op("listener", payloads=[]) as op:
        try:
            op("LISTEN notices")
            op["since"], is_idle = now(), client.chance(0.5)
            for _ in range(client.pick(1, 4, 12)):
                time.sleep(0.25)
                if not is_idle:
                    op.run(False, "BEGIN", "SELECT FROM notices WHERE op = 0", "COMMIT")
            if (last := notify(client, "whole", elsewhere=True))["outcome"] == "ok":
                op["awaited"] = last["id"]
                await_notification(op, last["id"])
        finally:
            if not op.session.connection.closed:
                hear(op)
            op.session.close()


CREW = [(notify, 2, 0.03), (listen, 3, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    committed = {id for (id,) in history.final("notices")}
    for op in history.of("notice"):
        verdicts.fate(op, op["id"] in committed, "a transaction that notified")
    notices = [op for op in history.of("notice") if op["id"] in committed]
    bounds, sent = {op["id"]: history.commit_bounds(op) for op in notices}, [op["sent"] for op in notices]
    for op in history.of("listener"):
        heard = op["payloads"]
        if "awaited" in op:
            verdicts.expect("notifications", op.get("error") != "hung", "a listener stayed connected, and never heard a notification", op)
        is_sound = len(set(heard)) == len(heard) and all(id in bounds for id in heard)
        verdicts.expect("notifications", is_sound, "a listener heard a notification twice, or one that had not committed", op)
        if not is_sound or not heard:
            continue
        for earlier, later in zip(heard, heard[1:], strict=False):
            is_ordered = bounds[earlier][0] < bounds[later][1]
            verdicts.expect("notifications", is_ordered, f"a listener heard {earlier} before {later}, which committed first", op)
        for notice in notices[bisect_right(sent, op["since"]) : bisect_right(sent, op["done"])]:
            if bounds[notice["id"]][1] < bounds[heard[-1]][0]:
                verdicts.expect(
                    "notifications", notice["id"] in heard, "a listener missed a notification, and heard a later one", op, notice
                )
