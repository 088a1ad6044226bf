"""Pipelines of many whole transfers, with identities, foreign keys, functions, triggers, partitions and hot rows, beside migrations.

Each transfer is between a shared account and one that only its client uses. So the client knows what each answer must be:
the balance that is returned, whether a debit is declined, and whether an id is a repeat. After a doubt it opens a new account.
"""

import contextlib
import itertools
import random
import re
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from typing import Any

import psycopg
from psycopg.pq import ExecStatus

from client import BEGAN, HUNG_SECONDS, LEVELS, LOOK_SECONDS, Client, Failed, Op, Session, answer, now
from cluster import COORDINATORS
from history import History, Verdicts
from service import check_stuck

BOOKS = ("bare", "escrow", "counted", "parted", "fired")
NUMBERED = ("escrow", "counted", "fired")
# Account 0 is often empty. The other shared ones never are.
SHARED, RICH, OPENING, LONGEST = 12, 10**15, 3000, 200
Statements = list[tuple[Any, ...]]
End = tuple[list[Any], Failed | None]
Line = dict[str, Any]


def function(book: str) -> str:
    legs = f"""UPDATE {book}_acc SET balance = balance - money WHERE id = source;
        UPDATE {book}_acc SET balance = balance + money, at = now() WHERE id = target;""" * (book != "fired")
    return f"""CREATE OR REPLACE FUNCTION {book}_pay(request bigint, source bigint, target bigint, label int, money bigint) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO {book}_mv (id, payer, payee, tag, amount) VALUES (request, source, target, label, money) ON CONFLICT (id) DO NOTHING;
        IF NOT FOUND THEN RETURN 0; END IF; {legs} RETURN 1; END $$"""


def setup() -> Iterator[str]:
    yield "CREATE TABLE tags (id int PRIMARY KEY, n int DEFAULT 0)"
    yield "INSERT INTO tags (id) VALUES (0), (1)"
    yield "CREATE TABLE stems (id int PRIMARY KEY)"
    yield "CREATE TABLE leaves (id bigint PRIMARY KEY, stem int REFERENCES stems ON DELETE CASCADE)"
    for book in BOOKS:
        parts = " PARTITION BY HASH (id)" * (book == "parted")
        link, tag = (f"REFERENCES {book}_acc", "REFERENCES tags") if book != "bare" else ("", "")
        number = "GENERATED ALWAYS AS IDENTITY" * (book in NUMBERED)
        yield f"CREATE TABLE {book}_acc (id bigint PRIMARY KEY, opening bigint, balance bigint NOT NULL CHECK (balance >= 0), at timestamptz){parts}"
        link *= book != "parted"
        yield f"CREATE TABLE {book}_mv (id bigint PRIMARY KEY, seq bigint {number}, payer bigint {link}, payee bigint {link}, tag int {tag}, amount bigint){parts}"
        for table, n in itertools.product(("acc", "mv"), range(3 * bool(parts))):
            yield f"CREATE TABLE {book}_{table}_{n} PARTITION OF {book}_{table} FOR VALUES WITH (MODULUS 3, REMAINDER {n})"
        yield f"INSERT INTO {book}_acc SELECT n, least(n, 1) * {RICH}, least(n, 1) * {RICH} FROM generate_series(0, {SHARED - 1}) AS n"
        yield function(book)
    for table in ("escrow_acc", "fired_acc", "parted_acc"):
        yield f"ALTER TABLE {table} ALTER COLUMN balance SET (reservable = true)"
    yield """CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE fired_acc SET balance = balance - NEW.amount WHERE id = NEW.payer;
        UPDATE fired_acc SET balance = balance + NEW.amount WHERE id = NEW.payee; RETURN NULL; END $$"""
    yield "CREATE TRIGGER fire AFTER INSERT ON fired_mv FOR EACH ROW EXECUTE FUNCTION fire()"


FINAL = {f"{book}_acc": f"SELECT id, balance - opening, balance FROM {book}_acc" for book in BOOKS}
FINAL |= {f"{book}_mv": f"SELECT id, payer, payee, amount, seq FROM {book}_mv" for book in BOOKS}


