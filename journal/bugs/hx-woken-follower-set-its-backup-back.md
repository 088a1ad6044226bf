# HX. A follower that woke late erased all that its successor had added

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** A follower was frozen as it wrote the manifest. Another took over and ended. The first went on, and the backup no longer covered 100 payments.

**Cause.** The manifest was read, compared, and then put with no condition. Two snapshots to one place had the same race.

**Fix.** `Repository::replace` is a compare-and-swap. On S3 it is `If-Match` or `If-None-Match`. In a folder each writer stages a file, removes the others' staged files, compares, and renames. A file lock was rejected, since a frozen follower would keep its successor out. A store that refuses conditions now needs `AWS_CONDITIONAL_PUT=disabled`.

**Test.** `folder::tests::a_writer_that_stalls_after_comparing_undoes_nothing_of_its_successors`.
