"""Random migrations of several steps in one transaction, under a real subscriber. FEED_SEEDS=100-500 runs other seeds than the gate's.

Each table has a migration of its own. Its subscriber runs all of the definitions first, must end equal to its source, and must
keep a column of its own.
"""

import random

from feed_migrations import spelled
from feed_search import FIRST, LAST
from feeds import expect_alike, subscribed
from rig import case, expect

TABLES_OF_A_SEED = 8
NUMBERS = ["a", "b", "c"]
# Each is one to one.
USINGS = ["X + 1", "X - 2", "X * 2", "X + 100", "9 - X", "-X", "X + X % 2 * 100"]
# Neither type can read an integer's text.
RETYPES = ["date USING date '2020-01-01' + X::int", "uuid USING md5(X::text)::uuid"]


class Migration:
    def __init__(self, name):
        self.name, self.random = name, random.Random(name)
        pick = self.pick = self.random.choice
        self.key, self.unique = pick(["a", "a", None]), {it for it in NUMBERS[1:] if pick([True, False, False])}
        self.is_full = not self.key or pick([True, False, False])
        self.has_twins = not self.key and not self.unique and pick([True, False])
        # With no key, PostgreSQL finds only rows whose own columns are null.
        self.keeps_a_key = bool(self.key)
        rules = [f"PRIMARY KEY ({self.key})"] * bool(self.key) + [f"UNIQUE ({it})" for it in sorted(self.unique)]
        columns = [*(f"{it} int NOT NULL" for it in NUMBERS), "origin int", "note text", *rules]
        self.schema = f"CREATE TABLE {name} ({', '.join(columns)})" + f"; ALTER TABLE {name} REPLICA IDENTITY FULL" * self.is_full
        values = "n * n % 7, n / 5, 0, 0" if self.has_twins else "n, n, 9 - n, n"
        self.rows = f"INSERT INTO {name} SELECT {values} FROM generate_series(1, 8) n WHERE n <> 6"
        # A copy of PostgreSQL would be wrong, if a column that a write has sent were rewritten afterwards.
        self.open, self.is_written, self.steps = list(NUMBERS), False, []
        for _ in range(pick([2, 3, 4, 5])):
            self.steps += self.step()

    def step(self):
        pick, number = self.pick, len(self.steps)
        column = pick(self.open or [None])
        match pick(["using"] * 4 + ["retype", "retype", "widen", "key", "key", "unique", "add", "delete", "update", "undo"]):
            case "using" if column:
                return [f"ALTER TABLE T ALTER {column} TYPE {pick(['int', 'bigint'])} USING {pick(USINGS).replace('X', column)}"]
            case "retype" if column:
                self.open.remove(column)
                return [f"ALTER TABLE T ALTER {column} TYPE {pick(RETYPES).replace('X', column)}"]
            case "widen":
                return ["ALTER TABLE T ALTER origin TYPE bigint"]
            case "key" if not self.has_twins and not self.is_written:
                old, self.key = self.key, pick([*NUMBERS, None])
                self.keeps_a_key &= bool(self.key)
                parts = ["DROP CONSTRAINT T_pkey"] * bool(old) + [f"ADD PRIMARY KEY ({self.key})"] * bool(self.key)
                return [f"ALTER TABLE T {it}" for it in pick([parts, [", ".join(parts)]]) if it]
            case "unique" if not self.has_twins:
                return [f"ALTER TABLE T ADD UNIQUE ({pick(NUMBERS)})"]
            case "add" if self.key or not self.is_written:
                return [f"ALTER TABLE T ADD x{number} int DEFAULT {number}"]
            case "delete":
                self.is_written = True
                self.open = [it for it in self.open if self.key not in (it, None) and not self.is_full]
                return [f"DELETE FROM T WHERE origin = {pick([1, 4, 8])}"]
            case "update":
                self.is_written, self.open = True, []
                return [f"UPDATE T SET note = '{number}' WHERE origin % 2 = 0"]
            case "undo" if column:
                return ["SAVEPOINT s", f"ALTER TABLE T ALTER {column} TYPE bigint USING {column} + 1", "ROLLBACK TO s"]
        return []

    def run(self, source, copy):
        name, steps = self.name, ["BEGIN", *self.steps, "COMMIT"]
        if self.keeps_a_key:
            copy(f"ALTER TABLE {name} ADD own int", f"UPDATE {name} SET own = origin")
        skipped = ["DELETE", "UPDATE"] + ["KEY", "pkey"] * (self.keeps_a_key and not self.is_written and self.pick([True, False]))
        copy(spelled([it for it in steps if not any(word in it for word in skipped)], name))
        source(spelled(steps, name))

    def judge(self, source, copy):
        rows = f"SELECT (a, b, c, origin, note)::text FROM {self.name} ORDER BY 1"
        story = f"{self.schema}; {spelled(self.steps, self.name)}"
        expect(sorted(source(rows)) == sorted(copy(rows)), f"the copy is wrong after: {story}")
        if self.keeps_a_key:
            expect(not copy(f"SELECT 1 FROM {self.name} WHERE own IS DISTINCT FROM origin"), f"its own column is wrong after: {story}")


@case("lost", seconds=30 * (LAST - FIRST + 2))
def a_subscriber_follows_random_migrations_of_several_steps(db):
    migrations = [Migration(f"t{seed}_{n}") for seed in range(FIRST, LAST + 1) for n in range(TABLES_OF_A_SEED)]
    with subscribed(db, "; ".join(it.schema for it in migrations), "SELECT", copies=False) as (source, copy):
        source(*(it.rows for it in migrations))
        expect_alike(source, copy, "SELECT", seconds=60)
        for migration in migrations:
            migration.run(source, copy)
        expect_alike(source, copy, "SELECT", seconds=60)
        for migration in migrations:
            migration.judge(source, copy)
