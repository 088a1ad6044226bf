"""Promise 45: SQL that differs from PostgreSQL's in ways that were found late. journal/bugs/dx-differences-that-were-listed-late.md."""

import psycopg
from rig import case, expect

TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 0)"
# The statements, and the rows of the last, or the SQLSTATE at which they stop.
DIFFERENCES = {
    "a hexadecimal number": (["SELECT 0x10"], "42601"),
    "a comment in a regular expression": (["SELECT 'ab' ~ 'a(?#and)b'"], [(True,)]),
    "GROUPING of a volatile subquery": (["SELECT GROUPING((SELECT random())) FROM t GROUP BY (SELECT random())"], [(0,)]),
    "a stricter condition in ON CONFLICT": (
        ["CREATE UNIQUE INDEX ON t (n) WHERE n > 0", "INSERT INTO t VALUES (3, 1) ON CONFLICT (n) WHERE n > 5 DO NOTHING RETURNING n"],
        [],
    ),
    "a view that locks": (["CREATE VIEW v AS SELECT * FROM t FOR UPDATE", "DELETE FROM v WHERE id = 1 RETURNING n"], [(1,)]),
    "a level after SET CONSTRAINTS": (["SET CONSTRAINTS ALL DEFERRED", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"], None),
    "LOCK in a read-only transaction": (["SET TRANSACTION READ ONLY", "LOCK t"], None),
    "TRUNCATE under a cursor": (["DECLARE c CURSOR FOR SELECT * FROM t", "TRUNCATE t"], "55006"),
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
