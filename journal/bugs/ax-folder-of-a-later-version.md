# AX. An earlier version accepted a folder that a later one had written, and then stopped

Status: mended

**How it showed.** A cluster of `11a2e39` was moved to this version, split a shard, and was moved back. Its data nodes started, and stopped with `malformed bytes`.

**Cause.** The later fixes only added kinds of command and key, so earlier folders could be read and the format's number was left at 2. But that number also
keeps an earlier version away from what it cannot read.

**Fix.** Folders are of format 3. One of format 2 is taken up, and marked 3 once it is locked and before anything else is written (`disk/src/folder.rs`).

**Test.** `disk`'s `a_folder_of_the_second_format_is_taken_up_and_marked_so_that_its_own_version_refuses_it`.

**Cost.** A folder cannot go back once this version has started on it, even if nothing new was written.
