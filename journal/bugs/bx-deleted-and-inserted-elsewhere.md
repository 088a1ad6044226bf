# Bx. At READ COMMITTED, a locking query could show a commit's deletion without its insert

Status: mended

**How it showed.** A commit closed an account and opened another with its balance, under another key or the same. A sum over `SELECT ... FOR SHARE` waited for it, and had the money in neither.
Beside two clients that did only that, 599 of 621 such sums were short. PostgreSQL gives the same answer, but our promise is stronger.

**Cause.** The [search for a gap](bx-key-share-in-a-join.md) began only from rows that had been given other values.

**Fix.** It also begins from those that a lock has found missing and the snapshot has. A row that has since taken such a key counts as a gap, and another deletion does not (`txn/src/mixed.rs`).
Without that last rule, workers that each took all the jobs of a queue began again for every index entry that a rival removed, and got a tenth as many turns.
[Some queries are not covered](bx-rows-left-out-of-a-locking-read.md).

**Test.** `torn_reads::nor_one_that_was_opened_in_place_of_one_that_it_finds_closed`; `torn_reads::nor_for_one_that_was_only_deleted`.

**Cost.** At READ COMMITTED, a locking clause that finds a row missing takes two more round trips.
If one has been deleted, it takes a few more for every eight such rows. Beside writers that keep both deleting and inserting its rows, it may [run many times](bx-short-after-eight-races.md).
Two workers that each took all the jobs of a busy queue, with no `LIMIT`, got 160 turns in place of 400, and still kept up. `SKIP LOCKED` costs nothing more, and nor does a `LIMIT` [that is reached](bx-limit-that-is-not-reached.md).
