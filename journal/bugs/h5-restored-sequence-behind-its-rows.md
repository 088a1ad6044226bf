# H5. A restored sequence was behind its rows

Status: mended, from cluster version 7

**Who found it.** A tester of backups, on real processes.

**How it showed.** The follower was down at the restored moment, and the sequence was set back six seconds later. The restored sequence gave numbers that rows had.

**Cause.** A follower noted where each sequence stood now, though its round might cover hours.

**Fix.** [A jump leaves history](../sequences-keep-their-jumps.md). A round notes its jumps, and a restore takes the position that the first jump after its moment left (`backup/src/sequences.rs`).

**Test.** `a_restored_sequence_is_past_its_rows_though_the_follower_was_down_at_that_moment`, on real processes.

**Cost.** A new request, which seeks once in history for each sequence in each round. The backup format is still 1.
