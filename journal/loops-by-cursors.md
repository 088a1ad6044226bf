# Every loop is read by a cursor

## The problem

In 0.5.0 a `FOR` loop was read in four ways: whole, whole with watched keys, by a cursor, or whole and then by a cursor after an error. Patterns in the plan and words in the body chose among them.
Testers found five shapes that the patterns and the words missed. In one, [a payout loop paid 360 where 240 was owed](bugs/loops-given-changed-rows.md).

## The design

A loop always opens a cursor, and its first fetch is part of the opening, so that one retry covers both. Nothing looks at its body any more.
The cursor does two things early, in `engine/src/execute/stream/ahead.rs`, and each goes by the plan's operators alone.

| done early | why it cannot wait |
|---|---|
| reading each part of the plan that has no effects, up to a quarter of a statement's memory | A snapshot cannot move while a scan is under way. At the default level, a body that updates a busy row would get `40001` |
| taking the locks that may be waited for, at READ COMMITTED and at the default level | A lost race can be retried only before the first row is given |

## Options

Only the chosen ones were built. The others were judged by reading.

| question | option | verdict |
|---|---|---|
| where locked rows wait | above the `LIMIT`, as before | The limit would count rows that are passed over |
| | **at the locking operator, with their keys** | Every operator above runs at the fetch, whatever the shape |
| when a loop locks at the default level | at each fetch, as PostgreSQL does | A race for the eleventh row would be a new `40001` |
| | **as it opens** | A loop that exits early holds more locks than PostgreSQL's, which is a known issue |
| an error in a row that the loop never fetches | always leave what may fail to the coordinator | Any cast or sum would count as an effect. Such a loop would send its writes at each fetch, leave a blind transaction, and read ahead rows that its filter drops |
| | **open the cursor again with such a plan, if it fails before any effect** | This keeps the second attempt of 0.5.0, which now covers locking loops too |

A wrong guess: that a plan which defers errors would be far slower to read. With both attempts, an aggregate of 50,000 rows took 86 ms against 44, and a search of an inverted index 6.5 against 2.3. So the case for the second attempt rests on writes and conflicts, not on reading.

A first version did not lock ahead for a read by keys whose guard is volatile. The simulated stories of moved rows caught that.

## What it costs

These are medians of five runs, in milliseconds, of debug builds on one machine whose 32 cores had a load of about 80. Differences under a half are noise.

| task | before | after |
|---|---|---|
| a loop over 50,000 rows | 329 | 342 |
| the same, with a cast that reads the time zone | 364 | 410 |
| a loop whose condition reads the time zone, and drops all 50,000 rows | 19 | **200** |
| 500 loops of one row | 117 | 136 |
| 500 reads by key, with `INTO` | 125 | 96 |
| a loop of 1,000 updates | 47 | 49 |
| the same with `FOR UPDATE`, in a function | 70 | 89 |
| the same with `FOR UPDATE`, in a `DO`, which fetches one row at a time | 63 | **329** |
| a sum of 50,000 calls of a one-line SQL function | 20 | 19 |
| the same, if it is `STRICT` and has a `CASE` | 27 | **245** |
| 1,000 calls of a SQL function that reads a row | 43 | **500** |
