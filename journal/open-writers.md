# Writers that have no id

`pg_snapshot_xmin` knew only the transactions that had [asked for an id](transaction-ids.md). Programs wait for it to pass in order to know that *all* earlier writers have ended, and [skipped events](bugs/users-1-xmin-passed-open-writers.md).
The cost had to fall on whoever asks. The options were judged on paper, and only the last was built.

| option | why not |
|---|---|
| register every writer | It is a second commit for every transfer. |
| ask the threads through the directory of local locks, as DDL does | A thread that does not answer is made safe only by a new catalog epoch, which voids every plan. A poller would do that many times a second. |
| ask only the shards for their holders of locks | A number is drawn before its row reaches a shard, and a blind transaction waits in its coordinator's queue in between. PostgreSQL has that gap too, but there it lasts microseconds. |
| use the last answer that came before the snapshot | It needs no memory of commits, but each poll would be one poll late, and the first would see nothing. |
| **ask the coordinators, then the shards, then the oracle** | The shards are enough for any write that has been acknowledged, whatever becomes of its coordinator. The coordinators close the gap after a draw. |

Three things were missing from the first sketch.

- **A writer may commit between the snapshot and the question.** A statement that reads rows and `xmin` together would then miss it. So each leader and each thread remembers the starts of its latest commits, in at most 16 KiB.
  A snapshot from before that memory gets an `xmin` that is too low, which skips nothing. Calling that safe was a wrong guess: it [gave a poller rows twice](bugs/times-1-xmin-went-back.md), so `xmin` has a floor.
- **A shard hears of a commit after its client does.** A poll just after a commit would have left that row for the next poll. So the shards name the tickets of their oldest writers, and the oracle says which had committed.
- **A blind transaction is named after it has drawn**, so its name is too late to serve as its start. A thread goes by the latest timestamp that it knew before the draw.

A coordinator that does not answer is passed over. That loses only a transaction which has drawn a number and written nothing, for which PostgreSQL promises nothing either.

## Keeping `xmin` from going back

These too were judged on paper, and only the last was built.

| option | why not |
|---|---|
| date a writer no earlier than the last snapshot that its leader or thread had been asked about | A new leader, a restarted coordinator and one that was passed over have not heard of that snapshot. Each needs a rule of its own, and every writer needs a date. |
| keep the highest answer in each coordinator's memory | A pooled poller changes coordinators. |
| count only the writers that have ids again | That brings back the skipped events. |
| **keep the highest answer in a row** | It costs the caller a commit, and a writer nothing. It covers every cause of a low answer at once. |
