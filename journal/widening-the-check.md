# Widening the check of the promises, and restoring weakened tests

The check had no verdict for four of this round's mechanisms, and gated nothing. Five tests had also been changed in ways that might hide a bug.
A model that wrote none of the database did this work. Its runs shared 32 cores with builds, at loads of 60 to 170.

## New verdicts

| verdict | how it gets its work | first figures | seen to fail |
|---|---|---|---|
| `stale` | One client stages the race, so it knows which reads were stale. No timestamps are needed | 1,946 stale reads under 55 faults | 326 of 356 on the real 0.4.1; three tamperings |
| `notifications` | Each notification has a row. A listener ends by waiting for one more, or it could miss the tail unnoticed | 30,086 judgements | five tamperings |
| `carried` | The oracles' metrics, every second | 163,997 commits | on 0.4.1, which carries none; two tamperings |
| `takeovers` | A leader is cut off from its followers, and a batch is committed through it within 250 ms. Then it dies | one batch for each fault | one tampering |
| `regions` | Seven ways to lose a region, one of them during a move | 150 judgements, with every gap within its promise at a load of 60 | three tamperings |

**A plain kill hardly tests a takeover.** A shard logs a carried commit within 15 ms, so a kill finds one unlogged only by luck, and no client can tell whether it did. The cut makes that certain.
Freezing the followers was thought of and dropped: the entries would wait in their sockets. As a control, the five faults ran with `--carry-rate 0`, and none had a batch acknowledged.

At the lowest priority and a load of 130, a killed region cost 4.5 and 5.5 s. Links between regions have no delay here, since the test machine's kernel has no `netem`. The simulator's stories and the drill have delays.

**Imports got no verdict.** They need a PostgreSQL and a database of their own, and `tests/import/run` already kills the importer, nodes and the source under load, in the gate.
It now kills the primary oracle too. Its audit ran only while the cluster lagged, and so could run no times. It now runs at least once, and failed when a stray balance was inserted.

**Two wrong guesses about stale reads.** A transaction that has written does not reach its `COMMIT` after a stale read: the read itself gets `40001`, by the rule for locks.
And a read whose snapshot could have moved stayed stale in 84 of 184 races beside migrations, since a snapshot does not move into another catalog epoch. Both are safe, so the verdict allows them.

## The short run

`--short` took 85 s on a debug build at a load of 68, with 28,792 transactions. It gives no verdict on time, since a busy machine breaks those.
It keeps `recovers`, without which there is no final state to judge. Its main verdicts need a tenth of their usual work, and had at least 80 times that.

One full run was put at the lowest priority after 525 s, at a load of 130. Every verdict of safety held over its 55 faults, but it broke `available`, `recovers` and `answers`, the last by one `CREATE INDEX` of over 75 s.
Its probes went on committing throughout, but took up to 14 s. It was not run again. Before that change of priority it had missed one gap, with 0.89 s after the primary's freeze.

## The tests that had been changed

| test | judgement | now |
|---|---|---|
| `53000` at an abandoned gate | Weaker. One abandoned definition excused every later crowd at its table | The excuse ends once a later writer of the same tables has committed, since that must have removed the gate |
| An idle second, as a mean of six seeds | The mean hid three seeds that are over the bound | Seed 0 is held to the bound again. Six seeds' steady seconds are each held to 7,600 allocations |
| A recovery to before the books | 4 s is right, being two of the oracle's windows. But it was counted from the books' opening, 1.5 to 4.5 s before the disaster. The skip also dropped wrong answers from before the recovery, and any other recovery could go back any distance | Every recovery is bounded, from the disaster. 539 seeds passed. With a bound of 0, 18 of 57 failed, by 4 to 235 ms |
| A wave's story after six delays | As strict. It must pass after every delay, 0 among them. Only the planted bug may be caught by any one | unchanged |
| 2 s for a region that is cut one way, and 2.5 s for one that flaps | Within the guarantee, which says 2.5 s for both. The stories have had these bounds since they were written, and the target of 1.5 s was for a region that is killed, frozen or cut off | unchanged |

**The idle second is not noisy. It has a burst.** Seeds 0 to 5 gave 6,736, 8,768, 9,016, 8,135, 9,155 and 10,540 allocations. But seconds 2 to 8 take 6,638 to 6,783 with each of them.
Seconds 8 to 11 add 15,000 to 39,000 in all, which was not traced. And a process's first run makes 13,281 allocations that later ones do not, so seed 0 reads 1,328 too low.
So `an_idle_second` can fail again when a node draws one more random number. If the steady test still passes then, look at the burst.

**The upgrade's test had a race.** It needed `status` to succeed just after a rolling restart, and met a handover of 19 ms, for which the manual says that `status` fails. It now looks once more, after the 300 ms that a failover may take.
