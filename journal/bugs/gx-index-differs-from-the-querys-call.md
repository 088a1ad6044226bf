# An index on a function hid rows from a session in another zone, or with another path

Status: mended

**Found by.** A reader of the manual, which admitted the difference and not its effect.

**How it showed.** `day_of(timestamptz)` is `$1::date`, and is declared `IMMUTABLE`. In Tokyo, `WHERE day_of(at) = '2031-01-02'` missed the rows of the first nine hours once it had an index.
PostgreSQL is right as long as all sessions have one zone. A session whose path led the body to another schema's function missed rows likewise.

**Cause.** The index's calls run in UTC with a path of their own, and the planner took the query's call for the same.

**Fix.** A query reads the index only if each name in the bodies leads to the same under its session, and none of the settings that it has changed can matter (`binder/src/indexed/session.rs`).
A second tester then showed that a handler can catch the reader's `42501`, or an assertion that the session has turned off. Those count too.
To run the index's calls as each writer's session would, as PostgreSQL does, would strand entries.

**Cost.** Such a query reads the table. So does one outside UTC whose function is in PL/pgSQL and handles `timestamptz`, even if it heeds no zone, until the function has `SET timezone`.
Binding a statement on a table with such an index reads the functions' bodies. A unique index still judges by UTC, unless its function sets a zone.

**Test.** `./dev known-bugs an_index_hides_no_row`.
