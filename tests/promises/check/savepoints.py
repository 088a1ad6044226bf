"""Long transactions with nested savepoints and cursors, which stay open across handovers, splits and moves.

Each client has rows of its own on every shard, so it knows what each read must give. Some writes are too large for a shard's memory.
Meanwhile it holds a row that others keep trying to change.
"""

import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from client import LEVELS, Client, Failed, Op
from history import History, Verdicts

ROWS, PEGS, WIDE = 60, 200, 100_000
Rows = dict[int, tuple[int, int, int]]
FINAL = {"drafts": "SELECT id, mark, tally FROM drafts"}


def setup() -> Iterator[str]:
    yield "CREATE TABLE drafts (id int PRIMARY KEY, mark bigint, tally bigint CHECK (tally >= 0), padding text)"
    yield "CREATE UNIQUE INDEX drafts_marks ON drafts (mark, id)"
    yield "ALTER TABLE drafts ALTER tally SET (reservable = true)"
    yield "CREATE TABLE pegs (id int PRIMARY KEY, n bigint)"
    yield f"INSERT INTO pegs SELECT n, 0 FROM generate_series(0, {PEGS - 1}) AS n"


@dataclass
class Level:
    """What a rollback to one savepoint goes back to, and the cursors that it closes, each with the rows that it has yet to give."""

    rows: Rows
    cursors: dict[str, list[list[int]]] = field(default_factory=dict)


class Draft:
    def __init__(self, client: Client, op: Op, rows: Rows) -> None:
        self.client, self.op, self.rows, self.levels = client, op, dict(rows), [Level({})]
        self.ids = range(client.number * ROWS, (client.number + 1) * ROWS)

    def note(self, found: object, due: object) -> None:
        """Only the first answer that is not as due is written out, since all of them would swell the record."""
        self.op["reads"] += 1
        if found != due and "due" not in self.op:
            self.op.update(found=found, due=due, statement=len(self.op["said"]))

    def some(self) -> tuple[list[int], str]:
        ids = sorted(self.client.random.sample(self.ids, self.client.pick(1, 1, 2, 2, 5)))
        if len(ids) == 2:
            return list(range(ids[0], ids[1] + 1)), f"id BETWEEN {ids[0]} AND {ids[1]}"
        return ids, f"id IN ({', '.join(map(str, ids))})" if ids[1:] else f"id = {ids[0]}"

    def query(self, is_whole: bool) -> tuple[str, list[list[int]]]:
        ids, where = (list(self.ids), f"id BETWEEN {self.ids[0]} AND {self.ids[-1]}") if is_whole else self.some()
        due = [[id, *self.rows[id]] for id in ids if id in self.rows]
        return f"SELECT id, mark, tally, length(padding) FROM drafts WHERE {where} ORDER BY id", due

    def read(self, is_whole: bool = False) -> None:
        sql, due = self.query(is_whole)
        self.note(self.op(sql + ("" if is_whole else self.client.pick("", "", " FOR UPDATE", " FOR KEY SHARE"))), due)

    def write(self) -> None:
        (ids, where), n, size = self.some(), self.client.random.randint(1, 9), WIDE if self.client.chance(0.1) else 3
        form, there = self.client.pick("mark", "add", "add", "pad", "delete", "upsert", "upsert"), [id for id in ids if id in self.rows]
        if form == "upsert":
            values = ", ".join(f"({id}, {n}, 0, '')" for id in ids)
            sql = f"INSERT INTO drafts VALUES {values} ON CONFLICT (id) DO UPDATE SET mark = drafts.mark + {n}"
            self.note(self.op(sql), f"INSERT 0 {len(ids)}")
        elif form == "delete":
            self.note(self.op(f"DELETE FROM drafts WHERE {where}"), f"DELETE {len(there)}")
        else:
            change = {"mark": f"mark = mark + {n}", "add": f"tally = tally + {n}", "pad": f"padding = repeat('x', {size})"}[form]
            self.note(self.op(f"UPDATE drafts SET {change} WHERE {where}"), f"UPDATE {len(there)}")
        for id in ids if form == "upsert" else there:
            mark, tally, length = self.rows.pop(id, (0, 0, 0))
            if form != "delete":
                self.rows[id] = (mark + n * (form in ("mark", "upsert")), tally + n * (form == "add"), size if form == "pad" else length)

    def save(self) -> None:
        self.op(f"SAVEPOINT s{len(self.levels)}")
        self.levels.append(Level(dict(self.rows)))

    def go_back(self, depth: int = 0) -> None:
        if self.levels[1:]:
            depth = depth or self.client.random.randrange(1, len(self.levels))
            self.op(f"ROLLBACK TO s{depth}")
            self.rows, self.levels[depth:] = dict(self.levels[depth].rows), [Level(self.levels[depth].rows)]

    def release(self) -> None:
        if self.levels[1:]:
            self.op(f"RELEASE s{len(self.levels) - 1}")
            cursors = self.levels.pop().cursors
            self.levels[-1].cursors |= cursors

    def fail_midway(self) -> None:
        """A write that fails at one row, and may have changed any of the others."""
        ids, where = self.some()
        if there := [id for id in ids if id in self.rows]:
            self.save()
            try:
                self.note(self.op(f"UPDATE drafts SET mark = mark + 100 / (id - {self.client.pick(*there)}) WHERE {where}"), "22012")
            except Failed as failure:
                if failure.code != "22012":
                    raise
            self.go_back(len(self.levels) - 1)

    def declare(self) -> None:
        name = f"c{len(self.op['said'])}"
        sql, self.levels[-1].cursors[name] = self.query(self.client.chance(0.5))
        self.op(f"DECLARE {name} CURSOR FOR {sql}")

    def fetch(self) -> None:
        if cursors := [it for level in self.levels for it in level.cursors.items()]:
            (name, due), count = self.client.pick(*cursors), self.client.pick(1, 10, ROWS)
            self.note(self.op(f"FETCH {count} FROM {name}"), due[:count])
            del due[:count]


