# Scans share one budget for their pages, and never wait for it

## The problem

100 exports on 64 shards took a coordinator with 1 GiB past 3 GiB ([limits-4](bugs/limits-4-pages-of-scans-were-not-counted.md)). Any bound had to let every export succeed,
with no deadlock between the scans of one join or of many, and without a client that does not read starving the rest.

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
|---|---|
| a semaphore of bytes, held until the reader has taken the page | Clients that do not read keep it for ever. A join holds one scan's pages while it waits for another's |
| the same, but pages that have lain for a second are dropped | A newcomer queues behind 64 requests of each idle client, which is minutes for 3,000 of them |
| a queue of places, each held only while its page is in flight | One shard that is down fills the places. The page in each reader's hands is still uncounted: 1.5 GiB for 3,000 |
| **each scan takes half of what the others leave, or a floor that sinks as scans multiply** | Nobody waits. Scarcity makes pages smaller and fewer. The floors add up only as a logarithm |

Nobody knows how wide a row is until the first pages come. If those take a scan past twice its allowance, all but one are dropped and read again later, a few at a time.

## Measured

The debug build, 64 shards, one thread to a node, on 32 cores at a load of about 60. The times say little.

| load | coordinator's peak, of 1 GiB | largest data node's peak | outcome |
|---|---|---|---|
| 100 exports of 600,000 rows, half of them sorted | 252 MiB | 126 MiB of 1 GiB | all succeeded |
| 1,000 clients that do not read, at two coordinators | 557 MiB | 275 MiB of 1 GiB | an export beside them succeeded |
| 3,000 of those at one coordinator | 895 MiB | 191 MiB of 256 | an export of a million rows took 4 s |
| the same, a third of them sorted | 880 MiB | 252 MiB of 256 | that export took 48 s |

## What is left

- A sorted scan needs a page from every shard, so at its floor a page has 1 KiB. That is slow, as the last row shows.
- When 3,000 scans arrived at one thread at once, one statement of a bystander's waited 5 s and got `53000`. The cause looks like admission's queue, and was not traced. Later ones waited 0.3 s at most.
- The first page from each shard has a whole row, however wide. Those are dropped as they arrive, but a sorted scan must keep them, and only the guard on the process's size bounds that.
