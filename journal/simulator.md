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
clients act together a few times a second, and faults aim at those moments. A seed has about 130
transactions and ten simulated seconds.

**Computing takes time.** At first it took none, so work that kept a node's thread was invisible. Now the seed draws up to 30 µs
for each poll of a task, and 1 or 3 ns for each unit of `base::effort`, in tasks and in offloaded jobs alike. A busy process starts
its next turn late. Since any fault would excuse a slow answer, hogging is also judged directly: no poll may spend more than five
slices of effort. The sideshow `costly` gives it the chance. Work that the meter does not count still takes no time.

**A few kinds of fault in each run**, drawn from twenty, with bounds drawn small enough that logs are
cut, snapshots sent and scans paged.

**One run in twenty has an ambush instead** (`faults/ambushes.rs`): a snapshot that is sent again after a compaction, a move that is called
off behind a dead leader's back, or a power cut during a move, a move back, a split or an oracle's replacement. Each takes many steps, and later writes
or moves would cover up its harm, so it compares the replicas or demands a recovery at once. Tens of thousands of ordinary seeds had missed
[three](bugs/a1-snapshot-sent-twice.md) [such](bugs/a2-vouch-for-half-taught-replicas.md) [bugs](bugs/a8-rival-configurations.md).
Seeds below 10,000,000, and a stretch of those taken from the clock, draw no ambush or repeated requests, so that the fixed seeds and those that once failed keep their faults. Any seed takes them by `--fault`.

## Planted bugs showed that the first faults were too blunt

With fourteen general faults, 7,648 seeds passed and reached every rare branch. Yet five of 23 planted
bugs survived 1,500 seeds each. Reaching a branch was not enough: each needed a coincidence.

| survived | what it takes | what we added |
|---|---|---|
| `acknowledge-before-fsync` | The restart rule repairs a follower that forgets. The leader must lose its disk as both followers lose power. | `lose-leader-in-blackout` |
| `trust-messages-of-an-earlier-boot` | A crash resets the connection, and late frames die with it. It takes a power cut and held frames. | `haunt` |
| `rerun-unknown-outcome`, `roll-back-unknown-outcome` | Ten seconds of silence from the home, begun within the decision, while another shard still listens. | `maroon`, which also speeds up the coordinator's clock |
| `leave-half-a-snapshot-unmarked` | A second snapshot hides the damage, so the next leader must still have the log. | `interrupt-snapshot`, and settings that differ between nodes |

The same happened when blind transactions came: `trust-a-guessed-schema` survived 3,000 seeds, until
clients wrote blindly to tables that others drop.

Now all are caught. `./dev sim --planted --from 0` gave these; the numbers move with any change of code.

| planted bug | seeds until caught | as |
|---|---|---|
| `abort-without-the-home` | 1 | an acknowledged commit is lost |
| `last-decision-wins` | 1 | an acknowledged commit is lost |
| `serve-once-elected` | 1 | a node's own assertion |
| `skip-prepared-row` | 1 | a wrong answer |
| `repeat-a-repeated-write` | 2 | an error without a reason |
| `fold-out-of-order` | 4 | a node's own assertion |
| `ignore-write-conflict` | 4 | a lost update |
| `prepare-without-locks` | 4 | a lost update |
| `schema-change-keeps-epoch` | 4 | a wrong answer |
| `remember-what-an-earlier-boot-held` | 8 | no progress after healing |
| `trust-messages-of-an-earlier-boot` | 12 | no progress after healing |
| `ignore-other-reservations` | 16 | no progress after healing |
| `vote-at-once-after-restart` | 17 | no progress after healing |
| `answer-while-deciding` | 19 | a wrong answer |
| `cut-log-past-flush` | 21 | no progress after healing |
| `oracle-forgets-ceiling` | 21 | no progress after healing |
| `add-a-fold-twice` | 25 | a wrong answer |
| `read-past-lease` | 25 | a wrong answer |
| `roll-back-unknown-outcome` | 27 | a wrong answer |
| `missing-decision-is-abort` | 30 | a wrong answer |
| `wait-for-the-coordinator` | 46 | a read stalled |
| `trust-a-guessed-schema` | 50 | a wrong answer |
| `trust-unconfirmed-oracle-batch` | 62 | time went back |
| `acknowledge-before-fsync` | 80 | an acknowledged commit is lost |
| `leave-half-a-snapshot-unmarked` | 80 | a node's own assertion |
| `vote-by-own-old-log` | 175 | no progress after healing |
| `rerun-unknown-outcome` | 209 | a failed transaction left rows |
| `admit-a-blind-write-twice` | 527 | a node's own assertion |
| `ignore-earlier-lease` | 652 | a wrong answer |

With 58 bugs the test took minutes, most of it on a few. Each of those now has the fault that suits it. One,
`split-without-the-lease`, was caught by 2 seeds in 2,599 until a split was made to outrun lost decisions, and
then by 8 in 201. All of `tests/seeds.rs` takes 570 s of CPU, and 100 MiB on six cores. A catch counts only if
its seed passes with nothing planted: twice, a seed that failed anyway had stood in for planted bugs.

So a subtle real bug may well need many hundreds of seeds. `cargo test` runs only 200, and is no substitute
for a long run.

## The fast paths under random faults

