# AX. A number was shown with `40003`, and given to another as well

Status: mended

**How it showed.** It was found by reading, and then staged. One client's `INSERT ... RETURNING id` ran beside an `ALTER SEQUENCE`, and its coordinator then lost the oracle.
It was shown an id and `40003`, while another client committed the same id. A client that looked for its row by that id would have found the other's.

**Cause.** A blind transaction draws under a guess at the catalog, which only its commit checks. Under an old guess it draws from [the counter that the ALTER left behind](c8-draw-under-an-old-definition.md).
It cannot then commit, but without the oracle its coordinator does not know that, and showed its answers.

**Fix.** If the outcome of a blind transaction that has drawn is unknown, its answers are taken back and the `40003` ends the connection, as a group's does. That also ends `currval` and any cached numbers.
Asking the oracle for the epoch after each draw would cost every such transaction two hops. Asking only now is no use, since it is the oracle that does not answer.

**Test.** `a_number_of_an_altered_sequence_is_not_shown_when_the_outcome_is_unknown`, in `testing/sim/tests/rules/backdating.rs`, with and without templates. It catches `show-unconfirmed-numbers`.

**Cost.** Such a client must connect again.
