# EX. The deferred checks of small statements filled a coordinator, and nobody counted them

Status: mended

**How it showed.** Twelve open transactions inserted 30 rows at a time, whose parents were missing under a deferred foreign key. After 45 s their
coordinator held 1,776 MiB, where its clients may hold 608. With larger statements it reached 1,675.

**Cause.** What a statement put off was counted like the rows of a sort, where up to 64 KiB is overlooked. But a transaction may have any number of
statements. And a check's size left out its parent's key, which is half of it if the key is long.

**Fix.** Every statement's checks are charged to the coordinator until they are made, with their keys (`sql/src/execute/write/deferred.rs`).

**Test.** `greedy::the_deferred_checks_of_small_statements_are_counted_together`.

**Cost.** One transaction's deferred checks get `53200` at about 300 MiB, since there must be room to copy them. That is some two million with short keys.
It was so already if its statements were large. A child whose parent exists puts off nothing.
