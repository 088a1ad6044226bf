# Cheaper numbers

## The problem

A transfer that writes two numbered entries (`ledger`) cost about twice the CPU of one that does not. Most of that is its seven rows on four shards. Three parts were owed to [the numbers](numbered-transactions.md):

- It was gathered twice: once to count its calls of `nextval`, and again with their numbers.
- A sequence with a `CACHE`, which PostgreSQL offers to those who need no order, kept its transactions off templates and batches. So it saved nothing.
- A reserve of 1,024 numbers lasts 3 ms on 64 machines, so every draw waited for the shard's log and the oracle's.

## Options

| for | option | verdict |
|---|---|---|
| gathering once | Draw before gathering at all | No. A draw must name the rows that its transaction adds to, or it cannot join a [wave](fair-waves.md) |
| | Gather with stand-ins, and patch the numbers in | No. A number reaches keys, slots, index entries, any expression and the client's answer |
| | **Pause before the first statement that draws, and draw by its forecast** | Chosen. The rows are known by then. A wrong forecast gives its numbers back, and the next 16 transactions count theirs |
| | The same for a batch | Not built. How many transactions it has is known only once they have been read, so a batch is still gathered twice |
| the forecast | Share that of speculations | No. A transaction that can never follow templates, as one with `currval`, would draw and give back each time |
| `CACHE` | One cache for each coordinator | No. PostgreSQL's is the session's, and a lone session's numbers must have no gaps |
| | **The session's, changed only by a commit** | Chosen. A refused batch then has nothing to undo |
| the reserve | A fixed 32,768 | No. A crash would skip that many of a quiet `int` sequence |
| | **A tenth of a second's draws** | Chosen. It rewords promise 38. A reserve that has outlived its rate is given back within two seconds or so |

## Measurements

`200615ea` and the same with these changes and the new waves, in turn on a quiet machine of 32 cores: thin LTO, no TLS, 2 million accounts, 1,024 connections, and three runs of 3 s after a warm-up of 2 s.
The later build also has the other work of that hour, among it templates for functions. CPU is in µs for each transfer, and is the median.

| script | | transfers a second | p99 ms | client threads' CPU | all servers' CPU |
|---|---|---|---|---|---|
| `ledger` | before | 47,820; 49,360; 53,653 | 37 to 39 | 127 | 387 |
| | gathered once | 44,980; 54,613; 56,533 | 33 to 46 | 100 | 341 |
| `ledger-cached` | before, by speculation | 46,200; 47,613; 53,353 | 34 to 39 | 176 | 409 |
| | by templates | 51,840; 57,607; 58,113 | 28 to 32 | 87 | 311 |
| `wallet` | before | 40,660; 42,927; 47,040 | 38 to 49 | 163 | 459 |
| | gathered once | 41,373; 43,967; 48,420 | 41 to 46 | 126 | 414 |
| `ledger` | PostgreSQL, two standbys, 128 connections | 11,640; 13,633; 14,300 | 35 to 43 | | 916 |
| `wallet` | the same | 6,887; 7,887; 8,440 | 50 to 53 | | 1,361 |

- **Gathering once** saves the client threads a fifth of their CPU, and `CACHE` on templates saves them half. Those ranges do not overlap. The rates' ranges do, so **no gain in rate is proved**, and the worst run of `ledger` was a later one.
- **The reserve** was not timed alone here. On 64 machines a reserve of 32,768 had gained 7%, and merging draws every twelfth of a round 12% ([the fleet's tail](fleet-tail.md)). Neither figure was taken again.

## What stands in the way

`ledger` makes 4.0 times PostgreSQL's rate and `wallet` 5.6, where the target is 6. PostgreSQL was tried with only one number of connections, so these ratios may flatter.

The numbers are no longer the reason. `ledger-cached` draws nothing and backdates nothing, and it is only 9% cheaper than `ledger`. On a smaller machine 1.9% of `ledger`'s transfers were refused once, and its p99 was 1.96 times
its median, against 1.75 with no refusals. More than half of the CPU is outside the coordinator's and the oracles' event loops: at the shards, their logs and their stores. A profile is flat: `memmove` has 5%, and no function of ours over 1%.
So the next gain must come from sharing one record at a shard among many transfers.

Predicting conflicts at the coordinator, and sending those transfers straight to a wave, was rejected by arithmetic: a wave takes about twice a transfer's time, and a refusal with its second try about 1.5.

## What went wrong

- Reading the code for `CACHE` showed that [a failed transaction got its cached number again](bugs/cached-number-given-again.md).
- At first any draw raised the reserve to its own size. So after one of 500, a recovery used up a sequence that ends at 1,000, and two stories of `discarded_draws` failed. The rate now counts only above 1,024, and takes at most an eighth of what is left.
- The story that catches `gather-again-in-another-epoch` stopped catching it, since its transaction was now gathered once. It now runs both ways.