def with_places(sql: str) -> bytes:
    places = itertools.count(1)
    return re.sub("%s", lambda _: f"${next(places)}", sql).encode()


class Progress:
    """Holds each transfer of a pipeline to the limits of a lone request, counted from the end of the one before.

    An answer shows that a transfer has ended. But a server may keep the answers until the next Sync, so while it is silent,
    another connection looks for the transfers' rows. A row that appears is dated to the look before, which errs against the server.
    """

    def __init__(self, session: Session, book: str, first_id: int, count: int) -> None:
        self.session, self.first_id = session, first_id
        self.sql = f"SELECT max(id) FROM {book}_mv WHERE id IN ({', '.join(str(first_id + n) for n in range(count))})"
        self.looked = began = now()
        # How many transfers had ended, and the earliest and latest time at which the last of them can have.
        self.steps: list[tuple[int, float, float]] = [(0, began, began)]

    def note(self, ended: int, earliest: float) -> None:
        if ended > self.steps[-1][0]:
            earliest = max(earliest, self.steps[-1][1])
            self.steps.append((ended, earliest, now()))
            # A client with less patience is meant to hang up in the middle.
            if self.session.patience == HUNG_SECONDS:
                self.session.deadline = BEGAN + earliest + HUNG_SECONDS

    def look(self) -> None:
        if self.session.patience != HUNG_SECONDS:
            return
        asked, answers = now(), list[Any]()
        with contextlib.suppress(Failed), contextlib.closing(Session(random.choice(list(COORDINATORS)), patience=2)) as other:
            other.send([(self.sql,)], answers)
            if (last := answers[0][0][0]) is not None:
                self.note(last - self.first_id + 1, self.looked)
            self.looked = asked

    def slowest(self) -> list[float]:
        """The longest span in which no transfer is known to have ended."""
        spans = zip((earliest for _, earliest, _ in self.steps), [*(latest for *_, latest in self.steps[1:]), now()], strict=True)
        return list(max(spans, key=lambda span: span[1] - span[0]))


def send_pipeline(op: Op, book: str, transactions: list[Statements], has_syncs: bool) -> list[End]:
    progress = Progress(op.session, book, op["id"] * LONGEST, len(transactions))
    op.session.on_silence = progress.look
    try:
        return send_each_with_a_sync(op.session, transactions, progress) if has_syncs else send_with_one_sync(op.session, transactions)
    finally:
        op.session.on_silence, op["slowest"] = None, progress.slowest()
        if now() - op["sent"] > LOOK_SECONDS:
            op["progress"] = progress.steps


def send_each_with_a_sync(session: Session, transactions: list[Statements], progress: Progress) -> list[End]:
    """Returns (answers, failure) for each transaction. Those that got no answer have the failure that ended the connection."""
    wire, ends = session.wire, list[End]()
    session.deadline, session.failure = time.monotonic() + session.patience, None
    try:
        wire.enter_pipeline_mode()
        texts = {sql: with_places(sql) for it in transactions for sql, *_ in it}
        for sql in texts if session.style == "named" else ():
            if sql not in session.names:
                wire.send_prepare(name := b"s%d" % next(session.serial), texts[sql])
                wire.pipeline_sync()
                while not (result := session.result()) or result.status != ExecStatus.PIPELINE_SYNC:
                    pass
                session.names.update({} if session.failure else {sql: name})
                session.failure = None
        for statements in transactions:
            for sql, *values in statements:
                values = [str(value).encode() for value in values]
                wire.send_query_prepared(session.names[sql], values) if sql in session.names else wire.send_query_params(texts[sql], values)
            wire.pipeline_sync()
        for _ in transactions:
            answers, session.failure = [], None
            while not (result := session.result()) or result.status != ExecStatus.PIPELINE_SYNC:
                if result and not session.failure:
                    answers.append(answer(result))
            ends.append((answers, session.failure))
            progress.note(len(ends), now())
        wire.exit_pipeline_mode()
    except (psycopg.OperationalError, Failed) as error:
        session.close()
        ends += [([], session.failure or (error if isinstance(error, Failed) else Failed("lost", str(error))))] * (
            len(transactions) - len(ends)
        )
    return ends


