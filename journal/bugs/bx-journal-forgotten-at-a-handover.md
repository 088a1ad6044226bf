# BX. A rolling restart of a very full node failed a later ROLLBACK TO with 54000

Status: mended

**How it showed.** Eight open transactions had each overwritten 27 MB of their own rows under a savepoint, at one shard. After a rolling restart, seven got `54000`
from `ROLLBACK TO`. A rolling restart is to fail no transaction. No wrong answer was given, and nothing that was committed was lost.

**Cause.** What a rollback needs is noted in a journal, which was only in the leader's memory. A node that held more than 192 MiB of locks and journals
[forgot the longest journals](bx-handover-of-a-full-node.md) when it handed over, since 400 MB cannot be logged in the 5 s that a stopping node has.

**Fix.** Journals spill, as rows and [the hashes of locks](bx-locks-fill-a-node.md) do (`shard/src/spill/notes.rs`). While a node's locks take more than 64 MiB, a journal
of more than 64 KiB logs its oldest notes in lots, and every replica stores each lot under a name that was drawn at random. A bequest carries only the names, and a split
copies the lots to the heir. A rollback reads them back, newest first. A handover forgets no journal any more.

At first, notes that had been read back and were not undone stayed in memory, uncounted. That was the rest of a lot, or a whole journal if a write failed on a row to which
its transaction had added. A rollback now ends by counting them, and spills them again if the node is still full.

**Test.** `spills::a_node_with_too_much_to_hand_over_has_spilled_its_journals_and_every_savepoint_is_kept`, and the three after it;
`splits::locks::each_half_takes_back_its_own_rows_by_notes_that_have_spilled_and_those_go_in_the_end`. On real processes the eight now roll back and commit.

**Cost.** At so full a node, a large write under a savepoint waits for a round of the log for each 128 KiB of notes, and the stores keep those until some time after
its transaction ends. The log has a new command, the store a new kind of key and a bequest a new variant, all part of format 3. Folders of format 2 are read as before.
