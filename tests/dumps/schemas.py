"""Draws a database's history from a seed: namesakes in several schemas, definitions that use them, and then changes that could mislead those.

Many of the statements are wrong, since they name what is not there. Both servers must refuse those alike.
"""

import random
from collections.abc import Callable

SCHEMAS = ["public", "archive", '"Back Office"']
TABLES = ["items", "entries"]
# `round`, `upper` and `md5` are built in too, `similarity` and `max` are extensions' too, and `amount` is a domain's name.
FUNCTIONS = ["fee", "fee", "round", "upper", "md5", "similarity", "max", "amount"]
COLUMNS = ["id", "n", "big", "t", "v", "e", "mood"]
# Those of every routine that is probed. Columns come to have these names too.
PARAMETERS = ["source", "note", "who"]
WORDS = ["'ann'", "'Ann'", "'BOB'", "'bob'", "'Cy'"]


class History:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.count = 0
        self.home = self.pick(*SCHEMAS)
        self.path: list[str] = []
        # In PostgreSQL, a body with DO UPDATE depends on every column of its table. Here it depends on those that it uses.
        self.drops_columns = self.random.random() < 0.5

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def draw(self, *choices: Callable[[], str]) -> str:
        return self.random.choice(choices)()

    def number(self) -> int:
        self.count += 1
        return self.count

    def named(self, *names: str) -> str:
        return self.pick("", "", self.pick(*SCHEMAS) + ".") + self.pick(*names)

    def statements(self) -> list[str]:
        made = [f"CREATE SCHEMA {it}" for it in SCHEMAS[1:]]
        made += [f"CREATE EXTENSION {it} SCHEMA {self.home}" for it in ("citext", "pg_trgm")]
        # PostgreSQL asks for no right to a table that only a dead branch reads.
        made += ["ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO dumps_clerk"]
        for schema in self.random.sample(SCHEMAS, len(SCHEMAS)):
            made += self.furniture(schema)
        made += [self.overload() for _ in range(8)]
        for _ in range(3):
            for _ in range(3):
                made += [self.set_path()] + [self.definition() for _ in range(5)]
            made += [self.change() for _ in range(self.random.randrange(8))]
        return made

    def set_path(self) -> str:
        self.path = self.random.sample(SCHEMAS, self.random.choice([1, 2, 3, 3]))
        return "SET search_path = " + ", ".join(self.path)

    def furniture(self, schema: str) -> list[str]:
        made = [
            f"CREATE TYPE {schema}.mood AS ENUM ({', '.join(self.random.sample(['$$sad$$', '$$calm$$', '$$glad$$'], 3))})",
            f"CREATE DOMAIN {schema}.cents AS int CHECK (VALUE <> {1000 + self.number()})",
            f"CREATE SEQUENCE {schema}.numbers START {self.number() * 100_000}",
            f"CREATE FUNCTION {schema}.fee(numeric) RETURNS text IMMUTABLE RETURN 'f{self.number()}'",
            f"CREATE FUNCTION {schema}.fee(text) RETURNS text IMMUTABLE RETURN 'f{self.number()}'",
            f"CREATE FUNCTION {schema}.sort(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'f{self.number()}' $$",
            f"CREATE FUNCTION {schema}.spread(VARIADIC int[]) RETURNS int IMMUTABLE RETURN $1[1] + {self.number()}",
            f"CREATE FUNCTION {schema}.plus(numeric, numeric) RETURNS numeric IMMUTABLE RETURN $1 + $2 + {self.number()}",
            f"CREATE AGGREGATE {schema}.total(numeric) (SFUNC = {schema}.plus, STYPE = numeric, INITCOND = '0')",
            f"CREATE FUNCTION {schema}.veto() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
            self.rate(schema),
        ]
        for table in TABLES:
            rows = (f"({it}, {self.number()}, {it}, {self.pick(*WORDS)}, {self.pick(*WORDS)}, {self.pick(*WORDS, 'NULL')}, 'calm')" for it in (1, 2, 3))
            made += [
                f"CREATE TABLE {schema}.{table} (id int PRIMARY KEY, n int, big bigint, t text, v varchar, e {self.home}.citext, mood {schema}.mood)",
                f"INSERT INTO {schema}.{table} VALUES {', '.join(rows)}",
            ]
        return made

    def rate(self, schema: str) -> str:
        defaults = f"low int DEFAULT {self.number()}, high int DEFAULT {self.number()}"
        return f"CREATE OR REPLACE FUNCTION {schema}.rate({defaults}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1000 * high + low'"

    def overload(self) -> str:
        kind = self.pick("int", "bigint", "numeric", "text", "varchar", f"{self.home}.citext", f"{self.pick(*SCHEMAS)}.cents")
        name = self.pick(*FUNCTIONS, "spread", "rate", "sort", "sort")
        kind = {"max": "bytea, bytea", "spread": "int, int", "rate": self.pick("text", "int")}.get(name, kind)
        return f"CREATE FUNCTION {self.pick(*SCHEMAS)}.{name}({kind}) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'f{self.number()}' $$"

    def change(self) -> str:
        schema, other = self.pick(*SCHEMAS), self.pick(*SCHEMAS)
        table, fresh = f"{schema}.{self.pick(*TABLES)}", f"name{self.number()}"
        function = f"{schema}.{self.pick('fee(numeric)', 'fee(text)', 'rate', 'spread')}"
        return self.pick(
            *(self.overload() for _ in range(4)),
            self.rate(schema),
            *(f"ALTER TABLE {table} ADD {it} int DEFAULT 2" for it in [*PARAMETERS, self.pick(*COLUMNS, "x")]),
            *(f"ALTER TABLE {table} RENAME {self.pick(*COLUMNS)} TO {it}" for it in (fresh, self.pick(*PARAMETERS, *COLUMNS))),
            f"ALTER TABLE {table} DROP {self.pick('big', 'v', 'mood')}" if self.drops_columns else self.rate(schema),
            f"ALTER TABLE {table} RENAME TO {self.pick(fresh, *TABLES)}",
            f"ALTER TABLE {table} SET SCHEMA {other}",
            f"ALTER TABLE {table} RENAME CONSTRAINT {table.rsplit('.')[-1]}_pkey TO {fresh}",
            f"CREATE TABLE {table} AS SELECT 9 AS id, 9 AS n, 9::bigint AS big, 'new'::text AS t",
            f"ALTER FUNCTION {function} RENAME TO {self.pick(fresh, 'upper') if 'fee' in function else fresh}",
            f"ALTER FUNCTION {function} SET SCHEMA {other}",
            f"DROP FUNCTION {function}",
            f"ALTER TYPE {schema}.mood RENAME VALUE 'glad' TO '{fresh}'",
            f"ALTER TYPE {schema}.mood RENAME TO {fresh}",
            f"ALTER DOMAIN {schema}.cents RENAME TO {self.pick(fresh, 'amount')}",
            f"ALTER SEQUENCE {schema}.numbers RENAME TO {fresh}",
            f"GRANT USAGE ON SCHEMA {schema} TO dumps_clerk",
            f"GRANT {self.pick('SELECT', 'ALL')} ON ALL TABLES IN SCHEMA {schema} TO dumps_clerk",
            f"ALTER SCHEMA {self.pick(*SCHEMAS[1:])} RENAME TO {fresh}" if self.random.random() < 0.3 else self.overload(),
        )

    def definition(self) -> str:
        number, table = self.number(), self.named(*TABLES)
        name = f"{self.pick(*SCHEMAS)}.probed{number}"
        heading = f"{name}(source int, note text, who {self.home}.citext)"
        row, body = Words(self, [""]), Words(self, [""], routine=f"probed{number}")
        alone = Words(self, [], routine=f"probed{number}")
        return self.draw(
            *[lambda: f"CREATE VIEW {name} AS {Words(self, [''], may_read=True).query()}"] * 3,
            lambda: f"CREATE FUNCTION {heading} RETURNS text RETURN {alone.text()}",
            lambda: f"CREATE FUNCTION {heading} RETURNS SETOF text BEGIN ATOMIC {body.query()}; END",
            *[lambda: f"CREATE PROCEDURE {heading} BEGIN ATOMIC {body.write()}; {body.write()}; END"] * 3,
            lambda: f"CREATE FUNCTION {name}(r {table}) RETURNS text RETURN {Words(self, ['r.', '(r).', '($1).']).text()}",
            lambda: f"CREATE FUNCTION {name}(r {table}) RETURNS text RETURN ROW({self.pick('r', '(r)')}.*)::text",
            lambda: f"ALTER TABLE {table} ADD CHECK (id < 50 OR {row.test()})",
            lambda: f"ALTER TABLE {table} ADD made{number} text DEFAULT {Words(self, []).text()}",
            lambda: f"ALTER TABLE {table} ADD made{number} bool GENERATED ALWAYS AS ({Columns(self, ['']).test(0)}) STORED",
            lambda: f"CREATE TRIGGER probed{number} BEFORE INSERT ON {table} FOR EACH ROW "
            f"WHEN (new.id > 50 AND {Words(self, ['new.']).test()}) EXECUTE FUNCTION {self.named('veto')}()",
        )


