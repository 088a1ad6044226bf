# The restart rule

## The problem

A disk that was rolled back looks sound. If A and B saved a write, B forgets it and A is cut off, B
and C elect a leader without it. Plain Raft is the planted bug `vote-at-once-after-restart`, and with
it 127 of 300 random-fault seeds fail.

The rule is in `crates/replica/src/group/restart.rs`: after every start a replica asks all the
others how far they had got, takes the highest term as voted in, and takes the best log as a floor
for its votes until it has caught up. It allows one forgetful disk at a time in a group. The price is
that with one member dead and another restarted, the group waits until an operator vouches.

## Decisions

**Tickets, not a pair of boot ids.** The first design named both ends' boot ids in each message. But
ids are random, so a late question from an earlier boot looks like a new boot. Believing it lets that
boot's acknowledgements count again; keeping a list of retired ids can retire the live one for ever.
So each change of id voids the peer's ticket and draws a new one, which only an answer reveals. A dead
boot cannot learn it, and a live one is told and asks again.

**An answer also introduces its sender.** Otherwise a leader could get a new boot's ticket before
hearing its question, and send it a commit index based on what the old boot held. That could commit
an entry that the rollback had brought back and the leader had overwritten.

**Reports leave out the reporter's floor, and the latest report counts.** The best log may end in
entries that never commit and then vanish with a disk. If floors were passed on, or could only rise,
the group would wait for those entries for ever.

**The vote is not stored.** A replica never votes in the term that it wakes up in, so the term is
enough.

**An empty disk is the oldest disk**, under the same id. Since the rule never trusts what a disk
remembers, it needs no new identity. Empty replicas start a group only when told that it is new.

**A store older than its log keeps the log.** Discarding the log would be simpler, and the rule would
cover it. But if every store lost a flush, that would turn a wait into silent loss. Such a replica
may have the best log, and then nobody else can win. So it stands last, passes on its log without
ever serving, and hands over.

**A replica with half a snapshot acknowledges nothing.** If it did, the other follower could fall
behind and clear its store too, leaving the leader's disk as the only copy.

## Evidence

Each clause has a story in `crates/replica/tests/stories`. The random-fault test strikes 40 times a
seed, and over 130,000 seeds ran while the crate was written. None exposed a bug in it, so these counts,
taken before 4 s syncs joined the faults, show how much that means. Every planted bug also fails a story of its own (`planted.rs`).

| planted bug | seeds that fail, of 300 |
|---|---|
| `serve-once-elected` | 270 |
| `vote-at-once-after-restart` | 127 |
| `cut-log-past-flush` | 75 |
| `remember-what-an-earlier-boot-held` | 21 |
| `vote-by-own-old-log` | 18 |
| `leave-half-a-snapshot-unmarked` | 16 |
| `acknowledge-before-fsync` | 1 |
| `trust-messages-of-an-earlier-boot` | 0: only its story catches it |

## Bugs found

| bug | found by |
|---|---|
| A disk that began empty could be vouched for once it had received its first entry | reading the code again; now a story |
| In the test: with 4 s syncs, 64 of 30,000 seeds missed the 30 s limit for recovery, because a snapshot waited on a 32 s flush begun before the disk was mended. Mending a simulated disk now ends that flush too | the random-fault test; two of the seeds are kept |

## A second opinion on that repair

The test was at fault: its limit is for recovery once every fault is over, and a flush with up to 32 s
still to run is a fault that is not over. But the first repair was weaker than it had to be. It
started the 30 s only after the longest flush that *could* have been under way, whether or not one
was, so any seed with a 4 s disk near its end had up to 62 s. That could have hidden a slow recovery.

`Drive::mend` now completes whatever the drive has begun within 5 ms, and the limit again runs from
the moment of mending. The 4 s syncs stay. The two kept seeds pass, and so do the 2,000 around them.

## Not covered

Two forgetful disks in one group at once. Only groups of three are tested under faults. Changes of
membership are in [membership.md](membership.md).
