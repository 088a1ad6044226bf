"""A consumer of the change feed of two banks, by `pgoutput`. Every few seconds it connects again, and goes on from its last commit."""

import contextlib
import select
import struct
from collections import Counter
from collections.abc import Iterator

import psycopg
from bank import ACCOUNTS, OPENING
from client import Client, Failed, now
from cluster import COORDINATORS
from history import History, Verdicts
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGconn

BANKS = ("plain", "reservable")
# How far behind the end of the run the consumer may be.
MOST_LAG_SECONDS = 60
FINAL: dict[str, str] = {}


def setup() -> Iterator[str]:
    yield f"CREATE PUBLICATION banks FOR TABLE {', '.join(f'{bank}, {bank}_transfers' for bank in BANKS)}"
    yield "SELECT pg_create_logical_replication_slot('banks', 'pgoutput')::text"


def receive(wire: PGconn, deadline: float) -> bool:
    select.select([wire.socket], [], [], 0.1)
    wire.consume_input()
    return bool(now() < deadline)


def messages(wire: PGconn, position: int, deadline: float) -> Iterator[bytes]:
    start = f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"
    wire.send_query(f"START_REPLICATION SLOT banks LOGICAL {start} (proto_version '1', publication_names 'banks')".encode())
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


def new_row(message: bytes) -> list[int | None]:
    """The last tuple of an Insert or an Update. These tables have only numbers and a boolean, which is left as None."""
    at, row = 5, list[int | None]()
    while at < len(message):
        (count,), at, row = struct.unpack_from(">h", message, at + 1), at + 3, []
        for _ in range(count):
            size = struct.unpack_from(">i", message, at + 1)[0] + 4 if message[at : at + 1] == b"t" else 0
            text, at = message[at + 5 : at + 1 + size], at + 1 + size
            row.append(int(text) if text.lstrip(b"-").isdigit() else None)
    return row


def consume(client: Client) -> None:
    client.memory = client.memory or [0]
    began, tables, rows = now(), {}, list[object]()
    try:
        host = COORDINATORS[client.pick(*COORDINATORS)]
        with contextlib.closing(psycopg.connect(host=host, port=5433, replication="database", autocommit=True, connect_timeout=3)) as connection:
            for message in messages(wire := connection.pgconn, client.memory[0], began + client.pick(1, 4, 12)):
                match message[:1]:
                    case b"R":
                        tables[message[1:5]] = message[5:].split(b"\0")[1].decode()
                    case b"I" | b"U":
                        rows.append([tables[message[1:5]], *new_row(message)])
                    case b"D" | b"T":
                        rows.append(["removal"])
                    case b"C":
                        commit, end = struct.unpack_from(">QQ", message, 2)
                        client.record.event("fed", lsn=commit, rows=rows)
                        client.memory, rows = [end], []
                        wire.put_copy_data(b"r" + struct.pack(">QQQq?", end, end, end, 0, False))
                        wire.flush()
    except Failed as failure:
        client.record.event("feed-error", sent=began, code=failure.code, message=failure.message)
    except psycopg.OperationalError as error:
        client.record.event("feed-error", sent=began, code="lost", message=str(error))


CREW = [(consume, 1, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    balances = {(bank, account): OPENING for bank in BANKS for account in range(ACCOUNTS)}
    given, last_lsn, last_commit = Counter[int](), 0, 0
    for fed in history.of("fed"):
        moved, due, transfers = Counter[tuple[str, int]](), Counter[tuple[str, int]](), []
        for table, *row in fed["rows"]:
            if table in BANKS:
                moved[table, row[0]] += row[1] - balances[table, row[0]]
                balances[table, row[0]] = row[1]
            elif verdicts.expect("feed", table != "removal", "the feed removed a row", fed):
                bank, (id, payer, payee, amount) = table.removesuffix("_transfers"), row[1:5]
                due.update({(bank, payer): -amount, (bank, payee): amount})
                transfers.append(id)
        given.update(transfers)
        commits = [history.ops[id]["commit"] for id in transfers if history.ops[id].get("commit")]
        verdicts.expect("feed", moved == due, f"a transaction of the feed moved {dict(moved)}, and its transfers make {dict(due)}", fed)
        verdicts.expect("feed", fed["lsn"] > last_lsn and all(it > last_commit for it in commits), "the feed went back", fed)
        last_lsn, last_commit = fed["lsn"], max([last_commit, *commits])
    for error in history.of("feed-error"):
        verdicts.expect("feed", error["code"] in ("lost", "55006", "40001", "40003", "57P01", "08006"), f"the feed got {error['code']}: {error['message']}", error)
    if history.of("fed", "feed-error"):
        there = Counter(row[1] for bank in BANKS for row in history.final(f"{bank}_transfers"))
        reached = max(last_commit, history.floor(history.of("fault")[-1]["done"] - MOST_LAG_SECONDS))
        missed = [id for id in there - given if history.commit_bounds(history.ops[id])[1] <= reached]
        verdicts.expect("feed", not missed, f"the feed lacks {len(missed)} transfers, such as {missed[:5]}")
        verdicts.expect("feed", not given - there, f"the feed gave these twice, or though they did not commit: {list(given - there)[:5]}")
