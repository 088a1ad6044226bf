"""Migrations as drivers send them, over the extended protocol, beside writers whose statements are parsed as they go or were prepared before.

The writers read a hot row before they change it, so they lose races and are run again unseen while a migration waits for them.
Each migration replaces one column by another that is named for its op, and says so in a table of versions.
"""

import json
import time
from collections import Counter
from collections.abc import Iterator

from client import LEVELS, READ_COMMITTED, Client
from history import History, Verdicts

TILLS = 30
FINAL = {
    "tills": "SELECT id, cash FROM tills",
    "till_moves": "SELECT op, payer, payee FROM till_moves",
    "till_versions": "SELECT op, replaced FROM till_versions",
}
LATEST = "SELECT op FROM till_versions WHERE op NOT IN (SELECT replaced FROM till_versions)"


def setup() -> Iterator[str]:
    yield "CREATE TABLE tills (id int PRIMARY KEY, cash bigint DEFAULT 0, v0 bigint DEFAULT 0)"
    yield f"INSERT INTO tills (id) SELECT generate_series(0, {TILLS - 1})"
    yield "CREATE TABLE till_moves (op bigint PRIMARY KEY, payer int, payee int)"
    yield "CREATE TABLE till_versions (op bigint PRIMARY KEY, replaced bigint)"
    yield "INSERT INTO till_versions VALUES (0, -1)"


def move_cash(client: Client) -> None:
    payer, payee, add = client.pick(0, 1), client.random.randrange(2, TILLS), "UPDATE tills SET cash = cash + %s WHERE id = %s"
    form, begin = client.pick("batch", "batch", "block", "savepoint"), f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)}"
    with client.op("till-move", wrote=True, form=form) as op:
        op.session.style = client.pick("unnamed", "unnamed", "named")
        read, note = "SELECT cash FROM tills WHERE id = %s", "INSERT INTO till_moves VALUES (%s, %s, %s)"
        steps = [(add, 1, payee), (note, op["id"], payer, payee), (read, payer), (add, -1, payer)]
        if form == "batch":
            op.whole(*steps)
            return
        op.run(False, begin, *["SAVEPOINT s"] * (form == "savepoint"))
        op.run(client.chance(0.5), *steps)
        time.sleep(client.random.uniform(0, 0.03))
        op("COMMIT")


def alter(client: Client) -> None:
    with client.op("alteration", wrote=True) as op:
        op.session.style, id = client.pick("unnamed", "named"), op["id"]
        default = client.pick(id, id, f"{id} + (0 * random())::bigint")
        [[old]] = op.run(client.chance(0.5), READ_COMMITTED, f"ALTER TABLE tills ADD COLUMN v{id} bigint DEFAULT {default}", LATEST)[2]
        extra = client.pick(
            [],
            [f"CREATE INDEX ON tills (v{id}, cash)"],
            [f"ALTER TABLE tills ADD CHECK (v{id} > 0)"],
            [f"ALTER TABLE tills ALTER v{id} TYPE numeric"],
            [(f"UPDATE tills SET v{id} = %s", id)],
            ["SAVEPOINT s", "ALTER TABLE tills DROP COLUMN cash", "ROLLBACK TO s"],
        )
        noted = ("INSERT INTO till_versions VALUES (%s, %s)", id, old)
        op.run(client.chance(0.5), *extra, f"ALTER TABLE tills DROP COLUMN v{old}", noted, "COMMIT")
    look(client)


def look(client: Client) -> None:
    with client.op("till-look", elsewhere=True) as op:
        op.session.style = client.pick("unnamed", "named")
        sql = f"SELECT ({LATEST}), (SELECT sum(cash) FROM tills), to_jsonb(tills) - 'cash' FROM tills WHERE id = %s"
        [[op["version"], op["total"], row]] = op(sql, 0)
        op["row"] = json.loads(row)


CREW = [(move_cash, 4, 0.03), (alter, 1, 1), (look, 1, 0.1)]


def check(history: History, verdicts: Verdicts) -> None:
    successors = {old: history.ops[id] for id, old in history.final("till_versions") if id}
    there = {row[0] for name in ("till_versions", "till_moves") for row in history.final(name)}
    for op in history.of("alteration", "till-move"):
        verdicts.fate(op, op["id"] in there, "a migration, or a write beside one,")
        verdicts.expect("alterations", op.get("error") != "hung", "a migration, or a write beside one, never ended", op)
    for op in history.of("till-look"):
        if "row" in op:
            version, later = op["version"], successors.get(op["version"])
            is_whole = op["row"] == {"id": 0, f"v{version}": version} and not op["total"]
            verdicts.expect("alterations", is_whole, f"version {version} had the row {op['row']}, and a total of {op['total']}", op)
            is_stale = later and later["outcome"] == "ok" and later["done"] < op["sent"]
            verdicts.expect("alterations", not is_stale, f"version {version} was read after the next had been acknowledged", op)
    due = Counter[int]()
    for _, payer, payee in history.final("till_moves"):
        due.update({payer: -1, payee: 1})
    for id, cash in history.final("tills"):
        verdicts.expect("books", cash == due[id], f"till {id} holds {cash}, and its moves make {due[id]}")
