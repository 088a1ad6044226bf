# Bx. At READ COMMITTED, a statement could fail for half a transfer

Status: mended

**How it showed.** `UPDATE t SET total = t.n + b.n FROM t b ...` waited for one side of a transfer, and broke `CHECK (total = 200)` with a sum of 190, which the error showed.
A locking join divided by zero in the same way. PostgreSQL does so too, but no snapshot ever had those values.

**Cause.** A statement asked whether it had [seen part of a commit](bx-key-share-in-a-join.md) only once it had run to its end.

**Fix.** It also asks after an error of class 21, 22, 23 or 44, and begins again if so (`sql/src/execute/judged.rs`). One that cannot, such as a cursor, gets `40001`, as it would have without the error.
All the rows of a round of changes that has failed count as judged, but that is only a suspicion: so not for a statement that cannot begin again, or has done so eight times.

**Test.** `torn_reads::nor_does_any_fail_for_half_of_one`; `torn_reads::a_cursor_gets_a_conflict_in_place_of_an_error_from_half_of_a_transfer`.

**Cost.** Such an error takes two more round trips, in a statement at READ COMMITTED that both reads and locks.
