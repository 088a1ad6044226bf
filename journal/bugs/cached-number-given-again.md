# A failed whole transaction did not use up its cached number

Status: mended

**How it showed.** It was found by reading, while templates were being taught to use a sequence's `CACHE`.

**Cause.** A speculation that fails at a shard is rewound, and its client is then told the error without running it again. The rewind also puts back the
session's cached numbers. That shortcut was avoided only if the transaction had *drawn*. So an insert whose cached number was already a key of its table got `23505`
with that same number every time, where PostgreSQL goes on to the next.

**Fix.** A transaction that has used any number is run again in the plain way, which uses the number up.

**Test.** `cached_numbers::a_failed_transaction_uses_up_its_cached_number`. It was not run against the old code.

**Cost.** Such a failure takes a few more hops.
