"""A consumer of a change feed, by `pgoutput`. Every few seconds it connects again, and goes on from its last commit.

The verdict plays what it was sent into a copy. That must balance after every commit, and equal its source at the end.
The feed carries tables of other workloads too. Those here add changes of key, of partition and of unique values, and an outbox.
"""

import contextlib
import multiprocessing
import random
import select
import struct
import time
from collections import Counter
from collections.abc import Iterator
from typing import Any

import psycopg
from client import LEVELS, Client, Failed, Record, now, send
from cluster import COORDINATORS, Cluster
from faults import until
from history import History, Verdicts
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGconn

JARS, CATCH_UP_SECONDS = 30, 120
# The columns that the copy keeps, of which the first is the key. All are integers.
COLUMNS = {"jars": ["id", "coins", "label"], "letters": ["op"], "drafts": ["id", "mark", "tally"], "wallets": ["id", "cents"]}
for book in ("bare", "escrow", "counted", "parted", "fired"):
    COLUMNS |= {f"{book}_acc": ["id", "balance", "opening"], f"{book}_mv": ["id", "amount"]}
# Each commit leaves the sum of these, over any one table, as it was.
WEIGHTS = {"coins": 1, "cents": 1, "balance": 1, "opening": -1}
PASSING = ("lost", "55006", "40001", "40003", "57P01", "57P03", "08006")
LAST_LETTER = ["I", "letters", None, [-1]]
FINAL = {f"fed-{table}": f"SELECT {', '.join(columns)} FROM {table}" for table, columns in COLUMNS.items()}


def setup() -> Iterator[str]:
    yield "CREATE TABLE jars (id int PRIMARY KEY, coins bigint, label bigint, UNIQUE (label, id)) PARTITION BY RANGE (id)"
    yield "CREATE TABLE jars_low PARTITION OF jars FOR VALUES FROM (MINVALUE) TO (0)"
    yield "CREATE TABLE jars_high PARTITION OF jars DEFAULT"
    yield f"INSERT INTO jars SELECT n, 0, n FROM generate_series(1, {JARS}) AS n"
    yield "CREATE TABLE letters (op bigint PRIMARY KEY)"


def stir(client: Client) -> None:
    low, high = sorted(client.random.sample(range(1, JARS + 1), 2))
    both = f"WHERE id IN ({low}, {high}, {-low}, {-high})"
    pour = f"UPDATE jars SET coins = coins + CASE abs(id) WHEN {low} THEN -1 ELSE 1 END {both}"
    with client.op("stir") as op:
        extra = client.pick(
            [],
            [f"UPDATE jars SET id = -id {both}"],
            [f"UPDATE jars SET label = {client.pick(op['id'], 'NULL')} {both}"],
            ["SAVEPOINT s", f"DELETE FROM jars {both}", "ROLLBACK TO s"],
        )
        op.run(client.chance(0.5), f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)}", pour, *extra, "COMMIT")


def post_letter(client: Client) -> None:
    """A row of an outbox, which is deleted at once: by a later request, by the next transaction of its pipeline, or by its own."""
    with client.op("letter", form=client.pick("later", "next", "own")) as op:
        insert, delete = ("INSERT INTO letters VALUES (%s)", op["id"]), ("DELETE FROM letters WHERE op = %s", op["id"])
        op.run(op["form"] != "later", "BEGIN", insert, *["COMMIT", "BEGIN"] * (op["form"] != "own"), delete, "COMMIT")


CREW = [(stir, 2, 0.05), (post_letter, 1, 0.1)]


def confirm(wire: PGconn, position: int) -> None:
    wire.put_copy_data(b"r" + struct.pack(">QQQq?", position, position, position, 0, False))
    wire.flush()


def receive(wire: PGconn, deadline: float) -> bool:
    select.select([wire.socket], [], [], 0.1)
    wire.consume_input()
    return bool(now() < deadline)


def messages(wire: PGconn, position: int, deadline: float) -> Iterator[bytes]:
    start = f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"
    wire.send_query(f"START_REPLICATION SLOT fed LOGICAL {start} (proto_version '1', publication_names 'fed')".encode())
    while receive(wire, deadline):
        if wire.is_busy() or not (result := wire.get_result()):
            continue
        if result.status != ExecStatus.COPY_BOTH:
            raise Failed((result.error_field(DiagnosticField.SQLSTATE) or b"lost").decode(), result.error_message.decode())
        while (chunk := wire.get_copy_data(1))[0] >= 0:
            if bytes(chunk[1][:1]) == b"w":
                yield bytes(chunk[1][25:])
            elif not chunk[0] and not receive(wire, deadline):
                return


def relation(message: bytes) -> tuple[str, list[str]]:
    _, table, rest = message[5:].split(b"\0", 2)
    names, rest = [], rest[3:]
    while rest:
        name, rest = rest[1:].split(b"\0", 1)
        names.append(name.decode())
        rest = rest[8:]
    return table.decode(), names


