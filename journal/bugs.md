# Bugs, and what found them

These are the bugs that were found up to `d6066e1`. Later ones have [a file each](bugs/README.md). Some below were in shortcuts that have since been
removed, such as [guessed snapshots](oracle-off-the-path.md).

## An addition that rounds could give a wrong value

On a `numeric(5, 2)` column at 1.00, `n + 0.005` was reserved as +0.01. If `n - 5` then committed
first, the row came to -3.99, where running them in that order gives -4.00: a half rounds away from
zero, so the amount depends on the sign. Each addition was checked against those before it, but
nothing checked the earlier ones again. An addition that has to be rounded now takes the lock.

Found by reading `value::increment`. Test: `an_addition_that_rounds_takes_its_turn`.

## An addition could pass a cast that should have failed

`SET n = (n + 1)::smallint` on a `bigint` column counted as a plain addition, because its cast
looked like the one that fits a value to its column. After `n + 50000` overtook it, it committed
where it should have failed with 22003. An assignment now carries its column's type, and any other
cast makes it take the lock.

Found by the same reading. Test: `an_addition_with_a_cast_of_its_own_takes_its_turn`.

## An addition that was sure to fail could fail with the wrong error

It was refused at once if it failed at both of its row's bounds, even when that was for a check
(23514) at one and an overflow (22003) at the other. It now waits unless the reason is the same.

Found by the same reading, and the first thing that the property test
`granted_additions_equal_running_them_one_by_one_in_any_order` showed.

## A coordinator cut off from the oracle blocked other writers for 20 s

It could still reach the shards, so it kept its prepared rows alive while it waited for a commit
timestamp, through two batches' patience of 10 s each. No answer was wrong. A transaction that holds
locks now waits 2 s for the oracle, and then fails with 40001 or is run again.

Found by `a_primary_is_frozen_replaced_and_woken_with_clients_on_both_sides`, under Zipf. Test:
`a_coordinator_that_alone_cannot_reach_the_oracle_gives_up_its_locks`.

## Of two busy writers of a row, one starved

The winner heard of its commit before the waiter heard of its conflict, so the winner's next
transaction was always first in the queue again. At 40 ms a commit, the loser took up to 10.8 s. No
answer was wrong. A rerun now takes over its predecessor's locks. With that, and with additions that
commute, the same clients took at most 17 ms, at 2 ms a commit.

Found by the first run of the [drill](drill.md).

## Healthy followers refused entries, and the shard stood still for a heartbeat or two

A follower refuses entries while more than its bound is committed and unapplied. A leader counted only
the commands' bytes against the same bound, and let one more entry cross it. So one full window could
put both followers over at once; they dropped the appends that came with the news of its commit, and
nothing sent those again before the next heartbeat. Reads that needed a lease waited 150 ms. No answer
was wrong, and it takes a full window: 16 MiB in production. Both sides now count alike.

Found by the simulator's check that reads never stall, at seed 2559, with the bound drawn at 500 bytes.
Two more seeds stalled under the same bounds; only the first was traced. Test:
`a_leader_that_fills_its_bound_never_makes_healthy_followers_wait_for_a_heartbeat`.

## Four changes to fault tests, judged by a second reader

A fault test may be replaced only by one as strict.

**The killed coordinator's story paused the load while it timed the writer: weaker, and restored.** Its
writer had seen its snapshot, so it could lose any number of races, and once took 2.57 s. Snapshot
isolation allows that, but nothing was left to hold a writer to 2 s under load. Each point of a commit
is now told twice: with a pipelined writer while the load goes on, and with the interactive one while
it rests. Both must commit within 2 s.

**The replica's toy came to write only when saved: weaker, and strengthened.** Its store was then never
ahead of its mark, which is the very state that saving now and then brings. It now writes every other
command at once, and on loading demands all that the mark says, and beyond it only the right commands,
in order. That `settle` waits for the save is as strict as before: it still compares whole stores.

