# `recover --keep-later` replayed a carried debit onto a row that had missed its credit

Status: mended. It was in no release.

**Found by** reading the catch-up with a last copy in mind. No story had crossed carried commits with `--keep-later`.

**Cause.** A last copy that is behind used to hold a prefix of its shard's history. With carried commits it also replays what the oracle still holds, which is the last fraction of a second, so its history has a hole.
A whole row is then still one that the table once had. But an addition is carried as an increment, and fitted its row's constraints only together with the commits in the hole. In the story, a balance of 1 misses a credit of 100,
is given the debit of 100, and ends at -99 against `CHECK (n >= 0)`. By reading, an increment that overflowed its column would have failed an assertion in every leader of that shard.

**Fix.** Replicas note that they have gone on from a last copy until they next resolve a timestamp. Such a shard replays no addition from before the recovery's write-off. Shards that lost nothing replay everything.
If one last copy had kept up and another had not, the first also loses the additions that it had yet to log. `--keep-later` allows that, and telling the two apart would have needed a new field in the incarnation.

**Test.** `carried_commits::keeping_later_commits_breaks_no_constraint_of_a_row_that_missed_some`, with the planted bug `add-to-a-row-that-missed-commits`.
