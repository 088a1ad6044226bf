# BX. A write that was refused during a split got 40001 in place of its own error

Status: mended

**How it showed.** An `INSERT` of duplicate keys at two shards, one of which had just split, got `40001`, "the transaction lost its locks", where `23505` was due. No node had failed.
The transaction had failed either way, so nothing wrong was committed.

**Found by.** The simulator, at seed 1799181180883529, one of about 4,600 fresh ones. The seed replays on `1682f695` with the four commits from `70792b33` to `ad0256cd` picked onto it, and not on `c406c3e0`.

**Cause.** The split lost no lock. A shard that refuses a write dismisses the transaction, and kept no note of why. The coordinator heard first from the shard that had split, and so asked both again without
waiting for the other's answer. That one no longer knew the transaction, and said that its locks were lost.
Any repeat could do the same: a write that waits is sent again every 2 s, and might be refused just then. So could a `ROLLBACK TO` that fails with `54000`.

**Fix.** A leader remembers why it refused a write or a rollback, until the transaction ends or for about 5 s, and gives a copy of that request the same answer (`shard/src/refusals.rs`).
That only puts one error in place of another. The note is not handed on, so if the refusing shard itself splits or changes its leader between the two copies, the error is still `40001`.

**Test.** `splits::in_flight::a_write_that_one_shard_refuses_as_another_splits_fails_for_its_true_reason`, `writes::a_write_that_is_refused_just_as_it_is_sent_again_fails_for_its_true_reason` and
`savepoints::it_is_told_so_though_its_rollback_is_sent_again`, in `sim`. Each fails with the planted bug `forget-why-a-request-was-refused`.
