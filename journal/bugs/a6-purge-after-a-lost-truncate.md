# A6. Rows committed after `recover` were purged, for a TRUNCATE that it had lost

Status: mended

**How it showed.** The catalog's shard went on from a copy that lacked a `TRUNCATE`, so the table was back in its old storage. It worked until
the retention had passed, and was then emptied, new rows and all. A lost `DROP`, rewrite or `REINDEX` did the same.

**Cause.** The grave of the old storage lies at another shard, which had kept it.

**Fix.** Three rules, none of which needs the command to run to its end.
- A grave bears its epoch. `recover` has the epoch leap before any shard goes on, and a grave from before a leap is void.
- A purge begins only once every shard has logged a cutoff after the drop. One that is down logs none, so the rows wait for the operator.
- A purge takes no version that is later than the drop. So even if the last copy was stale by more than the retention, and the purge had
  begun, only the rows that the lost statement had discarded go.

**Test.** `lost_definitions::a_table_whose_truncation_was_lost_keeps_its_rows_however_long_the_shard_was_down`, with the planted bugs
`heed-a-void-grave` and `purge-while-a-shard-is-down`, and `sieve::tests::a_purge_takes_no_version_that_is_later_than_the_drop`. In
`lost_definitions::a_copy_that_is_stale_beyond_the_retention_serves_and_loses_only_its_own_changes` the purge has run, and the homes have forgotten the copy's prepared rows.

**Cost.** A table that really was dropped within the retention before a loss, or between the loss and `recover`, keeps its space for good. No
dropped table is reclaimed while a shard is down. A grave's row has a second column, and the reckoners' messages a new field.