def send_with_one_sync(session: Session, transactions: list[Statements]) -> list[End]:
    """After an error the rest are skipped."""
    answers, failure, ends = list[Any](), None, list[End]()
    try:
        session.send([it for statements in transactions for it in statements], answers)
    except Failed as error:
        failure = error
    for statements in transactions:
        own, answers = answers[: len(statements)], answers[len(statements) :]
        ends.append((own, None if len(own) == len(statements) else failure))
        if failure and ends[-1][1] and outcome(failure) == "failed":
            failure = Failed("skipped", failure.code)
    return ends


def outcome(failure: Failed | None) -> str:
    return "ok" if not failure else "unknown" if failure.code in ("40003", "lost", "left", "hung") else "failed"


def write(client: Client, book: str, form: str, own: int, id: int, payer: int, payee: int, amount: int) -> Statements:
    row = (id, payer, payee, int(client.chance(0.1)), amount)
    insert = f"INSERT INTO {book}_mv (id, payer, payee, tag, amount) VALUES (%s, %s, %s, %s, %s)"
    if form == "function":
        return [(f"SELECT {book}_pay(%s, %s, %s, %s, %s)", *row)]
    if book == "fired":
        return [(insert, *row)]
    if form == "with":
        sql = f"""WITH made AS ({insert} ON CONFLICT (id) DO NOTHING RETURNING id),
            debit AS (UPDATE {book}_acc SET balance = balance - %s WHERE id = %s AND EXISTS (SELECT FROM made) RETURNING id)
            UPDATE {book}_acc SET balance = balance + %s WHERE id = %s AND EXISTS (SELECT FROM debit)"""
        return [(sql, *row, amount, payer, amount, payee)]
    tails = {own: " RETURNING balance" * (form == "returning")}
    stamp = ", at = now()" * (form == "stamped")
    legs = [
        (f"UPDATE {book}_acc SET balance = balance {sign} %s{stamp} WHERE id = %s{tails.get(it, '')}", amount, it)
        for it, sign in sorted([(payer, "-"), (payee, "+")])
    ]
    return [(insert, *row), *legs] if form == "first" else [*legs, (insert + " RETURNING id, seq" * (form == "returning"), *row)]


def payroll(client: Client) -> None:
    client.is_fickle, client.memory = True, client.memory or [{}]
    book, accounts = client.pick(*BOOKS), client.memory[0]
    if book not in accounts:
        with client.op("open") as op:
            op(f"INSERT INTO {book}_acc (id, opening, balance) VALUES (%s, {OPENING}, {OPENING})", own := 1000 + op["id"])
            accounts[book] = own
        return
    own, forms = (
        accounts.pop(book),
        [client.pick("last", "first", "stamped", "returning", "with", "function") for _ in range(client.pick(1, 1, 3))],
    )
    with client.op("payroll", book=book, own=own, moves=[]) as op:
        has_syncs = op.session.style != "simple" and client.chance(0.6)
        begin = None if has_syncs and client.chance(0.8) else client.pick("BEGIN", *(f"BEGIN ISOLATION LEVEL {it}" for it in LEVELS))
        transactions, is_rough = [], client.chance(0.4)
        for n in range(client.pick(1, 1, 1, 2, 4, 8, 16, 16, 40, client.pick(2, 2, 140))):
            other = client.pick(1, 1, 2, client.random.randrange(1, SHARED), *[0] * is_rough)
            payer, payee = client.pick((own, other), (other, own))
            id = op["id"] * LONGEST + (client.random.randint(0, n) if is_rough and client.chance(0.1) else n)
            move = dict(
                form=client.pick(*forms),
                id=id,
                payer=payer,
                payee=payee,
                amount=client.random.randint(1, (3000 if payer in (0, own) else 2000) if is_rough else 50),
            )
            statements = write(client, book, own=own, **move)
            transactions.append([(begin,), *statements, ("COMMIT",)] if begin else statements)
            op["moves"].append(move)
        op.update(style=op.session.style, has_syncs=has_syncs, begin=begin, setting=op.session.setting, heard=op.session.heard)
        for move, (answers, failure) in zip(op["moves"], send_pipeline(op, book, transactions, has_syncs), strict=True):
            move.update(
                outcome=outcome(failure),
                answers=[it for it in answers if it != "BEGIN"],
                **({"error": failure.code, "message": failure.message[:200]} if failure else {}),
            )
    if all(move["outcome"] != "unknown" for move in op["moves"]):
        accounts[book] = own
        if client.chance(0.5):
            with client.op("payslip", elsewhere=True, book=book, own=own) as read:
                read["balance"] = read(f"SELECT balance FROM {book}_acc WHERE id = %s", own)


