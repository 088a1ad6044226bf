# AX. A log whose whole end was destroyed could be vouched for

Status: mended

**How it showed.** A node's newest log file was cut short, or deleted, while one other copy was behind and the third was gone for good. The node started without a word,
`vouch` took it for whole, and acknowledged rows were missing. With the third copy there, the restart rule refills the node and nothing is lost.

**Cause.** The seals of [A5](a5-damage-taken-for-a-torn-tail.md) are inside the log, so damage that takes all the later ones looked like a torn tail. That could be a whole file.

**Fix.** After each sync the latest seal is also written to a file of its own, which another thread syncs at most four times a second (`disk/src/log/gauge.rs`). A log that opens
shorter than that says so in each group's record. Such a replica refills as usual, but cannot be vouched for until it has caught up, however often it restarts.
Nor can one whose store has rows and whose log has no record of the group. `status` then names `recover`, which says that commits may be lost.

After a power cut that file may lack the last quarter of a second of writing. Damage to just those writes, on top of the power cut and of the loss of another
disk, is [still taken for a torn tail](ax-damage-that-looks-torn.md). To rule it out would take a second sync for every commit.

**Test.** `a_log_that_has_lost_its_end_and_all_the_seals_there_says_so_until_each_record_is_set`, in `disk`;
`disks::a_log_that_is_known_to_have_lost_its_end_is_not_vouched_for_until_it_has_caught_up`, in `replica`.

**Cost.** One small write to the kernel's cache for each sync of the log, and up to four more syncs a second. `log/` has a new file, `SYNCED`, which older folders need not have.