def redraft(client: Client) -> None:
    """After a doubt it begins by emptying its rows. The upsert waits for any that the doubtful commit still holds."""
    with client.op("draft", reads=0) as op:
        draft, peg = Draft(client, op, client.memory[0] if client.memory else {}), f"SELECT n FROM pegs WHERE id = {client.number}"
        if not client.memory:
            low, high = draft.ids[0], draft.ids[-1]
            op(f"INSERT INTO drafts SELECT n, 0, 0, '' FROM generate_series({low}, {high}) AS n ON CONFLICT (id) DO UPDATE SET mark = 0")
            op(f"DELETE FROM drafts WHERE id BETWEEN {low} AND {high}")
            client.memory = [{}]
            return
        op(client.pick("BEGIN", *(f"BEGIN ISOLATION LEVEL {it}" for it in LEVELS)))
        held = op(f"{peg} FOR {client.pick('UPDATE', 'SHARE')}")
        steps = [*[draft.write] * 6, draft.read, draft.save, draft.save, draft.go_back, draft.release, draft.fail_midway]
        for _ in range(client.pick(3, 10, 40)):
            client.pick(*steps, draft.declare, draft.fetch)()
            time.sleep(client.pick(0, 0, 0.03))
        draft.read(is_whole=True)
        if client.chance(0.2):
            op.roll_back()
        later = op.run(False, peg, "COMMIT")[0]
        draft.note(later, held)
        client.memory = [draft.rows]
    if op["outcome"] == "unknown":
        client.memory = []


def poke(client: Client) -> None:
    with client.op("poke") as op:
        free = "SELECT id FROM pegs FOR UPDATE SKIP LOCKED"
        op.whole(f"BEGIN ISOLATION LEVEL {LEVELS[0]}", f"UPDATE pegs SET n = n + 1 WHERE id IN ({free})", "COMMIT")
        if client.chance(0.1):
            op("SELECT ledgerline.check_index('drafts_marks')")


CREW = [(redraft, 4, 0.02), (poke, 1, 0.2)]


def check(history: History, verdicts: Verdicts) -> None:
    for op in history.of("draft"):
        if op["reads"]:
            text = f"statement {op.get('statement')} gave {op.get('found')}, and not {op.get('due')}"
            verdicts.expect("savepoints", op.get("found") == op.get("due"), text, op)
