# AX. A leader that had just restarted could ship a store whose rows were ahead of its saved state

Status: mended

**How it showed.** By reading, as a remainder of [A17](a17-recover-after-a-snapshot.md). If the receiver became the last copy before it had the entries in between, it held rows of
transactions that its state still called prepared, or had never heard of.

**Cause.** A replica knew nothing to be committed beyond its last save. So it could not apply the rest again until a follower had answered, and that follower might be waiting for the snapshot.

**Fix.** Each batch of the store names the last entry that it shows. That entry was committed, so a replica that starts applies its log that far at once, with nobody's help, and
ships nothing until it has saved the result (`replica/src/group/apply.rs`, `ship.rs`).

**Test.** `disks::a_replica_whose_store_is_ahead_of_its_last_save_applies_that_much_again_with_no_help`, in `replica`.

**Cost.** One more small key in each batch of each group. Older folders need not have it.
