"""Random writes and migrations, followed by a real PostgreSQL subscriber. FEED_SEEDS=100-500 runs other seeds than the gate's.

An even seed has a *twin*: a PostgreSQL that runs the same, with a subscriber of its own. The two copies must end equal, and
`test_decoding` must say the same of each transaction. An odd seed also does what PostgreSQL refuses, and its
copy must end equal to its source.
"""

import itertools
import os
import random
import sys
import time

from rig import case, expect, postgres

FIRST, LAST = map(int, os.environ.get("FEED_SEEDS", "0-7").split("-"))
TABLES = ["keyed", "coded", "loose", "parted"]
SCHEMA = """
CREATE TYPE kind AS ENUM ('k0', 'other');
CREATE TABLE marks (id int PRIMARY KEY);
CREATE TABLE keyed (id int PRIMARY KEY, code int NOT NULL, region int NOT NULL, amount int, kind kind, note text);
CREATE TABLE coded (LIKE keyed, PRIMARY KEY (id), UNIQUE (code));
CREATE TABLE loose (LIKE keyed);
ALTER TABLE loose REPLICA IDENTITY FULL;
CREATE TABLE parted (LIKE keyed, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
CREATE TABLE parted_0 PARTITION OF parted FOR VALUES IN (0);
CREATE TABLE parted_1 (note text, kind kind, amount int, region int NOT NULL, code int NOT NULL, id int NOT NULL);
ALTER TABLE parted ATTACH PARTITION parted_1 FOR VALUES IN (1);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES keyed ON UPDATE CASCADE ON DELETE CASCADE);
"""
IDENTITIES = [
    "ALTER TABLE keyed REPLICA IDENTITY FULL;",
    "ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key;",
    "".join(f"ALTER TABLE {table} REPLICA IDENTITY FULL;" for table in ["parted", "parted_0", "parted_1"]),
]
ALL = "insert, update, delete, truncate"


