# A commit takes one durable round

**Removed. `d6066e1` is the last commit that had it.** It made readers wait for shards that they do not read, and turned safe aborts into
unknown outcomes ([B17](bugs/b17-reader-waits-for-a-witness.md)). A commit takes two rounds again.

## The problem

With a pool of 64 connections, throughput is the inverse of latency, and latency is the count of hops. A commit took
eight and two rounds of Raft: the prepares, then the decision. An earlier attempt at one round (`blind-transactions.md`)
was faster, and lost on three counts: readers questioned every participant, an unanswered prepare was an unknown
outcome, and it was a second protocol that did nothing for interactive clients.

## What was built

It follows CockroachDB's parallel commits. The coordinator takes the commit timestamp once COMMIT has arrived, and sends
it with the prepares. A shard *accepts* it if it is above the floors of the transaction's rows. If all accept, the client
is told, and the decision and the finishes follow as before. If one declines, the transaction is an ordinary prepared one.
So there is one protocol, and the client leaves it early. At one shard, the decision is logged right behind the prepare.

Serializable transactions, changes of schema, and any transaction that has spilled, is over a second old, holds a hot
row's turn (which passes on at the prepare, so that must not wait for a timestamp), has more than 32 participants or has one that is not answering, wait for the decision.

- **Readers still ask only the home.** If it has accepted a timestamp at or below their snapshot, it gives the decision
  10 ms to come, and then asks the other participants, its *witnesses*. A denial is a read at that timestamp, so it is final.
- **Readers see a commit only once it is logged.** So a coordinator that has told its client nothing may still ask the
  home for an abort, and needs no witness. We had expected every abort to need them. Only the clean-up's does.
- **A refusal of a fused write is a safe abort**, with no request to the home. The leader judged it under its lease, and
  no leader lets a blind transaction arrive twice.
- **Acceptance is logged with the last part.** The order of the log makes it atomic. Both halves of a split keep it.
- **Floors are kept by row and by table**, in 16,384 hashed buckets, since the timestamp is now a round trip old when it
  arrives. We did not measure how often one floor for the shard would have declined it.
- **Locks are held for longer**, because a witness that finished early could not bear witness, and the timestamp no longer
  hides behind the prepares. The home can finish as the decision arrives. So a transaction that has waited for a row makes
  that row's shard its home, and a fused write waits for an older holder that has been accepted.

There are no more log commands or stored keys than before. A prepare is about 10 bytes longer, and the home's 5 more for
each witness.

## What the model says

It has twelve more rules, and a promise breaks without any one. Two concern a deposed home. A witness also denies a commit
that it has *finished*, so the home confirms that it still leads before it believes a denial. And it must not finish on
its successor's word, or it would forget that it had accepted. Two writers that both add and stage make 121 million
states. That check passed, and takes nine minutes, so it runs only with `cargo test -p model -- --ignored`.

## What the simulator found

A whole transaction whose prepares and abort all went unanswered was given its provisional `UPDATE 1`, and then `40003`,
though the update would have broken a constraint. Its answers are now taken back, and the connection ends with
`FATAL 40003`. After that 13,681 seeds passed.

## The race

32 cores, a million accounts, no security, three runs of 5 s each, in turn. Transfers a second:

| | connections | two rounds | one round | medians |
|---|---|---|---|---|
| `pipelined` | 64 | 15,009; 15,388; 15,775 | 18,978; 19,859; 21,206 | +29% |
| `guarded` | 64 | 15,063; 15,276; 16,042 | 18,355; 19,710; 21,225 | +29% |
| `interactive` | 64 | 7,679; 7,945; 8,538 | 7,591; 7,893; 9,392 | the same |
| `merchant-guarded` | 64 | 15,048; 15,125; 15,777 | 17,938; 19,809; 20,001 | +31% |
| `merchant-interactive` | 64 | 383; 437; 449 | 545; 586; 617 | +34% |
| `pipelined` | 1,024 | 61,786; 66,292; 70,160 | 62,286; 67,064; 68,169 | the same |
| `merchant` | 1,024 | 48,447; 49,791; 52,990 | 37,982; 43,874; 45,573 | **−12%** |

Both sides were timed before a hot row could be passed on at its prepare, which changes `merchant-interactive`.
With 64 connections there were 3 data nodes and 2 coordinators, and with 1,024 there were 8 and 6. Every form that writes
takes two hops fewer (`crates/sim/tests/hops.rs`).

## What it costs

- `merchant` at its best is slower, though it uses less of the machine for each transfer. The cause has not been found.
- If the home cannot be reached once the prepares have left, the outcome is unknown. It used to be a safe abort.
- A reader that meets a staged row waits while a witness has no leader, until the coordinator gives up or an election ends.
