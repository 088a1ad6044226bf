# B17. A reader stalled for a shard that it did not read

Status: mended

**How it showed.** A read of one sound shard took 1 s when another shard's leader died, and 22 s when that shard was silent. And a whole
transaction that heard from no shard ended its connection with `FATAL 40003`.

**Cause.** A commit was staged: it stood once every shard had accepted its timestamp, before any decision. So a home had to ask all the
other participants before it could answer a reader, and a coordinator could not abort by itself.

**Fix.** Staging is removed. Only the home's logged decision commits a transaction. A reader needs only the home, and any failure before the
decision is asked for is an abort.

**Test.** `commits::a_reader_does_not_wait_for_a_shard_that_it_does_not_read`;
`commits::a_whole_transaction_that_hears_from_no_shard_is_aborted_and_keeps_its_connection`.

**Cost.** A second durable round in every commit. With [B1](b1-commit-below-a-moved-snapshot.md), a whole transfer takes 12 hops, where it
took 8. A logged prepare carries no timestamp, `Inquire` is gone, and `Prepare`, `Fused` and `Decide` have each lost a field.
