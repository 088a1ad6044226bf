# Tests of the simulator that passed by luck, or had given way

## The problem

Any change of timing reorders every simulated run. So a story or a seed that fails once in a hundred orders can refuse an unrelated change.
`SIM_SHUFFLE=N` now gives the stories another order with no change of code.

## Seeds

Of 7,706 fresh seeds, 10 failed. Each was a fault of the harness.

| seeds | cause | change |
|---|---|---|
| 5 | The client that opens the accounts gave up after 150 ms on a commit that succeeded, and then met its own rows for ever. | It does not give up. |
| 2 | A sideshow added 37 columns, and with small frames the definition outgrew a row. | With small frames, it changes a default after the 26th column. |
| 2 | An audit of 32 one-row pages took over 100 ms. Similar seeds showed no wait but up to 3 ms for a thread at each page. | Threads start at once in runs with that bound, which is unchanged. |
| 1 | The tables were made within the lease of a leader that died at the founding, which outlasted the snapshot. | The load begins after that lease. |

## Stories

| story | cause | change |
|---|---|---|
| `discarded_draws` | A split overtook a draw, which skipped a number. | The story was loosened at first. Then [the skip was mended](bugs/hx-split-amid-a-draw.md), and the story restored. |
| `nor_does_its_session_give_a_number_that_it_had_cached` | The one oracle that is left had missed `CREATE SEQUENCE`. | It waits before the copy. |
| `a_coordinator_is_frozen_at_each_point…` | A live client had begun to idle on a row before idling was limited. | The limit cuts such idling short too. |
| `a_leader_among_the_pieces…` | Its planted bug shows only if a cut link reconnects before the leader steps down. | It is also told with frames that are only lost. |
| two of `proxies`, in 19 orders of 99 | [A bug](bugs/hot-parent-got-no-proxy.md). | None to the stories. |
| `nodes_that_join_one_after_another…` | Not known. It passed in 99 other orders. | None. |

## Strictness that is restored

| commit | had | now |
|---|---|---|
| da9cab3e | excused a backup's lost history if a full disk was among the possible faults | Each lapse needs a disk that has been short since the last. |
| e812be80 | raised the least `spill_bytes` to 16 | It is 1 again, and a handover's pieces have a floor. The time to settle still counts from the map's last change. |
| d9625e70 | stopped searching for `draw-off-the-record` | A disaster checks that numbers come in order. 9 seeds of 100 catch it. |
| 4fd1b418 | stopped searching for `trust-a-guessed-schema`, and left two seeds out | `migrations` writes blindly beside a rewrite. Both seeds are in the list. Writes and rewrites at random caught it in none of 100. |
| 879d901c | replaced 64 races with 40 others | Both sets run. |
| 2a03ade3 | spared one role while a member was demoted | Both are always struck: the first at once, and the second as soon as no survivor is demoted. [The rest](bugs/two-nodes-lost-as-a-third-returns.md) is an open bug. |
| 06bece11 | took any listener for a coordinator | A login must succeed, in ten tries. |
| 2be44574 | left upkeep out of the costs | An idle second has bounds of its own, and the rounds must fit their span. |

## A second reader's verdicts

The reader had written none of these changes.

| change | verdict | now |
|---|---|---|
| Threads start at once in runs that bound an audit | The cause was the harness, but the cure was too wide. With the delay back, 41 seeds with small pages passed. The slowest audits took 85 and 84 ms of the 100 allowed, each of 32 accounts in pages of 100 bytes. | Only runs with 32 accounts and pages of at most 100 bytes are spared the delay. |
| The load waits out a lease after a troubled founding | Too wide: it also hid every other first write within a dead leader's lease. By default a lease is 200 ms, and a snapshot lives for 6 hours. | It waits only if the lease is at least as long as a snapshot's life. 329 other troubled foundings opened their tables with no wait. |
| e812be80: the time to settle counts from the map's last change | Right for a second wave of splits, and the total is bounded as before. But any change of the map restarted the clock. | It restarts only if a shard has begun to split since the cluster seemed at rest. |
| 06bece11: ten tries at a slow login; two tests of the store look only at their own column family | Sound. The login guards against a mistyped address, and must still succeed. The store's tests demand the same count, and that the same damage is found. | Unchanged. |
| 1f2a7625: at the default level, `DO NOTHING` on a row whose balance then changes no longer demands `40001` | Sound. The statement learns only that the key is taken, which still holds at the later snapshot. The old demand is kept at `REPEATABLE READ`, and new ones cover a deleted row, a moved key, a later read and a condition of `DO UPDATE`. | Unchanged. These stories do not cover a collision on a second unique column. |