def change(message: bytes, table: str, names: list[str]) -> list[Any]:
    """An Insert, Update or Delete, as its letter, its table, the old key if one was sent, and the new row."""
    at, tuples = 5, {}
    while at < len(message):
        is_new, at, row = message[at : at + 1] == b"N", at + 3, {}
        for name in names:
            size = struct.unpack_from(">i", message, at + 1)[0] + 4 if message[at : at + 1] == b"t" else 0
            row[name], at = message[at + 5 : at + 1 + size], at + 1 + size
        tuples[is_new] = [int(row[name]) if row[name] else None for name in COLUMNS[table]]
    return [chr(message[0]), table, tuples.get(False, [None])[0], tuples.get(True)]


class Consumer:
    """A process of its own, which ends when it has been sent the last letter."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.record, self.random = Record(cluster.folder / "record" / "feed.jsonl"), random.Random(seed)
        self.position, self.is_over = 0, False
        self.process = multiprocessing.get_context("fork").Process(target=self.run)

    def start(self) -> None:
        """No client has begun yet, so the first copy is as of the slot."""
        send(f"CREATE PUBLICATION fed FOR TABLE {', '.join(COLUMNS)} WITH (publish_via_partition_root)")
        send("SELECT pg_create_logical_replication_slot('fed', 'pgoutput')::text")
        self.record.event("first-copy", tables=dict(zip(COLUMNS, send(*FINAL.values()), strict=True)))
        self.process.start()

    def finish(self) -> None:
        until(lambda: send("INSERT INTO letters VALUES (-1) ON CONFLICT DO NOTHING"), 30, pause=1)
        self.process.join(CATCH_UP_SECONDS)
        self.process.kill()

    def run(self) -> None:
        while not self.is_over:
            began, host = now(), self.random.choice(list(COORDINATORS.values()))
            try:
                connection = psycopg.connect(host=host, port=5433, replication="database", autocommit=True, connect_timeout=3)
                with contextlib.closing(connection):
                    self.consume(connection.pgconn, began + self.random.choice((1, 4, 12)))
            except Failed as failure:
                self.record.event("feed-error", sent=began, code=failure.code, message=failure.message)
            except psycopg.OperationalError as error:
                self.record.event("feed-error", sent=began, code="lost", message=str(error))
            time.sleep(0.1)

    def consume(self, wire: PGconn, deadline: float) -> None:
        tables, changes = {}, list[list[Any]]()
        for message in messages(wire, self.position, deadline):
            match message[:1]:
                case b"R":
                    tables[message[1:5]] = relation(message)
                case b"I" | b"U" | b"D":
                    changes.append(change(message, *tables[message[1:5]]))
                case b"T":
                    changes += [["T", tables[message[at : at + 4]][0], None, None] for at in range(6, len(message), 4)]
                case b"C":
                    commit, self.position = struct.unpack_from(">QQ", message, 2)
                    self.record.event("fed", lsn=commit, changes=changes)
                    if LAST_LETTER in changes:
                        self.is_over = True
                        return
                    changes = []
                    confirm(wire, self.position)


def weight(table: str, row: list[int] | None) -> int:
    return sum(WEIGHTS[name] * value for name, value in zip(COLUMNS[table], row, strict=True) if name in WEIGHTS) if row else 0


def play(copy: dict[str, dict[int, list[int]]], changes: list[list[Any]]) -> list[str]:
    """Applies one commit, and returns what was wrong with it."""
    gains, flaws = Counter[str](), []
    for kind, table, old_key, row in changes:
        rows = copy[table]
        if kind == "T":
            gains[table] -= sum(weight(table, it) for it in rows.values())
            rows.clear()
            continue
        old = rows.pop(row[0] if old_key is None else old_key, None)
        if (old is None) != (kind == "I") or (row and row[0] in rows):
            flaws.append(f"{[kind, table, old_key, row]} met the row {old}")
        if row:
            rows[row[0]] = row
        gains[table] += weight(table, row) - weight(table, old)
    return flaws + [f"{table} gained {gain}" for table, gain in gains.items() if gain]


def check(history: History, verdicts: Verdicts) -> None:
    for first in history.of("first-copy"):
        copy, last, letters = {table: {row[0]: row for row in rows} for table, rows in first["tables"].items()}, 0, Counter[int]()
        for fed in history.of("fed"):
            flaws = play(copy, fed["changes"]) + ["its LSN went back"] * (fed["lsn"] <= last)
            verdicts.expect("feed", not flaws, f"a commit of the feed did not fit the copy: {flaws[:3]}", fed)
            letters.update(row[0] for kind, table, _, row in fed["changes"] if (kind, table) == ("I", "letters"))
            last = fed["lsn"]
        for error in history.of("feed-error"):
            verdicts.expect("feed", error["code"] in PASSING, f"the feed got {error['code']}: {error['message']}", error)
        if not verdicts.expect("feed", letters[-1], f"the feed had not caught up {CATCH_UP_SECONDS} s after the last write"):
            return
        for table, rows in copy.items():
            source = {row[0]: row for row in history.final(f"fed-{table}")}
            odd = [(rows.get(key), source.get(key)) for key in rows | source if rows.get(key) != source.get(key)]
            verdicts.expect("feed", not odd, f"the copy of {table} and its source differ in {len(odd)} rows, such as {odd[:3]}")
        for op in history.of("letter"):
            count = letters[op["id"]]
            text = f"a row that was deleted by the {op['form']} transaction was sent {count} times"
            verdicts.expect("outbox", (op["outcome"] == "ok") <= count <= 1, text, op)
