# AX. Oracles on old disks went on without commits that the other nodes knew of

Status: mended

**How it showed.** One oracle was down while a table was defined. Of the other two, one or both came back on an old copy. They went on from a log that was behind,
with the results that [two wiped oracles](ax-two-wiped-oracles.md) once had.

**Cause.** Only an empty oracle asked the other nodes how far its groups had got.

**Fix.** Every oracle that restarts now asks (`node/src/council.rs`). One that has logs opens its replicas first, so that it answers its peers at once and knows who the nodes are.
They take no part until the survey has ended, or for 2 s. A tester of this fix found that it ended after 0.4 s though nobody had answered, so it now goes on for 1.5 s unless some node that is no oracle has.
If no log then has the entry, they wait for `recover` as a shard's replicas do.
It still goes unnoticed if [no node that heard of the entry is running](ax-losses-that-no-node-can-see.md).

**Test.** `last_map::oracles_on_old_disks_that_all_lack_a_commit_go_on_only_on_an_order` in `node`, with the planted bug `go-on-from-old-disks`, and `they_wait_too_if_those_who_know_are_a_second_late`, with `recall-in-haste`.

**Cost.** There are no timestamps in that case until an operator acts. A restarted oracle votes later: by a few round trips, by 0.6 s if some node is silent,
and by 0.4 s if no oracle has yet flushed a map that lists the nodes. If no node but the oracles runs, it votes up to 2 s later.
