# L4. A backup into a folder that existed was readable by every user

Status: mended

**Found by** a tester of the libraries' defaults.

**How it showed.** The user `nobody` found a card's number in it.

**Cause.** Only `start` set a umask. The logs of `local` were made likewise.

**Fix.** The umask is set before any command runs.

**Test.** The case `a_backup_in_a_folder_that_was_there_already_is_readable_by_its_owner_alone`.
