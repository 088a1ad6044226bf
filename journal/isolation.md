# READ COMMITTED and SERIALIZABLE

## The problem

Applications written for PostgreSQL expect all three levels to mean what they mean there. Snapshot isolation was all
that there was, and the transfer must pay nothing for the other two.

## READ COMMITTED

Each statement takes a new snapshot from the oracle. The question is what a writer does when its row has changed since.

1. **Run the statement again** under a newer snapshot, keeping its locks. That gives more than PostgreSQL does: each
   statement sees one moment. But an `UPDATE` of every account under load meets a new conflict on every run, and a
   statement that has streamed rows cannot be run again.
2. **Wait for the row, and judge its newest version**, as PostgreSQL does. Chosen, by argument and not by a race: it
   gives PostgreSQL's answers, and a write to a named key is still one request.

That lost a safeguard. A late copy of a snapshot writer's request fails on its own committed version. A write on the
newest version has no such luck, and the simulator showed an append applied twice within 600 seeds. See `row-locks.md`.

## SERIALIZABLE

All commit timestamps come from one oracle, so they are already a serial order. It is enough that what a writer read
is unchanged at its commit timestamp. A transaction that only reads is serial at its snapshot, and never fails.
PostgreSQL's way, tracking anti-dependencies, fails fewer transactions, but needs predicate locks on every shard and a
graph across all of them. It was not built.

So the coordinator notes keys and spans, and reads them again after preparing. Three details took thought.

- **A span is noted as far as it was read.** A page says where it stopped, so `ORDER BY id DESC LIMIT 1` does not
  conflict with the whole table. A write that matched no row has read that row, too.
- **A prepared row counts as changed.** Asking its home would be exact, but two homes that are each checking, and each
  holding back the other's question, would wait for ever.
- **Readers push commits.** A reader that meets a prepared row makes its writer commit later, and the check is then
  void. If the coordinator checked again, the next reader would void that too: both take one and a half round trips.
  So the notes travel with the decision, and the home checks them again while it holds readers back, for 50 ms at most.

The last two have changed since: see `serializable-progress.md`.

## The schema is a premise too

A home that replaced a commit timestamp could move it past a change of schema, which did no harm while tables had no
indexes. Now it replaces only within the epoch that the coordinator checked, and otherwise sends the coordinator back.

## Evidence

`crates/sim/tests/hermitage.rs` demands each anomaly at just the levels at which PostgreSQL shows it. The sideshows
`serializable` and `read-committed` run under random faults, and are judged by `adya` from the lists alone. Leaving out
the home's second check, or passing a prepared row, is caught as G2.
