# A backup's hold outlived its release

Status: mended

**Found by** a tester of feeds and backups (additions-6).

**How it showed.** Two followers began one backup at once. After `--release`, `status` listed a continuous backup that fell ever further behind, and nothing could release it.

**Cause.** Each follower creates a hold, named after its own snapshot, before it publishes the manifest. The loser never released its hold, and `--release` knows only the manifest's.

**Fix.** A follower that fails to publish releases its hold, unless the place shows its manifest after all or cannot be read. For that case and for a kill, a hold lasts only an hour until its follower has first advanced it.

**Cost.** A follower that is killed in the moment between its first manifest and its first advance must be restarted within the hour.

**Test.** `a_released_backup_leaves_nothing_behind_though_two_followers_began_it`, in `tests/known-bugs/cases/backup_holds.py`.
