# One state for a handover and a split

## The problem

Locks that pass through a handover, a split or a spill bred 22 bugs. A participant had 32 fields, most of them public cells. A bequest
picked among them by hand, a split picked among the bequest's, and a transaction could enter any stage from any other.

## What was chosen

A participant has three parts: a `TxnState` that is handed over as it is, an index into the lock table, and what is the leader's alone.
Handing over and splitting name every field, so a new one does not compile until its fate is decided. `Stage::may_become` is asserted at each step.

**Locks stay in the lock table.** To put them in `TxnState` too would keep each row twice, or make every conflict check go through its holder. So they
are described once, as `HandedLocks`, at the moment of the handover. That was decided by argument.

**A write's mode follows from the write, and anything stronger is a pin.** A spill and a prepared part keep no mode, and a row that was deleted and inserted again looks
like an update there. Three places made up for that: two looked for a replacement marker, and one added a pin under savepoints. A mode in the stored forms would have changed
both formats. Pins already keep theirs everywhere, so the lock table now adds one. The price is a pin for each replaced row. A part that an earlier format prepared has
no such pin, so until it is finished, `FOR KEY SHARE` takes its replaced rows for updated ones.

**Bequests of formats 2 and 3 are passed over.** The first plan was to decode them through frozen structs, which would also have frozen refusals, answers and stages.
A bequest holds only what was not yet logged, an upgrade stops every coordinator, and a replica that restarts already does without it. Prepared parts are inherited as ever.

## Answers

A leader keeps each transaction's last answer, and [dropped large ones by their age](bugs/bx-lost-answer-at-a-handover.md) at a handover. Now keep-alives
acknowledge answers of over 1 KiB, and all others are handed over.

An answer that had arrived could still be asked for: after a split, a write was sent again to all of its shards. To acknowledge only once every shard had answered
would leave large answers piling up behind any wait for a lock. So a share that has its answer is no longer sent again.

## What went wrong

With the state in one cell, a struct literal that borrowed it twice panicked on the first write. Separate cells had allowed that.
