# Bx. At READ COMMITTED, five more statements could show or store half a commit

Status: mended

**How it showed.** Each waited for one commit, and then gave an answer that was true at no moment:

1. A locking join lost a row that had moved to another partner, if the old partner was deleted. [An earlier fix](bx-not-as-of-one-moment.md) had brought that in, and no release had it.
2. A locking join did not join a row to a further partner, if it still fitted the old ones.
3. A row that went from one locking search to another was lost, if either was by key.
4. A locking query beside an upsert, or an `UPDATE` in `WITH`, missed a new row of the commit that the write showed.
5. `SET n = n + (SELECT ...)` on a reservable column added the snapshot's value to one that the commit had overwritten.

**Found by.** A tester of the earlier fixes, who had not written the code, with staged and random races.

**Cause.** In each, the statement used a newer row that the search for a gap or a tear did not hear of, or passed over. A row of a join was noted only if it failed its conditions. A locked row was taken to be settled
however many searches had named its key. Rows that a write had judged did not count as shown. And an addition was taken to come before any rival, which holds only if the rival also adds.

**Fix.** A join begins again if a newer row differs in a column that it is joined by, or its old partner is gone. A locked row is settled only if every search of its table had the same filter.
A statement that is [sure to be taken back](bx-claims-that-began-again.md) counts the rows that it has changed as shown, in its first eight runs. If it has read anything, that includes rows to which it has only added. It never locks those ahead.

**Test.** In `one_moment`: `and_so_is_one_whose_old_partner_has_gone`, `a_row_that_keeps_its_partner_is_joined_to_a_further_one`, `it_gives_a_row_that_has_gone_from_one_search_by_key_to_another`,
`it_gives_a_new_row_whose_payer_is_shown_by_a_write_beside_it` and `an_addition_to_a_reservable_column_stores_no_half_of_a_transfer`, and `nor_does_it_break_a_check_for_half_of_one`, for a false `23514` that a tester of this fix found.

**Cost.** Those statements begin again where they did not. An addition to a reservable column takes up to three more round trips if its statement has read a table, and runs up to nine times if others keep changing both its row and what it read.
Four clients that each added a subquery's value to two hot rows made 1,364 turns in 5 s, in place of 1,731, on a debug build and a busy machine.
