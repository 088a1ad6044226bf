# Dx. A `CREATE INDEX` stayed although its pipeline failed

Status: mended

**How it showed.** `CREATE INDEX` was executed, a Parse, Bind or Describe behind it failed before the Sync, and the index was there. PostgreSQL takes it back.

**Cause.** An index that is alone in its transaction commits by itself. It counted as alone if no other statement was to be executed.

**Fix.** Any message that may fail counts.

**Test.** `protocol::extended::a_failed_parse_takes_back_an_index_that_came_before_it`.
