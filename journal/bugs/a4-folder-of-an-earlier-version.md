# A4. A folder of an earlier version was accepted and ruined

Status: mended

**How it showed.** A cluster started on the folders of `6fa9691` and called itself healthy. No login worked, and what it had logged meanwhile kept the old version from starting too.

**Cause.** Stored encodings carry no tags, and had changed while the folder's format stayed 1. The hint for a folder of another format was to empty it, which destroys the data when all are old.

**Fix.** Folders are now of format 2, and any other is refused before anything in it is locked or written. The hint is to dump from the old version and restore into a new cluster.
The protocol between nodes is version 2, so old and new nodes refuse each other.

**Test.** `a_folder_of_the_first_format_is_refused_untouched_and_nobody_is_told_to_empty_it`, in `disk`. The stories of `node/tests/stories/format.rs` pin the
encodings: they start a cluster on recorded logs and stores, once with the stores and once from the logs alone, and check its answers. That file says how to record them anew.

**Cost.** No folder of an earlier version can be read, those of `d6066e1` included, and there is no rolling upgrade from one.
