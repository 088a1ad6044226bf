# Five copies

## The problem

Of the 2,016 pairs among 64 data nodes, 167 stopped a shard. Five copies should survive any two nodes, and so two old disks at once, which the [restart rule](restart-rule.md) did not allow for.

## The rule

`testing/model/src/five_copies.rs` has one entry, one later term, and two disks that are wiped at any time.

| a restarted replica goes on after | result |
|---|---|
| three answers | unsound, within 2,733 states |
| all four answers | unsound, within 33,607 states |
| three answers from recovered replicas, with every known boot id on each vote and acknowledgement | not built. It would add bytes to every append's reply |
| all four answers, each asked for after every peer's present boot had answered once | chosen. Sound in all 61 million states with two candidates. The test runs one |

The first guess was that the existing rule, which asks everyone, would do. But B can acknowledge an entry, forget it and ask D. Then D acknowledges, and the leader commits, forgets, and answers B.
The first round makes every peer drop what B's old boot said. Only answers after that show all that can rest on it. The second round costs one round trip at a restart, and nothing on a commit's path.

Asking all four would wait for a dead member, but [demotion](demotion.md) ends that wait. So a node that restarts within 5 s of another's death rejoins a few seconds late, while the other three serve.

## Decisions

- **The number is not stored.** It is the length of any shard's list of replicas.
- **Crowding counts pairs.** Counting copies that share a zone with an earlier one scored three, one and one the same as two, two and one.
- **There are still three oracles.** A standby's direct answer makes a quorum with the primary only in a group of three.

## Evidence

About one simulator seed in eight draws five copies, and then lets two data nodes lack data at once. So does one of the random-fault tests of `multiraft`. Stories catch `ask-five-copies-once` and `shrink-the-quorum-by-demoting`.
What five copies cost in transfers a second was not measured.
