# The workload

`ledgerline workload quillpay` both measures the database and judges it, so it was built and tested
against PostgreSQL 15 first. The figures below come from a 32-core virtual machine that was compiling
other things at the time, in runs of 4 to 8 seconds: they compare options, and promise nothing.

## Its own connection

A pipelined transfer is five statements and one Sync. `tokio-postgres` sends a Sync after each
statement, which hides from the server that the transaction arrived whole. So the workload has a
small connection of its own over `postgres-protocol`, and uses it for everything.

## Settling an unknown outcome

Repeating a transfer under the same id is not enough. If the repeat is declined for lack of funds,
the first attempt may be what took them, or may still be waiting in a frozen coordinator's socket.
Looking for the row cannot rule out the second case. So the client inserts a void row under that id:
the primary key lets exactly one of the two in, and whichever holds the id is the outcome.

Tested through a proxy that cut the connection after 5% of requests and delivered 2% up to 400 ms
late, with a 100 ms timeout and two load processes: 32,557 commits, 4,044 retries, 6 void rows, nothing
left unknown, and `verify` found exactly those 32,557.

## Every form must be a right transfer

`--style` chooses how a transfer is written, and a list or `all` mixes them. The drill sends them all. Unlike the scripts in
`bench/quillpay`, these transfers meet overdrafts, and repeat their id after an unknown outcome.

| style | round trips | a repeated id | an overdraft |
|---|---|---|---|
| `pipelined`, `returning`, `ledger` | 1 | fails the primary key | fails the `CHECK` |
| `idempotent` | 1 | updates no row | fails the `CHECK` |
| `guarded` | 2 | inserts no row, and the client rolls back | debits no row, and the client rolls back |
| `interactive`, `read-committed` | 5 | fails the primary key | fails the `CHECK` |
| `orm` | 7 | fails the primary key | the client sees it, and rolls back |

The `guarded` script sends its `COMMIT` with its guards, and so would credit the payee of a debit that was passed over. Here the client reads
the counts first, which costs a round trip. `returning` is the nearest form that is right in one: it leaves both refusals to the constraints.

`verify` requires exactly two entries for each `ledger` transfer, and none for any other. A record also keeps the balances that were
returned to one transfer in 31. The ledger does not say in which order an account's postings committed, so each balance is held only to the
range that some order could give. That is exact for an account with one posting, and loose for a hot one.

## A record of one byte for each transfer

A transfer is a pure function of its id, and an id is a run number, claimed in the database, followed
by a sequence number. So load machines need no configuration to keep their ids apart, and a record
holds only outcomes: 110 KB for 110,000 transfers. `verify` draws each transfer again to see whether it
was altered. The price is that the generator is part of the record's format, which is why it is written
out rather than taken from a library.

A record is written when its run ends. A load process that is killed outright leaves none, and `verify`
then reports that run's rows as unrecorded and checks them only against the accounts.

## An audit that ignores the transfers

Transfers cancel out, so the audit compares the sum of the balances with the opening total plus the
`cash` table, which holds the 1% of postings that are deposits or withdrawals. A torn transfer shows
as a difference. Two torn transfers that cancel exactly would not, nor would one lost whole: those are
for `verify`.

Tampering by hand in PostgreSQL: taking 1 from an account failed the next audit; moving 1 between two
accounts, and deleting a transfer, each failed `verify`, which named the accounts and the transfer.

## A runtime for each thread

Measured against a stub server that answers at once from 8 threads, with 1,024 clients in the closed
loop and 2,048 in the open one:

| clients run on | closed loop, /s | at 150,000/s: cores | at 150,000/s: p99 ms |
|---|---|---|---|
| one work-stealing runtime, 4 threads | 186,000 and 212,000 | 3.5 and 3.9 | 67 and 287 |
| the same, 8 threads | 340,000 to 407,000 | 4.5 to 5.2 | 3.9 to 20 |
| 8 runtimes of one thread each | 548,000 and 622,000 | 2.7 and 3.1 | 3.9 and 4.1 |

The first would have spent a 50 ms latency budget by itself, so the last was kept. About two thirds of
its CPU is the kernel's. An open loop also waits on timers that tick once a millisecond, and that wait is
counted as latency.

Against PostgreSQL, 40 million accounts loaded in 41 s and were verified in 6.6 s.

Against Ledgerline, with 4 million accounts, one run saw a coordinator frozen and woken, a data node
killed, and that coordinator killed and restarted: 181 retries, a longest gap of 830 ms, every audit
exact, and every acknowledged transfer found. With a timeout of 1 s and audits that needed more, it also
showed each audit wasting its first attempt, so the auditor now allows for how long the last one took.