def dawdle(client: Client) -> None:
    """Keeps additions to shared accounts open for a while. They come to nothing."""
    book, account, amount = client.pick(*BOOKS), client.pick(0, 0, 1, 2), client.random.randint(1, 2000)
    client.is_fickle, add = True, f"UPDATE {book}_acc SET balance = balance + %s WHERE id = %s"
    with client.op("dawdle", expects=["23514"]) as op:
        op.run(
            False,
            client.pick("BEGIN", *(f"BEGIN ISOLATION LEVEL {it}" for it in LEVELS)),
            "SAVEPOINT s",
            (add, amount := client.pick(amount, -amount), account),
        )
        time.sleep(client.random.uniform(0, 0.03))
        op.run(False, *client.pick(["ROLLBACK"], ["ROLLBACK TO s", "COMMIT"], [(add, -amount, account), "COMMIT"]))


def reconcile(client: Client) -> None:
    book = client.pick(*BOOKS)
    legs = f"SELECT payer AS id, amount FROM {book}_mv UNION ALL SELECT payee, -amount FROM {book}_mv UNION ALL SELECT id, balance - opening FROM {book}_acc"
    off_ledger = f"SELECT id, sum(amount) FROM ({legs}) AS legs GROUP BY id HAVING sum(amount) <> 0"
    off_total = f"SELECT sum(balance - opening), min(balance) FROM {book}_acc HAVING sum(balance - opening) <> 0 OR min(balance) < 0 OR count(*) < {SHARED}"
    orphans = "SELECT id, stem FROM leaves WHERE stem NOT IN (SELECT id FROM stems)"
    with client.op("reconcile", book=book) as op:
        sql = off_ledger if client.chance(0.08) else client.pick(off_total, off_total, orphans)
        op["flaws"] = (
            op(sql) if client.chance(0.5) else op.whole(f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)} READ ONLY", sql, "COMMIT")[1]
        )


def sprout(client: Client) -> None:
    """Children of a hot parent that keeps being deleted."""
    with client.op("sprout", expects=["23503"]) as op:
        op.whole(
            *(
                it
                for n in range(client.pick(1, 4, 12))
                for it in ("BEGIN", ("INSERT INTO leaves VALUES (%s, %s)", op["id"] * LONGEST + n, 1), "COMMIT")
            )
        )


def prune(client: Client) -> None:
    with client.op("prune") as op:
        op.run(client.chance(0.5), f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)}", "DELETE FROM stems WHERE id = 1", "COMMIT")
        time.sleep(0.05)
        op["flaws"] = op("SELECT id, stem FROM leaves WHERE stem NOT IN (SELECT id FROM stems)")
    with client.op("prune") as op:
        op("INSERT INTO stems VALUES (1) ON CONFLICT DO NOTHING")
        op(client.pick("UPDATE tags SET n = n + 1 WHERE id = 0", "SELECT FROM tags WHERE id = 1 FOR UPDATE"))