class Pair:
    """A source, and its subscriber."""

    def __init__(self, server, login, warehouse, name, schema, publication, is_decoded):
        self.name, self.is_decoded, self.marks = name, is_decoded, itertools.count()
        self.admins = server.session(**login), warehouse.session()
        self.admins[0](f"CREATE DATABASE {name}")
        self.admins[1](f"CREATE DATABASE {name}_copy")
        self.source, self.copy = server.session(**{**login, "dbname": name}), warehouse.session(dbname=f"{name}_copy")
        self.source(schema, f"CREATE PUBLICATION books {publication}", f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
        if is_decoded:
            self.source(f"SELECT pg_create_logical_replication_slot('{name}_lines', 'test_decoding')")
        host, port = server.addresses[-1].rsplit(":", 1)
        address = " ".join(f"{key}={value}" for key, value in {**login, "host": host, "port": port, "dbname": name}.items())
        options = f"create_slot = false, slot_name = {name}, copy_data = false"
        self.copy(schema, f"CREATE SUBSCRIPTION books CONNECTION '{address}' PUBLICATION books WITH ({options})")

    def catch_up(self):
        mark, deadline = next(self.marks), time.time() + 60
        self.source(f"INSERT INTO marks VALUES ({mark})")
        while not self.copy(f"SELECT 1 FROM marks WHERE id = {mark}"):
            if time.time() > deadline:
                expect(False, f"{self.name} is stuck: {self.copy('SELECT pg_read_file($$log$$)')[0][0].split('ERROR:')[-1]}")
            time.sleep(0.02)

    def lines(self):
        """Within a statement, each server takes the rows in an order of its own."""
        changes = f"pg_logical_slot_get_changes('{self.name}_lines', NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '1')"
        lines = (line for (line,) in self.source(f"SELECT data FROM {changes} WHERE data !~ 'TRUNCATE|^BEGIN'"))
        return [sorted(some) for is_end, some in itertools.groupby(lines, "COMMIT".__eq__) if not is_end]

    def close(self):
        self.copy("ALTER SUBSCRIPTION books DISABLE", "DROP SUBSCRIPTION books")
        self.source.connection.close()
        self.copy.connection.close()
        self.admins[0](f"DROP DATABASE {self.name} WITH (FORCE)")
        self.admins[1](f"DROP DATABASE {self.name}_copy WITH (FORCE)")


class Trial:
    def __init__(self, seed, db, login, warehouse):
        self.random, self.has_twin, self.numbers = random.Random(seed), seed % 2 == 0, itertools.count(1)
        self.label, self.extras, self.has_key, self.history = "k0", [], False, []
        pick = self.pick = self.random.choice
        self.publish = pick([ALL, ALL, "insert, update", "insert", "insert, delete", "insert, update, delete"]) if self.has_twin else ALL
        self.is_via_root = pick([True, False])
        narrow = "TABLE marks, children, keyed WHERE (id % 3 > 0), coded (id, code, region, note), loose WHERE (id % 2 = 0), parted"
        scope = pick(["ALL TABLES", "TABLES IN SCHEMA public", narrow if self.has_twin else f"TABLE marks, children, {', '.join(TABLES)}"])
        publication = f"FOR {scope} WITH (publish = '{self.publish}', publish_via_partition_root = {self.is_via_root})"
        terms = SCHEMA + "".join(it for it in IDENTITIES if pick([True, False])), publication, self.has_twin and pick([True, False])
        self.pairs = [Pair(db, login, warehouse, f"ours_{seed}", *terms)]
        if self.has_twin:
            self.pairs.append(Pair(warehouse, {"user": "postgres", "sslmode": "prefer"}, warehouse, f"twin_{seed}", *terms))
        if pick([True, False]):
            self.pairs[0].source("ALTER TABLE keyed ALTER code SET (reservable = true)")
        self.history += terms[:2]

    def row(self, id=None, code=None):
        number, pick = next(self.numbers), self.pick
        return f"({id or number}, {code or number}, {pick([0, 1])}, {pick(['NULL', 1, 2, 4])}, '{pick([self.label, 'other'])}', 'n')"

    def write(self):
        """Some statements. None takes a key that a copy may still have."""
        pick, table, fresh = self.pick, self.pick(TABLES), next(self.numbers)
        known = [pick(self.ids[table] or [0]) for _ in range(2)]
        one, some = f"id = {known[0]}", f"id % {pick([2, 3, 5])} = {pick([0, 1])}"
        which, insert = pick([one, one, some]), f"INSERT INTO {table} (id, code, region, amount, kind, note) VALUES"
        choices = [
            [f"{insert} {self.row()}"],
            [f"{insert} {self.row()}, {self.row()}, {self.row()}"],
            [f"{insert} {self.row(fresh)}", f"UPDATE {table} SET note = 'sent' WHERE id = {fresh}"],
            [f"{insert} {self.row(fresh)}", f"DELETE FROM {table} WHERE id = {fresh}"],
            [f"UPDATE {table} SET amount = amount + 1 WHERE {which}"],
            [f"UPDATE {table} SET amount = {pick(['NULL', 3])} WHERE {which}"],
            [f"UPDATE keyed SET code = code + 1 WHERE id = {pick(self.ids['keyed'] or [0])}"] * pick([1, 2]),
            [f"UPDATE {table} SET id = {fresh}, region = {pick([0, 1])} WHERE {one}"],
            [f"UPDATE {table} SET code = {fresh} WHERE {one}"],
            [f"DELETE FROM {table} WHERE {pick([one, which])}"],
            [f"INSERT INTO children SELECT {fresh}, min(id) FROM keyed WHERE {some}"],
            [f"INSERT INTO keyed VALUES {self.row()} ON CONFLICT DO NOTHING"],
            [f"INSERT INTO coded SELECT {fresh}, code, 0 FROM coded WHERE {one} ON CONFLICT DO NOTHING"],
            [f"INSERT INTO coded SELECT id, code, 0 FROM coded WHERE {some} ON CONFLICT (code) DO UPDATE SET note = 'again'"],
            [f"WITH gone AS (DELETE FROM coded WHERE {one} RETURNING amount) INSERT INTO loose SELECT {fresh}, 0, 0, amount FROM gone"],
            [
                f"MERGE INTO coded USING (SELECT max(id) FROM coded UNION SELECT {fresh}) AS given (n) ON id = n "
                "WHEN MATCHED THEN UPDATE SET amount = 7 WHEN NOT MATCHED AND n IS NOT NULL THEN INSERT VALUES (n, n, 0)"
            ],
            [f"DO $$ BEGIN {insert} {self.row()}; BEGIN DELETE FROM {table}; RAISE 'no'; EXCEPTION WHEN raise_exception THEN END; END $$"],
        ]
        if "update" in self.publish:
            other = next(self.numbers)
            choices.append(
                [
                    f"{insert} {self.row(fresh, fresh)}",
                    f"UPDATE {table} SET id = {other}, code = {other} WHERE id = {fresh}",
                    f"{insert} {self.row(fresh, fresh)}",
                ]
            )
        if "delete" in self.publish:
            choices.append([f"{insert} {self.row(fresh)}", f"DELETE FROM {table} WHERE id = {fresh}", f"{insert} {self.row(fresh)}"])
        if not self.has_twin:
            column = pick(["id", "code"])
            last = pick([fresh, f"min({column}) OVER ()"])
            following = (
                f"SELECT {column} AS was, coalesce(lead({column}) OVER (ORDER BY {column}), {last}) AS now FROM {table} WHERE {some}"
            )
            choices += [[f"UPDATE {table} SET {column} = now FROM ({following}) AS next WHERE {column} = was"]] * 3
        return pick(choices)

    def writes(self, *counts):
        return [statement for _ in range(self.pick(counts)) for statement in self.write()]

    def migration(self):
        """Its statements, what a copy runs before it, and whether writes may precede it in its transaction."""
        pick, table, name = self.pick, self.pick(TABLES), f"x{next(self.numbers)}"
        retype = f"ALTER TABLE {table} ALTER amount TYPE {pick(['int', 'bigint', 'numeric'])}"
        match pick(["type", "using", "using", "add", "drop", "label", "key", "truncate", "detach", "rename"]):
            case "using":
                if table != "keyed" and self.publish == ALL and not self.has_twin and pick([True, False]):
                    column = pick(["id", "code"])
                    retype = f"ALTER TABLE {table} ALTER {column} TYPE {pick(['int', 'bigint'])}"
                    # Each of these is one to one, and gives no number that a later row will take.
                    change = f"{retype} USING " + pick([f"-{column}", f"{column} - 1", f"{column} # 1"])
                    next(self.numbers)
                else:
                    change = f"{retype} USING nullif(amount, 3) * 2 % 1000"
                return [change], [change], False
            case "add":
                self.extras.append((table, name))
                change = pick([f"ALTER TABLE {table}", f"{retype},"]) + f" ADD {name} text DEFAULT 'new'"
                return [change], [change], False
            case "drop" if self.extras:
                change = "ALTER TABLE {} DROP {}".format(*self.extras.pop())
                return [change], [change], False
            case "label":
                change, self.label = f"ALTER TYPE kind RENAME VALUE '{self.label}' TO '{name}'", name
                return [change], [change], False
            case "key":
                self.has_key = not self.has_key
                return ["ALTER TABLE loose " + ("ADD PRIMARY KEY (id)" if self.has_key else "DROP CONSTRAINT loose_pkey")], [], True
            case "truncate":
                return [f"TRUNCATE {pick([table, 'parted_0'] if self.has_twin else [table])} CASCADE"], [], True
            case "detach":
                away = [
                    "ALTER TABLE parted DETACH PARTITION parted_1",
                    "INSERT INTO parted_1 (id, code, region) VALUES (0, 0, 1)",
                    "DELETE FROM parted_1",
                ]
                back = "ALTER TABLE parted ATTACH PARTITION parted_1 FOR VALUES IN (1)"
                return ["DELETE FROM parted_1", *away[: 3 if "delete" in self.publish and not self.is_via_root else 1], back], [], True
            case "rename":
                return [f"ALTER TABLE {table} RENAME TO {name}", f"ALTER TABLE {name} RENAME TO {table}"], [], True
        return [retype], [retype], True

    def step(self):
        pick, writes, ours = self.pick, self.writes, self.pairs[0]
        self.ids = {table: [id for (id,) in ours.source(f"SELECT id FROM {table} ORDER BY id")] for table in TABLES}
        match pick(["alone", "block", "block", "savepoint", "pipeline", "pipeline", "migration"]):
            case "alone":
                statements = writes(1, 3)
            case "block":
                statements = ["BEGIN", *writes(2, 6), pick(["COMMIT"] * 5 + ["ROLLBACK"])]
            case "savepoint":
                statements = [
                    "BEGIN",
                    *writes(0, 2),
                    "SAVEPOINT s",
                    *writes(2),
                    pick(["ROLLBACK TO s", "RELEASE s"]),
                    *writes(0, 2),
                    "COMMIT",
                ]
            case "pipeline":
                statements = [f"BEGIN; {statement}; COMMIT" for statement in writes(5)]
            case _:
                earlier = writes(0, 2)
                change, before, may_follow = self.migration()
                statements = ["BEGIN", *(earlier if may_follow else []), *change, *writes(0, 2), "COMMIT"]
                if before:
                    self.judge()
                    for pair in self.pairs:
                        pair.copy(*before)
                    self.history.append(f"-- on the copy: {before}")
        statements = pick([statements, ["; ".join(statements)]])
        self.history += statements
        for pair in self.pairs:
            pair.source(*statements)

    def judge(self):
        for pair in self.pairs:
            pair.catch_up()
        ours, twin = self.pairs[0], self.pairs[-1]
        for table in [*TABLES, "children"]:
            found, right = (
                side(f"SELECT it::text FROM {table} AS it") for side in [ours.copy, twin.copy if self.has_twin else ours.source]
            )
            expect(
                sorted(found) == sorted(right), f"the copy of {table} has {set(found) - set(right)}, and lacks {set(right) - set(found)}"
            )
        if ours.is_decoded:
            for found, right in itertools.zip_longest(ours.lines(), twin.lines(), fillvalue=[]):
                expect(found == right, f"a transaction has {set(found) - set(right)}, and lacks {set(right) - set(found)}")


@case("lost", control=False, seconds=60 * (LAST - FIRST + 1))
def a_subscriber_follows_random_writes_and_migrations(db):
    login = {"user": os.environ["PGUSER"], "password": os.environ["PGPASSWORD"], "dbname": os.environ["PGDATABASE"], "sslmode": "prefer"}
    for name in "HOME", "PGSSLROOTCERT":  # The subscriber runs as another user.
        os.environ.pop(name, None)
    with postgres(5599) as warehouse:
        warehouse.session()("ALTER SYSTEM SET wal_retrieve_retry_interval = 100", "SELECT pg_reload_conf()")
        for seed in range(FIRST, LAST + 1):
            trial = Trial(seed, db, login, warehouse)
            try:
                for _ in range(60):
                    trial.step()
                trial.judge()
            except Exception as error:
                print(*trial.history, sep=";\n", file=sys.stderr)
                raise AssertionError(f"seed {seed}: {error}") from error
            for pair in trial.pairs:
                pair.close()
