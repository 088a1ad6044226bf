# Changing a group's members when any disk may be old

## The problem

The [restart rule](restart-rule.md) says: after every start, ask all the others. Once members change,
an old disk is wrong about who the others are. Those it names may be dead for good, or may have
discarded the group, or may be as stale as it is and make a majority with it. And the oracles' own
groups have no map to ask when all of them restart.

## What was chosen

**Ask the witnesses of the configuration in the best log.** At first it was that with the highest number, which
[left a shard down](bugs/a8-rival-configurations.md). Configurations are numbered log
entries that hold once they are logged, and one is logged only when the last is committed. So number
N in any log proves N-1 committed, and no commit index has to survive a restart. The witnesses of a
configuration are those who may vote in it, in its parent, or in any child of either.

**A swap is joint, announced first, and followed by an entry that only drops the leaver.** That is five
entries, a tick apart. Each alternative failed on paper:

| option | what goes wrong |
|---|---|
| add a voter, then remove one | With a member dead, the newcomer can never finish asking, and three of four are needed to commit its promotion. |
| remove the dead one, then add | From two voters to three, A and the newcomer commit alone. A forgets, asks only B, and the entry is lost. |
| joint, unannounced | A logs the swap, and only D gets it. D stands, A votes and forgets. Nobody that A asks has heard that D may stand, so A votes twice. The model finds this in 12 steps. |
| ask learners too | A learner that dies during a long copy would stop any restarted voter. |
| let a newcomer skip asking | It cannot tell a first start from a voter's lost disk. |

A newcomer that replaces a dead member is still asking when it is swapped in, since the dead one is a
witness. The two survivors are a majority of the old voters and of the new, so they finish the swap,
and the last entry frees it. Until then it takes only *lessons*: entries from a leader that counts its
answers for nothing.

**Discarding is forgetting with no fault.** A node that left, discarded and was taken back is empty,
though it may have been the only other holder of an entry. So each answer carries the roster that its
node was told the group has reached, and no older configuration satisfies the asker. The other
way round, a replica that has logged a later roster refuses a late order to discard.

**A learner's log is a copy like a snapshot.** Both use the bulk link and one budget for each node,
32 MiB/s in and out together. That figure is a guess, not a measurement. A learner counts as having
the data when it gets to the end of the log within a second. At first all of its entries were charged,
so a shard written faster than the budget could never move. Now as many bytes as the log grows by go
free, since the learner will be sent that much as a voter anyway.

**An oracle never comes back.** A fourth oracle is a spare, removing a seated one gives the spare its
seat, and the old one is removed and stops. So oracles never discard. The seating travels with the
charter, twice a second between oracles, because those who most need it have no replica of the map.

## How it was checked

- A model (`crates/model/src/members.rs`) of one swap, which may be withdrawn, one further term and one
  old disk: 4.6 million states, no violation. Leaving out any of four rules gives one. With two further
  terms it had not finished after a quarter of an hour, so that is unchecked. Discarding is not modelled.
- The replica's random faults, with rosters changing among five nodes that hear of them late: 9,000
  seeds passed (`SEEDS=0..9000 cargo test -p replica among_moves`).
- Five planted bugs, each caught by a story in `moves.rs`. The cluster simulator is asked to catch
  only one of them.
- The cluster simulator found that a new replica can write to its store before its log's first sync.
  After a power cut the log did not name it, so it was never discarded. The store now names its groups too.
- It also found that a node which had missed a replacement never heard of it, if the newcomer led the
  map: the oracles that it knew only said that they did not lead. They now send it the map.

## Idle cost

One task ticks all of a node's groups, so their heartbeats to a peer share a frame. Counting frames
showed something else: a leader and two followers sent 7.2 frames a tick where 4 were needed, because
links pinged after every message that had no reply. They now do so only after five quiet ticks, and a
story holds the count under 6.

## Limits

- With one member dead, a second that restarts before the swap is over waits for an operator's word.
- While a member is dead, no *other* member can be replaced: the newcomer could not finish asking.
- An oracle that loses its disk, and a coordinator, need one living oracle in their `--join`.
