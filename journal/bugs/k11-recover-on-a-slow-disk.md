# K11. `recover` never ended on a slow disk

Status: mended

**Who found it.** A tester of the core, on real processes whose reads were slowed to 50 MB a second.

**How it showed.** With 35,000 rows of 20 kB, `recover` shut out the lost nodes, stopped the cluster and gave up, however often it was run.

**Cause.** A page of the export ended after 262,144 rows, however wide. It was allowed 10 s, and then the export began again from the first shard. The check of a serializable read had the same bound.

**Fix.** Both pages end once they have passed 16 MiB. A page that still times out is asked for again from its bookmark, with twice the time.

**Test.** `recover_finishes_though_a_shard_of_wide_rows_takes_over_ten_seconds_to_read`, on real processes.

**Cost.** One more round trip for each 16 MiB.
