# H1. A follower that began during a restore lacked its rows for good

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** Its backup was called sound, and restored 242,955 rows of 400,000.

**Cause.** A restore writes rows that no definition names, and commits the catalog last. The snapshot copied only the storage that its own catalog named.

**Fix.** The snapshot reads the restore's claim, and if that is unfinished also copies all the storage below the claim's first OID. A backup that does not follow would be of an empty cluster, so it waits for the restore, unless the cluster has been put to another use. A slot would skip those rows however early it was made, so a cluster with one is not fresh, and the restore's last commit locks the slots to be sure of it.

The first attempt had the follower wait too. Its snapshot then came up to 200 ms after the restore, so the first moments of the new cluster were in no backup; and an abandoned restore had to have its claim taken away, by a backup that wrote to its cluster.

**Test.** `backups::restores::a_backup_that_begins_amid_a_restore_has_every_restored_row`, with a planted bug, and the two stories after it.