class Words:
    """Draws expressions and statements. `rows` are what may stand before a column's name."""

    def __init__(self, history: History, rows: list[str], routine: str = "", may_read: bool = False) -> None:
        self.history, self.rows, self.routine, self.may_read = history, rows, routine, may_read or bool(routine)
        self.pick, self.draw, self.named = history.pick, history.draw, history.named
        self.shift = 36

    def over(self, *rows: str) -> "Words":
        return Words(self.history, list(rows), self.routine, self.may_read)

    def value(self, columns: list[str], parameter: str, constant: str) -> str:
        own = [parameter, f"{self.routine}.{parameter}"] if self.routine else []
        return self.pick(constant, *own, *(self.pick(*self.rows) + self.pick(*columns) for _ in range(3) if self.rows))

    def integer(self) -> str:
        return self.value(["id", "n", "big"], "source", "2")

    def string(self) -> str:
        return self.value(["t", "v"], "note", self.pick(*WORDS) + "::varchar")

    def caseless(self) -> str:
        return self.value(["e"], "who", f"{self.pick(*WORDS)}::{self.history.home}.citext")

    def of_extension(self, name: str) -> str:
        home = self.history.home
        return name if home in self.history.path else f"{home}.{name}"

    def text(self, depth: int = 2) -> str:
        argument = self.draw(self.integer, self.string, self.caseless, lambda: f"{self.integer()}::{self.named('cents')}")
        choices = [
            lambda: f"{self.named('fee')}({argument})",
            lambda: f"{self.named('sort')}({argument})",
            lambda: f"{self.pick('', 'pg_catalog.')}strpos({self.caseless()}, {self.caseless()})::text",
            lambda: f"{self.named(*FUNCTIONS[:-2])}({argument})::text",
            lambda: f"{self.named('amount', 'fee')}({self.integer()})::text",
            lambda: f"upper({self.string()}) || round({self.integer()})",
            lambda: f"{self.named('rate')}({self.pick('', '1', 'high => 2', '1, 2')})::text",
            lambda: f"{self.named('spread')}({self.pick('1, 2', 'VARIADIC ARRAY[3]')})::text",
            lambda: f"{self.named('cents')}({self.integer()}::int)::text",
            lambda: f"NULLIF({self.caseless()}, {self.pick(self.caseless(), *WORDS)})::text",
            lambda: f"CASE {self.caseless()} WHEN {self.pick(*WORDS)} THEN 'one' WHEN {self.caseless()} THEN 'other' END",
            lambda: f"{self.of_extension('similarity')}({self.string()}, 'ann')::text",
            lambda: f"{self.of_extension('replace')}({self.caseless()}, 'B', '-')",
        ]
        if depth:
            choices += [lambda: f"CASE WHEN {self.test(depth - 1)} THEN {self.text(depth - 1)} ELSE 'no' END"] * 4
        if depth and self.may_read:
            choices += [
                lambda: f"(nextval('{self.named('numbers')}') / 100000)::text",
                lambda: f"(SELECT max({self.over('').text(0)} || id) FROM {self.named(*TABLES)})",
                lambda: f"(SELECT fee FROM (SELECT {self.named('fee')}(1)) inside)",
                lambda: f"(SELECT fee.fee FROM {self.named('fee')}(1))",
            ]
        return self.draw(*choices)

    def test(self, depth: int = 1) -> str:
        a, b, word = self.caseless(), self.caseless(), self.pick(*WORDS)
        sign, no = self.pick("=", "<>", "<", ">="), self.pick("", "NOT ")
        choices = [
            lambda: f"{a} {sign} {self.pick(b, word)}",
            lambda: f"{a} {no}IN ({word}, {self.pick(b, *WORDS)})",
            lambda: f"{a} {no}LIKE {self.pick('$$A%$$', '$$%b$$')}",
            lambda: f"{a} {no}BETWEEN {self.pick('', 'SYMMETRIC ')}{word} AND {b}",
            lambda: f"{a} IS {no}DISTINCT FROM {self.pick(b, word)}",
            lambda: f"{a} {sign} ANY (ARRAY[{b}, {word}])",
            lambda: f"({a}, {self.integer()}) {self.pick(sign, 'IS DISTINCT FROM')} ({b}, {self.integer()})",
            lambda: f"({a}, {self.integer()}) IN (({b}, 1), ({word}, 2))",
            lambda: f"{self.string()} % {word} = true",
        ]
        if depth:
            choices += [lambda: f"{self.text(depth - 1)} < {self.text(0)}"] * 2
            choices += [lambda: f"{self.pick(*self.rows) + 'mood' if self.rows else '$$calm$$::' + self.named('mood')} < 'glad'"]
        if self.may_read:
            choices += [
                lambda: f"{a} {self.pick('IN', 'NOT IN', '< ALL')} (SELECT e FROM {self.named(*TABLES)} WHERE id = 1)",
                lambda: f"({a}, {self.integer()}) {self.pick('IN', 'NOT IN', '=')} (SELECT e, id FROM {self.named(*TABLES)} WHERE id = 2)",
            ]
        return self.draw(*choices)

    def query(self) -> str:
        table, other, both = self.named(*TABLES), self.named(*TABLES), self.over("l.", "r.")
        kind, (one, two) = self.pick("", "LEFT", "RIGHT", "FULL"), self.history.random.sample(SCHEMAS, 2)
        return self.draw(
            *[lambda: f"SELECT id || {self.text()} AS x FROM {table}"] * 2,
            lambda: f"SELECT id::text FROM {table} WHERE {self.test()}",
            lambda: f"SELECT l.id || {both.text(1)} AS x FROM {table} l JOIN {other} r ON {both.test()}",
            lambda: f"SELECT concat(e, l.id, r.id) FROM {table} l {kind} JOIN {other} r USING ({self.pick('e', 'e, id')})",
            lambda: f"SELECT j::text FROM ({table} {kind} JOIN (SELECT e, id::numeric FROM {other}) r USING (e, id)) j",
            lambda: f"SELECT concat(j.e, l.id) FROM {table} l {kind} JOIN {other} r USING (e) AS j",
            lambda: f"SELECT concat(e, id, x) FROM {table} NATURAL {kind} JOIN (SELECT e, id AS x FROM {other}) r",
            lambda: f"SELECT concat({one}.items.n, {two}.items.t) FROM {one}.items, {two}.items WHERE {one}.items.e = {two}.items.e",
            lambda: f"SELECT {self.of_extension('max')}(e){self.pick('', ' OVER ()')}::text FROM {table} WHERE e::text NOT IN ('bob', 'Ann')",
            lambda: f"SELECT {self.named('total')}({self.pick('', 'DISTINCT ')}id / 2)::text FROM {table}",
            lambda: f"WITH items AS (SELECT * FROM {table}) SELECT items::text FROM items WHERE {self.test()}",
            # Any of its spellings may stand for a group, so each group has only one.
            lambda: f"SELECT min(id)::text FROM {table} WHERE concat(e) NOT IN ('bob', 'Ann') "
            f"GROUP BY e HAVING (e, count(*)) {self.pick('IN', 'NOT IN')} (SELECT e, id FROM {other})",
            lambda: f"SELECT concat('glad', l.mood < 'glad', r.mood = 'glad') FROM {table} l, {other} r",
            lambda: f"SELECT t || count(*) AS x FROM {table} GROUP BY id",
        )

    def write(self) -> str:
        table, other = self.named(*TABLES), self.named(*TABLES)
        bare, alone = table.rsplit(".")[-1], self.over()
        arbiter = self.pick("(id)", f"ON CONSTRAINT {bare}_pkey")
        deed = "NOTHING" if self.history.drops_columns else f"UPDATE SET n = {bare}.n + excluded.n + source"
        # Were two merges to add the same keys, the second could break a key by one row and a check by another, in no set order.
        self.shift += 4
        return self.draw(
            lambda: f"UPDATE {table} SET n = n + source, t = {self.text()} WHERE id = source",
            lambda: f"UPDATE {table} SET (n, t) = (SELECT x + n, note) FROM (VALUES (1)) given (x) WHERE id = x",
            lambda: f"DELETE FROM {table} WHERE {self.test()}",
            lambda: f"INSERT INTO {table} VALUES (source + 10, 1, 2, {alone.text()})",
            lambda: f"INSERT INTO {table} (id, t) SELECT id + 20, {self.text()} FROM {other}",
            lambda: f"INSERT INTO {table} (id, n) VALUES (source, 5) ON CONFLICT {arbiter} DO {deed}",
            lambda: f"WITH gone AS (DELETE FROM {other} WHERE id = source RETURNING *) INSERT INTO {table} (id, t) SELECT id + 30, gone::text FROM gone",
            lambda: f"MERGE INTO {table} l USING {other} r ON l.id = r.id + 1 WHEN MATCHED AND {self.over('l.', 'r.').test(0)} THEN UPDATE SET t = note "
            f"WHEN NOT MATCHED THEN INSERT (id, n) VALUES (r.id + {self.shift}, source)",
        )


class Columns(Words):
    """In a generated column, PostgreSQL finds no collation for a `citext` constant."""

    def caseless(self) -> str:
        return "e"
