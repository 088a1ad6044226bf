# Bx. At READ COMMITTED, a locking query could show a debit without its credit, in five more ways

Status: mended

**How it showed.** Accounts held 200 at every moment, and a sum over `SELECT ... FOR UPDATE` that had waited for a lock gave 100, 190 or 300:

- if it searched an index, and one commit opened an account and the next paid into it. So did a subquery beside a locked row;
- if the account that funded a new one had also been paid, and so was back at its old value;
- if it chose its rows through another read, as with `WHERE id IN (SELECT ...)`, and a commit changed both a balance and that choice;
- if it was joined on the primary key, and a commit moved a row from one wanted key to another;
- if a commit changed the column by which a row was joined. The row was left out, or an outer join gave it nulls, though it had a new partner.

**Found by.** A tester of the locking fixes, and a tester of every promise, who found the third and the last. Neither had written the code.

**Cause.** The [search for a gap](bx-key-share-in-a-join.md) asked only whether a commit that the query showed had itself changed what the query had searched. But such a commit may change a row to which only
an earlier one leads. The search also left out reads that only choose rows, on purpose, and never heard of a row that had moved or had lost its partner.

**Fix.** One rule takes the place of three (`MixedRead::has_gap`). If a lock finds any row changed or gone, the statement must be right as of the last commit to those rows. So it begins again if, by then, any commit has left
a row where it searched that meets the search's filter, or has changed a value by which it chose. It also does if a newer row fails its join. The choice of an `UPDATE` or a `DELETE` counted too, and so did one by a `LIMIT`, but that was [taken out](bx-claims-that-began-again.md).
In its first eight runs the same holds of whatever else a statement has read. After that, and for one that might not be able to begin again, only a commit that it shows counts.
A statement that has `SKIP LOCKED` or reaches its `LIMIT` is a queue's worker, and goes on as before. That, and one that keeps losing, are [still open](bx-rows-left-out-of-a-locking-read.md).

**Test.** `one_moment`, in `crates/sim/tests/waits`. `rechecks::a_row_that_was_waited_for_is_judged_as_it_now_is` had pinned PostgreSQL's answer, which was true at no moment.
It now asks for the true one, and for PostgreSQL's of a query that reaches its `LIMIT`.

**Cost.** A statement that waits for a row, while others change what it has searched or read, begins again where it did not. That is usually twice, however large it is, since its third run starts with its locks.
These loads ran for 8 s each beside constant inserters, on debug builds that ran side by side on a busy machine. None got an error.

| load | turns before | after | longest before | after |
|---|---|---|---|---|
| eight workers, `id IN (SELECT ... LIMIT 2 FOR UPDATE SKIP LOCKED)` | 1,548 | 1,466 | 0.18 s | 0.48 s |
| the same with a join | 1,256 | 1,170 | 0.17 s | 0.19 s |
| four that each lock all the jobs | 281 | 256 | 0.60 s | 0.84 s |
| six that lock three hot rows, by a join | 386 | 313 | 0.21 s | 0.31 s |
| six that update one row with a count of the inserted rows | 535 | 300 | 0.17 s | 0.25 s |
