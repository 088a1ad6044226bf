# AX. If a new shard's last copy never received its rows, that shard served nothing

Status: mended

**How it showed.** One of an heir's three nodes was down while a split copied the rows. The split ended, and the other two were lost for good before the third
had caught up. `recover` failed, and every statement that needed those slots failed for ever, even for rows that had not changed in years.

**Cause.** The source dropped the rows as soon as it had ceded them, when only two of the heir's disks had them.

**Fix.** The entry that cedes now also puts the rows in the source's *custody*. Its sieves leave them alone, and it stores what the heir was sent at the cut: prepared
rows, the records of spills, the lease and the bounds (`shard/src/machine/custody.rs`). All of that is replicated, so it outlives restarts, snapshots, moves and later splits.
The source's leader asks the heir's twice a second whether all three of its voters have synced their logs as far as the inheritance, and then logs that the rows may go.

If the heir's leader has no slots, and its log lacks what was handed over, the source sends everything again (`shard/src/split/custodian.rs`). So the heir goes on from the moment of
the split, like any shard whose last copy was behind: its sequences leap, and it gives way to any heir of its own. `recover` waits for as long as the copy takes. It takes even an empty
replica for the last copy of such an heir, since a node may die before it has logged anything.

At first the source did that unasked. So an heir whose two disks had been wiped, and whose nodes had come back, lost all its commits since the split in silence, and took up slots that it had
since ceded. Now its leader reports that it is *stranded*, `status` names `recover`, and the rows are sent only once that command's order is in the heir's log. No node is evicted for it.
Since such an heir has a leader, the first line of `status` went on calling the cluster healthy. It now says `unavailable`, as a test in `ledgerline/src/status.rs` shows.

The split itself waits for nothing. To wait for all three copies would have let one dead node hold up every split onto it.

Two neighbours are mended with it. An heir whose last copy had missed only the word to serve took up all its slots, even those that it had since ceded. And it was never
told again if its source had split once more.

**Test.** `last_of_a_split::an_heir_whose_last_copy_missed_all_its_rows_is_sent_them_again` and the stories after it, in `node`. The planted bugs are `let-go-of-ceded-rows-at-once` and `go-back-to-a-split-unasked`.

**Cost.** Ceded rows keep their space at the source for about a second longer, or until a copy of the heir that is down has come back or been replaced. Meanwhile the source's scans
step over them, and its snapshots carry them. A shard's log has two new commands and its state two new kinds of key; folders of format 2 are read as before. There is a new request between
nodes, and a shard's report has two more fields, so the protocol is now version 3.