def migrate(client: Client) -> None:
    """No migration changes what a transfer does."""
    book, part = client.pick(*BOOKS), client.pick(0, 1, 2)
    acc, mv = f"ALTER TABLE {book}_acc", f"ALTER TABLE {book}_mv"
    steps = client.pick(
        [f"{acc} ALTER COLUMN balance SET (reservable = true)"],
        [f"{acc} ALTER COLUMN balance RESET (reservable)"],
        [
            f"{acc} DROP COLUMN IF EXISTS extra",
            f"{acc} ADD COLUMN extra bigint {client.pick('', 'NOT NULL DEFAULT 7', 'DEFAULT (random() * 9)::int')}",
        ],
        [f"{mv} DROP COLUMN IF EXISTS extra", f"{mv} ADD COLUMN extra int DEFAULT 3"],
        [f"{acc} DROP CONSTRAINT IF EXISTS cap", f"{acc} ADD CONSTRAINT cap CHECK (balance < {2 * RICH})"],
        [f"{acc} ALTER COLUMN opening TYPE {client.pick('numeric', 'bigint')}"],
        [f"CREATE INDEX IF NOT EXISTS {book}_ix ON {book}_acc ({client.pick('balance', 'at', 'opening')})"],
        [f"DROP INDEX IF EXISTS {book}_ix"],
        [f"DROP INDEX IF EXISTS {book}_ix"],
        [function(book)],
        ["DROP TRIGGER fire ON fired_mv", "CREATE TRIGGER fire AFTER INSERT ON fired_mv FOR EACH ROW EXECUTE FUNCTION fire()"],
        [
            f"ALTER TABLE parted_acc DETACH PARTITION parted_acc_{part}",
            f"ALTER TABLE parted_acc ATTACH PARTITION parted_acc_{part} FOR VALUES WITH (MODULUS 3, REMAINDER {part})",
        ],
        [
            "LOCK bare_acc",
            "CREATE TABLE bare_copy AS SELECT id, opening, balance FROM bare_acc",
            "TRUNCATE bare_acc",
            "INSERT INTO bare_acc (id, opening, balance) SELECT * FROM bare_copy",
            "DROP TABLE bare_copy",
        ],
    )
    if client.chance(0.5):
        rival = client.pick(*BOOKS)
        race = f"UPDATE {rival}_acc SET balance = (SELECT balance FROM {rival}_acc WHERE id = 1) WHERE id = 1"
        block = f"DO $do$ BEGIN {'; '.join(steps)}; {race}; END $do$"
        steps = client.pick([*steps, race], [race, *steps], [block], ["SAVEPOINT s", *steps, "ROLLBACK TO s", *steps])
    with client.op("remodel", book=book, steps=steps) as op:
        if len(steps) == 1 and client.chance(0.7):
            op(steps[0])
        else:
            op.run(
                client.chance(0.5),
                client.pick("BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"),
                *steps,
                client.pick("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"),
            )
    with client.op("inspect", expects=["42P01", "42704", "55000"]) as op:
        op("SELECT ledgerline.check_index(oid::regclass) FROM pg_class WHERE relkind = 'i' AND relname ~ '_ix$|^parted_acc_._.*idx'")


def watch(client: Client) -> None:
    """Writes down who waits for whom, once a transaction has lasted for long."""
    with client.op("watch") as op:
        if op("SELECT 1 FROM pg_stat_activity WHERE xact_start < now() - interval '12 s' AND state = 'active'"):
            op["views"] = {
                view: op(f"SELECT row_to_json(it)::text FROM {view} AS it LIMIT 200")
                for view in ("pg_stat_activity", "ledgerline.lock_waits")
            }


CREW = [(watch, 1, 2), (payroll, 14, 0.03), (dawdle, 2, 0.03), (reconcile, 2, 0.04), (sprout, 2, 0.01), (prune, 1, 0.5), (migrate, 2, 0.7)]
CAUSED = {
    "23514",
    "23505",
    "25P02",
    "skipped",
    "40001",
    "40P01",
    "40003",
    "53000",
    "55P03",
    "57014",
    "57P01",
    "57P03",
    "08006",
    "lost",
    "left",
    "hung",
}