**The drill timed one wait of a blocked writer, won or lost: weaker, and restored.** A writer that was
refused at once, for ever, would have passed. The starvation behind that change is fixed, so the writer
is timed until it commits again. It reads first, so that it needs the locks and cannot merely add.

**The checker excuses a write-only insert into a table dropped meanwhile: sound, and kept.** It applies
only if no client had heard of the drop's timestamp, or a later one, when the writer began. A writer that
fell back to a snapshot may then rightly have missed the drop, as the guarantees say.
`trust-a-guessed-schema` is still caught.

## The simulator's checker guessed wrong about who had deleted a row

Seed 1799065649976870, the first to fail in 13,990. The checker said that a `DELETE` should have found
its row. Two clients had given up on `DELETE`s of that row two seconds earlier, and one of those ran late,
just before the one accused. A lone `DELETE` leaves nothing that names its author, and the checker gave
that deletion to a later, acknowledged one, which had in truth made the next. With the two swapped, every
check passes, and a trace showed the deletion's own transaction being told that it had committed.

The database was right and the checker wrong. It now tries the earliest and the latest attribution, and a
run must pass every check under one of them. The seed is kept.

A second review agrees: in a replay that logged each connection's commits, the disputed deletion was made
by an abandoned `DELETE` that began to run before the accused one was sent, and the accused one committed
nothing. The checker is as strict as before, since a guess only proposes an attribution, of at most one
deletion to each `DELETE`, which must then pass every check; having only two guesses, it may still refuse
a legal history. Tests in `check/tests.rs` pin that this shape passes, and that it fails with no unanswered
`DELETE` to explain it, as does a `DELETE` applied twice.

## A sieve could take rows from a view that was frozen before a rollback

Found by reading. An open spill holds the sieve back, and stops doing so once it is undone. But a page or a
preview that froze its view earlier still has the spilled versions, and a compaction may then take them for
old: a spilled deletion as a tombstone, and the row beneath it as history. A count missed a row, and an
`INSERT` overwrote one. Checking the horizon afterwards did not help, since the reader's snapshot was above it.
Both now also check that the oldest spill in their view is still held back, and otherwise read again.

No seed could have found it: the simulated sieve took from frozen views only what the store still had, whereas
RocksDB may also meet a replaced value in an older file. The simulated one now does too.

## A scan asked the home about the same writer for every page

Seed 1799072278154143: an audit of 32 rows took 106 ms, where 100 is allowed. It waited for no coordinator. A
prepared spill covered every row, the seed's pages held one such row each, and each page waited for its own
question to the home before the next was asked for. An answer holds for its snapshot for ever, so a scan now keeps
those of its latest page with doubts. With only that changed, the same 32 pages took 71 ms rather than 102.

## An imported snapshot could write to a table long since dropped

Found by reading. An importer sees the tables of its snapshot, so its `INSERT` went to one that had been dropped, and
perhaps created anew, minutes before, and was acknowledged. That is no race. Its first write to each table now
looks at the latest catalog.

## A DROP TABLE failed as a duplicate key

Seed 424 under `interrupt-snapshot` passed for the catch of a planted bug, until each catching seed was also run
with nothing planted. A drop deleted the table's definition and then lost that lock. Another dropped the table,
and the first then found the grave already dug, and said 23505. It now says 40001, like any other race of schemas.

## The transfers of clients that had left made a crowd

Seed 1799077639455255: ten clients, and a queue of 77 at one row. The first guess, that abandoned attempts stay in
the queue, was wrong: every waiter had a live coordinator behind it. The clients hung up after half a second and came
back, all through an outage. A blind commit is never interrupted, and when it ran out of patience it was tried three
more times without a look at the socket. So each client had up to seven transfers waiting for the cluster's return.
A connection now looks before it tries again.

## LOCK TABLE let a writer ignore a new index, or write to a table that had been truncated

