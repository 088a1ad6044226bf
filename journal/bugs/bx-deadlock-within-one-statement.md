# Bx. At READ COMMITTED, a transfer that made both legs in one statement got 40P01

Status: mended

**How it showed.** Eight clients moved money among six accounts, after an earlier statement in the same transaction. Some took their rows in the order of the keys, and some sent
`UPDATE ... WHERE id IN (a, b)`. Of 1,727 transfers 142 got `40P01`, some of each kind. PostgreSQL gives none for a list of keys, which it takes in the order of its index.
An upsert or a `MERGE` of sorted rows did the same. Transfers that all locked in order, a row to a statement or with `ORDER BY ... FOR UPDATE`, got none, even beside statements that began again.

**Cause.** One statement locked at all its shards at once, so it could hold its second row while it waited for its first.

**Fix.** At READ COMMITTED, up to eight rows are locked in turn (`sql/src/execute/write/mod.rs`): those that the shards update or delete by key, and those of an upsert or a `MERGE` as they were given.
None of 1,869 transfers then failed. More rows than that still go to all their shards at once, as [the guarantees](../../docs/guarantees.md#what-is-not-promised) say.
So do those at the other levels, where whoever waits for a row that is then changed has lost anyway.

**Test.** `change_order::a_change_to_a_few_rows_does_not_deadlock_with_one_that_takes_them_in_order`.

**Cost.** Such a statement takes a round trip for each change of shard, up to eight, where it took one. Additions to reservable columns, and transactions that are sent to their shards whole, take no more.
