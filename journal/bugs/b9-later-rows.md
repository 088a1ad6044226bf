# B9. At READ COMMITTED, a statement that named its keys acted on half of a later commit

Status: mended

**How it showed.** `DELETE ... WHERE id IN (...)` waited for one row, and then deleted those of a later commit that lay
after it, and not those before it. `FOR UPDATE` showed such a half.

**Cause.** A change to a named key was judged on the newest version alone, whether or not the snapshot had a row there
that met the condition.

**Fix.** A newer version counts only if the snapshot's version exists and meets the condition, as in PostgreSQL. That
also goes for additions to reservable columns, and for deciding whether to wait at all.

**Test.** `later_rows`, in `crates/sim/tests/waits`.

**Cost.** A writer that meets a newer version also reads the older one. It now waits for a locked row that met its
condition at the snapshot, even if a later version does not.