Found by reading, as were the next six; `crates/sim/tests/interleavings.rs` has their stories. A commit that changes the catalog is not
checked at its timestamp, since it has locked the definitions of its tables. But a lock keeps a definition as it is now, and
`BEGIN; SELECT 1; LOCK t` went on planning for the one in its snapshot. It committed a duplicate under a unique index made in between.
Such a commit now first checks its plans against the definitions that it holds.

## SERIALIZABLE missed writes to a table whose storage had been replaced

Reads are noted by storage. After `DROP INDEX`, `REINDEX`, `TRUNCATE` or a rewrite nobody writes there any more, so all seemed
unchanged, and a write skew committed. If the epoch has moved, the grave of each thing that was read now counts as read too.

## A foreign key's action lost an update at REPEATABLE READ

Children are found at a fresh timestamp, and were also written on that footing. `SET NULL` thus made a newer version the transaction's
own, and its next `UPDATE` overwrote a change that it had never seen, with no conflict. Writes in a peek now work on the newest version
but conflict with any that the transaction's snapshot does not show. That is also what PostgreSQL does.

## A statement saw its own entries in a unique index

Changes are held back if reads would show them, which was judged by whether the table had been written. But a child's lock on its
parent's entry makes the index count as written, and not the table. The indexes are now asked too.

## A rerun's currval was a number that its first run had drawn

The client never saw that number, and no row had it. What a session remembers of sequences is now part of its checkpoint.

## A cursor showed what a later portal wrote

A `SELECT` whose `WITH` writes is opened like a cursor if its portal has a row limit, and that path did not shield the other cursors.

## SERIALIZABLE forgot what a broken foreign key had told it

Under a savepoint, 23503 says that a parent is missing or that a child exists. Neither was noted, so a transaction could act on it in a
write skew. Both ends are now read again, in the snapshot, before the error is raised.

## A transaction that had dropped a table was told that it exists

Seed 1799085293249320, beside `serializable`, with nodes cut off. A transaction's own definitions are laid over the newest catalog,
which is sound only while it has its locks. With those lost, another can drop the table and make its namesake, and the first's `CREATE TABLE`
gives 42P07. The locks are now confirmed before names are bound in such a catalog, and their loss is 40001.

## A coordinator's first definition could not see the first table

Found by accident, in writing that story. A definition was first worked out with whatever OIDs came next in the coordinator's block, to
see whether the block was long enough. With no block yet those were the very first, so the new table took the place of an old one in
the trial, and `REFERENCES` to that one gave 42P01. The trial now uses OIDs that are never given out.

## A story blamed a frozen coordinator for a live client's pause

`a_coordinator_is_frozen_at_each_point_of_a_commit_and_wakes_to_carry_on` failed when a change to definitions shifted its timing: the
writer took 2.13 s, where 2 are allowed. The frozen coordinator's rows were free after 1.25 s, as usual. The hot row then went to a client
of the healthy coordinator that pauses 400 ms after each statement, and it kept the row for 0.85 s. No promise bounds that. The limit, the
seed and the transactions stand, but those that begin after the fault now pause for 3 ms at most.

## A serializable transaction learned of a newer row from an error

Found by reading. One that writes nothing is serial at its snapshot, and so was never checked. But an `INSERT` that fails under a
savepoint tells of the newest row. Such a transaction now has its reads checked at its commit, like a writer.

## A sequence gave a number twice around a restart

A transaction restarted a sequence and drew from the new counter, while others went on drawing from the old one until it committed.
Only tables had gates. A restarted sequence now has one too, at which `nextval` and `setval` wait. It is put up after a truncated table's
writers have been waited for, since they may have to draw. A transaction that has itself changed a definition still does not wait.

## A session deadlocked with itself

Seeds 205 and 305, as soon as [a deadlock needed a cycle](causes-of-errors.md). A session's advisory locks are held by a companion of
its transaction, and the two pass each other's pins. They did not pass each other's blankets, so once the transaction's pins had become
a blanket, `pg_advisory_lock` on a key under it waited for its own session and got 40P01.

## The final read was asked to outlive its snapshot

