# A5. Damage in the middle of the newest log file passed for a torn tail

Status: mended

**How it showed.** 512 bytes of a log were zeroed. The node cut off all that followed, said nothing, and after a truthful `vouch` 198 of 300 rows were gone.

**Cause.** The engine cuts its newest file at the first bad batch, wherever that is. It did the same to the newest file of the entries and records that purges
copy forward, and to the last batch of any older file.

**Fix.** Every batch carries a seal that says how far both series of files had been synced when it was written. Before the engine opens, the two newest files are
searched for seals, and a cut of anything that they cover is refused: the node halts with its files untouched (`disk/src/log/seal.rs`).
Sound batches after a hole prove nothing by themselves, since a power cut saves unsynced pages in any order. A seal begins with a secret of the log's own, so a row cannot forge one.

Damage that leaves no later seal, because it takes the very last batch or all of the rest of the file, is cut off like a torn tail. To the other replicas that is an old disk, which
the restart rule refills. It is [noticed in another way](ax-log-that-lost-its-end.md), so that it is not vouched for.

**Test.** `a_hole_before_a_later_sync_is_an_error_and_nothing_is_cut`, `a_hole_in_what_a_purge_has_copied_forward_is_an_error` and
`a_hole_among_writes_that_were_never_synced_is_a_torn_tail`, in `disk/src/log/tests.rs`.

**Cost.** About 40 bytes in each write to the log, and one more reading of up to 64 MiB at a start. `log/` has a new file, `SEAL`.
