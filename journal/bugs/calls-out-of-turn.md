# A `FOR` loop ran its query ahead of its body, and a stable call saw another row's setting

Status: mended

**How it showed.** `FOR r IN SELECT balance_of(id) FROM t LOOP ... END LOOP` called `balance_of` for every row before the first pass. An `EXIT` left numbers drawn, and a later row's error came before any pass.
`SELECT set_config('app.tenant', name, true), tenant() FROM tenants` gave the last tenant for every row.

**Cause.** A loop read its query whole. And a stable call counted as the same for all rows, so it was hoisted, or made for a batch once the batch's `set_config` calls had all been made.
Only `current_setting` itself had been exempted, by the binder.

**What PostgreSQL 15 does,** as recorded from it: a loop fetches 10 rows and then 50 at a time. It fetches one at a time over an explicit cursor, and in a `DO` or a procedure that may commit.
A `COMMIT` or a `ROLLBACK` in the body first runs the rest of the query. A stable call is made for each row, unless it is what an index is searched for, or is in a subquery that is not correlated.

**Fix.** `planner/src/timing.rs` tells from a statement's calls, and from the words of the routines that those reach, whether the session may change between its rows. If so, whatever reads the session is kept in its row's turn.
`engine/src/execute/routine/loop_rows.rs` reads a loop's query through a cursor if the loop could tell.

| option | verdict |
|---|---|
| Read every loop through a cursor | Each fetch must first make the writes that the body has put off. A `DO` fetches one row at a time, so its loop of inserts would lose its batches. |
| Count every stable call as volatile beside any volatile routine, as `current_setting` is | `SELECT pay(id) FROM t WHERE id = current_account()` would lose its index, and scan the table. |
| **Go by the words of the bodies, and keep a search key hoisted** | Chosen. A false alarm, as from any `EXECUTE`, only brings a filter that no index serves to the coordinator. |
| For a later row's error, keep the rows that came before it | A shard fails a whole page, so nobody knows which row it was. |
| **Start a query that has failed again, with all that may fail kept in turn** | Chosen. It has had no effect, and a loop that meets no error pays nothing. In a recursion only the innermost loop does so, or each level would double the work. |
| Read a loop that only locks through a cursor, which already passes over the rows that its transaction has changed | A `DO` would take a round trip for each lock, and one for each write. A lost race could no longer be retried by the statement. |
| **Lock all its rows first as before, and watch their keys** | Chosen. A write that has been put off is made early only if it names the row that is about to be fetched. Under a `LIMIT`, PostgreSQL would fetch another row for one that it passes over, and this does not. So a loop with a `LIMIT` other than 1 is read through a cursor after all, at that cost. |

**A wrong guess.** `WHERE n > setting() ORDER BY id` was first tested row by row, in the order of the primary key. PostgreSQL scans and sorts there, and so tests every row before the first `set_config`. An index now gives the order only under a `LIMIT`.
Another: a column that reads the session was to be pulled up to its reader always. PostgreSQL works it out below an outer join, so it now moves only with a neighbour that moves.
The first version also let a SQL function become a subquery that ran once, and refused a loop whose body took another role, as a cursor does. Trying more statements beside PostgreSQL found both.

**Cost.** One run each of a `DO` over 5,000 rows on a busy machine, a release build before and a debug build after. Inserts from a plain query took 243 and 186 ms, and updates from a `FOR UPDATE` query 353 and 326 ms, so both keep their batches.
With `clock_timestamp()` in the query, updates took 331 and 2,909 ms: each is now made before the next row is fetched.

**Tests.** `tests/sql/postgres/loops_over_queries.slt` and `session_between_rows.slt`: 21 records of each failed before. `./dev twin --once` draws both kinds.
