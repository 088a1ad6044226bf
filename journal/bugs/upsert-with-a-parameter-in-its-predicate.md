# An upsert finds no partial index if its predicate has a parameter

Status: open

**Found by** a tester of connectors, with SQLAlchemy's own tests on psycopg 3. 0.4.0 has it too.

**How it shows.** `ON CONFLICT (id) WHERE state = $1` gets `42P10`, though `$1` is the index's constant. PostgreSQL runs it, as long as it plans with the parameter's value.

**Cause.** The arbiter is chosen when the statement is bound (`binder/src/write/conflict.rs`), before any parameter has a value.

**Fix.** None has been tried. The plan would need a proviso on the parameter, as a read of a partial index has.

**Test.** `an_upsert_finds_a_partial_index_by_a_parameter` is expected to fail.
