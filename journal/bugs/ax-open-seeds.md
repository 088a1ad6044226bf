# AX. What the search of release 0.5.0 left open

Status: open

The seeds from 8000000000 on ran at the commit "Let a bulk load make a writer's preview stale", and replay there with `./dev sim --seed N`. None of these gave a wrong answer.

| seeds | what happens | cause | mend |
|---|---|---|---|
| 8000021964 | Two oracles and two data nodes are wiped, and the third oracle was 30 ms behind. The oracles go on. A running data node then finds that it has acted on what they lack, and refuses to start. `recover` cannot end that. | Not traced. The node was elected just as the oracles went on, so its report may leave out what is logged and not yet applied. | none |
| 8000015613 | After the like loss, `recover` gives up on a shard that has one sound voter, one demoted member and one wiped voter. | The wiped one answers, so it does not count as missing, and nobody is reinstated. With no oracle it never votes. | Count it as missing. |
| 8000005171, 8000006303, 8000008008 | A replica that lags never catches up. | With `max_entry_bytes` at 1, which only the simulator sets, each read off the thread brings one entry. | Read at least a kilobyte. |
| 8000003092, 8000008754 | `init` says that another has laid the cluster out with 4 copies. | Every shard was already moving. The simulator gives a node up within a second. | Count no moving shard. |
| 8000004961 | A statement gets `40001` two seconds after an outage has ended. | The router still remembers the outage, and gives up without following a follower's hint. | Follow one hint. |
| 8000000136 | An `INSERT` gets `53000` beside a `DROP TABLE` that was rolled back. | It queued at the row of the table's gate, where it was taken for part of a crowd. The simulator's crowd is 3, and the default is over 64 for 2 s. | none |
| 8000021719 | Shards wait for a node that has failed for good. | Another restarted at that instant, just after its store had rotted. That is two failures, which the simulator should not have dealt. | none |
| 8000050235 | An audit takes 100.6 ms, where 100 are allowed. | Not traced. Its pages held 3 rows, and many of that run's audits took over 80 ms. | none |
| 8000065774, 8000072634 | The healed cluster misses its 20 s for answering, or for catching up, though every group has a leader. | Not traced. Both have `max_entry_bytes` at 1. | none |

With the four mends, their seeds pass. They came after the release was frozen, have no stories yet, and change the timing of other seeds, so they are not in it.
