"""A table that COPY is loading is in use, even where no trigger fires."""

import contextlib

import psycopg
from rig import case, expect


@case("wrong", coordinators=1)
def a_defaults_function_cannot_index_the_table_that_copy_is_loading(db):
    session = db.session()
    session(
        "CREATE FUNCTION migrate() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE INDEX IF NOT EXISTS by_n ON public.t (n); RETURN 1; END'",
        "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT migrate())",
    )
    with contextlib.suppress(psycopg.errors.ObjectInUse), session.connection.cursor().copy("COPY t (id) FROM STDIN") as copy:
        copy.write("1\n2\n")
    [(indexed, scanned)] = session("SELECT (SELECT count(*) FROM t WHERE n = 1), (SELECT count(*) FROM t WHERE n + 0 = 1)")
    expect(indexed == scanned, f"the index finds {indexed} of {scanned} rows")
