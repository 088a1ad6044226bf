# Sequences after a recovery

## The problem

After [jumps were kept](sequences-keep-their-jumps.md), a tester still made sequences repeat, by [a wrap](bugs/discarded-cycle-repeats-numbers.md) and by [two histories](bugs/numbers-repeat-after-two-histories.md).
Reading found three more, which stories then showed:

- A short sequence is altered, and then gives more numbers than a leap skips, all unknown to the last copy. The oracle had the new counter's row, but was asked only for the old one's.
- The same sequence is set back. The oracle had only its latest position.
- `--keep-later` loses an `ALTER SEQUENCE`. Nothing is rolled back, so no extent was noted.

All five have one of two causes. What had been given was *inferred* from a list of the ways to move. And which shards had lost draws was inferred from a list of the ways to lose them.

## Options

None was timed, since none adds a message to a draw.

| question | option | verdict |
|---|---|---|
| what was given | log a wrap as a jump | No. A wrap has no timestamp, and it would be one more case in the list |
| | record each jump at the oracle | No. Frequent `setval`s would push other sequences out of its 65,536 places |
| | **the row holds the lowest and highest number given** | Chosen. Every number passes through one function, and the oracle has the row already |
| who leaps | order each shard's leader to count a loss | No. The order might not commit before the restart, and a copy that is put back again would forget it |
| | every shard, whenever the oracles are recovered | No. A recovery that loses nothing is promised to skip nothing |
| | **every shard, if commits were lost with the oracles** | Chosen. The count is in the incarnation, which no shard can serve without |

## What it costs

A copy that missed a discarded `setval` passes all that its counter ever gave, even before a `setval` that stands. One that is behind also passes a successor whose `ALTER` was rolled back.
Both skip numbers, and may leave a short sequence exhausted. Neither repeats one.

## What cannot be done

If a shard and the oracles both lose a draw, no disk says how far it went. The leap is then a guess, and only to exhaust the sequence would be sure.