Seed 1799082031194086, beside `row-locks`. Every run ends by reading all rows in one transaction. This one had 943 transfers, pages of
100 bytes, which hold one row, and snapshots that may live for 2 s. The read needed longer, and was rightly told 72000, ten times over.
The test was wrong, for it demanded what its own settings forbid. It still tries the single transaction. Only after a 72000 on an attempt
that really took longer than the limit does it read the same rows in stretches of 100 ids, within the same 20 s, each checked against the model.

## A write was blamed for deaths that were six seconds old

Seed 30192, as a 40001 with no fault to cause it. All of a shard's nodes had lost power and come back, and an idle coordinator still had
its connections to their old processes. Its next write broke one after another, and a request that is lost with two nodes is suspected of
killing them. The second node is now asked whether it is there, and suspected only if it is not.

## An overtaken write dismissed its prepared transaction

Seed 40372, beside `savepoints`, as a node's own assertion. A write that a rewind has overtaken must do nothing more. But if its task next ran
when the transaction had already prepared, it took its own failure for the transaction's. Why the task ran so late was not traced. The first model of
computing time may have been the reason, since it let nothing wake a task whose offloaded job was being charged for. Both are mended.

## A transaction was too old as it began

Seed 50115 and eight more of 1,058, as a 72000 with no cause. Transactions had come to begin with spare timestamps, up to 200 ms old, but the horizon
and the cutoff trailed the present by only the retention and one round. With little retention they passed a spare. They now allow for its age too.

## A deadlock that never was

Seed 41249, beside `hot-rows`, as a 40P01 with no cycle. The clients' transcripts show that one wait of the cycle had ended 4 ms before the victim's began.
A detector joined reports of different moments, and believed each for 300 ms. Withdrawing a wait as it ends would only have narrowed the gap to one
message's delay. So a cycle that spans shards is now only suspected, until each of its shards has heard of that and has reported the same waits again.
A cycle within one report is broken at once, as before. The price is one more report from each shard: by the timers, a cycle over two shards is
found within 160 ms and not 150, and one over more within 210 ms at the very worst. While deadlocks keep coming, it is about 10 ms more for each.

## A leap in timestamps aged a snapshot

Seed 42499, beside `hot-rows`, as a 72000 for a transaction of 1.6 s where snapshots might live for 2 s. The oracle's primary had changed, and the
new one began above its predecessor's reserve, about a second ahead. The reckoners measured age in timestamps, so they gave the snapshot up. With a
short retention the same leap could pass a spare timestamp, or a snapshot not yet heard of. Allowing for one window would not cover two leaps, nor a
new primary's wall clock. So a reckoner now compares the timestamps that it hears with its own clock, and leaves recent leaps out of every age.
One that starts after a leap knows nothing of it, and the shards heed the most cautious reckoner.

## An addition found a row that its snapshot lacked

No seed found this one. Above READ COMMITTED, a first write that goes ahead of its snapshot stands because its row cannot have changed since the guess.
An addition to a reservable column heeds no change. If its row was deleted below the snapshot and inserted again above it, it reported one row
where the snapshot has none. Such an addition now waits for its snapshot, which costs it one round trip to the oracle while it holds no lock.
Simply losing the guess was tried first, but the statement then ran as a rerun, which may not reserve, and adders waited for each other.

## A large CACHE stopped a data node

The hostile client found this after 404,006 statements, the first time that it met sequences that are logged ahead. The leader counted the numbers that it had
given in 64 bits, and one draw can take 2^63 of them. The counts now have 128.

## A planned handover fails a large transaction

**This has since been [mended](bugs/b18-large-handover.md).** Seed 2002157, one of 2,172 at `d791680`, has a 40001 with no fault behind it. A lead was handed over while a transaction held 30 KB of wide rows
at that shard, with their undo notes, and the seed's frames were 32 KiB. A leader hands on only what fits in a frame, which is 64 MiB in production, and larger transactions
lose their locks. That is read from the trace and the code; no story shows it yet. No data was wrong. A split waits for such a transaction, and a handover that is not urgent should too.