Guesses and buffered rows have since been [removed](oracle-off-the-path.md), with their planted bugs.

Guesses, buffered rows and refreshes began with staged stories only. The sideshow `payments` sends every form of transfer, with repeated ids and
overdrafts. Each wallet counts its changes, so every row that is shown can be judged without a timestamp: a version has one balance and one maker, and
nobody is shown an older one than was already known. It catches eight planted bugs that only stories had caught, each within its first 30 seeds.

Three stay staged. `overstate-the-lease` survived 1,173 seeds with `depose` as the only fault. `keep-a-buffered-row-of-a-lost-guess` was caught after 546 seeds
of one version of the sideshow, and survived 500 of the next. The real bug behind `refresh-with-lost-locks` survived about 2,000.

The seeds also missed the bugs of those paths, which were found by reading. So the sideshow `hot-rows` now holds a locked row against what is read after it, and
the numbers that are drawn under a lock to that lock's order. And the fault `repeat-requests` delivers a coordinator's requests again, up to 1.5 s later,
and then has a leader hand over or crash.

## Faster paths hid old bugs

After one-round commits and detours had come, each of the 134 bugs that a search was then asked to catch got 150 seeds, and 21 survived. Six need a role, or cost
only time, so no seed can notice them, and they are left to their stories. Most of the others lacked only the sideshow or the fault that suits them.
Four showed that the faults no longer reached a rule.

| survived | why | what we changed | seeds until caught, before and after |
|---|---|---|---|
| `rerun-unknown-outcome`, `roll-back-unknown-outcome` | A marooned coordinator heard its answers by a detour. | Half of the time, `maroon` forbids detours. | 686 and over 750; 72 and 2 |
| `verify-without-reading-at-the-commit` | A rival must commit between a writer's timestamp and its prepare. Six kinds of fault, at 200 seeds each, never brought that about. (Timestamps now follow the prepares, so only a deposed leader shows this bug, and a story stages that.) | `delay-prepares` | over 750; about 12 |
| `commit-without-the-sessions-locks` | The lock's leader must be replaced while a prepare is on its way. | `delay-prepares` may outlast a leader. | 989; about 60 |

The first catch is a poor measure, since any change of code deals the seeds afresh: `leave-half-a-snapshot-unmarked` took 482 seeds and then 39, under the same
fault. Choose a fault by its rate, with `--failures 6`. By that measure `terminate`, the obvious fault for `shorten-a-lease-too-far`, caught it in none of 700 seeds, and
`harry-split` in 6 of 313.

## The long run

| code | fresh seeds | transactions | simulated hours | failed |
|---|---|---|---|---|
| plain two-phase commit | 100,000 | 11.5 million | 301 | 0 |
| blind transactions, and a load that crowds them | 25,205 | 3.4 million | 76 | 2 |
| the same, after the fix | 48,598 | 6.7 million | 146 | 0 |
| with the changes for speed, at `544fabb` | 13,990 | 2.0 million | 42 | 1, the checker's fault |
| the same, with the checker mended | 100,000 | 14.2 million | 302 | 0 |

The first took 51 ms of processor time a seed, and 140 MB on twelve threads, which did not grow. Every
rare branch was reached; the rarest, a start with half a snapshot, by 576 seeds. The first two failures
were stalled reads; all three are told in [bugs.md](bugs.md). No seed has yet found a wrong answer or a lost write.

## What it cannot see

- The real host, log and store. Their stand-ins keep the traits' contracts; whether the real ones do is
  for their own tests and for the drill.
- Anything about speed or fairness. Computing takes only a rough time, buffers never fill, and a burst
  ends before a starved writer would show.
- Types other than `bigint`, and several transactions in one pipeline.
- The checker reads every row version at the end. Once old versions are cleaned up, it must gather
  them as the run goes.

## Tests that had been loosened

| what had been done | now |
|---|---|
| A rest of 2 s before a lasting fault | No rest. The fault waits only while the nodes themselves report a link as cut or a member as demoted, since [no safe rule serves then](demotion.md#why-some-window-must-remain). |
| The story of a leader among a row's pieces set `demote_after` to 60 s | It has the default. The follower is away for 4 s in place of 6, and both of its planted bugs are still caught. |
| `build-on-what-was-discarded` was sought in 480 seeds, and the real code ran 13 | The real code runs every seed that the search ran. |
| `join-two-shipments` was left to its story | Since snapshots resume, the ambush never made a second one: 511 seeds missed the bug. It now restarts the sender half the time, and the first seed catches it. |
| `trust-a-guessed-schema` was left to its story | The fourth seed catches it under `lose-attendance`. |
| `draw-off-the-record` was left to its story | It stays there. It needs two recoveries. The one seed on record for it, 3070, failed without the bug too. |
| Rot spoilt no read | Mostly it now spoils one key in 1, 5 or 25, in frozen views too. A node that reads one restarts, as a real one does. |

## What a seed costs

Seeds 0 to 99 took 0.82 s of CPU each, optimized without LTO, on a busy machine. The profile is flat: no symbol has over 3.5%, and the executor's three largest have 7% together.
The executor now skips its lock when a poll has woken nobody. With that and a profile-guided build (`-Cprofile-generate`, 1,000 seeds, `-Cprofile-use`), a seed took 0.57 s.
The two were not timed apart. By the profile, the first can account for no more than 4%.