def check(history: History, verdicts: Verdicts) -> None:
    for op in history.of("dawdle", "remodel"):
        check_stuck(history, verdicts, op, op["sent"], op["done"])
    for op in history.of("reconcile", "prune"):
        if "flaws" in op:
            verdicts.expect("whole", not op["flaws"], f"an audit found {op['flaws'][:4]}", op)
    for book in BOOKS:
        rows = {id: row for id, *row in history.final(f"{book}_mv")}
        ops = sorted((op for op in history.of("payroll", "payslip") if op["book"] == book), key=lambda op: op["sent"])
        check_answers(verdicts, ops, rows)
        if book in NUMBERED:
            check_numbers(verdicts, [op for op in ops if op["kind"] == "payroll"], rows)
        changes = Counter[int]()
        for payer, payee, amount, _ in rows.values():
            changes.update({payer: -amount, payee: amount})
        for id, change, balance in history.final(f"{book}_acc"):
            verdicts.expect(
                "books",
                change == changes[id] and balance >= 0,
                f"{book} account {id} changed by {change}, and its transfers make {changes[id]}",
            )


def is_made(move: Line) -> bool:
    return move.get("outcome") == "ok" and not (move["form"] in ("with", "function") and move["answers"][0] in ("UPDATE 0", [[0]]))


def check_answers(verdicts: Verdicts, ops: list[Line], rows: dict[int, list[Any]]) -> None:
    balances = dict[int, int]()
    for op in ops:
        own, made, is_sure = op["own"], set(), True
        balance = balances.setdefault(own, OPENING)
        if "balance" in op:
            verdicts.expect("in-order", op["balance"] == [[balance]], f"read {op['balance']} after transfers that left {balance}", op)
        twins = Counter((move["id"], move["payer"], move["payee"], move["amount"]) for move in op.get("moves", ()))
        for place, move in enumerate(it for it in op.get("moves", ()) if "outcome" in it):
            id, error, what = move["id"], move.get("error"), f"transfer {place} of a pipeline, {move}, with {balance} in its own account,"
            terms = [move["payer"], move["payee"], move["amount"]]
            is_there, change = rows.get(id, [])[:3] == terms, move["amount"] * (1 if move["payee"] == own else -1)
            is_sure &= move["outcome"] != "unknown"
            verdicts.expect("answers", error != "hung", f"{what} got no answer", op)
            if error:
                verdicts.expect("errors", error in CAUSED, f"{what} failed", op)
            if is_made(move):
                verdicts.expect("saved", is_there, f"{what} is not there at the end", op)
            elif move["outcome"] != "unknown" and twins[(id, *terms)] == 1:
                verdicts.expect("no-trace", not is_there, f"{what} is there at the end", op)
            if not is_sure:
                continue
            if is_made(move):
                balance += change
                due = [
                    "UPDATE 1",
                    "INSERT 0 1",
                    "COMMIT",
                    [[1 if move["form"] == "function" else balance]],
                    [[id, rows.get(id, [None])[-1]]],
                ]
                verdicts.expect(
                    "pipelines",
                    id not in made and balance >= 0 and all(it in due for it in move["answers"]),
                    f"{what} had a wrong answer",
                    op,
                )
                made.add(id)
            elif error == "23514":
                verdicts.expect("pipelines", move["payer"] == 0 or balance + change < 0, f"{what} was declined", op)
            elif error in (None, "23505"):
                verdicts.expect("pipelines", id in made, f"{what} was called a repeat", op)
        balances[own] = balance


def check_numbers(verdicts: Verdicts, ops: list[Line], rows: dict[int, list[Any]]) -> None:
    verdicts.expect("sequences", len({row[3] for row in rows.values()}) == len(rows), "two transfers have one number")
    drawn = [(op, numbers) for op in ops if (numbers := [rows[it["id"]][3] for it in op["moves"] if is_made(it) and it["id"] in rows])]
    drawn.sort(key=lambda it: it[0]["done"])
    ends, highest = [op["done"] for op, _ in drawn], [0, *itertools.accumulate((max(numbers) for _, numbers in drawn), max)]
    for op, numbers in drawn:
        floor = highest[bisect_left(ends, op["sent"])]
        verdicts.expect(
            "sequences",
            numbers == sorted(numbers) and numbers[0] > floor,
            f"a pipeline drew {numbers} after {floor} had been committed",
            op,
        )
