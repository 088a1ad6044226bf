# A large refill held transfers up

Status: mended

**Found by** `bench/refill`, with ten gigabytes.

**How it showed.** Transfers' p99 was 9.1 s in one run and 594 ms in another, with all nodes on one disk.

**Cause and fix.** [Refills](../refills.md#what-held-the-transfers-up) has five of each. They were made and measured in 7c580330, where p99 fell to 33 ms. They were brought over from there, and not measured again.

The simulator then found a fault in one. With tiny appends, each trip to the reading thread brought one entry, and a follower gained only 375 entries a second. A read now brings at least 16 KiB.

**Cost.** Copies slow down at syncs of 10 ms, and not only of 20. A node that is taking in snapshots gets its leads back later.

**Test.** `old_entries_are_read_off_the_leaders_thread_and_it_commits_meanwhile`, `a_node_is_given_no_lead_back_until_it_has_all_its_snapshots`, and the tests of `throttle.rs` and `bulk.rs`.
