# The simulator

**The problem.** The promises are about executions that real machines meet once a year: a disk put
back while the only other holder of a write is cut off, or a leader that never learns it was replaced.
We needed them by the thousand, on the production code, and each one repeatable.

`crates/simhost` is the world: machines, clocks, network and disks in one seeded thread.
`crates/sim` runs a cluster in it and judges the result. `./dev sim --help` lists the options.

## Choices

**Our own executor, of about 300 lines.** A crash must drop one process's tasks and nothing else, a
halt must end one process, and `end_of_turn` must mean what it means in production, since all batching
hangs on it. A woken process waits up to 60 µs for its turn, so work does gather into batches. We did
not try `turmoil`: the nodes reach the world only through `base::Host`, and need no simulated tokio.

**Clients speak the PostgreSQL protocol.** Calling the coordinator directly would be cheaper, but would
leave out reruns inside the coordinator, statement timeouts and hang-ups, which can each commit a
transaction twice. In a profile the parser's largest symbol took 2% of the time.

**An exact checker, not a search for cycles.** The oracle orders everything, so the checker replays
commits in timestamp order on a map and compares every answer and error, of failed transactions too.
A client that hears nothing still learns its fate: each writer leaves a row that names it, and at the
end the row's version gives the commit timestamp. A transaction that showed no snapshot and committed
is applied just before its commit. One that showed none and left nothing must be right at some moment
that real time allows. Last, the stores must hold exactly the map's versions.

**Bursts, not steady load.** Elections take a second and a commit takes milliseconds. A steady load
that lasts through several elections costs thousands of transactions, or else they never meet. So
clients act together a few times a second, and faults aim at those moments. A seed has about 120
transactions and ten simulated seconds.

**A few kinds of fault in each run**, drawn from twenty, with bounds drawn small enough that logs are
cut, snapshots sent and scans paged.

## Planted bugs showed that the first faults were too blunt

With fourteen general faults, 7,648 seeds passed and reached every rare branch. Yet five of 23 planted
bugs survived 1,500 seeds each. Reaching a branch was not enough: each needed a coincidence.

| survived | what it takes | what we added |
|---|---|---|
| `acknowledge-before-fsync` | The restart rule repairs a follower that forgets. The leader must lose its disk as both followers lose power. | `lose-leader-in-blackout` |
| `trust-messages-of-an-earlier-boot` | A crash resets the connection, and late frames die with it. It takes a power cut and held frames. | `haunt` |
| `rerun-unknown-outcome`, `roll-back-unknown-outcome` | Ten seconds of silence from the home, begun within the decision, while another shard still listens. | `maroon`, which also speeds up the coordinator's clock |
| `leave-half-a-snapshot-unmarked` | A second snapshot hides the damage, so the next leader must still have the log. | `interrupt-snapshot`, and settings that differ between nodes |

Now all are caught. `./dev sim --planted --from 0` gave these; the numbers move with any change of code.

| planted bug | seeds until caught | as |
|---|---|---|
| `acknowledge-before-fsync` | 1 | an acknowledged commit is lost |
| `answer-while-deciding` | 1 | a wrong answer |
| `serve-once-elected` | 1 | a node's own assertion |
| `skip-prepared-row` | 1 | a wrong answer |
| `cut-log-past-flush` | 2 | no progress after healing |
| `ignore-write-conflict` | 2 | a wrong answer |
| `last-decision-wins` | 3 | an acknowledged commit is lost |
| `remember-what-an-earlier-boot-held` | 3 | no progress after healing |
| `oracle-forgets-ceiling` | 4 | time went back |
| `abort-without-the-home` | 5 | a wrong answer |
| `vote-at-once-after-restart` | 5 | a node's own assertion |
| `schema-change-keeps-epoch` | 6 | a wrong answer |
| `repeat-a-repeated-write` | 10 | no progress after healing |
| `prepare-without-locks` | 11 | a wrong answer |
| `missing-decision-is-abort` | 25 | a wrong answer |
| `trust-messages-of-an-earlier-boot` | 41 | no progress after healing |
| `vote-by-own-old-log` | 67 | an acknowledged commit is lost |
| `wait-for-the-coordinator` | 75 | a read stalled |
| `trust-unconfirmed-oracle-batch` | 142 | time went back |
| `roll-back-unknown-outcome` | 385 | a wrong answer |
| `read-past-lease` | 434 | a wrong answer |
| `rerun-unknown-outcome` | 679 | a failed transaction left rows |
| `ignore-earlier-lease` | 705 | a wrong answer |
| `leave-half-a-snapshot-unmarked` | 897 | a node's own assertion |

So a subtle real bug may well need a thousand seeds. `cargo test` runs only 200, and is no substitute
for a long run.

## The long run

LONGRUN

## What it cannot see

- The real host, log and store. Their stand-ins keep the traits' contracts; whether the real ones do is
  for their own tests and for the drill.
- Anything about speed or fairness. Computing takes no simulated time, buffers never fill, and a burst
  ends before a starved writer would show.
- Types other than `bigint`, and several transactions in one pipeline.
- The checker reads every row version at the end. Once old versions are cleaned up, it must gather
  them as the run goes.
