# AX. A write that was taken back for want of room counted as synced

Status: mended

**How it showed.** By reading. When the disk fills in the middle of a batch, the log's engine cuts that batch off its file, and syncs the file. The seals then told of bytes that were not there,
so a sound log could be taken for one that had [lost its end](ax-log-that-lost-its-end.md).

**Cause.** A file remembered where its last write had ended, and a cut did not lower that.

**Fix.** It does now (`disk/src/log/files.rs`).

**Test.** `a_write_that_is_taken_back_is_not_counted_as_synced`, in `disk`.
