# Bx. At READ COMMITTED, a locking query left out a new row if it had a LIMIT, even one that it did not reach

Status: mended

**How it showed.** A commit closed an account and opened another with its balance. A sum over `SELECT ... LIMIT 50 FOR SHARE` waited for it, and had the money in neither.
`WHERE name = 'a' LIMIT 21 FOR UPDATE`, which is how some ORMs lock one row, found none if that row had just been replaced. So did `EXISTS` and a scalar subquery.
Beside three clients that replaced rows, over a quarter of such sums were short. PostgreSQL does the same, but our promise is stronger.

**Cause.** Only a clause that was sure to want all its rows [looked for a gap](bx-deleted-and-inserted-elsewhere.md).

**Fix.** One that may stop early notes where it has searched too, and that counts once it runs out of rows (`MixedRead::note_run_out`). None of 477 such sums was then short.
One that gets all the rows that it asked for [keeps them](bx-rows-left-out-of-a-locking-read.md).

**Test.** `torn_reads::nor_does_one_whose_limit_is_not_reached`; `torn_reads::a_worker_that_has_got_its_job_does_not_begin_again`.

**Cost.** A clause that does not reach its `LIMIT` costs as much as [one that has none](bx-short-after-eight-races.md): two more round trips if a key that it names has no row, and up to 65 runs beside writers that keep replacing its rows.
Twelve workers that shared one job, each replacing it with its successor, did 354 turns in 10 s where they had done 391. Each now waits for its turn, which took up to 2.6 s, where nine queries in ten had come back empty.
A queue with enough jobs for its workers is as fast as it was.
