"""Promise 45: SQL that differs from PostgreSQL's in ways that were found late. journal/bugs/dx-differences-that-were-listed-late.md."""

import psycopg
from rig import case, expect

TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 0)"
# The statements, and the rows of the last, or the SQLSTATE at which they stop.
DIFFERENCES = {
    "a hexadecimal number": (["SELECT 0x10"], "42601"),
    "a back reference to a repeated group": ([r"SELECT 'aaa' ~ '^(a+)*\1$'"], [(False,)]),
    "GROUPING of a volatile subquery": (["SELECT GROUPING((SELECT random())) FROM t GROUP BY (SELECT random())"], [(0,)]),
    "a stricter condition in ON CONFLICT": (
        ["CREATE UNIQUE INDEX ON t (n) WHERE n > 0", "INSERT INTO t VALUES (3, 1) ON CONFLICT (n) WHERE n > 5 DO NOTHING RETURNING n"],
        [],
    ),
    "a view that locks": (["CREATE VIEW v AS SELECT * FROM t FOR UPDATE", "DELETE FROM v WHERE id = 1 RETURNING n"], [(1,)]),
    "a level after SET CONSTRAINTS": (["SET CONSTRAINTS ALL DEFERRED", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"], None),
    "LOCK in a read-only transaction": (["SET TRANSACTION READ ONLY", "LOCK t"], None),
    "TRUNCATE under a cursor": (["DECLARE c CURSOR FOR SELECT * FROM t", "TRUNCATE t"], "55006"),
    "a generated instant": (["CREATE TABLE g (a timestamp, b timestamptz GENERATED ALWAYS AS (a) STORED)"], None),
    "a label that a check spells as text": (
        [
            "CREATE TYPE e AS ENUM ('a')",
            "CREATE TABLE c (x e CHECK (x::text = 'a'))",
            "INSERT INTO c VALUES ('a')",
            "ALTER TYPE e RENAME VALUE 'a' TO 'z'",
        ],
        None,
    ),
    "a catalog grouped by its key": (["SELECT relname FROM pg_class WHERE relname = 't' GROUP BY oid"], [("t",)]),
    "a catalog's ungrouped tableoid": (["SELECT tableoid, count(*) FROM pg_class"], "42803"),
    "a timeout of minus zero": (["SET lock_timeout = '-0'"], None),
    "a unit in capitals": (["SET lock_timeout = '1S'"], "22023"),
    "NOT DEFERRABLE after a query": (["SELECT 1", "SET TRANSACTION NOT DEFERRABLE"], "25001"),
    "a constant in USING that does not fit": (["DELETE FROM t", "ALTER TABLE t ALTER n TYPE numeric(2) USING 1000"], "22003"),
    "a field given twice": (["SELECT to_date('1 1', 'Y Y')"], "22007"),
    "the name of a missing type": (["SELECT format_type(1560, NULL)"], [("bit",)]),
    "the name of a copied index": (
        [
            "CREATE INDEX ON t ((ARRAY[n]))",
            "CREATE TABLE u (LIKE t INCLUDING INDEXES)",
            "SELECT to_regclass('u_array_idx') IS NULL",
        ],
        [(False,)],
    ),
}


@case("wrong")
def sql_gives_postgresqls_answers_but_for_the_differences_that_were_listed_at_first(db):
    session, found = db.session(), []
    session(TABLE)
    for name, (statements, wanted) in DIFFERENCES.items():
        try:
            answer = session("BEGIN", *statements)
        except psycopg.Error as error:
            answer = error.sqlstate
        session("ROLLBACK")
        if answer != wanted:
            found.append(name)
    expect(not found, f"{len(found)} of {len(DIFFERENCES)} differ: {'; '.join(found)}")
