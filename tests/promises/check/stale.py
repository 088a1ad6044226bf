"""Withdrawals that take turns under a lock outside the database, with no isolation level named.

One client stages each race on an account of its own, so it knows whether a read was stale: its rival's withdrawal is acknowledged,
through another coordinator, between the transaction's snapshot and its second read.
"""

from collections.abc import Iterator

from client import Client, Failed, Op
from history import History, Verdicts

OPENING, WITHDRAWN = 100, 60
READS = {
    "scan": "SELECT sum(amount) FROM vault_entries WHERE account = %s",
    "key": "SELECT balance FROM vaults WHERE id = %s",
}
# What the transaction does once it has read. All but the last two act on what it saw.
ACTS = {
    "insert": "INSERT INTO vault_acts VALUES (%s)",
    "lock": "SELECT FROM vault_doors WHERE id = %s FOR UPDATE",
    "draw": "SELECT nextval('vault_numbers'), %s::bigint",
    "commit-an-earlier-write": None,
    "audit": None,
}
FINAL = {"vault_acts": "SELECT op FROM vault_acts"}


def setup() -> Iterator[str]:
    yield "CREATE TABLE vaults (id bigint PRIMARY KEY, balance int)"
    yield "CREATE TABLE vault_entries (account bigint, entry int, amount int, PRIMARY KEY (account, entry))"
    yield "CREATE TABLE vault_keepers (id bigint PRIMARY KEY, visits int)"
    yield "CREATE TABLE vault_doors (id bigint PRIMARY KEY)"
    yield "CREATE TABLE vault_acts (op bigint PRIMARY KEY)"
    yield "CREATE SEQUENCE vault_numbers"


def open_vault(client: Client) -> Op:
    with client.op("vault", wrote=True) as op:
        rows = {"vaults": f"%s, {OPENING}", "vault_entries": f"%s, 0, {OPENING}", "vault_keepers": "%s, 0", "vault_doors": "%s"}
        op.whole("BEGIN", *((f"INSERT INTO {table} VALUES ({row})", op["id"]) for table, row in rows.items()), "COMMIT")
    return op


def withdraw(client: Client, vault: int, changes_first_read: bool) -> Op:
    with client.op("withdrawal", elsewhere=True, wrote=True) as op:
        statements = [
            (f"INSERT INTO vault_entries VALUES (%s, 1, -{WITHDRAWN})", vault),
            (f"UPDATE vaults SET balance = balance - {WITHDRAWN} WHERE id = %s", vault),
            *[("UPDATE vault_keepers SET visits = visits + 1 WHERE id = %s", vault)] * changes_first_read,
        ]
        op.run(client.chance(0.5), "BEGIN", *statements, "COMMIT")
    return op


def act(op: Op, vault: int) -> None:
    """Under a savepoint, a refused act is tried again, and must be refused again."""
    if not (sql := ACTS[op["act"]]):
        return
    statement = (sql, op["id"] if op["act"] == "insert" else vault)
    if op["tries_twice"]:
        op("SAVEPOINT s")
        try:
            op(*statement)
            op["has_acted"] = True
        except Failed as failure:
            if failure.code != "40001":
                raise
            op("ROLLBACK TO s")
    if "has_acted" not in op:
        op(*statement)
        op["has_acted"] = True


def take_turns(client: Client) -> None:
    if (opened := open_vault(client))["outcome"] != "ok":
        return
    vault, what = opened["id"], client.pick(*ACTS)
    facts = dict(act=what, read=client.pick(*READS), tries_twice=client.chance(0.2), is_first_read_changed=client.chance(0.7))
    with client.op("second-withdrawal", locks_first=what != "audit" and client.chance(0.2), **facts) as op:
        op.run(False, "BEGIN", ("SELECT visits FROM vault_keepers WHERE id = %s", vault))
        if what == "commit-an-earlier-write":
            op(ACTS["insert"], op["id"])
        if withdraw(client, vault, op["is_first_read_changed"])["outcome"] != "ok":
            op.roll_back()
        if op["locks_first"]:
            op(ACTS["lock"], vault)
        op["saw"] = op(READS[op["read"]], vault)[0][0]
        act(op, vault)
        op("COMMIT")


CREW = [(take_turns, 3, 0.02)]


def check(history: History, verdicts: Verdicts) -> None:
    written = {id for (id,) in history.final("vault_acts")}
    for op in history.of("second-withdrawal"):
        if op["act"] in ("insert", "commit-an-earlier-write"):
            verdicts.fate(op, op["id"] in written, "a second withdrawal")
        if op["act"] == "audit":
            is_conflict = "could not serialize" in op.get("message", "")
            verdicts.expect("causes", not is_conflict, "a transaction that only read failed for a conflict", op)
        if "saw" not in op:
            continue
        is_current = op["saw"] == OPENING - WITHDRAWN
        is_of_one_snapshot = op["saw"] == OPENING or (is_current and not op["is_first_read_changed"])
        verdicts.expect("snapshots", is_of_one_snapshot, f"a transaction read {op['saw']}, which does not fit its first read", op)
        if op["locks_first"]:
            verdicts.expect("stale", is_current, "a read was older than a lock that its transaction had taken", op)
        elif not is_current and op["act"] != "audit":
            has_acted = op.get("has_acted") or op["outcome"] == "ok" or op["id"] in written
            verdicts.expect("stale", not has_acted, f"a transaction went on to {op['act']} after a stale read", op)
