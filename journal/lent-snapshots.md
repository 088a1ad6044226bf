# What a routine reads when the engine calls it from a peek

**The problem.** Cascades, validations and rewrites run in a peek, and lent its untracked reader to any routine that was not volatile. Testers showed a write skew and a lost update.

| option | why, or why not |
|---|---|
| track the peek's reads too | They are of another timestamp, so REPEATABLE READ would still see two snapshots |
| swap the reader at each place that calls a routine | It is a list of places, and the next one would be missed |
| **give the transaction's own reader a type, and lend only that** | Lending a peek's does not compile. A statement has a second reader only while it peeks |

Only the last was built. Changing the reader alone would have caused three new bugs, which reading the code showed first:

- A definition works in the latest catalog. With the older snapshot, a routine would have read a table that had since been rewritten as empty. So the transaction goes on to the latest catalog before the work, and the routine's statements pass the same check of storage as any other.
- At the default level the peek had given a cascade's trigger whatever the parent's last holder wrote, as PostgreSQL does. The own reader therefore gets a lock fence.
- A definition inside a routine could move the snapshot from under a reader that was about to be lent. The snapshot now stays while any plan is in use.

**Added columns.** The first design asked for the arrival fence's timestamp before every later statement with a `*`, and so never needed `40001`. It passed the cases, but put a trip to the oracle ahead of a read by key, which otherwise has none.
It was not timed. The check moved to the statement's end, where the timestamp is at hand, and is made beforehand only if the coordinator has heard of a later epoch.
