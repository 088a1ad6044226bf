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
a row where it searched that meets the search's filter, or has changed a value by which it chose. It also does if a newer row fails its join. The choice of an `UPDATE` or a `DELETE` counts too.
In its first eight runs the same holds of whatever else a statement has read. After that, and for one that cannot begin again, only a commit that it shows counts, so no `40001` is new.
A statement that has `SKIP LOCKED` or reaches its `LIMIT` is a queue's worker, and goes on as before. That, and one that keeps losing, are [still open](bx-rows-left-out-of-a-locking-read.md).

**Test.** `one_moment`, in `crates/sim/tests/waits`. Two stories had pinned PostgreSQL's answers, which were true at no moment, and now ask for the true ones:
`torn_reads::a_subquery_that_only_chooses_the_rows_sees_the_transfer_too` and `rechecks::a_row_that_was_waited_for_is_judged_as_it_now_is`.

**Cost.** A statement that waits for a row, while others change what it has searched or read, begins again where it did not. That is usually twice, however large it is, since its third run starts with its locks.
These loads ran for 8 s each beside constant inserters, on debug builds that ran side by side on a busy machine. None got an error.

| load | turns before | after | longest before | after |
|---|---|---|---|---|
| eight workers, `id IN (SELECT ... LIMIT 2 FOR UPDATE SKIP LOCKED)` | 1,548 | 1,466 | 0.18 s | 0.48 s |
| the same with a join | 1,256 | 1,170 | 0.17 s | 0.19 s |
| four that each lock all the jobs | 281 | 256 | 0.60 s | 0.84 s |
| six that lock three hot rows, by a join | 386 | 313 | 0.21 s | 0.31 s |
| eight that update `id IN (SELECT ... LIMIT 1)`, with no locking clause | 490 | 482 | 0.06 s | 1.16 s |
| six that update one row with a count of the inserted rows | 535 | 300 | 0.17 s | 0.25 s |

Of the eight with no locking clause, those who lost used to get no row, and now try again by themselves. Only turns that got a row are counted.
