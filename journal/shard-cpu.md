# What a data node spends on a whole transfer

## The problem

With carried commits, `idempotent` cost the data nodes about 60 µs and `wallet` about 120, over three replicas. Their rows should cost a few. The aim was to halve that. **It was not reached.**
This continues [cpu-of-a-transfer](cpu-of-a-transfer.md) and [batches](batches.md).

## The profile

These are shares of the cores' threads, from profiles with stacks. The first column is of a different build and load from the second, so only its order can be trusted.

| work | before, `wallet` | after the first changes, `idempotent` |
|---|---|---|
| leader: decoding and serving fused requests | 34% | 41% |
| leader: finishes | 13% | 15% |
| leader: releasing a finish once it is logged | 7% | 4% |
| all replicas: applying commands | 9% | 6% |
| all replicas: the store's runs; leader: the row cache | 10% | 9% |
| Raft, sweeps, the kernel and the rest | 27% | 25% |

So the two followers together are about a tenth. **My guess that their prepared parts were a large cost was wrong**: over two thirds of the time is the leader's.

## What was changed

| change | why | its own gain |
|---|---|---|
| One `Carried` command holds a commit's writes | Every replica built a prepared part only to finish it | Applying fell from about 9% to 6% |
| A turn's finishes come as one list, and their participants, locks and rows are prefetched in three passes | Each finish missed the cache four times in a row | not timed apart |
| A small participant is dismissed at its finish | It was brought into the cache once more, only to be freed | The release fell from 7% to 4% |
| A small fused request makes its changes in a synchronous loop | The general loop is a large future, and passes a dozen points at which it could wait | not timed apart |
| Arrivals are bits, 64 to a word; the lock table remembers its last bucket; a row that is only read is not shared | cache misses, hashing, and an allocation for each first clone of a `Bytes` | not timed apart |
| The row cache splices a leaf when a value changes length | It rebuilt the leaf, and hashed all 32 keys | `Extent::set` fell from 3 or 4% to 0.6% |
| A merge prefetches each run's next updates | It reads many runs by turns | 258 to 189 ns an update, alone (below) |
| Runs that nobody reads grow to 1 MiB | A follower needs no small runs | 189 to 162 ns |
| A node logs lazy commands for all its shards together, every 10 ms | Each shard had its own timer of 5 ms, and so its own sync and frames | about 5% of the data nodes' time (below) |

The first seven were timed together, once each, without link-time optimisation, on a machine where other work took 7 of 32 cores. The client threads did not change, and show the drift.

| µs for each transfer | data cores, before | after | client threads, before | after |
|---|---|---|---|---|
| `idempotent`, 2,048 clients | 51.9 | 43.1 | 50.4 | 52.4 |
| `wallet`, 1,024 clients | 136.5 | 98.7 | 122.4 | 118.8 |

The rates went from 100,600 to 101,800 a second, and from 41,200 to 45,700.

The figures for merges are means of five runs of a program that drives only the runs: 3.6 million updates over 18 stacks, with their merges and a flush's last pass. The worst of each were 277, 224 and 191 ns.

### How long lazy commands wait

One run each, beside 10 cores of other work. Each cell has the data nodes' cores and first threads in µs, and then the client threads' for the drift.

| | 5 ms, each shard by itself | 10 ms, together | 20 ms, together |
|---|---|---|---|
| `idempotent`, 1,024 clients | 54.3; 49.3 | 48.3; 45.5 | 51.2; 48.7 |
| the same, the log's threads | 4.1 | 2.9 | under 2.8 |
| `merchant`, 1,024 clients | 68.2; 50.7 | 58.5; 46.8 | 65.3; 51.4 |
| `interactive`, 64 clients | 263; 822 | 239; 777 | 223; 778 |

Twenty is a little cheaper still. Ten was chosen because a hot row's escrow holds its additions for two such waits, and has room for about 7,000.

### All but the larger runs, in turn with the old build

`idempotent` with 1,024 clients, in windows of 2 s, beside 4 to 6 cores of other work. The machine drifted by a third, as the client threads show.

| | old | new | old | new | old | new |
|---|---|---|---|---|---|---|
| data cores, µs | 56.7 | 44.0 | 67.2 | 44.3 | 73.4 | 49.4 |
| data logs, µs | 4.2 | 3.0 | 5.7 | 3.7 | 6.1 | 3.8 |
| data first threads, µs | 10.5 | 10.1 | 14.4 | 11.1 | 15.1 | 12.1 |
| client threads, µs | 45.4 | 47.2 | 59.7 | 50.8 | 63.1 | 55.3 |
| thousands a second | 102 | 107 | 76 | 96 | 71 | 87 |

Against the client threads, the cores are 25, 23 and 23% cheaper.

## Why the model stands

`Carried` does what a prepare, the old `Carried` and a finish did when they followed each other in the log, and takes their place in the one queue. It only removes the states in which a log ends between them.
A list of finishes is the same messages, lost or delayed together. The synchronous loop calls the same claim and the same judge as the general one, and hands that any row for which it would have to wait.

The simulator catches a `Carried` command that lacks a row, and stories catch a loop that skips backdating or an insert's marker. Seeds with a tiny `preview_rows` send fused requests through the general loop.

## What did not work, or was not built

| option | result |
|---|---|
| Skipping the search for spills and range locks when there are none | Removed before it ran. A bulk load had meanwhile become a third way to hold a row, which the shortcut would have missed |
| Huge pages | All threads were 7% cheaper in one run, which is what like runs differ by |
| Convoys and thin locks | Not built. Making, finding and dropping participants and locks is now about a fifth of the cores' time, and a thin lock would save only a part of that, for a second form of every lock |
| Flushes and compactions | Not touched. Runs of a few seconds seldom include one |

## What stands in the way

No function has 3% but the kernel and `memmove`, whose callers are each under 0.5%. I first took the rest for cache misses, and prefetching did remove those that stood out.
But work that is all in the cache is slow too. Adding to a row of two columns and checking it takes 0.5 µs, and applying a row takes 0.27 µs in a tight loop.
So on a busy machine the cost follows the number of instructions, and a fused request runs through a hundred small functions. The next large step would be a request that holds many transactions,
is decoded without allocating, and has one participant. A profile-guided build shortens the same path with no change to the code.
