# Checking release 0.5.0 against its promises

**The problem.** No recorded client called the function transfer, or used triggers, partitions, notifications, temporary tables or materialized views.
Feeds, backups, five copies and mixed releases were outside [the independent check](../tests/promises/check/README.md).
Somebody who wrote none of the database added them, with promises 102 to 109. The self-test then caught 73 of 73 tamperings. A later one, for `clashes`, was not run.

**The check did not pass.** It found no lost write, torn read or crash, but requests hung.

## Results

These are from a release build of `fc0e117a`, on 32 cores with a load average of 40 to 300. Nothing was repeated on the mends that followed it.

| run | result |
|---|---|
| the check, for 30 minutes | **Failed.** 101 faults and 660,677 transactions. Of 46 verdicts 39 held, 3 on timing were missed, and 4 were broken: see below |
| the check as it was at 0.1.0 | The first run [stuck at its third fault](bugs/ax-commands-with-no-leader.md). In the second, of 41 faults, all held but `in-time` |
| the cases of earlier bugs | 178 of 181. Three conflict with later decisions, two of them in their set-up |
| the cases of earlier defects | 20 of 22. Serializable rivals and a counter in a wide row are slow |
| power cuts | The first run [filled a disk](bugs/ax-log-grows-through-restarts.md) in round 14. The second lost nothing in 20 rounds, with 2,161 refusals for space. Release 0.4.0 passed twice, with 0 and 74 |
| `ledgerline drill` | Nine promises were kept through 48 faults. Five missed their targets, and commits took about a second to resume after a kill |
| `ledgerline drill hostile`, for 3 minutes | **Failed.** In 105,050 statements there were 15 long waits, of up to 524 ms, and one `XX000`, from `_record_in` (seed 3767028878, episode 746) |
| the longest wait after a kill, and after a freeze | a data node 197 and 616 ms; the primary 103 and 570; a coordinator 904 and 1,107 |
| the known bugs | None of 22 ended unexpectedly. One passed |

On a debug build of `bf06ad5c`, nothing was broken with five copies (10 faults), or in an upgrade from 0.4.0 (24 faults).

## What was broken

- **`answers`: 24 requests hung for 75 s.** Of these, 22 were in two stalls, each of an `ALTER TABLE` and its table's transfers, just after a node had failed or restarted. An earlier run had a third.
  Each table was reservable, or was being made so. The first guess was [a slow coordinator](bugs/bx-deadlock-beside-a-slow-coordinator.md), which proved to be a real bug.
  But one stall came at a load of about 60, so that may not be their cause. The other two requests hung at a load near 300, and were not traced.
- **`notified`: three listeners each lacked two notifications**, after a `SELECT 1` that was sent up to 6 s after those commits, while nodes were down.
  None heard a later one instead, so they were probably late and not lost. The manual says that a listener which ends a transaction first hears all that has committed.
- **`operations`: a shard stayed without a leader** when the others restarted 7 s after a node's death, against promise 109. The load was near 200, so the demotion may have been late.
- **`available`: two coordinators committed nothing for 6 s** under a link that was cut one way, at a load of 300.

## Not checked

The simulator found [a duplicate that got past a bulk build](bugs/cx-preview-missed-a-load.md). The workload `clashes` was written for it, and did not catch it in 90 s on the faulty build.
The promises that [the list](../tests/promises/PROMISES.md) marks as not covered were not tried, nor were separate machines.
