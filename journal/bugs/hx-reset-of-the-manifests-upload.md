# HX. One reset connection to S3 ended a follower

Status: mended

**Found by** a tester of [the conditional put](hx-woken-follower-set-its-backup-back.md), which had caused it. No release had it.

**How it showed.** A reset during the manifest's upload ended the command. One during a chunk's did not.

**Cause.** `object_store` does not take a conditional put to be safe to repeat.

**Fix.** An upload whose connection breaks is repeated for three minutes. A repeat that meets its own first attempt counts as a success.

**Test.** The case `a_follower_outlasts_a_reset_of_its_manifests_upload`.
