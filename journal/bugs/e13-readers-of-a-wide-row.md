# E13. Readers of one wide row stalled all others for 8 s

Status: mended

**How it showed.** Sixty sessions read one row of 15 MB at once, and bystanders waited for seconds.

**Cause.** The replies filled the link's outbox, which then refused everyone's, and all sixty copies were made in one turn of the
node's thread.

**Fix.** Replies of over 2 MiB wait in a queue of their own, and go one at a time between the other frames. Readers of a row that
was lately found wide take turns at the thread.

**Test.** `outbox::tests::wide_replies_neither_crowd_out_nor_go_ahead_of_a_small_one`.
