# LOCK NOWAIT was refused for a writer whose commit had been acknowledged

Status: mended (core-4)

**Found by** a tester of the core, in 0.5.0, with one coordinator 80 ms from the leaders.

**How it showed.** After a writer's `COMMIT` had returned, another session's `LOCK ... NOWAIT` got `55P03`.

**Cause.** A shard that was asked for a table's holders took a marked transaction for a running one, without asking the oracle. And `NOWAIT` failed after 60 ms even if all that was left was a commit on its way to the shard.

**Fix.** The shard settles marked holders before it names them, as it does for a row's `NOWAIT`. Only a running holder fails `LOCK ... NOWAIT`. No message is new, and no outcome is decided differently, so the models were not changed.

**Cost.** A poll for a table's holders asks the oracle if any of them is marked. `LOCK ... NOWAIT` can wait up to a second for a commit that is stuck.

**Test.** `lock_table_nowait_is_not_refused_for_a_writer_whose_commit_was_acknowledged`, in `tests/known-bugs/cases/released_locks.py`.
