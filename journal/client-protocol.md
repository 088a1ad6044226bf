# The client protocol

## The problem

A transfer from `pgbench -M prepared` is sixteen messages: Bind, Describe and Execute five times, then
Sync. Packets are dear, so they must be answered with one write. And under snapshot isolation a
transfer that touches a hot account often loses a race, which the client should not have to see.

## The batch

Both needs are met by one idea. A *batch* is the messages up to the next one on which a client waits:
Sync, Flush or a simple query. Nothing runs until the batch is whole (or has reached 1 MiB), and
nothing is written until it has run (or its replies have reached 128 KiB).

PostgreSQL runs each message as it arrives. A client can tell only by watching from a second
connection for the effects of an Execute that it has not followed with Sync or Flush.

We write at every Sync even if more batches are waiting. Holding replies back would save packets, but a
later statement that waits for a lock would then delay the acknowledgement of an earlier commit.

## Running a transaction again

Before each step at which the session has no snapshot, the connection clones what a step can change:
the rest of the batch, the portals, the session's block, variables and statements, and the length of the
output. All of it is copied on write, so the clone only counts references. To run again is to put the
clone back. An undo log was the alternative; it needs an entry for each kind of change, and a
forgotten one is a silent bug.

The one rule, "no snapshot yet, and nothing flushed since", covers a single statement, a query of
many, a pipeline, and the first statement after a BEGIN that the client has already seen. It also
rules out a committed transaction and a COPY FROM, with no case of their own.

It is not fair. When a lock's holder commits, every waiter conflicts, and all race again. With 64
clients paying one merchant, on a machine that was busy with other work, the median transfer took 24 ms
and the slowest 4.6 s. Hot accounts need a design of their own.

## Why not `pgwire`

The plan was to use its codec without its server. A review of its source had found that it trusts the
lengths inside Bind and replaces invalid UTF-8, so framing, Bind, Execute and DataRow had to be ours
anyway. What remained were messages of a few lines each, too little to earn a dependency with frequent
breaking releases. It was not built in or measured.

## Parse takes a snapshot of its own

Describing a statement needs the schema as of now. PostgreSQL fixes the transaction's snapshot at
Parse. We use a separate one, at the price of one more timestamp, because a driver that prepares and then
executes would otherwise lose the rerun of its first statement. [Most Parses now avoid that price.](drivers.md)

## A row limit at first held rows, not a cursor

Execute with a row limit ran the statement to its end, and kept the encoded rows that were not asked
for, up to 128 MiB for a connection. Only a write's RETURNING still does. [A query now pauses.](large-statements.md)

## How it is checked

The stories in `crates/ledgerline/tests/cluster/protocol` compare transcripts of replies. All but those in
`unlike_postgres.rs` also pass against PostgreSQL 15 (`PROTOCOL_TWIN=host:port`), which is how we know
that the transcripts are right. Ten thousand idle connections took 2.6 KB of resident memory each.
